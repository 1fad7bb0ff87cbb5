//! TCP's slow start, as Linux does it by default: a connection's window starts at ten packets,
//! doubles with each round trip that fills it, and halves for each time-out spent idle (RFC 2861).
//!
//! No packet is ever lost, so a connection never leaves slow start.

use super::{BURST_BYTES, Message, PIECE_BYTES, Piece};
use lattice_net::Lane;
use std::{collections::VecDeque, time::Duration};

/// What a packet of 1,500 bytes carries.
pub const SEGMENT_BYTES: usize = 1448;
const FIRST_WINDOW_BYTES: usize = 10 * SEGMENT_BYTES;
/// Linux's time-out is at least this much above the round trip.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);

/// One direction of the connection between two machines.
pub struct Connection<T> {
    window: usize,
    in_flight: usize,
    last_sent: Duration,
    /// By lane. The mesh keeps the kernel's buffer short, so an urgent lane overtakes here too.
    waiting: [VecDeque<Message<T>>; 4],
}

impl<T> Connection<T> {
    pub fn new(now: Duration) -> Self {
        let waiting = Default::default();
        Self { window: FIRST_WINDOW_BYTES, in_flight: 0, last_sent: now, waiting }
    }

    /// Notes that the sender writes. However little it is, it ends the idleness.
    pub fn wake(&mut self, now: Duration, round_trip: Duration) {
        if self.in_flight == 0 {
            let idle = now.saturating_sub(self.last_sent);
            let halvings = idle.as_micros() / (round_trip + LEAST_TIMEOUT).as_micros();
            self.window = (self.window >> halvings.min(31)).max(FIRST_WINDOW_BYTES);
        }
        self.last_sent = now;
    }

    pub fn push(&mut self, message: Message<T>) {
        self.waiting[message.route.lane as usize].push_back(message);
    }

    pub fn waiting(&self, lane: Lane) -> impl Iterator<Item = &Message<T>> {
        self.waiting[lane as usize].iter()
    }

    pub fn is_blocked(&self) -> bool {
        self.waiting.iter().any(|lane| !lane.is_empty())
    }

    /// The next piece that the window has room for.
    pub fn release(&mut self, now: Duration) -> Option<Piece<T>> {
        let room = self.window.saturating_sub(self.in_flight);
        let lane = self.waiting.iter_mut().find(|lane| !lane.is_empty())?;
        let message = lane.front_mut()?;
        if room < message.bytes.min(SEGMENT_BYTES) {
            return None;
        }
        let mut piece = message.cut(room.min(PIECE_BYTES));
        if piece.cargo.is_some() {
            lane.pop_front();
        }
        piece.window_bytes = piece.bytes - super::OVERHEAD_BYTES;
        self.in_flight += piece.window_bytes;
        self.last_sent = now;
        Some(piece)
    }

    /// A window grows only while at least half of it is in use.
    pub fn acknowledge(&mut self, bytes: usize) {
        if self.is_blocked() || self.window < 2 * self.in_flight {
            self.window = (self.window + bytes).min(BURST_BYTES);
        }
        self.in_flight -= bytes;
    }
}
