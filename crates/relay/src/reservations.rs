//! The registrar's rule: all chains' credits together must fit the genesis's machines.
//!
//! A chain reserves one mean block in each interval, and may have 30 s of that pending, which is its
//! *credit*. The machines must work off all credits in those 30 s, even if every block is disputed.

use crate::{Chain, Pending, Rejection, State, work::Work};
use lattice_protocol::{
    Allowance, CREDIT_MS, ChainName, Machines, Reservation, Thresholds, ValidatorSet,
};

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
    vet_machines(all.needs(validator_set.thresholds()), validator_set.params().machines)
}

fn vet_machines(needed: Machines, stated: Machines) -> Result<(), Rejection> {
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
        let most = allowance.covering(chain.all_rules().map(|kept| kept.terms()));
        let largest = Work::largest(&most);
        let largest = Work { largest_ms: largest.ms, ..largest };
        // The number of pending blocks is no rate, and may be more than the blocks of 30 s.
        // What it has borrowed must not keep the registrar waiting.
        let own = self.pending_of(chain).filter(|it| !it.is_lent).map(Pending::work);
        let pending = Work { blocks: 0, ..own.sum() };
        Work::credit(&chain.covered(*allowance)).or_more(largest).or_more(pending)
    }

    /// Whether so many validators could take these chains, which have nothing pending.
    pub(crate) fn would_fit(
        &self,
        machines: Machines,
        chains: impl Iterator<Item = Chain>,
    ) -> impl Fn(usize) -> bool {
        let all: Work = chains.map(|chain| self.held(&chain, &chain.allowance())).sum();
        move |size| vet_machines(all.needs(Thresholds::new(size)), machines).is_ok()
    }

    /// Whether all credits still fit, once this chain exists and has this allowance. One that takes
    /// no more than before always fits.
    pub(crate) fn vet_reservation(
        &self,
        validator_set: &ValidatorSet,
        (name, after): (&ChainName, Option<&Chain>),
        new: &Allowance,
    ) -> Result<(), Rejection> {
        let others = self.chains().filter(|other| other.name != *name);
        let others: Work = others.map(|other| self.held(other, &other.allowance())).sum();
        let before = self.chain(name).map(|chain| self.held(chain, &chain.allowance()));
        let vet = |new: &Allowance| match after.map_or(Work::credit(new), |it| self.held(it, new)) {
            own if before.is_some_and(|before| own.is_within(before)) => Ok(()),
            own => vet_work(validator_set, [others, own].into_iter().sum()),
        };
        vet(new).map_err(|why| Rejection::NoRoom {
            why: Box::new(why),
            advice: advice(after.map_or(*new, |it| it.covered(*new)), |other| vet(other).is_ok()),
        })
    }
}

/// The highest number from 1 to `most` that `fits`, if all below one that fits do too.
fn highest(most: u32, fits: impl Fn(u32) -> bool) -> Option<u32> {
    let (mut low, mut high) = (0, most);
    while low < high {
        let middle = high - (high - low) / 2;
        (low, high) = if fits(middle) { (middle, high) } else { (low, middle - 1) };
    }
    (low > 0).then_some(low)
}

/// The nearest allowances to `asked` that fit: one with lower means, and one with a longer interval.
fn advice(asked: Allowance, fits: impl Fn(&Allowance) -> bool) -> String {
    let with_means = |ms, bytes| {
        let (mean_cpu_ms, mean_bundle_bytes) = (Some(ms), Some(bytes));
        let reservation = Reservation { mean_cpu_ms, mean_bundle_bytes, ..asked.reservation };
        fits(&Allowance { reservation, ..asked })
    };
    let (ms, bytes) = (asked.mean_cpu_ms().max(1), asked.mean_bundle_bytes().max(1));
    let means = highest(bytes, |bytes| with_means(1, bytes)).and_then(|less_bytes| {
        let less_ms = highest(ms, |ms| with_means(ms, less_bytes))?;
        // A large bundle takes time too, and must leave some for the rules.
        let less_ms = less_ms.max(highest(ms, |ms| with_means(ms, 1))? / 2);
        let less_bytes = highest(bytes, |bytes| with_means(less_ms, bytes))?;
        let flags = [
            (less_ms < ms).then(|| format!("--mean-cpu-ms {less_ms}")),
            (less_bytes < bytes).then(|| format!("--mean-bundle-bytes {less_bytes}")),
        ];
        Some(Vec::from_iter(flags.into_iter().flatten()).join(" "))
    });
    let slowest_ms = CREDIT_MS as u32 + 1;
    let at = |less_ms| Allowance { interval_ms: slowest_ms - less_ms, ..asked };
    let interval = highest(slowest_ms - 1, |less_ms| fits(&at(less_ms)))
        .map(|less_ms| format!("--interval-ms {}", at(less_ms).interval_ms));
    match Vec::from_iter(means.into_iter().chain(interval)) {
        ways if ways.is_empty() => "no mean and no interval fits, so lower the time or the bundles of its largest block, or another chain's allowance".into(),
        ways => format!("it would fit with `{}`", ways.join("`, or with `")),
    }
}
