//! A validator's HTTP server. `docs/api.md` lists the routes.
//!
//! The reads that a gateway answers too are in [`lattice_http::server`], and `reads` supplies
//! their answers. `hand_in` and `records` hold the routes that only validators have.

mod arrived;
mod chain_proof;
mod chain_proofs;
mod change;
mod courier;
mod discharge;
mod doors;
mod estate;
mod explorer;
mod halt;
mod hand_in;
mod heirlooms;
mod idle_mailboxes;
mod locks;
mod mailboxes;
mod moved;
mod padded;
mod places;
mod predecessor;
mod problems;
mod quick_proof;
mod reads;
mod records;
mod restored;
mod room;
mod seat;
mod stage_proof;
mod stripes;
mod trials;
mod turn;
mod untaken;
mod waiting;

pub(crate) use halt::{AWAITED, HALTED, read as read_seal};
pub(crate) use heirlooms::Heirlooms;
pub(crate) use idle_mailboxes::FOLDER as MAILBOXES;
pub use problems::declined;
pub use restored::MARK as RESTORING;
pub(crate) use seat::EMPTY as SEAT_EMPTY;
pub(crate) use untaken::FOLDER as UNTAKEN;

use axum::{
    Router,
    extract::{Request, State},
    handler::Handler,
    http::{HeaderValue, Method, Uri, header::CONNECTION},
    middleware::{Next, from_fn_with_state, map_response},
    response::{IntoResponse, Response},
    routing::{any_service, get, post},
};
use futures::{FutureExt, Stream, StreamExt};
use lattice_consensus::Finalized;
use lattice_http::{
    question::Question,
    server::{Caller, Limits, Site, signed},
    wire::{DIRECT, GENESIS_HEADER},
};
use lattice_validator::Handle;
use std::{
    path::PathBuf,
    sync::{Arc, OnceLock, Weak},
};
use utoipa::OpenApi;

/// Gives the process's metrics in Prometheus's text format.
pub type Metrics = Arc<dyn Fn() -> String + Send + Sync>;

struct Api {
    validator: Handle,
    /// A simulated validator has none.
    data: Option<PathBuf>,
    predecessor: predecessor::Predecessor,
    /// Asks the other validators on behalf of readers.
    peers: lattice_client::Client,
    /// Set once a relay block has shown that this run has all that was final at its start.
    was_current: tokio::sync::OnceCell<()>,
    metrics: Metrics,
    idle_mailboxes: idle_mailboxes::IdleMailboxes,
    depots: untaken::Depots,
    restored: restored::Restored,
    halt: halt::Halt,
    seat: seat::Seat,
    trials: trials::Trials,
    limits: Arc<Limits>,
    hand_ins: places::HandIns,
    stripes: Arc<stripes::Waiting>,
    /// Anyone may send a chain update or a candidate, so checking them gets one core at most.
    checking: places::Turns,
    /// The same for headers' signatures and for screening bundles. Each has a queue of its own, so
    /// that an honest hand-in never waits behind the slower checks.
    header_checks: places::Turns,
    screening: places::Turns,
    /// The newest final relay block, once there has been one in this run.
    newest: tokio::sync::watch::Sender<Option<Arc<Finalized>>>,
    chain_proofs: chain_proofs::ChainProofs,
    genesis: OnceLock<bytes::Bytes>,
    clients_genesis: OnceLock<bytes::Bytes>,
    /// The next epoch, soon after this one has closed.
    heir: Arc<OnceLock<lattice_client::Client>>,
    heirs_genesis: OnceLock<bytes::Bytes>,
}

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Lattice Relay validator",
        description = "Reads the relay chain, and backs blocks. \
        Every answer names its genesis in the header `lattice-genesis`. Any read also takes \
        `min_height`, and then waits for that relay height. A request with 32 random bytes as hex in the \
        header `lattice-nonce` gets this validator's signature on a JSON answer, in `lattice-signature`."
    ),
    paths(
        hand_in::hand_in,
        hand_in::ahead,
        stripes::stripe,
        hand_in::admission,
        hand_in::candidate,
        hand_in::order,
        records::chains,
        records::held,
        mailboxes::mailboxes,
        idle_mailboxes::idle_mailbox,
        untaken::untaken,
        untaken::untaken_letter,
        untaken::untaken_word,
        untaken::untaken_copy,
        chain_proof::chain_proof,
        chain_proof::voucher,
        arrived::arrived,
        stage_proof::stage_proof,
        quick_proof::quick_proof,
        locks::locks,
        records::block_header,
        records::validators,
        records::disputes,
        records::offences,
        records::events,
        records::checks,
        records::relay_headers,
        records::relay_block,
        halt::seal,
        records::genesis,
        trials::reaches,
        trials::compiler,
        change::change,
        change::send_change,
        change::opening,
        change::handover,
        change::barred,
        change::closing,
        change::hints,
        turn::turn,
        turn::part,
        change::earlier,
        change::inherited,
        estate::lists,
        estate::record,
        discharge::waiver,
        discharge::discharge,
        change::locations,
        change::genesis
    )
)]
struct Document;

