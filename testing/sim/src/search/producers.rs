//! Hostile producers who hand in valid blocks, in an order and at a rate of the strategy's choosing.

use super::Hostile;
use crate::{Producer, Truth, World};
use commonware_runtime::{Clock, Spawner, Supervisor};
use lattice_protocol::ValidatorIndex;
use std::{sync::Arc, time::Duration};

/// A block that is next in its chain and is not included is handed in again after this long.
const AGAIN_MS: u64 = 3000;

pub struct Batches {
    hostile: Hostile,
    producer: Producer,
    /// The batch in the order of handing in, and how many of it have been.
    batch: Vec<Arc<Truth>>,
    handed: usize,
    due_ms: u64,
    repeated: u64,
}

impl Batches {
    pub fn new(hostile: Hostile, producer: Producer) -> Self {
        Self { hostile, producer, batch: Vec::new(), handed: 0, due_ms: 0, repeated: 0 }
    }

    /// `age_ms` counts from the first call, and the next comes after `tick_ms`.
    pub fn tick(&mut self, world: &World, age_ms: u64, tick_ms: u64) {
        let Hostile { gap_ms, repeats, chains, .. } = self.hostile;
        if age_ms >= self.due_ms {
            let tip = self.producer.tip();
            if self.batch.iter().all(|truth| truth.header.body.number <= tip.number) {
                self.make_batch();
            }
            let is_next = |truth: &&Arc<Truth>| truth.header.body.number == tip.number + 1;
            let (truth, pause_ms) = match self.batch.get(self.handed) {
                Some(new) => (Some(new), gap_ms),
                None => (self.batch.iter().find(is_next), AGAIN_MS.max(chains.cost_ms.into())),
            };
            let is_taken = truth.is_some_and(|truth| {
                let mut backers = self.willing_backers(world, truth);
                backers.truncate(2);
                (backers.len() >= 2).then(|| self.producer.hand_in_to(truth, backers)).is_some()
            });
            self.handed = self.batch.len().min(self.handed + usize::from(is_taken));
            self.due_ms = age_ms + if is_taken { pause_ms } else { 0 };
        }
        let due = repeats * age_ms / 1000 / u64::from(chains.count);
        let times = due - std::mem::replace(&mut self.repeated, due);
        if let Some(newest) = self.batch[..self.handed].last().filter(|_| times > 0) {
            let (producer, truth) = (self.producer.clone(), newest.clone());
            let backers = self.willing_backers(world, newest);
            let gap = Duration::from_millis(tick_ms) / times as u32;
            world.context().child("repeats").spawn(move |clock| async move {
                for _ in 0..times {
                    producer.hand_in_to(&truth, backers.clone());
                    clock.sleep(gap).await;
                }
            });
        }
    }

    fn make_batch(&mut self) {
        let mut tip = self.producer.tip();
        (self.batch, self.handed) = (Vec::new(), 0);
        for _ in 0..self.hostile.batch.unwrap_or(1).max(1) {
            let truth = self.producer.make(tip, None);
            tip = truth.header.body.tip();
            self.batch.push(truth);
        }
        self.batch.rotate_left(self.hostile.first_last.into());
    }

    /// The backers who do not decline the block's header, with the preferred ones first.
    fn willing_backers(&self, world: &World, truth: &Truth) -> Vec<ValidatorIndex> {
        let honest = world.checker().honest();
        let is_willing = |backer: &ValidatorIndex| {
            world.handle(*backer).is_some_and(|handle| handle.may_hand_in(&truth.header).is_ok())
        };
        let state = honest.last().and_then(|&one| world.handle(one)).map(|handle| handle.state());
        let group = state.map(|it| it.backers(world.validator_set(), &self.producer.chain.name));
        let mut backers: Vec<_> = group.into_iter().flatten().filter(is_willing).collect();
        backers.sort_by_key(|backer| honest.contains(backer) == self.hostile.to_liars);
        backers.truncate(3);
        backers
    }
}
