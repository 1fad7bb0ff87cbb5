use super::LimitArgs;
use crate::{network, output::Output};
use anyhow::ensure;
use lattice_client::{Preparation, Ran, RunError, Runner};
use lattice_mail::{Envelope, Flaw, Opened};
use lattice_protocol::{Head, Limits, PartCount, Reservation, Terms};
use serde_json::json;
use std::{path::PathBuf, time::UNIX_EPOCH};

/// Run rules on a bundle as a validator would, here. Print the new head, the fuel, the time and the rules' hashes, or why not
#[derive(clap::Args)]
pub struct Args {
    /// A .wasm or .wat file
    rules: PathBuf,
    /// The file that is the bundle. Rules with mail get no messages unless it is prepared. `-` is standard input
    bundle: PathBuf,
    /// The head that the block starts from [default: zeros]
    #[arg(long, value_name = "HEX")]
    parent_head: Option<Head>,
    /// In how many parts it is checked, up to 8
    #[arg(long, value_name = "N", default_value_t)]
    parts: PartCount,
    #[command(flatten)]
    limits: LimitArgs,
    /// The chain's time for a block, which the hash of its rules covers [default: it follows the fuel]
    #[arg(long, value_name = "MS")]
    cpu_ms: Option<u32>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let output = Output { json: args.json };
    // A file that cannot be read, or a run that fails here, is no verdict.
    let (module, bundle) = (network::read(&args.rules)?, network::read(&args.bundle)?);
    match check(&args, &module, bundle) {
        Ok((Ran { head, fuel }, terms, cpu_ms)) => {
            let (limit, rules, module) = (terms.limits.fuel, terms.hash(), terms.module);
            let time = cpu_ms
                .map_or("unknown, since the rules do not run as compiled code here".into(), |ms| {
                    format!("{ms} ms")
                });
            output.print(
                &json!({"valid": true, "head": head, "fuel": fuel, "cpu_ms": cpu_ms, "rules": rules, "module": module}),
                format_args!("head  {head}\nfuel  {fuel} of {limit}\ntime  {time}\nrules {rules}, of the module {module}"),
            )
        }
        Err(error) => {
            if output.json && !matches!(error.downcast_ref(), Some(RunError::Fault(_))) {
                output.print(&json!({"valid": false, "reason": format!("{error:#}")}), "")?;
            }
            Err(error)
        }
    }
}

fn check(args: &Args, module: &[u8], bundle: Vec<u8>) -> anyhow::Result<(Ran, Terms, Option<u64>)> {
    let rules = args.limits.admitted(&args.rules, module, Limits::default())?;
    let limit = rules.limits.bundle_bytes;
    let uses_mail = Runner::uses_mail(&rules);
    let fits = (usize::from(!uses_mail)..=limit as usize).contains(&bundle.len());
    ensure!(fits, "the bundle has {} bytes, and must have 1 to {limit}", bundle.len());
    let parent = args.parent_head.unwrap_or(Head::ZERO);
    let runner = Runner::default();
    runner.compile(&rules);
    ensure!(!uses_mail || args.parts == PartCount::ONE, Flaw::Parts);
    let (ran, took) = if !uses_mail {
        runner.run_timed(&rules, parent, bundle.into(), args.parts)?
    } else if Envelope::is_before(&bundle) {
        runner.run_opened(&rules, parent, &Opened::new(&bundle.into())?)?
    } else {
        let block = Preparation {
            rules: rules.clone(),
            parent_head: parent,
            mailbox: Default::default(),
            time_ms: UNIX_EPOCH.elapsed()?.as_millis() as u64,
            leeway: Default::default(),
            body: bundle.into(),
            cpu_ms: u32::MAX,
        };
        runner.run_opened(&rules, parent, &block.with_all(&runner, Vec::new())?.opened)?
    };
    let is_compiled = runner.has_run_compiled();
    let terms = rules.terms(args.cpu_ms.unwrap_or(Reservation::usual(rules.limits).cpu_ms));
    Ok((ran, terms, is_compiled.then_some(took.as_micros().div_ceil(1000) as u64)))
}
