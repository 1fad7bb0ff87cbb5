//! `golden/release-*/stopped` are the folders of four validators and a gateway, killed under load by
//! `testing/promises/stopped_folders.py`. Two of the validators have lost their disks. The last
//! orders and blocks came after the snapshots.

mod closed;
mod empty_disks;
mod folders;
mod lacks;
mod liars;
mod old_letters;
mod promised;
mod saved;
mod unsettled;
mod version_4;

use crate::{
    Progress, certificate::ClosingVote, disk::DataFolder, evidence::Evidence, successor::Successor,
};
use lattice_protocol::{
    BlsSignature, Change, Machines, Proof, Signers, ValidatorKeys, ValidatorSet,
};
use lattice_relay::State;
use serde_json::Value;
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

struct Stopped {
    root: PathBuf,
    old: Arc<ValidatorSet>,
    /// What the old validators said just before, and the keys.
    told: Value,
    keys: Vec<ValidatorKeys>,
    _copy: tempfile::TempDir,
}

fn quiet() -> Progress {
    Progress::new(|_| {})
}

/// Each in a copy of its own, since an open folder is locked.
fn each_version() -> impl Iterator<Item = Stopped> {
    (1..=4).map(Stopped::of_version)
}

impl Stopped {
    fn of_version(version: u8) -> Self {
        let golden = format!("../../golden/release-{version}/stopped");
        let copy = tempfile::tempdir().unwrap();
        let root = copy.path().to_owned();
        crate::estate::copy_tree(&Path::new(env!("CARGO_MANIFEST_DIR")).join(golden), &root)
            .unwrap();
        let old = ValidatorSet::from_json(&fs::read(root.join("genesis.json")).unwrap()).unwrap();
        let told: Value =
            serde_json::from_slice(&fs::read(root.join("told.json")).unwrap()).unwrap();
        let keys = |index| {
            serde_json::from_value(told[format!("keys {index}")]["secret"].clone()).unwrap()
        };
        Self { keys: (0..4).map(keys).collect(), root, old, told, _copy: copy }
    }

    fn data(&self, index: usize) -> PathBuf {
        self.root.join(format!("data-{index}"))
    }

    fn evidence_of(&self, index: usize) -> Evidence {
        let folder = DataFolder::open(&self.data(index), self.old.clone(), None).unwrap();
        folder.evidence(&quiet()).unwrap()
    }

    fn evidence(&self) -> Evidence {
        Evidence::of(self.old.clone(), (0..4).flat_map(|index| self.evidence_of(index).items()))
    }

    fn successor(&self) -> Successor {
        self.evidence().successor(Machines::AMPLE).unwrap()
    }

    /// Removes a store from every disk.
    fn lose(&self, store: &str) {
        (0..2).for_each(|index| fs::remove_dir_all(self.data(index).join(store)).unwrap());
    }

    fn signed(&self, message: &[u8]) -> (Signers, BlsSignature) {
        let votes = self.keys[1..].iter().map(|keys| BlsSignature::vote(&self.old, keys, message));
        ((1..4).collect(), BlsSignature::sum(votes).unwrap())
    }

    fn closed(&self, successor: &Successor) -> (Arc<ValidatorSet>, Vec<Proof>) {
        let vote = ClosingVote::on(&successor.closing);
        let (signers, sum) = self.signed(&vote.message(&self.old));
        successor.closed_by(vote.finalization(&self.old, &signers, sum)).unwrap()
    }
}

/// The successor's state, once its chains have arrived.
fn arrived(new: &ValidatorSet) -> State {
    let arrival = Change::Arrival(new.revival().unwrap()).into();
    State::genesis(new).unwrap().apply(new, 1, &[arrival]).unwrap().state
}
