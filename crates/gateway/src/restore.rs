//! Taking from a backup what the data directory lacks. A plain copy would replace sound files with
//! damaged ones, and a new token with a revoked one.

use crate::{
    crossing::{Epoch, GENESIS, TWINS, Twins, joined, locate, write_twins},
    disk::{DiskError, at, is_a_blocks_name, lock, unsealed, vet_format},
    leftovers::{entries, epoch_folders},
    mail::{OFFERED, merge_letters, vet_letters},
};
use lattice_files as files;
use lattice_protocol::{ChainName, Digest, ValidatorSet};
use std::{
    fs,
    io::ErrorKind::NotFound,
    path::{Path, PathBuf},
    sync::Arc,
};

/// Merges the folder `import`, if `data` has one, and then renames it. Its files are only read.
pub(crate) fn import(
    data: &Path,
    given: &Arc<ValidatorSet>,
    chain: &ChainName,
) -> Result<(), DiskError> {
    let source = data.join("import");
    if source.symlink_metadata().is_err() {
        return Ok(());
    }
    vet_format(data).and_then(|()| vet_format(&source))?;
    let _locks = lock_all(data)?;
    let is_data = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name != "token" && name != "lost+found" && !name.starts_with("import")
    };
    let paths = Vec::from_iter(entries(&source)?.into_iter().filter(is_data));
    // A mount leaves an empty folder behind.
    if paths.is_empty() && source.is_dir() {
        tracing::warn!(folder = %source.display(), "there is no backup in it");
        return Ok(());
    }
    let (owner, is_only_mail) = (source.join("owner"), paths == [source.join("mail")]);
    let owner = if is_only_mail {
        String::new()
    } else {
        fs::read_to_string(&owner).map_err(at(&owner))?
    };
    // The backup may have to mend the data directory first, or to complete an import that was cut short.
    let own = match locate(data, given) {
        Err(DiskError::Io(..)) => given.clone(),
        found => found?.1,
    };
    let (path, ending) = (data.join("owner"), format!(" {chain}\n"));
    if fs::read(&path).is_ok_and(|it| is_sound(&path, &it) && !it.ends_with(ending.as_bytes())) {
        return Err(DiskError::Foreign(data.into()));
    }
    let (newest, theirs) = locate(&source, given)?;
    let known = [given.clone(), own, theirs];
    let is_its = |epoch: &ValidatorSet| owner.ends_with(&format!(" {} {chain}\n", epoch.hash()));
    if is_only_mail {
        merge_mail(&source.join("mail"), &data.join("mail"), &known, chain)?;
    } else if known.iter().any(|newest| newest.ancestry().any(is_its)) {
        merge(paths, data)?;
        merge(entries(&newest.join("dead"))?, &locate(data, given)?.0.join("dead"))?;
    } else {
        return Err(DiskError::Foreign(source));
    }
    let mut names = (1..u32::MAX).map(|number| data.join(format!("imported-{number}")));
    let spent = names.find(|name| name.symlink_metadata().is_err()).unwrap_or_default();
    match fs::rename(&source, &spent) {
        Ok(()) => {
            tracing::info!(folder = %spent.display(), "the backup is imported, and may be removed")
        }
        // It may be a mount point.
        Err(error) => {
            tracing::warn!(folder = %source.display(), %error, "the backup is imported, as at each start until it is removed")
        }
    }
    Ok(())
}

/// Only its letters show whose it is. So a mailbox counts only once a header has its root, and a tally never.
fn merge_mail(
    source: &Path,
    target: &Path,
    known: &[Arc<ValidatorSet>],
    chain: &ChainName,
) -> Result<(), DiskError> {
    vet_letters(source, known, chain)?;
    let those = |names: &[&str]| {
        Vec::from_iter(names.iter().map(|name| source.join(name)).filter(|path| path.exists()))
    };
    merge(those(&["in", "out", "unproven", OFFERED]), target)?;
    merge(
        [entries(&source.join("mailboxes"))?, those(&["mailbox"])].concat(),
        &target.join(OFFERED),
    )
}

/// A backup may bring an earlier epoch's folder, whose ids the gateway in `home` has never known.
pub(crate) fn gather_twins(data: &Path, home: &Path) -> Result<(), DiskError> {
    let mut folders = epoch_folders(data)?;
    folders.sort();
    let of = |folder: &Path| read_twins(&fs::read(folder.join(TWINS)).unwrap_or_default());
    let earlier = folders.iter().fold(Twins::new(), |all, (_, folder)| joined(all, &of(folder)));
    let own = Epoch::in_folder(home)?.twins.borrow().clone();
    let all = joined(earlier, &own);
    if all == own {
        return Ok(());
    }
    let _locks = vet_format(home).and_then(|()| lock_all(data))?;
    write_twins(&home.join(TWINS), &all)
}

