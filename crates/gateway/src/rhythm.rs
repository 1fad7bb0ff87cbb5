//! When the next post is expected. No I/O.
//!
//! Anybody may have the producer's key, and a proof never shows that it is the newest. So a post needs
//! a current look, which takes a round trip. But no look sees a block that is still on its way, so
//! one of the last second is nearly as good, if the post is no answer to something that happened
//! elsewhere. Two kinds of post are taken to be none: one that follows the last before that can have
//! been included, and one that keeps the rhythm of the gateway's own unbroken line of blocks.

use lattice_protocol::{BlockId, Header};
use std::time::{Duration, Instant};

pub(super) const LEASE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Rhythm {
    /// The last block that was posted, and when.
    last: Option<(BlockId, Instant)>,
    look_at: Option<Instant>,
}

impl Rhythm {
    /// Until there is a gap to go by, that is the chain's `interval`.
    pub fn note(&mut self, posted: &Header, arrived: Instant, interval: Duration) {
        let gap = match self.last.replace((posted.id(), arrived)) {
            None => interval,
            Some((last, at)) if last == posted.parent => arrived.saturating_duration_since(at),
            Some(_) => Duration::ZERO,
        };
        self.look_at = (gap > LEASE * 3 / 4).then(|| arrived + gap - LEASE / 2);
    }

    /// When the look for the next post should begin.
    pub fn look_at(&self) -> Option<Instant> {
        self.look_at
    }

    /// The oldest look that will do for a child of `parent`, if that is expected.
    pub fn needs_look_since(&self, parent: BlockId, arrived: Instant) -> Option<Instant> {
        self.last.filter(|&(last, _)| last == parent)?;
        Some(self.look_at?.max(arrived.checked_sub(LEASE)?))
    }
}

#[cfg(test)]
#[test]
fn only_the_next_block_of_an_unbroken_line_is_expected_and_only_at_its_time() {
    use lattice_relay::testing::{Net, chain};
    let (net, name, start) = (Net::new(4, 1), chain(0), Instant::now());
    let at = |ms| start + Duration::from_millis(ms);
    let first = net.header(&name, 0);
    let second = net.child(&name, first.tip(), 0);
    let foreign = net.child(&name, second.tip(), 0);
    let mut rhythm = Rhythm::default();
    rhythm.note(&first, at(0), LEASE * 6);
    assert_eq!(rhythm.needs_look_since(first.id(), at(2000)), Some(at(5500)), "no look yet");
    rhythm.note(&second, at(2000), LEASE * 6);
    assert_eq!(rhythm.needs_look_since(second.id(), at(4000)), Some(at(3500)));
    assert_eq!(rhythm.needs_look_since(second.id(), at(9000)), Some(at(8000)));
    assert_eq!(rhythm.needs_look_since(foreign.id(), at(4000)), None);
    rhythm.note(&net.child(&name, foreign.tip(), 0), at(4000), LEASE * 6);
    assert_eq!(rhythm.look_at(), None);
}
