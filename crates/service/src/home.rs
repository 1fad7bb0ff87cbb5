//! What the service writes in its home: each epoch's validator, from its founding to its end.

use crate::{
    layout::{CONFIG, KEY, Layout, found, number_of},
    moves, programs,
};
use anyhow::{Context, bail, ensure};
use lattice_files::{self as files, PUBLIC};
use lattice_node::{
    Config, Identity, belongs_to, keyfile, mark_of_retirement, note_of_leaving, read_genesis,
};
use lattice_protocol::{Seed, ValidatorIndex, ValidatorKeys, ValidatorSet};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

/// A service that was just killed keeps its lock until the system has ended it.
const DYING_TIME: Duration = Duration::from_secs(5);
/// In `data`. It names an epoch that this disk has seen open, so no later one was founded before that.
const SAW_OPEN: &str = "saw-open";

/// This operator's validator in one epoch.
#[derive(Clone)]
pub struct Seat {
    pub epoch: Arc<ValidatorSet>,
    pub config_path: PathBuf,
    pub config: Config,
}

pub struct Home {
    pub layout: Layout,
    passphrase: Option<String>,
    /// By file and its date, since an encrypted one is slow to open.
    seeds: Mutex<BTreeMap<PathBuf, (SystemTime, Seed)>>,
    writing: Mutex<()>,
    _lock: File,
}

