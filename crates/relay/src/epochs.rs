//! R3: disk epochs, which keep an availability vote from outliving the disk that it vouches for.
//!
//! A nonce says that a validator may have lost its chunks, and so begins a new epoch. Holders sign
//! for the epoch that they are in, and only votes of one epoch add up to a certificate.

use crate::State;
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::Params;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Epochs {
    number: u32,
    /// A nonce has come since this epoch began.
    pub is_due: bool,
    /// The relay time before which it does not end.
    lasts_until_ms: u64,
}

impl Epochs {
    /// Liars can send a nonce for every relay block, and backers must collect their votes anew in
    /// each epoch. So an epoch lasts far longer than that takes.
    pub fn advance(&mut self, params: &Params, time_ms: u64) {
        if self.is_due && time_ms >= self.lasts_until_ms {
            let lasts_until_ms = time_ms.saturating_add(params.stall_ms());
            *self = Self { number: self.number.saturating_add(1), is_due: false, lasts_until_ms };
        }
    }
}

impl State {
    pub fn epoch(&self) -> u32 {
        self.epochs.number
    }

    /// The first epoch that begins after every nonce so far. It is this one or the next.
    pub fn epoch_after_nonces(&self) -> u32 {
        self.epochs.number.saturating_add(self.epochs.is_due.into())
    }
}

#[cfg(test)]
#[test]
fn nonces_in_every_relay_block_leave_each_epoch_its_time() {
    let (params, mut epochs) = (Params::default(), Epochs::default());
    let span_ms = params.stall_ms();
    for time_ms in 0..3 * span_ms {
        epochs.is_due = true;
        epochs.advance(&params, time_ms);
        assert_eq!(u64::from(epochs.number), 1 + time_ms / span_ms);
    }
    epochs.advance(&params, 3 * span_ms);
    epochs.advance(&params, 9 * span_ms);
    assert_eq!(epochs.number, 4, "the last nonces get one more epoch, and no more");
}
