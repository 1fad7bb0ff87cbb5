//! The reads that validators and gateways both answer, and their part of the OpenAPI document.

use super::{
    Caller, Limits, Path, Query,
    anchors::Anchoring,
    events, history,
    letters::{self, Wanted},
    rate::Meter,
    send,
};
use crate::{
    Code, Problem, only_final,
    runs::Run,
    wire::{BlockStatus, ChainInfo, NodeStatus, Stage},
};
use async_trait::async_trait;
use axum::{
    Extension, Json, Router,
    extract::State,
    http::{Method, Uri, header},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use futures::stream::BoxStream;
use lattice_protocol::{
    ArrivedTip, BlockId, ChainName, Digest, Header, Proof, QuickProof, RulesInfo, TimedRules,
};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use utoipa::{
    IntoParams, OpenApi, ToSchema,
    openapi::{self, ContentBuilder, Ref, ResponseBuilder},
};

const LONGEST_WAIT_MS: u64 = 60_000;

/// The blocks that a read is about.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    /// None: it is about what orders have done.
    Terms,
    Block(BlockId),
    Number(&'a ChainName, u64),
    Chain(&'a ChainName),
    Chains,
}

/// Where the answers come from. After `wait`, each gives the answer that it has then.
#[async_trait]
pub trait Reads: Send + Sync + 'static {
    /// Waits until the block has reached `until`. Unless a hint will do, a stage before an end
    /// misses nothing that was on the relay chain at this call, and no quick proof.
    async fn block(
        &self,
        id: BlockId,
        until: Stage,
        wait: Duration,
        hint: Hint,
    ) -> Result<BlockStatus, Problem>;
    async fn bundle(&self, id: BlockId, caller: Caller) -> Result<Bytes, Problem>;
    /// The proof that the block is final, invalid or orphaned.
    async fn ruling(&self, id: BlockId, wait: Duration) -> Result<Proof, Problem>;
    /// It never ends if this server gets none for the block.
    async fn quick_proof(&self, _: Subject<'_>) -> QuickProof {
        std::future::pending().await
    }
    async fn chain(&self, name: &ChainName) -> Result<ChainInfo, Problem>;
    /// A chain's schedule as the server has last heard it. It is asked for several times a second.
    async fn schedule(&self, name: &ChainName) -> Result<Vec<RulesInfo>, Problem> {
        Ok(self.chain(name).await?.schedule)
    }
    /// Those with this `hash`, or else those of this block: by default the next to be included.
    async fn rules(
        &self,
        name: &ChainName,
        number: Option<u64>,
        hash: Option<Digest>,
    ) -> Result<TimedRules, Problem>;
    /// Fails with [`Code::NotFinal`] while the chain is shorter.
    async fn final_block(
        &self,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem>;
    /// The same, for a caller that takes [`Code::NotFinal`] only for "ask again".
    async fn poll_final_block(
        &self,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem> {
        self.final_block(name, number, wait).await
    }
    /// The proofs of some final blocks from `first` on, if that is quicker than asking for each.
    fn final_run(&self, _: &ChainName, _first: u64) -> Option<Run<Proof>> {
        None
    }
    /// The header of a final block whose proof has expired, if the server keeps an archive with it.
    async fn kept_header(&self, _: &ChainName, _number: u64) -> Result<Option<Header>, Problem> {
        Ok(None)
    }
    /// The tip with which the chain of `proof` arrived in this server's epoch, if that proof is of an earlier one.
    async fn arrived_tip(&self, _: &Proof) -> Option<ArrivedTip> {
        None
    }
    /// For a server that answers from a copy of the state: waits until that has all that is final
    /// now, also by a quick proof of the subject. False if there is no such copy, so that reading again
    /// would bring nothing newer.
    async fn refresh(&self, _: Subject<'_>) -> Result<bool, Problem> {
        Ok(false)
    }
    /// The chain's blocks as they reach stages other than final. It ends once it has missed one.
    fn stages(&self, name: &ChainName) -> BoxStream<'static, BlockStatus>;
    async fn status(&self) -> NodeStatus;
    /// Why it cannot serve now, if it cannot.
    fn readiness(&self) -> Result<(), Problem>;
    /// Why it cannot do its work although it may serve reads, the gravest cause first.
    fn unfitness(&self) -> Vec<Problem> {
        Vec::new()
    }
    fn metrics(&self) -> String;
}

/// What the shared routes need.
#[derive(Clone)]
pub struct Site {
    pub reads: Arc<dyn Reads>,
    pub limits: Arc<Limits>,
}

impl Site {
    /// Joins the shared routes with the server's `own`, which `document` describes.
    pub fn router(self, own: Router, mut document: openapi::OpenApi) -> Router {
        document.merge(Shared::openapi());
        add_problems(&mut document);
        let json = Bytes::from(document.to_pretty_json().expect("the document is plain data"));
        Router::new()
            .route("/v1/blocks/{id}", get(block))
            .route("/v1/blocks/{id}/bundle", get(bundle))
            .route("/v1/blocks/{id}/letters/{to}", get(letters::letter))
            .route("/v1/blocks/{id}/proof", get(proof))
            .route("/v1/blocks/{id}/ruling", get(ruling))
            .route("/v1/chains/{name}", get(chain))
            .route("/v1/chains/{name}/rules", get(rules))
            .route("/v1/chains/{name}/final/{number}", get(final_block))
            .route("/v1/chains/{name}/events", get(events::chain_events))
            .route("/v1/chains/{name}/history", get(history::history))
            .route("/v1/status", get(status))
            .route("/healthz", get(health))
            .route("/readyz", get(readiness))
            .route("/metrics", get(metrics))
            .route("/openapi.json", get(move || schema(json.clone())))
            .with_state(self)
            .merge(own)
            .fallback(async |uri: Uri| {
                Code::NoRoute.because(format!("there is no {} here; see /openapi.json", uri.path()))
            })
            .method_not_allowed_fallback(async |method: Method| {
                Code::WrongMethod.because(format!("this route does not take {method}"))
            })
    }

    /// Runs a read that may take long.
    pub(super) async fn admitted<T>(
        &self,
        read: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        self.limits.waits.take(1)?.hold(read).await?
    }

    /// Runs a read of the state, which unless a hint will do has all that is final now.
    async fn current<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        subject: Subject<'_>,
        hint: Hint,
        read: impl Fn() -> F,
    ) -> Result<T, Problem> {
        if hint.hint {
            return self.denying(Subject::Terms, (Duration::ZERO, hint), |_| read()).await;
        }
        self.admitted(async {
            self.reads.refresh(subject).await?;
            read().await
        })
        .await
    }

    pub(super) async fn chain(&self, name: &ChainName, hint: Hint) -> Result<ChainInfo, Problem> {
        self.current(Subject::Chain(name), hint, || self.reads.chain(name)).await
    }

    pub(super) async fn ruling(
        &self,
        id: BlockId,
        care: (Duration, Hint),
    ) -> Result<Proof, Problem> {
        self.denying(Subject::Block(id), care, |wait| self.reads.ruling(id, wait)).await
    }

    /// The quick proof of `subject` if one will do and comes first, and else what `ruled` gives.
    async fn either_proof(
        &self,
        (subject, Kind { quick }, since): (Subject<'_>, Kind, Since),
        ruled: impl Future<Output = Result<Json<Proof>, Problem>>,
    ) -> Result<Json<EitherProof>, Problem> {
        Ok(Json(tokio::select! {
            biased;
            mut proof = self.reads.quick_proof(subject), if quick => {
                proof.links.retain(|link| since.lacks(link.epoch));
                EitherProof::Quick(proof)
            }
            proof = ruled => EitherProof::Ruled(proof?.0),
        }))
    }

    /// Runs a read whose "no" may only show that this server is behind, and makes sure of that.
    pub(super) async fn denying<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        subject: Subject<'_>,
        (wait, Hint { hint }): (Duration, Hint),
        read: impl Fn(Duration) -> F,
    ) -> Result<T, Problem> {
        let is_denial = |code| code == Code::UnknownChain || code == Code::NotFinal && !hint;
        let checked = async {
            match read(wait).await {
                Err(no) if is_denial(no.code) && self.reads.refresh(subject).await? => {
                    read(Duration::ZERO).await
                }
                answer => answer,
            }
        };
        self.admitted(checked).await
    }
}

#[derive(OpenApi)]
#[openapi(
    paths(
        block,
        bundle,
        letters::letter,
        proof,
        ruling,
        chain,
        rules,
        final_block,
        events::chain_events,
        history::history,
        status,
        health,
        readiness,
        metrics,
        schema
    ),
    components(schemas(Problem, QuickProof))
)]
struct Shared;

