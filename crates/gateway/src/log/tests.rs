//! What was confirmed must survive a kill, a failed sync and a power cut, and no damage is believed.

use super::*;
use lattice_client::Draft as Block;
use lattice_files::testing::{Fault, cut_power, follow, set_fault};
use lattice_producer::{Cause, PostId};
use lattice_protocol::{Digest, Head};
use lattice_relay::testing::{Net, chain};
use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
};

struct Machine {
    net: Net,
    root: tempfile::TempDir,
}

impl Machine {
    fn new() -> Self {
        let this = Self { net: Net::new(4, 1), root: tempfile::tempdir().unwrap() };
        this.start();
        [QUEUE, FACTS].iter().for_each(|name| follow(&this.folder(name)));
        this
    }

    fn folder(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn start(&self) -> (Log, Vec<Record>) {
        let folder = Folder::open(self.root.path(), &self.net.validator_set, &chain(0));
        Log::open(Arc::new(folder.unwrap())).unwrap()
    }

    /// Its bundle, its block, and a drop of it.
    fn post(&self, body: &'static str) -> [Record; 3] {
        let Net { validator_set: set, producer: key, state, .. } = &self.net;
        let origin = state.chain(&chain(0)).unwrap().included;
        let block = Block::new(set, key, chain(0), origin, Digest::ZERO, Head::ZERO, body.into());
        let (header, bundle) = (block.header.body, Bundle::new(body.into()));
        let post = PostId::of(&header);
        let signed = Signed {
            turn: 1,
            epoch: 1,
            header,
            bundle: bundle.hash(),
            module: Digest::ZERO,
            wishes: Default::default(),
            is_on_own: false,
            is_early: false,
        };
        let dropped = Record::Dropped { post, turn: 1, cause: Cause::BarredAncestor };
        [Record::Bundle { number: 1, bundle }, Record::Signed(signed), dropped]
    }

    fn only_file(&self, name: &str) -> PathBuf {
        let [path] = entries(&self.folder(name)).unwrap().try_into().unwrap();
        path
    }
}

/// Bug 2873. The copy stands for that of a child, which has yet to begin its own program.
#[test]
fn a_start_outwaits_a_lock_that_is_about_to_end() {
    let machine = Machine::new();
    let copy = fs::File::open(machine.folder("owner")).unwrap();
    lattice_files::lock(&copy, std::time::Duration::from_secs(60)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            std::thread::sleep(std::time::Duration::from_millis(50));
            drop(copy);
        });
        assert_eq!(machine.start().1, []);
    });
}

/// Bug 178.
#[test]
fn a_strangers_file_is_no_record() {
    let machine = Machine::new();
    let post = machine.post("block");
    machine.start().0.write_now(&post[..2]).unwrap();
    for folder in [QUEUE, FACTS].map(|name| machine.folder(name)) {
        for name in [".DS_Store", "notes", "1-old"] {
            fs::write(folder.join(name), "something").unwrap();
        }
        fs::create_dir(folder.join("lost+found")).unwrap();
    }
    assert_eq!(machine.start().1, post[1..2]);
}

/// A retry of the post is answered from what the start has found.
#[test]
fn what_is_found_after_a_kill_survives_a_power_cut() {
    for (name, count) in [(QUEUE, 2), (FACTS, 3)] {
        let machine = Machine::new();
        let ((log, _), post) = (machine.start(), machine.post("block"));
        set_fault(&machine.folder(name), Some(Fault::Kill));
        catch_unwind(AssertUnwindSafe(|| log.write_now(&post[..count]))).unwrap_err();
        drop(log);
        assert_eq!(machine.start().1, post[1..count]);
        [QUEUE, FACTS].iter().for_each(|name| cut_power(&machine.folder(name)));
        assert_eq!(machine.start().1, post[1..count]);
    }
}

