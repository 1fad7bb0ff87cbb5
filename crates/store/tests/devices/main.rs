//! Bug 215. The kernel's page cache hides neither an outage nor damage, on real file systems.
#![cfg(target_os = "linux")]

mod mount;

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, tokio};
use lattice_store::{Config, Directory, Room, SegmentStore, WithRoom};
use mount::Mount;
use rand::{Rng, SeedableRng};
use std::{sync::Arc, time::Duration};

const RECORDS: u8 = 16;

/// Noise, which can be found on the device, or for odd keys what a file system would compress.
fn value(key: u8) -> Bytes {
    let mut bytes = vec![key; 400_000];
    if key.is_multiple_of(2) {
        rand_chacha::ChaCha8Rng::seed_from_u64(key.into()).fill_bytes(&mut bytes);
    }
    bytes.into()
}

fn with_store(mount: &Mount, test: impl AsyncFnOnce(&tokio::Context, SegmentStore)) {
    let config = tokio::Config::new().with_storage_directory(mount.data());
    tokio::Runner::new(config).start(async |context| {
        let directory = Some(Directory::new(mount.data()));
        let room = Room::new(context.child("room"), Arc::new(|| None), directory);
        let config =
            Config { name: "test".into(), version: 1, segment_bytes: 2 << 20, segment_ms: 1000 };
        let store = SegmentStore::open(WithRoom::new(context.child("store"), room), config);
        test(&context, store.await.unwrap()).await;
    });
}

async fn fill(store: &SegmentStore) {
    store.mark_whole(true).await.unwrap();
    for key in 0..RECORDS {
        store.put([key; 32], value(key), 100).await.unwrap();
    }
}

/// This also brings them into the cache.
async fn expect_all(store: &SegmentStore) {
    for key in 0..RECORDS {
        assert!(store.get([key; 32]).await == Ok(Some(value(key))), "{key} is lost");
    }
}

async fn eventually(context: &tokio::Context, what: &str, holds: impl Fn() -> bool) {
    for _ in 0..600 {
        if holds() {
            return;
        }
        context.sleep(Duration::from_millis(50)).await;
    }
    panic!("it never happened that {what}");
}

fn an_outage_is_seen_although_all_is_cached(mount: &Mount, has_direct_reads: bool) {
    with_store(mount, async |context, store| {
        fill(&store).await;
        let bytes = store.bytes();
        store.prune(0).await.unwrap();
        context.sleep(Duration::from_secs(5)).await;
        assert!(!store.may_be_out() && store.bytes() == bytes, "a sound disk is doubted");
        expect_all(&store).await;
        mount.set_outage(true);
        eventually(context, "the outage is seen", || store.may_be_out()).await;
        // What is written now is in the cache too, and must not pass for the end of the outage.
        for _ in 0..80 {
            _ = store.put([99; 32], Bytes::from_static(b"new"), 100).await;
            context.sleep(Duration::from_millis(100)).await;
            assert!(store.may_be_out(), "the cache passed for the disk");
        }
        store.prune(0).await.unwrap();
        context.sleep(Duration::from_secs(1)).await;
        assert!(store.bytes() < bytes + 100_000, "the outage has records copied");
        mount.set_outage(false);
        // Without direct reads the last page has left the cache, so an append fails, and ends the store.
        if has_direct_reads {
            eventually(context, "it has ended", || !store.may_be_out() && store.is_whole()).await;
            store.sync().await.unwrap();
        }
    });
    mount.remount();
    with_store(mount, async |_, store| expect_all(&store).await);
}

fn damage_is_mended_from_the_cache(mount: &Mount, bytes: &[u8]) {
    with_store(mount, async |_, store| fill(&store).await);
    mount.remount();
    with_store(mount, async |context, store| {
        // The first probe may drop a file from the cache.
        context.sleep(Duration::from_millis(500)).await;
        expect_all(&store).await;
        let before = store.bytes();
        mount.rot(bytes);
        store.prune(0).await.unwrap();
        let is_found = || store.bytes() > before && store.suspect_segments() == 0;
        eventually(context, "the damage is found", is_found).await;
        // A file system without direct reads gives up the cached copy, so repair must step in.
        for key in store.lost(usize::MAX).0 {
            store.put(key, value(key[0]), 100).await.unwrap();
        }
    });
    mount.remount();
    with_store(mount, async |_, store| expect_all(&store).await);
}

fn check(mkfs: &str, options: &'static str, has_direct_reads: bool) {
    an_outage_is_seen_although_all_is_cached(&Mount::new(mkfs, options), has_direct_reads);
    let first_header = [&[1][..], &[0; 32], &100_u64.to_le_bytes()].concat();
    for bytes in [&value(2)[200_000..200_064], &first_header] {
        damage_is_mended_from_the_cache(&Mount::new(mkfs, options), bytes);
    }
}

const EXT4: &str = "mkfs.ext4 -qF -b 4096 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard";

#[test]
#[ignore = "needs root"]
fn as_root_on_ext4() {
    check(EXT4, "defaults", true);
}

#[test]
#[ignore = "needs root"]
fn as_root_on_ext4_that_journals_data() {
    check(EXT4, "data=journal", false);
}

#[test]
#[ignore = "needs root"]
fn as_root_on_xfs() {
    check("mkfs.xfs -qfK", "nouuid", true);
}

#[test]
#[ignore = "needs root"]
fn as_root_on_btrfs() {
    check("mkfs.btrfs -qfK", "defaults", true);
}

#[test]
#[ignore = "needs root"]
fn as_root_on_btrfs_that_compresses() {
    check("mkfs.btrfs -qfK", "compress-force=zlib", false);
}
