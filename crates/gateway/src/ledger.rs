//! What the gateway knows. No I/O.

use super::{disk::Found, freshness::Freshness, rate::Rate, recover::strays::Strays};
use lattice_client::ProvenChain;
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, Stage},
};
use lattice_protocol::{BlockId, ChainName, Header, Params, Proof, RulingKind, SignedHeader, Tip};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Instant,
};
use tokio::task::AbortHandle;

/// Deaths and proofs that are remembered. The oldest make room.
const REMEMBERED: usize = 512;

pub(super) fn terms_are_old() -> Problem {
    Code::Unavailable.because("the gateway has not heard of its chain lately")
}

pub(super) fn disk_fails() -> Problem {
    Code::Unavailable.because("the gateway cannot use its disk, which may be full or damaged")
}

/// Why block `number` may not be signed yet, and the operator's way out.
pub(super) fn waits_for(what: &str, number: u64) -> Problem {
    Code::NotSynced.because(format!(
        "the gateway waits for {what}; restarted with --force-block {number} it would go on, and \
         might sign a sibling of a stored block"
    ))
}

/// Why no block is taken above a parent that this disk has lost, and the ways out.
pub(super) fn lacks((number, id): (u64, BlockId)) -> Problem {
    Code::NotSynced.because(format!(
        "the gateway's queue lacks block {number}, which is {id}; post each lost block again, and \
         name its parent. To give one up, delete the queue's later files and restart with \
         --force-block {number}"
    ))
}

/// A delivery learns that its block is backed only from the certificate that it is stored.
pub(super) fn open_status(header: &Header, stage: Stage) -> BlockStatus {
    if stage == Stage::Backed {
        BlockStatus::stored(header)
    } else {
        BlockStatus::new(header, stage)
    }
}

pub(super) struct Alive {
    pub header: Header,
    pub id: BlockId,
    pub stage: Stage,
    /// When this run of the gateway took it up.
    pub since: Instant,
    /// Its delivery. Only those within the chain's window have one.
    pub task: Option<AbortHandle>,
}

#[derive(Default)]
pub(super) struct Counts {
    pub accepted: u64,
    pub finalized: u64,
    pub dead: u64,
    pub turned_away: u64,
}

pub(super) struct Ledger {
    /// By number. With one block to a number, the gateway cannot fork its own chain.
    pub alive: BTreeMap<u64, Alive>,
    /// Queued blocks that share a number, and then those that were once dropped. Each waits here for
    /// [its turn](Self::next_spare).
    spares: Vec<Header>,
    /// Blocks whose chunks validators held at the start, and that were not queued since.
    pub held: Vec<SignedHeader>,
    /// Those of them that were found invalid. They get no ruling unless they are included.
    pub flawed: BTreeSet<BlockId>,
    /// Blocks that an earlier epoch held at the start, and that have no twins here yet.
    pub earlier: Vec<Header>,
    /// Blocks that have crossed from an earlier epoch without their parents.
    pub loose: BTreeSet<BlockId>,
    /// Queued blocks of which the start found only the names.
    pub damaged: BTreeMap<u64, BlockId>,
    /// Blocks that an earlier run dropped for their time, and that this one has not signed again.
    pub doomed: BTreeSet<BlockId>,
    /// The numbers of final blocks that are no longer alive, and whose letters are being written.
    pub filing: BTreeSet<u64>,
    pub rate: Rate,
    pub strays: Strays,
    dead: VecDeque<BlockStatus>,
    proofs: VecDeque<Proof>,
    pub finalized: Option<Tip>,
    /// The chain at the newest relay height that is proven here, or why it is not known.
    pub terms: Result<ChainInfo, Problem>,
    pub freshness: Freshness,
    /// Blocks up to this number may have come further in an earlier run than their stage says.
    pub resumed: u64,
    /// Pieces of disk work that have failed, and are being tried again.
    pub disk_faults: usize,
    /// The size of a bundle that could not be written. Posts are still tried, since less may fit.
    pub unwritten: Option<usize>,
    pub counts: Counts,
}

