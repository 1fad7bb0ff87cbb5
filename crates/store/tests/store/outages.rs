//! Bug 130. Reads that fail for a while cost no record, and a sector that is bad for good does not
//! fill the disk.

use crate::common::{key, open, simulate, value};
use commonware_runtime::{Clock, deterministic::Context};
use lattice_store::{Error, SegmentStore, disk::SimDisk};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

const VALUE_BYTES: usize = 3000;
const RECORD_BYTES: u64 = 57 + VALUE_BYTES as u64;
const SEGMENT_BYTES: u64 = 3 * RECORD_BYTES;

async fn fill(store: &SegmentStore, keys: Range<u64>, until_ms: u64) {
    for n in keys {
        store.put(key(n), value(n, VALUE_BYTES), until_ms).await.unwrap();
    }
}

/// A whole store with the keys 0 to 7.
async fn filled(context: &Context, disk: &SimDisk, until_ms: u64) -> SegmentStore {
    let store = open(context, disk, SEGMENT_BYTES).await.unwrap();
    store.mark_whole(true).await.unwrap();
    fill(&store, 0..8, until_ms).await;
    store
}

async fn expect_all(store: &SegmentStore, keys: Range<u64>) {
    for n in keys {
        assert!(store.get(key(n)).await == Ok(Some(value(n, VALUE_BYTES))), "{n} is lost");
    }
}

async fn end_outage(context: &Context, disk: &SimDisk) {
    disk.fail_reads(0);
    context.sleep(Duration::from_secs(70)).await;
}

/// Bug 181. After 70 s, the next try would be a minute away.
#[test]
fn a_record_that_is_asked_for_comes_back_soon_after_a_long_outage() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 100).await;
        disk.fail_reads(u64::MAX);
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        context.sleep(Duration::from_secs(70)).await;
        disk.fail_reads(0);
        assert!(store.may_come_back(key(0)));
        context.sleep(Duration::from_secs(5)).await;
        expect_all(&store, 0..8).await;
    });
}

/// The archive writes off all that it loses, and repair may.
#[test]
fn records_that_could_not_be_read_outlast_prunings_and_come_back() {
    for (is_written_off, restarts) in [(false, false), (true, false), (true, true)] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let mut store = filled(&context, &disk, 100).await;
            disk.fail_reads(u64::MAX);
            for n in 0..8 {
                // The examination of its segment may have dropped it already.
                assert!(matches!(store.get(key(n)).await, Err(Error::Damaged) | Ok(None)));
                if is_written_off {
                    store.write_off(key(n)).await.unwrap();
                }
            }
            for _ in 0..10 {
                store.prune(0).await.unwrap();
            }
            if restarts {
                disk.crash();
                store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
            }
            end_outage(&context, &disk).await;
            expect_all(&store, 0..8).await;
            assert!(restarts || store.is_whole());
            store.prune(101).await.unwrap();
            assert_eq!((store.len(), store.bytes()), (0, 0));
        });
    }
}

#[test]
fn a_record_that_pruning_cannot_copy_is_not_removed() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 100).await;
        store.keep_until(key(1), 500).await.unwrap();
        disk.fail_reads(u64::MAX);
        store.prune(200).await.unwrap();
        end_outage(&context, &disk).await;
        expect_all(&store, 1..2).await;
        store.prune(200).await.unwrap();
        assert_eq!(store.bytes(), RECORD_BYTES);
    });
}

#[test]
fn a_record_comes_back_with_its_extension_and_never_over_a_newer_one() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 100).await;
        disk.fail_reads(u64::MAX);
        for n in 0..2 {
            assert_eq!(store.get(key(n)).await, Err(Error::Damaged));
        }
        assert_eq!(store.keep_until(key(0), 500).await, Ok(false));
        store.put(key(1), value(9, 9), 100).await.unwrap();
        end_outage(&context, &disk).await;
        let check = async |store: &SegmentStore| {
            assert_eq!(store.kept_until(key(0)), Some(500));
            assert_eq!(store.get(key(1)).await, Ok(Some(value(9, 9))));
        };
        check(&store).await;
        disk.crash();
        check(&open(&context, &disk, SEGMENT_BYTES).await.unwrap()).await;
    });
}

/// The outage covers the opening's first read, then its first two, and so on.
#[test]
fn what_an_opening_could_not_read_outlasts_a_pruning_and_comes_back() {
    for failures in (1..20).chain([u64::MAX]) {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = filled(&context, &disk, 100).await;
            store.put(key(0), value(9, 9), 100).await.unwrap();
            store.keep_until(key(2), 500).await.unwrap();
            disk.crash();
            disk.fail_reads(failures);
            let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
            store.put(key(1), value(9, 9), 100).await.unwrap();
            store.prune(0).await.unwrap();
            end_outage(&context, &disk).await;
            let check = async |store: &SegmentStore| {
                expect_all(store, 2..8).await;
                assert!(store.kept_until(key(2)) >= Some(500), "{failures} failures");
                for n in 0..2 {
                    assert_eq!(store.get(key(n)).await, Ok(Some(value(9, 9))), "{failures}");
                }
            };
            check(&store).await;
            disk.crash();
            let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
            check(&store).await;
            assert_eq!(store.damage_at_open(), 0);
        });
    }
}

