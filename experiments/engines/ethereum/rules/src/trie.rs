//! Ethereum's Merkle-Patricia trie with 32-byte keys, opened only along the paths that are used.
//! A missing or malformed node panics, which in a module is a trap: the block is invalid.

use alloc::{boxed::Box, vec, vec::Vec};
use alloy_primitives::{B256, keccak256};
use alloy_rlp::{Encodable, Header};
use alloy_trie::EMPTY_ROOT_HASH;

/// Trie nodes, code and headers, by their Keccak hash.
pub trait Preimages {
    /// Tells a producer the gas, the bloom and the receipts' root that its header must have.
    fn executed(&self, _: u64, _: alloy_primitives::Bloom, _: impl FnOnce() -> B256) {}

    fn get(&self, hash: &B256) -> &[u8];
    /// A producer keeps what a block makes. A validator has no use for it.
    fn put(&self, _hash: B256, _bytes: &[u8]) {}
}

#[derive(Default)]
pub enum Node {
    #[default]
    Empty,
    Closed(B256),
    Leaf(Vec<u8>, Vec<u8>),
    Extension(Vec<u8>, Box<Node>),
    Branch(Box<[Node; 16]>),
}
use Node::*;

fn nibbles(bytes: &[u8]) -> Vec<u8> {
    let mut nibbles = vec![0; 2 * bytes.len()];
    for (pair, byte) in nibbles.chunks_exact_mut(2).zip(bytes) {
        (pair[0], pair[1]) = (byte >> 4, byte & 15);
    }
    nibbles
}

/// The items of an RLP list, each still encoded.
fn items(mut rlp: &[u8]) -> ([&[u8]; 17], usize) {
    let mut rest = Header::decode_bytes(&mut rlp, true).unwrap();
    let (mut found, mut count) = ([&[][..]; 17], 0);
    while !rest.is_empty() {
        let mut after = rest;
        let length = Header::decode(&mut after).unwrap().payload_length;
        (found[count], rest) = rest.split_at(rest.len() - after.len() + length);
        count += 1;
    }
    (found, count)
}

fn string(mut rlp: &[u8]) -> &[u8] {
    Header::decode_bytes(&mut rlp, false).unwrap()
}

/// A hex-prefixed path, and whether it is a leaf's.
fn path(rlp: &[u8]) -> (Vec<u8>, bool) {
    let mut path = nibbles(string(rlp));
    let flag = path[0];
    path.drain(..2 - usize::from(flag & 1));
    (path, flag & 2 != 0)
}

/// Where a child is in a branch of hashes, found without decoding the others.
#[inline(always)]
fn branch_child(node: &[u8], nibble: u8) -> Option<core::ops::Range<usize>> {
    const FULL_BRANCH: usize = 532;
    let nibble = usize::from(nibble);
    if node.len() == FULL_BRANCH {
        return Some(3 + 33 * nibble..36 + 33 * nibble);
    }
    let mut at = 1 + usize::from(node[0].checked_sub(0xf7)?);
    let length = |at: usize| match node.get(at)? {
        0x80 => Some(1),
        0xa0 => Some(33),
        _ => None,
    };
    // A leaf's second item is neither, and an extension of 62 nibbles would need a collision.
    length(at + length(at)?)?;
    for _ in 0..nibble {
        at += length(at)?;
    }
    Some(at..at + length(at)?)
}

/// The hash of a subtrie after setting accounts, sorted by key. A branch that keeps its shape is
/// copied and has its children's hashes overwritten. Accounts are too long to be inlined.
pub fn update(known: &impl Preimages, hash: B256, depth: usize, changes: &[(B256, Vec<u8>)]) -> B256 {
    let nibble = |key: &B256| key[depth / 2] >> (4 - 4 * (depth % 2)) & 15;
    let groups = || changes.chunk_by(|a, b| nibble(&a.0) == nibble(&b.0));
    let node = if hash == EMPTY_ROOT_HASH { &[0x80] } else { known.get(&hash) };
    if let [(key, value)] = changes
        && let Some(hash) = replaced(known, node, depth, key, value)
    {
        return hash;
    }
    let child = |group: &[(B256, _)]| branch_child(node, nibble(&group[0].0)).filter(|at| at.len() == 33);
    let Some(places) = groups().map(child).collect::<Option<Vec<_>>>() else {
        let mut node = Node::at(hash);
        for (key, value) in changes {
            node = node.with(known, &nibbles(&key.0)[depth..], Some(value.clone()));
        }
        return node.root(known);
    };
    let mut node = node.to_vec();
    for (group, place) in groups().zip(places) {
        let child = &mut node[place][1..];
        let new = update(known, B256::from_slice(child), depth + 1, group);
        child.copy_from_slice(&new.0);
    }
    keep(known, &node)
}

pub fn get<'a>(known: &'a impl Preimages, root: B256, key: B256) -> Option<&'a [u8]> {
    if root == EMPTY_ROOT_HASH {
        return None;
    }
    let key = nibbles(&key.0);
    let (mut key, mut node) = (&key[..], known.get(&root));
    loop {
        let child = if let Some(child) = branch_child(node, *key.first().unwrap_or(&0)) {
            key = &key[1..];
            &node[child]
        } else {
            let (parts, count) = items(node);
            if count == 17 {
                node = follow(known, parts[usize::from(*key.split_off_first()?)])?;
                continue;
            }
            let (path, leaf) = path(parts[0]);
            key = key.strip_prefix(&path[..])?;
            if leaf {
                return Some(string(parts[1]));
            }
            parts[1]
        };
        node = follow(known, child)?;
    }
}

