//! Who this validator is: its keys, and its place in the genesis.

use crate::{Config, keyfile};
use anyhow::{Context, ensure};
use lattice_protocol::{Genesis, GenesisError, ValidatorIndex, ValidatorKeys, ValidatorSet};
use std::{path::Path, sync::Arc};

/// Reads a `genesis.json` that this software can run. See also [`Genesis::check_possession`].
pub fn read_genesis(path: &Path) -> anyhow::Result<Arc<ValidatorSet>> {
    read_checked(path, Genesis::check_current)
}

/// The same for an epoch that is to hand its chains over. It may run on an earlier release.
pub fn read_predecessor(path: &Path) -> anyhow::Result<Arc<ValidatorSet>> {
    read_checked(path, Genesis::check_reachable)
}

fn read_checked(
    path: &Path,
    check: fn(&Genesis) -> Result<(), GenesisError>,
) -> anyhow::Result<Arc<ValidatorSet>> {
    let unusable = || format!("cannot use the genesis {}", path.display());
    let json = lattice_files::read_text(path).with_context(unusable)?;
    let validator_set = ValidatorSet::from_json(json.as_bytes()).with_context(unusable)?;
    check(validator_set.genesis()).with_context(unusable)?;
    Ok(validator_set)
}

/// Keys that the genesis lists.
pub struct Identity {
    pub validator_set: Arc<ValidatorSet>,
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

    pub fn new(validator_set: Arc<ValidatorSet>, keys: ValidatorKeys) -> anyhow::Result<Self> {
        let (identity, genesis) = (keys.seed.identity().public(), validator_set.hash());
        let advice = "check that `keys` and `genesis` belong to the same network";
        let me = validator_set.index_of(&identity);
        let me =
            me.with_context(|| format!("genesis {genesis} does not list {identity}; {advice}"))?;
        let listed = &validator_set.genesis().validators[usize::from(me)];
        ensure!(
            keys.beacon_key() == Some(listed.beacon),
            "the key file's beacon share is not the one in genesis {genesis}; {advice}"
        );
        Ok(Self { validator_set, keys, me })
    }
}
