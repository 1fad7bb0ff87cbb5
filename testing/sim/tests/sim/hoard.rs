//! A producer who has a whole window of valid blocks saved, and their first parent last. The relay
//! chain sees none of them until then, and then all at once.

use lattice_protocol::{Tip, ValidatorIndex, WINDOW};
use lattice_sim::{Producer, Truth, World};
use std::sync::Arc;

/// What busy backers ask for, and a round trip.
const RETRY_MS: u64 = 600;
/// Backers who took a block have this long, and its cost.
const PATIENCE_MS: u64 = 4000;

struct Block {
    truth: Arc<Truth>,
    due_ms: u64,
    is_handed_in: bool,
}

pub struct Hoard {
    chain: usize,
    /// How many blocks it holds when full.
    pub size: u64,
    /// It asks only validators below this index.
    pub backers_below: ValidatorIndex,
    /// The hand-ins are spread over this time, to stay within the chain's rate.
    spread_ms: u64,
    /// Those that are not included yet.
    blocks: Vec<Block>,
}

impl Hoard {
    pub fn new(chain: usize, spread_ms: u64) -> Self {
        Self {
            chain,
            size: WINDOW,
            backers_below: ValidatorIndex::MAX,
            spread_ms,
            blocks: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn refill(&mut self, world: &World, mut make: impl FnMut(&Producer, Tip) -> Arc<Truth>) {
        let producer = &world.producers[self.chain];
        let mut tip = producer.tip();
        for place in 0..self.size {
            let truth = make(producer, tip);
            tip = truth.header.body.tip();
            let turn = (place + self.size - 1) % self.size;
            let due_ms = world.now_ms() + turn * self.spread_ms / self.size;
            self.blocks.push(Block { truth, due_ms, is_handed_in: false });
        }
    }

    pub fn hand_in_what_is_due(&mut self, world: &World) {
        let (producer, now_ms) = (&world.producers[self.chain], world.now_ms());
        let included = producer.tip().number;
        self.blocks.retain(|block| block.truth.header.body.number > included);
        for block in self.blocks.iter_mut().filter(|block| block.due_ms <= now_ms) {
            block.due_ms = now_ms + RETRY_MS;
            // Once is enough, unless it is still missing when its turn has come.
            if block.is_handed_in && block.truth.header.body.number > included + 1 {
                continue;
            }
            if let Some(backers) = two_willing_backers(world, &block.truth, self.backers_below) {
                producer.hand_in_to(&block.truth, backers);
                block.due_ms = now_ms + PATIENCE_MS + block.truth.cost.as_millis() as u64;
                block.is_handed_in = true;
            }
        }
    }
}

fn two_willing_backers(
    world: &World,
    truth: &Truth,
    below: ValidatorIndex,
) -> Option<Vec<ValidatorIndex>> {
    let state = world.handle(0)?.state();
    let mut group = state.backers(world.validator_set(), &truth.header.body.chain);
    let first = (truth.header.body.number + world.now_ms() / RETRY_MS) as usize % group.len();
    group.rotate_left(first);
    group.retain(|&backer| backer < below);
    let is_willing = |&backer: &ValidatorIndex| {
        world.handle(backer).is_some_and(|handle| handle.may_hand_in(&truth.header).is_ok())
    };
    let willing: Vec<_> = group.into_iter().filter(is_willing).take(2).collect();
    (willing.len() == 2).then_some(willing)
}