#[inline(always)]
fn follow<'a>(known: &'a impl Preimages, child: &'a [u8]) -> Option<&'a [u8]> {
    match child {
        [0x80] => None,
        [0xa0, hash @ ..] => Some(known.get(hash.try_into().unwrap())),
        inline => Some(inline),
    }
}

/// The hash of an account's leaf with another value, if the node is the leaf of that key.
fn replaced(known: &impl Preimages, node: &[u8], depth: usize, key: &B256, value: &[u8]) -> Option<B256> {
    let [0xf8, _, rest @ ..] = node else { return None };
    let (whole, flag) = match depth % 2 {
        0 => (&key[depth / 2..], 0x20),
        _ => (&key[depth / 2 + 1..], 0x30 | key[depth / 2] & 15),
    };
    let path = rest.get(..whole.len() + 2)?;
    if usize::from(path[0]) != 0x81 + whole.len() || path[1] != flag || path[2..] != *whole {
        return None;
    }
    let length = (path.len() + 2 + value.len()) as u8;
    Some(keep(known, &[&[0xf8, length], path, &[0xb8, value.len() as u8], value].concat()))
}

impl Node {
    pub fn at(root: B256) -> Self {
        if root == EMPTY_ROOT_HASH { Empty } else { Closed(root) }
    }

    fn decode(rlp: &[u8]) -> Self {
        match rlp {
            [0x80] => return Empty,
            [0xa0, hash @ ..] => return Closed(B256::from_slice(hash)),
            _ => {}
        }
        let (parts, count) = items(rlp);
        if count == 17 {
            return Branch(Box::new(core::array::from_fn(|at| Self::decode(parts[at]))));
        }
        match path(parts[0]) {
            (path, true) => Leaf(path, string(parts[1]).into()),
            (path, false) => Extension(path, Box::new(Self::decode(parts[1]))),
        }
    }

    fn open(self, known: &impl Preimages) -> Self {
        if let Closed(hash) = self { Self::decode(known.get(&hash)) } else { self }
    }

    /// Itself, further down a path.
    fn under(self, prefix: &[u8]) -> Self {
        match self {
            Leaf(path, value) => Leaf([prefix, &path].concat(), value),
            Extension(path, child) => Extension([prefix, &path].concat(), child),
            node if prefix.is_empty() => node,
            node => Extension(prefix.into(), Box::new(node)),
        }
    }

    /// Sets a key's value, or with `None` removes it.
    pub fn set(&mut self, known: &impl Preimages, key: B256, value: Option<Vec<u8>>) {
        *self = core::mem::take(self).with(known, &nibbles(&key.0), value);
    }

    fn with(self, known: &impl Preimages, key: &[u8], value: Option<Vec<u8>>) -> Self {
        let (path, below) = match self.open(known) {
            Closed(_) => unreachable!(),
            Empty => return value.map_or(Empty, |value| Leaf(key.into(), value)),
            Leaf(path, _) if path == key => return value.map_or(Empty, |value| Leaf(path, value)),
            Extension(path, child) if key.starts_with(&path) => {
                return child.with(known, &key[path.len()..], value).under(&path);
            }
            Branch(mut children) => {
                let child = &mut children[usize::from(key[0])];
                *child = core::mem::take(child).with(known, &key[1..], value);
                let mut used = (0..16).filter(|&at| !matches!(children[at], Empty));
                return match (used.next(), used.next()) {
                    (Some(only), None) => {
                        core::mem::take(&mut children[only]).open(known).under(&[only as u8])
                    }
                    _ => Branch(children),
                };
            }
            Leaf(path, old) => (path, Leaf(vec![], old)),
            Extension(path, child) => (path, *child),
        };
        let Some(value) = value else { return below.under(&path) };
        let shared = path.iter().zip(key).take_while(|(a, b)| a == b).count();
        let mut children: Box<[Node; 16]> = Box::default();
        children[usize::from(path[shared])] = below.under(&path[shared + 1..]);
        children[usize::from(key[shared])] = Leaf(key[shared + 1..].into(), value);
        Branch(children).under(&path[..shared])
    }

    pub fn root(&self, known: &impl Preimages) -> B256 {
        match self {
            Empty => EMPTY_ROOT_HASH,
            Closed(hash) => *hash,
            _ => keep(known, &self.encode(known)),
        }
    }

    fn encode(&self, known: &impl Preimages) -> Vec<u8> {
        let mut body = Vec::with_capacity(532);
        let mut put_path = |path: &[u8], flag: u8| {
            let (first, rest) = path.split_at(path.len() % 2);
            let mut packed = vec![first.first().map_or(flag, |nibble| flag | 16 | nibble)];
            packed.extend(rest.chunks(2).map(|pair| pair[0] << 4 | pair[1]));
            packed[..].encode(&mut body);
        };
        match self {
            Leaf(path, value) => {
                put_path(path, 32);
                value[..].encode(&mut body);
            }
            Extension(path, child) => {
                put_path(path, 0);
                child.refer(known, &mut body);
            }
            Branch(children) => {
                children.iter().for_each(|child| child.refer(known, &mut body));
                body.push(0x80);
            }
            Empty | Closed(_) => unreachable!(),
        }
        let mut out = Vec::with_capacity(body.len() + 3);
        Header { list: true, payload_length: body.len() }.encode(&mut out);
        out.extend_from_slice(&body);
        out
    }

    fn refer(&self, known: &impl Preimages, out: &mut Vec<u8>) {
        match self {
            Empty => out.push(0x80),
            Closed(hash) => hash.encode(out),
            _ => match self.encode(known) {
                short if short.len() < 32 => out.extend(short),
                long => keep(known, &long).encode(out),
            },
        }
    }
}

pub fn keep(known: &impl Preimages, bytes: &[u8]) -> B256 {
    let hash = keccak256(bytes);
    known.put(hash, bytes);
    hash
}
