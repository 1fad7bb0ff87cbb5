//! Checks a transaction as it arrives. Clients recognise errors by geth's first words.

use super::{LAST_TYPE, Pooled};
use crate::{block::state::State, chain::Chain};
use anyhow::{Context, Result, anyhow, bail, ensure};
use ethrex_common::types::{Fork, Transaction, TxType};
use ethrex_common::{H256, constants::POST_OSAKA_GAS_LIMIT_CAP};
use ethrex_crypto::NativeCrypto;
use std::sync::Arc;

const MAX_BYTES: usize = 128 << 10;
/// EIP-3860.
const MAX_INIT_CODE_BYTES: usize = 49_152;

pub fn admit(chain: &Chain, raw: &[u8]) -> Result<H256> {
    take(chain, raw, true)
}

/// One that was accepted before a restart is not `new`. Its money may be in one that waits too.
pub(super) fn take(chain: &Chain, raw: &[u8], is_new: bool) -> Result<H256> {
    let tx = decode(raw)?;
    let chain_id = chain.store.config.chain_id;
    // One without an id is taken, since well-known contracts are deployed so.
    let named = if tx.protected() { tx.chain_id() } else { Some(chain_id) };
    ensure!(named == Some(chain_id), "invalid chain id for signer: this chain's is {chain_id}");
    let sender = tx.sender(&NativeCrypto).map_err(|_| anyhow!("invalid sender"))?;
    let (gas, needed) = (tx.gas_limit(), intrinsic_gas(&tx, sender)?);
    ensure!(gas >= needed, "intrinsic gas too low: gas {gas}, minimum needed {needed}");
    let cost = tx.cost_without_base_fee().context("insufficient funds for gas * price + value")?;
    let pooled = Arc::new(Pooled::new(tx, sender));
    loop {
        let head = chain.pool.lock().head.clone();
        ensure!(gas <= head.gas_limit, "exceeds block gas limit");
        let account = State::after(&chain.store, &head).account(sender)?;
        let mut pool = chain.pool.lock();
        if Arc::ptr_eq(&pool.head, &head) {
            pool.check(&pooled, account.nonce)?;
            let have = account.balance;
            let enough = have >= cost || !is_new;
            ensure!(enough, "insufficient funds for gas * price + value: have {have} want {cost}");
            pool.add(pooled.clone(), account.nonce)?;
            return Ok(pooled.hash);
        }
    }
}

fn decode(raw: &[u8]) -> Result<Transaction> {
    match raw.first() {
        Some(&kind) if kind == TxType::EIP4844 as u8 => {
            bail!("transaction type not supported: this chain keeps no blobs")
        }
        Some(&kind) if kind > LAST_TYPE && kind < 0x80 => bail!("transaction type not supported"),
        _ => ensure!(raw.len() <= MAX_BYTES, "oversized data: the limit is {MAX_BYTES} bytes"),
    }
    let tx = Transaction::decode_canonical(raw).map_err(|why| anyhow!("rlp: {why}"))?;
    // The rules' library is stricter in places, and has the last word.
    let readable = lattice_evm_rules::ethereum::is_transaction(raw);
    ensure!(readable && tx.encode_canonical_to_vec() == raw, "rlp: non-canonical transaction");
    let (tip, fee) = (tx.gas_tip_cap(), tx.gas_fee_cap());
    ensure!(tip <= fee, "max priority fee per gas higher than max fee per gas");
    ensure!(fee <= u64::MAX.into(), "max fee per gas higher than 2^64-1");
    ensure!(tx.nonce() < u64::MAX, "nonce has max value");
    let (gas, cap) = (tx.gas_limit(), POST_OSAKA_GAS_LIMIT_CAP);
    ensure!(gas <= cap, "transaction gas limit too high (cap: {cap}, tx: {gas})");
    let too_long = tx.is_contract_creation() && tx.data().len() > MAX_INIT_CODE_BYTES;
    ensure!(!too_long, "max initcode size exceeded");
    let empty = tx.authorization_list().is_some_and(|list| list.is_empty());
    ensure!(!empty, "EIP-7702 transaction with empty auth list");
    Ok(tx)
}

fn intrinsic_gas(tx: &Transaction, sender: ethrex_common::Address) -> Result<u64> {
    let (usual, _) = ethrex_vm::intrinsic_gas_dimensions(tx, sender, Fork::Osaka, u64::MAX)?;
    Ok(usual.max(ethrex_vm::intrinsic_gas_floor(tx, sender, Fork::Osaka)?))
}
