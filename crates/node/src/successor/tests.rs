//! Bug 4015: a revival's founding fails at each of its steps, and is repeated.

use super::*;
use files::testing::{Fault, follow, set_fault};
use tempfile::TempDir;

struct Operator {
    home: PathBuf,
    identity: Identity,
    _folder: TempDir,
}

#[derive(Clone, Copy, Debug)]
enum Failure {
    Copy,
    /// At the first sync of this folder after the copy.
    Sync(&'static str, Fault),
}

impl Operator {
    fn new() -> Self {
        let (net, folder) = (lattice_relay::testing::Net::new(4, 0), TempDir::new().unwrap());
        let home = folder.path().canonicalize().unwrap();
        fs::create_dir(home.join("keys")).unwrap();
        let identity = Identity::new(net.validator_set, net.keys[0].clone()).unwrap();
        Self { home, identity, _folder: folder }
    }

    fn config(&self, data: &str) -> Config {
        let text = "genesis = 'g'\nkeys = 'k'\ndata = 'd'\nlisten = '127.0.0.1:1'";
        let (keys, data) = (self.home.join("keys/key"), self.home.join(data));
        Config { keys, data, ..toml::from_str(text).unwrap() }
    }

    fn join(&self, (name, data): (&str, &str), failure: Option<Failure>) -> bool {
        let (config, path) = (self.config(data), self.home.join(name));
        let folders = ["", "keys"].map(|it| self.home.join(it));
        folders.iter().for_each(|it| follow(it));
        let copy = || {
            fs::write(config.data.join("copied"), "some")?;
            match failure {
                Some(Failure::Copy) => anyhow::bail!("the disk is full"),
                Some(Failure::Sync(folder, fault)) => {
                    set_fault(&self.home.join(folder), Some(fault))
                }
                None => {}
            }
            Ok(())
        };
        let found =
            || found_revived((&config.keys, &config.data), (&self.identity, &config), &path, copy);
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(found)).is_ok_and(|it| it.is_ok())
    }

    /// How a validator starts on the directory.
    fn start(&self, data: &str) -> &'static str {
        let config = self.config(data);
        match check_apart(&config, &self.identity) {
            Err(_) => "refused",
            Ok(()) if config.data.join("log-record").exists() => "founded",
            Ok(()) => "fenced",
        }
    }
}

const FAILURES: [Failure; 5] = [
    Failure::Copy,
    Failure::Sync("", Fault::Full),
    Failure::Sync("", Fault::Kill),
    Failure::Sync("keys", Fault::Full),
    Failure::Sync("keys", Fault::Kill),
];

#[test]
fn a_key_that_has_never_voted_is_founded_in_any_directory_and_only_there() {
    for failure in FAILURES {
        for (again, is_deleted) in
            [("first", false), ("first", true), ("other", false), ("other", true)]
        {
            let operator = Operator::new();
            for _ in 0..2 {
                assert!(!operator.join(("config.toml", "first"), Some(failure)), "{failure:?}");
                assert!(
                    operator.start("first") == "refused"
                        && !operator.home.join("config.toml").exists()
                );
            }
            if is_deleted {
                fs::remove_dir_all(operator.home.join("first")).unwrap();
            }
            assert!(operator.join(("config.toml", again), None));
            assert_eq!(operator.start(again), "founded", "{failure:?}");
            assert!(operator.home.join(again).join("copied").exists());
            assert!(again == "first" || operator.start("first") != "founded");
        }
    }
}

#[test]
fn a_key_that_may_have_voted_is_never_founded_again_whatever_fails() {
    for failure in FAILURES {
        let operator = Operator::new();
        // With a copy of the old configuration, a run gets as far as it can without a note.
        assert!(!operator.join(("spare.toml", "spare"), Some(Failure::Sync("", Fault::Kill))));
        assert!(operator.join(("config.toml", "data"), None));
        for name in ["config.toml", "spare.toml"] {
            fs::remove_dir_all(operator.home.join("data")).unwrap();
            if !operator.join((name, "data"), Some(failure)) {
                assert!(operator.join((name, "data"), None), "{failure:?}");
            }
            assert_eq!([operator.start("data"), operator.start("spare")], ["fenced", "refused"]);
        }
    }
}

#[test]
fn a_copy_that_fails_gives_its_room_back() {
    let operator = Operator::new();
    assert!(!operator.join(("config.toml", "data"), Some(Failure::Copy)));
    assert!(!operator.home.join("data/copied").exists());
}
