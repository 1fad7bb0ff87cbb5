//! Carries a network of the first release, whose genesis has version 1, over to this one.
//! `docs/carry-over.md` has the steps, and `docs/protocol/epochs.md` the reasons.
//!
//! [`release_1`] holds that release's formats, and never changes. `convert` turns them into today's,
//! so it is the only module that a new format touches.

mod convert;
mod note;
mod package;
mod plan;
mod registrar;
pub mod release_1;
#[cfg(test)]
mod tests;

pub use convert::signed_again;
pub use package::{Contents, Package};
pub use plan::Plan;
pub use registrar::Registrar;

use anyhow::Context;
use std::path::Path;

/// Reads a file that a person may have edited.
pub fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_str(&lattice_files::read_text(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    lattice_files::replace(path, &serde_json::to_vec_pretty(value)?, lattice_files::PUBLIC)
        .with_context(|| format!("cannot write {}", path.display()))
}
