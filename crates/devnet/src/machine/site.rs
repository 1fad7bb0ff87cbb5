//! A network's files on this machine: the genesis, and a folder for each validator.

use super::{Launch, cores};
use anyhow::{Context, Result};
use lattice_files as files;
use lattice_node::{Config, keyfile};
use lattice_protocol::{Genesis, Params, ValidatorIndex, ValidatorKeys};
use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    thread,
};

/// Founding mostly waits for the disk.
const FOUNDING_THREADS: usize = 16;

/// What to use in place of the values that fit the machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tuning {
    pub block_time_ms: Option<u32>,
    pub leader_timeout_ms: Option<u32>,
    pub retention_ms: Option<u64>,
    pub checkers: Option<usize>,
    pub threads: Option<usize>,
    /// Whether validators log every step of every block. On many hosts they always do.
    pub logs_steps: bool,
}

impl Tuning {
    /// Settings for a machine that runs `local` validators.
    pub fn fit(&self, local: usize, hosts: usize) -> Fitted {
        let (cores, local) = (cores(), local.max(1));
        // The block time is in the genesis, so hosts that may differ cannot each fit it to
        // themselves.
        let fitting = match hosts {
            // With less, such a machine has no time to make a beacon between two relay blocks.
            1 if local > 16 * cores => 1400,
            1 => (local * 40 / cores).clamp(150, 1000) as u32,
            _ => Params::default().block_time_ms,
        };
        let block_time_ms = self.block_time_ms.unwrap_or(fitting);
        Fitted {
            cores,
            block_time_ms,
            leader_timeout_ms: self
                .leader_timeout_ms
                .unwrap_or(Params::with_block_time(block_time_ms).leader_timeout_ms),
            retention_ms: self.retention_ms.unwrap_or(Params::default().retention_ms),
            checkers: self.checkers.unwrap_or((cores / local).clamp(2, 8)),
            threads: self.threads.unwrap_or((cores / local).clamp(1, 2)),
            logs_steps: self.logs_steps || hosts > 1,
        }
    }
}

/// The values that a network on this machine runs with.
#[derive(Clone, Copy, Debug)]
pub struct Fitted {
    pub cores: usize,
    pub block_time_ms: u32,
    pub leader_timeout_ms: u32,
    pub retention_ms: u64,
    /// Threads of each validator for checks, and for its event loop.
    pub checkers: usize,
    pub threads: usize,
    pub logs_steps: bool,
}

impl Fitted {
    pub fn params(&self) -> Params {
        let Self { block_time_ms, leader_timeout_ms, retention_ms, .. } = *self;
        let machines = lattice_protocol::Machines::AMPLE;
        Params {
            leader_timeout_ms,
            retention_ms,
            machines,
            ..Params::with_block_time(block_time_ms)
        }
    }
}

#[derive(Clone)]
pub struct Site {
    /// Absolute, so that a validator's command works from anywhere.
    pub root: PathBuf,
}

impl Site {
    pub fn new(root: &Path) -> Result<Self> {
        let root = fs::create_dir_all(root).and_then(|()| root.canonicalize());
        Ok(Self { root: root.context("cannot make the network's folder")? })
    }

    pub fn genesis(&self) -> PathBuf {
        self.root.join("genesis.json")
    }

    /// All its validators share their compiled rules.
    fn compiled(&self) -> Option<PathBuf> {
        Some(self.root.join("compiled"))
    }

    pub fn file(&self, validator: ValidatorIndex, name: &str) -> PathBuf {
        self.root.join(format!("validators/{validator}/{name}"))
    }

    pub fn config_file(&self, validator: ValidatorIndex) -> PathBuf {
        self.file(validator, "config.toml")
    }

    pub fn write_genesis(&self, genesis: &Genesis) -> Result<()> {
        let written = files::replace(&self.genesis(), genesis.to_json().as_bytes(), files::PUBLIC);
        written.context("cannot write the genesis")
    }

    pub fn config(
        &self,
        validator: ValidatorIndex,
        [listen, api]: [SocketAddr; 2],
        settings: &Fitted,
    ) -> Config {
        Config {
            genesis: self.genesis(),
            keys: self.file(validator, "keys.json"),
            data: self.file(validator, "data"),
            compiled: self.compiled(),
            listen,
            api,
            checkers: Some(settings.checkers),
            threads: Some(settings.threads),
            peers: Default::default(),
            tls: None,
            reads_per_second: None,
            untaken_mib: None,
            tape: None,
        }
    }

    /// The same settings, with the files of this site.
    pub fn rehome(&self, validator: ValidatorIndex, config: Config) -> Config {
        let (keys, data) = (self.file(validator, "keys.json"), self.file(validator, "data"));
        Config { genesis: self.genesis(), keys, data, compiled: self.compiled(), ..config }
    }

    /// Writes each validator's configuration, keys and first record.
    pub fn found(&self, validators: &[(ValidatorIndex, Config, &ValidatorKeys)]) -> Result<()> {
        let found = |(validator, config, keys): &(_, Config, &ValidatorKeys)| {
            config.save(&self.config_file(*validator))?;
            keyfile::write(&config.keys, keys, None)?;
            lattice_node::found(&config.data)
        };
        thread::scope(|scope| {
            let shares = validators.chunks(validators.len().div_ceil(FOUNDING_THREADS).max(1));
            let threads: Vec<_> =
                shares.map(|share| scope.spawn(move || share.iter().try_for_each(found))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("founding panicked"))
        })
    }

    /// `program` is the start of the command line, up to `--config`.
    pub fn launch(&self, validator: ValidatorIndex, program: &[String]) -> Launch {
        let config = ["--config".into(), self.config_file(validator).display().to_string()];
        Launch {
            command: [program, &config].concat(),
            data: self.file(validator, "data"),
            log: self.file(validator, "log"),
            log_filter: None,
        }
    }
}