impl Ledger {
    pub fn resume(found: Found, params: &Params) -> Self {
        let mut ledger = Self {
            alive: BTreeMap::new(),
            spares: Vec::new(),
            held: Vec::new(),
            flawed: BTreeSet::new(),
            earlier: Vec::new(),
            loose: BTreeSet::new(),
            damaged: found.damaged,
            doomed: found.doomed,
            filing: BTreeSet::new(),
            rate: Rate::default(),
            strays: Strays::default(),
            dead: found.dead.into(),
            proofs: VecDeque::new(),
            finalized: found.finalized,
            terms: Err(Code::NotSynced.because("the gateway has not learned its chain's tip yet")),
            freshness: Freshness::new(params),
            resumed: found.queue.last().map_or(0, |header| header.number),
            disk_faults: 0,
            unwritten: None,
            counts: Counts::default(),
        };
        for same_number in found.queue.chunk_by(|a, b| a.number == b.number) {
            match same_number {
                [only] => ledger.add(only.clone()),
                several => ledger.spares.extend_from_slice(several),
            }
        }
        ledger.spares.extend(found.once_dropped);
        ledger
    }

    pub fn add(&mut self, header: Header) {
        let id = header.id();
        self.dead.retain(|dead| dead.id != id);
        self.spares.retain(|spare| *spare != header);
        self.held.retain(|held| held.body != header);
        self.earlier.retain(|earlier| earlier.number != header.number);
        self.damaged.remove(&header.number);
        let (stage, since) = (Stage::Received, Instant::now());
        self.alive.insert(header.number, Alive { header, id, stage, since, task: None });
    }

    pub fn alive(&self, id: BlockId) -> Option<&Alive> {
        self.alive.values().find(|block| block.id == id)
    }

    /// A block that has its file in the queue, alive or spare.
    pub fn queued(&self, id: BlockId) -> Option<&Header> {
        let spare = || self.spares.iter().find(|spare| spare.id() == id);
        self.alive(id).map(|block| &block.header).or_else(spare)
    }

    /// The blocks in the queue, alive or spare, that have this parent.
    pub fn queued_children(&self, parent: Option<BlockId>) -> Vec<Header> {
        let queued = self.alive.values().map(|block| &block.header).chain(&self.spares);
        queued.filter(|header| Some(header.parent) == parent).cloned().collect()
    }

    pub fn final_child(&self, parent: BlockId) -> Option<&Header> {
        let chain = &self.terms.as_ref().ok()?.name;
        let finals = self.proofs.iter().filter(|proof| proof.ruling.kind == RulingKind::Final);
        finals.map(|proof| &proof.header).find(|it| it.parent == parent && it.chain == *chain)
    }

    /// Its own blocks with this number, queued or ended.
    pub fn own_at(&self, number: u64) -> Vec<Header> {
        let queued = self.alive.values().map(|block| &block.header).chain(&self.spares);
        let all = queued.chain(self.dead.iter().map(|dead| &dead.header));
        all.filter(|header| header.number == number).cloned().collect()
    }

    /// Whether the block has come so far, or has left the queue.
    pub fn has_reached(&self, id: BlockId, stage: Stage) -> bool {
        let own = self.alive(id).map_or(Stage::Received, |block| block.stage);
        own >= stage || self.queued(id).is_none()
    }

    /// Whether every queued block up to this number has given up its messages.
    pub fn has_filed(&self, last: u64) -> bool {
        let spares = self.spares.iter().map(|it| &it.number);
        self.alive.keys().chain(spares).chain(&self.filing).all(|number| *number > last)
    }

