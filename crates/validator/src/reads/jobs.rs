//! What reads ask of the disk and the workers.

use crate::{
    Error,
    jobs::{Job, JobRunner},
    reads::absence::{Failure, Nonce},
    validation::code,
    wire::{Found, Query},
};
use bytes::Bytes;
use lattice_erasure::{ProvenChunk, RebuildError};
use lattice_net::Urgency;
use lattice_protocol::{BlockId, Header, ValidatorIndex};

pub enum ReadsJob {
    /// `may_deny` is decided beforehand, so that a read that fails is no denial.
    ReadRecord {
        from: ValidatorIndex,
        nonce: Nonce,
        query: Query,
        may_deny: bool,
    },
    Rebuild(Box<Header>, Vec<ProvenChunk>),
}

pub enum ReadsDone {
    RecordRead(ValidatorIndex, Query, Found),
    Rebuilt(BlockId, Result<Bytes, Failure>),
}

impl From<ReadsJob> for Job {
    fn from(job: ReadsJob) -> Self {
        Self::Reads(job)
    }
}

impl JobRunner {
    pub async fn for_reads(&self, job: ReadsJob) -> Result<ReadsDone, Error> {
        let shared = &self.handle.0;
        let (validator_set, chunks) = (shared.validator_set.clone(), &shared.chunks);
        Ok(match job {
            ReadsJob::ReadRecord { from, nonce, query, may_deny } => {
                let record = shared.archive.get_or_header(&query, chunks).await.map(Box::new);
                let released = may_deny && record.is_none();
                ReadsDone::RecordRead(from, query, Found { nonce, record, released })
            }
            ReadsJob::Rebuild(header, proven) => {
                let (root, length) = (header.chunk_root.0, header.bundle_bytes as usize);
                let rebuild = move || code(&validator_set).rebuild(&root, length, &proven);
                let result =
                    self.work(Urgency::Check, rebuild).await?.map_err(|error| match error {
                        RebuildError::BadEncoding => Failure::BadEncoding,
                        RebuildError::TooFew => Failure::Silence,
                    });
                ReadsDone::Rebuilt(header.id(), result)
            }
        })
    }
}
