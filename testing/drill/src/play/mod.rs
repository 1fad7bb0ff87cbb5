//! Plays one host's share of a scenario on real processes, and records what happened.

mod clock;
mod counters;
mod faults;
mod follow;
mod gateways;
mod genesis;
mod hosts;
mod inspect;
mod network;
mod rebuild;
mod strangers;

pub(crate) use clock::{Clock, unix_ms};
pub use hosts::Hosts;
pub(crate) use lattice_client::blocking;
pub(crate) use network::Network;

use crate::{
    machine::{Meter, is_near_file_limit},
    plan::Plan,
    producer,
    record::{Cost, HostRecord, Load, RelayFacts, Sent, Settings, Testimony, View},
    rogue::Orders,
    scenario::Scenario,
};
use anyhow::{Context, Result, ensure};
use hosts::Layout;
use inspect::Inspector;
use lattice_devnet::machine::{self, Site, Tuning};
use lattice_protocol::BlockId;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout, timeout_at},
};

/// How long after the last block falls due the drill waits for blocks and disputes to end.
const DRAIN_MS: u64 = 90_000;

/// Between the network's being ready and the start, producers find their backers.
const LEAD_MS: u64 = 1500;

/// A host that starts this much after the others has made its first blocks wait by itself.
const LATE_MS: u64 = 1000;

const TICK: Duration = Duration::from_millis(100);

/// A running network with a scenario to play. Dropping it kills this host's validators.
pub struct Run {
    scenario: Scenario,
    settings: Settings,
    pub(crate) net: Arc<Network>,
    committed_ms: u64,
    jobs: JoinSet<()>,
    busy: AbortHandle,
}

/// What the tasks of a scenario share.
pub(crate) struct Stage {
    pub net: Arc<Network>,
    pub clock: Clock,
    pub rounds_per_ms: u32,
    pub sent: Mutex<BTreeMap<BlockId, Sent>>,
    /// The rules that this host's owners have upgraded to, or tried to.
    pub upgrades: Mutex<Vec<lattice_protocol::Rules>>,
}

impl Run {
    /// Founds the network in the empty folder `dir`, and returns once it is finalizing.
    pub async fn start(
        scenario: Scenario,
        dir: &Path,
        hosts: Option<Hosts>,
        tuning: Tuning,
    ) -> Result<Self> {
        let began = Instant::now();
        let (plan, site) = (Plan::new(&scenario), Site::new(dir)?);
        let layout = Layout::new(hosts, scenario.validators)?;
        check_playable(&scenario, &layout).context("this drill cannot play its scenario")?;
        let mut jobs = JoinSet::new();
        let busy = jobs.spawn(layout.show_busy().await?);
        let tuning = genesis::tuning(&scenario, tuning)?;
        let fitted = tuning.fit(scenario.validators.div_ceil(layout.count()), layout.count());
        let settings = Settings::new(fitted, layout.count(), producer::calibrate(), &scenario);
        let net = Arc::new(blocking(move || Network::found(plan, layout, site, &fitted)).await?);
        tracing::info!("started {} validators in {}", net.fleet.launches.len(), dir.display());
        jobs.spawn(follow::follow(net.clone()));
        let mut run = Self { scenario, settings, net, committed_ms: 0, jobs, busy };
        run.committed_ms = follow::ready(&run.net).await?;
        run.net.gateways.ready().await?;
        run.settings.machines = run.net.validator_set.params().machines;
        run.settings.start_up_s = began.elapsed().as_millis() as f64 / 1000.0;
        tracing::info!("the network is finalizing after {:.1} s", run.settings.start_up_s);
        Ok(run)
    }