impl Home {
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        let (layout, passphrase) = (Layout::of(folder)?, keyfile::passphrase_from_environment()?);
        ensure!(
            !layout.is_an_epochs(),
            "{} is one epoch's; give the folder above `epochs`",
            folder.display()
        );
        layout.newest_genesis()?;
        keyfile::read_seed(&layout.config.keys, passphrase.as_deref())?;
        let unusable = || format!("the service must be able to write in {}", folder.display());
        files::make_folder(&folder.join("programs")).with_context(unusable)?;
        let began = Instant::now();
        let _lock = loop {
            match layout.lock()? {
                Some(lock) => break lock,
                None if began.elapsed() < DYING_TIME => std::thread::sleep(DYING_TIME / 100),
                None => bail!("another service is using {}; stop it first", folder.display()),
            }
        };
        programs::keep_own(folder)?;
        Ok(Self { layout, passphrase, seeds: Mutex::default(), writing: Mutex::default(), _lock })
    }

    pub fn keys_in(&self, file: &Path) -> Result<ValidatorKeys, keyfile::Error> {
        keyfile::read(file, self.passphrase.as_deref())
    }

    /// Every key of this operator, oldest first.
    pub fn seeds(&self) -> anyhow::Result<Vec<Seed>> {
        let Layout { config, .. } = &self.layout;
        let later = self.layout.epochs()?.into_iter().map(|folder| folder.join(KEY));
        let later = later.chain(self.layout.ceremony_keys()?);
        let (mut known, mut all) = (self.seeds.lock(), Vec::new());
        known.retain(|file, _| file.exists());
        let own = [config.keys.clone(), self.layout.next_key()];
        for file in own[..1].iter().cloned().chain(later).chain([own[1].clone()]) {
            let Some(date) = found(fs::metadata(&file).and_then(|it| it.modified()))? else {
                continue;
            };
            if known.get(&file).is_none_or(|(then, _)| *then != date) {
                let seed = match keyfile::read_seed(&file, self.passphrase.as_deref()) {
                    // An epoch's file is a copy, and is written again if it is needed.
                    Err(_) if !own.contains(&file) => continue,
                    seed => seed?,
                };
                known.insert(file.clone(), (date, seed));
            }
            all.extend(Some(known[&file].1.clone()).filter(|seed| !all.contains(seed)));
        }
        Ok(all)
    }

    /// The key with which this operator sits in `epoch`.
    pub fn key_in(&self, epoch: &ValidatorSet) -> anyhow::Result<Option<(ValidatorIndex, Seed)>> {
        let index = |seed: Seed| Some((epoch.index_of(&seed.identity().public())?, seed));
        Ok(self.seeds()?.into_iter().rev().find_map(index))
    }

    /// The validators that have been founded, and have not ended.
    pub fn seats(&self) -> anyhow::Result<Vec<Seat>> {
        let mut all = Vec::from_iter(self.first_seat()?);
        for folder in self.layout.epochs()?.iter().filter(|it| it.join(CONFIG).exists()) {
            // One epoch's damage must not stop the others. The live one is then fetched again.
            let seat = self.seat_in(folder);
            match seat.and_then(|it| self.check(&it.epoch, &it.config.keys).map(|()| it)) {
                Ok(seat) => all.push(seat),
                Err(error) => tracing::error!("cannot run {}: {error:#}", folder.display()),
            }
        }
        Ok(all)
    }

    /// The validator that the operator's own files make, if they make one.
    fn first_seat(&self) -> anyhow::Result<Option<Seat>> {
        let Layout { config_path, config, .. } = &self.layout;
        let epoch = read_genesis(&config.genesis)?;
        let runs = self.check(&epoch, &config.keys).is_ok();
        Ok(runs.then(|| Seat { epoch, config_path: config_path.clone(), config: config.clone() }))
    }

    fn check(&self, epoch: &Arc<ValidatorSet>, key: &Path) -> anyhow::Result<()> {
        let is_whole = epoch.seats().is_none() || epoch.genesis().awaited().is_some();
        ensure!(is_whole, "its genesis lacks the chains' records");
        Identity::new(epoch.clone(), self.keys_in(key)?).map(drop)
    }

    /// Gives a later epoch's validator the operator's present settings.
    fn seat_in(&self, folder: &Path) -> anyhow::Result<Seat> {
        let config_path = folder.join(CONFIG);
        let old = Config::as_spelled(&config_path)?;
        let epoch = read_genesis(&folder.join(&old.genesis))?;
        let data = self.layout.data_for(&old, &epoch)?;
        let new = Config { genesis: old.genesis.clone(), ..self.settings(&epoch, data)? };
        if new != old {
            new.save(&config_path)?;
        }
        Ok(Seat { epoch, config: Config::load_with(&config_path, |_| None)?, config_path })
    }

    fn settings(&self, epoch: &ValidatorSet, data: PathBuf) -> anyhow::Result<Config> {
        let own = self.layout.config.clone();
        // An index in `peers` is one of the genesis that the configuration names.
        let given = (!own.peers.is_empty()).then(|| read_genesis(&own.genesis)).transpose()?;
        let peers = own.peers.iter().filter_map(|(&index, route)| {
            Some((moves::seat_of(given.as_ref()?.member(index)?, epoch)?, route.clone()))
        });
        let (genesis, keys, peers) = ("genesis.json".into(), KEY.into(), peers.collect());
        let compiled = own.compiled.clone().map(std::path::absolute).transpose()?;
        Ok(Config { genesis, keys, data, peers, compiled, tape: None, ..own })
    }

    pub fn note_open(&self, epoch: &ValidatorSet) -> anyhow::Result<()> {
        let (disk, number) = (&self.layout.config.data, epoch.epoch());
        if self.saw_open().is_none_or(|seen| number < seen) {
            files::make_folder(disk)?;
            files::replace(&disk.join(SAW_OPEN), format!("{number}\n").as_bytes(), PUBLIC)?;
        }
        Ok(())
    }

    pub fn saw_open(&self) -> Option<u32> {
        files::read_text(&self.layout.config.data.join(SAW_OPEN)).ok()?.trim().parse().ok()
    }

    /// A key may vote from an empty record only once (R11). So the validator starts fenced, unless this
    /// disk is older than the epoch and has not founded it. It can be cut short and run again.
    pub fn found(&self, identity: &Identity) -> anyhow::Result<Seat> {
        let (_alone, epoch) = (self.writing.lock(), &identity.validator_set);
        let data = self.layout.holder_of(epoch)?.unwrap_or_else(|| self.layout.usual_data(epoch));
        let folder = self.folder_for(epoch, &data)?;
        let (key, disk) = (folder.join(KEY), &self.layout.config.data);
        if [&key, &self.layout.config.keys].iter().any(|it| note_of_leaving(it, epoch).exists()) {
            bail!("a revival has begun; run `lattice migrate join` to its end");
        }
        let (witness, config) = (self.witness_of(epoch), self.settings(epoch, data.clone())?);
        files::make_folder(disk)?;
        // `lattice migrate join` founds a revival, and may have put its data anywhere.
        let may_have_voted =
            epoch.revival().is_some() || self.saw_open().is_none_or(|seen| seen >= epoch.epoch());
        if may_have_voted && !witness.exists() {
            files::create(&witness, b"\n", PUBLIC)?;
        }
        // Whatever is there has lapsed, or is damaged or unfinished. Only its notes count.
        files::make_folder(&folder)?;
        for name in [CONFIG, "genesis.json", KEY] {
            found(fs::remove_file(folder.join(name)))?;
        }
        keyfile::write(&key, &identity.keys, self.passphrase.as_deref())?;
        if belongs_to(&data, epoch.hash(), identity.keys.seed.identity().public()) {
            let json = epoch.genesis().to_json();
            files::replace(&folder.join(&config.genesis), json.as_bytes(), PUBLIC)?;
            config.save(&folder.join(CONFIG))?;
        } else {
            lattice_node::found_successor(&folder, (&key, Some(&witness)), identity, &config)?;
            ensure!(witness.exists(), "cannot create {}", witness.display());
        }
        self.seat_in(&folder)
    }

    /// That which names this `data` already, as a stopped epoch's does after a revival, or else a new one.
    fn folder_for(&self, epoch: &ValidatorSet, data: &Path) -> anyhow::Result<PathBuf> {
        let names_it = |folder: &PathBuf| {
            Config::as_spelled(&folder.join(CONFIG))
                .is_ok_and(|it| it.data.file_name() == data.file_name())
        };
        let usual = self.layout.folder.join(format!("epochs/{}", epoch.epoch()));
        Ok(self.layout.epochs()?.into_iter().find(names_it).unwrap_or(usual))
    }

    fn witness_of(&self, epoch: &ValidatorSet) -> PathBuf {
        self.layout.usual_data(epoch).with_added_extension("founded")
    }

    /// The disk itself may be an epoch's data, and holds the others' too.
    fn erase(&self, epoch: &ValidatorSet, data: &Path) -> anyhow::Result<()> {
        if self.layout.config.data.starts_with(data) {
            lattice_node::clear_data(data)?;
        } else {
            found(fs::remove_dir_all(data))?;
        }
        found(fs::remove_file(self.witness_of(epoch)))?;
        Ok(())
    }

    /// Deletes a validator that has retired or lapsed, with its share. Its last proofs stay until the next one's.
    pub fn end(&self, seat: &Seat) -> anyhow::Result<()> {
        let (_alone, Config { data, .. }) = (self.writing.lock(), &seat.config);
        if seat.config_path == self.layout.config_path {
            lattice_node::clear_data(data)?;
            let keys = self.keys_in(&seat.config.keys)?;
            return self.replace_key(&keys.seed);
        }
        self.layout.erase_ceremony(seat.epoch.genesis().nonce)?;
        let last = self.layout.config.data.join("last-retired.json");
        let mark = mark_of_retirement(data, seat.epoch.hash());
        found(fs::read(mark).and_then(|json| files::replace(&last, &json, PUBLIC)))?;
        // Its configuration goes first, so that nothing starts on half of the rest.
        fs::remove_file(&seat.config_path)?;
        self.erase(&seat.epoch, data)?;
        Ok(fs::remove_dir_all(files::folder_of(&seat.config_path))?)
    }

    /// Finishes each [`Self::end`] that was cut short, in the epochs before the `live` one.
    pub fn tidy(&self, live: u32) -> anyhow::Result<()> {
        let _alone = self.writing.lock();
        let has_ended = |folder: &PathBuf| {
            number_of(folder) < Some(live)
                && [CONFIG, "config.toml.migrating"].iter().all(|it| !folder.join(it).exists())
        };
        for folder in self.layout.epochs()?.into_iter().filter(has_ended) {
            if let Ok(epoch) = read_genesis(&folder.join("genesis.json")) {
                self.erase(&epoch, &self.layout.usual_data(&epoch))?;
            }
            fs::remove_dir_all(folder)?;
        }
        Ok(())
    }

    /// Once a new key sits in the `live` epoch and no validator has the old one, it takes the old key's file.
    pub fn settle_key(
        &self,
        live: &ValidatorSet,
        running: &[Arc<ValidatorSet>],
    ) -> anyhow::Result<()> {
        let (_alone, seeds) = (self.writing.lock(), self.seeds()?);
        let Some((_, seed)) = self.key_in(live)?.filter(|(_, seed)| *seed != seeds[0]) else {
            return Ok(());
        };
        if running.iter().all(|epoch| epoch.index_of(&seeds[0].identity().public()).is_none()) {
            self.replace_key(&seed)?;
        }
        Ok(())
    }

    fn replace_key(&self, seed: &Seed) -> anyhow::Result<()> {
        let (file, next) = (&self.layout.config.keys, self.layout.next_key());
        let new = file.with_added_extension("new");
        found(fs::remove_file(&new))?;
        keyfile::write(&new, seed, self.passphrase.as_deref())?;
        fs::rename(&new, file)?;
        files::sync(files::folder_of(file))?;
        if keyfile::read_seed(&next, self.passphrase.as_deref()).is_ok_and(|it| it == *seed) {
            fs::remove_file(next)?;
        }
        Ok(())
    }
}
