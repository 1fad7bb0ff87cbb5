//! Which of a block's checkers its certificate will need, judging by the claims on the log.
//!
//! Approvals take a second or two to show there. A validator that has a queue would spend that time
//! on checks that come too late to count, so it goes by the claims, and leaves those for last.

use crate::{Pending, State, pending::Checker};
use lattice_protocol::{Level, Roster};

impl State {
    /// The level that should make the block's certificate. It only orders work.
    pub fn forecast(&self, roster: &Roster, block: &Pending) -> Level {
        // Everybody works lowest ticket first. So a quiet claim beyond the approvals is probably
        // queued, and one among them is not coming.
        let reached = block.reached();
        let coming = |c: &&Checker| match c.approval {
            Some(_) => !self.is_disabled(c.claim.validator),
            None => self.is_trusted(c.claim.validator) && !(c.quiet && c.tranche <= reached),
        };
        let tranches = block.checkers.iter().filter(coming).map(|checker| checker.tranche);
        self.covering_level(roster, tranches).unwrap_or(block.level)
    }
}

impl Pending {
    /// About how many tranches have answered: twice the mean of those that approved.
    fn reached(&self) -> Level {
        let approved = self.checkers.iter().filter(|checker| checker.approval.is_some());
        let sum: usize = approved.clone().map(|checker| usize::from(checker.tranche)).sum();
        (2 * sum / approved.count().max(1)) as Level
    }
}
