//! Whether this machine is good enough for its validator, from measurements made now.

mod cpu;
mod disk;
mod inbound;
mod machine;
mod metrics;
mod peers;
mod service;
mod tcp;
mod votes;
mod workers;

pub use metrics::Metrics;
pub use votes::SYMPTOMS;
pub(crate) use workers::why_interpreted;

use crate::{Config, Identity, read_genesis};
use lattice_http::wire::{ChainInfo, NodeStatus};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    net::{Ipv4Addr, Ipv6Addr},
    time::Duration,
};

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Grade {
    Ok,
    Warn,
    Fail,
}

/// One measurement, and what to do about it.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub check: &'static str,
    pub grade: Grade,
    pub found: String,
    /// Unless the grade is ok.
    pub advice: Option<&'static str>,
}

impl Finding {
    fn new(check: &'static str, grade: Grade, found: String, advice: &'static str) -> Self {
        Self { check, grade, found, advice: (grade != Grade::Ok).then_some(advice) }
    }
}

impl Grade {
    fn of(warn: bool, fail: bool) -> Self {
        match (warn, fail) {
            (_, true) => Self::Fail,
            (true, _) => Self::Warn,
            _ => Self::Ok,
        }
    }
}

/// Measures for a few seconds. `rules_ms` is what the costliest chain's rules take on a block.
pub fn examine(config: &Config, rules_ms: u32) -> anyhow::Result<Vec<Finding>> {
    let validator_set = read_genesis(&config.genesis)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let validator_set = runtime.block_on(config.client(validator_set).located());
    let own = own_url(config);
    let http = Http(lattice_client::connections(&validator_set)?.timeout(TIMEOUT).build()?);
    // A certificate names the URL in the genesis, and is checked there. This is for the local address.
    let local = Http(
        reqwest::Client::builder()
            .no_proxy()
            .timeout(TIMEOUT)
            .tls_danger_accept_invalid_certs(true)
            .build()?,
    );
    let chains: Option<Vec<ChainInfo>> = runtime.block_on(local.json(&own, "/v1/chains?hint=true"));
    let identity = Identity::load(config);
    // If the keys are locked, the data directory still tells whose it is.
    let me = identity.as_ref().ok().map(|identity| identity.me).or_else(|| {
        let mut all = validator_set.genesis().validators.iter().map(|member| member.identity);
        let owner =
            all.find(|&key| crate::data::belongs_to(&config.data, validator_set.hash(), key));
        validator_set.index_of(&owner?)
    });
    let calls = runtime.block_on(peers::call_all(config, &validator_set));
    let mut findings = vec![keys(identity), peers::reach(&calls, &validator_set)];
    if let Some(me) = me {
        findings.extend(runtime.block_on(inbound::examine(
            config,
            &validator_set,
            me,
            &calls,
            [&local, &http],
        )));
    }
    findings.push(runtime.block_on(peers::clock(&validator_set, &http)));
    findings.extend(runtime.block_on(votes::examine(&own, &validator_set, me, &local)));
    findings.extend(tcp::examine());
    let word = runtime.block_on(workers::ask(&own, &local));
    findings.extend(lattice_sandbox::Sandbox::own().map(|own| workers::examine(own, word)));
    // Last, so that the validator is not judged under the doctor's own load.
    findings.extend(disk::examine(&config.data, &validator_set, chains));
    findings.extend(machine::examine(validator_set.params().machines, config));
    findings.push(cpu::examine(
        validator_set.thresholds(),
        config.checkers_with_a_core(),
        rules_ms,
    ));
    Ok(findings)
}

fn keys(identity: anyhow::Result<Identity>) -> Finding {
    let (grade, found) = match identity {
        Ok(Identity { me, validator_set, .. }) => {
            (Grade::Ok, format!("validator {me} of genesis {}", validator_set.hash()))
        }
        Err(error) => {
            let locked = matches!(error.downcast_ref(), Some(crate::keyfile::Error::Locked(_)));
            (Grade::of(true, !locked), format!("{error:#}"))
        }
    };
    Finding::new("keys", grade, found, "the validator cannot start without them")
}

fn own_url(config: &Config) -> String {
    let mut api = config.api;
    if api.ip().is_unspecified() {
        let loopback = api.is_ipv4().then_some(Ipv4Addr::LOCALHOST.into());
        api.set_ip(loopback.unwrap_or(Ipv6Addr::LOCALHOST.into()));
    }
    config.url(api)
}

/// Requests whose only failure is silence.
struct Http(reqwest::Client);

impl Http {
    const MAX_BYTES: usize = 16 << 20;

    async fn bytes(&self, base: &str, path: &str) -> Option<Vec<u8>> {
        let response = self.0.get(format!("{base}{path}")).send().await.ok()?;
        let (mut response, mut bytes) = (response.error_for_status().ok()?, Vec::new());
        while let Some(piece) = response.chunk().await.ok()? {
            bytes.extend(piece);
            if bytes.len() > Self::MAX_BYTES {
                return None;
            }
        }
        Some(bytes)
    }

    async fn json<T: DeserializeOwned>(&self, base: &str, path: &str) -> Option<T> {
        serde_json::from_slice(&self.bytes(base, path).await?).ok()
    }

    async fn status(&self, base: &str) -> Option<NodeStatus> {
        self.json(base, "/v1/status").await
    }
}

fn median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    values.sort();
    values.get(values.len() / 2).copied()
}

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}
