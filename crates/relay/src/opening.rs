//! A successor's first state: the chains and the punishments of the epoch before it.

use crate::{
    Chain, Registered, Rejection, State,
    schedule::Schedule,
    shared::Shared,
    spared::{Spared, old_queue_end},
};
use lattice_protocol::{Allowance, InheritedChain, Registration, Rules, ValidatorSet};

/// No chain gets near it, and sums of block numbers must not overflow.
const LAST_TIP: u64 = u64::MAX / 2;

impl State {
    /// Takes over the opening, if there is one. Its allowances must fit this epoch's settings.
    pub(crate) fn inherit(&mut self, validator_set: &ValidatorSet) -> Result<(), Rejection> {
        let Some(opening) = validator_set.opening() else { return Ok(()) };
        for offender in &opening.disabled {
            crate::state::known(validator_set, offender.validator)?;
            self.disabled.insert(offender.validator);
        }
        for old in &opening.chains {
            let chain = Shared::new(self.inherited(validator_set, old)?);
            self.chains.edit().insert(old.name.clone(), chain);
        }
        Ok(())
    }

    fn inherited(
        &self,
        validator_set: &ValidatorSet,
        old: &InheritedChain,
    ) -> Result<Chain, Rejection> {
        Rejection::at_most("the highest inherited tip", old.tip.number, LAST_TIP)?;
        let in_order = old.rules.is_sorted_by(|one, next| one.0 < next.0);
        let first = old.rules.first().filter(|first| in_order && first.0 == old.tip.number + 1);
        let (_, first) = first.ok_or(Rejection::OutOfRange("the start of inherited rules"))?;
        let registration = registration_of(old);
        self.vet_registration(validator_set, &registration)?;

        let stored = |rules: &Rules| {
            self.stored(Registered::new(rules.clone(), old.allowance.reservation.cpu_ms))
        };
        let mut chain = Chain::new(&registration, stored(first));
        let later = old.rules[1..].iter().map(|(from, rules)| (*from, stored(rules)));
        let has_had_orders = old.sequence > 0 || old.registrar_sequence > 0;
        let queue_end = old_queue_end(old.tip.number, old.allowance.interval_ms, has_had_orders);
        chain.schedule = Schedule::inherited(stored(first), later, Spared::default(), queue_end);
        (chain.included, chain.finalized) = (old.tip.into(), old.tip.into());
        (chain.sequence, chain.registrar_sequence) = (old.sequence, old.registrar_sequence);
        chain.invalid.extend(&old.invalid);
        old.invalid.iter().for_each(|&block| chain.note_drop(block, 0));
        chain.suspects.extend(&old.suspects);
        for (_, rules) in &old.rules {
            chain.largest_bundle_bytes = chain.largest_bundle_bytes.max(rules.limits.bundle_bytes);
        }
        for part in &old.upload {
            chain.vet_part(part)?;
            chain.add_part(part);
        }
        // A module that this version refuses must not hold up the other chains. Nobody could judge a
        // block under it, and emptying it would let the registrar install any rules.
        let is_refused = |it: &Registered| !it.rules.module.is_empty() && it.admit(None).is_err();
        if old.suspended || chain.all_rules().any(|rules| is_refused(rules)) {
            chain.suspended_after = Some(old.tip.number);
        }
        Ok(chain)
    }
}

/// Without a module, since a chain whose quota was cut keeps the modules that it had.
fn registration_of(old: &InheritedChain) -> Registration {
    let Allowance { limits, reservation, interval_ms, burst, module_quota } = old.allowance;
    Registration {
        name: old.name.clone(),
        owner: old.owner,
        producers: old.producers.clone(),
        rules: Rules { module: Default::default(), limits },
        reservation,
        interval_ms,
        burst,
        module_quota,
        first_head: old.tip.head,
    }
}
