//! Proving who is at each end of a socket, with commonware's SAKE key exchange.
//!
//! A caller first says what it wants and who it claims to be. Of each pair the lower index
//! connects, so that the two never race. The higher one only *knocks*, to ask for a connection.

use super::{Shared, cipher::Cipher};
use commonware_codec::{DecodeExt, Encode, FixedSize};
use commonware_cryptography::{
    ed25519,
    handshake::sake::{self, Ack, Syn, SynAck},
    transcript::Transcript,
};
use lattice_protocol::{
    ValidatorIndex,
    format::{MESH, UnknownVersion},
};
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    io,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Generous, since hundreds of validators may start at once on one machine.
pub const TIMEOUT: Duration = Duration::from_secs(10);
/// A greeting starts with this, and then the version as a digit.
const MAGIC: [u8; 3] = *b"LRM";
/// Anybody can claim another version, so that is logged no more often than this.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// An authenticated socket.
pub struct Session {
    pub stream: TcpStream,
    pub sending: Cipher,
    pub receiving: Cipher,
}

pub fn greeting(me: ValidatorIndex) -> Vec<u8> {
    [&MAGIC[..], &[b'0' + MESH.version], &me.to_le_bytes()].concat()
}

/// The index that a caller claims. Nothing is proven yet.
pub async fn read_greeting(stream: &mut TcpStream) -> io::Result<ValidatorIndex> {
    let mut greeting = [0; 6];
    stream.read_exact(&mut greeting).await?;
    parse_greeting(greeting)
}

fn parse_greeting([magic @ .., version, low, high]: [u8; 6]) -> io::Result<ValidatorIndex> {
    if magic != MAGIC {
        return Err(io::Error::other("not a validator"));
    }
    let from = ValidatorIndex::from_le_bytes([low, high]);
    let known = MESH.check(version.wrapping_sub(b'0'));
    known.inspect_err(|unknown| warn(from, unknown)).map_err(io::Error::other)?;
    Ok(from)
}

fn warn(from: ValidatorIndex, unknown: &UnknownVersion) {
    static WARNED: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warned = WARNED.lock();
    if warned.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
        *warned = Some(Instant::now());
        tracing::warn!("refused a caller that claims to be validator {from}: {unknown}");
    }
}

pub async fn dial(
    shared: &Shared,
    to: ValidatorIndex,
    mut stream: TcpStream,
) -> io::Result<Session> {
    let (state, syn) = sake::dial_start(rand::rng(), context(shared, to)?);
    stream.write_all(&[&greeting(shared.me)[..], &syn.encode()].concat()).await?;
    let answer: SynAck<ed25519::Signature> = read(&mut stream).await?;
    let (ack, transcript) = sake::dial_end(state, answer).map_err(io::Error::other)?;
    stream.write_all(&ack.encode()).await?;
    let [sending, receiving] = ciphers(&transcript);
    Ok(Session { stream, sending, receiving })
}

pub async fn answer(
    shared: &Shared,
    from: ValidatorIndex,
    mut stream: TcpStream,
) -> io::Result<Session> {
    let syn: Syn<ed25519::Signature> = read(&mut stream).await?;
    let started = sake::listen_start(rand::rng(), context(shared, from)?, syn);
    let (state, answer) = started.map_err(io::Error::other)?;
    stream.write_all(&answer.encode()).await?;
    let ack: Ack = read(&mut stream).await?;
    let transcript = sake::listen_end(state, ack).map_err(io::Error::other)?;
    let [receiving, sending] = ciphers(&transcript);
    Ok(Session { stream, sending, receiving })
}

fn context(
    shared: &Shared,
    peer: ValidatorIndex,
) -> io::Result<sake::Context<ed25519::PrivateKey, ed25519::PublicKey>> {
    let key = shared.peers.get(usize::from(peer)).and_then(|peer| peer.key.parsed());
    let key = key.ok_or_else(|| io::Error::other("no such validator"))?;
    // Timestamps are not used: a wrong clock must not cut a validator off, and a replayed opening
    // cannot be finished without its ephemeral key.
    let (identity, version) = (shared.identity.parsed(), sake::Version::V1);
    Ok(sake::Context::new(&shared.namespace, 0, 0..1, identity, key, version))
}

/// The dialer's cipher, then the listener's.
fn ciphers(transcript: &Transcript) -> [Cipher; 2] {
    [&b"from dialer"[..], b"from listener"].map(|from| Cipher::new(transcript.noise(from).random()))
}

async fn read<M: DecodeExt<()> + FixedSize>(stream: &mut TcpStream) -> io::Result<M> {
    let mut bytes = vec![0; M::SIZE];
    stream.read_exact(&mut bytes).await?;
    M::decode(bytes::Bytes::from(bytes)).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greeting_of_another_version_is_refused_as_such() {
        assert_eq!(parse_greeting(greeting(7).try_into().unwrap()).unwrap(), 7);
        let error = parse_greeting(*b"LRM9\0\0").unwrap_err();
        assert!(error.to_string().contains("format version 9"), "{error}");
    }
}
