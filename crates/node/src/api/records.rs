//! Reads that only validators answer: for people, the explorer and audits.

use super::{Api, idle_mailboxes::Purpose, problems, reads::chain_info};
use axum::{
    Json,
    extract::State,
    http::header,
    response::{IntoResponse, Response, sse},
};
use futures::{StreamExt, stream};
use lattice_http::{
    Code, Problem,
    server::{Binary, Hint, Path, Query, Reads, Subject, event_stream, send},
    wire::{ChainInfo, RelayEntry, ValidatorInfo},
};
use lattice_protocol::{BlockId, ChainName, Header, Proof, ValidatorIndex, Verdict, encode};
use lattice_relay::{Dispute, Offence};
use serde::{Deserialize, Serialize};
use std::{pin::pin, sync::Arc};
use utoipa::{IntoParams, ToSchema};

const MAX_HEADERS: u64 = 1000;

/// A JSON answer that may be large.
fn large(api: &Api, json: bytes::Bytes) -> Result<Response, Problem> {
    Ok(([(header::CONTENT_TYPE, "application/json")], send(&api.limits, json)?).into_response())
}

fn json(value: &impl Serialize) -> bytes::Bytes {
    serde_json::to_vec(value).expect("it is plain data").into()
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Tips {
    /// The final tips need have only what the relay chain has ruled, so no quick proof is waited for.
    // One chain whose proven block is disputed then holds nobody up. It is off because a tip can be older
    // than a proof that the caller has. Turn it on to get only names, terms or backers. Nothing was
    // measured. See `journal/decisions/reads/reads-miss-no-quick-proof.md`.
    #[serde(default)]
    ruled: bool,
}

/// Every chain.
#[utoipa::path(get, path = "/v1/chains", params(Hint, Tips,
        ("arrived" = Option<bool>, Query, description = "Answer also while some chains are on their way from the last epoch, and leave those out. `/v1/change` names them")),
    responses((status = 200, description = "By name", body = Vec<ChainInfo>)))]
pub async fn chains(
    State(api): State<Arc<Api>>,
    Query(Hint { hint }): Query<Hint>,
    Query(Tips { ruled }): Query<Tips>,
) -> Result<Response, Problem> {
    let subject = if ruled { Subject::Terms } else { Subject::Chains };
    let (validator_set, state) =
        (api.validator.validator_set(), api.state_for(subject, hint).await?);
    let all: Vec<_> =
        state.chains().map(|chain| chain_info(validator_set, &state, chain)).collect();
    large(&api, json(&all))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// Only blocks with a higher number.
    after: Option<u64>,
    /// Also those with that very number and a higher id. The next page begins so.
    past: Option<BlockId>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Revived {
    /// Answer for the epochs that this one has revived, from this validator's own chunks of them.
    #[serde(default)]
    revived: bool,
}

/// A page of the chain's signed headers whose chunks this validator took, by number and then by id.
#[utoipa::path(get, path = "/v1/chains/{name}/held", params(("name" = ChainName, Path), After, Revived),
    responses((status = 200, description = "A block comes once for each key that has signed it. The page ends with the block that brings it to 64", body = Vec<Object>)))]
pub async fn held(
    State(api): State<Arc<Api>>,
    Path(name): Path<ChainName>,
    Query(After { after, past }): Query<After>,
    Query(Revived { revived }): Query<Revived>,
) -> Result<Response, Problem> {
    if revived {
        let held = match api.predecessor.kept_estate() {
            Some(estate) => estate.held(name, (after.unwrap_or(0), past)).await?,
            None => Vec::new(),
        };
        return large(&api, json(&held));
    }
    api.state()?;
    let held = api.validator.held(&name, after.unwrap_or(0), past).await;
    let not_whole = |_| Code::Unavailable.because("this validator's disk is not whole yet");
    large(&api, json(&held.map_err(not_whole)?))
}

/// A block's header from this validator's own disk. It says nothing of how far the block has come.
#[utoipa::path(get, path = "/v1/blocks/{id}/header", params(("id" = BlockId, Path), Revived),
    responses((status = 200, description = "The id is its hash", body = Object)))]
pub async fn block_header(
    State(api): State<Arc<Api>>,
    Path(id): Path<BlockId>,
    Query(Revived { revived }): Query<Revived>,
) -> Result<Json<Header>, Problem> {
    let inherited = async || match api.predecessor.kept_estate() {
        Some(estate) => estate.own_header(id).await,
        None => Ok(None),
    };
    if revived {
        let denial = || Code::NoRecord.because("this validator has no such chunk from before");
        return inherited().await?.map(Json).ok_or_else(denial);
    }
    let absent = || Code::Unavailable.because("its header is not on this validator's disk");
    let header = match api.validator.header(id).await {
        None => inherited().await.ok().flatten(),
        own => own,
    };
    header.map(Json).ok_or_else(absent)
}

