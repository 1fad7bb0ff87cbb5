//! The disk (R3): chunks, rulings, how old they are, and whether any was lost.

pub mod ages;
pub mod archive;
pub mod chunks;
pub mod held;
pub mod index;
pub mod intact;
pub mod savings;
