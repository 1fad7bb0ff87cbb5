//! A validator's duties, in the order in which a block meets them.

pub mod backing;
pub mod spreading;

pub mod holding;

pub mod draw;

pub mod checking;
pub mod inventories;
mod jury;
pub mod serving;
pub mod turns;
pub mod voting;

pub mod lookups;
pub mod rebuilds;
pub mod recovery;
pub mod repair;
