//! An account's key, kept as hex in a file that only its owner can read.

use std::io;
use std::path::Path;

pub use ed25519_dalek::SigningKey;
use hex::FromHex;

use crate::Error;
use crate::files::{self, Existing};
use crate::rules::Address;

/// Makes a key.
///
/// # Errors
/// If the file exists already, or cannot be written.
pub fn create(path: &Path) -> Result<SigningKey, Error> {
    let seed: [u8; 32] = rand::random();
    files::write(path, format!("{}\n", hex::encode(seed)).as_bytes(), Existing::Keep)?;
    Ok(SigningKey::from_bytes(&seed))
}

/// Reads a key.
///
/// # Errors
/// If the file cannot be read, or holds no key.
pub fn load(path: &Path) -> Result<SigningKey, Error> {
    let seed = files::read(path, |bytes| {
        let text = lattice_files::text(bytes)?;
        FromHex::from_hex(text.trim()).map_err(|_| io::Error::other("not an account's key"))
    })?;
    Ok(SigningKey::from_bytes(&seed))
}

/// The account that a key controls.
pub fn address(key: &SigningKey) -> Address {
    key.verifying_key().to_bytes()
}
