//! A chain's credit: the time and the bytes that its pending blocks may have together.
//!
//! A block counts what its header declares, whatever its backers say. Approved and disputed blocks
//! count too, since any block that is not final can be accused.

use crate::{Chain, Refusal, State, work::Work};
use lattice_protocol::{Allowance, Header};

impl Chain {
    fn work_of(&self, header: &Header) -> Work {
        Work::declared(header, header.time_ms(self.reservation.cpu_ms))
    }

    /// For how long the chain's reservation pays for this block: an interval, or longer if the block
    /// is above its mean.
    pub fn weight_ms(&self, header: &Header) -> u64 {
        weight_ms(&self.allowance(), header)
    }

    /// What this block takes of the chain's rate. One that a cut of the bundles spares pays as if it
    /// kept to the cut. That is one queue at most, and its credit and its pace still count it in full.
    pub fn price_ms(&self, header: &Header) -> u64 {
        let ahead = self.rules_at(self.last_saved() + 1).rules.limits.bundle_bytes;
        let most = ahead.max(self.limits.bundle_bytes);
        let cpu_ms = header.time_ms(self.reservation.cpu_ms);
        weigh(&self.allowance(), Work::block(cpu_ms, header.bundle_bytes.min(most)))
    }

    pub fn most_weight_ms(&self) -> u64 {
        most_weight_ms(&self.allowance())
    }
}

/// [`Chain::weight_ms`], for a producer.
pub fn weight_ms(allowance: &Allowance, header: &Header) -> u64 {
    // The start of further parts is small, and must not slow a chain that keeps to its mean.
    weigh(allowance, Work::block(header.time_ms(allowance.reservation.cpu_ms), header.bundle_bytes))
}

pub fn most_weight_ms(allowance: &Allowance) -> u64 {
    weigh(allowance, Work::block(allowance.reservation.cpu_ms, allowance.limits.bundle_bytes))
}

fn weigh(allowance: &Allowance, block: Work) -> u64 {
    let (mean, interval_ms) = (Work::mean(allowance), u64::from(allowance.interval_ms));
    let of = |used: u64, reserved: u64| interval_ms.saturating_mul(used) / reserved;
    interval_ms.max(of(block.ms, mean.ms)).max(of(block.bytes, mean.bytes))
}

impl State {
    pub(crate) fn pending_work(&self, chain: &Chain) -> Work {
        self.pending_of(chain).map(|block| Work::declared(&block.header.body, block.cpu_ms)).sum()
    }

    /// Whether the block fits its chain's credit. Its ancestors that are not included yet count as
    /// much as it does. The block after the final one always fits.
    pub(crate) fn vet_credit(&self, chain: &Chain, header: &Header) -> Result<(), Refusal> {
        if header.number == chain.finalized.number + 1 {
            return Ok(());
        }
        let new = chain.work_of(header).times(header.number.saturating_sub(chain.included.number));
        let all: Work = [self.pending_work(chain), new].into_iter().sum();
        let credit = Work::credit(&chain.allowance());
        [("ms", all.ms, credit.ms), ("bytes", all.bytes, credit.bytes)]
            .into_iter()
            .find(|(_, needed, limit)| needed > limit)
            .map_or(Ok(()), |(unit, needed, limit)| Err(Refusal::Credit { unit, needed, limit }))
    }

    /// How many chains have no credit left for a mean block.
    pub fn waiting_chains(&self) -> u32 {
        let waits = |chain: &&Chain| {
            let (pending, allowance) = (self.pending_work(chain), chain.allowance());
            let (mean, credit) = (Work::mean(&allowance), Work::credit(&allowance));
            pending.ms + mean.ms > credit.ms || pending.bytes + mean.bytes > credit.bytes
        };
        self.chains().filter(|chain| !chain.serials.is_empty()).filter(waits).count() as u32
    }
}
