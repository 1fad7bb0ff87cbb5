//! The state after one block, read with the rules' own trie. What the rules have read is the witness.

use crate::store::{Key, Store};
use alloy_primitives::B256;
use bytes::Bytes;
use ethrex_common::constants::EMPTY_KECCAK_HASH;
use ethrex_common::types::{AccountState, BlockHeader, ChainConfig, Code, CodeMetadata};
use ethrex_common::{Address, H256, U256, utils::keccak};
use ethrex_levm::{db::Database, errors::DatabaseError};
use ethrex_rlp::decode::RLPDecode;
use lattice_evm_rules::trie::{self, Nodes, Place};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::fmt::Display;

type Result<T> = std::result::Result<T, DatabaseError>;

pub struct State {
    config: ChainConfig,
    root: H256,
    reads: Mutex<Reads>,
}

struct Reads {
    store: Store,
    number: u64,
    witness: FxHashMap<H256, Bytes>,
    /// Its hashes, in the order of their reading.
    order: Vec<H256>,
    bytes: usize,
    limit: Option<usize>,
    /// Each with its key.
    accounts: FxHashMap<Address, (H256, AccountState)>,
    /// This block's hash and its ancestors', as far as they have been asked for.
    ancestors: Vec<H256>,
}

fn fault(why: impl Display) -> DatabaseError {
    DatabaseError::Custom(why.to_string())
}

fn spelt_bytes(item: &[u8]) -> usize {
    item.len() + 3
}

impl Reads {
    fn get(&mut self, hash: H256, key: Key) -> Result<Bytes> {
        if let Some(known) = self.witness.get(&hash) {
            return Ok(known.clone());
        }
        let pruned =
            || fault(format!("missing trie node: block {}'s state is pruned", self.number));
        let item = self.store.preimage(hash, key).map_err(fault)?.ok_or_else(pruned)?;
        self.bytes += spelt_bytes(&item);
        self.witness.insert(hash, item.clone());
        self.order.push(hash);
        let fits = self.limit.is_none_or(|limit| self.bytes <= limit);
        fits.then_some(item).ok_or_else(|| fault("it reads too much of the state"))
    }

    fn trie(&mut self, owner: Option<H256>) -> Opened<'_> {
        Opened { reads: self, owner, path: None }
    }
}

/// One trie, while it is read.
struct Opened<'a> {
    reads: &'a mut Reads,
    owner: Option<H256>,
    path: Option<Vec<Bytes>>,
}

impl Nodes for Opened<'_> {
    type Node = Bytes;
    type Error = DatabaseError;

    fn get(&mut self, hash: B256, place: Place) -> Result<Bytes> {
        let node = self.reads.get(H256(hash.0), Key::Node(self.owner, place))?;
        self.path.iter_mut().for_each(|path| path.push(node.clone()));
        Ok(node)
    }
}

impl Opened<'_> {
    fn read<T: RLPDecode + Default>(&mut self, root: H256, key: H256) -> Result<T> {
        let found = trie::get::<_, Decoded<T>>(self, root.0.into(), key.0.into())?;
        Ok(found.map(|it| it.0).unwrap_or_default())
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
        let (witness, order, bytes, limit, accounts) = Default::default();
        let (store, number, ancestors) = (store.clone(), header.number, vec![header.hash()]);
        let reads = Reads { store, number, witness, order, bytes, limit, accounts, ancestors };
        Self { config: reads.store.config, root: header.state_root, reads: Mutex::new(reads) }
    }

    fn keyed(&self, address: Address) -> Result<(H256, AccountState)> {
        let reads = &mut *self.reads.lock();
        if let Some(known) = reads.accounts.get(&address) {
            return Ok(*known);
        }
        let key = keccak(address);
        let found = (key, reads.trie(None).read(self.root, key)?);
        reads.accounts.insert(address, found);
        Ok(found)
    }

    pub fn account(&self, address: Address) -> Result<AccountState> {
        Ok(self.keyed(address)?.1)
    }

    /// The nodes on the way to an account, or to one of its slots.
    pub fn proof(&self, address: Address, slot: Option<H256>) -> Result<Vec<Bytes>> {
        let ((key, account), reads) = (self.keyed(address)?, &mut *self.reads.lock());
        let mut trie = Opened { path: Some(vec![]), ..reads.trie(slot.map(|_| key)) };
        match slot {
            None => _ = trie.read::<AccountState>(self.root, key)?,
            Some(slot) => _ = trie.read::<U256>(account.storage_root, keccak(slot))?,
        }
        Ok(trie.path.unwrap_or_default())
    }

    pub fn code(&self, hash: H256) -> Result<Bytes> {
        if hash == *EMPTY_KECCAK_HASH {
            Ok(Bytes::new())
        } else {
            self.preimage(hash, Key::Code(hash))
        }
    }

    pub fn preimage(&self, hash: H256, key: Key) -> Result<Bytes> {
        self.reads.lock().get(hash, key)
    }

    /// Takes the newest reads out of the witness, until it has so many bytes again.
    pub fn forget(&self, bytes: usize) {
        let reads = &mut *self.reads.lock();
        while reads.bytes > bytes
            && let Some(item) = reads.order.pop().and_then(|hash| reads.witness.remove(&hash))
        {
            reads.bytes -= spelt_bytes(&item);
        }
    }

    pub fn bytes_read(&self) -> usize {
        self.reads.lock().bytes
    }

    /// Reads fail once they have come to more than this, in all.
    pub fn limit_reads(&self, bytes: Option<usize>) {
        self.reads.lock().limit = bytes;
    }

    /// Appends this block's header, and all that has been read. It is sorted, so that a child that
    /// is run again after a restart has the same body.
    pub fn write_witness(&self, body: &mut Vec<u8>) -> Result<()> {
        let reads = &mut *self.reads.lock();
        reads.get(reads.ancestors[0], Key::Header(reads.number))?;
        let mut items: Vec<_> = reads.witness.iter().collect();
        items.sort_unstable_by_key(|item| item.0);
        let items: Vec<&[u8]> = items.into_iter().map(|item| &item.1[..]).collect();
        body.reserve(reads.bytes + 5);
        alloy_rlp::encode_list::<_, [u8]>(&items, body);
        Ok(())
    }
}

impl Database for State {
    fn get_account_state(&self, address: Address) -> Result<AccountState> {
        self.account(address)
    }

    fn get_storage_value(&self, address: Address, slot: H256) -> Result<U256> {
        let (key, account) = self.keyed(address)?;
        self.reads.lock().trie(Some(key)).read(account.storage_root, keccak(slot))
    }

    fn get_block_hash(&self, number: u64) -> Result<H256> {
        let reads = &mut *self.reads.lock();
        let back = reads.number.checked_sub(number).ok_or_else(|| fault("a later block"))?;
        for known in reads.ancestors.len() - 1..back as usize {
            let rlp =
                reads.get(reads.ancestors[known], Key::Header(reads.number - known as u64))?;
            reads.ancestors.push(BlockHeader::decode(&rlp).map_err(fault)?.parent_hash);
        }
        Ok(reads.ancestors[back as usize])
    }

    fn get_chain_config(&self) -> Result<ChainConfig> {
        Ok(self.config)
    }

    fn get_account_code(&self, hash: H256) -> Result<Code> {
        Ok(Code::from_bytecode_unchecked(self.code(hash)?, hash))
    }

    fn get_code_metadata(&self, hash: H256) -> Result<CodeMetadata> {
        Ok(CodeMetadata { length: self.get_account_code(hash)?.len() as u64 })
    }
}