/// Any operation may fail with a problem document.
fn add_problems(document: &mut openapi::OpenApi) {
    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem"))).build();
    let problem = ResponseBuilder::new()
        .description("What went wrong. A 429 or 503 carries `Retry-After`.")
        .content("application/problem+json", content)
        .build();
    let items = document.paths.paths.values_mut();
    for operation in items.flat_map(|item| [&mut item.get, &mut item.post]).flatten() {
        operation.responses.responses.insert("default".into(), problem.clone().into());
    }
}

/// Raw bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(pub Vec<u8>);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// How long to wait for it, up to a minute.
    wait_ms: Option<u64>,
}

impl Wait {
    pub fn time(&self) -> Duration {
        Duration::from_millis(self.wait_ms.unwrap_or(0).min(LONGEST_WAIT_MS))
    }
}

#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// The caller has this epoch's genesis, so the links that lead up to it are left out.
    since: Option<u32>,
}

impl Since {
    pub fn trim(self, mut proof: Proof) -> Json<Proof> {
        let later = proof.anchor.iter_mut().map(|anchor| &mut anchor.links);
        for links in later.chain([&mut proof.links]) {
            links.retain(|link| self.lacks(link.epoch));
        }
        Json(proof)
    }

    /// Whether the caller needs the link that leads to this epoch.
    pub fn lacks(self, epoch: u32) -> bool {
        Some(epoch) > self.since
    }

