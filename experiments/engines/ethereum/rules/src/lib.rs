//! An Ethereum chain as a tenant. The head is the Ethereum block hash. A bundle is an RLP block,
//! followed by RLP strings: the trie nodes, code and old headers that the block needs.
//! The first header fixes the fork: Prague if it has a requests hash, and otherwise Cancun.

#![no_std]
extern crate alloc;

#[cfg(target_arch = "wasm32")]
mod guest;
mod signer;
mod state;
pub mod trie;

use alloc::{borrow::Cow, vec::Vec};
use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root, calculate_withdrawals_root};
use alloy_consensus::transaction::Recovered;
use alloy_consensus::{EMPTY_OMMER_ROOT_HASH, Header, TxReceipt};
use alloy_eips::{eip1559::BaseFeeParams, eip7840::BlobParams};
use alloy_evm::block::BlockExecutor;
use alloy_evm::eth::{EthBlockExecutionCtx, EthBlockExecutor, EthEvmBuilder};
use alloy_evm::eth::{receipt_builder::*, spec::EthExecutorSpec};
use alloy_evm::{Evm, EvmEnv};
use alloy_hardforks::{EthereumHardfork, EthereumHardforks, ForkCondition};
use alloy_primitives::{Address, B256, Bloom, keccak256};
use alloy_rlp::Decodable;
use trie::Preimages;

pub const CHAIN_ID: u64 = 1;
pub type Block = alloy_consensus::Block<alloy_consensus::TxEnvelope>;

#[derive(Clone, Copy)]
struct Fork(EthereumHardfork);

impl EthereumHardforks for Fork {
    fn ethereum_fork_activation(&self, fork: EthereumHardfork) -> ForkCondition {
        match fork {
            EthereumHardfork::Dao => ForkCondition::Never,
            _ if fork as u8 > self.0 as u8 => ForkCondition::Never,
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

/// Keeps a step out of its caller. With LTO they would all be one function, too costly to be admitted.
#[inline(never)]
fn apart<T>(step: impl FnOnce() -> T) -> T {
    step()
}

macro_rules! require {
    ($($why:literal: $holds:expr;)*) => { $(if !$holds { return Err($why); })* };
}

/// Checks a block on its parent, and returns its hash.
pub fn execute(known: &impl Preimages, parent_hash: B256, block: &Block) -> Result<B256, &'static str> {
    require! { "state root": block.header.state_root == state_root(known, parent_hash, block)?; }
    Ok(trie::keep(known, &alloy_rlp::encode(&block.header)))
}

/// Checks all of a block but its state root, and returns what that must be.
#[inline(never)]
pub fn state_root(known: &impl Preimages, parent_hash: B256, block: &Block) -> Result<B256, &'static str> {
    let parent = Header::decode(&mut known.get(&parent_hash)).map_err(|_| "parent")?;
    let (header, body) = (&block.header, &block.body);
    let (fork, blobs) = match parent.requests_hash {
        Some(_) => (Fork(EthereumHardfork::Prague), BlobParams::prague()),
        None => (Fork(EthereumHardfork::Cancun), BlobParams::cancun()),
    };
    let withdrawals = body.withdrawals.as_ref().ok_or("no withdrawals")?;
    require! {
        "parent hash": header.parent_hash == parent_hash;
        "number": Some(header.number) == parent.number.checked_add(1);
        "timestamp": header.timestamp > parent.timestamp;
        "gas limit": header.gas_limit.abs_diff(parent.gas_limit) < parent.gas_limit / 1024;
        "gas limit": (5000..1 << 63).contains(&header.gas_limit);
        "base fee": header.base_fee_per_gas == parent.next_block_base_fee(BaseFeeParams::ethereum());
        "excess blob gas": header.excess_blob_gas == parent.next_block_excess_blob_gas(blobs);
        "extra data": header.extra_data.len() <= 32;
        "proof of work": header.difficulty.is_zero() && header.nonce.is_zero();
        "ommers": body.ommers.is_empty() && header.ommers_hash == EMPTY_OMMER_ROOT_HASH;
        "later fields": header.block_access_list_hash.is_none() && header.slot_number.is_none();
        "withdrawals root": header.withdrawals_root == Some(calculate_withdrawals_root(withdrawals));
        "transactions root": header.transactions_root == apart(|| calculate_transaction_root(&body.transactions));
    }
    let env = EvmEnv::for_eth_block(header, fork, CHAIN_ID, Some(blobs));
    let evm = apart(|| EthEvmBuilder::new(state::State::new(known, &parent, parent_hash), env).build());
    let context = EthBlockExecutionCtx {
        parent_hash,
        parent_beacon_block_root: header.parent_beacon_block_root,
        ommers: &[],
        withdrawals: Some(Cow::Borrowed(&withdrawals[..])),
        extra_data: header.extra_data.clone(),
        tx_count_hint: Some(body.transactions.len()),
        slot_number: None,
    };
    let mut executor = EthBlockExecutor::new(evm, context, fork, AlloyReceiptBuilder::default());
    apart(|| executor.apply_pre_execution_changes()).map_err(|_| "system call")?;
    for transaction in &body.transactions {
        require! { "sidecar": transaction.as_eip4844().is_none_or(|tx| tx.tx().sidecar().is_none()); }
        let signer = signer::recover(transaction).ok_or("signature")?;
        let signed = Recovered::new_unchecked(transaction, signer);
        apart(|| executor.execute_transaction(signed)).map_err(|_| "transaction")?;
    }
    let (evm, result) = apart(|| executor.finish()).map_err(|_| "system call")?;
    let bloom = result.receipts.iter().fold(Bloom::ZERO, |all, receipt| all | receipt.bloom());
    known.executed(result.gas_used, bloom, || calculate_receipt_root(&result.receipts));
    require! {
        "gas used": header.gas_used == result.gas_used;
        "blob gas": header.blob_gas_used == Some(result.blob_gas_used);
        "blob gas": result.blob_gas_used <= blobs.max_blob_gas_per_block();
        "bloom": header.logs_bloom == bloom;
        "receipts root": header.receipts_root == apart(|| calculate_receipt_root(&result.receipts));
        "requests": header.requests_hash == parent.requests_hash.map(|_| result.requests.requests_hash());
    }
    Ok(apart(|| evm.into_db().into_root()))
}

/// An open-addressed table. Whatever it holds is authentic, as it is only ever asked for by hash.
struct Witness<'a>(Vec<([u64; 4], &'a [u8])>);

