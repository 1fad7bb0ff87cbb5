//! What of a chain crosses into the next epoch.

use super::{old_record, version_4};
use crate::{
    Chain, Rejection, State,
    modules::{Chains, read_chains, write_chains},
    shared::Shared,
};
use bytes::Bytes;
use lattice_protocol::{Registration, Rules, ValidatorSet, decode, encode};

/// What an opening's records begin with. Those of version 4 begin with a number of modules, which is lower.
const MARK: [u8; 4] = [5, u8::MAX, u8::MAX, u8::MAX];

impl Chain {
    /// The chain as the next epoch gets it. What is not copied here begins anew there: its buckets,
    /// and all that counts this epoch's time, serials or records.
    pub(super) fn handed_over(&self) -> Self {
        let mut next = Self::new(&self.registration(), self.schedule.in_force().clone());
        (next.included, next.finalized) = (self.finalized, self.finalized);
        (next.sequence, next.registrar_sequence) = (self.sequence, self.registrar_sequence);
        next.mailbox = self.mailbox;
        next.row = self.row.handed_over();
        // It bounds the queue that a gateway brings along.
        next.shortest_interval_ms = self.shortest_interval_ms;
        next.suspended_after = self.suspended_after;
        next.largest_bundle_bytes = self.largest_bundle_bytes;
        next.schedule = self.schedule.clone();
        next.schedule.drop_after(self.finalized.number);
        next.upload.clone_from(&self.upload);
        next.invalid.clone_from(&self.invalid);
        next.lapses.barred.clone_from(&self.lapses.barred);
        self.barred().for_each(|block| next.note_drop(block, 0));
        next.suspects.clone_from(&self.suspects);
        next
    }

    /// Approvals, disputes and trials end in the epoch where they began.
    pub(super) fn may_move(&self) -> bool {
        self.serials.is_empty() && !self.is_on_trial()
    }

    /// Without a module, since a chain whose quota was cut keeps the modules that it had.
    pub(super) fn registration(&self) -> Registration {
        let rules = Rules { module: Bytes::new(), limits: self.limits };
        Registration {
            producers: self.producers.clone(),
            interval_ms: self.interval_ms,
            burst: self.burst,
            reservation: self.reservation,
            module_quota: self.module_quota,
            ..Registration::new(self.name.clone(), self.owner, rules)
        }
    }
}

/// Every chain with its modules, and then the roll, for an opening.
pub(super) fn freeze(state: &State, validator_set: &ValidatorSet) -> Bytes {
    let chains = state.chains().map(|it| (it.name.clone(), Shared::new(it.handed_over())));
    let (chains, mut records) = (Shared::new(chains.collect()), Vec::from(MARK));
    if version_4::runs(validator_set) {
        return version_4::freeze(&chains);
    }
    write_chains(&chains, &mut records).expect("it is written to memory");
    records.extend(state.frozen_roll(validator_set));
    records.into()
}

/// The chains, and what follows them. An earlier version has no roll.
pub(super) fn thaw<'a>(
    validator_set: &ValidatorSet,
    records: &'a [u8],
) -> Result<(Chains, Option<&'a [u8]>), Rejection> {
    let chains = if validator_set.follows_old() {
        old_record::thaw(records).map(|chains| (chains, None))
    } else if let Some(mut records) = records.strip_prefix(&MARK) {
        read_chains(&mut records).ok().map(|chains| (chains, Some(records)))
    } else {
        version_4::thaw(validator_set, records).map(|chains| (chains, None))
    };
    chains.ok_or(Rejection::OutOfRange("the opening's list of chains"))
}

/// Modules and uploads cannot change after an adoption, so only the opening has them.
pub(super) fn leaf(validator_set: &ValidatorSet, old: &Chain) -> Bytes {
    let mut chain = old.handed_over();
    chain.upload = None;
    if version_4::runs(validator_set) { version_4::record(&chain) } else { encode(&chain) }.into()
}

/// The chain of a `leaf`, with what it lacks taken from the same chain in the opening.
pub(super) fn arrived(validator_set: &ValidatorSet, leaf: &[u8], awaited: &Chain) -> Option<Chain> {
    if validator_set.follows_old() {
        return old_record::arrived(leaf, awaited);
    }
    let is_marked = validator_set.genesis().follows.as_ref()?.records.starts_with(&MARK);
    let chain = if is_marked { decode(leaf).ok() } else { version_4::arrived(validator_set, leaf) };
    let mut chain = chain.filter(|it: &Chain| it.name == awaited.name)?;
    for rules in chain.schedule.all_mut() {
        *rules = awaited.all_rules().find(|whole| whole.hash == rules.hash)?.clone();
    }
    chain.upload.clone_from(&awaited.upload);
    Some(chain)
}
