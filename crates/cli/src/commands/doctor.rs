use anyhow::ensure;
use lattice_node::doctor::{self, Finding, Grade};
use std::path::PathBuf;

/// Measure whether this machine is good enough for its validator, and say why it misses votes
#[derive(clap::Args)]
pub struct Args {
    /// The validator's TOML file
    #[arg(long, env = "LATTICE_CONFIG")]
    config: PathBuf,
    /// What the costliest chain's rules take on one block
    #[arg(long, default_value_t = 20)]
    rules_ms: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_node::logs::init();
    let config = lattice_service::Layout::around(&args.config)?.newest_config()?;
    if !args.json {
        eprintln!("measuring for a few seconds...");
    }
    let findings = doctor::examine(&config, args.rules_ms)?;
    let failed = findings.iter().filter(|finding| finding.grade == Grade::Fail).count();
    if args.json {
        println!("{:#}", serde_json::json!({ "passed": failed == 0, "findings": findings }));
    } else {
        findings.iter().for_each(print);
    }
    ensure!(failed == 0, "{failed} of {} checks failed", findings.len());
    Ok(())
}

fn print(finding: &Finding) {
    let grade = match finding.grade {
        Grade::Ok => "ok",
        Grade::Warn => "WARN",
        Grade::Fail => "FAIL",
    };
    println!("{grade:<5} {:<9} {}", finding.check, finding.found);
    if let Some(advice) = finding.advice {
        println!("{:<15} -> {advice}", "");
    }
}
