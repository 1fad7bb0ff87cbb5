//! Damage that a running store has found costs nothing more at its next opening.

use crate::common::{key, open, simulate, value};
use commonware_runtime::{
    Blob, BlobVersion, Clock, Runner, Storage, Supervisor, deterministic::Context, tokio,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use lattice_store::{Config, Error, SegmentStore, disk::SimDisk};
use std::{fs, os::unix::fs::FileExt, time::Duration};

const VALUE_BYTES: usize = 3000;
const RECORD_BYTES: u64 = 57 + VALUE_BYTES as u64;
/// All keys in the open segment, and three in each.
const SEGMENT_BYTES: [u64; 2] = [1 << 20, 3 * RECORD_BYTES];

async fn fill(store: &SegmentStore, keys: std::ops::Range<u64>) {
    for n in keys {
        store.put(key(n), value(n, VALUE_BYTES), 10).await.unwrap();
    }
}

async fn expect_all(store: &SegmentStore, keys: std::ops::Range<u64>) {
    for n in keys {
        assert!(store.get(key(n)).await == Ok(Some(value(n, VALUE_BYTES))), "{n} is lost");
    }
}

async fn scrub(context: &Context, store: &SegmentStore) {
    store.prune(0).await.unwrap();
    context.sleep(Duration::from_secs(1)).await;
}

#[test]
fn a_bad_header_that_was_made_good_takes_no_later_record_at_the_next_opening() {
    for segment_bytes in SEGMENT_BYTES {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, segment_bytes).await.unwrap();
            store.mark_whole(true).await.unwrap();
            fill(&store, 0..6).await;
            assert!(disk.spoil_sector_at("test", 16));
            assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
            fill(&store, 0..1).await;
            fill(&store, 6..9).await;
            while !store.is_whole() {
                context.sleep(Duration::from_millis(1)).await;
            }
            disk.crash();
            expect_all(&open(&context, &disk, segment_bytes).await.unwrap(), 0..9).await;
        });
    }
}

#[test]
fn the_store_is_not_whole_until_the_rest_of_the_segment_is_safe() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        store.mark_whole(true).await.unwrap();
        fill(&store, 0..6).await;
        assert!(disk.spoil_sector_at("test", 16));
        let clock = context.child("reads");
        disk.set_read_latency(move || clock.sleep(Duration::from_secs(1)));
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        fill(&store, 0..1).await;
        assert!(!store.is_whole());
        context.sleep(Duration::from_secs(60)).await;
        assert!(store.is_whole());
    });
}

/// Nothing ever reads that header, and a verdict has no value to read.
#[test]
fn the_bad_header_of_a_replaced_record_is_found() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        fill(&store, 0..1).await;
        fill(&store, 0..6).await;
        store.put(key(9), Vec::new().into(), 10).await.unwrap();
        assert!(disk.spoil_sector_at("test", 16));
        scrub(&context, &store).await;
        disk.crash();
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        expect_all(&store, 0..6).await;
        assert!(store.contains(key(9)));
    });
}

#[test]
fn the_records_of_a_file_that_is_deleted_under_a_running_store_are_saved() {
    for segment_bytes in SEGMENT_BYTES {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, segment_bytes).await.unwrap();
            fill(&store, 0..6).await;
            disk.remove("test", Some(&[0; 5])).await.unwrap();
            scrub(&context, &store).await;
            fill(&store, 6..9).await;
            // The missing file does not stop the pruning.
            scrub(&context, &store).await;
            disk.crash();
            expect_all(&open(&context, &disk, segment_bytes).await.unwrap(), 0..9).await;
        });
    }
}

#[test]
fn a_bad_header_is_found_once_the_index_file_that_made_it_harmless_is_gone() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        fill(&store, 0..1).await;
        fill(&store, 0..360).await;
        assert!(disk.spoil_sector_at("test", 16));
        disk.remove("test", Some(&[0, 0, 0, 0, 1])).await.unwrap();
        for _ in 0..24 {
            scrub(&context, &store).await;
        }
        disk.crash();
        expect_all(&open(&context, &disk, 1 << 20).await.unwrap(), 0..360).await;
    });
}

