//! What a chain's gateways have told its teams, held against the relay chain.
//!
//! It reads no header's line, since gateways go by that. A block's *story* is its own hash of all the
//! bundles up to that block.

mod places;

use super::Violation;
use crate::{Truth, machine::Site};
use lattice_client::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_net::now_ms;
use lattice_producer::Post;
use lattice_protocol::{BlockId, ChainName, Digest, Mail};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Story {
    number: u64,
    before: Digest,
    body: Digest,
}

impl Story {
    const ORIGIN: Self = Self { number: 0, before: Digest::ZERO, body: Digest::ZERO };

    fn then(self, body: Digest) -> Self {
        let before = Digest::of("story", &(self.before, self.body));
        Self { number: self.number + 1, before, body }
    }
}

/// A post that has been sent.
pub(crate) struct Sent {
    gateway: usize,
    body: Digest,
    /// If it names its parent.
    story: Option<Story>,
    /// A block that was final in its place when it arrived, if it must go by that.
    must_see: Option<BlockId>,
    /// The gateway's count of lost disks.
    disk: u32,
}

pub(crate) struct Posts {
    site: Arc<Site>,
    chain: ChainName,
    stories: BTreeMap<BlockId, Story>,
    /// By number from 1, with when each was first seen here.
    finals: Vec<(BlockId, u64)>,
    /// How many posts of each body, on a parent or on none, have not been called untaken.
    may_be_taken: BTreeMap<(Digest, Option<Story>), u32>,
    /// The posts that each gateway has called lost. It may have queued them first, and only a proof on its
    /// disk keeps a restart from telling of them again.
    ended: BTreeMap<usize, Vec<(Digest, Option<Story>)>>,
    /// The bodies that each gateway has been sent.
    seen: BTreeSet<(usize, Digest)>,
    called_final: BTreeSet<BlockId>,
    called_lost: BTreeSet<(Story, BlockId)>,
    /// Each gateway's 200s that it has not ended.
    owed: BTreeMap<(usize, Story), BlockId>,
    disks: BTreeMap<usize, u32>,
    places: places::Places,
}

impl Posts {
    pub fn new(site: Arc<Site>, chain: ChainName) -> Self {
        let (finals, may_be_taken, seen, called_final, called_lost, owed, disks) =
            Default::default();
        let stories = [(BlockId::ZERO, Story::ORIGIN)].into();
        Self {
            site,
            chain,
            stories,
            finals,
            may_be_taken,
            ended: BTreeMap::new(),
            seen,
            called_final,
            called_lost,
            owed,
            disks,
            places: Default::default(),
        }
    }

    pub fn require(&self, holds: bool, what: impl FnOnce() -> String) {
        if !holds {
            self.site.checker.report(Violation::BadGateway(what()));
        }
    }

    pub fn count(&self, what: &str) {
        self.site.checker.count(&format!("gateway:{what}"));
    }

    pub fn signed(&mut self, gateway: usize, truth: &Truth) {
        let story = self.stories[&truth.header.body.parent].then(Mail::hash_of(&truth.bundle));
        let has_twin = self.stories.iter().any(|(id, it)| *it == story && *id != truth.id());
        match self.stories.insert(truth.id(), story) {
            None if has_twin => self.count("twin"),
            None => self.check_place(gateway, truth.id(), story),
            Some(_) => {}
        }
        if self.note_known(gateway, story) && self.was_stored_before(gateway, truth.id()) {
            self.count("taken_up");
        }
    }

    pub fn sent(&mut self, gateway: usize, post: &Post) -> Sent {
        let (body, now_ms) = (post.bundle.hash(), now_ms(&self.site.context));
        let story = post.parent.map(|parent| self.stories[&parent].then(body));
        *self.may_be_taken.entry((body, story)).or_default() += 1;
        // A repeat of a queued block is answered from the disk alone.
        let must_look = self.seen.insert((gateway, body)) && post.is_current;
        let taken = story.and_then(|it| self.finals.get(it.number as usize - 1));
        let must_see = taken.filter(|it| must_look && it.1 < now_ms).map(|it| it.0);
        Sent {
            gateway,
            body,
            story,
            must_see,
            disk: self.disks.get(&gateway).copied().unwrap_or(0),
        }
    }

    pub fn accepted(&mut self, sent: Sent, status: &BlockStatus) {
        let (id, story) = (status.id, self.stories[&status.id]);
        let is_its_own = story.body == sent.body && sent.story.is_none_or(|it| it == story);
        self.require(is_its_own, || format!("a post got 200 for {id:?}, which is another"));
        let is_in_time = sent.must_see.is_none_or(|winner| self.stories[&winner] == story);
        self.require(is_in_time, || format!("{id:?} got 200 as the sibling of a final block"));
        if sent.disk == self.disks.get(&sent.gateway).copied().unwrap_or(0) {
            self.owed.insert((sent.gateway, story), id);
        }
        self.told(sent.gateway, status);
    }

