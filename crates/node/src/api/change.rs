//! The routes by which operators, clients and the next epoch follow a change of validators.

use super::{Api, hand_in::checked};
use axum::{
    Json,
    body::Body,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use lattice_http::{
    Code, Problem,
    server::{Binary, Hint, Query, send},
};
use lattice_protocol::{
    BlockId, ChainName, Change, ChangeInfo, Closing, Digest, Location, Proposal, Signed,
    ValidatorIndex, encode,
};
use lattice_relay::Rejection;
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

/// Room for a dealing among the most validators, or a signal with their longest URLs.
const MAX_CHANGE_BYTES: usize = 300 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Brief {
    /// Leave the endorsements out.
    #[serde(default)]
    brief: bool,
    /// But for this validator's.
    endorser: Option<ValidatorIndex>,
}

/// How far a change of validators has come.
#[utoipa::path(get, path = "/v1/change", params(Brief, Hint),
    responses((status = 200, description = "As this epoch has it", body = ChangeInfo)))]
pub async fn change(
    State(api): State<Arc<Api>>,
    Query(Brief { brief, endorser }): Query<Brief>,
    Query(hint): Query<Hint>,
) -> Result<Json<ChangeInfo>, Problem> {
    // A closing is for good, so it is told also while this epoch has no quorum.
    let own = api.validator.state();
    let state =
        if hint.hint && own.moved_to().is_some() { own } else { api.current_state(hint).await? };
    let mut info = state.change_info(api.validator.validator_set());
    info.endorsements.retain(|it| !brief || Some(it.validator) == endorser);
    Ok(Json(info))
}

/// Takes a validator's endorsement or move, a successor's signal, or an arrival.
#[utoipa::path(post, path = "/v1/change", request_body = Object,
    responses((status = 202, description = "It is on its way to the relay chain")))]
pub async fn send_change(State(api): State<Arc<Api>>, body: Body) -> Result<StatusCode, Problem> {
    checked(
        api,
        (body, MAX_CHANGE_BYTES),
        |code| code == Code::Stale,
        |api, change: Change| {
            let checked = api.state()?.check_change(api.validator.validator_set(), &change);
            checked.map_err(|why| match why {
                Rejection::Signature(_) => Code::BadSignature.because(why),
                Rejection::Duplicate | Rejection::Obsolete | Rejection::NotAdopted => {
                    Code::Stale.because(why)
                }
                Rejection::Awaits(_) => Code::Busy.because(why),
                _ => Code::BadRequest.because(why),
            })?;
            api.validator.consensus().forward(change.into());
            Ok(())
        },
    )
    .await
}

/// What turns the adopted charter into a genesis, in borsh.
#[utoipa::path(get, path = "/v1/change/opening",
    responses((status = 200, description = "Empty unless a successor is adopted", body = Binary,
        content_type = "application/octet-stream")))]
pub async fn opening(State(api): State<Arc<Api>>) -> Result<Response, Problem> {
    send(&api.limits, api.validator.state().frozen_opening().cloned().unwrap_or_default())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Known {
    /// Answer with nothing unless more chains than this are handed over.
    known: Option<usize>,
}

/// The chains that this closed epoch has handed over, with their proof, in borsh.
#[utoipa::path(get, path = "/v1/change/handover", params(Known),
    responses((status = 200, description = "An optional arrival", body = Binary,
        content_type = "application/octet-stream")))]
pub async fn handover(
    State(api): State<Arc<Api>>,
    Query(Known { known }): Query<Known>,
) -> Result<Response, Problem> {
    let newest = api.newest.borrow().clone();
    let arrival = newest.and_then(|newest| crate::courier::handover(&newest, known));
    send(&api.limits, encode(&arrival).into())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Named {
    chain: ChainName,
    block: BlockId,
}

/// Whether a block above its chain's final tip has lapsed or was found invalid, in any epoch.
#[utoipa::path(get, path = "/v1/change/barred", params(Named),
    responses((status = 200, description = "It covers all before the chain's arrival",
        body = bool, content_type = "application/json")))]