/// Under a value that is kept for ever, and under a first header, which hides all deadlines.
#[test]
fn a_sector_that_is_bad_for_good_holds_up_only_so_much_waste() {
    for (byte, prunings_in_a_run) in [(1500, 1000), (1500, 4), (16, 1000), (16, 4)] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let mut store = filled(&context, &disk, u64::MAX).await;
            assert!(disk.spoil_sector_at("test", byte));
            for now in 0..100 {
                if now % prunings_in_a_run == 0 {
                    disk.crash();
                    store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
                }
                fill(&store, 100 + now..101 + now, now).await;
                store.prune(now).await.unwrap();
                assert!(disk.used_bytes() < 40 * RECORD_BYTES, "byte {byte}, at {now}");
            }
            expect_all(&store, 3..8).await;
        });
    }
}

#[test]
fn an_idle_store_gives_up_a_bad_sector_after_48_prunings() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 100).await;
        store.keep_until(key(0), u64::MAX).await.unwrap();
        assert!(disk.spoil_sector_at("test", 1500));
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        for pruning in 1..=48 {
            store.prune(200).await.unwrap();
            assert_eq!(store.bytes() == 0, pruning == 48);
        }
        assert_eq!(store.lost(9).0, [key(0)]);
    });
}

/// A validator prunes once a minute, and the hold is meant to last a day.
#[test]
fn prunings_within_one_step_of_time_count_as_one() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 100).await;
        let step = Arc::new(AtomicU64::new(0));
        let clock = step.clone();
        store.count_prunings_by(move || clock.load(Relaxed));
        store.keep_until(key(0), u64::MAX).await.unwrap();
        assert!(disk.spoil_sector_at("test", 1500));
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        for pruning in 1..=48 * 3 {
            step.store(pruning / 3, Relaxed);
            store.prune(200).await.unwrap();
            assert_eq!(store.bytes() == 0, pruning == 48 * 3);
        }
    });
}

#[test]
fn a_long_outage_does_not_begin_a_segment_for_each_failed_read() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 30).await.unwrap();
        disk.fail_reads(u64::MAX);
        for n in 0..100 {
            fill(&store, n..n + 1, 100).await;
            _ = store.get(key(n)).await;
            context.sleep(Duration::from_millis(100)).await;
        }
        let files = commonware_runtime::Storage::scan(&disk, "test").await.unwrap().len();
        assert!(files < 10, "{files} files");
        end_outage(&context, &disk).await;
        expect_all(&store, 0..100).await;
    });
}

/// Bug 182. An examination gives up after 16 failed reads. If all that it dropped is put again, no
/// record comes back to start another.
#[test]
fn a_store_is_whole_soon_after_an_outage_without_a_pruning() {
    for is_put_again in [true, false] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, 1 << 30).await.unwrap();
            store.mark_whole(true).await.unwrap();
            fill(&store, 0..40, 100).await;
            disk.fail_reads(u64::MAX);
            assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
            context.sleep(Duration::from_secs(140)).await;
            for n in (0..40).filter(|&n| is_put_again && !store.contains(key(n))) {
                fill(&store, n..n + 1, 100).await;
            }
            disk.fail_reads(0);
            context.sleep(Duration::from_secs(5)).await;
            assert!(store.is_whole(), "put again: {is_put_again}");
            expect_all(&store, 0..40).await;
        });
    }
}

/// Bug 183. The bad sector is under the last byte that was written, and nothing is put afterwards.
#[test]
fn a_bad_sector_does_not_pass_for_an_outage() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        store.put(key(0), value(0, 200), 100).await.unwrap();
        assert!(disk.spoil_sector_at("test", 100));
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        assert!(store.may_be_out());
        context.sleep(Duration::from_secs(10)).await;
        assert!(!store.may_be_out());
    });
}

/// Bug 214.
#[test]
fn an_outage_outlasts_a_restart() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        drop(filled(&context, &disk, 100).await);
        disk.kill();
        disk.fail_reads(u64::MAX);
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        for second in 0..70 {
            assert!(store.may_be_out(), "forgotten after {second} s");
            context.sleep(Duration::from_secs(1)).await;
        }
        disk.fail_reads(0);
        context.sleep(Duration::from_secs(10)).await;
        assert!(!store.may_be_out());
        expect_all(&store, 0..8).await;
    });
}

/// Bug 214. Nothing that the opening finds can ever be read, and nothing is put afterwards.
#[test]
fn nor_does_a_bad_sector_pass_for_an_outage_after_a_restart() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        store.put(key(0), value(0, 200), 100).await.unwrap();
        assert!(disk.spoil_sector_at("test", 100));
        for _ in 0..3 {
            disk.kill();
            let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
            assert!(store.may_come_back(key(0)));
            context.sleep(Duration::from_secs(5)).await;
            assert!(!store.may_be_out());
        }
    });
}

