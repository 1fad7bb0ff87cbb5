//! What availability asks of the disk and the workers.

use crate::{
    Error,
    disk::chunks::{Held, SPARE_TICKS, relay_lag_ms},
    jobs::{Job, JobRunner},
    validation::code,
};
use lattice_erasure::{Chunk, ProvenChunk};
use lattice_net::Urgency;
use lattice_protocol::{
    AvailabilityVotes, BlockId, SavedCertificate, Saving, Sifted, SignedHeader,
};

pub enum AvailabilityJob {
    /// Syncs a chunk, or makes sure of one that is held, and signs the availability vote.
    Hold {
        saving: Saving,
        tick: u64,
        /// The chunk's least deadline.
        until: u64,
        new: Option<Box<(SignedHeader, ProvenChunk)>>,
    },
    /// With the certificate that some of the availability votes have made already.
    Certify(Saving, AvailabilityVotes, Option<SavedCertificate>),
    ReadChunk(BlockId),
}

pub enum AvailabilityDone {
    Held { saving: Saving, tick: u64, held: Option<Held> },
    Certified(Saving, Result<SavedCertificate, Sifted>),
    ChunkRead(BlockId, Option<Chunk>),
}

impl From<AvailabilityJob> for Job {
    fn from(job: AvailabilityJob) -> Self {
        Self::Availability(job)
    }
}

impl JobRunner {
    pub async fn for_availability(&self, job: AvailabilityJob) -> Result<AvailabilityDone, Error> {
        let shared = &self.handle.0;
        let (validator_set, chunks) = (shared.validator_set.clone(), &shared.chunks);
        Ok(match job {
            AvailabilityJob::Hold { saving, tick, until, new } => {
                let block = saving.block;
                // A relay block with our nonce outweighs a clock that is far past relay time.
                let lead_ms = shared.lead_ms().min(shared.freshness.lag_ms());
                let params = validator_set.params();
                // Nothing is pruned during a stall, so a long one must bring nothing new.
                // The wall clock tells how long it lasted before this run, but not that there is one.
                let still_ms = shared.freshness.still_ms();
                let is_stalled =
                    still_ms > params.stall_ms() && lead_ms.max(still_ms) > relay_lag_ms(params);
                let held = match new {
                    _ if is_stalled && self.handle.state().height() > 0 => None,
                    Some(new) => {
                        let chain = new.0.body.chain.clone();
                        self.hold(new.0, new.1, until).await?.inspect(|_| {
                            chunks.index.unrecorded.note(block, until - SPARE_TICKS);
                            chunks.index.unrecorded.set_chain(&block, &chain);
                        })
                    }
                    None => chunks.confirm(saving, until).await?,
                };
                let held = held.filter(|_| lead_ms <= relay_lag_ms(params));
                let synced = held.is_some();
                tracing::debug!(target: "lattice::block", %block, tick, synced, "chunk");
                AvailabilityDone::Held { saving, tick, held }
            }
            AvailabilityJob::Certify(saving, votes, None) => {
                let result = self.sum(votes, AvailabilityVotes::claim, AvailabilityVotes::certify);
                AvailabilityDone::Certified(saving, result.await?)
            }
            AvailabilityJob::Certify(saving, availability_votes, earlier) => {
                let certify =
                    move || availability_votes.certify_beyond(&validator_set, earlier.as_ref());
                AvailabilityDone::Certified(saving, self.work(Urgency::Prompt, certify).await?)
            }
            AvailabilityJob::ReadChunk(block) => AvailabilityDone::ChunkRead(
                block,
                chunks.read(&block).await.map(|stored| stored.chunk),
            ),
        })
    }

    /// `None` if the chunk is new here, and the disk has room only for votes and pruning.
    pub async fn hold(
        &self,
        header: SignedHeader,
        chunk: ProvenChunk,
        tick: u64,
    ) -> Result<Option<Held>, Error> {
        let shared = &self.handle.0;
        let bytes = code(&shared.validator_set).chunk_len(header.body.bundle_bytes as usize);
        let claim = shared.room.claim(bytes as u64);
        if claim.is_none() && !shared.chunks.index.contains(&header.body.id()) {
            shared.meters.dropped("disk_full");
            return Ok(None);
        }
        shared.chunks.hold(header, chunk, shared.local_ms(), tick).await.map(Some)
    }
}
