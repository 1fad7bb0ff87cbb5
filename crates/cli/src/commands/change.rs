//! `docs/changing-validators.md` and `docs/carry-over.md` have the procedures.

mod endorse;
mod fit;
mod home;
mod join;
mod request;
mod status;

use crate::{
    network::{self, Network},
    output::waiting,
    secrets,
};
use anyhow::{Context, ensure};
use lattice_carry_over::{
    Package, Registrar, read_json,
    release_1::{self, GatewayDirectory, Snapshot},
    signed_again,
};
use lattice_node::{Config, Identity};
use lattice_protocol::{ChainName, SigningKey};
use serde_json::json;
use std::path::PathBuf;
use tokio::runtime::Runtime;

const STAYS_SUSPENDED: &str = "stays suspended until you resume it";

/// Change the validators, or carry a network of the first release over to this one
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Each operator: attend the ceremony of `lattice ceremony plan --follows`, endorse its result,
    /// and run your validator of the next epoch. It can be stopped and run again at any time
    Join(join::Join),
    /// Take your validator's endorsement back
    Withdraw(endorse::Withdraw),
    /// Show what is proposed, who is missing, and when the old validators may switch off
    Status(status::Status),
    /// Carry-over 1. The registrar: stop every chain of the old network at its tip. Stop the gateways first
    Seal(AsRegistrar),
    /// The registrar: call a carry-over off, and let the old network's chains go on
    Unseal(AsRegistrar),
    /// Carry-over 2. The registrar: sign the sealed state and the plan. This cannot be undone
    Sign {
        #[command(flatten)]
        registrar: AsRegistrar,
        /// An old validator's data directory, or a copy of it. Only its `log-snapshots` is read
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// Carry-over 3. Each operator: check the signed file, and found the new validator beside the old one
    Accept(Accept),
    /// Carry-over 4. Each team: copy a gateway's directory for the new network, with its queued blocks
    Gateway(Gateway),
}

#[derive(clap::Args)]
struct AsRegistrar {
    #[command(flatten)]
    network: Network,
    /// The registrar's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Where the registrar's steps keep their files. Give the same to each
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
}

#[derive(clap::Args)]
struct Accept {
    /// The registrar's carry-over.json
    file: PathBuf,
    /// A new folder for the new validator's genesis and configuration
    home: PathBuf,
    /// The old validator's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The new data directory [default: HOME/data]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    #[command(flatten)]
    sockets: super::init::Sockets,
}

#[derive(clap::Args)]
struct Gateway {
    /// The new network's genesis file
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// The key file that the gateway signs with
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The old gateway's data directory. It is only read
    old: PathBuf,
    /// The new gateway's, which must not exist yet
    new: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.step {
        Step::Join(args) => args.run(),
        Step::Withdraw(args) => args.run(),
        Step::Status(args) => status::run(&args),
        Step::Seal(args) => {
            let (chains, suspended) =
                args.run(async |it| Ok((it.seal().await?, it.suspended()?)))?;
            let (folder, notes) = (args.folder.display(), each(&suspended, STAYS_SUSPENDED));
            let text = format!(
                "{chains} chains are sealed; check {folder}/plan.json, and then sign{notes}"
            );
            args.network.output().print(&json!({"sealed": chains, "suspended": suspended}), text)
        }
        Step::Unseal(args) => {
            let (changed, suspended) =
                args.run(async |it| Ok((it.unseal().await?, it.suspended()?)))?;
            let notes = each(&changed, "has other rules than before; tell its owner")
                + &each(&suspended, STAYS_SUSPENDED);
            let text = format!("every chain has its fuel again{notes}");
            args.network.output().print(&json!({"changed": changed, "suspended": suspended}), text)
        }
        Step::Sign { registrar: args, data } => {
            let (hash, suspended, overtaken) = args.run(async |it| {
                Ok((it.sign(&data).await?.hash(), it.suspended()?, it.overtaken().await))
            })?;
            // It is signed whether or not the old network still answers, and `accept` asks again.
            let note = overtaken
                .ok()
                .flatten()
                .map_or(String::new(), |names| format!("\n{}", give_again(&names)))
                + &each(&suspended, STAYS_SUSPENDED);
            let folder = args.folder.display();
            let text = format!(
                "the new genesis is {hash}; give {folder}/carry-over.json to the operators, and \
                 {folder}/genesis.json to the teams{note}"
            );
            args.network.output().print(&json!({"genesis": hash, "suspended": suspended}), text)
        }
        Step::Accept(args) => args.run(),
        Step::Gateway(args) => args.run(),
    }
}

