//! The genesis of version 1, frozen: its hash must never change, or its proofs would not verify.

use crate::{
    BlsKey, BlsSignature, ChainName, Digest, GenesisError, Head, Limits, MAX_VALIDATORS, PublicKey,
    Reservation, Rules,
};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

/// The `least_checkers` of a genesis that has no such field. Its hash leaves that number out.
const UNSTATED_CHECKERS: u32 = 48;

#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Genesis {
    version: u8,
    nonce: Digest,
    params: Params,
    registrar: PublicKey,
    validators: Vec<Member>,
    beacon_key: BlsKey,
    chains: Vec<Registration>,
}

#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Params {
    pace_ms: u32,
    patience_ms: u32,
    period_heights: u64,
    retention_ms: u64,
    caps: Limits,
    module_bytes: u32,
    total_module_bytes: u32,
    approval_span_ms: u32,
    idle_blocks: u32,
    #[serde(default = "unstated_checkers")]
    #[borsh(serialize_with = "unless_unstated")]
    least_checkers: u32,
}

fn unstated_checkers() -> u32 {
    UNSTATED_CHECKERS
}

fn unless_unstated(checkers: &u32, out: &mut impl borsh::io::Write) -> borsh::io::Result<()> {
    if *checkers == UNSTATED_CHECKERS { Ok(()) } else { BorshSerialize::serialize(checkers, out) }
}

#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Member {
    identity: PublicKey,
    voting: BlsKey,
    possession: BlsSignature,
    beacon: BlsKey,
    #[borsh(skip)]
    address: String,
    #[borsh(skip)]
    api: String,
}

#[derive(BorshSerialize, Serialize, Deserialize)]
struct Registration {
    name: ChainName,
    owner: PublicKey,
    producers: Vec<PublicKey>,
    rules: Rules,
    interval_ms: u32,
    burst: u32,
    module_quota: u32,
    first_head: Head,
}

/// Its hash, and what it says in today's terms. Settings that it lacks have their defaults.
pub(crate) fn read(json: &[u8]) -> Result<(Digest, crate::Genesis), GenesisError> {
    let first: Genesis = crate::spelling::parse_objects(json)?;
    // The settings, the registrar and the number of validators are hashed in a row. Without
    // `least_checkers`, that number is where the key would otherwise end. So a key that ends like
    // such a number would let the same bytes be read both ways. One in four million does.
    let [.., a, b, c, d] = first.registrar.0;
    let ends_like_a_count = u32::from_le_bytes([a, b, c, d]) as usize <= MAX_VALIDATORS;
    if first.params.least_checkers != UNSTATED_CHECKERS && ends_like_a_count {
        return Err(GenesisError::Registrar);
    }
    let hash = Digest::of("genesis", &first);
    let Genesis { version, nonce, params, registrar, validators, beacon_key, chains } = first;
    let genesis = crate::Genesis {
        version,
        nonce,
        params: params.into(),
        registrar,
        validators: validators.into_iter().map(Into::into).collect(),
        beacon_key,
        chains: chains.into_iter().map(Into::into).collect(),
        follows: None,
    };
    Ok((hash, genesis))
}

impl From<Params> for crate::Params {
    fn from(old: Params) -> Self {
        let Params { period_heights, retention_ms, caps, module_bytes, total_module_bytes, .. } =
            old;
        Self {
            block_time_ms: old.pace_ms,
            leader_timeout_ms: old.patience_ms,
            period_heights,
            retention_ms,
            caps,
            module_bytes,
            total_module_bytes,
            ..Self::default()
        }
    }
}

impl From<Member> for crate::Member {
    fn from(Member { identity, voting, possession, beacon, address, api }: Member) -> Self {
        Self { identity, voting, possession, beacon, address, api }
    }
}

impl From<Registration> for crate::Registration {
    fn from(old: Registration) -> Self {
        Self {
            reservation: Reservation::usual(old.rules.limits),
            name: old.name,
            owner: old.owner,
            producers: old.producers,
            rules: old.rules,
            interval_ms: old.interval_ms,
            burst: old.burst,
            module_quota: old.module_quota,
            first_head: old.first_head,
        }
    }
}
