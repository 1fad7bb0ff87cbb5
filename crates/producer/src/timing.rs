//! The time that a block declares if its post does not. By default that is all that its chain is allowed,
//! which costs a chain with a lower mean most of its rate. So a gateway measures it.
//!
//! Its machine may be faster than the backers'. If they decline such a block, or it lapses, its post is signed
//! again with all the time. So a measurement can delay a post and never drop it.

use crate::{
    Producer,
    record::{PostId, Wishes},
    view::Proven,
};
use lattice_protocol::RulesInfo;
use std::collections::BTreeSet;

/// Of the measured time. Backers allow half as much again.
const USUAL_PERCENT: u32 = 125;
/// For so many blocks after one was declined.
const WARY_PERCENT: u32 = 400;
const WARY_BLOCKS: u64 = 1024;

#[derive(Clone, Copy)]
pub(crate) enum Declared {
    Fixed(Option<u32>),
    Measured,
}

#[derive(Default)]
pub(crate) struct Timing {
    declined: BTreeSet<PostId>,
}

impl Timing {
    pub fn is_declined(&self, post: PostId) -> bool {
        self.declined.contains(&post)
    }

    pub fn decline(&mut self, post: PostId) {
        self.declined.retain(|it| it.number + WARY_BLOCKS > post.number);
        self.declined.insert(post);
    }

    /// Less than the mean would gain nothing.
    pub fn declare(
        &self,
        proven: &Proven,
        number: u64,
        terms: &RulesInfo,
        took_ms: u32,
    ) -> Option<u32> {
        let is_wary = self.declined.last().is_some_and(|it| it.number + WARY_BLOCKS > number);
        let percent = if is_wary { WARY_PERCENT } else { USUAL_PERCENT };
        let least_ms = proven.chain.reserved().mean_cpu_ms().max(1);
        Some(least_ms.max(took_ms.saturating_mul(percent) / 100)).filter(|ms| *ms < terms.cpu_ms)
    }
}

impl Producer {
    /// Without a measurement, all of a chain's gateways give a post the same id.
    pub(crate) fn declared(&self, proven: &Proven, wishes: Wishes, terms: &RulesInfo) -> Declared {
        let reserved = proven.chain.reserved();
        let matters = reserved.mean_cpu_ms() < terms.cpu_ms.min(reserved.reservation.cpu_ms);
        match wishes.cpu_ms {
            None if matters && self.is_gateway => Declared::Measured,
            stated => Declared::Fixed(stated),
        }
    }
}
