//! What versions 1 to 3 decided about blocks: approval, disputes, lapses and finality.
//!
//! It follows relay blocks that a quorum has certified. Honest validators have checked every entry of
//! those, so this checks no signature, and keeps only what a decision depends on.

use super::{
    chain::{Chain, Modules, tip_before, tip_of},
    entries::{Approvals, Evidence, Location, Offence},
    shapes::{Backing, Dispute, Signed, Votes},
};
use lattice_protocol::{
    ChainName, Closing, Digest, Header, PublicKey, Ruling, RulingKind, Signers, ValidatorIndex,
};
use std::collections::BTreeMap;

/// No block can be called late until so long after its draw.
const GRACE_MS: u64 = 20_000;

/// One that is included, and has not ended.
pub struct Block {
    pub header: Header,
    pub producer: PublicKey,
    pub approved: bool,
    pub dispute: Option<Dispute>,
    pub late: Signers,
    /// The height that included it, and the steady time at which that height's beacon came.
    pub draw: (u64, Option<u64>),
    /// Who has signed a verdict on it, whether that calls it invalid, and what they signed.
    pub verdicts: Vec<(ValidatorIndex, bool, Evidence)>,
}

pub struct Machine {
    pub version: u8,
    /// The votes that end a dispute.
    pub two_thirds: usize,
    /// The most of a pause between relay blocks that counts as steady time.
    pub longest_step_ms: u64,
    pub height: u64,
    pub time_ms: u64,
    pub steady_ms: u64,
    pub next_serial: u64,
    pub dropped: u64,
    pub randomness: Digest,
    pub disabled: Signers,
    pub modules: Modules,
    pub chains: BTreeMap<ChainName, Chain>,
    pub pending: BTreeMap<u64, Block>,
    pub offences: Vec<Offence>,
    /// That of the epoch before.
    pub closing: Option<Closing>,
    pub locations: BTreeMap<ValidatorIndex, Signed<Location>>,
    /// The serials whose certificates came at this height, with their signers.
    pub certified: Vec<(u64, Signers)>,
}

impl Block {
    pub fn new(header: Header, producer: PublicKey, backings: [Backing; 2]) -> Self {
        let verdicts = backings.map(|it| (it.0.0, false, Evidence::Backing(it))).into();
        let (approved, dispute, late, draw) = Default::default();
        Self { header, producer, approved, dispute, late, draw, verdicts }
    }

    pub fn note_approvals(&mut self, sum: Approvals) {
        self.verdicts.extend(sum.1.iter().map(|it| (it, false, Evidence::Approvals(sum.clone()))));
    }

    fn open_dispute(&self) -> Option<&Dispute> {
        self.dispute.as_ref().filter(|it| it.outcome.is_none())
    }

    fn awaits_verdicts(&self) -> bool {
        !self.approved || self.open_dispute().is_some()
    }
}

impl Machine {
    pub fn include(&mut self, block: Block) {
        if let Some(chain) = self.chains.get_mut(&block.header.chain) {
            chain.included = tip_of(&block.header);
        }
        self.pending.insert(self.next_serial, Block { draw: (self.height, None), ..block });
        self.next_serial += 1;
    }

    pub fn note_ballots(&mut self, ballots: Vec<(ValidatorIndex, Vec<Votes>)>) {
        ballots.iter().flat_map(|(_, all)| all).for_each(|votes| self.note_votes(votes));
    }

    fn note_votes(&mut self, votes: &Votes) {
        for &(serial, is_against) in &votes.0.1 {
            let verdict = (votes.0.0, is_against, Evidence::Votes(votes.clone()));
            self.pending.entry(serial).and_modify(|block| block.verdicts.push(verdict));
        }
    }

    pub fn vote(&mut self, votes: &Votes) {
        let voter = votes.0.0;
        for &(serial, is_against) in &votes.0.1 {
            let is_new = self.pending.get(&serial).is_some_and(|block| block.dispute.is_none());
            if is_new && is_against && self.may_accuse(voter) {
                self.accuse(voter, serial);
            }
            let dispute = self.pending.get_mut(&serial).and_then(|block| block.dispute.as_mut());
            if let Some(Dispute { valid, invalid, outcome: None, .. }) = dispute
                && !valid.contains(voter)
                && !invalid.contains(voter)
            {
                if is_against { invalid } else { valid }.insert(voter);
            }
        }
        self.note_votes(votes);
    }

    fn may_accuse(&self, voter: ValidatorIndex) -> bool {
        let mut open = self.pending.values().filter_map(Block::open_dispute);
        !self.disabled.contains(voter) && open.all(|dispute| dispute.accuser != voter)
    }

