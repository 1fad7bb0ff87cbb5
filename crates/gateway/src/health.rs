//! What the gateway says of itself: whether it can take a post, and what its queue waits for.

use super::{Gateway, State};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, NodeStatus, QueueStatus, Stage, rate_in_words},
};
use lattice_producer::disk_fails;
use std::{convert::Infallible, time::Duration};

/// Most starts and hiccups are over sooner, and are not logged.
const LOG_PAUSE: Duration = Duration::from_secs(10);

impl Gateway {
    /// Why no new block can be taken now, whatever the chain's terms are.
    pub(super) fn is_synced(&self, state: &State) -> Result<(), Problem> {
        Code::NotSynced.for_each_of(self.hindrances(state))
    }

    fn hindrances(&self, state: &State) -> impl Iterator<Item = Problem> {
        let disk = (state.disk_faults > 0 || state.unwritten.is_some()).then(disk_fails);
        let inherited = self.inheritance.readiness().err();
        disk.into_iter().chain(state.core.hindrances(self.now_ms())).chain(inherited)
    }

    /// Why every post would be refused now, if it would. A full queue does not count: a post's 429
    /// tells when it will have room.
    pub(super) fn can_post(&self, state: &State) -> Result<(), Problem> {
        let contradiction = self.client.unless_contradicted().err().map(Problem::from);
        let workers = lattice_client::workers::fault()
            .map(|why| Code::Unavailable.because(format!("the gateway can run no rules: {why}")));
        let gravest = contradiction.into_iter().chain(workers);
        Code::NotSynced.for_each_of(gravest.chain(self.hindrances(state)).chain(self.bar(state)))
    }

    fn bar(&self, state: &State) -> Option<Problem> {
        state.core.bar().filter(|_| self.following.is_none())
    }

    pub(super) async fn log_bars(&self) -> Infallible {
        let mut last = None;
        loop {
            self.until(Duration::MAX, |state| self.bar(state) != last).await;
            last = self.bar(&self.state.borrow());
            match &last {
                Some(why) => tracing::warn!("posts are refused: {why}"),
                None => tracing::info!("the chain's terms allow posts again"),
            }
        }
    }

    /// Not everybody asks `/readyz`, and a gateway that finds no validator has nothing else to log.
    pub(super) async fn log_outages(&self) -> Infallible {
        loop {
            tokio::time::sleep(LOG_PAUSE).await;
            let Err(why) = self.is_synced(&self.state.borrow()) else { continue };
            tracing::warn!("not ready: {why}");
            if self.until(5 * LOG_PAUSE, |state| self.is_synced(state).is_ok()).await {
                tracing::info!("ready again");
            }
        }
    }

    /// Validators leave out a wait that one chain can cause, but that chain's team must see it.
    pub(super) async fn node_status(&self) -> NodeStatus {
        let network = self.questions.status().await;
        let state = self.state.borrow();
        let (blocks, longest_s) = state.waiting();
        let (blocks, waiting_s) =
            (blocks + self.inheritance.queued().len(), network.waiting_s.max(longest_s));
        let queue =
            |&ChainInfo { interval_ms, burst, .. }| QueueStatus { blocks, interval_ms, burst };
        let (queue, synced) = (state.terms().ok().map(queue), self.is_synced(&state).is_ok());
        NodeStatus { synced, waiting_s, lag_s: network.lag_s.max(waiting_s), queue, ..network }
    }

    /// Only the gateway knows how many of its blocks must be included before this one.
    pub(super) fn with_place_in_queue(&self, mut status: BlockStatus) -> BlockStatus {
        let state = self.state.borrow();
        let ahead = state.ahead_of(status.number);
        if let Ok(terms) = state.terms()
            && let Some(next) = status.waiting_for.as_mut()
            && status.stage < Stage::Included
            && !status.at_least
        {
            if ahead > 0 {
                *next = format!("the {ahead} before it in the queue");
            }
            // Validators say so if the rate is all that holds it, but few of them may know the block.
            let rate = rate_in_words(terms.interval_ms, terms.burst);
            if *next != rate {
                *next = format!("{next}, within {rate}");
            }
            if let Some(short) = state.core.shortage(terms) {
                *next = format!("{next}; {short}");
            }
        }
        let obstacle =
            state.core.hitch(&status.header).or_else(|| self.obstacle_to(&state, status.number));
        if let Some(why) = obstacle.filter(|_| !status.stage.is_end()) {
            status.waiting_for = Some(why);
        }
        status
    }
}
