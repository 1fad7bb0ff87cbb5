//! Malformed, forged, replayed and oversized messages, made from what the liar overhears.

use crate::{Mutator, outbound::Outbound};
use bytes::Bytes;
use lattice_net::{Lane, MAX_MESSAGE_BYTES, To};
use rand::{Rng, RngExt, seq::IndexedRandom};
use std::sync::LazyLock;

/// Messages for each tick, and so 200 a second.
const RATE: usize = 20;

/// One in this many is as large as the mesh allows, or larger: about one a second.
const HUGE: u32 = 200;

/// Overheard messages kept for each lane, and how large each may be.
const KEPT: usize = 64;
const KEPT_BYTES: usize = 64 << 10;

static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; MAX_MESSAGE_BYTES + 1].into());

/// Real messages of each lane, both fresh and stale.
#[derive(Default)]
pub struct Scraps {
    lanes: [Vec<Bytes>; 4],
    seen: usize,
}

impl Scraps {
    pub fn keep(&mut self, lane: Lane, message: &Bytes) {
        let kept = &mut self.lanes[lane as usize];
        self.seen += 1;
        match kept.len() {
            _ if message.len() > KEPT_BYTES => {}
            0..KEPT => kept.push(message.clone()),
            // The first few stay for ever, to be replayed long after.
            _ => kept[KEPT / 8 + self.seen % (KEPT - KEPT / 8)] = message.clone(),
        }
    }
}

pub fn spew(outbound: &Outbound, rng: &mut impl Rng) {
    let liar_state = &outbound.liar_state;
    let mutator = outbound
        .mutator
        .get_or_init(|| Mutator::new(liar_state.validator_set.clone(), &liar_state.keys));
    for _ in 0..RATE {
        let lane = Lane::ALL[rng.random_range(0..4)];
        let peer = rng.random_range(liar_state.validator_set.thresholds().indices());
        let scraps = liar_state.scraps.lock().lanes[lane as usize].clone();
        let message = match scraps.choose(rng) {
            _ if rng.random_ratio(1, HUGE) => ZEROS.slice(rng.random_range(0..2)..),
            Some(real) if rng.random_ratio(1, 4) => real.clone(),
            Some(real) => mutator.mutate(rng, lane, real, &scraps),
            None => (0..rng.random_range(0..200)).map(|_| rng.random::<u8>()).collect(),
        };
        if !liar_state.is_ally(peer) {
            outbound.links.send(To::One(peer), lane, message);
        }
    }
}
