//! The route that takes blocks, and the gateway's guard.

use super::{
    Gateway,
    posts::trial,
    site::Newest,
    wishes::{Asked, Wanted},
};
use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::{self, Next},
    response::Response,
    routing::post,
};
use lattice_client::blocking;
use lattice_http::{
    Code, Problem,
    server::{Binary, Connection, Path, Query, Site, receive},
    wire::{BlockStatus, Stage},
};
use lattice_producer::{Bundle, Post, Wishes, in_doubt};
use lattice_protocol::{AnyProof, BlockId, ChainName, Head, MAX_BUNDLE_BYTES, PartCount};
use serde::{Deserialize, Serialize};
use std::{
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};
use utoipa::{
    IntoParams, OpenApi, ToSchema,
    openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};

/// How long a post waits for a gateway that has just started.
const START_TIME: Duration = Duration::from_secs(5);
/// How long a post waits to hear that an outage is over.
const LOOK_TIME: Duration = Duration::from_millis(500);
/// No longer than a post can be held for other reasons, so that its team hears the id before it hangs up.
const STORED_WAIT_MS: u64 = 20_000;
const DEFAULT_WAIT_MS: u64 = 60_000;
const LONGEST_WAIT_MS: u64 = 600_000;

#[derive(OpenApi)]
#[openapi(
    info(title = "Lattice Relay gateway", description = "Hands in one chain's blocks."),
    paths(post_block),
    components(schemas(Awaited))
)]
struct Document;

#[derive(OpenApi)]
#[openapi(info(title = "Lattice Relay follower", description = "Serves one chain's history."))]
struct Follower;

pub(super) fn router(gateway: &Arc<Gateway>, token: Option<String>) -> Router {
    let site = Site { reads: Arc::new(Newest(gateway.clone())), limits: gateway.limits.clone() };
    if gateway.following.is_some() {
        return site.router(Router::new(), Follower::openapi());
    }
    let mut document = Document::openapi();
    document.merge(crate::mail::Document::openapi());
    if token.is_some() {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("token", scheme);
        document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    }
    let own = crate::mail::routes().route("/v1/chains/{name}/blocks", post(post_block));
    let token = token.map(|token| blake3::hash(token.as_bytes()));
    site.router(own.with_state(gateway.clone()), document)
        .layer(middleware::from_fn_with_state(token, guard))
}

async fn guard(
    State(token): State<Option<blake3::Hash>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let headers = request.headers();
    let shown = headers.get(header::AUTHORIZATION).and_then(|value| {
        let (scheme, token) = value.to_str().ok()?.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(token.trim().as_bytes()))
    });
    match token {
        _ if ["/healthz", "/readyz"].contains(&request.uri().path()) => {}
        // These hashes are compared in constant time.
        Some(token) if shown != Some(token) => {
            return Err(Code::Unauthorized.because("this gateway needs its bearer token, by default the file `token` in its data directory"));
        }
        // Any web page can make a browser call loopback.
        None if headers.contains_key(header::ORIGIN) => {
            return Err(
                Code::Unauthorized.because("a browser may call only a gateway that has a token")
            );
        }
        _ => {}
    }
    Ok(next.run(request).await)
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Awaited {
    Received,
    #[default]
    Stored,
    Saved,
    Final,
}

