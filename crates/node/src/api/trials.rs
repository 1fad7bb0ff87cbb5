//! What a doctor cannot try from its own process and machine.

use super::{Api, doors};
use axum::{Json, extract::State};
use lattice_client::{Client, blocking};
use lattice_http::{Code, Problem, server::Path};
use lattice_protocol::ValidatorIndex;
use lattice_sandbox::Sandbox;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

/// Under the doctor's patience.
const CALL_TIME: Duration = Duration::from_secs(2);
/// Anybody may ask, so each trial is made at most this often.
const VERDICT_LIFE: Duration = Duration::from_secs(5);

pub struct Verdict<T>(Arc<Mutex<Option<(Instant, T)>>>);

impl<T> Default for Verdict<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + 'static> Verdict<T> {
    /// A trial that has begun runs to its end, or a caller that hangs up could have it begun at any rate.
    pub async fn by(&self, trial: impl Future<Output = T> + Send + 'static) -> Result<T, Problem> {
        let mut last = self.0.clone().lock_owned().await;
        if let Some((_, verdict)) = last.as_ref().filter(|(at, _)| at.elapsed() < VERDICT_LIFE) {
            return Ok(verdict.clone());
        }
        let trial = tokio::spawn(async move {
            let verdict = trial.await;
            last.insert((Instant::now(), verdict)).1.clone()
        });
        trial.await.map_err(|error| Code::Internal.because(error))
    }
}

pub struct Trials {
    peers: OnceLock<Client>,
    calls: Vec<Verdict<Result<bool, Problem>>>,
    compiler: Verdict<Result<Option<String>, Problem>>,
}

impl Trials {
    pub fn new(validators: usize) -> Self {
        let calls = (0..validators).map(|_| Verdict::default()).collect();
        Self { peers: OnceLock::new(), calls, compiler: Verdict::default() }
    }
}

/// Whether a validator answers this one at its public URL.
#[utoipa::path(get, path = "/v1/doctor/reaches/{index}", params(("index" = u16, Path)),
    responses((status = 200, description = "As of the last 5 s", body = bool,
        content_type = "application/json")))]
pub async fn reaches(
    State(api): State<Arc<Api>>,
    Path(index): Path<ValidatorIndex>,
) -> Result<Json<bool>, Problem> {
    let verdict = api.trials.calls.get(usize::from(index));
    let verdict = verdict.ok_or_else(|| Code::BadRequest.because("there is no such validator"))?;
    let moved = Vec::from_iter(api.state()?.locations().get(&index).cloned());
    let peers = api.trials.peers.get_or_init(|| Client::new(api.validator.validator_set().clone()));
    let (peers, learner) = (peers.clone(), peers.clone());
    let call = async move {
        blocking(move || learner.note_locations(moved)).await;
        match timeout(CALL_TIME, doors::call(&peers, index)).await {
            // Validators need not trust the authority that clients do.
            Ok(Err(why)) if why.contains("certificate") => {
                Err(Code::Unavailable.because("it cannot verify that certificate"))
            }
            called => Ok(called == Ok(Ok(()))),
        }
    };
    api.limits.waits.take(1)?.hold(verdict.by(call)).await??.map(Json)
}

/// Why this validator can only interpret rules.
#[utoipa::path(get, path = "/v1/doctor/compiler",
    responses((status = 200, description = "Null if it compiles them", body = Option<String>,
        content_type = "application/json")))]
pub async fn compiler(State(api): State<Arc<Api>>) -> Result<Json<Option<String>>, Problem> {
    let trial = blocking(|| match Sandbox::own() {
        Some(own) => {
            crate::doctor::why_interpreted(&own).map_err(|why| Code::Internal.because(why))
        }
        None => Ok(Some("it has no workers".into())),
    });
    api.limits.waits.take(1)?.hold(api.trials.compiler.by(trial)).await??.map(Json)
}
