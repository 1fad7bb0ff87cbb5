//! The one line of posts that is offered to the relay chain. Each pass traces it anew from the included
//! tip, and finds each post a block that [fits](crate::fit) there.

use crate::{
    Producer,
    event::Ask,
    queue::Entry,
    record::{Cause, PostId, Record},
    view::{End, Proven},
};
use lattice_http::Problem;
use lattice_protocol::{BlockId, Digest, Line, Tip};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Path {
    /// The blocks on the relay chain, down to the first whose header is unknown.
    included: BTreeMap<u64, (Line, BlockId)>,
    /// The posts above those, each with the block that fits, if it has one yet.
    offered: BTreeMap<u64, (Line, Option<BlockId>)>,
    /// Live posts that cannot end before somebody brings an ancestor.
    stranded: BTreeSet<PostId>,
    /// Live posts above an ancestor that the log has lost without a trace.
    above_a_gap: BTreeSet<PostId>,
    pub top: Option<Top>,
    /// Why the first post without a block cannot have one just now.
    pub hitch: Option<Problem>,
}

/// What the next post goes on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Top {
    pub post: PostId,
    /// It has none while it or an ancestor is being signed again.
    pub block: Option<Parent>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Parent {
    pub tip: Tip,
    /// Its terms, unless it is included. The chain's own then tell what its child may name.
    pub rules: Option<Digest>,
}

impl Path {
    pub fn included_at(&self, number: u64) -> Option<(Line, BlockId)> {
        self.included.get(&number).copied()
    }

    pub fn included_as(&self, post: PostId) -> Option<BlockId> {
        self.included_at(post.number).filter(|(line, _)| *line == post.line).map(|it| it.1)
    }

    pub fn offered_at(&self, number: u64) -> Option<(Line, Option<BlockId>)> {
        self.offered.get(&number).copied()
    }

    pub fn offers(&self, post: PostId) -> bool {
        self.offered_at(post.number).is_some_and(|(line, _)| line == post.line)
    }

    pub fn block_of(&self, post: PostId) -> Option<BlockId> {
        self.offered_at(post.number).filter(|(line, _)| *line == post.line)?.1
    }

    /// Lowest first.
    pub fn offered(&self) -> impl Iterator<Item = (PostId, Option<BlockId>)> {
        self.offered.iter().map(|(&number, &(line, block))| (PostId { number, line }, block))
    }

    /// Lowest first.
    pub fn above_a_gap(&self) -> &BTreeSet<PostId> {
        &self.above_a_gap
    }

    pub fn is_stranded(&self, post: PostId) -> bool {
        self.stranded.contains(&post)
    }
}

impl Producer {
    pub(crate) fn trace(&mut self, proven: &Proven) {
        let lowest = self.queue.open().next().map_or(u64::MAX, |(post, _)| post.number);
        self.path = Path::default();
        self.trace_included(proven, lowest);
        let tip = self.view.included_tip(proven);
        let mut top = Top { post: tip.into(), block: Some(Parent { tip, rules: None }) };
        // Only a backup brings siblings. Whichever is offered, its proof ends them all.
        while let Some((post, _)) =
            self.queue.live_children(top.post).max_by_key(|(_, entry)| entry.turn())
        {
            let block = top.block.and_then(|parent| self.fit(proven, post, parent));
            if !self.queue.is_live(post) {
                continue;
            }
            self.path.offered.insert(post.number, (post.line, block.map(|it| it.tip.id)));
            top = Top { post, block };
        }
        for (post, entry) in self.queue.open() {
            let is_loose = !self.queue.is_live(entry.parent) || self.path.is_stranded(entry.parent);
            let is_lost = entry.newest().signed.is_on_own && self.queue.has_no_trace(entry.parent);
            let has_expired = |it: &Entry| matches!(it.end, Some(End::Expired));
            if post.number <= top.post.number + 1 {
                // No proof is left that could end it.
                if entry.parent.number == top.post.number
                    && entry.parent != top.post
                    && self.queue.get(entry.parent).is_some_and(has_expired)
                {
                    self.path.stranded.insert(post);
                }
            } else if is_lost || self.path.above_a_gap.contains(&entry.parent) {
                self.path.above_a_gap.extend(self.queue.is_live(post).then_some(post));
            } else if is_loose {
                self.path.stranded.insert(post);
            }
        }
        self.path.top = Some(top);
    }

    /// Follows the included tip's ancestors down to number `lowest`, and fetches other producers' headers.
    pub(crate) fn trace_included(&mut self, proven: &Proven, lowest: u64) {
        let final_number = self.view.final_tip(proven).number;
        let tip = self.view.included_tip(proven);
        let mut id = tip.id;
        for number in (lowest.max(1)..=tip.number).rev() {
            let Some(header) = self.view.header(id) else {
                if number > final_number {
                    self.asks.want(Ask::Header(id, None));
                }
                return;
            };
            self.path.included.insert(number, (header.line, id));
            id = header.parent;
        }
    }

    /// Stops offering a post and its descendants, which frees its parent.
    pub(crate) fn drop_post(&mut self, post: PostId, cause: Cause) {
        // A rival or an order may have ended it, which its replacement must go by.
        self.doubt();
        let inherited = match cause {
            Cause::Barred(_) | Cause::Slow(_) | Cause::BarredAncestor => Cause::BarredAncestor,
            _ => Cause::FailedAncestor,
        };
        let family = self.queue.descendants(post).into_iter().map(|it| (it, inherited.clone()));
        // A power cut keeps the first of these, and a live child of a dropped post could come back.
        for (post, cause) in family.rev().chain([(post, cause)]) {
            let turn = self.queue.get(post).map_or(0, |entry| entry.turn());
            self.write(Record::Dropped { post, turn, cause });
        }
    }
}
