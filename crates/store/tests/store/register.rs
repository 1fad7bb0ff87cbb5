//! R12: after a power cut, damage to the record of votes is mended or reported. A torn write is not
//! reported.

use crate::common::{config, simulate};
use bytes::Bytes;
use commonware_runtime::{Blob, Clock, Storage, Supervisor, WriteOptions, deterministic::Context};
use futures::future::{Either, select};
use lattice_store::{
    Config, Error, Register,
    disk::{SimDisk, WithDisk},
};
use std::{ops::Range, pin::pin, time::Duration};

const FOLDERS: [&str; 2] = ["votes", "votes-copy"];
/// With its header.
const RECORD: u64 = 12 + 100;
const LAST_WRITE: Range<u64> = 2 * RECORD..3 * RECORD;

#[derive(Clone, Debug)]
enum Harm {
    Fill(Range<u64>, u8),
    /// One bit in each byte.
    Flip(Range<u64>),
    Cut(u64),
    BadSector,
    Remove,
}

async fn try_open(context: &Context, disk: &SimDisk) -> Result<Register, Error> {
    let config = Config { name: "votes".into(), ..config(0) };
    Register::open(WithDisk::new(context.child("node"), disk.clone()), config).await
}

async fn open(context: &Context, disk: &SimDisk) -> Register {
    try_open(context, disk).await.unwrap()
}

fn value(version: u64, len: u64) -> Bytes {
    (0..len).map(|nth| (nth * version % 251) as u8).collect()
}

/// Three writes, and then a power cut.
async fn written(context: &Context) -> SimDisk {
    let disk = SimDisk::new(0);
    let register = open(context, &disk).await;
    for version in 1..=3 {
        register.write(value(version, 100)).await.unwrap();
    }
    disk.restore(&disk.copy());
    disk
}

async fn spoil(disk: &SimDisk, folder: &str, harm: &Harm) {
    disk.crash();
    let name = disk.scan(folder).await.unwrap().pop().unwrap();
    let (file, _) = disk.open(folder, &name).await.unwrap();
    let write = |at, bytes: Vec<u8>| file.write_at(at, bytes, WriteOptions::default());
    match harm.clone() {
        Harm::Fill(at, byte) => write(at.start, at.map(|_| byte).collect()).await.unwrap(),
        Harm::Flip(at) => {
            let old = file.read_at(at.start, at.clone().count(), Default::default()).await;
            let old = old.unwrap().coalesce();
            let bit = |at: u64| 1 << (at % 8);
            let new = at.clone().zip(old.as_ref()).map(|(at, byte)| byte ^ bit(at));
            write(at.start, new.collect()).await.unwrap();
        }
        Harm::Cut(len) => file.resize(len).await.unwrap(),
        Harm::BadSector => assert!(disk.spoil_sector_at(folder, 0)),
        Harm::Remove => disk.remove(folder, None).await.unwrap(),
    }
    file.sync().await.unwrap();
    disk.crash();
}

/// Whether every opening reports it, until a write.
fn is_reported(harms: [&Harm; 2]) -> bool {
    simulate(async |context| {
        let disk = written(&context).await;
        for (folder, harm) in FOLDERS.into_iter().zip(harms) {
            spoil(&disk, folder, harm).await;
        }
        let first = open(&context, &disk).await.is_damaged();
        disk.crash();
        let second = open(&context, &disk).await;
        second.write(value(4, 100)).await.unwrap();
        disk.crash();
        let third = open(&context, &disk).await;
        assert_eq!((third.read().await, third.is_damaged()), (Ok(Some(value(4, 100))), false));
        first && second.is_damaged()
    })
}

fn harms_to_the_last_write() -> [Harm; 7] {
    [
        Harm::Fill(LAST_WRITE, 0),
        Harm::Fill(LAST_WRITE, 0xff),
        Harm::Flip(LAST_WRITE),
        Harm::Flip(LAST_WRITE.start + 30..LAST_WRITE.start + 70),
        Harm::Cut(LAST_WRITE.start),
        Harm::Cut(0),
        Harm::BadSector,
    ]
}

