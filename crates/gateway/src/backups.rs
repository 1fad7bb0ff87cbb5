//! Taking from a backup what the data directory lacks. A plain copy would replace sound files with
//! damaged ones, and a new token with a revoked one.

use crate::{
    archive::{ARCHIVE_NOTE, Archive},
    epochs,
    folder::{
        DiskError, at, chain_in, earlier_owner, entries, lock, owner, tag_of, unsealed, vet_format,
    },
    log::{self, FACTS, QUEUE},
    mail::{OFFERED, is_own_mail, merge_letters},
};
use lattice_client::Client;
use lattice_files as files;
use lattice_protocol::{ChainName, ValidatorSet};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

const EIO: i32 = 5;
/// A folder for files that an import has replaced although they may yet be of use.
const ASIDE: &str = "set-aside";
/// The last backup's [`ARCHIVE_NOTE`].
const IMPORTED_NOTE: &str = "imported-archive-path";

/// The gateway's chain, and the epochs of its network that are known.
struct Ours<'a> {
    known: Vec<Arc<ValidatorSet>>,
    chain: &'a ChainName,
}

fn owner_in(folder: &Path) -> String {
    fs::read_to_string(folder.join("owner")).unwrap_or_default()
}

fn is_an_archive(folder: &Path) -> bool {
    owner_in(folder).starts_with("archive-")
}

/// Whether `root` is that of this `owner`. Its own file has no checksum, so its records outweigh that.
/// It fails if `root` is another's, and is false if nothing tells.
fn is_of(root: &Path, owner: &str) -> Result<bool, DiskError> {
    let (written, mut tags) = (owner_in(root), Vec::new());
    let is_named = written == owner || written == earlier_owner(owner);
    if !is_named {
        let paths = [entries(&root.join(FACTS))?, entries(&root.join(QUEUE))?].concat();
        tags.extend(paths.iter().filter_map(|path| Some(log::read_record(path)?.0)));
    }
    if is_named || tags.contains(&tag_of(owner)) {
        return Ok(true);
    } else if chain_in(&written).is_some() {
        vet_format(root)?;
    } else if tags.is_empty() && !is_an_archive(root) {
        return Ok(false);
    }
    Err(DiskError::Foreign(root.into()))
}

/// Merges the folder `import`, if there is one. It may be from a later epoch than the `given` one.
pub(crate) async fn take_in(
    given: &Client,
    data: &Path,
    chain: &ChainName,
) -> Result<Import, DiskError> {
    if data.join("import").symlink_metadata().is_err() {
        return Ok(Import::default());
    }
    let _lock = data.join("owner").exists().then(|| lock(data)).transpose()?;
    let newest = given.clone().newest().await;
    let own = owner(given.validator_set(), chain);
    let (source, path) = (data.join("import"), data.join("owner"));
    let is_ours = is_of(data, &own)?;
    let is_named = [earlier_owner(&own), own.clone()].contains(&owner_in(data));
    if path.exists() && !is_named && (is_ours || is_of(&source, &own)?) {
        if_readable(fs::read(&path).map_err(at(&path)))?;
        set_aside(&path)?;
        files::replace(&path, own.as_bytes(), files::PRIVATE).map_err(at(&path))?;
    }
    import(data, vec![given.validator_set().clone(), newest.validator_set().clone()], chain)
}

/// Merges the folder `import`, and then renames it. Its files are only read. The gateway's genesis is
/// the first of the epochs that are `known`.
pub(crate) fn import(
    data: &Path,
    mut known: Vec<Arc<ValidatorSet>>,
    chain: &ChainName,
) -> Result<Import, DiskError> {
    let source = data.join("import");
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
    let is_mail = paths == [source.join("mail")];
    if !is_mail && !is_of(&source, &owner(&known[0], chain))? {
        return Err(DiskError::Nameless(source));
    }
    known.extend([epochs::kept(data)?, epochs::kept(&source)?].into_iter().flatten());
    let (ours, mut import) = (Ours { known, chain }, Import::default());
    if is_mail {
        import.mail(&ours, &source.join("mail"), &data.join("mail"))?;
    } else {
        import.archive_note(&source, data)?;
        import.all(&ours, paths, data)?;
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

    fn all(&mut self, ours: &Ours, paths: Vec<PathBuf>, data: &Path) -> Result<(), DiskError> {
        self.merge(paths, data)?;
        // Only an archive can tell which of its files are sound.
        let newest = ours.known.iter().max_by_key(|it| it.epoch()).unwrap_or(&ours.known[0]);
        for (from, to) in std::mem::take(&mut self.archives) {
            match Archive::restore(&from, &to, newest, ours.chain) {
                Ok(true) => {}
                Ok(false) => self.put_off(&from),
                Err(error) => self.leave_out(&from, &error.to_string()),
            }
        }
        Ok(())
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
            if ["owner", ASIDE].iter().any(|name| from.ends_with(name)) {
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
        let is_sound = |path: &Path, bytes: &[u8]| match log::key_of(path) {
            Some(_) if [FACTS, QUEUE].iter().any(|it| files::folder_of(path).ends_with(it)) => {
                log::is_sound(path)
            }
            _ => unsealed(bytes).is_some(),
        };
        let has_it = own.as_deref().is_some_and(|own| is_sound(to, own));
        let bytes = match fs::read(from).map_err(at(from)) {
            Ok(bytes) => bytes,
            // Another block could take this one's place before the error has passed.
            Err(error) if !has_it && files::folder_of(to).ends_with(QUEUE) => return Err(error),
            failed => {
                return if_readable(failed).map(|_| self.leave_out(from, "it cannot be read"));
            }
        };
        let is_sound = is_sound(from, &bytes);
        if is_there && own.is_none() && is_sound {
            set_aside(to)?;
        }
        if has_it {
            merge_letters(from, to)
        // Even a damaged file keeps its block's place.
        } else if !is_there || is_sound {
            files::replace(to, &bytes, files::PRIVATE).map_err(at(to))
        } else {
            Ok(())
        }
    }
}

fn those(folder: &Path, names: &[&str]) -> Vec<PathBuf> {
    names.iter().map(|name| folder.join(name)).filter(|path| path.exists()).collect()
}
