//! Following a chain into the next epoch.

use super::Producer;
use crate::{Truth, machine::Site};
use commonware_runtime::Clock;
use lattice_protocol::Tip;
use lattice_relay::State;
use std::{sync::Arc, time::Duration};

/// What the library needs to cross: it hears `moved`, has a third and one name the successor, fetches
/// the genesis, has the tip proven, and finds the backers. Each new server costs a round trip more.
const CROSSING_ROUND_TRIPS: u32 = 10;
const POLL: Duration = Duration::from_millis(100);

impl Producer {
    /// The same producer, for the epoch of `world`.
    pub fn at(&self, world: &crate::World) -> Self {
        self.on(world.site().clone())
    }

    fn on(&self, site: Arc<Site>) -> Self {
        Self { liars: site.setup.liars.clone(), site, warm: Arc::default(), ..self.clone() }
    }

    /// The same producer in the next epoch, if its chain is there.
    pub(crate) fn successor(&self) -> Option<Self> {
        let next = self.site.next.borrow().clone()?;
        let has_chain = |state: &State| state.chain(&self.chain.name).is_some();
        let is_there = next.recent_state().is_some_and(|it| has_chain(&it))
            || has_chain(&next.checker.state());
        is_there.then(|| self.on(next))
    }

    /// How long it takes to find this epoch.
    pub(crate) fn crossing_time(&self) -> Duration {
        let relay_block = Duration::from_millis(self.site.setup.block_time_ms.into());
        relay_block + self.site.round_trip() * CROSSING_ROUND_TRIPS
    }

    /// The same producer in the next epoch, once it has found its chain there.
    pub(super) async fn arrival(self) -> Self {
        _ = self.site.next.subscribe().wait_for(Option::is_some).await;
        loop {
            if let Some(next) = self.successor() {
                self.site.context.sleep(next.crossing_time()).await;
                return next;
            }
            self.site.context.sleep(POLL).await;
        }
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
