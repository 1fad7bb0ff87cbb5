//! A validator's own settings: a TOML file, overridden by `LATTICE_*` environment variables.

use crate::tape::Tape;
use lattice_files as files;
use lattice_http::server::{Tls, TlsError, TlsFiles};
use lattice_protocol::ValidatorIndex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot use the configuration file {0}")]
    File(PathBuf, #[source] io::Error),
    #[error("the configuration file {0} is malformed")]
    Malformed(PathBuf, #[source] Box<toml::de::Error>),
    #[error("a setting in {0} or in a LATTICE_* variable is wrong")]
    Setting(PathBuf, #[source] Box<toml::de::Error>),
    #[error("`{0}` must be between 1 and {MAX_THREADS}")]
    Threads(&'static str),
    #[error("`untaken_mib` must be at most {MOST_UNTAKEN_MIB}")]
    Untaken,
}

/// For each address, unless the configuration says otherwise. Many gateways may share one.
const READS_PER_SECOND: u32 = 1000;
const MAX_THREADS: usize = 1024;
const UNTAKEN_MIB: usize = lattice_mail::ROOM_BYTES >> 20;
/// Other validators must be able to copy it.
pub(crate) const MOST_UNTAKEN_MIB: usize = 64;

/// The settings that the environment may override: `data` by `LATTICE_DATA`, and so on.
/// `LATTICE_GENESIS` is also exported for clients, so it counts only if the file names no genesis.
const TEXTS: [&str; 6] = ["genesis", "keys", "data", "compiled", "listen", "api"];
const NUMBERS: [&str; 4] = ["checkers", "reads_per_second", "threads", "untaken_mib"];

/// Nothing here has to match another validator's: what must is in the genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's `genesis.json`.
    pub genesis: PathBuf,
    /// This validator's key file.
    pub keys: PathBuf,
    /// Everything that the validator writes, and none of its keys or settings.
    pub data: PathBuf,
    /// Where compiled rules are kept, in place of `compiled` in `data`. Validators that share it
    /// compile each module once. Whoever can write there decides their verdicts.
    pub compiled: Option<PathBuf>,
    /// Where other validators connect.
    pub listen: SocketAddr,
    /// Where the HTTP API and the explorer are served.
    #[serde(default = "Config::default_api")]
    pub api: SocketAddr,
    /// With these, the API speaks HTTPS and nothing else.
    pub tls: Option<TlsFiles>,
    /// How often one address may read from the API.
    pub reads_per_second: Option<NonZeroU32>,
    /// Threads that check blocks. The default follows the number of cores.
    pub checkers: Option<usize>,
    /// Threads for the network, the relay chain and the API. The default follows the number of
    /// cores.
    pub threads: Option<usize>,
    /// Room for each chain's untaken messages whose bundles expire. Senders count on the default of 32.
    pub untaken_mib: Option<usize>,
    /// `host:port` by validator index, for peers that are reached by another route than the genesis
    /// gives. They go before the addresses of `lattice move`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<ValidatorIndex, String>,
    /// Where to keep the votes and entries that other validators send, for an audit.
    // A tape shows contradicting votes, which certificates hide. It is off because only a drill's
    // audit reads it, and it takes up to 64 MiB. Its cost in time was not measured. Turn it on to
    // examine a suspect; drills with faults do so by themselves. See `journal/decisions/testing/audit.md`.
    pub tape: Option<Tape>,
}

impl Config {
    /// Loopback: the API faces the world only when told to.
    pub fn default_api() -> SocketAddr {
        ([127, 0, 0, 1], 7480).into()
    }

    /// The API's URL for a caller that reaches it at `address`.
    pub fn url(&self, address: SocketAddr) -> String {
        format!("{}://{address}", if self.tls.is_some() { "https" } else { "http" })
    }

    /// The variables that override files and addresses, which are one validator's own.
    pub fn own_variables() -> impl Iterator<Item = String> {
        TEXTS.into_iter().map(variable_of)
    }

    /// Reads `path`, then the environment. Paths in the file are relative to its folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::load_with(path, |name| std::env::var(name).ok())
    }

    /// For writing it again in the same folder.
    pub fn as_spelled(path: &Path) -> anyhow::Result<Self> {
        Ok(toml::from_str(&files::read_text(path)?)?)
    }

    /// [`Self::load`], with `variable` as the environment.
    pub fn load_with(
        path: &Path,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Self, ConfigError> {
        let text = files::read_text(path).map_err(|e| ConfigError::File(path.into(), e))?;
        let mut table: toml::Table =
            text.parse().map_err(|e| ConfigError::Malformed(path.into(), Box::new(e)))?;
        for name in ["genesis", "keys", "data", "compiled"] {
            if let Some(toml::Value::String(relative)) = table.get_mut(name) {
                *relative = files::folder_of(path).join(&*relative).display().to_string();
            }
        }
        for name in TEXTS.into_iter().chain(NUMBERS) {
            let shown = variable_of(name);
            let Some(text) = variable(&shown) else { continue };
            let number = text.parse().ok().filter(|_| NUMBERS.contains(&name));
            let value = number.map_or(text.into(), toml::Value::Integer);
            match table.get(name).filter(|own| **own != value) {
                Some(own) if name == "genesis" => {
                    tracing::info!("{shown} is not used, since the configuration names {own}");
                    continue;
                }
                Some(own) => tracing::warn!("{shown}={value} overrides `{name} = {own}`"),
                None => {}
            }
            table.insert(name.into(), value);
        }
        let mut config: Self = toml::from_str(&table.to_string()).map_err(|mut e| {
            // Its line numbers would be those of the merged text.
            e.set_input(None);
            ConfigError::Setting(path.into(), Box::new(e))
        })?;
        for file in config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]) {
            *file = files::folder_of(path).join(&*file);
        }
        for (name, count) in [("checkers", config.checkers), ("threads", config.threads)] {
            if count.is_some_and(|count| !(1..=MAX_THREADS).contains(&count)) {
                return Err(ConfigError::Threads(name));
            }
        }
        if config.untaken_mib > Some(MOST_UNTAKEN_MIB) {
            return Err(ConfigError::Untaken);
        }
        Ok(config)
    }

    /// The terms on which the API is served.
    pub fn api_terms(&self) -> Result<(Option<Tls>, Option<NonZeroU32>), TlsError> {
        let tls = self.tls.clone().map(TlsFiles::watch).transpose()?;
        Ok((tls, self.reads_per_second.or(NonZeroU32::new(READS_PER_SECOND))))
    }

    pub fn untaken_bytes(&self) -> usize {
        self.untaken_mib.unwrap_or(UNTAKEN_MIB) << 20
    }

    /// `checkers`, or all cores but one.
    pub fn checker_count(&self) -> usize {
        self.checkers.unwrap_or_else(|| lattice_policy::default_checkers(cores()))
    }

    /// The checkers that can work at once. More threads than cores check no faster.
    pub fn checkers_with_a_core(&self) -> usize {
        self.checker_count().min(cores())
    }

    /// `threads`, or a quarter of the cores.
    pub fn thread_count(&self) -> usize {
        self.threads.unwrap_or_else(|| (cores() / 4).clamp(2, 4))
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let text = toml::to_string(self).map_err(io::Error::other);
        text.and_then(|text| files::replace(path, text.as_bytes(), files::PUBLIC))
            .map_err(|e| ConfigError::File(path.into(), e))
    }
}

fn variable_of(setting: &str) -> String {
    format!("LATTICE_{}", setting.to_uppercase())
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
