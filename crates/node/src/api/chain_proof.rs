//! A chain's tips and terms with their proof, so that one validator's answer is enough.

use super::{
    Api, problems,
    reads::{QUORUM_TIME, registered},
};
use axum::{Json, extract::State};
use lattice_consensus::Finalized;
use lattice_http::{
    Problem,
    server::{Hint, Path, Query, Wait},
    wire::Voucher,
};
use lattice_protocol::{ChainName, ChainProof, Digest};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Known {
    /// `wait_ms` waits for a relay height above this.
    after: Option<u64>,
    /// And for tips and terms with another hash than this.
    unlike: Option<Digest>,
}

/// A chain's tips and terms, proven against a final relay header.
#[utoipa::path(get, path = "/v1/chains/{name}/proof",
    params(("name" = ChainName, Path), Known, Wait, Hint),
    responses((status = 200, description = "At the newest height, also if the wait ran out",
        body = ChainProof)))]
pub async fn chain_proof(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
    Query(Known { after, unlike }): Query<Known>,
    Query(wait): Query<Wait>,
    Query(Hint { hint }): Query<Hint>,
) -> Result<Json<ChainProof>, Problem> {
    let hint = hint && api.state()?.chain(&name).is_some();
    let height = {
        let state = api.current_state(Hint { hint }).await?;
        registered(&state, &name).map(|_| state.height())?
    };
    let is_news = |newest: &Finalized| {
        Some(newest.header.height) > after
            && newest.state.chain(&name).map(|chain| chain.info().digest()) != unlike
    };
    let newest = async {
        api.newest_that(wait.time(), is_news).await;
        api.newest_that(QUORUM_TIME, |newest| newest.header.height >= height).await
    };
    let newest = api.limits.waits.take(1)?.hold(newest).await?.ok_or_else(problems::not_synced)?;
    Ok(Json(ChainProof {
        chain: registered(&newest.state, &name)?.info(),
        state_witness: newest.state.witness(&name).ok_or_else(problems::not_synced)?,
        finality_certificate: newest.finality_certificate.clone(),
    }))
}

/// This validator's word on a chain, without asking any other. A quorum's words miss nothing that is final.
#[utoipa::path(get, path = "/v1/chains/{name}/voucher", params(("name" = ChainName, Path)),
    responses((status = 200, description = "For its newest final state", body = Voucher)))]
pub async fn voucher(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
) -> Result<Json<Voucher>, Problem> {
    let of = |state: &lattice_relay::State| Voucher {
        height: state.height(),
        chain: state.chain(&name).map(|chain| chain.info().digest()),
    };
    // It may have helped to finalize a block, and not been told. After a start it cannot know until
    // its next such vote, whose block is on top of the earlier ones.
    let (state, consensus) = (api.state()?, api.validator.consensus());
    let (own, certified) = (of(&state), consensus.certified_height());
    if certified == 0 {
        return Err(problems::not_synced());
    }
    let later = consensus.certified_above(own.height);
    if later.is_some_and(|states| states.iter().all(|state| of(state).chain == own.chain)) {
        return Ok(Json(own));
    }
    let newest = api.newest_that(QUORUM_TIME, |newest| newest.header.height >= certified);
    let newest = api.limits.waits.take(1)?.hold(newest).await?.ok_or_else(problems::not_synced)?;
    Ok(Json(of(&newest.state)))
}

impl Api {
    async fn newest_that(
        &self,
        limit: Duration,
        test: impl Fn(&Finalized) -> bool,
    ) -> Option<Arc<Finalized>> {
        let mut newest = self.newest.subscribe();
        let passed = newest.wait_for(|newest| newest.as_deref().is_some_and(&test));
        timeout(limit, passed).await.ok()?.ok()?.clone()
    }
}
