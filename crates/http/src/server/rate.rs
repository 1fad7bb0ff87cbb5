//! How often one address may read and post.
//!
//! Permits bound what callers hold at once, but quick requests hold nothing for long, and take the threads
//! that hand-ins need. Posts are only slowed, and never refused, since a producer may share a proxy's
//! address with the flood.

use super::{Caller, public::is_read};
use crate::{Code, Problem};
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};

/// An address may use the reads of this long at once.
const WINDOW: Duration = Duration::from_secs(5);
/// A proxy on this machine calls from one of these, for all of its callers.
const OWN: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

/// Beyond its allowance, an address's posts take turns of this length.
const TURN: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Usage {
    reads: u64,
    posts: u64,
    line: Arc<tokio::sync::Mutex<()>>,
}

/// It remembers only those that have called within the current window.
pub(super) struct Rate {
    per_second: NonZeroU32,
    window: Mutex<(Instant, HashMap<IpAddr, Usage>)>,
}

impl Rate {
    pub fn new(per_second: NonZeroU32) -> Arc<Self> {
        Arc::new(Self { per_second, window: Mutex::new((Instant::now(), HashMap::new())) })
    }

    fn count(&self, Caller(address): Caller, is_read: bool) -> Result<(), Problem> {
        let (now, per_second) = (Instant::now(), self.per_second.get());
        let (end, all) = &mut *self.window.lock();
        if *end <= now {
            (*end, *all) = (now + WINDOW, HashMap::new());
        }
        let Usage { reads, posts, .. } = all.entry(address).or_default();
        let count = if is_read { reads } else { posts };
        *count += 1;
        if *count <= u64::from(per_second) * WINDOW.as_secs() {
            return Ok(());
        }
        let why = format!("the limit on reads_per_second is {per_second} for each address");
        Err(Code::Busy.because(why).retry_in((*end - now).as_millis() as u64 + 1))
    }

    /// Each connection has one request in the line, so their number bounds the wait.
    async fn take_turn(&self, Caller(address): Caller) {
        let line = self.window.lock().1.entry(address).or_default().line.clone();
        let _turn = line.lock().await;
        tokio::time::sleep(TURN).await;
    }
}

/// Among the extensions of a limited request, for a route that does the work of many reads.
#[derive(Clone)]
pub(super) struct Meter(Arc<Rate>, Caller);

impl Meter {
    pub fn count(&self) -> Result<(), Problem> {
        self.0.count(self.1, true)
    }
}

pub(super) async fn limit(
    State(rate): State<Option<Arc<Rate>>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let caller = Caller::current();
    if let Some(rate) = rate
        && !OWN.map(Caller::from).contains(&caller)
    {
        // Like a post, a probe is never refused.
        let is_read = is_read(request.method().as_str().as_bytes())
            && !["/healthz", "/readyz"].contains(&request.uri().path());
        if let Err(refusal) = rate.count(caller, is_read) {
            // A proxy opens another connection for each read that waits, until it has them all.
            if is_read {
                return Err(refusal);
            }
            rate.take_turn(caller).await;
        }
        request.extensions_mut().insert(Meter(rate, caller));
    }
    Ok(next.run(request).await)
}
