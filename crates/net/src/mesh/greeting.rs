//! A caller's first bytes, with which a member proves itself for the price of one hash.
//!
//! The key exchange takes a round trip and two signatures, and until it ends a member looks like
//! any stranger. So each pair of members also shares a key, by Diffie-Hellman between their
//! identity keys, and the greeting carries a MAC under it. That only decides who gets a place at
//! the listener. Who is at the other end of a session is still proven by the key exchange alone.

use super::Shared;
use commonware_codec::Encode;
use lattice_protocol::{
    ValidatorIndex,
    format::{MESH, UnknownVersion},
};
use parking_lot::Mutex;
use std::{
    io,
    time::{Duration, Instant, UNIX_EPOCH},
};

/// Anybody can claim another version, so that is logged no more often than this.
const WARN_EVERY: Duration = Duration::from_secs(60);
/// A greeting starts with this. The last byte is the version, as a digit.
const MAGIC: [u8; 4] = [b'L', b'R', b'M', b'0' + MESH.version];
/// The magic, the caller and the [`Tag`]. Every version begins so, since one port serves several epochs.
pub const OPENING_BYTES: usize = MAGIC.len() + size_of::<ValidatorIndex>() + size_of::<Tag>();
const CLAIM_BYTES: usize = OPENING_BYTES + 2 * size_of::<u64>();
pub const BYTES: usize = CLAIM_BYTES + blake3::OUT_LEN;
pub const REFUSAL_BYTES: usize = blake3::OUT_LEN;

/// Says which epoch a caller wants, and proves nothing.
pub type Tag = [u8; 8];

pub(super) fn tag_of(namespace: &[u8]) -> Tag {
    *blake3::hash(namespace).as_bytes().first_chunk().expect("a hash is longer")
}

pub fn tag_in(opening: &[u8; OPENING_BYTES]) -> Tag {
    *opening.last_chunk().expect("an opening is longer")
}

/// A greeting whose MAC holds. Whoever saw it on its way can send it again.
pub struct Greeting {
    pub from: ValidatorIndex,
    /// The caller's clock. It is compared only with the same caller's earlier greetings.
    pub sent_us: u64,
    /// The caller's process.
    pub boot: u64,
    pub bytes: [u8; BYTES],
}

pub fn write(shared: &Shared, to: ValidatorIndex) -> io::Result<Vec<u8>> {
    let sent_us = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64);
    let opening = [&MAGIC[..], &shared.me.to_le_bytes(), &tag_of(&shared.namespace)].concat();
    let claim = [&opening[..], &sent_us.to_le_bytes(), &shared.boot.to_le_bytes()].concat();
    Ok([&claim[..], mac(shared, to, &claim)?.as_bytes()].concat())
}

pub fn check(shared: &Shared, bytes: &[u8; BYTES]) -> io::Result<Greeting> {
    let (claim, shown) = bytes.split_at(CLAIM_BYTES);
    let (from, [sent_us, boot]) = parse(claim)?;
    // A `blake3::Hash` is compared in constant time.
    if from == shared.me || mac(shared, from, claim)? != *shown {
        return Err(io::Error::other("not a validator of this network"));
    }
    Ok(Greeting { from, sent_us, boot, bytes: *bytes })
}

/// The answer to a greeting whose place is taken. It covers the whole greeting, so it answers no other.
pub fn refusal(
    shared: &Shared,
    other: ValidatorIndex,
    greeting: &[u8],
) -> io::Result<[u8; REFUSAL_BYTES]> {
    Ok(mac(shared, other, greeting)?.into())
}

fn parse(claim: &[u8]) -> io::Result<(ValidatorIndex, [u64; 2])> {
    let Some([version, low, high, numbers @ ..]) = claim.strip_prefix(&MAGIC[..3]) else {
        return Err(io::Error::other("not a validator"));
    };
    let from = ValidatorIndex::from_le_bytes([*low, *high]);
    let known = MESH.check(version.wrapping_sub(b'0'));
    known.inspect_err(|unknown| warn(from, unknown)).map_err(io::Error::other)?;
    let [_tag, numbers @ ..]: [[u8; 8]; 3] =
        numbers.as_chunks().0.try_into().map_err(io::Error::other)?;
    Ok((from, numbers.map(u64::from_le_bytes)))
}

fn warn(from: ValidatorIndex, unknown: &UnknownVersion) {
    static WARNED: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warned = WARNED.lock();
    if warned.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
        *warned = Some(Instant::now());
        tracing::warn!("refused a caller that claims to be validator {from}: {unknown}");
    }
}

/// The claim names its sender, so it cannot be reflected, although both ways share the key.
fn mac(shared: &Shared, other: ValidatorIndex, claim: &[u8]) -> io::Result<blake3::Hash> {
    let key = shared.peers.get(usize::from(other)).and_then(|peer| {
        *peer.greeting_key.get_or_init(|| {
            let seed = shared.identity.parsed().encode();
            let ours = ed25519_dalek::SigningKey::try_from(&seed[..]).ok()?.to_scalar_bytes();
            let theirs = ed25519_dalek::VerifyingKey::from_bytes(&peer.key.0).ok()?;
            let secret = theirs.to_montgomery().mul_clamped(ours);
            let material = [&secret.as_bytes()[..], &shared.namespace].concat();
            Some(blake3::derive_key("lattice-relay mesh greeting", &material))
        })
    });
    Ok(blake3::keyed_hash(&key.ok_or_else(|| io::Error::other("no such validator"))?, claim))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greeting_of_another_version_is_refused_as_such() {
        assert_eq!(parse(&[&MAGIC[..], &[7], &[0; 25]].concat()).unwrap().0, 7);
        let error = parse(b"LRM9\0\0").unwrap_err();
        assert!(error.to_string().contains("format version 9"), "{error}");
    }
}
