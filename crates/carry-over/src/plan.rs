//! What the registrar chooses for the successor.

use anyhow::ensure;
use lattice_protocol::{
    ChainName, Genesis, MAX_BUNDLE_BYTES, Params, Reservation, USUAL_BUNDLE_BYTES,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How far above the old ports the proposed ones are.
const PORT_STEP: u16 = 100;

/// The contents of `plan.json`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub params: Params,
    /// In the genesis's order.
    pub validators: Vec<Place>,
    /// What chains reserve. One that is not listed gets what a new chain with its limits would.
    #[serde(default)]
    pub reservations: BTreeMap<ChainName, Reservation>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub address: String,
    pub api: String,
}

impl Plan {
    /// The old settings, on other ports. A URL without a port is a proxy's, and is left to be edited.
    pub fn proposed(old: &Genesis) -> Self {
        let moved = |old: &String| {
            let higher = old.rsplit_once(':').and_then(|(host, port)| {
                Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(PORT_STEP)?))
            });
            higher.unwrap_or(old.clone())
        };
        let places = old
            .validators
            .iter()
            .map(|it| Place { address: moved(&it.address), api: moved(&it.api) });
        let mut params = old.params.clone();
        // That was the most that the first release allowed. Only a grant raises a chain's own limit.
        if params.caps.bundle_bytes == USUAL_BUNDLE_BYTES {
            params.caps.bundle_bytes = MAX_BUNDLE_BYTES;
        }
        Self { params, validators: places.collect(), reservations: BTreeMap::new() }
    }

    pub fn check(&self, old: &Genesis) -> anyhow::Result<()> {
        let (listed, size) = (self.validators.len(), old.validators.len());
        ensure!(listed == size, "the plan has {listed} validators, and the network has {size}");
        self.params.check()?;
        // It also says for how long reads of old blocks are passed on.
        ensure!(
            self.params.retention_ms >= old.params.retention_ms,
            "the plan's retention_ms must not be below the old {}",
            old.params.retention_ms
        );
        let mut taken =
            BTreeSet::from_iter(old.validators.iter().flat_map(|it| [&it.address, &it.api]));
        for address in self.validators.iter().flat_map(|it| [&it.address, &it.api]) {
            ensure!(
                taken.insert(address),
                "the plan's address {address} is taken; the old validators keep running beside the new"
            );
        }
        Ok(())
    }
}
