//! Sums of signatures that wait for a worker at the same time are checked together, at under half the price.
//!
//! Nothing waits for company. The first to reach a worker checks all that have queued up behind it, and
//! each then finds its own check remembered. If one is forged, each is checked alone.

use crate::{Error, jobs::JobRunner};
use lattice_net::Urgency;
use lattice_protocol::{Claim, ValidatorSet};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// Adds up one job's signatures, which is work for a worker too.
type Adder = Box<dyn FnOnce(&ValidatorSet) -> Option<Claim> + Send>;

#[derive(Default)]
pub struct Sums {
    /// The next job's number, and the jobs that no batch has taken.
    waiting: Mutex<(u64, BTreeMap<u64, Adder>)>,
    /// Another worker would otherwise check singly what is in the batch.
    checking: Mutex<()>,
}

impl Sums {
    /// Gives the work that ends in `finish`, which checks what `claim` gives.
    fn queue<V: Send + Sync + 'static, T>(
        self: Arc<Self>,
        votes: V,
        claim: fn(&V, &ValidatorSet) -> Option<Claim>,
        finish: fn(&V, &ValidatorSet) -> T,
    ) -> impl FnOnce(&ValidatorSet) -> T + Send {
        let votes = Arc::new(votes);
        let number = {
            let ((next, waiting), votes) = (&mut *self.waiting.lock(), votes.clone());
            waiting.insert(*next, Box::new(move |validator_set| claim(&votes, validator_set)));
            std::mem::replace(next, *next + 1)
        };
        move |validator_set| {
            self.check_with(number, validator_set);
            finish(&votes, validator_set)
        }
    }

    fn check_with(&self, number: u64, validator_set: &ValidatorSet) {
        let _alone = self.checking.lock();
        let batch = match &mut self.waiting.lock().1 {
            waiting if waiting.contains_key(&number) => std::mem::take(waiting),
            _ => return,
        };
        if batch.len() > 1 {
            let claims = batch.into_values().filter_map(|add| add(validator_set));
            Claim::check_ahead(validator_set, claims.collect());
        }
    }
}

impl JobRunner {
    pub async fn sum<V: Send + Sync + 'static, T: Send + 'static>(
        &self,
        votes: V,
        claim: fn(&V, &ValidatorSet) -> Option<Claim>,
        finish: fn(&V, &ValidatorSet) -> T,
    ) -> Result<T, Error> {
        let validator_set = self.handle.0.validator_set.clone();
        let work = self.sums.clone().queue(votes, claim, finish);
        self.work(Urgency::Prompt, move || work(&validator_set)).await
    }
}

#[cfg(test)]
mod tests;