    pub fn refused(&mut self, sent: Sent, why: &Problem) {
        self.count(&format!("{:?}", why.code));
        let has_its_disk = sent.disk == self.disks.get(&sent.gateway).copied().unwrap_or(0);
        let may_be_taken = why.code == Code::Internal
            || why.block.is_some()
            || why.lost_to.is_some() && !has_its_disk;
        if let Some(winner) = &why.lost_to {
            self.called_lost.extend(sent.story.map(|story| (story, **winner)));
        }
        self.require(why.lost_to.is_some() == (why.code == Code::WrongParent), || {
            format!("{why:?} has no proof")
        });
        self.require(why.code != Code::Expired, || format!("no proof has expired, but: {why}"));
        let count = self.may_be_taken.get_mut(&(sent.body, sent.story)).expect("it was sent");
        *count -= u32::from(!may_be_taken);
        if why.lost_to.is_some() && !may_be_taken {
            self.ended.entry(sent.gateway).or_default().push((sent.body, sent.story));
        }
    }

    pub fn told(&mut self, gateway: usize, status: &BlockStatus) {
        let story = self.stories[&status.id];
        self.require(status.stage != Stage::Expired, || {
            format!("no proof has expired, but {status:?}")
        });
        let posts = |parent| self.may_be_taken.get(&(story.body, parent)).copied().unwrap_or(0);
        self.require(posts(None) + posts(Some(story)) > 0, || {
            format!("{:?} is taken, and each of its posts was refused", status.id)
        });
        if !status.stage.is_end() {
            self.note_known(gateway, story);
        }
        self.called_final.extend((status.stage == Stage::Final).then_some(status.id));
        self.called_lost.extend(status.lost_to.map(|winner| (story, winner)));
        if status.stage == Stage::Final || status.lost_to.is_some() {
            self.owed.remove(&(gateway, story));
        }
    }

    /// A 200 means one disk, so it goes with that.
    pub fn loses_disk(&mut self, gateway: usize) {
        self.owed.retain(|(owing, _), _| *owing != gateway);
        *self.disks.entry(gateway).or_default() += 1;
        for post in self.ended.remove(&gateway).unwrap_or_default() {
            *self.may_be_taken.entry(post).or_default() += 1;
        }
    }

    pub fn owed(&self) -> Vec<(usize, BlockId)> {
        self.owed.iter().map(|((gateway, _), id)| (*gateway, *id)).collect()
    }

    pub fn owes(&self, gateway: usize, block: BlockId) -> bool {
        self.owed.contains_key(&(gateway, self.stories[&block]))
    }

    pub fn final_number(&self) -> u64 {
        self.finals.len() as u64
    }

    pub fn is_final(&self, body: Digest) -> bool {
        self.finals.iter().any(|(id, _)| self.stories[id].body == body)
    }

    /// Reads the blocks that have become final, and judges each claim that they decide. Gives whether
    /// none is left.
    pub fn review(&mut self) -> bool {
        let finals = Vec::from_iter(self.sites().flat_map(|site| site.checker.finals(&self.chain)));
        for id in finals.into_iter().skip(self.finals.len()) {
            let story = self.stories[&id];
            // An earlier epoch's checker may still be reading.
            if story.number != self.finals.len() as u64 + 1 {
                break;
            }
            self.require(!self.is_final(story.body), || {
                format!("the body of {id:?} is final twice")
            });
            self.finals.push((id, now_ms(&self.site.context)));
            self.count("final");
        }
        let final_at = |number: u64| self.finals.get(number as usize - 1).map(|it| it.0);
        let (mut called_final, mut called_lost) =
            (self.called_final.clone(), self.called_lost.clone());
        called_final.retain(|id| {
            let winner = final_at(self.stories[id].number);
            self.require(winner.is_none_or(|it| it == *id), || {
                format!("{id:?} was called final, and is not")
            });
            winner.is_none()
        });
        called_lost.retain(|(story, winner)| {
            let Some(found) = final_at(self.stories[winner].number) else { return true };
            self.require(found == *winner && !self.leads_to(*winner, *story), || {
                format!(
                    "a post with number {} was called lost to {winner:?}, and is not",
                    story.number
                )
            });
            false
        });
        (self.called_final, self.called_lost) = (called_final, called_lost);
        self.called_final.is_empty() && self.called_lost.is_empty()
    }

    /// Whether `story` and this block can both be final.
    fn leads_to(&self, block: BlockId, mut story: Story) -> bool {
        let own = self.stories[&block];
        while story.number > own.number {
            let mut all = self.stories.values().copied();
            story = all.find(|it| it.then(story.body) == story).expect("its parent was signed");
        }
        story == own || story.number < own.number
    }
}
