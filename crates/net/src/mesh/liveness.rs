//! Running a connection until it breaks or its peer falls silent.
//!
//! TCP cannot tell that a peer is gone, since a balancer acknowledges bytes for a machine that it has
//! lost. So the dialer sends probes, and the peer itself must answer. Any bytes count as an answer.

use super::{connection::Connection, peer::SHORTEST_PAUSE};
use std::{future::poll_fn, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};

/// Among 600 validators, each sends 20 empty records a second.
const PROBE_EVERY: Duration = Duration::from_secs(30);
/// For a peer that has asked to reconnect. Such a request can be late or replayed, so it does not
/// end a connection by itself.
const ANSWER_TIME: Duration = Duration::from_secs(4);

/// `asked` tells of the peer's reconnect requests.
pub async fn run_dialed(mut connection: Connection<'_>, asked: &Notify) {
    let mut next_probe = Instant::now();
    // Connections that began together must not probe together.
    let mut deadline = next_probe + PROBE_EVERY.mul_f32(rand::random_range(0.1..1.0));
    loop {
        let request = async {
            asked.notified().await;
            sleep_until(next_probe).await;
        };
        let is_asked = tokio::select! {
            biased;
            () = poll_fn(|cx| connection.poll(cx)) => return,
            () = sleep_until(deadline) => false,
            () = request => true,
        };
        let now = Instant::now();
        deadline = match (is_asked, connection.take_heard()) {
            (false, false) => return tracing::debug!("a peer did not answer a probe"),
            (false, true) => now + PROBE_EVERY,
            (true, false) => deadline.min(now + ANSWER_TIME),
            (true, true) => now + ANSWER_TIME,
        };
        connection.probe();
        next_probe = now + SHORTEST_PAUSE;
    }
}

pub async fn run_answered(mut connection: Connection<'_>) {
    while connection.take_heard()
        && timeout(2 * PROBE_EVERY, poll_fn(|cx| connection.poll(cx))).await.is_err()
    {}
}
