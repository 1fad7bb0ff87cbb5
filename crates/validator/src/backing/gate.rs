//! Which hand-ins are refused before their bundles are read.
//!
//! A place in a full queue goes to whoever asks next. So a block that one backer has taken could be unlucky
//! for ever with the others, and passes once it has waited.

use super::limits::{Closed, Limit};
use lattice_protocol::{BlockId, ChainName, Header};
use lattice_relay::{Chain, State};
use std::collections::BTreeMap;

/// Nearly all find a place sooner. If they passed at once, third backers would take places in vain.
const PATIENCE_MS: u64 = 4000;

#[derive(Default)]
pub(crate) struct Gate {
    /// As of the last tick.
    pub closed: BTreeMap<ChainName, Closed>,
    /// For each chain, the last such block that a full queue kept out, and since when.
    kept_out: BTreeMap<ChainName, (BlockId, u64)>,
}

impl Gate {
    /// A chunk that `is_held` shows that a backer has taken its block.
    pub fn admit(
        &mut self,
        state: &State,
        header: &Header,
        is_held: bool,
        now_ms: u64,
    ) -> Result<(), Limit> {
        let closed = self.closed.get(&header.chain).filter(|it| header.number >= it.from_number);
        let Some(Closed { limit, .. }) = closed else { return Ok(()) };
        let is_next = |it: &Chain| header.extends(&it.included) && !it.awaits_turn(header.number);
        if is_held
            && matches!(limit, Limit::Queue { .. })
            && state.chain(&header.chain).is_some_and(is_next)
        {
            let new = (header.id(), now_ms);
            let last = self.kept_out.entry(header.chain.clone()).or_insert(new);
            if last.0 != new.0 {
                *last = new;
            } else if now_ms.abs_diff(last.1) >= PATIENCE_MS {
                return Ok(());
            }
        }
        Err(limit.clone())
    }
}

#[cfg(test)]
#[test]
fn only_a_chains_next_block_that_a_backer_has_taken_passes_a_full_queue_once_it_has_waited() {
    use lattice_relay::testing::{Net, chain};
    let net = Net::new(4, 1);
    let [next, sibling] = [0, 1].map(|salt| net.header(&chain(0), salt));
    let child = net.child(&chain(0), next.tip(), 0);
    let (queue, room) = (Limit::Queue { wait_ms: 2, limit_ms: 1 }, Limit::Room { limit_bytes: 1 });
    let mut gate = Gate::default();
    let mut passes = |limit: &Limit, header, is_held, times: [u64; 3]| {
        gate.closed.insert(chain(0), Closed { from_number: 1, limit: limit.clone() });
        times.map(|ms| gate.admit(&net.state, header, is_held, ms).is_ok())
    };
    assert_eq!(passes(&queue, &next, false, [0, 4000, 9000]), [false; 3]);
    assert_eq!(passes(&queue, &child, true, [0, 4000, 9000]), [false; 3]);
    assert_eq!(passes(&room, &next, true, [0, 4000, 9000]), [false; 3]);
    assert_eq!(passes(&queue, &next, true, [9000, 12_999, 13_000]), [false, false, true]);
    assert_eq!(passes(&queue, &sibling, true, [13_000, 16_999, 17_000]), [false, false, true]);
}
