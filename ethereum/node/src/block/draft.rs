//! Runs a block once, which gives its header, its receipts, its new state and its witness.

use super::{Misfit, cost::Cost, meter::Meter, state::State};
use crate::store::{Key, Layer, Store};
use alloy_consensus::{Header, ReceiptEnvelope, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::B256;
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use ethrex_common::types::{
    Block, BlockBody, BlockHeader, Fork, Log, Receipt, Transaction, Withdrawal,
};
use ethrex_common::{Address, H256};
use ethrex_crypto::NativeCrypto;
use ethrex_rlp::{decode::RLPDecode, encode::RLPEncode};
use lattice_evm_rules::run::{Finished, Outcome, Run};
use lattice_evm_rules::source::{Item, Source};
use lattice_evm_rules::{Flaw, ethereum, trie::Place};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// The parent's state as the rules read it, and what they make.
struct Disk {
    state: Arc<State>,
    layer: Layer,
}

impl Source for Disk {
    type Bytes = Bytes;

    fn get(&mut self, hash: B256, item: Item) -> Result<Bytes, Flaw> {
        let key = match item {
            Item::Node(owner, place) => Key::Node(owner.map(h256), place),
            Item::Code => Key::Code(h256(hash)),
            Item::Header(number) => Key::Header(number),
        };
        self.state.preimage(h256(hash), key).map_err(|why| {
            tracing::debug!(%hash, "a read fails: {why}");
            "missing trie node: the parent's state cannot be read"
        })
    }

    fn set_node(&mut self, owner: Option<B256>, place: Place, node: Option<(B256, Vec<u8>)>) {
        let node = node.map(|(hash, node)| (h256(hash), node.into()));
        self.layer.push((Key::Node(owner.map(h256), place).bytes(), node));
    }

    fn set_code(&mut self, hash: B256, code: &[u8]) {
        let hash = h256(hash);
        self.layer.push((Key::Code(hash).bytes(), Some((hash, Bytes::copy_from_slice(code)))));
    }
}

fn h256(hash: B256) -> H256 {
    H256(hash.0)
}

/// One of ethrex's types as the rules have it.
pub(super) fn recast<T: alloy_rlp::Decodable>(own: &impl RLPEncode) -> Result<T> {
    alloy_rlp::decode_exact(own.encode_to_vec()).map_err(|why| anyhow!("it is malformed: {why}"))
}

pub(super) fn fork(store: &Store, header: &BlockHeader) -> Result<ethereum::Fork> {
    Ok(match store.config.fork(header.timestamp) {
        Fork::Cancun => ethereum::Fork::Cancun,
        Fork::Prague => ethereum::Fork::Prague,
        Fork::Osaka => ethereum::Fork::Osaka,
        other => bail!("the rules know no fork {other:?}"),
    })
}

fn receipt(tx: &Transaction, receipt: &ReceiptEnvelope) -> Receipt {
    let logs = receipt.logs().iter().map(|log| Log {
        address: Address::from(log.address.into_array()),
        topics: log.topics().iter().copied().map(h256).collect(),
        data: log.data.data.0.clone(),
    });
    Receipt::new(tx.tx_type(), receipt.status(), receipt.cumulative_gas_used(), logs.collect())
}

/// A block that is being filled.
pub struct Draft {
    run: Run<Disk, Meter>,
    state: Arc<State>,
    pub transactions: Vec<Transaction>,
    /// The same, as the rules have them.
    envelopes: Vec<TxEnvelope>,
    nonces: FxHashMap<Address, u64>,
    gas_left: u64,
    pub cost: Cost,
}

pub struct Sealed {
    pub block: Block,
    pub receipts: Vec<Receipt>,
    pub layer: Layer,
    /// Of each account that was touched. A delegation raises one that has sent nothing.
    pub nonces: Vec<(Address, u64)>,
    pub cost: Cost,
    /// The block and its witness, as the rules take them.
    pub body: Bytes,
}

impl Draft {
    /// `header` has all that a producer chooses. Its results are filled in later.
    pub fn new(store: &Store, parent: &BlockHeader, header: &BlockHeader) -> Result<Self> {
        let (state, fork) = (Arc::new(State::after(store, parent)), fork(store, header)?);
        let (disk, id) = (Disk { state: state.clone(), layer: vec![] }, store.config.chain_id);
        let run = Run::begin(disk, &recast(parent)?, recast(header)?, id, fork);
        let (run, gas_left) = (run.map_err(anyhow::Error::msg)?, header.gas_limit);
        let (transactions, envelopes, nonces, cost) = Default::default();
        Ok(Self { run, state, transactions, envelopes, nonces, gas_left, cost })
    }

    /// The parent's state, which records what this block reads.
    pub fn state(&self) -> Arc<State> {
        self.state.clone()
    }

    pub fn has_gas_for(&self, tx: &Transaction) -> bool {
        tx.gas_limit() <= self.gas_left
    }

    /// A misfit leaves the draft as it was.
    pub fn apply(&mut self, tx: &Transaction, limit: Cost) -> Result<(), Misfit> {
        let sender = tx.sender(&NativeCrypto).map_err(|why| Misfit::Invalid(why.to_string()))?;
        let envelope = TxEnvelope::decode_2718_exact(&tx.encode_canonical_to_vec());
        let envelope = envelope.map_err(|why| Misfit::Invalid(why.to_string()))?;
        let before = self.state.bytes_read();
        self.state.limit_reads(Some(before + limit.bytes as usize));
        *self.run.inspector() = Meter::default();
        let outcome = self.run.attempt(&envelope, sender.0.into());
        self.state.limit_reads(None);
        let gas = outcome.as_ref().map_or(0, |it| it.result.result.gas().total_gas_spent());
        let bytes = (self.state.bytes_read() - before) as u64;
        let cost = Cost::of(gas, self.run.inspector().spent_ns, bytes);
        let misfit = match (outcome, self.run.lack()) {
            _ if !cost.within(limit) => Misfit::TooCostly,
            (_, Some(lack)) => Misfit::Fault(anyhow!(lack)),
            (Err(why), _) => Misfit::Invalid(why.to_string()),
            (Ok(outcome), _) => {
                let bytes = tx.encode_canonical_len() as u64;
                self.cost = self.cost.plus(cost).plus(Cost { ns: 0, bytes });
                self.transactions.push(tx.clone());
                self.envelopes.push(envelope);
                self.commit(outcome);
                return Ok(());
            }
        };
        self.run.forget();
        self.state.forget(before);
        Err(misfit)
    }

    fn commit(&mut self, outcome: Outcome) {
        let touched = outcome.result.state.iter().filter(|(_, account)| account.is_touched());
        self.nonces.extend(touched.map(|(at, it)| (Address::from(at.into_array()), it.info.nonce)));
        self.gas_left -= outcome.result.result.tx_gas_used();
        self.run.commit(outcome);
    }

    /// Only Ethereum's tests have withdrawals. The rules refuse them.
    pub fn seal(self, withdrawals: Vec<Withdrawal>) -> Result<Sealed> {
        let Self { run, state, transactions, envelopes, nonces, cost, .. } = self;
        let finished = run.finish(&envelopes, &recast::<Vec<_>>(&withdrawals)?);
        let Finished { header, receipts, source } = finished.map_err(anyhow::Error::msg)?;
        let receipts = transactions.iter().zip(&receipts).map(|it| receipt(it.0, it.1)).collect();
        let contents = BlockBody { transactions, ommers: vec![], withdrawals: Some(withdrawals) };
        let block = Block::new(BlockHeader::decode(&alloy_rlp::encode(header))?, contents);
        let mut body = block.encode_to_vec();
        state.write_witness(&mut body)?;
        let (layer, nonces) = (source.layer, nonces.into_iter().collect());
        Ok(Sealed { block, receipts, layer, nonces, cost, body: body.into() })
    }
}

/// Runs a block that is complete already, and fails unless it is valid.
pub fn rerun(store: &Store, parent: &BlockHeader, block: &Block) -> Result<Sealed> {
    let theirs: ethereum::Block = recast(block)?;
    ensure!(block.header.parent_hash == parent.hash(), "it has another parent");
    let fork = fork(store, &block.header)?;
    ethereum::check_form(&theirs, &recast::<Header>(parent)?, fork).map_err(anyhow::Error::msg)?;
    let BlockBody { transactions, withdrawals, .. } = &block.body;
    // Each remembers its sender.
    transactions.par_iter().for_each(|tx| _ = tx.sender(&NativeCrypto));
    let mut draft = Draft::new(store, parent, &block.header)?;
    for tx in transactions {
        draft.apply(tx, Cost::UNBOUNDED).map_err(|misfit| anyhow!("{misfit}"))?;
    }
    let sealed = draft.seal(withdrawals.clone().context("it is of an old fork")?)?;
    ensure!(sealed.block.hash() == block.hash(), "its results differ from its header");
    Ok(sealed)
}
