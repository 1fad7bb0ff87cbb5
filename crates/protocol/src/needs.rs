//! R6: how many approvals make a certificate.

use num_bigint::BigUint;

/// A number of open tranches, or one tranche's number: 1 to [`TRANCHES`].
pub type Level = u8;

pub const TRANCHES: Level = 100;

/// An invalid block gets a certificate with probability under two to the minus this.
pub const SOUNDNESS_BITS: u32 = 30;

/// Liars can abandon a seat whose draw is bad, unpunished. So a seat has more bits of soundness, by how
/// many its chain has forfeited: fewer than the first number give it the second. All of a chain's free
/// tries together then stay within [`SOUNDNESS_BITS`], which `tests/needs.rs` works out.
pub const FORFEIT_TIERS: [(u8, u32); 3] = [(2, 0), (16, 6), (MOST_FORFEITS, 10)];

/// A chain with so many takes no seat ahead.
pub const MOST_FORFEITS: u8 = 128;

/// `need(L)` for every level. It is computed with integers, so that every machine agrees.
#[derive(Clone, Debug)]
pub struct Needs(Vec<usize>);

impl Needs {
    pub fn new(faulty: usize, soundness_bits: u32) -> Self {
        Self((1..=TRANCHES).map(|level| need(faulty, level, soundness_bits)).collect())
    }

    /// Approvals needed from tranches `1..=level`.
    pub fn at(&self, level: Level) -> usize {
        self.0[usize::from(level.clamp(1, TRANCHES)) - 1]
    }

    /// The lowest level at which approvals with these tranches make a certificate, if any.
    pub fn certified(&self, tranches: impl IntoIterator<Item = Level>) -> Option<Level> {
        let mut counts = [0; TRANCHES as usize];
        for tranche in tranches {
            counts[usize::from(tranche.clamp(1, TRANCHES)) - 1] += 1;
        }
        let mut approvals = 0;
        (1..=TRANCHES).zip(counts).find_map(|(level, count)| {
            approvals += count;
            (approvals >= self.at(level)).then_some(level)
        })
    }
}

/// The least t with P[Binomial(faulty, level / 100) >= t] <= 2^-bits / 100.
fn need(faulty: usize, level: Level, bits: u32) -> usize {
    let (inside, outside) = (usize::from(level), usize::from(TRANCHES - level));
    // Probabilities are scaled by 100^faulty, which makes them whole numbers.
    let allowed = (BigUint::from(TRANCHES).pow(faulty as u32) / TRANCHES) >> bits;
    let mut exactly = BigUint::from(inside).pow(faulty as u32);
    let mut at_least = BigUint::ZERO;
    for drawn in (1..=faulty).rev() {
        at_least += &exactly;
        if at_least > allowed {
            return drawn + 1;
        }
        exactly = exactly * (drawn * outside) / ((faulty - drawn + 1) * inside);
    }
    1
}
