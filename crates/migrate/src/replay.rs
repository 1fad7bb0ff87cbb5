//! A stopped network's state, brought as far forward as its relay blocks go.
//!
//! Versions 4 and 5 are replayed by the relay chain's own rules, and earlier ones by [`crate::frozen`].

use crate::frozen::{self, Machine};
use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use lattice_protocol::{
    Arrival, BlockId, ChainName, Change, Closing, Digest, Entry, FinalityCertificate, Header,
    Location, Machines, RelayHeader, Ruling, RulingKind, Signed, Signers, ValidatorSet, decode,
};
use lattice_relay::{Offence, State};
use std::collections::BTreeMap;

/// The one refusal that no further evidence can lift.
#[derive(Debug, thiserror::Error)]
#[error(
    "this epoch has closed, so it has a successor already and can get no other. Start its validators \
     again until the chains have moved, or revive that successor"
)]
pub struct Closed;

pub const FORGED: &str = "the snapshot is not the certified state";

#[derive(Debug, thiserror::Error)]
#[error(
    "chains were still on their way from the epoch before, so this one does not know where they stand. \
     Keep that epoch's validators running until it has handed them all over, and try again"
)]
pub struct Unsettled;

/// What a successor takes over.
pub struct Heritage {
    /// The chains with their modules, as a change of validators hands them over.
    pub records: Bytes,
    pub tips: BTreeMap<ChainName, (u64, BlockId)>,
    pub disabled: Signers,
    pub offences: Vec<Offence>,
    pub randomness: Digest,
    /// That of the epoch before the stopped one.
    pub closing: Option<Closing>,
    pub locations: Vec<Signed<Location>>,
    /// The blocks that were included, and had not ended.
    pub pending: Vec<Header>,
}

/// A block that a relay block makes final.
pub struct Ruled {
    pub header: Header,
    pub ruling: Ruling,
    /// Its place and its path under that relay block's `rulings`. The frozen rules do not give them.
    pub path: Option<(u32, Vec<Digest>)>,
}

pub trait Replay {
    /// Goes on by a relay block that a quorum has certified, and gives the blocks that it makes final.
    fn apply(
        &mut self,
        old: &ValidatorSet,
        header: &RelayHeader,
        entries: &[u8],
    ) -> anyhow::Result<Vec<Ruled>>;

    fn tip(&self, chain: &ChainName) -> Option<(u64, BlockId)>;

    fn chain_names(&self) -> Vec<ChainName>;

    /// Of the blocks that were included, and have not ended.
    fn pending_headers(&self) -> Vec<Header>;

    /// `None` in the versions that have no quick proofs.
    fn current(&self) -> Option<&State> {
        None
    }

    /// Takes the chains that were still away. Earlier versions cannot.
    fn settle_by(&mut self, _: &ValidatorSet, _: &Arrival) {}

    /// Makes a block its chain's final tip, whose relay block is lost. If the rules that it names are
    /// lost too, this suspends the chain, and gives false. A chain whose registration is lost becomes
    /// the registrar's.
    fn leap_to(&mut self, old: &ValidatorSet, header: &Header) -> bool;

    /// Keeps a lapsed block out of the successor. There, those of earlier versions have other ids anyway.
    fn bar(&mut self, _: &Header) {}

    fn heritage(&self, old: &ValidatorSet, machines: Machines) -> anyhow::Result<Heritage>;
}

pub fn genesis(old: &ValidatorSet) -> anyhow::Result<Box<dyn Replay>> {
    Ok(if old.is_old() { Box::new(Machine::genesis(old)?) } else { Box::new(State::genesis(old)?) })
}

/// The relay header that a snapshot claims, and its state's bytes.
pub fn split(mut snapshot: &[u8]) -> Option<(FinalityCertificate, &[u8])> {
    FinalityCertificate::deserialize(&mut snapshot).ok().map(|seal| (seal, snapshot))
}

