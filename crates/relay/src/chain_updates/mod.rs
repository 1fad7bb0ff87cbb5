//! Carrying out chain updates, and making each chain pay for its own.
//!
//! Chain updates get a small share of a relay block. Within it a chain pays for each byte that it
//! puts on the relay chain, and for each byte of a module that every validator must admit. The debt
//! drains slowly, a chain that owes too much is refused, and a leader serves the chains that owe
//! least first.

mod terms;
mod vet;

pub use vet::MAX_CHAINS;

use crate::{Chain, Event, Registered, Rejection, State, draft::Draft, shared::Shared};
use lattice_protocol::{
    ChainUpdate, Entry, PART_BYTES, Registration, SignedChainUpdate, ValidatorSet,
};
use std::sync::Arc;

/// The chain updates' share of a relay block: one part of a module, and some small chain updates.
pub const MAX_CHAIN_UPDATE_BYTES: usize = PART_BYTES + (16 << 10);

/// What a chain update costs beyond its length, for its signature.
const CHAIN_UPDATE_FEE_BYTES: u64 = 1024;

/// What the chain updates of a relay block have used.
#[derive(Default)]
pub(crate) struct Used {
    bytes: usize,
    admitted_bytes: u64,
}

impl Chain {
    /// What it owes for its chain updates, in bytes. One byte is forgiven in each millisecond.
    pub fn chain_update_debt(&self, time_ms: u64) -> u64 {
        self.chain_updates_paid_ms.saturating_sub(time_ms)
    }

    /// Enough to upload a whole quota of modules, and have them admitted.
    pub fn chain_update_credit(&self) -> u64 {
        2 * u64::from(self.module_quota).max(PART_BYTES as u64)
    }

    /// After a cut in its credit, forgives as much as keeps its owner from waiting longer for that.
    /// The owner is left no more to spend than before, so it gains nothing by cutting.
    fn forgive_cut(&mut self, old_credit: u64, time_ms: u64) {
        let credit = self.chain_update_credit();
        let excess = self.chain_update_debt(time_ms).saturating_sub(credit);
        self.chain_updates_paid_ms -= excess.min(old_credit.saturating_sub(credit));
    }
}

impl State {
    /// The check of a chain update, for answering whoever sent it. An owner's large module is not
    /// admitted here, where nobody would pay for it.
    pub fn check_chain_update(
        &self,
        validator_set: &ValidatorSet,
        chain_update: &SignedChainUpdate,
    ) -> Result<(), Rejection> {
        self.vet_chain_update(validator_set, chain_update)?;
        chain_update.check(validator_set)?;
        if chain_update.body.is_registrars()
            || self.admission_bytes(&chain_update.body) <= PART_BYTES as u64
        {
            self.admitted(&chain_update.body)?;
        }
        Ok(())
    }

    /// Lower goes first into a relay block. Entries of other kinds all have the same.
    pub fn chain_update_rank(&self, entry: &Entry) -> Option<u64> {
        let Entry::ChainUpdate(signed) = entry else { return None };
        let chain_update = &signed.body;
        let payer = self.chain(chain_update.chain()).filter(|_| !chain_update.is_registrars());
        payer.map(|chain| chain.chain_updates_paid_ms)
    }

    /// Whether a relay block may have room for this only before any other module is admitted.
    pub(crate) fn fits_only_first(&self, validator_set: &ValidatorSet, entry: &Entry) -> bool {
        matches!(entry, Entry::ChainUpdate(it) if self.vet_chain_update(validator_set, it).is_ok()
            && self.admission_bytes(&it.body) > PART_BYTES as u64)
    }

    pub(crate) fn register_founding_chain(
        &mut self,
        validator_set: &ValidatorSet,
        registration: &Registration,
    ) -> Result<(), Rejection> {
        self.vet_registration(validator_set, registration)?;
        Registered::first(registration).admit(None)?;
        self.register(registration);
        Ok(())
    }

    fn register(&mut self, registration: &Registration) {
        let rules = self.stored(Registered::first(registration));
        let chain = Shared::new(Chain::new(registration, rules));
        self.chains.edit().insert(registration.name.clone(), chain);
    }

