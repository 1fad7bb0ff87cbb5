//! A validator with something wrong inside its process: it lies, is cut off, is slow, or sits
//! behind a slow link.
//!
//! This is the honest validator with its seams wrapped. It is told its whole schedule in advance,
//! and learns from one more file when the scenario's clock started, so a restart changes nothing.

mod cut;
mod flood;
mod gateway;
mod slow;
mod strategy;

pub use flood::flood;
pub(crate) use flood::{Flood, HELD_OPEN};
pub(crate) use gateway::LinkedGateway;
pub use gateway::gateway;

use crate::{
    link::{Link, Place},
    plan::{Attacker, NEVER, Plan, Strike},
    play::unix_ms,
    scenario::{Action, Links},
};
use anyhow::{Context, Result};
use commonware_runtime::Supervisor;
use lattice_adversary::{Liar, Plot, reflect::Lies};
use lattice_files as files;
use lattice_net::{
    Network,
    sockets::{self, Transport},
};
use lattice_node::{Config, Parts, Seams};
use lattice_protocol::ValidatorIndex;
use lattice_validator::{Handle, Validation};
use serde::{Deserialize, Serialize};
use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

const CLOCK_FILE: &str = "clock";

/// What one rogue is to do.
#[derive(Serialize, Deserialize)]
pub(crate) struct Orders {
    attack: Option<Attacker>,
    allies: Vec<ValidatorIndex>,
    /// No scenario has these. `testing/promises` gives them to every validator, the honest too.
    lies: Option<Lies>,
    strikes: Vec<Strike>,
    links: Option<Links>,
    place: Option<Place>,
    clock: PathBuf,
}

impl Orders {
    /// `None` for a validator that needs no seam.
    pub fn for_validator(
        plan: &Plan,
        validator: ValidatorIndex,
        place: Option<Place>,
        root: &Path,
    ) -> Option<Self> {
        let attack = plan.attackers.get(&validator).cloned();
        let inside = plan.strikes_on(validator).filter(|strike| !strike.action.stops());
        let strikes: Vec<_> = inside.cloned().collect();
        let (allies, clock) = (plan.attackers.keys().copied().collect(), root.join(CLOCK_FILE));
        let needs_seam = attack.is_some() || !strikes.is_empty() || plan.links.is_some();
        needs_seam.then_some(Self {
            attack,
            allies,
            lies: None,
            strikes,
            links: plan.links,
            place,
            clock,
        })
    }

    pub fn start_clock(root: &Path, started_ms: u64) -> io::Result<()> {
        files::replace(&root.join(CLOCK_FILE), started_ms.to_string().as_bytes(), files::PUBLIC)
    }
}

struct Schedule {
    orders: Orders,
    started_ms: OnceLock<u64>,
}

impl Schedule {
    fn read_clock(&self) -> Option<u64> {
        let started_ms = fs::read_to_string(&self.orders.clock).ok()?.trim().parse().ok()?;
        Some(*self.started_ms.get_or_init(|| started_ms))
    }

    fn holds(&self, action: Action) -> bool {
        self.orders.strikes.iter().any(|strike| strike.action == action)
    }

    fn in_force(&self, action: Action) -> impl Iterator<Item = &Strike> {
        let now_ms = self.started_ms.get().and_then(|&started| unix_ms().checked_sub(started));
        let strikes = self.orders.strikes.iter().filter(move |strike| strike.action == action);
        strikes.filter(move |strike| now_ms.is_some_and(|now_ms| strike.during.contains(&now_ms)))
    }
}

struct Rogue {
    schedule: Arc<Schedule>,
    liar: Option<Liar>,
    validator: Arc<OnceLock<Handle>>,
}

/// Runs a validator under the orders that a drill wrote for it.
pub fn run(config: Config, orders: &Path) -> Result<()> {
    let text = fs::read(orders).with_context(|| format!("cannot read {}", orders.display()))?;
    let orders = serde_json::from_slice(&text).context("the orders are malformed")?;
    let schedule = Arc::new(Schedule { orders, started_ms: OnceLock::new() });
    schedule.read_clock();
    lattice_node::run(config, Box::new(Rogue { schedule, liar: None, validator: Arc::default() }))
}

impl Seams for Rogue {
    fn transport(&mut self) -> Transport {
        let Orders { links, place, .. } = &self.schedule.orders;
        match links.map(|links| Link::new(links, place.clone())) {
            Some(link) => Arc::new(move |stream| Box::new(link.attach(stream))),
            None => sockets::direct(),
        }
    }

    fn network(&mut self, parts: &Parts, mut network: Network) -> Network {
        let Orders { attack, allies, lies, .. } = &self.schedule.orders;
        if let Some(lies) = lies {
            network = strategy::wrap(network, lies, allies, parts, self.validator.clone());
        }
        if let Some(Attacker { behaviours, .. }) = attack.clone() {
            let (allies, accusers) = (allies.clone(), allies.clone());
            let plot = Plot { behaviours, allies, accusers, from_ms: NEVER };
            let liar = Liar::new(plot, parts.validator_set.clone(), parts.keys.clone(), parts.me);
            network = liar.network(parts.context.child("liar"), network);
            self.liar = Some(liar);
        }
        if self.schedule.holds(Action::Isolate) {
            network = cut::wrap(network, self.schedule.clone(), parts.me);
        }
        tokio::spawn(await_clock(self.schedule.clone(), self.liar.clone()));
        network
    }

    fn validation(&mut self, validation: Arc<dyn Validation>) -> Arc<dyn Validation> {
        match &self.liar {
            Some(liar) => liar.validation(validation),
            None if self.schedule.holds(Action::Slow) => {
                slow::wrap(validation, self.schedule.clone())
            }
            None => validation,
        }
    }

    fn started(&mut self, validator: Handle) {
        if self.schedule.orders.lies.is_some() {
            self.validator.get_or_init(|| validator.clone());
        }
        if let Some(liar) = &self.liar {
            liar.started(validator);
        }
    }
}

async fn await_clock(schedule: Arc<Schedule>, liar: Option<Liar>) {
    let started_ms = loop {
        match schedule.read_clock() {
            Some(started_ms) => break started_ms,
            None => tokio::time::sleep(Duration::from_millis(250)).await,
        }
    };
    if let Some((liar, attack)) = liar.zip(schedule.orders.attack.as_ref()) {
        liar.set_from_ms(started_ms + attack.from_ms);
    }
}
