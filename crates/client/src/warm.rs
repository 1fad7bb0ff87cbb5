//! Keeping TCP's window open to a chain's first backers, so that a large bundle is not slow to start.
//!
//! The next hand-in's request is begun ahead of its block, and carries padding until then. So the
//! block needs no other connection, and waits for no answer. `journal/decisions/network/warm-uploads.md` has the figures.

use crate::{
    Client, Error, Shared,
    quorum_query::Care,
    remote::{MAX_LINE_BYTES, carry, read},
    sockets,
    wire::{AHEAD_TIME, DIRECT},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lattice_http::question::RUN_NONCE_HEADER;
use lattice_protocol::{ChainName, Digest, ValidatorIndex};
use reqwest::{Body, Method, Response, header::CONNECTION};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::mpsc::{Receiver, Sender, channel},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

/// Pieces are small, so that little padding is buffered in front of a block.
static PADDING: [u8; 8 << 10] = [0; _];
/// Enough for a connection to get back into its pool.
const RETURN_TIME: Duration = Duration::from_millis(20);
/// Padding that a socket has taken needs some round trips more. A fast chain's next block would be behind it.
const PADDING_TIME: Duration = Duration::from_millis(1500);

/// The line that names a block, and its bundle. No padding may come between them.
type Block = [Bytes; 2];

/// A request that awaits its block. Its body goes on until `block` is dropped.
pub(crate) struct Ahead {
    pub block: Sender<Block>,
    /// One task, which ends if this is dropped.
    pub answer: JoinSet<Result<Response, Error>>,
    pub nonce: Digest,
    /// Pieces of padding that are still to be sent.
    unsent: Arc<AtomicUsize>,
}

impl Ahead {
    fn has_ended(&mut self) -> bool {
        self.answer.try_join_next().is_some()
    }
}

/// One connection's requests, each after the last.
struct Lane {
    ahead: Option<Ahead>,
    /// The earliest time for its next request.
    next: Instant,
    needs_padding: bool,
}

struct Backer {
    lanes: Vec<Lane>,
    /// When it became one of the first backers, and when it last was one.
    since: Instant,
    wanted: Instant,
}

/// One chain's warm connections.
#[derive(Default)]
pub(crate) struct Warm {
    bundle_bytes: usize,
    /// Beyond the first, to each backer.
    pub more_lanes: usize,
    /// There is a task for the chain while this is set.
    until: Option<Instant>,
    backers: BTreeMap<ValidatorIndex, Backer>,
}

impl Warm {
    pub fn is_ready(&self, backer: ValidatorIndex) -> bool {
        self.backers.get(&backer).is_some_and(|backer| {
            let mut open = backer.lanes.iter().filter_map(|lane| lane.ahead.as_ref());
            open.any(|ahead| ahead.unsent.load(Relaxed) == 0)
                && (self.more_lanes == 0 || backer.since.elapsed() >= PADDING_TIME)
        })
    }

    /// Gives a lane to the backer with its open request, if any. That lane begins no other for `rest`.
    pub fn take(&mut self, backer: ValidatorIndex, rest: Duration) -> (usize, Option<Ahead>) {
        let Some(Backer { lanes, .. }) = self.backers.get_mut(&backer) else { return (0, None) };
        lanes.iter_mut().for_each(|lane| drop(lane.ahead.take_if(Ahead::has_ended)));
        let place = lanes.iter().position(|lane| lane.ahead.is_some()).unwrap_or(0);
        lanes[place].next = Instant::now() + rest;
        (place, lanes[place].ahead.take().inspect(|ahead| ahead.unsent.store(0, Relaxed)))
    }

    /// A connection that was kept warm to the end of its hand-in needs no padding for the next.
    pub fn saved(&mut self, backer: ValidatorIndex, place: usize, is_warm: bool) {
        let lane = self.backers.get_mut(&backer).and_then(|backer| backer.lanes.get_mut(place));
        if let Some(lane) = lane {
            (lane.next, lane.needs_padding) = (Instant::now() + RETURN_TIME, !is_warm);
        }
    }

    pub fn failed(&mut self, backer: ValidatorIndex, rest: Duration) {
        for lane in self.backers.get_mut(&backer).into_iter().flat_map(|it| &mut it.lanes) {
            (lane.ahead, lane.next) = (None, Instant::now() + rest);
        }
    }
}

impl Client {
    /// Notes that the chain makes bundles of this size, and keeps its connections warm if that pays.
    pub(crate) fn keep_warm(&self, chain: &ChainName, bundle_bytes: usize) {
        // Loss would close the window that padding opens.
        if !self.0.config.is_worth_warming(bundle_bytes, self.round_trip()) || sockets::is_lossy() {
            return;
        }
        self.with_warm(chain, |warm| {
            warm.bundle_bytes = bundle_bytes.max(warm.bundle_bytes / 2);
            if warm.until.replace(Instant::now() + self.0.config.warm_time).is_none() {
                tokio::spawn(tend(Arc::downgrade(&self.0), chain.clone()));
            }
        });
    }

    /// Begins a request to each first backer that has none. False once the chain has gone quiet.
    fn begin_requests(&self, chain: &ChainName) -> bool {
        let (config, now, group) = (&self.0.config, Instant::now(), self.members(chain));
        let count = self.backer_count(chain);
        self.with_warm(chain, |warm| {
            if warm.until.is_none_or(|until| until < now) {
                *warm = Warm::default();
                return false;
            }
            for &index in group.iter().take(count) {
                let new = Backer { lanes: Vec::new(), since: now, wanted: now };
                let backer = warm.backers.entry(index).or_insert(new);
                let cold = || Lane { ahead: None, next: now, needs_padding: true };
                backer.lanes.resize_with(1 + warm.more_lanes, cold);
                backer.wanted = now;
            }
            // The last group serves while the next is being padded.
            warm.backers.retain(|_, backer| now < backer.wanted + config.warm_overlap_time);
            let is_fast = warm.more_lanes > 0;
            let serving = warm.backers.iter_mut().filter(|(_, it)| is_fast || it.wanted == now);
            for (&index, backer) in serving {
                for lane in &mut backer.lanes {
                    if lane.ahead.take_if(Ahead::has_ended).is_some() {
                        lane.next = now + config.warm_rest_time;
                    } else if lane.ahead.is_none() && lane.next <= now {
                        let is_cold = std::mem::replace(&mut lane.needs_padding, true);
                        let padding = if is_cold { warm.bundle_bytes } else { 0 };
                        lane.ahead = Some(self.begin_ahead(index, padding, is_fast));
                    }
                }
            }
            true
        })
    }

    /// A chain that `is_fast` always has a hand-in under way, so its padding cannot wait for a pause.
    fn begin_ahead(&self, to: ValidatorIndex, padding_bytes: usize, is_fast: bool) -> Ahead {
        let (block, receiver) = channel(1);
        let unsent = Arc::new(AtomicUsize::new(padding_bytes.div_ceil(PADDING.len())));
        let (hand_ins, gap) = (Arc::downgrade(&self.0.hand_ins), self.0.config.warm_gap);
        let may_pad = move || is_fast || hand_ins.strong_count() == 1;
        let body = body(receiver, unsent.clone(), may_pad, gap);
        let nonce = Digest(rand::random());
        let request = self.request(Method::POST, to, "/v1/hand-in/ahead").body(body);
        let request = request.header(RUN_NONCE_HEADER, nonce.to_string());
        let (request, pool) = (request.timeout(AHEAD_TIME), self.0.uploads.clone());
        let probe = self.request(Method::GET, to, "/healthz").timeout(self.0.config.request_time);
        let is_stranger = self.is_stranger(to);
        let answer = async move {
            // One that needs no padding follows a warm hand-in that has just worked.
            if (padding_bytes > 0 || is_stranger) && !is_direct(carry(&pool, probe).await?).await {
                return Err(Error::Unreachable("a proxy is in the way".into()));
            }
            carry(&pool, request).await
        };
        Ahead { block, answer: JoinSet::from_iter([answer]), nonce, unsent }
    }
}

/// A warm request goes on beside its answer, which most proxies cannot carry.
async fn is_direct(health: Response) -> bool {
    let is_marked = health.headers().get_all(CONNECTION).iter().any(|value| value == DIRECT);
    read(health, MAX_LINE_BYTES).await.is_ok() && is_marked
}

/// It does not keep the client alive.
async fn tend(shared: Weak<Shared>, chain: ChainName) {
    let mut refreshed = Instant::now();
    while let Some(client) = shared.upgrade().map(|shared| Client(shared, Care::Thorough, false))
        && client.begin_requests(&chain)
    {
        let config = client.0.config;
        if client.is_group_old(&chain) && refreshed.elapsed() > config.request_time {
            refreshed = Instant::now();
            let chain = chain.clone();
            tokio::spawn(async move { client.refresh_group(&chain).await });
        } else {
            drop(client);
        }
        sleep(config.warm_gap).await;
    }
}

/// The block when it comes, and otherwise a byte after each `gap`. Padding goes first, if it may.
fn body(
    block: Receiver<Block>,
    unsent: Arc<AtomicUsize>,
    may_pad: impl Fn() -> bool + Send + 'static,
    gap: Duration,
) -> Body {
    let next = move |mut block: Receiver<Block>| {
        let takes_a_piece =
            || unsent.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        let pads = may_pad() && !block.is_closed() && takes_a_piece();
        async move {
            let pieces = if pads {
                vec![Bytes::from_static(&PADDING)]
            } else if let Ok(block) = timeout(gap, block.recv()).await {
                block?.into()
            } else {
                vec![Bytes::from_static(&[0])]
            };
            Some((stream::iter(pieces), block))
        }
    };
    Body::wrap_stream(stream::unfold(block, next).flatten().map(Ok::<_, Infallible>))
}
