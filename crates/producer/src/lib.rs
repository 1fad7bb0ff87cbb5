//! What a chain's producer decides, without I/O.

pub mod deliver;
