//! The trie against alloy's, which builds a whole one from its sorted leaves.

use alloy_primitives::{B256, U256, keccak256};
use alloy_trie::{EMPTY_ROOT_HASH, root::storage_root_unsorted};
use lattice_evm_rules::trie::{self, Nodes, Place};
use std::collections::BTreeMap;

/// Files nodes by place, as the node's store does.
#[derive(Default, PartialEq, Debug)]
struct Disk(BTreeMap<Vec<u8>, Vec<u8>>);

/// An update sees the old nodes until it is done.
struct Update<'a>(&'a Disk, Vec<(Vec<u8>, Vec<u8>)>);

impl Nodes for Update<'_> {
    type Node = Vec<u8>;
    type Error = Place;

    fn get(&mut self, hash: B256, place: Place) -> Result<Vec<u8>, Place> {
        let found = self.0.0.get(&place.nibbles().collect::<Vec<_>>());
        found.filter(|node| keccak256(node) == hash).cloned().ok_or(place)
    }

    fn set(&mut self, place: Place, node: Option<(B256, Vec<u8>)>) {
        self.1.push((place.nibbles().collect(), node.unwrap_or_default().1));
    }
}

impl Disk {
    /// A value of zero removes its key.
    fn update(&mut self, root: B256, changes: &BTreeMap<B256, U256>) -> B256 {
        let spelt = |value: &U256| (!value.is_zero()).then(|| alloy_rlp::encode(value));
        let changes = changes.iter().map(|(key, value)| (*key, spelt(value))).collect();
        let mut update = Update(self, vec![]);
        let root = trie::update(&mut update, root, changes).unwrap();
        self.0.extend(update.1);
        self.0.retain(|_, node| !node.is_empty());
        root
    }
}

#[test]
fn any_changes_give_ethereums_root_and_leave_no_stale_node() {
    let mut seed = B256::ZERO;
    let mut draw = |below: usize| {
        seed = keccak256(seed);
        usize::from(seed[0]) % below
    };
    for _ in 0..200 {
        // Keys that differ in a few nibbles make extensions, and nodes that are too short for a hash.
        let mut keys = vec![B256::ZERO];
        for _ in 0..draw(60) {
            let mut key = keys[draw(keys.len())];
            key[[0, 1, 15, 30, 31][draw(5)]] = draw(256) as u8;
            keys.push(key);
        }
        let (mut disk, mut root, mut all) = (Disk::default(), EMPTY_ROOT_HASH, BTreeMap::new());
        for _ in 0..20 {
            let values = [U256::ZERO, U256::ZERO, U256::from(draw(256)), U256::MAX];
            let changes =
                (0..draw(40)).map(|_| (keys[draw(keys.len())], values[draw(4)])).collect();
            root = disk.update(root, &changes);
            all.extend(changes);
            all.retain(|_, value: &mut U256| !value.is_zero());
            assert_eq!(root, storage_root_unsorted(all.clone()));
            for key in &keys {
                let found = trie::get(&mut Update(&disk, vec![]), root, *key).unwrap();
                assert_eq!(found, all.get(key).copied());
            }
            let mut fresh = Disk::default();
            fresh.update(EMPTY_ROOT_HASH, &all);
            assert_eq!(disk, fresh);
        }
    }
}