    pub async fn play(&mut self) -> Result<HostRecord> {
        let net = self.net.clone();
        let (size, honest) = (net.plan.thresholds.size(), net.honest().collect::<Vec<_>>());
        let meter =
            blocking(move || Meter::new(&net.fleet, &net.gateways.fleet, &honest, size)).await;
        let stage = Arc::new(Stage {
            net: self.net.clone(),
            clock: self.start_clock()?,
            rounds_per_ms: self.settings.rounds_per_ms,
            sent: Mutex::default(),
            upgrades: Mutex::default(),
        });
        for validator in stage.net.honest() {
            self.jobs.spawn(faults::afflict(stage.clone(), validator));
        }
        let strangers = async {
            if let Some(strangers) = self.scenario.strangers {
                strangers::harass(&stage, strangers).await;
            }
        };
        let mut inspector = Inspector::new(&stage.net);
        let play = async {
            tokio::join!(
                measure(&stage, meter),
                counters::count(&stage),
                produce(&stage),
                strangers
            )
        };
        let ((mut costs, load), counted, ended_ms, ()) = tokio::select! {
            played = play => played,
            () = inspector.patrol(&stage.net) => unreachable!("a patrol has no end"),
        };
        let counters = counters::sum(counted, &mut costs);

        tracing::info!("auditing");
        let (views, checks) = inspector.close(&stage, ended_ms).await;
        let log = self.log_covering(&views).await;
        let sent = worth_recording(&stage, &log);
        let rebuilds = rebuild::rebuild_all(&stage, &sent, &log).await?;
        let net = self.net.clone();
        let testimony = blocking(move || testimony(&net)).await;
        self.net.reap();
        Ok(HostRecord {
            scenario: self.scenario.clone(),
            genesis: self.net.validator_set.hash(),
            place: self.net.layout.hosts.place,
            settings: self.settings.clone(),
            started_ms: stage.clock.started_ms,
            ended_ms,
            sent,
            log,
            views,
            rebuilds,
            testimony,
            checks,
            costs,
            counters,
            rationed_requests: crate::link::rationed_requests(),
            load,
            mishaps: self.net.mishaps.lock().clone(),
            shortfall: self.net.shortfall.lock().clone(),
        })
    }

    /// Keeps this host's validators up until no other host needs them.
    pub async fn leave(self) {
        self.busy.abort();
        sleep(TICK).await;
        self.net.layout.wait_for_the_others().await;
    }

    fn start_clock(&self) -> Result<Clock> {
        let head_starts = self.scenario.chains.iter().map(producer::head_start_ms);
        let lead_ms = LEAD_MS + head_starts.max().unwrap_or(0);
        let alone_ms = || (unix_ms() + lead_ms).max(self.net.layout.hosts.start_at_ms);
        let started_ms =
            self.net.layout.shared_start_ms(self.committed_ms).unwrap_or_else(alone_ms);
        if let late_ms @ LATE_MS.. = unix_ms().saturating_sub(started_ms) {
            let place = self.net.layout.hosts.place;
            self.net.handicap(format!("host {place} was {late_ms} ms late for the start"));
        }
        Orders::start_clock(&self.net.site.root, started_ms)?;
        Ok(Clock::starting_at(started_ms))
    }

    /// The relay chain, up to the highest relay block that any validator showed.
    async fn log_covering(&self, views: &[View]) -> RelayFacts {
        let highest = views.iter().flat_map(|view| &view.headers).map(|header| header.0).max();
        let caught_up = async {
            while Some(self.net.ledger.lock().state().height()) < highest {
                sleep(TICK).await;
            }
        };
        // If it never does, the audit finds headers that are not the relay chain's.
        let _ = timeout(Duration::from_secs(60), caught_up).await;
        self.net.ledger.lock().facts(|chain| self.net.runs_chain(chain))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.net.gateways.fleet.stop(Duration::ZERO);
        self.net.fleet.stop(Duration::ZERO);
    }
}

fn check_playable(scenario: &Scenario, layout: &Layout) -> Result<()> {
    scenario.check_features(&[])?;
    let file_limit = machine::raise_file_limit();
    let links = scenario.network.unwrap_or_default();
    ensure!(
        !links.slow_start || links.regions || links.round_trip_ms > Some(0.0),
        "slow start needs round_trip_ms or regions under [network]; real links have TCP's own"
    );
    let validators_here = scenario.validators.div_ceil(layout.count());
    let check = |&them| strangers::check_room(them, validators_here, file_limit);
    scenario.strangers.iter().try_for_each(check)
}

