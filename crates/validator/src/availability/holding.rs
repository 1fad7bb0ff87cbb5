//! Holding: take this validator's chunk of a block, sync it, and sign the availability vote (R3).

#[cfg(test)]
mod tests;

use crate::{
    availability::jobs::AvailabilityJob,
    backing::MOST_BACKERS,
    bucket::ChainBuckets,
    context::Context,
    disk::chunks::relay_lag_ms,
    peers::Budget,
    recent::Recent,
    wire::{ChunkDelivery, Message},
};
use lattice_erasure::ProvenChunk;
use lattice_net::To;
use lattice_protocol::{
    AvailabilityVote, BlockId, ChainName, Header, SignedHeader, Signers, ValidatorIndex,
};
use std::collections::BTreeMap;

/// Chunks on their way to the disk. More are dropped, and their backers send them again.
const MOST_WRITING: usize = 512;
const AVAILABILITY_VOTES_KEPT: usize = 512;
const AVAILABILITY_VOTE_PRICE_US: u64 = 5000;
/// Honest backers ask for a second availability vote only around the end of a period.
const ASK_PRICE_US: u64 = 50_000;

/// A chain's final number when it was last noted, and the one that was noted before.
#[derive(Clone, Copy)]
struct FinalNumbers {
    noted_at: u64,
    latest: u64,
    earlier: u64,
}

pub struct Holder {
    /// Who waits for each availability vote.
    writing: BTreeMap<(BlockId, u64), Signers>,
    signed: Recent<(BlockId, u64), AvailabilityVote>,
    buckets: ChainBuckets,
    final_numbers: BTreeMap<ChainName, FinalNumbers>,
    /// A start replays old states, whose disk epochs this validator may have said that it has left.
    has_caught_up: bool,
}

impl Default for Holder {
    fn default() -> Self {
        let signed = Recent::new(AVAILABILITY_VOTES_KEPT);
        Self {
            writing: BTreeMap::new(),
            signed,
            buckets: ChainBuckets::for_holders(),
            final_numbers: BTreeMap::new(),
            has_caught_up: false,
        }
    }
}

impl Holder {
    pub fn count(&self) -> usize {
        self.writing.len()
    }

    pub fn is_writing(&self, block: BlockId) -> bool {
        self.writing.range((block, 0)..=(block, u64::MAX)).next().is_some()
    }

    /// Gives the chunk back if it is new here and was accepted.
    pub fn on_delivery(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        delivery: ChunkDelivery,
    ) -> Option<(BlockId, ProvenChunk)> {
        let ChunkDelivery { header, period, mut backers, chunk } = delivery;
        let block = header.body.id();
        backers.truncate(MOST_BACKERS);
        backers.retain(|&backer| ctx.thresholds().contains(backer));
        backers.push(from);
        if !self.still_to_sign(ctx, from, (block, period), &backers) {
            return None;
        }
        let (root, length) = (header.body.chunk_root.0, header.body.bundle_bytes as usize);
        let mine = usize::from(chunk.index) == ctx.thresholds().chunk_of(&block, ctx.me);
        let sound = mine && Self::is_registered(ctx, &header) && !self.is_late(ctx, &header.body);
        let Some(chunk) = sound.then(|| ctx.code.prove(&root, length, chunk).ok()).flatten() else {
            ctx.meters.dropped("bad_spread");
            return None;
        };
        // Anyone can replay a chunk that is already here, and then its chain pays for nothing.
        if ctx.disk.chunks.lasts(&block) {
            self.sign_again(ctx, from, (block, period), &backers);
            return None;
        }
        if !self.is_writing(block) {
            let chain = ctx.state.chain(&header.body.chain)?;
            if self.buckets.wait(ctx.now, chain, &header.key) > 0 {
                ctx.meters.dropped("chain_over_rate");
                return None;
            }
            self.buckets.charge(ctx.now, chain, chain.weight_ms(&header.body));
        }
        self.writing.insert((block, period), backers.into_iter().collect());
        ctx.job(AvailabilityJob::Hold {
            block,
            period,
            new: Some(Box::new((header, chunk.clone()))),
        });
        Some((block, chunk))
    }

    pub fn on_ask(&mut self, ctx: &mut Context, from: ValidatorIndex, block: BlockId, period: u64) {
        if self.still_to_sign(ctx, from, (block, period), &[from])
            && ctx.disk.chunks.contains(&block)
        {
            self.sign_again(ctx, from, (block, period), &[from]);
        }
    }

