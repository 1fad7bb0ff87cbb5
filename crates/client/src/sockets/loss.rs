//! Whether this host's packets get lost for another reason than a full link, on sockets without BBR.
//! A validator can stage that, and so have bundles sent in stripes, which costs only connections.

use super::system::Sending;
use std::{sync::LazyLock, time::Duration};
use tokio::{sync::watch, time::Instant};

/// Over a shorter round trip, TCP recovers before a user notices.
const FAR: Duration = Duration::from_millis(20);
/// A connection's first losses may only show where its link is full.
const LOSSES: u32 = 3;
const MEMORY: Duration = Duration::from_secs(600);

static SEEN: LazyLock<watch::Sender<Option<Instant>>> = LazyLock::new(Default::default);

fn is_recent(seen: &Option<Instant>) -> bool {
    seen.is_some_and(|at| at.elapsed() < MEMORY)
}

pub(crate) fn is_lossy() -> bool {
    is_recent(&SEEN.borrow())
}

pub(crate) async fn until_lossy() {
    drop(SEEN.subscribe().wait_for(is_recent).await);
}

/// One connection's losses.
pub(super) struct Losses {
    /// Its handshake's, which no queue of its own can have lengthened.
    round_trip: Duration,
    repeated: u32,
    count: u32,
}

impl Losses {
    pub fn new(opened: Sending) -> Self {
        Self { round_trip: opened.round_trip, repeated: opened.repeated, count: 0 }
    }

    /// A full link drops packets too, but it first queues them, and more connections would not help.
    pub fn note(&mut self, Sending { repeated, round_trip, timeouts, .. }: Sending) {
        let has_lost = std::mem::replace(&mut self.repeated, repeated) < repeated && timeouts == 0;
        if has_lost && (FAR..self.round_trip * 3 / 2).contains(&round_trip) {
            self.count += 1;
            if self.count >= LOSSES && !is_recent(&SEEN.send_replace(Some(Instant::now()))) {
                tracing::warn!(
                    "the path to the validators loses packets, and this system gives no BBR, so large bundles now \
                     take many connections. `sysctl net.ipv4.tcp_congestion_control=bbr` is faster"
                );
            }
        }
    }
}
