//! A chain as versions 2 and 3 commit to it.

use super::shapes::{hash, list};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    Allowance, BlockId, Digest, Header, encode,
    frozen::{self, Lapses, Rules, Tip, Upload},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, DerefMut},
};

/// The stamps of outgoing rules count in the root from here on.
pub const FIRM_STAMP: u64 = 1 << 62;

/// By their hashes.
pub type Modules = BTreeMap<Digest, Bytes>;

/// The record that those versions hand over, with what they did to it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Chain(pub frozen::Chain);

impl Deref for Chain {
    type Target = frozen::Chain;

    fn deref(&self) -> &frozen::Chain {
        &self.0
    }
}

impl DerefMut for Chain {
    fn deref_mut(&mut self) -> &mut frozen::Chain {
        &mut self.0
    }
}

pub fn tip_of(header: &Header) -> Tip {
    Tip { number: header.number, id: header.id(), head: header.head }
}

pub fn tip_before(header: &Header) -> Tip {
    Tip { number: header.number - 1, id: header.parent, head: header.parent_head }
}

pub fn by_hash(modules: impl IntoIterator<Item = Bytes>) -> Modules {
    modules.into_iter().map(|module| (Digest::of("module", &module), module)).collect()
}

pub fn hash_upload(Upload { module, module_bytes, parts }: &Upload) -> Digest {
    hash(&(module, module_bytes, list(parts, hash)))
}

impl Chain {
    /// Its rules in order, each with the first block that is not final and must name them.
    pub fn schedule(&self) -> impl Iterator<Item = (u64, Rules)> {
        let later = self.upgrades.iter().map(|(start, rules)| (start.number, *rules));
        [(self.finalized.number.saturating_add(1), self.rules)].into_iter().chain(later)
    }

    pub fn rules_at(&self, number: u64) -> Rules {
        self.upgrades.iter().rfind(|it| it.0.number <= number).map_or(self.rules, |it| it.1)
    }

    /// All that a block may still name.
    pub fn all_rules(&self) -> impl Iterator<Item = Rules> {
        self.schedule().map(|it| it.1).chain(self.outgoing.iter().map(|it| it.rules))
    }

    pub fn allowance(&self) -> Allowance {
        let frozen::Chain { limits, reservation, interval_ms, burst, module_quota, .. } = self.0;
        Allowance { limits, reservation, interval_ms, burst, module_quota }
    }

    pub fn kept_bytes(&self, modules: &Modules) -> u64 {
        let kept = BTreeSet::from_iter(self.schedule().map(|(_, it)| it.module));
        kept.iter().filter_map(|it| modules.get(it)).map(|it| it.len() as u64).sum()
    }

    /// Its leaf in the state of version 2 or 3.
    pub fn leaf(&self, modules: &Modules) -> Digest {
        Digest::of("chain leaf", &(self.hash_of_info(modules), self.hash_of_fields()))
    }

    /// Of what a proof shows, with two empty lists of backers.
    fn hash_of_info(&self, modules: &Modules) -> Digest {
        let next = self.rules_at(self.included.number.saturating_add(1));
        let shown = |(from, rules): (u64, Rules)| (from, rules.hash(), rules.limits);
        let outgoing =
            self.outgoing.iter().map(|it| (shown((it.first_number, it.rules)), it.last_number));
        let kept = self.kept_bytes(modules);
        let upload = self.upload.as_ref().map(|Upload { module, module_bytes, parts }| {
            (module, *module_bytes, parts.iter().map(Bytes::len).sum::<usize>() as u32)
        });
        let info = (
            (&self.name, self.finalized, self.included, [0_u32; 2], next.hash(), next.limits),
            (Vec::from_iter(self.schedule().map(shown)), Vec::from_iter(outgoing)),
            (self.owner, &self.producers, self.interval_ms, self.burst),
            (self.sequence, self.registrar_sequence, self.allowance()),
            (self.suspended_after.is_some(), kept + upload.map_or(0, |it| it.1.into())),
            upload,
        );
        Digest::of("chain info", &info)
    }

    fn hash_of_fields(&self) -> Digest {
        let Lapses { on_trial, turn_ms, barred, waits_until_ms } = &self.lapses;
        let upgrades = Vec::from_iter(self.upgrades.iter().map(|(at, it)| (at, it.hash())));
        let on_trial = Vec::from_iter(on_trial.iter().map(|(serial, it)| (serial, it.hash())));
        let outgoing =
            self.outgoing.iter().map(|it| (it.rules.hash(), it.first_number, it.last_number));
        let mut bytes = encode(&(
            (&self.name, self.owner, &self.producers, self.interval_ms, self.burst),
            (self.sequence, self.included, self.finalized, self.rules.hash(), upgrades),
            (&self.serials, self.full_ms, &self.invalid, &self.suspects, &self.former_producers),
            (self.largest_bundle_bytes, self.shortest_interval_ms, self.largest_burst),
            (self.registrar_sequence, self.limits, self.module_quota),
            (self.suspended_after, self.paid_ms, on_trial, turn_ms, barred, waits_until_ms),
            list(&self.drops, |(number, blocks)| (number, hash_dropped(blocks))),
            (self.reservation, self.mailbox, Vec::from_iter(outgoing)),
            self.upload.as_ref().map(hash_upload),
        ));
        let stamps = self.outgoing.iter().map(|it| it.stamp).filter(|it| *it >= FIRM_STAMP);
        bytes.extend(stamps.flat_map(u64::to_le_bytes));
        Digest::of("state", &bytes)
    }
}

pub fn hash_dropped(blocks: &[(BlockId, u64)]) -> Digest {
    if blocks.is_empty() { Digest::ZERO } else { Digest::of("dropped", blocks) }
}
