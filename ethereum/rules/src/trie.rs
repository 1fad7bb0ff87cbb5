//! Ethereum's Merkle-Patricia trie with 32-byte keys, opened only along the paths that are used.
//!
//! The node runs this code too, on its disk. So what it has read is just what a validator will need.

mod node;

pub use node::Place;

use alloc::vec::Vec;
use alloy_primitives::{B256, keccak256};
use alloy_rlp::{Decodable, EMPTY_STRING_CODE};
use alloy_trie::EMPTY_ROOT_HASH;
use node::{Children, KEY_NIBBLES, Link, Node, nibble};

/// Where a trie's nodes are.
pub trait Nodes {
    type Node: AsRef<[u8]>;
    type Error;

    /// The node with this hash, and no other.
    fn get(&mut self, hash: B256, place: Place) -> Result<Self::Node, Self::Error>;

    /// Hears of each node that an update makes, with its hash, and of each place that it vacates.
    fn set(&mut self, _place: Place, _node: Option<(B256, Vec<u8>)>) {}
}

/// A key's new value, or `None` to remove it.
pub type Change = (B256, Option<Vec<u8>>);

pub fn get<N: Nodes, T: Decodable>(
    nodes: &mut N,
    root: B256,
    key: B256,
) -> Result<Option<T>, N::Error> {
    let (mut link, mut depth) = (root_link(root), 0);
    while !link.is_none() {
        let place = Place { key, depth };
        let fetched = fetch(nodes, &link, place)?;
        (link, depth) = match decode(&fetched, &link, place) {
            Node::Branch(children) => (children.link(nibble(&key, depth)), depth + 1),
            Node::Leaf(found, mut value) if found == key => {
                return Ok(Some(T::decode(&mut value).expect("the trie holds this type")));
            }
            Node::Extension(end, link) if end.nibbles().eq(Place { key, ..end }.nibbles()) => {
                (link, end.depth)
            }
            _ => break,
        };
    }
    Ok(None)
}

/// The root after these changes, of which each has another key. No node is hashed twice.
pub fn update<N: Nodes>(
    nodes: &mut N,
    root: B256,
    mut changes: Vec<Change>,
) -> Result<B256, N::Error> {
    if changes.is_empty() {
        return Ok(root);
    }
    changes.sort_unstable_by_key(|change| change.0);
    let old = open(nodes, root_link(root), Place::ROOT)?;
    let new = change(nodes, old, Place::ROOT, &mut changes)?;
    // A root is never short enough to stand for itself, since the keys are long.
    Ok(hang(nodes, new, 0).hash().unwrap_or(EMPTY_ROOT_HASH))
}

/// All that is below some place. It does not say where it hangs, so it can move up or down.
#[derive(Default)]
enum Tree {
    #[default]
    Empty,
    Leaf(B256, Vec<u8>),
    Branch(Place, Link),
}

fn root_link(root: B256) -> Link {
    if root == EMPTY_ROOT_HASH { Link::NONE } else { Link::to(root) }
}

fn fetch<N: Nodes>(nodes: &mut N, link: &Link, at: Place) -> Result<Option<N::Node>, N::Error> {
    link.hash().map(|hash| nodes.get(hash, at)).transpose()
}

fn decode<'a>(fetched: &'a Option<impl AsRef<[u8]>>, link: &'a Link, at: Place) -> Node<'a> {
    Node::decode(fetched.as_ref().map_or(link.rlp(), AsRef::as_ref), at)
}

/// Takes a tree off its place.
fn open<N: Nodes>(nodes: &mut N, link: Link, place: Place) -> Result<Tree, N::Error> {
    if link.is_none() {
        return Ok(Tree::Empty);
    }
    let fetched = fetch(nodes, &link, place)?;
    let tree = match decode(&fetched, &link, place) {
        Node::Branch(_) => return Ok(Tree::Branch(place, link)),
        Node::Leaf(key, value) => Tree::Leaf(key, value.into()),
        Node::Extension(end, link) => Tree::Branch(end, link),
    };
    nodes.set(place, None);
    Ok(tree)
}