/// Every route. Call it on a tokio runtime, and give the result to [`serve`]. `data` is the validator's
/// data directory, unless that is only simulated, with the bytes that each chain's untaken messages may
/// take there.
pub fn router(validator: Handle, metrics: Metrics, data: Option<(PathBuf, usize)>) -> Router {
    let (data, room) = data.unzip();
    let (validator_set, own) = (validator.validator_set().clone(), validator.clone());
    let peers = lattice_client::Client::new(validator_set.clone());
    let old = peers.predecessor();
    let earlier = (old.clone(), estate::Estate::of(&validator, peers.apart()));
    let api = Arc::new(Api {
        depots: untaken::Depots::new(data.as_deref(), room.unwrap_or(0), &validator_set),
        trials: trials::Trials::new(validator_set.thresholds().size()),
        predecessor: predecessor::Predecessor::new(validator_set, earlier, move || own.state()),
        validator,
        peers: peers.apart(),
        was_current: Default::default(),
        data: data.clone(),
        metrics,
        limits: Default::default(),
        idle_mailboxes: idle_mailboxes::IdleMailboxes::new(data.as_deref()),
        restored: restored::Restored::new(data.as_deref()),
        halt: Default::default(),
        seat: Default::default(),
        hand_ins: Default::default(),
        stripes: Default::default(),
        checking: Default::default(),
        header_checks: Default::default(),
        screening: Default::default(),
        newest: Default::default(),
        chain_proofs: Default::default(),
        genesis: Default::default(),
        clients_genesis: Default::default(),
        heir: Default::default(),
        heirs_genesis: Default::default(),
    });
    let (weak, epoch) = (Arc::downgrade(&api), api.validator.validator_set().clone());
    let state = move || Some(weak.upgrade()?.validator.state());
    tokio::spawn(crate::moves::follow_later(epoch, api.heir.clone(), data.clone(), state.clone()));
    tokio::spawn(idle_mailboxes::run(Arc::downgrade(&api)));
    tokio::spawn(untaken::run(Arc::downgrade(&api)));
    if let Some(data) = data.clone() {
        tokio::spawn(halt::run(Arc::downgrade(&api), peers.apart(), data.clone()));
        tokio::spawn(seat::watch(Arc::downgrade(&api)));
        tokio::spawn(restored::mark(Arc::downgrade(&api), data));
    }
    tokio::spawn(follow(Arc::downgrade(&api), api.heights()));
    tokio::spawn(crate::moves::follow_peers(peers.clone(), state.clone()));
    if let Some(forebear) = api.predecessor.forebear().cloned() {
        let (own, state) = (api.validator.validator_set().clone(), state.clone());
        tokio::spawn(crate::moves::follow_earlier(forebear, own, data.clone(), state));
    }
    if let Some(estate) = api.predecessor.estate.clone() {
        let (api, peers) = (Arc::downgrade(&api), peers.clone());
        tokio::spawn(estate::run(api.clone(), estate, data.clone()));
        tokio::spawn(heirlooms::run(api, peers.clone(), peers, data.clone()));
    }
    if let Some(old) = api.validator.validator_set().seats().and(old) {
        // Strangers' reads must not make these wait their turn.
        let (api, old) = (Arc::downgrade(&api), old.apart());
        tokio::spawn(courier::run(api.clone(), old.clone(), peers.clone()));
        tokio::spawn(heirlooms::run(api.clone(), old.clone(), peers.clone(), data.clone()));
        if data.is_some() {
            tokio::spawn(discharge::run(api, old.apart(), peers.clone()));
        }
        tokio::spawn(crate::moves::follow_earlier(old, peers.validator_set().clone(), data, state));
    }
    let own = Router::new()
        .route("/v1/hand-in", post(hand_in::hand_in))
        .route("/v1/hand-in/ahead", post(hand_in::ahead))
        .route("/v1/hand-in/stripe", post(stripes::stripe))
        .route("/v1/admission", get(hand_in::admission))
        .route("/v1/candidates", post(hand_in::candidate))
        .route("/v1/orders", post(hand_in::order))
        .route("/v1/chains", get(records::chains))
        .route("/v1/blocks/{id}/header", get(records::block_header))
        .route("/v1/blocks/{id}/stage", get(stage_proof::stage_proof))
        .route("/v1/blocks/{id}/quick-proof", get(quick_proof::quick_proof))
        .route("/v1/chains/{name}/held", get(records::held))
        .route("/v1/chains/{name}/proof", get(chain_proof::chain_proof))
        .route("/v1/chains/{name}/arrived", get(arrived::arrived))
        .route("/v1/chains/{name}/voucher", get(chain_proof::voucher))
        .route("/v1/locks", get(locks::locks))
        .route("/v1/mailboxes", get(mailboxes::mailboxes))
        .route("/v1/mailboxes/{root}", get(idle_mailboxes::idle_mailbox))
        .route("/v1/chains/{name}/untaken", get(untaken::untaken))
        .route("/v1/chains/{name}/untaken/{to}", get(untaken::untaken_letter))
        .route("/v1/untaken/{name}", get(untaken::untaken_word))
        .route("/v1/untaken/{name}/copy", get(untaken::untaken_copy))
        .route("/v1/validators", get(records::validators))
        .route("/v1/disputes", get(records::disputes))
        .route("/v1/offences", get(records::offences))
        .route("/v1/events", get(records::events))
        .route("/v1/checks", get(records::checks))
        .route("/v1/relay/headers", get(records::relay_headers))
        .route("/v1/relay/{height}", get(records::relay_block))
        .route("/v1/relay/seal", post(halt::seal))
        .route("/v1/genesis", get(records::genesis))
        .route("/v1/doctor/reaches/{index}", get(trials::reaches))
        .route("/v1/doctor/compiler", get(trials::compiler))
        .route("/v1/change", get(change::change).post(change::send_change))
        .route("/v1/change/opening", get(change::opening))
        .route("/v1/change/barred", get(change::barred))
        .route("/v1/change/closing", get(change::closing))
        .route("/v1/change/hints", get(change::hints))
        .route("/v1/turn", get(turn::turn))
        .route("/v1/turn/parts/{digest}", get(turn::part))
        .route("/v1/change/earlier", get(change::earlier))
        .route("/v1/change/inherited", get(change::inherited))
        .route("/v1/change/estate", get(estate::lists))
        .route("/v1/change/estate/{key}", get(estate::record))
        .route("/v1/change/waiver", get(discharge::waiver))
        .route("/v1/change/discharge", post(discharge::discharge))
        .route("/v1/change/locations", get(change::locations))
        .route("/v1/change/handover", get(change::handover))
        .route("/v1/change/genesis", get(change::genesis))
        .with_state(api.clone())
        .merge(explorer::router(api.validator.clone()));
    // So that a client can tell its user that it has reached another network.
    let genesis = HeaderValue::try_from(api.validator.validator_set().hash().to_string());
    let genesis = genesis.expect("hex is a header's value");
    let stamp = map_response(move |uri: Uri, mut response: Response| {
        if uri.path() == "/healthz" {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static(DIRECT));
        }
        response.headers_mut().insert(GENESIS_HEADER, genesis.clone());
        std::future::ready(response)
    });
    let guard = from_fn_with_state(api.clone(), moved::guard);
    let floor = from_fn_with_state(api.clone(), chain_proof::from_height);
    let reader = from_fn_with_state(api.clone(), receive);
    let sign = from_fn_with_state(api.clone(), sign);
    let site = Site { limits: api.limits.clone(), reads: api }.router(own, Document::openapi());
    site.layer(reader).layer(guard).layer(floor).layer(stamp).layer(sign)
}

