//! The rules' EVM on a copy of a block's state, for transactions that no block is to get.

use super::draft::{fork, recast};
use super::{Misfit, calls::Calls, cost::Cost, meter::Meter, state::State};
use crate::store::Store;
use alloy_evm::eth::EthEvmBuilder;
use alloy_evm::{EthEvm, Evm, block::SystemCaller, precompiles::PrecompilesMap};
use alloy_primitives::{Address, B256, U256};
use anyhow::Result;
use ethrex_common::{H256, types::BlockHeader};
use ethrex_levm::{db::Database, errors::DatabaseError};
use lattice_evm_rules::{run::environment, state::bytecode};
use revm::context::result::{EVMError, InvalidTransaction, ResultAndState};
use revm::context::{DBErrorMarker, TxEnv};
use revm::database::{CacheDB, DatabaseRef};
use revm::state::{AccountInfo, Bytecode};

pub struct Simulation(EthEvm<CacheDB<Stored>, (Meter, Calls), PrecompilesMap>);

pub struct Stored(State);

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Unread(#[from] DatabaseError);

impl DBErrorMarker for Unread {}

impl std::fmt::Debug for Stored {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Stored")
    }
}

pub fn number(own: ethrex_common::U256) -> U256 {
    U256::from_limbs(own.0)
}

impl DatabaseRef for Stored {
    type Error = Unread;

    fn basic_ref(&self, address: Address) -> Result<Option<AccountInfo>, Unread> {
        let found = self.0.account(address.into_array().into())?;
        let (balance, code_hash) = (number(found.balance), found.code_hash.0.into());
        let info = AccountInfo {
            balance,
            nonce: found.nonce,
            code_hash,
            code: None,
            ..Default::default()
        };
        Ok((found != Default::default()).then_some(info))
    }

    fn code_by_hash_ref(&self, hash: B256) -> Result<Bytecode, Unread> {
        Ok(bytecode(&self.0.code(H256(hash.0))?))
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Result<U256, Unread> {
        Ok(number(self.0.get_storage_value(address.into_array().into(), H256(slot.to_be_bytes()))?))
    }

    fn block_hash_ref(&self, number: u64) -> Result<B256, Unread> {
        Ok(self.0.get_block_hash(number)?.0.into())
    }
}

/// Clients recognise errors by geth's first words.
fn in_geths_words(flaw: &InvalidTransaction) -> String {
    use InvalidTransaction::*;
    match flaw {
        LackOfFundForMaxFee { fee, balance } => {
            format!("insufficient funds for gas * price + value: have {balance} want {fee}")
        }
        OverflowPaymentInTransaction => "insufficient funds for gas * price + value".into(),
        CallGasCostMoreThanGasLimit { initial_gas: needed, gas_limit }
        | GasFloorMoreThanGasLimit { gas_floor: needed, gas_limit } => {
            format!("intrinsic gas too low: have {gas_limit}, want {needed}")
        }
        GasPriceLessThanBasefee => "max fee per gas less than block base fee".into(),
        PriorityFeeGreaterThanMaxFee => {
            "max priority fee per gas higher than max fee per gas".into()
        }
        CreateInitCodeSizeLimit => "max initcode size exceeded".into(),
        other => other.to_string(),
    }
}

impl Simulation {
    /// In the block with this header, on the state after `after`. That is the block, or its parent.
    pub fn new(store: &Store, after: &BlockHeader, header: &BlockHeader) -> Result<Self> {
        let fork = fork(store, header)?;
        let mut env = environment(&recast(header)?, store.config.chain_id, fork);
        // A call may come from a contract, and need not fit a block.
        let cfg = &mut env.cfg_env;
        (cfg.disable_nonce_check, cfg.disable_eip3607) = (true, true);
        (cfg.disable_block_gas_limit, cfg.tx_gas_limit_cap) = (true, Some(u64::MAX));
        let state = CacheDB::new(Stored(State::after(store, after)));
        let mut evm = EthEvmBuilder::new(state, env).activate_inspector(Default::default()).build();
        if header.number > after.number {
            let (mut system, root) = (SystemCaller::new(fork), header.parent_beacon_block_root);
            system.apply_blockhashes_contract_call(header.parent_hash.0.into(), &mut evm)?;
            system.apply_beacon_root_contract_call(root.map(|it| it.0.into()), &mut evm)?;
        }
        Ok(Self(evm))
    }

    pub fn state(&mut self) -> &mut CacheDB<Stored> {
        self.0.db_mut()
    }

    pub fn calls(&mut self) -> &mut Calls {
        &mut self.0.inspector_mut().1
    }

    /// Whether every transaction may read this account cheaply.
    pub fn is_always_warm(&self, address: Address) -> bool {
        address == self.0.block().beneficiary || self.0.precompiles().get(&address).is_some()
    }

    /// It changes nothing. What an earlier run has read is not charged again.
    pub fn run(&mut self, tx: TxEnv, limit: Cost) -> Result<ResultAndState, Misfit> {
        let before = self.state().db.0.bytes_read();
        self.state().db.0.limit_reads(Some(before + limit.bytes as usize));
        self.0.inspector_mut().0 = Meter::default();
        let outcome = self.0.transact(tx);
        self.state().db.0.limit_reads(None);
        let gas = outcome.as_ref().map_or(0, |it| it.result.gas().total_gas_spent());
        let bytes = (self.state().db.0.bytes_read() - before) as u64;
        match outcome {
            _ if !Cost::of(gas, self.0.inspector().0.spent_ns, bytes).within(limit) => {
                Err(Misfit::TooCostly)
            }
            Ok(outcome) => Ok(outcome),
            Err(EVMError::Transaction(flaw)) => Err(Misfit::Invalid(in_geths_words(&flaw))),
            Err(fault) => Err(Misfit::Fault(fault.into())),
        }
    }
}
