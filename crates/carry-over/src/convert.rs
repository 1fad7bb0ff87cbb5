//! From the first release's formats to today's.

use crate::{
    Plan,
    release_1::{self as old, Queued, Snapshot, Terms},
};
use anyhow::Context;
use lattice_client::Draft;
use lattice_protocol::{
    Allowance, CARRIED_EPOCH, Genesis, InheritedChain, Limits, Member, Opening, Part, Proof,
    Reservation, Rules, SignedHeader, SigningKey, Succession, Thresholds, ValidatorSet,
};
use lattice_relay::usual_reservation;

const OLD_PART_BYTES: usize = 64 << 10;

fn limits(old::Limits { fuel, memory_bytes, bundle_bytes }: old::Limits) -> Limits {
    Limits { fuel, memory_bytes, bundle_bytes }
}

/// A sealed chain, with what the seal took from its `former` terms put back.
pub fn chain(
    version: u8,
    plan: &Plan,
    snapshot: &Snapshot,
    sealed: &old::Chain,
    former: &Terms,
    proof: Option<Proof>,
) -> anyhow::Result<InheritedChain> {
    let allowed = former.allowance.limits;
    let refuelled = |sealed| old::Limits { fuel: allowed.fuel, ..sealed };
    let reachable = sealed.schedule().filter(|(from, _)| *from < old::NEVER);
    let rules = reachable.map(|(from, (hash, sealed))| {
        let module = snapshot.modules.get(&hash).context("the snapshot lacks a module")?.clone();
        let limits = limits(former.limits_of(from, hash).unwrap_or(refuelled(sealed)));
        Ok((from, Rules { module, limits }))
    });
    let mut rules: Vec<_> = rules.collect::<anyhow::Result<_>>()?;
    // A seal may have raised the memory for a moment, unless its release founds version 2.
    if let Some((_, last)) = rules.last_mut().filter(|_| version > 2) {
        last.limits.memory_bytes = last.limits.memory_bytes.min(allowed.memory_bytes);
    }
    let upload = sealed.upload.iter().flat_map(|&(module, module_bytes, ref parts)| {
        let placed = (0..).step_by(OLD_PART_BYTES).zip(parts.iter().cloned());
        placed.map(move |(offset, bytes)| Part { module, module_bytes, offset, bytes })
    });
    let old::Chain { interval_ms, burst, module_quota, .. } = *sealed;
    let old::Tip { number, id, head } = sealed.finalized;
    let limits = limits(if version > 2 { allowed } else { refuelled(sealed.limits) });
    let usual = Allowance {
        limits,
        reservation: Reservation::usual(limits),
        interval_ms,
        burst,
        module_quota,
    };
    let reservation = plan.reservations.get(&sealed.name).copied().unwrap_or_else(|| {
        usual_reservation(Thresholds::new(plan.validators.len()), plan.params.machines, usual)
    });
    Ok(InheritedChain {
        name: sealed.name.clone(),
        owner: sealed.owner,
        producers: sealed.producers.clone(),
        suspects: sealed.suspects.clone(),
        allowance: Allowance { reservation, ..usual },
        sequence: sealed.sequence,
        registrar_sequence: sealed.registrar_sequence,
        suspended: former.suspended,
        tip: lattice_protocol::frozen::Tip { number, id, head },
        proof,
        rules,
        upload: upload.collect(),
        invalid: sealed.invalid.clone(),
    })
}

/// The successor of `old`: the same keys, with the plan's settings and addresses.
pub fn genesis(old: &ValidatorSet, version: u8, plan: &Plan, opening: Opening) -> Genesis {
    let members = &old.genesis().validators;
    let moved = members.iter().zip(&plan.validators).map(|(member, place)| Member {
        address: place.address.clone(),
        api: place.api.clone(),
        ..member.clone()
    });
    let follows = Succession {
        epoch: CARRIED_EPOCH,
        predecessor: old.hash(),
        version_since: (version == lattice_protocol::format::GENESIS.version)
            .then_some(CARRIED_EPOCH),
        predecessor_apis: members.iter().map(|member| member.api.clone()).collect(),
        seats: None,
        opening,
        records: Default::default(),
    };
    Genesis {
        version,
        params: plan.params.clone(),
        validators: moved.collect(),
        chains: Vec::new(),
        follows: Some(follows),
        ..old.genesis().clone()
    }
}

/// A queue, parents first, signed for the new epoch. The blocks after the chain's tip get lines.
pub fn signed_again(new: &ValidatorSet, key: &SigningKey, queue: Vec<Queued>) -> Vec<Draft> {
    let mut tips = std::collections::BTreeMap::new();
    let sign = |queued| {
        let (header, bundle, chain_updates) = unlined(queued);
        let chain = new.opening().and_then(|it| it.chain(&header.chain));
        let (id, parent) = (header.id(), tips.get(&header.parent).copied());
        let header = if chain.is_some_and(|it| header.number <= it.tip.number) {
            header
        } else {
            lattice_client::twin(new, &header, parent.unwrap_or(header.parent_tip()), &bundle)
        };
        tips.insert(id, header.tip());
        Draft { header: SignedHeader::new(new, key, header), bundle, chain_updates, key: None }
    };
    queue.into_iter().map(sign).collect()
}

fn unlined(queued: Queued) -> (lattice_protocol::Header, bytes::Bytes, Option<u64>) {
    let Queued { header: old, bundle, chain_updates, .. } = queued;
    let header = lattice_protocol::Header {
        chain: old.chain,
        number: old.number,
        parent: old.parent,
        parent_head: old.parent_head,
        head: old.head,
        rules: old.rules,
        bundle_bytes: old.bundle_bytes,
        chunk_root: old.chunk_root,
        cpu_ms: None,
        parts: Default::default(),
        parent_line: lattice_protocol::Line::ZERO,
        line: lattice_protocol::Line::ZERO,
        mail: None,
    };
    (header, bundle, chain_updates)
}
