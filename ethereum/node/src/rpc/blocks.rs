//! Blocks, transactions, receipts and prices.

use super::params::{Data, Named, Params};
use super::{Error, Result, View, quantity};
use crate::{chain::Mined, producer::next_base_fee, wait};
use ethrex_common::types::{BlockHeader, Transaction};
use ethrex_common::{H256, U256};
use ethrex_rpc::types::receipt::{RpcReceipt, RpcReceiptBlockInfo, RpcReceiptTxInfo};
use ethrex_rpc::types::{block::RpcBlock, transaction::RpcTransaction};
use serde_json::{Value, json};
use std::sync::Arc;

/// A thousandth of a gwei.
const USUAL_TIP: u64 = 1_000_000;
/// The tips in a smaller block say nothing about what it takes to get in.
const CROWDED_TRANSACTIONS: usize = 100;

/// The block and the index of a transaction that is in one.
type Place = (Arc<Mined>, usize);

fn transaction(tx: Transaction, place: Option<Place>) -> Result {
    let header = place.as_ref().map(|(mined, _)| &mined.block.header);
    let (number, hash) = (header.map(|it| it.number), header.map(|it| it.hash()));
    let paid = header.and_then(|header| tx.effective_gas_price(header.base_fee_per_gas));
    let mut spelt = json!(RpcTransaction::build(tx, number, hash, place.as_ref().map(|it| it.1))?);
    if let Some(paid) = paid {
        spelt["gasPrice"] = json!(paid);
    }
    Ok(spelt)
}

fn transaction_in((mined, at): Place) -> Result {
    let Some(tx) = mined.block.body.transactions.get(at) else { return Ok(Value::Null) };
    transaction(tx.clone(), Some((mined.clone(), at)))
}

fn receipt(mined: &Mined, at: usize) -> Result {
    let (header, receipt) = (&mined.block.header, mined.receipts[at].clone());
    let before = at.checked_sub(1).map_or(0, |last| mined.receipts[last].cumulative_gas_used);
    let (tx, gas) =
        (mined.block.body.transactions[at].clone(), receipt.cumulative_gas_used - before);
    let tx = RpcReceiptTxInfo::from_transaction(tx, at as u64, gas, 1, header.base_fee_per_gas)?;
    let block = RpcReceiptBlockInfo { block_hash: header.hash(), block_number: header.number };
    Ok(json!(RpcReceipt::new(receipt, tx, block, mined.first_logs[at])))
}

pub fn head(header: &BlockHeader) -> Value {
    let mut spelt = json!(header);
    spelt["hash"] = json!(header.hash());
    spelt
}

fn block(mined: &Arc<Mined>, whole: bool) -> Result {
    let (block, hash) = (mined.block.clone(), mined.block.hash());
    let mut spelt = json!(RpcBlock::build(block.header, block.body, hash, false)?);
    if whole {
        let all = (0..mined.receipts.len()).map(|at| transaction_in((mined.clone(), at)));
        spelt["transactions"] = all.collect::<Result<_>>()?;
    }
    Ok(spelt)
}

impl View<'_> {
    /// Null if there is no such block.
    fn about(&self, params: &Params, answer: impl FnOnce(Arc<Mined>) -> Result) -> Result {
        self.mined(params.get(0)?)?.map_or(Ok(Value::Null), answer)
    }

    pub(super) fn block(&self, params: &Params) -> Result {
        self.about(params, |mined| block(&mined, params.get::<Option<bool>>(1)? == Some(true)))
    }

    pub(super) fn transaction_count(&self, params: &Params) -> Result {
        self.about(params, |mined| Ok(quantity(mined.receipts.len())))
    }

    pub(super) fn transaction_at(&self, params: &Params) -> Result {
        let at = params.get::<U256>(1)?.try_into().map_err(Error::params)?;
        self.about(params, |mined| transaction_in((mined, at)))
    }

    pub(super) fn receipts(&self, params: &Params) -> Result {
        self.about(params, |mined| {
            (0..mined.receipts.len()).map(|at| receipt(&mined, at)).collect()
        })
    }

    pub(super) fn place(&self, hash: H256) -> Result<Option<Place>> {
        let found = wait(self.chain.store.get_transaction_location(hash))?;
        let Some((_, block, at)) = found else { return Ok(None) };
        Ok(self.mined(Named::Hash(block))?.map(|mined| (mined, at as usize)))
    }

    /// The pool is asked first, since a transaction leaves it only after the store has it.
    fn find(&self, params: &Params) -> Result<Option<(Transaction, Option<Place>)>> {
        let hash = params.hash(0)?;
        let pooled = self.chain.pool.lock().get(hash);
        Ok(match self.place(hash)? {
            Some((mined, at)) => {
                Some((mined.block.body.transactions[at].clone(), Some((mined, at))))
            }
            None => pooled.map(|pooled| (pooled.tx.clone(), None)),
        })
    }

    pub(super) fn transaction(&self, params: &Params) -> Result {
        self.find(params)?.map_or(Ok(Value::Null), |(tx, place)| transaction(tx, place))
    }

    pub(super) fn raw_transaction(&self, params: &Params) -> Result {
        Ok(json!(self.find(params)?.map(|(tx, _)| Data(tx.encode_canonical_to_vec().into()))))
    }

    pub(super) fn receipt(&self, params: &Params) -> Result {
        self.place(params.hash(0)?)?.map_or(Ok(Value::Null), |(mined, at)| receipt(&mined, at))
    }

    pub(super) fn tip(&self) -> Result<U256> {
        let latest = self.mined(Named::Latest)?;
        let crowded = latest.filter(|it| it.receipts.len() >= CROWDED_TRANSACTIONS);
        let all = crowded.iter().flat_map(|it| &it.block.body.transactions);
        let lowest =
            all.filter_map(|tx| tx.effective_gas_tip(self.tips.latest.base_fee_per_gas)).min();
        Ok(lowest.unwrap_or_default().max(USUAL_TIP.into()))
    }

    /// It has room for the base fee to rise once more.
    pub(super) fn gas_price(&self) -> Result {
        let base_fee = U256::from(next_base_fee(&self.tips.latest).unwrap_or_default());
        Ok(quantity(base_fee + base_fee / 8 + self.tip()?))
    }
}
