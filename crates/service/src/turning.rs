//! Drives the operator's part in a turn (R27), from the call to the charter.

use crate::{
    charters::Charter,
    steward::{Live, PAUSE},
    validators::Validator,
};
use axum::body::Bytes;
use futures::future::join_all;
use lattice_client::blocking;
use lattice_protocol::{Change, Digest, Seed, ValidatorSet, turn::TurnInfo};
use lattice_turn::{Todo, Turner};
use std::{convert::Infallible, sync::Arc, time::Instant};
use tokio::{sync::watch, time::sleep};

/// Of fetches for one look at the relay chain, which may have moved on, or be a liar's.
const ROUNDS: usize = 4;

/// One who has a seat believes only its own validator. A newcomer asks anybody, since lies cannot hurt it.
enum Source<'a> {
    Own(Arc<Validator>),
    Others(&'a lattice_client::Client),
}

impl Source<'_> {
    async fn info(&self) -> Option<TurnInfo> {
        match self {
            Self::Own(own) => own.get("/v1/turn?hint=true").await.ok(),
            Self::Others(client) => client.glance_at_turn().await.ok(),
        }
    }

    async fn part(&self, digest: Digest) -> Option<Bytes> {
        match self {
            Self::Own(own) => own.get_bytes(&format!("/v1/turn/parts/{digest}")).await.ok(),
            Self::Others(client) => client.turn_part(digest).await.ok(),
        }
    }

    /// What does not land comes again.
    async fn send(&self, change: &Change) {
        match self {
            Self::Own(own) => _ = own.send_change(change).await,
            Self::Others(client) => _ = client.send_change(change).await,
        }
    }
}

pub async fn take_part(live: &Live, charter: &watch::Sender<Option<Arc<Charter>>>) -> Infallible {
    let (began, trouble) =
        (Instant::now(), live.service.trouble("it cannot take part in the turn"));
    let (mut held, mut known) = (None, Vec::<Seed>::new());
    loop {
        sleep(PAUSE).await;
        let seeds = || live.at_home(|service, _| service.home.seeds());
        let seeds = live.insist("it cannot read its keys", seeds).await;
        let me = seeds.iter().find_map(|seed| live.epoch().index_of(&seed.identity().public()));
        let source = match (live.service.validators.of(live.epoch().hash()), me) {
            (Some(own), _) => Source::Own(own),
            (None, None) => Source::Others(&live.client),
            (None, Some(_)) => continue,
        };
        let Some(info) = source.info().await else { continue };
        live.service.standing.lock().turn.note(&info, me);
        let mut turner = match held.take().filter(|_| seeds.iter().all(|it| known.contains(it))) {
            Some(turner) => turner,
            None => {
                let old = match &source {
                    Source::Own(own) => own.seat.epoch.clone(),
                    Source::Others(_) => live.as_founded().await,
                };
                known = seeds.clone();
                blocking(move || Turner::new(old, seeds)).await
            }
        };
        let (mut parts, mut rounds) = (Vec::<Bytes>::new(), 0);
        let Todo { charter: made, flaw, .. } = loop {
            let (info, now_ms) = (info.clone(), began.elapsed().as_millis() as u64);
            let step = move || {
                parts.iter().for_each(|part| turner.learn(part));
                (turner.step(&mut rand::rng(), &info, now_ms), turner)
            };
            let todo;
            (todo, turner) = blocking(step).await;
            let sent = join_all(todo.send.iter().map(|it| source.send(it)));
            let fetched =
                tokio::join!(sent, join_all(todo.fetch.iter().map(|it| source.part(*it)))).1;
            parts = fetched.into_iter().flatten().collect();
            rounds += 1;
            if parts.is_empty() || rounds > ROUNDS {
                parts.iter().for_each(|part| turner.learn(part));
                break todo;
            }
        };
        held = Some(turner);
        match flaw.filter(|_| me.is_some()) {
            Some(flaw) => trouble.is(&anyhow::anyhow!(flaw)),
            None => trouble.clear(),
        }
        let last = charter.borrow().as_ref().map(|it| it.proposal);
        let is_adopted =
            last.is_some_and(|it| live.adopted().is_some_and(|(own, _)| own == it.charter));
        if !is_adopted && last != made.as_ref().and_then(|it| it.genesis().proposal()) {
            let seeds = known.clone();
            charter.send_replace(blocking(move || charter_of(made?, &seeds)).await);
        }
    }
}

/// It allows as many absences as leave a quorum, since latecomers need nobody's help.
fn charter_of(epoch: Arc<ValidatorSet>, seeds: &[Seed]) -> Option<Arc<Charter>> {
    let (all, genesis) = (epoch.thresholds(), epoch.genesis());
    let (proposal, keys) = (genesis.proposal()?, seeds.iter().find_map(|it| genesis.keys_of(it)));
    Some(Arc::new(Charter { absences: (all.size() - all.quorum()) as u16, proposal, keys, epoch }))
}
