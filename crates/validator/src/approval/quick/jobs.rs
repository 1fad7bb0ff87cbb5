//! The quick proof's work for the disk and the workers.

use crate::{
    Error,
    disk::locks::Locked,
    jobs::{Job, JobRunner},
};
use lattice_net::Urgency;
use lattice_protocol::{
    Approvals, BlockId, Certified, QuickProof, QuickVotes, Sifted, ValidatorIndex, ValidatorSet,
};
use lattice_relay::{Rejection, State};
use std::sync::Arc;

pub enum QuickJob {
    /// With their senders. Their beacons are known to be genuine.
    Verify(Arc<State>, Vec<(ValidatorIndex, Certified)>),
    Lock(Vec<(BlockId, Option<Certified>)>),
    DoubtUpTo(u64),
    Sum(Box<QuickVotes>),
}

pub enum QuickDone {
    Verified(Vec<Verified>),
    Locked(Vec<Locked>),
    Doubted,
    Summed(BlockId, Result<Box<QuickProof>, Sifted>),
}

pub struct Verified {
    pub from: ValidatorIndex,
    pub certified: Certified,
    pub result: Result<(), Rejection>,
}

impl From<QuickJob> for Job {
    fn from(job: QuickJob) -> Self {
        Self::Quick(job)
    }
}

/// Good sums are remembered, so a relay block that has the same needs no pairing for them.
pub fn verify(
    validator_set: &ValidatorSet,
    state: &State,
    all: Vec<(ValidatorIndex, Certified)>,
) -> Vec<Verified> {
    let blocks = Vec::from_iter(all.iter().map(|(_, it)| state.check_tickets(validator_set, it)));
    let sums = blocks
        .iter()
        .zip(&all)
        .filter_map(|(block, (_, it))| Some((*block.as_ref().ok()?, &it.certificate.approvals)));
    let are_all_good = Approvals::check_each(validator_set, &Vec::from_iter(sums)).is_ok();
    let judge = |(block, (from, certified)): (Result<_, Rejection>, (_, Certified))| {
        let result = block.and_then(|block| match are_all_good {
            true => Ok(()),
            false => Ok(certified.certificate.approvals.check(validator_set, &block)?),
        });
        Verified { from, certified, result }
    };
    blocks.into_iter().zip(all).map(judge).collect()
}

impl JobRunner {
    pub async fn for_quick(&self, job: QuickJob) -> Result<QuickDone, Error> {
        let (shared, tick) = (&self.handle.0, self.handle.state().tick());
        let validator_set = shared.validator_set.clone();
        Ok(match job {
            QuickJob::Verify(state, all) => QuickDone::Verified(
                self.work(Urgency::Prompt, move || verify(&validator_set, &state, all)).await?,
            ),
            QuickJob::Lock(blocks) => QuickDone::Locked(shared.locks.lock(blocks, tick).await?),
            QuickJob::DoubtUpTo(height) => {
                shared.locks.doubt_up_to(height, tick).await?;
                QuickDone::Doubted
            }
            QuickJob::Sum(votes) => QuickDone::Summed(
                votes.block(),
                self.sum(*votes, QuickVotes::claim, QuickVotes::prove).await?.map(Box::new),
            ),
        })
    }
}
