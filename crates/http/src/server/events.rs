//! A chain's server-sent events.
//!
//! An event's id is its block's number, which is the same at every server and after any restart.
//! The stream reads final blocks as the client takes them, so it misses none, and a slow client
//! costs no more memory than one run of them.

use super::{Hint, Path, Permit, Query, Site, Subject, routes::Since};
use crate::{
    Code, Problem,
    history::FinalBlock,
    runs::with_runs,
    wire::{BlockStatus, Stage, UNBUFFERED},
};
use axum::{
    body::to_bytes,
    extract::{Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
};
use futures::{Stream, StreamExt, stream};
use lattice_protocol::{ChainName, Proof};
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, time::Duration};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};
use utoipa::IntoParams;

const EVENT_STREAM: &str = "text/event-stream";
const KEEP_ALIVE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_secs(10);
/// A server that cannot answer for this long ends the stream, so that its client tries another.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// Start after this block number, unless `Last-Event-ID` says otherwise. By default the
    /// stream starts with the newest final block.
    after: Option<u64>,
    /// Also send the other stages, in events without ids. Those are not replayed, and the stream ends if
    /// its reader is too slow for them.
    // It shows a block's progress before it is final. It is off because those events are missed between streams,
    // while the plain stream has every final block once. Turn it on for a display, and not to decide
    // anything. Nothing was measured, and no journal entry covers it.
    stages: Option<bool>,
    /// Give each final block's status its finality proof, as the member `proof`.
    // It saves a request for each block. It is off because it more than doubles an event's length. Turn
    // it on wherever the server is not trusted. See `journal/decisions/gateway/history-and-archives.md`.
    #[serde(default)]
    proofs: bool,
    /// Also send the chain's `schedule`, in events named `rules` without ids: at the start, and whenever
    /// an order or a block has changed which rules may be named.
    // It tells a producer of an upgrade. It is off because the data of every other event is a block's
    // status, on which clients rely. Turn it on in a producer or a follower that keeps state. There is no
    // gain to measure. See `journal/decisions/rules/terms-and-next.md`.
    #[serde(default)]
    rules: bool,
}

/// A chain's final blocks, in order. Each event's data is a block's status, and its id the block's number.
///
/// An `EventSource` gives up for good on an error's status. So with `Accept: text/event-stream` or
/// `Last-Event-ID`, a 429 or 503 comes as a stream that ends at once, with `retry:` and the problem in
/// a comment. Such a stream begins with an id that has no data, unless the caller gave one.
#[utoipa::path(get, path = "/v1/chains/{name}/events",
    params(("name" = ChainName, Path), Options, Hint, Since, ("Last-Event-ID" = Option<u64>, Header)),
    responses((status = 200, description = "Server-sent events", body = String,
        content_type = "text/event-stream")))]
pub(super) async fn chain_events(
    State(site): State<Site>,
    Path(name): Path<ChainName>,
    Query(options): Query<Options>,
    Query(Hint { hint }): Query<Hint>,
    Query(since): Query<Since>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let last = headers.get("last-event-id").filter(|id| !id.is_empty()).map(|id| {
        let number = id.to_str().ok().and_then(|id| id.parse::<u64>().ok());
        number.ok_or_else(|| Code::BadRequest.because("Last-Event-ID is a block's number"))
    });
    let after = last.transpose()?.or(options.after);
    let permit = site.limits.streams.take(1)?;
    // Where the caller names the start, an old tip changes nothing that it is sent.
    let hint = Hint { hint: hint || after.is_some() };
    let newest = site.chain(&name, hint).await?.finalized.number;
    let mut next = after.map_or(newest.max(1), |after| after.saturating_add(1));
    if next <= newest
        && let Err(problem) = site.reads.final_block(&name, next, Duration::ZERO).await
        && problem.code == Code::Expired
        && site.reads.kept_header(&name, next).await?.is_none()
    {
        match after {
            Some(_) => return Err(problem),
            None => next += 1,
        }
    }
    let stages = match options.stages {
        Some(true) => {
            let missed = Event::default().comment("this reader has missed some stages");
            let stages = site.reads.stages(&name).map(|status| Some(event(status, None)));
            stages.chain(stream::iter([Some(missed), None])).boxed()
        }
        _ => stream::empty().boxed(),
    };
    let rules = if options.rules {
        driven(schedules(site.clone(), name.clone())).map(Some).boxed()
    } else {
        stream::empty().boxed()
    };
    // An id without data is no event. It makes an EventSource that has had no block yet resume here.
    let start = (after.is_none() && is_event_source(&headers))
        .then(|| Event::default().id((next - 1).to_string()));
    // Proofs are to verify everywhere and for good, and a later stage must not follow `final`.
    let is_plain = !options.proofs && options.stages != Some(true);
    let finals = finals(site, (name, next), since, is_plain).map(move |block| {
        let FinalBlock { header, proof, .. } = block?;
        let proof = proof.filter(|_| options.proofs);
        Some(event(BlockStatus::new(&header, Stage::Final), proof).id(header.number.to_string()))
    });
    let all =
        stream::select(driven(finals).chain(stream::iter([None])), stream::select(stages, rules));
    let until_one_ends = all.scan((), |(), event| std::future::ready(event));
    Ok(event_stream(permit, stream::iter(start).chain(until_one_ends)))
}

