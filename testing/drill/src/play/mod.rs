//! Plays one host's share of a scenario on real processes, and records what happened.

mod changes;
mod clock;
mod counters;
mod epoch;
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
    machine::{Meter, is_near_file_limit, sampler},
    plan::Plan,
    producer,
    record::{Cost, HostRecord, Load, RelayFacts, Sent, Settings, Testimony},
    rogue::Orders,
    scenario::Scenario,
    timeline::{self, Steps, Timeline},
};
use anyhow::{Context, Result, ensure};
use hosts::Layout;
use lattice_devnet::machine::{self, Fitted, Site, Tuning};
use lattice_protocol::BlockId;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::Path,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};
use tokio::{
    sync::watch,
    task::{AbortHandle, JoinHandle, JoinSet},
    time::{sleep, timeout_at},
};

/// How long after the last block falls due the drill waits for blocks and disputes to end.
const DRAIN_MS: u64 = 90_000;

/// Between the network's being ready and the start, producers find their backers.
const LEAD_MS: u64 = 1500;

/// A host that starts this much after the others has made its first blocks wait by itself.
const LATE_MS: u64 = 1000;

/// The machine is watched for this long after the last block fell due.
const LAST_WAITS_MS: u64 = 2000;

const TICK: Duration = Duration::from_millis(100);

/// A running network with a scenario to play. Dropping it kills this host's validators.
pub struct Run {
    scenario: Scenario,
    settings: Settings,
    fitted: Fitted,
    pub(crate) net: Arc<Network>,
    committed_ms: u64,
    _jobs: JoinSet<()>,
    busy: AbortHandle,
}

/// What the tasks of a scenario share. Each epoch has one, and they differ only in `net` and `next`.
#[derive(Clone)]
pub(crate) struct Stage {
    pub net: Arc<Network>,
    pub clock: Clock,
    pub rounds_per_ms: u32,
    pub sent: Arc<Mutex<BTreeMap<BlockId, Sent>>>,
    /// The rules that this host's owners have upgraded to, or tried to.
    pub upgrades: Arc<Mutex<Vec<lattice_protocol::TimedRules>>>,
    pub next: OnceLock<Arc<Stage>>,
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
        let mut run = Self { scenario, settings, fitted, net, committed_ms: 0, _jobs: jobs, busy };
        run.committed_ms = follow::ready(&run.net).await?;
        run.net.gateways.ready().await?;
        run.settings.machines = run.net.validator_set.params().machines;
        run.settings.start_up_s = began.elapsed().as_millis() as f64 / 1000.0;
        tracing::info!("the network is finalizing after {:.1} s", run.settings.start_up_s);
        Ok(run)
    }

    pub async fn play(&mut self) -> Result<HostRecord> {
        let meter = epoch::meter(&self.net).await;
        let stage = Arc::new(Stage {
            net: self.net.clone(),
            clock: self.start_clock()?,
            rounds_per_ms: self.settings.rounds_per_ms,
            sent: Arc::default(),
            upgrades: Arc::default(),
            next: OnceLock::new(),
        });
        let (started_ms, duration_ms) = (stage.clock.started_ms, self.net.plan.duration_ms);
        let watch_machine = move || sampler::watch(started_ms, duration_ms + LAST_WAITS_MS);
        let sampling = self.fitted.logs_steps.then(|| std::thread::spawn(watch_machine));
        let strangers = async {
            if let Some(strangers) = self.scenario.strangers {
                strangers::harass(&stage, strangers).await;
            }
        };
        let (end, ended) = watch::channel(None);
        let mut epochs =
            vec![tokio::spawn(epoch::oversee(stage.clone(), meter, ended.clone(), JoinSet::new()))];
        let ended_ms = tokio::select! {
            (ended_ms, ()) = async { tokio::join!(produce(&stage), strangers) } => ended_ms,
            never = self.change(&stage, &ended, &mut epochs) => match never {},
        };
        end.send_replace(Some(ended_ms));

        tracing::info!("auditing");
        let (mut seen, mut jobs) = (epoch::Seen::default(), Vec::new());
        for (stage, overseer) in stage.onwards().zip(epochs) {
            let (own, own_jobs) = overseer.await?;
            seen.append(own, &stage.net);
            jobs.push(own_jobs);
        }
        let epoch::Seen { log, views, checks, costs, counters, load, testimony } = seen;
        let sent = worth_recording(&stage, &log);
        let own = BTreeSet::from_iter(sent.iter().map(|sent| timeline::subject(&sent.id)));
        let newest = stage.onwards().take(1 + log.handovers).last().unwrap_or(stage.clone());
        let rebuilds = rebuild::rebuild_all(&newest, &sent, &log).await?;
        stage.onwards().for_each(|stage| stage.net.reap());
        let net = self.net.clone();
        let timeline = blocking(move || {
            let machine = sampling?.join().ok()?;
            Some(Timeline { validators: steps(&net, started_ms, &own), ..machine })
        });
        let timeline = timeline.await;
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
            timeline,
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
        self.net.started_ms.get_or_init(|| started_ms);
        Ok(Clock::starting_at(started_ms))
    }

    /// Starts each later epoch in its time, with an overseer.
    async fn change(
        &self,
        first: &Arc<Stage>,
        ended: &watch::Receiver<Option<u64>>,
        epochs: &mut Vec<JoinHandle<(epoch::Seen, JoinSet<()>)>>,
    ) -> Infallible {
        let mut stage = first.clone();
        for turnover in &first.net.plan.turnovers {
            stage = match changes::succeed(first, &stage, turnover, self.fitted).await {
                Ok(next) => next,
                Err(error) => {
                    first.net.unplayed(format!("a change failed: {error:#}"));
                    break;
                }
            };
            let (stage, ended, mut jobs) = (stage.clone(), ended.clone(), JoinSet::new());
            jobs.spawn(follow::follow(stage.net.clone()));
            epochs.push(tokio::spawn(async move {
                let meter = epoch::meter(&stage.net).await;
                epoch::oversee(stage, meter, ended, jobs).await
            }));
        }
        std::future::pending().await
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.net.gateways.fleet.stop(Duration::ZERO);
        self.net.fleet.stop(Duration::ZERO);
    }
}

