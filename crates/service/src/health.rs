//! What the service answers by itself: `/readyz` and `/metrics`, and everything while no validator runs.

use crate::{
    Service,
    validators::{Life, Validator},
};
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{Method, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use lattice_http::{
    Code, Problem,
    question::NONCE_HEADER,
    server::{Caller, Forwarded, metrics::metric},
};
use lattice_node::hatch::{self, Addressee};
use lattice_protocol::{Digest, ValidatorSet};
use serde::Serialize;
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

/// A probe must hear of a validator that hangs.
const PROBE_TIME: Duration = Duration::from_secs(3);
const SILENCE: Duration = Duration::from_secs(60);

/// Where the operator stands in the live epoch.
pub struct Standing {
    epoch: u32,
    genesis: Digest,
    pub is_seated: bool,
    /// Since its start, it has a validator in each epoch that it serves in.
    pub has_every_seat: bool,
    pub lapses: u64,
    pub turn: crate::roll::Watch,
    /// When the live epoch last answered.
    pub heard: Instant,
    troubles: BTreeMap<&'static str, String>,
}

impl Default for Standing {
    fn default() -> Self {
        let (epoch, is_seated, has_every_seat, lapses, turn, troubles) = Default::default();
        Self {
            epoch,
            genesis: Digest::ZERO,
            is_seated,
            has_every_seat,
            lapses,
            turn,
            heard: Instant::now(),
            troubles,
        }
    }
}

impl Standing {
    pub fn enter(&mut self, live: &ValidatorSet) {
        (self.epoch, self.genesis) = (live.epoch(), live.hash());
        self.turn = crate::roll::Watch::new(live);
    }
}

/// Something that the service keeps trying. It is reported until this is dropped.
pub struct Trouble<'a>(&'a Service, &'static str);

impl Trouble<'_> {
    pub fn is(&self, error: &anyhow::Error) {
        let why = format!("{}: {error:#}", self.1);
        if self.0.standing.lock().troubles.insert(self.1, why.clone()).as_ref() != Some(&why) {
            tracing::warn!("{why}");
        }
    }

    pub fn clear(&self) {
        self.0.standing.lock().troubles.remove(self.1);
    }
}

impl Drop for Trouble<'_> {
    fn drop(&mut self) {
        self.clear();
    }
}

/// The answer to `/v1/service`.
#[derive(Serialize)]
struct Summary {
    live_epoch: u32,
    seated: bool,
    /// Those in which it runs a validator.
    epochs: Vec<u32>,
    troubles: Vec<String>,
}

pub fn router(service: Arc<Service>) -> Router {
    Router::new().fallback(answer).with_state(service)
}

