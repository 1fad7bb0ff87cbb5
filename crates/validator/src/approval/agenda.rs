//! Which blocks to look at, so that nothing passes over all that are pending.

use crate::context::Context;
use lattice_protocol::Serial;
use lattice_relay::{Pending, State};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The blocks of `serials` that still lack their approval. `forget` is told of the others.
pub fn unapproved(
    state: &State,
    serials: BTreeSet<Serial>,
    mut forget: impl FnMut(Serial),
) -> Vec<&Arc<Pending>> {
    let mut open = Vec::new();
    for serial in serials {
        match state.pending_at(serial).filter(|block| !block.approved) {
            Some(block) => open.push(block),
            None => forget(serial),
        }
    }
    open
}

/// Gives each block once, when its beacon is on the relay chain.
#[derive(Default)]
pub struct Arrivals {
    unseen: Serial,
    /// By the height that included them.
    undrawn: BTreeMap<u64, Vec<Serial>>,
}

impl Arrivals {
    /// Some of them may have ended already.
    pub fn take(&mut self, state: &State) -> Vec<Serial> {
        for block in state.pending_from(std::mem::replace(&mut self.unseen, state.next_serial())) {
            self.undrawn.entry(block.height).or_default().push(block.serial);
        }
        let drawn =
            self.undrawn.extract_if(.., |&height, _| state.undrawn(height).next().is_none());
        drawn.flat_map(|(_, serials)| serials).collect()
    }
}

/// A time for each block. A block ages by this validator's clock and by the relay chain's, so it falls
/// due by whichever is first.
#[derive(Default)]
pub struct Agenda {
    times: BTreeMap<Serial, [u64; 2]>,
    queues: [BTreeSet<(u64, Serial)>; 2],
}

fn clocks(ctx: &Context) -> [u64; 2] {
    [ctx.now, ctx.state.time_ms()]
}

impl Agenda {
    pub fn set(&mut self, ctx: &Context, serial: Serial, after_ms: u64) {
        self.remove(serial);
        let times = clocks(ctx).map(|now| now + after_ms);
        self.times.insert(serial, times);
        self.queues.iter_mut().zip(times).for_each(|(queue, at)| _ = queue.insert((at, serial)));
    }

    fn remove(&mut self, serial: Serial) {
        let times = self.times.remove(&serial).into_iter().flatten();
        self.queues.iter_mut().zip(times).for_each(|(queue, at)| _ = queue.remove(&(at, serial)));
    }

    pub fn first_due(&self, ctx: &Context) -> Option<Serial> {
        let mut queues = self.queues.iter().zip(clocks(ctx));
        queues.find_map(|(queue, now)| queue.first().filter(|first| first.0 <= now)).map(|it| it.1)
    }

    pub fn take_due(&mut self, ctx: &Context) -> Vec<Serial> {
        std::iter::from_fn(|| self.first_due(ctx).inspect(|&serial| self.remove(serial))).collect()
    }
}
