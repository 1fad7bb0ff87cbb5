use super::*;
use lattice_relay::testing::{Net, chain};

/// Bugs 1176 and 1177.
#[test]
fn a_backup_adds_what_is_lacking_and_replaces_nothing_sound() {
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
    assert!(matches!(import(data, vec![network.clone()], &chain(1)), Err(DiskError::Foreign(_))));
    // Bug 1625.
    let running = crate::Disk::open(data, network.clone(), &chain(0)).unwrap();
    assert!(matches!(import(data, vec![network.clone()], &chain(0)), Err(DiskError::Locked(_))));
    assert!(!data.join(block(3)).exists());
    drop(running);
    import(data, vec![network.clone()], &chain(0)).unwrap();
    for (name, _, copy, kept) in table {
        assert_eq!(fs::read_to_string(data.join(&name)).ok().as_deref(), kept, "{name}");
        assert_eq!(fs::read_to_string(data.join("imported-1").join(name)).unwrap(), copy);
    }
}
