//! One poll for all senders, so that a gateway need not have one open for each.

use super::Api;
use axum::{Json, extract::State};
use lattice_http::{
    Problem,
    server::{Query, Wait},
    wire::Mailboxes,
};
use lattice_protocol::Digest;
use lattice_relay::State as RelayState;
use serde::Deserialize;
use std::sync::Arc;
use tokio::time::timeout;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Known {
    /// `wait_ms` waits for a list with another hash than this.
    unlike: Option<Digest>,
}

fn list(state: &RelayState) -> Mailboxes {
    let mailing = state.chains().filter(|chain| chain.mailbox.is_some());
    Mailboxes(mailing.map(|chain| (chain.name.clone(), chain.finalized.number)).collect())
}

/// The chains that have a mailbox, each with its newest final block's number. It is only a hint.
#[utoipa::path(get, path = "/v1/mailboxes", params(Known, Wait),
    responses((status = 200, description = "Also if the wait ran out", body = Mailboxes)))]
pub async fn mailboxes(
    State(api): State<Arc<Api>>,
    Query(Known { unlike }): Query<Known>,
    Query(wait): Query<Wait>,
) -> Result<Json<Mailboxes>, Problem> {
    let (mut newest, mut all) = (api.newest.subscribe(), list(&*api.state()?));
    let news = async {
        while Some(all.digest()) == unlike && newest.changed().await.is_ok() {
            let height = newest.borrow().clone();
            height.inspect(|height| all = list(&height.state));
        }
    };
    _ = api.limits.waits.take(1)?.hold(timeout(wait.time(), news)).await?;
    Ok(Json(all))
}
