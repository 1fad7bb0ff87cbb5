//! Runs a block once, which gives its header, its receipts, its new state and its witness.

pub mod cost;
pub mod state;

use crate::store::{Layer, Store};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use cost::{Cost, Metered};
use ethrex_common::types::requests::compute_requests_hash;
use ethrex_common::types::{
    Block, BlockBody, BlockHeader, ELASTICITY_MULTIPLIER, Receipt, Transaction, Withdrawal,
    compute_receipts_root_and_logs_bloom, compute_transactions_root, compute_withdrawals_root,
};
use ethrex_common::{Address, validation::validate_block_pre_execution};
use ethrex_crypto::NativeCrypto;
use ethrex_rlp::encode::RLPEncode;
use ethrex_vm::{Evm, EvmError};
use rayon::prelude::*;
use state::State;
use std::sync::Arc;

/// The EVM on the state after a block, which holds each transaction to a limit.
pub struct Machine {
    pub state: Arc<State>,
    pub vm: Evm,
    precompiles: Arc<Metered>,
}

/// Why a transaction was not applied.
#[derive(Debug)]
pub enum Misfit {
    /// It has changed nothing.
    Invalid(String),
    /// It has left the machine in a state that must not be used.
    TooCostly,
    Fault(EvmError),
}

impl std::fmt::Display for Misfit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Invalid(why) => f.write_str(why),
            Self::TooCostly => f.write_str(
                "the transaction reads more state, or needs more time, than a block can give it",
            ),
            Self::Fault(fault) => fault.fmt(f),
        }
    }
}

impl Machine {
    pub fn new(state: Arc<State>) -> Self {
        let precompiles = Arc::new(Metered::default());
        precompiles.restart(u64::MAX);
        Self { vm: Evm::new_from_db_for_l1(state.clone(), precompiles.clone()), state, precompiles }
    }

    /// `run` also gives the gas that was used before any refund.
    pub fn within<T>(
        &mut self,
        limit: Cost,
        run: impl FnOnce(&mut Evm) -> Result<(T, u64), EvmError>,
    ) -> Result<(T, Cost), Misfit> {
        let before = self.state.bytes_read();
        self.state.limit_reads(Some(before + limit.bytes as usize));
        self.precompiles.restart(limit.ns);
        let outcome = run(&mut self.vm);
        let gas = outcome.as_ref().map_or(0, |it| it.1);
        let bytes = (self.state.bytes_read() - before) as u64;
        let cost = Cost::of(gas, self.precompiles.spent_ns(), bytes);
        self.state.limit_reads(None);
        self.precompiles.restart(u64::MAX);
        match outcome {
            _ if !cost.within(limit) => Err(Misfit::TooCostly),
            Ok((result, _)) => Ok((result, cost)),
            Err(EvmError::Transaction(why)) => Err(Misfit::Invalid(why)),
            Err(fault) => Err(Misfit::Fault(fault)),
        }
    }
}

/// A block that is being filled.
pub struct Draft {
    machine: Machine,
    header: BlockHeader,
    pub transactions: Vec<Transaction>,
    receipts: Vec<Receipt>,
    gas_used: u64,
    pub cost: Cost,
}

pub struct Sealed {
    pub block: Block,
    pub receipts: Vec<Receipt>,
    pub layer: Layer,
    /// Of each account that has changed. A delegation raises one that has sent nothing.
    pub nonces: Vec<(Address, u64)>,
    pub cost: Cost,
    /// The block and its witness, as the rules take them.
    pub body: Bytes,
}

impl Draft {
    /// `header` has all that a producer chooses. Its results are filled in later.
    pub fn new(store: &Store, parent: &BlockHeader, header: &BlockHeader) -> Result<Self> {
        let mut machine = Machine::new(Arc::new(State::after(store, parent)));
        machine.vm.apply_system_calls(header)?;
        let (header, cost) = (header.clone(), Cost::default());
        Ok(Self { machine, header, transactions: vec![], receipts: vec![], gas_used: 0, cost })
    }

    /// The parent's state, which records what this block reads.
    pub fn state(&self) -> Arc<State> {
        self.machine.state.clone()
    }

