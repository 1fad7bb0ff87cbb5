//! Repair takes a listing that has come to its end as proof that a peer holds nothing else.

use crate::common::{key, open, simulate, value};
use lattice_store::disk::SimDisk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn a_listing_names_a_record_that_is_copied_forward_meanwhile() {
    simulate(async |context| {
        let store = open(&context, &SimDisk::new(0), 1 << 20).await.unwrap();
        for (n, deadline_ms) in [(0, 10), (1, 10), (2, 10), (3, 500), (4, 500)] {
            store.put(key(n), value(n, 100), deadline_ms).await.unwrap();
        }
        // A block that was saved again.
        store.keep_until(key(0), 500).await.unwrap();
        let (mut listed, mut cursor) = store.list(None, 1).await.unwrap();
        store.prune(100).await.unwrap();
        while cursor.is_some() {
            let (page, next) = store.list(cursor, 1).await.unwrap();
            (listed, cursor) = ([listed, page].concat(), next);
        }
        assert!(store.contains(key(0)));
        assert!(listed.contains(&key(0)), "it was there all the time");
    });
}

#[test]
fn no_run_of_puts_prunings_and_restarts_hides_a_record_from_a_listing() {
    for seed in 0..100 {
        simulate(async |context| {
            let (disk, mut rng) = (SimDisk::new(seed), ChaCha8Rng::seed_from_u64(seed));
            let mut store = open(&context, &disk, 600).await.unwrap();
            let is_kept = |n: u64| n.is_multiple_of(4);
            for n in 0..40 {
                let deadline_ms = if is_kept(n) { u64::MAX } else { n };
                store.put(key(n), value(n, 100), deadline_ms).await.unwrap();
            }
            let (mut listed, mut cursor, mut now_ms) = (Vec::new(), None, 0);
            for n in 100.. {
                let (page, next) = store.list(cursor, rng.random_range(1..6)).await.unwrap();
                assert!(cursor.is_none() || next < cursor, "seed {seed}");
                (listed, cursor) = ([listed, page].concat(), next);
                if cursor.is_none() {
                    break;
                }
                now_ms += rng.random_range(0..15);
                store.put(key(n), value(n, 500), now_ms).await.unwrap();
                store.prune(now_ms).await.unwrap();
                if rng.random() {
                    disk.crash();
                    store = open(&context, &disk, 600).await.unwrap();
                }
            }
            let is_listed = |n| !is_kept(n) || listed.contains(&key(n));
            assert!((0..40).all(is_listed), "seed {seed}");
        });
    }
}

/// The cursor passes the old places of records whose copies the power cut then takes.
#[test]
fn a_listing_that_goes_on_after_a_power_cut_during_pruning_skips_nothing() {
    for case in 0..60 {
        simulate(async |context| {
            let disk = SimDisk::new(case);
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            for n in 0..8 {
                store.put(key(n), value(n, 100), 1).await.unwrap();
            }
            for n in 1..4 {
                store.keep_until(key(n), 500).await.unwrap();
            }
            store.put(key(0), value(0, 100), 1).await.unwrap();
            store.put(key(9), value(9, 100), 500).await.unwrap();
            disk.crash();
            // With so small a limit, each copy is a batch of its own.
            let store = open(&context, &disk, 100).await.unwrap();
            disk.crash_at(case / 3 + 1);
            _ = store.prune(100).await;
            let (mut keys, cursor) = store.list(None, 3).await.unwrap();
            disk.crash();
            let store = open(&context, &disk, 100).await.unwrap();
            if cursor.is_some() {
                keys.extend(store.list(cursor, 100).await.unwrap().0);
            }
            assert!([1, 2, 3, 9].iter().all(|n| keys.contains(&key(*n))), "case {case}");
        });
    }
}