    /// Whether the caller is known to take this epoch's word.
    pub fn has(self, epoch: u32) -> bool {
        self.since.is_some_and(|since| since <= epoch)
    }
}

/// The query of every read whose answer can go stale.
#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Hint {
    /// The caller only polls, or wants this server's own view. No relay block is waited for, so
    /// tips, terms, lists, stages and `not-final` may be old.
    // It saves the time of a relay block or two for each answer. That
    // last figure is computed, and was not measured. It is off because a validator that was just cut
    // off then gives old tips for 12 s, and says `not-final` of a final block. Turn it on in a poll
    // that only asks again, as the library does. See `journal/bugs/bug-62-stale-no.md`.
    #[serde(default)]
    pub hint: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Until {
    /// The stage that `wait_ms` waits for; by default an end.
    until: Option<Stage>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct At {
    /// A block that is not final yet, or any block of an archive; by default the next to be included.
    number: Option<u64>,
    /// The rules with this hash, as a header or the schedule names them. No others are given.
    hash: Option<Digest>,
}

/// A block's status.
#[utoipa::path(get, path = "/v1/blocks/{id}", params(("id" = BlockId, Path), Until, Wait, Hint),
    responses((status = 200, description = "Its status", body = BlockStatus)))]
async fn block(
    State(site): State<Site>,
    Path(id): Path<BlockId>,
    Query(Until { until }): Query<Until>,
    Query(wait): Query<Wait>,
    Query(hint): Query<Hint>,
) -> Result<Json<BlockStatus>, Problem> {
    let until = until.unwrap_or(Stage::Final).min(Stage::Final);
    site.admitted(site.reads.block(id, until, wait.time(), hint)).await.map(Json)
}

/// The bundle of any saved block, rebuilt if need be.
#[utoipa::path(get, path = "/v1/blocks/{id}/bundle", params(("id" = BlockId, Path), Wanted),
    responses((status = 200, description = "Its bundle", body = Binary,
        content_type = "application/octet-stream")))]
async fn bundle(
    State(site): State<Site>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<BlockId>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Problem> {
    let bundle = site.admitted(site.reads.bundle(id, caller)).await?;
    send(&site.limits, wanted.of(&site, id, bundle).await?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Kind {
    /// A quick proof will do. A gateway has those of its own blocks, until their rulings come.
    // It ends a wait about 0.4 s sooner. It is off because verifiers of earlier releases cannot read
    // that proof, and no later genesis takes it. See `journal/decisions/reads/quick-proofs-for-clients.md`.
    #[serde(default)]
    quick: bool,
}

/// A finality proof of either kind.
#[derive(serde::Serialize, utoipa::ToSchema)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "it is never stored")]
enum EitherProof {
    Ruled(Proof),
    Quick(QuickProof),
}

/// A block's finality proof, for `lattice verify`.
#[utoipa::path(get, path = "/v1/blocks/{id}/proof", params(("id" = BlockId, Path), Wait, Hint, Since, Anchoring, Kind),
    responses((status = 200, description = "Its proof. Only with `quick` may it be a `QuickProof`", body = EitherProof)))]
async fn proof(
    State(site): State<Site>,
    Path(id): Path<BlockId>,
    Query(wait): Query<Wait>,
    Query(hint): Query<Hint>,
    (Query(since), Query(anchoring)): (Query<Since>, Query<Anchoring>),
    Query(kind): Query<Kind>,
    meter: Option<Extension<Meter>>,
) -> Result<Json<EitherProof>, Problem> {
    let ruled = async {
        let ruling = site.ruling(id, (wait.time(), hint)).await?;
        site.anchored(only_final(ruling)?, (since, anchoring), meter).await
    };
    site.either_proof((Subject::Block(id), kind, since), ruled).await
}

/// The proof of a block's end: final, invalid, orphaned or lapsed.
#[utoipa::path(get, path = "/v1/blocks/{id}/ruling", params(("id" = BlockId, Path), Wait, Hint, Since),
    responses((status = 200, description = "Its proof", body = Proof)))]