#[test]
fn the_last_write_survives_its_loss_from_each_file_in_turn() {
    let whole_file = [Harm::Fill(0..3 * RECORD, 0), Harm::Cut(50), Harm::Remove];
    for harm in harms_to_the_last_write().iter().chain(&whole_file) {
        simulate(async |context| {
            let disk = written(&context).await;
            for folder in ["votes", "votes-copy", "votes"] {
                spoil(&disk, folder, harm).await;
                let register = open(&context, &disk).await;
                let found = (register.read().await, register.is_damaged());
                assert_eq!(found, (Ok(Some(value(3, 100))), false), "{harm:?} in {folder}");
                // So that the last write is the third again.
                for _ in 0..2 {
                    register.write(value(3, 100)).await.unwrap();
                }
            }
        });
    }
}

#[test]
fn a_power_cut_and_a_flipped_bit_undo_nothing() {
    simulate(async |context| {
        let disk = written(&context).await;
        let (image, file_bits) = (disk.copy(), 4 * disk.used_bytes());
        for bit in (0..8 * 4 * RECORD).flat_map(|bit| [bit, file_bits + bit]) {
            disk.restore(&image);
            disk.flip_bit_at(bit);
            let register = open(&context, &disk).await;
            let found = (register.read().await, register.is_damaged());
            assert_eq!(found, (Ok(Some(value(3, 100))), false), "bit {bit}");
        }
    });
}

#[test]
fn any_two_harms_to_the_last_write_of_both_files_are_reported() {
    for one in &harms_to_the_last_write() {
        for other in harms_to_the_last_write().iter().chain(&[Harm::Remove]) {
            assert!(is_reported([one, other]), "{one:?} and {other:?}");
        }
    }
}

#[test]
fn zeros_a_cut_or_bad_bytes_from_any_byte_on_in_both_files_are_reported() {
    for at in 0..LAST_WRITE.end - 1 {
        let zeros = Harm::Fill(at..LAST_WRITE.end, 0);
        for harm in [&zeros, &Harm::Cut(at), &Harm::Flip(at..at + 2)] {
            assert!(is_reported([harm, harm]), "{harm:?}");
        }
    }
}

#[test]
fn no_torn_write_is_reported() {
    let mut undone = 0;
    for seed in 0..2000 {
        undone += simulate(async |context| {
            let disk = SimDisk::new(seed);
            let register = open(&context, &disk).await;
            register.write(value(1, 100)).await.unwrap();
            disk.set_sync_latency(std::future::pending);
            let write = register.write(value(2, 100));
            select(pin!(write), pin!(context.sleep(Duration::from_millis(10)))).await;
            disk.crash();
            disk.set_sync_latency(|| async {});
            let register = open(&context, &disk).await;
            assert!(!register.is_damaged(), "seed {seed}");
            let found = register.read().await.unwrap().unwrap();
            assert!([value(1, 100), value(2, 100)].contains(&found), "seed {seed}");
            u32::from(found == value(1, 100))
        });
    }
    assert!((500..1500).contains(&undone), "{undone} writes were undone");
}

/// The values are large, so that generations end, and each opening is interrupted too.
#[test]
fn no_fault_at_any_operation_is_reported_or_undoes_a_value_that_was_confirmed_or_read() {
    let faults: [fn(&SimDisk, u64); 3] =
        [SimDisk::crash_at, SimDisk::fail_sync, SimDisk::fail_write];
    for case in 0..3 * 2 * 40 {
        let (arm, is_cut, step) = (faults[case % 3], case / 3 % 2 == 0, case as u64 / 6 + 1);
        simulate(async |context| {
            let (disk, large) = (SimDisk::new(case as u64), |version| value(version, 20_000));
            let register = open(&context, &disk).await;
            register.write(large(1)).await.unwrap();
            arm(&disk, step);
            let mut confirmed = 1;
            while register.write(large(confirmed + 1)).await.is_ok() {
                confirmed += 1;
            }
            assert!(disk.used_bytes() < 400_000);
            let found = 'opened: {
                for step in 1.. {
                    if is_cut {
                        disk.crash()
                    } else {
                        disk.kill()
                    }
                    disk.crash_at(step);
                    if let Ok(register) = try_open(&context, &disk).await {
                        assert!(!register.is_damaged(), "case {case}");
                        break 'opened register.read().await.unwrap().unwrap();
                    }
                }
                unreachable!()
            };
            assert!([large(confirmed), large(confirmed + 1)].contains(&found), "case {case}");
            disk.crash();
            assert_eq!(open(&context, &disk).await.read().await, Ok(Some(found)), "case {case}");
        });
    }
}