    /// An ask costs its sender nothing, so it is dear, and leaves most of the room to new chunks.
    fn sign_again(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        (block, period): (BlockId, u64),
        to: &[ValidatorIndex],
    ) {
        if self.writing.len() < MOST_WRITING / 4 {
            ctx.peers.charge(from, Budget::AvailabilityVotes, ASK_PRICE_US, ctx.now);
            self.writing.insert((block, period), to.iter().copied().collect());
            ctx.job(AvailabilityJob::Hold { block, period, new: None });
        }
    }

    /// Deals with a request that needs no new availability vote, or may not have one.
    fn still_to_sign(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        key: (BlockId, u64),
        to: &[ValidatorIndex],
    ) -> bool {
        // An availability vote for a far-off period would let a block be included after its chunks
        // are gone.
        let timely = key.1.abs_diff(ctx.state.period()) <= 1;
        // Nothing is pruned during a stall, so a long one must bring nothing new.
        let is_stalled = ctx.disk.ages.stalled_ms() > relay_lag_ms(ctx.validator_set.params());
        if !timely
            || is_stalled
            || !ctx.peers.spend(
                from,
                Budget::AvailabilityVotes,
                AVAILABILITY_VOTE_PRICE_US,
                ctx.now,
            )
        {
            ctx.meters.dropped("receipt_refused");
        } else if let Some(waiting) = self.writing.get_mut(&key) {
            to.iter().for_each(|&backer| _ = waiting.insert(backer));
        } else if let Some(availability_vote) = self
            .signed
            .get(&key)
            .filter(|it| it.epoch == ctx.state.epoch() && ctx.disk.chunks.contains(&key.0))
        {
            ctx.peers.charge(from, Budget::AvailabilityVotes, ASK_PRICE_US, ctx.now);
            ctx.send(To::One(from), &Message::AvailabilityVote(availability_vote.clone()));
        } else if self.writing.len() >= MOST_WRITING {
            ctx.meters.dropped("holding_full");
        } else {
            return true;
        }
        false
    }

    /// Laxer than a backer's test, because this validator's state may be a little behind or ahead.
    fn is_registered(ctx: &Context, signed: &SignedHeader) -> bool {
        let header = &signed.body;
        ctx.state.chain(&header.chain).is_some_and(|chain| {
            chain.producers.contains(&signed.key)
                && ctx.state.moved_to().is_none()
                && chain.may_include(header.number)
                && header.number.saturating_add(chain.window()) > chain.finalized.number
                && (1..=chain.rules_of(header).rules.limits.bundle_bytes)
                    .contains(&header.bundle_bytes)
                && signed.check(&ctx.validator_set).is_ok()
        })
    }

    /// A bundle without a ruling has expired once the proof of its number has. So a number that may
    /// have been final for most of a retention time is too old for a new block to last its day.
    fn is_late(&mut self, ctx: &Context, header: &Header) -> bool {
        let Some(chain) = ctx.state.chain(&header.chain) else { return true };
        let step_ms = ctx.validator_set.params().retention_ms / 4;
        // Proofs age by the running time, which goes on during a pause.
        let (noted_at, latest) = (ctx.disk.ages.now_ms(), chain.finalized.number);
        let numbers = match self.final_numbers.get(&header.chain) {
            Some(&old) if noted_at < old.noted_at + step_ms => old,
            Some(old) if noted_at < old.noted_at + 2 * step_ms => {
                FinalNumbers { noted_at, latest, earlier: old.latest }
            }
            _ => FinalNumbers { noted_at, latest, earlier: latest },
        };
        // To one that is catching up, old blocks seem to become final now.
        if ctx.synced() {
            self.final_numbers.insert(header.chain.clone(), numbers);
        }
        header.number <= numbers.earlier
    }

    pub fn on_held(
        &mut self,
        ctx: &mut Context,
        period: u64,
        block: BlockId,
        held: Option<crate::disk::chunks::Held>,
    ) {
        let waiting = self.writing.remove(&(block, period)).unwrap_or_default();
        // A start before the first relay block needs no repair, so it must have no votes to forget.
        self.has_caught_up |= ctx.synced() && ctx.state.height() > 0;
        if let Some(held) = held.filter(|_| ctx.may_sign() && self.has_caught_up) {
            ctx.meters.done("receipt");
            // The epoch is read after the write, so whoever has heard that this validator is in a
            // later one finds the chunk in its inventory.
            let availability_vote = ctx.signer.availability_vote(&held, period, ctx.state.epoch());
            self.signed.insert((block, period), availability_vote.clone(), 1);
            ctx.send(
                To::Some(waiting.iter().collect()),
                &Message::AvailabilityVote(availability_vote),
            );
        }
    }
}
