//! What was confirmed must survive a kill, a failed sync and a power cut, in any order.

use super::*;
use crate::ledger::{Ledger, tests::first_terms};
use lattice_files::testing::{Fault, cut_power, follow, set_fault};
use lattice_http::wire::Stage;
use lattice_protocol::{Digest, Head};
use lattice_relay::testing::{Net, chain};
use std::panic::{AssertUnwindSafe, catch_unwind};

struct Machine {
    net: Net,
    root: tempfile::TempDir,
}

impl Machine {
    fn new() -> Self {
        let this = Self { net: Net::new(4, 1), root: tempfile::tempdir().unwrap() };
        this.start();
        ["queue", "dead"].iter().for_each(|name| follow(&this.folder(name)));
        this
    }

    fn folder(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn start(&self) -> (Disk, Found) {
        Disk::open(self.root.path(), self.net.validator_set.clone(), &chain(0)).unwrap()
    }

    fn draft(&self, bundle: &'static str) -> Draft {
        let Net { validator_set: set, producer: key, state, .. } = &self.net;
        let origin = state.chain(&chain(0)).unwrap().included;
        Draft::new(set, key, chain(0), origin, Digest::ZERO, Head::ZERO, bundle.into())
    }

    /// A block and its child.
    fn family(&self) -> [Draft; 2] {
        let (Net { validator_set: set, producer: key, .. }, first) =
            (&self.net, self.draft("first"));
        let child =
            Draft::new(set, key, chain(0), first.tip(), Digest::ZERO, Head::ZERO, "child".into());
        [first, child]
    }

    fn queue_after_a_power_cut(&self, disk: Disk) -> Vec<Header> {
        drop(disk);
        ["queue", "dead"].iter().for_each(|name| cut_power(&self.folder(name)));
        self.start().1.queue
    }
}

/// Bug 178.
#[test]
fn a_strangers_file_in_the_queue_is_no_block() {
    let machine = Machine::new();
    let ((disk, _), draft) = (machine.start(), machine.draft("block"));
    disk.accept(&draft).unwrap();
    drop(disk);
    for name in [".DS_Store", "notes", "1-old"] {
        fs::write(machine.folder("queue").join(name), "something").unwrap();
    }
    fs::create_dir(machine.folder("queue").join("lost+found")).unwrap();
    assert_eq!(machine.start().1.queue, [draft.header.body]);
}

/// A retry of the post is answered from what the start has found.
#[test]
fn a_block_that_is_found_after_a_kill_survives_a_power_cut() {
    let machine = Machine::new();
    let ((disk, _), draft) = (machine.start(), machine.draft("block"));
    set_fault(&machine.folder("queue"), Some(Fault::Kill));
    catch_unwind(AssertUnwindSafe(|| disk.accept(&draft))).unwrap_err();
    drop(disk);
    let (disk, found) = machine.start();
    assert_eq!(found.queue, [draft.header.body]);
    assert_eq!(machine.queue_after_a_power_cut(disk), found.queue);
}

#[test]
fn an_old_death_does_not_come_back_for_a_block_that_was_accepted_again() {
    for fault in [Fault::Full, Fault::Kill] {
        let machine = Machine::new();
        let ((mut disk, _), draft) = (machine.start(), machine.draft("block"));
        disk.bury(&[BlockStatus::new(&draft.header.body, Stage::Refused)]).unwrap();
        set_fault(&machine.folder("dead"), Some(fault));
        let first = catch_unwind(AssertUnwindSafe(|| disk.accept(&draft).unwrap()));
        assert!(first.is_err());
        set_fault(&machine.folder("dead"), None);
        if matches!(fault, Fault::Kill) {
            drop(disk);
            disk = machine.start().0;
        }
        disk.accept(&draft).unwrap();
        assert_eq!(machine.queue_after_a_power_cut(disk), [draft.header.body], "{fault:?}");
    }
}

/// Bug 209. A backup that is copied over the folder brings its files back, and removes none.
#[test]
fn a_backups_record_of_a_drop_does_not_remove_a_block_that_was_posted_again() {
    let machine = Machine::new();
    let ((disk, _), draft) = (machine.start(), machine.draft("block"));
    disk.bury(&[BlockStatus::new(&draft.header.body, Stage::Dropped)]).unwrap();
    let record = disk.path("dead", &draft.header.body);
    let backup = fs::read(&record).unwrap();
    disk.accept(&draft).unwrap();
    drop(disk);
    fs::write(record, backup).unwrap();
    let found = machine.start().1;
    assert_eq!((found.once_dropped, found.dead.len()), (vec![draft.header.body], 0));
}

/// Its parent was posted again too, and has left the queue because it is final. The backup may
/// also have a replacement of that parent.
#[test]
fn nor_does_the_record_of_its_parents_drop() {
    for has_replacement in [false, true] {
        let machine = Machine::new();
        let ((disk, _), [_, child]) = (machine.start(), machine.family());
        disk.bury(&machine.family().map(|it| BlockStatus::new(&it.header.body, Stage::Dropped)))
            .unwrap();
        disk.restore(&child).unwrap();
        if has_replacement {
            disk.accept(&machine.draft("other")).unwrap();
        }
        drop(disk);
        let (disk, found) = machine.start();
        disk.confirm(&child.header.body).unwrap();
        assert_eq!(
            Ledger::resume(found, &Default::default()).status(child.id()).unwrap().stage,
            Stage::Received
        );
    }
}

#[test]
fn a_backups_copies_of_dropped_blocks_do_not_compete_with_their_replacement() {
    let machine = Machine::new();
    let ((disk, _), family, new) = (machine.start(), machine.family(), machine.draft("new"));
    disk.bury(&family.each_ref().map(|it| BlockStatus::new(&it.header.body, Stage::Dropped)))
        .unwrap();
    disk.accept(&new).unwrap();
    family.iter().for_each(|draft| disk.restore(draft).unwrap());
    drop(disk);
    let (mut ledger, terms) =
        (Ledger::resume(machine.start().1, &Default::default()), first_terms(&machine.net));
    ledger.held = family.map(|draft| draft.header).into();
    ledger.hear(terms.clone(), std::time::Instant::now());
    assert_eq!((ledger.alive.len(), ledger.next_spare()), (1, None));
    assert_eq!(ledger.newest(&terms.info), Some(new.tip()));
}

#[test]
fn a_failed_write_of_the_final_tip_does_not_remove_it() {
    let machine = Machine::new();
    let ((disk, _), first) = (machine.start(), machine.draft("block").header.body);
    disk.finalize(&first).unwrap();
    follow(machine.root.path());
    set_fault(machine.root.path(), Some(Fault::Full));
    disk.finalize(&machine.net.child(&chain(0), first.tip(), 0)).unwrap_err();
    set_fault(machine.root.path(), None);
    drop(disk);
    assert!(machine.start().1.finalized.is_some());
}

/// Starts a gateway's disk once for each byte of `path`, with a bit of that byte flipped.
fn with_each_flip(machine: &Machine, path: &Path, check: impl Fn(Result<Found, DiskError>)) {
    let sound = fs::read(path).unwrap();
    for at in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[at] ^= 4;
        fs::write(path, damaged).unwrap();
        let opened = Disk::open(machine.root.path(), machine.net.validator_set.clone(), &chain(0));
        check(opened.map(|(_, found)| found));
    }
    fs::write(path, sound).unwrap();
}