#[test]
fn a_write_that_is_repeated_after_a_failed_sync_survives_a_power_cut() {
    for name in [QUEUE, FACTS] {
        let machine = Machine::new();
        let ((log, _), post) = (machine.start(), machine.post("block"));
        set_fault(&machine.folder(name), Some(Fault::Full));
        log.write_now(&post).unwrap_err();
        set_fault(&machine.folder(name), None);
        log.write_now(&post).unwrap();
        drop(log);
        [QUEUE, FACTS].iter().for_each(|name| cut_power(&machine.folder(name)));
        assert_eq!(machine.start().1, post[1..]);
    }
}

#[test]
fn no_flipped_bit_is_believed() {
    let post = Machine::new().post("block");
    let Record::Signed(signed) = &post[1] else { unreachable!() };
    let lost_bundle = vec![post[1].clone(), Record::Lacks(signed.bundle_key())];
    for (name, records) in [(QUEUE, &post[..2]), (FACTS, &post[2..])] {
        let machine = Machine::new();
        machine.start().0.write_now(records).unwrap();
        let path = machine.only_file(name);
        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut bytes = sound.clone();
            bytes[at] ^= 1 << (at % 8);
            fs::remove_dir_all(machine.folder(FACTS)).unwrap();
            fs::create_dir(machine.folder(FACTS)).unwrap();
            fs::write(&path, bytes).unwrap();
            let lost_record = vec![Record::Lacks(records.last().unwrap().key())];
            let is_in_bundle = name == QUEUE && at < "block".len();
            assert_eq!(&machine.start().1, if is_in_bundle { &lost_bundle } else { &lost_record });
        }
    }
}

/// Bug 195.
#[test]
fn nothing_is_written_or_removed_in_a_folder_that_came_after_the_start() {
    let (machine, late) = (Machine::new(), Machine::new());
    let (kept, new) = (late.post("kept"), machine.post("new"));
    [&machine, &late].iter().for_each(|it| it.start().0.write_now(&kept[..2]).unwrap());
    let (log, hidden) = (machine.start().0, tempfile::tempdir().unwrap());
    fs::rename(machine.root.path(), hidden.path()).unwrap();
    fs::rename(late.root.path(), machine.root.path()).unwrap();
    for tried in [log.write_now(&new[..2]), log.write_now(&kept[2..]), log.remove(kept[1].key())] {
        assert!(matches!(tried, Err(DiskError::Replaced(_))), "{tried:?}");
    }
    assert_eq!(machine.start().1, kept[1..2]);
}

/// Bug 195.
#[test]
fn another_chains_record_is_not_believed() {
    let (machine, other) = (Machine::new(), tempfile::tempdir().unwrap());
    machine.start().0.write_now(&machine.post("block")).unwrap();
    for name in [QUEUE, FACTS] {
        fs::rename(machine.folder(name), other.path().join(name)).unwrap();
    }
    let folder = Folder::open(other.path(), &machine.net.validator_set, &chain(1)).unwrap();
    assert_eq!(Log::open(Arc::new(folder)).unwrap().1, []);
}

#[test]
fn a_directory_of_another_version_is_refused_as_such() {
    // The second is the first release's, of a genesis that this one follows (bug 400).
    for (version, words) in [(200, "format version 200"), (2, "lattice migrate gateway")] {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("owner"), format!("{version} genesis chain\n")).unwrap();
        let error = crate::folder::claim(root.path(), "4 genesis chain\n").unwrap_err();
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[test]
fn a_directory_of_version_4_keeps_its_records_and_gets_the_new_number() {
    let (machine, chain) = (Machine::new(), chain(0));
    let (owner, set) = (machine.folder("owner"), &machine.net.validator_set);
    let [new, old] = [5, 4].map(|version| format!("{version} {} {chain}\n", set.hash()));
    machine.start().0.write_now(&machine.post("block")).unwrap();
    let records = machine.start().1;
    // The second is what a first start leaves if it is cut short.
    for written in [&old[..], &old[..9]] {
        fs::write(&owner, written).unwrap();
        assert_eq!(crate::folder::awaits_upgrade(machine.root.path(), set, &chain), written == old);
        let (log, read) = machine.start();
        assert_eq!((log.folder.tag(), &read), (Digest::of("gateway's owner", &old), &records));
        assert_eq!(fs::read_to_string(&owner).unwrap(), new);
    }
}
