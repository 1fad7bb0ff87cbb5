//! The cheap checks of a chain update: all but its signature and the admission of its module.

use crate::{Chain, Refusal, Rejection, State, modules::bytes_of};
use lattice_protocol::{
    ChainUpdate, MAX_PRODUCERS, PART_BYTES, Params, Part, PublicKey, Registration,
    SignedChainUpdate, ValidatorSet,
};

pub const MAX_CHAINS: usize = 1024;

fn vet_producers(producers: &[PublicKey]) -> Result<(), Rejection> {
    let count = producers.len() as u64;
    Rejection::at_least("the fewest producers", count, 1)?;
    Rejection::at_most("the most producers", count, MAX_PRODUCERS as u64)
}

fn vet_module_size(params: &Params, bytes: u64) -> Result<(), Rejection> {
    Rejection::at_most("the network's cap on a module", bytes, params.module_bytes)
}

fn vet_one_part(module: &[u8]) -> Result<(), Rejection> {
    let bytes = module.len() as u64;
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
            ChainUpdate::RegisterUntil { registration, .. } => {
                vet_one_part(&registration.rules.module)?;
                self.with_away_chains().vet_registration(validator_set, registration)?;
                let is_early = self.awaits_first_beacon(validator_set);
                (!is_early).then_some(()).ok_or(Rejection::Awaits("the network's first beacon"))
            }
            ChainUpdate::SetProducers { producers, .. } => chain().and(vet_producers(producers)),
            ChainUpdate::Upload { part, .. } => {
                vet_module_size(params, part.module_bytes.into())?;
                self.vet_upload(validator_set, chain()?, part)
            }
            ChainUpdate::Upgrade { module, .. } => {
                let (chain, bytes) = (chain()?, module.len() as u64);
                Rejection::at_least("a module's least size", bytes, 1)?;
                vet_one_part(module).and(vet_module_size(params, bytes))?;
                chain.vet_upgrade(chain_update, bytes)
            }
            ChainUpdate::UpgradeToStored { module, .. } => {
                let chain = chain()?;
                chain.vet_upgrade(chain_update, chain.stored_bytes(*module)?)
            }
            ChainUpdate::SetAllowance { changes, from_number, .. }
            | ChainUpdate::LowerAllowance { changes, from_number, .. } => {
                let (chain, is_registrars) = (chain()?, chain_update.is_registrars());
                let new = changes.applied_to(chain.allowance());
                if !is_registrars {
                    chain.vet_lowering(&new)?;
                }
                chain.vet_amendment(*changes, *from_number, is_registrars)?;
                let mut after = chain.clone();
                after.amend(*changes, *from_number);
                self.with_away_chains().vet_allowance(
                    validator_set,
                    (&chain.name, Some(&after)),
                    &new,
                )
            }
            ChainUpdate::SetSuspended { .. } => chain().map(drop),
        }
    }

    /// Beside a module that waits to be chosen, an upload can exceed the quota. It then borrows room
    /// that no chain has been promised.
    fn vet_upload(
        &self,
        validator_set: &ValidatorSet,
        chain: &Chain,
        part: &Part,
    ) -> Result<(), Rejection> {
        chain.vet_part(part)?;
        let bytes = bytes_of(chain.all_rules()) + u64::from(part.module_bytes);
        chain
            .vet_quota(bytes)
            .or_else(|_| self.with_away_chains().vet_module_room(validator_set, &chain.name, bytes))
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
        for chain in self.chains().filter(|it| !it.serials.is_empty()) {
            let chain = later.edit_chain(&chain.name);
            chain.serials.clear();
            chain.skip_to(chain.finalized.number + 1, false);
        }
        for other in self.chains().filter(|other| other.name != *name) {
            if let Some(from) = other.reachable_starts(None).last() {
                later.edit_chain(&other.name).skip_to(from, true);
            }
        }
        let Some(chain) = self.chain(name) else { return fits(&later) };
        fits(&later)
            || chain.reachable_starts(signed.body.from_number()).any(|from| {
                let mut later = later.clone();
                later.edit_chain(name).skip_to(from, true);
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
        self.vet_allowance(validator_set, (&new.name, None), &new.allowance())
    }
}

impl Chain {
    /// Nothing changes between two starts of terms. No chain gets near the last number.
    fn reachable_starts(&self, new: Option<u64>) -> impl Iterator<Item = u64> {
        let next = self.finalized.number + 1;
        let starts = self.schedule.starts().map(move |from| from.max(next));
        let first = self.schedule.is_changing().then_some(next);
        first
            .into_iter()
            .chain(starts)
            .chain(new)
            .filter(move |from| (next..u64::MAX / 2).contains(from))
    }

    /// As if every block before this one were final, and no other included. Its producer may have
    /// `switched` to the newest terms.
    fn skip_to(&mut self, number: u64, switched: bool) {
        (self.finalized.number, self.included.number) = (number - 1, number - 1);
        self.schedule.drop_after(0);
        if switched {
            self.schedule.switch_at(number);
        }
    }
}
