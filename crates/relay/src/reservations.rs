//! The registrar's rule: all chains' credits together must fit the genesis's machines.
//!
//! A chain reserves one mean block in each interval, and may have 30 s of that pending, which is its
//! *credit*. The machines must work off all credits in those 30 s, even if every block is disputed.

use crate::{Chain, Rejection, State, work::Work};
use lattice_protocol::{Allowance, ChainName, Machines, Reservation, Thresholds, ValidatorSet};

/// Unless the registrar says otherwise, one chain leaves room for so many like it.
const USUAL_CHAINS: u64 = 8;
/// But it always gets its largest bundle this often, and half of its interval or this time.
const USUAL_INTERVAL_MS: u64 = 6000;
const LEAST_USUAL_MS: u64 = 50;

/// The least machines on which a registrar may grant all these.
pub fn machines_for(
    thresholds: Thresholds,
    allowances: impl IntoIterator<Item = Allowance>,
) -> Machines {
    allowances.into_iter().map(|it| Work::credit(&it)).sum::<Work>().needs(thresholds)
}

fn vet_work(validator_set: &ValidatorSet, all: Work) -> Result<(), Rejection> {
    let (needed, stated) = (all.needs(validator_set.thresholds()), validator_set.params().machines);
    Rejection::at_most("the genesis's number of workers", needed.workers, stated.workers)?;
    Rejection::at_most("the genesis's link in Mbit/s", needed.link_mbit, stated.link_mbit)?;
    let name = "the genesis's number of blocks a second";
    Rejection::at_most(name, needed.blocks_per_s, stated.blocks_per_s)
}

/// What a chain with the limits and the interval of `allowance` reserves by default. A fast chain
/// could take the whole network, so it may get less time, and a mean bundle below its largest.
pub fn usual_reservation(
    thresholds: Thresholds,
    machines: Machines,
    allowance: Allowance,
) -> Reservation {
    let Allowance { limits, interval_ms, .. } = allowance;
    let full = Reservation::usual(limits);
    let needed = Work::credit(&Allowance { reservation: full, ..allowance });
    let needed = needed.times(USUAL_CHAINS).needs(thresholds);
    let less = |most: u32, needed: u32, stated: u32, least: u64| {
        let fitting = u64::from(most) * u64::from(stated) / u64::from(needed.max(1));
        u32::try_from(fitting.max(least)).ok().filter(|less| *less < most)
    };
    let least_ms = u64::from(interval_ms / 2).max(LEAST_USUAL_MS);
    let least_bytes = u64::from(limits.bundle_bytes) * u64::from(interval_ms) / USUAL_INTERVAL_MS;
    let cpu_ms = less(full.cpu_ms, needed.workers, machines.workers, least_ms);
    let bytes = less(limits.bundle_bytes, needed.link_mbit, machines.link_mbit, least_bytes);
    Reservation { mean_bundle_bytes: bytes, ..cpu_ms.map_or(full, Reservation::full) }
}

impl State {
    /// The most that a chain can have pending under this allowance. What an earlier one let in, or
    /// still lets in, counts until it has ended.
    fn held(&self, chain: &Chain, allowance: &Allowance) -> Work {
        let scheduled = chain.schedule().map(|(_, kept)| kept);
        let rules = scheduled.chain(chain.outgoing.iter().map(|it| &it.rules));
        let bundle_bytes = rules.map(|kept| kept.rules.limits.bundle_bytes).max().unwrap_or(0);
        let largest = Work::block(allowance.reservation.cpu_ms, bundle_bytes);
        // The number of pending blocks is no rate, and may be more than the blocks of 30 s.
        let pending = Work { blocks: 0, ..self.pending_work(chain) };
        Work::credit(allowance).or_more(largest).or_more(pending)
    }

    /// Whether all credits still fit, once this chain exists and has this allowance. One that takes
    /// no more than before always fits.
    pub(crate) fn vet_reservation(
        &self,
        validator_set: &ValidatorSet,
        name: &ChainName,
        new: &Allowance,
    ) -> Result<(), Rejection> {
        let others = self.chains().filter(|chain| chain.name != *name);
        let others = others.map(|chain| self.held(chain, &chain.allowance()));
        let own = self.chain(name).map_or(Work::credit(new), |chain| self.held(chain, new));
        if self.chain(name).is_some_and(|old| own.is_within(self.held(old, &old.allowance()))) {
            return Ok(());
        }
        vet_work(validator_set, others.chain([own]).sum())
    }
}
