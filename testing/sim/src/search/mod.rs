//! Looks for the liars' best strategy. Nothing here knows of any particular stall.
//!
//! A [`Strategy`] is a few rules over the kinds of message, with the liars' seats, some hostile
//! producers and one ordinary fault. [`Judge`] scores it by an honest block's longest wait, against
//! the same network with silent liars. [`explore`] keeps and varies what scores high, and
//! [`shrink`] takes from a winner whatever it does not need.

mod explore;
mod judge;
mod play;
mod producers;
mod shrink;
mod strategy;
mod vary;
mod vary_rule;

pub use explore::{Bounds, Trial, explore, winners};
pub use judge::{Judge, Score};
pub use lattice_adversary::reflect::{Action, Peers, Rule, Who};
pub use play::Wait;
pub use shrink::shrink;
pub use strategy::{Chains, Fault, Hostile, Seats, Strategy, Trouble};
