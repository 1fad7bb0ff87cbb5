//! Holds messages back until their connection's congestion window has room for them.

use super::{Message, PIECE_BYTES, Piece};
use lattice_net::Lane;
use lattice_scenario::slow_start::Window;
use std::{collections::VecDeque, time::Duration};

/// One direction of the connection between two machines.
pub struct Connection<T> {
    window: Window,
    last_sent: Duration,
    /// By lane. The mesh keeps the kernel's buffer short, so an urgent lane overtakes here too.
    waiting: [VecDeque<Message<T>>; 4],
}

impl<T> Connection<T> {
    pub fn new(now: Duration) -> Self {
        Self { window: Window::default(), last_sent: now, waiting: Default::default() }
    }

    /// Notes that the sender writes. However little it is, it ends the idleness.
    pub fn wake(&mut self, now: Duration, round_trip: Duration) {
        self.window.cool(now.saturating_sub(self.last_sent), round_trip);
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
        let lane = self.waiting.iter_mut().find(|lane| !lane.is_empty())?;
        let message = lane.front_mut()?;
        let bytes = self.window.room_for(message.bytes.min(PIECE_BYTES))?;
        let piece = Piece { window_bytes: bytes as u32, ..message.cut(bytes) };
        if piece.cargo.is_some() {
            lane.pop_front();
        }
        self.window.sent(bytes);
        self.last_sent = now;
        Some(piece)
    }

    pub fn acknowledge(&mut self, bytes: usize) {
        self.window.acknowledged(bytes, self.is_blocked());
    }
}
