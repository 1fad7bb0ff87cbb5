//! The state and the chains' records of version 4 (dbfcd1be), which had no seats, shortages or turns.
//!
//! Without those entries today's rules are that version's, so `lattice migrate` replays its relay blocks
//! with them, and compares each root. A rule that changes must stay as it was where [`runs`] holds.
//! `golden/release-4` has what that release wrote, and tests read it.

use super::{Filed, Phase, arrival::Progress, turn::Turns};
use crate::{
    Chain, Dispute, EndedDispute, LeaderSeeds, Milestone, Offence, Pending, State, Upload,
    ballots::Ballots,
    clock::Moment,
    commitments::Commitments,
    groups::Groups,
    lapses::Lapses,
    meter::Shortage,
    modules::{Chains, modules_of, read_chains},
    readers::Roots,
    records::Records,
    schedule::Schedule,
    seats::Row,
    shared::{Commit, Shared, write},
    ticks::Ticks,
    work::Work,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    Approvals, Backing, Beacon, BlockId, ChainName, Digest, Dropped, Level, Limits, Location,
    Nonce, PublicKey, Reservation, Seat, Serial, Signed, SignedHeader, Signers, Tip,
    ValidatorIndex, ValidatorSet, decode, encode, queue,
};
use std::collections::{BTreeMap, BTreeSet};

/// Today's record, up to its ration and its row.
type ChainShape = (
    (ChainName, PublicKey, [Vec<PublicKey>; 2], [u32; 5], [u64; 2], Limits, Reservation, u32),
    (Option<u64>, Option<Upload>, u64, [Tip; 2], Option<Digest>, Schedule, Vec<Serial>, u64),
    (BTreeSet<(u64, BlockId)>, BTreeMap<u64, Dropped>, BTreeSet<PublicKey>, Lapses, Work, [u64; 4]),
);
/// Today's meter, up to its shortage.
type MeterShape = (BTreeSet<ChainName>, [u64; 2]);

pub(super) fn runs(validator_set: &ValidatorSet) -> bool {
    validator_set.genesis().version == 4
}

/// Copies bytes of version 4, and puts in what today's layout has besides.
struct Widening<'a> {
    rest: &'a [u8],
    wide: Vec<u8>,
}

fn widened(bytes: &[u8], widen: impl FnOnce(&mut Widening) -> Option<()>) -> Option<Vec<u8>> {
    let mut copy = Widening { rest: bytes, wide: Vec::new() };
    widen(&mut copy)?;
    copy.rest.is_empty().then_some(copy.wide)
}

impl Widening<'_> {
    fn copy<T: BorshDeserialize>(&mut self) -> Option<T> {
        let before = self.rest;
        let value = T::deserialize(&mut self.rest).ok()?;
        self.wide.extend(&before[..before.len() - self.rest.len()]);
        Some(value)
    }

    fn add(&mut self, value: impl BorshSerialize) {
        write(&mut self.wide, &value);
    }

    fn chain(&mut self) -> Option<()> {
        self.copy::<ChainShape>()?;
        self.add((None::<()>, Row::default()));
        Some(())
    }

    fn chains(&mut self) -> Option<()> {
        (0..self.copy::<u32>()?).try_for_each(|_| self.copy::<Bytes>().map(drop))?;
        (0..self.copy::<u32>()?)
            .try_for_each(|_| self.copy::<ChainName>().and_then(|_| self.chain()))
    }

    /// Each took its seat as it was included, so that has its serial and its height.
    fn blocks(&mut self) -> Option<()> {
        for _ in 0..self.copy::<u32>()? {
            let (_, serial, _, _, height) =
                self.copy::<(Serial, Serial, BlockId, SignedHeader, u64)>()?;
            self.copy::<([ValidatorIndex; 2], Signers)>()?;
            self.add((serial, height, 0_u8));
            self.copy::<((u64, u8, u16, u16), u64, u32, bool, Option<Beacon>)>()?;
            self.copy::<(bool, Option<Dispute>, Signers)>()?;
            self.add(Some(()));
            self.copy::<([Signed<Backing>; 2], Option<(Level, Signers)>, Vec<Approvals>, Signers)>(
            )?;
            self.copy::<(Option<Moment>, u64, [Option<u64>; 2])>()?;
        }
        Some(())
    }

    fn state(&mut self, validator_set: &ValidatorSet) -> Option<()> {
        let (_, _, next_serial, _) = self.copy::<(Moment, u64, Serial, u64)>()?;
        self.copy::<(Groups, LeaderSeeds, Signers)>()?;
        self.chains()?;
        self.copy::<Commitments>()?;
        // The pending ones, and those on trial.
        (0..2).try_for_each(|_| self.blocks())?;
        self.copy::<(Ballots, BTreeMap<ValidatorIndex, Filed>, Phase)>()?;
        let has_arrivals = self.copy::<bool>()?;
        if has_arrivals {
            self.chains()?;
            self.copy::<Progress>()?;
        }
        self.copy::<BTreeMap<ValidatorIndex, Signed<Location>>>()?;
        self.add(Turns::new(validator_set));
        self.copy::<(Roots, Vec<EndedDispute>, Vec<Offence>, BTreeMap<ValidatorIndex, Nonce>)>()?;
        self.copy::<(Ticks, Vec<Milestone>, Records, MeterShape)>()?;
        let seated_ahead = BTreeMap::<Serial, Pending>::new();
        self.add((Shortage::default(), next_serial, seated_ahead));
        Some(())
    }
}

