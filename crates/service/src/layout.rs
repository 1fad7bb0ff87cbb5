//! Where things are in a service's home. Operators' commands need this too, and take no lock.
//!
//! | in the home | |
//! |---|---|
//! | `config.toml`, and the key and genesis that it names | The operator's. They may be a validator's as they are |
//! | `epochs/N` | Each later epoch's validator, as an ordinary home. Its data lies in a folder within `data` |
//! | `programs/VERSION` | The newest program of each version |
//! | `newest-genesis.json` | For a start, and for clients |
//! | `next.key`, `place.json`, `ceremony.json`, `leaving` | What the operator's commands have asked for |

use anyhow::Context;
use lattice_files::{self as files, PUBLIC};
use lattice_node::{Config, read_genesis};
use lattice_protocol::{Digest, Handover, ValidatorSet};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

pub const CONFIG: &str = "config.toml";
pub const KEY: &str = "validator.key";

/// A charter that `lattice change join` has made, for the service to endorse.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ceremony {
    /// In the home. It has `charter.json`, and a key file unless the operator leaves.
    pub folder: PathBuf,
    pub absences: u16,
}

impl Ceremony {
    pub fn folder_for(plan: Digest) -> PathBuf {
        format!("ceremonies/{:.8}", plan.to_string()).into()
    }
}

/// Where the operator has moved to.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub address: String,
    pub api: String,
}

pub struct Layout {
    pub folder: PathBuf,
    pub config_path: PathBuf,
    pub config: Config,
}

impl Layout {
    pub fn of(folder: &Path) -> anyhow::Result<Self> {
        Self::around(&folder.join(CONFIG))
    }

    /// The home that has this configuration.
    pub fn around(config: &Path) -> anyhow::Result<Self> {
        let config_path = std::path::absolute(config)?;
        let mut config = Config::load(&config_path)?;
        config.data = std::path::absolute(&config.data)?;
        Ok(Self { folder: files::folder_of(&config_path).into(), config_path, config })
    }

    pub fn next_key(&self) -> PathBuf {
        self.folder.join("next.key")
    }

    /// The key files that ceremonies have written. A backup has these, and nothing else of a ceremony.
    pub(crate) fn ceremony_keys(&self) -> io::Result<Vec<PathBuf>> {
        let folders = found(fs::read_dir(self.folder.join("ceremonies")))?.into_iter().flatten();
        let files = folders.map(|entry| Ok(entry?.path().join(KEY)));
        files
            .filter(|file: &io::Result<PathBuf>| !file.as_ref().is_ok_and(|it| !it.is_file()))
            .collect()
    }

    /// The keys that a backup has, and last that of one epoch's `config`.
    pub fn key_files(&self, config: &Config) -> io::Result<Vec<PathBuf>> {
        let mut all = self.ceremony_keys()?;
        all.extend(
            [self.next_key(), self.config.keys.clone()].into_iter().filter(|it| it.exists()),
        );
        all.retain(|it| *it != config.keys);
        all.push(config.keys.clone());
        Ok(all)
    }

    /// Whether a service has ever run here.
    pub fn is_served(&self) -> bool {
        self.config_path.ends_with(CONFIG) && self.folder.join("programs").exists()
    }

    /// Whether this is one of a service's `epochs`, and no home of its own.
    pub(crate) fn is_an_epochs(&self) -> bool {
        number_of(&self.folder).is_some() && files::folder_of(&self.folder).ends_with("epochs")
    }

