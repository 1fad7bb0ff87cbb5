//! What producers and owners send to a validator.

use super::{Api, padded::Padded, places::Sender, problems};
use axum::{
    Extension,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, stream};
use lattice_client::is_saved;
use lattice_http::{
    Code, Problem,
    pass::{PASS_HEADER, Pass, SignedPass},
    question::{RUN_NONCE_HEADER, nonce, overrun},
    server::{
        Binary, Caller, Connection, Hint, Permit, Query, declared_length, receive, receive_on,
    },
    wire::{ASK_BYTES, HEARTBEAT, HandInStep, MAX_TEAM, SIGNED_HEADER, UNBUFFERED},
};
use lattice_protocol::{
    BlockId, Candidate, ChainUpdate, Digest, Entry, PublicKey, Saving, Signature,
    SignedChainUpdate, SignedHeader, ValidatorIndex, decode,
};
use lattice_relay::{Chain, Standing};
use lattice_validator::{Declined, HandIn, Handle};
use serde::{Deserialize, de::DeserializeOwned};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::oneshot,
    task::JoinHandle,
    time::{sleep, timeout},
};
use utoipa::{IntoParams, ToSchema};

/// Caddy and Traefik can cut off an answer that begins before they have noticed the request's end.
const PROXY_PAUSE: Duration = Duration::from_millis(50);
const MAX_CANDIDATE_BYTES: usize = 16 << 10;
/// Room for the largest chain update, in hex.
const MAX_CHAIN_UPDATE_BYTES: usize = 2 * lattice_relay::MAX_CHAIN_UPDATE_BYTES;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Team {
    /// Everyone who is being asked, separated by commas. The first three share the distribution of
    /// the chunks, so give each the same list.
    backers: String,
    /// By default the answer begins before the bundle is read, which most proxies cannot carry.
    /// `ask` only tells whether the backer would take the block now, and drops a body of up to
    /// 12 KiB. The answer to `send` begins once the bundle has arrived.
    #[param(inline)]
    step: Option<Step>,
    /// The body is only the first of the bundle's 16 stripes, and `/v1/hand-in/stripe` brings the
    /// others. It needs `lattice-run-nonce`.
    #[serde(default)]
    striped: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Step {
    /// Only whether the backer would take the block now. The body is dropped.
    Ask,
    /// The answer begins once the bundle has arrived.
    Send,
}

fn signed_header(headers: &HeaderMap) -> Result<SignedHeader, Problem> {
    decode_header(headers.get(SIGNED_HEADER).map_or(&[], |value| value.as_bytes()))
}

fn decode_header(hex: &[u8]) -> Result<SignedHeader, Problem> {
    let bytes = hex::decode(hex).ok();
    let malformed = || format!("{SIGNED_HEADER} must hold a signed header, as hex of borsh");
    bytes.and_then(|bytes| decode(&bytes).ok()).ok_or_else(|| Code::BadRequest.because(malformed()))
}

/// A hand-in's head, by whichever route it came.
struct Head<'a> {
    header: SignedHeader,
    backers: &'a str,
    /// Hex, and empty if there is none.
    pass: &'a [u8],
    step: Option<Step>,
    is_proxied: bool,
    nonce: Option<Digest>,
}

/// A pass that is wrong counts as none, since its key may just have been retired.
fn sender(api: &Api, header: &SignedHeader, pass: &[u8]) -> Sender {
    let pass = hex::decode(pass).ok().and_then(|bytes| decode::<SignedPass>(&bytes).ok());
    let (validator, state) = (&api.validator, api.validator.state());
    let is_good = |pass: SignedPass| {
        pass.body == Pass { block: header.body.id(), backer: validator.index() }
            && state.chain(&header.body.chain).is_some_and(|it| it.producers.contains(&pass.key))
            && pass.check(validator.validator_set()).is_ok()
    };
    if pass.is_some_and(is_good) { Sender::Producer } else { Sender::Anybody }
}

fn team(api: &Api, list: &str) -> Result<Vec<ValidatorIndex>, Problem> {
    let thresholds = api.validator.validator_set().thresholds();
    let parse = |index: &str| index.parse().ok().filter(|&index| thresholds.contains(index));
    let team: Option<Vec<_>> = list.split(',').map(parse).collect();
    let sound = |team: &Vec<_>| team.len() <= MAX_TEAM && team.contains(&api.validator.index());
    let malformed =
        || format!("backers must name up to {MAX_TEAM} validators, this one among them");
    team.filter(sound).ok_or_else(|| Code::BadRequest.because(malformed()))
}

