//! Disputes (R7): accusing, voting, and who takes part. The checks go through `approval`.

pub mod participation;
pub mod voting;
