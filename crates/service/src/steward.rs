//! Takes the operator's key from each epoch into the next.
//!
//! Every step follows from the relay chain and the home, and can be repeated. So it does not matter when
//! the service is killed, or for how many epochs it stays away.

use crate::{
    Service,
    charters::{self, Charter},
    home::Seat,
    layout::{has_ancestor, shows_revived},
};
use anyhow::Context;
use lattice_client::{Client, blocking};
use lattice_node::Identity;
use lattice_protocol::{ChangeInfo, Digest, Genesis, PhaseInfo, ValidatorKeys, ValidatorSet};
use lattice_relay::State;
use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::sleep};

pub const PAUSE: Duration = Duration::from_secs(1);
/// Between searches for a later epoch, while the known one gives no answer.
const SEARCH_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_RETRY: Duration = Duration::from_secs(30);

/// The epoch that has the chains, as far as the service knows.
pub struct Live {
    pub service: Arc<Service>,
    pub client: Client,
    progress: watch::Sender<Option<Progress>>,
}

/// How far a change has come, by the word of an honest validator.
#[derive(Clone, Copy, PartialEq)]
struct Progress {
    /// The charter and its genesis hash.
    adopted: Option<(Digest, Digest)>,
    is_closed: bool,
}

impl Progress {
    fn of(info: &ChangeInfo) -> Self {
        let is_closed = matches!(info.phase, PhaseInfo::Closed { .. });
        Self { adopted: info.phase.successor(), is_closed }
    }
}

/// Returns once the operator has left, and owes nothing.
pub async fn serve(service: &Arc<Service>) -> anyhow::Result<()> {
    let mut epoch = service.home.layout.newest_genesis()?;
    loop {
        let live = Live::enter(service, epoch).await;
        let charter = watch::Sender::new(None);
        epoch = tokio::select! {
            biased;
            next = live.linked_successor() => next,
            next = live.follow() => next,
            () = live.outlast() => return Ok(()),
            never = crate::moves::pass_on(&live) => match never {},
            never = live.take_seats() => match never {},
            never = charters::find(&live, &charter) => match never {},
            never = charters::endorse(&live, charter.subscribe()) => match never {},
            never = live.found_adopted(charter.subscribe()) => match never {},
        };
        let (own, newest) = (service.clone(), epoch.clone());
        tracing::info!(genesis = %epoch.hash(), "the network has gone on to epoch {}", epoch.epoch());
        if let Err(error) = blocking(move || own.home.layout.note_newest(&newest)).await {
            tracing::warn!("cannot write the newest genesis: {error:#}");
        }
    }
}

impl Live {
    async fn enter(service: &Arc<Service>, epoch: Arc<ValidatorSet>) -> Self {
        for validator in service.validators.all() {
            let own = &validator.seat.epoch;
            if shows_revived(&epoch, own) {
                service.set_aside(&validator).await;
            } else if own.hash() == epoch.hash() || has_ancestor(&epoch, own) {
                service.validators.note_linked(&validator);
            } else if own.epoch() <= epoch.epoch() && !validator.is_linked.load(Relaxed) {
                service.discard(&validator).await;
            }
        }
        let (own, number) = (service.clone(), epoch.epoch());
        if let Err(error) = blocking(move || own.home.tidy(number)).await {
            tracing::warn!("cannot delete what is left of an ended epoch: {error:#}");
        }
        service.standing.lock().enter(&epoch);
        let client = match service.validators.of(epoch.hash()) {
            Some(own) => own.seat.config.client(own.seat.epoch.clone()),
            None => Client::new(epoch),
        };
        Self { service: service.clone(), client, progress: watch::Sender::new(None) }
    }

    pub fn epoch(&self) -> &Arc<ValidatorSet> {
        self.client.validator_set()
    }

