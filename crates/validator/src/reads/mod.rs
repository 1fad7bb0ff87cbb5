//! Reads: what clients ask about blocks, answered from the disk or with the help of peers.

pub mod absence;
mod blocks;
mod forgotten;
pub mod freshness;
pub mod lookups;
pub mod rebuilds;
pub mod ruling_lookups;
mod salvage;
