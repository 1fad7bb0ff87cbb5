//! Messages from end to end but for the network: real rules, proofs, verdicts and relay chain.

mod crowds;
mod depots;
mod forgeries;
mod liars;
mod piles;
mod releases;
mod rooms;
mod rules;
#[path = "../../../client/tests/support/signing.rs"]
mod signing;
mod world;
