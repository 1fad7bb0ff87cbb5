//! Taking from a backup what the data directory lacks. A plain copy would replace sound files with
//! damaged ones, and a new token with a revoked one.

pub(crate) mod later;
mod owners;
#[cfg(test)]
mod tests;

use crate::{
    archive::{ARCHIVE_NOTE, Archive},
    crossing::{GENESIS, Twins, joined, locate},
    disk::{DiskError, at, is_a_blocks_name, lock, unsealed, vet_format},
    leftovers::entries,
    mail::{OFFERED, is_own_mail, merge_letters},
    twin_files::{TWINS, TWINS_COPY, read_twins, twin_files, write_twins},
};
use lattice_files as files;
use lattice_protocol::{ChainName, ValidatorSet};
use owners::{Ours, folders, is_an_archive, vet_release};
use std::{
    fs,
    io::ErrorKind::NotFound,
    path::{Path, PathBuf},
    sync::Arc,
};

const EIO: i32 = 5;
/// A folder for files that an import has replaced although they may yet be of use.
const ASIDE: &str = "set-aside";
/// The last backup's [`ARCHIVE_NOTE`].
const IMPORTED_NOTE: &str = "imported-archive-path";

pub(crate) fn has_backup(data: &Path) -> bool {
    data.join("import").symlink_metadata().is_ok()
}

/// Merges the folder `import`, and then renames it. Its files are only read. The gateway's genesis is
/// the first of the epochs that are `known`.
pub(crate) fn import(
    data: &Path,
    known: Vec<Arc<ValidatorSet>>,
    chain: &ChainName,
) -> Result<Import, DiskError> {
    let source = data.join("import");
    vet_release(data).and_then(|()| vet_release(&source))?;
    let _locks = lock_all(data)?;
    let is_data = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        !["token", "lost+found", ARCHIVE_NOTE].contains(&&*name) && !name.starts_with("import")
    };
    let paths = Vec::from_iter(entries(&source)?.into_iter().filter(is_data));
    // A mount leaves an empty folder behind, but the backup may also be yet to come.
    if paths.is_empty() && source.is_dir() {
        tracing::warn!(folder = %source.display(), "there is no backup in it");
        return Ok(Import { has_left_out: true, ..Import::default() });
    }
    let mut ours = Ours { known, chain };
    ours.learn(data).and_then(|()| ours.learn(&source))?;
    ours.vet(data)?;
    let mut import = Import::default();
    if paths == [source.join("mail")] {
        import.mail(&ours, &source.join("mail"), &data.join("mail"))?;
    } else if ours.vet(&source)? {
        import.archive_note(&source, data)?;
        import.all(&ours, &source, paths, data)?;
    } else {
        return Err(DiskError::Nameless(source));
    }
    if import.has_left_out {
        tracing::warn!(folder = %source.display(), "keep the backup: the next start tries the files that were left out");
        return Ok(import);
    }
    let spent = unused(|number| data.join(format!("imported-{number}")));
    match fs::rename(&source, &spent) {
        Ok(()) => {
            tracing::info!(folder = %spent.display(), "the backup is imported, and may be removed")
        }
        // It may be a mount point.
        Err(error) => {
            tracing::warn!(folder = %source.display(), %error, "the backup is imported, as at each start until it is removed")
        }
    }
    Ok(import)
}

/// Whether `data` can have been begun in this epoch or an earlier one.
pub(crate) fn is_within(data: &Path, epoch: &ValidatorSet) -> bool {
    let owner = fs::read_to_string(data.join("owner")).unwrap_or_default();
    owner.is_empty()
        || folders(data).is_ok_and(|all| all.len() > 1)
        || epoch.ancestry().any(|it| owner.contains(&it.hash().to_string()))
}

fn unused(name: impl Fn(u32) -> PathBuf) -> PathBuf {
    (1..u32::MAX).map(name).find(|name| name.symlink_metadata().is_err()).unwrap_or_default()
}

/// `None` for a bad sector.
pub(crate) fn if_readable<T>(read: Result<T, DiskError>) -> Result<Option<T>, DiskError> {
    match read {
        Err(DiskError::Io(_, error)) if error.raw_os_error() == Some(EIO) => Ok(None),
        read => read.map(Some),
    }
}

/// A read error may pass, and the file may have more than the backup's.
pub(crate) fn set_aside(path: &Path) -> Result<(), DiskError> {
    let (folder, name) = (files::folder_of(path).join(ASIDE), path.file_name().unwrap_or_default());
    let aside = unused(|number| folder.join(name).with_added_extension(number.to_string()));
    tracing::warn!(path = %aside.display(), "a damaged file is set aside");
    files::make_folder(&folder).and_then(|()| fs::rename(path, aside)).map_err(at(path))
}

