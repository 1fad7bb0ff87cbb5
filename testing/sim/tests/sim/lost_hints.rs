//! No step may rest on a hint. So with every hint lost, the wait must not grow with the load's length.
//!
//!     cargo test --release -p lattice-sim --test sim lost_hints:: -- --ignored

use lattice_sim::{
    PROMISED_WAIT_MS,
    search::{Judge, Strategy},
};

/// With this seed, liars are the first to answer for whole bundles, and so set the time-out.
#[test]
#[ignore = "long"]
fn without_hints_the_wait_does_not_grow_with_the_load() {
    let saved = Strategy::parse(include_str!("../../strategies/no-hints.toml")).unwrap();
    let strategy = Strategy { seed: 5, duration_s: 150, ..saved };
    let score = Judge::new(PROMISED_WAIT_MS, u64::MAX).score(&strategy);
    assert!(!score.reaches(PROMISED_WAIT_MS), "{score}");
}
