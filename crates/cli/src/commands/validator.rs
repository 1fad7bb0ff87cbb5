use lattice_node::Config;
use std::path::PathBuf;

/// Run a validator until SIGTERM or SIGINT, or until its epoch has retired
#[derive(clap::Args)]
pub struct Args {
    /// Its TOML file. LATTICE_DATA, LATTICE_API and so on override what is in it, but for its genesis
    #[arg(long, env = "LATTICE_CONFIG")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_node::logs::init();
    lattice_migrate::Home::expect_at(&args.config)?;
    lattice_node::run(Config::load(&args.config)?, Box::new(()))
}
