//! How far a change of validators has come, in words for the explorer and the command line.

use lattice_protocol::{ArrivalsInfo, ChangeInfo, PhaseInfo, ValidatorSet};
use std::{
    collections::BTreeMap,
    fmt::{self, Write},
};

/// So many are named in one list.
const NAMED: usize = 20;

pub fn named(all: &[impl ToString]) -> String {
    let names: Vec<_> = all.iter().take(NAMED).map(ToString::to_string).collect();
    match all.len() - names.len() {
        0 => names.join(" "),
        more => format!("{} and {more} more", names.join(" ")),
    }
}

pub fn about(ms: u64) -> String {
    match ms.div_ceil(1000) {
        seconds @ ..120 => format!("about {seconds} s"),
        seconds @ ..7200 => format!("about {} minutes", seconds.div_ceil(60)),
        seconds => format!("about {} hours", seconds.div_ceil(3600)),
    }
}

/// Whether a closed epoch has served for as long as it must (R17).
pub fn may_switch_off(validator_set: &ValidatorSet, info: &ChangeInfo) -> bool {
    let life_ms = validator_set.params().proof_life_ms();
    matches!(info.phase, PhaseInfo::Closed { receipt_age_ms: Some(ms), .. } if ms >= life_ms)
}

pub fn describe_change(
    validator_set: &ValidatorSet,
    info: &ChangeInfo,
) -> Result<String, fmt::Error> {
    let life_ms = validator_set.params().proof_life_ms();
    let (ChangeInfo { epoch, endorsements, phase, arrivals, .. }, all) =
        (info, validator_set.thresholds());
    let mut text =
        format!("epoch {epoch}, genesis {}, {} validators\n", validator_set.hash(), all.size());
    match arrivals {
        Some(ArrivalsInfo { is_ready: false, absent, .. }) => {
            writeln!(text, "  not ready; absent: {}", named(absent))?;
        }
        Some(ArrivalsInfo { settled_age_ms: None, away, .. }) => {
            writeln!(text, "  ready; chains away: {}", named(away))?;
        }
        Some(_) => writeln!(text, "  every chain has arrived")?,
        None => {}
    }
    let mut charters = BTreeMap::<_, Vec<_>>::new();
    for endorsement in endorsements.iter().filter(|_| phase.successor().is_none()) {
        endorsement
            .proposal
            .inspect(|it| charters.entry(it.charter).or_default().push(endorsement.validator));
    }
    for (charter, endorsers) in &charters {
        let missing = Vec::from_iter(all.indices().filter(|it| !endorsers.contains(it)));
        let (count, quorum) = (endorsers.len(), all.quorum());
        writeln!(text, "  charter {charter} has {count} endorsements, and needs {quorum}")?;
        if !missing.is_empty() {
            writeln!(text, "    missing: {}", named(&missing))?;
        }
    }
    match *phase {
        PhaseInfo::Open { .. } if charters.is_empty() => writeln!(text, "  no change is proposed")?,
        PhaseInfo::Open { adopts_in_ms: 0 } => {}
        PhaseInfo::Open { adopts_in_ms } => {
            writeln!(
                text,
                "  an adoption has lapsed; the next may come in {}",
                about(adopts_in_ms)
            )?;
        }
        PhaseInfo::Adopted { successor, absences, lapses_in_ms, .. } => {
            writeln!(text, "  genesis {successor} is adopted, and most chain updates wait")?;
            let left = about(lapses_in_ms);
            writeln!(
                text,
                "  it lapses in {left}, unless all but {absences} of its validators run and answer at their URLs"
            )?;
        }
        PhaseInfo::Closed { ref staying, receipt_age_ms, .. } => {
            writeln!(text, "  closed")?;
            if !staying.is_empty() {
                writeln!(text, "  chains whose blocks are still judged here: {}", named(staying))?;
            }
            match receipt_age_ms.map(|ms| about(life_ms.saturating_sub(ms))) {
                _ if may_switch_off(validator_set, info) => writeln!(
                    text,
                    "  it has served its time, and ends once the next has copied its last proofs"
                )?,
                Some(left) => writeln!(text, "  its validators must run for {left} more")?,
                None => writeln!(text, "  its validators must run on; no receipt has come yet")?,
            }
        }
    }
    Ok(text)
}
