//! A genesis as a block and its tries. ethrex would take minutes over a million accounts.

use crate::wait;
use alloy_primitives::B256;
use anyhow::Result;
use ethrex_common::types::{AccountState, Block, ChainConfig, Code, Genesis, GenesisAccount};
use ethrex_common::{H256, U256, utils::keccak};
use ethrex_crypto::NativeCrypto;
use ethrex_rlp::encode::RLPEncode;
use ethrex_storage::Store;
use ethrex_trie::{EMPTY_TRIE_HASH, Nibbles};
use lattice_evm_rules::trie::{self, Change, Nodes, Place};
use rayon::prelude::*;
use std::convert::Infallible;

const NODES_IN_A_WRITE: usize = 50_000;

/// The nodes of a trie that was empty before.
#[derive(Default)]
struct NewTrie(Vec<(Nibbles, Vec<u8>)>);

impl Nodes for NewTrie {
    type Node = [u8; 0];
    type Error = Infallible;

    fn get(&mut self, _: B256, _: Place) -> Result<[u8; 0], Infallible> {
        unreachable!("an empty trie has no node")
    }

    fn set(&mut self, place: Place, node: Vec<u8>) {
        self.0.push((Nibbles::from_hex(place.nibbles().collect()), node));
    }
}

impl NewTrie {
    fn of(leaves: Vec<Change>) -> (H256, Self) {
        let mut new = Self::default();
        let Ok(root) = trie::update(&mut new, EMPTY_TRIE_HASH.0.into(), leaves);
        (H256(root.0), new)
    }
}

pub struct First {
    pub block: Block,
    pub config: ChainConfig,
    /// With the key of the account whose storage it is.
    tries: Vec<(Option<H256>, NewTrie)>,
    code: Vec<Code>,
}

fn account(key: H256, account: &GenesisAccount) -> (Change, (Option<H256>, NewTrie)) {
    let used = account.storage.iter().filter(|(_, value)| !value.is_zero());
    let leaf = |(slot, value): (&U256, &U256)| {
        (keccak(slot.to_big_endian()).0.into(), Some(value.encode_to_vec()))
    };
    let (storage_root, storage) = NewTrie::of(used.map(leaf).collect());
    let (nonce, balance, code_hash) = (account.nonce, account.balance, keccak(&account.code));
    let state = AccountState { nonce, balance, storage_root, code_hash };
    ((key.0.into(), Some(state.encode_to_vec())), (Some(key), storage))
}

impl First {
    pub fn new(mut genesis: Genesis) -> Self {
        let alloc = std::mem::take(&mut genesis.alloc);
        let accounts = alloc.par_iter().map(|(address, it)| account(keccak(address), it));
        let (leaves, mut tries): (Vec<_>, Vec<_>) = accounts.unzip();
        let (root, state) = NewTrie::of(leaves);
        tries.retain(|(_, storage)| !storage.0.is_empty());
        tries.push((None, state));
        let mut block = genesis.get_block();
        (block.header.state_root, block.header.hash) = (root, Default::default());
        let code = alloc.into_values().map(|account| account.code).filter(|code| !code.is_empty());
        let code = code.map(|code| Code::from_bytecode(code, &NativeCrypto)).collect();
        Self { block, config: genesis.config, tries, code }
    }

    pub fn write(self, store: &mut Store) -> Result<()> {
        self.tries.into_par_iter().try_for_each(|(owner, NewTrie(nodes))| {
            let trie = match owner {
                Some(owner) => store.open_direct_storage_trie(owner, EMPTY_TRIE_HASH)?,
                None => store.open_direct_state_trie(EMPTY_TRIE_HASH)?,
            };
            let mut writes = nodes.chunks(NODES_IN_A_WRITE);
            anyhow::Ok(writes.try_for_each(|nodes| trie.db().put_batch(nodes.into()))?)
        })?;
        let hash = self.block.hash();
        wait(async {
            store.set_chain_config(&self.config).await?;
            for code in self.code.into_iter().chain([Code::default()]) {
                store.add_account_code(code).await?;
            }
            store.add_block(self.block).await?;
            store.update_earliest_block_number(0).await?;
            Ok(store.forkchoice_update(vec![], 0, hash, None, None).await?)
        })
    }
}
