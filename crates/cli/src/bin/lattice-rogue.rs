//! The validator of drills, which lies or fails on orders. `lattice validator` cannot.
//!
//! To have liars on a devnet, kill validators 5 and 6, and start each like this. The file `clock`
//! says when `from_ms` counts from, in milliseconds since 1970. `allies` lists all liars, in one
//! order.
//!
//! ```sh
//! echo 0 > clock
//! echo '{"attack": {"from_ms": 0, "behaviours": ["back-invalid", "approve-blindly"]},
//!        "allies": [5, 6], "strikes": [], "clock": "clock"}' > orders.json
//! lattice-rogue --orders orders.json --config devnet/validators/5/config.toml
//! ```
//!
//! `lattice submit --head HEX --backers 5,6` then takes them a block with a wrong head. They must
//! be among its chain's backers, as all are in a network of up to ten.

use clap::Parser;
use lattice_drill::rogue;
use lattice_node::Config;
use std::path::PathBuf;

/// A validator that misbehaves. `lattice drill` starts it; never run it on a real network.
#[derive(Parser)]
#[command(name = "lattice-rogue", version)]
struct Cli {
    /// What it is to do, and when, as the drill wrote it
    #[arg(long, required_unless_present_any = ["flood", "gateway"])]
    orders: Option<PathBuf>,
    /// The same file as for `lattice validator`
    #[arg(long, required_unless_present_any = ["flood", "gateway"])]
    config: Option<PathBuf>,
    /// Be no validator, but the strangers that the drill describes here
    #[arg(long, value_name = "JSON", conflicts_with_all = ["orders", "config"])]
    flood: Option<String>,
    /// Be no validator, but an honest gateway behind the link that the drill describes here
    #[arg(long, value_name = "JSON", conflicts_with_all = ["orders", "config", "flood"])]
    gateway: Option<String>,
}

fn main() -> anyhow::Result<()> {
    lattice_sandbox::enter(Some(lattice_compiler::CRANELIFT));
    let result = run(Cli::parse());
    lattice_node::logs::flush();
    result
}

fn run(cli: Cli) -> anyhow::Result<()> {
    if let Some(orders) = cli.gateway {
        return rogue::gateway(&orders);
    }
    match cli.orders.zip(cli.config) {
        Some((orders, config)) => rogue::run(Config::load(&config)?, &orders),
        None => rogue::flood(&cli.flood.unwrap_or_default()),
    }
}
