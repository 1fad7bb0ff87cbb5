//! What the importer's parts have to hand, and the work that they can start.

use super::{
    block::{Block, Outcome},
    pieces::UnderWay,
};
use crate::{Error, archive::Tip, handle::Shared, wire::ConsensusMessage};
use bytes::Bytes;
use commonware_utils::channel::oneshot;
use futures::{future::BoxFuture, stream::FuturesUnordered};
use lattice_net::Urgency;
use lattice_protocol::{Digest, EngineDigest, FinalityCertificate, ValidatorIndex};
use rand_chacha::ChaCha8Rng;
use rand_core::Rng;
use std::sync::Arc;

/// The end of some work on the disk or on a worker.
pub enum Done {
    Built(Box<(Block, Outcome)>, oneshot::Sender<EngineDigest>),
    Rehearsed,
    Applied(Digest, Option<Outcome>),
    Rebuilt(Option<Box<Block>>, UnderWay),
    Stored(Digest),
    Read(Option<Bytes>),
    Run(Vec<(Block, FinalityCertificate)>),
    Jump(Option<Tip>, Bytes),
    Answer(ValidatorIndex, ConsensusMessage),
    /// A block from the disk, for a peer that asked for this piece of it.
    Requested(ValidatorIndex, Option<Bytes>, u16),
    Offer(u64, Bytes),
    Failed(Error),
    Nothing,
}

pub struct Context {
    pub shared: Arc<Shared>,
    /// For timers. It has nothing to do with relay time.
    pub now_ms: u64,
    /// When to look again at what is needed.
    pub wake_ms: u64,
    pub jobs: FuturesUnordered<BoxFuture<'static, Done>>,
    pub rng: ChaCha8Rng,
}

impl Context {
    pub fn wake_at(&mut self, at_ms: u64) {
        self.wake_ms = self.wake_ms.min(at_ms);
    }

    /// Runs `work` on a worker.
    pub fn work(&mut self, work: impl FnOnce() -> Done + Send + 'static) {
        let done = lattice_net::run(&*self.shared.workers, Urgency::Prompt, work);
        self.jobs.push(Box::pin(async move { done.await.unwrap_or(Done::Nothing) }));
    }

    /// A random peer to ask. Those that seem live come first.
    pub fn somebody(&mut self) -> Option<ValidatorIndex> {
        self.shared.schedule.lock().somebody(self.rng.next_u64())
    }
}
