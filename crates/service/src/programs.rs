//! Each epoch ends on a program of its own version, which an upgrade would have replaced.

use anyhow::Context;
use lattice_files as files;
use lattice_protocol::format;
use std::{
    fs,
    path::{Path, PathBuf},
};

const EXECUTABLE: u32 = 0o755;

pub fn path(home: &Path, version: u8) -> PathBuf {
    home.join(format!("programs/{version}"))
}

/// Keeps a copy of this program. A link in that place is the operator's choice, and stays.
pub fn keep_own(home: &Path) -> anyhow::Result<()> {
    let copy = path(home, format::GENESIS.version);
    let keep = || {
        for entry in fs::read_dir(files::folder_of(&copy))? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == files::UNFINISHED) {
                fs::remove_file(path)?;
            }
        }
        let own = fs::read(std::env::current_exe()?)?;
        let is_kept = fs::read(&copy).is_ok_and(|old| old == own);
        if is_kept { Ok(()) } else { files::replace(&copy, &own, EXECUTABLE) }
    };
    if copy.is_symlink() {
        return Ok(());
    }
    keep().with_context(|| format!("cannot copy this program to {}", copy.display()))
}
