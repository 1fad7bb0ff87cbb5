//! The cheap checks of a chain update: all but its signature and the admission of its module.

use crate::{
    Chain, Refusal, Rejection, State,
    allowance::{ALLOWED, vet_limits},
};
use lattice_protocol::{
    Allowance, ChainUpdate, Digest, Limits, MAX_PRODUCERS, PART_BYTES, Params, PublicKey,
    Registration, Rules, SignedChainUpdate, ValidatorSet,
};
use std::collections::BTreeMap;

pub const MAX_CHAINS: usize = 1024;

/// Upgrades of one chain whose predecessors are still needed.
const MAX_UPGRADES: u64 = 2;

fn vet_producers(producers: &[PublicKey]) -> Result<(), Rejection> {
    let count = producers.len() as u64;
    Rejection::at_least("the fewest producers", count, 1)?;
    Rejection::at_most("the most producers", count, MAX_PRODUCERS as u64)
}

fn vet_module_size(params: &Params, bytes: u64) -> Result<(), Rejection> {
    Rejection::at_most("the network's cap on a module", bytes, params.module_bytes)
}

fn vet_one_part(rules: &Rules) -> Result<(), Rejection> {
    let bytes = rules.module.len() as u64;
    Rejection::at_most("the most of a module in one order", bytes, PART_BYTES as u64)
}

impl State {
    pub(crate) fn vet_chain_update(
        &self,
        validator_set: &ValidatorSet,
        signed: &SignedChainUpdate,
    ) -> Result<(), Rejection> {
        let (chain_update, params) = (&signed.body, validator_set.params());
        if chain_update.is_registrars() && signed.key != validator_set.genesis().registrar {
            return Err(Rejection::Unauthorised("registrar"));
        }
        if let ChainUpdate::RegisterUntil { last_height, .. } = *chain_update {
            // This very registration may have taken the name in time.
            if self.chain(chain_update.chain()).is_some() {
                return Err(Rejection::NameTaken);
            }
            Rejection::at_most("the registration's last height", self.height(), last_height)?;
        }
        self.vet_update_in_change(chain_update)?;
        let chain = || self.ordered_chain(validator_set, signed);
        match chain_update {
            ChainUpdate::Register(registration)
            | ChainUpdate::RegisterUntil { registration, .. } => {
                vet_one_part(&registration.rules)?;
                self.with_away_chains().vet_registration(validator_set, registration)?;
                let is_early = self.awaits_first_beacon(validator_set);
                (!is_early).then_some(()).ok_or(Rejection::Awaits("the network's first beacon"))
            }
            ChainUpdate::SetProducers { producers, .. } => chain().and(vet_producers(producers)),
            ChainUpdate::Upload { part, .. } => {
                vet_module_size(params, part.module_bytes.into())?;
                chain()?.vet_part(part)
            }
            ChainUpdate::Upgrade { rules, from_number, .. } => {
                let (chain, bytes) = (chain()?, rules.module.len() as u64);
                Rejection::at_least("a module's least size", bytes, 1)?;
                vet_one_part(rules).and(vet_module_size(params, bytes))?;
                chain.vet_upgrade((rules.module_hash(), bytes), rules.limits, *from_number)
            }
            ChainUpdate::UpgradeToStored { module, limits, from_number, .. } => {
                let chain = chain()?;
                chain.vet_upgrade((*module, chain.stored_bytes(*module)?), *limits, *from_number)
            }
            ChainUpdate::SetAllowance { allowance, from_number, .. } => {
                let chain = chain()?;
                let whole = self.with_away_chains();
                whole.vet_new_allowance(validator_set, chain, allowance, *from_number)?;
                // An owner's upgrade can overtake it, so this is no fault of its sender.
                let limited = chain.limited(allowance.limits, *from_number);
                limited.iter().try_for_each(|(_, rules)| rules.vet_memory())
            }
            ChainUpdate::LowerAllowance { allowance, from_number, .. } => {
                let chain = chain()?;
                chain.vet_lowering(allowance)?;
                // New limits are new rules, so they take a place among the waiting upgrades.
                if !chain.limited(allowance.limits, *from_number).is_empty() {
                    vet_upgrade_count(chain.upgrades.len())?;
                }
                self.vet_new_allowance(validator_set, chain, allowance, *from_number)
            }
            ChainUpdate::SetSuspended { .. } => chain().map(drop),
        }?;
        let chain = self.chain(chain_update.chain());
        chain.map_or(Ok(()), |chain| chain.vet_displacing(chain_update))
    }

