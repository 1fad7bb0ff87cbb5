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
mod strays;
mod take_up;

pub use lists::{Lists, Page};

use crate::{
    Producer,
    record::{Cause, Key, PostId, Record},
    view::{Moment, Proven},
};
use epochs::Survey;
use lattice_http::{Code, Problem};
use lattice_protocol::{BlockId, Header, PublicKey, Tip};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A block that a validator has listed.
#[derive(Clone)]
struct Held {
    epoch: u32,
    id: BlockId,
    header: Header,
    key: PublicKey,
    /// No post waits for it.
    is_stray: bool,
    /// A try to rebuild it has failed.
    is_elusive: bool,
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
    /// Bundles that could not be read when they were last tried.
    unread: BTreeSet<Key>,
    /// Listed blocks that were found invalid, by number. They get no ruling unless they are included.
    flawed: BTreeSet<(u64, BlockId)>,
    /// When a reader first met a stray, if the lists have not been read since.
    suspected: Option<Moment>,
    forced: Option<u64>,
    /// It signs nothing, so it takes nothing up.
    is_idle: bool,
}

/// Why block `number` may not be signed yet, and the operator's way out.
fn waits_for(what: &str, number: u64) -> Problem {
    Code::NotSynced.because(format!(
        "the gateway waits for {what}; restarted with --force-block {number} it would go on, and \
         might sign a sibling of a block that it has accepted"
    ))
}

fn given_up() -> Cause {
    Cause::Barred("an operator has given its place to another block".into())
}

impl Producer {
    /// For a producer that has never run before, or that keeps no log. It asks for no lists.
    pub fn without_recovery(mut self) -> Self {
        (self.recovery.survey, self.is_gateway) = (Survey::Done, false);
        self
    }

    /// For one who only follows the chain.
    pub fn following(mut self) -> Self {
        (self.recovery.survey, self.recovery.is_idle) = (Survey::Done, true);
        self
    }

    /// An operator's leave to sign a block with this number, although another may be stored there or have
    /// a damaged record. It counts only if that number is the first for
    /// which the gateway would wait.
    pub fn forcing(mut self, number: Option<u64>) -> Self {
        self.recovery.forced = number;
        self
    }

    /// Its turns begin with this one at least. If later starts give greater ones, as by a clock, a backup's
    /// drop does not undo a post that a new disk has taken since.
    pub fn from_turn(mut self, turn: u64) -> Self {
        self.queue.skip_to(turn);
        self
    }

    /// Call it once the path is traced.
    pub(crate) fn recover(&mut self, proven: &Proven) {
        if self.recovery.is_idle {
            return;
        }
        let first = PostId::first_at(self.view.final_tip(proven).number);
        self.recovery.held = self.recovery.held.split_off(&first);
        self.recovery.flawed = self.recovery.flawed.split_off(&(first.number, BlockId::ZERO));
        self.follow_damage(first.number);
        self.survey(proven);
        self.seek_strays();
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
        let lacking = self.path.offered().map(|it| it.0).find(|post| self.lacks_bundle_of(*post));
        if let Some(post) = lacking.filter(|post| post.number == number) {
            self.recovery.forced = None;
            self.drop_post(post, given_up());
            return self.trace(proven);
        } else if number == top.post.number + 1 {
            if self.may_soon_have_lists() {
                return;
            }
            self.recovery.held.remove(&top.post);
            self.give_up_damaged(top.post);
            while let Some(&post) = self.path.above_a_gap().first() {
                self.drop_post(post, given_up());
                self.trace(proven);
            }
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
        let held = Vec::from_iter(self.held_children(proven, top).filter(|it| !it.is_stray));
        let damaged = Vec::from_iter(self.damaged_children(top));
        let is_awaited = |post| {
            held.iter().any(|it| PostId::of(&it.header) == post)
                || damaged.iter().any(|key| key.is_of(post))
        };
        if post.is_some_and(is_awaited) || post.is_some_and(|it| self.may_fill_the_gap(it)) {
            Ok(())
        } else if let Some(why) = self.lacks() {
            Err(why)
        } else if let Some(Held { id, .. }) = held.first() {
            Err(waits_for(
                &format!("block {id}, which it lacks, to be rebuilt or posted again"),
                number,
            ))
        } else if self.recovery.survey.is_listing(proven.epoch()) {
            // A force would gain nothing, since no block is stored without that quorum.
            Err(Code::NotSynced.because(
                "the gateway waits for a quorum of validators with whole disks to list the blocks \
                 that they hold; `lattice status` names those that do not answer",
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

    /// Whether a stored child of the path's top may yet be back by itself.
    pub(crate) fn is_rebuilding(&self, proven: &Proven) -> bool {
        let mut held =
            self.path.top.into_iter().flat_map(|top| self.held_children(proven, top.post));
        held.any(|it| !it.is_stray && !it.is_elusive)
    }

    fn has_recovered(&self, proven: &Proven) -> bool {
        self.may_extend(proven, None).is_ok()
    }

    /// Whether a post that it does not know cannot be stored either, as far as the start could tell.
    pub fn has_surveyed(&self) -> bool {
        self.recovery.survey == Survey::Done
    }

    pub(crate) fn give_up_from(&mut self, first: u64) {
        let later =
            Vec::from_iter(self.queue.open().map(|it| it.0).filter(|it| it.number >= first));
        for post in later {
            if self.queue.is_live(post) {
                self.drop_post(post, given_up());
            }
        }
        for key in Vec::from_iter(self.damaged().filter(|key| key.number() >= first)) {
            self.write(Record::GivenUp(key));
        }
    }

    pub(crate) fn note_flawed(&mut self, block: Tip) {
        self.recovery.flawed.insert((block.number, block.id));
    }

    pub fn is_flawed(&self, number: u64, id: BlockId) -> bool {
        self.recovery.flawed.contains(&(number, id))
    }
}
