//! Whether this validator is overloaded.
//!
//! Liars can make the relay chain and the approvals slow while every worker is idle. So it goes by
//! what it sees of itself: checks that are behind, or an event loop that keeps waking late.

pub struct Overload {
    span_ms: u64,
    until: u64,
    starved_until: u64,
    late_at: Option<u64>,
}

impl Overload {
    pub fn new(span_ms: u64) -> Self {
        Self { span_ms, until: 0, starved_until: 0, late_at: None }
    }

    /// Under overload some validator is always idle for a moment, and producers would find it, so
    /// each sign counts for a span.
    pub fn on_sign(&mut self, now: u64) {
        self.until = now + self.span_ms;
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
