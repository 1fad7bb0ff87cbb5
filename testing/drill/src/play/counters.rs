//! Reads what the honest validators counted themselves while the scenario ran.

use super::Stage;
use crate::record::Cost;
use futures::future::join_all;
use lattice_protocol::ValidatorIndex;
use std::collections::BTreeMap;

/// A process's counters die with it, so they are read this long before a fault stops it.
const BEFORE_A_STOP_MS: u64 = 500;

/// Each series, by its name and labels.
type Counters = BTreeMap<String, u64>;

/// It is kept here in nanoseconds.
const BUSY: &str = "event_loop_busy_seconds_total";

/// How much each counter grew during `duration_s`, at each of this host's honest validators.
pub async fn count(stage: &Stage) -> BTreeMap<ValidatorIndex, Counters> {
    let one = async |validator| (validator, growth(stage, validator).await);
    join_all(stage.net.honest().map(one)).await.into_iter().collect()
}

/// Adds them up. The event loop's time goes to each one's cost instead, since the busiest matters.
pub fn sum(mut counted: BTreeMap<ValidatorIndex, Counters>, costs: &mut [Cost]) -> Counters {
    for cost in costs {
        let busy_ns = counted.get_mut(&cost.validator).and_then(|counters| counters.remove(BUSY));
        cost.busy_s = busy_ns.map(|ns| ns as f64 / 1e9);
    }
    let mut sums = Counters::new();
    for (series, count) in counted.into_values().flatten() {
        *sums.entry(series).or_default() += count;
    }
    sums
}

async fn growth(stage: &Stage, validator: ValidatorIndex) -> Counters {
    let plan = &stage.net.plan;
    let stops = plan.strikes_on(validator).filter(|strike| strike.action.stops());
    let before_stops = stops.map(|strike| strike.during.start.saturating_sub(BEFORE_A_STOP_MS));
    let (mut last_pid, mut last) = match stage.net.validator_set.predecessor() {
        None => read(stage, validator).await.unwrap_or_default(),
        // A later epoch has only just started, and all that it counts belongs to the run.
        Some(_) => Default::default(),
    };
    let mut grown = Counters::new();
    for at_ms in before_stops.filter(|&at_ms| at_ms < plan.duration_ms).chain([plan.duration_ms]) {
        stage.clock.until(at_ms).await;
        let Some((pid, now)) = read(stage, validator).await else { continue };
        for (series, &count) in &now {
            let before = last.get(series).filter(|_| pid == last_pid).copied().unwrap_or(0);
            *grown.entry(series.clone()).or_default() += count.saturating_sub(before);
        }
        (last_pid, last) = (pid, now);
    }
    grown
}

async fn read(stage: &Stage, validator: ValidatorIndex) -> Option<(u32, Counters)> {
    let pid = stage.net.fleet.pid(validator)?;
    let text = stage.net.probe.metrics(validator).await;
    let text = text.inspect_err(|error| {
        tracing::warn!("validator {validator}'s counters are missing from the report: {error}");
    });
    Some((pid, text.ok()?.lines().filter_map(counter).collect()))
}

/// One line of Prometheus's text format, if it is a counter of ours that has counted.
fn counter(line: &str) -> Option<(String, u64)> {
    let (series, value) = line.strip_prefix("lattice_")?.rsplit_once(' ')?;
    let unit = if series == BUSY { 1e9 } else { 1.0 };
    let count = Some((value.parse::<f64>().ok()? * unit) as u64).filter(|&count| count > 0)?;
    // The engine counts by peer, which would be thousands of series in a large network.
    let is_by_peer = ["peer=", "leader="].iter().any(|label| series.contains(label));
    let is_kept = series.split('{').next()?.ends_with("_total") && !is_by_peer;
    is_kept.then(|| (series.to_owned(), count))
}

#[cfg(test)]
#[test]
fn counters_by_peer_are_left_out() {
    assert!(counter(r#"lattice_done_total{stage="saved"} 3"#).is_some());
    assert!(counter(r#"lattice_messages_total{instance="1",peer="00ab"} 3"#).is_none());
}