    pub fn has_gas_for(&self, tx: &Transaction) -> bool {
        tx.gas_limit() <= self.header.gas_limit - self.gas_used
    }

    pub fn apply(&mut self, tx: &Transaction, limit: Cost) -> Result<(), Misfit> {
        let sender = tx.sender(&NativeCrypto).map_err(|why| Misfit::Invalid(why.to_string()))?;
        if !self.has_gas_for(tx) || tx.tx_type() as u8 > crate::pool::LAST_TYPE {
            return Err(Misfit::Invalid(
                "the block has no gas for it, or knows no such type".into(),
            ));
        }
        let (receipt, cost) = self.machine.within(limit, |vm| {
            let (receipt, report) = vm.execute_tx(tx, &self.header, &mut self.gas_used, sender)?;
            Ok((receipt, report.gas_spent + report.gas_refunded))
        })?;
        let bytes = tx.encode_canonical_len() as u64;
        self.cost = self.cost.plus(cost).plus(Cost { ns: 0, bytes });
        self.receipts.push(receipt);
        self.transactions.push(tx.clone());
        Ok(())
    }

    /// Only Ethereum's tests have withdrawals. The rules refuse them.
    pub fn seal(self, withdrawals: Vec<Withdrawal>) -> Result<Sealed> {
        let Self { machine: Machine { mut vm, state, .. }, transactions, receipts, .. } = self;
        let requests = vm.extract_requests(&receipts, &self.header)?;
        let requests: Vec<_> = requests.iter().map(|request| request.encode()).collect();
        vm.process_withdrawals(&withdrawals)?;
        let changes = vm.get_state_transitions()?;
        let nonces = changes.iter().filter_map(|it| Some((it.address, it.info.as_ref()?.nonce)));
        let nonces = nonces.collect();
        let (updated, ((receipts_root, logs_bloom), transactions_root)) = rayon::join(
            || state.update(changes),
            || {
                let logs = compute_receipts_root_and_logs_bloom(&receipts, &NativeCrypto);
                (logs, compute_transactions_root(&transactions, &NativeCrypto))
            },
        );
        let (state_root, layer) = updated?;
        let header = BlockHeader {
            hash: Default::default(),
            state_root,
            transactions_root,
            withdrawals_root: Some(compute_withdrawals_root(&withdrawals, &NativeCrypto)),
            requests_hash: self.header.requests_hash.map(|_| compute_requests_hash(&requests)),
            gas_used: self.gas_used,
            receipts_root,
            logs_bloom,
            ..self.header
        };
        let contents = BlockBody { transactions, ommers: vec![], withdrawals: Some(withdrawals) };
        let block = Block::new(header, contents);
        let mut body = block.encode_to_vec();
        state.write_witness(&mut body)?;
        Ok(Sealed { block, receipts, layer, nonces, cost: self.cost, body: body.into() })
    }
}

/// Runs a block that is complete already, and fails unless it is valid.
pub fn rerun(store: &Store, parent: &BlockHeader, block: &Block) -> Result<Sealed> {
    // ethrex demands a later second, but several of our blocks share one. The clone keeps its hash.
    _ = parent.hash();
    let earlier = BlockHeader { timestamp: parent.timestamp.saturating_sub(1), ..parent.clone() };
    validate_block_pre_execution(block, &earlier, &store.config, ELASTICITY_MULTIPLIER)?;
    ensure!(block.header.gas_limit < 1 << 63, "its gas limit is out of range");
    let BlockBody { transactions, ommers, withdrawals } = &block.body;
    let (Some(withdrawals), []) = (withdrawals, &ommers[..]) else { bail!("it is of an old fork") };
    // Each remembers its sender.
    transactions.par_iter().for_each(|tx| _ = tx.sender(&NativeCrypto));
    let mut draft = Draft::new(store, parent, &block.header)?;
    for tx in transactions {
        draft.apply(tx, Cost::UNBOUNDED).map_err(|misfit| anyhow::anyhow!("{misfit}"))?;
    }
    let sealed = draft.seal(withdrawals.clone())?;
    ensure!(sealed.block.hash() == block.hash(), "its results differ from its header");
    Ok(sealed)
}