/// Hands a block to a backer. The answer has one JSON value on each line.
#[utoipa::path(post, path = "/v1/hand-in",
    params(Team, ("lattice-header" = String, Header, description = "Hex of the signed header"),
        ("lattice-pass" = Option<String>, Header, description = "Hex of a producer's signed \
            statement of the block's id and this backer's index. Without it, the hand-in competes \
            with whoever replays the header"),
        ("lattice-run-nonce" = Option<String>, Header, description = "Hex of 32 random bytes. With \
            it, a refusal of the block as too slow is signed")),
    request_body(description = "The bundle", content = Binary,
        content_type = "application/octet-stream"),
    responses((status = 200, description = "Heartbeats, then the outcome", body = HandInStep,
        content_type = "application/x-ndjson"),
        (status = 204, description = "To `step=ask`: it would take the block")))]
pub async fn hand_in(
    State(api): State<Arc<Api>>,
    Query(Team { backers, step, striped }): Query<Team>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let header = signed_header(&headers)?;
    let pass = headers.get(PASS_HEADER).map_or(&[][..], |value| value.as_bytes());
    let is_proxied = headers.contains_key("x-forwarded-for");
    let nonce = nonce(&headers, RUN_NONCE_HEADER);
    let body = match (striped, nonce) {
        (false, _) => body,
        (true, Some(nonce)) => {
            api.stripes.clone().join(nonce, body, header.body.bundle_bytes as usize)
        }
        (true, None) => {
            return Err(Code::BadRequest.because(format!("stripes need {RUN_NONCE_HEADER}")));
        }
    };
    let head = Head { header, backers: &backers, pass, step, is_proxied, nonce };
    answer(api, head, connection, body).await
}

/// A hand-in that is begun before its block exists, to keep TCP's window open for up to 300 s.
/// Most proxies cannot carry it, so use it only if `/healthz` comes with `Connection: lattice-direct`.
#[utoipa::path(post, path = "/v1/hand-in/ahead",
    request_body(content = Binary, content_type = "application/octet-stream",
        description = "A line with the backers, the hex of the signed header and that of any pass, \
            with spaces between, and then the bundle. Zero bytes before and after those are dropped."),
    responses((status = 200, description = "As for a hand-in", body = HandInStep,
        content_type = "application/x-ndjson")))]
pub async fn ahead(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let mut padded = Padded::new(body);
    let line = padded.line().await?.ok_or_else(|| Code::BadRequest.because("no block came"))?;
    let (backers, header) = line.split_once(' ').unwrap_or_default();
    let (header, pass) = header.split_once(' ').unwrap_or((header, ""));
    let header = decode_header(header.as_bytes())?;
    let bundle = padded.bundle(header.body.bundle_bytes as usize);
    let (pass, nonce) = (pass.as_bytes(), nonce(&headers, RUN_NONCE_HEADER));
    let head = Head { header, backers, pass, step: None, is_proxied: false, nonce };
    answer(api, head, connection, bundle).await
}

