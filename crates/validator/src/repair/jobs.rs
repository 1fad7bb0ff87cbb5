//! What repair asks of the disk and the workers.

use crate::{
    BlockRecord, Error, Known,
    jobs::{Job, JobRunner},
    reads::absence::Failure,
    repair::{
        chunks::Outcome,
        ledger::{Review, Reviewed},
    },
    validation::code,
    wire::{Message, Query},
};
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_net::Urgency;
use lattice_protocol::{BlockId, ChainName, Header, Signers, ValidatorIndex};
use lattice_relay::{Record, State};
use std::sync::Arc;

pub enum RepairJob {
    ReadPages(ValidatorIndex, u64),
    Review(Review),
    /// Finds which records of a page lack their chunks.
    OpenPage(Arc<State>, u64),
    /// Lets the chunks go that are below the floor of this state.
    Release(Arc<State>),
    /// Keeps a chunk until this tick if it has come, or else reads what the disk knows of its block.
    Recall(BlockId, u64),
    /// Cuts this validator's chunk from a rebuilt bundle, and keeps it until this tick.
    Restore(Box<Known>, Bytes, u64),
    FileProof(Box<BlockRecord>),
    CheckProofs,
    ReadProofs(ValidatorIndex, Vec<Query>),
    /// Verifies and files a peer's answers to these queries.
    FileProofs(ValidatorIndex, Vec<Query>, Vec<BlockRecord>),
    /// Reads which of these final blocks are worth offering.
    ReadShare(Vec<Query>),
    /// Cuts these askers' chunks from a rebuilt bundle.
    CutChunks(BlockId, Bytes, Signers),
    /// Verifies and stores what a helper has sent.
    TakeChunk(ValidatorIndex, Box<BlockRecord>, Chunk),
    /// Notes that repair has made good a loss of data.
    MarkIntact,
    /// Notes that a damaged chunk is not owed.
    WriteOff(BlockId),
    /// Notes that this validator did not sign for these held records.
    Waive(Vec<Record>),
}

pub enum RepairDone {
    Answer(ValidatorIndex, Message),
    Reviewed(Reviewed),
    /// With how many records the state had.
    Opened(u64, Option<Vec<Record>>),
    Recalled(BlockId, Option<Box<BlockRecord>>),
    Restored(BlockId, Outcome),
    CheckedProofs,
    /// With the queries that are still unanswered.
    FiledProofs(ValidatorIndex, Vec<Query>),
    /// `over` are the chains in which it has come to blocks that are no longer owed.
    ShareRead {
        headers: Vec<Header>,
        over: Vec<ChainName>,
    },
    ChunksCut(Vec<(ValidatorIndex, Message)>),
    /// No outcome means a forgery.
    ChunkTaken(ValidatorIndex, BlockId, Option<Outcome>),
    /// Nobody waits for it.
    Written,
}

impl From<RepairJob> for Job {
    fn from(job: RepairJob) -> Self {
        Self::Repair(job)
    }
}

impl JobRunner {
    pub async fn for_repair(&self, job: RepairJob) -> Result<RepairDone, Error> {
        let shared = &self.handle.0;
        let chunks = &shared.chunks;
        Ok(match job {
            RepairJob::ReadPages(peer, number) => {
                RepairDone::Answer(peer, Message::Pages(self.read_pages(number).await))
            }
            RepairJob::Review(review) => RepairDone::Reviewed(self.review(review).await?),
            RepairJob::OpenPage(state, number) => {
                RepairDone::Opened(state.records().end(), self.lacking_in(&state, number).await?)
            }
            RepairJob::Release(state) => {
                chunks.release(&state).await?;
                shared.pruning.send_replace(());
                RepairDone::Written
            }
            RepairJob::Recall(block, tick) => {
                if chunks.extend(block, tick).await? {
                    return Ok(RepairDone::Restored(block, Outcome::Held));
                }
                let record = shared.archive.get_or_header(&Query::Block(block), chunks).await;
                RepairDone::Recalled(block, record.map(Box::new))
            }
            RepairJob::Restore(known, bundle, tick) => RepairDone::Restored(
                known.header.body.id(),
                self.restore(*known, bundle, tick).await?,
            ),
            RepairJob::FileProof(record) => shared
                .archive
                .restore(*record, &self.handle.state())
                .await
                .map(|()| RepairDone::Written)?,
            RepairJob::CheckProofs => {
                shared.archive.check().await.map(|()| RepairDone::CheckedProofs)?
            }
            RepairJob::ReadProofs(peer, queries) => {
                RepairDone::Answer(peer, Message::Proofs(self.read_records(&queries).await))
            }
            RepairJob::FileProofs(peer, queries, records) => {
                RepairDone::FiledProofs(peer, self.file_proofs(queries, records).await?)
            }
            RepairJob::ReadShare(queries) => self.read_share(&queries).await,
            RepairJob::CutChunks(block, bundle, wishers) => {
                RepairDone::ChunksCut(self.cut_chunks(block, bundle, wishers).await?)
            }
            RepairJob::TakeChunk(peer, record, chunk) => {
                let block = record.header.body.id();
                RepairDone::ChunkTaken(peer, block, self.take_chunk(record, chunk).await?)
            }
            RepairJob::MarkIntact => shared.intact.set(true).await.map(|()| RepairDone::Written)?,
            RepairJob::Waive(records) => {
                shared.pages.waive(shared.me, &records).await.map(|()| RepairDone::Written)?
            }
            RepairJob::WriteOff(block) => {
                shared.intact.write_off(block).await.map(|()| RepairDone::Written)?
            }
        })
    }

    async fn restore(&self, known: Known, bundle: Bytes, tick: u64) -> Result<Outcome, Error> {
        let (shared, block) = (&self.handle.0, known.header.body.id());
        let (code, header) = (code(&shared.validator_set), &known.header.body);
        let (root, length) = (header.chunk_root.0, bundle.len());
        let index = shared.validator_set.thresholds().chunk_of(&block, shared.me);
        let cut = move || code.prove(&root, length, code.encode(&bundle).chunk(index));
        let Ok(chunk) = self.work(Urgency::Check, cut).await? else {
            return Ok(Outcome::Failed(Failure::BadEncoding));
        };
        let Known { header, proof, place, .. } = known;
        self.keep(BlockRecord { header, proof, place }, chunk, tick).await
    }
}
