//! Blocks that validators hold and this log lacks.
//!
//! A log may be new, old or damaged, and cannot tell. A new post in the place of a stored block would race
//! one that has had its 200. So a start reads a quorum's [lists](Lists), and takes no new post on a parent
//! until each listed child is back in the queue, or is known to be lost or invalid.
//!
//! Silent liars can keep that in doubt until the block's chunks expire, and a block whose holders are out
//! of reach looks the same. So no timer ends the wait. Its repeat does, or an operator.

mod damage;
mod epochs;
mod lists;
mod take_up;

pub use lists::{Lists, Page};

use crate::{
    Producer,
    record::{Key, PostId},
    view::Proven,
};
use epochs::Survey;
use lattice_http::{Code, Problem};
use lattice_protocol::{BlockId, Header, PublicKey};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A block that a validator has listed.
#[derive(Clone)]
struct Held {
    epoch: u32,
    id: BlockId,
    header: Header,
    key: PublicKey,
}

#[derive(Default)]
pub(crate) struct Recovery {
    survey: Survey,
    /// By parent, in the order in which they are tried.
    held: BTreeMap<PostId, VecDeque<Held>>,
    /// The log has all that its gateway had stored in the epochs before this one.
    whole_before: u32,
    /// Records of blocks that could not be read, each with whether this run has noted that in the log.
    lacking: BTreeMap<Key, bool>,
    given_up: BTreeSet<Key>,
    forced: Option<u64>,
}

/// Why block `number` may not be signed yet, and the operator's way out.
fn waits_for(what: &str, number: u64) -> Problem {
    Code::NotSynced.because(format!(
        "the gateway waits for {what}; restarted with --force-block {number} it would go on, and \
         might sign a sibling of a block that it has accepted"
    ))
}

impl Producer {
    /// For a producer that has never run before, or that keeps no log. It asks for no lists.
    pub fn without_recovery(mut self) -> Self {
        self.recovery.survey = Survey::Done;
        self
    }

    /// An operator's leave to sign a block with this number, although another may be stored there or have
    /// a damaged record. It counts only if that number is the first for
    /// which the gateway would wait.
    pub fn forcing(mut self, number: Option<u64>) -> Self {
        self.recovery.forced = number;
        self
    }

    /// Call it once the path is traced.
    pub(crate) fn recover(&mut self, proven: &Proven) {
        let first = PostId::first_at(self.view.final_tip(proven).number);
        self.recovery.held = self.recovery.held.split_off(&first);
        self.follow_damage(first.number);
        self.survey(proven);
        while self.take_up_a_child(proven) {
            self.trace(proven);
        }
        self.heed_force(proven);
        self.mark_whole(proven);
        self.fetch_unread_bundles();
    }

    /// It waits for its number, so that the blocks below it are taken up as ever.
    fn heed_force(&mut self, proven: &Proven) {
        let (Some(number), Some(top)) = (self.recovery.forced, self.path.top) else { return };
        if number == top.post.number + 1 {
            if self.may_soon_have_lists() {
                return;
            }
            self.recovery.held.remove(&top.post);
            self.give_up_damaged(top.post);
            self.recovery.survey.abandon();
        }
        // Else it would also count for whoever gets that number later.
        if number <= top.post.number + 1 || self.has_recovered(proven) {
            self.recovery.forced = None;
        }
    }

    /// Whether a new post may go on the top of the path. If its `post` is the awaited one, that ends the
    /// wait without a risk.
    pub(crate) fn may_extend(&self, proven: &Proven, post: Option<PostId>) -> Result<(), Problem> {
        let Some(top) = self.path.top.map(|top| top.post) else { return Ok(()) };
        let number = top.number + 1;
        let held = Vec::from_iter(self.held_children(proven, top));
        let damaged = Vec::from_iter(self.damaged_children(top));
        let is_awaited = |post| {
            held.iter().any(|it| PostId::of(&it.header) == post)
                || damaged.iter().any(|key| key.is_of(post))
        };
        if post.is_some_and(is_awaited) {
            Ok(())
        } else if let Some(Held { id, .. }) = held.first() {
            Err(waits_for(
                &format!("block {id}, which it lacks, to be rebuilt or posted again"),
                number,
            ))
        } else if let Some(what) = self.recovery.survey.waits_for() {
            Err(waits_for(&what, number))
        } else if !damaged.is_empty() {
            Err(waits_for(
                &format!("block {number}, whose record is damaged, to be posted again"),
                number,
            ))
        } else {
            Ok(())
        }
    }

    fn has_recovered(&self, proven: &Proven) -> bool {
        self.may_extend(proven, None).is_ok()
    }
}
