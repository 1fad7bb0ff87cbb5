//! Whom a chain listens to.

use lattice_protocol::{BadChainName, ChainName};
use std::{collections::BTreeSet, str::FromStr};

/// The chains whose messages a gateway puts into blocks, which strangers must not fill.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Senders {
    All,
    Only(BTreeSet<ChainName>),
}

impl Default for Senders {
    fn default() -> Self {
        Self::Only(BTreeSet::new())
    }
}

impl FromStr for Senders {
    type Err = BadChainName;

    fn from_str(names: &str) -> Result<Self, BadChainName> {
        match names {
            "all" => Ok(Self::All),
            _ => names
                .split_terminator(',')
                .map(str::parse)
                .collect::<Result<_, _>>()
                .map(Self::Only),
        }
    }
}

impl Senders {
    pub fn has(&self, name: &ChainName) -> bool {
        !matches!(self, Self::Only(names) if !names.contains(name))
    }
}