    /// Whether blocks alone can lift the rejection of this chain update. Final blocks free the places,
    /// the quota and the capacity of old rules, and an orphaning takes the included tip back.
    /// Whoever has seen the update could then still have it obeyed.
    pub fn blocks_may_lift(
        &self,
        validator_set: &ValidatorSet,
        signed: &SignedChainUpdate,
    ) -> bool {
        // New limits must also fit the modules that they reach, which depend on the final tip.
        let sets_limits = matches!(
            signed.body,
            ChainUpdate::SetAllowance { .. } | ChainUpdate::LowerAllowance { .. }
        ) && signed.check(validator_set).is_ok();
        let fits = |state: &State| {
            state.vet_chain_update(validator_set, signed).is_ok()
                && (!sets_limits || state.admitted(&signed.body).is_ok())
        };
        if fits(self) {
            return false;
        }
        // Another chain only ever makes room by moving on, so its last rules are the best case.
        let (name, mut later) = (signed.body.chain(), self.clone());
        for chain in self.chains().filter(|it| !(it.serials.is_empty() && it.outgoing.is_empty())) {
            let chain = later.edit_chain(&chain.name);
            chain.serials.clear();
            chain.outgoing.retain(|_| chain.name == *name);
        }
        for other in self.chains().filter(|other| other.name != *name) {
            if let Some(from) = other.reachable_starts(None).skip(1).last() {
                later.edit_chain(&other.name).skip_to(from);
            }
        }
        let Some(chain) = self.chain(name) else { return fits(&later) };
        let own = match signed.body {
            ChainUpdate::Upgrade { from_number, .. }
            | ChainUpdate::UpgradeToStored { from_number, .. } => Some(from_number),
            ChainUpdate::SetAllowance { from_number, .. }
            | ChainUpdate::LowerAllowance { from_number, .. } => from_number,
            _ => None,
        };
        chain.reachable_starts(own).any(|from| {
            let mut later = later.clone();
            later.edit_chain(name).skip_to(from);
            fits(&later)
        })
    }

    /// The chain, if it is this signer's turn to give it this chain update.
    fn ordered_chain(
        &self,
        validator_set: &ValidatorSet,
        signed: &SignedChainUpdate,
    ) -> Result<&Chain, Rejection> {
        let chain_update = &signed.body;
        let chain = self.chain(chain_update.chain()).ok_or(Refusal::UnknownChain)?;
        let completes_registration = !chain.has_rules()
            && signed.key == validator_set.genesis().registrar
            && matches!(
                chain_update,
                ChainUpdate::Upload { .. } | ChainUpdate::UpgradeToStored { .. }
            );
        if !chain_update.is_registrars() && signed.key != chain.owner && !completes_registration {
            return Err(Rejection::Unauthorised("owner"));
        }
        let expected =
            if chain_update.is_registrars() { chain.registrar_sequence } else { chain.sequence };
        if chain_update.sequence() != Some(expected) {
            return Err(Rejection::WrongSequence { expected });
        }
        let (owed, credit) = (chain.chain_update_debt(self.time_ms), chain.chain_update_credit());
        if !chain_update.is_registrars() && owed > credit {
            return Err(Rejection::ChainUpdateDebt { owed, credit });
        }
        Ok(chain)
    }

    fn vet_new_allowance(
        &self,
        validator_set: &ValidatorSet,
        chain: &Chain,
        allowance: &Allowance,
        from_number: Option<u64>,
    ) -> Result<(), Rejection> {
        chain.vet_start(chain.limits_from(from_number))?;
        self.vet_allowance(validator_set, &chain.name, allowance)
    }

    pub(crate) fn vet_registration(
        &self,
        validator_set: &ValidatorSet,
        new: &Registration,
    ) -> Result<(), Rejection> {
        if self.chains.contains_key(&new.name) {
            return Err(Rejection::NameTaken);
        }
        let bytes = new.rules.module.len() as u64;
        Rejection::at_most("the most chains", self.chains.len() as u64 + 1, MAX_CHAINS as u64)?;
        vet_producers(&new.producers)?;
        vet_module_size(validator_set.params(), bytes)?;
        Rejection::at_most("the chain's module quota", bytes, new.module_quota)?;
        self.vet_allowance(validator_set, &new.name, &new.allowance())
    }
}

/// Whether one more may join those that are `waiting`.
fn vet_upgrade_count(waiting: usize) -> Result<(), Rejection> {
    Rejection::at_most("the most waiting upgrades of a chain", waiting as u64 + 1, MAX_UPGRADES)
}

impl Chain {
    /// Nothing changes between two starts of rules. No chain gets near the last number.
    fn reachable_starts(&self, new: Option<u64>) -> impl Iterator<Item = u64> {
        let starts = self.schedule().map(|(from, _)| from).chain(new);
        starts.filter(|from| (self.finalized.number + 1..u64::MAX / 2).contains(from))
    }

    /// As if every block before this one were final, and no other included.
    fn skip_to(&mut self, number: u64) {
        (self.finalized.number, self.included.number) = (number - 1, number - 1);
        self.forget_the_past();
    }

    fn vet_start(&self, from_number: u64) -> Result<(), Rejection> {
        let included = self.included.number;
        (from_number > included).then_some(()).ok_or(Rejection::UpgradeInThePast { included })
    }

    pub(crate) fn stored_bytes(&self, module: Digest) -> Result<u64, Rejection> {
        let kept = self.kept(module).map(|kept| kept.rules.module.len() as u64);
        let uploaded = self.upload().filter(|upload| upload.module == module && upload.is_whole());
        let bytes = kept.or(uploaded.map(|upload| upload.module_bytes.into()));
        bytes.filter(|&bytes| bytes > 0).ok_or(Rejection::UnknownModule)
    }

    fn vet_upgrade(
        &self,
        module: (Digest, u64),
        limits: Limits,
        from_number: u64,
    ) -> Result<(), Rejection> {
        let from_number = self.upgrade_start(from_number);
        self.vet_start(from_number)?;
        vet_upgrade_count(self.upgrades.partition_point(|(from, _)| from.number < from_number))?;
        vet_limits(limits, self.limits, ALLOWED)?;
        let kept = self.schedule().filter(|(from, _)| *from < from_number);
        let kept = kept.map(|(_, kept)| (kept.module_hash, kept.rules.module.len() as u64));
        self.vet_quota(kept.chain([module]).collect::<BTreeMap<_, _>>().values().sum())
    }
}
