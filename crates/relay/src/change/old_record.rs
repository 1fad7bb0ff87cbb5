//! A chain that a program of version 2 or 3 hands over, as this version keeps it.

use crate::{
    Chain, Registered,
    modules::Chains,
    schedule::Schedule,
    shared::Shared,
    spared::{Spared, old_queue_end},
};
use bytes::Bytes;
use lattice_protocol::{
    Digest, Limits, PART_BYTES, Part, Registration, Rules, Terms, decode, frozen,
};
use std::{collections::BTreeMap, sync::Arc};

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
pub(super) fn arrived(leaf: &[u8], awaited: &Chain) -> Option<Chain> {
    let old = decode(leaf).ok().filter(|it: &frozen::Chain| it.name == awaited.name)?;
    let mut chain = converted(&old, |module| awaited.kept(module).map(|it| (**it).clone()))?;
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
    let terms = |frozen::Rules { module, limits }| {
        Some(Arc::new(find(module)?.under(Terms { module, limits, cpu_ms })))
    };
    let next = old.finalized.number.checked_add(1)?;
    let mut spared = Spared::default();
    for order in old.outgoing.chunk_by(share_an_order) {
        let live = order.iter().filter(|it| it.last_number >= next);
        let span = |it: &frozen::Outgoing| {
            Some((it.first_number.max(next)..=it.last_number, terms(it.rules)?))
        };
        spared.add(live.map(span).collect::<Option<_>>()?);
    }
    let later = old.upgrades.iter().map(|(start, rules)| Some((start.number, terms(*rules)?)));
    let later = later.collect::<Option<Vec<_>>>()?;
    let has_had_orders = old.sequence > 0 || old.registrar_sequence > 0;
    let queue_end = old_queue_end(old.finalized.number, old.interval_ms, has_had_orders);
    Some(Schedule::inherited(terms(old.rules)?, later, spared, queue_end))
}

/// Version 3 stamps what one order has replaced alike. The lower stamps of version 2 are mere times.
fn share_an_order(one: &frozen::Outgoing, next: &frozen::Outgoing) -> bool {
    one.stamp == next.stamp && one.stamp >= 1 << 62 && one.last_number < next.first_number
}
