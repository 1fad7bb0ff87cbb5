//! A network on this machine to try things on: validators, toy chains, and gateways.
//!
//! While it runs, `devnet.json` in its folder names each validator's process, and the command that
//! starts it again. The devnet restarts none. Its gateways run in its own process, so to crash one,
//! run your own.

mod founding;
pub mod machine;
mod probe;
mod toy;
mod traffic;

pub use probe::Probe;
pub use toy::{Toy, Work, random_bundle};

use anyhow::{Context, Result, bail, ensure};
use founding::Founding;
use lattice_client::blocking;
use lattice_files as files;
use lattice_node::keyfile;
use lattice_protocol::{ChainName, Head, ValidatorSet};
use machine::{Fleet, Site, Tuning};
use serde_json::json;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, task::JoinSet, time::sleep};

const POLL: Duration = Duration::from_millis(200);
const START_UP: Duration = Duration::from_secs(180);
const GRACE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Options {
    pub dir: PathBuf,
    /// These three matter only when the devnet is founded.
    pub validators: Option<u16>,
    pub toy_chains: Option<u16>,
    pub chains: Vec<OwnChain>,
    pub tuning: Tuning,
}

/// A chain that waits for its user.
#[derive(Clone)]
pub struct OwnChain {
    pub name: ChainName,
    pub rules: PathBuf,
    pub first_head: Option<Head>,
}

/// The devnet's folder, which one process has at a time. `devnet.json` is there while it runs.
pub struct Folder {
    pub site: Site,
    _lock: File,
}

impl Folder {
    pub fn open(options: &Options) -> Result<Self> {
        let site = Site::new(&options.dir)?;
        let lock = File::open(&site.root)?;
        ensure!(lock.try_lock().is_ok(), "a devnet is running in {}", site.root.display());
        let folder = Self { site, _lock: lock };
        folder.withdraw();
        Ok(folder)
    }

    fn notice(&self) -> PathBuf {
        self.site.root.join("devnet.json")
    }

    /// Writes `devnet.json`, and tells the user the same.
    pub fn announce(
        &self,
        site: &Site,
        validator_set: &ValidatorSet,
        fleet: &Fleet,
        gateways: &BTreeMap<ChainName, String>,
    ) -> Result<()> {
        let api = |validator: u16| &validator_set.genesis().validators[usize::from(validator)].api;
        let validators = fleet.launches.iter().map(|(&validator, launch)| {
            let (pid, api) = (fleet.pid(validator), api(validator));
            json!({"pid": pid, "api": api, "data": launch.data, "command": launch.command})
        });
        let chains = gateways.iter().map(|(name, url)| {
            (name.to_string(), json!({"gateway": url, "key": founding::key_file(site, name)}))
        });
        let (explorer, registrar) = (format!("{}/", api(0)), founding::registrar_file(site));
        let notice = json!({
            "genesis": site.genesis(),
            "explorer": explorer,
            "registrar": registrar.exists().then_some(&registrar),
            "validators": validators.collect::<Vec<_>>(),
            "chains": chains.collect::<serde_json::Map<_, _>>(),
        });
        files::replace(&self.notice(), format!("{notice:#}\n").as_bytes(), files::PUBLIC)?;
        say(format!("{} validators are finalizing. Ctrl-C stops them.", fleet.launches.len()));
        say(format!("  explorer   {explorer}\n  details    {}", self.notice().display()));
        if registrar.exists() {
            say(format!("  registrar  {}", registrar.display()));
        }
        for (name, url) in gateways {
            say(format!("  gateway    {url}/v1/chains/{name}/blocks"));
        }
        Ok(())
    }

    fn withdraw(&self) {
        // It is absent unless a devnet was up.
        let _ = fs::remove_file(self.notice());
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.withdraw();
    }
}

