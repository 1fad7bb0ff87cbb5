//! Whatever a segment store loses, it knows that it is not whole, and a restart does not forget it.

use crate::common::{key, open, simulate, value};
use commonware_runtime::{Blob, Clock, Storage, WriteOptions, deterministic::Context};
use lattice_store::{Error, SegmentStore, disk::SimDisk};
use std::time::Duration;

const VALUE_BYTES: usize = 3000;
const RECORD_BYTES: u64 = 57 + VALUE_BYTES as u64;
const ONE_SEGMENT: u64 = 1 << 20;

/// A whole store with the keys 0 to 5. Each is due a millisecond after the one before.
async fn filled(context: &Context, disk: &SimDisk, segment_bytes: u64) -> SegmentStore {
    let store = open(context, disk, segment_bytes).await.unwrap();
    assert!(!store.is_whole(), "a new one may stand for one that was lost");
    store.mark_whole(true).await.unwrap();
    for n in 0..6 {
        store.put(key(n), value(n, VALUE_BYTES), 10 + n).await.unwrap();
    }
    store
}

/// After a power cut that keeps only what was synced.
async fn is_whole_after(segment_bytes: u64, harm: impl AsyncFnOnce(&SimDisk), at: Context) -> bool {
    let disk = SimDisk::new(0);
    let _store = filled(&at, &disk, segment_bytes).await;
    disk.restore(&disk.copy());
    harm(&disk).await;
    disk.kill();
    let first = open(&at, &disk, segment_bytes).await.unwrap();
    first.put(key(9), value(9, 10), 20).await.unwrap();
    disk.crash();
    let second = open(&at, &disk, segment_bytes).await.unwrap();
    assert_eq!(second.get(key(9)).await, Ok(Some(value(9, 10))));
    first.is_whole() || second.is_whole()
}

#[test]
fn a_lost_folder_and_any_lost_or_emptied_segment_are_noticed() {
    assert!(simulate(|at| is_whole_after(1, async |_| {}, at)));
    for folder in ["test", "test-bounds"] {
        let remove = async |disk: &SimDisk| disk.remove(folder, None).await.unwrap();
        assert!(!simulate(|at| is_whole_after(1, remove, at)), "{folder}");
    }
    for segment in 0..6 {
        let name = [0, 0, 0, segment, 0];
        let remove = async |disk: &SimDisk| disk.remove("test", Some(&name)).await.unwrap();
        assert!(!simulate(|at| is_whole_after(1, remove, at)), "{segment} removed");
        let empty = async |disk: &SimDisk| {
            disk.open("test", &name).await.unwrap().0.resize(0).await.unwrap();
        };
        assert!(!simulate(|at| is_whole_after(1, empty, at)), "{segment} emptied");
    }
}

#[test]
fn damage_to_the_last_write_before_a_power_cut_does_not_pass_for_a_torn_write() {
    let last = 16 + 5 * RECORD_BYTES;
    let flip = async |disk: &SimDisk| assert!(disk.flip_bit_at(8 * (last + 100)));
    assert!(!simulate(|at| is_whole_after(ONE_SEGMENT, flip, at)));
    let cut = async |disk: &SimDisk| {
        disk.open("test", &[0; 5]).await.unwrap().0.resize(last).await.unwrap();
    };
    assert!(!simulate(|at| is_whole_after(ONE_SEGMENT, cut, at)));
    for from in [0, last] {
        let zero = async |disk: &SimDisk| {
            let (file, _) = disk.open("test", &[0; 5]).await.unwrap();
            file.write_at(from, vec![0; 512], WriteOptions::SYNC).await.unwrap();
        };
        assert!(!simulate(|at| is_whole_after(ONE_SEGMENT, zero, at)), "zeros at {from}");
    }
}

#[test]
fn no_bad_sector_stops_the_opening_or_goes_unnoticed() {
    for segment_bytes in [1, ONE_SEGMENT] {
        for byte in (0..6 * RECORD_BYTES).step_by(256) {
            let spoil = async |disk: &SimDisk| assert!(disk.spoil_sector_at("test", byte));
            assert!(!simulate(|at| is_whole_after(segment_bytes, spoil, at)), "byte {byte}");
        }
    }
}

#[test]
fn a_bad_sector_under_a_value_costs_only_that_record() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, ONE_SEGMENT).await;
        disk.spoil_sector_at("test", RECORD_BYTES + 1500);
        assert_eq!(store.get(key(1)).await, Err(Error::Damaged));
        assert_eq!((store.lost(9), store.is_whole()), ((vec![key(1)], 1), false));
        store.put(key(1), value(1, VALUE_BYTES), 11).await.unwrap();
        assert!(store.is_whole());
        store.sync().await.unwrap();
        disk.crash();
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        assert!(store.is_whole());
        for n in 0..6 {
            assert_eq!(store.get(key(n)).await, Ok(Some(value(n, VALUE_BYTES))));
        }
    });
}

