//! Blocks, transactions and receipts.

use super::params::{Data, Named, Params};
use super::{Error, Result, View, logs, quantity};
use crate::chain::Mined;
use ethrex_common::types::{BlockHeader, Transaction, TxKind, bloom_from_logs};
use ethrex_common::{H256, U256, constants::GAS_PER_BLOB, evm::calculate_create_address};
use ethrex_crypto::NativeCrypto;
use ethrex_rlp::encode::RLPEncode;
use serde_json::{Value, json};
use std::sync::Arc;

/// The block and the index of a transaction that is in one.
type Place = (Arc<Mined>, usize);

fn transaction(tx: &Transaction, place: Option<(&BlockHeader, usize)>) -> Result {
    let mut spelt = json!(tx);
    spelt["from"] = json!(tx.sender(&NativeCrypto)?);
    spelt["hash"] = json!(tx.hash(&NativeCrypto));
    spelt["blockNumber"] = json!(place.map(|(header, _)| quantity(header.number)));
    spelt["blockHash"] = json!(place.map(|(header, _)| header.hash()));
    spelt["transactionIndex"] = json!(place.map(|(_, at)| quantity(at)));
    if let Some((header, _)) = place {
        spelt["gasPrice"] = json!(tx.effective_gas_price(header.base_fee_per_gas));
    }
    Ok(spelt)
}

fn transaction_in(mined: &Mined, at: usize) -> Result {
    let found = mined.block.body.transactions.get(at);
    found.map_or(Ok(Value::Null), |tx| transaction(tx, Some((&mined.block.header, at))))
}

fn receipt(mined: &Mined, at: usize) -> Result {
    let (header, receipt) = (&mined.block.header, &mined.receipts[at]);
    let tx = &mined.block.body.transactions[at];
    let from = tx.sender(&NativeCrypto)?;
    let (to, created) = match tx.to() {
        TxKind::Call(to) => (Some(to), None),
        TxKind::Create => (None, Some(calculate_create_address(from, tx.nonce()))),
    };
    let logs = (0..receipt.logs.len()).map(|index| logs::spelt(mined, at, index, false));
    let mut spelt = json!({
        "type": receipt.tx_type,
        "status": quantity(u8::from(receipt.succeeded)),
        "transactionHash": tx.hash(&NativeCrypto),
        "transactionIndex": quantity(at),
        "blockHash": header.hash(),
        "blockNumber": quantity(header.number),
        "from": from,
        "to": to,
        "contractAddress": created,
        "gasUsed": quantity(mined.gas_used(at)),
        "cumulativeGasUsed": quantity(receipt.cumulative_gas_used),
        "effectiveGasPrice": tx.effective_gas_price(header.base_fee_per_gas),
        "logs": logs.collect::<Value>(),
        "logsBloom": bloom_from_logs(&receipt.logs, &NativeCrypto),
    });
    // Only Ethereum's recorded chain has any.
    if let blobs @ 1.. = tx.blob_versioned_hashes().len() {
        spelt["blobGasUsed"] = quantity(blobs * GAS_PER_BLOB as usize);
        spelt["blobGasPrice"] = quantity(1);
    }
    Ok(spelt)
}

pub fn head(header: &BlockHeader) -> Value {
    let mut spelt = json!(header);
    spelt["hash"] = json!(header.hash());
    spelt
}

fn block(mined: &Mined, whole: bool) -> Result {
    let (mut spelt, contents) = (head(&mined.block.header), &mined.block.body);
    let one = |(at, tx): (usize, &Transaction)| match whole {
        true => transaction_in(mined, at),
        false => Ok(json!(tx.hash(&NativeCrypto))),
    };
    spelt["transactions"] =
        contents.transactions.iter().enumerate().map(one).collect::<Result<_>>()?;
    spelt["size"] = quantity(mined.block.length());
    spelt["withdrawals"] = json!(contents.withdrawals);
    spelt["uncles"] = json!([]);
    Ok(spelt)
}

impl View<'_> {
    /// Null if there is no such block.
    pub(super) fn about(&self, params: &Params, answer: impl FnOnce(&Mined) -> Result) -> Result {
        self.mined(params.get(0)?)?.map_or(Ok(Value::Null), |mined| answer(&mined))
    }

    pub(super) fn block(&self, params: &Params) -> Result {
        self.about(params, |mined| block(mined, params.get::<Option<bool>>(1)? == Some(true)))
    }

    pub(super) fn transaction_count(&self, params: &Params) -> Result {
        self.about(params, |mined| Ok(quantity(mined.receipts.len())))
    }

    pub(super) fn transaction_at(&self, params: &Params) -> Result {
        let at = params.get::<U256>(1)?.try_into().map_err(Error::params)?;
        self.about(params, |mined| transaction_in(mined, at))
    }

    pub(super) fn receipts(&self, params: &Params) -> Result {
        self.about(params, |mined| (0..mined.receipts.len()).map(|at| receipt(mined, at)).collect())
    }

    pub(super) fn place(&self, hash: H256) -> Result<Option<Place>> {
        let place = |mined: &Arc<Mined>| mined.index.get(&hash).map(|at| (mined.clone(), *at));
        if let Some(recent) = self.tips.recent.iter().rev().find_map(place) {
            return Ok(Some(recent));
        }
        let Some(number) = self.chain.store.block_of(hash)? else { return Ok(None) };
        Ok(self.mined(Named::Number(number))?.as_ref().and_then(place))
    }

    /// A transaction leaves the pool only after its block is shown, so one of the two has it.
    fn find(&self, params: &Params) -> Result<Option<(Transaction, Option<Place>)>> {
        let hash = params.hash(0)?;
        let pooled = self.chain.pool.lock().get(hash);
        Ok(match self.node.view().place(hash)? {
            Some((mined, at)) => {
                Some((mined.block.body.transactions[at].clone(), Some((mined, at))))
            }
            None => self.demand_current().map(|()| pooled.map(|it| (it.tx.clone(), None)))?,
        })
    }

    pub(super) fn transaction(&self, params: &Params) -> Result {
        let Some((tx, place)) = self.find(params)? else { return Ok(Value::Null) };
        transaction(&tx, place.as_ref().map(|(mined, at)| (&mined.block.header, *at)))
    }

    pub(super) fn raw_transaction(&self, params: &Params) -> Result {
        Ok(json!(self.find(params)?.map(|(tx, _)| Data(tx.encode_canonical_to_vec().into()))))
    }

    pub(super) fn receipt(&self, params: &Params) -> Result {
        self.place(params.hash(0)?)?.map_or(Ok(Value::Null), |(mined, at)| receipt(&mined, at))
    }
}
