//! The sockets under a client's requests. They ask for BBR, which random loss does not slow, and a
//! [`watchdog`] ends those that their path no longer carries. `journal/decisions/network/first-mile.md`
//! has the figures.

mod loss;
mod system;
mod watchdog;

pub(crate) use loss::{is_lossy, until_lossy};
pub(crate) use watchdog::is_cut;

use crate::resolver::Resolver;
use futures::{FutureExt, future::BoxFuture};
use hyper::Uri;
use hyper_util::{
    client::legacy::connect::{Connected, Connection},
    rt::TokioIo,
};
use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpSocket, TcpStream},
};
use watchdog::{Path, Watched};

/// Opens a client's sockets, for a [`carrier`](crate::carrier) that adds something to them.
#[derive(Clone)]
pub struct Connector;

impl tower_service::Service<Uri> for Connector {
    type Response = TokioIo<Socket>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, to: Uri) -> Self::Future {
        Box::pin(async move {
            let addresses = Resolver::addresses(&to).await?;
            lattice_names::race(&addresses, Socket::open).await.map(TokioIo::new)
        })
    }
}

/// What a [`Connector`] opens.
pub struct Socket {
    watched: Arc<Watched>,
    /// It ends with the reason to give the connection up. Reads poll it, and HTTP always waits for one.
    watchdog: BoxFuture<'static, &'static str>,
    verdict: Option<&'static str>,
}

impl Socket {
    async fn open(to: SocketAddr) -> io::Result<Self> {
        let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        let path = Path::to(to);
        socket.set_nodelay(true)?;
        let has_bbr = system::tune(&socket, path.segment_bytes())?;
        let watched = Arc::new(Watched::new(socket.connect(to).await?, has_bbr));
        Ok(Self { watchdog: path.watch(watched.clone()).boxed(), watched, verdict: None })
    }

    /// Does `step` when the socket is `ready` for it, unless the connection has been given up.
    fn poll_io<T>(
        &self,
        cx: &mut Context,
        ready: fn(&TcpStream, &mut Context) -> Poll<io::Result<()>>,
        mut step: impl FnMut(&TcpStream) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        if let Some(why) = self.verdict {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionAborted, why)));
        }
        loop {
            ready!(ready(&self.watched.stream, cx))?;
            match step(&self.watched.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                done => return Poll::Ready(done),
            }
        }
    }
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.verdict.is_none()
            && let Poll::Ready(why) = self.watchdog.poll_unpin(cx)
        {
            self.verdict = Some(why);
        }
        ready!(self.poll_io(cx, TcpStream::poll_read_ready, |it| it.try_read_buf(buffer)))?;
        self.watched.note_read();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let write = |it: &TcpStream| it.try_write_vectored(pieces);
        let written = ready!(self.poll_io(cx, TcpStream::poll_write_ready, write))?;
        self.watched.note_write(written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(
            socket2::SockRef::from(&self.watched.stream).shutdown(std::net::Shutdown::Write),
        )
    }
}
