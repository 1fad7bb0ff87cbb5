//! `docs/upgrading.md` has the procedures.

use crate::{network, output::Output, secrets};
use lattice_migrate::{Disk, Home, Joined, Progress, Terms};
use lattice_protocol::Machines;
use serde_json::json;
use std::path::PathBuf;

/// Found a successor for a network that has stopped, or that an earlier release ran
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Step {
    /// 1. Each team: hand in the newest finality proofs that you have
    Prove {
        #[command(flatten)]
        meeting: Meeting,
        /// A gateway's data directory, its archive, or a proof's file
        #[arg(required = true, value_name = "PATH")]
        sources: Vec<PathBuf>,
    },
    /// 2. Each operator: agree on the successor, and found your validator of it. Stop the old one
    ///    first. It can be interrupted and run again at any time
    Join(Join),
    /// 3. Each team: copy a gateway's data directory of an earlier release, with its queue and its mail
    Gateway {
        /// The new network's genesis file
        #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
        genesis: PathBuf,
        /// The old data directory. It is only read
        old: PathBuf,
        /// The new one, which must not exist yet
        new: PathBuf,
    },
    /// Show who has not reported, what would be kept, and what would be lost
    Status(Meeting),
    /// Return to the old network. That is possible until all who are waited for have come
    Withdraw {
        /// The validator's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Write every bundle and proof in stopped validators' data directories as gateways' archives
    Export {
        /// The stopped network's genesis file
        #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
        genesis: PathBuf,
        /// Where each chain gets a folder for `lattice gateway --archive`
        #[arg(long, value_name = "DIR")]
        archives: PathBuf,
        /// They are only read. A bundle needs those of a third and one of the validators
        #[arg(required = true, value_name = "DATA")]
        folders: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Meeting {
    /// The stopped network's genesis file
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// A folder that all operators can write in. It need not be trusted
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
}

#[derive(clap::Args)]
struct Join {
    /// The validator's configuration. It is rewritten to name the new genesis and data
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A folder that all operators can write in. It need not be trusted
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
    /// Go on once all but so many validators have reported. What only those know is lost
    #[arg(long, value_name = "N", default_value_t = 0)]
    absent: usize,
    /// Go on although your key has endorsed a change of validators, or may have. If one has in fact
    /// taken place, chains fork
    #[arg(long)]
    change_failed: bool,
    /// Your data directory is gone for good. The command asks for this if very few disks are left
    #[arg(long)]
    disk_lost: bool,
    /// The new data directory [default: beside the old one, with the new epoch in its name]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The cores that every validator has at least. All must give the same [default: as before]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    cores: Option<u32>,
    /// Likewise its link, each way
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Option<u32>,
    /// Likewise the blocks a second of all chains together
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    blocks_per_s: Option<u32>,
}

pub fn run(Args { step, json }: Args) -> anyhow::Result<()> {
    let (output, progress) = (Output { json }, Progress::new(|text| eprintln!("{text}")));
    match step {
        Step::Join(join) => join.run(output, &progress),
        Step::Prove { meeting: Meeting { genesis, folder }, sources } => {
            let numbers = lattice_migrate::hand_in(
                network::of_any_release(&genesis)?,
                &folder,
                &sources,
                &progress,
            )?;
            let lines =
                numbers.iter().map(|(chain, number)| format!("{chain} #{number} is handed in"));
            output.print(
                &numbers,
                lines_or(lines, "there is no finality proof of this epoch to hand in"),
            )
        }
        Step::Status(Meeting { genesis, folder }) => {
            let status = lattice_migrate::status(network::of_any_release(&genesis)?, &folder)?;
            let stage = if status.is_chosen { "is chosen" } else { "is not chosen yet" };
            let (missing, account) = (&status.missing, &status.account);
            output.print(
                &status,
                format!("the successor {stage}; not reported: {missing:?}\n{account}"),
            )
        }
        Step::Withdraw { config } => {
            let home = open(&config)?;
            home.withdraw(
                network::of_any_release(&home.config.genesis)?,
                secrets::read(&home.config.keys)?,
            )?;
            output.print(&json!({"config": config}), "the old validator can start again")
        }
        Step::Gateway { genesis, old, new } => {
            let moved =
                lattice_migrate::move_gateway((&old, &new), &network::validator_set(&genesis)?)?;
            let mut text = format!(
                "{} is ready, with {} queued blocks of {}",
                new.display(),
                moved.queued,
                moved.chain
            );
            text.extend(
                moved.damaged.iter().map(|it| {
                    format!("\nLOST: {} is damaged; post that block again", it.display())
                }),
            );
            output.print(
                &json!({"chain": moved.chain, "queued": moved.queued, "damaged": moved.damaged}),
                text,
            )
        }
        Step::Export { genesis, archives, folders } => {
            let all = lattice_migrate::export(
                &network::of_any_release(&genesis)?,
                (&folders, &archives),
                &progress,
            )?;
            let lines = all.iter().map(|(chain, exported)| format!("{chain}: {exported}"));
            output.print(&all, lines_or(lines, "these folders hold no block"))
        }
    }
}

fn lines_or(lines: impl Iterator<Item = String>, none: &str) -> String {
    lines.reduce(|all, line| format!("{all}\n{line}")).unwrap_or(none.into())
}

/// In a service's home, the newest epoch is the one to revive.
fn open(config: &std::path::Path) -> anyhow::Result<Home> {
    Home::open(&lattice_service::config_to_revive(config)?)
}

impl Join {
    fn run(self, output: Output, progress: &Progress) -> anyhow::Result<()> {
        let home = open(&self.config)?;
        let (old, keys) =
            (network::of_any_release(&home.config.genesis)?, secrets::read(&home.config.keys)?);
        let before = old.params().machines;
        let machines = Machines {
            workers: self.cores.map_or(before.workers, |cores| Machines::new(cores, 0).workers),
            link_mbit: self.link_mbit.unwrap_or(before.link_mbit),
            blocks_per_s: self.blocks_per_s.unwrap_or(before.blocks_per_s),
        };
        let disk = if self.disk_lost { Disk::Lost } else { Disk::Empty };
        let has_notes = lattice_service::has_its_notes(&home.config.keys, &old);
        let Self { absent, change_failed, .. } = self;
        let terms = Terms { absent, machines, change_failed, has_notes, disk };
        let Joined { genesis, data, account } =
            home.join((old, keys), (&self.folder, self.data), terms, progress)?;
        let told = account.as_ref().map_or(
            "an earlier run has finished; to revive its successor too, give another folder".into(),
            ToString::to_string,
        );
        // In a service's home, that configuration may be an earlier epoch's.
        let start = match self.config.ends_with("config.toml") {
            true => format!("run {}", lattice_files::folder_of(&self.config).display()),
            false => format!("validator --config {}", self.config.display()),
        };
        let text =
            format!("{told}\nthe new genesis is {}; now run: lattice {start}", genesis.display());
        output.print(&json!({"genesis": genesis, "data": data, "account": account}), text)
    }
}