/// A misspelt `parent` must not put a block somewhere else.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Options {
    /// Answer with 200 once the block has come this far. By default `stored`: validators hold it and its
    /// ancestors. `received` is answered with 202, as soon as it is on the gateway's disk.
    // `received` saves the wait for validators, so one poster can have many blocks on their way. It is not
    // the default because its block is lost with that disk. Use it where the team keeps its bundles until
    // they are final. See `journal/decisions/gateway/what-200-means.md`.
    wait: Option<Awaited>,
    /// Give up waiting, with 202, after this long. By default 20 s for `stored`, and else a minute.
    wait_ms: Option<u64>,
    /// Give a final block's status its first finality proof, of either kind, as the member `proof`.
    // It saves a request for each block. It is off because it doubles the answer's length. Turn it on
    // wherever the proof is verified. See `journal/decisions/reads/quick-proofs-for-clients.md`.
    #[serde(default)]
    proof: bool,
    /// By default, the last block handed in that is still alive. Name it to retry safely.
    parent: Option<BlockId>,
    /// The block's new head. By default, the gateway runs the rules to find it.
    head: Option<Head>,
    /// The hash of the rules that it was made for, that of their module, or `newest`. By default the
    /// newest, unless only the old ones give its `head`.
    #[param(value_type = Option<String>)]
    rules: Option<Wanted>,
    /// In how many parts validators check it at once, up to 8. By default one.
    parts: Option<PartCount>,
    /// Its CPU time on the reference core. At most all that the chain is allowed. By default that too,
    /// unless the chain has reserved a lower mean: the gateway then measures it.
    #[param(value_type = Option<u32>, minimum = 1)]
    cpu_ms: Option<NonZeroU32>,
    /// Whether to go by all that is final now, as by default. `false` is for a chain's only producer.
    // `false` saves a round trip to a quorum, so one poster can make ten posts a second from afar. It is
    // not the default because the block may be the sibling of a final one. See
    // `journal/bugs/bug-1020-sibling-of-a-final-block.md`.
    current: Option<bool>,
}

/// A post's status.
#[derive(Serialize, ToSchema)]
#[schema(as = PostStatus)]
struct Answer {
    #[serde(flatten)]
    status: BlockStatus,
    /// With `proof=true`, if the block is final. It is left out if no proof can be had just now.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    proof: Option<AnyProof>,
}

/// Hands in a block.
#[utoipa::path(post, path = "/v1/chains/{name}/blocks",
    params(("name" = ChainName, Path), Options),
    request_body(description = "The bundle", content = Binary,
        content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "Stored, and as far as was waited for", body = Answer),
        (status = 202, description = "On the gateway's disk, and on its way", body = Answer)))]
async fn post_block(
    State(gateway): State<Arc<Gateway>>,
    Path(name): Path<ChainName>,
    Query(options): Query<Options>,
    Extension(connection): Extension<Connection>,
    body: Body,
) -> Result<(StatusCode, Json<Answer>), Problem> {
    let gateway = gateway.serving(&name)?;
    let unread = |problem| gateway.unread(problem, options.parent);
    let waiting = Arc::new(gateway.limits.waits.take(1).map_err(unread)?);
    // The post has passed the guard, so connections that have not must not cut it off.
    let _reserved = connection.reserve();
    let is_current = options.current != Some(false);
    let began = is_current.then(|| gateway.moment_of(lattice_producer::Event::Approach));
    let (bytes, upload) =
        receive(&gateway.limits, body, MAX_BUNDLE_BYTES as usize).await.map_err(unread)?;
    if bytes.is_empty() {
        return Err(Code::EmptyBundle.because("the body is the bundle, and may not be empty"));
    }
    let (awaited, hold_ms) = options.awaited().unzip();
    let (hold_ms, upload) = (hold_ms.unwrap_or(0), Arc::new(upload));
    let end = Instant::now() + Duration::from_millis(hold_ms);
    let enter = async {
        let (parent, wishes) = (options.parent, options.wishes());
        let place = gateway.places.clone().acquire_owned().await;
        let (_turn, post) = tokio::join!(
            gateway.turn.lock(),
            blocking(move || Post::new(Bundle::new(bytes), parent))
        );
        let wants_newest = matches!(options.rules, Some(Wanted::Newest));
        let post = Post { wishes, wants_newest, is_current, began, hold_ms, ..post };
        gateway.may_pass(&post).await?;
        let room = Box::new((place, upload.clone(), waiting.clone()));
        Ok::<_, Problem>((gateway.hand_over(post.clone(), room), post))
    };
    let (reply, post) = upload.hold(enter).await.map_err(unread)??;
    let reply = reply.await;
    let gateway = gateway.newest();
    let answer = gateway.accepted(&post, reply).await;
    let asked = match awaited.filter(|_| post.mail.is_some() && answer.is_ok()) {
        Some(_) => Asked::in_bundle(post.bundle.bytes().clone()).await,
        None => None,
    };
    let post = trial(&{ post });
    drop(upload);
    let mut status = match answer {
        Ok(status) => status,
        Err(no) => {
            gateway.count_refusal(&no);
            return Err(waiting.hold(gateway.outwait_rival(post, no.clone())).await.unwrap_or(no));
        }
    };
    if let Some(awaited) = awaited.filter(|it| !gateway.is_as_far_as(&status, *it)) {
        // The block is accepted, so whatever cuts the wait short, the answer is its status.
        let reached =
            gateway.reached(&status, awaited, end.saturating_duration_since(Instant::now()));
        status = waiting.hold(reached).await.unwrap_or(status);
    }
    let status = gateway.verdict(&post, asked, gateway.with_quick_proof(status)).await?;
    let is_confirmed = awaited.is_some_and(|it| gateway.is_as_far_as(&status, it));
    let code = if is_confirmed { StatusCode::OK } else { StatusCode::ACCEPTED };
    let proof = if options.proof {
        waiting.hold(gateway.proof_for(&status)).await.ok().flatten()
    } else {
        None
    };
    Ok((code, Json(Answer { status: gateway.with_place_in_queue(status), proof })))
}