#[test]
fn a_passing_error_costs_nothing_once_and_the_mark_if_it_lasts() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, ONE_SEGMENT).await;
        disk.fail_reads(1);
        assert!(store.get(key(1)).await.is_ok() && store.is_whole());
        disk.fail_reads(2);
        assert_eq!(store.get(key(1)).await, Err(Error::Damaged));
        store.mark_whole(true).await.unwrap();
        assert!(!store.is_whole(), "marking does not excuse it");
        store.write_off(key(1)).await.unwrap();
        assert!(store.is_whole());
    });
}

#[test]
fn a_loss_that_pruning_finds_outlasts_its_segment_and_a_power_cut_at_any_operation() {
    for step in 1..30 {
        simulate(async |context| {
            let disk = SimDisk::new(step);
            let store = filled(&context, &disk, 3 * RECORD_BYTES).await;
            store.keep_until(key(1), 500).await.unwrap();
            disk.spoil_sector_at("test", RECORD_BYTES + 1500);
            disk.crash_at(step);
            let pruned = store.prune(100).await;
            assert!(pruned.is_ok() || step < 29);
            assert!(pruned.is_err() || store.lost(9).0 == [key(1)]);
            disk.crash();
            assert!(!open(&context, &disk, ONE_SEGMENT).await.unwrap().is_whole(), "step {step}");
        });
    }
}

#[test]
fn no_power_cut_costs_the_mark() {
    for step in 1..120 {
        simulate(async |context| {
            let disk = SimDisk::new(step);
            let store = filled(&context, &disk, 1).await;
            disk.crash_at(step);
            for n in 10..20 {
                _ = store.put(key(n), value(n, 100), n + 3).await;
                _ = store.prune(2 * n - 10).await;
            }
            disk.crash();
            assert!(open(&context, &disk, 1).await.unwrap().is_whole(), "step {step}");
        });
    }
}

/// A whole store whose keys 0 to 3 are in a segment with an index file, so that opening does not
/// read their values. A bit of key 1's is flipped.
async fn with_old_rot(context: &Context, disk: &SimDisk) -> SegmentStore {
    let store = open(context, disk, ONE_SEGMENT).await.unwrap();
    store.mark_whole(true).await.unwrap();
    for n in 0..5 {
        store.put(key(n), value(n, 300_000), 10).await.unwrap();
    }
    assert!(disk.flip_bit_at(8 * 400_000));
    store
}

#[test]
fn a_restart_does_not_forget_which_record_a_read_found_damaged() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = with_old_rot(&context, &disk).await;
        assert_eq!(store.get(key(1)).await, Err(Error::Damaged));
        // Key 2 only seems to be lost.
        disk.fail_reads(2);
        assert_eq!(store.get(key(2)).await, Err(Error::Damaged));
        for _ in 0..2 {
            disk.crash();
            let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
            assert_eq!((store.contains(key(1)), store.lost(9)), (false, (vec![key(1)], 1)));
        }
        disk.crash();
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        store.put(key(1), value(1, 300_000), 10).await.unwrap();
        disk.crash();
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        assert_eq!((store.len(), store.damage_at_open()), (5, 0));
    });
}

#[test]
fn damage_is_found_although_nobody_asks_for_the_record() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let _store = with_old_rot(&context, &disk).await;
        disk.crash();
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        store.prune(5).await.unwrap();
        assert!(!store.is_whole(), "damage that nobody reads is not found");
    });
}

/// Repair would not help, since it looks only for keys that are absent.
#[test]
fn a_lost_extension_does_not_shorten_a_records_life() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 1).await;
        assert_eq!(store.keep_until(key(1), 500).await, Ok(true));
        disk.crash();
        disk.remove("test", Some(&[0, 0, 0, 6, 0])).await.unwrap();
        let store = open(&context, &disk, 1).await.unwrap();
        assert!(!store.is_whole());
        let is_kept = store.kept_until(key(1)).is_none_or(|ms| ms >= 500);
        assert!(is_kept, "the record is back at its old deadline");
    });
}

#[test]
fn a_hole_lengthens_lives_once_however_often_it_is_found() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, ONE_SEGMENT).await;
        store.keep_until(key(1), 500).await.unwrap();
        disk.crash();
        assert!(disk.spoil_sector_at("test", 16 + 6 * RECORD_BYTES));
        for restart in 0..3 {
            let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
            assert_eq!(store.kept_until(key(1)), Some(500), "restart {restart}");
            store.put(key(9), value(9, 10), 20).await.unwrap();
            store.keep_until(key(9), 600 + restart).await.unwrap();
            disk.crash();
        }
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        store.prune(501).await.unwrap();
        assert!(store.len() == 1 && disk.used_bytes() < RECORD_BYTES);
    });
}

