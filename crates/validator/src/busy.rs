//! Counts the time in which the event loop is not waiting. It has one thread, so near 100% more
//! cores no longer help.

use commonware_runtime::{Clock, Metrics, telemetry::metrics::MetricsExt};
use std::{future::poll_fn, pin::pin};

/// Time that the thread loses to other processes while it has work counts too.
pub async fn metered<T>(context: impl Clock + Metrics, event_loop: impl Future<Output = T>) -> T {
    let busy = context.counter("busy_nanoseconds", "Time in which the event loop was not waiting");
    let mut event_loop = pin!(event_loop);
    poll_fn(move |task| {
        let (began, poll) = (context.current(), event_loop.as_mut().poll(task));
        busy.inc_by(context.current().duration_since(began).unwrap_or_default().as_nanos() as u64);
        poll
    })
    .await
}
