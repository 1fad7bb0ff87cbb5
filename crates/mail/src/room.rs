//! What a sender's untaken messages take of its keepers' room, as its producer must reckon it.
//!
//! The [`Ledger`](crate::Ledger) lacks what was sent under an earlier release, and this counts that too.
//! It takes no keeper's word: a message counts as the largest until its size is known, and as untaken
//! until its receiver's final mailbox counts it.

use crate::{Letter, Log, Opened, backlog::weight};
use lattice_protocol::{ChainName, Digest};
use lattice_rules_sdk::mail::MAX_PAYLOAD_BYTES;
use std::collections::{BTreeMap, VecDeque};

/// What keepers have for each sender.
pub const ROOM_BYTES: usize = 32 << 20;
/// More blocks than can wait behind a final one.
const REMEMBERED: usize = 256;

/// A pair's log after some block. Siblings can have one count, so the hash tells them apart.
#[derive(Clone, Copy, PartialEq, Eq)]
struct End {
    count: u64,
    hash: Digest,
}

impl End {
    fn of(log: &Log) -> Self {
        Self { count: log.count(), hash: Digest::of("log", log) }
    }
}

/// One block's messages to one receiver.
#[derive(Clone, Copy)]
struct Step {
    from: End,
    to: End,
    bytes: u64,
    /// At most so much is untaken after it.
    most: u64,
}

#[derive(Default)]
struct Pair {
    taken: u64,
    /// Of the final messages from number `taken` on, as far as they were read.
    weights: VecDeque<u32>,
    /// Their sum.
    weighed: u64,
    steps: VecDeque<Step>,
}

impl Pair {
    fn unweighed(&self) -> u64 {
        self.taken + self.weights.len() as u64
    }

    fn most_of_any(&self, count: u64) -> u64 {
        let unknown = count.saturating_sub(self.unweighed());
        unknown.saturating_mul(weight(MAX_PAYLOAD_BYTES) as u64).saturating_add(self.weighed)
    }

    fn most(&self, end: End) -> u64 {
        let known = self.steps.iter().rfind(|step| step.to == end);
        known.map_or(u64::MAX, |step| step.most).min(self.most_of_any(end.count))
    }

    /// Parents come before their children.
    fn tighten(&mut self) {
        for index in 0..self.steps.len() {
            let Step { from, bytes, most, .. } = self.steps[index];
            self.steps[index].most = most.min(self.most(from).saturating_add(bytes));
        }
    }

    fn push(&mut self, weight: usize) {
        self.weights.push_back(weight as u32);
        self.weighed += weight as u64;
    }
}

/// A receiver for which a block may send too much.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "validators have no room for more messages to {to}: with this block, up to {own} bytes would wait \
     for it and {others} for other chains, and one receiver gets half of what the others leave of \
     {ROOM_BYTES}. Wait until some are taken, or leave these out"
)]
pub struct Full {
    pub to: ChainName,
    own: u64,
    others: u64,
}

impl Full {
    /// To free so many bytes, of any receivers, makes room.
    pub(crate) fn excess(&self) -> u64 {
        self.others.saturating_add(self.own.saturating_mul(2)) - ROOM_BYTES as u64
    }

    /// Each receiver leaves as much free as it takes, so a dead one crowds out no other.
    pub(crate) fn vet<'a>(
        loads: &BTreeMap<ChainName, u64>,
        receivers: impl Iterator<Item = &'a ChainName>,
    ) -> Result<(), Self> {
        let all = loads.values().fold(0_u64, |sum, load| sum.saturating_add(*load));
        let own = receivers.filter_map(|to| Some((*loads.get(to)?, to))).max();
        match own.filter(|(own, _)| all.saturating_add(*own) > ROOM_BYTES as u64) {
            Some((own, to)) => Err(Self { to: to.clone(), own, others: all - own }),
            None => Ok(()),
        }
    }
}

/// Of one sender.
#[derive(Default)]
pub struct Room(BTreeMap<ChainName, Pair>);

impl Room {
    /// The most that waits for each receiver after this block.
    pub fn loads(&mut self, block: &Opened) -> BTreeMap<ChainName, u64> {
        let (mut loads, none) = (BTreeMap::new(), Log::default());
        for (name, row) in block.mailbox.rows.iter().filter(|(_, row)| row.sent.count() > 0) {
            let (pair, to) = (self.0.entry(name.clone()).or_default(), End::of(&row.sent));
            let bytes = block.envelope.sent(name).iter().map(|it| weight(it.len()) as u64).sum();
            if bytes > 0 && pair.steps.iter().all(|step| step.to != to) {
                let before = block.envelope.mailbox.rows.get(name);
                let from = End::of(before.map_or(&none, |row| &row.sent));
                let most = pair.most(from).saturating_add(bytes);
                pair.steps.push_back(Step { from, to, bytes, most });
                pair.steps.drain(..pair.steps.len().saturating_sub(REMEMBERED));
            }
            loads.insert(name.clone(), pair.most(to));
        }
        loads
    }

    pub fn vet(&mut self, block: &Opened) -> Result<(), Full> {
        if block.envelope.receivers().next().is_none() {
            return Ok(());
        }
        Full::vet(&self.loads(block), block.envelope.receivers())
    }

    /// The count must be that of a final block of `to`.
    pub fn note_taken(&mut self, to: &ChainName, count: u64) {
        let pair = self.0.entry(to.clone()).or_default();
        let spent = count.saturating_sub(pair.taken).min(pair.weights.len() as u64);
        pair.weighed -= pair.weights.drain(..spent as usize).map(u64::from).sum::<u64>();
        pair.taken = pair.taken.max(count);
        pair.tighten();
    }

    /// The first message to `to` that is untaken and of unknown size.
    pub fn unweighed(&self, to: &ChainName) -> u64 {
        self.0.get(to).map_or(0, Pair::unweighed)
    }

    /// The letter must be true. One that begins after the first unweighed message tells nothing.
    pub fn weigh(&mut self, to: &ChainName, letter: &Letter) {
        let pair = self.0.entry(to.clone()).or_default();
        for (number, payload) in letter.numbers().zip(&letter.messages) {
            if number == pair.unweighed() {
                pair.push(weight(payload.len()));
            }
        }
        pair.tighten();
    }

    /// No validator has the unweighed messages before this number, so they take no room.
    pub fn note_lost(&mut self, to: &ChainName, end: u64) {
        let pair = self.0.entry(to.clone()).or_default();
        (pair.unweighed()..end).for_each(|_| pair.push(0));
        pair.tighten();
    }
}
