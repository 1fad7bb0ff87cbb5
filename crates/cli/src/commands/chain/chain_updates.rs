//! The chain updates that change the set of chains. Each waits until it has taken effect.

use super::{
    LimitArgs, Preview,
    allowance::ReservationArgs,
    carry::{carry_out, is_registered, upgrade},
    sending::Sending,
    show,
};
use crate::{network::Network, secrets};
use anyhow::{Context, bail, ensure};
use lattice_client::{Basis, Code};
use lattice_protocol::{
    Allowance, ChainName, ChainUpdate, Head, Limits, PART_BYTES, PublicKey, Registration,
    Reservation, SigningKey,
};
use std::path::PathBuf;

/// Register a chain on a running network
#[derive(clap::Args)]
pub struct Register {
    #[command(flatten)]
    network: Network,
    name: ChainName,
    /// A .wasm or .wat file
    rules: PathBuf,
    /// The registrar's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A public key that may sign its blocks. Give it once for each
    #[arg(long, value_name = "HEX", required = true)]
    producer: Vec<PublicKey>,
    /// The public key that may change its producers and rules [default: the first producer]
    #[arg(long, value_name = "HEX")]
    owner: Option<PublicKey>,
    /// The head that its first block starts from [default: zeros]
    #[arg(long, value_name = "HEX")]
    first_head: Option<Head>,
    /// The usual time between its blocks
    #[arg(long, value_name = "MS", default_value_t = 6000)]
    interval_ms: u32,
    /// Blocks that it may hand in at once after a pause
    #[arg(long, value_name = "N", default_value_t = 16)]
    burst: u32,
    /// Room for all its modules together [default: three times this one, and at least 256 KiB]
    #[arg(long, value_name = "BYTES")]
    module_quota: Option<u32>,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    reservation: ReservationArgs,
    /// Only ask whether it fits, and print the hash that its blocks would name
    #[arg(long)]
    dry_run: bool,
}

impl Register {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        self.network.run(async |client, output| {
            let params = client.validator_set().params();
            let rules = self.limits.rules(&self.rules, Limits::default().capped(params.caps))?;
            let (bytes, cap) = (rules.module.len(), params.module_bytes);
            let quota = self.module_quota.unwrap_or(rules.usual_quota());
            for (name, limit) in [("network's cap on a module", cap), ("module quota", quota)] {
                ensure!(
                    bytes <= limit as usize,
                    "the {name} is {limit}, and this would need {bytes}"
                );
            }
            let mut registration = Registration {
                name: self.name.clone(),
                owner: self.owner.unwrap_or(self.producer[0]),
                producers: self.producer,
                rules: rules.clone(),
                reservation: Reservation::usual(rules.limits),
                interval_ms: self.interval_ms,
                burst: self.burst,
                module_quota: quota,
                first_head: self.first_head.unwrap_or(Head::ZERO),
            };
            let (thresholds, asked) =
                (client.validator_set().thresholds(), registration.allowance());
            let reservation = lattice_relay::usual_reservation(thresholds, params.machines, asked);
            registration.reservation = self
                .reservation
                .changes()
                .applied_to(Allowance { reservation, ..asked })
                .reservation;
            if bytes > PART_BYTES {
                registration.rules.module.clear();
            }
            if self.dry_run {
                let terms = rules.terms(registration.reservation.cpu_ms);
                let order = ChainUpdate::RegisterUntil { registration, last_height: 0 };
                Sending::new(client, &key, &order).try_only(Basis::new(0)).await?;
                return Preview { dry_run: true }.announce(terms, output).map(drop);
            }
            let mut chain = match client.by_rulings().certain_chain(&self.name).await {
                // An earlier run was cut short during the upload.
                Ok(chain) if bytes > PART_BYTES && is_registered(&registration, &chain) => chain,
                Ok(_) => bail!("a chain named {} is registered already", self.name),
                Err(error) if error.code() == Some(Code::UnknownChain) => {
                    // It is given its last height when it is sent.
                    let order = ChainUpdate::RegisterUntil { registration, last_height: 0 };
                    carry_out(client, &key, order, 0).await?
                }
                Err(error) => return Err(error.into()),
            };
            if bytes > PART_BYTES {
                chain = upgrade(client, &key, chain, (rules, Default::default()), Some(1))
                    .await
                    .context("the chain is registered, and its module was to follow")?;
            }
            show(&chain, output)
        })
    }
}

/// Replace a chain's producers
#[derive(clap::Args)]
pub struct Producers {
    #[command(flatten)]
    network: Network,
    name: ChainName,
    /// The public keys that may sign its blocks from now on
    #[arg(value_name = "HEX", required = true)]
    producers: Vec<PublicKey>,
    /// The owner's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

impl Producers {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        self.network.run(async |client, output| {
            let now = client.by_rulings().certain_chain(&self.name).await?;
            let sequence = now.sequence;
            let chain_update =
                ChainUpdate::SetProducers { chain: self.name, sequence, producers: self.producers };
            show(&carry_out(client, &key, chain_update, now.chain_updates()).await?, output)
        })
    }
}

/// Give a chain new rules
#[derive(clap::Args)]
pub struct Upgrade {
    #[command(flatten)]
    network: Network,
    name: ChainName,
    /// A .wasm or .wat file
    rules: PathBuf,
    /// The owner's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The first block under the new rules. Queued blocks from there on are dropped. Only this shuts the
    /// old module out [default: the producer chooses when to switch. Queued blocks keep their rules]
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(1..))]
    from: Option<u64>,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    preview: Preview,
}

impl Upgrade {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        self.network.run(async |client, output| {
            let now = client.by_rulings().certain_chain(&self.name).await?;
            // The last rules have the newest limits, which may not have started yet.
            let usual = now.rules_at(u64::MAX).limits.capped(now.allowance.limits);
            let rules = self.limits.rules(&self.rules, usual)?;
            if !self.preview.announce(rules.terms(now.allowance.reservation.cpu_ms), output)? {
                return Ok(());
            }
            let new = (rules, self.limits.changes());
            show(&upgrade(client, &key, now, new, self.from).await?, output)
        })
    }
}
