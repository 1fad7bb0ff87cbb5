//! The disk's and the workers' part in [help](super::help) and in [batches](super::proof_batches).

use crate::{
    BlockRecord, Error,
    disk::archive::{is_below_the_floor, ruled_at},
    jobs::JobRunner,
    reads::absence::Failure,
    repair::{
        chunks::Outcome,
        jobs::RepairDone,
        proof_batches::{is_short, sift},
    },
    validation::code,
    wire::{Message, Query},
};
use bytes::Bytes;
use futures::future::try_join_all;
use lattice_erasure::Chunk;
use lattice_net::Urgency;
use lattice_protocol::{BlockId, Signers, ValidatorIndex};

impl JobRunner {
    pub(super) async fn read_records(&self, queries: &[Query]) -> Vec<BlockRecord> {
        let mut records = Vec::new();
        for query in queries {
            records.extend(self.handle.0.archive.get(query).await);
        }
        records.retain(|record| record.proof.as_ref().is_some_and(is_short));
        records
    }

    pub(super) async fn read_share(&self, queries: &[Query]) -> RepairDone {
        let (shared, mut headers, mut over) = (&self.handle.0, Vec::new(), Vec::new());
        for BlockRecord { header, proof, .. } in self.read_records(queries).await {
            if proof.is_some_and(|proof| is_below_the_floor(&proof, &self.handle.state())) {
                over.push(header.body.chain);
            } else if shared.chunks.index.contains(&header.body.id()) {
                headers.push(header.body);
            }
        }
        RepairDone::ShareRead { headers, over }
    }

    pub(super) async fn cut_chunks(
        &self,
        block: BlockId,
        bundle: Bytes,
        wishers: Signers,
    ) -> Result<Vec<(ValidatorIndex, Message)>, Error> {
        let shared = &self.handle.0;
        let Some(record) = shared.archive.get(&Query::Block(block)).await else {
            return Ok(Vec::new());
        };
        let (code, thresholds) = (code(&shared.validator_set), shared.validator_set.thresholds());
        let cut = move || {
            let encoding = code.encode_shared(bundle);
            let rebuilt = |to| {
                let chunk = encoding.chunk(thresholds.chunk_of(&block, to));
                (to, Message::Rebuilt { record: Box::new(record.clone()), chunk })
            };
            wishers.iter().map(rebuilt).collect()
        };
        self.work(Urgency::Check, cut).await
    }

    /// `None` if the record or the chunk is forged.
    pub(super) async fn take_chunk(
        &self,
        record: Box<BlockRecord>,
        chunk: Chunk,
    ) -> Result<Option<Outcome>, Error> {
        let (validator_set, me) = (self.handle.0.validator_set.clone(), self.handle.0.me);
        let verify = move || {
            let (header, block) = (&record.header.body, record.header.body.id());
            let is_genuine = usize::from(chunk.index)
                == validator_set.thresholds().chunk_of(&block, me)
                && record.proof.as_ref().is_some_and(is_short)
                && record.answers(&Query::Block(block), &validator_set);
            let (root, length) = (header.chunk_root.0, header.bundle_bytes as usize);
            let chunk = is_genuine.then(|| code(&validator_set).prove(&root, length, chunk))?;
            Some((record, chunk.ok()?))
        };
        let Some((record, chunk)) = self.work(Urgency::Check, verify).await? else {
            return Ok(None);
        };
        // If the state has yet to show the ruling, its record moves the deadline.
        let tick = self.handle.state().tick_after(record.proof.as_ref().map_or(u64::MAX, ruled_at));
        self.keep(*record, chunk, tick).await.map(Some)
    }

    /// Keeps a restored chunk until `tick`, and its block's ruling if that is new.
    pub(super) async fn keep(
        &self,
        record: BlockRecord,
        chunk: lattice_erasure::ProvenChunk,
        tick: u64,
    ) -> Result<Outcome, Error> {
        let (archive, header) = (&self.handle.0.archive, record.header.clone());
        if archive.get(&Query::Block(header.body.id())).await.is_none() {
            archive.put(record).await?;
        }
        let restored = Outcome::Restored(header.body.bundle_bytes.into());
        let held = self.hold(header, chunk, tick).await?;
        Ok(held.map_or(Outcome::Failed(Failure::Busy), |_| restored))
    }

    /// Gives the queries that are still unanswered.
    pub(super) async fn file_proofs(
        &self,
        mut queries: Vec<Query>,
        records: Vec<BlockRecord>,
    ) -> Result<Vec<Query>, Error> {
        let (archive, validator_set) =
            (&self.handle.0.archive, self.handle.0.validator_set.clone());
        let verify = move || (sift(&mut queries, records, &validator_set), queries);
        let (genuine, left) = self.work(Urgency::Check, verify).await?;
        try_join_all(genuine.into_iter().map(|record| archive.put(record))).await?;
        Ok(left)
    }
}