    /// `None` if a service runs here.
    pub fn lock(&self) -> io::Result<Option<File>> {
        let folder = File::open(self.folder.join("programs"))?;
        match folder.try_lock() {
            Ok(()) => Ok(Some(folder)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// The folders in `epochs`, oldest first.
    pub fn epochs(&self) -> io::Result<Vec<PathBuf>> {
        let mut all = Vec::new();
        for entry in found(fs::read_dir(self.folder.join("epochs")))?.into_iter().flatten() {
            all.push(entry?.path());
        }
        all.retain(|folder| number_of(folder).is_some() && folder.is_dir());
        all.sort_by_key(|folder| number_of(folder));
        Ok(all)
    }

    /// The newest genesis that is known to have taken the chains over. It may lack their records.
    pub fn newest_genesis(&self) -> anyhow::Result<Arc<ValidatorSet>> {
        let (given, path) = (read_genesis(&self.config.genesis)?, self.newest_path());
        if !path.try_exists()? {
            return Ok(given);
        }
        let found =
            read_genesis(&path).context("remove that file, and the service finds it again")?;
        Ok(if found.epoch() > given.epoch() && has_ancestor(&found, &given) {
            found
        } else {
            given
        })
    }

    /// Takes a genesis that the operator trusts, if it is a later one. Fails if it is another network's.
    pub fn learn_of(&self, given: &ValidatorSet) -> anyhow::Result<()> {
        let known = self.newest_genesis()?;
        if has_ancestor(given, &known) {
            return self.note_newest(given);
        }
        let is_known = known.hash() == given.hash() || has_ancestor(&known, given);
        anyhow::ensure!(
            is_known,
            "{} is the home of another network's validator",
            self.folder.display()
        );
        Ok(())
    }

    pub(crate) fn note_newest(&self, live: &ValidatorSet) -> anyhow::Result<()> {
        let json = live.genesis().without_records().to_json();
        Ok(files::replace(&self.newest_path(), json.as_bytes(), PUBLIC)?)
    }

    fn newest_path(&self) -> PathBuf {
        self.folder.join("newest-genesis.json")
    }

    /// The configuration of the newest validator whose epoch has begun.
    pub fn newest_config_path(&self) -> anyhow::Result<PathBuf> {
        if !self.is_served() {
            return Ok(self.config_path.clone());
        }
        // A folder's number says nothing: a revival stays in the stopped epoch's, and an adoption can lapse.
        let read = |path: PathBuf| {
            let config = Config::load_with(&present_file(&path), |_| None).ok()?;
            Some((read_genesis(&config.genesis).ok()?, path))
        };
        let paths = self.epochs()?.into_iter().map(|folder| folder.join(CONFIG));
        let mut all =
            Vec::from_iter([self.config_path.clone()].into_iter().chain(paths).filter_map(read));
        let newest = self.newest_genesis()?;
        all.retain(|(epoch, _)| {
            epoch.hash() == newest.hash()
                || has_ancestor(&newest, epoch)
                || epoch.revival().is_some() && has_ancestor(epoch, &newest)
        });
        let latest = all.into_iter().max_by_key(|(epoch, _)| epoch.epoch());
        Ok(latest.map_or_else(|| self.config_path.clone(), |it| it.1))
    }

    pub fn newest_config(&self) -> anyhow::Result<Config> {
        match self.newest_config_path()? {
            own if own == self.config_path => Ok(self.config.clone()),
            later => Ok(Config::load_with(&later, |_| None)?),
        }
    }

    pub fn ceremony(&self) -> anyhow::Result<Option<Ceremony>> {
        self.read("ceremony.json")
    }

    pub fn note_ceremony(&self, ceremony: &Ceremony) -> anyhow::Result<()> {
        self.write("ceremony.json", ceremony)
    }

    pub fn forget_ceremony(&self) -> io::Result<()> {
        self.remove("ceremony.json")
    }

    /// With the share that it has made, unless its charter is still endorsed.
    pub(crate) fn erase_ceremony(&self, plan: Digest) -> anyhow::Result<()> {
        let folder = Ceremony::folder_for(plan);
        if self.ceremony()?.is_some_and(|last| last.folder == folder) {
            let charter = read_genesis(&self.folder.join(&folder).join("charter.json"))?;
            if charter.epoch() > self.newest_genesis()?.epoch() {
                return Ok(());
            }
            self.forget_ceremony()?;
        }
        found(fs::remove_dir_all(self.folder.join(folder)))?;
        Ok(())
    }

    pub(crate) fn forget_place(&self) -> io::Result<()> {
        self.remove("place.json")
    }

    pub fn place(&self) -> anyhow::Result<Option<Place>> {
        self.read("place.json")
    }

    pub fn note_place(&self, place: &Place) -> anyhow::Result<()> {
        self.write("place.json", place)
    }

    /// Whether the service is to end once it has no seat and owes nothing.
    pub fn is_leaving(&self) -> bool {
        self.folder.join("leaving").exists()
    }

    pub fn note_leaving(&self, is_leaving: bool) -> anyhow::Result<()> {
        if is_leaving { self.write("leaving", &true) } else { Ok(self.remove("leaving")?) }
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<Option<T>> {
        let path = self.folder.join(name);
        let read = || {
            let text = found(files::read_text(&path))?;
            anyhow::Ok(text.map(|it| serde_json::from_str(&it)).transpose()?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    fn write(&self, name: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let path = self.folder.join(name);
        files::replace(&path, &serde_json::to_vec_pretty(value)?, PUBLIC)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.folder.join(name);
        if path.exists() { fs::remove_file(path).and(files::sync(&self.folder)) } else { Ok(()) }
    }
}

/// The file that has this configuration. A revival sets it aside until it has ended.
pub fn present_file(config: &Path) -> PathBuf {
    let aside = config.with_added_extension("migrating");
    if !config.exists() && aside.exists() { aside } else { config.into() }
}

/// Whether the key still lies where it began this epoch, among the notes that no backup has. A revival's
/// note of founding is none of those, since operators back it up.
pub fn has_its_notes(key: &Path, epoch: &ValidatorSet) -> bool {
    let founded = key.with_added_extension(format!("founded-{}", epoch.hash()));
    key.with_file_name("notebook").exists() || epoch.revival().is_none() && founded.exists()
}

pub fn number_of(epoch: &Path) -> Option<u32> {
    epoch.file_name()?.to_str()?.parse().ok()
}

pub fn has_ancestor(later: &ValidatorSet, earlier: &ValidatorSet) -> bool {
    later.links().iter().any(|link| link.predecessor == earlier.hash())
}

/// Whether `later` shows that `earlier` has stopped for good.
pub fn shows_revived(later: &ValidatorSet, earlier: &ValidatorSet) -> bool {
    let own = later.links().into_iter().find(|link| link.predecessor == earlier.hash());
    own.and_then(|it| it.closing).is_some_and(|it| it.handover == Handover::of_revival().digest())
}

/// `None` if the file is not there.
pub fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
