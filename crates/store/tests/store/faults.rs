//! A segment store on a disk that crashes, fails, fills up and rots.

use crate::common::{key, open, simulate, value};
use bytes::Bytes;
use commonware_runtime::{Blob, Clock, Storage, deterministic::Context};
use lattice_store::{Error, SegmentStore, disk::SimDisk};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, time::Duration};

const SEGMENT_BYTES: u64 = 1500;

struct Version {
    value: Bytes,
    /// The deadline that the segment store confirmed.
    deadline_ms: u64,
}

/// What the segment store was told and what it confirmed.
#[derive(Default)]
struct Promises {
    /// For each key, the last confirmed version and all that were tried after it.
    versions: BTreeMap<u64, Vec<Version>>,
    confirmed: Vec<u64>,
    now_ms: u64,
}

impl Promises {
    /// Plays random requests until one fails.
    async fn play(&mut self, store: &SegmentStore, rng: &mut ChaCha8Rng) -> Result<(), Error> {
        for _ in 0..40 {
            self.now_ms += 3;
            let (n, deadline_ms) = (rng.random_range(0..8), self.now_ms + rng.random_range(0..90));
            match rng.random_range(0..10) {
                0 | 1 => _ = store.prune(self.now_ms).await?,
                2 => {
                    if store.keep_until(key(n), deadline_ms).await? {
                        let newest = self.versions.get_mut(&n).unwrap().last_mut().unwrap();
                        newest.deadline_ms = newest.deadline_ms.max(deadline_ms);
                    }
                }
                kind => {
                    let value = value(self.now_ms, rng.random_range(0..400));
                    let version = Version { value: value.clone(), deadline_ms };
                    self.versions.entry(n).or_default().push(version);
                    if kind < 6 {
                        store.put_unsynced(key(n), value, deadline_ms).await?;
                    } else {
                        store.put(key(n), value, deadline_ms).await?;
                        self.confirm();
                    }
                }
            }
        }
        Ok(())
    }

    fn confirm(&mut self) {
        self.versions.values_mut().for_each(|tried| _ = tried.drain(..tried.len() - 1));
        self.confirmed = self.versions.keys().copied().collect();
    }

    /// Checks a segment store that has just opened. All that it shows is confirmed from then on.
    async fn check(&mut self, store: &SegmentStore, case: &str) {
        assert_eq!(store.damage_at_open(), 0, "{case}: a torn tail is not damage");
        for (n, tried) in std::mem::take(&mut self.versions) {
            let Some(value) = store.get(key(n)).await.unwrap() else {
                let may_have_expired = tried.iter().any(|v| v.deadline_ms < self.now_ms);
                assert!(may_have_expired || !self.confirmed.contains(&n), "{case}: lost key {n}");
                continue;
            };
            let deadline_ms = store.kept_until(key(n)).unwrap();
            let is_it = |v: &Version| v.value == value && v.deadline_ms <= deadline_ms;
            assert!(tried.iter().any(is_it), "{case}: key {n} is stale, wrong or cut short");
            self.versions.insert(n, vec![Version { value, deadline_ms }]);
        }
        self.confirm();
    }
}

/// Strikes at the first step, then the second, and so on, until the workload ends before it.
fn at_every_step(arm: fn(&SimDisk, u64), is_power_cut: bool) {
    for seed in 0..8 {
        let struck =
            |step: &u64| simulate(|context| strike(context, seed, *step, arm, is_power_cut));
        assert!((1..).take_while(struck).count() > 10);
    }
}

async fn strike(
    context: Context,
    seed: u64,
    step: u64,
    arm: fn(&SimDisk, u64),
    is_power_cut: bool,
) -> bool {
    let case = format!("seed {seed}, step {step}");
    let (disk, mut rng) = (SimDisk::new(seed << 32 | step), ChaCha8Rng::seed_from_u64(seed));
    let mut promises = Promises::default();
    let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
    arm(&disk, step);
    let Err(failure) = promises.play(&store, &mut rng).await else { return false };
    disk.set_capacity(None);
    assert!(failure.to_string().contains("then restart"), "{case}: {failure}");
    assert_eq!(store.put(key(0), Bytes::new(), 0).await, Err(failure.clone()), "{case}");
    assert_eq!(store.sync().await, Err(failure), "{case}");

    // Opening is interrupted too.
    for step in 1.. {
        if is_power_cut {
            disk.crash()
        } else {
            disk.kill()
        }
        disk.crash_at(step);
        if let Ok(store) = open(&context, &disk, SEGMENT_BYTES).await {
            disk.crash_at(0);
            promises.check(&store, &case).await;
            break;
        }
    }
    for _ in 0..2 {
        disk.crash();
        let store = open(&context, &disk, SEGMENT_BYTES).await.unwrap();
        promises.check(&store, &case).await;
        promises.play(&store, &mut rng).await.unwrap();
    }
    true
}

