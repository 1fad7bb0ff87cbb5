//! How many blocks the gateway takes. One that waited long for its chain's rate would miss its minute.
//!
//! The terms do not show how much of the burst is spent, so the gateway counts the inclusions that it
//! sees. It goes by the reserved rate, although the relay chain lets a chain catch up faster.

use crate::{Gateway, Ledger};
use lattice_http::{Code, Problem, wire::ChainInfo};
use lattice_protocol::{CREDIT_MS, Header, Tip, queue};
use std::time::{Duration, Instant};

/// How long a post waits for the weight of a block before it.
const WEIGHING_TIME: Duration = Duration::from_secs(2);

/// What the chain had spent of its burst, as a time, and when.
#[derive(Clone, Copy, Default, PartialEq)]
struct Spent(Option<(u64, Instant)>);

#[derive(Default)]
pub(super) struct Rate {
    known: Spent,
    /// What it would be if the newest included block, whose header is lacking, were as heavy as any.
    feared: Spent,
}

impl Spent {
    fn spent_ms(&self, terms: &ChainInfo, now: Instant) -> u64 {
        let left = |(ms, at): (u64, _)| {
            let most_ms =
                burst_ms(terms) + debt_ms(terms, lattice_relay::most_weight_ms(&terms.reserved()));
            ms.min(most_ms).saturating_sub(now.duration_since(at).as_millis() as u64)
        };
        self.0.map_or(0, left)
    }
}

fn burst_ms(terms: &ChainInfo) -> u64 {
    u64::from(terms.burst) * u64::from(terms.interval_ms)
}

/// For how long a block of this weight can overdraw the burst.
fn debt_ms(terms: &ChainInfo, weight_ms: u64) -> u64 {
    weight_ms.saturating_sub(terms.interval_ms.into()) / u64::from(lattice_relay::REFILL_SPEED)
}

impl Ledger {
    /// Call it before `terms` replace the last ones.
    pub(super) fn charge_inclusions(&mut self, terms: &ChainInfo, at: Instant) {
        // Another producer's block may be as heavy as any.
        let known_ms = |number| {
            let ended = || self.final_proof(&terms.name, number).map(|it| &it.header);
            let header = self.alive.get(&number).map(|it| &it.header).or_else(ended)?;
            Some(lattice_relay::weight_ms(terms, header))
        };
        let weight_ms =
            |number| known_ms(number).unwrap_or(lattice_relay::most_weight_ms(&terms.reserved()));
        let seen = self.terms.as_ref().map_or(0, |last| last.included.number);
        // All that a start finds may have been included just now.
        let numbers = (seen + 1..=terms.included.number).rev().take(terms.burst as usize);
        let charge_ms = numbers.map(weight_ms).fold(0, u64::saturating_add);
        let charged = |it: Spent| it.spent_ms(terms, at).saturating_add(charge_ms);
        let (spent_ms, last_ms) = (charged(self.rate.known), known_ms(terms.included.number));
        let now = |ms| Spent(Some((ms, at)));
        self.rate = if seen == terms.included.number {
            Rate { known: now(spent_ms), feared: now(charged(self.rate.feared)) }
        } else {
            // A debt that was only guessed would keep posts out after each start.
            let known = now(spent_ms.min(burst_ms(terms) + debt_ms(terms, last_ms.unwrap_or(0))));
            Rate { known, feared: now(if last_ms.is_some() { 0 } else { spent_ms }) }
        };
    }

    /// The newest included block has this `header`, and is at least so old.
    fn weigh(&mut self, header: &Header, age_ms: u64) {
        let Some(terms) = self.terms.as_ref().ok().filter(|it| it.included == header.tip()) else {
            return;
        };
        let weight_ms = lattice_relay::weight_ms(terms, header);
        let most_ms = (burst_ms(terms) + debt_ms(terms, weight_ms)).saturating_sub(age_ms);
        let now = Instant::now();
        let [known_ms, feared_ms] =
            [self.rate.known, self.rate.feared].map(|it| it.spent_ms(terms, now));
        let known = Spent(Some((known_ms.max(feared_ms.min(most_ms)), now)));
        self.rate = Rate { known, feared: Spent::default() };
    }

