//! A producing node without its threads and its gateway, so that a test decides what happens when.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Signature, TxKind, U256};
use ethrex_common::{H256, types::Genesis};
use ethrex_crypto::NativeCrypto;
use lattice_evm::block::{Sealed, cost::Cost};
use lattice_evm::chain::{self, Chain};
use lattice_evm::gateway::{Gateway, Path};
use lattice_evm::{devnet, genesis, pool, producer::Producer, rpc, standing::Standing};
use lattice_protocol::BlockId;
use lattice_rules_sdk::mail;
use serde_json::{Value, json};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::runtime::{EnterGuard, Runtime};

pub const CHAIN_ID: u64 = 7777;
pub const ETHER: u64 = 10u64.pow(18);
/// The accounts below this have money.
pub const FUNDED: u64 = 10;

pub fn runtime() -> EnterGuard<'static> {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    RUNTIME.enter()
}

pub fn address(account: u64) -> Address {
    devnet::account(account).0.0.into()
}

pub fn genesis(edit: impl FnOnce(&mut Value)) -> Genesis {
    let fund = (0..FUNDED).map(|account| devnet::account(account).0).collect();
    let mut json = genesis::make(&genesis::Args { chain_id: CHAIN_ID, fund });
    edit(&mut json);
    serde_json::from_str(&json.to_string()).unwrap()
}

/// A transfer of nothing.
pub fn transfer(nonce: u64) -> TxEip1559 {
    let (to, max_fee_per_gas) = (TxKind::Call(address(9)), 10u128.pow(10));
    TxEip1559 {
        chain_id: CHAIN_ID,
        nonce,
        gas_limit: 21_000,
        max_fee_per_gas,
        to,
        ..Default::default()
    }
}

pub fn signature(account: u64, hash: [u8; 32]) -> Signature {
    let message = secp256k1::Message::from_digest(hash);
    let signed = secp256k1::SECP256K1.sign_ecdsa_recoverable(&message, &devnet::key(account));
    let (id, r_and_s) = signed.serialize_compact();
    let [r, s] = [&r_and_s[..32], &r_and_s[32..]].map(U256::from_be_slice);
    Signature::new(r, s, i32::from(id) == 1)
}

pub fn sign<T: SignableTransaction<Signature>>(account: u64, tx: T) -> Vec<u8>
where
    TxEnvelope: From<alloy_consensus::Signed<T>>,
{
    let signature = signature(account, tx.signature_hash().0);
    TxEnvelope::from(tx.into_signed(signature)).encoded_2718()
}

pub fn gateway(url: &str) -> Gateway {
    Gateway::new(Path::new(url.parse().unwrap(), None, false).unwrap(), "notes".parse().unwrap())
}

pub struct Bench {
    pub chain: Arc<Chain>,
    producer: Arc<Producer>,
    /// That of a node which was started long ago.
    pub standing: Arc<Standing>,
    pub budget: Cost,
    _runtime: EnterGuard<'static>,
    pub data: Arc<tempfile::TempDir>,
}

impl Bench {
    pub fn new(edit: impl FnOnce(&mut Value)) -> Self {
        let data = tempfile::tempdir().unwrap();
        chain::found(data.path(), genesis(edit)).unwrap();
        Self::open(data.into())
    }

    pub fn open(data: Arc<tempfile::TempDir>) -> Self {
        let (_runtime, chain) = (runtime(), Arc::new(Chain::open(data.path()).unwrap()));
        let unused = gateway("http://127.0.0.1:0").into();
        let producer = Producer::new(chain.clone(), unused, Default::default()).into();
        let standing = Standing::since(Instant::now() - Duration::from_secs(60)).into();
        let budget = Cost::budget(1000, 40_000_000_000, 5 << 20);
        Self { chain, producer, standing, budget, _runtime, data }
    }

    /// Stops the node.
    pub fn close(self) -> Arc<tempfile::TempDir> {
        self.data
    }

    pub fn send(&self, account: u64, tx: TxEip1559) -> H256 {
        pool::admit(&self.chain, &sign(account, tx)).unwrap()
    }

    pub fn is_pooled(&self, hash: H256) -> bool {
        self.chain.pool.lock().get(hash).is_some()
    }

    /// The next block, which the rules have passed.
    pub fn fill(&self) -> Sealed {
        let parent = self.chain.line.lock().head();
        let sealed = self.producer.fill(&parent, self.budget).unwrap().unwrap();
        let validate = || lattice_evm_rules::validate(&parent.hash().0, &sealed.body);
        let now_ms = sealed.block.header.timestamp * 1000;
        let verdict = mail::with(Default::default(), now_ms, validate).unwrap().0;
        assert_eq!(verdict, Ok(sealed.block.hash().0));
        sealed
    }

    /// Adds that block, and gives its transactions. All of them have succeeded.
    pub fn build(&self) -> Vec<H256> {
        let sealed = self.fill();
        assert!(sealed.receipts.iter().all(|it| it.succeeded));
        let hashes =
            sealed.block.body.transactions.iter().map(|tx| tx.hash(&NativeCrypto)).collect();
        self.chain.append(sealed).unwrap();
        hashes
    }

    pub fn finalize(&self) {
        let head = self.chain.line.lock().head().hash();
        assert!(self.chain.finalize(head, BlockId::ZERO).unwrap());
    }

    pub fn roll_back(&self) {
        self.chain.roll_back(&mut self.chain.line.lock(), 0).unwrap();
    }

    /// The whole answer, with its `result` or its `error`.
    pub fn ask(&self, method: &str, params: Value) -> Value {
        let node =
            rpc::Node::new(self.chain.clone(), Some(self.producer.clone()), self.standing.clone());
        let request = json!({ "id": 1, "method": method, "params": params }).to_string();
        node.respond(request.as_bytes()).unwrap().parse().unwrap()
    }
}
