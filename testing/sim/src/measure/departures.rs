//! How a run departs from its scenario. Each function says what it changed, for the report.

use super::{Script, ScriptError};
use crate::{Plan, Setup};
use lattice_scenario::{Feature, plan};

/// The disks are in memory, so bundles are scaled down if all together have more than this.
const MOST_UNSCALED_BYTES: u64 = 1 << 30;
/// Beyond this the chunks' proofs and headers take the memory, and not their data.
pub(super) const LARGE_RUNS_SCALE: u32 = 64;

impl Script {
    /// What the simulator leaves out or assumes, of all that the scenario names.
    pub(super) fn omissions(&self) -> Vec<String> {
        let (scenario, factor) = (&self.scenario, self.engine_factor);
        let all = [
            (scenario.needs(Feature::Gateways), "there are no gateways: producers call backers"),
            (
                scenario.needs(Feature::ValidatorChanges),
                "each epoch has links and workers of its own; traffic and pace are the first one's",
            ),
            (scenario.needs(Feature::FixedWork), &format!("1 ms of work_ms takes {factor} ms")),
        ];
        all.into_iter().filter(|one| one.0).map(|one| one.1.into()).collect()
    }

    /// As [`Self::plan`], but if the registrar must refuse a chain, the genesis states better
    /// machines than the validators have.
    pub(super) fn plan_at_any_rate(
        &self,
        block_time_ms: u32,
        checkers: usize,
    ) -> Result<(Plan, Option<String>), ScriptError> {
        match self.plan(block_time_ms, checkers) {
            Err(refusal @ ScriptError::Refused(_)) => {
                let mut fitted = self.clone();
                fitted.scenario.hardware = None;
                let plan = fitted.plan(block_time_ms, self.checkers(checkers))?;
                Ok((plan, Some(refusal.to_string())))
            }
            plan => Ok((plan?, None)),
        }
    }

    /// Whether it is too large to be played as it is, on one thread.
    pub(super) fn is_large(&self) -> bool {
        let turns = plan::Plan::new(&self.scenario).chains.into_iter().flat_map(|it| it.turns);
        let bytes: u64 = turns.map(|turn| u64::from(turn.bundle_bytes)).sum();
        bytes > MOST_UNSCALED_BYTES
    }
}

pub(super) fn of_setup(setup: &Setup) -> Vec<String> {
    let scale = setup.bundle_scale();
    let scaled = format!(
        "bundles and the policy's limits on them are {scale} times smaller; links, coding and the \
         event loop are charged for the full size"
    );
    let all = [
        (
            setup.machines == lattice_protocol::Machines::AMPLE,
            "the genesis states whatever admits the load",
        ),
        (scale > 1, &scaled),
        (setup.quick, "the checker reads no disk, and each valid block is rebuilt once"),
        (setup.is_sharded, "validators run on 16 threads, which adds 2% to each hop"),
    ];
    all.into_iter().filter(|one| one.0).map(|one| one.1.into()).collect()
}