#[test]
fn a_power_cut_while_a_lost_folder_is_written_anew_is_not_reported() {
    for (folder, step) in FOLDERS.into_iter().flat_map(|folder| (1..16).map(move |n| (folder, n))) {
        simulate(async |context| {
            let disk = written(&context).await;
            spoil(&disk, folder, &Harm::Remove).await;
            disk.crash_at(step);
            assert!(try_open(&context, &disk).await.is_ok() || step < 15);
            disk.crash();
            let register = open(&context, &disk).await;
            let found = (register.read().await, register.is_damaged());
            assert_eq!(found, (Ok(Some(value(3, 100))), false), "{folder}, step {step}");
        });
    }
}

/// With room for less than the next pair of files, at a write and then at an opening.
#[test]
fn a_full_disk_is_an_error_and_no_damage() {
    for room in (0..160_000).step_by(7919) {
        simulate(async |context| {
            let (disk, large) = (SimDisk::new(room), |version| value(version, 20_000));
            let register = open(&context, &disk).await;
            register.write(large(1)).await.unwrap();
            disk.set_capacity(Some(disk.used_bytes() + room));
            for version in 2..=4 {
                register.write(large(version)).await.unwrap();
            }
            let error = register.write(large(5)).await.unwrap_err();
            assert!(error.to_string().contains("space"), "{error}");
            disk.kill();
            assert!(try_open(&context, &disk).await.is_err());
            disk.crash();
            disk.set_capacity(None);
            let register = open(&context, &disk).await;
            assert_eq!((register.read().await, register.is_damaged()), (Ok(Some(large(4))), false));
        });
    }
}

/// Whether the last write is kept or its loss is reported, after these bits of it have flipped in
/// the first and in the second file.
fn survives_flips(last: Bytes, pairs: impl Iterator<Item = [u64; 2]>) -> bool {
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let register = open(&context, &disk).await;
        for value in [value(1, 100), value(2, 100), last.clone()] {
            register.write(value).await.unwrap();
        }
        let (image, file_bits) = (disk.copy(), 4 * disk.used_bytes());
        for [first, second] in pairs {
            disk.restore(&image);
            disk.flip_bit_at(8 * LAST_WRITE.start + first);
            disk.flip_bit_at(8 * LAST_WRITE.start + second + file_bits);
            let register = open(&context, &disk).await;
            if !register.is_damaged() && register.read().await != Ok(Some(last.clone())) {
                return false;
            }
        }
        true
    })
}

#[test]
fn a_flipped_bit_in_each_copy_of_the_last_write_is_reported() {
    let in_one_byte = (0..64).map(|bits| [8 * 50 + bits / 8, 8 * 50 + bits % 8]);
    let apart = (0..8 * RECORD).map(|bit| [bit, 8 * (RECORD - 5)]);
    assert!(survives_flips(value(3, 100), in_one_byte.chain(apart)));
}

/// Each file is then blank where the other is damaged, just as after a torn write of another value.
#[test]
fn flips_in_two_bytes_that_look_blank_are_reported() {
    let pairs = [[8 * 50, 8 * 60]].into_iter();
    assert!(survives_flips(vec![0xa5; 100].into(), pairs), "it passes for a torn write");
}

