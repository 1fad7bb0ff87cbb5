//! What orders and final blocks did to a chain's terms in versions 1 to 3.
//!
//! A certified relay block holds only orders that were vetted, so nothing is vetted here. The old
//! programs also moved the start of new rules block by block. Here it stays, and the rules that
//! the order replaced stay outgoing, which lets the same blocks name the same rules.

use super::chain::{Chain, FIRM_STAMP, Modules, tip_of};
use borsh::BorshDeserialize;
use bytes::Bytes;
use lattice_protocol::{
    Allowance, BlockId, ChainName, Digest, Head, Header, Limits, PublicKey, Reservation,
    frozen::{self, Outgoing, Rules, Start, Tip, Upload},
};

/// As an upgrade's first block: the next one that the producer signs.
const FROM_NEXT: u64 = 0;

/// `R` is a reservation, which version 1 lacks.
#[derive(BorshDeserialize)]
pub struct Registration<R> {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    pub module: Bytes,
    pub grant: Grant<R>,
    pub first_head: Head,
}

/// The limits, the reservation, and then the interval, the burst and the quota of modules.
pub type Grant<R> = (Limits, R, [u32; 3]);
/// The chain, and the order's sequence.
type To = (ChainName, u64);

#[derive(BorshDeserialize)]
pub enum Order<R> {
    Register(Registration<R>),
    SetProducers(To, Vec<PublicKey>),
    Upgrade(To, Bytes, Limits, u64),
    /// The module's hash and length, the part's offset, and the part.
    Upload(To, Digest, u32, u32, Bytes),
    UpgradeToStored(To, Rules, u64),
    SetAllowance(To, Grant<R>, Option<u64>),
    LowerAllowance(To, Grant<R>, Option<u64>),
    SetSuspended(To, bool),
    RegisterUntil(Registration<R>, #[allow(dead_code)] u64),
}

/// A chain of version 1 gets its reservation when it is handed over.
pub trait Reserved {
    fn stated(self) -> Reservation;
}

impl Reserved for () {
    fn stated(self) -> Reservation {
        Reservation::full(0)
    }
}

impl Reserved for Reservation {
    fn stated(self) -> Reservation {
        self
    }
}

fn allowance((limits, reserved, rest): Grant<impl Reserved>) -> Allowance {
    let [interval_ms, burst, module_quota] = rest;
    Allowance { limits, reservation: reserved.stated(), interval_ms, burst, module_quota }
}

fn keep(modules: &mut Modules, module: Bytes) -> Digest {
    let hash = Digest::of("module", &module);
    modules.insert(hash, module);
    hash
}

impl<R: Reserved> Registration<R> {
    pub fn chain(self, modules: &mut Modules) -> Chain {
        let Allowance { limits, reservation, interval_ms, burst, module_quota } =
            allowance(self.grant);
        let tip = Tip { number: 0, id: BlockId::ZERO, head: self.first_head };
        Chain(frozen::Chain {
            name: self.name,
            owner: self.owner,
            producers: self.producers,
            former_producers: Vec::new(),
            largest_bundle_bytes: limits.bundle_bytes,
            shortest_interval_ms: interval_ms,
            largest_burst: burst,
            interval_ms,
            burst,
            sequence: 0,
            registrar_sequence: 0,
            limits,
            reservation,
            module_quota,
            suspended_after: None,
            upload: None,
            paid_ms: 0,
            included: tip,
            finalized: tip,
            mailbox: None,
            rules: Rules { module: keep(modules, self.module), limits },
            upgrades: Vec::new(),
            outgoing: Vec::new(),
            serials: Vec::new(),
            full_ms: 0,
            invalid: Vec::new(),
            drops: Vec::new(),
            suspects: Vec::new(),
            lapses: Default::default(),
        })
    }
}

impl<R> Order<R> {
    pub fn chain(&self) -> &ChainName {
        match self {
            Self::Register(new) | Self::RegisterUntil(new, _) => &new.name,
            Self::SetProducers(to, ..) | Self::Upgrade(to, ..) | Self::Upload(to, ..) => &to.0,
            Self::UpgradeToStored(to, ..) | Self::SetAllowance(to, ..) => &to.0,
            Self::LowerAllowance(to, ..) | Self::SetSuspended(to, _) => &to.0,
        }
    }
}

impl Chain {
    pub fn obey(&mut self, version: u8, modules: &mut Modules, order: Order<impl Reserved>) {
        let is_registrars = matches!(order, Order::SetAllowance(..) | Order::SetSuspended(..));
        *if is_registrars { &mut self.registrar_sequence } else { &mut self.sequence } += 1;
        match order {
            Order::Register(_) | Order::RegisterUntil(..) => {}
            Order::SetProducers(_, producers) => {
                self.suspects.retain(|it| producers.contains(it));
                self.producers = producers;
            }
            Order::Upload(_, module, module_bytes, offset, part) => {
                let begun = self.upload.take().filter(|_| offset > 0);
                self.upload
                    .insert(begun.unwrap_or(Upload { module, module_bytes, parts: Vec::new() }))
                    .parts
                    .push(part);
            }
            Order::Upgrade(_, module, limits, from) => {
                let rules = Rules { module: keep(modules, module), limits };
                self.upgrade(modules, rules, from);
            }
            Order::UpgradeToStored(_, rules, from) => {
                let is_kept = self.schedule().any(|(_, it)| it.module == rules.module);
                let uploaded = self.upload.as_ref().map(|it| it.parts.concat().into());
                if is_kept || uploaded.map(|it| keep(modules, it)) == Some(rules.module) {
                    self.upgrade(modules, rules, from);
                }
            }
            Order::SetAllowance(_, grant, from) | Order::LowerAllowance(_, grant, from) => {
                self.allow(version, modules, allowance(grant), from);
            }
            Order::SetSuspended(_, suspended) => {
                let last = self.suspended_after.unwrap_or(self.last_saved(version));
                self.suspended_after = suspended.then_some(last);
            }
        }
    }

