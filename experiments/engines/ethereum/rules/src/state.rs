//! The state that the EVM sees: the parent's trie, and what this block has changed.

use crate::trie::{self, Node, Preimages};
use alloc::{collections::BTreeMap, vec::Vec};
use alloy_consensus::Header;
use alloy_primitives::{Address, B256, KECCAK256_EMPTY, U256, keccak256, map::AddressMap};
use alloy_rlp::Decodable;
use alloy_trie::{EMPTY_ROOT_HASH, TrieAccount};
use core::convert::Infallible;
use revm::state::{Account, AccountInfo, Bytecode};

struct Entry {
    key: B256,
    account: Option<TrieAccount>,
    written: BTreeMap<U256, U256>,
    changed: bool,
}

pub struct State<'a, P> {
    known: &'a P,
    root: B256,
    accounts: AddressMap<Entry>,
    code: BTreeMap<B256, Bytecode>,
    /// The hashes of the parent and its ancestors, as far as they have been asked for.
    ancestors: Vec<B256>,
    parent_number: u64,
}

impl<P> core::fmt::Debug for State<'_, P> {
    fn fmt(&self, _: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        Ok(())
    }
}

impl<'a, P: Preimages> State<'a, P> {
    pub fn new(known: &'a P, parent: &Header, hash: B256) -> Self {
        let (accounts, code, ancestors) = (AddressMap::default(), BTreeMap::new(), [hash].into());
        Self { known, root: parent.state_root, accounts, code, ancestors, parent_number: parent.number }
    }

    fn entry(&mut self, address: Address) -> &mut Entry {
        self.accounts.entry(address).or_insert_with(|| {
            let key = keccak256(address);
            let found = trie::get(self.known, self.root, key);
            let account = found.map(|mut rlp| TrieAccount::decode(&mut rlp).unwrap());
            Entry { key, account, written: BTreeMap::new(), changed: false }
        })
    }

    pub fn into_root(self) -> B256 {
        let (mut state, mut changes, mut removed) = (Node::at(self.root), Vec::new(), Vec::new());
        for entry in self.accounts.into_values().filter(|entry| entry.changed) {
            let value = entry.account.map(|mut account| {
                let mut storage = Node::at(account.storage_root);
                for (slot, value) in entry.written {
                    let value = (!value.is_zero()).then(|| alloy_rlp::encode(value));
                    storage.set(self.known, keccak256(B256::from(slot)), value);
                }
                account.storage_root = storage.root(self.known);
                alloy_rlp::encode(account)
            });
            match value {
                Some(value) => changes.push((entry.key, value)),
                None if trie::get(self.known, self.root, entry.key).is_none() => {}
                None => removed.push(entry.key),
            }
        }
        // A validator cannot look up what `update` makes, so removals take the general way.
        if removed.is_empty() && !changes.is_empty() {
            changes.sort_unstable_by_key(|change| U256::from_be_bytes(change.0.0));
            return trie::update(self.known, self.root, 0, &changes);
        }
        changes.into_iter().for_each(|(key, value)| state.set(self.known, key, Some(value)));
        removed.into_iter().for_each(|key| state.set(self.known, key, None));
        state.root(self.known)
    }
}

impl<P: Preimages> revm::Database for State<'_, P> {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        Ok(self.entry(address).account.map(|account| AccountInfo {
            balance: account.balance,
            nonce: account.nonce,
            code_hash: account.code_hash,
            code: None,
            ..Default::default()
        }))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        if hash == KECCAK256_EMPTY {
            return Ok(Bytecode::new());
        }
        let load = || {
            let bytes = alloy_primitives::Bytes::copy_from_slice(self.known.get(&hash));
            Bytecode::new_raw_checked(bytes.clone()).unwrap_or_else(|_| Bytecode::new_legacy(bytes))
        };
        Ok(self.code.entry(hash).or_insert_with(load).clone())
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        let known = self.known;
        let entry = self.entry(address);
        if let Some(value) = entry.written.get(&slot) {
            return Ok(*value);
        }
        let root = entry.account.map_or(EMPTY_ROOT_HASH, |account| account.storage_root);
        let found = trie::get(known, root, keccak256(B256::from(slot)));
        Ok(found.map_or(U256::ZERO, |mut rlp| U256::decode(&mut rlp).unwrap()))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        let back = (self.parent_number - number) as usize;
        while self.ancestors.len() <= back {
            let mut oldest = self.known.get(self.ancestors.last().unwrap());
            self.ancestors.push(Header::decode(&mut oldest).unwrap().parent_hash);
        }
        Ok(self.ancestors[back])
    }
}

impl<P: Preimages> revm::DatabaseCommit for State<'_, P> {
    fn commit(&mut self, changes: AddressMap<Account>) {
        for (address, change) in changes.into_iter().filter(|(_, change)| change.is_touched()) {
            let gone = change.is_selfdestructed() || change.is_empty();
            if let Some(code) = change.info.code.as_ref().filter(|code| !gone && !code.is_empty()) {
                self.code.entry(change.info.code_hash).or_insert_with(|| {
                    self.known.put(change.info.code_hash, code.original_byte_slice());
                    code.clone()
                });
            }
            let entry = self.entry(address);
            entry.changed = true;
            if gone || change.is_created() {
                (entry.account, entry.written) = (None, BTreeMap::new());
            }
            if !gone {
                let account = entry.account.get_or_insert_default();
                account.nonce = change.info.nonce;
                account.balance = change.info.balance;
                account.code_hash = change.info.code_hash;
                let slots = change.changed_storage_slots();
                entry.written.extend(slots.map(|(slot, value)| (*slot, value.present_value)));
            }
        }
    }
}
