//! Why a running validator misses votes, from its status and from how its counters move.

use super::{Finding, Grade, Http, Metrics};
use lattice_http::wire::{NodeStatus, ValidatorStatus};
use lattice_protocol::{ValidatorIndex, ValidatorSet};
use std::time::Duration;

const WATCHED_FOR: Duration = Duration::from_secs(2);

/// Metrics that stay still on a healthy validator: what each means, and what helps.
pub const SYMPTOMS: [(&str, &str, &str); 5] = [
    (
        "lattice_log_dropped_total",
        "messages were lost to the log's full queues",
        "it is short of CPU; raise `threads`, or stop other work on this machine",
    ),
    (
        "lattice_log_retries_total",
        "votes had to be sent again",
        "their collectors are down or slow, or this machine's uplink is",
    ),
    (
        "lattice_log_pulls_total",
        "relay blocks came late and had to be asked for",
        "their leaders are slow, or this machine's downlink is",
    ),
    (
        "lattice_mesh_lane_dropped_total",
        "messages could not be sent in time",
        "the uplink is full, or some peers are frozen",
    ),
    ("lattice_chunks_shelf_damaged_total", "chunks failed their checksums", "check the disk"),
];

pub async fn examine(
    url: &str,
    validator_set: &ValidatorSet,
    me: Option<ValidatorIndex>,
    http: &Http,
) -> Vec<Finding> {
    let metrics = async || {
        Some(Metrics::parse(&String::from_utf8_lossy(&http.bytes(url, "/metrics").await?)))
    };
    let watch = async {
        let before = metrics().await?;
        tokio::time::sleep(WATCHED_FOR).await;
        let status = http.status(url).await?;
        Some((before, metrics().await?, status.validator.clone()?, status))
    };
    let Some((before, after, own, status)) = watch.await else {
        let found = format!("it misses all of them: no validator answers at {url}");
        return vec![Finding::new("votes", Grade::Fail, found, "start it, or read its log")];
    };
    if status.genesis == Some(validator_set.hash()) && me != Some(own.index) {
        let found = format!("it misses all of them: validator {} answers at {url}", own.index);
        return vec![Finding::new("votes", Grade::Fail, found, "give each its own `api` port")];
    }
    let mut findings = vec![voting(validator_set, &status, &own)];
    for (name, meaning, advice) in SYMPTOMS {
        let (total, earlier) = (after.get(name).unwrap_or(0.0), before.get(name).unwrap_or(0.0));
        if total > 0.0 {
            let lately = total - earlier;
            let found = format!("{total} {meaning} since it started, {lately} of them just now");
            findings.push(Finding::new("votes", Grade::of(lately > 0.0, false), found, advice));
        }
    }
    findings.push(duties(&status, &own));
    findings.extend(super::service::examine(&after));
    findings
}

fn voting(validator_set: &ValidatorSet, status: &NodeStatus, own: &ValidatorStatus) -> Finding {
    let (height, lag_s, peers) = (status.height, status.relay_age_s, own.peers);
    let (params, needed) = (validator_set.params(), validator_set.thresholds().quorum() - 1);
    let stalled = lag_s * 1000.0 > params.stall_ms() as f64;
    let (grade, found, advice) = match own.mode.as_str() {
        _ if status.genesis != Some(validator_set.hash()) => (
            Grade::Fail,
            "what answers at `api` belongs to another network".into(),
            "stop it, or give this validator another port",
        ),
        _ if peers < needed => (
            Grade::Fail,
            format!("it is connected to {peers} peers, and a quorum takes {needed}"),
            "if `peers` passed, open `listen` in the firewall; if not, the others must come back",
        ),
        "starting" => (
            Grade::Fail,
            "it signs nothing until a quorum has shown it its newest signatures".into(),
            "this takes seconds, unless peers are frozen, or its log says that a third are fenced",
        ),
        "fenced" => (
            Grade::Fail,
            "it lost its record, and signs nothing until a quorum has moved on".into(),
            "wait; this needs a quorum of the others to be voting, and its log says if a third are fenced",
        ),
        "behind" => (
            Grade::Fail,
            format!("it is catching up, at height {height}, {lag_s:.0} s behind"),
            "wait; if it gains no ground, look at `disk` and `cpu`",
        ),
        _ if stalled => (
            Grade::Fail,
            format!("it would vote, but height {height} is {lag_s:.0} s old"),
            "unless `clock` failed, too few of the others are voting",
        ),
        _ => (Grade::Ok, format!("it is voting, at height {height}, with {peers} peers"), ""),
    };
    Finding::new("votes", grade, found, advice)
}

fn duties(status: &NodeStatus, own: &ValidatorStatus) -> Finding {
    let ValidatorStatus { alarms, checks_begun, checks_waiting, chunks_missing, .. } = own;
    let counts = format!(
        "{checks_begun} checks begun, {checks_waiting} waiting; {chunks_missing} chunks to restore"
    );
    let (grade, found, advice) = if *alarms > 0 {
        (Grade::Fail, format!("{alarms} of its verdicts were refuted"), "see docs/operating.md")
    } else if status.disabled.contains(&own.index) {
        (Grade::Fail, "it is disabled, for losing a dispute".into(), "see /v1/offences")
    } else if own.inventories_in_doubt > 0 {
        let found =
            format!("{counts}, of which {} may never have been saved", own.inventories_in_doubt);
        (Grade::of(true, false), found, "bring silent validators back before you replace a disk")
    } else {
        (Grade::of(*chunks_missing > 0, false), counts, "it restores them by itself")
    };
    Finding::new("duties", grade, found, advice)
}

/// Bug 160.
#[cfg(test)]
#[test]
fn only_a_validator_that_votes_passes() {
    let set = lattice_relay::testing::Net::new(4, 1).validator_set;
    let status = NodeStatus { genesis: Some(set.hash()), ..NodeStatus::default() };
    for mode in ["starting", "fenced", "behind", "voting"] {
        let own = ValidatorStatus { mode: mode.into(), peers: 3, ..ValidatorStatus::default() };
        assert_eq!(voting(&set, &status, &own).grade == Grade::Fail, mode != "voting", "{mode}");
    }
}

/// Bug 202.
#[cfg(test)]
#[test]
fn a_validator_fails_from_the_age_at_which_it_is_not_ready() {
    let set = lattice_relay::testing::Net::new(4, 1).validator_set;
    let own = ValidatorStatus { mode: "voting".into(), peers: 3, ..ValidatorStatus::default() };
    for (past_s, grade) in [(-0.001, Grade::Ok), (0.001, Grade::Fail)] {
        let relay_age_s = set.params().stall_ms() as f64 / 1000.0 + past_s;
        let status = NodeStatus { genesis: Some(set.hash()), relay_age_s, ..NodeStatus::default() };
        assert!(voting(&set, &status, &own).grade == grade, "at {relay_age_s} s");
    }
}
