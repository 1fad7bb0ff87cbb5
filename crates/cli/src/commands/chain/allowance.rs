//! The registrar's hold on a running chain.

use super::{LimitArgs, carry::carry_out, reservation::ReservationArgs, show};
use crate::{network::Network, secrets};
use anyhow::ensure;
use lattice_protocol::{Allowance, ChainInfo, ChainName, ChainUpdate, Limits, SigningKey, window};
use std::path::PathBuf;

/// Change what a chain may use. The registrar can raise or lower it, and the owner only lower it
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
    /// The first block under new limits on fuel, memory or bundles. Blocks from there on that are
    /// made already must be made again [default: the first that cannot be saved yet. Queued
    /// blocks keep their limits]
    #[arg(long, value_name = "NUMBER")]
    from: Option<u64>,
}

impl SetLimits {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        self.network.run(async |client, output| {
            let now = client.certain_chain(&self.name).await?;
            let mut allowance = Allowance {
                reservation: self.reservation.or(now.allowance.reservation),
                limits: self.limits.or(now.allowance.limits),
                interval_ms: self.interval_ms.unwrap_or(now.interval_ms),
                burst: self.burst.unwrap_or(now.burst),
                module_quota: self.module_quota.unwrap_or(now.allowance.module_quota),
            };
            let (chain, from_number) = (self.name, self.from);
            let is_registrar = key.public() == client.validator_set().genesis().registrar;
            if is_registrar {
                allowance.reservation = self.reservation.granted(
                    client.validator_set(),
                    Some(now.allowance),
                    allowance,
                );
            }
            if from_number > Some(now.finalized.number + window(now.interval_ms) + 1) {
                self.reservation.keep_mean_bundle(now.allowance, &mut allowance);
            }
            let chain_update = if is_registrar {
                let sequence = now.registrar_sequence;
                ChainUpdate::SetAllowance { chain, sequence, allowance, from_number }
            } else {
                ChainUpdate::LowerAllowance {
                    chain,
                    sequence: now.sequence,
                    allowance,
                    from_number,
                }
            };
            let chain = carry_out(client, &key, chain_update, now.chain_updates()).await?;
            let starts = chain.schedule.iter().map(|rules| rules.from_number);
            let first = from_number.unwrap_or_else(|| usual_start(&now, &chain));
            // The relay chain raises only a limit that was at the old allowance. It also leaves alone
            // a waiting cut to the same limit, unless the order names a block.
            for number in [first].into_iter().chain(starts.filter(|&start| start > first)) {
                let limits = chain.rules_at(number).limits;
                let asked = self.limits.or(limits);
                ensure!(
                    limits.fuel <= asked.fuel
                        && limits.memory_bytes <= asked.memory_bytes
                        && limits.bundle_bytes <= asked.bundle_bytes,
                    "the allowance is in force, but an earlier order lets block {number} keep a \
                     higher limit. To cut it there too, repeat this with --from {number}, which \
                     drops the queued blocks from there on"
                );
                ensure!(
                    asked == limits,
                    "the allowance is in force, but block {number} keeps a lower limit. Its \
                     owner may have chosen that, and then nothing need be done. Or it is left \
                     from an earlier allowance. To lift it, the registrar sets the allowance \
                     to that limit and raises it again, both with --from {number}"
                );
            }
            show(&chain, output)
        })
    }
}

/// The first block that an order without `--from` has reached, at least. A chain that was once faster
/// keeps its longer window, which the terms show only by where rules start.
fn usual_start(before: &ChainInfo, after: &ChainInfo) -> u64 {
    let least = after.finalized.number + window(before.interval_ms.min(after.interval_ms)) + 1;
    let starts = after.schedule.iter().map(|rules| rules.from_number);
    let is_new = |start: &u64| before.schedule.iter().all(|old| old.from_number != *start);
    // If an earlier order has made that start, the queue is spared from there on.
    let spares = |start: &u64| after.outgoing.iter().any(|it| it.rules.from_number == *start);
    let earlier = starts.clone().filter(|start| *start >= least).find(spares);
    // Version 2 spares nothing from a cut. But no block that a cut reaches keeps more.
    let each = |it: Limits| [it.fuel, it.memory_bytes, it.bundle_bytes.into()];
    let (old, new) = (each(before.allowance.limits), each(after.allowance.limits));
    let is_cut = |start: &u64| {
        let kept = each(after.rules_at(*start).limits);
        (0..kept.len()).all(|at| new[at] == old[at] || kept[at] <= new[at])
    };
    let shown = starts.clone().filter(is_new).max().or(earlier);
    shown.max(starts.clone().find(is_cut)).unwrap_or(0).max(least)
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
            let now = client.certain_chain(&self.name).await?;
            let sequence = now.registrar_sequence;
            let chain_update = ChainUpdate::SetSuspended { chain: self.name, sequence, suspended };
            show(&carry_out(client, &key, chain_update, now.chain_updates()).await?, output)
        })
    }
}
