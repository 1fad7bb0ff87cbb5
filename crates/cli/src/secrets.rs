//! Opening key files, with a passphrase from the environment or else from the terminal.

use anyhow::{Context, ensure};
use lattice_node::keyfile;
use lattice_protocol::Seed;
use serde::de::DeserializeOwned;
use std::{
    io::{IsTerminal, stdin},
    path::Path,
};

/// The secret in `path`: a `Seed` for producers, owners and the registrar.
pub fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    Ok(unlock(path)?.0)
}

/// The secret in `path`, and the passphrase if it needed one.
pub fn unlock<T: DeserializeOwned>(path: &Path) -> anyhow::Result<(T, Option<String>)> {
    let locked = match keyfile::read(path, None) {
        Err(locked @ keyfile::Error::Locked(_)) => locked,
        other => return Ok((other?, None)),
    };
    let passphrase = match keyfile::passphrase_from_environment()? {
        Some(passphrase) => passphrase,
        None if stdin().is_terminal() => ask(&format!("Passphrase for {}: ", path.display()))?,
        None => return Err(locked.into()),
    };
    Ok((keyfile::read(path, Some(&passphrase))?, Some(passphrase)))
}

/// As [`unlock`], for the seed in a plain key file or in a validator's.
pub fn unlock_seed(path: &Path) -> anyhow::Result<(Seed, Option<String>)> {
    unlock(path).map(|(secret, passphrase)| (keyfile::AnySeed::seed(secret), passphrase))
}

/// The passphrase for a new key file.
pub fn new_passphrase() -> anyhow::Result<String> {
    let passphrase = match keyfile::passphrase_from_environment()? {
        Some(passphrase) => passphrase,
        None => {
            let first = ask("New passphrase: ")?;
            ensure!(first == ask("Once more: ")?, "the two passphrases differ");
            first
        }
    };
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    Ok(passphrase)
}

fn ask(prompt: &str) -> anyhow::Result<String> {
    rpassword::prompt_password(prompt)
        .context("cannot ask for a passphrase; set LATTICE_PASSPHRASE or LATTICE_PASSPHRASE_FILE")
}
