//! Attacks that once kept honest blocks waiting for a minute or more, with two thirds of the
//! validators honest and connected. `journal/reviews/review-of-53d84b8.md` has their figures.
//!
//!     cargo test --release -p lattice-sim --test sim stalls:: -- --include-ignored --nocapture
//!
//! The environment variables `VALIDATORS`, `SEED` and `DURATION_S` replace a test's own.

mod absence;
mod admission;
mod backing;
mod disputes;
mod fetches;
mod relay_blocks;
mod tickets;
mod unchecked;
