//! Whether this validator is overloaded.
//!
//! Liars can make the relay chain and the approvals slow while every worker is idle. So it goes by
//! what it sees of itself: checks that are behind, or an event loop that keeps waking late.

/// A host is only noisy while the event loop loses less than this part of its time,
const NOISE_SHARE: u64 = 20;
/// and this much at once. One pause counts as less, however long it is.
const NOISE_MS: u64 = 300;
const MOST_PAUSE_MS: u64 = 200;

pub struct Overload {
    span_ms: u64,
    until: u64,
    starved_until: u64,
    late_at: Option<u64>,
    /// When the time that the loop has lost is forgiven.
    lost_until: u64,
    /// It is on, but the pace of its checks shows that this will pass.
    pub has_room: bool,
}

impl Overload {
    pub fn new(span_ms: u64) -> Self {
        Self { span_ms, until: 0, starved_until: 0, late_at: None, lost_until: 0, has_room: false }
    }

    /// Under overload some validator is always idle for a moment, and producers would find it, so
    /// each sign counts for a span.
    pub fn on_sign(&mut self, now: u64) {
        self.until = now + self.span_ms;
    }

    /// The event loop has woken so much too late.
    pub fn on_lost_time(&mut self, now: u64, lost_ms: u64) {
        let lost_until = self.lost_until.max(now) + lost_ms.min(MOST_PAUSE_MS) * NOISE_SHARE;
        self.lost_until = lost_until.min(now + (NOISE_MS + MOST_PAUSE_MS) * NOISE_SHARE);
        if self.lost_until > now + NOISE_MS * NOISE_SHARE {
            self.on_late_waking(now);
        }
    }

    /// One late waking may be the end of a pause, after which producers should be free to catch up.
    pub fn on_late_waking(&mut self, now: u64) {
        if self.late_at.replace(now).is_some_and(|before| now < before + self.span_ms) {
            self.on_sign(now);
            self.starved_until = self.until;
        }
    }

    /// Whether it is short of CPU. A flood of disputes puts checks behind on any machine, but not this.
    pub fn is_starved(&self, now: u64) -> bool {
        now < self.starved_until
    }

    pub fn is_on(&self, now: u64) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2840.
    #[test]
    fn a_noisy_host_is_not_starved() {
        let is_starved = |lost_ms, every_ms: u64, times| {
            let mut overload = Overload::new(10_000);
            (1..=times).for_each(|nth| overload.on_lost_time(nth * every_ms, lost_ms));
            overload.is_starved(times * every_ms)
        };
        assert!(!is_starved(5000, 200, 2) && !is_starved(100, 2000, 1000));
        assert!(is_starved(60, 200, 8) && is_starved(500, 200, 3));
    }

    #[test]
    fn it_takes_two_late_wakings_within_a_span() {
        let mut overload = Overload::new(10_000);
        for (now, is_on) in [(1000, false), (11_000, false), (20_999, true)] {
            overload.on_late_waking(now);
            assert_eq!(overload.is_on(now), is_on, "{now}");
        }
        overload.on_sign(30_000);
        assert!(overload.is_starved(30_000) && !overload.is_starved(31_000));
    }
}
