//! The state of version 1 in a snapshot, and its root.

use super::{
    chain::{Chain, by_hash, hash_upload},
    entries::{FirstApproval, FirstCommitment, Offence},
    machine::{Block, Machine},
    shapes::{
        Backing, Beacon, Dispute, EndedDispute, FirstHeader, Groups, KeySigned, Leaders, Nonce,
        Numbered, Votes, hash, hash_ballots, hash_parts, hash_values, hash_whole, list, take,
    },
};
use crate::replay::FORGED;
use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    BlockId, ChainName, Digest, Limits, PublicKey, Reservation, Signers,
    frozen::{self, Rules, Start, Tip, Upload},
};

type Admission = (u64, [u64; 3], u32, u32);
type DiskEpochs = (u32, bool, u64);
type Edition = Vec<(u16, (FirstCommitment, u64))>;

#[derive(BorshDeserialize)]
struct FirstChain {
    name: ChainName,
    owner: PublicKey,
    producers: Vec<PublicKey>,
    /// Former producers, the largest bundle, the shortest interval and the largest burst.
    former: (Vec<PublicKey>, [u32; 3]),
    interval_ms: u32,
    burst: u32,
    sequence: u64,
    registrar_sequence: u64,
    limits: Limits,
    module_quota: u32,
    suspended_after: Option<u64>,
    upload: Option<Upload>,
    paid_ms: u64,
    included: Tip,
    finalized: Tip,
    rules: Rules,
    upgrades: Vec<(u64, Rules)>,
    /// Its pending serials, its token bucket and its window.
    pace: (Vec<u64>, u64, u64),
    invalid: Vec<Numbered>,
    drops: (Vec<Numbered>, u64),
    suspects: Vec<PublicKey>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Pending {
    serial_and_id: (u64, BlockId),
    header: KeySigned<FirstHeader>,
    inclusion: (u64, [u16; 2], Signers, u64, Option<Beacon>),
    approved: bool,
    dispute: Option<Dispute>,
    backings: [Backing; 2],
    certificate: Option<(u8, Signers)>,
    approvals: Vec<(u16, FirstApproval)>,
    times: (Option<[u64; 2]>, [u64; 3], [Option<u64>; 2]),
}

impl FirstChain {
    fn digest(&self) -> Digest {
        let upgrades = Vec::from_iter(self.upgrades.iter().map(|(at, it)| (at, it.hash())));
        hash(&(
            (&self.name, self.owner, &self.producers, self.interval_ms, self.burst),
            (self.sequence, self.included, self.finalized, self.rules.hash(), upgrades),
            (&self.pace, &self.invalid, &self.suspects, &self.former, self.registrar_sequence),
            (self.limits, self.module_quota, self.suspended_after, self.paid_ms),
            (&self.drops, self.upload.as_ref().map(hash_upload)),
        ))
    }

    fn later(self) -> Chain {
        let (former_producers, [largest_bundle_bytes, shortest_interval_ms, largest_burst]) =
            self.former;
        let named = |(number, rules)| (Start { number, floats: false }, rules);
        Chain(frozen::Chain {
            name: self.name,
            owner: self.owner,
            producers: self.producers,
            former_producers,
            largest_bundle_bytes,
            shortest_interval_ms,
            largest_burst,
            interval_ms: self.interval_ms,
            burst: self.burst,
            sequence: self.sequence,
            registrar_sequence: self.registrar_sequence,
            limits: self.limits,
            reservation: Reservation::full(0),
            module_quota: self.module_quota,
            suspended_after: self.suspended_after,
            upload: self.upload,
            paid_ms: self.paid_ms,
            included: self.included,
            finalized: self.finalized,
            mailbox: None,
            rules: self.rules,
            upgrades: self.upgrades.into_iter().map(named).collect(),
            outgoing: Vec::new(),
            serials: Vec::new(),
            full_ms: 0,
            invalid: self.invalid,
            drops: Vec::new(),
            suspects: self.suspects,
            lapses: Default::default(),
        })
    }
}

/// Anybody may have written it, so nothing is built from it before it has given the `certified` root.
pub fn read(rest: &mut &[u8], certified: Digest, mut machine: Machine) -> anyhow::Result<Machine> {
    let counts @ [height, _, time_ms, next_serial, dropped]: [u64; 5] = take(rest)?;
    let (groups, leaders, disabled): (Groups, Leaders, Signers) = take(rest)?;
    let (modules, chains): (Vec<Bytes>, Vec<(ChainName, FirstChain)>) = take(rest)?;
    let (admission, validators, editions): (Admission, u64, Vec<(u64, Edition)>) = take(rest)?;
    let pending: Vec<(u64, Pending)> = take(rest)?;
    let ballots: Vec<(u16, Vec<Votes>)> = take(rest)?;
    let (disputes, offences): (Vec<EndedDispute>, Vec<Offence>) = take(rest)?;
    let (nonces, disk_epochs): (Vec<(u16, Nonce)>, DiskEpochs) = take(rest)?;
    let root = hash(&(
        (counts, groups, &disabled, admission, leaders, disk_epochs),
        hash(&list(&chains, |(name, chain)| (name, chain.digest()))),
        (validators, list(&editions, |(number, all)| (number, hash_values(all)))),
        (hash_values(&pending), hash_ballots(&ballots)),
        (hash_parts(&disputes), hash_parts(&offences), hash_whole(&nonces)),
    ));
    ensure!(rest.is_empty() && root == certified, FORGED);

    for (serial, Pending { header: (header, key, _), approved, dispute, backings, .. }) in pending {
        let block = Block::new(header.into(), key, backings);
        machine.pending.insert(serial, Block { approved, dispute, ..block });
    }
    machine.note_ballots(ballots);
    let chains = chains.into_iter().map(|(name, chain)| (name, chain.later())).collect();
    let (modules, randomness) = (by_hash(modules), groups.3.1);
    let machine = Machine { height, time_ms, next_serial, dropped, randomness, ..machine };
    Ok(Machine { disabled, modules, chains, offences, ..machine })
}
