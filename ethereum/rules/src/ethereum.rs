//! The checks that Ethereum's own vectors test. They leave the timestamp to the caller.

use crate::source::Source;
use crate::{Flaw, require, run::Run, signer, witness::Witness};
use alloy_consensus::{EMPTY_OMMER_ROOT_HASH, Header};
use alloy_eips::{Decodable2718, eip1559::BaseFeeParams, eip7840::BlobParams};
use alloy_evm::eth::spec::EthExecutorSpec;
use alloy_hardforks::{EthereumHardfork, EthereumHardforks, ForkCondition};
use alloy_primitives::{Address, B256};
use alloy_rlp::{Decodable, Encodable};
use revm::inspector::NoOpInspector;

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
    pub(crate) fn blobs(self) -> BlobParams {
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
        // Nodes decode with another library, and must be able to follow whatever is final.
        require(alloy_rlp::encode(&block) == spelt, "the block is not in its shortest form")?;
        require(block.header.parent_hash == parent, "the parent is not the chain's head")?;
        let witness = Witness::decode(rest).map_err(|_| "the witness is malformed")?;
        let parent = (&witness).header(parent, block.header.number.saturating_sub(1))?;
        Ok(Self { block, parent, witness })
    }

    /// The block's hash, if it is valid.
    pub fn check(&self, chain_id: u64, fork: Fork) -> Result<B256, Flaw> {
        check_form(&self.block, &self.parent, fork)?;
        let (claimed, found) = (&self.block.header, self.run(chain_id, fork)?);
        require(claimed.state_root == found.state_root, "the state root is wrong")?;
        require(*claimed == found, "the header's results are wrong")?;
        Ok(claimed.hash_slow())
    }

    /// The header with all that follows from running the block.
    #[inline(never)]
    fn run(&self, chain_id: u64, fork: Fork) -> Result<Header, Flaw> {
        let Block { header, body } = &self.block;
        let withdrawals = body.withdrawals.as_ref().ok_or("the withdrawals are missing")?;
        let mut run: Run<_, NoOpInspector> =
            Run::begin(&self.witness, &self.parent, header.clone(), chain_id, fork)?;
        for tx in &body.transactions {
            let sidecar = tx.as_eip4844().and_then(|blob| blob.tx().sidecar());
            require(sidecar.is_none(), "a transaction carries its blobs")?;
            let sender = signer::sender(tx).ok_or("a signature is invalid")?;
            let Ok(outcome) = run.attempt(tx, sender) else {
                return Err(run.lack().unwrap_or("a transaction is invalid"));
            };
            run.commit(outcome);
        }
        Ok(run.finish(&body.transactions, withdrawals)?.header)
    }
}

/// All that can be checked without running the block.
pub fn check_form(block: &Block, parent: &Header, fork: Fork) -> Result<(), Flaw> {
    let Block { header, body } = block;
    require(block.length() <= MAX_BLOCK_BYTES, "the block is too large")?;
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

/// Whether the rules can read this transaction, as `eth_sendRawTransaction` gets it.
pub fn is_transaction(raw: &[u8]) -> bool {
    alloy_consensus::TxEnvelope::decode_2718_exact(raw).is_ok()
}
