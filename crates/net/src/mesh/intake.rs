//! What one peer has sent on one lane that is not in the inbox yet. No I/O.

use super::frame::{MIN_PIECE_BYTES, Violation, cost, smallest_grant, window};
use crate::{Lane, MAX_MESSAGE_BYTES};
use bytes::Bytes;
use std::collections::VecDeque;

pub struct Intake {
    lane: Lane,
    /// The start of a message, and its whole length.
    partial: Option<(Vec<u8>, usize)>,
    complete: VecDeque<Bytes>,
    /// At least what the sender believes it has.
    credit: i64,
    /// Credit that delivery has freed, not granted yet.
    freed: i64,
}

impl Intake {
    pub fn new(lane: Lane) -> Self {
        Self { lane, partial: None, complete: VecDeque::new(), credit: window(lane), freed: 0 }
    }

    pub fn take_piece(&mut self, total: usize, bytes: &[u8]) -> Result<(), Violation> {
        let (mut message, expected) = match self.partial.take() {
            Some(partial) => partial,
            None if total > MAX_MESSAGE_BYTES => return Err(Violation("a message is too long")),
            None if self.credit <= 0 => return Err(Violation("a message without credit")),
            None => {
                self.credit -= cost(total);
                // Pages that no piece reaches are never touched, so a mere claim costs little.
                (Vec::with_capacity(total), total)
            }
        };
        let missing = expected - message.len();
        if total != expected || !(missing.min(MIN_PIECE_BYTES)..=missing).contains(&bytes.len()) {
            return Err(Violation("a piece does not fit its message"));
        }
        message.extend_from_slice(bytes);
        if message.len() == total {
            self.complete.push_back(message.into());
        } else {
            self.partial = Some((message, total));
        }
        Ok(())
    }

    pub fn has_message(&self) -> bool {
        !self.complete.is_empty()
    }

    /// The next message, which the caller has room for.
    pub fn deliver(&mut self) -> Option<Bytes> {
        let message = self.complete.pop_front()?;
        self.freed += cost(message.len());
        if self.complete.is_empty() {
            self.complete.shrink_to(4);
        }
        Some(message)
    }

    /// Credit to send back, once there is enough to be worth a frame.
    pub fn take_grant(&mut self) -> Option<i64> {
        (self.freed >= smallest_grant(self.lane)).then(|| {
            self.credit += self.freed;
            std::mem::take(&mut self.freed)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mesh::frame::Frame;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn a_sender_that_ignores_its_credit_is_caught_after_one_window() {
        let mut intake = Intake::new(Lane::Engine);
        let taken = (0..).take_while(|_| intake.take_piece(0, &[]).is_ok()).count();
        assert_eq!(taken as i64, window(Lane::Engine) / cost(0));
    }

    #[test]
    fn pieces_that_do_not_fit_are_refused() {
        let (fresh, piece) = (|| Intake::new(Lane::Bulk), [0; 2000]);
        assert!(fresh().take_piece(MAX_MESSAGE_BYTES + 1, &piece).is_err());
        assert!(fresh().take_piece(1999, &piece).is_err());
        assert!(fresh().take_piece(2000, &piece[..1]).is_err());
        let mut intake = fresh();
        intake.take_piece(5000, &piece).unwrap();
        assert!(intake.take_piece(4000, &piece).is_err());
    }

    #[test]
    fn mangled_frames_never_panic() {
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let (mut record, mut intake) = (Vec::new(), Intake::new(Lane::Log));
            for bytes in [&[7; 1100][..], &[7; 100]] {
                Frame::Piece { lane: Lane::Log, total: 1200, bytes }.write(&mut record);
            }
            record[rng.random_range(0..2) * 1109 + rng.random_range(0..9)] = rng.random();
            let mut rest = &record[..rng.random_range(1100..=record.len())];
            while let Ok(Frame::Piece { total, bytes, .. }) = Frame::read(&mut rest) {
                _ = intake.take_piece(total, bytes);
            }
        }
    }
}
