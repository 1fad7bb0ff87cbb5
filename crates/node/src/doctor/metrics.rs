//! A validator's `/metrics`, read back.

use std::collections::BTreeMap;

/// Each metric's name, and the sum of its series.
#[derive(Clone, Debug, Default)]
pub struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    pub fn parse(text: &str) -> Self {
        let mut sums = BTreeMap::new();
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            let name = line.split(['{', ' ']).next().unwrap_or_default();
            if let Some(Ok(value)) = line.rsplit(' ').next().map(str::parse::<f64>) {
                *sums.entry(name.to_owned()).or_default() += value;
            }
        }
        Self(sums)
    }

    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).copied()
    }
}
