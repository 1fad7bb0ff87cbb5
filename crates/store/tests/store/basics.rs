//! A segment store's everyday behaviour.

use crate::common::{config, key, open, simulate, value};
use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, tokio};
use futures::future::try_join_all;
use lattice_store::{Config, Error, SegmentStore, disk::SimDisk};
use std::{path::Path, time::Duration};

#[test]
fn the_newest_put_wins_on_a_real_disk_and_after_reopening() {
    let dir = tempfile::tempdir().unwrap();
    let runtime = tokio::Config::new().with_storage_directory(dir.path());
    tokio::Runner::new(runtime).start(|context| async move {
        let store = SegmentStore::open(context.child("first"), config(1 << 20)).await.unwrap();
        for n in 0..100 {
            store.put_unsynced(key(n), value(n, 26_000), 500).await.unwrap();
        }
        store.put(key(3), Bytes::new(), 600).await.unwrap();
        drop(store);
        let store = SegmentStore::open(context.child("second"), config(1 << 20)).await.unwrap();
        assert_eq!((store.len(), store.damage_at_open()), (100, 0));
        assert_eq!(store.get(key(3)).await, Ok(Some(Bytes::new())));
        assert_eq!(store.get(key(4)).await, Ok(Some(value(4, 26_000))));
        assert_eq!(store.get(key(100)).await, Ok(None));
        let bytes = store.bytes();
        assert_eq!(store.prune(601).await, Ok(bytes));
    });
}

#[test]
fn concurrent_puts_share_a_sync_and_show_only_after_it() {
    simulate(|context| async move {
        let (disk, clock) = (SimDisk::new(0), context.child("disk"));
        disk.set_sync_latency(move || clock.sleep(Duration::from_millis(100)));
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        let puts = try_join_all((0..200).map(|n| store.put(key(n), value(n, 100), 1)));
        let watch = async {
            context.sleep(Duration::from_millis(50)).await;
            assert!(store.is_empty());
        };
        futures::join!(puts, watch).0.unwrap();
        assert_eq!((store.len(), disk.syncs()), (200, 1));
    });
}

#[test]
fn spaced_syncs_are_shared_by_a_stream_of_writers_and_never_delay_one_alone() {
    simulate(|context| async move {
        let (disk, clock, ms) = (SimDisk::new(0), context.child("disk"), Duration::from_millis);
        disk.set_sync_latency(move || clock.sleep(ms(3)));
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        store.space_syncs(ms(25));
        let put = async |n, after_ms| {
            context.sleep(ms(after_ms)).await;
            let began = context.current();
            store.put(key(n), value(n, 100), 1).await.unwrap();
            context.current().duration_since(began).unwrap()
        };
        put(0, 0).await;
        for n in 1..20 {
            assert!(put(n, 0).await < ms(10));
        }
        let before = disk.syncs();
        let waits = futures::future::join_all((0..500).map(|n| put(n, 2 * n))).await;
        assert!(waits.iter().all(|it| *it < ms(35)), "{waits:?}");
        assert!(disk.syncs() - before <= 45, "{}", disk.syncs() - before);
    });
}

#[test]
fn pruning_frees_what_has_expired_and_keeps_what_was_extended() {
    simulate(|context| async move {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 10_000).await.unwrap();
        for n in 0..100 {
            store.put(key(n), value(n, 1000), 1000 + n).await.unwrap();
        }
        assert_eq!(store.keep_until(key(0), 9000).await, Ok(true));
        assert_eq!(store.keep_until(key(0), 5).await, Ok(true));
        assert_eq!(store.keep_until(key(100), 9000).await, Ok(false));
        assert_eq!((store.prune(1001).await, store.len()), (Ok(0), 100));
        disk.crash();
        let store = open(&context, &disk, 10_000).await.unwrap();
        assert!(store.prune(2000).await.unwrap() > 99_000);
        assert!(disk.used_bytes() < 2000);
        disk.crash();
        let store = open(&context, &disk, 10_000).await.unwrap();
        assert_eq!((store.len(), store.kept_until(key(0))), (1, Some(9000)));
        assert_eq!(store.get(key(0)).await, Ok(Some(value(0, 1000))));
    });
}