    /// A spare that may be alive now: its number is free, and it is decided or the next.
    pub fn next_spare(&self) -> Option<&Header> {
        let terms = self.spares.first().and(self.terms.as_ref().ok())?;
        let mut free = self.spares.iter().filter(|spare| !self.alive.contains_key(&spare.number));
        if let Some(passed) = free.clone().find(|spare| self.has_passed(spare)) {
            return Some(passed);
        }
        let tip = self.newest(terms)?;
        free.find(|spare| spare.id() == terms.included.id || spare.extends(&tip))
    }

    pub fn take_up_spare(&mut self) {
        if let Some(header) = self.next_spare().cloned() {
            self.add(header);
        }
    }

    pub fn proof(&self, id: BlockId) -> Option<&Proof> {
        self.proofs.iter().rfind(|proof| proof.ruling.block == id)
    }

    pub fn final_proof(&self, chain: &ChainName, number: u64) -> Option<&Proof> {
        self.proofs.iter().rfind(|Proof { header, ruling, .. }| {
            (header.number, &header.chain, ruling.kind) == (number, chain, RulingKind::Final)
        })
    }

    pub fn status(&self, id: BlockId) -> Option<BlockStatus> {
        // A block is not called dead before its parent is free for another.
        let alive = self.alive(id).map(|block| open_status(&block.header, block.stage));
        let ruled = || self.proof(id).map(BlockStatus::ruled);
        let dead = || self.dead.iter().find(|dead| dead.id == id).cloned();
        let spare = || self.queued(id).map(|header| BlockStatus::new(header, Stage::Received));
        alive.or_else(ruled).or_else(dead).or_else(spare)
    }

    /// Whether the chain's final tip leaves no place for `header` to be included in.
    pub fn has_passed(&self, header: &Header) -> bool {
        self.finalized.is_some_and(|tip| header.number - 1 <= tip.number && !header.extends(&tip))
    }

    /// The tip in `terms` may be older, since the gateway's own blocks are no news to it.
    pub fn final_tip(&self, terms: &ChainInfo) -> Tip {
        self.finalized.unwrap_or(terms.finalized)
    }

    pub fn final_number(&self) -> u64 {
        self.finalized.map_or(0, |tip| tip.number)
    }

    /// Why no new block can be taken now, if none can.
    pub fn readiness(&self) -> Result<(), Problem> {
        self.may_sign()?;
        if self.unwritten.is_some() {
            return Err(disk_fails());
        }
        self.gap().map_or(Ok(()), Err)
    }

    /// The same, for a block that may be one that is [missing](Self::missing).
    pub fn may_sign(&self) -> Result<(), Problem> {
        self.terms.as_ref().map_err(Clone::clone)?;
        if self.disk_faults > 0 {
            return Err(disk_fails());
        }
        let held = self.held_children().into_iter().next().map(|held| held.body);
        if let Some(body) = held.or_else(|| Some(self.earlier_child()?.0)) {
            let what =
                format!("block {}, which it lacks, to be rebuilt or posted again", body.id());
            return Err(waits_for(&what, body.number));
        }
        self.has_no_doomed_block()?;
        if self.next_spare().is_some() || self.next_graft().is_some() {
            return Err(Code::Unavailable.because("the gateway is taking up a block of its queue"));
        }
        if !self.freshness.is_moving() {
            return Err(Code::Unavailable
                .because("the network cannot finalize now")
                .retry_in(2000));
        }
        if self.freshness.stays_in_doubt() {
            return Err(terms_are_old());
        }
        Ok(())
    }

    /// A start offers such a block again, since its disk may be old. It will most likely be dropped
    /// again, so until it is stored it gets no child, and keeps no sibling out for good.
    pub fn has_no_doomed_block(&self) -> Result<(), Problem> {
        let is_open = |it: &&Alive| it.stage < Stage::Backed && !self.has_passed(&it.header);
        match self.doomed.iter().filter_map(|id| self.alive(*id)).find(is_open) {
            Some(Alive { id, .. }) => Err(Code::Unavailable.because(format!(
                "block {id} was dropped, and is offered once more after a restart"
            ))),
            None => Ok(()),
        }
    }

