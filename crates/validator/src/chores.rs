//! Carries out the stages' chores on the disk and the workers.

use crate::{
    Check, Error, Handle, Judge, Known, Record, Step,
    absence::Failure,
    archive::ruled_ms,
    chunks::{Held, life_ms},
    desk::Chore,
    gate::Recorded,
    judge::code,
    recovery::{inventories::INVENTORY_PAGE, repair::Outcome},
    scheduler::Owner,
    wire::{Found, Message, Query},
};
use bytes::Bytes;
use lattice_erasure::{Chunk, RebuildError};
use lattice_net::{Urgency, Workers};
use lattice_protocol::{
    Beacon, BlockId, ChainName, RulingKind, SavedCertificate, Sifted, ValidatorIndex,
};
use lattice_relay::Registered;
use std::sync::Arc;

/// The result of a [`Chore`].
pub enum Done {
    Slice { owner: Owner, check: Box<dyn Check>, step: Step, took_ms: u64 },
    Compiled { chain: ChainName, rules: Arc<Registered>, took_ms: u64 },
    Recorded(Recorded),
    Held { block: BlockId, period: u64, held: Option<Held> },
    Certified(BlockId, Result<SavedCertificate, Sifted>),
    Recovered(u64, Result<Beacon, Sifted>),
    ChunkRead(BlockId, Option<Chunk>),
    Answer(ValidatorIndex, Message),
    Rebuilt(BlockId, Result<Bytes, Failure>),
    Recalled(BlockId, Option<Box<Record>>),
    Restored(BlockId, Outcome),
    MarkedIntact,
}

pub struct Chores {
    pub handle: Handle,
    pub workers: Arc<dyn Workers>,
    pub judge: Arc<dyn Judge>,
}

impl Chores {
    async fn work<T: Send + 'static>(
        &self,
        urgency: Urgency,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        lattice_net::run(&*self.workers, urgency, work).await.ok_or(Error::Stopped)
    }

    pub async fn run(self: Arc<Self>, chore: Chore) -> Result<Done, Error> {
        let shared = &self.handle.0;
        let (roster, chunks) = (shared.roster.clone(), &shared.chunks);
        Ok(match chore {
            Chore::Slice(owner, mut check) => {
                let began_ms = shared.local_ms();
                let (step, check) =
                    self.work(Urgency::Check, move || (check.step(), check)).await?;
                Done::Slice {
                    owner,
                    check,
                    step,
                    took_ms: shared.local_ms().saturating_sub(began_ms),
                }
            }
            Chore::Compile(chain, rules) => self.compile(chain, rules).await?,
            Chore::Record(block, verdict) => {
                let until_ms = shared.latest_ms() + life_ms(roster.params());
                let recorded = shared.gate.record(block, verdict, until_ms).await?;
                let ruling = shared.archive.get(&Query::Block(block)).await.and_then(|r| r.proof);
                if ruling.is_some_and(|proof| proof.ruling.kind == RulingKind::Final) {
                    shared.sound_alarm_if_invalid(block);
                }
                Done::Recorded(recorded)
            }
            Chore::Hold { block, period, new } => {
                let held = match new {
                    _ if shared.is_far_ahead_of_log() => None,
                    Some(new) => Some(chunks.hold(new.0, new.1, shared.latest_ms()).await?),
                    None => chunks.confirm(block, shared.latest_ms()).await,
                };
                Done::Held { block, period, held }
            }
            Chore::Certify(block, receipts, earlier) => {
                let certify = move || receipts.certify_beyond(&roster, earlier.as_ref());
                Done::Certified(block, self.work(Urgency::Prompt, certify).await?)
            }
            Chore::Recover(height, shares) => Done::Recovered(
                height,
                self.work(Urgency::Prompt, move || shares.recover(&roster)).await?,
            ),
            Chore::ReadChunk(block) => {
                Done::ChunkRead(block, chunks.read(&block).await.map(|stored| stored.chunk))
            }
            Chore::ReadRecord(peer, nonce, query) => {
                let record = shared.archive.get_or_header(&query, chunks).await.map(Box::new);
                let state = self.handle.state();
                let released = matches!(&query, Query::Block(id) if chunks.has_lapsed(id, &state));
                Done::Answer(peer, Message::Found(Found { nonce, record, released }))
            }
            Chore::ReadInventory(peer, before) => {
                let (blocks, next) = chunks.inventory(before, INVENTORY_PAGE).await;
                Done::Answer(peer, Message::Inventory { before, blocks, next })
            }
            Chore::Rebuild(header, proven) => {
                let (root, length) = (header.chunk_root.0, header.bundle_bytes as usize);
                let rebuild = move || code(&roster).rebuild(&root, length, &proven);
                let result =
                    self.work(Urgency::Check, rebuild).await?.map_err(|error| match error {
                        RebuildError::BadEncoding => Failure::BadEncoding,
                        RebuildError::TooFew => Failure::Silence,
                    });
                Done::Rebuilt(header.id(), result)
            }
            Chore::Recall(block) => {
                Done::Recalled(block, shared.archive.get(&Query::Block(block)).await.map(Box::new))
            }
            Chore::Restore(known, bundle) => {
                Done::Restored(known.header.body.id(), self.restore(*known, bundle).await?)
            }
            Chore::MarkIntact => shared.intact.set(true).await.map(|()| Done::MarkedIntact)?,
        })
    }

    async fn compile(&self, chain: ChainName, rules: Arc<Registered>) -> Result<Done, Error> {
        let (judge, began_ms) = (self.judge.clone(), self.handle.0.local_ms());
        let compile = move || {
            judge.prepare(&chain, &rules);
            (chain, rules)
        };
        let (chain, rules) = self.work(Urgency::Compile, compile).await?;
        let took_ms = self.handle.0.local_ms().saturating_sub(began_ms);
        Ok(Done::Compiled { chain, rules, took_ms })
    }

    async fn restore(&self, known: Known, bundle: Bytes) -> Result<Outcome, Error> {
        let (shared, block) = (&self.handle.0, known.header.body.id());
        let (code, header) = (code(&shared.roster), &known.header.body);
        let (root, length) = (header.chunk_root.0, bundle.len());
        let index = shared.roster.committee().chunk_of(&block, shared.me);
        let cut = move || code.prove(&root, length, code.encode(&bundle).chunk(index));
        let Ok(chunk) = self.work(Urgency::Check, cut).await? else {
            return Ok(Outcome::Failed(Failure::BadEncoding));
        };
        // Counting from the ruling, or as the other holders do, keeps repair from making a block
        // immortal.
        let held_ms = known.kept_until_ms.unwrap_or(u64::MAX);
        let held_ms = held_ms.saturating_sub(life_ms(shared.roster.params()));
        let log_ms = self.handle.state().time_ms();
        let now_ms = if shared.is_far_ahead_of_log() { log_ms } else { shared.latest_ms() };
        let from_ms = known.proof.as_ref().map_or(held_ms.min(now_ms), ruled_ms);
        let Known { header, proof, timeline, .. } = known;
        let record = Record { header: header.clone(), proof, timeline, kept_until_ms: None };
        if shared.archive.get(&Query::Block(block)).await.is_none() {
            shared.archive.put(record).await?;
        }
        shared.chunks.hold(header, chunk, from_ms).await?;
        Ok(Outcome::Restored(length as u64))
    }
}