#[test]
fn no_flipped_bit_is_believed() {
    let machine = Machine::new();
    let [last, dead] = ["last", "dead"].map(|bundle| machine.draft(bundle));
    let [_, queued] = machine.family();
    let ((disk, _), queued) = (machine.start(), Draft { chain_updates: Some(0), ..queued });
    disk.finalize(&last.header.body).unwrap();
    disk.bury(&[BlockStatus::new(&dead.header.body, Stage::Dropped)]).unwrap();
    disk.accept(&queued).unwrap();
    let paths = [disk.path("dead", &dead.header.body), disk.path("queue", &queued.header.body)];
    drop(disk);
    let tip = machine.folder("final");
    with_each_flip(&machine, &tip, |found| assert_eq!(found.unwrap().finalized, None));
    with_each_flip(&machine, &paths[0], |found| assert!(found.unwrap().dead.is_empty()));
    with_each_flip(&machine, &paths[1], |found| {
        let Found { queue, damaged, .. } = found.unwrap();
        assert_eq!((queue, damaged), (Vec::new(), [(2, queued.id())].into()));
    });
    let found = machine.start().1;
    assert_eq!((found.finalized, found.dead.len(), found.queue.len()), (Some(last.tip()), 1, 1));
}

#[test]
fn a_directory_of_another_version_is_refused_as_such() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join("owner"), "200 genesis chain\n").unwrap();
    let error = claim(root.path(), "1 genesis chain\n").unwrap_err();
    assert!(error.to_string().contains("format version 200"), "{error}");
    // Bug 400. The first release's, of a genesis that this one follows.
    fs::write(root.path().join("owner"), "2 genesis chain\n").unwrap();
    let error = claim(root.path(), "4 genesis chain\n").unwrap_err();
    assert!(error.to_string().contains("lattice migrate gateway"), "{error}");
}

/// Bug 195.
#[test]
fn nothing_is_written_or_removed_in_a_folder_that_came_after_the_start() {
    let (machine, late) = (Machine::new(), Machine::new());
    let (kept, new) = (late.draft("kept"), machine.draft("new"));
    late.start().0.accept(&kept).unwrap();
    let (disk, hidden) = (machine.start().0, tempfile::tempdir().unwrap());
    fs::rename(machine.root.path(), hidden.path()).unwrap();
    fs::rename(late.root.path(), machine.root.path()).unwrap();
    let death = BlockStatus::new(&kept.header.body, Stage::Refused);
    let tries = [
        disk.accept(&new),
        disk.restore(&new),
        disk.bury(&[death]),
        disk.finalize(&kept.header.body),
    ];
    for tried in tries {
        assert!(matches!(tried, Err(DiskError::Replaced(_))), "{tried:?}");
    }
    let Found { queue, dead, finalized, .. } = machine.start().1;
    assert_eq!((queue, dead.len(), finalized), (vec![kept.header.body], 0, None));
}

/// Bug 195.
#[test]
fn another_chains_final_tip_is_not_believed() {
    let (machine, other) = (Machine::new(), tempfile::tempdir().unwrap());
    machine.start().0.finalize(&machine.draft("block").header.body).unwrap();
    assert!(machine.start().1.finalized.is_some());
    fs::copy(machine.folder("final"), other.path().join("final")).unwrap();
    let (_, found) =
        Disk::open(other.path(), machine.net.validator_set.clone(), &chain(1)).unwrap();
    assert_eq!(found.finalized, None);
}

#[test]
fn a_death_that_the_first_release_recorded_is_still_read() {
    let machine = Machine::new();
    let ((disk, _), header) = (machine.start(), machine.draft("block").header.body);
    let record = serde_json::json!({
        "id": header.id(), "chain": header.chain, "number": 1, "parent": header.parent,
        "head": header.head, "stage": "refused", "reason": null, "waiting_for": null,
        "header": header, "saved_ms": null, "timeline": null,
    });
    disk.write(&disk.path("dead", &header), &json(&record)).unwrap();
    drop(disk);
    assert_eq!(machine.start().1.dead, [BlockStatus::new(&header, Stage::Refused)]);
}
