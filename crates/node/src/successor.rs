//! Founding a validator of a later epoch, with the keys of an earlier one.
//!
//! Two things must happen only once in a key's life, whatever becomes of its disks, so notes of them
//! are kept beside the key. It accepts one carry-over, or two networks could go on from the same tips.
//! And it is founded once under each genesis, or it could contradict its votes (R11).

use crate::{Config, Identity, data::DataDir};
use anyhow::{Context, ensure};
use lattice_files::{self as files, PUBLIC};
use lattice_protocol::{Digest, ValidatorSet};
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

/// Marks a data directory whose founding has begun. No validator has a configuration for it yet.
const UNFINISHED: &str = "lattice-founding-unfinished";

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
    let mut note = "founded".to_owned();
    match new.seats() {
        None => accept_only(&key.with_added_extension("successor"), new.hash())?,
        Some(_) => note += &format!("-{}", new.hash()),
    }
    files::make_folder(home)?;
    files::replace(&genesis, new.genesis().to_json().as_bytes(), PUBLIC)?;

    let is_witnessed = witness.is_some_and(Path::exists);
    found_once(&key.with_added_extension(note), is_witnessed, &directory, &data)?;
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

/// Refuses the predecessor's data directory, before anything is written there.
pub(crate) fn check_apart(data: &Path, identity: &Identity) -> anyhow::Result<()> {
    let (follows, key) = (&identity.validator_set.genesis().follows, identity.keys.seed.identity());
    ensure!(
        !follows.iter().any(|it| crate::data::belongs_to(data, it.predecessor, key.public())),
        "{} is from the last epoch, and stays with the old validator; run the new one with the \
         configuration that `lattice change join` or `lattice change accept` wrote (see \
         docs/changing-validators.md or docs/carry-over.md)",
        data.display()
    );
    Ok(())
}

fn accept_only(note: &Path, hash: Digest) -> anyhow::Result<()> {
    let unusable = || format!("cannot keep the note {} beside the key", note.display());
    match files::create(note, format!("{hash}\n").as_bytes(), PUBLIC) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        created => created.with_context(unusable)?,
    }
    let accepted = files::read_text(note).with_context(unusable)?;
    ensure!(
        accepted.trim().parse() == Ok(hash),
        "this key has accepted the successor {}, and never accepts another: the chains could fork",
        accepted.trim()
    );
    // The run that wrote it may have been killed before its sync.
    files::sync(files::folder_of(note)).with_context(unusable)
}
