//! What a service and the validator of one epoch say to each other. They may be of different releases, so
//! this never changes, but for more kinds of notes.
//!
//! The hatch is a Unix socket on the validator's standard input. The service has the ports, and passes each
//! connection through it, so it copies no byte. When it closes the hatch, the validator stops.

use axum::{
    body::Body,
    extract::Request,
    http::{HeaderValue, Version, header::CONNECTION},
    response::Response,
};
use borsh::{BorshDeserialize, BorshSerialize};
use hyper_util::rt::TokioIo;
use lattice_http::{Code, Problem, wire::GENESIS_HEADER};
use lattice_protocol::{Digest, encode};
use std::{
    io::{self, ErrorKind},
    net::IpAddr,
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd},
        unix::net::UnixStream,
    },
};
use tokio::io::Interest;
use uds::UnixStreamExt;

/// This variable tells a validator that it has a hatch. It holds the number of its epoch.
pub const EPOCH: &str = "LATTICE_EPOCH_OF_SERVICE";
/// Each note is padded to this.
const NOTE_BYTES: usize = 64;

/// Who is to answer a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Addressee {
    Service,
    /// The validator that gets the API's connections, which is that of the newest epoch.
    Front,
    Genesis(Digest),
    Epoch(u32),
}

impl Addressee {
    pub fn of(request: &Request) -> Self {
        let header = request.headers().get(GENESIS_HEADER);
        let genesis = header.and_then(|it| it.to_str().ok()?.parse().ok());
        let mut pairs = request.uri().query().unwrap_or_default().split('&');
        let epoch = pairs.find_map(|it| it.strip_prefix("epoch=")?.parse().ok());
        let unnamed = match request.uri().path() {
            "/readyz" | "/metrics" | "/v1/status" => Self::Service,
            path if path.starts_with("/v1/service") => Self::Service,
            _ => Self::Front,
        };
        genesis.map(Self::Genesis).or(epoch.map(Self::Epoch)).unwrap_or(unnamed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// With a connection to the port for validators.
    Peer,
    /// With a connection to the API's port.
    Caller,
    /// With a Unix socket, on which one request comes. A validator sends it to the service, which sends it on.
    Request(Addressee, IpAddr),
    /// Whether this validator is the front.
    Front(bool),
    /// The validator has read its disk, and takes connections.
    Started,
    /// Its predecessor has closed for it, if it has one.
    Linked,
}

pub struct Hatch {
    socket: UnixStream,
    /// The same socket, for waiting until it is ready.
    watched: tokio::net::UnixStream,
}

impl Hatch {
    /// Call it within a tokio runtime.
    pub fn new(socket: UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        Ok(Self { watched: tokio::net::UnixStream::from_std(socket.try_clone()?)?, socket })
    }

    pub async fn send(&self, note: Note, socket: Option<OwnedFd>) -> io::Result<()> {
        let mut bytes = encode(&note);
        bytes.resize(NOTE_BYTES, 0);
        let sockets = Vec::from_iter(socket.iter().map(AsRawFd::as_raw_fd));
        let send = || self.socket.send_fds(&bytes, &sockets);
        // A Unix socket takes so short a message whole or not at all.
        self.watched.async_io(Interest::WRITABLE, send).await.map(drop)
    }

    /// Fails once the other end is closed. A socket is missing if this process may open no more files.
    pub async fn receive(&self) -> io::Result<(Note, Option<OwnedFd>)> {
        loop {
            let (mut bytes, mut sockets) = ([0; NOTE_BYTES], [-1]);
            let receive = || self.socket.recv_fds(&mut bytes, &mut sockets);
            let (length, count) = self.watched.async_io(Interest::READABLE, receive).await?;
            #[allow(unsafe_code)]
            // SAFETY: the kernel has just opened it for this call, so nothing else owns it.
            let socket = (count == 1).then(|| unsafe { OwnedFd::from_raw_fd(sockets[0]) });
            if length != NOTE_BYTES {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if let Ok(note) = Note::deserialize(&mut &bytes[..]) {
                return Ok((note, socket));
            }
        }
    }
}

/// Has another process answer `request`. `pass` takes a socket there.
pub async fn ask(
    mut request: Request,
    pass: impl AsyncFnOnce(OwnedFd) -> io::Result<()>,
) -> Result<Response, Problem> {
    *request.version_mut() = Version::HTTP_11;
    let answer = async {
        let (near, far) = tokio::net::UnixStream::pair()?;
        pass(far.into_std()?.into()).await?;
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(near)).await?;
        tokio::spawn(connection);
        anyhow::Ok(sender.send_request(request).await?.map(Body::new))
    };
    answer.await.map_err(|why| {
        Code::NotSynced.because(format!("the validator of that epoch does not answer: {why}"))
    })
}

/// The caller's next connection then goes straight to the front.
pub fn hang_up_after(mut response: Response) -> Response {
    response.headers_mut().append(CONNECTION, HeaderValue::from_static("close"));
    response
}
