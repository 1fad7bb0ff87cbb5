//! R3: the chunks that this validator holds, one for each block.

use crate::{
    Error,
    disk::{
        ages::{Ages, slack_ms},
        archive::{has_final_number, has_final_proof, proof_until_ms},
        index::{ChunkIndex, released_key},
    },
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::try_join_all;
use lattice_erasure::{Chunk, ProvenChunk};
use lattice_protocol::{BlockId, Header, Params, SignedHeader, decode, encode};
use lattice_store::{Cursor, Key, SegmentStore};
use std::sync::Arc;

/// They share a sync.
const RENEWED_AT_ONCE: usize = 512;

/// How far relay time may be behind a holder's clock while it signs availability votes. One that has
/// slept through the end of a period must not complete a certificate for it.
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
    /// Of the latest saving that was known when this was written.
    pub period: u64,
}

/// Evidence that the right chunk of a block is synced, and will stay for the retention time.
pub struct Held(BlockId);

impl Held {
    pub fn block(&self) -> BlockId {
        self.0
    }

    #[cfg(test)]
    pub fn without_a_disk(block: BlockId) -> Self {
        Self(block)
    }
}

#[derive(Clone)]
pub struct Chunks {
    pub index: ChunkIndex,
    store: SegmentStore,
    pub(crate) archive: SegmentStore,
    pub(crate) ages: Ages,
}

impl Chunks {
    pub fn new(store: SegmentStore, archive: SegmentStore, ages: Ages) -> Self {
        let index =
            ChunkIndex::new(Arc::new(store.clone()), Arc::new(archive.clone()), ages.clone());
        Self { index, store, archive, ages }
    }

    pub async fn read(&self, block: &BlockId) -> Option<Stored> {
        read(&self.store, block.0).await
    }

    pub fn is_final(&self, block: &BlockId) -> bool {
        has_final_proof(&self.archive, block)
    }

    /// Whether this block or a sibling is known to be final.
    pub fn is_number_final(&self, header: &Header) -> bool {
        has_final_number(&self.archive, header)
    }

    /// Keeps `chunk` for the retention time from now. No caller can ask for less, so of two writes
    /// that race, neither shortens the life that the other gave.
    pub async fn hold(
        &self,
        header: SignedHeader,
        chunk: ProvenChunk,
        stored_ms: u64,
        period: u64,
    ) -> Result<Held, Error> {
        let block = header.body.id();
        self.note_held(&header);
        if !(self.reads_back(&block).await && self.extend(&block).await?) {
            let stored =
                Stored { header: header.clone(), chunk: chunk.into_inner(), stored_ms, period };
            self.store.put(block.0, encode(&stored).into(), self.ages.life_until_ms()).await?;
            // An earlier copy may have been pruned meanwhile, and its header with it.
            self.note_held(&header);
            self.on_written(block, period).await?;
        } else {
            self.note_saving(block, period).await?;
        }
        if self.index.was_released(&block) {
            // A deadline in the past withdraws the note.
            self.archive.put(released_key(&block), Bytes::new(), 0).await?;
        }
        Ok(Held(block))
    }

    /// The same for a chunk whose deadline is late enough. Asking is free, so it must not prolong a
    /// chunk's life, or one peer could keep every chunk on this disk for ever.
    pub async fn confirm(&self, block: BlockId, period: u64) -> Result<Option<Held>, Error> {
        if !(self.index.lasts(&block) && self.reads_back(&block).await) {
            return Ok(None);
        }
        self.note_free_vote(block, period).await?;
        Ok(Some(Held(block)))
    }

    async fn reads_back(&self, block: &BlockId) -> bool {
        self.read(block).await.is_some()
    }

    /// Makes a chunk last for the retention time from now. False if it is not here.
    pub async fn extend(&self, block: &BlockId) -> Result<bool, Error> {
        if self.index.lasts(block) {
            return Ok(true);
        }
        self.keep_until(block.0, self.ages.life_until_ms()).await
    }

    async fn keep_until(&self, key: Key, ms: u64) -> Result<bool, Error> {
        match self.store.keep_until(key, ms).await {
            Err(lattice_store::Error::Damaged) => Ok(false),
            other => Ok(other?),
        }
    }

    /// Gives a new life to every chunk whose block is not known to be final.
    ///
    /// A disk that is known to be old may have forgotten that they were saved again. Repair would learn
    /// that from peers, but this holds even if all their disks are old too.
    pub async fn renew_unfinished(&self) -> Result<(), Error> {
        let mut before = None;
        loop {
            let (mut page, next) = self.inventory(before, RENEWED_AT_ONCE).await;
            page.retain(|block| !self.is_final(block));
            try_join_all(page.iter().map(|block| self.extend(block))).await?;
            before = next;
            if before.is_none() {
                return Ok(());
            }
        }
    }

    /// Frees the chunks whose deadline is before `horizon_ms`.
    ///
    /// Nothing but a final ruling tells how old a block is. For the others the archive gets a note,
    /// or validators that prune at different times would restore them from each other for ever.
    pub async fn prune(&self, horizon_ms: u64) -> Result<(), Error> {
        let expiring = self.store.expiring(horizon_ms);
        // The chunks may be an older copy than the archive, and lack what a ruling gave them.
        let ruled = expiring.iter().filter_map(|&key| {
            let until_ms = self.ages.ruled_until_ms(proof_until_ms(&self.archive, &BlockId(key))?);
            (until_ms >= horizon_ms).then(|| self.keep_until(key, until_ms))
        });
        try_join_all(ruled).await?;
        self.store.prune(horizon_ms).await?;
        let expiring: Vec<_> = expiring.into_iter().map(BlockId).collect();
        self.forget_held(&expiring);
        let released = expiring
            .into_iter()
            .filter(|block| !self.index.contains(block) && !has_final_proof(&self.archive, block));
        let until_ms = self.ages.note_until_ms();
        let note = |block| self.archive.put_unsynced(released_key(&block), Bytes::new(), until_ms);
        try_join_all(released.map(note)).await?;
        Ok(())
    }

    /// A number that rises with each chunk that could not be read, and is back.
    pub fn revivals(&self) -> u64 {
        self.store.revivals()
    }

    /// What they take on the disk.
    pub fn bytes(&self) -> u64 {
        self.store.bytes()
    }

    /// One page of the blocks held, newest first, and where the next page starts.
    pub async fn inventory(&self, before: Option<u64>, most: usize) -> (Vec<BlockId>, Option<u64>) {
        let (keys, next) = self.store.list(before.map(Cursor), most).await.unwrap_or_default();
        (keys.into_iter().map(BlockId).collect(), next.map(|cursor| cursor.0))
    }
}
