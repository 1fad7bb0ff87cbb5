//! The state of versions 2 and 3 in a snapshot, and its root.

use super::{
    chain::{Chain, FIRM_STAMP, Modules, by_hash, hash_dropped},
    entries::{Approvals, Endorsement, Location, Offence, Proposal},
    machine::{Block, Machine},
    shapes::{
        Backing, Beacon, Dispute, EndedDispute, Groups, KeySigned, Leaders, Nonce, Signed, Votes,
        hash, hash_ballots, hash_parts, hash_values, hash_whole, list, take,
    },
};
use crate::replay::{Closed, FORGED, Unsettled};
use anyhow::{bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{BlockId, ChainName, Closing, Digest, Header, Signers, merkle::Tree};
use std::collections::BTreeMap;

/// The most places that a chain has above its final tip.
const PLACES: u64 = 256;

type Chains = (Vec<Bytes>, Vec<(ChainName, Chain)>);
type Edition = Vec<(u16, (u64, u64, [u8; 32]))>;
type Adoption = (Proposal, Digest, u16, u64, Bytes);
type Milestone = ([u64; 3], Vec<(ChainName, u64)>);
type Page = ([u64; 2], Option<(u64, Digest, u64)>, Vec<(BlockId, u64, bool)>);
type Held = (Vec<(BlockId, u64)>, Vec<(ChainName, u64)>);
type Blocks = ([u64; 2], Vec<(u64, Edition)>, [Vec<(u64, Pending)>; 2], Vec<(u16, Vec<Votes>)>);
/// All that comes before the changes.
type Front = ([u64; 5], (Groups, Leaders, Signers), Chains, Blocks);
type Changes = (Vec<(u16, (Endorsement, u64))>, Phase, Option<(Chains, Progress)>);

#[derive(BorshDeserialize)]
#[allow(dead_code, reason = "a closed epoch's part is skipped by its shape")]
enum Phase {
    Open(u64),
    Adopted(Adoption),
    Closed((Proposal, Digest, Vec<String>), Vec<(ChainName, Bytes)>, Option<(u8, u64)>),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Pending {
    serial_and_id: (u64, BlockId),
    header: KeySigned<Header>,
    height: u64,
    backers: [u16; 2],
    holders: Signers,
    draw: ((u64, u8, u16, u16), u64, u32, Option<Beacon>),
    approved: bool,
    dispute: Option<Dispute>,
    late: Signers,
    backings: [Backing; 2],
    /// Its level and its signers.
    certificate: Option<(u8, Signers)>,
    approvals: Vec<Approvals>,
    approvers: Signers,
    drawn_at: Option<[u64; 2]>,
    /// When it was included, drawn and approved.
    times: (u64, Option<u64>, Option<u64>),
}

/// How far the chains of the epoch before have arrived.
#[derive(BorshSerialize, BorshDeserialize)]
struct Progress {
    readiness: (Vec<Digest>, bool, [Option<Beacon>; 2]),
    closing: Option<Closing>,
    tips: Vec<(ChainName, lattice_protocol::frozen::Tip)>,
    settled: Option<(u8, u64)>,
}

impl Pending {
    fn timeline(&self) -> impl BorshSerialize {
        let count = |signers: &Signers| signers.len() as u16;
        let dispute = self.dispute.as_ref();
        let votes = dispute.map_or([0; 2], |it| [count(&it.valid), count(&it.invalid)]);
        let level = self.certificate.as_ref().map_or(0, |it| it.0);
        let ends = [dispute.map(|it| it.opened_ms), None];
        let saved = (self.backers, count(&self.holders), self.height);
        (saved, self.times, ends, level, count(&self.approvers), votes)
    }
}

/// The leaf of the places above a chain's final tip.
fn places(chain: &Chain, pending: &BTreeMap<u64, &Pending>) -> Digest {
    let tip = chain.finalized.number;
    let count = chain.drops.last().map_or(0, |last| last.0.saturating_sub(tip));
    let count = count.max(chain.serials.len() as u64).min(PLACES);
    let leaf = |index: u64| {
        let block = chain.serials.get(index as usize).and_then(|serial| pending.get(serial));
        let dropped = chain.drops.iter().find(|it| it.0 == tip.saturating_add(1 + index));
        let dropped = dropped.map_or(Digest::ZERO, |it| hash_dropped(&it.1));
        let (id, timeline) = (block.map(|it| it.serial_and_id.1), block.map(|it| it.timeline()));
        Digest::of("place", &(id, timeline, dropped))
    };
    let root = Tree::new((0..count).map(leaf).collect()).root();
    if count == 0 { Digest::ZERO } else { Digest::of("places", &(count, root)) }
}

fn hash_chains(chains: &[(ChainName, Chain)], modules: &Modules) -> Digest {
    hash(&list(chains, |(name, chain)| (name, chain.leaf(modules))))
}

pub fn closing_in_state(mut state: &[u8]) -> Option<Closing> {
    let (_, (.., arrivals)): (Front, Changes) = take(&mut state).ok()?;
    arrivals?.1.closing
}

/// Gives what the root has of them.
fn read_changes(rest: &mut &[u8], machine: &mut Machine) -> anyhow::Result<Vec<u8>> {
    let (endorsements, phase, arrivals): Changes = take(rest)?;
    let phase = match phase {
        Phase::Open(from_ms) => lattice_protocol::encode(&(0_u8, from_ms)),
        Phase::Adopted(adoption) => lattice_protocol::encode(&(1_u8, hash(&adoption))),
        Phase::Closed(..) => bail!(Closed),
    };
    ensure!(arrivals.iter().all(|it| it.1.settled.is_some() && it.0.1.is_empty()), Unsettled);
    let locations: Vec<(u16, Signed<Location>)> = take(rest)?;
    let none_away = hash_chains(&[], &Modules::new());
    let arrived = arrivals.as_ref().map(|(_, progress)| hash(&(none_away, hash(progress))));
    let lists = [hash_whole(&endorsements).0, hash_whole(&locations).0];
    machine.closing = arrivals.and_then(|(_, progress)| progress.closing);
    machine.locations = locations.into_iter().collect();
    Ok([lists.as_flattened(), &phase, &lattice_protocol::encode(&arrived)].concat())
}

/// Anybody may have written it, so nothing is built from it before it has given the `certified` root.
pub fn read(rest: &mut &[u8], certified: Digest, mut machine: Machine) -> anyhow::Result<Machine> {
    let (counts, (groups, leaders, disabled), (modules, mut chains), blocks): Front = take(rest)?;
    let [height, steady_ms, time_ms, next_serial, dropped] = counts;
    let (tickets, editions, [pending, trials], ballots) = blocks;
    let changes = read_changes(rest, &mut machine)?;
    let readers: Vec<(u16, Digest)> = take(rest)?;
    let (disputes, offences): (Vec<EndedDispute>, Vec<Offence>) = take(rest)?;
    let (nonces, tick, steps): (Vec<(u16, Nonce)>, u64, Vec<[u64; 3]>) = take(rest)?;
    let (milestones, page, held): (Vec<Milestone>, Page, Held) = take(rest)?;

    let modules = by_hash(modules);
    let readers = Tree::new(readers.iter().map(|it| Digest::of("readers", it)).collect()).root();
    let mut whole = lattice_protocol::encode(&(
        (counts, groups, &disabled, leaders, tick, hash(&steps)),
        (hash_parts(&milestones), hash(&page), hash(&held), hash_chains(&chains, &modules)),
        (tickets, list(&editions, |(number, all)| (number, hash_whole(all)))),
        (hash_values(&pending), hash_ballots(&ballots), hash_parts(&disputes)),
        (hash_parts(&offences), hash_whole(&nonces), hash_values(&trials)),
    ));
    whole.extend(changes.into_iter().chain(readers.0));
    let by_serial = pending.iter().map(|(serial, block)| (*serial, block)).collect();
    let leaves = chains.iter().flat_map(|(_, it)| [it.leaf(&modules), places(it, &by_serial)]);
    let parts = (Tree::new(leaves.collect()).root(), readers, Digest::of("state", &whole));
    ensure!(rest.is_empty() && Digest::of("state root", &parts) == certified, FORGED);

    for (serial, it) in pending {
        let mut block = Block::new(it.header.0, it.header.1, it.backings);
        it.approvals.into_iter().for_each(|sum| block.note_approvals(sum));
        let (approved, dispute, late) = (it.approved, it.dispute, it.late);
        let draw = (it.height, it.drawn_at.map(|[_, steady_ms]| steady_ms));
        machine.pending.insert(serial, Block { approved, dispute, late, draw, ..block });
    }
    machine.note_ballots(ballots);
    // The root of version 2 leaves its stamps out, so they could be anybody's invention.
    let outgoing = chains.iter_mut().flat_map(|(_, chain)| &mut chain.outgoing);
    outgoing.for_each(|it| it.stamp = it.stamp.max(FIRM_STAMP));
    let (chains, randomness) = (chains.into_iter().collect(), groups.3.1);
    let machine =
        Machine { height, steady_ms, time_ms, next_serial, dropped, randomness, ..machine };
    Ok(Machine { disabled, modules, chains, offences, ..machine })
}