async fn answer(
    api: Arc<Api>,
    Head { header, backers, pass, step, is_proxied, nonce }: Head<'_>,
    connection: Connection,
    body: Body,
) -> Result<Response, Problem> {
    let backers = team(&api, backers)?;
    let (block, chain, number) = (header.body.id(), &header.body.chain, header.body.number);
    tracing::debug!(target: "lattice::block", %block, %chain, number, "handed in");
    api.validator.recall_held(chain).await;
    let turn = api.header_checks.wait(Caller::current()).await;
    let sender = sender(&api, &header, pass);
    let declared = declared_length(&body).filter(|_| step != Some(Step::Ask));
    let place = admit(&api, &header, sender, connection, declared);
    drop(turn);
    let place = place.inspect_err(|problem| log_refusal(block, problem))?;
    if step == Some(Step::Ask) {
        place.waiting.hold(receive_on(&place.upload, body, ASK_BYTES)).await??;
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    api.validator.ask_for_seat(&header);
    let (validator, saving) = (api.validator.clone(), header.saving());
    let (work, reading) = begin(api, header, backers, place, (body, nonce));
    if step == Some(Step::Send) {
        _ = reading.await;
        if is_proxied {
            sleep(PROXY_PAUSE).await;
        }
    }
    let lines = Body::from_stream(stream::unfold(Some(work), move |work| {
        next_line(work, validator.clone(), saving)
    }));
    Ok(([("content-type", "application/x-ndjson"), UNBUFFERED], lines).into_response())
}

fn log_refusal(block: BlockId, problem: &Problem) {
    tracing::debug!(target: "lattice::block", %block, why = problem.detail, "refused");
}

/// What a hand-in holds from the backer's agreement on.
struct Place {
    sender: Sender,
    waiting: Permit,
    upload: Permit,
    reserved: Box<dyn Send + Sync>,
}

/// Refuses what it can before the bundle is read.
fn admit(
    api: &Api,
    header: &SignedHeader,
    sender: Sender,
    connection: Connection,
    declared: Option<u64>,
) -> Result<Place, Problem> {
    api.validator.may_hand_in(header).map_err(problems::declined)?;
    let length = header.body.bundle_bytes;
    if declared.is_some_and(|declared| declared != u64::from(length)) {
        return Err(Code::WrongBundle.because(format!("the header says {length} bytes")));
    }
    let window = api.validator.state().chain(&header.body.chain).map_or(0, Chain::window);
    let (waiting, upload) = match sender {
        Sender::Producer => api.hand_ins.take(&header.body.chain, window)?,
        Sender::Anybody => api.hand_ins.take_without_pass(&header.body.chain)?,
    };
    // Beyond its chain's equal share, the connection is like any other from its address.
    let share = connection.reservable() / api.validator.state().chain_count().max(1);
    let share = if sender == Sender::Producer { share - share / 4 } else { share / 4 };
    let is_in_share = api.hand_ins.under_way(&header.body.chain, sender) <= share;
    let reserved = Box::new(is_in_share.then(|| connection.reserve()));
    Ok(Place { sender, waiting, upload, reserved })
}

/// Gives the work, and what ends once the bundle has been read or given up.
fn begin(
    api: Arc<Api>,
    header: SignedHeader,
    backers: Vec<ValidatorIndex>,
    Place { sender, waiting, upload, reserved }: Place,
    (body, nonce): (Body, Option<Digest>),
) -> (Work, oneshot::Receiver<()>) {
    let (block, length, caller) = (header.body.id(), header.body.bundle_bytes, Caller::current());
    let (read, reading) = oneshot::channel();
    let validator = api.validator.clone();
    let work = async move {
        let _reserved = reserved;
        let bundle = waiting.hold(receive_on(&upload, body, length as usize)).await??;
        drop(read);
        if sender == Sender::Anybody {
            waiting.hold(upload.hold(screen(&api, caller, &header, &bundle))).await???;
        }
        drop(upload);
        let chain = header.body.chain.clone();
        let backed =
            waiting.hold(api.validator.hand_in(HandIn { header, backers, bundle })).await?;
        if matches!(backed, Err(Declined::WrongBundle)) {
            api.hand_ins.note_wrong_bundle(&chain);
        }
        backed.map_err(|why| problems::unsaved(why, api.validator.status().repair.disk.is_full))
    };
    let work = work.inspect_err(move |problem| log_refusal(block, problem));
    let last_line = work.map(move |outcome| match (outcome, nonce) {
        (Ok(candidate), _) => HandInStep::Saved(Box::new(candidate)),
        (Err(Problem { code: Code::TooSlow, detail, .. }), Some(nonce)) => {
            HandInStep::Overrun { detail, signature: validator.sign_word(&overrun(nonce, block)) }
        }
        (Err(problem), _) => HandInStep::Declined(problem),
    });
    // A task of its own, so that the backer's work goes on if the producer hangs up.
    (tokio::spawn(last_line), reading)
}

/// The workers charge a bundle to its chain, although anyone can replay a header with other bytes.
/// So once that has happened, the chain's bundles without a pass are first encoded in their senders'
/// turns.
async fn screen(
    api: &Arc<Api>,
    caller: Caller,
    header: &SignedHeader,
    bundle: &Bytes,
) -> Result<(), Problem> {
    if !api.hand_ins.is_screened(&header.body.chain) {
        return Ok(());
    }
    let turn = api.screening.wait(caller).await;
    let (api, header, bundle) = (api.clone(), header.clone(), bundle.clone());
    let work = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        if api.validator.is_bundle_of(&header, &bundle) {
            return Ok(());
        }
        api.hand_ins.note_wrong_bundle(&header.body.chain);
        Err(problems::declined(Declined::WrongBundle))
    });
    work.await.map_err(|error| Code::Internal.because(error))?
}

type Work = JoinHandle<HandInStep>;

async fn next_line(
    work: Option<Work>,
    validator: Handle,
    saving: Saving,
) -> Option<(Result<Bytes, Infallible>, Option<Work>)> {
    let mut work = work?;
    let (step, work) = match timeout(HEARTBEAT, &mut work).await {
        Err(_) => {
            // A busy event loop must not make the backer seem silent.
            let alone = timeout(HEARTBEAT / 5, validator.saved_alone(saving)).await.ok().flatten();
            (alone.map_or(HandInStep::Working, |it| HandInStep::Alone(it.into())), Some(work))
        }
        Ok(Ok(last)) => (last, None),
        Ok(Err(error)) => (HandInStep::Declined(Code::Internal.because(error)), None),
    };
    let mut line = serde_json::to_vec(&step).ok()?;
    line.push(b'\n');
    Some((Ok(line.into()), work))
}

