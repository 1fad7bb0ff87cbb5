//! Ethereum's JSON-RPC.
//!
//! A request sees one set of [`Tips`], and nothing beyond its `latest`. A node that may be behind
//! tells only what it has: no absence, and nothing of the state that is called newest.

mod accounts;
mod blocks;
mod calls;
mod debug;
mod doors;
mod fees;
mod filters;
mod logs;
mod params;
mod prestate;
mod request;
mod server;
mod socket;

pub use server::serve;

use crate::chain::{Chain, Tips};
use crate::{pool, producer::Producer, standing::Standing};
use ethrex_common::U256;
use params::{Data, Params};
use serde::Serialize;
use serde_json::{Value, json};
use std::sync::Arc;

pub struct Node {
    chain: Arc<Chain>,
    producer: Option<Arc<Producer>>,
    standing: Arc<Standing>,
    /// The final block at its start.
    first: u64,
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
    const UNAVAILABLE: i32 = -32002;
    const LIMIT: i32 = -32005;
    const REVERTED: i32 = 3;

    fn new(code: i32, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), data: None }
    }

    fn refused(message: impl ToString) -> Self {
        Self::new(Self::REFUSED, message)
    }

    fn syncing() -> Self {
        Self::new(Self::UNAVAILABLE, "the node is syncing, and may lack final blocks: ask again")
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
    /// Its answer would pass for the newest, and may not be.
    is_behind: bool,
}

impl Node {
    pub fn new(
        chain: Arc<Chain>,
        producer: Option<Arc<Producer>>,
        standing: Arc<Standing>,
    ) -> Self {
        Self {
            first: chain.tips().finalized,
            chain,
            producer,
            standing,
            filters: Default::default(),
        }
    }

    fn view(&self) -> View<'_> {
        View { node: self, chain: &self.chain, tips: self.chain.tips(), is_behind: false }
    }

    /// A transaction that a later block has overtaken is harmless, so they are taken through an outage.
    fn send(&self, params: &Params) -> Result {
        if self.producer.is_none() {
            return Err(Error::refused("this node only follows: send it to the producer's"));
        }
        self.standing.await_start();
        if !self.standing.was_ever_current() {
            return Err(Error::syncing());
        }
        Ok(json!(pool::admit(&self.chain, &params.get::<Data>(0)?.0)?))
    }

    fn syncing(&self) -> Value {
        if self.standing.is_current() {
            return false.into();
        }
        let own = self.chain.tips().finalized;
        let (own, highest) = (quantity(own), quantity(own.max(self.standing.highest())));
        json!({ "startingBlock": quantity(self.first), "currentBlock": own, "highestBlock": highest })
    }

    fn read(&self, method: &str, params: &Params) -> Result {
        // These show how far the node is, or go on from where they were.
        let is_relative = method.contains("Filter") && method != "eth_getFilterLogs"
            || ["eth_blockNumber", "eth_getBlockByNumber"].contains(&method);
        let ask = || {
            let is_behind = !self.standing.is_current();
            let view = View { is_behind: is_behind && !is_relative, ..self.view() };
            match view.answer(method, params)? {
                Value::Null if is_behind => Err(Error::syncing()),
                found => Ok(found),
            }
        };
        ask().or_else(|error| {
            if error.code != Error::UNAVAILABLE {
                return Err(error);
            }
            self.standing.await_start();
            ask()
        })
    }

    /// The answer to a request or a batch. None if none has asked for one.
    pub fn respond(&self, text: &[u8]) -> Option<String> {
        server::respond(text, |method, params| self.answer(method, params))
    }

    fn answer(&self, method: &str, params: &Params) -> Result {
        let chain_id = self.chain.store.config.chain_id;
        Ok(match method {
            "eth_sendRawTransaction" => self.send(params)?,
            "eth_chainId" => quantity(chain_id),
            "net_version" => chain_id.to_string().into(),
            "web3_clientVersion" => concat!("lattice-evm/v", env!("CARGO_PKG_VERSION")).into(),
            "web3_sha3" => json!(ethrex_common::utils::keccak(params.get::<Data>(0)?.0)),
            "eth_accounts" => json!([]),
            "eth_blobBaseFee" => quantity(1),
            "eth_syncing" => self.syncing(),
            "net_listening" => true.into(),
            "net_peerCount" => quantity(0),
            _ => self.read(method, params)?,
        })
    }
}

impl View<'_> {
    fn demand_current(&self) -> Result<()> {
        if self.is_behind { Err(Error::syncing()) } else { Ok(()) }
    }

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
