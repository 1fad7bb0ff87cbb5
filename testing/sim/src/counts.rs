//! How often each mechanism acted. A test of code that never runs cannot fail, so a batch of seeds
//! fails unless it has seen every mechanism in `mechanisms.txt`.
//!
//! The counts are the validators' own Prometheus counters, read as an operator would read them.

use std::{collections::BTreeMap, ops::AddAssign};

const MECHANISMS: &str = include_str!("../mechanisms.txt");

/// The context's labels that come before each of a validator's own names.
const PREFIX: &str = "validator_node_";
/// The label before those, in any epoch but the first.
pub(crate) const SUCCESSOR: &str = "successor";

/// Which seeds a batch plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scale {
    /// 4 to 24 validators.
    Small,
    /// 40 to 150 validators.
    Large,
}

/// Sums by name. A label's value follows the name after a colon, as in `done:collected`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts(pub BTreeMap<String, u64>);

impl Counts {
    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, name: &str, count: u64) {
        *self.0.entry(name.into()).or_default() += count;
    }

    /// The mechanisms that a batch at this scale must see, and that never acted.
    pub fn missing(&self, scale: Scale) -> Vec<&'static str> {
        let required = mechanisms().filter(|(_, scales)| scales.contains(&scale));
        required.map(|(name, _)| name).filter(|name| self.get(name) == 0).collect()
    }
}

impl AddAssign<&Counts> for Counts {
    fn add_assign(&mut self, other: &Counts) {
        other.0.iter().for_each(|(name, &count)| self.add(name, count));
    }
}

fn mechanisms() -> impl Iterator<Item = (&'static str, &'static [Scale])> {
    MECHANISMS.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
        let mut words = line.split_whitespace();
        let name = words.next()?;
        let scales: &[_] = match words.next() {
            Some("small") => &[Scale::Small],
            Some("large") => &[Scale::Large],
            Some("both") => &[Scale::Small, Scale::Large],
            _ => panic!("{name} in mechanisms.txt must be followed by small, large or both"),
        };
        Some((name, scales))
    })
}

/// The last value seen of each honest validator's counters, in each of its runs. A counter
/// disappears with its process, so the registry is read before every kill.
#[derive(Default)]
pub(crate) struct Scrapes {
    series: BTreeMap<String, u64>,
    /// When it was last read, so that killing many at once reads it once.
    pub read_ms: u64,
    /// The label of its epoch's series, unless that is the first.
    successor: Option<String>,
}

impl Scrapes {
    pub fn of_successor(nth: usize) -> Self {
        Self { successor: Some(format!("{SUCCESSOR}=\"{nth}\"")), ..Self::default() }
    }

    pub fn read(&mut self, text: &str) {
        let own = text.lines().filter_map(|line| match &self.successor {
            None => Some(line),
            Some(label) => line.strip_prefix(SUCCESSOR)?.get(1..).filter(|it| it.contains(label)),
        });
        let samples = own.filter_map(|line| line.strip_prefix(PREFIX)?.rsplit_once(' '));
        for (series, value) in samples.filter(|(series, _)| series.contains("_total{")) {
            if let Ok(value) = value.parse() {
                self.series.insert(series.into(), value);
            }
        }
    }

    pub fn sum(&self, honest: &[u16]) -> Counts {
        let mut counts = Counts::default();
        for (series, &value) in &self.series {
            let Some((name, labels)) = series.split_once("_total{") else { continue };
            let (mut name, mut is_honest) = (name.to_string(), false);
            for (key, value) in labels.split(',').filter_map(|label| label.split_once('=')) {
                match (key, value.trim_matches(['"', '}'])) {
                    ("index", index) => {
                        is_honest = index.parse().is_ok_and(|i| honest.contains(&i))
                    }
                    // The engine labels some of its counters with a peer's key.
                    ("run" | "peer" | "leader" | SUCCESSOR, _) => {}
                    (_, value) => name = format!("{name}:{value}"),
                }
            }
            if is_honest {
                counts.add(&name, value);
            }
        }
        counts
    }
}
