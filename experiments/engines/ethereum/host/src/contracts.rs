//! The contracts in the first state, and the calls of them.

use crate::Store;
use alloy_primitives::{Address, B256, U256, hex, keccak256};
use alloy_trie::TrieAccount;
use evm_rules::trie::{Node, keep};

const LOOP: Address = Address::repeat_byte(0x11);
const ROUTER: Address = Address::repeat_byte(0x22);
const PAIR: Address = Address::repeat_byte(0x33);
const TOKENS: [Address; 2] = [Address::repeat_byte(0x44), Address::repeat_byte(0x55)];
const RESERVE: u64 = 1 << 60;

fn word(address: Address) -> U256 {
    address.into_word().into()
}

fn words(all: &[U256]) -> Vec<u8> {
    all.iter().flat_map(U256::to_be_bytes::<32>).collect()
}

/// The callee, the gas and the input.
pub fn call(kind: &str, sender: Address) -> Option<(Address, u64, Vec<u8>)> {
    let encode = |name: &str, arguments: &[U256]| [&keccak256(name)[..4], &words(arguments)].concat();
    let pay = encode("transfer(address,uint256)", &[word(PAIR), U256::from(1_000)]);
    let swap = encode("swap(uint256,uint256,address,bytes)", &[U256::ZERO, U256::from(900), word(sender), U256::from(128), U256::ZERO]);
    match kind {
        "arithmetic" => Some((LOOP, 15_000_000, Vec::new())),
        "swaps" => Some((ROUTER, 400_000, [pay, swap].concat())),
        _ => None,
    }
}

pub fn deploy(store: &Store, state: &mut Node, folder: Option<&String>) {
    let mut put = |address: Address, code: &str, slots: &[(U256, U256)]| {
        let mut storage = Node::Empty;
        slots.iter().for_each(|(slot, value)| storage.set(store, keccak256(B256::from(*slot)), Some(alloy_rlp::encode(value))));
        let code_hash = keep(store, &hex::decode(code.replace(' ', "")).unwrap());
        let account = TrieAccount { nonce: 1, balance: U256::ZERO, storage_root: storage.root(store), code_hash };
        state.set(store, keccak256(address), Some(alloy_rlp::encode(account)));
    };
    // For i from 200,000 down to 1: x = (x * x + i) xor (that >> 7).
    put(LOOP, "33 62030d40 5b 90 80 02 81 01 80 6007 1c 18 90 6001 90 03 80 6005 57 00", &[]);
    let Some(folder) = folder else { return };
    let built = |name: &str| {
        let file: serde_json::Value = serde_json::from_slice(&std::fs::read(format!("{folder}/{name}.json")).unwrap()).unwrap();
        file["evm"]["deployedBytecode"]["object"].as_str().unwrap().to_owned()
    };
    // It passes 68 bytes of its input to the first token and 164 to the pair, and fails unless both succeed.
    let router = format!("36 5f 5f 37 5f 5f 6044 5f 5f 73{:x} 5a f1 5f 5f 60a4 6044 5f 73{PAIR:x} 5a f1 16 6044 57 fe 5b", TOKENS[0]);
    put(ROUTER, &router, &[]);
    let reserve = U256::from(RESERVE);
    let balances = [PAIR, ROUTER].map(|holder| (keccak256(words(&[word(holder), U256::ONE])).into(), reserve));
    TOKENS.into_iter().for_each(|token| put(token, &built("ERC20"), &balances));
    let slots = [(6, word(TOKENS[0])), (7, word(TOKENS[1])), (8, reserve << 112 | reserve), (12, U256::ONE)];
    put(PAIR, &built("UniswapV2Pair"), &slots.map(|(slot, value)| (U256::from(slot), value)));
}
