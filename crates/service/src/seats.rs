//! Takes the seats of an operator that was away when their epochs began, or has lost its home.

use crate::{charters, steward::Live, stranded::PATIENCE};
use anyhow::Context;
use futures::FutureExt;
use lattice_client::Client;
use lattice_protocol::{Digest, ValidatorKeys, ValidatorSet};
use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

/// Turns leave at most three closed epochs running, and one more while it lingers.
const MOST_CLOSED: usize = 4;

/// The closed epoch before a revived one, while it serves.
fn forebear(later: &Client) -> Option<Client> {
    let (epoch, until_ms) = later.validator_set().forebear()?;
    (UNIX_EPOCH.elapsed().ok()? < Duration::from_millis(until_ms)).then(|| Client::new(epoch))
}

impl Live {
    pub async fn take_seats(&self) -> Infallible {
        self.insist("its seat in the live epoch is empty", || self.take_live_seat()).await;
        let closed = || self.take_closed_seats(Client::predecessor);
        self.insist("its seat in a closed epoch is empty", closed).await;
        // Too few may be left of an epoch before a revival, so nothing waits long for that.
        let earlier = || self.take_closed_seats(|it| it.predecessor().or_else(|| forebear(it)));
        let earlier = self.insist("its seat before a revival is empty", earlier).shared();
        let note = async {
            _ = tokio::time::timeout(PATIENCE, earlier.clone()).await;
            self.until_seen_open().await;
            self.service.standing.lock().has_every_seat = true;
        };
        tokio::join!(note, earlier.clone());
        pending().await
    }

    async fn take_live_seat(&self) -> anyhow::Result<()> {
        let runs = self.service.validators.of(self.epoch().hash()).is_some();
        let has_key = self.at_home(|it, epoch| it.home.key_in(epoch)).await?.is_some();
        self.service.standing.lock().is_seated = runs || has_key;
        // A ceremony may have a key of its own.
        if runs || !has_key && self.at_home(|it, _| it.home.layout.ceremony()).await?.is_none() {
            return Ok(());
        }
        let epoch = self.as_founded().await;
        let Some(keys) = self.keys_in(epoch.clone()).await? else { return Ok(()) };
        self.service.standing.lock().is_seated = true;
        self.take(&self.client, &epoch, keys).await
    }

    /// A closed epoch's chunks are only with its own validators, so each lost disk must get them back.
    /// Only a turn shows that the epoch before it has this service's ports.
    async fn take_closed_seats(&self, before: fn(&Client) -> Option<Client>) -> anyhow::Result<()> {
        let mut later = self.client.clone();
        for _ in 0..MOST_CLOSED {
            let follows = later.validator_set().genesis().follows.as_ref();
            let is_turned = follows.is_some_and(|it| it.shares.is_some());
            let Some(old) = before(&later).filter(|_| is_turned) else { break };
            if let Some(own) = self.service.validators.of(old.validator_set().hash()) {
                // Its disk has been whole, and so has had the earlier ones too.
                if !own.is_restoring.load(Relaxed) {
                    break;
                }
                later = own.seat.config.client(own.seat.epoch.clone());
                continue;
            }
            let first = old.validator_set().clone();
            let has_sat = self.at_home(move |it, _| {
                let mut seats =
                    first.ancestry().take(MOST_CLOSED).map(|epoch| it.home.key_in(epoch));
                seats.any(|seat| !matches!(seat, Ok(None)))
            });
            if !has_sat.await || !self.needs_its_predecessor(&later).await? {
                break;
            }
            old.learn_locations().await;
            let epoch = old.as_founded().await?;
            match self.keys_in(epoch.clone()).await {
                Ok(Some(keys)) => self.take(&old, &epoch, keys).await?,
                Ok(None) => {}
                Err(why) => {
                    tracing::warn!("its seat in epoch {} stays empty: {why}", epoch.epoch())
                }
            }
            later = Client::new(epoch);
        }
        Ok(())
    }

    async fn needs_its_predecessor(&self, later: &Client) -> anyhow::Result<bool> {
        const PATH: &str = "/v1/change/earlier";
        if later.validator_set().revival().is_some() {
            return Ok(true);
        }
        let earlier: Option<Digest> =
            later.agreed(later.certain(), |at| later.get(at, PATH)).await?;
        Ok(earlier.is_some())
    }

    async fn keys_in(&self, epoch: Arc<ValidatorSet>) -> anyhow::Result<Option<ValidatorKeys>> {
        self.at_home(move |it, _| charters::keys_in(&it.home, &epoch)).await
    }

    async fn take(
        &self,
        peers: &Client,
        epoch: &ValidatorSet,
        keys: ValidatorKeys,
    ) -> anyhow::Result<()> {
        let mut genesis = epoch.genesis().clone();
        if epoch.seats().is_some() {
            let whole = peers.opened_by(Some(peers), &genesis, epoch.hash()).await;
            genesis = whole.context("no validator gives the chains' records")?;
        }
        self.found(genesis, keys).await?;
        let own = self.service.validators.of(epoch.hash());
        own.iter().for_each(|own| self.service.validators.note_linked(own));
        Ok(())
    }
}
