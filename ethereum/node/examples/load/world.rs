//! The accounts and contracts of the load, and its transactions.

use anyhow::Result;
use ethrex_common::types::{EIP1559Transaction, Genesis, GenesisAccount, Transaction, TxKind};
use ethrex_common::{Address, H256, U256, evm::calculate_create_address, utils::keccak};
use ethrex_rlp::encode::PayloadRLPEncode;
use lattice_evm::{devnet, genesis};
use rayon::prelude::*;
use serde::Deserialize;
use std::collections::BTreeMap;

const CHAIN_ID: u64 = 7777;
/// The first accounts have keys. The others only receive.
pub const SENDERS: u64 = 100_000;
const TOKENS: [Address; 2] = [Address::repeat_byte(0xa0), Address::repeat_byte(0xa1)];
/// It sends no other load, so its nonces are known.
pub const DEPLOYER: u64 = SENDERS;

#[derive(Deserialize)]
pub struct Contracts {
    #[serde(with = "hex")]
    token: Vec<u8>,
    #[serde(with = "hex")]
    factory: Vec<u8>,
    #[serde(with = "hex")]
    router: Vec<u8>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Kind {
    Transfer,
    Erc20,
    Swap,
}

pub fn address(number: u64) -> Address {
    if number <= DEPLOYER { devnet::account(number).0 } else { keccak(number.to_le_bytes()).into() }
}

fn deployed(nonce: u64) -> Address {
    calculate_create_address(address(DEPLOYER), nonce)
}

fn word(number: impl Into<U256>) -> H256 {
    H256(number.into().to_big_endian())
}

/// Where Solidity keeps a mapping's entry.
fn entry(mapping: H256, key: Address) -> H256 {
    keccak([H256::from(key).0, mapping.0].as_flattened())
}

fn call(signature: &str, words: &[H256]) -> Vec<u8> {
    keccak(signature)[..4].iter().copied().chain(words.iter().flat_map(|word| word.0)).collect()
}

/// Each account has ether and both tokens, and each sender has approved the router.
pub fn genesis(contracts: &Contracts, accounts: u64) -> Result<Genesis> {
    let empty = genesis::make(&genesis::Args { chain_id: CHAIN_ID, fund: vec![] });
    let mut genesis: Genesis = serde_json::from_str(&empty.to_string())?;
    let all: Vec<_> = (0..accounts.max(DEPLOYER + 1)).into_par_iter().map(address).collect();
    let (router, much) = (deployed(1), U256::exp10(27));
    let balances = all.iter().map(|owner| (entry(word(0), *owner), much));
    let senders = all[..=DEPLOYER as usize].iter();
    let allowances = senders.map(|owner| (entry(entry(word(1), *owner), router), U256::MAX));
    let slots =
        balances.chain(allowances).map(|(slot, value)| (U256::from_big_endian(&slot.0), value));
    let storage: BTreeMap<_, _> = slots.collect();
    let plain = GenesisAccount {
        code: Default::default(),
        storage: BTreeMap::new(),
        balance: much,
        nonce: 0,
    };
    let token = GenesisAccount { code: contracts.token.clone().into(), storage, ..plain.clone() };
    genesis.alloc.extend(all.into_iter().map(|address| (address, plain.clone())));
    genesis.alloc.extend(TOKENS.map(|address| (address, token.clone())));
    Ok(genesis)
}

/// Deploys Uniswap, and fills a pool.
pub fn setup(contracts: &Contracts) -> [Vec<u8>; 3] {
    let (me, much) = (H256::from(address(DEPLOYER)), word(U256::exp10(26)));
    let factory = [&contracts.factory[..], &me.0].concat();
    let router = [&contracts.router[..], &H256::from(deployed(0)).0, &me.0].concat();
    let liquidity = call(
        "addLiquidity(address,address,uint256,uint256,uint256,uint256,address,uint256)",
        &[TOKENS[0].into(), TOKENS[1].into(), much, much, word(0), word(0), me, much],
    );
    [
        sign(DEPLOYER, 0, (TxKind::Create, 0, factory), 8_000_000),
        sign(DEPLOYER, 1, (TxKind::Create, 0, router), 8_000_000),
        sign(DEPLOYER, 2, (TxKind::Call(deployed(1)), 0, liquidity), 8_000_000),
    ]
}

pub fn transaction(kind: Kind, sender: u64, nonce: u64, receiver: u64) -> Vec<u8> {
    static ROUTER: std::sync::LazyLock<Address> = std::sync::LazyLock::new(|| deployed(1));
    let (to, value, data, gas) = match kind {
        Kind::Transfer => (address(receiver), 1, vec![], 21_000),
        Kind::Erc20 => {
            let data = call("transfer(address,uint256)", &[address(receiver).into(), word(5)]);
            (TOKENS[0], 0, data, 60_000)
        }
        Kind::Swap => {
            let [from, to] = [receiver, receiver + 1].map(|it| TOKENS[it as usize % 2].into());
            let (me, amount) = (address(sender).into(), word(1u64 << 40));
            let words = [amount, word(1), word(160), me, word(u64::MAX), word(2), from, to];
            let name = "swapExactTokensForTokens(uint256,uint256,address[],address,uint256)";
            (*ROUTER, 0, call(name, &words), 150_000)
        }
    };
    sign(sender, nonce, (TxKind::Call(to), value, data), gas)
}

fn sign(sender: u64, nonce: u64, (to, value, data): (TxKind, u64, Vec<u8>), gas: u64) -> Vec<u8> {
    let mut tx = EIP1559Transaction {
        chain_id: CHAIN_ID,
        nonce,
        max_priority_fee_per_gas: 1,
        max_fee_per_gas: 1 << 50,
        gas_limit: gas,
        to,
        value: value.into(),
        data: data.into(),
        ..Default::default()
    };
    let mut signed = vec![2];
    tx.encode_payload(&mut signed);
    let message = secp256k1::Message::from_digest(keccak(signed).0);
    let signature = secp256k1::SECP256K1.sign_ecdsa_recoverable(&message, &devnet::key(sender));
    let (id, r_and_s) = signature.serialize_compact();
    tx.signature_y_parity = i32::from(id) == 1;
    tx.signature_r = U256::from_big_endian(&r_and_s[..32]);
    tx.signature_s = U256::from_big_endian(&r_and_s[32..]);
    Transaction::EIP1559Transaction(tx).encode_canonical_to_vec()
}
