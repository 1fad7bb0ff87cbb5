//! Bug 146. A deadline that another clock gave neither shortens a life nor prolongs it by much.

use crate::common::{config, key, simulate, value};
use commonware_runtime::{Clock, Supervisor, deterministic::Context};
use lattice_store::{
    Opening, Run, SegmentStore, Timebase,
    disk::{SimDisk, WithDisk},
};
use std::time::Duration;

const LIFE_MS: u64 = 100;

async fn start(
    context: &Context,
    disk: &SimDisk,
    (run, now_ms): (Run, u64),
    lineage: &[(Run, Option<u64>)],
) -> SegmentStore {
    let context = WithDisk::new(context.child("node"), disk.clone());
    let lineage = lineage.iter().copied().collect();
    let opening = Opening::new(context, config(1 << 20)).await.unwrap();
    opening.finish(Some(Timebase { run, now_ms, life_ms: LIFE_MS, lineage })).await.unwrap()
}

/// Run 1 puts three records at the time 1000, and run 2 goes on from it.
async fn written(context: &Context) -> SimDisk {
    let disk = SimDisk::new(0);
    let store = start(context, &disk, (1, 1000), &[]).await;
    for (n, until_ms) in [(0, 1100), (1, 1100), (2, 0)] {
        store.put(key(n), value(n, 10), until_ms).await.unwrap();
    }
    disk.crash();
    let store = start(context, &disk, (2, 1010), &[(1, None)]).await;
    assert_eq!(store.keep_until(key(1), 1110).await, Ok(true));
    store.put(key(3), value(3, 10), 1110).await.unwrap();
    disk.crash();
    disk
}

fn deadlines(store: &SegmentStore) -> [u64; 4] {
    [0, 1, 2, 3].map(|n| store.kept_until(key(n)).unwrap())
}

#[test]
fn what_a_run_of_another_clock_wrote_gets_one_life_from_when_it_was_found() {
    simulate(async |context| {
        let cases: [(u64, &[_], _); 5] = [
            (1050, &[(1, None), (2, None)], [1100, 1110, 0, 1110]),
            (5000, &[(1, None)], [1100, 5100, 0, 5100]),
            (5000, &[], [5100, 5100, 0, 5100]),
            (7, &[], [107, 107, 0, 107]),
            (50, &[(1, Some(7)), (2, Some(7))], [107, 107, 0, 107]),
        ];
        for (now_ms, lineage, expected) in cases {
            let store = start(&context, &written(&context).await, (3, now_ms), lineage).await;
            assert_eq!(deadlines(&store), expected, "at {now_ms}");
            store.prune(now_ms + LIFE_MS + 1).await.unwrap();
            assert_eq!(store.bytes(), 0, "at {now_ms}");
        }
    });
}

#[test]
fn so_does_what_the_opening_could_not_read() {
    for (now_ms, failures) in [7, 5000].into_iter().flat_map(|ms| (1..12).map(move |n| (ms, n))) {
        simulate(async |context| {
            let disk = written(&context).await;
            disk.fail_reads(failures);
            let store = start(&context, &disk, (3, now_ms), &[]).await;
            disk.fail_reads(0);
            context.sleep(Duration::from_secs(70)).await;
            let kept = [0, 1, 3].map(|n| store.kept_until(key(n)));
            assert_eq!(kept, [Some(now_ms + LIFE_MS); 3], "{failures} failures");
        });
    }
}
