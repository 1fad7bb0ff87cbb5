//! The posts, by number and line. It follows from the log's records and the view, in whatever order
//! they come.

mod status;
mod wishes;

pub use status::Receipt;
pub(crate) use status::Standing;

use crate::{
    log::Written,
    record::{Cause, PostId, Signed, Wish},
    view::{End, View},
};
use lattice_protocol::{BlockId, Line};
use std::collections::BTreeMap;

/// One of the blocks that were made for a post.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    pub id: BlockId,
    pub signed: Signed,
    pub written: Written,
}

#[derive(Debug)]
pub(crate) struct Entry {
    pub parent: PostId,
    /// By turn, epoch and id. There is at least one.
    pub blocks: Vec<Block>,
    pub end: Option<End>,
    /// What the edge was last told.
    pub told: Option<Standing>,
}

impl Entry {
    pub fn newest(&self) -> &Block {
        self.blocks.last().expect("a post begins with a block")
    }

    pub fn turn(&self) -> u64 {
        self.newest().signed.turn
    }

    /// The blocks of its present turn.
    pub fn candidates(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().filter(|block| block.signed.turn == self.turn())
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    /// The posts that have not ended, and those that have.
    open: BTreeMap<PostId, Entry>,
    ended: BTreeMap<PostId, Entry>,
    dropped: BTreeMap<PostId, (u64, Cause)>,
    /// Each with the last turn for which it was written.
    wished: BTreeMap<PostId, BTreeMap<Wish, (u64, Written)>>,
    last_turn: u64,
}

impl Queue {
    pub fn next_turn(&self) -> u64 {
        self.last_turn + 1
    }

    pub fn skip_to(&mut self, turn: u64) {
        self.last_turn = self.last_turn.max(turn.saturating_sub(1));
    }

    pub fn add_block(&mut self, block: Block) {
        let header = &block.signed.header;
        let (post, parent) = (PostId::of(header), PostId::parent_of(header));
        self.last_turn = self.last_turn.max(block.signed.turn);
        let all = if self.ended.contains_key(&post) { &mut self.ended } else { &mut self.open };
        let new = || Entry { parent, blocks: Vec::new(), end: None, told: None };
        let blocks = &mut all.entry(post).or_insert_with(new).blocks;
        let order = |block: &Block| (block.signed.turn, block.signed.epoch, block.id);
        if let Err(at) = blocks.binary_search_by_key(&order(&block), order) {
            blocks.insert(at, block);
        }
    }

    pub fn add_drop(&mut self, post: PostId, turn: u64, cause: Cause) {
        self.last_turn = self.last_turn.max(turn);
        if self.dropped.get(&post).is_none_or(|(earlier, _)| *earlier < turn) {
            self.dropped.insert(post, (turn, cause));
        }
    }

    pub fn get(&self, post: PostId) -> Option<&Entry> {
        self.open.get(&post).or_else(|| self.ended.get(&post))
    }

    pub fn get_mut(&mut self, post: PostId) -> Option<&mut Entry> {
        self.open.get_mut(&post).or_else(|| self.ended.get_mut(&post))
    }

    /// The posts that have not ended, lowest first.
    pub fn open(&self) -> impl Iterator<Item = (PostId, &Entry)> {
        self.open.iter().map(|(post, entry)| (*post, entry))
    }

    /// Why an open post is not offered any more, if it is not.
    pub fn cause(&self, post: PostId) -> Option<&Cause> {
        let (turn, cause) = self.dropped.get(&post)?;
        (*turn >= self.open.get(&post)?.turn()).then_some(cause)
    }

    /// Whether it was last dropped for its time, in this turn or an earlier one.
    pub fn was_slow(&self, post: PostId) -> bool {
        matches!(self.dropped.get(&post), Some((_, Cause::Slow(_))))
    }

    pub fn has_no_trace(&self, post: PostId) -> bool {
        self.get(post).is_none() && !self.dropped.contains_key(&post)
    }

    /// Whether it has neither ended nor been dropped.
    pub fn is_live(&self, post: PostId) -> bool {
        self.open.contains_key(&post) && self.cause(post).is_none()
    }

    pub fn live_children(&self, parent: PostId) -> impl Iterator<Item = (PostId, &Entry)> {
        let number = parent.number.saturating_add(1);
        let later = self.open.range(PostId { number, line: Line::ZERO }..);
        let siblings = later.take_while(move |(post, _)| post.number == number);
        let all = siblings.map(|(post, entry)| (*post, entry));
        all.filter(move |(post, entry)| entry.parent == parent && self.is_live(*post))
    }

    /// Its live descendants, parents first.
    pub fn descendants(&self, post: PostId) -> Vec<PostId> {
        let (mut all, mut next) = (vec![post], 0);
        while let Some(&parent) = all.get(next) {
            all.extend(self.live_children(parent).map(|(child, _)| child));
            next += 1;
        }
        all.split_off(1)
    }

    /// The end of a post with this parent, whether it is in the queue or not.
    pub fn end_of(&self, post: PostId, parent: PostId, view: &View) -> Option<End> {
        let by_ancestor = || self.ended.get(&parent)?.end?.passed_on();
        let known = self.ended.get(&post).and_then(|entry| entry.end);
        let end = known.or_else(by_ancestor).or_else(|| view.end_of(post, parent))?;
        let is_guess = |entry: &Entry| view.may_be_guessed(&entry.newest().signed.header);
        let is_unsure = known.is_none() && self.get(post).is_some_and(is_guess);
        Some(if is_unsure && matches!(end, End::Lost(_)) { End::Expired } else { end })
    }

    /// Ends the posts that the view's proofs decide, and gives them.
    pub fn settle(&mut self, view: &View) -> Vec<(PostId, End)> {
        let mut settled = Vec::new();
        for (post, parent) in Vec::from_iter(self.open().map(|(post, it)| (post, it.parent))) {
            if let Some(end) = self.end_of(post, parent, view)
                && let Some(entry) = self.open.remove(&post)
            {
                self.ended.insert(post, Entry { end: Some(end), ..entry });
                settled.push((post, end));
            }
        }
        settled
    }

    /// The first number whose bundles may still be needed, if all below `unfinished` is final. It waits
    /// for the queue's own posts, or a gateway that was long away would forget them as they ended.
    pub fn horizon(&self, unfinished: u64) -> u64 {
        let after_ended = self.ended.keys().next_back().map_or(0, |post| post.number + 1);
        let first_open = self.open.keys().next().map_or(u64::MAX, |post| post.number);
        unfinished.min(after_ended).min(first_open)
    }

    /// Forgets the ended posts below this number.
    pub fn forget(&mut self, number: u64) {
        let first = PostId { number, line: Line::ZERO };
        self.ended = self.ended.split_off(&first);
        self.dropped = self.dropped.split_off(&first);
        self.wished = self.wished.split_off(&first);
    }

    /// The open posts with this number, and those of which only a drop is known.
    pub fn known_at(&self, number: u64) -> impl Iterator<Item = PostId> {
        let all = PostId::first_at(number)..PostId::first_at(number.saturating_add(1));
        self.open.range(all.clone()).map(|it| *it.0).chain(self.dropped.range(all).map(|it| *it.0))
    }

    pub fn blocks_at(&self, number: u64) -> impl Iterator<Item = &Block> {
        let all = PostId::first_at(number)..PostId::first_at(number.saturating_add(1));
        self.open.range(all.clone()).chain(self.ended.range(all)).flat_map(|it| &it.1.blocks)
    }

    pub fn has_number(&self, number: u64) -> bool {
        self.blocks_at(number).next().is_some()
    }
}
