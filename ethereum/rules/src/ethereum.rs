//! The checks that Ethereum's own vectors test. They leave the timestamp to the caller.

use crate::{Flaw, precompiles, require, signer, state::State, witness::Witness};
use alloc::borrow::Cow;
use alloy_consensus::proofs::{
    calculate_receipt_root, calculate_transaction_root, calculate_withdrawals_root,
};
use alloy_consensus::{EMPTY_OMMER_ROOT_HASH, Header, TxReceipt, transaction::Recovered};
use alloy_eips::{Decodable2718, eip1559::BaseFeeParams, eip7840::BlobParams};
use alloy_evm::eth::{EthBlockExecutionCtx, EthBlockExecutor, EthEvmBuilder};
use alloy_evm::eth::{receipt_builder::AlloyReceiptBuilder, spec::EthExecutorSpec};
use alloy_evm::{Evm, EvmEnv, block::BlockExecutor};
use alloy_hardforks::{EthereumHardfork, EthereumHardforks, ForkCondition};
use alloy_primitives::{Address, B256, Bloom};
use alloy_rlp::Decodable;

pub type Block = alloy_consensus::Block<alloy_consensus::TxEnvelope>;

/// EIP-7934.
const MAX_BLOCK_BYTES: usize = 8 << 20;

/// A chain has Osaka. Many of Ethereum's tests were only written for the two before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fork {
    Cancun = EthereumHardfork::Cancun as isize,
    Prague = EthereumHardfork::Prague as isize,
    Osaka = EthereumHardfork::Osaka as isize,
}

impl Fork {
    fn blobs(self) -> BlobParams {
        match self {
            Self::Cancun => BlobParams::cancun(),
            Self::Prague => BlobParams::prague(),
            Self::Osaka => BlobParams::osaka(),
        }
    }
}

impl EthereumHardforks for Fork {
    fn ethereum_fork_activation(&self, fork: EthereumHardfork) -> ForkCondition {
        match fork {
            EthereumHardfork::Dao => ForkCondition::Never,
            _ if fork as u8 > *self as u8 => ForkCondition::Never,
            _ if fork as u8 > EthereumHardfork::Paris as u8 => ForkCondition::Timestamp(0),
            _ => ForkCondition::Block(0),
        }
    }
}

impl EthExecutorSpec for Fork {
    fn deposit_contract_address(&self) -> Option<Address> {
        None
    }
}

/// Keeps a step out of its caller, since no function of a module may pass 128 KiB.
#[inline(never)]
fn apart<T>(step: impl FnOnce() -> T) -> T {
    step()
}

/// A block with its parent's header and its witness.
pub struct Body<'a> {
    pub block: Block,
    pub parent: Header,
    witness: Witness<'a>,
}

impl<'a> Body<'a> {
    #[inline(never)]
    pub fn decode(parent: B256, body: &'a [u8]) -> Result<Self, Flaw> {
        let mut rest = body;
        let block = Block::decode(&mut rest).map_err(|_| "the block is malformed")?;
        let spelt = &body[..body.len() - rest.len()];
        require(spelt.len() <= MAX_BLOCK_BYTES, "the block is too large")?;
        // Nodes decode with another library, and must be able to follow whatever is final.
        require(alloy_rlp::encode(&block) == spelt, "the block is not in its shortest form")?;
        require(block.header.parent_hash == parent, "the parent is not the chain's head")?;
        let witness = Witness::decode(rest).map_err(|_| "the witness is malformed")?;
        Ok(Self { block, parent: witness.header(parent)?, witness })
    }

    /// The block's hash, if it is valid.
    pub fn check(&self, chain_id: u64, fork: Fork) -> Result<B256, Flaw> {
        self.check_header(fork)?;
        let (claimed, found) = (&self.block.header, self.run(chain_id, fork)?);
        require(claimed.state_root == found.state_root, "the state root is wrong")?;
        require(*claimed == found, "the header's results are wrong")?;
        Ok(claimed.hash_slow())
    }

