//! The route that takes blocks, and the gateway's guard.

use super::{
    Gateway,
    accept::Post,
    crossing::{Newest, as_asked},
    repeats::in_doubt,
    rivals::has_another_head,
    terms::{Wanted, unconfirmed},
    wishes::{Asked, has_another_envelope},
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
use lattice_client::{Work, blocking};
use lattice_http::{
    Code, Problem,
    server::{Binary, Connection, Hint, Path, Query, Reads, Site, receive},
    wire::{BlockStatus, Stage},
};
use lattice_mail::Opened;
use lattice_protocol::{BlockId, ChainName, Head, MAX_BUNDLE_BYTES, PartCount};
use serde::Deserialize;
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
/// For so much of an outage, a post that may be a repeat waits for the network. Then it is left in doubt.
const OUTAGE_TIME: Duration = Duration::from_secs(20);
const DEFAULT_WAIT_MS: u64 = 60_000;
const LONGEST_WAIT_MS: u64 = 600_000;

#[derive(OpenApi)]
#[openapi(
    info(title = "Lattice Relay gateway", description = "Hands in one chain's blocks."),
    paths(post_block),
    components(schemas(Awaited))
)]
struct Document;

pub(super) fn router(gateway: &Arc<Gateway>, token: Option<String>) -> Router {
    let mut document = Document::openapi();
    document.merge(crate::mail::Document::openapi());
    if token.is_some() {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("token", scheme);
        document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    }
    let own = crate::mail::routes().route("/v1/chains/{name}/blocks", post(post_block));
    let token = token.map(|token| blake3::hash(token.as_bytes()));
    Site { reads: Arc::new(Newest(gateway.clone())), limits: gateway.limits.clone() }
        .router(own.with_state(gateway.clone()), document)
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

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Awaited {
    Saved,
    Final,
}

/// A misspelt `parent` must not put a block somewhere else.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Options {
    /// Answer only when the block has come this far.
    wait: Option<Awaited>,
    /// Give up waiting, with 202, after this long. By default a minute.
    wait_ms: Option<u64>,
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
    /// Its CPU time on the reference core. By default, and at most, all that the chain is allowed.
    #[param(value_type = Option<u32>, minimum = 1)]
    cpu_ms: Option<NonZeroU32>,
    /// Whether to go by all that is final now, as by default. `false` is for a chain's only producer.
    // `false` saves a round trip to a quorum, so one poster can make ten posts a second from afar. It is
    // not the default because the block may be the sibling of a final one. See
    // `journal/bugs/bug-1020-sibling-of-a-final-block.md`.
    current: Option<bool>,
}

/// Hands in a block. It is on the gateway's disk before the answer.
#[utoipa::path(post, path = "/v1/chains/{name}/blocks",
    params(("name" = ChainName, Path), Options),
    request_body(description = "The bundle", content = Binary,
        content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "Accepted, and as far as was waited for", body = BlockStatus),
        (status = 202, description = "Accepted, but the wait ran out", body = BlockStatus)))]