fn read_twins(json: &[u8]) -> Twins {
    serde_json::from_slice(json).unwrap_or_default()
}

/// A genesis and an owner have no checksum.
fn is_sound(path: &Path, bytes: &[u8]) -> bool {
    if path.ends_with(GENESIS) {
        ValidatorSet::from_json(bytes).is_ok()
    } else if path.ends_with("owner") {
        let text = String::from_utf8_lossy(bytes);
        matches!(Vec::from_iter(text.split([' ', '\n']))[..], [_, hash, chain, ""]
            if hash.parse::<Digest>().is_ok() && chain.parse::<ChainName>().is_ok())
    } else {
        unsealed(bytes).is_some()
    }
}

/// A gateway that runs has locked the folder of its epoch.
fn lock_all(data: &Path) -> Result<Vec<fs::File>, DiskError> {
    let folders = epoch_folders(data)?.into_iter().map(|(_, folder)| folder).chain([data.into()]);
    folders.filter(|it| it.join("owner").exists()).map(|it| lock(&it)).collect()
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
    merge(records.clone(), &home.join("dead"))?;
    records.iter().try_for_each(|path| fs::remove_file(path).map_err(at(path)))
}

fn merge(paths: Vec<PathBuf>, target: &Path) -> Result<(), DiskError> {
    files::make_folder(target).map_err(at(target))?;
    for from in paths {
        let to = target.join(from.file_name().unwrap_or_default());
        if from.is_dir() { merge(entries(&from)?, &to)? } else { merge_file(&from, &to)? }
    }
    Ok(())
}

fn merge_file(from: &Path, to: &Path) -> Result<(), DiskError> {
    let bytes = fs::read(from).map_err(at(from))?;
    if from.ends_with(TWINS) {
        let mut twins = read_twins(&bytes);
        if to.exists() {
            twins = joined(twins, &read_twins(&fs::read(to).map_err(at(to))?));
        }
        return write_twins(to, &twins);
    }
    let is_wanted = match fs::read(to) {
        // Even a damaged file keeps its block's place.
        Err(error) if error.kind() == NotFound => true,
        own => !is_sound(to, &own.map_err(at(to))?) && is_sound(from, &bytes),
    };
    if is_wanted {
        return files::replace(to, &bytes, files::PRIVATE).map_err(at(to));
    }
    merge_letters(from, to)
}

/// Bugs 1176 and 1177.
#[cfg(test)]
#[test]
fn a_backup_adds_what_is_lacking_and_replaces_nothing_sound() {
    use lattice_relay::testing::{Net, chain};
    let (data, network) = (tempfile::tempdir().unwrap(), Net::new(4, 0).validator_set);
    let (data, backup) = (data.path(), data.path().join("import"));
    let sound = format!("block\n{}\n", blake3::hash(b"block").to_hex());
    let block = |number| format!("queue/{number:020}-{}", "0".repeat(64));
    let pair = |digit: &str| format!(r#""{0}":"{0}""#, digit.repeat(64));
    let [one, other, both] =
        [pair("1"), pair("2"), pair("1") + "," + &pair("2")].map(|it| format!("{{{it}}}"));
    let table = [
        (TWINS.into(), Some(&*one), &*other, Some(&*both)), // Bug 1184.
        (block(1), Some(&*sound), "damaged", Some(&*sound)),
        (block(2), Some("damaged"), &*sound, Some(&*sound)),
        (block(3), None, &*sound, Some(&*sound)),
        (block(4), None, "damaged", Some("damaged")), // Bug 1584.
        ("dead/imports".into(), None, "kept", Some("kept")), // Bug 1183.
        ("token".into(), Some("new"), "revoked", Some("new")),
    ];
    for folder in [data, &backup] {
        crate::Disk::open(folder, network.clone(), &chain(0)).unwrap();
    }
    for (name, own, copy, _) in &table {
        own.iter().for_each(|own| fs::write(data.join(name), own).unwrap());
        fs::write(backup.join(name), copy).unwrap();
    }
    assert!(matches!(import(data, &network, &chain(1)), Err(DiskError::Foreign(_))));
    // Bug 1625.
    let running = crate::Disk::open(data, network.clone(), &chain(0)).unwrap();
    assert!(matches!(import(data, &network, &chain(0)), Err(DiskError::Locked(_))));
    assert!(!data.join(block(3)).exists());
    drop(running);
    import(data, &network, &chain(0)).unwrap();
    for (name, _, copy, kept) in table {
        assert_eq!(fs::read_to_string(data.join(&name)).ok().as_deref(), kept, "{name}");
        assert_eq!(fs::read_to_string(data.join("imported-1").join(name)).unwrap(), copy);
    }
}
