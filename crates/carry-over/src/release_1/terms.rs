//! A chain's terms as the first release shows them, and the registrar's orders that change them.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BlockId, ChainName, Digest, Head, Statement};
use serde::{Deserialize, Serialize};

/// The number of a block that no chain reaches.
pub(crate) const NEVER: u64 = u64::MAX;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub fuel: u64,
    pub memory_bytes: u64,
    pub bundle_bytes: u32,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, Serialize, Deserialize)]
pub(crate) struct Allowance {
    pub limits: Limits,
    pub interval_ms: u32,
    pub burst: u32,
    pub module_quota: u32,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Deserialize)]
pub(crate) struct Tip {
    pub number: u64,
    pub id: BlockId,
    pub head: Head,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Scheduled {
    from_number: u64,
    hash: Digest,
    limits: Limits,
    /// The limits that `hash` is of, if an order has changed them during the seal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    hashed: Option<Limits>,
}

/// All of a chain's terms that sealing changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub(crate) allowance: Allowance,
    pub(crate) suspended: bool,
    schedule: Vec<Scheduled>,
}

impl Terms {
    pub(crate) fn has_fuel(&self) -> bool {
        self.allowance.limits.fuel > 0 || self.schedule.iter().any(|rules| rules.limits.fuel > 0)
    }

    fn rules_at(&self, number: u64) -> Option<&Scheduled> {
        self.schedule.iter().rfind(|rules| rules.from_number <= number)
    }

    fn reachable(&self) -> impl Iterator<Item = &Scheduled> {
        self.schedule.iter().filter(|rules| rules.from_number < NEVER)
    }

    pub(crate) fn most_memory_bytes(&self) -> u64 {
        let scheduled = self.reachable().map(|rules| rules.limits.memory_bytes);
        scheduled.fold(self.allowance.limits.memory_bytes, u64::max)
    }

    /// Whether every block that is not final must name the rules that it had to.
    pub(crate) fn has_rules_of(&self, former: &Self) -> bool {
        self.reachable().chain(former.reachable()).all(|start| {
            let [now, then] = [self, former].map(|it| Some(it.rules_at(start.from_number)?.hash));
            now.is_none() || now == then
        })
    }

    /// Takes the allowance and the rules of `now`, but for what the seal has made of them with the
    /// allowance `sealed`.
    pub(crate) fn take_limits(&mut self, now: &Self, sealed: Limits) {
        fn pick<T: Ord + Copy>(now: T, then: T, allowed: T, ordered: T) -> T {
            let by_the_seal = if then == allowed { ordered } else { then.min(ordered) };
            if now == by_the_seal { then } else { now }
        }
        let (allowed, memory) =
            (self.allowance.limits, sealed.memory_bytes.max(self.most_memory_bytes()));
        let new = now.allowance.limits.memory_bytes;
        // A raise does not show in rules that the seal has raised already.
        let hidden_raise = (sealed.memory_bytes < memory && memory <= new).then_some(new);
        let mut taken = Self { suspended: self.suspended, ..now.clone() };
        for rules in taken.schedule.iter_mut().filter(|rules| rules.limits.fuel == 0) {
            let Scheduled { from_number, limits: now, .. } = *rules;
            let former = *self.rules_at(from_number).unwrap_or(rules);
            let then = former.limits;
            let mut limits = Limits {
                fuel: then.fuel,
                memory_bytes: pick(
                    now.memory_bytes,
                    then.memory_bytes,
                    allowed.memory_bytes,
                    memory,
                ),
                bundle_bytes: pick(
                    now.bundle_bytes,
                    then.bundle_bytes,
                    allowed.bundle_bytes,
                    sealed.bundle_bytes,
                ),
            };
            if then.memory_bytes == allowed.memory_bytes && now.memory_bytes == memory {
                limits.memory_bytes = hidden_raise.unwrap_or(limits.memory_bytes);
            }
            let hashed = Some(former.hashed.unwrap_or(then)).filter(|it| *it != limits);
            *rules = Scheduled { from_number, limits, hashed, ..former };
        }
        if now.allowance.limits.fuel == 0 {
            taken.allowance.limits.fuel = self.allowance.limits.fuel;
        }
        *self = taken.without_tip();
    }

