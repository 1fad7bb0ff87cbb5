//! A genesis as a block and its state. ethrex would take minutes over a million accounts.

use super::Mined;
use crate::store::{Key, Layer, Store, data_files};
use alloy_primitives::B256;
use anyhow::Result;
use ethrex_common::constants::EMPTY_TRIE_HASH;
use ethrex_common::types::{AccountState, Block, ChainConfig, Genesis, GenesisAccount};
use ethrex_common::{H256, U256, utils::keccak};
use ethrex_rlp::encode::RLPEncode;
use lattice_evm_rules::trie::{self, Change, Nodes, Place};
use rayon::prelude::*;
use std::{convert::Infallible, path::Path};

/// A trie that was empty before, and its owner.
struct NewTrie(Option<H256>, Layer);

impl Nodes for NewTrie {
    type Node = [u8; 0];
    type Error = Infallible;

    fn get(&mut self, _: B256, _: Place) -> Result<[u8; 0], Infallible> {
        unreachable!("an empty trie has no node")
    }

    fn set(&mut self, place: Place, node: Option<(B256, Vec<u8>)>) {
        let node = node.map(|(hash, node)| (H256(hash.0), node.into()));
        self.1.push((Key::Node(self.0, place).bytes(), node));
    }
}

fn new_trie(owner: Option<H256>, leaves: Vec<Change>) -> (H256, Layer) {
    let mut new = NewTrie(owner, vec![]);
    let Ok(root) = trie::update(&mut new, EMPTY_TRIE_HASH.0.into(), leaves);
    (H256(root.0), new.1)
}

fn account(key: H256, account: &GenesisAccount) -> (Change, Layer) {
    let used = account.storage.iter().filter(|(_, value)| !value.is_zero());
    let leaf = |(slot, value): (&U256, &U256)| {
        (keccak(slot.to_big_endian()).0.into(), Some(value.encode_to_vec()))
    };
    let (storage_root, mut layer) = new_trie(Some(key), used.map(leaf).collect());
    let (nonce, balance, code_hash) = (account.nonce, account.balance, keccak(&account.code));
    if !account.code.is_empty() {
        layer.push((Key::Code(code_hash).bytes(), Some((code_hash, account.code.clone()))));
    }
    let state = AccountState { nonce, balance, storage_root, code_hash };
    ((key.0.into(), Some(state.encode_to_vec())), layer)
}

pub struct First {
    pub block: Block,
    pub config: ChainConfig,
    state: Layer,
}

impl First {
    pub fn new(mut genesis: Genesis) -> Self {
        let alloc = std::mem::take(&mut genesis.alloc).into_par_iter();
        let accounts = alloc.map(|(address, it)| account(keccak(address), &it));
        let (leaves, layers): (Vec<_>, Vec<_>) = accounts.unzip();
        let (root, mut state) = new_trie(None, leaves);
        state.extend(layers.into_iter().flatten());
        let mut block = genesis.get_block();
        (block.header.state_root, block.header.hash) = (root, Default::default());
        Self { block, config: genesis.config, state }
    }

    /// Unless the folder has a whole state already.
    pub fn write(mut self, folder: &Path) -> Result<Store> {
        let store = Store::open(folder, self.config, data_files(folder)?.is_empty())?;
        if !store.is_founded()? {
            self.state.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
            store.found(&Mined::new(self.block, vec![]), &self.state)?;
        }
        Ok(store)
    }
}
