//! Bounds on what clients can make a server hold.
//!
//! A plain limit lets a few slow clients shut everyone else out. So when the seats are full, those
//! who have sat longest must leave, once they have had a fair time. Whatever is cut off this way
//! can be asked for again.

use crate::{Code, Problem};
use parking_lot::Mutex;
use std::{collections::BTreeMap, fmt::Write, sync::Arc, time::Duration};
use tokio::{sync::watch, time::Instant};

/// A server's seats, apart from its connections.
pub struct Limits {
    /// Bytes of request bodies.
    pub uploads: Seats,
    /// Bytes of bundles on their way out.
    pub downloads: Seats,
    /// Requests that wait for something.
    pub waits: Seats,
    pub streams: Seats,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            uploads: Seats::new("upload_bytes", 128 << 20, Duration::from_secs(2)),
            downloads: Seats::new("download_bytes", 128 << 20, Duration::from_secs(2)),
            waits: Seats::new("waits", 1024, Duration::from_millis(100)),
            streams: Seats::new("streams", 256, Duration::from_millis(100)),
        }
    }
}

impl Limits {
    /// In Prometheus's text format.
    pub(super) fn metrics(&self) -> String {
        type Reading = fn(&Room) -> usize;
        let families: [(&str, &str, Reading); 3] = [
            ("taken", "gauge", |room| room.taken),
            ("refused_total", "counter", |room| room.refused),
            ("evicted_total", "counter", |room| room.evicted),
        ];
        let mut text = String::new();
        for (name, kind, reading) in families {
            let _ = writeln!(text, "# TYPE http_seats_{name} {kind}");
            for seats in [&self.uploads, &self.downloads, &self.waits, &self.streams] {
                let value = reading(&seats.room.lock());
                let _ = writeln!(text, "http_seats_{name}{{of=\"{}\"}} {value}", seats.name);
            }
        }
        text
    }
}

pub struct Seats {
    name: &'static str,
    capacity: usize,
    fair_time: Duration,
    room: Arc<Mutex<Room>>,
}

#[derive(Default)]
struct Room {
    /// Longest seated first.
    seated: BTreeMap<u64, Sitter>,
    next: u64,
    taken: usize,
    refused: usize,
    evicted: usize,
}

struct Sitter {
    since: Instant,
    size: usize,
    /// Dropping it tells the holder to leave.
    _stay: watch::Sender<()>,
}

impl Room {
    fn seat(&mut self, sitter: Sitter) -> u64 {
        self.next += 1;
        self.taken += sitter.size;
        self.seated.insert(self.next, sitter);
        self.next
    }

    fn unseat(&mut self, number: u64) -> Option<Sitter> {
        self.seated.remove(&number).inspect(|sitter| self.taken -= sitter.size)
    }
}

impl Seats {
    pub fn new(name: &'static str, capacity: usize, fair_time: Duration) -> Self {
        Self { name, capacity, fair_time, room: Arc::default() }
    }

    pub fn taken(&self) -> usize {
        self.room.lock().taken
    }

    /// Makes `seat`, which must be one of these, larger.
    pub fn grow(&self, seat: &Seat, by: usize) -> Result<(), Problem> {
        let (number, room) = (seat.number.lock(), &mut *self.room.lock());
        self.make_room(room, by)?;
        room.seated.get_mut(&number).ok_or_else(evicted)?.size += by;
        room.taken += by;
        Ok(())
    }

    fn make_room(&self, room: &mut Room, size: usize) -> Result<(), Problem> {
        while room.taken + size > self.capacity {
            match room.seated.first_key_value() {
                Some((&number, sitter)) if sitter.since.elapsed() >= self.fair_time => {
                    room.unseat(number);
                    room.evicted += 1;
                }
                _ => {
                    room.refused += 1;
                    return Err(Code::Busy.because(format!("no room for more {}", self.name)));
                }
            }
        }
        Ok(())
    }

    pub fn take(&self, size: usize) -> Result<Seat, Problem> {
        let mut room = self.room.lock();
        self.make_room(&mut room, size)?;
        let (stay, leave) = watch::channel(());
        let number = room.seat(Sitter { since: Instant::now(), size, _stay: stay });
        Ok(Seat { room: self.room.clone(), number: Mutex::new(number), leave })
    }
}

fn evicted() -> Problem {
    Code::Busy.because("the request had to make room for others")
}

/// Dropping it frees the seat.
pub struct Seat {
    room: Arc<Mutex<Room>>,
    number: Mutex<u64>,
    leave: watch::Receiver<()>,
}

impl Seat {
    /// Counts as newly seated.
    pub fn renew(&self) {
        let (mut number, mut room) = (self.number.lock(), self.room.lock());
        if let Some(sitter) = room.unseat(*number) {
            *number = room.seat(Sitter { since: Instant::now(), ..sitter });
        }
    }

    /// Runs `work`, unless the seat is needed first.
    pub async fn hold<T>(&self, work: impl Future<Output = T>) -> Result<T, Problem> {
        let mut leave = self.leave.clone();
        tokio::select! {
            biased;
            _ = leave.changed() => Err(evicted()),
            value = work => Ok(value),
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.room.lock().unseat(*self.number.get_mut());
    }
}
