use super::drill::{Fit, load};
use anyhow::{Context, ensure};
use lattice_devnet::{Options, OwnChain};
use lattice_protocol::{ChainName, Head};
use std::{error::Error, path::PathBuf, str::FromStr};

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
    #[arg(long, value_name = "NAME=RULES", value_parser = named::<PathBuf>)]
    chain: Vec<(ChainName, PathBuf)>,
    /// The head that one of those chains starts from [default: zeros]
    #[arg(long, value_name = "NAME=HEX", value_parser = named::<Head>, requires = "chain")]
    first_head: Vec<(ChainName, Head)>,
    /// Where it keeps everything. A devnet that is there already is resumed
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// Play a drill's scenario, to watch it in the explorer
    #[arg(long, value_name = "FILE", conflicts_with_all = ["validators", "toy_chains", "chain"])]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    fit: Fit,
}

fn named<T: FromStr<Err: Error + Send + Sync + 'static>>(
    text: &str,
) -> anyhow::Result<(ChainName, T)> {
    let (name, value) = text.split_once('=').context("begin it with the chain's name and `=`")?;
    Ok((name.parse()?, value.parse()?))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_node::logs::init();
    let Args { validators, toy_chains, chain, first_head, dir, scenario, fit } = args;
    let own = |(name, rules)| OwnChain { name, rules, first_head: None };
    let mut chains = Vec::from_iter(chain.into_iter().map(own));
    for (name, head) in first_head {
        let chain = chains.iter_mut().find(|chain| chain.name == name);
        let chain =
            chain.with_context(|| format!("--first-head names {name}, but no --chain does"))?;
        ensure!(chain.first_head.replace(head).is_none(), "{name} has two first heads");
    }
    let options = Options { dir, validators, toy_chains, chains, tuning: fit.into() };
    let runtime = tokio::runtime::Runtime::new()?;
    match scenario {
        Some(file) => runtime.block_on(lattice_drill::watch(options, load(&file)?)),
        None => runtime.block_on(lattice_devnet::run(options)),
    }
}
