//! An honest producer's blocks that are under way, and how they cross into the next epoch.

use super::Producer;
use crate::{Truth, cpu, machine::Site};
use commonware_runtime::{Clock, Handle, Spawner, Supervisor};
use lattice_client::machine::{Backlog, State};
use lattice_protocol::Tip;
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;

/// What the library needs to cross: it hears `moved`, has a third and one name the successor, fetches
/// the genesis, has the tip proven, and finds the backers. Each new server costs a round trip more.
const CROSSING_ROUND_TRIPS: u32 = 10;
const POLL: Duration = Duration::from_millis(100);

pub(super) struct Line {
    pub newest: Tip,
    deliveries: Vec<(Arc<Truth>, Handle<()>)>,
    /// How far the newest has come.
    parent: watch::Receiver<(State, Backlog)>,
    warming: Option<Handle<()>>,
}

impl Line {
    pub fn after(newest: Tip, producer: &Producer) -> Self {
        let warming = producer.is_worth_warming().then(|| {
            let warm = producer.clone().keep_warm();
            producer.site.context.child("warm").spawn(|_| warm)
        });
        let parent = watch::channel((State::Included, Backlog::default())).1;
        Self { newest, deliveries: Vec::new(), parent, warming }
    }

    pub async fn deliver(&mut self, producer: &Producer, truth: Arc<Truth>) {
        let Site { context, setup, .. } = &*producer.site;
        self.newest = truth.header.body.tip();
        if setup.hardware.is_some() {
            context.sleep(cpu::coding(cpu::ENCODE_NS, truth.bundle.len())).await;
        }
        let (own, for_child) = watch::channel((State::HandingIn, Backlog::default()));
        let parent = std::mem::replace(&mut self.parent, for_child);
        let delivery = producer.clone().deliver(truth.clone(), parent, own);
        self.deliveries.push((truth, context.child("deliver").spawn(|_| delivery)));
    }

    /// Goes on with the twins of the blocks that the chain has arrived without.
    pub async fn cross(self, old: &Producer, new: &Producer) -> Self {
        self.warming.iter().chain(self.deliveries.iter().map(|it| &it.1)).for_each(Handle::abort);
        let state = new.site.checker.state();
        let arrived = state.chain(&new.chain.name).expect("it has arrived").finalized;
        let mut line = Self::after(arrived, new);
        for (truth, _) in self.deliveries {
            if truth.header.body.number > arrived.number {
                let twin = new.twin_of(&truth, line.newest);
                old.site.checker.pass_on(truth.id(), &new.site.checker, twin.id());
                line.deliver(new, twin).await;
            }
        }
        line
    }
}

impl Producer {
    /// The same producer, for the epoch of `world`.
    pub fn at(&self, world: &crate::World) -> Self {
        self.on(world.site().clone())
    }

    fn on(&self, site: Arc<Site>) -> Self {
        let (liars, memory, warm) = (site.setup.liars.clone(), Arc::default(), Arc::default());
        Self { site, liars, memory, warm, ..self.clone() }
    }

    /// The same producer in the next epoch, once its chain is there.
    pub(super) async fn arrival(self) -> Self {
        let next = self.site.next.subscribe().wait_for(Option::is_some).await.map(|it| it.clone());
        let next = next.ok().flatten().expect("the site has the sender");
        while next.checker.state().chain(&self.chain.name).is_none() {
            next.context.sleep(POLL).await;
        }
        let relay_block = Duration::from_millis(next.setup.block_time_ms.into());
        next.context.sleep(relay_block + next.round_trip() * CROSSING_ROUND_TRIPS).await;
        self.on(next)
    }

    /// Signs a block of an earlier epoch again, and tells the checker.
    pub fn twin_of(&self, old: &Truth, parent: Tip) -> Arc<Truth> {
        let Truth { header, bundle, flaw, cost, .. } = old;
        let twin = lattice_client::twin(&self.site.validator_set, &header.body, parent, bundle);
        let (header, chunks) = (self.sign(twin), self.code().encode(bundle));
        let twin = Truth { header, bundle: bundle.clone(), chunks, flaw: *flaw, cost: *cost };
        let twin = Arc::new(twin);
        self.site.checker.made(twin.clone());
        twin
    }
}
