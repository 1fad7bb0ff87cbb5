//! What a validator said before it ended by itself.

use std::{fs, path::Path};

const LINES: usize = 20;
const LINE_CHARS: usize = 400;

/// The end of its log, on one line. Backtraces are left out, since they would hide their message.
pub fn last_words(log: &Path) -> String {
    let log = fs::read(log).unwrap_or_else(|error| format!("no log: {error}").into());
    let log = String::from_utf8_lossy(&log);
    let is_frame = |line: &str| {
        let number = line.split_once(": ").map(|(number, _)| number.parse::<u16>());
        line.starts_with("at ") || number.is_some_and(|number| number.is_ok())
    };
    let (mut lines, mut in_backtrace) = (Vec::new(), false);
    for line in log.lines().map(str::trim).filter(|line| !line.is_empty()) {
        in_backtrace = line.ends_with("tack backtrace:") || (in_backtrace && is_frame(line));
        lines.extend((!in_backtrace).then_some(line));
    }
    let last = lines[lines.len().saturating_sub(LINES)..].iter();
    Vec::from_iter(last.map(|line| format!("{line:.LINE_CHARS$}"))).join(" | ")
}
