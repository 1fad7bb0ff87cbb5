//! Approval (R5, R6): validators drawn at random check an included block again.

pub mod assignments;
pub mod checking;
pub mod collecting;
pub mod draw;
pub mod priority;
mod room;

#[cfg(test)]
mod tests;
