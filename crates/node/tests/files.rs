//! Configuration and key files.

use lattice_files as files;
use lattice_node::{Config, ConfigError, ceremony::Plan, keyfile};
use lattice_protocol::{Digest, Seed, ValidatorKeys, ValidatorSet};
use std::{fs, os::unix::fs::PermissionsExt, path::Path};
use tempfile::TempDir;

const LEAST: &str = "genesis = 'g.json'\nkeys = '/etc/k'\ndata = 'data'\nlisten = '0.0.0.0:7400'\n";

fn load(dir: &Path, text: &str, environment: &[(&str, &str)]) -> Result<Config, ConfigError> {
    fs::write(dir.join("config.toml"), text).unwrap();
    let variable = |name: &str| Some(environment.iter().find(|pair| pair.0 == name)?.1.into());
    Config::load_with(&dir.join("config.toml"), variable)
}

#[test]
fn the_api_is_on_loopback_and_paths_follow_the_file() {
    let dir = TempDir::new().unwrap();
    let config = load(dir.path(), LEAST, &[]).unwrap();
    assert!(config.api.ip().is_loopback());
    assert_eq!((config.data, config.keys), (dir.path().join("data"), "/etc/k".into()));
}

#[test]
fn the_environment_overrides_the_file_and_the_result_can_be_saved() {
    let dir = TempDir::new().unwrap();
    let text = format!("{LEAST}checkers = 1\n[peers]\n3 = 'elsewhere:1'\n");
    let environment =
        [("LATTICE_DATA", "/7"), ("LATTICE_CHECKERS", "7"), ("LATTICE_API", "[::]:80")];
    let config = load(dir.path(), &text, &environment).unwrap();
    assert_eq!(
        (config.data.to_str(), config.checkers, config.api.port()),
        (Some("/7"), Some(7), 80)
    );
    assert_eq!(config.peers[&3], "elsewhere:1");
    config.save(&dir.path().join("saved.toml")).unwrap();
    assert_eq!(Config::load_with(&dir.path().join("saved.toml"), |_| None).unwrap(), config);
}

#[test]
fn a_wrong_setting_is_named() {
    let dir = TempDir::new().unwrap();
    let why = |text: &str, environment| {
        format!("{:#}", anyhow::Error::from(load(dir.path(), text, environment).unwrap_err()))
    };
    assert!(why(&format!("{LEAST}chekers = 2"), &[]).contains("chekers"));
    assert!(why(&format!("{LEAST}threads = 0"), &[]).contains("`threads`"));
    assert!(why("data = 'd'", &[]).contains("missing field `genesis`"));
    assert!(why("data = ", &[]).contains("line 1"));
    assert!(why(LEAST, &[("LATTICE_LISTEN", "nowhere")]).contains("`listen`"));
}

#[test]
fn an_encrypted_key_is_private_hidden_and_guarded_against_change() {
    let dir = TempDir::new().unwrap();
    let (path, seed) = (dir.path().join("key"), Seed([0xab; 32]));
    keyfile::write(&path, &seed, Some("open sesame")).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let text = fs::read_to_string(&path).unwrap();
    assert!(!text.contains("abababab"));
    assert_eq!(keyfile::read::<Seed>(&path, Some("open sesame")).unwrap(), seed);
    fs::write(&path, text.replace(r#""ciphertext":""#, r#""ciphertext":"00"#)).unwrap();
    let changed = keyfile::read::<Seed>(&path, Some("open sesame"));
    assert!(matches!(changed, Err(keyfile::Error::WrongPassphrase(_))));
}

#[test]
fn an_error_never_quotes_a_key() {
    let dir = TempDir::new().unwrap();
    keyfile::write(&dir.path().join("key"), &Seed([0xab; 32]), None).unwrap();
    let error = keyfile::read::<ValidatorKeys>(&dir.path().join("key"), None).unwrap_err();
    assert!(!format!("{:?}", anyhow::Error::from(error)).contains("abababab"));
}

#[test]
fn documents_of_another_version_are_refused_as_such_whatever_their_shape() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join(Digest::ZERO.to_string()).join("plan.json");
    files::create(&path, br#"{"new": [], "version": 200}"#, files::PRIVATE).unwrap();
    let errors = [
        keyfile::read::<Seed>(&path, None).unwrap_err().to_string(),
        Plan::load(dir.path(), Digest::ZERO).unwrap_err().to_string(),
        ValidatorSet::from_json(&fs::read(&path).unwrap()).unwrap_err().to_string(),
    ];
    assert!(errors.iter().all(|error| error.contains("format version 200")), "{errors:#?}");
}

/// Bug 244. The second passphrase is what an earlier release took from a file with such a mark.
#[test]
fn a_byte_order_mark_locks_no_key() {
    for passphrase in [None, Some("\u{feff}sesame")] {
        let dir = TempDir::new().unwrap();
        let (path, seed) = (dir.path().join("key"), Seed([0xab; 32]));
        keyfile::write(&path, &seed, passphrase).unwrap();
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
        assert_eq!(keyfile::read::<Seed>(&path, Some("sesame")).unwrap(), seed);
    }
}
