use anyhow::{Context, bail};
use lattice_drill::{HostRecord, Report, audit::Evidence, report};
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Merge the records of a drill's hosts, check every promise, and report
#[derive(clap::Args)]
pub struct Args {
    /// One from each host, written by `lattice drill --record`
    #[arg(required = true, value_name = "RECORD")]
    records: Vec<PathBuf>,
    #[command(flatten)]
    outputs: Outputs,
}

#[derive(clap::Args)]
pub struct Outputs {
    /// Write the figures and the violations
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
    /// Write a web page that plots the wait and the load over time
    #[arg(long, value_name = "FILE.html")]
    page: Option<PathBuf>,
    /// Write those plots alone
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let read = |path: &PathBuf| {
        let read =
            || anyhow::Ok(serde_json::from_str::<HostRecord>(&lattice_files::read_text(path)?)?);
        read().with_context(|| format!("cannot read the record {}", path.display()))
    };
    let mut records = args.records.iter().map(read).collect::<anyhow::Result<Vec<_>>>()?;
    records.sort_by_key(|record| record.place);
    args.outputs.judge(&records)
}

impl Outputs {
    /// Fails unless every promise and every `[expect]` line held.
    pub fn judge(&self, records: &[HostRecord]) -> anyhow::Result<()> {
        let evidence = Evidence::new(records).context("there is no record")?;
        let report = Report::new(&evidence);
        println!("{report}");
        write(self.report.as_deref(), serde_json::to_string_pretty(&report)? + "\n")?;
        write(self.page.as_deref(), report::page(&report, &evidence))?;
        write(self.plot.as_deref(), report::plot(&evidence))?;
        match (report.violations.first(), report.unplayed.first()) {
            (Some(violation), _) => bail!("the drill failed: {violation}"),
            (None, Some(reason)) => bail!("this drill could not play its scenario: {reason}"),
            (None, None) => Ok(()),
        }
    }

    pub fn is_empty(&self) -> bool {
        [&self.report, &self.page, &self.plot].iter().all(|path| path.is_none())
    }
}

pub fn write(path: Option<&Path>, text: String) -> anyhow::Result<()> {
    let Some(path) = path else { return Ok(()) };
    let written = fs::create_dir_all(lattice_files::folder_of(path));
    written
        .and_then(|()| lattice_files::write_output(path, text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}
