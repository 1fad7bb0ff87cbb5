//! What the commands that talk to a network share.

use crate::output::Output;
use anyhow::Context;
use lattice_client::Client;
use lattice_protocol::{Genesis, GenesisError, ValidatorSet};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

const OUTAGE_PAUSE: Duration = Duration::from_secs(10);
pub const IF_MOVED: &str =
    "If all validators have moved, put one's new addresses in your genesis file";

#[derive(clap::Args)]
pub struct Network {
    /// The network's genesis file. Everything is verified against it
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// Print JSON, one value on each line
    #[arg(long)]
    json: bool,
}

impl Network {
    /// It may be of an earlier release, whose successor runs this one.
    pub fn validator_set(&self) -> anyhow::Result<Arc<ValidatorSet>> {
        checked(&self.genesis, Genesis::check_reachable)
    }

    /// For verifying proofs, which outlive the release that made them.
    pub fn of_any_release(&self) -> anyhow::Result<Arc<ValidatorSet>> {
        of_any_release(&self.genesis)
    }

    pub fn output(&self) -> Output {
        Output { json: self.json }
    }

    /// Runs `command` in the network's newest epoch, until it ends or that epoch closes.
    pub fn run(
        &self,
        command: impl AsyncFnOnce(&Client, Output) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_across(async |client, output| {
            tokio::select! {
                ended = command(client, output) => ended,
                _ = client.wait_successor() => anyhow::bail!(
                    "the validators have changed meanwhile; this may or may not have taken effect"
                ),
            }
        })
    }

    /// The same, for a command that follows a closing by itself.
    pub fn run_across(
        &self,
        command: impl AsyncFnOnce(&Client, Output) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_quietly(async |client, output| {
            telling_outages(client, command(client, output)).await
        })
    }

    /// The same, for a command that may outlive the epoch, and so tells of outages by itself.
    pub fn run_quietly(
        &self,
        command: impl AsyncFnOnce(&Client, Output) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let client = Client::new(self.validator_set()?);
        tokio::runtime::Runtime::new()?.block_on(async {
            let (given, client) = (client.validator_set().epoch(), client.newest().await);
            if client.validator_set().epoch() > given {
                eprintln!(
                    "the validators have changed; get their genesis with `lattice change status \
                     --save FILE`"
                );
            }
            let unusable = || format!("cannot use {}", self.genesis.display());
            client.validator_set().genesis().check_current().with_context(unusable)?;
            command(&client, self.output()).await
        })
    }
}

/// Runs `work` that waits through any outage, and says so for as long as one lasts.
pub async fn telling_outages<T>(client: &Client, work: impl Future<Output = T>) -> T {
    let telling = async {
        loop {
            tokio::time::sleep(OUTAGE_PAUSE).await;
            if let Err(error) = client.glance().await {
                eprintln!("still trying, but {error}. {IF_MOVED}");
            }
        }
    };
    tokio::select!(done = work => done, never = telling => never)
}

/// Reads the genesis of a network that this software can take part in.
pub fn validator_set(path: &Path) -> anyhow::Result<Arc<ValidatorSet>> {
    checked(path, Genesis::check_current)
}

fn checked(
    path: &Path,
    check: fn(&Genesis) -> Result<(), GenesisError>,
) -> anyhow::Result<Arc<ValidatorSet>> {
    let validator_set = of_any_release(path)?;
    check(validator_set.genesis()).with_context(|| format!("cannot use {}", path.display()))?;
    // A client would only fail each of its requests.
    drop(lattice_client::connections(&validator_set)?);
    Ok(validator_set)
}

/// Reads a genesis, and checks its proofs of possession.
pub fn of_any_release(path: &Path) -> anyhow::Result<Arc<ValidatorSet>> {
    let validator_set =
        ValidatorSet::from_json(read_text(path)?.as_bytes()).and_then(|validator_set| {
            validator_set.genesis().check_possession()?;
            Ok(validator_set)
        });
    validator_set.with_context(|| format!("cannot use {}", path.display()))
}

/// A file's bytes. `-` is standard input.
pub fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = match path.to_str() {
        Some("-") => std::io::Read::read_to_end(&mut std::io::stdin(), &mut bytes).map(|_| bytes),
        _ => std::fs::read(path),
    };
    read.with_context(|| format!("cannot read {}", path.display()))
}

/// A file's text. `-` is standard input.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    lattice_files::text(&read(path)?).with_context(|| format!("cannot read {}", path.display()))
}
