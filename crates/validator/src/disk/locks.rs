//! R24: the records of quick votes. Each locks a block: its signer never votes against it, or calls it late.
//!
//! They matter only while their blocks are pending, so they have a store of their own that is pruned soon.

use crate::{Error, disk::index::Index};
use bytes::Bytes;
use futures::future::try_join_all;
use lattice_protocol::{BlockId, Certified, Digest, QuickVote, decode, encode};
use lattice_relay::{Pending, State};
use lattice_store::{Key, SegmentStore};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// Five minutes. A restart or a revival may begin from a state in which the block was still pending.
const KEPT_TICKS: u64 = 50;

/// This validator's lock on a block, safely on disk.
#[derive(Clone, Copy, Debug)]
pub struct Locked(BlockId);

impl Locked {
    pub fn block(&self) -> BlockId {
        self.0
    }

    #[cfg(test)]
    pub fn without_a_disk(block: BlockId) -> Self {
        Self(block)
    }
}

/// Locks on blocks that were included up to this height may have been lost. `None` stands for any height.
type Forgotten = Arc<Mutex<Option<u64>>>;

fn forgotten_key() -> Key {
    Digest::of("forgotten", &()).0
}

/// What the stages know of the locks.
pub struct Locks {
    index: Arc<dyn Index>,
    forgotten: Forgotten,
    /// Those on their way to the disk. They bind already.
    pub unsynced: BTreeSet<BlockId>,
}

impl Locks {
    pub fn new(index: Arc<dyn Index>, forgotten: Forgotten) -> Self {
        Self { index, forgotten, unsynced: BTreeSet::new() }
    }

    pub fn contains(&self, block: &BlockId) -> bool {
        let (index, key) = (&self.index, QuickVote::key(block));
        self.unsynced.contains(block)
            || index.kept_until(key).or_else(|| index.lost_until(key)).is_some()
            || index.may_come_back(key)
    }

    /// A lost lock costs a slow block its lapse. An invalid block must still be voted against, and has
    /// had a lock only if liars won its draw.
    pub fn allow_calling_late(&self, block: &Pending) -> bool {
        self.forgotten.lock().is_some_and(|height| block.height > height)
            && !self.contains(&block.id)
    }

    pub fn are_all_in_doubt(&self) -> bool {
        self.forgotten.lock().is_none()
    }
}

/// Only jobs and the follower write here.
pub struct LockStore {
    store: SegmentStore,
    forgotten: Forgotten,
}

impl LockStore {
    /// An empty store has lost all, for all that it knows.
    pub async fn open(store: SegmentStore) -> Result<Self, Error> {
        let kept = store.get(forgotten_key()).await.ok().flatten();
        let forgotten = kept.and_then(|bytes| decode::<Option<u64>>(&bytes).ok()?);
        let this = Self { store, forgotten: Arc::new(forgotten.into()) };
        if this.store.damage_at_open() > 0 {
            this.doubt_all().await?;
        }
        Ok(this)
    }

    pub fn locks(&self) -> Locks {
        Locks::new(Arc::new(self.store.clone()), self.forgotten.clone())
    }

    /// For a disk that is found to be old or damaged.
    pub async fn doubt_all(&self) -> Result<(), Error> {
        if self.forgotten.lock().take().is_some() {
            self.store.put(forgotten_key(), encode(&None::<u64>).into(), 0).await?;
        }
        Ok(())
    }

    /// No earlier run of this validator has seen a block that was included above `height`.
    pub async fn doubt_up_to(&self, height: u64, tick: u64) -> Result<(), Error> {
        self.store.put(forgotten_key(), encode(&Some(height)).into(), tick).await?;
        *self.forgotten.lock() = Some(height);
        Ok(())
    }

    /// They share a sync. A block that the relay chain has approved needs no certificate.
    pub async fn lock(
        &self,
        blocks: Vec<(BlockId, Option<Certified>)>,
        tick: u64,
    ) -> Result<Vec<Locked>, Error> {
        try_join_all(blocks.into_iter().map(async |(block, certified)| {
            let value = certified.map_or_else(Bytes::new, |it| encode(&it).into());
            self.store.put(QuickVote::key(&block), value, tick).await?;
            Ok(Locked(block))
        }))
        .await
    }

    pub async fn prune(&self, state: &State) -> Result<(), Error> {
        let (store, tick) = (&self.store, state.tick());
        let floor = tick.saturating_sub(KEPT_TICKS);
        let wanted = state.unjudged().map(|it| QuickVote::key(&it.id)).chain([forgotten_key()]);
        let deadline = |key| store.kept_until(key).or_else(|| store.lost_until(key));
        let expiring = wanted.filter(|&key| deadline(key).is_some_and(|until| until < floor));
        let expiring = Vec::from_iter(expiring);
        try_join_all(expiring.into_iter().map(|key| store.keep_until(key, tick))).await?;
        store.bound_extensions(tick).await?;
        store.prune(floor).await?;
        Ok(())
    }
}
