//! A chain's tips and terms, as clients see them.

use crate::{
    Allowance, ChainName, Digest, Header, Limits, PublicKey, Terms, Tip, ValidatorIndex, frozen,
    queue,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A set of terms, and the blocks that may name them.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct RulesInfo {
    pub from_number: u64,
    /// Null if they have no end yet.
    pub last_number: Option<u64>,
    /// What a header names. It covers the module, the limits and the time.
    pub hash: Digest,
    /// The hash of the module alone.
    pub module: Digest,
    pub limits: Limits,
    /// The most time that a block may declare.
    pub cpu_ms: u32,
}

impl RulesInfo {
    /// The highest number stands for no end.
    pub fn new(terms: Terms, from_number: u64, last_number: u64) -> Self {
        let Terms { module, limits, cpu_ms } = terms;
        let last_number = (last_number < u64::MAX).then_some(last_number);
        Self { from_number, last_number, hash: terms.hash(), module, limits, cpu_ms }
    }

    pub fn terms(&self) -> Terms {
        Terms { module: self.module, limits: self.limits, cpu_ms: self.cpu_ms }
    }

    pub fn covers(&self, number: u64) -> bool {
        self.from_number <= number && self.last_number.is_none_or(|last| number <= last)
    }
}

/// A chain as the relay chain has it.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(remote = "Self")]
pub struct ChainInfo {
    pub name: ChainName,
    /// Its newest final block. Number 0 is the parent of its first.
    #[serde(rename = "final")]
    pub finalized: Tip,
    /// Its newest included block.
    pub included: Tip,
    /// This period's backing group.
    pub backers: Vec<ValidatorIndex>,
    /// The rest of the last period's group, who may still back.
    pub spare_backers: Vec<ValidatorIndex>,
    /// The hash of the newest rules that the next block to be included may name.
    pub rules: Digest,
    /// The limits of those rules.
    pub limits: Limits,
    /// The terms in force, and then those that orders have brought. Where several cover a number, its
    /// producer chooses, but never goes back to earlier ones. Just after an upgrade from an earlier
    /// release, the replaced terms that its queue may name come first.
    pub schedule: Vec<RulesInfo>,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    pub interval_ms: u32,
    pub burst: u32,
    /// What it has been lent and may bring at once, as the time in which it reserves as much.
    #[serde(default)]
    pub granted_ms: u64,
    /// Null unless the network is in a shortage. Then no later block is taken until the chain's next turn.
    // Without it, the bytes and the digest are those of version 4. See `Self::digest`.
    #[borsh(skip)]
    #[serde(default)]
    pub granted_through: Option<u64>,
    /// What the owner's next chain update must carry.
    pub sequence: u64,
    /// What the registrar's next chain update must carry.
    pub registrar_sequence: u64,
    /// What the registrar allows it.
    pub allowance: Allowance,
    pub suspended: bool,
    /// How much of its module quota is used.
    pub module_bytes: u64,
    pub upload: Option<UploadInfo>,
    /// What a validator of version 2 or 3 has said, if the other members only restate that.
    #[borsh(skip)]
    #[serde(skip)]
    pub old: Option<Box<frozen::ChainInfo>>,
}

impl Serialize for ChainInfo {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

impl<'de> Deserialize<'de> for ChainInfo {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "that is not a chain's tips and terms")]
        enum OfAnyVersion {
            Current(#[serde(with = "ChainInfo")] ChainInfo),
            Old(frozen::ChainInfo),
        }
        Ok(match OfAnyVersion::deserialize(from)? {
            OfAnyVersion::Current(info) => info,
            OfAnyVersion::Old(info) => info.into(),
        })
    }
}

/// A module that is being uploaded.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct UploadInfo {
    pub module: Digest,
    pub module_bytes: u32,
    pub received: u32,
}

impl ChainInfo {
    /// The state root covers this, with no backers named, so a new field changes that format.
    pub fn digest(&self) -> Digest {
        // Each layout has its own kind, so no bytes can be read in two ways.
        match (&self.old, self.granted_through) {
            (Some(old), _) => old.digest(),
            (None, None) => Digest::of("chain view", self),
            (None, Some(through)) => Digest::of("chain view in a shortage", &(self, through)),
        }
    }

