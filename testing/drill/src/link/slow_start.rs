//! Holds a connection's writes to a congestion window.
//!
//! The link changes no byte, so there are no acknowledgements. The sender takes its bytes as
//! acknowledged a round trip after they have left its own link.

use super::stream::Alarm;
use lattice_scenario::slow_start::Window;
use std::{
    collections::VecDeque,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::time::Instant;

pub struct SlowStart {
    pub round_trip: Duration,
    window: Window,
    last_sent: Instant,
    /// When each write's bytes are acknowledged, earliest first.
    in_flight: VecDeque<(Instant, usize)>,
    /// Whether the writer waits for `acknowledgement`.
    is_blocked: bool,
    acknowledgement: Alarm,
}

impl SlowStart {
    pub fn new(round_trip: Duration) -> Self {
        Self {
            round_trip,
            window: Window::default(),
            last_sent: Instant::now(),
            in_flight: VecDeque::new(),
            is_blocked: false,
            acknowledgement: Alarm::default(),
        }
    }

    /// Waits until some of the `wanted` bytes may leave, and says how many.
    pub fn poll_room(&mut self, cx: &mut Context, wanted: usize) -> Poll<usize> {
        loop {
            ready!(self.acknowledgement.poll(cx));
            let now = Instant::now();
            while let Some((_, bytes)) = self.in_flight.pop_front_if(|(due, _)| *due <= now) {
                self.window.acknowledged(bytes, self.is_blocked);
            }
            self.window.cool(now.saturating_duration_since(self.last_sent), self.round_trip);
            let room = self.window.room_for(wanted);
            self.is_blocked = room.is_none();
            match (room, self.in_flight.front()) {
                (None, Some(&(due, _))) => self.acknowledgement.set(due),
                _ => return Poll::Ready(room.unwrap_or(wanted)),
            }
        }
    }

    /// `left` is when the last of these bytes will have left the sender's link.
    pub fn sent(&mut self, bytes: usize, left: Instant) {
        self.last_sent = left.max(Instant::now());
        self.window.sent(bytes);
        self.in_flight.push_back((self.last_sent + self.round_trip, bytes));
    }
}
