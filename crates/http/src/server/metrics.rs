//! Prometheus's text format.

use parking_lot::Mutex;
use std::{fmt::Display, path::PathBuf, sync::Arc, thread, time::Duration};

const MEASURE_EVERY: Duration = Duration::from_secs(5);
/// A registry counts in whole numbers, and Prometheus wants times in seconds.
const UNITS: [(&str, f64); 2] = [("_ms", 1e3), ("_nanoseconds", 1e9)];

/// One series, which may have labels. It is a counter if its name says so.
pub fn metric(series: &str, help: &str, value: impl Display) -> String {
    let name = series.split('{').next().unwrap_or(series);
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    format!("# HELP {name} {help}.\n# TYPE {name} {kind}\n{series} {value}\n")
}

pub(super) fn version() -> String {
    let series = format!("lattice_build_info{{version=\"{}\"}}", env!("CARGO_PKG_VERSION"));
    metric(&series, "The release that runs", 1)
}

/// Translates a registry's OpenMetrics, which describes a counter without its `_total`.
pub fn from_registry(text: &str) -> String {
    let translate = |family: &str| {
        let (name, rest) = family.split_once(' ')?;
        let mut lines = rest.lines();
        let (help, kind) = (lines.next()?, lines.next()?.rsplit(' ').next()?);
        let time = UNITS.iter().find_map(|(unit, size)| Some((name.strip_suffix(unit)?, size)));
        let time = time.filter(|_| kind != "histogram");
        let new = time.map_or(name.into(), |(stem, _)| format!("{stem}_seconds"));
        // A counter that [`metric`] has written has it already.
        let lacks_total = kind == "counter" && !rest.contains(&format!("\n{name} "));
        let total = if lacks_total { "_total" } else { "" };
        let mut text = format!("# HELP {new}{total} {help}\n# TYPE {new}{total} {kind}\n");
        for (rest, value) in lines.filter_map(|line| line.strip_prefix(name)?.rsplit_once(' ')) {
            text += &match time {
                Some((_, size)) => format!("{new}{rest} {}\n", value.parse::<f64>().ok()? / size),
                None => format!("{new}{rest} {value}\n"),
            };
        }
        Some(text)
    };
    text.split("# HELP ").filter_map(translate).collect()
}

/// The room on a data directory's disk. A thread of its own measures it, since a dying disk may never
/// answer, and anybody may ask for metrics.
pub struct DiskMetrics(Arc<Mutex<[Option<[u64; 2]>; 2]>>);

impl DiskMetrics {
    pub fn watch(folder: PathBuf) -> Self {
        let measure = move || [lattice_files::space(&folder).ok(), lattice_files::inodes(&folder)];
        let newest = Arc::new(Mutex::new(measure()));
        let watched = Arc::downgrade(&newest);
        let started = thread::Builder::new().spawn(move || {
            while let Some(newest) = watched.upgrade() {
                thread::sleep(MEASURE_EVERY);
                let space = measure();
                *newest.lock() = space;
            }
        });
        // No figure is better than one that goes stale.
        Self(if started.is_ok() { newest } else { Arc::default() })
    }

    /// The free bytes and all, and the same of inodes.
    pub fn newest(&self) -> [Option<[u64; 2]>; 2] {
        *self.0.lock()
    }

    pub fn text(&self) -> String {
        let [Some([free, size]), _] = self.newest() else { return String::new() };
        metric("lattice_disk_free_bytes", "Room left on the data directory's disk", free)
            + &metric("lattice_disk_size_bytes", "The size of that disk", size)
    }
}

#[cfg(test)]
#[test]
fn counters_keep_their_help_and_times_come_in_seconds() {
    let registry = "# HELP a_nanoseconds A.\n# TYPE a_nanoseconds counter\na_nanoseconds_total 500000000\n\
                    # HELP b_ms B.\n# TYPE b_ms gauge\nb_ms{of=\"x y\"} 1500\n\
                    # HELP c C.\n# TYPE c gauge\nc 7\n# EOF\n";
    let expected =
        [("a_seconds_total", "A", 0.5), ("b_seconds{of=\"x y\"}", "B", 1.5), ("c", "C", 7.0)];
    assert_eq!(from_registry(registry), expected.map(|(it, help, n)| metric(it, help, n)).concat());
}

#[cfg(test)]
#[test]
fn a_counter_is_described_under_the_name_of_its_series() {
    let own = metric("kills_total", "Kills", 2);
    assert_eq!(from_registry(&own), own);
}
