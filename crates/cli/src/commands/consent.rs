//! `docs/operating.md` has the procedure.

use super::keygen::{host_and_port, url};
use crate::{network::Network, secrets};
use anyhow::ensure;
use lattice_protocol::{Location, SigningKey, ValidatorIndex};
use std::path::PathBuf;

/// As the registrar, agree to a validator's move to another host of a private network
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: Network,
    /// The validator's index
    index: ValidatorIndex,
    /// Where other validators will reach it. Check that this host is its operator's
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    validator: String,
    /// Where clients will reach its API. Check this host too
    #[arg(long, value_name = "URL", value_parser = url)]
    api: String,
    /// The registrar's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (key, validator_set) =
        (SigningKey::new(&secrets::read(&args.key)?), args.network.validator_set()?);
    ensure!(key.public() == validator_set.genesis().registrar, "that is not the registrar's key");
    ensure!(validator_set.member(args.index).is_some(), "there is no validator {}", args.index);
    let consent =
        Location::new(args.index, 1, args.validator, args.api).consent_by(&validator_set, &key);
    args.network.output().print(&serde_json::json!({"consent": consent}), consent)
}