/// The bytes with which `value` begins, as far as they have this shape.
fn front<Shape: BorshDeserialize>(value: &impl BorshSerialize) -> Vec<u8> {
    let mut copy = Widening { rest: &encode(value), wide: Vec::new() };
    copy.copy::<Shape>().expect("today's layout begins with that of version 4");
    copy.wide
}

pub(super) fn record(chain: &Chain) -> Vec<u8> {
    front::<ChainShape>(chain)
}

pub(super) fn freeze(chains: &Chains) -> Bytes {
    let mut records = encode(&(modules_of(chains), chains.len() as u32));
    chains.iter().for_each(|(name, it)| records.extend([encode(name), record(it)].concat()));
    records.into()
}

/// The envelopes that its gateway has queued count no messages, and must stay valid in a later version.
fn spare_queue(validator_set: &ValidatorSet, chain: &mut Chain) {
    if !runs(validator_set) {
        let end = chain.finalized.number.saturating_add(queue(chain.shortest_interval_ms));
        chain.schedule.old_queue_end = chain.schedule.old_queue_end.max(end);
    }
}

pub(super) fn thaw(validator_set: &ValidatorSet, records: &[u8]) -> Option<Chains> {
    let mut chains = read_chains(&mut &widened(records, |it| it.chains())?[..]).ok()?;
    chains.edit().values_mut().for_each(|chain| spare_queue(validator_set, chain.edit()));
    Some(chains)
}

/// The chain of a `leaf`, without its modules.
pub(super) fn arrived(validator_set: &ValidatorSet, leaf: &[u8]) -> Option<Chain> {
    let mut chain = decode(&widened(leaf, |it| it.chain())?).ok()?;
    spare_queue(validator_set, &mut chain);
    Some(chain)
}

fn hash_block(it: &Pending) -> Digest {
    let Seat { draw, stratum, size, place, .. } = it.seat;
    let mut out = encode(&(it.serial, it.id, &it.header, it.height, it.backers, &it.holders));
    write(&mut out, &(draw, stratum, size, place, it.tickets, it.cpu_ms, it.is_lent, it.beacon));
    write(&mut out, &(it.approved, &it.dispute, &it.late));
    it.backings.iter().for_each(|both| write(&mut out, both));
    write(&mut out, &(&it.certificate, &it.approvals, &it.approvers, it.drawn_at));
    write(&mut out, &(it.included_ms, it.drawn_ms, it.approved_ms));
    Digest::of("state", &out)
}

fn hash_blocks(all: &BTreeMap<Serial, Shared<Pending>>) -> Digest {
    BTreeMap::from_iter(all.iter().map(|(serial, it)| (*serial, hash_block(it)))).digest()
}

impl State {
    /// The state in a snapshot of this epoch, which has version 4 or later. Compare its [root](Self::root_in).
    pub fn read_in(validator_set: &ValidatorSet, snapshot: &[u8]) -> Option<Self> {
        if runs(validator_set) {
            decode(&widened(snapshot, |it| it.state(validator_set))?).ok()
        } else {
            decode(snapshot).ok()
        }
    }

    /// Its [root](Self::root), as the validators of such an epoch have computed it.
    pub fn root_in(&self, validator_set: &ValidatorSet) -> Digest {
        if !runs(validator_set) {
            return self.root();
        }
        let mut out = encode(&(self.now, self.time_ms, self.next_serial, self.dropped));
        write(&mut out, &(&self.groups, &self.disabled, &self.leaders));
        out.extend(front::<MeterShape>(&self.meter));
        let (pending, trials) = (hash_blocks(&self.pending), hash_blocks(&self.trials));
        let parts: [&dyn Commit; 11] = [
            &self.ticks,
            &self.milestones,
            &self.records,
            &self.chains,
            &self.commitments,
            &pending,
            &self.ballots,
            &self.ended_disputes,
            &self.offences,
            &self.nonces,
            &trials,
        ];
        parts.iter().for_each(|part| part.commit(&mut out));
        self.changes.commit_without_turns(&mut out);
        self.readers.commit(&mut out);
        self.root_over(self.open_root_over(Digest::of("state", &out)))
    }
}