/// Runs this host's producers, and then waits for all to end. Returns when that was.
async fn produce(stage: &Arc<Stage>) -> u64 {
    let (net, clock) = (&stage.net, stage.clock);
    let ours = (0..net.toys.len()).filter(|&chain| net.layout.runs(chain));
    let producers: JoinSet<_> = ours.map(|chain| producer::run(stage.clone(), chain)).collect();
    let settled = async {
        producers.join_all().await;
        clock.until(net.plan.duration_ms).await;
        // What a malicious producer handed in last may still be on its way to the relay chain.
        let (mut calm_since_ms, calm_ms) =
            (clock.now_ms(), 1000 + 3 * net.validator_set.params().block_time_ms);
        while clock.now_ms() < calm_since_ms + u64::from(calm_ms) {
            if net.ledger.lock().state().pending().next().is_some() {
                calm_since_ms = clock.now_ms();
            }
            sleep(TICK).await;
        }
    };
    let _ = timeout_at(clock.instant(net.plan.duration_ms + DRAIN_MS), settled).await;
    clock.now_ms()
}

/// Samples the costs once a second for the scenario's duration, and says how it is going.
async fn measure(stage: &Stage, mut meter: Meter) -> (Vec<Cost>, Vec<Load>) {
    stage.clock.until(0).await;
    meter.start();
    let (mut second, last) = (0, stage.net.plan.duration_ms.div_ceil(1000));
    while second < last {
        stage.clock.until((second + 1) * 1000).await;
        // On a full machine one sample takes many seconds, and making up for them would never end.
        let before = second;
        second = (stage.clock.now_ms() / 1000).clamp(before + 1, last);
        let net = stage.net.clone();
        meter = blocking(move || {
            net.reap();
            if crate::link::is_out_of_files() || is_near_file_limit(machine::raise_file_limit()) {
                net.handicap("the drill ran out of open files for its producers".into());
            }
            meter.sample(&net.fleet, second as usize);
            meter
        })
        .await;
        if second / 10 > before / 10 {
            let finals = stage.sent.lock().values().filter(|sent| sent.final_ms.is_some()).count();
            let state = stage.net.ledger.lock().state().clone();
            let (height, pending) = (state.height(), state.pending().count());
            tracing::info!("{second:>4} s: height {height}, {finals} final, {pending} pending");
        }
    }
    let net = stage.net.clone();
    blocking(move || meter.finish(&net.fleet)).await
}

/// All but the malicious producers' attempts that came to nothing.
fn worth_recording(stage: &Stage, log: &RelayFacts) -> Vec<Sent> {
    let included: BTreeSet<_> = log.blocks.iter().map(|block| block.header.id()).collect();
    let honest: Vec<_> = stage.net.plan.chains.iter().filter(|chain| chain.is_honest()).collect();
    let matters = |sent: &&Sent| {
        sent.saved_ms.or(sent.final_ms).is_some()
            || honest.iter().any(|chain| chain.name == sent.chain)
            || included.contains(&sent.id)
    };
    stage.sent.lock().values().filter(matters).cloned().collect()
}

/// Two votes of one view go to the same collectors, so each host can read its own tapes alone.
fn testimony(net: &Network) -> Testimony {
    let mut witness = net.witness.lock();
    let (taped, mut short_tapes) = (!network::overheard(&net.plan).is_empty(), 0);
    for validator in net.honest().filter(|_| taped) {
        let Ok(tape) = std::fs::read(net.site.file(validator, network::TAPE)) else {
            net.mishap(format!("validator {validator}'s tape cannot be read"));
            continue;
        };
        short_tapes += usize::from(!lattice_node::tape::is_whole(&tape));
        for (sender, lane, message) in lattice_node::tape::read(&tape) {
            witness.overhear(sender, lane, &message);
        }
    }
    Testimony { short_tapes, ..witness.testimony() }
}
