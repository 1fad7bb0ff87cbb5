//! How many dealers it takes to have an honest one among them.

use lattice_protocol::{Thresholds, ValidatorIndex};
use num_bigint::BigUint;

/// Liars alone make up the dealers with odds of two to the minus this, over all levels together.
const SECRECY_BITS: u32 = 40;

/// For each level L, the least count that liars hold of the first L ranks only at those odds.
pub struct Needs(Vec<usize>);

/// A row of Pascal's triangle.
fn binomials(size: usize) -> Vec<BigUint> {
    let mut row = vec![BigUint::from(1_u8)];
    (0..size).for_each(|taken| row.push(&row[taken] * (size - taken) / (taken + 1)));
    row
}

impl Needs {
    /// It counts with integers, so that every machine agrees.
    pub fn new(thresholds: Thresholds) -> Self {
        let (size, faulty) = (thresholds.size(), thresholds.faulty());
        let [all, liars, honest] = [size, faulty, size - faulty].map(binomials);
        let need = |level: usize| {
            let (allowed, mut tail) = ((&all[level] / size) >> SECRECY_BITS, BigUint::ZERO);
            let is_too_likely = |held: &usize| {
                tail += honest.get(level - held).map_or(BigUint::ZERO, |it| it * &liars[*held]);
                tail > allowed
            };
            (0..=level.min(faulty)).rev().find(is_too_likely).map_or(1, |held| held + 1)
        };
        Self((1..=size).map(need).collect())
    }

    /// The sound dealers up to the lowest level that has enough of them, by rank.
    pub fn enough(
        &self,
        ranks: &[ValidatorIndex],
        is_sound: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<Vec<ValidatorIndex>> {
        let mut sound = Vec::new();
        let has_enough = |(&dealer, &need): (&ValidatorIndex, &usize)| {
            sound.extend(is_sound(dealer).then_some(dealer));
            sound.len() >= need
        };
        ranks.iter().zip(&self.0).any(has_enough).then_some(sound)
    }
}