    /// The charter and the genesis hash of the successor, once there is one.
    pub fn adopted(&self) -> Option<(Digest, Digest)> {
        self.progress.borrow().and_then(|it| it.adopted)
    }

    /// A service that has been away passes through epochs that have closed.
    pub async fn until_seen_open(&self) {
        _ = self.progress.subscribe().wait_for(|it| it.is_some_and(|it| !it.is_closed)).await;
    }

    /// The genesis may have come from a liar, with other addresses or without its shares.
    pub async fn as_founded(&self) -> Arc<ValidatorSet> {
        let confirm = || async {
            self.client.learn_locations().await;
            Ok(self.client.as_founded().await?)
        };
        self.insist("no third of the validators confirms their addresses", confirm).await
    }

    /// Runs `work` off the threads that pass connections on.
    pub async fn at_home<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Arc<Service>, &Arc<ValidatorSet>) -> T + Send + 'static,
    ) -> T {
        let (service, epoch) = (self.service.clone(), self.epoch().clone());
        blocking(move || work(&service, &epoch)).await
    }

    /// Repeats `work` until it succeeds. Meanwhile `/readyz` says why it fails.
    pub async fn insist<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        what: &'static str,
        work: impl Fn() -> F,
    ) -> T {
        let (trouble, mut pause) = (self.service.trouble(what), PAUSE);
        loop {
            match work().await {
                Ok(done) => return done,
                Err(error) => trouble.is(&error),
            }
            sleep(pause).await;
            pause = LONGEST_RETRY.min(2 * pause);
        }
    }

    /// An own validator that has seen this epoch close needs nobody's word.
    async fn linked_successor(&self) -> Arc<ValidatorSet> {
        loop {
            if let Some(front) = self.service.validators.front()
                && front.is_linked.load(Relaxed)
                && front.seat.epoch.epoch() > self.epoch().epoch()
            {
                return front.seat.epoch.clone();
            }
            sleep(PAUSE / 4).await;
        }
    }

    /// Keeps `progress` true, and returns the next epoch.
    async fn follow(&self) -> Arc<ValidatorSet> {
        let (progress, mut searched) = (&self.progress, Instant::now());
        loop {
            let last = *progress.borrow();
            let now = self.look(last).await;
            if now.is_some() {
                self.service.standing.lock().heard = Instant::now();
                progress.send_if_modified(|old| std::mem::replace(old, now) != now);
            }
            if now.map_or(searched.elapsed() > SEARCH_PAUSE, |it| it.is_closed) {
                if let Ok(Some(next)) = self.client.successor().await {
                    return next.validator_set().clone();
                }
                searched = Instant::now();
            }
            sleep(PAUSE).await;
        }
    }

    /// Asks the operator's own validator. Without that, a third and one must confirm whatever is new.
    async fn look(&self, last: Option<Progress>) -> Option<Progress> {
        let own = self.service.validators.of(self.epoch().hash());
        let told: Option<ChangeInfo> = match own {
            Some(own) => own.get("/v1/change?brief=true&hint=true").await.ok(),
            None => None,
        };
        let pending = self.service.validators.all().pop().filter(|it| {
            it.seat.epoch.epoch() > self.epoch().epoch() && !it.is_linked.load(Relaxed)
        });
        let adoption = pending.as_ref().and_then(|it| Some(it.seat.epoch.opening()?.height));
        let read =
            |info: ChangeInfo| (Progress::of(&info), adoption.is_some_and(|it| info.height >= it));
        let is_lapse = |(now, is_since): (Progress, bool)| {
            let own = pending.as_ref().map(|it| it.seat.epoch.hash());
            is_since && now.adopted.map(|it| it.1) != own
        };
        let seen = match told {
            Some(info) => read(info),
            None => match read(self.client.glance().await.ok()?) {
                seen if Some(seen.0) == last && !is_lapse(seen) => seen,
                _ => self.client.polling().change(None, read).await.ok()?,
            },
        };
        if let Some(lapsed) =
            pending.as_ref().filter(|it| is_lapse(seen) && !it.is_linked.load(Relaxed))
        {
            tracing::warn!("the adoption has lapsed; another follows if the endorsements stand");
            self.service.standing.lock().lapses += 1;
            self.service.discard(lapsed).await;
        }
        if seen.0.adopted.is_none() && self.at_home(|it, _| it.home.saw_open().is_none()).await {
            self.note_open().await;
        }
        Some(seen.0)
    }

    /// A hint may be older than this disk, so this asks again.
    async fn note_open(&self) {
        let is_open = self.client.change(None, |it| it.phase.successor().is_none());
        if is_open.await == Ok(true)
            && let Err(error) = self.at_home(|it, epoch| it.home.note_open(epoch)).await
        {
            tracing::warn!("cannot write in the data directory: {error:#}");
        }
    }

    /// Returns once the operator has asked to leave, has no seat and gets none, and all its validators have retired.
    async fn outlast(&self) {
        let is_done = |service: &Arc<Service>, epoch: &Arc<ValidatorSet>| {
            let running =
                Vec::from_iter(service.validators.all().iter().map(|it| it.seat.epoch.clone()));
            if !service.standing.lock().has_every_seat {
                return false;
            }
            // A key on a disk that cannot be written stays beside the next one, which does no harm.
            _ = service.home.settle_key(epoch, &running);
            service.home.layout.is_leaving()
                && service.validators.all().is_empty()
                && service.home.key_in(epoch).is_ok_and(|seat| seat.is_none())
        };
        let is_expected = async || {
            let seeds = self.at_home(|service, _| service.home.seeds()).await.ok()?;
            let keys = Vec::from_iter(seeds.iter().map(|it| it.identity().public()));
            self.client.expects(&keys).await.ok()
        };
        while !self.at_home(is_done).await || is_expected().await != Some(false) {
            sleep(SEARCH_PAUSE).await;
        }
        tracing::info!("this operator has left, and owes nothing more; destroy its key");
    }

    async fn found_adopted(
        &self,
        mut charter: watch::Receiver<Option<Arc<Charter>>>,
    ) -> Infallible {
        let mut progress = self.progress.subscribe();
        loop {
            let adopted = progress.borrow_and_update().and_then(|it| it.adopted);
            let own = charter.borrow_and_update().clone();
            let join = || async {
                if let Some(((digest, hash), own)) = adopted.zip(own.as_ref())
                    && let Some(keys) = own.keys.clone().filter(|_| own.proposal.charter == digest)
                    && self.service.validators.of(hash).is_none()
                {
                    self.found(self.client.opened(own.epoch.genesis(), hash).await?, keys).await?;
                }
                Ok(())
            };
            let joined = async {
                self.insist("it cannot join the next epoch", join).await;
                pending().await
            };
            tokio::select! {
                () = joined => {}
                _ = progress.changed() => {}
                _ = charter.changed() => {}
            }
        }
    }

    pub async fn found(&self, genesis: Genesis, keys: ValidatorKeys) -> anyhow::Result<()> {
        self.at_home(move |service, _| {
            let _alone = service.founding.lock();
            let identity = Identity::new(ValidatorSet::new(genesis)?, keys)?;
            let epoch = &identity.validator_set;
            let is_taken = |it: &Seat| it.epoch.epoch() == epoch.epoch();
            if let Some(other) = service.validators.all().iter().find(|it| is_taken(&it.seat)) {
                anyhow::ensure!(
                    other.seat.epoch.hash() == epoch.hash(),
                    "a lapsed validator still runs"
                );
                return Ok(());
            }
            State::genesis(epoch).context("the chains do not fit its settings")?;
            service.start(service.home.found(&identity)?);
            tracing::info!("this key is validator {} of epoch {}", identity.me, epoch.epoch());
            Ok(())
        })
        .await
    }
}