/// Checks the snapshot's certificate, and its state against that.
pub fn snapshot(
    old: &ValidatorSet,
    bytes: &[u8],
) -> anyhow::Result<(RelayHeader, Box<dyn Replay>)> {
    let (seal, state) = split(bytes).context(FORGED)?;
    let header = seal.verify(old).context("the snapshot is of another network")?.clone();
    let replay: Box<dyn Replay> = if old.is_old() {
        Box::new(Machine::read(old, state, header.state)?)
    } else {
        let state = State::read_in(old, state).filter(|it| it.root_in(old) == header.state);
        Box::new(state.context(FORGED)?)
    };
    Ok((header, replay))
}

/// The closing of the epoch before, if a snapshot has it. It is not verified, and this epoch may have closed too.
pub fn closing_in_snapshot(old: &ValidatorSet, bytes: &[u8]) -> Option<Closing> {
    let (_, state) = split(bytes)?;
    if old.is_old() {
        frozen::closing_in_state(state)
    } else {
        State::read_in(old, state)?.closing().cloned()
    }
}

/// The same for a relay block's entries.
pub fn closing_in_entries(old: &ValidatorSet, entries: &[u8]) -> Option<Closing> {
    if old.is_old() {
        return frozen::closing_in_entries(entries);
    }
    decode::<Vec<Entry>>(entries).ok()?.into_iter().find_map(|entry| {
        let Entry::Change(change) = entry else { return None };
        if let Change::Arrival(arrival) = *change { Some(arrival.closing()) } else { None }
    })
}

impl Replay for State {
    fn apply(
        &mut self,
        old: &ValidatorSet,
        header: &RelayHeader,
        entries: &[u8],
    ) -> anyhow::Result<Vec<Ruled>> {
        let entries: Vec<Entry> = decode(entries)?;
        let applied = State::apply(self, old, header.time_ms, &entries)?.in_view(header.view);
        let height = header.height;
        ensure!(
            applied.state.root_in(old) == header.state,
            "relay block {height} gives another state"
        );
        *self = applied.state;
        let tree = lattice_relay::Ruled::tree(&applied.ruled);
        let all = (0..).step_by(2).zip(applied.ruled);
        let finals =
            all.filter(|(_, it)| it.ruling.kind == RulingKind::Final).map(|(index, it)| {
                let path = Some((index, tree.path(index as usize)));
                Ruled { header: it.header.body, ruling: it.ruling, path }
            });
        Ok(finals.collect())
    }

    fn chain_names(&self) -> Vec<ChainName> {
        self.chains().map(|it| it.name.clone()).collect()
    }

    fn tip(&self, chain: &ChainName) -> Option<(u64, BlockId)> {
        self.chain(chain).map(|it| (it.finalized.number, it.finalized.id))
    }

    fn pending_headers(&self) -> Vec<Header> {
        self.pending().map(|block| block.header.body.clone()).collect()
    }

    fn current(&self) -> Option<&State> {
        Some(self)
    }

    fn settle_by(&mut self, old: &ValidatorSet, whole: &Arrival) {
        State::settle_by(self, old, whole);
    }

    fn leap_to(&mut self, old: &ValidatorSet, header: &Header) -> bool {
        self.leap_to_final(old, header)
    }

    fn bar(&mut self, header: &Header) {
        self.bar_lapsed(header);
    }

    fn heritage(&self, old: &ValidatorSet, _: Machines) -> anyhow::Result<Heritage> {
        ensure!(self.moved_to().is_none(), Closed);
        ensure!(self.is_settled(), Unsettled);
        let (awaited, records) = self.bequest(old);
        let tip =
            |it: &lattice_relay::Chain| (it.name.clone(), (it.finalized.number, it.finalized.id));
        Ok(Heritage {
            records,
            tips: self.chains().map(tip).collect(),
            disabled: awaited.disabled,
            offences: self.offences().cloned().collect(),
            randomness: awaited.randomness,
            closing: self.closing().cloned(),
            locations: self.locations().values().cloned().collect(),
            pending: self.pending_headers(),
        })
    }
}
