//! What the registrar's folder keeps of one chain: the terms that it would have without the seal.
//!
//! The registrar may give orders by hand between two runs, and those must stand. So each order of a
//! step is noted before it is sent, and any other change is taken for the registrar's will.

use crate::release_1::{Allowance, Limits, NEVER, Order, Standing, Terms};
use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Note {
    #[serde(flatten)]
    pub former: Terms,
    /// The folders of 17f47d9e lack it.
    seen: Option<Mark>,
    /// What the order that may be under way makes of `seen`.
    sent: Option<Mark>,
    /// The owner's sequence at the last look.
    owners_sequence: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Mark {
    sequence: u64,
    allowance: Allowance,
    suspended: bool,
    /// From the order that takes the fuel until all limits are back.
    is_drained: bool,
}

impl Mark {
    fn of(now: &Standing, is_drained: bool) -> Self {
        let Terms { allowance, suspended, .. } = now.terms;
        Self { sequence: now.registrar_sequence, allowance, suspended, is_drained }
    }
}

impl Note {
    pub fn new(now: &Standing) -> Self {
        Self {
            former: now.terms.clone().without_tip(),
            seen: None,
            sent: None,
            owners_sequence: None,
        }
    }

    /// Takes over what others have ordered since the last look.
    pub fn update(&mut self, now: &Standing) -> Result<()> {
        let has_fuel = now.terms.has_fuel();
        // An order by hand may have taken the number of ours.
        let obeyed = self.sent.take_if(|it| it.sequence <= now.registrar_sequence).filter(|it| {
            it.sequence < now.registrar_sequence || *it == Mark::of(now, it.is_drained)
        });
        let unknown = Mark { suspended: !has_fuel, ..Mark::of(now, !has_fuel) };
        let seen = obeyed.or(self.seen).unwrap_or(unknown);
        ensure!(seen.sequence <= now.registrar_sequence, "the validators are behind this folder");

        let has_new_allowance = now.terms.allowance != seen.allowance;
        let has_owner_ordered =
            self.owners_sequence.replace(now.sequence).is_some_and(|it| it != now.sequence);
        // Rules that have fuel again may be half way back, and are nobody's will.
        let has_new_rules =
            !has_fuel && (has_owner_ordered || now.registrar_sequence > seen.sequence);
        if has_new_allowance || has_new_rules || !seen.is_drained {
            let memory_bytes = self.former.allowance.limits.memory_bytes;
            self.former.take_limits(&now.terms, seen.allowance.limits);
            let allowed = &mut self.former.allowance.limits.memory_bytes;
            if seen.is_drained && *allowed == seen.allowance.limits.memory_bytes {
                *allowed = memory_bytes;
            }
        }
        // To suspend a suspended chain shows only in the sequence, and a new allowance may be the owner's.
        let is_unexplained = now.registrar_sequence - seen.sequence
            > u64::from(has_new_allowance && !has_owner_ordered);
        self.former.suspended =
            now.terms.suspended && (self.former.suspended || !seen.suspended || is_unexplained);
        self.seen = Some(Mark::of(now, seen.is_drained || !has_fuel));
        Ok(())
    }

    /// The suspension alone, unless that is done.
    pub fn halt(&mut self, now: &Standing) -> Result<Option<Order>> {
        self.update(now)?;
        Ok((!now.terms.suspended).then(|| self.suspend(now, true)))
    }

    /// The next order that stops the chain's tip, unless that is done.
    pub fn seal(&mut self, now: &Standing) -> Result<Option<Order>> {
        self.update(now)?;
        Ok(match &now.terms {
            // A busy chain's tip would outrun the order that names it, so the suspension comes first.
            terms if !terms.suspended => Some(self.suspend(now, true)),
            _ if now.included != now.finalized => bail!("it has blocks pending"),
            terms if terms.has_fuel() => Some(self.drain(now)),
            // The owner could upgrade to any memory that the seal leaves in the allowance.
            terms => {
                let limits = Limits { fuel: 0, ..self.former.allowance.limits };
                (terms.allowance.limits.memory_bytes > limits.memory_bytes)
                    .then(|| self.limit(now, NEVER, limits))
            }
        })
    }

    /// The next order that undoes the seal. One sets the limits of all blocks from its first on, so
    /// each of the scheduled rules needs its own, earliest first.
    pub fn unseal(&mut self, now: &Standing) -> Result<Option<Order>> {
        self.update(now)?;
        let allowed = self.former.allowance.limits;
        if self.is_drained() {
            let lacks_memory = !now.terms.has_fuel()
                && now.terms.allowance.limits.memory_bytes < self.former.most_memory_bytes();
            if lacks_memory || now.terms.is_stuck_below(&self.former) {
                return Ok(Some(self.drain(now)));
            } else if let Some(bundle_bytes) = now.terms.stuck_bundle_bytes(&self.former) {
                let limits = Limits { bundle_bytes, ..now.terms.allowance.limits };
                return Ok(Some(self.limit(now, NEVER, limits)));
            } else if let Some((from, limits)) = now.terms.step_towards(&self.former) {
                return Ok(Some(self.limit(now, from, limits)));
            } else if now.terms.allowance.limits != allowed {
                // The owner has kept its last rules below the allowance, and they would rise with it.
                return Ok(Some(self.limit(now, NEVER, allowed)));
            }
            self.seen = Some(Mark::of(now, false));
        }
        Ok((now.terms.suspended && !self.former.suspended).then(|| self.suspend(now, false)))
    }

    fn is_drained(&self) -> bool {
        self.seen.is_some_and(|it| it.is_drained)
    }

    fn drain(&mut self, now: &Standing) -> Order {
        // A cut of the memory that is still to come may be too deep for the present module.
        let memory_bytes = self.former.most_memory_bytes();
        self.limit(now, 0, Limits { fuel: 0, memory_bytes, ..self.former.allowance.limits })
    }

    fn limit(&mut self, now: &Standing, from: u64, limits: Limits) -> Order {
        let (chain, sequence) = (now.name.clone(), now.registrar_sequence);
        let allowance = Allowance { limits, ..now.terms.allowance };
        self.sent = Some(Mark { sequence: sequence + 1, allowance, ..Mark::of(now, true) });
        let from_number = Some(from.max(now.included.number + 1));
        Order::SetAllowance { chain, sequence, allowance, from_number }
    }

    fn suspend(&mut self, now: &Standing, suspended: bool) -> Order {
        let (chain, sequence) = (now.name.clone(), now.registrar_sequence);
        let before = Mark::of(now, self.is_drained());
        self.sent = Some(Mark { sequence: sequence + 1, suspended, ..before });
        Order::SetSuspended { chain, sequence, suspended }
    }
}
