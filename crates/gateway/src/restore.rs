//! Taking from a backup what the data directory lacks. A plain copy would replace sound files with
//! damaged ones, and a new token with a revoked one.

use crate::{
    crossing::{TWINS, locate},
    disk::{DiskError, at, is_a_blocks_name, unsealed, vet_format},
    leftovers::entries,
};
use lattice_files as files;
use lattice_protocol::{BlockId, ChainName, ValidatorSet};
use std::{
    collections::BTreeMap,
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
    if !source.exists() {
        return Ok(());
    }
    vet_format(data).and_then(|()| vet_format(&source))?;
    let owner = source.join("owner");
    let is_only_mail = !owner.exists() && entries(&source)? == [source.join("mail")];
    let owner = if is_only_mail {
        String::new()
    } else {
        fs::read_to_string(&owner).map_err(at(&owner))?
    };
    let known = [given.clone(), locate(data, given)?.1, locate(&source, given)?.1];
    let is_its = |epoch: &ValidatorSet| owner.ends_with(&format!(" {} {chain}\n", epoch.hash()));
    if !is_only_mail && !known.iter().any(|newest| newest.ancestry().any(is_its)) {
        return Err(DiskError::Foreign(source));
    }
    let is_data = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name != "token" && !name.starts_with("import")
    };
    merge(entries(&source)?.into_iter().filter(is_data).collect(), data)?;
    let mut names = (1..u32::MAX).map(|number| data.join(format!("imported-{number}")));
    let spent = names.find(|name| name.symlink_metadata().is_err()).unwrap_or_default();
    fs::rename(&source, &spent).map_err(at(&source))?;
    tracing::info!(folder = %spent.display(), "the backup is imported, and may be removed");
    Ok(())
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
    // The backup of a running gateway may lack letters for which this file vouches.
    if from.ends_with("mail/whole") {
        return Ok(());
    }
    if from.ends_with(TWINS) {
        let read = |json: &[u8]| {
            serde_json::from_slice::<BTreeMap<BlockId, BlockId>>(json).unwrap_or_default()
        };
        let mut twins = read(&bytes);
        if to.exists() {
            twins.extend(read(&fs::read(to).map_err(at(to))?));
        }
        let text = serde_json::json!(twins).to_string();
        return files::replace(to, text.as_bytes(), files::PRIVATE).map_err(at(to));
    }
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
    let pair = |digit: &str| format!(r#""{0}":"{0}""#, digit.repeat(64));
    let [one, other, both] =
        [pair("1"), pair("2"), pair("1") + "," + &pair("2")].map(|it| format!("{{{it}}}"));
    let table = [
        (TWINS.into(), Some(&*one), &*other, Some(&*both)), // Bug 1184.
        (block(1), Some(&*sound), "damaged", Some(&*sound)),
        (block(2), Some("damaged"), &*sound, Some(&*sound)),
        (block(3), None, &*sound, Some(&*sound)),
        (block(4), None, "damaged", None),
        ("dead/imports".into(), None, "kept", Some("kept")), // Bug 1183.
        ("mail/whole".into(), None, &*sound, None),          // Bug 1411.
        ("token".into(), Some("new"), "revoked", Some("new")),
    ];
    for folder in [data, &backup] {
        crate::Disk::open(folder, network.clone(), &chain(0)).unwrap();
        fs::create_dir(folder.join("mail")).unwrap();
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
