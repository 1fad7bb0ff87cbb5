//! The helper's side: offer the blocks of this validator's share, and rebuild those that are wished for.
//!
//! The helper chooses the order, and one rebuild serves all askers. So liars who wish for everything
//! cost no more than one empty disk does, and push nobody back in a queue. Each asker has a ration of
//! rounds, so none can do that all day. Beyond it, a validator rebuilds for itself.

use super::{
    ASK_EVERY_MS, OFFERED,
    share::{ROUNDS, Share},
};
use crate::{
    bucket::Bucket, context::Context, reads::absence::Failure, repair::jobs::RepairJob,
    wire::Message,
};
use bytes::Bytes;
use lattice_net::To;
use lattice_protocol::{BlockId, ChainName, Header, Signers, ValidatorIndex};
use std::collections::{BTreeMap, VecDeque};

/// However small the blocks, all helpers together send an asker only so many a second.
const MOST_BLOCKS_PER_S: u64 = 2000;
const BURST_MS: u64 = 200;
const MOST_REBUILDING: usize = 4;
/// A sweep, and the round in whose middle the asker came. A sweep comes back in each retention time.
const RATION_ROUNDS: u64 = ROUNDS as u64 + 1;

fn round_price_ms(ctx: &Context) -> u64 {
    ctx.validator_set.params().retention_ms / u64::from(ROUNDS)
}

struct Offer {
    block: BlockId,
    header: Header,
    wishers: Signers,
    due_at: u64,
}

#[derive(Default)]
pub struct Sweeper {
    /// Until when each is helped.
    askers: BTreeMap<ValidatorIndex, u64>,
    rations: BTreeMap<ValidatorIndex, Bucket>,
    /// Who has wished for something in this round.
    charged: Signers,
    /// `None` between two sweeps.
    share: Option<Share>,
    is_reading: bool,
    /// No more is offered before this.
    offer_at: u64,
    /// Who has yet to answer the last offer.
    awaited: Signers,
    offers: VecDeque<Offer>,
    rebuilding: BTreeMap<BlockId, Signers>,
    cutting: usize,
    budget: Bucket,
}

impl Sweeper {
    pub fn on_ask(&mut self, ctx: &Context, from: ValidatorIndex) {
        if !ctx.finalized.is_disabled(from) && self.is_within_ration(ctx, from) {
            self.askers.insert(from, ctx.now + 3 * ASK_EVERY_MS);
        }
    }

    fn is_within_ration(&self, ctx: &Context, asker: ValidatorIndex) -> bool {
        let (ration, price) = (self.rations.get(&asker), round_price_ms(ctx));
        self.charged.contains(asker)
            || ration.is_none_or(|it| it.wait(ctx.now, price, RATION_ROUNDS * price) == 0)
    }

    /// Gives the blocks to rebuild.
    pub fn on_tick(&mut self, ctx: &mut Context) -> Vec<Header> {
        self.askers.retain(|_, until| ctx.now < *until);
        if self.askers.is_empty() {
            (self.share, self.offers, self.charged) = Default::default();
        }
        if self.askers.is_empty() || !ctx.synced() || ctx.is_overloaded() {
            return Vec::new();
        }
        let headers = std::iter::from_fn(|| self.next_rebuild(ctx)).collect();
        if !self.is_reading && ctx.now >= self.offer_at && self.offers.len() <= OFFERED / 2 {
            self.read_on(ctx);
        }
        headers
    }

    fn next_rebuild(&mut self, ctx: &Context) -> Option<Header> {
        while self.rebuilding.len() + self.cutting < MOST_REBUILDING
            && self.budget.wait(ctx.now, 0, BURST_MS) == 0
        {
            let Offer { block, header, wishers, .. } =
                self.offers.pop_front_if(|offer| offer.due_at <= ctx.now)?;
            if wishers.is_empty() || self.rebuilding.contains_key(&block) {
                continue;
            }
            let bundle_bytes = header.bundle_bytes as usize;
            let bytes = bundle_bytes.max(wishers.len() * ctx.code.chunk_len(bundle_bytes)) as u64;
            let least_ms = (1000 * ctx.thresholds().size() as u64).div_ceil(MOST_BLOCKS_PER_S);
            self.budget
                .charge(ctx.now, least_ms.max(bytes / ctx.policy.help_bytes_per_ms.max(1) as u64));
            self.rebuilding.insert(block, wishers);
            return Some(header);
        }
        None
    }

    fn read_on(&mut self, ctx: &mut Context) {
        let share = self.share.get_or_insert_with(|| Share::new(ctx, 0));
        let queries: Vec<_> = std::iter::from_fn(|| share.next(ctx)).take(OFFERED).collect();
        if !queries.is_empty() {
            self.is_reading = true;
            ctx.job(RepairJob::ReadShare(queries));
        } else if self.offers.is_empty() && self.rebuilding.is_empty() {
            // The others get time to end this round too, or their last blocks would be rebuilt twice.
            let round = share.round + 1;
            self.share = (round < ROUNDS).then(|| Share::new(ctx, round));
            self.offer_at = ctx.now + ctx.policy.resend_ms;
            for asker in std::mem::take(&mut self.charged).iter() {
                if !self.is_within_ration(ctx, asker) {
                    self.askers.remove(&asker);
                }
            }
        }
    }

    pub fn on_read(&mut self, ctx: &mut Context, headers: Vec<Header>, over: &[ChainName]) {
        self.is_reading = false;
        let Some(share) = &mut self.share else { return };
        share.end(over);
        if headers.is_empty() {
            return;
        }
        let (blocks, due_at) = (headers.iter().map(Header::id), ctx.now + ctx.policy.answer_ms);
        (self.awaited, self.offer_at) = (self.askers.keys().copied().collect(), due_at);
        ctx.send(To::Some(self.awaited.iter().collect()), &Message::Offer(blocks.collect()));
        let offer = |header: Header| Offer {
            block: header.id(),
            header,
            wishers: Signers::default(),
            due_at,
        };
        self.offers.extend(headers.into_iter().map(offer));
    }

    pub fn on_wishes(&mut self, ctx: &Context, from: ValidatorIndex, blocks: &[BlockId]) {
        if !self.askers.contains_key(&from) {
            return;
        }
        let blocks = &blocks[..blocks.len().min(OFFERED)];
        for offer in self.offers.iter_mut().filter(|offer| blocks.contains(&offer.block)) {
            offer.wishers.insert(from);
            if !self.charged.contains(from) {
                self.charged.insert(from);
                self.rations.entry(from).or_default().charge(ctx.now, round_price_ms(ctx));
            }
        }
        let was_awaited = self.awaited.contains(from) && !self.offers.is_empty();
        self.awaited.remove(from);
        if was_awaited && self.awaited.is_empty() {
            self.offers.iter_mut().for_each(|offer| offer.due_at = ctx.now);
            self.offer_at = ctx.now;
        }
    }

    /// A block that fails is left to the next round.
    pub fn on_rebuilt(
        &mut self,
        ctx: &mut Context,
        block: BlockId,
        result: Result<Bytes, Failure>,
    ) {
        if let (Some(wishers), Ok(bundle)) = (self.rebuilding.remove(&block), result) {
            self.cutting += 1;
            ctx.job(RepairJob::CutChunks(block, bundle, wishers));
        }
    }

    pub fn on_cut(&mut self, ctx: &mut Context, messages: Vec<(ValidatorIndex, Message)>) {
        self.cutting -= 1;
        messages.iter().for_each(|(to, message)| ctx.send(To::One(*to), message));
    }
}
