//! A store of pairs finds a record by either half of its key.

use crate::common::*;
use commonware_runtime::Supervisor;
use futures::future::try_join_all;
use lattice_store::{
    Config, Key, Keys, SegmentStore,
    disk::{SimDisk, WithDisk},
    pair,
};

/// Two in a row share their second half.
fn key(n: u64) -> Key {
    pair([n, n / 2].map(u64::to_le_bytes))
}

/// More than a segment may have expire at once, and one in a hundred stays and is copied forward.
#[test]
fn both_halves_follow_a_record_through_pruning_and_a_restart() {
    const RECORDS: u64 = 80_000;
    simulate(async |context| {
        let (disk, config) = (SimDisk::new(0), Config { segment_ms: u64::MAX, ..config(1 << 30) });
        let open = || {
            SegmentStore::open_for(
                WithDisk::new(context.child("node"), disk.clone()),
                config.clone(),
                Keys::Pairs,
            )
        };
        let stays = |n: u64| n >= 70_000 || n % 100 < 2;
        let mut store = open().await.unwrap();
        for first in (0..RECORDS).step_by(500) {
            let put =
                |n| store.put_unsynced(key(n), value(n, 8), if stays(n) { u64::MAX } else { n });
            try_join_all((first..first + 500).map(put)).await.unwrap();
        }
        store.sync().await.unwrap();
        for _ in 0..2 {
            store.prune(RECORDS).await.unwrap();
            assert!(store.len() == 11_400 && store.bytes() < 20_000 * 65, "{}", store.bytes());
            for n in 0..RECORDS {
                let mut by_second = store.keys_with(1, (n / 2).to_le_bytes());
                by_second.sort_unstable();
                assert_eq!(
                    store.keys_with(0, n.to_le_bytes()),
                    Vec::from_iter(stays(n).then(|| key(n)))
                );
                assert_eq!(by_second, [key(n & !1), key(n | 1)][..2 * usize::from(stays(n))]);
                assert_eq!(store.get(key(n)).await.unwrap(), stays(n).then(|| value(n, 8)));
            }
            drop(store);
            disk.crash();
            store = open().await.unwrap();
        }
    });
}