    /// Takes the chain of a greater height than any before. Returns the blocks that it shows included.
    pub fn hear(&mut self, ProvenChain { height, info }: ProvenChain, at: Instant) -> Vec<Header> {
        if !self.freshness.rise(height, at) {
            return Vec::new();
        }
        let (mut id, mut included) = (info.included.id, Vec::new());
        for (_, block) in self.alive.range(..=info.included.number).rev() {
            if block.id != id || block.stage >= Stage::Included {
                break;
            }
            id = block.header.parent;
            included.insert(0, block.header.clone());
        }
        self.charge_inclusions(&info, at);
        self.raise(info.finalized);
        self.terms = Ok(info);
        included
    }

    pub fn proven_chain(&self) -> Option<ProvenChain> {
        Some(ProvenChain { height: self.freshness.height, info: self.terms.clone().ok()? })
    }

    pub fn knows(&self, id: BlockId) -> bool {
        let is_tip = |terms: &ChainInfo| [terms.included.id, terms.finalized.id].contains(&id);
        self.terms.as_ref().is_ok_and(is_tip) || self.status(id).is_some()
    }

    /// Whether waiting would tell a post no more. In an outage it is turned away whatever the terms are.
    pub fn is_settled(&self) -> bool {
        self.terms.as_ref().is_ok_and(|terms| self.newest(terms).is_some())
            && (self.freshness.is_sure() || !self.freshness.is_moving())
    }

    /// Whether an included block of the chain is one that the next post might be made a sibling of.
    pub fn is_ahead(&self, block: Tip) -> bool {
        self.terms.as_ref().is_ok_and(|terms| {
            block.number >= terms.included.number
                && block != terms.included
                && self.is_foreign(block.id)
                && block.number > self.final_number()
        })
    }

    /// Whether a block that is seen on the relay chain is there by another's effort. One that was
    /// dropped here can be.
    pub fn is_foreign(&self, id: BlockId) -> bool {
        self.alive(id).is_none() && !self.status(id).is_some_and(|own| own.stage.is_dead())
    }

    /// The newest block on the relay chain, unless that is one of those alive here.
    pub fn foundation(&self, terms: &ChainInfo) -> Tip {
        let finalized = self.final_tip(terms);
        let included = terms.included;
        let foreign = included.number > finalized.number && self.is_foreign(included.id);
        if foreign { included } else { finalized }
    }

    /// The last block before any gap, and the only one that may get a child. `None` while blocks
    /// alive here are at odds with the relay chain: their deliveries will settle that.
    pub fn newest(&self, terms: &ChainInfo) -> Option<Tip> {
        let mut tip = self.foundation(terms);
        if self.alive.get(&tip.number).is_some_and(|block| block.id != tip.id) {
            return None;
        }
        // The ancestors of an included block are on the relay chain, and are not needed here.
        let included = self.alive(terms.included.id).map_or(0, |block| block.header.number);
        for (&number, block) in self.alive.range(tip.number + 1..) {
            if number == tip.number + 1 && !block.header.extends(&tip) {
                return None;
            }
            if number > included.max(tip.number + 1) {
                break;
            }
            tip = block.header.tip();
        }
        Some(tip)
    }

    /// The parent of the first block that is alive above a gap. Nothing above it can end until
    /// somebody brings it.
    pub fn missing(&self) -> Option<Tip> {
        let newest = self.newest(self.terms.as_ref().ok()?)?;
        let (_, Alive { header, .. }) = self.alive.range(newest.number + 1..).next()?;
        Some(header.parent_tip())
    }

    /// Why a post must name its parent, if a block above the newest is missing or damaged.
    pub fn gap(&self) -> Option<Problem> {
        let damaged = || {
            let newest = self.newest(self.terms.as_ref().ok()?)?;
            self.damaged.range(newest.number + 1..).next().map(|(number, id)| (*number, *id))
        };
        self.missing().map(|it| (it.number, it.id)).or_else(damaged).map(lacks)
    }