#[derive(Default)]
pub(crate) struct Import {
    /// Another try might take that file.
    pub has_left_out: bool,
    /// Some of it is of an epoch that is not known.
    pub lacks_an_epoch: bool,
    /// Those within the backup, each with its place in the data directory.
    archives: Vec<(PathBuf, PathBuf)>,
}

impl Import {
    /// Only once, since a backup may stay in place after the operator has removed the note.
    fn archive_note(&mut self, source: &Path, data: &Path) -> Result<(), DiskError> {
        let (from, taken) = (source.join(ARCHIVE_NOTE), data.join(IMPORTED_NOTE));
        let note = fs::read(&from).ok();
        if !fs::exists(&from).map_err(at(&from))? || note.is_some() && note == fs::read(&taken).ok()
        {
            return Ok(());
        }
        self.file(&from, &data.join(ARCHIVE_NOTE))?;
        note.map_or(Ok(()), |it| files::replace(&taken, &it, files::PRIVATE).map_err(at(&taken)))
    }

    /// `paths` are those in the root of `source`.
    fn all(
        &mut self,
        ours: &Ours,
        source: &Path,
        mut paths: Vec<PathBuf>,
        data: &Path,
    ) -> Result<(), DiskError> {
        let (theirs, mut homeless) = (folders(source)?, Vec::new());
        folders(data)?.iter().try_for_each(|own| ours.mend_owner(own, own))?;
        ours.mend_owner(source, data)?;
        paths.retain(|path| !theirs.contains(path));
        self.merge(paths, data)?;
        for folder in &theirs[1..] {
            let target = data.join(folder.file_name().unwrap_or_default());
            if !ours.has_genesis(&target) {
                if !ours.has_genesis(folder) {
                    homeless.extend(those(folder, &["queue", "dead", TWINS]));
                    continue;
                }
                let [from, to] = [folder, &target].map(|it| it.join(GENESIS));
                let genesis = fs::read(&from).map_err(at(&from))?;
                files::replace(&to, &genesis, files::PRIVATE).map_err(at(&to))?;
            }
            ours.mend_owner(folder, &target)?;
            self.merge(entries(folder)?, &target)?;
        }
        // Only an archive can tell which of its files are sound.
        let newest = ours.known.iter().max_by_key(|it| it.epoch()).unwrap_or(&ours.known[0]);
        for (from, to) in std::mem::take(&mut self.archives) {
            match Archive::restore(&from, &to, newest, ours.chain) {
                Ok(true) => {}
                Ok(false) => self.put_off(&from),
                Err(error) => self.leave_out(&from, &error.to_string()),
            }
        }
        // No gateway starts in a folder without a genesis, but it takes up any epoch's blocks from its own.
        homeless.extend(theirs.last().into_iter().flat_map(|newest| those(newest, &["dead"])));
        self.merge(homeless, &locate(data, &ours.known[0])?.0)
    }

    /// Only its letters show whose it is. So a mailbox counts only once a header has its root, and a tally never.
    fn mail(&mut self, ours: &Ours, source: &Path, target: &Path) -> Result<(), DiskError> {
        let mut verified = Vec::new();
        for folder in ["in", "out"] {
            for path in entries(&source.join(folder))?.into_iter().filter(|it| !it.is_dir()) {
                match if_readable(is_own_mail(&path, &ours.known, ours.chain))? {
                    Some(true) => verified.push((path, target.join(folder))),
                    Some(false) => self.put_off(&path),
                    None => self.leave_out(&path, "it cannot be read"),
                }
            }
        }
        verified.into_iter().try_for_each(|(path, folder)| self.merge(vec![path], &folder))?;
        self.merge(those(source, &["unproven", OFFERED]), target)?;
        let mailboxes = [entries(&source.join("mailboxes"))?, those(source, &["mailbox"])];
        self.merge(mailboxes.concat(), &target.join(OFFERED))
    }

    fn put_off(&mut self, path: &Path) {
        self.lacks_an_epoch = true;
        self.leave_out(path, "no validator has shown its epoch");
    }

    fn leave_out(&mut self, path: &Path, why: &str) {
        tracing::error!(path = %path.display(), why, "a file of the backup is left out");
        self.has_left_out = true;
    }

