//! The state after one block, read from ethrex's store with the rules' own trie.
//!
//! The store files nodes by their place, and silently gives a newer one once it has pruned a state.
//! So each is checked against its hash: a read is right, or it is an error.

use alloy_primitives::B256;
use bytes::Bytes;
use ethrex_common::constants::EMPTY_KECCAK_HASH;
use ethrex_common::types::{
    AccountState, AccountUpdate, BlockHeader, ChainConfig, Code, CodeMetadata,
};
use ethrex_common::{Address, H256, U256, utils::keccak};
use ethrex_levm::{db::Database, errors::DatabaseError};
use ethrex_rlp::{decode::RLPDecode, encode::RLPEncode};
use ethrex_storage::{AccountUpdatesList, Store};
use ethrex_trie::{EMPTY_TRIE_HASH, Nibbles, Trie};
use lattice_evm_rules::trie::{self, Nodes, Place};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::{collections::hash_map::Entry, fmt::Display};

type Result<T> = std::result::Result<T, DatabaseError>;
type Writes = FxHashMap<Vec<u8>, Vec<u8>>;

pub struct State {
    store: Store,
    header: BlockHeader,
    reads: Mutex<Reads>,
}

#[derive(Default)]
struct Reads {
    witness: Witness,
    /// By the key of the account whose storage it is.
    tries: FxHashMap<Option<H256>, Trie>,
    accounts: FxHashMap<Address, Option<AccountState>>,
    /// The hashes before this block's, as far as they have been asked for.
    ancestors: Vec<H256>,
}

/// All that has been read, by hash.
#[derive(Default)]
struct Witness {
    items: FxHashMap<H256, Bytes>,
    bytes: usize,
    limit: Option<usize>,
}

impl Witness {
    fn note(&mut self, hash: H256, item: Bytes) -> Result<()> {
        let length = item.len() + 3;
        if self.items.insert(hash, item).is_none() {
            self.bytes += length;
        }
        let fits = self.limit.is_none_or(|limit| self.bytes <= limit);
        fits.then_some(()).ok_or_else(|| fault("it reads too much of the state"))
    }
}

fn fault(why: impl Display) -> DatabaseError {
    DatabaseError::Custom(why.to_string())
}

/// One trie, while it is read or updated.
struct Opened<'a> {
    trie: &'a Trie,
    witness: &'a mut Witness,
    number: u64,
    writes: Writes,
    path: Option<Vec<Bytes>>,
}

impl Nodes for Opened<'_> {
    type Node = Bytes;
    type Error = DatabaseError;

    fn get(&mut self, hash: B256, place: Place) -> Result<Bytes> {
        let hash = H256(hash.0);
        let node = match self.witness.items.get(&hash) {
            Some(known) => known.clone(),
            None => {
                let found = self.trie.db().get(Nibbles::from_hex(place.nibbles().collect()));
                let found = found.map_err(fault)?.filter(|node| keccak(node) == hash);
                let number = self.number;
                let pruned =
                    || fault(format!("missing trie node: block {number}'s state is pruned"));
                let node = Bytes::from(found.ok_or_else(pruned)?);
                self.witness.note(hash, node.clone())?;
                node
            }
        };
        self.path.iter_mut().for_each(|path| path.push(node.clone()));
        Ok(node)
    }

    fn set(&mut self, place: Place, node: Vec<u8>) {
        self.writes.insert(place.nibbles().collect(), node);
    }
}

impl Opened<'_> {
    fn read<T: RLPDecode>(&mut self, root: H256, key: H256) -> Result<Option<T>> {
        Ok(trie::get::<_, Decoded<T>>(self, root.0.into(), key.0.into())?.map(|it| it.0))
    }

    fn update(
        mut self,
        root: &mut H256,
        all: Vec<trie::Change>,
    ) -> Result<Vec<(Nibbles, Vec<u8>)>> {
        *root = H256(trie::update(&mut self, root.0.into(), all)?.0);
        Ok(self.writes.into_iter().map(|(place, node)| (Nibbles::from_hex(place), node)).collect())
    }
}

/// Lets the rules' library decode one of ethrex's types.
struct Decoded<T>(T);

impl<T: RLPDecode> alloy_rlp::Decodable for Decoded<T> {
    fn decode(rlp: &mut &[u8]) -> alloy_rlp::Result<Self> {
        T::decode(rlp).map(Self).map_err(|_| alloy_rlp::Error::Custom("another type"))
    }
}

impl State {
    pub fn after(store: &Store, header: &BlockHeader) -> Self {
        let mut reads = Reads { ancestors: vec![header.parent_hash], ..Reads::default() };
        _ = reads.witness.note(header.hash(), header.encode_to_vec().into());
        Self { store: store.clone(), header: header.clone(), reads: Mutex::new(reads) }
    }

