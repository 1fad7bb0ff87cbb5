use super::drill::{Fit, load};
use anyhow::Context;
use lattice_devnet::Options;
use lattice_protocol::ChainName;
use std::path::PathBuf;

/// Run a whole network on this machine, until Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// How many validators [default: 7]
    #[arg(long, value_name = "N")]
    validators: Option<u16>,
    /// How many chains produce blocks by themselves [default: 3]
    #[arg(long, value_name = "N")]
    toy_chains: Option<u16>,
    /// A chain of your own, with a gateway. RULES is a .wasm or .wat file
    #[arg(long, value_name = "NAME=RULES", value_parser = chain)]
    chain: Vec<(ChainName, PathBuf)>,
    /// Where it keeps everything. A devnet that is there already is resumed
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// Play a drill's scenario, to watch it in the explorer
    #[arg(long, value_name = "FILE", conflicts_with_all = ["validators", "toy_chains", "chain"])]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    fit: Fit,
}

fn chain(text: &str) -> anyhow::Result<(ChainName, PathBuf)> {
    let (name, rules) = text.split_once('=').context("write it as NAME=RULES")?;
    Ok((name.parse()?, rules.into()))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_node::logs::init();
    let Args { validators, toy_chains, chain: chains, dir, scenario, fit } = args;
    let options = Options { dir, validators, toy_chains, chains, tuning: fit.into() };
    let runtime = tokio::runtime::Runtime::new()?;
    match scenario {
        Some(file) => runtime.block_on(lattice_drill::watch(options, load(&file)?)),
        None => runtime.block_on(lattice_devnet::run(options)),
    }
}
