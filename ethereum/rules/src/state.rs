//! The state that the EVM sees: the parent's trie, and what this block has changed.

use crate::source::{Item, Source, Trie};
use crate::{Flaw, trie};
use alloc::{collections::BTreeMap, vec, vec::Vec};
use alloy_consensus::Header;
use alloy_primitives::map::{AddressMap, Entry as Slot, U256Map};
use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use alloy_trie::{EMPTY_ROOT_HASH, TrieAccount};
use core::fmt;
use revm::state::{Account, AccountInfo, Bytecode};

struct Entry {
    key: B256,
    account: Option<TrieAccount>,
    written: U256Map<U256>,
    changed: bool,
}

pub struct State<S> {
    source: S,
    root: B256,
    accounts: AddressMap<Entry>,
    code: BTreeMap<B256, Bytecode>,
    /// The hashes of the parent and its ancestors, as far as they have been asked for.
    ancestors: Vec<B256>,
    parent_number: u64,
    /// What the witness was found to lack. It voids the block, whatever the EVM makes of the error.
    lack: Option<Flaw>,
    /// What has been read from the source since the last commit.
    new_accounts: Vec<Address>,
    new_code: Vec<B256>,
}

/// The witness lacks something, which [`State::lack`] names.
#[derive(Debug)]
pub struct Lack;

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the witness is incomplete")
    }
}

impl core::error::Error for Lack {}
impl revm::context::DBErrorMarker for Lack {}

impl<S> fmt::Debug for State<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("State")
    }
}

/// A genesis can hold code that only begins like a delegation.
pub fn bytecode(bytes: &[u8]) -> Bytecode {
    let bytes = Bytes::copy_from_slice(bytes);
    Bytecode::new_raw_checked(bytes.clone()).unwrap_or_else(|_| Bytecode::new_legacy(bytes))
}

impl<S: Source> State<S> {
    pub(crate) fn new(source: S, parent: &Header, parent_hash: B256) -> Self {
        Self {
            source,
            root: parent.state_root,
            accounts: AddressMap::default(),
            code: BTreeMap::new(),
            ancestors: vec![parent_hash],
            parent_number: parent.number,
            lack: None,
            new_accounts: Vec::new(),
            new_code: Vec::new(),
        }
    }

    pub fn lack(&self) -> Option<Flaw> {
        self.lack
    }

    /// Drops what has been read since the last commit.
    pub(crate) fn forget(&mut self) {
        self.new_accounts.drain(..).for_each(|address| _ = self.accounts.remove(&address));
        self.new_code.drain(..).for_each(|hash| _ = self.code.remove(&hash));
        self.ancestors.truncate(1);
        self.lack = None;
    }

    pub(crate) fn into_root(mut self) -> Result<(B256, S), Flaw> {
        self.lack.map_or(Ok(()), Err)?;
        let mut changes = Vec::with_capacity(self.accounts.len());
        for mut entry in self.accounts.into_values().filter(|entry| entry.changed) {
            if let Some(TrieAccount { storage_root, .. }) = &mut entry.account {
                let slots = entry.written.into_iter().map(|(slot, value)| {
                    let value = (!value.is_zero()).then(|| alloy_rlp::encode(value));
                    (keccak256(B256::from(slot)), value)
                });
                let mut storage = Trie(&mut self.source, Some(entry.key));
                *storage_root = trie::update(&mut storage, *storage_root, slots.collect())?;
            }
            changes.push((entry.key, entry.account.map(alloy_rlp::encode)));
        }
        Ok((trie::update(&mut Trie(&mut self.source, None), self.root, changes)?, self.source))
    }

    fn noting<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T, Flaw>) -> Result<T, Lack> {
        read(self).map_err(|flaw| {
            self.lack = Some(flaw);
            Lack
        })
    }

    fn entry(&mut self, address: Address) -> Result<&mut Entry, Flaw> {
        Ok(match self.accounts.entry(address) {
            Slot::Occupied(known) => known.into_mut(),
            Slot::Vacant(room) => {
                let key = keccak256(address);
                let account = trie::get(&mut Trie(&mut self.source, None), self.root, key)?;
                self.new_accounts.push(address);
                room.insert(Entry { key, account, written: U256Map::default(), changed: false })
            }
        })
    }

    fn apply(&mut self, address: Address, change: &Account) -> Result<(), Flaw> {
        let gone = change.is_selfdestructed() || change.is_empty();
        if let Some(code) = change.info.code.as_ref().filter(|code| !gone && !code.is_empty()) {
            // Any other was read from the source, or has been here before.
            self.code.entry(change.info.code_hash).or_insert_with(|| {
                self.source.set_code(change.info.code_hash, code.original_byte_slice());
                code.clone()
            });
        }
        let entry = self.entry(address)?;
        entry.changed = true;
        if gone || change.is_created() {
            (entry.account, entry.written) = (None, U256Map::default());
        }
        if !gone {
            let account = entry.account.get_or_insert_default();
            account.nonce = change.info.nonce;
            account.balance = change.info.balance;
            account.code_hash = change.info.code_hash;
            let slots = change.changed_storage_slots();
            entry.written.extend(slots.map(|(slot, value)| (*slot, value.present_value)));
        }
        Ok(())
    }
}

impl<S: Source> revm::Database for State<S> {
    type Error = Lack;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Lack> {
        let account = self.noting(|state| Ok(state.entry(address)?.account))?;
        Ok(account.map(|TrieAccount { balance, nonce, code_hash, .. }| AccountInfo {
            balance,
            nonce,
            code_hash,
            code: None,
            ..Default::default()
        }))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Lack> {
        if hash == KECCAK256_EMPTY {
            return Ok(Bytecode::new());
        }
        if let Some(code) = self.code.get(&hash) {
            return Ok(code.clone());
        }
        let code = bytecode(self.noting(|state| state.source.get(hash, Item::Code))?.as_ref());
        self.code.insert(hash, code.clone());
        self.new_code.push(hash);
        Ok(code)
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Lack> {
        self.noting(|state| {
            let entry = state.entry(address)?;
            if let Some(value) = entry.written.get(&slot) {
                return Ok(*value);
            }
            let root = entry.account.map_or(EMPTY_ROOT_HASH, |account| account.storage_root);
            let (owner, key) = (Some(entry.key), keccak256(B256::from(slot)));
            Ok(trie::get(&mut Trie(&mut state.source, owner), root, key)?.unwrap_or_default())
        })
    }

    /// The EVM asks only for the 256 blocks before this one.
    fn block_hash(&mut self, number: u64) -> Result<B256, Lack> {
        self.noting(|state| {
            let back = (state.parent_number - number) as usize;
            while let Some(&oldest) = state.ancestors.last()
                && state.ancestors.len() <= back
            {
                let number = state.parent_number + 1 - state.ancestors.len() as u64;
                state.ancestors.push(state.source.header(oldest, number)?.parent_hash);
            }
            Ok(state.ancestors[back])
        })
    }
}

impl<S: Source> revm::DatabaseCommit for State<S> {
    fn commit(&mut self, changes: AddressMap<Account>) {
        for (address, change) in changes.iter().filter(|(_, change)| change.is_touched()) {
            _ = self.noting(|state| state.apply(*address, change));
        }
        self.new_accounts.clear();
        self.new_code.clear();
    }
}