impl Witness<'_> {
    /// Where this hash is, or else the free place for it.
    #[inline(always)]
    fn place(&self, [a, b, c, d]: [u64; 4]) -> usize {
        let mask = self.0.len() - 1;
        let mut at = a as usize & mask;
        loop {
            let (it, bytes) = &self.0[at];
            if bytes.is_empty() || (it[0] == a && it[1] == b && it[2] == c && it[3] == d) {
                return at;
            }
            at = (at + 1) & mask;
        }
    }
}

impl Preimages for Witness<'_> {
    #[inline(always)]
    fn get(&self, hash: &B256) -> &[u8] {
        let bytes = self.0[self.place(words(hash))].1;
        assert!(!bytes.is_empty(), "in the witness");
        bytes
    }
}

#[inline(always)]
fn words(hash: &B256) -> [u64; 4] {
    core::array::from_fn(|at| u64::from_le_bytes(hash[8 * at..][..8].try_into().unwrap()))
}

pub fn validate(parent_head: &[u8; 32], mut bundle: &[u8]) -> Result<[u8; 32], &'static str> {
    let block = apart(|| Block::decode(&mut bundle)).map_err(|_| "block")?;
    let mut witness = Vec::new();
    while !bundle.is_empty() {
        let bytes = alloy_rlp::Header::decode_bytes(&mut bundle, false).map_err(|_| "witness")?;
        witness.push((keccak256(bytes), bytes));
    }
    require! { "witness order": witness.is_sorted_by(|a, b| a.0 < b.0); }
    let mut table = Witness(alloc::vec![Default::default(); (2 * witness.len()).next_power_of_two()]);
    for (hash, bytes) in witness {
        let at = table.place(words(&hash));
        table.0[at] = (words(&hash), bytes);
    }
    execute(&table, parent_head.into(), &block).map(|hash| hash.0)
}

/// The one that Rust brings compares byte by byte.
#[cfg(target_arch = "wasm32")]
#[unsafe(no_mangle)]
unsafe extern "C" fn memcmp(a: *const u8, b: *const u8, len: usize) -> i32 {
    let mut at = 0;
    // SAFETY: the caller gives `len` bytes at each place.
    unsafe {
        while at + 8 <= len && a.add(at).cast::<u64>().read_unaligned() == b.add(at).cast::<u64>().read_unaligned() {
            at += 8;
        }
        while at < len && *a.add(at) == *b.add(at) {
            at += 1;
        }
        if at == len { 0 } else { i32::from(*a.add(at)) - i32::from(*b.add(at)) }
    }
}