#[test]
fn a_power_cut_at_any_operation_loses_nothing_confirmed() {
    at_every_step(SimDisk::crash_at, true);
}

#[test]
fn what_is_read_back_after_a_kill_survives_a_later_power_cut() {
    at_every_step(SimDisk::crash_at, false);
}

#[test]
fn a_failed_write_fails_every_later_one() {
    at_every_step(SimDisk::fail_write, false);
}

#[test]
fn a_failed_sync_fails_every_later_write() {
    at_every_step(SimDisk::fail_sync, true);
}

#[test]
fn a_failed_sync_is_not_trusted_after_a_restart() {
    at_every_step(SimDisk::fail_sync, false);
}

#[test]
fn a_full_disk_never_gives_a_false_success() {
    at_every_step(|disk, step| disk.set_capacity(Some(step * 97)), false);
}

/// Fills a segment store, and gives it the moment that it needs to mark its last batch.
async fn fill(context: &Context, disk: &SimDisk, segment_bytes: u64, count: u64, len: usize) {
    let store = open(context, disk, segment_bytes).await.unwrap();
    store.put(key(0), value(99, len), 1).await.unwrap();
    for n in 0..count {
        store.put(key(n), value(n, len), 1).await.unwrap();
    }
    context.sleep(Duration::from_millis(10)).await;
    disk.kill();
}

#[test]
fn any_flipped_bit_costs_at_most_one_record_and_is_reported_at_every_opening() {
    let mut lossy = 0;
    for bit in 0.. {
        let lost = simulate(|context| async move {
            let disk = SimDisk::new(0);
            fill(&context, &disk, 150, 4, 8).await;
            disk.flip_bit_at(bit).then_some(())?;
            let mut lost = 0;
            for _ in 0..2 {
                let store = open(&context, &disk, 150).await.unwrap();
                lost = 4 - store.len() as u64;
                assert!(lost <= 1 && store.damage_at_open() == lost, "bit {bit}");
                for n in (0..4).filter(|n| store.contains(key(*n))) {
                    assert_eq!(store.get(key(n)).await, Ok(Some(value(n, 8))), "bit {bit}");
                }
                disk.crash();
            }
            Some(lost)
        });
        let Some(lost) = lost else { break };
        lossy += lost;
    }
    assert_eq!(lossy, 4 * 8 * 8, "only the bits of live values cost a record");
}

#[test]
fn rot_in_an_indexed_segment_is_found_on_reading_and_mended_by_a_put() {
    simulate(|context| async move {
        let disk = SimDisk::new(0);
        fill(&context, &disk, 1 << 20, 15, 100_000).await;
        assert!(disk.flip_bit_at(8 * 250_000));
        let store = open(&context, &disk, 1 << 20).await.unwrap();
        assert_eq!(store.len(), 15, "the sealed segment was not read");
        assert_eq!(store.get(key(1)).await, Err(Error::Damaged));
        assert_eq!((store.get(key(1)).await, store.len()), (Ok(None), 14));
        store.put(key(1), value(1, 100_000), 1).await.unwrap();
        assert_eq!(store.get(key(1)).await, Ok(Some(value(1, 100_000))));
    });
}

#[test]
fn sealing_an_indexed_segment_survives_a_power_cut_at_any_operation() {
    for step in 1..12 {
        simulate(|context| async move {
            let disk = SimDisk::new(step);
            fill(&context, &disk, 1 << 20, 2, 400_000).await;
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            disk.crash_at(step);
            let confirmed = 2 + u64::from(store.put(key(2), value(2, 400_000), 1).await.is_ok());
            disk.crash();
            let store = open(&context, &disk, 1 << 20).await.unwrap();
            assert_eq!(store.damage_at_open(), 0);
            for n in 0..confirmed {
                assert_eq!(store.get(key(n)).await, Ok(Some(value(n, 400_000))));
            }
        });
    }
}

#[test]
fn a_missing_or_shortened_segment_is_damage() {
    simulate(|context| async move {
        let disk = SimDisk::new(0);
        fill(&context, &disk, 150, 8, 8).await;
        let names = disk.scan("test").await.unwrap();
        disk.remove("test", Some(&names[1])).await.unwrap();
        let (last, len) = disk.open("test", names.last().unwrap()).await.unwrap();
        last.resize(len - 1).await.unwrap();
        drop(last);
        for _ in 0..2 {
            let store = open(&context, &disk, 150).await.unwrap();
            assert_eq!(store.damage_at_open(), 2);
            store.put(key(50), value(50, 8), 1).await.unwrap();
            disk.crash();
        }
    });
}

#[test]
fn an_emptied_segment_is_damage() {
    simulate(|context| async move {
        let disk = SimDisk::new(0);
        fill(&context, &disk, 150, 8, 8).await;
        let names = disk.scan("test").await.unwrap();
        disk.open("test", &names[0]).await.unwrap().0.resize(0).await.unwrap();
        assert_eq!(open(&context, &disk, 150).await.unwrap().damage_at_open(), 1);
    });
}
