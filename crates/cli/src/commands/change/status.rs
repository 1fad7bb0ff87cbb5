//! How far a change of validators has come, in the given epoch and in each that has followed it.

use crate::{network::Network, output::waiting};
use anyhow::Context;
use lattice_client::Client;
use lattice_node::words::{describe_change, may_switch_off};
use lattice_protocol::{ChangeInfo, PhaseInfo};
use serde_json::json;

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    network: Network,
    /// Write the newest epoch's genesis for clients, verified
    #[arg(long, value_name = "FILE")]
    save: Option<std::path::PathBuf>,
}

/// Equal to another if only their clocks differ. The times that are printed are one validator's word.
struct Report {
    info: ChangeInfo,
    has_served: bool,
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
        (info, self.has_served)
    }
}

impl PartialEq for Report {
    fn eq(&self, other: &Self) -> bool {
        self.timeless() == other.timeless()
    }
}

pub fn run(Status { network, save }: &Status) -> anyhow::Result<()> {
    let (output, mut next) = (network.output(), Some(Client::new(network.validator_set()?)));
    tokio::runtime::Runtime::new()?.block_on(async {
        while let Some(client) = next {
            client.learn_locations().await;
            let validator_set = client.validator_set();
            let ask = async |at| {
                let info = client.change_at(at, "").await?;
                Ok(Report { has_served: may_switch_off(validator_set, &info), info })
            };
            let asking = client.agreed(client.certain(), ask);
            let report = match waiting(|| "asking the validators".into(), asking).await {
                Ok(report) => report,
                Err(silence) => {
                    next = Some(client.descendant().await.ok_or(silence)?);
                    continue;
                }
            };
            let is_closed = matches!(report.info.phase, PhaseInfo::Closed { .. });
            let heir = if is_closed { client.successor().await } else { Ok(None) };
            let may_switch_off = match &heir {
                Ok(Some(heir)) if report.has_served => heir.has_inherited().await,
                _ => false,
            };
            let mut json = json!(report.info);
            json["genesis"] = json!(validator_set.hash());
            json["may_switch_off"] = json!(may_switch_off);
            let leave = if may_switch_off { "  its validators may switch off" } else { "" };
            output
                .print(&json, (describe_change(validator_set, &report.info)? + leave).trim_end())?;
            next = heir?;
            if let Some(path) = save.as_ref().filter(|_| next.is_none()) {
                let json = client.located().await.genesis().without_records().to_json();
                lattice_files::create(path, json.as_bytes(), lattice_files::PUBLIC)
                    .with_context(|| format!("cannot create {}", path.display()))?;
            }
        }
        Ok(())
    })
}
