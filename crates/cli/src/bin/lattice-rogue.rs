//! The validator of drills, which lies or fails on orders. `lattice validator` cannot.

use clap::Parser;
use lattice_node::Config;
use std::path::PathBuf;

/// A validator that misbehaves. `lattice drill` starts it; never run it on a real network.
#[derive(Parser)]
#[command(name = "lattice-rogue", version)]
struct Cli {
    /// What it is to do, and when, as the drill wrote it
    #[arg(long)]
    orders: PathBuf,
    /// The same file as for `lattice validator`
    #[arg(long)]
    config: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let cli = Cli::parse();
    lattice_drill::rogue::run(Config::load(&cli.config)?, &cli.orders)
}
