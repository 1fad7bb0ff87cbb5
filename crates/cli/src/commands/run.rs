use std::path::PathBuf;

/// Run an operator's service: a validator for each epoch, behind two ports, until SIGTERM or SIGINT
#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds config.toml. The service writes there
    home: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_migrate::Home::expect_at(&args.home.join("config.toml"))?;
    lattice_service::run(&args.home)
}
