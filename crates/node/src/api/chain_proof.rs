//! A chain's tips and terms with their proof, so that one validator's answer is enough.

use super::{Api, locks::pending, problems, reads::registered};
use axum::{
    Json,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use futures::{StreamExt, future::try_join};
use lattice_consensus::{Finalized, Mode};
use lattice_http::{
    Problem,
    server::{Hint, Path, Query, Subject, Wait},
    wire::{EarlyVoucher, Outline, Voucher},
};
use lattice_protocol::{ChainName, ChainProof, Digest, ReaderWitness};
use lattice_relay::State as RelayState;
use serde::Deserialize;
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::time::timeout;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Known {
    /// `wait_ms` waits for a relay height above this.
    after: Option<u64>,
    /// And for tips and terms with another hash than this.
    unlike: Option<Digest>,
    /// Random bytes. The proof is then of a relay block that holds them, and so was made after them.
    /// With `hint` too, it may still show a block as pending that has a quick proof.
    nonce: Option<Digest>,
}

/// A chain's tips and terms, proven against a final relay header.
#[utoipa::path(get, path = "/v1/chains/{name}/proof",
    params(("name" = ChainName, Path), Known, Wait, Hint),
    responses((status = 200, description = "At the newest height, also if the wait ran out",
        body = ChainProof)))]
pub async fn chain_proof(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
    Query(Known { after, unlike, nonce }): Query<Known>,
    Query(wait): Query<Wait>,
    Query(Hint { hint }): Query<Hint>,
) -> Result<Json<ChainProof>, Problem> {
    if let Some(nonce) = nonce {
        let (height, witness) = api.holding(nonce, Subject::Chain(&name), hint).await?;
        return api.chain_proofs.of(&height, &name, Some(witness)).map(Json);
    }
    let hint = hint && api.state()?.chain(&name).is_some();
    let height = {
        let state = api.state_for(Subject::Chain(&name), hint).await?;
        registered(&state, &name).map(|_| state.height())?
    };
    let is_news = |newest: &Finalized| {
        Some(newest.header.height) > after
            && newest.state.chain(&name).map(|chain| chain.info().digest()) != unlike
    };
    let newest = async {
        api.newest_that(wait.time(), is_news).await;
        api.newest_that(api.patience(), |newest| newest.header.height >= height).await
    };
    let newest = api.limits.waits.take(1)?.hold(newest).await?.ok_or_else(problems::not_synced)?;
    api.chain_proofs.of(&newest, &name, None).map(Json)
}

/// More uncertain relay blocks than this are waited for.
const MOST_OUTLINES: usize = 8;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Haste {
    /// Outline the relay blocks that may be final, and do not wait for them.
    #[serde(default)]
    early: bool,
}

fn outline(state: &RelayState, name: &ChainName) -> Option<Outline> {
    let chain = state.chain(name).filter(|_| state.moved_to().is_none())?.info();
    let (included, chain_updates) = (chain.included.id, chain.chain_updates());
    Some(Outline { height: state.height(), included, chain_updates })
}

/// This validator's word on a chain, without asking any other. A quorum's words miss nothing that is final,
/// or with `hint` or `early` no ruling.
#[utoipa::path(get, path = "/v1/chains/{name}/voucher", params(("name" = ChainName, Path), Haste, Hint),
    responses((status = 200, description = "For its newest final state", body = EarlyVoucher)))]
