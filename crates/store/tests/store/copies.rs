//! Bug 128. Any mix of the files of two copies of a store opens as a store that once was, or as a
//! damaged one.

use crate::common::{key, open, simulate, value};
use commonware_runtime::{Blob, Storage, WriteOptions, deterministic::Context};
use lattice_store::disk::SimDisk;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// Files by their folder and name.
type Copy = BTreeMap<(&'static str, Vec<u8>), Vec<u8>>;

async fn disk_with(copy: &Copy) -> SimDisk {
    let disk = SimDisk::new(0);
    for ((folder, name), bytes) in copy {
        let (file, _) = disk.open(folder, name).await.unwrap();
        file.write_at(0, bytes.clone(), WriteOptions::SYNC).await.unwrap();
    }
    disk
}

async fn copy_of(disk: &SimDisk) -> Copy {
    disk.crash();
    let mut copy = Copy::new();
    for folder in ["test", "test-bounds"] {
        for name in disk.scan(folder).await.unwrap() {
            let (file, len) = disk.open(folder, &name).await.unwrap();
            let bytes = file.read_at(0, len as usize, Default::default()).await.unwrap();
            copy.insert((folder, name), bytes.coalesce().as_ref().to_vec());
        }
    }
    copy
}

/// What `copy` becomes with some more keys. Three go into a segment.
async fn grown(context: &Context, copy: &Copy, keys: Range<u64>, len: usize) -> Copy {
    let disk = disk_with(copy).await;
    let store = open(context, &disk, 3 * len as u64).await.unwrap();
    store.mark_whole(true).await.unwrap();
    for n in keys {
        store.put(key(n), value(n, len), 10).await.unwrap();
    }
    copy_of(&disk).await
}

/// Each file is as in one copy or as in the other, where it may be absent.
fn mixes<'a>(one: &'a Copy, other: &'a Copy) -> impl Iterator<Item = Copy> + 'a {
    let names: BTreeSet<_> = one.keys().chain(other.keys()).collect();
    let differing: Vec<_> = names.into_iter().filter(|it| one.get(*it) != other.get(*it)).collect();
    (0..1 << differing.len()).map(move |choices: u32| {
        let mut mix = one.clone();
        for (_, &name) in differing.iter().enumerate().filter(|(nth, _)| choices >> nth & 1 == 1) {
            mix.remove(name);
            mix.extend(other.get(name).map(|bytes| (name.clone(), bytes.clone())));
        }
        mix
    })
}

/// Each history lists the keys of a copy in the order of their puts.
async fn check_mixes(context: &Context, copies: [&Copy; 2], histories: &[Vec<u64>], len: usize) {
    for (case, mix) in mixes(copies[0], copies[1]).enumerate() {
        let disk = disk_with(&mix).await;
        for restart in 0..2 {
            let store = open(context, &disk, 3 * len as u64).await.unwrap();
            let keys: Vec<_> = (0..30).filter(|n| store.contains(key(*n))).collect();
            if store.damage_at_open() == 0 {
                let once_was = histories.iter().any(|history| history.starts_with(&keys));
                assert!(once_was, "mix {case}, restart {restart}: {keys:?} pass for all");
                for n in keys {
                    assert!(store.get(key(n)).await == Ok(Some(value(n, len))), "mix {case}: {n}");
                }
            } else {
                assert!(!store.is_whole() && !copies.contains(&&mix), "mix {case}");
            }
            store.put(key(99), value(99, 10), 10).await.unwrap();
            disk.crash();
        }
    }
}

/// With the longer values, each sealed segment has an index file.
const VALUE_BYTES: [usize; 2] = [100, 350_000];

#[test]
fn no_mix_of_an_old_and_a_new_copy_hides_a_loss() {
    for len in VALUE_BYTES {
        simulate(async |context| {
            let old = grown(&context, &Copy::new(), 0..4, len).await;
            let new = grown(&context, &old, 4..10, len).await;
            check_mixes(&context, [&old, &new], &[(0..10).collect()], len).await;
        });
    }
}

/// A store that went on from a backup uses the same names and lengths for other records.
#[test]
fn no_mix_of_two_copies_that_went_different_ways_hides_a_loss() {
    for len in VALUE_BYTES {
        simulate(async |context| {
            let backup = grown(&context, &Copy::new(), 0..1, len).await;
            let one = grown(&context, &backup, 1..7, len).await;
            let other = grown(&context, &backup, 11..17, len).await;
            let histories = [(0..7).collect(), (0..1).chain(11..17).collect()];
            check_mixes(&context, [&one, &other], &histories, len).await;
        });
    }
}

#[test]
fn an_old_segment_takes_back_no_extension_even_if_the_bounds_are_old_too() {
    simulate(async |context| {
        let old = grown(&context, &Copy::new(), 0..4, 100).await;
        let disk = disk_with(&old).await;
        let store = open(&context, &disk, 300).await.unwrap();
        assert_eq!(store.keep_until(key(0), 500).await, Ok(true));
        let new = grown(&context, &copy_of(&disk).await, 4..8, 100).await;
        for (case, mix) in mixes(&old, &new).enumerate() {
            let store = open(&context, &disk_with(&mix).await, 300).await.unwrap();
            store.bound_extensions(600).await.unwrap();
            let is_kept = store.kept_until(key(0)) >= Some(500);
            assert!(is_kept || !store.contains(key(7)), "mix {case}");
        }
    });
}

/// The first segments are equally long, and their last records begin at different places.
#[test]
fn an_index_file_of_another_copy_is_not_believed_wherever_its_records_begin() {
    simulate(async |context| {
        let mut copies = Vec::new();
        for (first, lens) in [(0, [500_000, 300_000]), (10, [300_000, 500_000])] {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, 1_050_000).await.unwrap();
            store.mark_whole(true).await.unwrap();
            for (n, len) in (first..).zip([350_000, lens[0], lens[1], 100]) {
                store.put(key(n), value(n, len), 10).await.unwrap();
            }
            copies.push(copy_of(&disk).await);
        }
        let (segment, mut mix) = (("test", vec![0; 5]), copies[0].clone());
        mix.insert(segment.clone(), copies[1][&segment].clone());
        let store = open(&context, &disk_with(&mix).await, 1_050_000).await.unwrap();
        assert_eq!((store.is_whole(), store.lost(9).0), (false, vec![key(0), key(1), key(2)]));
    });
}
