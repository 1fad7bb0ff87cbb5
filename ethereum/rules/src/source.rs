//! Where a block's reads come from: a validator's witness, or a node's disk.

use crate::Flaw;
use crate::trie::{Nodes, Place};
use alloc::vec::Vec;
use alloy_consensus::Header;
use alloy_primitives::B256;

/// What is read. A disk files it by this, and not by its hash.
#[derive(Clone, Copy)]
pub enum Item {
    /// With the key of the account whose storage it is in.
    Node(Option<B256>, Place),
    Code,
    Header(u64),
}

pub trait Source {
    type Bytes: AsRef<[u8]>;

    /// The bytes with this hash, and no others.
    fn get(&mut self, hash: B256, item: Item) -> Result<Self::Bytes, Flaw>;

    /// As [`Nodes::set`].
    fn set_node(&mut self, _owner: Option<B256>, _place: Place, _node: Option<(B256, Vec<u8>)>) {}

    /// Hears of the code that an account gets.
    fn set_code(&mut self, _hash: B256, _code: &[u8]) {}

    fn header(&mut self, hash: B256, number: u64) -> Result<Header, Flaw> {
        let rlp = self.get(hash, Item::Header(number))?;
        alloy_rlp::decode_exact(rlp).map_err(|_| "an ancestor is no header")
    }
}

/// The accounts' trie, or that of one account's storage.
pub(crate) struct Trie<'a, S>(pub &'a mut S, pub Option<B256>);

impl<S: Source> Nodes for Trie<'_, S> {
    type Node = S::Bytes;
    type Error = Flaw;

    fn get(&mut self, hash: B256, place: Place) -> Result<S::Bytes, Flaw> {
        self.0.get(hash, Item::Node(self.1, place))
    }

    fn set(&mut self, place: Place, node: Option<(B256, Vec<u8>)>) {
        self.0.set_node(self.1, place, node);
    }
}
