//! Running a connection until it breaks or its peer falls silent.
//!
//! TCP cannot tell that a peer is gone, since a balancer acknowledges bytes for a machine that it has
//! lost. So the dialer probes a silent connection, and the peer itself must answer. Any bytes count as an answer.

use super::{connection::Connection, peer::SHORTEST_PAUSE};
use std::{future::poll_fn, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};

/// Among 600 idle validators, each sends about 20 empty records a second.
const PROBE_EVERY: Duration = Duration::from_secs(30);
/// For a peer that has asked to reconnect. Such a request can be late or replayed, so it does not
/// end a connection by itself.
pub const ANSWER_TIME: Duration = Duration::from_secs(4);

/// `asked` tells of the peer's reconnect requests.
pub async fn run_dialed(mut connection: Connection<'_>, asked: &Notify) {
    let mut next_probe = Instant::now();
    // Connections that fell silent together must not probe together.
    let quiet_time = PROBE_EVERY.mul_f32(rand::random_range(0.7..1.0));
    let (mut deadline, mut has_probed) = (next_probe + quiet_time, false);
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
        let is_answered = connection.take_heard() || !has_probed;
        let left = quiet_time.saturating_sub(connection.silence());
        deadline = match (is_asked, is_answered) {
            (false, false) => return tracing::debug!("a peer did not answer a probe"),
            (false, true) if !left.is_zero() => {
                (deadline, has_probed) = (now + left, false);
                continue;
            }
            (false, true) => now + PROBE_EVERY,
            (true, false) => deadline.min(now + ANSWER_TIME),
            (true, true) => now + ANSWER_TIME,
        };
        has_probed = true;
        connection.probe();
        next_probe = now + SHORTEST_PAUSE;
    }
}

pub async fn run_answered(mut connection: Connection<'_>) {
    while connection.take_heard()
        && timeout(2 * PROBE_EVERY, poll_fn(|cx| connection.poll(cx))).await.is_err()
    {}
}
