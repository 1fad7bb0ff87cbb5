//! The roll of validators, and the making of the next key (R26, R27). Their steps go to `/v1/change`.

use super::Api;
use axum::{Json, extract::State, response::Response};
use lattice_http::{
    Code, Problem,
    server::{Binary, Hint, Path, Query, send},
};
use lattice_protocol::{Digest, turn::TurnInfo};
use std::sync::Arc;

/// Who is to come and go, and how far the next turn has come.
#[utoipa::path(get, path = "/v1/turn", params(Hint),
    responses((status = 200, description = "As this epoch has it", body = Object)))]
pub async fn turn(
    State(api): State<Arc<Api>>,
    Query(hint): Query<Hint>,
) -> Result<Json<TurnInfo>, Problem> {
    Ok(Json(api.current_state(hint).await?.turn_info(api.validator.validator_set())))
}

/// A dealing or another part of the present attempt, in borsh.
#[utoipa::path(get, path = "/v1/turn/parts/{digest}", params(("digest" = Digest, Path)),
    responses((status = 200, description = "It has that digest", body = Binary,
        content_type = "application/octet-stream")))]
pub async fn part(
    State(api): State<Arc<Api>>,
    Path(digest): Path<Digest>,
) -> Result<Response, Problem> {
    let part = api.validator.state().turn_part(&digest);
    send(&api.limits, part.ok_or(Code::NoRecord.because("it has no such part now"))?)
}
