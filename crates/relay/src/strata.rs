//! The seats of a height's blocks in its draw (R5).
//!
//! Each validator is drawn for its share of every stratum. If all blocks were in one, a producer
//! could mix sizes so that some validators drew only large ones.

use crate::{Pending, draft::Draft};
use lattice_protocol::Seat;
use std::collections::{BTreeMap, BTreeSet};

/// A quarter of the most that the lowest stratum holds. Each further one holds four times as much.
const UNIT_BYTES: u32 = 128 << 10;
const UNIT_MS: u32 = 20;
/// The first of the strata for seats whose cost nobody has stated. They go by size alone.
const UNKNOWN_COSTS: u8 = 16;

fn stratum(block: &Pending) -> u8 {
    let units =
        (block.header.body.bundle_bytes / UNIT_BYTES).max(block.highest_cost_ms() / UNIT_MS);
    let is_unknown = block.header.body.cpu_ms.is_none() && !block.is_included();
    units.max(1).ilog(4) as u8 + if is_unknown { UNKNOWN_COSTS } else { 0 }
}

impl Draft<'_> {
    /// Closes this height's draw, if it seated blocks.
    pub fn close_draw(&mut self) {
        let state = &mut self.state;
        let mut strata = BTreeMap::<_, BTreeSet<_>>::new();
        for block in state.undrawn(state.height()) {
            strata.entry(stratum(block)).or_default().insert(block.seat.number);
        }
        let (draw, tickets) = (state.commitments.next_draw, state.commitments.count());
        state.commitments.next_draw += u64::from(!strata.is_empty());
        for (stratum, seats) in strata {
            for (place, &number) in (0..).zip(&seats) {
                let block = state.edit_seated(number);
                block.seat = Seat { draw, stratum, size: seats.len() as u16, place, ..block.seat };
                block.tickets = tickets;
            }
        }
    }
}
