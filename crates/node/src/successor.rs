//! Founding a validator of a later epoch, with the keys of an earlier one.
//!
//! A key is founded once under each genesis, whatever becomes of its disks, or it could contradict its
//! votes (R11). So a note of that is kept beside the key.

use crate::{Config, Identity, data::DataDir};
use anyhow::{Context, ensure};
use lattice_files::{self as files, PUBLIC};
use lattice_protocol::ValidatorSet;
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Marks a data directory whose founding has begun. No validator has a configuration for it yet.
const UNFINISHED: &str = "lattice-founding-unfinished";
/// The same for a revival. No validator starts on a directory that has it.
const REVIVING: &str = "lattice-revival-unfinished";

/// Writes the genesis and `config` in `home`, and gives the configuration's path. It can be cut short
/// anywhere and run again. A key that was founded before gets an empty directory, and starts fenced.
/// `key` is the file that the operator had before. One key can be in several files, so a second note, the
/// `witness`, lies in the folder from which any of them can recover the validator's share.
pub fn found_successor(
    home: &Path,
    (key, witness): (&Path, Option<&Path>),
    identity: &Identity,
    config: &Config,
) -> anyhow::Result<PathBuf> {
    let new = &identity.validator_set;
    let [path, genesis, data] =
        [Path::new("config.toml"), &config.genesis, &config.data].map(|name| home.join(name));
    let written = fs::read(&genesis).ok().and_then(|json| ValidatorSet::from_json(&json).ok());
    let is_own = written.is_some_and(|written| written.hash() == new.hash());
    ensure!(
        is_own || !genesis.exists() && !path.exists(),
        "{} is the home of another network's validator, so give a new folder",
        home.display()
    );
    if path.exists() {
        let is_same = Config::load_with(&path, |_| None)?.keys == config.keys;
        ensure!(is_same, "{} is another validator's, so give a new folder", path.display());
        return Ok(path);
    }
    let directory = DataDir::lock_unused(&data, UNFINISHED)?;
    let holds_home = std::path::absolute(home)?.starts_with(std::path::absolute(&data)?);
    ensure!(!holds_home, "the data directory must not hold the validator's home");
    files::make_folder(home)?;
    files::replace(&genesis, new.genesis().to_json().as_bytes(), PUBLIC)?;

    let is_witnessed = witness.is_some_and(Path::exists);
    found_once(&note_of_founding(key, new), is_witnessed, &directory, &data)?;
    if let Some(witness) = witness.filter(|_| !is_witnessed)
        && let Err(error) = files::create(witness, b"\n", PUBLIC)
    {
        // The folder is not the operator's, and may be closed once the ceremony is over.
        eprintln!(
            "cannot create {}, so only the note beside the key counts: {error}",
            witness.display()
        );
    }
    config.save(&path)?;
    _ = fs::remove_file(data.join(UNFINISHED));
    Ok(path)
}

/// The same in the home that the validator has, whose configuration belongs at `path`. `copy` fills the
/// new `data` directory. That can fail or be cut short, so the key is noted only afterwards.
///
/// The configuration is written under another name, which the note gives, and is then renamed. No validator
/// starts on the directory before that. So while that name exists the key has never voted, whatever has
/// become of the directory.
pub fn found_revived(
    (key, data): (&Path, &Path),
    (identity, config): (&Identity, &Config),
    path: &Path,
    copy: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (directory, epoch) = (DataDir::lock_unused(data, REVIVING)?, &identity.validator_set);
    directory.clear_for(REVIVING)?;
    // The repeat needs room for its notes, and may be given another directory.
    copy().inspect_err(|_| _ = directory.clear_but(REVIVING))?;

    let (note, name) = (note_of_founding(key, epoch), path.file_name().unwrap_or_default());
    let staged = files::folder_of(path).canonicalize()?.join(name);
    let staged = staged.with_added_extension(format!("founds-{:.16}", epoch.hash().to_string()));
    let (text, is_noted) = (staged.as_os_str().as_encoded_bytes(), note.try_exists()?);
    if is_noted && !(fs::read(&note)? == text && staged.try_exists()?) {
        eprintln!("this key was founded before, so the validator starts fenced");
        config.save(path)?;
    } else {
        crate::process::found_in(&directory, data)?;
        config.save(&staged)?;
        files::replace(&note, text, PUBLIC)
            .with_context(|| format!("cannot write {}", note.display()))?;
        fs::rename(&staged, path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    end_revival(path)
}

/// Lets the validator start whose configuration [`found_revived`] has written.
pub fn end_revival(path: &Path) -> anyhow::Result<()> {
    files::sync(files::folder_of(path))?;
    let data = Config::load_with(path, |_| None)?.data;
    if data.join(REVIVING).try_exists()? {
        fs::remove_file(data.join(REVIVING))?;
        files::sync(&data)?;
    }
    Ok(())
}

fn note_of_founding(key: &Path, epoch: &ValidatorSet) -> PathBuf {
    key.with_added_extension(format!("founded-{}", epoch.hash()))
}

/// The `note` names the one directory that was founded.
fn found_once(
    note: &Path,
    is_witnessed: bool,
    directory: &DataDir,
    data: &Path,
) -> anyhow::Result<()> {
    let (name, is_noted) = (format!("{}\n", data.canonicalize()?.display()), note.try_exists()?);
    if !is_noted && !is_witnessed {
        directory.clear_for(UNFINISHED)?;
        crate::process::found_in(directory, data)?;
        files::create(note, name.as_bytes(), PUBLIC)?;
    } else if !is_noted || files::read_text(note)? != name || !data.join(UNFINISHED).exists() {
        directory.clear_but(UNFINISHED)?;
        eprintln!("this key was founded before, so the validator starts fenced");
    }
    Ok(())
}

/// The note beside a key which says that it has left this epoch for a revival (R23).
pub fn note_of_leaving(key: &Path, epoch: &ValidatorSet) -> PathBuf {
    key.with_added_extension(format!("left-{}", epoch.hash()))
}

/// The note beside a key which says that it has endorsed a successor, for which this epoch may have closed (R23).
pub fn note_of_endorsing(key: &Path, epoch: &ValidatorSet) -> PathBuf {
    key.with_added_extension(format!("endorsed-{}", epoch.hash()))
}

/// Refuses an epoch that the key has left, the predecessor's data directory and an unfinished one,
/// before anything is written there.
pub(crate) fn check_apart(config: &Config, identity: &Identity) -> anyhow::Result<()> {
    let (own, key) = (&identity.validator_set, identity.keys.seed.identity().public());
    ensure!(
        !note_of_leaving(&config.keys, own).try_exists()?,
        "this key has left the epoch of that genesis for a successor. Run `lattice migrate join` to \
         its end, and start the validator with the configuration that it writes (see docs/upgrading.md)"
    );
    ensure!(
        !config.data.join(REVIVING).exists(),
        "`lattice migrate join` has not finished with {}. Run it to its end, and start the validator \
         with the configuration that it writes (see docs/upgrading.md)",
        config.data.display()
    );
    let mut earlier = own.genesis().follows.iter().map(|it| it.predecessor);
    ensure!(
        !earlier.any(|genesis| crate::data::belongs_to(&config.data, genesis, key)),
        "{} is from the last epoch; run the new validator with the configuration that `lattice change \
         join` or `lattice migrate join` wrote (see docs/upgrading.md)",
        config.data.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests;