/// Every validator, as this one sees it.
#[utoipa::path(get, path = "/v1/validators", params(Hint),
    responses((status = 200, description = "By index", body = Vec<ValidatorInfo>)))]
pub async fn validators(
    State(api): State<Arc<Api>>,
    Query(hint): Query<Hint>,
) -> Result<Response, Problem> {
    let (validator, state) = (&api.validator, api.current_state(hint).await?);
    let members = (0..).zip(&validator.validator_set().genesis().validators);
    let all = members.map(|(index, member)| ValidatorInfo {
        index,
        identity: member.identity,
        api: state.locations().get(&index).map_or(&member.api, |place| &place.body.api).clone(),
        live: index == validator.index() || validator.consensus().seems_live(index),
        disabled: state.is_disabled(index),
    });
    large(&api, json(&all.collect::<Vec<_>>()))
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    Open,
    Valid,
    Invalid,
    /// An ancestor was found invalid first.
    Moot,
}

#[derive(Serialize, ToSchema)]
pub struct DisputeInfo {
    id: BlockId,
    chain: ChainName,
    number: u64,
    accuser: ValidatorIndex,
    opened_ms: u64,
    ended_ms: Option<u64>,
    votes_valid: usize,
    votes_invalid: usize,
    outcome: Outcome,
}

impl DisputeInfo {
    fn new(block: (BlockId, &ChainName, u64), dispute: &Dispute, ended_ms: Option<u64>) -> Self {
        Self {
            id: block.0,
            chain: block.1.clone(),
            number: block.2,
            accuser: dispute.accuser,
            opened_ms: dispute.opened_ms,
            ended_ms,
            votes_valid: dispute.valid.len(),
            votes_invalid: dispute.invalid.len(),
            outcome: match (dispute.outcome, ended_ms) {
                (Some(Verdict::Valid), _) => Outcome::Valid,
                (Some(Verdict::Invalid), _) => Outcome::Invalid,
                (None, Some(_)) => Outcome::Moot,
                (None, None) => Outcome::Open,
            },
        }
    }
}

/// The disputes that ended last, then the open ones.
#[utoipa::path(get, path = "/v1/disputes", params(Hint),
    responses((status = 200, description = "Oldest first", body = Vec<DisputeInfo>)))]
pub async fn disputes(
    State(api): State<Arc<Api>>,
    Query(hint): Query<Hint>,
) -> Result<Json<Vec<DisputeInfo>>, Problem> {
    let state = api.current_state(hint).await?;
    Ok(Json(disputes_of(&state)))
}

fn disputes_of(state: &lattice_relay::State) -> Vec<DisputeInfo> {
    let ended = state.recent_disputes().map(|ended| {
        let block = (ended.id, &ended.chain, ended.number);
        DisputeInfo::new(block, &ended.dispute, Some(ended.ended_ms))
    });
    let open = state.open_disputes().into_iter().map(|(block, dispute)| {
        let header = &block.header.body;
        DisputeInfo::new((block.id, &header.chain, header.number), dispute, None)
    });
    ended.chain(open).collect()
}

/// Why a validator is disabled (R9). `lattice verify --offences` checks it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ProvenOffence {
    #[schema(value_type = Object)]
    offence: Offence,
    /// Of the dispute's outcome. It is kept for good, like the offence.
    proof: Proof,
}

/// The evidence against each disabled validator: all of it, or 503.
#[utoipa::path(get, path = "/v1/offences", params(Hint, Purpose),
    responses((status = 200, description = "Oldest first", body = Vec<ProvenOffence>)))]
pub async fn offences(
    State(api): State<Arc<Api>>,
    Query(Purpose { copy }): Query<Purpose>,
    Query(hint): Query<Hint>,
) -> Result<Response, Problem> {
    let (state, permit) = (api.current_state(hint).await?, api.limits.streams.take(1)?);
    let own = permit.hold(super::heirlooms::own_offences(&api.validator, &state)).await?;
    let mut all = api.predecessor.heirlooms.offences(api.validator.validator_set(), copy)?;
    all.extend(own.map_err(problems::missing)?);
    large(&api, json(&all))
}

/// What each relay block causes, on all chains, from now on. Nothing is replayed.
#[utoipa::path(get, path = "/v1/events",
    responses((status = 200, description = "Server-sent events", body = String,
        content_type = "text/event-stream")))]
pub async fn events(State(api): State<Arc<Api>>) -> Result<Response, Problem> {
    api.state()?;
    let events = api.heights().flat_map(stream::iter).filter_map(async |height| {
        let (header, events) = (&height.header, &height.events);
        let data =
            serde_json::json!({"height": header.height, "time_ms": header.time_ms, "events": events});
        (!events.is_empty()).then(|| sse::Event::default().data(data.to_string()))
    });
    Ok(event_stream(api.limits.streams.take(1)?, events))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Serials {
    /// The lowest serial wanted.
    #[serde(default)]
    from: u64,
}

/// The serials of the blocks that this validator lately began to check for approval.
#[utoipa::path(get, path = "/v1/checks", params(Serials),
    responses((status = 200, description = "Since it last started", body = Vec<u64>)))]