    /// An accusation of an approved block disputes all of its chain's approved blocks.
    fn accuse(&mut self, accuser: ValidatorIndex, accused: u64) {
        let block = &self.pending[&accused];
        let (chain, is_approved) = (block.header.chain.clone(), block.approved);
        for (&serial, other) in self.pending.iter_mut().filter(|it| it.1.header.chain == chain) {
            if serial == accused || is_approved && other.approved && other.dispute.is_none() {
                other.dispute = Some(Dispute { accuser, ..Dispute::default() });
            }
        }
    }

    pub fn draw(&mut self, height: u64) {
        for block in self.pending.values_mut().filter(|block| block.draw == (height, None)) {
            block.draw.1 = Some(self.steady_ms);
        }
    }

    pub fn call_late(&mut self, caller: ValidatorIndex, serials: &[u64]) {
        let is_old = |it: &Block| it.draw.1.is_some_and(|ms| self.steady_ms >= ms + GRACE_MS);
        for serial in serials {
            if let Some(block) = self.pending.get_mut(serial)
                && block.awaits_verdicts()
                && is_old(block)
            {
                block.late.insert(caller);
            }
        }
    }

    /// The decisions at the end of a height. Gives the blocks that it makes final.
    pub fn finish(&mut self) -> Vec<(Header, Ruling)> {
        let serials = Vec::from_iter(self.pending.keys().copied());
        serials.iter().for_each(|&serial| _ = self.end_dispute(serial));
        for (serial, signers) in std::mem::take(&mut self.certified) {
            let counts = signers.iter().all(|it| !self.disabled.contains(it));
            self.pending.entry(serial).and_modify(|block| block.approved |= counts);
        }
        serials.iter().for_each(|&serial| _ = self.lapse(serial));
        serials.into_iter().filter_map(|serial| self.finalize(serial)).collect()
    }

    fn end_dispute(&mut self, serial: u64) -> Option<()> {
        let block = self.pending.get_mut(&serial)?;
        let dispute = block.dispute.as_mut().filter(|it| it.outcome.is_none())?;
        let is_invalid = dispute.invalid.len() >= self.two_thirds;
        (is_invalid || dispute.valid.len() >= self.two_thirds).then_some(())?;
        dispute.outcome = Some(is_invalid);
        block.approved |= !is_invalid;
        let id = block.header.id();
        for (loser, _, evidence) in block.verdicts.iter().filter(|it| it.1 != is_invalid) {
            // A vote that did not count was not punished either.
            let side = if is_invalid { &dispute.valid } else { &dispute.invalid };
            let has_counted = side.contains(*loser) || !matches!(evidence, Evidence::Votes(_));
            if has_counted && self.disabled.insert(*loser) {
                self.offences.push((*loser, id, serial, self.height, evidence.clone()));
            }
        }
        is_invalid.then_some(())?;
        let chain = &mut self.chains.get_mut(&block.header.chain)?.0;
        chain.invalid.push((block.header.number, id));
        chain.suspects.extend(chain.producers.iter().filter(|it| **it == block.producer));
        self.drop_from(serial)
    }

    fn lapse(&mut self, serial: u64) -> Option<()> {
        let lapses = |it: &&Block| it.awaits_verdicts() && it.late.len() >= self.two_thirds;
        let header = &self.pending.get(&serial).filter(lapses)?.header;
        self.chains.get_mut(&header.chain)?.lapses.barred.push((header.number, header.id()));
        self.drop_from(serial)
    }

    /// Ends a block and its descendants.
    fn drop_from(&mut self, serial: u64) -> Option<()> {
        let (header, before) = (self.pending.get(&serial)?.header.clone(), self.pending.len());
        self.pending.retain(|&other, it| other < serial || it.header.chain != header.chain);
        self.dropped += (before - self.pending.len()) as u64;
        self.chains.get_mut(&header.chain)?.included = tip_before(&header);
        Some(())
    }

    fn finalize(&mut self, serial: u64) -> Option<(Header, Ruling)> {
        let header = &self.pending.get(&serial).filter(|it| !it.awaits_verdicts())?.header;
        let chain = self.chains.get_mut(&header.chain)?;
        (chain.finalized == tip_before(header)).then(|| chain.finalize(header))?;
        let (block, dropped) = (header.id(), self.dropped);
        let ruling = Ruling { block, serial, kind: RulingKind::Final, dropped };
        Some((self.pending.remove(&serial)?.header, ruling))
    }
}
