//! R17: keeps an epoch from answering for chains that are in another.
//!
//! A closed epoch looks healthy, but its tips and its denials go stale. A successor knows nothing of a
//! chain that is away. The routes need know neither, since their answers pass through here.
//!
//! A closed epoch gives what could be stale only to a caller that names it, with `?epoch=` and its
//! number.

use super::{
    Api,
    predecessor::{REACH, Reach},
};
use axum::{
    body::{Body, to_bytes},
    extract::{Request, State},
    http::{Method, header::CONTENT_TYPE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use std::sync::Arc;

/// What becomes of a route's answers once the epoch has closed.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Life {
    /// They are about this epoch or this validator.
    Lasting,
    /// It still keeps its bundles and proofs, so balancers must call it, and its disks be replaced in turn.
    Serving,
    /// A block's stage lasts once it is included here.
    Status,
    /// A proof or a bundle lasts, and a denial does not.
    Found,
    /// Any route that is not named.
    Ends,
}

fn life(path: &str) -> Life {
    let Some(route) = path.strip_prefix("/v1/") else {
        return if path == "/readyz" { Life::Serving } else { Life::Lasting };
    };
    match Vec::from_iter(route.split('/'))[..] {
        ["blocks", _, "header"] | ["chains", _, "held"] | ["change" | "relay", ..] => Life::Lasting,
        ["status" | "genesis" | "validators" | "disputes" | "offences"] => Life::Lasting,
        ["locks"] => Life::Lasting,
        ["events" | "checks" | "explorer"] | ["mailboxes", _] | ["doctor", ..] => Life::Lasting,
        ["blocks", _] => Life::Status,
        ["blocks", _, _] | ["blocks", _, "letters", _] | ["chains", _, "final", _] => Life::Found,
        _ => Life::Ends,
    }
}

pub(super) fn away() -> Problem {
    Code::Unavailable.because("chains are still on their way from the last epoch; see /v1/change")
}

impl Api {
    /// Fails until the predecessor is known to have closed. This epoch may yet lapse until then.
    pub(super) fn link(&self) -> Result<(), Problem> {
        let validator_set = self.validator.validator_set();
        if validator_set.is_linked() {
            return Ok(());
        }
        let learned =
            validator_set.learn_closing(self.validator.state().closing().ok_or_else(away)?);
        learned.map_err(|error| Code::Internal.because(error))
    }

    fn stands(&self) -> Result<(), Problem> {
        let Some(successor) = self.validator.state().moved_to() else { return Ok(()) };
        Err(Code::Moved.because(format!(
            "this epoch has closed, and the network goes on under genesis {successor}; see /v1/change"
        )))
    }

    async fn closing(self: Arc<Self>) -> Problem {
        let mut newest = self.newest.subscribe();
        loop {
            match self.stands() {
                Err(moved) => return moved,
                // The sender is ours.
                Ok(()) => drop(newest.changed().await),
            }
        }
    }
}

pub async fn guard(
    State(api): State<Arc<Api>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (path, validator_set) = (request.uri().path(), api.validator.validator_set());
    let life = life(path);
    if life == Life::Lasting {
        return Ok(next.run(request).await);
    }
    let state = api.validator.state();
    let name =
        path.strip_prefix("/v1/chains/").and_then(|rest| rest.split('/').next()?.parse().ok());
    let is_sure = name.map_or(state.is_settled(), |name| state.knows_of(&name));
    drop(state);
    api.link()?;
    let query = request.uri().query().unwrap_or_default();
    let has = |pair: &str| query.split('&').any(|it| it == pair);
    if !is_sure && path == "/v1/chains" && !has("arrived=true") {
        return Err(away());
    }
    let (is_meant, reach) = (has(&format!("epoch={}", validator_set.epoch())), Reach::of(query));
    let response = match life {
        _ if is_meant => REACH.scope(reach, next.run(request)).await,
        Life::Serving => next.run(request).await,
        Life::Ends => until_closed(api, request, next).await?,
        _ => if_lasting(&api, life, REACH.scope(reach, next.run(request)).await).await?,
    };
    let is_unknown = response.extensions().get() == Some(&Code::UnknownChain);
    Ok(if is_unknown && !is_sure { away().into_response() } else { response })
}

async fn until_closed(api: Arc<Api>, request: Request, next: Next) -> Result<Response, Problem> {
    api.stands()?;
    // The relay chain refuses what a post brings too late, and a 503 would deny what came in time.
    if request.method() == Method::POST {
        return Ok(next.run(request).await);
    }
    let response = tokio::select! {
        response = next.run(request) => response,
        moved = api.clone().closing() => return Err(moved),
    };
    api.stands()?;
    // Not by the path, since a chain may be called `events`. A body that is cut cannot be signed.
    let is_stream =
        response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
    let cut = |body: Body| Body::from_stream(body.into_data_stream().take_until(api.closing()));
    Ok(if is_stream { response.map(cut) } else { response })
}

async fn if_lasting(api: &Api, life: Life, response: Response) -> Result<Response, Problem> {
    let Err(moved) = api.stands() else { return Ok(response) };
    match response.extensions().get::<Code>() {
        Some(Code::BadRequest | Code::InvalidBlock | Code::NoRoute) => Ok(response),
        Some(code) if !code.is_passing() => Err(moved),
        None if life == Life::Status && response.status().is_success() => {
            let (head, body) = response.into_parts();
            let json = to_bytes(body, usize::MAX).await.unwrap_or_default();
            match serde_json::from_slice(&json) {
                Ok(BlockStatus { stage, .. }) if stage >= Stage::Included => {
                    Ok(Response::from_parts(head, json.into()))
                }
                _ => Err(moved),
            }
        }
        _ => Ok(response),
    }
}

#[cfg(test)]
#[test]
fn a_chain_cannot_be_named_so_that_its_tips_outlast_the_closing() {
    for name in ["held", "final", "change", "status", "header", "blocks"] {
        for route in ["", "/rules", "/proof", "/events", "/history"] {
            assert_eq!(life(&format!("/v1/chains/{name}{route}")), Life::Ends);
        }
        assert_eq!(life(&format!("/v1/chains/{name}/final/1")), Life::Found);
    }
}
