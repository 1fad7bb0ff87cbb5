//! Who this validator is: its keys, and its place in the genesis.

use crate::{Config, keyfile};
use anyhow::{Context, ensure};
use lattice_protocol::{Roster, ValidatorIndex, ValidatorKeys};
use std::{fs, path::Path, sync::Arc};

/// Reads a `genesis.json`. See also [`lattice_protocol::Genesis::check_possession`].
pub fn read_genesis(path: &Path) -> anyhow::Result<Arc<Roster>> {
    let unusable = || format!("cannot use the genesis {}", path.display());
    Roster::from_json(&fs::read(path).with_context(unusable)?).with_context(unusable)
}

/// Keys that the genesis lists.
pub struct Identity {
    pub roster: Arc<Roster>,
    pub keys: ValidatorKeys,
    pub me: ValidatorIndex,
}

impl Identity {
    /// An encrypted key file is opened with the passphrase that the environment gives.
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let passphrase = keyfile::passphrase_from_environment()?;
        let keys = keyfile::read(&config.keys, passphrase.as_deref())?;
        Self::new(read_genesis(&config.genesis)?, keys)
    }

    pub fn new(roster: Arc<Roster>, keys: ValidatorKeys) -> anyhow::Result<Self> {
        let (identity, genesis) = (keys.seed.identity().public(), roster.hash());
        let advice = "check that `keys` and `genesis` belong to the same network";
        let me = roster.index_of(&identity);
        let me =
            me.with_context(|| format!("genesis {genesis} does not list {identity}; {advice}"))?;
        let listed = &roster.genesis().validators[usize::from(me)];
        ensure!(
            keys.beacon_key() == Some(listed.beacon),
            "the key file's beacon share is not the one in genesis {genesis}; {advice}"
        );
        Ok(Self { roster, keys, me })
    }
}