/// Bug 215. The cache has what the store has just written.
#[test]
fn a_page_cache_does_not_hide_an_outage() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = filled(&context, &disk, 100).await;
        disk.fail_uncached_reads();
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        context.sleep(Duration::from_secs(70)).await;
        assert!(store.may_be_out(), "the cache passed for the disk");
    });
}

/// Bug 215. Nobody reads anything, and nothing is pruned.
#[test]
fn an_outage_is_noticed_within_ten_seconds_whether_reads_fail_or_hang() {
    for hangs in [false, true] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = filled(&context, &disk, 100).await;
            context.sleep(Duration::from_secs(60)).await;
            assert!(!store.may_be_out());
            match hangs {
                true => disk.set_read_latency(std::future::pending),
                false => disk.fail_uncached_reads(),
            }
            context.sleep(Duration::from_secs(10)).await;
            assert!(store.may_be_out(), "hangs: {hangs}");
        });
    }
}

#[test]
fn a_bad_sector_that_only_the_probe_reads_does_not_pass_for_an_outage() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        store.put(key(0), value(0, 200), 100).await.unwrap();
        assert!(disk.spoil_sector_at("test", 100));
        context.sleep(Duration::from_secs(10)).await;
        assert!(!store.may_be_out());
    });
}

/// The newer value of key 0 is in a segment that the opening cannot read. The older one is the last
/// that lives in the first segment.
async fn with_an_unread_newer_value(context: &Context, disk: &SimDisk) -> SegmentStore {
    let store = filled(context, disk, 100).await;
    store.keep_until(key(0), 500).await.unwrap();
    store.put(key(0), value(99, 99), 500).await.unwrap();
    disk.crash();
    disk.fail_reads_of_files_with("test", &value(99, 99));
    open(context, disk, SEGMENT_BYTES).await.unwrap()
}

async fn expect_the_newer_value(context: &Context, disk: &SimDisk, store: SegmentStore) {
    end_outage(context, disk).await;
    assert!(store.get(key(0)).await == Ok(Some(value(99, 99))), "the older value stays");
    disk.crash();
    let store = open(context, disk, SEGMENT_BYTES).await.unwrap();
    assert!(store.get(key(0)).await == Ok(Some(value(99, 99))), "the older value is back");
}

#[test]
fn pruning_copies_no_older_value_past_an_unread_newer_one() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = with_an_unread_newer_value(&context, &disk).await;
        fill(&store, 1..8, 500).await;
        store.prune(200).await.unwrap();
        expect_the_newer_value(&context, &disk, store).await;
    });
}

#[test]
fn a_rescue_copies_no_older_value_past_an_unread_newer_one() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = with_an_unread_newer_value(&context, &disk).await;
        store.note_replaced(0);
        context.sleep(Duration::from_secs(10)).await;
        expect_the_newer_value(&context, &disk, store).await;
    });
}

#[test]
fn a_rescued_older_value_gives_way_although_the_newer_is_read_only_after_a_restart() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = with_an_unread_newer_value(&context, &disk).await;
        store.note_replaced(0);
        context.sleep(Duration::from_secs(10)).await;
        disk.crash();
        disk.fail_reads(0);
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        expect_the_newer_value(&context, &disk, store).await;
    });
}

/// The first copy is rescued in its turn, after a restart at which its source is gone.
#[test]
fn a_copy_of_a_copy_gives_way_to_a_newer_value_too() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = with_an_unread_newer_value(&context, &disk).await;
        store.note_replaced(0);
        context.sleep(Duration::from_secs(10)).await;
        disk.crash();
        commonware_runtime::Storage::remove(&disk, "test", Some(&[0; 5])).await.unwrap();
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        assert!(store.may_have_more());
        (3..20).for_each(|segment| store.note_replaced(segment));
        context.sleep(Duration::from_secs(10)).await;
        disk.crash();
        disk.fail_reads(0);
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        store.prune(200).await.unwrap();
        expect_the_newer_value(&context, &disk, store).await;
    });
}

#[test]
fn an_outage_that_outlasts_the_hold_loses_nothing() {
    for restarts in [false, true] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let mut store = filled(&context, &disk, u64::MAX).await;
            disk.fail_reads(u64::MAX);
            if restarts {
                disk.crash();
                store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
            }
            for now in 0..100 {
                context.sleep(Duration::from_secs(10)).await;
                store.prune(now).await.unwrap();
            }
            end_outage(&context, &disk).await;
            expect_all(&store, 0..8).await;
        });
    }
}

/// Bug 1500.
#[test]
fn a_record_that_the_opening_could_not_read_can_be_kept_for_longer() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        filled(&context, &disk, 100).await;
        disk.crash();
        disk.fail_reads(u64::MAX);
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        assert_eq!(store.keep_until(key(2), 500).await, Ok(false));
        store.prune(200).await.unwrap();
        end_outage(&context, &disk).await;
        store.prune(200).await.unwrap();
        expect_all(&store, 2..3).await;
    });
}