    fn check_header(&self, fork: Fork) -> Result<(), Flaw> {
        let (Block { header, body }, parent) = (&self.block, &self.parent);
        let base_fee = parent.next_block_base_fee(BaseFeeParams::ethereum());
        let excess_blob_gas = parent.next_block_excess_blob_gas(fork.blobs());
        let drift = header.gas_limit.abs_diff(parent.gas_limit);
        require(Some(header.number) == parent.number.checked_add(1), "the number is wrong")?;
        require(drift < parent.gas_limit / 1024, "the gas limit moves too fast")?;
        require((5000..1 << 63).contains(&header.gas_limit), "the gas limit is out of range")?;
        require(header.base_fee_per_gas == base_fee, "the base fee is wrong")?;
        require(header.excess_blob_gas == excess_blob_gas, "the excess blob gas is wrong")?;
        require(header.extra_data.len() <= 32, "the extra data is too long")?;
        require(header.difficulty.is_zero() && header.nonce.is_zero(), "it has a proof of work")?;
        require(body.ommers.is_empty(), "it has ommers")?;
        require(header.ommers_hash == EMPTY_OMMER_ROOT_HASH, "it has ommers")?;
        let later = header.block_access_list_hash.is_some() || header.slot_number.is_some();
        require(!later, "the header is of a later fork")
    }

    /// The header with all that follows from running the block.
    #[inline(never)]
    fn run(&self, chain_id: u64, fork: Fork) -> Result<Header, Flaw> {
        revm::precompile::install_crypto(precompiles::Host);
        let (Block { header, body }, blobs) = (&self.block, fork.blobs());
        let withdrawals = body.withdrawals.as_ref().ok_or("the withdrawals are missing")?;
        let env = EvmEnv::for_eth_block(header, fork, chain_id, Some(blobs));
        let state = State::new(&self.witness, &self.parent, header.parent_hash);
        let evm = apart(|| EthEvmBuilder::new(state, env).build());
        let context = EthBlockExecutionCtx {
            parent_hash: header.parent_hash,
            parent_beacon_block_root: header.parent_beacon_block_root,
            ommers: &[],
            withdrawals: Some(Cow::Borrowed(&withdrawals[..])),
            extra_data: header.extra_data.clone(),
            tx_count_hint: Some(body.transactions.len()),
            slot_number: None,
        };
        let mut executor =
            EthBlockExecutor::new(evm, context, fork, AlloyReceiptBuilder::default());
        apart(|| executor.apply_pre_execution_changes()).map_err(|_| "a system call fails")?;
        for tx in &body.transactions {
            let sidecar = tx.as_eip4844().and_then(|blob| blob.tx().sidecar());
            require(sidecar.is_none(), "a transaction carries its blobs")?;
            let env = signer::environment(tx).ok_or("a signature is invalid")?;
            let signed = Recovered::new_unchecked(tx, env.caller);
            if apart(|| executor.execute_transaction((env, signed))).is_err() {
                return Err(executor.evm().db().lack().unwrap_or("a transaction is invalid"));
            }
        }
        let (evm, result) = apart(|| executor.finish()).map_err(|_| "a system call fails")?;
        require(result.blob_gas_used <= blobs.max_blob_gas_per_block(), "it has too many blobs")?;
        Ok(Header {
            gas_used: result.gas_used,
            blob_gas_used: Some(result.blob_gas_used),
            logs_bloom: result.receipts.iter().fold(Bloom::ZERO, |all, one| all | one.bloom()),
            receipts_root: apart(|| calculate_receipt_root(&result.receipts)),
            transactions_root: apart(|| calculate_transaction_root(&body.transactions)),
            withdrawals_root: Some(calculate_withdrawals_root(withdrawals)),
            requests_hash: (fork != Fork::Cancun).then(|| result.requests.requests_hash()),
            state_root: apart(|| evm.into_db().into_root())?,
            ..header.clone()
        })
    }
}

/// Whether the rules can read this transaction, as `eth_sendRawTransaction` gets it.
pub fn is_transaction(raw: &[u8]) -> bool {
    alloy_consensus::TxEnvelope::decode_2718_exact(raw).is_ok()
}
