//! Proving who is at each end of a socket, with commonware's SAKE key exchange.
//!
//! A caller first sends its `greeting`, which says who it is. Of each pair the lower index
//! connects, so that the two never race. The higher one only sends a *reconnect request*, to ask
//! for a connection.

use super::{
    Shared,
    cipher::Cipher,
    greeting::{self, Greeting},
    rivals,
};
use commonware_codec::{DecodeExt, Encode, FixedSize};
use commonware_cryptography::{
    ed25519,
    handshake::sake::{self, Ack, Syn, SynAck},
    transcript::Transcript,
};
use lattice_protocol::ValidatorIndex;
use rand::RngExt;
use std::{io, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Generous, since hundreds of validators may start at once on one machine.
pub const TIMEOUT: Duration = Duration::from_secs(10);

/// An authenticated socket.
pub struct Session {
    pub stream: TcpStream,
    pub sending: Cipher,
    pub receiving: Cipher,
}

pub async fn dial(
    shared: &Shared,
    to: ValidatorIndex,
    mut stream: TcpStream,
) -> io::Result<Session> {
    let (state, syn) = sake::dial_start(rand::rng(), context(shared, to)?);
    let greeting = greeting::write(shared, to)?;
    stream.write_all(&[&greeting[..], &syn.encode()].concat()).await?;
    let mut start = [0; greeting::REFUSAL_BYTES];
    stream.read_exact(&mut start).await?;
    rivals::heed(shared, to, &greeting, &start)?;
    let answer: SynAck<ed25519::Signature> = read(&mut start.chain(&mut stream)).await?;
    let (ack, transcript) = sake::dial_end(state, answer).map_err(io::Error::other)?;
    stream.write_all(&ack.encode()).await?;
    let [sending, receiving] = ciphers(&transcript);
    Ok(Session { stream, sending, receiving })
}

pub async fn answer(
    shared: &Shared,
    (greeting, is_fresh): (&Greeting, bool),
    mut stream: TcpStream,
) -> io::Result<Session> {
    let (from, syn): (_, Syn<ed25519::Signature>) = (greeting.from, read(&mut stream).await?);
    rivals::admit(shared, (greeting, is_fresh), &mut stream).await?;
    let started = sake::listen_start(rand::rng(), context(shared, from)?, syn);
    let (state, answer) = started.map_err(io::Error::other)?;
    stream.write_all(&answer.encode()).await?;
    let ack: Ack = read(&mut stream).await?;
    let transcript = sake::listen_end(state, ack).map_err(io::Error::other)?;
    shared.peers[usize::from(from)].seat.on_dialed_by(greeting.boot);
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

async fn read<M: DecodeExt<()> + FixedSize>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<M> {
    let mut bytes = vec![0; M::SIZE];
    stream.read_exact(&mut bytes).await?;
    M::decode(bytes::Bytes::from(bytes)).map_err(io::Error::other)
}
