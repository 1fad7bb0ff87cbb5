//! How the event loop shares its time, so that no kind of event starves another.

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lattice_net::{Envelope, Inbox};
use std::iter::from_fn;
use tokio::sync::mpsc;

/// Events taken from one queue before the others get a turn.
const BATCH: usize = 64;

/// How long after a tick's work the next is due. The other events get at least as long as that work
/// took, or they could never drain the queues that make it slow.
pub fn rest_ms(period_ms: u64, work_ms: u64) -> u64 {
    period_ms.saturating_sub(work_ms).max(work_ms.min(MOST_REST * period_ms))
}

/// In periods. The rest of a longer tick was a pause of the machine, or a jump of its clock.
const MOST_REST: u64 = 5;

pub struct Queues<Done, Request> {
    pub running: FuturesUnordered<BoxFuture<'static, Done>>,
    requests: mpsc::Receiver<Request>,
    lanes: [Inbox; 2],
    taken: Turn<Done, Request>,
}

/// What one turn of the loop deals with.
pub struct Turn<Done, Request> {
    pub done: Vec<Done>,
    pub requests: Vec<Request>,
    pub lanes: [Vec<Envelope>; 2],
}

impl<Done, Request> Default for Turn<Done, Request> {
    fn default() -> Self {
        Self { done: Vec::new(), requests: Vec::new(), lanes: Default::default() }
    }
}

impl<Done, Request> Queues<Done, Request> {
    pub fn new(requests: mpsc::Receiver<Request>, lanes: [Inbox; 2]) -> Self {
        Self { running: FuturesUnordered::new(), requests, lanes, taken: Turn::default() }
    }

    /// Ends once there is something to [take](Self::take). Dropping it loses nothing.
    pub async fn wait(&mut self) {
        let ([duty, bulk], [from_duty, from_bulk]) = (&mut self.lanes, &mut self.taken.lanes);
        // The order is fixed, so that a simulated run replays.
        tokio::select! {
            biased;
            Some(done) = self.running.next() => self.taken.done.push(done),
            Some(request) = self.requests.recv() => self.taken.requests.push(request),
            1.. = duty.recv_many(from_duty, BATCH) => {}
            1.. = bulk.recv_many(from_bulk, BATCH) => {}
            else => std::future::pending().await,
        }
    }

    /// Some of every queue, whatever woke the loop. So a timer sees the answers that have arrived.
    pub fn take(&mut self) -> Turn<Done, Request> {
        let mut turn = std::mem::take(&mut self.taken);
        fill(&mut turn.done, || self.running.next().now_or_never().flatten());
        fill(&mut turn.requests, || self.requests.try_recv().ok());
        for (lane, batch) in self.lanes.iter_mut().zip(&mut turn.lanes) {
            fill(batch, || lane.try_recv().ok());
        }
        turn
    }

    pub fn has_messages(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.is_empty())
    }
}

fn fill<T>(batch: &mut Vec<T>, next: impl FnMut() -> Option<T>) {
    batch.extend(from_fn(next).take(BATCH - batch.len()));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4045.
    #[test]
    fn every_queue_has_its_part_of_a_turn_whatever_woke_the_loop() {
        let (ask, requests) = mpsc::channel(1000);
        let [(duty, from_duty), (bulk, from_bulk)] = [(); 2].map(|()| mpsc::channel(1000));
        let mut queues = Queues::new(requests, [from_duty, from_bulk]);
        for nth in 0..3 * BATCH {
            queues.running.push(std::future::ready(nth).boxed());
            ask.try_send(nth).unwrap();
            [&duty, &bulk].iter().for_each(|lane| lane.try_send(Default::default()).unwrap());
        }
        let mut asked = Vec::new();
        for is_tick in [true, false, true] {
            if !is_tick {
                queues.wait().now_or_never().unwrap();
            }
            let Turn { done, requests, lanes } = queues.take();
            assert_eq!([done.len(), lanes[0].len(), lanes[1].len()], [BATCH; 3]);
            asked.extend(requests);
        }
        assert_eq!(asked, Vec::from_iter(0..3 * BATCH));
        assert!(queues.wait().now_or_never().is_none());
    }

    #[test]
    fn slow_ticks_leave_half_of_the_time_and_quick_ones_keep_their_period() {
        let rests = [0, 30, 50, 100, 400, 60_000].map(|work_ms| rest_ms(100, work_ms));
        assert_eq!(rests, [100, 70, 50, 100, 400, 500]);
    }
}
