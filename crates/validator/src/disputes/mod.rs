//! Disputes (R7): who takes part. The checks and the votes go through `approval`.

pub mod participation;
pub mod voting;
