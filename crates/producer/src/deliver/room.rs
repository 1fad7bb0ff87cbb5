//! Asking a chain's backers for room before any of them is given the block.
//!
//! A liar takes a block for which the network has no room. That block then waits as an accepted one,
//! or makes all others wait. So behind a slow ancestor, a block stays with its producer while most of
//! the group and its spares are busy. Liars can be most of those, so once its parent is final it takes
//! more of them, and has a cap.

use super::machine::View;
use lattice_protocol::{Thresholds, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};

/// How often they are asked, and how long their first answers are waited for.
const ROUND_MS: u64 = 1000;
/// Liars have more than this of one in 270 groups of twenty.
const MOST_PERCENT: usize = 60;
/// They have so many in one of 40,000.
const NEARLY_ALL: usize = 16;
/// Backers have a chain rest between its blocks. A block waits so long for that to end.
const REST_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Room {
    /// When they were first asked, and last.
    asked_ms: Option<(u64, u64)>,
    awaited: BTreeSet<ValidatorIndex>,
    /// Each one's last answer.
    is_busy: BTreeMap<ValidatorIndex, bool>,
    /// The block leaves then, whatever they say.
    cap_ms: u64,
}

impl Room {
    pub fn answered(&mut self, backer: ValidatorIndex, is_busy: bool) {
        self.awaited.remove(&backer);
        self.is_busy.insert(backer, is_busy);
    }

    /// `unheard` stands for the answers that have not come yet.
    fn are_enough_busy(&self, view: View, unheard: bool) -> bool {
        let busy = view.group.iter().filter(|one| *self.is_busy.get(one).unwrap_or(&unheard));
        let (busy, faulty) = (busy.count(), Thresholds::new(view.validators).faulty());
        100 * busy > MOST_PERCENT * view.group.len()
            && (view.backlog.is_slow || busy > faulty || busy >= NEARLY_ALL)
    }

    pub fn is_lacking(&self, view: View) -> bool {
        self.are_enough_busy(view, false)
    }

    /// If the block stays: whom to ask now, and when to call this again at the latest.
    pub fn stay(&mut self, view: View, now_ms: u64) -> Option<(Vec<ValidatorIndex>, u64)> {
        if view.backlog.is_slow {
            self.cap_ms = now_ms + REST_MS;
        }
        let (first_ms, mut last_ms) = self.asked_ms.unwrap_or((now_ms, now_ms));
        if now_ms >= self.cap_ms || !self.are_enough_busy(view, now_ms < first_ms + ROUND_MS) {
            return None;
        }
        let mut to = Vec::new();
        if self.asked_ms.is_none() || now_ms >= last_ms + ROUND_MS {
            to.extend(view.group.iter().filter(|&&one| self.awaited.insert(one)));
            last_ms = now_ms;
        }
        self.asked_ms = Some((first_ms, last_ms));
        Some((to, self.cap_ms.min(last_ms + ROUND_MS)))
    }
}
