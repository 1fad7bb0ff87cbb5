//! How much work a chain may have pending, so that its blocks end in time whatever backers sign.
//!
//! The relay chain cannot know what a block costs. Its backers may lie, and cheap blocks may be
//! followed by a burst of dear ones. So a block counts as the worst that its rules' limits allow.
//!
//! The genesis says how many workers each validator has at least. Validators share those equally
//! between chains, so each chain has an equal *part* of them. It may have as many blocks pending as
//! fit in its part, and the registrar cannot grant what would leave some chain too little room
//! for its rate.

use crate::{Chain, Rejection, State};
use lattice_executor::RUN_OVERHEAD_BYTES;
use lattice_protocol::{
    Allowance, ChainName, Limits, Params, Registration, USUAL_BUNDLE_BYTES, WINDOW, window,
};

/// The work that may be pending for each worker. It is a sixth of the promised minute, since a check
/// is sure only of its share's third of the workers, and a slow one of half of that.
const WORKER_MS: u64 = 10_000;
/// Rebuilding the largest bundle, preparing the worst module, and the first touch of its memory.
const BASE_MS: u64 = 530;
/// The slowest fuel that we could write takes 5.2.
const NS_PER_FUEL: u64 = 6;

/// The worker time that a block under these limits counts as. Validators have memory for one run of
/// the default size on each worker, so a larger run counts as the workers that it leaves idle.
pub fn worst_cost_ms(limits: Limits) -> u64 {
    let run_ms = BASE_MS + limits.fuel.saturating_mul(NS_PER_FUEL) / 1_000_000;
    let beside_bytes = RUN_OVERHEAD_BYTES + 4 * u64::from(USUAL_BUNDLE_BYTES);
    let usual_bytes = Limits::default().memory_bytes + beside_bytes;
    let bytes = limits.memory_bytes.saturating_add(beside_bytes).max(usual_bytes);
    run_ms.saturating_mul(bytes) / usual_bytes
}

/// What a part must hold for `blocks` pending ones. An invalid one is run again before it is accused.
fn needed_ms(cost_ms: u64, blocks: u64) -> u64 {
    cost_ms.saturating_mul(blocks + 1)
}

/// The `least_checkers` with which one of so many chains may have `blocks` pending.
pub fn checkers_for(chains: usize, limits: Limits, blocks: u64) -> u32 {
    let all_ms = needed_ms(worst_cost_ms(limits), blocks).saturating_mul(chains as u64);
    all_ms.div_ceil(WORKER_MS).try_into().unwrap_or(u32::MAX)
}

/// How long a block is pending in a healthy network, with some to spare: three relay blocks for its
/// inclusion, its beacon and its certificate, and the time for their votes and for its check.
pub fn calm_pending_ms(params: &Params) -> u32 {
    3000 + 3 * params.block_time_ms
}

/// The blocks that a chain must be able to have pending, or it falls behind with nothing amiss.
fn least_blocks(params: &Params, interval_ms: u32) -> u64 {
    u64::from(calm_pending_ms(params).div_ceil(interval_ms.max(1))).min(WINDOW)
}

/// The most that a chain may have pending however large its part is: two spans of work, or the
/// blocks that it makes in two spans. That keeps its rate, and spares validators that have too few workers.
fn useful_blocks(params: &Params, limits: Limits, interval_ms: u32) -> u64 {
    let spans_ms = 2 * u64::from(params.approval_span_ms);
    let at_its_rate = spans_ms / u64::from(interval_ms.max(1));
    let at_its_rate = at_its_rate.max(least_blocks(params, interval_ms));
    at_its_rate.max(spans_ms / worst_cost_ms(limits)).clamp(2, window(interval_ms))
}

/// For test networks: raises `least_checkers` until these chains fit, and the parts of those that are
/// `favoured` hold all that is useful to them.
pub fn make_room(params: &mut Params, chains: &[Registration], favoured: impl Fn(usize) -> bool) {
    for (index, Registration { rules, interval_ms, .. }) in chains.iter().enumerate() {
        let useful = useful_blocks(params, rules.limits, *interval_ms);
        let blocks = if favoured(index) { useful } else { least_blocks(params, *interval_ms) };
        let needed = checkers_for(chains.len(), rules.limits, blocks);
        params.least_checkers = params.least_checkers.max(needed);
    }
}

