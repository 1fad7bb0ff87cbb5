//! What is proven of the chain. It only ever moves forward.

mod finality;
mod looks;

pub use finality::begins_a_line;
pub(crate) use finality::{End, Finality, Win};
pub(crate) use looks::Looks;
pub use looks::Moment;

use crate::record::PostId;
use lattice_protocol::{BlockId, ChainInfo, Header, Proof, Tip, ValidatorSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The chain at a final relay height of the epoch that has it.
#[derive(Clone, Debug)]
pub struct Proven {
    pub validator_set: Arc<ValidatorSet>,
    pub height: u64,
    pub chain: ChainInfo,
}

impl Proven {
    pub fn epoch(&self) -> u32 {
        self.validator_set.epoch()
    }

    /// Of two, the one with more here is the later.
    pub fn age(&self) -> (u32, u64) {
        (self.epoch(), self.height)
    }
}

#[derive(Default)]
pub(crate) struct View {
    proven: Option<Arc<Proven>>,
    /// When its height last rose, or a look confirmed it.
    heard_ms: u64,
    /// When its height last rose.
    pub rose_ms: u64,
    finals: BTreeMap<u64, Finality>,
    /// Final numbers whose proofs nobody has any more.
    expired: BTreeSet<u64>,
    /// The newest blocks that have had quick proofs.
    quick: BTreeMap<u64, BlockId>,
    /// The queue's own, and those that were fetched. A header claims nothing about its block.
    headers: BTreeMap<BlockId, Header>,
}

impl View {
    pub fn proven(&self) -> Option<&Arc<Proven>> {
        self.proven.as_ref()
    }

    pub fn hear(&mut self, new: Proven, is_current: bool, now_ms: u64) {
        let is_later = self.proven.as_ref().is_none_or(|old| old.age() < new.age());
        if is_later {
            (self.proven, self.rose_ms) = (Some(Arc::new(new)), now_ms);
        }
        if is_later || is_current {
            self.heard_ms = now_ms;
        }
    }

    /// Whether little can be missing from it.
    pub fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms < self.heard_ms + self.patience_ms() && self.proven.is_some()
    }

    /// Whether the relay chain has lately been seen to move.
    pub fn is_moving(&self, now_ms: u64) -> bool {
        now_ms < self.rose_ms + self.patience_ms() && self.proven.is_some()
    }

    /// A poll that is held to its end, another that fails, and two leaders who do.
    fn patience_ms(&self) -> u64 {
        let params = self.proven.as_ref().map(|it| it.validator_set.params());
        params.map_or(0, |it| 6000 + 2 * u64::from(it.block_time_ms + it.leader_timeout_ms))
    }

    /// The newest block that is known to be final. A block's proof may be ahead of the chain's.
    pub fn final_tip(&self, proven: &Proven) -> Tip {
        let by_proof = self.newest_finality().map(Finality::tip);
        let by_chain = proven.chain.finalized;
        by_proof.filter(|tip| tip.number > by_chain.number).unwrap_or(by_chain)
    }

    /// The newest block that is known to be on the relay chain.
    pub fn included_tip(&self, proven: &Proven) -> Tip {
        let (finalized, included) = (self.final_tip(proven), proven.chain.included);
        if included.number > finalized.number { included } else { finalized }
    }

    pub fn add_proof(&mut self, proof: Proof) {
        let Some(finality) = Finality::new(proof) else { return };
        self.headers.insert(finality.tip().id, finality.proof().header.clone());
        self.finals.entry(finality.tip().number).or_insert(finality);
    }

    pub fn add_expired(&mut self, number: u64) {
        self.expired.insert(number);
    }

    pub fn newest_finality(&self) -> Option<&Finality> {
        self.finals.values().next_back()
    }

    pub fn finality(&self, number: u64) -> Option<&Finality> {
        self.finals.get(&number)
    }

    /// Whether the proof of this number has come, or is known to have expired.
    pub fn is_answered(&self, number: u64) -> bool {
        self.finals.contains_key(&number) || self.expired.contains(&number)
    }

    /// The end of a post with this parent, if the proofs at hand tell it.
    pub fn end_of(&self, post: PostId, parent: PostId) -> Option<End> {
        let by_own_number = || Some(self.finality(post.number)?.end_of(post));
        let by_parent = || self.finality(parent.number)?.end_of(parent).passed_on();
        let by_age = || {
            self.expired
                .contains(&post.number)
                .then(|| End::without_ruling(post, self.implied_final(post.number)))
        };
        by_own_number().or_else(by_parent).or_else(by_age)
    }

    pub fn add_quick(&mut self, header: Header) {
        self.quick.insert(header.number, header.id());
        self.add_header(header);
        if self.quick.len() > 2 * crate::record::REMEMBERED as usize {
            self.quick.pop_first();
        }
    }

    /// The block with this number, if headers lead down to it from one that is known to be final.
    fn implied_final(&self, number: u64) -> Option<&Header> {
        let quick = self.quick.range(number..).next().map(|it| *it.1);
        let tip = self.proven.as_ref().map(|it| it.chain.finalized.id);
        let mut proven = [quick, self.first_ruled_from(number), tip].into_iter().flatten();
        proven.find_map(|id| self.ancestor(id, number))
    }

    pub fn first_ruled_from(&self, number: u64) -> Option<BlockId> {
        self.finals.range(number..).next().map(|it| it.1.tip().id)
    }

    /// That with this number, which may be the block itself, if all headers between are here.
    pub fn ancestor(&self, id: BlockId, number: u64) -> Option<&Header> {
        let mut line = std::iter::successors(self.header(id), |it| self.header(it.parent));
        line.find(|it| it.number <= number).filter(|it| it.number == number)
    }

    /// Whether its line may be a guess, so that another line at its number shows nothing. It is none if
    /// the final block there begins with the same.
    pub fn may_be_guessed(&self, header: &Header) -> bool {
        let winner = self.finality(header.number).map(|it| &it.proof().header);
        let is_on_the_tip = |it: &Arc<Proven>| self.final_tip(it) == header.parent_tip();
        begins_a_line(header)
            && winner.is_none_or(|it| it.parent_line != header.parent_line)
            && !self.proven().is_some_and(is_on_the_tip)
    }

    pub fn add_header(&mut self, header: Header) -> BlockId {
        let id = header.id();
        self.headers.insert(id, header);
        id
    }

    pub fn header(&self, id: BlockId) -> Option<&Header> {
        self.headers.get(&id)
    }

    /// A child's header names its parent's line too.
    pub fn child_of(&self, parent: BlockId) -> Option<&Header> {
        self.headers.values().find(|header| header.parent == parent && !header.is_old())
    }

    pub fn size(&self) -> usize {
        self.headers.len() + self.expired.len()
    }

    /// Forgets all below the newest final block, but for the numbers that are still of use.
    pub fn forget(&mut self, is_of_use: impl Fn(u64) -> bool) {
        let newest = self.proven.as_ref().map_or(0, |proven| self.final_tip(proven).number);
        let stays = |number: u64| number >= newest || is_of_use(number);
        self.finals.retain(|number, _| stays(*number));
        self.expired.retain(|number| stays(*number));
        self.headers.retain(|_, header| stays(header.number));
    }
}