    /// The held blocks that the next block signed here would be a sibling of, and that the chain's
    /// terms allow.
    pub fn held_children(&self) -> Vec<SignedHeader> {
        self.children_among(&self.held)
    }

    pub fn children_among(&self, headers: &[SignedHeader]) -> Vec<SignedHeader> {
        let Ok(terms) = &self.terms else { return Vec::new() };
        let Some(tip) = headers.first().and_then(|_| self.newest(terms)) else {
            return Vec::new();
        };
        let is_child = |SignedHeader { body, key, .. }: &&SignedHeader| {
            let rules = terms.rules_of(body);
            body.extends(&tip)
                && terms.producers.contains(key)
                && body.rules == rules.hash
                && body.bundle_bytes <= rules.limits.bundle_bytes
                && self.is_foreign(body.id())
        };
        headers.iter().filter(is_child).cloned().collect()
    }

    pub fn raise(&mut self, tip: Tip) {
        self.held.retain(|held| held.body.number > tip.number);
        self.earlier.retain(|earlier| earlier.number > tip.number);
        self.damaged.retain(|number, _| *number > tip.number);
        self.finalized = Some(self.finalized.filter(|old| old.number >= tip.number).unwrap_or(tip));
    }

    /// Takes note of what a verified proof says of the chain's final tip.
    pub fn raise_by(&mut self, own: &ChainName, proof: &Proof) {
        let header = &proof.header;
        if proof.ruling.kind == RulingKind::Final && header.chain == *own {
            self.raise(header.tip());
        }
    }

    /// The same, and keeps the proof.
    pub fn proven(&mut self, own: &ChainName, proof: &Proof) {
        self.raise_by(own, proof);
        if self.proof(proof.ruling.block).is_none() {
            self.proofs.push_back(proof.clone());
            self.proofs.drain(..self.proofs.len().saturating_sub(REMEMBERED));
        }
    }

    /// The queued descendants of block `id`, oldest first.
    pub fn descendants(&self, id: BlockId) -> Vec<Header> {
        let (mut all, mut next) = (self.queued_children(Some(id)), 0);
        while let Some(parent) = all.get(next) {
            all.extend(self.queued_children(Some(parent.id())));
            next += 1;
        }
        all
    }

    /// Stops every delivery. Gives the queue, parents first, and the deaths.
    pub fn stop(&mut self) -> (Vec<Header>, Vec<BlockStatus>) {
        self.alive.values().for_each(|block| self.stop_delivery(block.id));
        let alive = self.alive.values().map(|block| &block.header);
        let mut queue = Vec::from_iter(alive.chain(&self.spares).cloned());
        queue.sort_by_key(|header| header.number);
        (queue, self.dead.clone().into())
    }

    pub fn stop_delivery(&self, id: BlockId) {
        self.alive(id).and_then(|block| block.task.as_ref()).inspect(|task| task.abort());
    }

    /// Frees the parent of `family`. Returns the deaths that are no longer remembered.
    pub fn bury(&mut self, family: &[BlockStatus]) -> Vec<BlockStatus> {
        // A rival or a chain update may have ended it, which its replacement must go by.
        self.freshness.doubt();
        for (generation, status) in family.iter().enumerate() {
            // One that began meanwhile would later end whichever block has taken its number.
            if generation > 0 {
                self.stop_delivery(status.id);
            }
            self.alive.retain(|_, block| block.id != status.id);
            self.spares.retain(|spare| *spare != status.header);
            self.dead.push_back(status.clone());
            self.counts.dead += u64::from(status.stage != Stage::Expired);
        }
        self.dead.drain(..self.dead.len().saturating_sub(REMEMBERED)).collect()
    }
}

#[cfg(test)]
pub(crate) mod tests;