    fn merge(&mut self, paths: Vec<PathBuf>, target: &Path) -> Result<(), DiskError> {
        files::make_folder(target).map_err(at(target))?;
        for from in paths {
            let to = target.join(from.file_name().unwrap_or_default());
            if ["owner", GENESIS, ASIDE].iter().any(|name| from.ends_with(name)) {
                continue;
            }
            if is_an_archive(&from) || is_an_archive(&to) {
                self.archives.push((from, to));
            } else if from.is_dir() {
                self.merge(entries(&from)?, &to)?
            } else {
                self.file(&from, &to)?
            }
        }
        Ok(())
    }

    fn file(&mut self, from: &Path, to: &Path) -> Result<(), DiskError> {
        let is_there = fs::exists(to).map_err(at(to))?;
        let own = if is_there { if_readable(fs::read(to).map_err(at(to)))? } else { None };
        let is_sound = |bytes: &[u8]| unsealed(bytes).is_some();
        let has_it = own.as_deref().is_some_and(is_sound);
        let bytes = match fs::read(from).map_err(at(from)) {
            Ok(bytes) => bytes,
            // Another block could take this one's place before the error has passed.
            Err(error) if !has_it && files::folder_of(to).ends_with("queue") => return Err(error),
            failed => {
                return if_readable(failed).map(|_| self.leave_out(from, "it cannot be read"));
            }
        };
        let are_twins = from.ends_with(TWINS) || from.ends_with(TWINS_COPY);
        if is_there && own.is_none() && (are_twins || is_sound(&bytes)) {
            set_aside(to)?;
        }
        if are_twins {
            let [theirs, own] = [from, to].map(|path| read_twins(files::folder_of(path)));
            write_twins(files::folder_of(to), &joined(theirs, &own))
        } else if has_it {
            merge_letters(from, to)
        // Even a damaged file keeps its block's place.
        } else if !is_there || is_sound(&bytes) {
            files::replace(to, &bytes, files::PRIVATE).map_err(at(to))
        } else {
            Ok(())
        }
    }
}

fn those(folder: &Path, names: &[&str]) -> Vec<PathBuf> {
    names.iter().map(|name| folder.join(name)).filter(|path| path.exists()).collect()
}

/// A backup may bring an earlier epoch's folder, whose ids the gateway in `home` has never known. A damaged
/// list is mended too. For a pair that is lost, the gateway asks the network, as one on a new disk does.
pub(crate) fn gather_twins(data: &Path, home: &Path) -> Result<(), DiskError> {
    let earlier = folders(data)?.iter().fold(Twins::new(), |all, it| joined(all, &read_twins(it)));
    let own = [TWINS, TWINS_COPY].map(|name| match fs::read(home.join(name)) {
        Err(error) if error.kind() == NotFound => Ok(None),
        bytes => bytes.map(Some).map_err(at(&home.join(name))),
    });
    let ([list, copy], all) = (own, joined(earlier, &read_twins(home)));
    // An error may pass, so the list is not written over.
    let own = [list?, if_readable(copy)?.flatten()];
    let sound = twin_files(&all).map(|it| Some(it.1.into_bytes()));
    if own == sound || all.is_empty() && own == [None, None] {
        return Ok(());
    }
    let _locks = vet_format(home).and_then(|()| lock_all(data))?;
    // A full disk must not stop the start for the sake of the copy.
    write_twins(home, &all).or_else(|error| if own[0] == sound[0] { Ok(()) } else { Err(error) })
}

/// A gateway that runs has locked the folder of its epoch.
fn lock_all(data: &Path) -> Result<Vec<fs::File>, DiskError> {
    folders(data)?.iter().filter(|it| it.join("owner").exists()).map(|it| lock(it)).collect()
}

/// A new disk works in `data` itself, until a backup brings the folder `home` of an epoch that is no
/// later. Its records of deaths move there, or the backup's copies of those blocks would go on.
pub(crate) fn gather_deaths(
    data: &Path,
    home: &Path,
    epoch: &ValidatorSet,
) -> Result<(), DiskError> {
    let owner = fs::read_to_string(data.join("owner")).unwrap_or_default();
    if home == data || epoch.ancestry().skip(1).any(|it| owner.contains(&it.hash().to_string())) {
        return Ok(());
    }
    vet_format(data).and_then(|()| vet_format(home))?;
    let (_locks, records) = (lock_all(data)?, entries(&data.join("dead"))?);
    let records = Vec::from_iter(records.into_iter().filter(|path| is_a_blocks_name(path)));
    Import::default().merge(records.clone(), &home.join("dead"))?;
    records.iter().try_for_each(|path| fs::remove_file(path).map_err(at(path)))
}