pub async fn barred(
    State(api): State<Arc<Api>>,
    Query(Named { chain, block }): Query<Named>,
) -> Result<Json<bool>, Problem> {
    let state = api.validator.state();
    let chain = state.chain(&chain).ok_or(Code::Unavailable.because("the chain is not here"))?;
    Ok(Json(chain.barred().any(|(_, id)| id == block)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Linked {
    /// Answer 503 unless this validator has seen its predecessor close.
    #[serde(default)]
    linked: bool,
    /// That of the next epoch, once this one has closed.
    #[serde(default)]
    later: bool,
}

impl Api {
    pub(super) fn has_inherited(&self) -> bool {
        self.idle_mailboxes.are_inherited(&self.validator.state())
            && self.depots.missing(&self.validator.state()) == 0
            && self.predecessor.heirlooms.are_safe()
    }

    fn heir(&self) -> Result<&lattice_client::Client, Problem> {
        self.heir.get().ok_or_else(|| Code::Unavailable.because("it has found no next epoch"))
    }
}

/// This validator's genesis without its chains' modules, which is all that a client needs.
#[utoipa::path(get, path = "/v1/change/genesis", params(Linked),
    responses((status = 200, description = "The genesis", body = Object)))]
pub async fn genesis(
    State(api): State<Arc<Api>>,
    Query(Linked { linked, later }): Query<Linked>,
) -> Result<Response, Problem> {
    if linked && !api.validator.validator_set().is_linked() {
        return Err(Code::Unavailable.because("the last epoch has not been seen to close"));
    }
    let (epoch, kept) = match later {
        true => (api.heir()?.validator_set(), &api.heirs_genesis),
        false => (api.validator.validator_set(), &api.clients_genesis),
    };
    let light = || epoch.genesis().without_records().to_json().into();
    let json = send(&api.limits, kept.get_or_init(light).clone())?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}

/// The digest of the places in this validator's genesis, and of all else that its hash leaves out.
#[utoipa::path(get, path = "/v1/change/hints",
    responses((status = 200, description = "The digest", body = Digest)))]
pub async fn hints(State(api): State<Arc<Api>>) -> Json<Digest> {
    Json(lattice_client::hints_of(api.validator.validator_set().genesis()))
}

/// The last epoch's closing, which ends the links in this one's genesis.
#[utoipa::path(get, path = "/v1/change/closing",
    responses((status = 200, description = "Null in a first epoch", body = Option<Closing>,
        content_type = "application/json")))]
pub async fn closing(State(api): State<Arc<Api>>) -> Result<Json<Option<Closing>>, Problem> {
    api.link()?;
    Ok(Json(api.validator.validator_set().links().pop().and_then(|own| own.closing)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OfChain {
    /// Answer null also if this chain was registered in this epoch.
    chain: Option<ChainName>,
}

/// The hash of the last epoch's URLs, for as long as a block that is absent here may be there.
#[utoipa::path(get, path = "/v1/change/earlier", params(OfChain),
    responses((status = 200, description = "Null once it has retired", body = Option<Digest>,
        content_type = "application/json")))]
pub async fn earlier(
    State(api): State<Arc<Api>>,
    Query(OfChain { chain }): Query<OfChain>,
) -> Json<Option<Digest>> {
    let (own, state) = (api.validator.validator_set(), api.validator.state());
    let is_new = chain.is_some_and(|name| {
        state.chain(&name).is_some()
            && state.arrived_tips().is_none_or(|all| !all.contains_key(&name))
            && own.opening().is_none_or(|it| it.chain(&name).is_none())
    });
    let serves = api.predecessor.client.is_some() && !api.predecessor.has_retired();
    let serving = own.genesis().follows.as_ref().filter(|_| !is_new && serves);
    Json(serving.map(|follows| Proposal::hash_of(&follows.predecessor_apis)))
}

/// Whether this validator has copied the last epoch's evidence, and its idle chains' proofs and mailboxes.
#[utoipa::path(get, path = "/v1/change/inherited",
    responses((status = 200, description = "True once all is on its disk", body = bool,
        content_type = "application/json")))]
pub async fn inherited(State(api): State<Arc<Api>>) -> Json<bool> {
    Json(api.has_inherited())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct KnownMoves {
    /// Answer at once, and with nothing if the locations have this hash.
    known: Option<Digest>,
    /// Those of the epoch before, as far as this validator has learned them.
    #[serde(default)]
    earlier: bool,
    /// The same for the next epoch.
    #[serde(default)]
    later: bool,
}

/// The signed location of each validator that has moved.
#[utoipa::path(get, path = "/v1/change/locations", params(KnownMoves),
    responses((status = 200, description = "By index", body = Vec<Object>)))]
pub async fn locations(
    State(api): State<Arc<Api>>,
    Query(KnownMoves { known, earlier, later }): Query<KnownMoves>,
) -> Result<Json<Vec<Signed<Location>>>, Problem> {
    let all = match known {
        _ if earlier => api.predecessor.client.iter().flat_map(|old| old.locations()).collect(),
        _ if later => api.heir()?.locations(),
        Some(_) => Vec::from_iter(api.validator.state().locations().values().cloned()),
        None => api.current_state(Hint::default()).await?.locations().values().cloned().collect(),
    };
    let is_known = known == Some(Location::digest_of(all.iter().map(|it| &it.body)));
    Ok(Json(if is_known { Vec::new() } else { all }))
}
