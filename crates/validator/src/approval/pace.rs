//! Whether a validator whose checks are late has room all the same.
//!
//! Any burst or flood of disputes makes checks late, and little becomes final meanwhile. Only the pace of its
//! own checks tells a validator whether its machine is too slow.
//! See `journal/decisions/capacity/shortage.md`.

use super::priority::Owed;
use crate::{context::Context, scheduler::Share};
use lattice_policy::assignment::Levels;
use lattice_protocol::{Level, TRANCHES};
use lattice_relay::Pending;
use std::{collections::VecDeque, sync::Arc};

/// Disputes can yet multiply the queue of approvals by this, but a dispute's check is its block's last. So it
/// counts as such a part of one.
const DISPUTE_PARTS: u64 = 3;

#[derive(Default)]
pub struct Pace {
    /// When each of the last checks ended. They count for `team_ms`, which is how long a validator that has
    /// just fallen behind has been at work.
    checked: VecDeque<(u64, Arc<Pending>)>,
    /// Of a hundred blocks, how many a validator checks in calm times.
    share: Option<Level>,
    /// While overloaded, it has checked that share of all floors, which counts until this time.
    is_fast_until: u64,
}

impl Pace {
    pub fn on_checked(&mut self, ctx: &Context, block: Arc<Pending>) {
        self.forget(ctx);
        self.share.get_or_insert_with(|| {
            let (thresholds, needs) = (ctx.thresholds(), ctx.validator_set.needs(&block.seat));
            Levels::new(&ctx.policy, thresholds, needs, thresholds.size()).first
        });
        self.checked.push_back((ctx.now, block));
    }

    fn forget(&mut self, ctx: &Context) {
        while self.checked.pop_front_if(|(at, _)| *at + ctx.policy.team_ms <= ctx.now).is_some() {}
    }

    /// Whether it checks as fast as all floors need, and will soon have done what it owes. Call it at each
    /// tick while it is overloaded.
    pub fn has_room(&mut self, ctx: &Context, owed: &[&Owed]) -> bool {
        self.forget(ctx);
        let (state, policy) = (&ctx.state, &ctx.policy);
        let Some(share) = self.share.map(u64::from) else { return false };
        let done_us = state.floors_us(self.checked.iter().map(|(_, block)| &**block));
        if done_us >= policy.team_ms * 1000 * share / u64::from(TRANCHES) {
            self.is_fast_until = ctx.now + ctx.validator_set.params().span_ms();
        }
        let [disputes_us, approvals_us] = [true, false].map(|is_dispute| {
            let some = owed.iter().filter(|it| is_dispute == (it.share == Share::Dispute));
            state.floors_us(some.map(|it| &*it.pending))
        });
        let owed_us = approvals_us + disputes_us / DISPUTE_PARTS;
        ctx.now < self.is_fast_until
            && owed_us.saturating_mul(policy.team_ms)
                <= done_us.saturating_mul(policy.busy_backlog_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::Harness;
    use lattice_relay::testing::{Net, chain};

    /// Among four, each validator checks every block. So all floors need a block of each chain in an interval.
    struct Play {
        h: Harness,
        pace: Pace,
        block: Arc<Pending>,
        /// The checks that all floors need in `team_ms`.
        needed: usize,
    }

    impl Play {
        fn new() -> Self {
            let mut net = Net::new(4, 6);
            (0..6).for_each(|index| net.set_interval(&chain(index), 4000));
            let serial = net.include(&chain(0));
            let block = net.state.pending_at(serial).unwrap().clone();
            Self { h: Harness::of(net, 0), pace: Pace::default(), block, needed: 3 }
        }

        fn check(&mut self, count: usize) {
            (0..count).for_each(|_| self.pace.on_checked(&self.h.ctx, self.block.clone()));
        }

        fn has_room(&mut self, share: Share, count: usize) -> bool {
            let pending = self.block.clone();
            let owed = Owed { pending, share, rank: 0, drawn: true, called: true };
            self.pace.has_room(&self.h.ctx, &vec![&owed; count])
        }
    }

    /// Where links are short, the queue is with the backers.
    #[test]
    fn a_validator_that_is_slower_than_the_floors_has_no_room_however_little_it_owes() {
        let mut play = Play::new();
        play.check(play.needed - 1);
        assert!(!play.has_room(Share::Approval, 0));
        play.check(2);
        assert!(play.has_room(Share::Approval, 0));
    }

    #[test]
    fn a_fast_one_has_room_for_12_s_of_approvals_or_36_s_of_disputes() {
        let mut play = Play::new();
        play.check(4);
        assert!(play.has_room(Share::Approval, 23) && !play.has_room(Share::Approval, 25));
        assert!(play.has_room(Share::Dispute, 71) && !play.has_room(Share::Dispute, 73));
    }

    #[test]
    fn one_that_has_run_out_of_work_keeps_its_room_for_a_span_and_one_that_is_stuck_does_not() {
        let mut play = Play::new();
        play.check(4);
        assert!(play.has_room(Share::Approval, 1));
        play.h.pass(play.h.ctx.policy.team_ms);
        assert!(play.has_room(Share::Approval, 0) && !play.has_room(Share::Approval, 1));
        play.h.pass(play.h.ctx.validator_set.params().span_ms());
        assert!(!play.has_room(Share::Approval, 0));
    }
}