async fn ruling(
    State(site): State<Site>,
    Path(id): Path<BlockId>,
    Query(wait): Query<Wait>,
    Query(hint): Query<Hint>,
    Query(since): Query<Since>,
) -> Result<Json<Proof>, Problem> {
    site.ruling(id, (wait.time(), hint)).await.map(|proof| since.trim(proof))
}

/// A chain's tips, backers and terms.
#[utoipa::path(get, path = "/v1/chains/{name}", params(("name" = ChainName, Path), Hint),
    responses((status = 200, description = "The chain", body = ChainInfo)))]
async fn chain(
    State(site): State<Site>,
    Path(name): Path<ChainName>,
    Query(hint): Query<Hint>,
) -> Result<Json<ChainInfo>, Problem> {
    site.chain(&name, hint).await.map(Json)
}

/// A chain's module and limits.
#[utoipa::path(get, path = "/v1/chains/{name}/rules", params(("name" = ChainName, Path), At, Hint),
    responses((status = 200, description = "Its rules", body = TimedRules)))]
async fn rules(
    State(site): State<Site>,
    Path(name): Path<ChainName>,
    Query(At { number, hash }): Query<At>,
    Query(hint): Query<Hint>,
) -> Result<Response, Problem> {
    let rules =
        site.current(Subject::Terms, hint, || site.reads.rules(&name, number, hash)).await?;
    send_json(&site.limits, to_json(&rules))
}

pub(super) fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}

/// For an answer that may be large.
pub(super) fn send_json(limits: &Limits, json: Vec<u8>) -> Result<Response, Problem> {
    Ok(([(header::CONTENT_TYPE, "application/json")], send(limits, json.into())?).into_response())
}

/// The finality proof of a chain's block, by number.
#[utoipa::path(get, path = "/v1/chains/{name}/final/{number}",
    params(("name" = ChainName, Path), ("number" = u64, Path), Wait, Hint, Since, Anchoring, Kind),
    responses((status = 200, description = "Its proof. Only with `quick` may it be a `QuickProof`", body = EitherProof)))]
async fn final_block(
    State(site): State<Site>,
    Path((name, number)): Path<(ChainName, u64)>,
    Query(wait): Query<Wait>,
    Query(hint): Query<Hint>,
    (Query(since), Query(anchoring)): (Query<Since>, Query<Anchoring>),
    Query(kind): Query<Kind>,
    meter: Option<Extension<Meter>>,
) -> Result<Json<EitherProof>, Problem> {
    if number == 0 {
        return Err(Code::UnknownBlock.because("a chain's first block is number 1"));
    }
    let subject = Subject::Number(&name, number);
    let ruled = async {
        let read = |wait| site.reads.final_block(&name, number, wait);
        let proof = site.denying(subject, (wait.time(), hint), read).await?;
        site.anchored(proof, (since, anchoring), meter).await
    };
    site.either_proof((subject, kind, since), ruled).await
}

/// The relay chain's height, and whether the answers here are current.
#[utoipa::path(get, path = "/v1/status",
    responses((status = 200, description = "The status", body = NodeStatus)))]
async fn status(State(site): State<Site>) -> Json<NodeStatus> {
    Json(site.reads.status().await)
}

/// Whether the process is alive.
#[utoipa::path(get, path = "/healthz",
    responses((status = 200, description = "It is", body = String)))]
async fn health() -> &'static str {
    "ok\n"
}

/// Whether it is worth sending requests here. How long blocks wait plays no part: that is the same
/// everywhere, and a few chains and liars can bring it about.
#[utoipa::path(get, path = "/readyz",
    responses((status = 200, description = "It is", body = String)))]
async fn readiness(State(site): State<Site>) -> Result<&'static str, Problem> {
    let causes =
        Vec::from_iter(site.reads.readiness().err().into_iter().chain(site.reads.unfitness()));
    causes.first().map_or(Code::NotSynced, |gravest| gravest.code).for_each_of(causes)?;
    Ok("ready\n")
}

/// Prometheus metrics.
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "The metrics", body = String)))]
async fn metrics(State(site): State<Site>) -> impl IntoResponse {
    let text = super::metrics::version() + &site.limits.metrics() + &site.reads.metrics();
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
}

/// This document.
#[utoipa::path(get, path = "/openapi.json",
    responses((status = 200, description = "The document", body = Object)))]
async fn schema(json: Bytes) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], json)
}
