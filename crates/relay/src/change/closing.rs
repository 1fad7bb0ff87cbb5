//! R15 to R17: the old epoch closes once its successor is ready, and lets each chain go when none
//! of its blocks is pending.

use super::{Phase, Stopwatch, record};
use crate::{
    Event, Rejection, State,
    draft::Draft,
    shared::{Commit, Shared, commit_whole, write},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    Arrival, BadSignature, ChainName, Closing, Digest, FinalityCertificate, Handover, Leaf,
    PhaseInfo, Proposal, READY_HEIGHT, RECEIPT_HEIGHT, Signal, merkle::Tree,
};
use std::collections::BTreeMap;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Successor {
    proposal: Proposal,
    hash: Digest,
    #[borsh(deserialize_with = "crate::lists::read_limited")]
    apis: Vec<String>,
}

commit_whole!(Successor);

/// The records of the chains that may move. None ever changes.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Leaves(#[borsh(deserialize_with = "crate::lists::read_limited")] BTreeMap<ChainName, Bytes>);

impl Leaves {
    fn tree(&self) -> Tree {
        Tree::new(self.0.iter().map(|(chain, record)| Leaf::hash_of(chain, record)).collect())
    }
}

impl Commit for Leaves {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, self);
    }

    fn digest(&self) -> Digest {
        self.tree().root()
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Closed {
    successor: Shared<Successor>,
    leaves: Shared<Leaves>,
    receipt: Option<Stopwatch>,
}

impl Commit for Closed {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self { successor, leaves, receipt } = self;
        write(out, &(successor.hash(), leaves.hash(), receipt));
    }
}

impl Closed {
    pub fn info(&self, state: &State) -> PhaseInfo {
        let staying = state.chains.keys().filter(|name| !self.leaves.0.contains_key(name));
        PhaseInfo::Closed {
            charter: self.successor.proposal.charter,
            successor: self.successor.hash,
            apis: self.successor.apis.clone(),
            staying: staying.cloned().collect(),
            receipt_age_ms: self.receipt.map(|since| since.age_ms(state)),
        }
    }

    fn handover(&self, state: &State, open_root: Digest) -> Handover {
        Handover { disabled: state.disabled.clone(), leaves: self.leaves.hash(), state: open_root }
    }
}

impl State {
    fn closed(&self) -> Option<&Closed> {
        if let Phase::Closed(closed) = &self.changes.phase { Some(closed) } else { None }
    }

    /// The successor's genesis hash, once this epoch has closed.
    pub fn moved_to(&self) -> Option<Digest> {
        self.closed().map(|closed| closed.successor.hash)
    }

    /// Commits to the whole state. A closed epoch's has another form, so that no chain's proof can
    /// pass off a stale tip as the newest.
    pub fn root(&self) -> Digest {
        self.root_over(self.open_root())
    }

    pub(super) fn root_over(&self, open_root: Digest) -> Digest {
        self.closed().map_or(open_root, |closed| {
            Closing::root(closed.successor.hash, closed.handover(self, open_root).digest())
        })
    }

    /// What that other form is made of.
    pub(crate) fn closed_root(&self) -> Option<(Digest, Handover)> {
        self.closed().map(|closed| (closed.successor.hash, closed.handover(self, self.open_root())))
    }

    /// How many chains may move, once this epoch has closed.
    pub fn leaf_count(&self) -> Option<usize> {
        self.closed().map(|closed| closed.leaves.0.len())
    }

    /// Brings all those chains. `seal` must be this state's.
    pub fn arrival(&self, seal: FinalityCertificate) -> Option<Arrival> {
        let closed = self.closed()?;
        let tree = closed.leaves.tree();
        let leaf = |(index, (chain, record)): (usize, (&ChainName, &Bytes))| Leaf {
            chain: chain.clone(),
            record: record.clone(),
            index: index as u32,
            path: tree.path(index),
        };
        let leaves = closed.leaves.0.iter().enumerate().map(leaf).collect();
        Some(Arrival { seal, handover: closed.handover(self, self.open_root()), leaves })
    }

    /// Gives the proposal whose key must have signed it. A signal names its successor, so that one
    /// of a lapsed adoption is only late, and whoever passes it on is no forger.
    pub(super) fn vet_signal(&self, signal: &Signal) -> Result<Proposal, Rejection> {
        let (proposal, successor, is_here) = match (&self.changes.phase, signal.beacon.height) {
            (Phase::Adopted(it), READY_HEIGHT) => (it.proposal, it.successor, false),
            (Phase::Closed(it), height @ (READY_HEIGHT | RECEIPT_HEIGHT)) => {
                let is_here = height == READY_HEIGHT || it.receipt.is_some();
                (it.successor.proposal, it.successor.hash, is_here)
            }
            _ => return Err(Rejection::NotAdopted),
        };
        if signal.successor != successor {
            Err(Rejection::NotAdopted)
        } else if is_here {
            Err(Rejection::Duplicate)
        } else if Proposal::hash_of(&signal.apis) != proposal.apis {
            Err(Rejection::OutOfRange("the list of the successor's URLs"))
        } else {
            Ok(proposal)
        }
    }
}

impl Draft<'_> {
    pub(super) fn signal(&mut self, signal: &Signal) -> Result<(), Rejection> {
        let proposal = self.state.vet_signal(signal)?;
        if !signal.is_from(&proposal.beacon_key) {
            return Err(BadSignature("successor's signal").into());
        }
        let clock_ms = self.state.clock_ms();
        match &mut self.state.changes.phase {
            Phase::Closed(closed) => closed.receipt = Some(Stopwatch::Set(clock_ms)),
            phase => {
                let (hash, apis) = (signal.successor, signal.apis.clone());
                let successor = Shared::new(Successor { proposal, hash, apis });
                let leaves = Shared::default();
                *phase = Phase::Closed(Closed { successor, leaves, receipt: None });
                self.events.push(Event::Closed { successor: hash });
            }
        }
        Ok(())
    }

    pub(super) fn hand_over(&mut self) {
        let clock_ms = self.state.clock_ms();
        let Phase::Closed(Closed { leaves, receipt, .. }) = &mut self.state.changes.phase else {
            return;
        };
        *receipt = receipt.map(|since| since.started(clock_ms).unwrap_or(since));
        if leaves.0.len() == self.state.chains.len() {
            return;
        }
        for (name, chain) in self.state.chains.iter() {
            if chain.may_move() && !leaves.0.contains_key(name) {
                leaves.edit().0.insert(name.clone(), record::leaf(self.validator_set, chain));
            }
        }
    }
}
