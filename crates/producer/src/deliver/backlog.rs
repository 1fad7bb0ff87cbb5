//! When a queued block asks its whole group at once.
//!
//! A chain's queued blocks take turns, each from its parent's certificate to its own. Liars can make
//! every turn take seconds, and a producer cannot tell them from a thin link or a busy network. But
//! asking the whole group cures only the first, and makes the others worse. So a queue that has lost
//! much time tries it, and goes on with it only while that saves each block within one step.
//! One slow try shows little, since an outage of any length falls within one turn. Two in a row make
//! the queue go the usual way for a while. That is not needed where the copies are too small to fill a
//! link, and the backers do not say that they are busy.

use super::Config;

/// A block alone has asked its whole group after this many steps. No queued block does so sooner.
const STEPS_ALONE: u64 = 4;
/// Turns may take this many steps in all. A queue that an outage left behind mostly needs less.
const STEPS_ALLOWED: u64 = 3;
/// After this many slow tries in a row, a queue takes itself for congested.
const SLOW_TRIES: u8 = 2;
/// A congested queue tries again when its turns have taken this many more steps.
const STEPS_CONGESTED: u64 = 12;

/// What a saved block passes on to a child that has waited for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The length of the queue's turns so far, or since it last found itself congested.
    spent_ms: u64,
    /// How often in a row the whole group was slow too.
    slow_tries: u8,
}

impl Backlog {
    fn is_congested(self) -> bool {
        self.slow_tries >= SLOW_TRIES
    }
}

/// One block's turn.
#[derive(Default)]
pub(super) struct Turn {
    is_queued: bool,
    /// When it began, and what the parent passed on.
    began: Option<(u64, Backlog)>,
    asked_all_ms: Option<u64>,
}

impl Turn {
    pub fn wait_for_parent(&mut self) {
        self.is_queued = true;
    }

    /// Call it once the parent has a certificate. Only the first call counts.
    pub fn begin(&mut self, backlog: Backlog, now_ms: u64) {
        if self.is_queued {
            self.began.get_or_insert((now_ms, backlog));
        }
    }

    /// A wait for a grant is no part of a turn.
    pub fn begin_anew(&mut self) {
        self.began = None;
    }

    /// When the whole group is to be asked, if that is still to come.
    pub fn ask_all_at(&self, config: &Config) -> Option<u64> {
        let (began_ms, backlog) = self.began?;
        let steps = if backlog.is_congested() { STEPS_CONGESTED } else { STEPS_ALLOWED };
        let left_ms = (steps * config.longest_pause_ms).saturating_sub(backlog.spent_ms);
        let at_ms = (began_ms + left_ms).max(STEPS_ALONE * config.longest_pause_ms);
        self.asked_all_ms.is_none().then_some(at_ms)
    }

    pub fn ask_all(&mut self, now_ms: u64) {
        self.asked_all_ms = Some(now_ms);
    }

    /// Call it at the block's first certificate. `may_congest` is whether its copies can have slowed it.
    pub fn end(&mut self, config: &Config, may_congest: bool, now_ms: u64) -> Backlog {
        let Self { began, asked_all_ms, .. } = std::mem::take(self);
        let Some((began_ms, before)) = began else { return Backlog::default() };
        let spent_ms = before.spent_ms + now_ms.saturating_sub(began_ms);
        let Some(asked_ms) = asked_all_ms else { return Backlog { spent_ms, ..before } };
        // A try in the middle of a turn has a head start. Liars can make that as long as they like,
        // so only half a step of it counts.
        let head_start_ms = asked_ms.saturating_sub(began_ms).min(config.longest_pause_ms / 2);
        let was_slow = may_congest && now_ms + head_start_ms > asked_ms + config.longest_pause_ms;
        let slow_tries = if was_slow { before.slow_tries.saturating_add(1) } else { 0 };
        let after = Backlog { spent_ms, slow_tries };
        if after.is_congested() { Backlog { spent_ms: 0, ..after } } else { after }
    }
}
