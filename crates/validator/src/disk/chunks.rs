//! R3: the chunks that this validator holds, one for each block.
//!
//! A chunk's deadline is the last tick of a saving or a record that needs it, and it goes when the floor
//! passes that. Ticks mean the same on every disk, so no restart, old copy or repair moves its end.

use crate::{
    Error,
    disk::{archive::Coverage, index::ChunkIndex, slack_ms},
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use lattice_erasure::{Chunk, ProvenChunk};
use lattice_protocol::{
    BlockId, MAX_PRODUCERS, Params, PublicKey, Saving, Signature, SignedHeader, decode, encode,
};
use lattice_relay::State;
use lattice_store::{Cursor, Key, SegmentStore};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// A new chunk is kept for so many ticks more than its vote needs, so that most rulings need no write.
pub const SPARE_TICKS: u64 = 2;

/// How far relay time may be behind a holder's clock while it signs availability votes. One that has
/// slept through a tick must not complete a certificate for it.
pub fn relay_lag_ms(params: &Params) -> u64 {
    slack_ms(params).max(params.retention_ms.min(60_000))
}

/// Reads a record. A damaged one is as good as absent: the segment store sets it aside, and
/// repair follows.
pub async fn read<T: BorshDeserialize>(store: &SegmentStore, key: Key) -> Option<T> {
    let bytes = store.get(key).await.inspect_err(|error| tracing::warn!(%error, "a read failed"));
    let value = decode(&bytes.ok()??);
    value.inspect_err(|error| tracing::error!(%error, "an intact record cannot be decoded")).ok()
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Stored {
    pub header: SignedHeader,
    pub chunk: Chunk,
    /// By the wall clock, and only for people.
    pub stored_ms: u64,
    /// Other keys' signatures on the same header, newest first. They fill the rest of the record.
    #[borsh(serialize_with = "write_all", deserialize_with = "read_all")]
    earlier: Vec<(PublicKey, Signature)>,
}

fn write_all(all: &[(PublicKey, Signature)], out: &mut impl io::Write) -> io::Result<()> {
    all.iter().try_for_each(|one| one.serialize(out))
}

fn read_all(input: &mut impl io::Read) -> io::Result<Vec<(PublicKey, Signature)>> {
    let mut rest = Vec::new();
    input.read_to_end(&mut rest)?;
    rest.chunks(size_of::<(PublicKey, Signature)>()).map(borsh::from_slice).collect()
}

impl Stored {
    fn signatures(&self) -> impl Iterator<Item = (PublicKey, Signature)> {
        [(self.header.key, self.header.signature)].into_iter().chain(self.earlier.iter().copied())
    }

    /// The header under each key that this validator may have voted for, newest first.
    pub fn headers(&self) -> impl Iterator<Item = SignedHeader> {
        let signed =
            |(key, signature)| SignedHeader { body: self.header.body.clone(), key, signature };
        self.signatures().map(signed)
    }

    fn is_signed_by(&self, producer: PublicKey) -> bool {
        self.signatures().any(|(key, _)| key == producer)
    }
}

/// Evidence that the right chunk of a block is synced with that producer's signature, and will stay for
/// as long as was asked.
pub struct Held(Saving);

impl Held {
    pub fn saving(&self) -> Saving {
        self.0
    }

    #[cfg(test)]
    pub fn without_a_disk(saving: Saving) -> Self {
        Self(saving)
    }
}

#[derive(Clone)]
pub struct Chunks {
    pub index: ChunkIndex,
    store: SegmentStore,
    /// A block's writes take turns, so that none shortens the life that another gave.
    writing: Arc<Mutex<BTreeMap<BlockId, Weak<tokio::sync::Mutex<()>>>>>,
    /// The chunks with an earlier deadline may go.
    floor: Arc<AtomicU64>,
}

impl Chunks {
    pub fn new(store: SegmentStore, archive: Coverage) -> Self {
        let index = ChunkIndex::new(Arc::new(store.clone()), archive);
        Self { index, store, writing: Arc::default(), floor: Arc::default() }
    }

    pub async fn read(&self, block: &BlockId) -> Option<Stored> {
        read(&self.store, block.0).await
    }

    pub(super) fn is_writing(&self, block: &BlockId) -> bool {
        self.writing.lock().get(block).is_some_and(|turn| turn.strong_count() > 0)
    }

    fn turn(&self, block: BlockId) -> Arc<tokio::sync::Mutex<()>> {
        let mut writing = self.writing.lock();
        writing.retain(|_, turn| turn.strong_count() > 0);
        let turn = writing.get(&block).and_then(Weak::upgrade).unwrap_or_default();
        writing.insert(block, Arc::downgrade(&turn));
        turn
    }

    /// Keeps `chunk` at least until the floor passes `tick`.
    pub async fn hold(
        &self,
        header: SignedHeader,
        chunk: ProvenChunk,
        stored_ms: u64,
        tick: u64,
    ) -> Result<Held, Error> {
        let saving @ Saving { block, producer } = header.saving();
        let turn = self.turn(block);
        let _turn = turn.lock().await;
        self.note_held(&header);
        let old = self.read(&block).await;
        let is_here = old.as_ref().is_some_and(|old| old.is_signed_by(producer));
        if is_here && self.extend(block, tick).await? {
            return Ok(Held(saving));
        }
        // Each may be in a certificate. Only a chain's owner can bring about more than are kept.
        let others = old.iter().flat_map(Stored::signatures).filter(|it| it.0 != producer);
        let earlier = others.take(MAX_PRODUCERS - 1).collect();
        let tick = tick.max(self.index.kept_until(&block).unwrap_or(0));
        let tick = tick.max(self.index.lost_until(&block).unwrap_or(0));
        let stored = Stored { header, chunk: chunk.into_inner(), stored_ms, earlier };
        self.store.put(block.0, encode(&stored).into(), tick).await?;
        Ok(Held(saving))
    }

    /// The same for a chunk that is here, if it reads back with that signature.
    pub async fn confirm(&self, saving: Saving, tick: u64) -> Result<Option<Held>, Error> {
        let is_here =
            self.read(&saving.block).await.is_some_and(|it| it.is_signed_by(saving.producer));
        let is_held = is_here && self.extend(saving.block, tick).await?;
        Ok(is_held.then_some(Held(saving)))
    }

    /// Makes a chunk last until the floor passes `tick`. False if it is not here.
    pub async fn extend(&self, block: BlockId, tick: u64) -> Result<bool, Error> {
        match self.store.keep_until(block.0, tick).await {
            Err(lattice_store::Error::Damaged) => Ok(false),
            other => Ok(other?),
        }
    }

    /// Lets the next pruning go by the floor of `state`, whose records have all been followed.
    pub async fn release(&self, state: &State) -> Result<(), Error> {
        // A vote may name the next tick.
        self.store.bound_extensions(state.tick() + 1 + SPARE_TICKS).await?;
        let unjudged = Vec::from_iter(state.unjudged().map(|block| block.id));
        try_join_all(unjudged.into_iter().map(|block| self.extend(block, state.tick()))).await?;
        self.floor.fetch_max(state.floor().tick, Relaxed);
        Ok(())
    }

    /// Frees the chunks that have been released, and gives the floor that it went by.
    pub async fn prune(&self) -> Result<u64, Error> {
        let floor = self.floor.load(Relaxed);
        self.store.prune(floor).await?;
        self.forget_held();
        self.index.unrecorded.prune(floor);
        Ok(floor)
    }

    #[cfg(test)]
    pub fn release_all(&self) {
        self.floor.store(u64::MAX, Relaxed);
    }

    /// What they take on the disk.
    pub fn bytes(&self) -> u64 {
        self.store.bytes()
    }

    /// One page of the blocks held, newest first, and where the next page starts.
    pub async fn list(&self, before: Option<u64>, most: usize) -> (Vec<BlockId>, Option<u64>) {
        let (keys, next) = self.store.list(before.map(Cursor), most).await.unwrap_or_default();
        (keys.into_iter().map(BlockId).collect(), next.map(|cursor| cursor.0))
    }
}
