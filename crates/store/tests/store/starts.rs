//! Bug 143. A start waits for a disk that is out, and not for a bad sector.

use crate::common::{config, key, open, simulate, value};
use commonware_runtime::{Clock, Spawner, Storage, Supervisor, deterministic::Context};
use lattice_store::{
    Room, SegmentStore, Starting, WithRoom,
    disk::{SimDisk, WithDisk},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

const SEGMENT_BYTES: u64 = 7000;

async fn filled(context: &Context) -> SimDisk {
    let disk = SimDisk::new(0);
    let store = open(context, &disk, SEGMENT_BYTES).await.unwrap();
    for n in 0..8 {
        store.put(key(n), value(n, 3000), 1000).await.unwrap();
    }
    disk.crash();
    disk
}

async fn start(context: &Context, disk: &SimDisk) -> (SegmentStore, Starting) {
    let context = WithDisk::new(context.child("node"), disk.clone());
    let room = Room::new(context.child("room"), Arc::new(|| None), None);
    let starting = room.wait_out_outages(context.child("probe"));
    let store = SegmentStore::open(WithRoom::new(context, room), config(SEGMENT_BYTES)).await;
    (store.unwrap(), starting)
}

#[test]
fn an_outage_that_begins_at_any_read_of_a_start_costs_nothing() {
    for first in 0.. {
        let has_struck = simulate(async |context| {
            let (disk, reads) = (filled(&context).await, Arc::new(AtomicU64::new(0)));
            let (failing, count, clock) = (disk.clone(), reads.clone(), context.child("disk"));
            disk.set_read_latency(move || {
                if count.fetch_add(1, Relaxed) == first {
                    failing.fail_reads(u64::MAX);
                    let disk = failing.clone();
                    clock.child("outage").spawn(async move |clock| {
                        clock.sleep(Duration::from_secs(600)).await;
                        disk.fail_reads(0);
                    });
                }
                async {}
            });
            let (store, _starting) = start(&context, &disk).await;
            assert_eq!(store.damage_at_open(), 0, "from read {first}");
            for n in 0..8 {
                assert!(store.get(key(n)).await == Ok(Some(value(n, 3000))), "from read {first}");
            }
            assert!(disk.scan("probe").await.is_err(), "the probe is left behind");
            // The disk would otherwise keep itself, and so the runtime, alive.
            disk.set_read_latency(|| async {});
            reads.load(Relaxed) > first
        });
        if !has_struck {
            return assert!(first > 8);
        }
    }
}

#[test]
fn a_bad_sector_holds_up_no_start_and_an_outage_no_later_read() {
    simulate(async |context| {
        let disk = filled(&context).await;
        assert!(disk.spoil_sector_at("test", 1500));
        let began = context.current();
        let (store, starting) = start(&context, &disk).await;
        assert!(store.damage_at_open() > 0);
        drop(starting);
        disk.fail_reads(u64::MAX);
        assert!(store.get(key(7)).await.is_err());
        assert!(context.current() < began + Duration::from_secs(1));
    });
}
