//! What the log knows of one chain.

use crate::shared::{Commit, write};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BlockId, ChainName, Digest, PublicKey, Registration, Rules, Serial, Tip};
use std::{collections::BTreeSet, io, sync::Arc};

/// Tokens come this many times faster than the chain's interval, so that it can catch up after an
/// outage that was longer than its burst.
const REFILL_SPEED: u32 = 2;

/// Rules with their hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Registered {
    #[borsh(skip)]
    pub hash: Digest,
    pub rules: Rules,
}

impl Registered {
    pub fn new(rules: Rules) -> Self {
        Self { hash: rules.hash(), rules }
    }
}

impl BorshDeserialize for Registered {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Rules::deserialize_reader(reader).map(Self::new)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    pub interval_ms: u32,
    pub burst: u32,
    /// What the owner's next order must carry.
    pub sequence: u64,
    pub included: Tip,
    pub finalized: Tip,
    /// The rules of the block after `finalized`. An orphaning can bring the chain back to it.
    pub(crate) rules: Arc<Registered>,
    /// Later rules, each with its first block's number, in order.
    pub(crate) upgrades: Vec<(u64, Arc<Registered>)>,
    /// Its pending blocks, lowest first.
    pub(crate) serials: Vec<Serial>,
    /// The token bucket is full at this log time.
    pub(crate) full_ms: u64,
    /// Blocks found invalid, until their number is final and they are stale anyway.
    pub(crate) invalid: BTreeSet<(u64, BlockId)>,
    pub(crate) suspects: BTreeSet<PublicKey>,
}

impl Chain {
    pub(crate) fn new(registration: &Registration) -> Self {
        Self {
            name: registration.name.clone(),
            owner: registration.owner,
            producers: registration.producers.clone(),
            interval_ms: registration.interval_ms,
            burst: registration.burst,
            sequence: 0,
            included: registration.origin(),
            finalized: registration.origin(),
            rules: Arc::new(Registered::new(registration.rules.clone())),
            upgrades: Vec::new(),
            serials: Vec::new(),
            full_ms: 0,
            invalid: BTreeSet::new(),
            suspects: BTreeSet::new(),
        }
    }

    /// The rules of block `number`. Those of final blocks are not kept: compare the hash.
    pub fn rules_at(&self, number: u64) -> &Arc<Registered> {
        let upgrade = self.upgrades.iter().rfind(|(from, _)| *from <= number);
        upgrade.map_or(&self.rules, |(_, rules)| rules)
    }

    /// Every set of rules that is kept, with the first number that is not final and must name it.
    pub fn schedule(&self) -> impl Iterator<Item = (u64, &Arc<Registered>)> {
        let later = self.upgrades.iter().map(|(from, rules)| (*from, rules));
        [(self.finalized.number + 1, &self.rules)].into_iter().chain(later)
    }

    /// Whether this producer was caught with an invalid block.
    pub fn is_suspect(&self, producer: &PublicKey) -> bool {
        self.suspects.contains(producer)
    }

    /// The log time from which the token bucket allows another block or order.
    pub fn next_token_ms(&self) -> u64 {
        self.full_ms.saturating_sub(u64::from(self.burst.saturating_sub(1)) * self.token_ms())
    }

    pub(crate) fn spend_token(&mut self, time_ms: u64) {
        self.full_ms = self.full_ms.max(time_ms).saturating_add(self.token_ms());
    }

    fn token_ms(&self) -> u64 {
        self.interval_ms.div_ceil(REFILL_SPEED).into()
    }

    /// Drops what only a block at or below `finalized` could need.
    pub(crate) fn forget_the_past(&mut self) {
        let next = self.finalized.number + 1;
        self.rules = self.rules_at(next).clone();
        self.upgrades.retain(|(from, _)| *from > next);
        self.invalid.retain(|(number, _)| *number >= next);
    }
}

impl Commit for Chain {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self {
            name,
            owner,
            producers,
            interval_ms,
            burst,
            sequence,
            included,
            finalized,
            rules,
            upgrades,
            serials,
            full_ms,
            invalid,
            suspects,
        } = self;
        let upgrades: Vec<_> = upgrades.iter().map(|(from, rules)| (from, rules.hash)).collect();
        write(out, &(name, owner, producers, interval_ms, burst, sequence, included, finalized));
        write(out, &(rules.hash, upgrades, serials, full_ms, invalid, suspects));
    }
}
