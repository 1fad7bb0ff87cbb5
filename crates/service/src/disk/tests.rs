//! Homes as moves, restores and revivals leave them.

use crate::{Layout, config_to_revive, has_its_notes, layout::shows_revived};
use lattice_node::Config;
use lattice_protocol::{Digest, Genesis, Succession, ValidatorSet};
use lattice_relay::testing::Net;
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

/// A first epoch, and two rivals for the second.
fn epochs() -> [Arc<ValidatorSet>; 3] {
    let first = Net::new(4, 0).validator_set;
    let [second, rival] = ["second", "rival"].map(|name| {
        let follows = Some(Succession::after(&first, (0..4).map(Some).collect()));
        let nonce = Digest::of("test", &name);
        ValidatorSet::new(Genesis { follows, nonce, ..first.genesis().clone() }).unwrap()
    });
    [first, second, rival]
}

fn write_validator(folder: &Path, epoch: &ValidatorSet, data: &Path) -> PathBuf {
    let (path, data) = (folder.join("config.toml"), data.display());
    let files = format!("genesis = 'genesis.json'\nkeys = 'validator.key'\ndata = '{data}'");
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join("genesis.json"), epoch.genesis().to_json()).unwrap();
    fs::write(&path, format!("{files}\nlisten = '127.0.0.1:1'\napi = '127.0.0.1:2'")).unwrap();
    path
}

fn write_home(folder: &Path, epoch: &ValidatorSet) -> Layout {
    fs::create_dir_all(folder.join("programs")).unwrap();
    Layout::around(&write_validator(folder, epoch, "data".as_ref())).unwrap()
}

fn start_on(data: PathBuf, epoch: &ValidatorSet) -> PathBuf {
    let owner = epoch.genesis().validators[1].identity;
    fs::create_dir_all(&data).unwrap();
    fs::write(data.join(format!("belongs-to.{}.{owner}", epoch.hash())), "").unwrap();
    data
}

/// Bug 4247.
#[test]
fn a_revival_reads_the_data_where_a_moved_home_has_it_now() {
    let (root, [first, second, _]) = (tempfile::tempdir().unwrap(), epochs());
    let (before, after) = (root.path().join("before"), root.path().join("after"));
    let layout = write_home(&before, &first);
    write_validator(
        &before.join("epochs/2"),
        &second,
        &start_on(layout.usual_data(&second), &second),
    );
    layout.note_newest(&second).unwrap();
    fs::rename(&before, &after).unwrap();

    let path = config_to_revive(&after.join("config.toml")).unwrap();
    let moved = Layout::of(&after).unwrap().usual_data(&second);
    assert_eq!(
        (&path, Config::load(&path).unwrap().data),
        (&after.join("epochs/2/config.toml"), moved)
    );
}

/// Bugs 4242 and 4252.
#[test]
fn an_epochs_data_is_found_under_any_name_that_a_founding_gives_it() {
    let [first, second, rival] = epochs();
    for name in ["data", "data/epoch-1-abc-epoch-2", "data-epoch-2"] {
        let root = tempfile::tempdir().unwrap();
        let layout = write_home(root.path(), &first);
        start_on(root.path().join("data/epoch-2-rival"), &rival);
        start_on(root.path().join("data/epoch-2-old.copy"), &second);
        assert_eq!(layout.holder_of(&second).unwrap(), None);
        let data = start_on(root.path().join(name), &second);
        assert_eq!(layout.holder_of(&second).unwrap(), Some(data));

        start_on(layout.usual_data(&second), &second);
        assert!(layout.holder_of(&second).unwrap_err().to_string().starts_with("both "));
    }
}

/// Bug 4253.
#[test]
fn an_epoch_that_never_began_is_not_taken_for_the_one_with_its_number() {
    let (root, [_, second, rival]) = (tempfile::tempdir().unwrap(), epochs());
    let layout = write_home(root.path(), &second);
    write_validator(&root.path().join("epochs/2"), &rival, &layout.usual_data(&rival));
    assert_eq!(layout.newest_config_path().unwrap(), layout.config_path);
    assert_eq!(config_to_revive(&layout.config_path).unwrap(), layout.config_path);
}

/// Bug 4243.
#[test]
fn a_backups_files_are_no_notes() {
    let (root, [first, second, _]) = (tempfile::tempdir().unwrap(), epochs());
    let key = write_home(root.path(), &first).config.keys;
    assert!(!has_its_notes(&key, &first));
    fs::write(key.with_added_extension(format!("founded-{}", second.hash())), "").unwrap();
    assert!(has_its_notes(&key, &second) && !has_its_notes(&key, &first));
    fs::create_dir(root.path().join("notebook")).unwrap();
    assert!(has_its_notes(&key, &first));
}

/// Bugs 4480 and 4481. Such a backup has the note of a revival's founding, or is of an earlier release.
#[test]
fn no_backup_of_a_revived_or_older_epoch_has_notes() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden");
    for name in ["proofs/revived.", "release-1/", "release-2/", "release-3/", "release-4/"] {
        let json = fs::read(golden.join(format!("{name}genesis.json"))).unwrap();
        let (root, epoch) = (tempfile::tempdir().unwrap(), ValidatorSet::from_json(&json).unwrap());
        let key = root.path().join("validator.key");
        if name.contains("revived") {
            fs::write(key.with_added_extension(format!("founded-{}", epoch.hash())), "").unwrap();
        }
        assert!(!has_its_notes(&key, &epoch), "{name}");
        fs::create_dir(root.path().join("notebook")).unwrap();
        assert!(has_its_notes(&key, &epoch), "{name}");
    }
}

/// Bug 4482.
#[test]
fn only_a_revival_shows_that_an_epoch_has_stopped_for_good() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/proofs");
    let revived = ValidatorSet::from_json(&fs::read(golden.join("revived.genesis.json")).unwrap());
    let (revived, mut old) = (revived.unwrap(), Net::new(4, 0));
    let new = old.close(&old.charter(0..4, &[], old.validator_set.params().clone())).validator_set;
    new.learn_closing(&old.arrival().closing()).unwrap();
    assert!(shows_revived(&revived, &revived.predecessor().unwrap()));
    assert!(!shows_revived(&revived, &revived) && !shows_revived(&new, &old.validator_set));
}
