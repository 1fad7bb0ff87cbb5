//! R6 once more, in floating point, so that a slip in the validators' own table would show.

use lattice_protocol::Level;

/// The chance, for each level, that an invalid block may get a certificate.
const ALLOWED: f64 = 1.0 / (1u64 << 30) as f64 / 100.0;

/// `need(L)` for L from 1 to 100.
pub struct Certificates(Vec<usize>);

impl Certificates {
    pub fn new(validators: usize) -> Self {
        Self((1..=100).map(|level| need(validators / 3, f64::from(level) / 100.0)).collect())
    }

    /// Whether approvals from these tranches are a certificate.
    pub fn hold(&self, tranches: &[Level]) -> bool {
        let within = |level| tranches.iter().filter(|&&tranche| tranche <= level).count();
        (1..=100).zip(&self.0).any(|(level, &need)| within(level) >= need)
    }
}

fn need(faulty: usize, chance: f64) -> usize {
    if chance >= 1.0 {
        return faulty + 1;
    }
    // Logarithms, because the far tail is too small for a float.
    let mut ln_exactly = faulty as f64 * chance.ln();
    let mut at_least = 0.0;
    for drawn in (1..=faulty).rev() {
        at_least += ln_exactly.exp();
        if at_least > ALLOWED {
            return drawn + 1;
        }
        ln_exactly += (drawn as f64 / (faulty - drawn + 1) as f64 * (1.0 - chance) / chance).ln();
    }
    1
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Needs, SOUNDNESS_BITS};

    #[test]
    fn the_two_tables_agree() {
        for validators in [4, 7, 10, 61, 100, 150, 600, 1024] {
            let theirs = Needs::new(validators / 3, SOUNDNESS_BITS);
            let theirs: Vec<_> = (1..=100).map(|level| theirs.at(level)).collect();
            assert_eq!(Certificates::new(validators).0, theirs, "{validators} validators");
        }
    }
}