    fn last_saved(&self, version: u8) -> u64 {
        let window = 30_000_u64.div_ceil(self.shortest_interval_ms.max(1).into()).clamp(16, 256);
        self.finalized.number + if version == 1 { 16 } else { window }
    }

    /// An owner's order is on the relay chain even if its module was refused.
    fn upgrade(&mut self, modules: &Modules, rules: Rules, from: u64) {
        let Limits { fuel, memory_bytes, .. } = rules.limits;
        let is_kept = self.schedule().any(|(_, it)| it.module == rules.module);
        let admit = if is_kept { lattice_executor::fits } else { lattice_executor::admit };
        let limits = lattice_executor::Limits { fuel, memory_bytes };
        if modules.get(&rules.module).is_none_or(|module| admit(module, limits).is_err()) {
            return;
        }
        let floats = from == FROM_NEXT;
        let number = if floats { self.included.number + 1 } else { from };
        self.spare(number, floats);
        self.upgrades.retain(|(start, _)| start.number < number);
        self.upgrades.push((Start { number, floats }, rules));
        self.upload = None;
        self.forget_the_past();
    }

    /// Unless the order names its first block, queued blocks may go on naming what they name.
    fn spare(&mut self, start: u64, is_default: bool) {
        if !is_default {
            let cut = |it: &mut Outgoing| it.last_number = it.last_number.min(start - 1);
            return self.outgoing.iter_mut().for_each(cut);
        }
        let (last, stamp) = (self.last_saved(3) + 48, self.sequence + self.registrar_sequence);
        let ends = self.upgrades.iter().map(|(it, _)| last.min(it.number - 1)).chain([last]);
        let spans =
            Vec::from_iter(self.schedule().zip(ends).map(|((from, rules), last_number)| {
                Outgoing {
                    rules,
                    first_number: from.max(start),
                    last_number,
                    stamp: FIRM_STAMP | stamp,
                }
            }));
        self.outgoing.extend(spans);
    }

    fn allow(&mut self, version: u8, modules: &Modules, new: Allowance, asked: Option<u64>) {
        fn follow<T: Ord>(now: T, (allowed, new): (T, T), is_named: bool) -> T {
            match () {
                () if now == allowed => new,
                () if new == allowed && !is_named => now,
                () => now.min(new),
            }
        }
        let (from, is_named) = (asked.unwrap_or(self.last_saved(version) + 1), asked.is_some());
        if version > 1 {
            self.spare(from, !is_named);
        }
        let (old, wanted, first) = (self.limits, new.limits, self.rules_at(from));
        let limited = |Rules { module, limits: now }| {
            let fuel = follow(now.fuel, (old.fuel, wanted.fuel), is_named);
            let memory = (old.memory_bytes, wanted.memory_bytes);
            let memory_bytes = follow(now.memory_bytes, memory, is_named);
            let bundle = (old.bundle_bytes, wanted.bundle_bytes);
            let bundle_bytes = follow(now.bundle_bytes, bundle, is_named);
            Rules { module, limits: Limits { fuel, memory_bytes, bundle_bytes } }
        };
        if limited(first) != first && self.upgrades.iter().all(|it| it.0.number != from) {
            let at = self.upgrades.partition_point(|it| it.0.number < from);
            self.upgrades.insert(at, (Start { number: from, floats: !is_named }, first));
        }
        let later = self.upgrades.iter_mut().filter(|it| it.0.number >= from);
        later.for_each(|it| it.1 = limited(it.1));
        (self.limits, self.reservation) = (new.limits, new.reservation);
        (self.interval_ms, self.burst) = (new.interval_ms, new.burst);
        self.module_quota = new.module_quota;
        self.largest_bundle_bytes = self.largest_bundle_bytes.max(new.limits.bundle_bytes);
        self.shortest_interval_ms = self.shortest_interval_ms.min(new.interval_ms);
        self.largest_burst = self.largest_burst.max(new.burst);
        let room = u64::from(new.module_quota).saturating_sub(self.kept_bytes(modules));
        self.upload.take_if(|it| u64::from(it.module_bytes) > room);
        self.forget_the_past();
    }

    /// Makes a later block the final tip. Tells whether the rules that it names are known.
    pub fn finalize(&mut self, header: &Header) -> bool {
        let is_known = self.all_rules().any(|it| it.hash() == header.rules);
        let covers = |it: &Outgoing| (it.first_number..=it.last_number).contains(&header.number);
        // A block that names later rules ends the earlier ones.
        let named =
            self.outgoing.iter().position(|it| covers(it) && it.rules.hash() == header.rules);
        let passed = self.outgoing.iter().take(named.unwrap_or(usize::MAX)).rposition(covers);
        self.outgoing.drain(..passed.map_or(0, |last| last + 1));
        (self.finalized, self.mailbox) = (tip_of(header), header.mailbox());
        self.forget_the_past();
        is_known
    }

    fn forget_the_past(&mut self) {
        let next = self.finalized.number + 1;
        self.rules = self.rules_at(next);
        self.upgrades.retain(|(start, _)| start.number > next);
        self.invalid.retain(|(number, _)| *number >= next);
        self.lapses.barred.retain(|(number, _)| *number >= next);
        let matters = |it: &&Outgoing| {
            let mut numbers = it.first_number.max(next)..=it.last_number;
            it.rules.module != Digest::of("module", &Bytes::new())
                && numbers.any(|number| self.rules_at(number) != it.rules)
        };
        self.outgoing = self.outgoing.iter().filter(matters).cloned().collect();
    }
}
