//! The quick proof (R24), for a producer that waits at its backers.

use super::Api;
use axum::{Json, extract::State};
use lattice_http::{
    Code, Problem,
    server::{Path, Query, Since, Wait},
};
use lattice_protocol::{BlockId, QuickProof};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// Enough to be given a proof that is at hand.
const LEAST_WAIT: Duration = Duration::from_millis(100);

/// A finality proof that comes before the relay chain's. Only the two backers with which the block is
/// included gather it, and only while somebody waits here. `not-final` claims nothing.
#[utoipa::path(get, path = "/v1/blocks/{id}/quick-proof", params(("id" = BlockId, Path), Wait, Since),
    responses((status = 200, description = "The quick proof", body = QuickProof)))]
pub async fn quick_proof(
    State(api): State<Arc<Api>>,
    Path(id): Path<BlockId>,
    Query(wait): Query<Wait>,
    Query(since): Query<Since>,
) -> Result<Json<QuickProof>, Problem> {
    let proof = timeout(wait.time().max(LEAST_WAIT), api.validator.quick_proof(id));
    let proof = api.limits.waits.take(1)?.hold(proof).await?.ok().flatten();
    let none =
        || Code::NotFinal.because("no quick proof is here; the block may be final all the same");
    let own = api.validator.validator_set();
    let mut links = if since.lacks(own.epoch()) { own.links() } else { Vec::new() };
    links.retain(|link| since.lacks(link.epoch));
    Ok(Json(QuickProof { links, ..proof.ok_or_else(none)? }))
}
