//! A chain that a program of version 2 or 3 hands over, as this version keeps it.

use crate::{Chain, Registered, modules::Chains, schedule::Schedule, shared::Shared};
use bytes::Bytes;
use lattice_protocol::{
    Digest, Limits, PART_BYTES, Part, Registration, Rules, Terms, ValidatorSet, decode, frozen,
};
use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

/// Each by its hash, under any limits.
fn hashed(modules: Vec<Bytes>) -> BTreeMap<Digest, Registered> {
    let any = |module| Registered::new(Rules { module, limits: Limits::default() }, 0);
    modules.into_iter().map(any).map(|it| (it.module_hash, it)).collect()
}

pub(super) fn thaw(records: &[u8]) -> Option<Chains> {
    let frozen::Records { modules, chains } = decode(records).ok()?;
    let modules = hashed(modules);
    let convert = |(name, old)| {
        Some((name, Shared::new(converted(&old, |module| modules.get(&module).cloned())?)))
    };
    chains.into_iter().map(convert).collect::<Option<_>>().map(Shared::new)
}

/// The chain of a `leaf`, with its modules and its upload taken from the opening.
pub(super) fn arrived(validator_set: &ValidatorSet, leaf: &[u8], awaited: &Chain) -> Option<Chain> {
    let old = decode(leaf).ok().filter(|it: &frozen::Chain| it.name == awaited.name)?;
    // Blocks since the adoption may have brought rules to the front that `awaited` had no place for.
    let others = LazyCell::new(|| {
        let records = validator_set.genesis().awaited().and_then(|it| decode(it.1).ok());
        hashed(records.map_or_else(Vec::new, |it: frozen::Records| it.modules))
    });
    let mut chain = converted(&old, |module| {
        let known = awaited.kept(module).map(|it| &**it);
        known.or_else(|| others.get(&module)).cloned()
    })?;
    let is_refused =
        |it: &Registered| awaited.kept(it.module_hash).is_none() && it.admit(None).is_err();
    if chain.all_rules().any(|rules| is_refused(rules)) {
        chain.suspended_after = Some(chain.finalized.number);
    }
    chain.upload.clone_from(&awaited.upload);
    Some(chain)
}

fn converted(old: &frozen::Chain, find: impl Fn(Digest) -> Option<Registered>) -> Option<Chain> {
    let schedule = schedule(old, find)?;
    let rules = Rules { module: Bytes::new(), limits: old.limits };
    let registration = Registration {
        producers: old.producers.clone(),
        interval_ms: old.interval_ms,
        burst: old.burst,
        reservation: old.reservation,
        module_quota: old.module_quota,
        ..Registration::new(old.name.clone(), old.owner, rules)
    };
    let mut chain = Chain::new(&registration, schedule.in_force().clone());
    chain.schedule = schedule;
    (chain.included, chain.finalized) = (old.finalized.into(), old.finalized.into());
    (chain.sequence, chain.registrar_sequence) = (old.sequence, old.registrar_sequence);
    chain.mailbox = old.mailbox;
    chain.suspended_after = old.suspended_after;
    chain.largest_bundle_bytes = old.largest_bundle_bytes;
    chain.shortest_interval_ms = old.shortest_interval_ms;
    chain.suspects.extend(&old.suspects);
    chain.invalid.extend(&old.invalid);
    chain.lapses.barred.extend(&old.lapses.barred);
    old.invalid.iter().chain(&old.lapses.barred).for_each(|block| chain.note_drop(*block, 0));
    if let Some(frozen::Upload { module, module_bytes, parts }) = old.upload.clone() {
        for (offset, bytes) in (0..).step_by(PART_BYTES).zip(parts) {
            chain.add_part(&Part { module, module_bytes, offset, bytes });
        }
    }
    Some(chain)
}

fn schedule(old: &frozen::Chain, find: impl Fn(Digest) -> Option<Registered>) -> Option<Schedule> {
    let cpu_ms = old.reservation.cpu_ms;
    let terms = |number: u64, frozen::Rules { module, limits }| {
        Some((number, Arc::new(find(module)?.under(Terms { module, limits, cpu_ms }))))
    };
    let next = old.finalized.number.checked_add(1)?;
    let later = old.upgrades.iter().map(|(start, rules)| terms(start.number, *rules));
    // The others are for later blocks alone, and must not become a choice for the next one.
    let is_for_next = |it: &&frozen::Outgoing| {
        it.last_number >= next && (it.first_number <= next || it.rules == old.rules)
    };
    let spared = old.outgoing.iter().find(is_for_next).map(|it| terms(it.last_number, it.rules));
    Some(Schedule::inherited(
        terms(next, old.rules)?,
        later.collect::<Option<Vec<_>>>()?,
        spared.into_iter().collect::<Option<Vec<_>>>()?,
    ))
}
