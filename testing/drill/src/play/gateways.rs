//! With `through = "gateway"`, a gateway process for each of this host's honest chains.

use super::{TICK, hosts::Layout, network::rogue_program};
use crate::{plan::Plan, rogue::LinkedGateway};
use anyhow::{Context, Result, bail, ensure};
use lattice_devnet::machine::{Fleet, Launch, Ports, Site};
use lattice_node::keyfile;
use lattice_protocol::Seed;
use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    time::{Duration, Instant},
};

const START_UP: Duration = Duration::from_secs(120);

pub struct Gateways {
    /// By the chain's place in the plan, as are `urls`.
    pub fleet: Fleet,
    pub urls: BTreeMap<usize, String>,
    /// A producer runs beside its gateway, so no link lies between them.
    pub http: reqwest::Client,
    _ports: Ports,
}

impl Gateways {
    /// `keys` are those of all chains' producers.
    pub fn start(plan: &Plan, layout: &Layout, site: &Site, keys: &[Seed]) -> Result<Self> {
        let has_one =
            |&at: &usize| plan.through.is_some() && plan.chains[at].is_honest() && layout.runs(at);
        let places: Vec<_> = (0..plan.chains.len()).filter(has_one).collect();
        let ports = Ports::reserve(places.len())?;
        let (mut launches, mut urls) = (BTreeMap::new(), BTreeMap::new());
        for (&place, &port) in places.iter().zip(&ports.numbers) {
            let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            launches.insert(place as u16, launch(plan, layout, site, place, &keys[place], listen)?);
            urls.insert(place, format!("http://{listen}"));
        }
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        Ok(Self { fleet: Fleet::start_as("gateway", launches)?, urls, http, _ports: ports })
    }

    pub async fn ready(&self) -> Result<()> {
        let began = Instant::now();
        for url in self.urls.values() {
            let ask = || self.http.get(format!("{url}/readyz")).timeout(START_UP).send();
            while !ask().await.is_ok_and(|answer| answer.status().is_success()) {
                if let Some((_, last_words)) = self.fleet.reap().pop() {
                    bail!("the network did not start: {last_words}");
                }
                ensure!(began.elapsed() < START_UP, "the gateway at {url} did not become ready");
                tokio::time::sleep(TICK).await;
            }
        }
        Ok(())
    }
}

/// The gateway that a chain's team runs, unless it must sit behind a link.
fn launch(
    plan: &Plan,
    layout: &Layout,
    site: &Site,
    at: usize,
    seed: &Seed,
    listen: SocketAddr,
) -> Result<Launch> {
    let (chain, genesis) = (plan.chains[at].name.clone(), site.genesis());
    let folder = site.root.join(format!("chains/{chain}"));
    let [key, data, log] = ["producer.key", "gateway", "log"].map(|name| folder.join(name));
    keyfile::write(&key, seed, None)?;
    let text = |path: &Path| path.display().to_string();
    let command = match plan.links {
        Some(links) => {
            let (data, place) = (data.clone(), layout.place(plan, at));
            let orders = LinkedGateway {
                genesis,
                chain,
                key,
                data,
                listen,
                links,
                place,
                senders: String::new(),
            };
            vec![text(&rogue_program()?), "--gateway".into(), serde_json::to_string(&orders)?]
        }
        None => vec![
            text(&std::env::current_exe().context("cannot find this program")?),
            "gateway".into(),
            "--no-token".into(),
            format!("--genesis={}", text(&genesis)),
            format!("--chain={chain}"),
            format!("--key={}", text(&key)),
            format!("--data={}", text(&data)),
            format!("--listen={listen}"),
        ],
    };
    Ok(Launch { command, data, log, log_filter: None })
}
