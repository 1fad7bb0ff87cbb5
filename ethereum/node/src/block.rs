//! Runs transactions with the rules' own code: a block's in a [`Draft`], and calls in a [`simulation`].

pub mod calls;
pub mod cost;
mod draft;
mod meter;
pub mod simulation;
pub mod state;

pub use draft::{Draft, Sealed, rerun};

/// Why a transaction was not applied.
#[derive(Debug)]
pub enum Misfit {
    Invalid(String),
    TooCostly,
    /// The state cannot be read.
    Fault(anyhow::Error),
}

impl std::fmt::Display for Misfit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Invalid(why) => f.write_str(why),
            Self::TooCostly => f.write_str(
                "the transaction reads more state, or needs more time, than a block can give it",
            ),
            Self::Fault(fault) => write!(f, "{fault:#}"),
        }
    }
}