    fn charge(&mut self, chain_update: &ChainUpdate, bytes: u64) {
        if chain_update.sequence().is_none() {
            return;
        }
        let time_ms = self.time_ms;
        let chain = self.edit_chain(chain_update.chain());
        if chain_update.is_registrars() {
            chain.registrar_sequence += 1;
        } else {
            chain.sequence += 1;
            chain.chain_updates_paid_ms =
                chain.chain_updates_paid_ms.max(time_ms).saturating_add(bytes);
        }
    }

    /// `admitted` are the rules that the chain update brings.
    fn obey(
        &mut self,
        chain_update: &ChainUpdate,
        mut admitted: Vec<Arc<Registered>>,
    ) -> Option<Event> {
        let name = chain_update.chain().clone();
        Some(match chain_update {
            ChainUpdate::RegisterUntil { registration, .. } => {
                self.register(registration);
                Event::Registered { chain: name }
            }
            ChainUpdate::SetProducers { producers, .. } => {
                self.edit_chain(&name).set_producers(producers);
                Event::ProducersChanged { chain: name }
            }
            ChainUpdate::Upload { part, .. } => {
                self.edit_chain(&name).add_part(part);
                return None;
            }
            &ChainUpdate::Upgrade { from_number, .. }
            | &ChainUpdate::UpgradeToStored { from_number, .. } => {
                let rules = self.stored(Arc::unwrap_or_clone(admitted.pop()?));
                let (chain, hash) = (self.edit_chain(&name), rules.hash);
                chain.upgrade(rules, from_number);
                Event::Upgraded { chain: name, rules: hash, from_number }
            }
            &ChainUpdate::SetAllowance { changes, from_number, .. }
            | &ChainUpdate::LowerAllowance { changes, from_number, .. } => {
                let (time_ms, chain) = (self.time_ms, self.edit_chain(&name));
                let old_credit = chain.chain_update_credit();
                chain.amend(changes, from_number);
                chain.cap_debt(time_ms);
                chain.refit_loan(time_ms);
                chain.forgive_cut(old_credit, time_ms);
                Event::AllowanceChanged { chain: name }
            }
            &ChainUpdate::SetSuspended { suspended, .. } => {
                self.edit_chain(&name).suspend(suspended);
                Event::SuspensionChanged { chain: name, suspended }
            }
        })
    }
}

impl Draft<'_> {
    pub fn chain_update(&mut self, signed: &SignedChainUpdate) -> Result<(), Rejection> {
        let (chain_update, used) = (&signed.body, &mut self.chain_updates);
        let bytes = borsh::object_length(signed).unwrap_or(usize::MAX);
        let all = used.bytes.saturating_add(bytes) as u64;
        self.state.vet_chain_update(self.validator_set, signed)?;
        Rejection::at_most(
            "the orders' share of a relay block",
            all,
            MAX_CHAIN_UPDATE_BYTES as u64,
        )?;
        // The first always has room, or new limits for several large modules never would.
        let admission_bytes = self.state.admission_bytes(chain_update);
        if used.admitted_bytes > 0 && admission_bytes > 0 {
            let (all, most) =
                (used.admitted_bytes + admission_bytes, MAX_CHAIN_UPDATE_BYTES as u64);
            Rejection::at_most("the modules admitted together in a relay block", all, most)?;
        }
        signed.check(self.validator_set)?;
        // An owner's refused module goes on the relay chain too, since that is how it pays for the
        // work.
        let admitted = match self.state.admitted(chain_update) {
            Err(refused) if chain_update.is_registrars() => return Err(refused),
            admitted => admitted,
        };
        used.bytes += bytes;
        used.admitted_bytes += admission_bytes;
        let is_paid = self.state.repeats_rules(chain_update);
        let module_bytes = if is_paid { 0 } else { admission_bytes };
        self.state.charge(chain_update, CHAIN_UPDATE_FEE_BYTES + bytes as u64 + module_bytes);
        self.events.extend(match admitted {
            Ok(admitted) => self.state.obey(chain_update, admitted),
            Err(why) => Some(Event::ChainUpdateFailed {
                chain: chain_update.chain().clone(),
                reason: why.to_string(),
            }),
        });
        Ok(())
    }
}
