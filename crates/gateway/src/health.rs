//! What the gateway says of itself: whether it can take a post, and what its queue waits for.

use super::{Gateway, ledger::Ledger};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, NodeStatus, QueueStatus, Stage, rate_in_words},
};
use lattice_protocol::Header;
use std::{convert::Infallible, time::Duration};

/// Most starts and hiccups are over sooner, and are not logged.
const LOG_PAUSE: Duration = Duration::from_secs(10);

impl Gateway {
    /// Why the chain's terms let this gateway sign nothing at all, if they do.
    pub(super) fn may_produce(&self, terms: &ChainInfo) -> Result<(), Problem> {
        let (producer, chain) = (self.key.public(), &self.chain);
        if !terms.producers.contains(&producer) {
            let why = format!("the gateway's key {producer} is not a producer of {chain}");
            return Err(Code::UnknownProducer.because(why));
        }
        if terms.suspended {
            return Err(Code::Suspended.because(format!("the registrar has suspended {chain}")));
        }
        Ok(())
    }

    fn bar(&self, ledger: &Ledger) -> Option<Problem> {
        self.may_produce(ledger.terms.as_ref().ok()?).err()
    }

    /// Why every post would be refused now, if it would. A full queue does not count: a post's 429
    /// tells when it will have room.
    pub(super) fn can_post(&self, ledger: &Ledger) -> Result<(), Problem> {
        if let Some(why) = lattice_client::workers::fault() {
            return Err(Code::Unavailable.because(format!("the gateway can run no rules: {why}")));
        }
        self.client.unless_contradicted()?;
        ledger.readiness().and(self.bar(ledger).map_or(Ok(()), Err))
    }

    pub(super) async fn log_bars(&self) -> Infallible {
        let mut last = None;
        loop {
            self.until(Duration::MAX, |ledger| self.bar(ledger) != last).await;
            last = self.bar(&self.ledger.borrow());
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
            let Err(why) = self.ledger.borrow().readiness() else { continue };
            tracing::warn!("not ready: {why}");
            if self.until(5 * LOG_PAUSE, |ledger| ledger.readiness().is_ok()).await {
                tracing::info!("ready again");
            }
        }
    }

    /// Validators leave out a wait that one chain can cause, but that chain's team must see it.
    pub(super) async fn own_status(&self) -> NodeStatus {
        let network = self.questions.status().await;
        let ledger = self.ledger.borrow();
        let waits = ledger.alive.values().map(|block| block.since.elapsed().as_secs_f64());
        let waiting_s = waits.fold(network.waiting_s, f64::max);
        let queue = ledger.terms.as_ref().ok().map(|&ChainInfo { interval_ms, burst, .. }| {
            QueueStatus { blocks: ledger.alive.len(), interval_ms, burst }
        });
        let synced = ledger.readiness().is_ok();
        NodeStatus { synced, waiting_s, lag_s: network.lag_s.max(waiting_s), queue, ..network }
    }

    /// Only the gateway knows how many of its blocks must be included before this one.
    pub(super) fn with_place_in_queue(&self, mut status: BlockStatus) -> BlockStatus {
        let ledger = self.ledger.borrow();
        let earlier = ledger.alive.range(..status.number).rev();
        let ahead = earlier.take_while(|(_, block)| block.stage < Stage::Included).count();
        if let Ok(terms) = &ledger.terms
            && let Some(next) =
                status.waiting_for.as_mut().filter(|_| status.stage < Stage::Included)
        {
            if ahead > 0 {
                *next = format!("the {ahead} before it in the queue");
            }
            // Validators say so if the rate is all that holds it, but few of them may know the block.
            let rate = rate_in_words(terms.interval_ms, terms.burst);
            if *next != rate {
                *next = format!("{next}, within {rate}");
            }
        }
        if let Some(why) =
            self.obstacle_to(&ledger, status.number).filter(|_| !status.stage.is_end())
        {
            status.waiting_for = Some(why);
        }
        status
    }

    /// The status names any obstacle, but only one that `is_lasting` ends a post's wait.
    pub(super) fn note_obstacle(&self, header: &Header, why: &str, is_lasting: bool) {
        tracing::warn!(target: "lattice::block", block = %header.id(), why, "not saved yet");
        if self.obstacle_to(&self.ledger.borrow(), header.number - 1).is_none() {
            self.obstacle.send_if_modified(|obstacle| {
                *obstacle = Some((header.tip(), why.into()));
                is_lasting
            });
        }
    }

    /// What keeps the block with this number, or an ancestor, from its backers.
    fn obstacle_to(&self, ledger: &Ledger, number: u64) -> Option<String> {
        let (block, why) = self.obstacle.borrow().clone()?;
        let holds = block.number <= number && !ledger.has_reached(block.id, Stage::Backed);
        holds.then(|| format!("block {} to reach its backers: {why}", block.number))
    }

    /// Returns once another try has met a lasting obstacle. Only people can remove it, so whoever waits
    /// for the block should hear of it.
    pub(super) async fn obstructed(&self, number: u64) {
        let mut tries = self.obstacle.subscribe();
        while tries.changed().await.is_ok()
            && self.obstacle_to(&self.ledger.borrow(), number).is_none()
        {}
    }
}