    /// Whether this block must wait for its turn in a shortage.
    pub fn awaits_turn(&self, number: u64) -> bool {
        self.granted_through.is_some_and(|through| number > through)
    }

    /// How many chain updates its owner and the registrar have given it.
    pub fn chain_updates(&self) -> u64 {
        self.sequence.saturating_add(self.registrar_sequence)
    }

    /// The terms that block `number` may name, newest first. It must come after the final one.
    pub fn choices(&self, number: u64) -> impl Iterator<Item = RulesInfo> {
        self.choices_among(&self.schedule, number)
    }

    fn choices_among(&self, open: &[RulesInfo], number: u64) -> impl Iterator<Item = RulesInfo> {
        let newest = self.rules_at(number);
        let old = open.iter().rev().filter(move |it| it.covers(number) && it.hash != newest.hash);
        [newest].into_iter().chain(old.copied())
    }

    /// Those that a producer may sign for, on a parent that names `rules`, if that is not included yet.
    /// There are none beyond one queue, where an order that these terms do not show could end them.
    pub fn choices_after(&self, parent: u64, rules: Option<Digest>) -> Vec<RulesInfo> {
        let mut open = &self.schedule[..];
        if let Some(hash) = rules.filter(|_| parent > self.included.number) {
            if self.choices(parent).all(|it| it.hash != hash) {
                return Vec::new();
            }
            // The parent ends the terms that it passes over, and all before them.
            let own = open.iter().position(|it| it.hash == hash && it.covers(parent));
            let passed = open[..own.unwrap_or(0)].iter().rposition(|it| it.covers(parent));
            open = &open[passed.map_or(0, |at| at + 1)..];
        }
        let mut choices = Vec::from_iter(self.choices_among(open, parent.saturating_add(1)));
        choices.retain(|_| parent < self.finalized.number.saturating_add(queue(self.interval_ms)));
        choices
    }

    /// The terms of this block. If it names another hash, it cannot be included.
    pub fn rules_of(&self, header: &Header) -> RulesInfo {
        let named = self.choices(header.number).find(|it| it.hash == header.rules);
        named.unwrap_or_else(|| self.rules_at(header.number))
    }

    /// The newest terms that block `number` may name. It must come after the final one.
    pub fn rules_at(&self, number: u64) -> RulesInfo {
        let begun = self.schedule.iter().rfind(|rules| rules.from_number <= number);
        begun.or(self.schedule.first()).copied().unwrap_or_else(|| {
            // No relay chain proves an empty schedule.
            let (limits, cpu_ms) = (self.limits, self.allowance.reservation.cpu_ms);
            let terms = Terms { module: Digest::ZERO, limits, cpu_ms };
            RulesInfo { hash: self.rules, ..RulesInfo::new(terms, 0, u64::MAX) }
        })
    }

    /// Whether only an order that names a block can take this one's terms away, if it is the included tip
    /// or descends from it. Any order can overwrite terms under which no block is included yet.
    pub fn is_firm(&self, header: &Header) -> bool {
        let named = self.rules_of(header);
        let is_in_force = self.schedule.first().is_none_or(|first| *first == named);
        named.hash == header.rules && (is_in_force || named.from_number <= self.included.number)
    }

    /// What a block must name now, if it was signed for `hash` under version 3 or earlier.
    pub fn renamed(&self, hash: Digest) -> Digest {
        let same = self.schedule.iter().find(|it| it.terms().old_hash() == hash);
        same.map_or(hash, |it| it.hash)
    }

    /// What its rate and its credit go by. A cut that waits for a named block does not count yet.
    pub fn reserved(&self) -> Allowance {
        let due = self.due(self.included.number.saturating_add(1));
        self.allowance.covering(due.map(|it| it.terms()))
    }

    /// The newest terms of each block from this one on.
    pub fn due(&self, number: u64) -> impl Iterator<Item = RulesInfo> {
        let later = self.schedule.iter().rev().take_while(move |it| it.from_number > number);
        later.copied().chain([self.rules_at(number)])
    }
}
