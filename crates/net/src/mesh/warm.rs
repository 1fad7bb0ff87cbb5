//! Keeping TCP's window open to a distant peer. No I/O.
//!
//! The fewer the validators, the larger a chunk, and on an idle connection a large one takes up to five
//! round trips. But there are also few connections. So while large messages come and go, none is left
//! idle for so long that Linux closes its window. `journal/decisions/network/warm-mesh.md` has the figures.

use super::frame::{Frame, Violation};
use lattice_protocol::ValidatorSet;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// With more peers the pings would be too many, and a chunk takes few round trips anyway.
const MOST_VALIDATORS: usize = 100;
/// What a cold connection sends at once.
const FIRST_FLIGHT_BYTES: usize = 14_480;
/// To a nearer peer slow start costs little time.
const FAR: Duration = Duration::from_millis(20);
/// Linux halves the window after a round trip and 200 ms without a write.
const GAP: Duration = Duration::from_millis(150);
/// Connections are kept warm for this long after a start, or after the last large message.
const WARM_TIME: Duration = Duration::from_secs(180);
const MOST_PADDING_BYTES: usize = 512 << 10;
static PADDING: [u8; 16 << 10] = [0; _];

/// What a validator's connections share.
#[derive(Default)]
pub struct Season {
    /// `None` in a network that keeps nothing warm.
    until: Option<Mutex<Instant>>,
}

impl Season {
    pub fn new(validators: usize, padding_bytes: usize, now: Instant) -> Self {
        let until = if padding_bytes > 0 { now + WARM_TIME } else { now };
        Self { until: (validators <= MOST_VALIDATORS).then(|| Mutex::new(until)) }
    }

    pub fn on_message(&self, bytes: usize, now: Instant) {
        if let Some(until) = self.until.as_ref().filter(|_| bytes > FIRST_FLIGHT_BYTES) {
            *until.lock() = now + WARM_TIME;
        }
    }

    fn is_on(&self, now: Instant) -> bool {
        self.until.as_ref().is_some_and(|until| now < *until.lock())
    }
}

/// What opens a window for the largest chunk of the genesis's chains. All peers' padding together takes
/// at most half a second of the link that the genesis states. `None` if that link is too thin for any window to matter.
pub fn padding_bytes(validator_set: &ValidatorSet) -> Option<usize> {
    let (genesis, thresholds) = (validator_set.genesis(), validator_set.thresholds());
    let largest = genesis.chains.iter().map(|chain| chain.rules.limits.bundle_bytes).max();
    let chunk_bytes = largest.unwrap_or(0) as usize / thresholds.data_chunks();
    let link_bytes = genesis.params.machines.link_mbit as usize * (1_000_000 / 8 / 2);
    let bytes = chunk_bytes.min(link_bytes / thresholds.size()).min(MOST_PADDING_BYTES);
    let is_wide = link_bytes / thresholds.size() > FIRST_FLIGHT_BYTES;
    is_wide.then_some(if bytes > FIRST_FLIGHT_BYTES { bytes } else { 0 })
}

/// One connection's pings, which also measure its round trip.
pub struct Warmth {
    since: Instant,
    /// The lowest so far.
    round_trip: Option<Duration>,
    pinged_at: Option<Instant>,
    owes_pong: bool,
    pings_heard: u32,
    /// Pieces of padding still to be sent, and that the peer may still send.
    unsent: usize,
    allowed: usize,
}

impl Warmth {
    pub fn new(padding_bytes: usize, now: Instant) -> Self {
        Self {
            since: now,
            round_trip: None,
            pinged_at: None,
            owes_pong: false,
            pings_heard: 0,
            unsent: padding_bytes.min(MOST_PADDING_BYTES).div_ceil(PADDING.len()),
            allowed: MOST_PADDING_BYTES / PADDING.len(),
        }
    }

    /// When the next ping is due, if nothing is sent after `sent_at`.
    pub fn ping_at(&self, season: &Season, sent_at: Instant) -> Option<Instant> {
        let due = match self.round_trip {
            None => sent_at,
            Some(round_trip) if round_trip < FAR => return None,
            Some(round_trip) => sent_at + round_trip.min(2 * GAP) + GAP,
        };
        (self.pinged_at.is_none() && season.is_on(due)).then_some(due)
    }

    /// Adds a pong and a ping to a record, if they are due.
    pub fn signal(
        &mut self,
        season: &Season,
        record: &mut Vec<u8>,
        sent_at: Instant,
        now: Instant,
    ) {
        if std::mem::take(&mut self.owes_pong) {
            Frame::Pong.write(record);
        }
        if self.ping_at(season, sent_at).is_some_and(|due| due <= now) {
            self.pinged_at = Some(now);
            Frame::Ping.write(record);
        }
    }

    /// For a record that would otherwise be empty.
    pub fn pad(&mut self, record: &mut Vec<u8>) {
        if self.unsent > 0 && self.round_trip.is_some_and(|round_trip| round_trip >= FAR) {
            self.unsent -= 1;
            Frame::Padding(&PADDING).write(record);
        }
    }

    pub fn on_ping(&mut self, now: Instant) -> Result<(), Violation> {
        // The peer's connection may have begun seconds before ours.
        if GAP * self.pings_heard.saturating_sub(64) > 2 * (now - self.since) {
            return Err(Violation("too many pings"));
        }
        (self.owes_pong, self.pings_heard) = (true, self.pings_heard.saturating_add(1));
        Ok(())
    }

    pub fn on_pong(&mut self, now: Instant) -> Result<(), Violation> {
        let took = now - self.pinged_at.take().ok_or(Violation("a pong without a ping"))?;
        self.round_trip = Some(self.round_trip.map_or(took, |lowest| lowest.min(took)));
        Ok(())
    }

    pub fn on_padding(&mut self) -> Result<(), Violation> {
        self.allowed = self.allowed.checked_sub(1).ok_or(Violation("too much padding"))?;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