fn hang(nodes: &mut impl Nodes, tree: Tree, depth: usize) -> Link {
    let (end, last) = match tree {
        Tree::Empty => return Link::NONE,
        Tree::Branch(place, link) if place.depth == depth => return link,
        Tree::Branch(place, link) => (place, link.rlp().into()),
        Tree::Leaf(key, value) => {
            (Place { key, depth: KEY_NIBBLES }, alloy_rlp::encode(&value[..]))
        }
    };
    keep(nodes, Place { depth, ..end }, node::stretch(depth, end, &last))
}

fn keep(nodes: &mut impl Nodes, place: Place, node: Vec<u8>) -> Link {
    if node.len() < 32 {
        return Link::spelt(&node);
    }
    let hash = keccak256(&node);
    nodes.set(place, Some((hash, node)));
    Link::to(hash)
}

/// `tree` and the sorted `changes` all lie below `place`.
fn change<N: Nodes>(
    nodes: &mut N,
    tree: Tree,
    place: Place,
    mut changes: &mut [Change],
) -> Result<Tree, N::Error> {
    match (&tree, &mut *changes) {
        (_, []) => return Ok(tree),
        (Tree::Leaf(other, _), [(key, _)]) if other != key => {}
        (Tree::Empty | Tree::Leaf(..), [(key, value)]) => {
            return Ok(value.take().map_or(Tree::Empty, |value| Tree::Leaf(*key, value)));
        }
        _ => {}
    }
    // Each of the sixteen children is a link that stays, or a tree that is off its place.
    let mut trees: [Tree; 16] = Default::default();
    let (mut fetched, mut link) = (None, Link::NONE);
    match tree {
        Tree::Empty => {}
        Tree::Branch(at, here) if at.depth == place.depth => {
            (fetched, link) = (fetch(nodes, &here, place)?, here);
            nodes.set(place, None);
        }
        Tree::Leaf(key, _) | Tree::Branch(Place { key, .. }, _) => {
            trees[usize::from(nibble(&key, place.depth))] = tree;
        }
    }
    let mut children = match (!link.is_none()).then(|| decode(&fetched, &link, place)) {
        Some(Node::Branch(children)) => children,
        _ => Children::NONE,
    };
    let mut links: [&[u8]; 17] = core::array::from_fn(|_| children.take_one());
    while let Some((first, _)) = changes.first() {
        let index = nibble(first, place.depth);
        let count = changes.partition_point(|change| nibble(&change.0, place.depth) == index);
        let (below, at) = (place.child(index), usize::from(index));
        let old = match core::mem::replace(&mut links[at], &[EMPTY_STRING_CODE]) {
            [_] => core::mem::take(&mut trees[at]),
            link => open(nodes, Link::spelt(link), below)?,
        };
        let these = changes.split_off_mut(..count).expect("they were counted");
        trees[at] = change(nodes, old, below, these)?;
    }
    join(nodes, place, links, trees)
}

fn join<N: Nodes>(
    nodes: &mut N,
    place: Place,
    links: [&[u8]; 17],
    mut trees: [Tree; 16],
) -> Result<Tree, N::Error> {
    let mut used = (0..16).filter(|&at| links[at].len() > 1 || !matches!(trees[at], Tree::Empty));
    match (used.next(), used.next()) {
        (None, _) => Ok(Tree::Empty),
        (Some(only), None) if links[only].len() == 1 => Ok(core::mem::take(&mut trees[only])),
        (Some(only), None) => open(nodes, Link::spelt(links[only]), place.child(only as u8)),
        _ => {
            let new = trees.map(|tree| hang(nodes, tree, place.depth + 1));
            let items: [&[u8]; 17] = core::array::from_fn(|at| match new.get(at) {
                Some(link) if !link.is_none() => link.rlp(),
                _ => links[at],
            });
            Ok(Tree::Branch(place, keep(nodes, place, node::list(&items))))
        }
    }
}