fn part_ms(params: &Params, chains: usize) -> u64 {
    WORKER_MS * u64::from(params.least_checkers) / chains.max(1) as u64
}

impl Chain {
    /// The limits of its costliest rules among those of blocks up to `last`.
    fn costliest(&self, last: u64) -> Limits {
        let rules = self.schedule().filter(|(from, _)| *from <= last);
        let limits = rules.map(|(_, kept)| kept.rules.limits);
        limits.max_by_key(|limits| worst_cost_ms(*limits)).unwrap_or(self.limits)
    }

    /// The limits that its blocks would have under a new allowance. A new interval holds at once, also
    /// for the blocks before the `asked` one, and for later ones whose limits the order leaves alone.
    fn limits_after(&self, new: &Allowance, asked: Option<u64>) -> Vec<Limits> {
        let (from, changed) = (self.limits_from(asked), self.limited(new.limits, asked));
        let before = (from > self.included.number + 1).then(|| self.costliest(from - 1));
        let later = self.schedule().map(|(start, _)| start).filter(|&start| start > from);
        let limits = |start| {
            let changed = changed.iter().find(|(other, _)| *other == start);
            changed.map_or(self.rules_at(start), |(_, rules)| rules).rules.limits
        };
        [from].into_iter().chain(later).map(limits).chain(before).collect()
    }
}

impl State {
    /// How many of the chain's blocks fit its part, under the rules of those up to `last`.
    fn fitting(&self, params: &Params, chain: &Chain, last: u64) -> u64 {
        let runs = part_ms(params, self.chains.len()) / worst_cost_ms(chain.costliest(last));
        runs.saturating_sub(1).max(1)
    }

    /// Whether the chain's next block may be included. Approved and disputed blocks count as pending,
    /// since any block that is not final can be accused, and is then checked by everybody.
    pub(crate) fn vet_work(&self, params: &Params, chain: &Chain) -> Result<(), Rejection> {
        let next = chain.included.number + 1;
        let useful = useful_blocks(params, chain.costliest(next), chain.interval_ms);
        if chain.serials.len() as u64 >= self.fitting(params, chain, next).min(useful) {
            return Err(Rejection::Awaits("the end of one of its chain's pending blocks"));
        }
        // A new chain's part was taken from the others, who may still have filled their old ones.
        let is_over = |other: &Chain| {
            let pending = other.serials.len() as u64;
            pending > 1 && pending > self.fitting(params, other, other.included.number)
        };
        if next == 1 && self.chains().any(is_over) {
            return Err(Rejection::Awaits(
                "the end of blocks from before its chain's registration",
            ));
        }
        Ok(())
    }

    /// Whether every chain still has the room that its rate needs, once this one exists and has this
    /// allowance from the `asked` block on. Old rules stay in force for a while, so those count too.
    pub(crate) fn vet_capacity(
        &self,
        params: &Params,
        name: &ChainName,
        new: &Allowance,
        asked: Option<u64>,
    ) -> Result<(), Rejection> {
        let others = || self.chains().filter(|chain| chain.name != *name);
        let theirs = others().flat_map(|chain| {
            [chain.limits, chain.costliest(u64::MAX)].map(|limits| (limits, chain.interval_ms))
        });
        let own = self.chain(name).into_iter().flat_map(|chain| chain.limits_after(new, asked));
        let own = own.chain([new.limits]);
        let chains = others().count() + 1;
        let needed = theirs.chain(own.map(|limits| (limits, new.interval_ms))).map(
            |(limits, interval_ms)| checkers_for(chains, limits, least_blocks(params, interval_ms)),
        );
        Rejection::at_most(CHECKERS, needed.max().unwrap_or_default(), params.least_checkers)
    }
}

const CHECKERS: &str = "the genesis's number of checkers for all chains";
