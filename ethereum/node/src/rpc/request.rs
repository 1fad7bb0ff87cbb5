//! What a call asks for: a transaction, and what it pretends of the state.

use super::params::{Data, Params};
use super::{Error, Result};
use crate::block::simulation::{Simulation, number};
use alloy_eips::eip2930::AccessListItem;
use ethrex_common::types::{AuthorizationTuple, GenericTransaction, TxKind, TxType};
use ethrex_common::{Address, H256, U256};
use ethrex_rlp::encode::RLPEncode;
use lattice_evm_rules::state::bytecode;
use revm::context::{TxEnv, either::Either};
use serde::Deserialize;
use serde_json::{Map, Value};
use std::collections::HashMap;

/// Its gas is the most that a `u64` holds, unless it names some.
pub fn transaction(params: &Params, chain_id: u64, base_fee: u64) -> Result<TxEnv> {
    let mut fields: Map<String, Value> = params.get(0)?;
    fields.retain(|_, value| !value.is_null());
    fields.entry("to").or_insert(Value::Null);
    let tx: GenericTransaction = Params(vec![fields.into()]).get(0)?;
    let fee = |fee: U256| u128::try_from(fee).map_err(|_| Error::params("a fee is too high"));
    let (tip, most) = (tx.max_priority_fee_per_gas, tx.max_fee_per_gas);
    let gas_price = match (most, fee(tx.gas_price)?, tip) {
        (Some(most), ..) => most.into(),
        (None, 0, Some(tip @ 1..)) => u128::from(base_fee) + u128::from(tip),
        (None, price, _) => price,
    };
    let delegations = tx.authorization_list.iter().flatten().map(|it| {
        let rlp = AuthorizationTuple::from(it.clone()).encode_to_vec();
        alloy_rlp::decode_exact(rlp).map(Either::Left).map_err(Error::params)
    });
    let items = tx.access_list.iter().map(|it| AccessListItem {
        address: it.address.0.into(),
        storage_keys: it.storage_keys.iter().map(|key| key.0.into()).collect(),
    });
    let kind = match (&tx.authorization_list, tx.blob_versioned_hashes.len()) {
        (Some(_), _) => TxType::EIP7702,
        (_, 1..) => TxType::EIP4844,
        _ => TxType::EIP1559,
    };
    Ok(TxEnv {
        tx_type: kind as u8,
        caller: tx.from.0.into(),
        gas_limit: tx.gas.unwrap_or(u64::MAX),
        gas_price,
        // A plain price is paid in full.
        gas_priority_fee: Some(tip.or(most.and(Some(0))).map_or(gas_price, u128::from)),
        kind: match tx.to {
            TxKind::Call(to) => revm::primitives::TxKind::Call(to.0.into()),
            TxKind::Create => revm::primitives::TxKind::Create,
        },
        value: number(tx.value),
        data: tx.input.clone().into(),
        nonce: tx.nonce.unwrap_or_default(),
        chain_id: Some(chain_id),
        access_list: items.collect::<Vec<_>>().into(),
        blob_hashes: tx.blob_versioned_hashes.iter().map(|it| it.0.into()).collect(),
        max_fee_per_blob_gas: fee(tx.max_fee_per_blob_gas.unwrap_or_default())?,
        authorization_list: delegations.collect::<Result<_>>()?,
    })
}

/// What a caller pretends of an account.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Override {
    balance: Option<U256>,
    nonce: Option<U256>,
    code: Option<Data>,
    /// In place of all its storage.
    state: Option<HashMap<H256, U256>>,
    state_diff: Option<HashMap<H256, U256>>,
}

impl Override {
    pub fn apply(self, address: Address, simulation: &mut Simulation) -> Result<()> {
        let (address, state) = (address.0.into(), simulation.state());
        let mut info = state.load_account(address)?.info.clone();
        info.balance = self.balance.map_or(info.balance, number);
        info.nonce = self.nonce.map_or(Ok(info.nonce), u64::try_from).map_err(Error::params)?;
        if let Some(code) = self.code {
            info = info.with_code(bytecode(&code.0));
        }
        state.insert_account_info(address, info);
        if self.state.is_some() {
            state.replace_account_storage(address, Default::default())?;
        }
        for (slot, value) in self.state.into_iter().chain(self.state_diff).flatten() {
            let slot = alloy_primitives::U256::from_be_bytes(slot.0);
            state.insert_account_storage(address, slot, number(value))?;
        }
        Ok(())
    }
}