#[test]
fn each_pruning_checks_a_share_and_24_check_everything() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        for n in 0..1000 {
            store.put(key(n), value(n, 100), 100).await.unwrap();
        }
        disk.fail_reads(10_000);
        for turn in 0..24 {
            store.prune(0).await.unwrap();
            context.sleep(Duration::from_secs(1)).await;
            assert!(turn > 0 || (1..100).contains(&store.lost(0).1));
        }
        assert_eq!(store.lost(0).1, 1000);
    });
}

#[test]
fn a_store_that_is_restarted_after_every_pruning_still_checks_its_oldest_records() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 2000).await.unwrap();
        for n in 0..1000 {
            store.put(key(n), value(n, 100), 100).await.unwrap();
        }
        let sound = disk.copy();
        for _ in 0..200 {
            disk.crash();
            disk.restore(&sound);
            let store = open(&context, &disk, 2000).await.unwrap();
            assert!(disk.spoil_sector_at("test", 100));
            store.prune(0).await.unwrap();
            context.sleep(Duration::from_secs(1)).await;
            if store.lost(1000).0.contains(&key(0)) {
                return;
            }
        }
        panic!("the oldest record was never read");
    });
}

#[test]
fn neither_pruning_nor_a_put_waits_for_the_checking() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, ONE_SEGMENT).await;
        disk.set_read_latency(std::future::pending);
        store.prune(0).await.unwrap();
        store.put(key(9), value(9, 10), 20).await.unwrap();
    });
}

/// An expired record stays in the log until its segment goes, and comes back at an opening.
#[test]
fn an_expired_record_does_not_hide_the_loss_of_a_newer_put() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, ONE_SEGMENT).await;
        store.prune(11).await.unwrap();
        store.put(key(0), value(0, VALUE_BYTES), 500).await.unwrap();
        disk.crash();
        disk.remove("test", Some(&[0, 0, 0, 1, 0])).await.unwrap();
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        let is_kept = store.kept_until(key(0)).is_none_or(|ms| ms >= 500);
        assert!(is_kept, "the expired record hides the loss");
    });
}

/// The old record is sound after all, so an opening takes it back.
#[test]
fn a_record_that_a_passing_error_dropped_does_not_hide_the_loss_of_a_newer_put() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, ONE_SEGMENT).await;
        disk.fail_reads(2);
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        store.put(key(0), value(0, VALUE_BYTES), 500).await.unwrap();
        disk.crash();
        disk.remove("test", Some(&[0, 0, 0, 1, 0])).await.unwrap();
        let store = open(&context, &disk, ONE_SEGMENT).await.unwrap();
        assert_eq!(store.kept_until(key(0)), Some(500));
    });
}

/// Bug 114. With no bounds, a lost first segment looked pruned, and a lost last one never written.
#[test]
fn a_segment_that_is_lost_with_the_bounds_counts_at_every_opening() {
    for lost in [0..1, 0..3, 5..6, 1..6] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let _store = filled(&context, &disk, 1).await;
            disk.crash();
            disk.remove("test-bounds", None).await.unwrap();
            for segment in lost.clone() {
                disk.remove("test", Some(&[0, 0, 0, segment, 0])).await.unwrap();
            }
            for restart in 0..3 {
                let store = open(&context, &disk, 1).await.unwrap();
                assert!(store.damage_at_open() > 0, "{lost:?}, restart {restart}");
                store.put(key(9), value(9, 10), 500).await.unwrap();
                disk.crash();
            }
            open(&context, &disk, 1).await.unwrap().prune(100).await.unwrap();
            disk.crash();
            let store = open(&context, &disk, 1).await.unwrap();
            assert_eq!((store.len(), store.damage_at_open()), (1, 0), "{lost:?}, once pruned");
        });
    }
}

#[test]
fn an_extension_that_is_lost_with_the_bounds_is_made_up_for_once() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 1).await;
        store.keep_until(key(1), 500).await.unwrap();
        disk.crash();
        disk.remove("test-bounds", None).await.unwrap();
        disk.remove("test", Some(&[0, 0, 0, 6, 0])).await.unwrap();
        let _cut_short = open(&context, &disk, 1).await.unwrap();
        for restart in 0..3 {
            disk.crash();
            let store = open(&context, &disk, 1).await.unwrap();
            store.bound_extensions(600 + restart).await.unwrap();
            assert_eq!(store.kept_until(key(1)), Some(600), "restart {restart}");
        }
    });
}