/// A power cut can leave exactly these bytes, so no reading can tell.
#[test]
#[should_panic(expected = "it passes for a torn write")] // Open bug 11.
fn a_blank_in_the_same_byte_of_both_files_is_reported() {
    let at = LAST_WRITE.start + 50..LAST_WRITE.start + 51;
    // The second is a blank as the second file holds it in an even place.
    let blanks = [0xa5, 0x4b ^ 0x4b_u8.rotate_left(1) ^ 0x4b_u8.rotate_left(5) ^ 0xff];
    let [first, second] = blanks.map(|blank| Harm::Fill(at.clone(), blank));
    assert!(is_reported([&first, &second]), "it passes for a torn write");
}

/// Every file, with its folder and its name.
async fn files(disk: &SimDisk) -> Vec<(&'static str, Vec<u8>, Vec<u8>)> {
    let (copy, mut files) = (SimDisk::new(0), Vec::new());
    copy.restore(&disk.copy());
    for folder in FOLDERS {
        for name in copy.scan(folder).await.unwrap() {
            let (file, len) = copy.open(folder, &name).await.unwrap();
            let bytes = file.read_at(0, len as usize, Default::default()).await.unwrap();
            files.push((folder, name, bytes.coalesce().as_ref().to_vec()));
        }
    }
    files
}

/// A disk that was copied in two passes: `renewals` after the first, it got `writes` more.
async fn copied_twice(context: &Context, renewals: u32, writes: u64) -> SimDisk {
    let disk = written(context).await;
    let first_pass = files(&disk).await;
    let mut register = open(context, &disk).await;
    register.write(value(10, 100)).await.unwrap();
    if renewals > 1 {
        disk.crash();
        register = open(context, &disk).await;
    }
    for version in 11..10 + writes {
        register.write(value(version, 100)).await.unwrap();
    }
    disk.crash();
    put_back(&disk, first_pass).await;
    disk
}

async fn put_back(disk: &SimDisk, files: Vec<(&str, Vec<u8>, Vec<u8>)>) {
    for (folder, name, bytes) in files {
        let (file, _) = disk.open(folder, &name).await.unwrap();
        file.write_at(0, bytes, WriteOptions::SYNC).await.unwrap();
    }
    disk.crash();
}

/// Bug 125. The opening is interrupted at each of its steps in turn, by a kill and by a power cut.
#[test]
fn an_old_generation_that_a_copy_left_behind_does_not_hide_the_newest() {
    for (renewals, writes) in [(1, 1), (1, 3), (2, 1), (2, 3)] {
        for step in 1..40 {
            simulate(async |context| {
                let disk = copied_twice(&context, renewals, writes).await;
                for stop in [SimDisk::kill, SimDisk::crash] {
                    disk.crash_at(step);
                    _ = try_open(&context, &disk).await;
                    stop(&disk);
                }
                let register = open(&context, &disk).await;
                let found = (register.read().await, register.is_damaged());
                assert_eq!(found, (Ok(Some(value(9 + writes, 100))), false), "step {step}");
                assert_eq!(files(&disk).await.len(), 2);
            });
        }
    }
}

#[test]
fn nor_does_it_if_the_newest_has_only_its_first_record() {
    simulate(async |context| {
        let (disk, large) = (SimDisk::new(0), |version| value(version, 20_000));
        let register = open(&context, &disk).await;
        register.write(large(1)).await.unwrap();
        let first_pass = files(&disk).await;
        for version in 2..=5 {
            register.write(large(version)).await.unwrap();
        }
        disk.crash();
        put_back(&disk, first_pass).await;
        assert_eq!(files(&disk).await.len(), 4);
        assert_eq!(open(&context, &disk).await.read().await, Ok(Some(large(5))));
    });
}

#[test]
fn nor_does_it_hide_that_the_newest_is_damaged() {
    for (renewals, harm) in [(1, Harm::Fill(0..RECORD, 0)), (2, Harm::Cut(0))] {
        simulate(async |context| {
            let disk = copied_twice(&context, renewals, 3).await;
            for folder in FOLDERS {
                spoil(&disk, folder, &harm).await;
            }
            assert!(open(&context, &disk).await.is_damaged(), "{harm:?}");
        });
    }
}