/// Only real files have a header of their own. This also pins that the runtime reads it first.
#[test]
fn a_files_own_bad_header_is_found_and_a_sound_file_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let runner = || tokio::Runner::new(tokio::Config::new().with_storage_directory(folder.path()));
    let open = async |context: &tokio::Context| {
        let config =
            Config { name: "test".into(), version: 1, segment_bytes: 1 << 20, segment_ms: 1000 };
        SegmentStore::open(context.child("store"), config).await.unwrap()
    };
    runner().start(async |context| {
        let store = open(&context).await;
        fill(&store, 0..6).await;
        store.prune(0).await.unwrap();
        context.sleep(Duration::from_millis(200)).await;
        assert_eq!(store.bytes(), 6 * RECORD_BYTES);
        let file = fs::File::options().write(true).open(folder.path().join("test/0000000000"));
        file.unwrap().write_all_at(&[0; 512], 0).unwrap();
        for _ in 0..3000 {
            if store.bytes() < 12 * RECORD_BYTES {
                store.prune(0).await.unwrap();
                context.sleep(Duration::from_millis(20)).await;
            }
        }
    });
    runner().start(async |context| expect_all(&open(&context).await, 0..6).await);
}

/// Gives the first segment another length, while no store is open.
async fn resize(disk: &SimDisk, by: i64) {
    let any = BlobVersion::new(0)..=BlobVersion::new(u16::MAX);
    let (blob, len, _) = disk.open_versioned("test", &[0; 5], any).await.unwrap();
    blob.resize(len.saturating_add_signed(by)).await.unwrap();
    blob.sync().await.unwrap();
}

/// The examination goes by the length in memory, and so an opening must not go by the file's.
#[test]
fn an_index_file_still_serves_when_its_segment_has_shrunk_or_grown() {
    for by in [-512, 512] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            fill(&store, 0..1).await;
            fill(&store, 0..360).await;
            assert!(disk.spoil_sector_at("test", 16));
            disk.crash();
            resize(&disk, by).await;
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            expect_all(&store, 0..300).await;
            assert!(store.damage_at_open() > 0);
            assert_eq!(store.lost(9).1, usize::from(by < 0), "only what was cut off");
        });
    }
}

#[test]
fn a_bad_header_that_was_made_good_does_not_leave_its_segment_to_the_index_file() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        fill(&store, 0..360).await;
        assert!(disk.spoil_sector_at("test", 16));
        assert_eq!(store.get(key(0)).await, Err(Error::Damaged));
        fill(&store, 0..1).await;
        context.sleep(Duration::from_secs(1)).await;
        disk.remove("test", Some(&[0, 0, 0, 0, 1])).await.unwrap();
        disk.crash();
        expect_all(&open(&context, &disk, 1 << 20).await.unwrap(), 0..360).await;
    });
}

/// Bug 51. No read fails, since the record is dead or has no value.
#[test]
fn a_bad_header_that_nobody_reads_is_not_left_to_the_index_file() {
    for first in [value(0, VALUE_BYTES), Vec::new().into()] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            // So many that the spoilt sector holds nothing else.
            for n in 0..20 {
                let name = if first.is_empty() { 1000 + n } else { n };
                store.put(key(name), first.clone(), 10).await.unwrap();
            }
            fill(&store, 0..360).await;
            assert!(disk.spoil_sector_at("test", 16 + 10 * (57 + first.len() as u64)));
            for _ in 0..48 {
                scrub(&context, &store).await;
            }
            // The emptied segment may be gone already.
            _ = disk.remove("test", Some(&[0, 0, 0, 0, 1])).await;
            disk.crash();
            expect_all(&open(&context, &disk, 1 << 20).await.unwrap(), 0..360).await;
        });
    }
}

/// Nothing is pruned, and no read fails.
#[test]
fn files_that_are_removed_under_an_open_store_cost_nothing_after_a_few_seconds() {
    for segment_bytes in SEGMENT_BYTES {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, segment_bytes).await.unwrap();
            store.mark_whole(true).await.unwrap();
            for round in 0..3 {
                fill(&store, 8 * round..8 * round + 7).await;
                _ = disk.remove("test", None).await;
                fill(&store, 8 * round + 7..8 * round + 8).await;
                context.sleep(Duration::from_secs(3)).await;
                assert!(store.is_whole());
            }
            disk.crash();
            expect_all(&open(&context, &disk, segment_bytes).await.unwrap(), 0..24).await;
        });
    }
}

#[test]
fn removing_the_bounds_as_well_does_not_stop_the_store() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 3 * RECORD_BYTES).await.unwrap();
        fill(&store, 0..4).await;
        disk.remove("test", None).await.unwrap();
        disk.remove("test-bounds", None).await.unwrap();
        context.sleep(Duration::from_secs(3)).await;
        fill(&store, 4..8).await;
        disk.crash();
        expect_all(&open(&context, &disk, 3 * RECORD_BYTES).await.unwrap(), 0..8).await;
    });
}

