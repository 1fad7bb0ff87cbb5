//! What waits to go to one peer, and what goes next. No I/O.

use super::{
    beat,
    frame::{FRAME_HEADER_BYTES, Frame, MIN_PIECE_BYTES, Violation, cost, smallest_grant, window},
};
use crate::Lane;
use bytes::Bytes;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A queue whose oldest message has waited this long holds a backlog, not a burst...
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// ...and takes no more beyond this. So a frozen peer costs little memory.
const STALLED_BYTES: i64 = 256 << 10;
/// By now its sender has given up on a message, or has sent it again.
const STALE_AFTER: Duration = Duration::from_secs(20);
/// An empty queue keeps room for this many messages.
const IDLE_CAPACITY: usize = 4;
/// So much is worth a packet of its own.
const FULL_BYTES: i64 = 12 << 10;

/// A queue takes another message while it holds less than this.
fn burst_bytes(lane: Lane) -> i64 {
    match lane {
        Lane::Engine => 1 << 20,
        Lane::Duty => 2 << 20,
        Lane::Log | Lane::Bulk => 8 << 20,
    }
}

struct Queue {
    lane: Lane,
    waiting: VecDeque<(Instant, Bytes)>,
    waiting_bytes: i64,
    /// The message under way, and how much of it has gone.
    current: Option<(Bytes, usize)>,
    credit: i64,
}

impl Queue {
    fn is_oldest_over(&self, age: Duration, now: Instant) -> bool {
        self.waiting.front().is_some_and(|(since, _)| now.duration_since(*since) > age)
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (_, message) = self.waiting.pop_front()?;
        self.waiting_bytes -= cost(message.len());
        if self.waiting.is_empty() {
            self.waiting.shrink_to(IDLE_CAPACITY);
        }
        Some(message)
    }

    /// Writes the next piece, if there is one that may go.
    fn write_piece(&mut self, out: &mut Vec<u8>, room: usize) -> bool {
        if self.current.is_none()
            && self.credit > 0
            && let Some(message) = self.pop()
        {
            self.credit -= cost(message.len());
            self.current = Some((message, 0));
        }
        let Some((message, sent)) = &mut self.current else { return false };
        let end = message.len().min(*sent + room);
        Frame::Piece { lane: self.lane, total: message.len(), bytes: &message[*sent..end] }
            .write(out);
        *sent = end;
        if end == message.len() {
            self.current = None;
        }
        true
    }
}

pub struct Outbox {
    queues: [Queue; 4],
    /// It has sent something since the last [beat].
    has_had_its_turn: bool,
}

impl Outbox {
    pub fn new() -> Self {
        let queues = Lane::ALL.map(|lane| Queue {
            lane,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            current: None,
            credit: window(lane),
        });
        Self { queues, has_had_its_turn: false }
    }

    pub fn awaits_the_beat(&self) -> bool {
        let may_wait = |queue: &Queue| {
            let most_bytes = if beat::may_wait(queue.lane) { FULL_BYTES } else { 0 };
            queue.current.is_none() && queue.waiting_bytes <= most_bytes
        };
        self.has_had_its_turn && self.queues.iter().all(may_wait)
    }

    /// Returns whether messages have been waiting for it.
    pub fn on_beat(&mut self) -> bool {
        std::mem::take(&mut self.has_had_its_turn)
            && self.queues.iter().any(|queue| !queue.waiting.is_empty())
    }

    /// Queues a message if there is room. Calls `dropped` for it if not, and for stale ones.
    pub fn push(
        &mut self,
        lane: Lane,
        message: &Bytes,
        now: Instant,
        mut dropped: impl FnMut(Lane),
    ) {
        for queue in &mut self.queues {
            while queue.is_oldest_over(STALE_AFTER, now) {
                queue.pop();
                dropped(queue.lane);
            }
        }
        let queue = &mut self.queues[lane as usize];
        let is_stalled = queue.is_oldest_over(STALLED_AFTER, now);
        if queue.waiting_bytes >= if is_stalled { STALLED_BYTES } else { burst_bytes(lane) } {
            return dropped(lane);
        }
        queue.waiting_bytes += cost(message.len());
        queue.waiting.push_back((now, message.clone()));
    }

