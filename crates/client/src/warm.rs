//! Keeping TCP's window open to a chain's first backers, so that a large bundle is not slow to start.
//!
//! The next hand-in's request is begun ahead of its block, and carries padding until then. So the
//! block needs no other connection, and waits for no answer. `journal/warm-uploads.md` has the figures.

use crate::{
    Client, Error, Shared,
    quorum_query::Care,
    remote::{MAX_LINE_BYTES, carry, read},
    wire::{AHEAD_TIME, DIRECT},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lattice_protocol::{ChainName, ValidatorIndex};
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

/// The line that names a block, and its bundle. No padding may come between them.
type Block = [Bytes; 2];

/// A request that awaits its block. Its body goes on until `block` is dropped.
pub(crate) struct Ahead {
    pub block: Sender<Block>,
    /// One task, which ends if this is dropped.
    pub answer: JoinSet<Result<Response, Error>>,
    /// Pieces of padding that are still to be sent.
    unsent: Arc<AtomicUsize>,
}

impl Ahead {
    fn has_ended(&mut self) -> bool {
        self.answer.try_join_next().is_some()
    }
}

struct Backer {
    ahead: Option<Ahead>,
    /// When it was last among the first backers.
    wanted: Instant,
    /// The earliest time for its next request.
    next: Instant,
    needs_padding: bool,
}

/// One chain's warm connections.
#[derive(Default)]
pub(crate) struct Warm {
    bundle_bytes: usize,
    /// There is a task for the chain while this is set.
    until: Option<Instant>,
    backers: BTreeMap<ValidatorIndex, Backer>,
}

impl Warm {
    pub fn is_ready(&self, backer: ValidatorIndex) -> bool {
        let ahead = self.backers.get(&backer).and_then(|backer| backer.ahead.as_ref());
        ahead.is_some_and(|ahead| ahead.unsent.load(Relaxed) == 0)
    }

    /// Gives the backer's open request, if any, and begins no other for `rest`.
    pub fn take(&mut self, backer: ValidatorIndex, rest: Duration) -> Option<Ahead> {
        let backer = self.backers.get_mut(&backer)?;
        backer.next = Instant::now() + rest;
        backer.ahead.take_if(Ahead::has_ended);
        backer.ahead.take()
    }

    /// A connection that was kept warm to the end of its hand-in needs no padding for the next.
    pub fn saved(&mut self, backer: ValidatorIndex, is_warm: bool) {
        let Some(backer) = self.backers.get_mut(&backer) else { return };
        (backer.next, backer.needs_padding) = (Instant::now() + RETURN_TIME, !is_warm);
    }
}

impl Client {
    /// Notes that the chain makes bundles of this size, and keeps its connections warm if that pays.
    pub(crate) fn keep_warm(&self, chain: &ChainName, bundle_bytes: usize) {
        if !self.0.config.is_worth_warming(bundle_bytes, self.round_trip()) {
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
                let new = Backer { ahead: None, wanted: now, next: now, needs_padding: true };
                let backer = warm.backers.entry(index).or_insert(new);
                backer.wanted = now;
                if backer.ahead.take_if(Ahead::has_ended).is_some() {
                    backer.next = now + config.warm_rest_time;
                } else if backer.ahead.is_none() && backer.next <= now {
                    let is_cold = std::mem::replace(&mut backer.needs_padding, true);
                    let padding = if is_cold { warm.bundle_bytes } else { 0 };
                    backer.ahead = Some(self.begin_ahead(index, padding));
                }
            }
            // The last group serves while the next is being padded.
            warm.backers.retain(|_, backer| now < backer.wanted + config.warm_overlap_time);
            true
        })
    }

    fn begin_ahead(&self, to: ValidatorIndex, padding_bytes: usize) -> Ahead {
        let (block, receiver) = channel(1);
        let unsent = Arc::new(AtomicUsize::new(padding_bytes.div_ceil(PADDING.len())));
        let (hand_ins, gap) = (Arc::downgrade(&self.0.hand_ins), self.0.config.warm_gap);
        let body = body(receiver, unsent.clone(), hand_ins, gap);
        let request = self.request(Method::POST, to, "/v1/hand-in/ahead").body(body);
        let (request, pool) = (request.timeout(AHEAD_TIME), self.0.uploads.clone());
        let probe = self.request(Method::GET, to, "/healthz").timeout(self.0.config.request_time);
        let answer = async move {
            // One that needs no padding follows a warm hand-in that has just worked.
            if padding_bytes > 0 && !is_direct(carry(&pool, probe).await?).await {
                return Err(Error::Unreachable("a proxy is in the way".into()));
            }
            carry(&pool, request).await
        };
        Ahead { block, answer: JoinSet::from_iter([answer]), unsent }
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

/// The block when it comes, and otherwise a byte after each `gap`. Padding goes only while the client
/// has no hand-in under way, on this connection or any other.
fn body(
    block: Receiver<Block>,
    unsent: Arc<AtomicUsize>,
    hand_ins: Weak<()>,
    gap: Duration,
) -> Body {
    let next = move |mut block: Receiver<Block>| {
        let pads = hand_ins.strong_count() == 1 && !block.is_closed() && unsent.load(Relaxed) > 0;
        unsent.fetch_sub(pads.into(), Relaxed);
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
