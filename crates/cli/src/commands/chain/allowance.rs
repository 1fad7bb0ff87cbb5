//! The registrar's hold on a running chain.

use super::{LimitArgs, Preview, carry::carry_out, show};
use crate::{network::Network, secrets};
use anyhow::ensure;
use lattice_protocol::{AllowanceChanges, ChainName, ChainUpdate, Mean, SigningKey};
use std::{num::ParseIntError, path::PathBuf};

/// What a chain reserves of the validators: one mean block in each interval.
#[derive(clap::Args)]
pub struct ReservationArgs {
    /// The most time that one block may take, up to 4000 [default: as it is now. For a new chain it follows the fuel, from 800 at the default, and is less if the chain is fast]
    #[arg(long, value_name = "MS")]
    cpu_ms: Option<u32>,
    /// The time that its mean block declares, or `most` [default: as it is now, or the most]
    #[arg(long, value_name = "MS", value_parser = mean)]
    mean_cpu_ms: Option<Mean>,
    /// The bundle of its mean block, or `most` [default: as it is now. For a new chain it is the most, unless the chain is fast]
    #[arg(long, value_name = "BYTES", value_parser = mean)]
    mean_bundle_bytes: Option<Mean>,
}

fn mean(text: &str) -> Result<Mean, ParseIntError> {
    if text == "most" { Ok(Mean::Most) } else { text.parse().map(Mean::Stated) }
}

impl ReservationArgs {
    pub fn changes(&self) -> AllowanceChanges {
        let Self { cpu_ms, mean_cpu_ms, mean_bundle_bytes } = *self;
        AllowanceChanges { cpu_ms, mean_cpu_ms, mean_bundle_bytes, ..Default::default() }
    }
}

/// Change what a chain may use, and nothing that is not named. The registrar can raise or lower it, and the owner only lower it
#[derive(clap::Args)]
pub struct SetLimits {
    #[command(flatten)]
    network: Network,
    name: ChainName,
    /// The registrar's key file, or the owner's
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    reservation: ReservationArgs,
    /// The usual time between its blocks
    #[arg(long, value_name = "MS")]
    interval_ms: Option<u32>,
    /// Blocks that it may hand in at once after a pause
    #[arg(long, value_name = "N")]
    burst: Option<u32>,
    /// Room for all its modules together
    #[arg(long, value_name = "BYTES")]
    module_quota: Option<u32>,
    /// The first block under new limits on fuel, memory, bundles or time. Queued blocks from there on
    /// are dropped [default: the next that the producer signs. Queued blocks keep their limits]
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(1..))]
    from: Option<u64>,
    #[command(flatten)]
    preview: Preview,
}

impl SetLimits {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        let Self { name: chain, interval_ms, burst, module_quota, from: from_number, .. } = self;
        let limits = self.limits.changes();
        let changes = AllowanceChanges {
            limits,
            interval_ms,
            burst,
            module_quota,
            ..self.reservation.changes()
        };
        ensure!(
            changes.names_terms() || from_number.is_none(),
            "--from needs --fuel, --memory, --bundle-bytes or --cpu-ms; all else changes at once"
        );
        self.network.run(async |client, output| {
            let now = client.by_rulings().certain_chain(&chain).await?;
            let first = now.rules_at(from_number.unwrap_or(now.included.number + 1)).terms();
            if (changes.names_terms() || self.preview.dry_run)
                && !self.preview.announce(changes.applied_to_terms(first), output)?
            {
                return Ok(());
            }
            let chain_update = if key.public() == client.validator_set().genesis().registrar {
                let sequence = now.registrar_sequence;
                ChainUpdate::SetAllowance { chain, sequence, changes, from_number }
            } else {
                ChainUpdate::LowerAllowance { chain, sequence: now.sequence, changes, from_number }
            };
            show(&carry_out(client, &key, chain_update, now.chain_updates()).await?, output)
        })
    }
}

#[derive(clap::Args)]
pub struct Suspension {
    #[command(flatten)]
    network: Network,
    name: ChainName,
    /// The registrar's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

impl Suspension {
    pub fn run(self, suspended: bool) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        self.network.run(async |client, output| {
            let now = client.by_rulings().certain_chain(&self.name).await?;
            let sequence = now.registrar_sequence;
            let chain_update = ChainUpdate::SetSuspended { chain: self.name, sequence, suspended };
            show(&carry_out(client, &key, chain_update, now.chain_updates()).await?, output)
        })
    }
}
