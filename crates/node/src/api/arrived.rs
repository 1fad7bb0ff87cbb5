//! This epoch's word on the block with which a chain arrived.

use super::{Api, problems};
use axum::{Json, extract::State};
use lattice_http::{Code, Problem, server::Path};
use lattice_protocol::{ArrivedTip, ChainName};
use std::sync::Arc;

/// The last block that earlier epochs have finalized, proven against a final relay header of this one.
#[utoipa::path(get, path = "/v1/chains/{name}/arrived", params(("name" = ChainName, Path)),
    responses((status = 200, description = "It never changes", body = ArrivedTip)))]
pub async fn arrived(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
) -> Result<Json<ArrivedTip>, Problem> {
    api.arrived(&name).map(Json)
}

impl Api {
    pub(super) fn arrived(&self, name: &ChainName) -> Result<ArrivedTip, Problem> {
        self.link()?;
        let newest = self.newest.borrow().clone().ok_or_else(problems::not_synced)?;
        let seal = newest.finality_certificate.clone();
        let tip = newest.state.arrived_tip(self.validator.validator_set(), name, seal);
        tip.ok_or_else(|| match newest.state.knows_of(name) && newest.state.moved_to().is_none() {
            true => Code::NoRecord.because("no chain of that name has come from an earlier epoch"),
            false => {
                Code::Unavailable.because("the chain is not in this epoch now; see /v1/change")
            }
        })
    }
}
