//! The `lattice` command. Each subcommand is one file under `commands/`.

mod commands;
mod filing;
mod network;
mod output;
mod secrets;
mod tls;

use clap::Parser;
use std::process::ExitCode;

/// Lattice Relay: shared security and finality for many chains.
#[derive(Parser)]
#[command(name = "lattice", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    lattice_sandbox::enter(Some(lattice_compiler::CRANELIFT));
    match Cli::parse().command.run() {
        Ok(()) => {
            lattice_node::logs::flush();
            ExitCode::SUCCESS
        }
        Err(error) => {
            lattice_node::logs::say(&format!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
