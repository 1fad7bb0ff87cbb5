//! Forgeries that look like what honest validators are waiting for.

pub mod certificates;
pub mod entries;
pub mod pieces;
