//! How many posts are taken. One that waited long for its chain's rate would miss its minute.

use super::reply::HOLD_MS;
use crate::{Ask, Post, Producer, Purpose, terms, view::Proven};
use lattice_http::{Code, Problem};
use lattice_protocol::{CREDIT_MS, ChainInfo, Header, queue};
use lattice_relay::{REFILL_SPEED, most_weight_ms, weight_ms};

/// About the time in which a new grant is heard of.
const GRANT_MS: u64 = 500;

/// How much of its burst the chain has spent. No proof shows that, so inclusions are counted.
#[derive(Default)]
pub(crate) struct Spent {
    /// When the burst will be whole again.
    until_ms: u64,
    counted: u64,
    /// When the newest was counted, and `until_ms` with all the debt that it may have left.
    unweighed: Option<(u64, u64)>,
    /// The relay height at which a start has found all that is counted final, until that is weighed.
    found_at: Option<u64>,
}

fn burst_ms(chain: &ChainInfo) -> u64 {
    u64::from(chain.burst) * u64::from(chain.interval_ms)
}

/// For how long a block of this weight can overdraw the burst.
fn debt_ms(chain: &ChainInfo, weight_ms: u64) -> u64 {
    weight_ms.saturating_sub(chain.interval_ms.into()) / u64::from(REFILL_SPEED)
}

impl Producer {
    /// All that a start finds may have been included just now, and another's block be as heavy as any.
    pub(crate) fn count_inclusions(&mut self, proven: &Proven) {
        let chain = &proven.chain;
        let (allowance, now_ms) = (chain.reserved(), self.now.ms());
        let weight_ms = |number| {
            let header = self.path.included_at(number).and_then(|(_, id)| self.view.header(id));
            header.map_or(most_weight_ms(&allowance), |it| weight_ms(chain, it))
        };
        let new = (self.spent.counted + 1..=chain.included.number).rev().take(chain.burst as usize);
        let until_ms =
            new.map(weight_ms).fold(self.spent.until_ms.max(now_ms), u64::saturating_add);
        let whole_ms = now_ms + burst_ms(chain);
        let most_ms = until_ms.min(whole_ms + debt_ms(chain, most_weight_ms(&allowance)));
        if self.spent.counted == chain.included.number {
            self.spent.until_ms = most_ms;
        } else {
            // A debt that was only guessed would keep posts out after each start.
            let is_found = self.spent.until_ms == 0 && chain.included == chain.finalized;
            self.spent = Spent {
                until_ms: until_ms.min(whole_ms),
                counted: chain.included.number,
                unweighed: (most_ms > whole_ms || is_found && self.is_gateway)
                    .then_some((now_ms, most_ms)),
                found_at: (is_found && self.is_gateway).then_some(proven.height),
            };
        }
        self.weigh_tip(proven);
    }

    /// Charges the newest included block's debt, less the time for which it has been final at least. What a
    /// start has found has had that time to be paid for too.
    fn weigh_tip(&mut self, Proven { chain, height, validator_set }: &Proven) {
        let tip = chain.included;
        let Some((at_ms, most_ms)) = self.spent.unweighed.filter(|it| it.1 > self.now.ms()) else {
            return;
        };
        let has_its_age = self.spent.found_at.is_none() || self.view.is_answered(tip.number);
        let Some(header) = self.view.header(tip.id).filter(|_| has_its_age) else {
            self.asks.want(if tip == chain.finalized {
                Ask::Final(tip.number)
            } else {
                Ask::Header(tip.id, None)
            });
            return;
        };
        let proof = self.final_proof(tip.number).filter(|it| it.genesis == validator_set.hash());
        let ruled = proof.and_then(|it| it.finality_certificate.headers.first());
        let found_at = self.spent.found_at;
        let heights = ruled.map_or(0, |it| found_at.unwrap_or(*height).saturating_sub(it.height));
        let age_ms = heights.saturating_mul(validator_set.params().block_time_ms.into());
        let until_ms = at_ms + burst_ms(chain) + debt_ms(chain, weight_ms(chain, header));
        self.spent.until_ms = match found_at {
            Some(_) => most_ms.min(until_ms).saturating_sub(age_ms).max(at_ms),
            None => most_ms.min(until_ms.saturating_sub(age_ms)).max(self.spent.until_ms),
        };
        self.spent.unweighed = None;
    }

    /// The rate may take half of a block's minute, since liars can take the other half. A chain with a
    /// longer interval has given that up, and only the length of its queue is limited.
    pub(super) fn has_room(&self, proven: &Proven, number: u64) -> Result<(), Problem> {
        let chain = &proven.chain;
        let (most, interval_ms) = (queue(chain.interval_ms), u64::from(chain.interval_ms));
        let why = if !terms::is_within_queue(chain, number) {
            format!("{most} blocks are waiting to be final")
        } else if interval_ms < CREDIT_MS && self.rate_wait_ms(chain) > CREDIT_MS {
            let short = self.shortage(chain).unwrap_or_else(|| {
                format!("that is a block in {interval_ms} ms, which only the registrar can lower")
            });
            format!(
                "the blocks that wait take over {} s at the chain's rate; {short}",
                CREDIT_MS / 1000
            )
        } else {
            return Ok(());
        };
        // A chain that is being lent to has room again long before its next interval.
        let pause_ms = if chain.granted_ms > 0 { interval_ms.min(GRANT_MS) } else { interval_ms };
        Err(Code::Busy.because(why).retry_in(pause_ms))
    }

    /// What the heaviest block that waits is short of, if that is more than its chain's interval.
    pub fn shortage(&self, chain: &ChainInfo) -> Option<String> {
        let waiting = self.path.offered().filter_map(|(_, block)| self.view.header(block?));
        crate::shortage::shortage(chain, waiting.max_by_key(|it| weight_ms(chain, it))?)
    }

    /// Whether the chain's rate would let its next block in now.
    pub(crate) fn is_rate_due(&mut self, chain: &ChainInfo) -> bool {
        let due_ms = self.spent.until_ms.saturating_add(chain.interval_ms.into());
        self.is_due(due_ms.saturating_sub(chain.granted_ms).saturating_sub(burst_ms(chain)))
    }

    /// How long a new block would wait for the chain's rate.
    fn rate_wait_ms(&self, chain: &ChainInfo) -> u64 {
        let waiting = self.path.offered().filter_map(|(_, block)| self.view.header(block?));
        let spent_ms = self.spent.until_ms.saturating_sub(self.now.ms());
        let due_ms = waiting.map(|it| weight_ms(chain, it)).fold(spent_ms, u64::saturating_add);
        let due_ms = due_ms.saturating_sub(chain.granted_ms);
        due_ms.saturating_add(chain.interval_ms.into()).saturating_sub(burst_ms(chain))
    }

    /// A block that could not be confirmed in time is better not signed: its team knows where it is.
    pub(super) fn may_begin(
        &self,
        proven: &Proven,
        post: &Post,
        header: &Header,
    ) -> Result<(), Problem> {
        let (chain, is_new) = (&proven.chain, post.purpose == Purpose::Block && self.is_gateway);
        let wait_ms = self.rate_wait_ms(chain).saturating_sub(HOLD_MS / 2);
        if chain.is_firm(header) || wait_ms == 0 || !is_new || !self.path.above_a_gap().is_empty() {
            return Ok(());
        }
        let why = "the first block under new rules or limits must wait for the queue before it; \
                   until then, a post can name the present ones with `rules`";
        Err(Code::Busy.because(why).retry_in(wait_ms.min(chain.interval_ms.into())))
    }
}