#[test]
fn records_kept_for_ever_do_not_pin_the_space_of_the_others() {
    simulate(|context| async move {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 10_000).await.unwrap();
        for n in 0..20 {
            store.put(key(n), value(n, 1000), u64::MAX).await.unwrap();
        }
        for now in 100..1000 {
            store.put(key(0), value(now, 1000), u64::MAX).await.unwrap();
            store.put(key(now), value(now, 1000), now + 10).await.unwrap();
            store.prune(now).await.unwrap();
            assert!(disk.used_bytes() < 120_000, "{} bytes at {now}", disk.used_bytes());
        }
        assert_eq!(store.get(key(0)).await, Ok(Some(value(999, 1000))));
        assert_eq!(store.get(key(7)).await, Ok(Some(value(7, 1000))));
    });
}

#[test]
fn listing_goes_from_newest_to_oldest_across_a_restart() {
    simulate(|context| async move {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 300).await.unwrap();
        for n in [0, 1, 2, 3, 4, 5, 2] {
            store.put(key(n), value(n, 100), 1).await.unwrap();
        }
        let (keys, next) = store.list(None, 3).await.unwrap();
        assert_eq!(keys, [2, 5, 4].map(key));
        disk.crash();
        let store = open(&context, &disk, 300).await.unwrap();
        assert_eq!(store.list(next, 3).await, Ok(([3, 1, 0].map(key).to_vec(), None)));
    });
}

/// Runs `test` on a segment store in `dir`, with a runtime of its own, as a restart would.
fn on_disk<T>(
    dir: &Path,
    config: Config,
    test: impl AsyncFnOnce(Result<SegmentStore, Error>) -> T,
) -> T {
    let runtime = tokio::Config::new().with_storage_directory(dir);
    tokio::Runner::new(runtime).start(|context| async move {
        test(SegmentStore::open(context.child("run"), config).await).await
    })
}

#[test]
fn a_store_of_another_version_is_refused_and_left_as_it_is() {
    let dir = tempfile::tempdir().unwrap();
    let newer = || Config { version: 2, ..config(1000) };
    on_disk(dir.path(), newer(), async |store| store?.put(key(0), value(0, 9), 1).await).unwrap();
    let error = on_disk(dir.path(), config(1000), async |store| store.err()).unwrap().to_string();
    assert!(error.contains("version 2.2") && error.contains("only version 2.1"), "{error}");
    let kept = on_disk(dir.path(), newer(), async |store| store?.get(key(0)).await);
    assert_eq!(kept, Ok(Some(value(0, 9))));
}

/// The simulated disk has no file headers, so these bits need a real one.
#[test]
fn a_flipped_bit_in_a_files_header_is_a_hole_until_its_segment_is_pruned() {
    // The magic, the runtime's version, ours, their checksum, and the padding.
    for (segment, byte) in [(0, 0), (1, 3), (2, 0), (2, 5), (1, 7), (2, 9), (0, 4095)] {
        let dir = tempfile::tempdir().unwrap();
        on_disk(dir.path(), config(1000), async |store| {
            let store = store.unwrap();
            for n in 0..3 {
                store.put(key(n), value(n, 1000), 1).await.unwrap();
            }
        });
        let path = dir.path().join(format!("test/{segment:08x}00"));
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[byte] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        for restart in [3, 4] {
            on_disk(dir.path(), config(1000), async |store| {
                let store = store.unwrap();
                assert_eq!(store.damage_at_open(), 1);
                for n in 0..restart {
                    let expected = (n != segment).then(|| value(n, 1000));
                    assert_eq!(store.get(key(n)).await, Ok(expected));
                }
                store.put(key(restart), value(restart, 1000), 10).await.unwrap();
            });
        }
        on_disk(dir.path(), config(1000), async |store| store?.prune(5).await).unwrap();
        let left = on_disk(dir.path(), config(1000), async |store| {
            store.map(|store| (store.len(), store.damage_at_open()))
        });
        assert_eq!((left, path.exists()), (Ok((2, 0)), false));
    }
}