#[test]
fn a_segment_that_is_replaced_by_an_older_copy_costs_nothing_once_the_store_is_told() {
    let folder = tempfile::tempdir().unwrap();
    let runner = || tokio::Runner::new(tokio::Config::new().with_storage_directory(folder.path()));
    let open = async |context: &tokio::Context| {
        let config =
            Config { name: "test".into(), version: 1, segment_bytes: 4 << 20, segment_ms: 1000 };
        SegmentStore::open(context.child("store"), config).await.unwrap()
    };
    runner().start(async |context| {
        let store = open(&context).await;
        store.mark_whole(true).await.unwrap();
        fill(&store, 0..3).await;
        let (segment, copy) = (folder.path().join("test/0000000000"), folder.path().join("copy"));
        fs::copy(&segment, &copy).unwrap();
        fs::rename(&copy, &segment).unwrap();
        // So many that the segment gets an index file, which names more than the copy has.
        fill(&store, 3..360).await;
        store.note_replaced(0);
        while !store.is_whole() {
            context.sleep(Duration::from_millis(20)).await;
        }
        fill(&store, 360..363).await;
    });
    runner().start(async |context| expect_all(&open(&context).await, 0..363).await);
}

#[test]
fn a_replaced_segment_takes_back_no_extension_of_an_earlier_ones_record() {
    let folder = tempfile::tempdir().unwrap();
    let runner = || tokio::Runner::new(tokio::Config::new().with_storage_directory(folder.path()));
    let open = async |context: &tokio::Context| {
        let segment_bytes = 3 * RECORD_BYTES;
        let config = Config { name: "test".into(), version: 1, segment_bytes, segment_ms: 1000 };
        SegmentStore::open(context.child("store"), config).await.unwrap()
    };
    runner().start(async |context| {
        let store = open(&context).await;
        store.mark_whole(true).await.unwrap();
        fill(&store, 0..4).await;
        let (segment, copy) = (folder.path().join("test/0000000100"), folder.path().join("copy"));
        fs::copy(&segment, &copy).unwrap();
        assert_eq!(store.keep_until(key(0), 500).await, Ok(true));
        fs::rename(&copy, &segment).unwrap();
        store.note_replaced(1);
        while !store.is_whole() {
            context.sleep(Duration::from_millis(20)).await;
        }
        store.sync().await.unwrap();
    });
    runner().start(async |context| assert_eq!(open(&context).await.kept_until(key(0)), Some(500)));
}

/// Bug 147. Nothing is pruned meanwhile.
#[test]
fn however_often_the_open_segment_is_damaged_no_later_write_goes_into_it() {
    for rounds in 1..12 {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            for n in 0..rounds {
                let header_at = disk.used_bytes() + 16;
                fill(&store, n..n + 1).await;
                assert!(disk.spoil_sector_at("test", header_at));
                assert_eq!(store.get(key(n)).await, Err(Error::Damaged));
                context.sleep(Duration::from_millis(100)).await;
            }
            fill(&store, 100..102).await;
            disk.crash();
            expect_all(&open(&context, &disk, 1 << 20).await.unwrap(), 100..102).await;
        });
    }
}

/// Bug 147. The outage uses up the rescues, and hides a sector that is bad for good.
#[test]
fn a_damaged_segment_that_took_writes_in_an_outage_is_left_when_that_ends() {
    for writes_again in [false, true] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            disk.fail_reads(u64::MAX);
            for n in 0..12 {
                let header_at = disk.used_bytes() + 16;
                fill(&store, n..n + 1).await;
                assert!(n != 8 || disk.spoil_sector_at("test", header_at));
                _ = store.get(key(n)).await;
                context.sleep(Duration::from_millis(100)).await;
            }
            disk.fail_reads(0);
            let safe = if writes_again {
                fill(&store, 12..13).await;
                12..13
            } else {
                context.sleep(Duration::from_secs(70)).await;
                9..12
            };
            disk.crash();
            expect_all(&open(&context, &disk, 1 << 20).await.unwrap(), safe).await;
        });
    }
}

/// Bug 148. Each write arrives while another is being synced.
#[test]
fn a_store_that_is_never_idle_notices_a_removed_file() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 30).await.unwrap();
        fill(&store, 0..6).await;
        let clock = context.child("syncs");
        disk.set_sync_latency(move || clock.sleep(Duration::from_millis(100)));
        disk.remove("test", Some(&[0; 5])).await.unwrap();
        let mut writes = FuturesUnordered::new();
        for n in 6..600 {
            writes.push(store.put(key(n), value(n, 10), 10));
            while let Some(Some(_)) = writes.next().now_or_never() {}
            context.sleep(Duration::from_millis(20)).await;
        }
        disk.crash();
        expect_all(&open(&context, &disk, 1 << 30).await.unwrap(), 0..6).await;
    });
}