impl Options {
    /// The stage that gets 200, and how long to wait for it.
    fn awaited(&self) -> Option<(Stage, u64)> {
        let (stage, usual_ms) = match self.wait.unwrap_or_default() {
            Awaited::Received => return None,
            Awaited::Stored => (Stage::Backed, STORED_WAIT_MS),
            Awaited::Saved => (Stage::Saved, DEFAULT_WAIT_MS),
            Awaited::Final => (Stage::Final, DEFAULT_WAIT_MS),
        };
        Some((stage, self.wait_ms.unwrap_or(usual_ms).min(LONGEST_WAIT_MS)))
    }

    fn wishes(&self) -> Wishes {
        let (rules, cpu_ms) = (self.rules.and_then(Wanted::hash), self.cpu_ms.map(u32::from));
        Wishes { head: self.head, rules, cpu_ms, parts: self.parts.unwrap_or_default() }
    }
}

impl Gateway {
    /// The newest gateway, if this is its chain's name.
    pub(super) fn serving(self: &Arc<Self>, name: &ChainName) -> Result<Arc<Self>, Problem> {
        let other = || format!("this gateway hands in blocks of {}, not of {name}", self.chain);
        (*name == self.chain)
            .then(|| self.newest())
            .ok_or_else(|| Code::UnknownChain.because(other()))
    }

    /// A start or a recovery that the poster has just seen should not cost it a 503.
    pub(super) async fn catch_up(&self) {
        self.until(START_TIME, |state| state.core.has_surveyed()).await;
        self.until(LOOK_TIME, |state| self.is_synced(state).is_ok()).await;
    }

    /// The answer to a post that is turned away before its bundle is looked at. It may be a repeat.
    fn unread(&self, problem: Problem, parent: Option<BlockId>) -> Problem {
        let may_have_child = |id: &BlockId| {
            let id = self.heir_of(*id);
            !self.state.borrow().core.is_childless(id, self.now_ms())
                || self.inheritance.readiness().is_err()
        };
        match parent.filter(may_have_child).filter(|_| problem.code.is_passing()) {
            Some(parent) => {
                in_doubt(&problem.detail, parent).retry_in(problem.retry_after_ms.unwrap_or(1000))
            }
            None => problem,
        }
    }

    fn count_refusal(&self, refusal: &Problem) {
        if refusal.code.is_passing() && refusal.code != Code::Contested {
            self.change(|state| state.counts.turned_away += 1);
        }
    }
}
