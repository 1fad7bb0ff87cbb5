//! Which blocks to look at, so that nothing passes over all that are pending.

use crate::context::Context;
use lattice_protocol::{SeatNumber, Serial};
use lattice_relay::{Pending, State};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem::replace,
    sync::Arc,
};

/// The blocks of `seats` that still lack their approval. `forget` is told of the others.
pub fn unapproved(
    state: &State,
    seats: BTreeSet<SeatNumber>,
    mut forget: impl FnMut(SeatNumber),
) -> Vec<&Arc<Pending>> {
    let mut open = Vec::new();
    for seat in seats {
        match state.seated(seat).filter(|block| !block.approved) {
            Some(block) => open.push(block),
            None => forget(seat),
        }
    }
    open
}

/// Whether others probably hold their chunks of this block, so that a check can begin.
pub fn is_spread(ctx: &Context, block: &Pending) -> bool {
    block.is_included() || ctx.disk.chunks.contains(&block.id)
}

/// Gives each block when it is seated, when it is included, and when its beacon is on the relay chain.
#[derive(Default)]
pub struct Arrivals {
    unseen: Serial,
    unseen_seat: SeatNumber,
    /// By their seats' heights.
    undrawn: BTreeMap<u64, Vec<SeatNumber>>,
}

impl Arrivals {
    /// Some of them may have ended already.
    pub fn take(&mut self, state: &State) -> Vec<SeatNumber> {
        let included = state.pending_from(replace(&mut self.unseen, state.next_serial()));
        let ahead = state.seated_ahead(replace(&mut self.unseen_seat, state.next_seat()));
        let mut seats = Vec::new();
        for block in included.chain(ahead) {
            seats.push(block.seat.number);
            self.undrawn.entry(block.seat.height).or_default().push(block.seat.number);
        }
        let drawn =
            self.undrawn.extract_if(.., |&height, _| state.undrawn(height).next().is_none());
        seats.extend(drawn.flat_map(|(_, seats)| seats));
        seats
    }
}

/// A time for each block. A block ages by this validator's clock and by the relay chain's, so it falls
/// due by whichever is first.
#[derive(Default)]
pub struct Agenda {
    times: BTreeMap<SeatNumber, [u64; 2]>,
    queues: [BTreeSet<(u64, SeatNumber)>; 2],
}

fn clocks(ctx: &Context) -> [u64; 2] {
    [ctx.now, ctx.state.time_ms()]
}

impl Agenda {
    pub fn set(&mut self, ctx: &Context, seat: SeatNumber, after_ms: u64) {
        self.remove(seat);
        let times = clocks(ctx).map(|now| now + after_ms);
        self.times.insert(seat, times);
        self.queues.iter_mut().zip(times).for_each(|(queue, at)| _ = queue.insert((at, seat)));
    }

    fn remove(&mut self, seat: SeatNumber) {
        let times = self.times.remove(&seat).into_iter().flatten();
        self.queues.iter_mut().zip(times).for_each(|(queue, at)| _ = queue.remove(&(at, seat)));
    }

    pub fn first_due(&self, ctx: &Context) -> Option<SeatNumber> {
        let mut queues = self.queues.iter().zip(clocks(ctx));
        queues.find_map(|(queue, now)| queue.first().filter(|first| first.0 <= now)).map(|it| it.1)
    }

    pub fn take_due(&mut self, ctx: &Context) -> Vec<SeatNumber> {
        std::iter::from_fn(|| self.first_due(ctx).inspect(|&seat| self.remove(seat))).collect()
    }
}
