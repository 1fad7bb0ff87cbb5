//! Where the bytes went: what the honest validators sent, and what the relay chain holds.

use super::Figure;
use crate::{audit::Evidence, record::Amount};
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap};

/// Sums over the honest validators and the scenario's duration. Lists begin with the most bytes.
#[derive(Clone, Debug, Serialize)]
pub struct Traffic {
    pub lanes: Vec<Flow>,
    /// Named `lane/kind`.
    pub messages: Vec<Flow>,
    /// What the messages `log/entries` took to leaders, by kind of entry.
    pub entries: Vec<Flow>,
    /// What the final relay blocks of the whole run hold, by kind of entry.
    pub relay_entries: BTreeMap<String, Amount>,
    /// Every other counter of the validators' metrics that moved.
    pub counters: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Flow {
    pub name: String,
    #[serde(flatten)]
    pub amount: Amount,
    /// For each running validator, on average. It is what was offered, so it may exceed the link.
    pub mbit_s: Figure,
}

impl Traffic {
    pub(super) fn new(evidence: &Evidence) -> Self {
        let mut counters = BTreeMap::new();
        for (series, count) in evidence.records.iter().flat_map(|record| &record.counters) {
            *counters.entry(series.clone()).or_default() += count;
        }
        let costs = evidence.records.iter().flat_map(|record| &record.costs);
        let up_s = costs.map(|cost| cost.up_s).sum::<f64>().max(1.0);
        let lanes = flows(&counters, "sent", &["lane"], up_s);
        let messages = flows(&counters, "sent", &["lane", "kind"], up_s);
        let entries = flows(&counters, "log_sent_entry", &["kind"], up_s);
        counters.retain(|name, _| !name.starts_with("sent_") && !name.starts_with("log_sent_"));
        let relay_entries = evidence.first().log.entries.clone();
        Self { lanes, messages, entries, relay_entries, counters }
    }
}

/// Groups a pair of counters, `PREFIX_messages` and `PREFIX_bytes`, by some of their labels.
fn flows(counters: &BTreeMap<String, u64>, prefix: &str, by: &[&str], up_s: f64) -> Vec<Flow> {
    let mut amounts = BTreeMap::<String, Amount>::new();
    for (series, count) in counters {
        let Some((unit, labels)) = series.strip_prefix(prefix).and_then(|s| s.split_once('{'))
        else {
            continue;
        };
        let value = |label: &&str| labels.split_once(&format!("{label}=\""))?.1.split('"').next();
        let name = by.iter().filter_map(value).collect::<Vec<_>>().join("/");
        match unit {
            "_messages_total" => amounts.entry(name).or_default().count += count,
            "_bytes_total" => amounts.entry(name).or_default().bytes += count,
            _ => {}
        }
    }
    let flow = |(name, amount): (String, Amount)| Flow {
        name,
        amount,
        mbit_s: Figure(amount.bytes as f64 * 8e-6 / up_s),
    };
    let mut flows: Vec<_> = amounts.into_iter().map(flow).collect();
    flows.sort_by_key(|flow| Reverse(flow.amount.bytes));
    flows
}
