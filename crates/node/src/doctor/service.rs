//! What only the running validator can tell: how its service is limited, and whether it has missed a change.

use super::{Finding, Grade, Metrics};
use crate::{
    api::SEAT_EMPTY,
    cgroup::{KILLED, PERIODS, THROTTLED},
};

/// Of the periods since its start. A burst of blocks may reach a quota that is ample.
const THROTTLED_WARNS: f64 = 0.05;
const THROTTLED_FAILS: f64 = 0.25;

pub fn examine(metrics: &Metrics) -> Vec<Finding> {
    let [killed, periods, throttled, is_empty] =
        [KILLED, PERIODS, THROTTLED, SEAT_EMPTY].map(|name| metrics.get(name).unwrap_or(0.0));
    let mut findings = Vec::new();
    if killed > 0.0 {
        let found = format!("{killed} processes of its service were killed for lack of memory");
        let advice = "raise its memory limit, and restart it; until then some blocks go unchecked";
        findings.push(Finding::new("memory", Grade::Fail, found, advice));
    }
    if periods > 0.0 {
        let share = throttled / periods;
        let grade = Grade::of(share > THROTTLED_WARNS, share > THROTTLED_FAILS);
        let found = format!("its CPU quota has stopped it in {throttled} of {periods} periods");
        findings.push(Finding::new(
            "quota",
            grade,
            found,
            "raise or remove its service's CPU limit",
        ));
    }
    if is_empty > 0.0 {
        let found = "its epoch has closed, and its seat in the next one is empty".into();
        let advice = "use `lattice run`; after a ceremony, also `lattice change join`";
        findings.push(Finding::new("epoch", Grade::Fail, found, advice));
    }
    findings
}