fn check_playable(scenario: &Scenario, layout: &Layout) -> Result<()> {
    let is_plain =
        layout.count() == 1 && scenario.through.is_none() && scenario.strangers.is_none();
    ensure!(
        is_plain || scenario.changes.is_empty(),
        "[[changes]] are played on one host, without gateways or strangers"
    );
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
            let is_busy = |stage: Arc<Stage>| {
                let state = stage.net.ledger.lock().state().clone();
                let is_behind = follow::is_put_off(&stage.net)
                    && state.time_ms() < clock.started_ms + net.plan.duration_ms;
                is_behind || state.pending().next().is_some() || !state.is_settled()
            };
            if stage.onwards().any(is_busy) || stage.onwards().count() <= net.plan.turnovers.len() {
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
    let (mut second, last) =
        (stage.clock.now_ms() / 1000, stage.net.plan.duration_ms.div_ceil(1000));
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
        if second / 10 > before / 10 && stage.next.get().is_none() {
            let finals = stage.sent.lock().values().filter(|sent| sent.final_ms.is_some()).count();
            let state = stage.net.ledger.lock().state().clone();
            let (height, pending) = (state.height(), state.pending().count());
            match follow::is_put_off(&stage.net) {
                true => tracing::info!("{second:>4} s: {finals} final"),
                false => tracing::info!(
                    "{second:>4} s: height {height}, {finals} final, {pending} pending"
                ),
            }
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

fn steps(net: &Network, started_ms: u64, own: &BTreeSet<timeline::Subject>) -> Vec<Steps> {
    let blocks = net.plan.chains.iter().map(|chain| chain.turns.len()).sum();
    let read = |launch: &machine::Launch| {
        let log = std::fs::read(&launch.log).unwrap_or_default();
        Steps::read(&String::from_utf8_lossy(&log), started_ms, blocks, own)
    };
    net.honest().map(|validator| read(&net.fleet.launches[&validator])).collect()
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
