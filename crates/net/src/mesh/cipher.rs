//! Records: a length, then frames sealed with AES-256-GCM under a counted nonce.
//!
//! A record that is changed, dropped, repeated or moved fails to open, which ends the connection.

use super::frame::Violation;
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

pub const LENGTH_BYTES: usize = 4;
const TAG_BYTES: usize = 16;
/// The most plaintext in one record. An urgent message waits for no more than this.
pub const RECORD_BYTES: usize = 64_000;
/// At most 67 GB under one key, well within GCM's bounds.
const RECORDS_PER_KEY: u64 = 1 << 20;

/// One direction of a connection.
pub struct Cipher {
    secret: [u8; 32],
    key: LessSafeKey,
    records: u64,
}

impl Cipher {
    pub fn new(secret: [u8; 32]) -> Self {
        let key = blake3::derive_key("lattice mesh record key", &secret);
        let key = UnboundKey::new(&AES_256_GCM, &key).expect("the key has 32 bytes");
        Self { secret, key: LessSafeKey::new(key), records: 0 }
    }

    fn next_nonce(&mut self) -> Nonce {
        if self.records == RECORDS_PER_KEY {
            *self = Self::new(blake3::derive_key("lattice mesh next secret", &self.secret));
        }
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.records.to_le_bytes());
        self.records += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    /// Makes a record of `buffer`, which holds room for the length, then the plaintext.
    pub fn seal(&mut self, buffer: &mut Vec<u8>) {
        let (length, plain) = buffer.split_at_mut(LENGTH_BYTES);
        length.copy_from_slice(&(plain.len() as u32).to_le_bytes());
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), plain);
        buffer.extend_from_slice(tag.expect("a record is far below GCM's limit").as_ref());
    }

    /// Decrypts a whole record in place.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a [u8], Violation> {
        let nonce = self.next_nonce();
        let plain = self.key.open_in_place(nonce, Aad::empty(), &mut record[LENGTH_BYTES..]);
        plain.map(|plain| &*plain).map_err(|_| Violation("a record failed to open"))
    }
}

/// The whole length of the record that `bytes` start with, once that can be told.
pub fn record_len(bytes: &[u8]) -> Result<Option<usize>, Violation> {
    match bytes.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
        Some(plain) if plain > RECORD_BYTES => Err(Violation("a record is too long")),
        plain => Ok(plain.map(|plain| LENGTH_BYTES + plain + TAG_BYTES)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed(cipher: &mut Cipher) -> Vec<u8> {
        let mut record = b"....plain".to_vec();
        cipher.seal(&mut record);
        record
    }

    #[test]
    fn a_record_opens_only_unchanged_and_in_its_place() {
        let mut sender = Cipher::new([1; 32]);
        let (first, mut second) = (sealed(&mut sender), sealed(&mut sender));
        assert!(!first.windows(5).any(|window| window == b"plain"));
        assert!(Cipher::new([1; 32]).open(&mut second).is_err());
        for at in LENGTH_BYTES..first.len() {
            let mut changed = first.clone();
            changed[at] ^= 1;
            assert!(Cipher::new([1; 32]).open(&mut changed).is_err());
        }
        let mut receiver = Cipher::new([1; 32]);
        assert_eq!(receiver.open(&mut first.clone()), Ok(&b"plain"[..]));
        assert!(receiver.open(&mut first.clone()).is_err());
    }

    #[test]
    fn both_ends_change_keys_together() {
        let first = sealed(&mut Cipher::new([1; 32]));
        let worn = || Cipher { records: RECORDS_PER_KEY, ..Cipher::new([1; 32]) };
        let mut record = sealed(&mut worn());
        assert_ne!(record, first, "the nonce starts again, so the key must be new");
        assert_eq!(worn().open(&mut record), Ok(&b"plain"[..]));
    }
}
