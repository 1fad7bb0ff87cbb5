//! Who is granted what, after each relay block.

use super::pool;
use crate::{Chain, State, draft::Draft, work::Work};
use lattice_protocol::{CREDIT_MS, ChainName, Header};
use std::{cell::OnceCell, cmp::Reverse, collections::BinaryHeap};

/// A chain is passed over while a block of it has been pending for this long, beside its own run. So
/// lending stops by itself where machines are slower than the genesis says, and under attack.
const PROMPT_MS: u64 = 6000;
/// One turn grants this part of a chain's credit, which is one block of a default chain.
const TURNS_IN_A_CREDIT: u64 = 5;
/// Blocks can take twice what they declare, so one chain is lent at most this part of the pool.
const CHAINS_IN_THE_POOL: u64 = 4;

/// Of a borrower's credit, what may be pending or with its backers. Under attack that is cleared in 38 s.
const BACKED_PERCENT: u64 = 160;

/// A chain that may be granted more.
struct Claim {
    name: ChainName,
    credit: Work,
    pending: Work,
    grant: Work,
    /// What it is granted in one turn, and in all.
    step: Work,
    depth: Work,
}

impl Claim {
    fn new(state: &State, chain: &Chain, pool: Work) -> Self {
        let (reserved, most) = (chain.reserved(), chain.largest_grant());
        let (credit, pending) = (Work::credit(&reserved), state.pending_work(chain));
        let step = most.part(TURNS_IN_A_CREDIT);
        // A busy chain has more blocks on their way to the relay chain, so its grant is deeper.
        let depth = step.or_more(Work::largest(&reserved)).plus(pending.times(2));
        let share = credit.or_more(pool.part(CHAINS_IN_THE_POOL)).less(pending);
        let depth = depth.or_less(most).or_less(Work { blocks: most.blocks, ..share });
        Self { name: chain.name.clone(), credit, pending, grant: chain.loan.grant, step, depth }
    }

    /// What the next turn grants, and how much of that its own credit has no room for.
    fn next(&self) -> (Work, Work) {
        let more = self.depth.less(self.grant).or_less(self.step);
        let committed = |grant| self.credit.or_more(self.pending.plus(grant));
        let beyond = committed(self.grant.plus(more)).less(committed(self.grant));
        (more, Work { blocks: 0, ..beyond })
    }

    /// How far a grant puts its next turn off.
    fn turn_ms(&self, more: Work) -> u64 {
        let of = |some: u64, all: u64| CREDIT_MS.saturating_mul(some).div_ceil(all.max(1));
        let Self { credit, .. } = self;
        of(more.ms, credit.ms).max(of(more.bytes, credit.bytes)).max(of(more.blocks, credit.blocks))
    }
}

impl State {
    /// Whether it has used over half of its burst or of its credit. The other half lasts until backers
    /// and producers have heard of its grant.
    fn is_short(&self, chain: &Chain) -> bool {
        let (twice, credit) = (self.pending_work(chain).times(2), Work::credit(&chain.reserved()));
        chain.is_low_on_tokens(self.time_ms) || twice.ms > credit.ms || twice.bytes > credit.bytes
    }

    fn is_prompt(&self, chain: &Chain) -> bool {
        self.pending_of(chain).next().is_none_or(|oldest| {
            self.time_ms < oldest.included_ms + PROMPT_MS + u64::from(oldest.cpu_ms)
        })
    }

    /// Whether backers may begin on a block that has no room yet, since some will have opened by its end.
    /// So a borrower's credit is held only while its blocks are pending. The relay chain takes no more for this.
    pub(crate) fn may_back_ahead(&self, chain: &Chain, header: &Header) -> bool {
        let all = self.pending_work(chain).plus(chain.work_ahead(header));
        let most = Work::credit(&chain.reserved()).times(BACKED_PERCENT).part(100);
        chain.may_borrow()
            && chain.is_low_on_tokens(self.time_ms)
            && chain.is_solvent(self.time_ms)
            && self.is_prompt(chain)
            && !self.is_in_shortage()
            && all.ms <= most.ms
            && all.bytes <= most.bytes
    }

    /// Forgets the borrowers whose floor is enough again.
    fn claims(&mut self, pool: Work) -> Vec<Claim> {
        let (mut borrowers, mut claims) = (std::mem::take(&mut self.meter.borrowers), Vec::new());
        borrowers.retain(|name| {
            let chain = self.chain(name).filter(|it| it.may_borrow() && self.is_short(it));
            let may_get = |it: &&Chain| it.is_solvent(self.time_ms) && self.is_prompt(it);
            claims.extend(chain.filter(may_get).map(|it| Claim::new(self, it, pool)));
            chain.is_some()
        });
        self.meter.borrowers = borrowers;
        claims
    }
}

impl Draft<'_> {
    /// Serves the chain that has had least for its reservation, again and again.
    pub fn lend(&mut self) {
        self.ration();
        if self.state.is_in_shortage() {
            return;
        }
        let (state, validator_set) = (&mut self.state, self.validator_set);
        let (time_ms, mut claims) = (state.time_ms, state.claims(pool(validator_set)));
        let first_turn = |it: &Claim| state.chains[&it.name].loan.turn_ms.max(state.meter.turn_ms);
        let turns = claims.iter().enumerate().map(|(at, it)| Reverse((first_turn(it), at)));
        let mut turns = BinaryHeap::from_iter(turns);
        // Working it out visits every chain, and most grants fit their own chain's credit.
        let (mut free, mut is_full) = (OnceCell::new(), false);
        while let Some(Reverse((turn_ms, at))) = turns.pop() {
            let (claim, has_blocks) = (&mut claims[at], state.meter.has_blocks(time_ms));
            let (more, beyond) = claim.next();
            if more.is_none() || !has_blocks {
                continue;
            }
            if !beyond.is_none() {
                // Once one chain must wait, so do all after it, or a large one would never be served.
                is_full |= !beyond.is_within(*free.get_or_init(|| state.free(validator_set)));
                let Some(free) = free.get_mut().filter(|_| !is_full) else { continue };
                *free = free.less(beyond);
            }
            if !is_full {
                state.meter.turn_ms = turn_ms;
            }
            state.meter.charge_blocks(validator_set, time_ms, more.blocks);
            claim.grant = claim.grant.plus(more);
            let loan = &mut state.edit_chain(&claim.name).loan;
            (loan.grant, loan.turn_ms) = (claim.grant, turn_ms + claim.turn_ms(more));
            turns.push(Reverse((loan.turn_ms, at)));
        }
    }
}
