//! Approval (R5, R6): validators drawn at random check an included block again, and vote.

pub mod checking;
pub mod draw;
pub mod priority;
mod room;
pub mod voting;