/// Has a task poll `reads`. A body is not polled while its client takes nothing, and a read that stood
/// still so would keep its turn from all other readers.
fn driven<T: Send + 'static>(
    reads: impl Stream<Item = T> + Send + 'static,
) -> impl Stream<Item = T> {
    let (sender, mut items) = mpsc::channel(1);
    let task = JoinSet::from_iter([async move {
        let mut reads = std::pin::pin!(reads);
        while let Ok(room) = sender.reserve().await
            && let Some(item) = reads.next().await
        {
            room.send(item);
        }
    }]);
    stream::poll_fn(move |context| {
        let _ends_with_the_stream = &task;
        items.poll_recv(context)
    })
}

/// `None` for a block that cannot be given. A quick proof is enough if the stream `is_plain`.
fn finals(
    site: Site,
    (name, first): (ChainName, u64),
    since: Since,
    is_plain: bool,
) -> impl Stream<Item = Option<FinalBlock>> {
    let of = (site.clone(), name.clone());
    let single = move |((site, name), number): ((Site, ChainName), u64)| async move {
        tokio::select! {
            biased;
            quick = site.reads.quick_proof(Subject::Number(&name, number)), if is_plain => {
                Some(FinalBlock::new(quick.header, None))
            }
            block = final_block(&site, &name, number, since) => block,
        }
    };
    let singles =
        move |next| stream::iter(std::iter::repeat(of.clone()).zip(next..=u64::MAX)).then(single);
    with_runs(first, singles, move |next| site.run((&name, next), since, Some))
}

/// Each gives the whole schedule, so a client that resumes has missed nothing that still matters.
fn schedules(site: Site, name: ChainName) -> impl Stream<Item = Event> {
    stream::unfold((site, name, Vec::new()), async |(site, name, sent)| {
        loop {
            if let Ok(schedule) = site.reads.schedule(&name).await {
                // The first numbers move with every block.
                let news = Vec::from_iter(schedule.iter().map(|it| (it.hash, it.last_number)));
                if news != sent {
                    let data = serde_json::json!({"schedule": schedule}).to_string();
                    return Some((Event::default().event("rules").data(data), (site, name, news)));
                }
            }
            sleep(PAUSE).await;
        }
    })
}

/// Browsers send `Accept`, but the standard demands only `Last-Event-ID`.
fn is_event_source(headers: &HeaderMap) -> bool {
    headers.contains_key("last-event-id")
        || headers.get(header::ACCEPT).is_some_and(|accepted| accepted == EVENT_STREAM)
}

/// An EventSource calls again when a stream ends, but never after an error's status. So a problem that
/// will pass reaches it as a stream that ends at once, with the document in a comment.
pub(super) async fn keep_event_sources(request: Request, next: Next) -> Response {
    let is_event_source = is_event_source(request.headers()) && request.method().is_safe();
    let response = next.run(request).await;
    let wait = response.headers().get(header::RETRY_AFTER).filter(|_| is_event_source);
    let Some(seconds) = wait.and_then(|it| it.to_str().ok()?.parse::<u64>().ok()) else {
        return response;
    };
    let problem = to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let lines = format!("retry: {seconds}000\n: {}\n", String::from_utf8_lossy(&problem));
    ([(header::CONTENT_TYPE, EVENT_STREAM), (header::CACHE_CONTROL, "no-store")], lines)
        .into_response()
}

async fn final_block(
    site: &Site,
    name: &ChainName,
    number: u64,
    since: Since,
) -> Option<FinalBlock> {
    let mut answered = Instant::now();
    while answered.elapsed() < GIVE_UP_AFTER {
        let proof = site.reads.poll_final_block(name, number, POLL).await;
        match site.with_header((name, number), since, proof).await {
            Ok(block) => return Some(block),
            Err(problem) if problem.code == Code::NotFinal => answered = Instant::now(),
            Err(problem) if problem.code == Code::Expired => break,
            Err(_) => sleep(PAUSE).await,
        }
    }
    None
}

fn event(status: BlockStatus, proof: Option<Proof>) -> Event {
    #[derive(Serialize)]
    struct Data {
        #[serde(flatten)]
        status: BlockStatus,
        #[serde(skip_serializing_if = "Option::is_none")]
        proof: Option<Proof>,
    }
    let event = Event::default().event(status.stage.name());
    event.json_data(Data { status, proof }).expect("it is plain data")
}

/// Sends `events` for as long as it keeps `permit`.
pub fn event_stream(
    permit: Permit,
    events: impl Stream<Item = Event> + Send + 'static,
) -> Response {
    let evicted = async move { permit.hold(std::future::pending::<()>()).await };
    let events = events.take_until(evicted).map(Ok::<_, Infallible>);
    let stream = Sse::new(events).keep_alive(KeepAlive::new().interval(KEEP_ALIVE));
    ([UNBUFFERED], stream).into_response()
}
