//! Taking from a backup what the data directory lacks. A plain copy would replace sound files with
//! damaged ones, and a new token with a revoked one.

use crate::{
    crossing::locate,
    disk::{DiskError, at, is_a_blocks_name, unsealed, vet_format},
    leftovers::entries,
};
use lattice_files as files;
use lattice_protocol::{ChainName, ValidatorSet};
use std::{fs, io::ErrorKind::NotFound, path::Path, sync::Arc};

/// Merges the folder `import`, if `data` has one, and then renames it. Its files are only read.
pub(crate) fn import(
    data: &Path,
    given: &Arc<ValidatorSet>,
    chain: &ChainName,
) -> Result<(), DiskError> {
    let source = data.join("import");
    if !source.exists() {
        return Ok(());
    }
    vet_format(data).and_then(|()| vet_format(&source))?;
    let owner = source.join("owner");
    let owner = fs::read_to_string(&owner).map_err(at(&owner))?;
    let known = [given.clone(), locate(data, given)?.1, locate(&source, given)?.1];
    let is_its = |epoch: &ValidatorSet| owner.ends_with(&format!(" {} {chain}\n", epoch.hash()));
    if !known.iter().any(|newest| newest.ancestry().any(is_its)) {
        return Err(DiskError::Foreign(source));
    }
    merge(&source, data)?;
    let mut names = (1..u32::MAX).map(|number| data.join(format!("imported-{number}")));
    let spent = names.find(|name| name.symlink_metadata().is_err()).unwrap_or_default();
    fs::rename(&source, &spent).map_err(at(&source))?;
    tracing::info!(folder = %spent.display(), "the backup is imported, and may be removed");
    Ok(())
}

fn merge(source: &Path, target: &Path) -> Result<(), DiskError> {
    files::make_folder(target).map_err(at(target))?;
    for from in entries(source)? {
        let name = from.file_name().unwrap_or_default();
        if name == "token" || name.to_string_lossy().starts_with("import") {
            continue;
        }
        let to = target.join(name);
        if from.is_dir() { merge(&from, &to)? } else { merge_file(&from, &to)? }
    }
    Ok(())
}

fn merge_file(from: &Path, to: &Path) -> Result<(), DiskError> {
    let bytes = fs::read(from).map_err(at(from))?;
    let is_sound = unsealed(&bytes).is_some();
    let is_wanted = match fs::read(to) {
        _ if !is_sound && is_a_blocks_name(from) => {
            tracing::error!(path = %from.display(), "a damaged file of the backup is left out");
            false
        }
        Err(error) if error.kind() == NotFound => true,
        own => unsealed(&own.map_err(at(to))?).is_none() && is_sound,
    };
    if is_wanted {
        files::replace(to, &bytes, files::PRIVATE).map_err(at(to))?;
    }
    Ok(())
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
    let table = [
        (block(1), Some(&*sound), "damaged", Some(&*sound)),
        (block(2), Some("damaged"), &*sound, Some(&*sound)),
        (block(3), None, &*sound, Some(&*sound)),
        (block(4), None, "damaged", None),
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
    import(data, &network, &chain(0)).unwrap();
    for (name, _, copy, kept) in table {
        assert_eq!(fs::read_to_string(data.join(&name)).ok().as_deref(), kept, "{name}");
        assert_eq!(fs::read_to_string(data.join("imported-1").join(name)).unwrap(), copy);
    }
}
