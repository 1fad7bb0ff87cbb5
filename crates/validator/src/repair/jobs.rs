//! What repair asks of the disk and the workers.

use crate::{
    BlockRecord, Error, Known,
    jobs::{Job, JobRunner},
    reads::absence::Failure,
    repair::{chunks::Outcome, inventories::INVENTORY_PAGE},
    validation::code,
    wire::{Message, Query},
};
use bytes::Bytes;
use lattice_net::Urgency;
use lattice_protocol::{BlockId, ValidatorIndex};

pub enum RepairJob {
    ReadInventory(ValidatorIndex, Option<u64>),
    /// Reads what the disk knows of a block that repair wants.
    Recall(BlockId),
    /// Cuts this validator's chunk from a rebuilt bundle, and stores it with the period of its saving.
    Restore(Box<Known>, Bytes, u64),
    /// Keeps a chunk that is here for a saving in this period.
    Renew(BlockId, u64),
    FileProof(Box<BlockRecord>),
    FileEvidence(Box<BlockRecord>),
    CheckProofs,
    /// Notes that repair has made good a loss of data.
    MarkIntact,
    /// Notes that a damaged chunk is not owed.
    WriteOff(BlockId),
}

pub enum RepairDone {
    Answer(ValidatorIndex, Message),
    Recalled(BlockId, Option<Box<BlockRecord>>),
    Restored(BlockId, Outcome),
    CheckedProofs,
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
            RepairJob::ReadInventory(peer, before) => {
                let (blocks, next) = chunks.inventory(before, INVENTORY_PAGE).await;
                let length = chunks.index.count() as u64;
                let savings = chunks.latest_savings(&blocks).await;
                RepairDone::Answer(
                    peer,
                    Message::Inventory { before, blocks, next, length, savings },
                )
            }
            RepairJob::Recall(block) => {
                chunks.latest_saving(&block).await;
                let record = shared.archive.get_or_header(&Query::Block(block), chunks).await;
                RepairDone::Recalled(block, record.map(Box::new))
            }
            RepairJob::Restore(known, bundle, period) => RepairDone::Restored(
                known.header.body.id(),
                self.restore(*known, bundle, period).await?,
            ),
            RepairJob::Renew(block, period) => chunks
                .renew(block, period)
                .await
                .map(|()| RepairDone::Restored(block, Outcome::Held))?,
            RepairJob::FileProof(record) => {
                shared.archive.restore(*record).await.map(|()| RepairDone::Written)?
            }
            RepairJob::FileEvidence(record) => {
                shared.archive.restore_evidence(&record).await.map(|()| RepairDone::Written)?
            }
            RepairJob::CheckProofs => {
                shared.archive.check().await.map(|()| RepairDone::CheckedProofs)?
            }
            RepairJob::MarkIntact => shared.intact.set(true).await.map(|()| RepairDone::Written)?,
            RepairJob::WriteOff(block) => {
                shared.intact.write_off(block).await.map(|()| RepairDone::Written)?
            }
        })
    }

    async fn restore(&self, known: Known, bundle: Bytes, period: u64) -> Result<Outcome, Error> {
        let (shared, block) = (&self.handle.0, known.header.body.id());
        let (code, header) = (code(&shared.validator_set), &known.header.body);
        let (root, length) = (header.chunk_root.0, bundle.len());
        let index = shared.validator_set.thresholds().chunk_of(&block, shared.me);
        let cut = move || code.prove(&root, length, code.encode(&bundle).chunk(index));
        let Ok(chunk) = self.work(Urgency::Check, cut).await? else {
            return Ok(Outcome::Failed(Failure::BadEncoding));
        };
        let Known { header, proof, timeline, .. } = known;
        let record = BlockRecord { header: header.clone(), proof, timeline };
        if shared.archive.get(&Query::Block(block)).await.is_none() {
            shared.archive.put(record).await?;
        }
        let held = self.hold(header, chunk, period).await?;
        Ok(held.map_or(Outcome::Failed(Failure::Busy), |_| Outcome::Restored(length as u64)))
    }
}