    fn open<'a>(&self, reads: &'a mut Reads, owner: Option<H256>) -> Result<Opened<'a>> {
        let (store, root, number) = (&self.store, self.header.state_root, self.header.number);
        let trie = match (reads.tries.entry(owner), owner) {
            (Entry::Occupied(open), _) => open.into_mut(),
            (Entry::Vacant(room), None) => room.insert(store.open_state_trie(root).map_err(fault)?),
            (Entry::Vacant(room), Some(owner)) => {
                room.insert(store.open_storage_trie(owner, root, EMPTY_TRIE_HASH).map_err(fault)?)
            }
        };
        Ok(Opened {
            trie,
            witness: &mut reads.witness,
            number,
            writes: Writes::default(),
            path: None,
        })
    }

    pub fn account(&self, address: Address) -> Result<AccountState> {
        let reads = &mut *self.reads.lock();
        if let Some(known) = reads.accounts.get(&address) {
            return Ok(known.unwrap_or_default());
        }
        let found = self.open(reads, None)?.read(self.header.state_root, keccak(address))?;
        reads.accounts.insert(address, found);
        Ok(found.unwrap_or_default())
    }

    /// The nodes on the way to an account, or to one of its slots.
    pub fn proof(&self, address: Address, slot: Option<H256>) -> Result<Vec<Bytes>> {
        let (storage, key) = (self.account(address)?.storage_root, keccak(address));
        let reads = &mut *self.reads.lock();
        let mut trie = Opened { path: Some(vec![]), ..self.open(reads, slot.map(|_| key))? };
        match slot {
            None => _ = trie.read::<AccountState>(self.header.state_root, key)?,
            Some(slot) => _ = trie.read::<U256>(storage, keccak(slot))?,
        }
        Ok(trie.path.unwrap_or_default())
    }

    /// The new root, and what the store must write for it.
    pub fn update(&self, changes: Vec<AccountUpdate>) -> Result<AccountUpdatesList> {
        let (mut accounts, mut storage_updates, mut code_updates) = (vec![], vec![], vec![]);
        for change in changes {
            let (key, mut account) = (keccak(change.address), self.account(change.address)?);
            if change.removed_storage {
                account.storage_root = EMPTY_TRIE_HASH;
            }
            if let Some(info) = change.info {
                (account.nonce, account.balance) = (info.nonce, info.balance);
                account.code_hash = info.code_hash;
            }
            code_updates.extend(change.code.map(|code| (account.code_hash, code)));
            if !change.removed && !change.added_storage.is_empty() {
                let slots = change.added_storage.iter().map(|(slot, value)| {
                    (keccak(slot).0.into(), (!value.is_zero()).then(|| value.encode_to_vec()))
                });
                let reads = &mut *self.reads.lock();
                let trie = self.open(reads, Some(key))?;
                storage_updates
                    .push((key, trie.update(&mut account.storage_root, slots.collect())?));
            }
            accounts.push((key.0.into(), (!change.removed).then(|| account.encode_to_vec())));
        }
        let (reads, mut state_trie_hash) = (&mut *self.reads.lock(), self.header.state_root);
        let state_updates = self.open(reads, None)?.update(&mut state_trie_hash, accounts)?;
        Ok(AccountUpdatesList { state_trie_hash, state_updates, storage_updates, code_updates })
    }

    pub fn bytes_read(&self) -> usize {
        self.reads.lock().witness.bytes
    }

    /// Reads fail once they have come to more than this, in all.
    pub fn limit_reads(&self, bytes: Option<usize>) {
        self.reads.lock().witness.limit = bytes;
    }

    /// Appends all that has been read. It is sorted, so that a block that is run again after a
    /// restart has the same body.
    pub fn write_witness(&self, body: &mut Vec<u8>) {
        let witness = &self.reads.lock().witness;
        let mut items: Vec<_> = witness.items.iter().collect();
        items.sort_unstable_by_key(|item| item.0);
        let items: Vec<&[u8]> = items.into_iter().map(|item| &item.1[..]).collect();
        body.reserve(witness.bytes + 5);
        alloy_rlp::encode_list::<_, [u8]>(&items, body);
    }
}

impl Database for State {
    fn get_account_state(&self, address: Address) -> Result<AccountState> {
        self.account(address)
    }

    fn get_storage_value(&self, address: Address, slot: H256) -> Result<U256> {
        let (root, reads) = (self.account(address)?.storage_root, &mut *self.reads.lock());
        Ok(self.open(reads, Some(keccak(address)))?.read(root, keccak(slot))?.unwrap_or_default())
    }

    fn get_block_hash(&self, number: u64) -> Result<H256> {
        let Some(back) = self.header.number.checked_sub(number + 1) else {
            return Ok(self.header.hash());
        };
        let Reads { ancestors, witness, .. } = &mut *self.reads.lock();
        while let Some(&oldest) = ancestors.last().filter(|_| ancestors.len() as u64 <= back) {
            let header = self.store.get_block_header_by_hash(oldest).map_err(fault)?;
            let header = header.ok_or_else(|| fault("an ancestor's header is missing"))?;
            witness.note(oldest, header.encode_to_vec().into())?;
            ancestors.push(header.parent_hash);
        }
        Ok(ancestors[back as usize])
    }

    fn get_chain_config(&self) -> Result<ChainConfig> {
        Ok(self.store.get_chain_config())
    }

    fn get_account_code(&self, hash: H256) -> Result<Code> {
        if hash == *EMPTY_KECCAK_HASH {
            return Ok(Code::default());
        }
        let code = self.store.get_account_code(hash).map_err(fault)?;
        let code = code.ok_or_else(|| fault("a contract's code is missing"))?;
        self.reads.lock().witness.note(hash, code.code_bytes())?;
        Ok(code)
    }

    /// A validator can learn a contract's size only from its code.
    fn get_code_metadata(&self, hash: H256) -> Result<CodeMetadata> {
        Ok(CodeMetadata { length: self.get_account_code(hash)?.len() as u64 })
    }
}