pub async fn voucher(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
    Query(Haste { early }): Query<Haste>,
    Query(Hint { hint }): Query<Hint>,
) -> Result<Json<EarlyVoucher>, Problem> {
    let of = |state: &RelayState| Voucher {
        height: state.height(),
        chain: state.chain(&name).map(|chain| chain.info().digest()),
    };
    // It may have helped to finalize a block, and not been told. After a start it cannot know until
    // its next such vote, whose block is on top of the earlier ones.
    let (state, consensus) = (api.validator.state(), api.validator.consensus());
    let (own, certified) = (of(&state), consensus.certified_height());
    if certified == 0 || !matches!(api.validator.status().mode, Mode::Voting | Mode::Behind) {
        return Err(problems::not_synced());
    }
    // Once the epoch has closed, another may change the chain.
    let is_same =
        |later: &Arc<RelayState>| of(later).chain == own.chain && later.moved_to().is_none();
    let later = consensus.certified_above(own.height);
    let outlines =
        later.as_ref().filter(|it| early && it.len() < MOST_OUTLINES).and_then(|later| {
            [&state]
                .into_iter()
                .chain(later)
                .map(|it| outline(it, &name))
                .collect::<Option<Vec<_>>>()
        });
    let outlines = outlines.unwrap_or_default();
    let state = match later {
        Some(later) if later.iter().all(is_same) => state,
        _ if !outlines.is_empty() => {
            return Ok(Json(EarlyVoucher { voucher: own, is_early: true, outlines }));
        }
        _ => {
            let newest =
                api.newest_that(api.patience(), |newest| newest.header.height >= certified);
            let newest = api.limits.waits.take(1)?.hold(newest).await?;
            newest.ok_or_else(problems::not_synced)?.state.clone()
        }
    };
    // Only now has it the inclusion of any block that an earlier run has locked.
    let state = if hint || early { state } else { api.beyond_own_locks(state, &name).await? };
    // A chain that is on its way from the last epoch is not absent.
    let is_sure = state.moved_to().is_none() && state.knows_of(&name);
    let voucher = EarlyVoucher { voucher: of(&state), is_early: false, outlines };
    is_sure.then_some(Json(voucher)).ok_or_else(super::moved::away)
}

#[derive(Deserialize)]
pub struct Floor {
    min_height: Option<u64>,
}

/// Holds a read until the state has reached `min_height`. A reader that has had a height proven
/// current so gets current hints.
pub async fn from_height(
    State(api): State<Arc<Api>>,
    Query(Floor { min_height }): Query<Floor>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if min_height > Some(api.validator.state().height()) {
        let reached =
            api.newest_that(api.patience(), |newest| Some(newest.header.height) >= min_height);
        api.limits.waits.take(1)?.hold(reached).await?.ok_or_else(problems::not_synced)?;
    }
    Ok(next.run(request).await)
}

impl Api {
    /// A final relay block that holds `nonce`. Unless a `hint` will do, it has the rulings on the subject's
    /// blocks that have quick proofs.
    pub(super) async fn holding(
        &self,
        nonce: Digest,
        subject: Subject<'_>,
        hint: bool,
    ) -> Result<(Arc<Finalized>, ReaderWitness), Problem> {
        if hint {
            return self.next_holding(nonce).await;
        }
        let (held, ruled) =
            try_join(self.next_holding(nonce), self.state_for(subject, false)).await?;
        let is_behind = held.0.header.height < ruled.height()
            && pending(&held.0.state, subject) != pending(&ruled, subject);
        if is_behind { self.next_holding(nonce).await } else { Ok(held) }
    }

    async fn next_holding(
        &self,
        nonce: Digest,
    ) -> Result<(Arc<Finalized>, ReaderWitness), Problem> {
        self.state()?;
        let proven = self
            .limits
            .waits
            .take(1)?
            .hold(timeout(self.patience(), self.until_held(nonce)))
            .await?;
        proven.ok().flatten().ok_or_else(problems::not_synced)
    }

    async fn until_held(&self, nonce: Digest) -> Option<(Arc<Finalized>, ReaderWitness)> {
        let (validator, mut heights) = (self.validator.index(), pin!(self.heights()));
        let (root, among_readers) = self.validator.until_proven(nonce).await;
        loop {
            let Some(height) = heights.next().await? else { continue };
            if height.state.readers(validator) == Some(root) {
                let among_validators = height.state.readers_branch(validator)?;
                return Some((
                    height,
                    ReaderWitness { among_readers, validator, among_validators },
                ));
            }
        }
    }

    pub(super) async fn newest_that(
        &self,
        limit: Duration,
        test: impl Fn(&Finalized) -> bool,
    ) -> Option<Arc<Finalized>> {
        let mut newest = self.newest.subscribe();
        let passed = newest.wait_for(|newest| newest.as_deref().is_some_and(&test));
        timeout(limit, passed).await.ok()?.ok()?.clone()
    }
}
