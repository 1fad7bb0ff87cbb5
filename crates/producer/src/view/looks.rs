//! Current looks at the chain. A proof never shows that its height is the newest, so only a look that
//! began after a post arrived misses nothing that was final then.
//!
//! A *glance* is a look that may end early, once it shows that nothing is in the way of the gateway's own
//! line. That is enough for a new block on that line, and for no other answer.

use crate::event::Ask;
use lattice_http::Problem;
use lattice_protocol::Tip;
use std::collections::BTreeSet;

/// Posts that come more quickly than this many looks end share them.
const MOST_OPEN: usize = 8;
const PAUSE_MS: u64 = 250;

/// An event's place among all events, and its time. Many can share a millisecond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    count: u64,
    ms: u64,
}

impl Moment {
    pub(crate) fn next(self, ms: u64) -> Self {
        Self { count: self.count + 1, ms: ms.max(self.ms) }
    }

    pub(crate) fn ms(self) -> u64 {
        self.ms
    }
}

#[derive(Default)]
pub(crate) struct Looks {
    /// When the newest that has succeeded began. A pause can fall inside one, so its end says nothing.
    newest: Option<Moment>,
    open: BTreeSet<Moment>,
    failed: Option<(Moment, Problem)>,
    rests_until_ms: u64,
    wanted: Option<Moment>,
    insisted: Option<Moment>,
    glance_wanted: Option<Moment>,
    /// The newest glance that has ended early.
    glimpse: Option<(Moment, Tip)>,
    /// The latest, and the time of the first that is not settled.
    doubt: Option<(Moment, u64)>,
}

impl Looks {
    pub fn has_any_since(&self, moment: Moment) -> bool {
        self.newest >= Some(moment)
    }

    /// There is a sign of news that polls have missed. No post may waive its look until there is one.
    pub fn doubt(&mut self, now: Moment, since_ms: u64) {
        self.insist(now);
        self.doubt = Some((now, self.doubt_since_ms().map_or(since_ms, |it| it.min(since_ms))));
    }

    /// Since when it has been in doubt, if it is.
    pub fn doubt_since_ms(&self) -> Option<u64> {
        self.doubt.filter(|(latest, _)| !self.has_any_since(*latest)).map(|it| it.1)
    }

    /// Why the newest that began since `moment` has failed, if one has.
    pub fn failure_since(&self, moment: Moment) -> Option<&Problem> {
        self.failed.as_ref().filter(|(began, _)| *began >= moment).map(|(_, why)| why)
    }

    pub fn want_since(&mut self, moment: Moment) {
        self.wanted = self.wanted.max(Some(moment));
    }

    /// The same, if a glance will do.
    pub fn glance_since(&mut self, moment: Moment) {
        self.glance_wanted = self.glance_wanted.max(Some(moment));
    }

    pub fn glimpse_since(&self, moment: Moment) -> Option<Tip> {
        self.glimpse.filter(|it| it.0 >= moment).map(|it| it.1)
    }

    pub fn end_early(&mut self, began: Moment, tip: Tip) {
        self.open.remove(&began);
        self.glimpse = self.glimpse.filter(|it| it.0 > began).or(Some((began, tip)));
    }

    /// Wants a look until one has succeeded.
    pub fn insist(&mut self, now: Moment) {
        self.insisted = Some(now);
    }

    pub fn answer(&mut self, began: Moment, outcome: Result<(), Problem>, now_ms: u64) {
        self.open.remove(&began);
        match outcome {
            Ok(()) => (self.newest, self.failed) = (self.newest.max(Some(began)), None),
            Err(why) => {
                (self.failed, self.rests_until_ms) = (Some((began, why)), now_ms + PAUSE_MS)
            }
        }
    }

    /// Ends a pass. Gives the look that is to begin now, and when the next is due.
    pub fn sweep(&mut self, now: Moment) -> (Option<Ask>, u64) {
        let (full, any) = (self.wanted.take().max(self.insisted), self.glance_wanted.take());
        // An open glance may yet be a full look. None begins while one of those is wanted.
        let covered = self.newest.max(self.open.last().copied());
        let is_covered = full <= covered && any <= covered.max(self.glimpse.map(|it| it.0));
        if is_covered || self.open.len() >= MOST_OPEN {
            (None, u64::MAX)
        } else if now.ms < self.rests_until_ms {
            (None, self.rests_until_ms)
        } else {
            self.open.insert(now);
            (Some(if full > self.newest { Ask::Look(now) } else { Ask::Glance(now) }), u64::MAX)
        }
    }
}
