//! How many posts are taken. One that waited long for its chain's rate would miss its minute.

use super::reply::HOLD_MS;
use crate::{Post, Producer, Purpose, terms, view::Proven};
use lattice_http::{Code, Problem};
use lattice_protocol::{CREDIT_MS, ChainInfo, Header, queue};
use lattice_relay::{most_weight_ms, weight_ms};

/// About the time in which a new grant is heard of.
const GRANT_MS: u64 = 500;

/// How much of its burst the chain has spent. No proof shows that, so inclusions are counted.
#[derive(Default)]
pub(crate) struct Spent {
    /// When the burst will be whole again.
    until_ms: u64,
    counted: u64,
}

fn burst_ms(chain: &ChainInfo) -> u64 {
    u64::from(chain.burst) * u64::from(chain.interval_ms)
}

impl Producer {
    /// All that a start finds may have been included just now, and another's block be as heavy as any.
    pub(crate) fn count_inclusions(&mut self, Proven { chain, .. }: &Proven) {
        let (allowance, now_ms) = (chain.reserved(), self.now.ms());
        let weight_ms = |number| {
            let header = self.path.included_at(number).and_then(|(_, id)| self.view.header(id));
            header.map_or(most_weight_ms(&allowance), |it| weight_ms(chain, it))
        };
        let new = (self.spent.counted + 1..=chain.included.number).rev().take(chain.burst as usize);
        let until_ms =
            new.map(weight_ms).fold(self.spent.until_ms.max(now_ms), u64::saturating_add);
        let until_ms = until_ms.min(now_ms + burst_ms(chain));
        self.spent = Spent { until_ms, counted: chain.included.number };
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
                format!("that is a block in {interval_ms} ms: ask the registrar for a lower --interval-ms")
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