/// Bug 127.
#[test]
fn files_that_are_removed_under_an_open_register_are_written_again() {
    simulate(async |context| {
        let disk = written(&context).await;
        let register = open(&context, &disk).await;
        let sound = files(&disk).await;
        register.mend(false).await.unwrap();
        assert!(files(&disk).await == sound, "sound files stay");
        for folder in FOLDERS {
            disk.remove(folder, None).await.unwrap();
        }
        register.write(value(4, 100)).await.unwrap();
        register.mend(false).await.unwrap();
        disk.crash();
        let register = open(&context, &disk).await;
        assert_eq!(
            (register.read().await, register.is_damaged()),
            (Ok(Some(value(4, 100))), false)
        );
    });
}

async fn open_when_readable(context: &Context, disk: &SimDisk) -> Register {
    let config = Config { name: "votes".into(), ..config(0) };
    let context = WithDisk::new(context.child("node"), disk.clone());
    Register::open_when_readable(context, config).await.unwrap()
}

/// Bug 143. Each file is tried twice, so two failures hide the first file, and four hide both.
async fn assert_no_outage_hides(context: &Context, disk: &SimDisk, newest: Bytes) {
    let image = disk.copy();
    for failures in (0..=12).chain([1000]) {
        disk.restore(&image);
        disk.fail_reads(failures);
        let register = open_when_readable(context, disk).await;
        assert!(!register.is_damaged(), "it is taken for damage after {failures} failures");
        assert_eq!(register.read().await, Ok(Some(newest.clone())), "{failures} failures");
    }
}

#[test]
fn an_opening_does_not_take_a_disk_that_is_out_for_damage() {
    simulate(async |context| {
        let disk = written(&context).await;
        assert_no_outage_hides(&context, &disk, value(3, 100)).await;
    });
}

#[test]
fn nor_does_it_go_by_a_second_file_that_is_damaged_gone_or_old() {
    for harm in [Harm::Flip(LAST_WRITE), Harm::Cut(0), Harm::Remove] {
        simulate(async |context| {
            let disk = written(&context).await;
            spoil(&disk, "votes-copy", &harm).await;
            assert_no_outage_hides(&context, &disk, value(3, 100)).await;
        });
    }
    simulate(async |context| {
        let disk = SimDisk::new(0);
        let register = open(&context, &disk).await;
        register.write(value(1, 100)).await.unwrap();
        let old = disk.copy();
        register.write(value(2, 100)).await.unwrap();
        disk.restore(&disk.copy().with_part_of(&old, "votes-copy"));
        assert_no_outage_hides(&context, &disk, value(2, 100)).await;
    });
}

#[test]
fn nor_does_it_go_by_an_old_generation_while_the_newest_cannot_be_read() {
    simulate(async |context| {
        let disk = copied_twice(&context, 1, 3).await;
        for folder in FOLDERS {
            // The second of the folder's two files.
            assert!(disk.spoil_sector_at(folder, 64 << 10));
        }
        let (before, hour) = (files(&disk).await, context.sleep(Duration::from_secs(3600)));
        let opening = pin!(open_when_readable(&context, &disk));
        assert!(matches!(select(pin!(hour), opening).await, Either::Left(_)), "it has opened");
        assert!(files(&disk).await == before);
    });
}

#[test]
fn an_opening_that_waits_still_mends_one_bad_sector_and_reports_damage() {
    simulate(async |context| {
        let disk = written(&context).await;
        spoil(&disk, "votes", &Harm::BadSector).await;
        let register = open_when_readable(&context, &disk).await;
        assert_eq!(register.read().await, Ok(Some(value(3, 100))));
        assert!(!register.is_damaged());
        for folder in FOLDERS {
            spoil(&disk, folder, &Harm::Cut(0)).await;
        }
        assert!(open_when_readable(&context, &disk).await.is_damaged());
    });
}
