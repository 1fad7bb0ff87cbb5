//! Runs one block, a transaction at a time. Validators and nodes both do so with this code, so they
//! read the same and get the same.

use crate::ethereum::Fork;
use crate::{Flaw, precompiles, require, signer, source::Source, state::State};
use alloc::{borrow::Cow, vec::Vec};
use alloy_consensus::proofs::{
    calculate_receipt_root, calculate_transaction_root, calculate_withdrawals_root,
};
use alloy_consensus::transaction::Recovered;
use alloy_consensus::{Header, ReceiptEnvelope, TxEnvelope, TxReceipt, TxType};
use alloy_eips::eip4895::Withdrawal;
use alloy_evm::block::{BlockExecutionError, BlockExecutor};
use alloy_evm::eth::receipt_builder::AlloyReceiptBuilder;
use alloy_evm::eth::{EthBlockExecutionCtx, EthBlockExecutor, EthEvmBuilder, EthEvmContext};
use alloy_evm::{EthEvm, Evm, EvmEnv, eth::EthTxResult, precompiles::PrecompilesMap};
use alloy_primitives::{Address, Bloom};
use revm::{Inspector, context::result::HaltReason};

/// What an inspector sees.
pub type Context<S> = EthEvmContext<State<S>>;
/// What a transaction would do.
pub type Outcome = EthTxResult<HaltReason, TxType>;

pub struct Run<S: Source, I> {
    executor:
        EthBlockExecutor<'static, EthEvm<State<S>, I, PrecompilesMap>, Fork, AlloyReceiptBuilder>,
    header: Header,
}

pub struct Finished<S> {
    /// With all that follows from running the block.
    pub header: Header,
    pub receipts: Vec<ReceiptEnvelope>,
    pub source: S,
}

/// Keeps a step out of its caller, since no function of a module may pass 128 KiB.
#[inline(never)]
fn apart<T>(step: impl FnOnce() -> T) -> T {
    step()
}

/// What the EVM knows of a block.
pub fn environment(header: &Header, chain_id: u64, fork: Fork) -> EvmEnv {
    revm::precompile::install_crypto(precompiles::Host);
    EvmEnv::for_eth_block(header, fork, chain_id, Some(fork.blobs()))
}

impl<S: Source, I: Inspector<Context<S>> + Default> Run<S, I> {
    /// `header` has all that a producer chooses. The inspector is idle until it is asked for.
    #[inline(never)]
    pub fn begin(
        source: S,
        parent: &Header,
        header: Header,
        chain_id: u64,
        fork: Fork,
    ) -> Result<Self, Flaw> {
        let env = environment(&header, chain_id, fork);
        let state = State::new(source, parent, header.parent_hash);
        let evm = apart(|| EthEvmBuilder::new(state, env).inspector(I::default()).build());
        let context = EthBlockExecutionCtx {
            parent_hash: header.parent_hash,
            parent_beacon_block_root: header.parent_beacon_block_root,
            ommers: &[],
            withdrawals: None,
            extra_data: header.extra_data.clone(),
            tx_count_hint: None,
            slot_number: None,
        };
        let mut executor =
            EthBlockExecutor::new(evm, context, fork, AlloyReceiptBuilder::default());
        apart(|| executor.apply_pre_execution_changes()).map_err(|_| "a system call fails")?;
        Ok(Self { executor, header })
    }

    pub fn inspector(&mut self) -> &mut I {
        self.executor.evm.enable_inspector();
        self.executor.evm.inspector_mut()
    }

    /// What the source has failed to give.
    pub fn lack(&self) -> Option<Flaw> {
        self.executor.evm.db().lack()
    }

    /// After an attempt that is left out of the block. Whatever needs the same will read it again.
    pub fn forget(&mut self) {
        // The EVM keeps a failed read's error, if another has followed it.
        self.executor.evm.ctx_mut().error = Ok(());
        self.executor.evm.db_mut().forget();
    }

    /// It changes nothing. Either [commit](Self::commit) it, or [forget](Self::forget) what it has read.
    #[inline(never)]
    pub fn attempt(
        &mut self,
        tx: &TxEnvelope,
        sender: Address,
    ) -> Result<Outcome, BlockExecutionError> {
        let (env, signed) = (signer::environment(tx, sender), Recovered::new_unchecked(tx, sender));
        apart(|| self.executor.execute_transaction_without_commit((env, signed)))
    }

    #[inline(never)]
    pub fn commit(&mut self, outcome: Outcome) {
        self.executor.commit_transaction(outcome);
    }

    /// `transactions` are those that were committed.
    #[inline(never)]
    pub fn finish(
        self,
        transactions: &[TxEnvelope],
        withdrawals: &[Withdrawal],
    ) -> Result<Finished<S>, Flaw> {
        let (Self { mut executor, header }, paid) = (self, Cow::Owned(withdrawals.to_vec()));
        let fork = executor.spec;
        executor.ctx.withdrawals = Some(paid);
        let (evm, result) = apart(|| executor.finish()).map_err(|_| "a system call fails")?;
        let most = fork.blobs().max_blob_gas_per_block();
        require(result.blob_gas_used <= most, "it has too many blobs")?;
        let (state_root, source) = apart(|| evm.into_db().into_root())?;
        let header = Header {
            gas_used: result.gas_used,
            blob_gas_used: Some(result.blob_gas_used),
            logs_bloom: result.receipts.iter().fold(Bloom::ZERO, |all, one| all | one.bloom()),
            receipts_root: apart(|| calculate_receipt_root(&result.receipts)),
            transactions_root: apart(|| calculate_transaction_root(transactions)),
            withdrawals_root: Some(calculate_withdrawals_root(withdrawals)),
            requests_hash: (fork != Fork::Cancun).then(|| result.requests.requests_hash()),
            state_root,
            ..header
        };
        Ok(Finished { header, receipts: result.receipts, source })
    }
}