/// Unlike `println!`, it does not bring the network down when nobody reads any more.
pub fn say(line: String) {
    use std::io::Write;
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// Founds or resumes a devnet, and runs it until SIGINT or SIGTERM.
pub async fn run(options: Options) -> Result<()> {
    let stop = lattice_node::stop_signal()?;
    machine::raise_file_limit();
    let folder = Folder::open(&options)?;
    let site = folder.site.clone();
    let founding = blocking(move || Founding::open(&site, &options)).await?;
    let program = [std::env::current_exe()?.display().to_string(), "validator".into()];
    let validators = founding.validator_set.thresholds().indices();
    let fleet = Fleet::start(validators.map(|v| (v, folder.site.launch(v, &program))).collect())?;
    let result = tokio::select! {
        result = serve(&folder, &founding, &fleet) => result,
        () = stop => Ok(()),
    };
    fleet.stop(GRACE);
    result
}

async fn serve(folder: &Folder, founding: &Founding, fleet: &Fleet) -> Result<()> {
    let (site, validator_set) = (&folder.site, &founding.validator_set);
    let mut tasks = JoinSet::new();
    let mut gateways = BTreeMap::new();
    for (chain, port) in founding.gateways() {
        let listener = TcpListener::bind(("127.0.0.1", port)).await?;
        gateways.insert(chain.clone(), format!("http://{}", listener.local_addr()?));
        let config = lattice_gateway::Config {
            validator_set: validator_set.clone(),
            producer: keyfile::read(&founding::key_file(site, &chain), None)?,
            data: site.root.join(format!("chains/{chain}/gateway")),
            chain,
            token: None,
            force_block: None,
            archive: None,
            senders: lattice_gateway::Senders::All,
        };
        tasks.spawn(async {
            lattice_gateway::serve(config, listener).await.context("a gateway failed")
        });
    }
    let probe = Probe::new(validator_set.clone());
    await_finalizing(validator_set, &probe, fleet).await?;
    folder.announce(site, validator_set, fleet, &gateways)?;
    let toys = founding.toys(site)?;
    let names: Vec<_> = toys.iter().map(|toy| toy.name.clone()).collect();
    for (nth, toy) in toys.into_iter().enumerate() {
        tasks.spawn(traffic::produce(validator_set.clone(), toy, nth as f64 / names.len() as f64));
    }
    tokio::select! {
        Some(ended) = tasks.join_next() => ended?,
        () = narrate(validator_set, &probe, fleet, &names) => Ok(()),
    }
}

/// Waits until every validator is ready, and the relay chain has grown since.
async fn await_finalizing(
    validator_set: &Arc<ValidatorSet>,
    probe: &Probe,
    fleet: &Fleet,
) -> Result<()> {
    let began = Instant::now();
    let pause = async || {
        if let Some((_, last_words)) = fleet.reap().pop() {
            bail!("the devnet did not start: {last_words}");
        }
        ensure!(began.elapsed() < START_UP, "the devnet did not start; see validators/*/log");
        sleep(POLL / 2).await;
        Ok(())
    };
    for validator in validator_set.thresholds().indices() {
        while !probe.is_ready(validator).await {
            pause().await?;
        }
    }
    let height = async || probe.status(0).await.map_or(0, |status| status.height);
    let before = height().await;
    while height().await <= before {
        pause().await?;
    }
    Ok(())
}

/// Tells of validators that end, and of final blocks other than the toys', which speak for
/// themselves.
async fn narrate(validator_set: &ValidatorSet, probe: &Probe, fleet: &Fleet, toys: &[ChainName]) {
    let mut told = BTreeMap::new();
    for source in validator_set.thresholds().indices().cycle() {
        let asked = tokio::time::timeout(2 * POLL, probe.chains(source)).await;
        for chain in asked.into_iter().flatten().flatten().filter(|c| !toys.contains(&c.name)) {
            let tip = chain.finalized;
            let last = told.entry(chain.name.clone()).or_insert(tip.number);
            if tip.number > *last {
                *last = tip.number;
                say(format!("final  {:<12} #{:<5} {}", chain.name, tip.number, tip.id));
            }
        }
        fleet.reap().into_iter().for_each(|(_, last_words)| say(last_words));
        sleep(POLL).await;
    }
}
