//! Damage that was made good does not cost the mark again, and hides no other (bug 2184).

use crate::common::{key, open, simulate, value};
use commonware_runtime::{Blob, Clock, Storage, deterministic::Context};
use lattice_store::{SegmentStore, disk::SimDisk};
use std::time::Duration;

const RECORD_BYTES: u64 = 57 + 3000;
const THREE_RECORDS: u64 = 3 * RECORD_BYTES;

async fn reopen(context: &Context, disk: &SimDisk) -> SegmentStore {
    disk.crash();
    open(context, disk, THREE_RECORDS).await.unwrap()
}

/// A whole store with the keys 0 to 8, three in a segment.
async fn filled(context: &Context, disk: &SimDisk) -> SegmentStore {
    let store = reopen(context, disk).await;
    store.mark_whole(true).await.unwrap();
    for n in 0..9 {
        store.put(key(n), value(n, 3000), 10).await.unwrap();
    }
    store
}

fn lacking(store: &SegmentStore) -> Vec<u64> {
    (0..9).filter(|n| !store.contains(key(*n))).collect()
}

/// As a validator's repair does.
async fn repair(store: &SegmentStore) {
    for n in lacking(store) {
        _ = store.put(key(n), value(n, 3000), 10).await;
    }
    _ = store.mark_whole(true).await;
}

async fn cut(disk: &SimDisk, segment: u8, records: u64) {
    disk.crash();
    let (file, _) = disk.open("test", &[0, 0, 0, segment, 0]).await.unwrap();
    file.resize(16 + records * RECORD_BYTES).await.unwrap();
    file.sync().await.unwrap();
}

#[test]
fn a_hole_costs_the_mark_once_and_a_longer_or_another_one_costs_it_again() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let _first = filled(&context, &disk).await;
        for (segment, records, lost) in [(1, 2, vec![5]), (1, 1, vec![4]), (0, 0, vec![0, 1, 2])] {
            cut(&disk, segment, records).await;
            assert!(!reopen(&context, &disk).await.is_whole(), "{lost:?}");
            let store = reopen(&context, &disk).await;
            assert_eq!((store.is_whole(), lacking(&store)), (false, lost));
            repair(&store).await;
            for _ in 0..2 {
                assert!(reopen(&context, &disk).await.is_whole());
            }
        }
    });
}

#[test]
fn files_that_were_removed_and_written_again_do_not_cost_the_mark_at_the_next_opening() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let _first = filled(&context, &disk).await;
        disk.remove("test", None).await.unwrap();
        context.sleep(Duration::from_secs(3)).await;
        let store = reopen(&context, &disk).await;
        assert_eq!((store.is_whole(), lacking(&store)), (true, vec![]));
        disk.remove("test", None).await.unwrap();
        assert!(!reopen(&context, &disk).await.is_whole());
    });
}

#[test]
fn a_segment_that_came_back_is_missed_when_it_goes_again() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let _first = filled(&context, &disk).await;
        let sound = disk.copy();
        cut(&disk, 1, 0).await;
        // Its owner needed none of those records then, but may rely on them once they are back.
        reopen(&context, &disk).await.mark_whole(true).await.unwrap();
        disk.restore(&disk.copy().overlaid_with(&sound));
        assert!(lacking(&reopen(&context, &disk).await).is_empty());
        cut(&disk, 1, 0).await;
        assert!(!reopen(&context, &disk).await.is_whole());
    });
}

#[test]
fn no_power_cut_during_a_repair_leaves_a_whole_store_that_lacks_a_record() {
    let is_whole_after = |step, byte| {
        simulate(async |context| {
            let disk = SimDisk::new(step);
            let store = filled(&context, &disk).await;
            assert!(disk.spoil_sector_at("test", byte));
            disk.crash_at(step);
            for n in 0..9 {
                _ = store.get(key(n)).await;
            }
            context.sleep(Duration::from_secs(3)).await;
            repair(&store).await;
            let store = reopen(&context, &disk).await;
            assert!(!store.is_whole() || lacking(&store).is_empty(), "step {step}, byte {byte}");
            store.is_whole()
        })
    };
    for byte in [16, 16 + RECORD_BYTES, 16 + 2 * RECORD_BYTES] {
        let ends = Vec::from_iter((1..80).map(|step| is_whole_after(step, byte)));
        assert_eq!(ends.last(), Some(&true), "the last cut comes after the repair");
    }
}
