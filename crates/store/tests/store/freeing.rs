//! Bug 145. A steady stream of small records does not hold up the space of large ones.

use crate::common::{key, open, simulate, value};
use lattice_store::disk::SimDisk;

const LIFE_MS: u64 = 1000;
const LARGE_BYTES: usize = 300_000;

/// One of three large records is extended, so it is copied forward when the others expire.
#[test]
fn a_large_copy_is_freed_when_it_expires_and_not_a_life_later() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        for n in 0..3 {
            store.put(key(n), value(n, LARGE_BYTES), LIFE_MS).await.unwrap();
        }
        let (extended_ms, small_bytes) = (LIFE_MS + 200, 57 + 100);
        store.keep_until(key(0), extended_ms).await.unwrap();
        for now_ms in (30..20 * LIFE_MS).step_by(10) {
            store.put(key(now_ms), value(now_ms, 100), now_ms + LIFE_MS).await.unwrap();
            let places = store.list(None, 1000).await.unwrap().0;
            store.prune(now_ms).await.unwrap();
            if now_ms > extended_ms + 50 {
                let wanted = store.len() as u64 * small_bytes;
                assert!(store.bytes() < 3 * wanted, "{} bytes at {now_ms}", store.bytes());
            }
            // A copy would change the order. Copies die early too, and must not cause more for ever.
            // Each round takes under a life and halves the last, so seven do for a hundred records.
            if now_ms > 9 * LIFE_MS {
                assert!(places.starts_with(&store.list(None, 1000).await.unwrap().0), "{now_ms}");
            }
        }
    });
}

/// Copies that are made together expire one after another, so one is always about to.
#[test]
fn a_large_copy_does_not_wait_for_the_small_copies_beside_it() {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let store = open(&context, &disk, 1 << 24).await.unwrap();
        for n in 0..100 {
            let len = if n < 3 { LARGE_BYTES } else { 100 };
            store.put(key(n), value(n, len), LIFE_MS).await.unwrap();
        }
        for n in 2..100 {
            store.keep_until(key(n), LIFE_MS + 100 + 10 * n).await.unwrap();
        }
        for now_ms in (LIFE_MS + 1..LIFE_MS + 200).step_by(10) {
            store.prune(now_ms).await.unwrap();
        }
        assert!(store.len() > 80 && store.bytes() < LARGE_BYTES as u64, "{} bytes", store.bytes());
    });
}

/// `one_ms` is the deadline of one record among them.
fn expect_steady_records_to_be_freed_steadily(one_ms: u64) {
    simulate(async |context| {
        let store = open(&context, &SimDisk::new(0), 1 << 20).await.unwrap();
        for now_ms in (0..5 * LIFE_MS).step_by(10) {
            let until_ms = if now_ms == LIFE_MS { one_ms } else { now_ms + LIFE_MS };
            store.put(key(now_ms), value(now_ms, 1000), until_ms).await.unwrap();
            store.prune(now_ms).await.unwrap();
            assert!(store.bytes() < 130_000, "{} bytes are not freed", store.bytes());
        }
    });
}

#[test]
fn steady_records_are_freed_steadily() {
    expect_steady_records_to_be_freed_steadily(2 * LIFE_MS);
}

/// Bug 862.
#[test]
fn so_they_are_behind_one_that_is_kept_for_good() {
    expect_steady_records_to_be_freed_steadily(u64::MAX);
}
