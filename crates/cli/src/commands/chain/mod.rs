mod allowance;
mod carry;
mod chain_updates;
mod check;
mod new;
mod sending;

use crate::{
    network::{self, Network},
    output::Output,
};
use anyhow::Context;
use lattice_client::wire::{ChainInfo, UploadInfo};
use lattice_protocol::{ChainName, LimitChanges, Limits, Rules, RulesInfo, Terms};
use std::{fmt::Write, path::Path};

/// Start a chain's project, try its rules, register it, change its producers or limits, upgrade, suspend or show it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    New(new::Args),
    Check(check::Args),
    Register(chain_updates::Register),
    Producers(chain_updates::Producers),
    Upgrade(chain_updates::Upgrade),
    Limits(allowance::SetLimits),
    /// Stop backers from taking a chain's blocks. Those that are saved already still become final
    Suspend(allowance::Suspension),
    /// End a chain's suspension
    Resume(allowance::Suspension),
    /// Show a chain's tips, keys, rules and backers
    Show {
        #[command(flatten)]
        network: Network,
        name: ChainName,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::New(args) => new::run(args),
        Action::Check(args) => check::run(args),
        Action::Register(args) => args.run(),
        Action::Producers(args) => args.run(),
        Action::Upgrade(args) => args.run(),
        Action::Limits(args) => args.run(),
        Action::Suspend(args) => args.run(true),
        Action::Resume(args) => args.run(false),
        Action::Show { network, name } => {
            network.run(async |client, output| show(&client.certain_chain(&name).await?, output))
        }
    }
}

fn show(chain: &ChainInfo, output: Output) -> anyhow::Result<()> {
    let mut text = format!("{}{}\n", chain.name, if chain.suspended { " (suspended)" } else { "" });
    for (label, tip) in [("final", chain.finalized), ("included", chain.included)] {
        writeln!(text, "  {label:<9} #{} {}", tip.number, tip.id)?;
    }
    writeln!(text, "  head      {}\n  owner     {}", chain.finalized.head, chain.owner)?;
    for producer in &chain.producers {
        writeln!(text, "  producer  {producer}")?;
    }
    for rules in &chain.schedule {
        writeln!(text, "  rules     {} {}", rules.hash, span(chain, rules))?;
        writeln!(text, "            module {}", rules.module)?;
        writeln!(text, "            {}, {} ms", in_words(rules.limits), rules.cpu_ms)?;
    }
    writeln!(text, "  allowed   {}", in_words(chain.allowance.limits))?;
    let allowance = &chain.allowance;
    let (mean_ms, mean_bytes) =
        (chain.reserved().mean_cpu_ms(), chain.reserved().mean_bundle_bytes());
    writeln!(text, "  time      up to {} ms a block", allowance.reservation.cpu_ms)?;
    writeln!(text, "  reserved  {mean_ms} ms and {mean_bytes} bytes in each interval")?;
    writeln!(text, "  modules   {} of {} bytes", chain.module_bytes, chain.allowance.module_quota)?;
    if let Some(UploadInfo { module, module_bytes, received }) = chain.upload {
        writeln!(text, "  upload    {module}, {received} of {module_bytes} bytes")?;
    }
    writeln!(text, "  pace      a block in {} ms, {} in a burst", chain.interval_ms, chain.burst)?;
    if chain.burst < lattice_relay::BORROWING_BURST {
        writeln!(text, "  lent      never, with a burst below {}", lattice_relay::BORROWING_BURST)?;
    } else if chain.granted_ms > 0 {
        writeln!(text, "  lent      {} ms of its reservation", chain.granted_ms)?;
    }
    if let Some(through) = chain.granted_through {
        writeln!(text, "  shortage  blocks after {through} wait for its next turn")?;
    }
    write!(text, "  backers   {:?}", chain.backers)?;
    output.print(chain, text)
}

/// The blocks that may name these rules. When those in force began is not kept.
fn span(chain: &ChainInfo, rules: &RulesInfo) -> String {
    let (from, is_oldest) = (rules.from_number, chain.schedule.first() == Some(rules));
    let start = if is_oldest { "in force at" } else { "from" };
    match rules.last_number {
        Some(last) => format!("{start} #{from}, up to #{last} at most"),
        None if is_oldest && chain.schedule.len() > 1 => {
            format!("{start} #{from}, until the producer switches; only --from shuts them out")
        }
        None => format!("{start} #{from}"),
    }
}

/// Whether an order is sent, once the hash of the terms that it brings is known.
#[derive(clap::Args)]
struct Preview {
    /// Only print the hash that blocks will name, so that a producer can learn it beforehand
    #[arg(long)]
    dry_run: bool,
}

impl Preview {
    /// Gives whether to go on.
    fn announce(&self, terms: Terms, output: Output) -> anyhow::Result<bool> {
        let (hash, module) = (terms.hash(), terms.module);
        if self.dry_run {
            let json = serde_json::json!({"rules": hash, "module": module});
            output.print(&json, format_args!("rules   {hash}\nmodule  {module}"))?;
        } else if !output.json {
            eprintln!("blocks will name the rules {hash}, whose module is {module}");
        }
        Ok(!self.dry_run)
    }
}

fn in_words(Limits { fuel, memory_bytes, bundle_bytes }: Limits) -> String {
    format!("{fuel} fuel, {memory_bytes} bytes of memory, {bundle_bytes} a bundle")
}

/// What one block may use.
#[derive(clap::Args)]
struct LimitArgs {
    /// Fuel for one block [default: 1000000000, or as it is now]
    #[arg(long, value_name = "N")]
    fuel: Option<u64>,
    /// Memory for one block [default: 64 MiB, or as it is now]
    #[arg(long, value_name = "BYTES")]
    memory: Option<u64>,
    /// The largest bundle [default: 5 MiB, or as it is now]
    #[arg(long, value_name = "BYTES")]
    bundle_bytes: Option<u32>,
}

impl LimitArgs {
    fn changes(&self) -> LimitChanges {
        LimitChanges { fuel: self.fuel, memory_bytes: self.memory, bundle_bytes: self.bundle_bytes }
    }

    /// Reads a `.wasm` or `.wat` file, and refuses it for the reasons that the network would.
    fn rules(&self, path: &Path, usual: Limits) -> anyhow::Result<Rules> {
        self.admitted(path, &network::read(path)?, usual)
    }

    /// The rules in `file`, which was read from `path`.
    fn admitted(&self, path: &Path, file: &[u8], usual: Limits) -> anyhow::Result<Rules> {
        let limits = self.changes().applied_to(usual);
        let Limits { fuel, memory_bytes, .. } = limits;
        let admit = || {
            let module = lattice_executor::to_binary(&lattice_files::wasm_or_text(file)?)?;
            lattice_executor::admit(&module, lattice_executor::Limits { fuel, memory_bytes })?;
            anyhow::Ok(module)
        };
        let module = admit().with_context(|| format!("{} is refused", path.display()))?;
        Ok(Rules { module: module.into(), limits })
    }
}
