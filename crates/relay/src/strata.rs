//! The seats of a height's blocks in its draw (R5).
//!
//! Each validator is drawn for its share of every stratum. If all blocks were in one, a producer
//! could mix sizes so that some validators drew only large ones.

use crate::{Pending, draft::Draft};
use lattice_protocol::Seat;
use std::collections::BTreeMap;

/// A quarter of the most that the lowest stratum holds. Each further one holds four times as much.
const UNIT_BYTES: u32 = 128 << 10;
const UNIT_MS: u32 = 20;

fn stratum(block: &Pending) -> u8 {
    let units =
        (block.header.body.bundle_bytes / UNIT_BYTES).max(block.highest_cost_ms() / UNIT_MS);
    units.max(1).ilog(4) as u8
}

impl Draft<'_> {
    /// Closes this height's draw, if it included blocks.
    pub fn seat_blocks(&mut self) {
        let state = &mut self.state;
        let mut strata = BTreeMap::<_, Vec<_>>::new();
        for serial in state.undrawn(state.height()) {
            strata.entry(stratum(&state.pending[&serial])).or_default().push(serial);
        }
        let (draw, tickets) = (state.commitments.next_draw, state.commitments.count());
        state.commitments.next_draw += u64::from(!strata.is_empty());
        for (stratum, serials) in strata {
            for (place, &serial) in (0..).zip(&serials) {
                let block = state.edit_pending(serial);
                block.seat = Seat { draw, stratum, size: serials.len() as u16, place };
                block.tickets = tickets;
            }
        }
    }
}