/// Whether the relay chain has room for a block. Any validator answers, not only the chain's
/// backers.
#[utoipa::path(get, path = "/v1/admission",
    params(("lattice-header" = String, Header, description = "Hex of the signed header"), Hint),
    responses((status = 204, description = "It has")))]
pub async fn admission(
    State(api): State<Arc<Api>>,
    Query(hint): Query<Hint>,
    headers: HeaderMap,
) -> Result<StatusCode, Problem> {
    let header = signed_header(&headers)?;
    let turn = api.header_checks.wait(Caller::current()).await;
    header.check(api.validator.validator_set()).map_err(|bad| Code::BadSignature.because(bad))?;
    drop(turn);
    let state = api.current_state(hint).await?;
    let letters = state.admit_letters(api.validator.validator_set(), &header.body);
    let Err(refusal) = state.admit(&header).and(letters) else { return Ok(StatusCode::NO_CONTENT) };
    let chain = state.chain(&header.body.chain);
    let chain_updates = chain.map(|chain| chain.sequence.saturating_add(chain.registrar_sequence));
    Err(Problem { chain_updates, ..problems::refusal(&refusal) })
}

/// Reads a JSON body, and gives it to `check` off the async threads. A failure that `is_doubtful`
/// may only show that this validator is behind, so the check is repeated once a quorum has spoken.
pub(super) async fn checked<T: DeserializeOwned + 'static>(
    api: Arc<Api>,
    (body, limit): (Body, usize),
    is_doubtful: fn(Code) -> bool,
    check: fn(&Api, T) -> Result<(), Problem>,
) -> Result<StatusCode, Problem> {
    api.state()?;
    let waiting = api.limits.waits.take(1)?;
    let (json, upload) = receive(&api.limits, body, limit).await?;
    let run = || async {
        let turn = waiting.hold(upload.hold(api.checking.wait(Caller::current()))).await??;
        let (api, json) = (api.clone(), json.clone());
        let work = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            check(&api, serde_json::from_slice(&json).map_err(|why| Code::BadRequest.because(why))?)
        });
        work.await.map_err(|error| Code::Internal.because(error))?.map(|()| StatusCode::ACCEPTED)
    };
    match run().await {
        Err(no) if is_doubtful(no.code) => {
            waiting.hold(upload.hold(api.until_current())).await???;
            run().await
        }
        answer => answer,
    }
}

/// Asks this validator to see a saved block onto the relay chain, in case its backers do not.
#[utoipa::path(post, path = "/v1/candidates",
    request_body(description = "What a hand-in ended with", content = Object),
    responses((status = 202, description = "It will")))]
pub async fn candidate(State(api): State<Arc<Api>>, body: Body) -> Result<StatusCode, Problem> {
    // Deliveries take these refusals only as signs.
    let is_doubtful = |_| false;
    checked(api, (body, MAX_CANDIDATE_BYTES), is_doubtful, |api, candidate: Candidate| {
        let validator_set = api.validator.validator_set();
        let entry = Entry::Candidate(Box::new(candidate.clone()));
        match api.state()?.standing(validator_set, &entry) {
            Standing::Spent(why @ lattice_relay::Rejection::Duplicate) => {
                return Err(Code::AlreadyIncluded.because(why));
            }
            Standing::Spent(why) => return Err(Code::Stale.because(why)),
            Standing::Ready | Standing::Early => {}
        }
        if !is_saved(validator_set, candidate.header.body.id(), &candidate) {
            return Err(Code::BadSignature.because("it is not backed twice and saved"));
        }
        api.validator.consensus().forward(entry);
        Ok(())
    })
    .await
}

/// A chain update with its signature.
#[derive(ToSchema)]
#[schema(as = SignedOrder)]
#[expect(dead_code, reason = "it only gives the generic `SignedOrder` a schema")]
struct ChainUpdateSchema {
    body: ChainUpdate,
    key: PublicKey,
    signature: Signature,
}

/// Takes a chain update of the registrar, or of a chain's owner.
#[utoipa::path(post, path = "/v1/orders", request_body = ChainUpdateSchema,
    responses((status = 202, description = "It is on its way to the log")))]
pub async fn order(State(api): State<Arc<Api>>, body: Body) -> Result<StatusCode, Problem> {
    let is_doubtful = |code| code == Code::OrderRejected;
    checked(api, (body, MAX_CHAIN_UPDATE_BYTES), is_doubtful, |api, order: SignedChainUpdate| {
        let state = api.state()?;
        let validator_set = api.validator.validator_set();
        state.check_chain_update(validator_set, &order).map_err(|why| {
            if state.blocks_may_lift(validator_set, &order) {
                return Code::Busy.because(format!("{why}, which final blocks may change"));
            }
            problems::rejected_chain_update(&state, &order.body, why)
        })?;
        api.validator.consensus().forward(Entry::ChainUpdate(Box::new(order)));
        Ok(())
    })
    .await
}
