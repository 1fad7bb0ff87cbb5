//! Kills, pauses, wipes and rolls back this host's validators. See [`rogue`](crate::rogue) for
//! the faults that happen inside a process.

use super::Stage;
use crate::{
    plan::{NEVER, Plan},
    scenario::Action,
};
use anyhow::Result;
use lattice_devnet::machine::Fleet;
use lattice_protocol::ValidatorIndex;
use std::{path::PathBuf, sync::Arc};

/// How old the disk of a rolled-back validator is, if the run is old enough.
const ROLLBACK_MS: u64 = 20_000;

enum FaultStep {
    Kill,
    Restart,
    Pause(bool),
    /// Copies are named by their strike.
    CopyDisk(usize),
    ReplaceDisk(Option<usize>),
}

fn steps(plan: &Plan, validator: ValidatorIndex) -> Vec<(u64, FaultStep)> {
    let mut steps = Vec::new();
    for (nth, strike) in plan.strikes_on(validator).enumerate() {
        let (at_ms, undone_ms) = (strike.during.start, strike.during.end);
        let (strike, undo) = match strike.action {
            Action::Kill => (vec![FaultStep::Kill], FaultStep::Restart),
            Action::Pause => (vec![FaultStep::Pause(true)], FaultStep::Pause(false)),
            Action::Wipe => {
                (vec![FaultStep::Kill, FaultStep::ReplaceDisk(None)], FaultStep::Restart)
            }
            Action::Rollback => {
                steps.push((at_ms - ROLLBACK_MS.min(at_ms / 2), FaultStep::CopyDisk(nth)));
                (vec![FaultStep::Kill, FaultStep::ReplaceDisk(Some(nth))], FaultStep::Restart)
            }
            Action::Isolate | Action::Slow => continue,
        };
        steps.extend(strike.into_iter().map(|step| (at_ms, step)));
        steps.extend((undone_ms != NEVER).then_some((undone_ms, undo)));
    }
    steps.sort_by_key(|step| step.0);
    steps
}

fn take(step: FaultStep, fleet: &Fleet, validator: ValidatorIndex) -> Result<()> {
    let copy =
        |nth| -> PathBuf { fleet.launches[&validator].data.with_extension(format!("{nth}")) };
    match step {
        FaultStep::Kill => fleet.kill(validator),
        FaultStep::Restart => fleet.restart(validator)?,
        FaultStep::Pause(paused) => _ = fleet.set_paused(validator, paused),
        FaultStep::CopyDisk(nth) => fleet.copy_disk(validator, &copy(nth))?,
        FaultStep::ReplaceDisk(nth) => fleet.replace_disk(validator, nth.map(copy).as_deref())?,
    }
    Ok(())
}

/// Does to one validator all that the plan holds for it.
pub async fn afflict(stage: Arc<Stage>, validator: ValidatorIndex) {
    for (at_ms, step) in steps(&stage.net.plan, validator) {
        stage.clock.until(at_ms).await;
        let net = stage.net.clone();
        let taken = super::blocking(move || {
            // A death of its own must not be hidden by ours.
            net.reap();
            take(step, &net.fleet, validator)
        });
        if let Err(error) = taken.await {
            stage.net.unplayed(format!("a fault on validator {validator} failed: {error:#}"));
        }
    }
}
