//! Exponential back-off: a pause that doubles with each failure, up to a limit.

#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first_ms: u64,
    longest_ms: u64,
}

impl Backoff {
    /// A limit below the first pause is raised to it.
    pub fn new(first_ms: u64, longest_ms: u64) -> Self {
        let first_ms = first_ms.max(1);
        Self { first_ms, longest_ms: longest_ms.max(first_ms) }
    }

    /// The pause after a failure that followed `earlier` others.
    pub fn pause_ms(self, earlier: u32) -> u64 {
        self.first_ms.saturating_mul(2_u64.saturating_pow(earlier)).min(self.longest_ms)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_doubles_up_to_its_limit_however_many_failures_there_are() {
        let backoff = super::Backoff::new(100, 500);
        let pauses = [0, 1, 2, 3, u32::MAX].map(|earlier| backoff.pause_ms(earlier));
        assert_eq!(pauses, [100, 200, 400, 500, 500]);
    }
}
