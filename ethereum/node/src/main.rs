use clap::Parser;
use lattice_evm::{chain, devnet, genesis, run};
use std::{io::IsTerminal, path::PathBuf};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An Ethereum chain that Lattice Relay secures
#[derive(Parser)]
#[command(name = "lattice-evm", version)]
enum Command {
    /// Run validators, a gateway and a node with funded accounts on this machine, until Ctrl-C
    Devnet(devnet::Args),
    /// Print the Ethereum genesis of a new chain
    Genesis(genesis::Args),
    /// Found a node's data directory, and print the chain's first head
    Init {
        /// The chain's Ethereum genesis
        #[arg(value_name = "FILE")]
        genesis: PathBuf,
        /// Where the node keeps its blocks and state
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// Run a node, which follows the chain and serves JSON-RPC
    Run(run::Args),
}

fn main() {
    let command = Command::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or("warn,lattice_evm=info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    log.with_ansi(std::io::stderr().is_terminal()).init();
    let runtime = tokio::runtime::Runtime::new().expect("threads can be started");
    let _context = runtime.enter();
    let outcome = match command {
        Command::Devnet(args) => runtime.block_on(devnet::run(args)),
        Command::Genesis(args) => genesis::print(&args),
        Command::Init { genesis, data } => genesis::read(&genesis)
            .and_then(|genesis| chain::found(&data, genesis))
            .map(|head| println!("{head:x}")),
        Command::Run(args) => run::run(args),
    };
    if let Err(error) = &outcome {
        eprintln!("error: {error:#}");
    }
    // A node resumes after any kill, so it waits for none of its threads.
    std::process::exit(outcome.is_err().into());
}