async fn receive(State(api): State<Arc<Api>>, request: Request, next: Next) -> Response {
    let validators = api.validator.validator_set().thresholds().size();
    let network = (api.validator.state().chain_count(), validators);
    room::fit(network, &api.limits, request.extensions().get());
    lattice_validator::READER.scope(Caller::current().0, next.run(request)).await
}

async fn sign(State(api): State<Arc<Api>>, request: Request, next: Next) -> Response {
    let target = request.uri().path_and_query().map_or("", |it| it.as_str());
    let question = Question::new(request.method(), target, request.headers());
    signed(question, request, |it| next.run(it), |word| api.validator.sign_word(word)).await
}

/// Serves the router that `started` gives. A start can wait for its disk for any time, and a
/// supervisor must not take it for dead. So until then `/healthz` answers, and all else waits.
pub(crate) fn from_the_start(
    started: impl Future<Output = Option<Router>> + Send + 'static,
) -> Router {
    let started = started.shared();
    tokio::spawn(started.clone());
    Router::new().fallback(async move |request: Request| {
        let is_probe = request.uri().path() == "/healthz"
            && [Method::GET, Method::HEAD].contains(request.method());
        if is_probe && started.peek().is_none() {
            return "ok\n".into_response();
        }
        // If the start has failed, the process is about to end.
        let Some(router) = started.await else { return std::future::pending().await };
        any_service(router).call(request, ()).await
    })
}

async fn follow(api: Weak<Api>, heights: impl Stream<Item = Option<Arc<Finalized>>>) {
    let mut heights = std::pin::pin!(heights);
    while let Some(height) = heights.next().await
        && let Some(api) = api.upgrade()
    {
        if height.is_some() {
            api.newest.send_replace(height);
        }
    }
}

/// Serves `router`, with bounds on connections, until the future is dropped.
pub async fn serve(listener: tokio::net::TcpListener, router: Router) -> std::io::Result<()> {
    match lattice_http::server::serve(listener, router).await {}
}
