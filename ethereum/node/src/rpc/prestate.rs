//! geth's `prestateTracer`: what one transaction has read, or what it has changed.

use super::{Error, Result};
use crate::block::{cost::Cost, simulation::Simulation};
use alloy_consensus::TxEnvelope;
use alloy_eips::Decodable2718;
use alloy_evm::FromRecoveredTx;
use alloy_primitives::{B256, U256};
use ethrex_common::types::Transaction;
use ethrex_crypto::NativeCrypto;
use revm::context::result::ResultAndState;
use revm::state::{AccountInfo, EvmState};
use revm::{Database, DatabaseCommit, context::TxEnv};
use serde_json::{Map, Value, json};

type Members = Map<String, Value>;

/// Runs the block's next transaction. `look` sees the state before it, and all that it has read.
pub fn apply<T>(
    simulation: &mut Simulation,
    tx: &Transaction,
    look: impl FnOnce(&mut Simulation, &ResultAndState) -> Result<T>,
) -> Result<T> {
    let envelope = TxEnvelope::decode_2718_exact(&tx.encode_canonical_to_vec());
    let sender = tx.sender(&NativeCrypto)?.0.into();
    let env = TxEnv::from_recovered_tx(&envelope.map_err(Error::refused)?, sender);
    let outcome = simulation.run(env, Cost::UNBOUNDED).map_err(Error::refused)?;
    let seen = look(simulation, &outcome)?;
    simulation.state().commit(outcome.state);
    Ok(seen)
}

fn members(simulation: &mut Simulation, info: &AccountInfo) -> Result<Members> {
    let code =
        info.code.clone().map_or_else(|| simulation.state().code_by_hash(info.code_hash), Ok)?;
    let (code, hash) = (code.original_bytes().to_string(), info.code_hash.to_string());
    let balance = format!("{:#x}", info.balance);
    let all = [
        ("balance", json!(balance)),
        ("nonce", json!(info.nonce)),
        ("code", json!(code)),
        ("codeHash", json!(hash)),
    ];
    Ok(all.into_iter().map(|(name, value)| (name.into(), value)).collect())
}

fn with_storage(mut members: Members, slots: impl Iterator<Item = (U256, U256)>) -> Value {
    let word = |number| B256::from(number).to_string();
    let slots: Members = slots.map(|(slot, value)| (word(slot), word(value).into())).collect();
    members.extend((!slots.is_empty()).then(|| ("storage".into(), slots.into())));
    members.into()
}

pub fn trace(simulation: &mut Simulation, read: &EvmState, is_diff: bool) -> Result {
    let (mut pre, mut post) = (Members::new(), Members::new());
    for (address, account) in read {
        let (name, old) =
            (format!("{address:#x}"), simulation.state().basic(*address)?.unwrap_or_default());
        let changed = || account.changed_storage_slots().map(|(slot, it)| (*slot, it));
        if is_diff && old == account.info && changed().next().is_none() {
            continue;
        }
        let mut before = members(simulation, &old)?;
        if is_diff && !account.is_selfdestructed() {
            let mut after = members(simulation, &account.info)?;
            after.retain(|name, value| before[name] != *value);
            let slots = changed().map(|(slot, it)| (slot, it.present_value));
            post.insert(name.clone(), with_storage(after, slots.filter(|it| !it.1.is_zero())));
        }
        before.retain(|name, _| match name.as_str() {
            "nonce" => old.nonce > 0,
            "code" | "codeHash" => !old.is_empty_code_hash(),
            _ => true,
        });
        let slots = account.storage.iter();
        let slots =
            slots.filter(|(_, it)| !is_diff || it.is_changed() && !it.original_value.is_zero());
        if !old.is_empty() {
            pre.insert(
                name,
                with_storage(before, slots.map(|(slot, it)| (*slot, it.original_value))),
            );
        }
    }
    Ok(if is_diff { json!({ "pre": pre, "post": post }) } else { pre.into() })
}