    /// The rate may take half of a block's minute, since liars can take the other half. A chain with
    /// a longer interval has given that up, and only the length of its queue is limited.
    fn would_wait_long(&self, terms: &ChainInfo, spent: Spent) -> bool {
        let interval_ms = u64::from(terms.interval_ms);
        interval_ms < CREDIT_MS && self.wait_ms(terms, spent) > CREDIT_MS
    }

    /// How long a new block would wait for the chain's rate.
    pub(super) fn rate_wait_ms(&self, terms: &ChainInfo) -> u64 {
        self.wait_ms(terms, self.rate.known)
    }

    fn wait_ms(&self, terms: &ChainInfo, spent: Spent) -> u64 {
        let waiting = self.alive.range(terms.included.number + 1..);
        let weights = waiting.map(|(_, it)| lattice_relay::weight_ms(terms, &it.header));
        let due_ms = weights.fold(spent.spent_ms(terms, Instant::now()), u64::saturating_add);
        due_ms.saturating_add(terms.interval_ms.into()).saturating_sub(burst_ms(terms))
    }

    pub(super) fn has_room(&self, terms: &ChainInfo) -> Result<(), Problem> {
        let (most, interval_ms) = (queue(terms.interval_ms), u64::from(terms.interval_ms));
        let why = if self.gap().is_some() {
            // The blocks above it wait only for the post that fills it.
            return Ok(());
        } else if self.alive.len() as u64 >= most {
            format!("{most} blocks are waiting to be final")
        } else if self.would_wait_long(terms, self.rate.known) {
            format!("the blocks that wait take over {} s at the chain's rate", CREDIT_MS / 1000)
        } else {
            return Ok(());
        };
        Err(Code::Busy.because(why).retry_in(interval_ms))
    }
}

impl Gateway {
    /// Fetches the newest included block's header, if its weight decides whether there is room.
    pub(super) async fn weigh_tip(&self, terms: &ChainInfo) {
        let decides =
            |it: &Ledger| it.would_wait_long(terms, it.rate.feared) && it.has_room(terms).is_ok();
        if decides(&self.ledger.borrow())
            && let Ok(Ok((header, age_ms))) =
                tokio::time::timeout(WEIGHING_TIME, self.with_age(terms.included)).await
        {
            self.change(|ledger| ledger.weigh(&header, age_ms));
        }
    }

    /// An included block's header, and for how long it has been final.
    async fn with_age(&self, block: Tip) -> Result<(Header, u64), Problem> {
        if block.number > self.ledger.borrow().final_number() {
            return Ok((self.header_of(block).await?, 0));
        }
        let height = self.ledger.borrow().freshness.height;
        let now = async { Ok(self.client.relay_time(&self.chain, height).await?) };
        let (proof, now_ms) = tokio::try_join!(self.due_proof(block.number), now)?;
        let ruled = proof.finality_certificate.headers.first();
        Ok((proof.header, ruled.map_or(0, |it| now_ms.saturating_sub(it.time_ms))))
    }
}

/// Bugs 1401 and 1585. The last blocks are mean ones, or heavy ones of another producer or an earlier run.
#[cfg(test)]
#[test]
fn a_burst_that_is_spent_makes_no_room() {
    use lattice_relay::testing::{Net, chain};
    let net = Net::new(4, 1);
    for (blocks, has_seen_them) in [(16, true), (4, true), (4, false)] {
        let mut terms = crate::ledger::tests::first_terms(&net);
        let allowance = &mut terms.info.allowance;
        allowance.reservation.mean_bundle_bytes =
            (blocks < 16).then_some(allowance.limits.bundle_bytes / 8);
        let mut ledger = Ledger::resume(Default::default(), &Default::default());
        if has_seen_them {
            ledger.hear(terms.clone(), Instant::now());
        }
        (terms.height, terms.info.included.number) = (2, blocks);
        ledger.hear(terms.clone(), Instant::now());
        let mut tip = terms.info.included;
        while ledger.has_room(&terms.info).is_ok() {
            let header = net.child(&chain(0), tip, 0);
            tip = header.tip();
            ledger.add(header);
        }
        assert_eq!((terms.info.interval_ms, ledger.alive.len()), (6000, 5));
    }
}