async fn answer(State(service): State<Arc<Service>>, request: Request) -> Response {
    let (to, path) = (Addressee::of(&request), request.uri().path());
    let is_direct = request.extensions().get::<Forwarded>().is_none();
    let is_read = [Method::GET, Method::HEAD].contains(request.method());
    let response = match (to, path) {
        (Addressee::Front, "/healthz") if is_read => "ok\n".into_response(),
        (Addressee::Service, "/readyz") if is_read => service.readiness().await.into_response(),
        (Addressee::Service, "/metrics") if is_read => {
            let kind = [(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")];
            (kind, service.metrics().await).into_response()
        }
        (Addressee::Service, "/v1/service") if is_read => Json(service.summary()).into_response(),
        (Addressee::Service, "/v1/status")
            if is_read && !request.headers().contains_key(NONCE_HEADER) =>
        {
            service.status().await.map(Json).into_response()
        }
        _ => match service.validators.addressed(to) {
            Some(validator) => validator.answer(request, Caller::current().0).await.into_response(),
            None => no_seat().into_response(),
        },
    };
    if is_direct { hatch::hang_up_after(response) } else { response }
}

pub fn no_seat() -> Problem {
    Code::NotSynced.because("this service runs no validator, since its key has no seat yet")
}

pub async fn probe(validator: &Validator, path: &str) -> Result<axum::body::Bytes, Problem> {
    let life = validator.life.lock().clone();
    let why = match life {
        Life::Starting => "it starts".into(),
        Life::Down(why) => format!("it is down ({why}); see the log"),
        Life::Up(_) => match tokio::time::timeout(PROBE_TIME, validator.get_bytes(path)).await {
            Ok(answer) => return answer,
            Err(_) => "it does not answer".into(),
        },
    };
    Err(Code::NotSynced.because(why))
}

impl Service {
    pub(crate) fn trouble(&self, what: &'static str) -> Trouble<'_> {
        Trouble(self, what)
    }

    fn summary(&self) -> Summary {
        let (all, standing) = (self.validators.all(), self.standing.lock());
        let lost = "no validator of the newest epoch that it knows answers; if all have left since, \
                    give it a newer genesis";
        let lost = (standing.heard.elapsed() > SILENCE).then(|| lost.into());
        let down = all.iter().filter(|it| matches!(*it.life.lock(), Life::Down(_)));
        let down =
            down.map(|it| format!("its validator of epoch {} is down", it.seat.epoch.epoch()));
        Summary {
            live_epoch: standing.epoch,
            seated: standing.is_seated,
            epochs: all.iter().map(|it| it.seat.epoch.epoch()).collect(),
            troubles: standing.troubles.values().cloned().chain(lost).chain(down).collect(),
        }
    }

    /// Another epoch counts only while it lacks its data. Without a quorum it has stopped for all, and
    /// that must not take the live one out of a balancer.
    async fn readiness(&self) -> Result<&'static str, Problem> {
        let (front, live) =
            (self.validators.front().ok_or_else(no_seat), self.standing.lock().genesis);
        let ask = async |validator: &Arc<Validator>| {
            let why = probe(validator, "/readyz").await.err();
            let is_restoring = validator.is_restoring.fetch_and(why.is_some(), Relaxed);
            let is_front = front.as_ref().is_ok_and(|front| Arc::ptr_eq(validator, front));
            let why = why.filter(|why| is_front || is_restoring || why.code != Code::NotSynced)?;
            Some(why.code.because(format!("epoch {}: {why}", validator.seat.epoch.epoch())))
        };
        let mut all = self.validators.all();
        all.retain(|it| it.counts() || front.as_ref().is_ok_and(|own| Arc::ptr_eq(it, own)));
        let theirs = futures::future::join_all(all.iter().rev().map(ask)).await;
        let Summary { seated, troubles, .. } = self.summary();
        let is_empty =
            seated && self.validators.of(live).is_none() || !self.standing.lock().has_every_seat;
        let own = ["it has not taken all its seats".into()].into_iter().chain(troubles);
        let own = own.filter(|_| is_empty).map(|why| Code::NotSynced.because(why));
        let causes =
            Vec::from_iter(own.chain(front.clone().err()).chain(theirs.into_iter().flatten()));
        causes.first().map_or(Code::NotSynced, |gravest| gravest.code).for_each_of(causes)?;
        Ok("ready\n")
    }

    /// With those of the front.
    async fn metrics(&self) -> String {
        let theirs = match self.validators.front() {
            Some(front) => probe(&front, "/metrics").await.unwrap_or_default(),
            None => Default::default(),
        };
        let missing = self.missing_elsewhere().await;
        let (summary, standing) = (self.summary(), self.standing.lock());
        let is_empty = summary.seated && self.validators.of(standing.genesis).is_none();
        let own = [
            ("live_epoch", "The epoch that has the chains", summary.live_epoch.into()),
            ("seated", "Whether its key has a seat there", summary.seated.into()),
            ("seat_untaken", "Whether it runs no validator for that seat", is_empty.into()),
            ("validators", "Epochs in which it runs a validator", summary.epochs.len() as u64),
            (
                "restarts_total",
                "Validators that it started again",
                self.validators.failures.load(Relaxed),
            ),
            ("closed_chunks_missing", "What it lacks in closed epochs", missing),
            ("lapses_total", "Adoptions that it saw lapse", standing.lapses),
            ("troubles", "What keeps failing, as /v1/service says", summary.troubles.len() as u64),
        ];
        let own = own.into_iter().chain(standing.turn.figures());
        let own =
            own.map(|(name, help, value)| metric(&format!("lattice_service_{name}"), help, value));
        String::from_utf8_lossy(&theirs).into_owned() + &own.collect::<String>()
    }
}