fn give_again(names: &str) -> String {
    format!(
        "the owners of {names} gave the old network orders after the signed state, and must give \
         them to the new one again"
    )
}

fn each(chains: &[ChainName], words: &str) -> String {
    chains.iter().map(|name| format!("\n{name} {words}")).collect()
}

impl AsRegistrar {
    fn run<T>(&self, step: impl AsyncFnOnce(&Registrar) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let key = SigningKey::new(&secrets::read(&self.key)?);
        let registrar = Registrar::new(self.network.of_any_release()?, key, &self.folder)?;
        Runtime::new()?.block_on(waiting(|| registrar.delay(), step(&registrar)))
    }
}

impl Accept {
    fn run(self) -> anyhow::Result<()> {
        let old_config = Config::load(&self.config)?;
        let old = release_1::Network::new(network::of_any_release(&old_config.genesis)?)?;
        let package: Package = read_json(&self.file)?;
        let refused = || format!("{} is refused", self.file.display());
        let new = package.successor(old.validator_set()).with_context(refused)?;
        let snapshot = Snapshot::read(old.validator_set(), &package.contents.snapshot)?;
        let runtime = Runtime::new()?;
        let stands = runtime.block_on(old.stands_at(&snapshot)).context(
            "the old network does not confirm its tips; if it has been switched off, join the new \
             one with `lattice init --rejoin`",
        )?;
        ensure!(stands, "{}: the old network's chains have changed since its snapshot", refused());
        // The signing cannot be undone, so a refusal would let one owner stop all chains for good.
        if let Some(names) = runtime.block_on(old.ordered_since(&snapshot))? {
            println!("{}", give_again(&names));
        }

        let identity = Identity::new(new, secrets::read(&old_config.keys)?)?;
        let path = self.home.join("config.toml");
        if let Ok(earlier) = Config::load_with(&path, |_| None)
            && network::of_any_release(&earlier.genesis)?.hash() == identity.validator_set.hash()
        {
            let data = self.data.as_deref().zip(Some(&*earlier.data));
            self.sockets.expect_in((&path, &earlier), data)?;
        }
        let config = Config {
            keys: std::path::absolute(&old_config.keys)?,
            checkers: old_config.checkers,
            threads: old_config.threads,
            untaken_mib: old_config.untaken_mib,
            ..self.sockets.config(&identity, self.data)?
        };
        let path =
            lattice_node::found_successor(&self.home, (&config.keys, None), &identity, &config)?;
        let (me, hash, path) = (identity.me, identity.validator_set.hash(), path.display());
        println!("validator {me} of genesis {hash} is ready: lattice validator --config {path}");
        Ok(())
    }
}

impl Gateway {
    fn run(self) -> anyhow::Result<()> {
        let new = network::validator_set(&self.genesis)?;
        let key = SigningKey::new(&secrets::read(&self.key)?);
        let GatewayDirectory { genesis, chain, queue, dead } = GatewayDirectory::read(&self.old)?;
        let follows = new.genesis().follows.as_ref().filter(|it| it.predecessor == genesis);
        let inherited = follows.and_then(|it| it.opening.chain(&chain)).with_context(|| {
            format!("this genesis does not carry over the chain {chain} of genesis {genesis}")
        })?;
        // The new gateway would drop every block that such a key had signed.
        ensure!(
            inherited.producers.contains(&key.public()),
            "that key is no producer's of {chain}"
        );
        let queue = signed_again(&new, &key, queue);
        let dead = Vec::from_iter(dead.iter().flat_map(|json| serde_json::from_slice(json)));
        lattice_gateway::found(&self.new, new, &chain, &queue, &dead)?;
        println!("{} is ready, with {} queued blocks of {chain}", self.new.display(), queue.len());
        Ok(())
    }
}