pub async fn checks(
    State(api): State<Arc<Api>>,
    Query(Serials { from }): Query<Serials>,
) -> Result<Response, Problem> {
    let permit = api.limits.streams.take(1)?;
    let mut serials = permit.hold(api.validator.checks_begun()).await?;
    serials.retain(|&serial| serial >= from);
    large(&api, json(&serials))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Heights {
    from: u64,
    /// The last height wanted. By default the newest.
    to: Option<u64>,
}

/// The newest final height. It is below `wanted` only if the whole network's is.
async fn newest_height(api: &Api, wanted: u64) -> Result<u64, Problem> {
    let mut heights = pin!(api.heights());
    let is_behind = || api.validator.state().height() < wanted;
    if is_behind() {
        let arrival = async { while is_behind() && heights.next().await.is_some() {} };
        let permit = api.limits.waits.take(1)?;
        tokio::select! {
            vouched = permit.hold(api.until_current()) => { vouched??; }
            () = arrival => if is_behind() { return Err(problems::not_synced()) },
        }
    }
    Ok(api.validator.state().height())
}

/// The final relay headers that this validator has, among up to 1,000 heights.
#[utoipa::path(get, path = "/v1/relay/headers", params(Heights, Hint),
    responses((status = 200, description = "In order", body = Vec<RelayEntry>)))]
pub async fn relay_headers(
    State(api): State<Arc<Api>>,
    Query(Heights { from, to }): Query<Heights>,
    Query(hint): Query<Hint>,
) -> Result<Response, Problem> {
    let most = from.saturating_add(MAX_HEADERS - 1);
    let readiness = api.readiness();
    // A list without an end names the newest height, unless it is full.
    let newest = match to {
        None if !hint.hint && api.validator.state().height() < most => {
            api.current_state(hint).await?.height()
        }
        _ => newest_height(&api, to.unwrap_or(from).min(most)).await?,
    };
    let last = to.unwrap_or(newest).min(newest).min(most);
    let permit = api.limits.streams.take(1)?;
    let mut all = Vec::new();
    for height in from..=last {
        let header = permit.hold(api.validator.consensus().header(height)).await?;
        all.extend(header.map(|header| RelayEntry { digest: header.digest(), header }));
    }
    // One that is catching up must not pass off a part as the whole.
    if to.is_none() || all.len() != (from..=last).count() {
        readiness?;
    }
    large(&api, json(&all))
}

/// A final relay block of the last hour, and its finality certificate, in borsh.
#[utoipa::path(get, path = "/v1/relay/{height}", params(("height" = u64, Path)),
    responses((status = 200, description = "The block and its seal", body = Binary,
        content_type = "application/octet-stream")))]
pub async fn relay_block(
    State(api): State<Arc<Api>>,
    Path(height): Path<u64>,
) -> Result<Response, Problem> {
    let readiness = api.readiness();
    let absent = Code::UnknownBlock.because("that relay block is not here");
    if newest_height(&api, height).await? < height {
        return Err(absent);
    }
    let block = api.limits.streams.take(1)?.hold(api.validator.consensus().block(height)).await?;
    let block = block.ok_or_else(|| readiness.err().unwrap_or(absent))?;
    send(&api.limits, encode(&block).into())
}

/// This validator's genesis file. Compare its hash with one that you trust. The hash does not cover
/// the addresses, which are only this validator's word.
#[utoipa::path(get, path = "/v1/genesis",
    responses((status = 200, description = "The genesis", body = Object)))]
pub async fn genesis(State(api): State<Arc<Api>>) -> Result<Response, Problem> {
    let file = api.genesis.get_or_init(|| api.validator.validator_set().genesis().to_json().into());
    large(&api, file.clone())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_relay::testing::{Net, chain};

    /// Bug 1151. The child is on trial too, but nobody has accused it.
    #[test]
    fn a_dispute_stays_listed_when_its_block_lapses() {
        let mut net = Net::new(12, 2);
        let [slow, _child, other] = [0, 0, 1].map(|index| net.include(&chain(index)));
        for (accuser, serial) in [(11, slow), (10, other)] {
            net.step(&[net.votes(accuser, &[(serial, Verdict::Invalid)])]);
        }
        let listed = |net: &Net| {
            let all = disputes_of(&net.state).into_iter();
            Vec::from_iter(all.map(|it| (it.accuser, matches!(it.outcome, Outcome::Open))))
        };
        net.lapse(slow);
        assert_eq!(listed(&net), [(11, true), (10, true)]);
        net.step(&Vec::from_iter((0..9).map(|one| net.votes(one, &[(slow, Verdict::Valid)]))));
        assert_eq!(listed(&net), [(11, false), (10, true)]);
    }
}
