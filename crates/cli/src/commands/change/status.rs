//! How far a change of validators has come, in the given epoch and in each that has followed it.

use crate::{commands::status::named, network::Network, output::waiting};
use lattice_client::Client;
use lattice_node::proof_life_ms;
use lattice_protocol::{ArrivalsInfo, ChangeInfo, PhaseInfo, ValidatorSet};
use serde_json::json;
use std::{collections::BTreeMap, fmt::Write};

/// Equal to another if only their clocks differ. The times that are printed are one validator's word.
struct Report {
    info: ChangeInfo,
    may_switch_off: bool,
}

impl Report {
    fn timeless(&self) -> (ChangeInfo, bool) {
        let mut info = ChangeInfo { height: 0, ..self.info.clone() };
        match &mut info.phase {
            PhaseInfo::Open { adopts_in_ms: ms } | PhaseInfo::Adopted { lapses_in_ms: ms, .. } => {
                *ms = 0
            }
            PhaseInfo::Closed { receipt_age_ms, .. } => {
                *receipt_age_ms = receipt_age_ms.and(Some(0))
            }
        }
        info.arrivals.iter_mut().for_each(|it| it.settled_age_ms = it.settled_age_ms.and(Some(0)));
        (info, self.may_switch_off)
    }
}

impl PartialEq for Report {
    fn eq(&self, other: &Self) -> bool {
        self.timeless() == other.timeless()
    }
}

pub fn run(network: &Network) -> anyhow::Result<()> {
    let (output, mut next) = (network.output(), Some(Client::new(network.validator_set()?)));
    tokio::runtime::Runtime::new()?.block_on(async {
        while let Some(client) = next {
            let validator_set = client.validator_set();
            let life_ms = proof_life_ms(validator_set.params());
            let ask = async |at| {
                let info = client.change_at(at, "").await?;
                let may_switch_off = matches!(info.phase,
                    PhaseInfo::Closed { receipt_age_ms: Some(ms), .. } if ms >= life_ms);
                Ok(Report { info, may_switch_off })
            };
            let asking = client.agreed(client.certain(), ask);
            let report = waiting(|| "asking the validators".into(), asking).await?;
            let mut json = json!(report.info);
            json["genesis"] = json!(validator_set.hash());
            json["may_switch_off"] = json!(report.may_switch_off);
            output.print(&json, describe(validator_set, &report, life_ms)?.trim_end())?;
            let is_closed = matches!(report.info.phase, PhaseInfo::Closed { .. });
            next = if is_closed { client.successor().await? } else { None };
        }
        Ok(())
    })
}

fn about(ms: u64) -> String {
    match ms.div_ceil(1000) {
        seconds @ ..120 => format!("about {seconds} s"),
        seconds @ ..7200 => format!("about {} minutes", seconds.div_ceil(60)),
        seconds => format!("about {} hours", seconds.div_ceil(3600)),
    }
}

fn describe(validator_set: &ValidatorSet, report: &Report, life_ms: u64) -> anyhow::Result<String> {
    let (ChangeInfo { epoch, endorsements, phase, arrivals, .. }, all) =
        (&report.info, validator_set.thresholds());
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
                "  it lapses in {left}, unless all but {absences} of its validators run"
            )?;
        }
        PhaseInfo::Closed { ref staying, receipt_age_ms, .. } => {
            writeln!(text, "  closed")?;
            if !staying.is_empty() {
                writeln!(text, "  chains whose blocks are still judged here: {}", named(staying))?;
            }
            match receipt_age_ms.map(|ms| about(life_ms.saturating_sub(ms))) {
                _ if report.may_switch_off => writeln!(text, "  its validators may switch off")?,
                Some(left) => writeln!(text, "  its validators must run for {left} more")?,
                None => writeln!(text, "  its validators must run on; no receipt has come yet")?,
            }
        }
    }
    Ok(text)
}