    pub fn grant(&mut self, lane: Lane, credit: i64) -> Result<(), Violation> {
        let queue = &mut self.queues[lane as usize];
        queue.credit += credit;
        if credit < smallest_grant(lane) || queue.credit > window(lane) {
            return Err(Violation("a grant of credit that was not due"));
        }
        Ok(())
    }

    /// Appends frames to `out`, most urgent lane first, until it is about `limit` bytes long.
    pub fn fill(&mut self, out: &mut Vec<u8>, limit: usize, has_a_beat: bool) {
        for queue in &mut self.queues {
            loop {
                let room = limit.saturating_sub(out.len() + FRAME_HEADER_BYTES);
                if room < MIN_PIECE_BYTES || !queue.write_piece(out, room) {
                    break;
                }
                self.has_had_its_turn = has_a_beat;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next_lanes(outbox: &mut Outbox) -> Vec<Lane> {
        let (mut record, mut lanes) = (Vec::new(), Vec::new());
        outbox.fill(&mut record, 64_000, true);
        let mut rest = &record[..];
        while let Ok(Frame::Piece { lane, .. }) = Frame::read(&mut rest) {
            lanes.push(lane);
        }
        lanes
    }

    #[test]
    fn a_vote_overtakes_a_bundle_that_is_under_way() {
        let (mut outbox, now) = (Outbox::new(), Instant::now());
        outbox.push(Lane::Bulk, &vec![0; 1 << 20].into(), now, |_| panic!());
        assert_eq!(next_lanes(&mut outbox), [Lane::Bulk]);
        outbox.push(Lane::Engine, &vec![0; 100].into(), now, |_| panic!());
        assert_eq!(next_lanes(&mut outbox), [Lane::Engine, Lane::Bulk]);
    }

    #[test]
    fn only_small_messages_of_the_pipeline_wait_for_the_beat_and_none_is_left_behind() {
        let (mut outbox, now) = (Outbox::new(), Instant::now());
        let waits = |outbox: &mut Outbox, lane, bytes| {
            outbox.push(lane, &vec![0; bytes].into(), now, |_| panic!());
            outbox.awaits_the_beat()
        };
        assert!(!waits(&mut outbox, Lane::Duty, 100), "the first goes at once");
        next_lanes(&mut outbox);
        for (lane, bytes) in [(Lane::Engine, 0), (Lane::Log, 100), (Lane::Bulk, 13_000)] {
            assert!(waits(&mut outbox, Lane::Duty, 100));
            assert!(!waits(&mut outbox, lane, bytes));
            assert_eq!(next_lanes(&mut outbox).len(), 2);
        }
        assert!(!waits(&mut outbox, Lane::Bulk, 70_000));
        next_lanes(&mut outbox);
        assert!(!outbox.awaits_the_beat(), "a message that is under way goes on");
        next_lanes(&mut outbox);
        assert!(waits(&mut outbox, Lane::Duty, 100) && waits(&mut outbox, Lane::Bulk, 1000));
        assert!(outbox.on_beat() && !outbox.awaits_the_beat());
        outbox.fill(&mut Vec::new(), 64_000, false);
        assert!(!waits(&mut outbox, Lane::Duty, 100), "no further beat will come");
    }

    #[test]
    fn a_peer_that_takes_nothing_costs_bounded_memory() {
        let (mut outbox, start, chunk) = (Outbox::new(), Instant::now(), vec![0; 26_000].into());
        let mut dropped = 0;
        for ms in 0..30_000 {
            outbox.push(Lane::Bulk, &chunk, start + Duration::from_millis(ms), |_| dropped += 1);
            let held = outbox.queues[Lane::Bulk as usize].waiting_bytes;
            assert!(held < burst_bytes(Lane::Bulk) + 27_000);
            assert!(ms > 300 || dropped == 0, "a burst is kept whole");
        }
        outbox.push(Lane::Engine, &chunk, start + Duration::from_secs(60), |_| dropped += 1);
        assert_eq!(dropped, 30_000);
    }

    #[test]
    fn credit_that_was_never_spent_is_refused() {
        assert!(Outbox::new().grant(Lane::Log, window(Lane::Log)).is_err());
        assert!(Outbox::new().grant(Lane::Log, 0).is_err());
    }
}
