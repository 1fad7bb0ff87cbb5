//! What is done to one epoch's validators while a scenario plays, and what is seen of them.

use super::{
    Network, Stage, TICK, blocking, changes, counters, faults, inspect::Inspector, measure,
    testimony,
};
use crate::{
    machine::Meter,
    record::{Cost, Load, RelayFacts, Testimony, View},
};
use lattice_protocol::ValidatorIndex;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

/// The part of a [`HostRecord`](crate::HostRecord) that is about validators. It names operators.
#[derive(Default)]
pub struct Seen {
    pub log: RelayFacts,
    pub views: Vec<View>,
    pub checks: Vec<u16>,
    pub costs: Vec<Cost>,
    pub counters: BTreeMap<String, u64>,
    pub load: Vec<Load>,
    pub testimony: Testimony,
}

pub async fn meter(net: &Arc<Network>) -> Meter {
    let (size, honest, net) =
        (net.plan.thresholds.size(), Vec::from_iter(net.honest()), net.clone());
    blocking(move || Meter::new(&net.fleet, &net.gateways.fleet, &honest, size)).await
}

/// `ended` gets the time at which the scenario is over. The faults go on in `jobs`, through the audit.
pub async fn oversee(
    stage: Arc<Stage>,
    meter: Meter,
    mut ended: watch::Receiver<Option<u64>>,
    mut jobs: JoinSet<()>,
) -> (Seen, JoinSet<()>) {
    for validator in stage.net.honest() {
        jobs.spawn(faults::afflict(stage.clone(), validator));
    }
    let (mut inspector, began_s) = (Inspector::new(&stage.net), stage.clock.now_ms() / 1000);
    let end = async { ended.wait_for(Option::is_some).await.map_or(None, |ended| *ended) };
    let play = async { tokio::join!(measure(&stage, meter), counters::count(&stage), end) };
    let rest = async {
        tokio::select! {
            () = inspector.patrol(&stage.net) => {}
            () = changes::served_its_time(&stage) => {}
        }
        // Afterwards nobody can give the ledger those blocks.
        cover(&stage.net, highest(inspector.views())).await;
        changes::retire(&stage).await;
        std::future::pending::<Infallible>().await
    };
    let ((mut costs, mut load), counted, ended_ms) = tokio::select! {
        played = play => played,
        never = rest => match never {},
    };
    load.iter_mut().take(began_s as usize).for_each(|second| *second = Load::default());
    let counters = counters::sum(counted, &mut costs);
    let (views, checks) = inspector.close(&stage, ended_ms.unwrap_or_default()).await;
    let net = stage.net.clone();
    cover(&net, highest(&views)).await;
    let log = net.ledger.lock().facts(|chain| net.runs_chain(chain));
    if !net.has_retired.load(Relaxed) {
        jobs.spawn(async move {
            changes::served_its_time(&stage).await;
            changes::retire(&stage).await;
        });
    }
    let testimony = blocking(move || testimony(&net)).await;
    (Seen { log, views, checks, costs, counters, load, testimony }, jobs)
}

/// The highest relay block that any validator showed.
fn highest<'a>(views: impl IntoIterator<Item = &'a View>) -> Option<u64> {
    views.into_iter().flat_map(|view| &view.headers).map(|header| header.0).max()
}

/// Waits until the ledger has reached that height.
async fn cover(net: &Network, highest: Option<u64>) {
    let caught_up = async {
        while Some(net.ledger.lock().state().height()) < highest {
            sleep(TICK).await;
        }
    };
    // If it never does, the audit finds headers that are not the relay chain's.
    let _ = timeout(Duration::from_secs(60), caught_up).await;
}

impl Seen {
    /// Adds the epoch of `net`, whose heights and serials are counted on from those so far.
    pub fn append(&mut self, mut later: Self, net: &Network) {
        let name = |index: &mut ValidatorIndex| *index = net.operators[usize::from(*index)];
        let (heights, serials) = (self.log.digests.len() as u64, self.checks.len() as u64);
        for view in &mut later.views {
            view.disabled.iter_mut().chain([&mut view.validator]).for_each(name);
            let own = view.headers.iter_mut().map(|header| &mut header.0);
            own.chain(&mut view.owed_height).for_each(|height| *height += heights);
        }
        for block in &mut later.log.blocks {
            block.backers.iter_mut().chain(&mut block.approvers).for_each(name);
            block.serial += serials;
        }
        later.log.disabled.iter_mut().for_each(name);
        later.log.losers =
            later.log.losers.iter().map(|&one| net.operators[usize::from(one)]).collect();
        later.costs.iter_mut().for_each(|cost| name(&mut cost.validator));
        later.testimony.contradictions.iter_mut().for_each(|(validator, _)| name(validator));

        self.log.append(later.log, &net.operators);
        self.views.extend(later.views);
        self.checks.extend(later.checks);
        self.costs.extend(later.costs);
        later
            .counters
            .into_iter()
            .for_each(|(series, count)| *self.counters.entry(series).or_default() += count);
        self.load.resize(later.load.len().max(self.load.len()), Load::default());
        for (sum, second) in self.load.iter_mut().zip(later.load) {
            sum.running += second.running;
            sum.cores += second.cores;
            sum.rss_mb += second.rss_mb;
            sum.mbit_s_out += second.mbit_s_out;
            sum.drill_cores = sum.drill_cores.max(second.drill_cores);
        }
        self.testimony.statements += later.testimony.statements;
        self.testimony.short_tapes += later.testimony.short_tapes;
        self.testimony.contradictions.extend(later.testimony.contradictions);
    }
}

impl RelayFacts {
    /// R16: each chain goes on where it was left, after all its blocks there, and no punishment is lost.
    fn append(&mut self, later: Self, operators: &[ValidatorIndex]) {
        for (chain, tip) in &later.arrived {
            let earlier = || self.blocks.iter().filter(|block| block.header.chain == *chain);
            let mut finals =
                earlier().filter(|it| it.ended_as(lattice_protocol::RulingKind::Final));
            let left = finals.next_back().map(|block| block.header.tip());
            if left.map_or(tip.number > 0, |left| left != *tip)
                || earlier().any(|it| it.end.is_none())
            {
                self.defects.push(format!("{chain} arrived at {tip:?}, and was left at {left:?}"));
            }
        }
        let escaped = |one: &&_| operators.contains(one) && !later.disabled.contains(one);
        let escaped = self.disabled.iter().filter(escaped).filter(|_| later.handovers > 0);
        self.defects.extend(escaped.map(|one| format!("validator {one} escaped its punishment")));
        self.disabled.retain(|one| !later.disabled.contains(one));
        self.disabled.extend(later.disabled);
        for (kind, amount) in later.entries {
            let sum = self.entries.entry(kind).or_default();
            (sum.count, sum.bytes) = (sum.count + amount.count, sum.bytes + amount.bytes);
        }
        // Gaps and sizes are those of the relay chain that takes the blocks.
        let arrival_ms = later.blocks.first().map_or(u64::MAX, |block| block.included_ms);
        let from_ms = if self.digests.is_empty() { 0 } else { arrival_ms };
        self.sizes.retain(|&(time_ms, _)| time_ms < from_ms);
        self.sizes.extend(later.sizes.into_iter().filter(|&(time_ms, _)| time_ms >= from_ms));
        self.digests.extend(later.digests);
        self.blocks.extend(later.blocks);
        self.losers.extend(later.losers);
        self.defects.extend(later.defects);
        self.handovers += later.handovers;
        self.shortages.extend(later.shortages);
    }
}
