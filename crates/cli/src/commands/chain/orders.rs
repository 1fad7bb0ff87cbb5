//! The orders that change the set of chains. Each waits until it has taken effect.

use super::{LimitArgs, show};
use crate::{network::Network, output::waiting, secrets};
use anyhow::{Context, bail, ensure};
use lattice_client::{Client, Code, wire::ChainInfo};
use lattice_protocol::{
    ChainName, Head, Limits, Order, PublicKey, Registration, SignedOrder, SigningKey,
};
use std::{path::PathBuf, time::Duration};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Looks between two sendings of the order.
const LOOKS: usize = 15;
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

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
    #[command(flatten)]
    limits: LimitArgs,
}

impl Register {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        let order = Order::Register(Registration {
            name: self.name.clone(),
            owner: self.owner.unwrap_or(self.producer[0]),
            producers: self.producer,
            rules: self.limits.rules(&self.rules, Limits::default())?,
            interval_ms: self.interval_ms,
            burst: self.burst,
            first_head: self.first_head.unwrap_or(Head::ZERO),
        });
        self.network.run(async |client, output| {
            match client.certain_chain(&self.name).await {
                Ok(_) => bail!("a chain named {} is registered already", self.name),
                Err(error) if error.code() == Some(Code::UnknownChain) => {}
                Err(error) => return Err(error.into()),
            }
            show(&carry_out(client, &key, order).await?, output)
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
            let sequence = client.certain_chain(&self.name).await?.sequence;
            let order =
                Order::SetProducers { chain: self.name, sequence, producers: self.producers };
            show(&carry_out(client, &key, order).await?, output)
        })
    }
}

/// Give a chain new rules, from a definite block on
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
    /// The first block under the new rules [default: the next]. On a busy chain, leave some room
    #[arg(long, value_name = "NUMBER")]
    from: Option<u64>,
    #[command(flatten)]
    limits: LimitArgs,
}

impl Upgrade {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        self.network.run(async |client, output| {
            let now = client.certain_chain(&self.name).await?;
            let order = Order::Upgrade {
                chain: self.name,
                sequence: now.sequence,
                rules: self.limits.rules(&self.rules, now.limits)?,
                from_number: self.from.unwrap_or(now.included.number + 1),
            };
            show(&carry_out(client, &key, order).await?, output)
        })
    }
}

async fn carry_out(client: &Client, key: &SigningKey, order: Order) -> anyhow::Result<ChainInfo> {
    let signed = SignedOrder::new(client.roster(), key, order);
    let effort = async {
        loop {
            // An order that has just taken effect is rejected too, so look before believing that.
            let rejected = client.order(&signed).await.err();
            let rejected = rejected.filter(|error| error.code().is_some_and(|c| !c.is_passing()));
            for _ in 0..if rejected.is_some() { 1 } else { LOOKS } {
                tokio::time::sleep(LOOK_EVERY).await;
                if let Ok(chain) = client.certain_chain(signed.body.chain()).await
                    && let Some(obeyed) = effect(&signed.body, &chain)
                {
                    ensure!(obeyed, "another order for this chain reached the log first");
                    return Ok(chain);
                }
            }
            if let Some(error) = rejected {
                return Err(error).context("the order is rejected");
            }
        }
    };
    let effort = tokio::time::timeout(GIVE_UP_AFTER, effort);
    let ended = waiting(|| "waiting for the log to take the order".into(), effort).await;
    ended.context("the log has not taken the order yet; `lattice chain show` tells if it does")?
}

/// Whether the chain is as ordered, once the order's place on the log is taken.
fn effect(order: &Order, chain: &ChainInfo) -> Option<bool> {
    match order {
        Order::Register(new) => Some(chain.owner == new.owner && chain.rules == new.rules.hash()),
        Order::SetProducers { sequence, producers, .. } => {
            (chain.sequence > *sequence).then(|| chain.producers == *producers)
        }
        Order::Upgrade { sequence, rules, from_number, .. } => {
            (chain.sequence > *sequence).then(|| chain.rules_at(*from_number).hash == rules.hash())
        }
    }
}
