//! A report as one web page that needs no other file.

use super::{Report, plot};
use crate::audit::Evidence;

pub fn page(report: &Report, evidence: &Evidence) -> String {
    format!(
        "<!doctype html>\n<meta charset=\"utf-8\">\n<title>Drill: {name}</title>\n\
         <style>body {{ font: 15px system-ui, sans-serif; max-width: 960px; margin: 2em auto }}\n\
         svg {{ max-width: 100%; height: auto }}\n\
         pre {{ background: #f4f5f7; padding: 1em; font-size: 13px; white-space: pre-wrap }}\
         </style>\n<h1>{name} {outcome}</h1>\n{plot}\n<pre>{summary}</pre>\n",
        name = escaped(&report.name),
        outcome = if report.passed { "passed" } else { "failed" },
        plot = plot(evidence),
        summary = escaped(&report.to_string()),
    )
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
