//! A report for the terminal.

use super::{Class, Figure, Flow, Gaps, Report, Service};
use std::fmt;

/// The kinds of message that the summary names. The JSON has all.
const LARGEST_FLOWS: usize = 6;

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            f64::INFINITY => f.write_str("for ever"),
            value => write!(f, "{value:.*}", f.precision().unwrap_or(2)),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let settings = &self.settings;
        writeln!(
            f,
            "{}: {} validators on {} × {} cores; pace {} ms, {} checkers each",
            self.name,
            self.validators,
            settings.hosts,
            settings.cores,
            settings.block_time_ms,
            settings.checkers
        )?;
        let rows = [
            self.setting_rows(),
            self.progress_rows(),
            self.class_rows(),
            self.audit_rows(),
            self.traffic_rows(),
        ];
        for (label, text) in rows.into_iter().flatten() {
            writeln!(f, "  {label:<10}{text}")?;
        }
        self.times.iter().try_for_each(|times| times.fmt(f))?;
        for spot in &self.unchecked {
            writeln!(f, "  UNCHECKED {spot}")?;
        }
        for violation in &self.violations {
            writeln!(f, "  BROKEN    {violation}")?;
        }
        for reason in &self.unplayed {
            writeln!(f, "  UNPLAYED  {reason}")?;
        }
        f.write_str(match (self.passed, self.violations.is_empty()) {
            (true, _) => "PASSED",
            (false, true) => "NOT PLAYED",
            (false, false) => "FAILED",
        })
    }
}

impl Report {
    fn setting_rows(&self) -> Vec<(&'static str, String)> {
        let lattice_protocol::Machines { workers, link_mbit, .. } = self.settings.machines;
        let genesis = match self.settings.hardware {
            Some(hardware) => format!("the default for machines of {} cores", hardware.cores),
            None => {
                format!("fitted to the load: it states {workers} workers and {link_mbit} Mbit/s")
            }
        };
        let through = self.settings.through.map(|_| ("through", "a gateway for each chain".into()));
        [("genesis", genesis)].into_iter().chain(through).collect()
    }

    fn class_rows(&self) -> Vec<(&'static str, String)> {
        let row = |(name, Class { p50, p99, max, due, r#final, .. }): (&String, &Class)| {
            let waits = format!("p50 {p50} s, p99 {p99} s, longest {max} s");
            ("class", format!("{name}: {waits}; {} of {due} final", r#final))
        };
        self.classes.iter().map(row).collect()
    }

    fn progress_rows(&self) -> Vec<(&'static str, String)> {
        let Self { blocks, wait_s: wait, fetch_s: fetch, .. } = self;
        let stages = self.stages_s.iter();
        let stages: Vec<_> = stages
            .map(|stage| format!("{} {}/{}", stage.until, stage.took.p50, stage.took.p99))
            .collect();
        let slowest =
            self.stages_s.iter().map(|stage| format!("{} {}", stage.until, stage.slowest));
        let accepted = format!("p99 {} s, longest {} s", self.accepted_s.p99, self.accepted_s.max);
        let Service { least, mean, fairness, blocks_per_s } = self.service;
        let service = format!(
            "{mean:.1} blocks a chain, at least {least:.0}; fairness {fairness}; \
             {blocks_per_s:.1} blocks a second"
        );
        let waits = format!(
            "p50 {} s, p99 {} s, worst chain's p99 {} s (from {:.0} s on); longest {} s",
            wait.p50, wait.p99, wait.worst_chain_p99, self.scored_from_s, wait.max
        );
        let mut rows = vec![
            (
                "blocks",
                format!(
                    "{} of {} final, {} by a quick proof",
                    blocks.r#final, blocks.due, blocks.quick
                ),
            ),
            ("wait", waits),
            ("accepted", accepted),
            ("service", service),
            ("p50/p99", stages.join(", ")),
            ("worst 1%", slowest.collect::<Vec<_>>().join(", ")),
            ("fetch", format!("p50 {} s, p99 {} s of {}", fetch.p50, fetch.p99, fetch.count)),
        ];
        rows.extend(self.shortages_s.iter().map(|[began, ended]| match ended.0 {
            f64::INFINITY => ("shortage", format!("from {began:.1} s on")),
            _ => ("shortage", format!("from {began:.1} s until {ended:.1} s")),
        }));
        rows.extend(self.recover_s.map(|longest| ("recovery", format!("within {longest} s"))));
        rows
    }

    fn traffic_rows(&self) -> Vec<(&'static str, String)> {
        let list = |flows: &[Flow]| {
            let largest = flows.iter().take(LARGEST_FLOWS);
            let flows: Vec<_> =
                largest.map(|flow| format!("{} {}", flow.name, flow.mbit_s)).collect();
            format!("{} (Mbit/s each)", flows.join(", "))
        };
        let sizes = &self.relay_block_bytes;
        let relay =
            format!("{} blocks: p50 {} bytes, at most {}", sizes.count, sizes.p50, sizes.max);
        let (Gaps { p50, p99, max }, busy) = (&self.relay_gap_s, &self.event_loop_busy);
        let [mean, most] = [busy.mean, busy.max].map(|share| 100.0 * share.0);
        vec![
            ("relay", relay),
            ("gaps", format!("p50 {p50} s between relay blocks, p99 {p99} s, longest {max} s")),
            ("loop", format!("the event loop is busy {mean:.1}% of the time, at most {most:.1}%")),
            ("lanes", list(&self.traffic.lanes)),
            ("messages", list(&self.traffic.messages)),
            ("entries", list(&self.traffic.entries)),
        ]
    }

    fn audit_rows(&self) -> Vec<(&'static str, String)> {
        let Self { blocks, disputes, punished, cores, rss_mb, mbit_s_out: out, .. } = self;
        let checks = format!(
            "{:.1} a block, at most {:.0}; {:.1} honest approvals in its certificate",
            self.checks_per_block.mean, self.checks_per_block.max, self.approvals_per_block.mean
        );
        let invalid = format!(
            "{} included, {} final, the last ended after {} s; {} orphaned, {} lapsed, {} tried",
            blocks.invalid_included,
            blocks.invalid_final,
            disputes.invalid_max_s,
            blocks.orphaned,
            blocks.lapsed,
            blocks.tried
        );
        let outcomes = format!(
            "{} opened: {} valid, {} invalid, {} moot, {} unfinished",
            disputes.opened, disputes.valid, disputes.invalid, disputes.moot, disputes.unfinished
        );
        let audited = format!(
            "{} blocks rebuilt, {} run again, {} gone; {} statements overheard, {} attackers two-faced",
            blocks.rebuilt,
            blocks.executed_again,
            blocks.gone,
            self.witnessed.statements,
            self.witnessed.two_faced
        );
        let each = format!(
            "{:.3} cores (at most {:.3}), {:.0} MB ({:.0}), {} Mbit/s out ({})",
            cores.mean, cores.max, rss_mb.mean, rss_mb.max, out.mean, out.max
        );
        vec![
            ("checks", checks),
            ("invalid", invalid),
            ("disputes", outcomes),
            ("punished", format!("{} malicious, {} honest", punished.malicious, punished.honest)),
            ("audit", audited),
            ("each", each),
            (
                "in all",
                format!("{} cores, and {} for the drill", self.total_cores, self.drill_cores),
            ),
        ]
    }
}