async fn post_block(
    State(gateway): State<Arc<Gateway>>,
    Path(name): Path<ChainName>,
    Query(options): Query<Options>,
    Extension(connection): Extension<Connection>,
    body: Body,
) -> Result<(StatusCode, Json<BlockStatus>), Problem> {
    let gateway = gateway.serving(&name)?;
    let unread = |problem| gateway.unread(problem, options.parent.map(|id| gateway.twin_of(id)));
    let waiting = gateway.limits.waits.take(1).map_err(unread)?;
    // The post has passed the guard, so connections that have not must not cut it off.
    let _reserved = connection.reserve();
    let arrived = Instant::now();
    let look = gateway.catch_up();
    let (received, _) =
        tokio::join!(receive(&gateway.limits, body, MAX_BUNDLE_BYTES as usize), look);
    let (bundle, mut upload) = received.map_err(unread)?;
    if bundle.is_empty() {
        return Err(Code::EmptyBundle.because("the body is the bundle, and may not be empty"));
    }
    let mut was_placed = false;
    let (gateway, answer) = loop {
        let (gateway, turn) = upload.hold(gateway.clone().take_turn()).await.map_err(unread)?;
        let (parent, taker) = (gateway.present_parent(options.parent).await, gateway.clone());
        let mut post = Post {
            bundle: bundle.clone(),
            parent,
            head: options.head,
            rules: options.rules,
            work: Work {
                cpu_ms: options.cpu_ms.map(u32::from),
                parts: options.parts.unwrap_or_default(),
            },
            arrived,
            current: options.current,
            prepared: None,
            is_placed: false,
        };
        let accepted = tokio::spawn(async move {
            let _turn = turn;
            (taker.accept(&mut post).await, post, upload)
        });
        let (answer, post);
        (answer, post, upload) = accepted.await.map_err(|error| Code::Internal.because(error))?;
        // Only the network can say whether it repeats a final block, and a short outage may end.
        // Without one, a second try sees the child that came during the first.
        let may_learn = {
            let ledger = gateway.ledger.borrow();
            arrived.elapsed().max(ledger.freshness.outage()) < OUTAGE_TIME
                && !(post.is_placed && was_placed)
                && ledger.may_lack_first_try(&post)
        };
        was_placed = post.is_placed;
        if !(may_learn && answer.as_ref().is_err_and(|doubt| doubt.code == Code::Internal)) {
            break (gateway, answer);
        }
        upload.hold(tokio::time::sleep(OUTAGE_TIME / 40)).await.map_err(unread)?;
    };
    let has_mail = answer.as_ref().is_ok_and(|it| it.header.mail.is_some());
    let asked = match options.wait.filter(|_| has_mail) {
        Some(_) => blocking(move || Opened::new(&bundle).ok().as_ref().map(Asked::of)).await,
        None => {
            drop(bundle);
            None
        }
    };
    drop(upload);
    let mut status = match answer {
        Ok(status) => status,
        Err(no) => return Err(waiting.hold(gateway.outwait_rival(no.clone())).await.unwrap_or(no)),
    };
    let awaited = match options.wait {
        None => Stage::Received,
        Some(Awaited::Saved) => Stage::Saved,
        Some(Awaited::Final) => Stage::Final,
    };
    let limit = options.wait.map_or(0, |_| options.wait_ms.unwrap_or(DEFAULT_WAIT_MS));
    let (limit, began) = (Duration::from_millis(limit.min(LONGEST_WAIT_MS)), Instant::now());
    status = waiting
        .hold(gateway.firm(status.clone(), limit))
        .await
        .map_err(|_| unconfirmed(&status))??;
    if status.stage < awaited {
        // The block is accepted, so whatever cuts the wait short, the answer is its status.
        let (id, limit) =
            (status.replaces.unwrap_or(status.id), limit.saturating_sub(began.elapsed()));
        let reached = gateway.across(|it| async move {
            Some(as_asked(it.reached(it.present_id(id).await, awaited, limit).await?, id))
        });
        status = waiting.hold(reached).await.ok().flatten().unwrap_or(status);
    }
    if status.stage == Stage::Expired {
        let twin = gateway.newest().final_twin(&status).await.map_err(|why| {
            if why.code.is_passing() { in_doubt(&why, status.parent) } else { why }
        })?;
        let twin = twin.ok_or_else(|| Code::Expired.because(status.reason.unwrap_or_default()))?;
        if asked.is_some_and(|asked| !asked.is_met_by(&twin.header)) {
            return Err(has_another_envelope(&twin.header));
        }
        if options.head.is_some_and(|head| head != twin.header.head) {
            if twin.header.mail != status.header.mail {
                return Err(has_another_envelope(&twin.header));
            }
            return Err(has_another_head(&BlockStatus::ruled(&twin)));
        }
        status = as_asked(BlockStatus::ruled(&twin), status.replaces.unwrap_or(status.id));
    }
    if status.stage > Stage::Expired {
        let code = if status.stage.is_dead() { Code::BlockFailed } else { Code::Dropped };
        let reason = status.reason.as_deref().unwrap_or_default();
        let problem = code.because(format!("the block is {}: {reason}", status.stage));
        return Err(Problem { block: Some(Box::new(status)), ..problem });
    }
    let mut status = gateway.with_place_in_queue(status);
    let is_current = gateway.newest().ledger.borrow().freshness.is_current_for(arrived);
    if !is_current && options.current != Some(false) && !status.stage.is_end() {
        status.at_least = true;
        let next = status.waiting_for.map(|next| format!("; as last heard, for {next}"));
        status.waiting_for = Some(format!(
            "the validators to answer, so it may have come further{}",
            next.unwrap_or_default()
        ));
    }
    Ok((if status.stage < awaited { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(status)))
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
        self.until(START_TIME, |ledger| ledger.terms.is_ok()).await;
        self.until(LOOK_TIME, |ledger| ledger.readiness().is_ok()).await;
    }

    async fn reached(&self, id: BlockId, stage: Stage, limit: Duration) -> Option<BlockStatus> {
        let Some(own) = self.ledger.borrow().status(id) else {
            // A repeat of a block that an earlier run got onto the relay chain.
            return Reads::block(self, id, stage, limit, Hint { hint: true }).await.ok();
        };
        tokio::select! {
            _ = self.until(limit, |ledger| ledger.has_reached(id, stage)) => {}
            () = self.obstructed(own.number) => {}
        }
        self.ledger.borrow().status(id)
    }
}
