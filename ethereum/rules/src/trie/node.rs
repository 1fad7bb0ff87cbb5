//! How trie nodes are spelt. Each was found by its hash, from a root that these rules made, so a
//! malformed one is a bug and panics.

use alloc::vec::Vec;
use alloy_primitives::B256;
use alloy_rlp::{EMPTY_STRING_CODE, Encodable, Header};

/// The nibbles in a key.
pub const KEY_NIBBLES: usize = 64;
const HASH_CODE: u8 = EMPTY_STRING_CODE + 32;
const LEAF_FLAG: u8 = 0x20;
const ODD_FLAG: u8 = 0x10;

/// Where a node hangs: under the first `depth` nibbles of `key`.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub key: B256,
    pub depth: usize,
}

impl Place {
    pub const ROOT: Self = Self { key: B256::ZERO, depth: 0 };

    pub fn nibbles(&self) -> impl Iterator<Item = u8> {
        (0..self.depth).map(|at| nibble(&self.key, at))
    }

    pub fn child(mut self, nibble: u8) -> Self {
        let byte = &mut self.key[self.depth / 2];
        *byte = if self.depth % 2 == 1 { *byte & 0xf0 | nibble } else { nibble << 4 };
        self.depth += 1;
        self
    }

    /// The end of a hex-prefixed path that starts here.
    fn along(mut self, path: &[u8]) -> Self {
        if path[0] & ODD_FLAG != 0 {
            self = self.child(path[0] & 15);
        }
        if self.depth % 2 == 1 {
            return path[1..].iter().fold(self, |at, byte| at.child(byte >> 4).child(byte & 15));
        }
        self.key[self.depth / 2..][..path.len() - 1].copy_from_slice(&path[1..]);
        self.depth += 2 * (path.len() - 1);
        self
    }
}

pub fn nibble(key: &B256, depth: usize) -> u8 {
    key[depth / 2] >> (4 - depth % 2 * 4) & 15
}

/// How a parent names a child, still encoded: nothing, its hash, or the child itself if it is short.
#[derive(Clone, Copy)]
pub struct Link {
    bytes: [u8; 33],
    len: u8,
}

impl Link {
    pub const NONE: Self = Self { bytes: [EMPTY_STRING_CODE; 33], len: 1 };

    pub fn spelt(rlp: &[u8]) -> Self {
        let mut bytes = [0; 33];
        bytes[..rlp.len()].copy_from_slice(rlp);
        Self { bytes, len: rlp.len() as u8 }
    }

    pub fn to(hash: B256) -> Self {
        let mut bytes = [HASH_CODE; 33];
        bytes[1..].copy_from_slice(&hash.0);
        Self { bytes, len: 33 }
    }

    pub fn rlp(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    pub fn hash(&self) -> Option<B256> {
        (self.len == 33).then(|| B256::from_slice(&self.bytes[1..]))
    }

    pub fn is_none(&self) -> bool {
        self.len == 1
    }
}

pub enum Node<'a> {
    Branch(Children<'a>),
    /// Its whole key, and its value.
    Leaf(B256, &'a [u8]),
    /// It leads to a branch at that place.
    Extension(Place, Link),
}

impl<'a> Node<'a> {
    pub fn decode(mut rlp: &'a [u8], place: Place) -> Self {
        let list = Header::decode_bytes(&mut rlp, true).expect("a node is a list");
        let mut items = Children(list);
        let (mut path, mut second) = (items.take_one(), items.take_one());
        if !items.0.is_empty() {
            return Self::Branch(Children(list));
        }
        let path = Header::decode_bytes(&mut path, false).expect("a path is a string");
        if path[0] & LEAF_FLAG == 0 {
            return Self::Extension(place.along(path), Link::spelt(second));
        }
        let value = Header::decode_bytes(&mut second, false).expect("a value is a string");
        Self::Leaf(place.along(path).key, value)
    }
}

/// A branch's links, still encoded.
pub struct Children<'a>(&'a [u8]);

impl<'a> Children<'a> {
    pub const NONE: Self = Self(&[EMPTY_STRING_CODE; 17]);

    pub fn take_one(&mut self) -> &'a [u8] {
        let length = match self.0[0] {
            HASH_CODE => 33,
            EMPTY_STRING_CODE => 1,
            _ => {
                let mut after = self.0;
                let header = Header::decode(&mut after).expect("a node's item is RLP");
                self.0.len() - after.len() + header.payload_length
            }
        };
        self.0.split_off(..length).expect("a node's item is whole")
    }

    pub fn link(mut self, nibble: u8) -> Link {
        // Most branches that are read have sixteen hashes, and need no search.
        if self.0.len() == 16 * 33 + 1 {
            return Link::spelt(&self.0[33 * usize::from(nibble)..][..33]);
        }
        for _ in 0..nibble {
            self.take_one();
        }
        Link::spelt(self.take_one())
    }
}

/// An RLP list of items that are encoded already.
pub fn list(items: &[&[u8]]) -> Vec<u8> {
    let payload_length = items.iter().map(|item| item.len()).sum();
    let mut rlp = Vec::with_capacity(payload_length + 3);
    Header { list: true, payload_length }.encode(&mut rlp);
    items.iter().for_each(|item| rlp.extend_from_slice(item));
    rlp
}

/// The leaf or extension that leads from `depth` to `end`. `last` is encoded already.
pub fn stretch(depth: usize, end: Place, last: &[u8]) -> Vec<u8> {
    let odd = (end.depth - depth) % 2;
    let flag = if end.depth == KEY_NIBBLES { LEAF_FLAG } else { 0 };
    let mut path = Vec::with_capacity(33);
    path.push(if odd == 1 { flag | ODD_FLAG | nibble(&end.key, depth) } else { flag });
    let pair = |at| nibble(&end.key, at) << 4 | nibble(&end.key, at + 1);
    path.extend((depth + odd..end.depth).step_by(2).map(pair));
    let mut spelt = Vec::with_capacity(34);
    path[..].encode(&mut spelt);
    list(&[&spelt, last])
}