    /// Each of the rules' first block and limits, with the limits that `former` gave that block.
    fn beside(&self, former: &Self) -> impl Iterator<Item = (u64, Limits, Limits)> {
        self.reachable().filter_map(|now| {
            Some((now.from_number, now.limits, former.rules_at(now.from_number)?.limits))
        })
    }

    /// An order raises only a limit that equals the allowance's. So rules without fuel get none
    /// while the allowance has some.
    pub(crate) fn is_stuck_below(&self, former: &Self) -> bool {
        self.allowance.limits.fuel > 0
            && self.beside(former).any(|(_, now, then)| now.fuel == 0 && then.fuel > 0)
    }

    /// The same for a bundle size that the seal has cut, once an order has raised the allowance's.
    pub(crate) fn stuck_bundle_bytes(&self, former: &Self) -> Option<u32> {
        let allowed = self.allowance.limits.bundle_bytes;
        let sizes = self.beside(former).map(|(_, now, then)| (now.bundle_bytes, then.bundle_bytes));
        let stuck = sizes.filter(|(now, then)| *now < allowed && allowed <= *then);
        stuck.map(|it| it.0).min().filter(|_| !self.has_fuel())
    }

    /// The first block whose `former` limits an order can give back, and the allowance that does it.
    pub(crate) fn step_towards(&self, former: &Self) -> Option<(u64, Limits)> {
        fn pick<T: PartialEq>(now: T, allowed: T, wanted: T) -> T {
            if now == allowed { wanted } else { allowed }
        }
        let (allowed, last) = (self.allowance.limits, former.allowance.limits);
        self.beside(former).find_map(|(from, now, then)| {
            // Beside the fuel, the seal has cut only what was above the allowance.
            let memory = then.memory_bytes.max(last.memory_bytes);
            let bundle = then.bundle_bytes.max(last.bundle_bytes);
            let limits = Limits {
                fuel: pick(now.fuel, allowed.fuel, then.fuel),
                memory_bytes: pick(now.memory_bytes, allowed.memory_bytes, memory),
                bundle_bytes: pick(now.bundle_bytes, allowed.bundle_bytes, bundle),
            };
            (limits != allowed).then_some((from, limits))
        })
    }

    /// The first rules are said to begin after the final tip, which moves while validators are asked.
    pub(crate) fn without_tip(mut self) -> Self {
        self.schedule.iter_mut().take(1).for_each(|rules| rules.from_number = 0);
        self
    }

    /// The limits that these terms gave block `number`, if they gave it this module.
    pub(crate) fn limits_of(&self, number: u64, module: Digest) -> Option<Limits> {
        let rules = self.rules_at(number)?;
        (rules.hash == rules_hash(module, rules.hashed.unwrap_or(rules.limits)))
            .then_some(rules.limits)
    }
}

pub(super) fn rules_hash(module: Digest, limits: Limits) -> Digest {
    Digest::of("rules", &(module, limits))
}

/// What the carry-over reads of `/v1/chains/NAME`.
#[derive(PartialEq, Deserialize)]
pub(crate) struct Standing {
    pub name: ChainName,
    #[serde(rename = "final")]
    pub finalized: Tip,
    pub included: Tip,
    pub registrar_sequence: u64,
    /// The owner's.
    pub sequence: u64,
    #[serde(flatten)]
    pub terms: Terms,
}

#[derive(BorshSerialize, Serialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub(crate) enum Order {
    SetAllowance {
        chain: ChainName,
        sequence: u64,
        allowance: Allowance,
        from_number: Option<u64>,
    } = 5,
    SetSuspended {
        chain: ChainName,
        sequence: u64,
        suspended: bool,
    } = 7,
}

impl Statement for Order {
    const KIND: &'static str = "order";
}
