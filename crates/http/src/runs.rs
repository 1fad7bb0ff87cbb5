//! Reading a chain's blocks in order from far away, where one round trip for each is too slow.

use futures::{Stream, StreamExt, future::BoxFuture, stream};
use std::collections::VecDeque;
use tokio::task::JoinSet;

/// Some consecutive items, or none. Nothing rests on its coming soon, or on its length.
pub type Run<T> = BoxFuture<'static, Vec<T>>;

/// The items from number `first` on. `singles` gives them one by one from any number, and decides when the
/// stream waits, fails or ends. A `run` from the next number is asked for beside it, and overtakes it.
///
/// At most one run is held. It comes in a task of its own, so a reader who pauses holds nothing up.
pub fn with_runs<T: Send + 'static, S: Stream<Item = T>>(
    first: u64,
    singles: impl Fn(u64) -> S,
    run: impl Fn(u64) -> Option<Run<T>>,
) -> impl Stream<Item = T> {
    let (mut next, mut slow) = (first, Box::pin(singles(first)));
    let (mut ahead, mut running) = (VecDeque::new(), JoinSet::<(u64, Vec<T>)>::new());
    let mut asked_at = None;
    stream::poll_fn(move |context| {
        if ahead.is_empty() && running.is_empty() && asked_at.replace(next) != Some(next) {
            run(next).map(|items| running.spawn(async move { (next, items.await) }));
        }
        if let std::task::Poll::Ready(Some(Ok((from, items)))) = running.poll_join_next(context) {
            ahead.extend(items.into_iter().skip((next - from) as usize));
            if !ahead.is_empty() {
                slow = Box::pin(singles(next.saturating_add(ahead.len() as u64)));
            }
        }
        let item = match ahead.pop_front() {
            None => std::task::ready!(slow.poll_next_unpin(context)),
            item => item,
        };
        next = next.saturating_add(1);
        item.into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::time::Duration;
    use tokio::time::{Instant, sleep, sleep_until};

    const TRIP: Duration = Duration::from_millis(200);
    const BLOCK: Duration = Duration::from_millis(10);

    /// The longest lag of a reader of 3,000 blocks, to whom a run takes so long and has at most so many.
    async fn lag(run_time: Duration, most: u64) -> Duration {
        let began = Instant::now();
        let made = move |number: u64| began + BLOCK * number as u32;
        let single = move |number| async move {
            sleep_until(made(number).max(Instant::now() + TRIP / 2) + TRIP / 2).await;
            number
        };
        let run = move |first: u64| {
            let ready = (first..first + most).take_while(|it| made(*it) <= Instant::now());
            let ready = Vec::from_iter(ready);
            Some(sleep(run_time).map(|()| ready).boxed())
        };
        let blocks = with_runs(1, |first| stream::iter(first..=3000).then(single), run);
        let read = blocks.take(3000).map(|it| (it, made(it).elapsed())).collect::<Vec<_>>().await;
        assert!(read.iter().map(|it| it.0).eq(1..=3000));
        read.into_iter().map(|it| it.1).max().unwrap()
    }

    /// Bug 4008.
    #[tokio::test(start_paused = true)]
    async fn a_distant_reader_keeps_up_and_gets_each_block_once() {
        assert!(lag(TRIP + 3 * BLOCK, 256).await < 5 * TRIP);
        assert!(lag(5 * TRIP, 256).await < 15 * TRIP);
    }

    #[tokio::test(start_paused = true)]
    async fn runs_that_are_late_short_or_empty_cost_nothing() {
        let alone = lag(TRIP, 0).await;
        for (run_time, most) in [(3 * TRIP, 2), (100_000 * TRIP, 256), (TRIP / 2, 1)] {
            assert!(lag(run_time, most).await <= alone);
        }
    }
}
