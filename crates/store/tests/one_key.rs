//! R12: after a power cut, damage to the record of votes is reported, and a torn write is not.

#[expect(dead_code, reason = "the other tests use the rest")]
mod common;

use bytes::Bytes;
use common::{config, key, simulate};
use commonware_runtime::{Clock, Supervisor, deterministic::Context};
use futures::future::select;
use lattice_store::{
    Config, SegmentStore,
    disk::{SimDisk, WithDisk},
};
use std::{pin::pin, time::Duration};

const VALUE_BYTES: u64 = 100;
const HEADER_BYTES: u64 = 57;
const COPY_BYTES: u64 = HEADER_BYTES + VALUE_BYTES;

async fn open(context: &Context, disk: &SimDisk) -> SegmentStore {
    let context = WithDisk::new(context.child("node"), disk.clone());
    let config = Config { segment_ms: u64::MAX, ..config(1 << 20) };
    SegmentStore::open_for_one(context, config, key(0)).await.unwrap()
}

fn value(version: u64) -> Bytes {
    (0..VALUE_BYTES).map(|nth| (nth * version % 251) as u8).collect()
}

/// Writes three versions, cuts the power, and spoils the bytes in `stretches`, each given as its
/// distance from the start of the first version and its length.
fn is_reported(stretches: &[(u64, u64)]) -> bool {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk).await;
        for version in 1..=3 {
            store.put_twice(key(0), value(version), version).await.unwrap();
        }
        // All that is synced, and so none of the marks that say so.
        disk.restore(&disk.copy());
        let start = disk.used_bytes() - 6 * COPY_BYTES;
        for byte in stretches.iter().flat_map(|&(from, count)| from..from + count) {
            assert!(disk.flip_bit_at(8 * (start + byte) + byte % 8));
        }
        let first = open(&context, &disk).await.damage_at_open();
        disk.crash();
        first > 0 && open(&context, &disk).await.damage_at_open() > 0
    })
}

#[test]
fn heavy_damage_to_both_values_is_reported() {
    let value_of = |copy| copy * COPY_BYTES + HEADER_BYTES;
    assert!(is_reported(&[(value_of(4), 40), (value_of(5) + 20, 60)]));
}

#[test]
fn garbage_over_the_whole_last_write_is_reported() {
    assert!(is_reported(&[(4 * COPY_BYTES, 2 * COPY_BYTES)]));
}

#[test]
fn two_bad_bytes_in_a_header_do_not_quietly_undo_what_follows() {
    for copy in 0..5 {
        for byte in 0..HEADER_BYTES - 1 {
            let reported = is_reported(&[(copy * COPY_BYTES + byte, 2)]);
            assert!(reported, "byte {byte} of copy {copy}");
        }
    }
}

#[test]
fn no_torn_write_is_reported() {
    let mut undone = 0;
    for seed in 0..2000 {
        undone += simulate(async |context| {
            let disk = SimDisk::new(seed);
            let store = open(&context, &disk).await;
            store.put_twice(key(0), value(1), 1).await.unwrap();
            disk.set_sync_latency(std::future::pending);
            let write = store.put_twice(key(0), value(2), 2);
            select(pin!(write), pin!(context.sleep(Duration::from_millis(10)))).await;
            disk.crash();
            disk.set_sync_latency(|| async {});
            let store = open(&context, &disk).await;
            assert_eq!(store.damage_at_open(), 0, "seed {seed}");
            let found = store.get(key(0)).await.unwrap().unwrap();
            assert!([value(1), value(2)].contains(&found), "seed {seed}");
            u32::from(found == value(1))
        });
    }
    assert!((500..1500).contains(&undone), "{undone} writes were undone");
}
