//! Secrets on disk: JSON that only its owner can read, sealed with a passphrase if one is given.
//!
//! A producer's, owner's or registrar's file holds a [`lattice_protocol::Seed`]. A validator's
//! holds [`lattice_protocol::ValidatorKeys`]. No error quotes a file's contents.

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, aead::Aead};
use lattice_files as files;
use lattice_protocol::{
    Seed,
    format::{KEY_FILE, UnknownVersion},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

/// RFC 9106's second recommended setting for Argon2id.
const MEMORY_KIB: u32 = 64 << 10;
const PASSES: u32 = 3;
const LANES: u32 = 4;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the key file {0}")]
    File(PathBuf, #[source] io::Error),
    #[error("{0} exists already, and a key is never overwritten")]
    Exists(PathBuf),
    #[error("others can use the key file {0} (mode {1:o}); run `chmod 600 {0}`")]
    Loose(PathBuf, u32),
    #[error("{0} is damaged, or holds another kind of key")]
    Malformed(PathBuf),
    #[error("cannot read {0}: {1}")]
    Version(PathBuf, UnknownVersion),
    #[error("{0} is encrypted; set LATTICE_PASSPHRASE or LATTICE_PASSPHRASE_FILE")]
    Locked(PathBuf),
    #[error("the passphrase does not open {0}; spaces count, also at its end")]
    WrongPassphrase(PathBuf),
}

#[derive(Serialize, Deserialize)]
struct Contents<T> {
    version: u8,
    secret: T,
}

fn to_json(secret: impl Serialize) -> serde_json::Result<Zeroizing<Vec<u8>>> {
    serde_json::to_vec(&Contents { version: KEY_FILE.version, secret }).map(Zeroizing::new)
}

fn from_json<T: DeserializeOwned>(json: &[u8]) -> Option<T> {
    serde_json::from_slice(json).ok().map(|contents: Contents<T>| contents.secret)
}

#[derive(Serialize, Deserialize)]
enum Encrypted {
    #[serde(rename = "argon2id-xchacha20poly1305")]
    V1 {
        #[serde(with = "hex")]
        salt: [u8; 16],
        #[serde(with = "hex")]
        nonce: [u8; 24],
        #[serde(with = "hex")]
        ciphertext: Vec<u8>,
    },
}

fn cipher(passphrase: &str, salt: &[u8; 16]) -> XChaCha20Poly1305 {
    let params = Params::new(MEMORY_KIB, PASSES, LANES, None).expect("the constants are in range");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(passphrase.as_bytes(), salt, &mut *key)
        .expect("the salt and the key have valid lengths");
    XChaCha20Poly1305::new((&*key).into())
}

/// Writes a new key file with mode 0600. It never replaces one.
pub fn write(path: &Path, secret: &impl Serialize, passphrase: Option<&str>) -> Result<(), Error> {
    let mut bytes = to_json(secret).map_err(|_| Error::Malformed(path.into()))?;
    if let Some(passphrase) = passphrase {
        let (salt, nonce): (_, [u8; 24]) = rand::random();
        let ciphertext = cipher(passphrase, &salt).encrypt(&nonce.into(), &bytes[..]);
        let ciphertext = ciphertext.expect("a key is far below the cipher's limit");
        bytes = to_json(Encrypted::V1 { salt, nonce, ciphertext }).expect("only hex");
    }
    bytes.push(b'\n');
    files::create(path, &bytes, files::PRIVATE).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => Error::Exists(path.into()),
        _ => Error::File(path.into(), error),
    })
}

/// Root may let one group read a key. That is how Kubernetes gives a secret to a pod, which cannot change it.
fn is_private(mode: u32, owner: u32, reader: u32) -> bool {
    let is_handed_down = owner == 0 && (mode == 0o440 || mode == 0o640 && reader != 0);
    mode & 0o077 == 0 || is_handed_down
}

/// Reads a key file, unless it is open to others. A plain file ignores `passphrase`.
pub fn read<T: DeserializeOwned>(path: &Path, passphrase: Option<&str>) -> Result<T, Error> {
    let failed = |error| Error::File(path.into(), error);
    let mut file = File::open(path).map_err(failed)?;
    let metadata = file.metadata().map_err(failed)?;
    let mode = metadata.mode() & 0o777;
    if !is_private(mode, metadata.uid(), rustix::process::geteuid().as_raw()) {
        return Err(Error::Loose(path.into(), mode));
    }
    let mut bytes = Zeroizing::new(Vec::new());
    file.read_to_end(&mut bytes).map_err(failed)?;
    bytes = Zeroizing::new(files::text(&bytes).map_err(failed)?.into());
    KEY_FILE.check_json(&bytes).map_err(|unknown| Error::Version(path.into(), unknown))?;
    if let Some(Encrypted::V1 { salt, nonce, ciphertext }) = from_json(&bytes) {
        let passphrase = passphrase.ok_or_else(|| Error::Locked(path.into()))?;
        let open =
            |passphrase: &str| cipher(passphrase, &salt).decrypt(&nonce.into(), &*ciphertext);
        // An earlier release took a passphrase file's byte order mark for a part of the passphrase.
        let opened = open(passphrase).or_else(|_| open(&format!("\u{feff}{passphrase}")));
        bytes = Zeroizing::new(opened.map_err(|_| Error::WrongPassphrase(path.into()))?);
    }
    from_json(&bytes).ok_or_else(|| Error::Malformed(path.into()))
}

/// The seed in a plain key file, or in a validator's.
pub fn read_seed(path: &Path, passphrase: Option<&str>) -> Result<Seed, Error> {
    read(path, passphrase).map(AnySeed::seed)
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum AnySeed {
    Plain(Seed),
    Validators { seed: Seed },
}

impl AnySeed {
    pub fn seed(self) -> Seed {
        let (Self::Plain(seed) | Self::Validators { seed }) = self;
        seed
    }
}

/// The passphrase in `LATTICE_PASSPHRASE`, or in the file that `LATTICE_PASSPHRASE_FILE` names.
pub fn passphrase_from_environment() -> Result<Option<String>, Error> {
    if let Ok(passphrase) = std::env::var("LATTICE_PASSPHRASE") {
        return Ok(Some(passphrase));
    }
    let Some(path) = std::env::var_os("LATTICE_PASSPHRASE_FILE") else { return Ok(None) };
    let text = files::read_text(path.as_ref()).map_err(|error| Error::File(path.into(), error))?;
    Ok(Some(text.trim_end_matches(['\r', '\n']).into()))
}

#[cfg(test)]
#[test]
fn only_root_may_share_a_key_and_only_for_reading() {
    for (mode, owner, reader) in [(0o600, 7, 7), (0o440, 0, 7), (0o640, 0, 7), (0o440, 0, 0)] {
        assert!(is_private(mode, owner, reader), "{mode:o}");
    }
    for (mode, owner, reader) in [(0o440, 7, 7), (0o660, 0, 7), (0o444, 0, 7), (0o640, 0, 0)] {
        assert!(!is_private(mode, owner, reader), "{mode:o}");
    }
}
