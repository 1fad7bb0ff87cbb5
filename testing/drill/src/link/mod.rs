//! A scenario's `[network]`: each validator and producer sits behind a link with a rate and a
//! delay.
//!
//! The link wraps TCP streams, below every queue of the mesh and of HTTP, and adds only a
//! [`Place`]'s greeting. A sender waits for its turn on its own link before it writes. A receiver
//! waits for a turn on its link too, and then holds the bytes for half of the round trip. No clock
//! is shared between processes, so this works on top of real links as well.
//! `journal/decisions/testing/emulated-links.md` compares it with a link that the kernel shapes.
//!
//! It needs no privileges, and loses no packets.

mod direct;
mod http;
mod place;
mod slow_start;
mod stream;

pub(crate) use http::{direct_carrier, is_out_of_files, rationed_requests};
pub use place::Place;
pub use stream::Shaped;

use crate::scenario::{Links, Region};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{net::TcpStream, time::Instant};

/// What one Ethernet packet carries, and what its Ethernet, IP and TCP headers add.
const PAYLOAD_BYTES: usize = 1448;
const HEADER_BYTES: usize = 66;

/// Connections that compete for a link take turns of this length.
const TURN: Duration = Duration::from_millis(1);

/// An idle link saves up this much, as a token bucket does, so a late timer wastes no capacity.
const BURST: Duration = Duration::from_millis(4);

/// The kernel's buffers between the two ends. They are small, so that a sender soon feels a slow
/// receiver and the backlog stays in its own queues, where an urgent message can pass it.
const KERNEL_BYTES: usize = 128 << 10;

/// One machine's link. Clones share its capacity.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    /// With a `place` this is the longest, which holds until a connection's own is known.
    delay: Duration,
    place: Option<Place>,
    slow_start: bool,
    turn_bytes: usize,
    /// What a connection may have under way or unread. It covers a round trip at the full rate.
    window_bytes: usize,
    up: Direction,
    down: Direction,
}

/// One direction of a link: a queue, of which only the time at which it will be empty is kept.
struct Direction {
    bytes_per_s: f64,
    free_at: Mutex<Instant>,
}

/// When some bytes occupy a link.
struct Turn {
    start: Instant,
    end: Instant,
}

impl Link {
    /// Links with regions need a `place`.
    pub fn new(links: Links, place: Option<Place>) -> Self {
        // A link without a cap is one that no machine can fill.
        let bytes_per_s = links.mbit_s.unwrap_or(Links::MAX_MBIT_S) * 1e6 / 8.0;
        let round_trip = match place {
            Some(_) => Duration::from_millis(Region::LONGEST_ROUND_TRIP_MS),
            None => Duration::from_secs_f64(links.round_trip_ms.unwrap_or(0.0) / 1000.0),
        };
        let bytes_in = |time: Duration| (bytes_per_s * time.as_secs_f64()) as usize;
        let direction = || Direction { bytes_per_s, free_at: Mutex::new(Instant::now()) };
        Self(Arc::new(Shared {
            delay: round_trip / 2,
            place,
            slow_start: links.slow_start,
            turn_bytes: bytes_in(TURN).clamp(PAYLOAD_BYTES, KERNEL_BYTES),
            window_bytes: bytes_in(round_trip).clamp(KERNEL_BYTES, 1 << 30),
            up: direction(),
            down: direction(),
        }))
    }

    /// Puts this end of a connection behind the link. Call it within a tokio runtime.
    pub fn attach(&self, stream: TcpStream) -> Shaped {
        if let Err(cause) = self.shrink_buffers(&stream) {
            tracing::warn!(%cause, "a socket's buffers could not be set");
        }
        Shaped::new(self.0.clone(), stream)
    }

    fn shrink_buffers(&self, stream: &TcpStream) -> std::io::Result<()> {
        let socket = socket2::SockRef::from(stream);
        // Between machines the buffer must cover the real round trip, which the scenario does not
        // know. So there it stays as it would be without a drill.
        if stream.local_addr()?.ip() == stream.peer_addr()?.ip() {
            socket.set_recv_buffer_size(KERNEL_BYTES)?;
        }
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(KERNEL_BYTES as u32 / 2)?;
        stream.set_nodelay(true)
    }
}

impl Direction {
    /// Queues `bytes` with their headers. Every second packet is acknowledged on the way `back`.
    fn carry(&self, bytes: usize, back: &Self) -> Turn {
        let (packets, now) = (bytes.div_ceil(PAYLOAD_BYTES), Instant::now());
        back.queue(packets.div_ceil(2) * HEADER_BYTES, now);
        self.queue(bytes + packets * HEADER_BYTES, now)
    }

    fn queue(&self, wire_bytes: usize, now: Instant) -> Turn {
        let mut free_at = self.free_at.lock();
        let start = (*free_at).max(now.checked_sub(BURST).unwrap_or(now));
        *free_at = start + Duration::from_secs_f64(wire_bytes as f64 / self.bytes_per_s);
        Turn { start, end: *free_at }
    }
}
