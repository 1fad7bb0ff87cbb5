//! R3: how old proofs and verdicts are, and so when they may go. Chunks go by the relay chain's floor.
//!
//! A wall clock can be wrong at any start, and relay time follows the wall clocks ahead and never
//! comes back. So ages are in *running time*: a monotonic clock, summed over this disk's runs. It
//! never runs faster than true time. Time switched off does not count, which only keeps data longer.
//!
//! A new run goes on from the running time at which the milestones were last saved. What a crash
//! loses of it only keeps data longer, too. Beside them are saved the runs that led up to then. What
//! any other run wrote is from another life of the disk, and gets a whole life when it is found.

mod milestones;

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Params, Proof};
use lattice_relay::State;
use lattice_store::{Lineage, Run, Timebase};
use milestones::Milestones;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// The life given to a verdict.
pub fn life_ms(params: &Params) -> u64 {
    params.retention_ms + slack_ms(params)
}

/// The life given to a record of the archive.
pub fn proof_life_ms(params: &Params) -> u64 {
    2 * params.retention_ms + margin_ms(params)
}

pub fn slack_ms(params: &Params) -> u64 {
    params.retention_ms / 24
}

fn step_ms(params: &Params) -> u64 {
    (slack_ms(params) / 2).max(1)
}

/// Far more than a quartz clock gains in two retention times.
fn margin_ms(params: &Params) -> u64 {
    slack_ms(params) / 4
}

/// What carries the running time over a restart. It is one record, so that it is true in itself
/// whichever life of the disk it is from.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SavedAges {
    milestones: Milestones,
    now_ms: u64,
    lineage: Lineage,
}

#[derive(Clone)]
pub struct Ages(Arc<Inner>);

struct Inner {
    params: Params,
    clock: Box<dyn Fn() -> u64 + Send + Sync>,
    milestones: Mutex<Milestones>,
    run: Run,
    began_ms: u64,
    /// Of the earlier runs.
    lineage: Lineage,
}

impl Ages {
    /// Those of an empty disk, on which time stands still.
    #[cfg(test)]
    pub fn frozen(params: &Params) -> Self {
        Self::resume(params, SavedAges::default(), 0, BTreeSet::new(), || 0)
    }

    /// Begins `run`, at the pace of `monotonic_ms`. The stores have records of the `earlier` runs.
    pub fn resume(
        params: &Params,
        SavedAges { milestones, now_ms: began_ms, lineage }: SavedAges,
        run: Run,
        earlier: BTreeSet<Run>,
        monotonic_ms: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        let adopted_ms = |run| lineage.get(&run).copied().unwrap_or(Some(began_ms));
        let lineage = earlier.into_iter().map(|run| (run, adopted_ms(run))).collect();
        let zero_ms = monotonic_ms();
        let clock = Box::new(move || began_ms + monotonic_ms().saturating_sub(zero_ms));
        let (params, milestones) = (params.clone(), Mutex::new(milestones));
        Self(Arc::new(Inner { params, clock, milestones, run, began_ms, lineage }))
    }

    pub fn to_save(&self) -> SavedAges {
        let (milestones, now_ms) = (self.0.milestones.lock().clone(), self.now_ms());
        // By then the earlier runs' records are gone. If not, they only get another life.
        let is_needed = now_ms < self.0.began_ms + 2 * proof_life_ms(&self.0.params);
        let mut lineage = if is_needed { self.0.lineage.clone() } else { Lineage::new() };
        lineage.insert(self.0.run, None);
        SavedAges { milestones, now_ms, lineage }
    }

    /// For opening a store whose records get `life_ms`.
    pub fn timebase(&self, life_ms: u64) -> Timebase {
        let Inner { run, began_ms, lineage, .. } = &*self.0;
        Timebase { run: *run, now_ms: *began_ms, life_ms, lineage: lineage.clone() }
    }

    /// The running time.
    pub fn now_ms(&self) -> u64 {
        (self.0.clock)()
    }

    /// The earliest deadline that a verdict may have, if it is vouched for now.
    pub fn promised_until_ms(&self) -> u64 {
        self.now_ms() + self.0.params.retention_ms
    }

    /// The deadline of a verdict that is written now.
    pub fn life_until_ms(&self) -> u64 {
        self.now_ms() + life_ms(&self.0.params)
    }

    /// The deadline of a note that is written to the archive now.
    pub fn note_until_ms(&self) -> u64 {
        self.now_ms() + proof_life_ms(&self.0.params)
    }

    /// Notes a final state. True if the milestones have changed enough to be saved.
    pub fn note(&self, state: &State) -> bool {
        let params = &self.0.params;
        let mut milestones = self.0.milestones.lock();
        let now_ms = self.now_ms();
        milestones.forget_before(now_ms.saturating_sub(proof_life_ms(params)));
        milestones.note(now_ms, step_ms(params), state.height())
    }

    /// Counts the steps of running time. A retention time has 48.
    pub fn step(&self) -> u64 {
        self.now_ms() / step_ms(&self.0.params)
    }

    /// For how long no new relay block has been noted.
    pub fn stalled_ms(&self) -> u64 {
        let last = self.0.milestones.lock().as_of(u64::MAX);
        self.now_ms().saturating_sub(last.map_or(0, |last| last.at_ms))
    }

    /// A running time by which a ruling had been made. A new disk takes all rulings for new.
    fn ruled_by_ms(&self, proof: &Proof) -> u64 {
        let height = proof.finality_certificate.headers.first().map(|header| header.height);
        let seen_ms = height.and_then(|height| self.0.milestones.lock().reached_by_ms(height));
        seen_ms.unwrap_or_else(|| self.now_ms())
    }

    fn promised_ms(&self) -> u64 {
        self.0.params.retention_ms + margin_ms(&self.0.params)
    }

    /// Whether a whole retention time has certainly passed since a ruling.
    pub fn is_bundle_over(&self, proof: &Proof) -> bool {
        self.ruled_by_ms(proof) + self.promised_ms() < self.now_ms()
    }

    /// The deadline of a proof. It is the same whenever the proof arrives, so passing one from
    /// validator to validator does not keep it alive.
    pub fn proof_until_ms(&self, proof: &Proof) -> u64 {
        self.ruled_by_ms(proof) + proof_life_ms(&self.0.params)
    }

    pub fn is_proof_over(&self, proof: &Proof) -> bool {
        self.proof_until_ms(proof) < self.now_ms()
    }
}
