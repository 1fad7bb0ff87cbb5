//! Ethereum's JSON-RPC.
//!
//! A request sees one set of [`Tips`], and nothing beyond its `latest`.

mod accounts;
mod blocks;
mod calls;
mod debug;
mod fees;
mod filters;
mod logs;
mod params;
mod server;
mod socket;

pub use server::serve;

use crate::chain::{Chain, Tips};
use crate::{pool, producer::Producer};
use ethrex_common::U256;
use params::{Data, Params};
use serde::Serialize;
use serde_json::{Value, json};
use std::sync::Arc;

pub struct Node {
    chain: Arc<Chain>,
    producer: Option<Arc<Producer>>,
    filters: filters::Filters,
}

#[derive(Debug, Serialize)]
pub struct Error {
    code: i32,
    message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    data: Option<Value>,
}

impl Error {
    const PARSE: i32 = -32700;
    const INVALID_REQUEST: i32 = -32600;
    const NO_METHOD: i32 = -32601;
    const INVALID_PARAMS: i32 = -32602;
    const INTERNAL: i32 = -32603;
    const REFUSED: i32 = -32000;
    const LIMIT: i32 = -32005;
    const REVERTED: i32 = 3;

    fn new(code: i32, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), data: None }
    }

    fn refused(message: impl ToString) -> Self {
        Self::new(Self::REFUSED, message)
    }

    fn params(message: impl ToString) -> Self {
        Self::new(Self::INVALID_PARAMS, message)
    }
}

impl<E: Into<anyhow::Error>> From<E> for Error {
    fn from(error: E) -> Self {
        Self::refused(format_args!("{:#}", error.into()))
    }
}

type Result<T = Value> = std::result::Result<T, Error>;

fn quantity(number: impl Into<U256>) -> Value {
    json!(number.into())
}

/// The chain as one request sees it.
struct View<'a> {
    node: &'a Node,
    chain: &'a Chain,
    tips: Tips,
}

impl Node {
    pub fn new(chain: Arc<Chain>, producer: Option<Arc<Producer>>) -> Self {
        Self { chain, producer, filters: Default::default() }
    }

    fn view(&self) -> View<'_> {
        View { node: self, chain: &self.chain, tips: self.chain.tips() }
    }

    /// The answer to a request or a batch. None if none has asked for one.
    pub fn respond(&self, text: &[u8]) -> Option<String> {
        server::respond(text, |method, params| self.answer(method, params))
    }

    fn answer(&self, method: &str, params: &Params) -> Result {
        let chain_id = self.chain.store.config.chain_id;
        Ok(match method {
            "eth_sendRawTransaction" if self.producer.is_none() => {
                return Err(Error::refused("this node only follows: send it to the producer's"));
            }
            "eth_sendRawTransaction" => json!(pool::admit(&self.chain, &params.get::<Data>(0)?.0)?),
            "eth_chainId" => quantity(chain_id),
            "net_version" => chain_id.to_string().into(),
            "web3_clientVersion" => concat!("lattice-evm/v", env!("CARGO_PKG_VERSION")).into(),
            "web3_sha3" => json!(ethrex_common::utils::keccak(params.get::<Data>(0)?.0)),
            "eth_accounts" => json!([]),
            "eth_blobBaseFee" => quantity(1),
            "eth_syncing" => false.into(),
            "net_listening" => true.into(),
            "net_peerCount" => quantity(0),
            _ => self.view().answer(method, params)?,
        })
    }
}

impl View<'_> {
    fn answer(&self, method: &str, params: &Params) -> Result {
        match method {
            "eth_blockNumber" => Ok(quantity(self.tips.latest.number)),
            "eth_gasPrice" => self.gas_price(),
            "eth_maxPriorityFeePerGas" => Ok(quantity(self.tip()?)),
            "eth_getBalance" => self.balance(params),
            "eth_getTransactionCount" => self.nonce(params),
            "eth_getCode" => self.code(params),
            "eth_getStorageAt" => self.storage(params),
            "eth_getProof" => self.proof(params),
            "eth_call" => self.call(params),
            "eth_estimateGas" => self.estimate_gas(params),
            "eth_createAccessList" => self.access_list(params),
            "eth_getBlockByNumber" | "eth_getBlockByHash" => self.block(params),
            "eth_getBlockTransactionCountByNumber" | "eth_getBlockTransactionCountByHash" => {
                self.transaction_count(params)
            }
            "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => {
                self.transaction_at(params)
            }
            "eth_getTransactionByHash" => self.transaction(params),
            "eth_getRawTransactionByHash" | "debug_getRawTransaction" => {
                self.raw_transaction(params)
            }
            "eth_getTransactionReceipt" => self.receipt(params),
            "eth_getBlockReceipts" => self.receipts(params),
            "eth_getLogs" => self.logs(&params.get(0)?),
            "eth_newFilter" => self.install(filters::Topic::Logs(params.get(0)?)),
            "eth_newBlockFilter" => self.install(filters::Topic::Hashes),
            "eth_newPendingTransactionFilter" => self.install(filters::Topic::Transactions),
            "eth_getFilterChanges" => self.filter_changes(params),
            "eth_getFilterLogs" => self.filter_logs(params),
            "eth_uninstallFilter" => self.uninstall(params),
            "eth_feeHistory" => self.fee_history(params),
            "debug_getRawHeader" => self.raw_header(params),
            "debug_getRawBlock" => self.raw_block(params),
            "debug_getRawReceipts" => self.raw_receipts(params),
            "debug_traceTransaction" => self.trace_transaction(params),
            "debug_traceBlockByNumber" | "debug_traceBlockByHash" => self.trace_block(params),
            _ => {
                let absent = format_args!("the method {method} does not exist/is not available");
                Err(Error::new(Error::NO_METHOD, absent))
            }
        }
    }
}
