//! Bug 521. A block that a lost disk signed for has no record while too many of its other holders are slow.
//!
//! Any quorum has an honest one of them. So once its old votes have lapsed, every start asks which
//! chunks have no record yet, since an old copy knows of no loss. It is done only when it has restored
//! or disproved all that a quorum names. Each list is worked off a little at a time,
//! so a liar's holds up only itself.
//!
//! A list also denies every block that it leaves out. So what few hold is disproved without a question.

use super::{Gap, Repair, Start};
use crate::{context::Context, peers::Budget, wire::Message};
use lattice_net::To;
use lattice_protocol::{BlockId, Digest, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};

/// That is minutes of every chain's highest rate. A holder that has more gives no list.
const MOST_LISTED: usize = 4096;
/// Of each list.
const TRIED_AT_ONCE: usize = 2;
/// Of each list, in one tick.
const SETTLED_AT_ONCE: usize = 32;
const LIST_PRICE_US: u64 = 500_000;

pub(super) struct Lists {
    /// The last that an old vote may name.
    tick: u64,
    ask_at: u64,
    /// The height of each peer's state, and what is left of its list.
    answers: BTreeMap<ValidatorIndex, (u64, Vec<BlockId>)>,
    /// How many lists named each block, by the start of its id. Two that are alike only cost a try.
    named: BTreeMap<u64, u32>,
}

impl Lists {
    pub fn new(tick: u64) -> Self {
        Self { tick, ask_at: 0, answers: BTreeMap::new(), named: BTreeMap::new() }
    }
}

fn short_name(block: &BlockId) -> u64 {
    Digest(block.0).number()
}

impl Repair {
    /// It answers only once it signs for `tick` no more, and knows which of its chunks have records.
    pub fn on_ask_unrecorded(&mut self, ctx: &mut Context, from: ValidatorIndex, tick: u64) {
        if !(ctx.synced() && ctx.finalized.has_lapsed(tick) && self.ledger.has_listed_all(ctx)) {
            return;
        }
        if !ctx.peers.spend(from, Budget::Repair, LIST_PRICE_US, ctx.now) {
            return ctx.meters.dropped("peer_over_budget");
        }
        let height = ctx.finalized.height();
        if self.own_list.0 != height {
            let all = ctx.disk.chunks.unrecorded_blocks().into_iter().map(|(_, block)| block);
            let loose = all.filter(|block| ctx.finalized.pending_block(block).is_none());
            self.own_list = (height, loose.take(MOST_LISTED + 1).collect());
        }
        // A part of it would deny the rest.
        if self.own_list.1.len() > MOST_LISTED {
            return ctx.meters.dropped("repair_full");
        }
        let blocks = self.own_list.1.clone();
        ctx.send(To::One(from), &Message::Unrecorded { tick, height, blocks });
    }

    pub fn on_unrecorded(
        &mut self,
        from: ValidatorIndex,
        (tick, height): (u64, u64),
        blocks: &[BlockId],
    ) {
        let is_awaited =
            |lists: &&mut Lists| lists.tick == tick && !lists.answers.contains_key(&from);
        if let Some(lists) = self.lists.as_mut().filter(is_awaited) {
            let blocks = blocks[..blocks.len().min(MOST_LISTED)].to_vec();
            for name in BTreeSet::from_iter(blocks.iter().map(short_name)) {
                *lists.named.entry(name).or_default() += 1;
            }
            lists.answers.insert(from, (height, blocks));
        }
    }

    pub(super) fn settle_lists(&mut self, ctx: &mut Context) {
        let Some(Lists { tick, ask_at, answers, named }) = &mut self.lists else { return };
        let (tick, mut settled) = (*tick, 1);
        if ctx.now >= *ask_at {
            *ask_at = ctx.now + ctx.policy.resend_ms;
            let owes = |peer: &_| *peer != ctx.me && !answers.contains_key(peer);
            let to = To::Some(ctx.thresholds().indices().filter(owes).collect());
            ctx.send(to, &Message::AskUnrecorded { tick });
        }
        let heard =
            1 + answers.values().filter(|(height, _)| ctx.finalized.height() >= *height).count();
        let is_settled = |block: &mut BlockId| {
            let deniers = heard.saturating_sub(named[&short_name(block)] as usize);
            ctx.thresholds().includes_a_holder(deniers)
                || ctx.disk.chunks.lasts(block, tick)
                || ctx.finalized.pending_block(block).is_some()
                || self.given_up.get(block).is_some_and(|given_up| given_up.0 >= tick)
        };
        for (height, blocks) in answers.values_mut() {
            std::iter::from_fn(|| blocks.pop_if(is_settled)).take(SETTLED_AT_ONCE).for_each(drop);
            // What the peer has left out is pending or has a record at its height.
            settled += usize::from(blocks.is_empty() && ctx.finalized.height() >= *height);
            for &block in blocks.iter().rev().take(TRIED_AT_ONCE) {
                if !is_settled(&mut { block }) {
                    self.gaps_seen += 1;
                    self.gaps.entry(block).or_insert(Gap {
                        tick,
                        first_tick: tick,
                        is_listed: true,
                        is_unrecorded: true,
                        // First come, first tried.
                        place: u64::MAX - self.gaps_seen,
                        due_at: ctx.now + ctx.policy.answer_ms,
                        ..Gap::default()
                    });
                }
            }
        }
        if settled >= ctx.thresholds().quorum() || tick < ctx.finalized.floor().tick {
            self.lists = None;
            // A chunk that has just been written joins this validator's own list when its job reports.
            let is_written = |block: &_| ctx.disk.chunks.lasts(block, tick);
            self.gaps.retain(|block, gap| !gap.is_listed || gap.restoring && is_written(block));
            self.start = Start::over(ctx);
        }
    }
}
