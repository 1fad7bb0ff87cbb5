//! A producer's HTTP connections, behind its link if it has one.
//!
//! `reqwest` does not lend out its sockets. So its requests are handed to the connection pool of
//! `hyper` on which it is built, and that pool takes sockets of ours.

use super::{Link, Shaped, direct::Direct};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use hyper::{
    Uri,
    header::{CONNECTION, HeaderValue},
};
use hyper_util::{
    client::legacy::{
        self,
        connect::{Connect, Connected, Connection},
    },
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
use lattice_client::{Carrier, Error, IDLE_CONNECTIONS, IDLE_TIME};
use reqwest::{Body, Request, Response};
use std::{
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    net::TcpStream,
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout_at},
};

/// Stands in for a request that has no time limit.
const NO_LIMIT: Duration = Duration::from_secs(86_400);

/// All producers of a host share one process, and so one limit on open files. Hundreds of them in
/// trouble would use it up, and the drill could no longer watch. So a quarter is kept from them.
static FILES: LazyLock<Files> =
    LazyLock::new(|| Files::new(lattice_devnet::machine::raise_file_limit() / 4 * 3));

pub(super) struct Files {
    total: usize,
    free: Semaphore,
    rationed: AtomicU64,
}

impl Files {
    pub fn new(total: usize) -> Self {
        Self { total, free: Semaphore::new(total), rationed: AtomicU64::new(0) }
    }

    /// The socket counts against these files for as long as the permit lives.
    pub async fn connect(&self, to: &Uri) -> io::Result<(TcpStream, SemaphorePermit<'_>)> {
        let address = to.authority().ok_or(io::ErrorKind::InvalidInput)?;
        let file = self.free.acquire().await.map_err(io::Error::other)?;
        Ok((TcpStream::connect(address.as_str()).await?, file))
    }
}

/// Requests whose connection was not kept, because this process was short of open files.
pub fn rationed_requests() -> u64 {
    FILES.rationed.load(Ordering::Relaxed)
}

/// Whether producers that want a connection must now wait for an open file.
pub fn is_out_of_files() -> bool {
    FILES.free.available_permits() == 0
}

impl Link {
    /// A new pool of connections over this link.
    pub fn carrier(&self) -> Carrier {
        carrier(self.clone(), &FILES)
    }
}

/// A new pool of connections for a producer that has no link.
pub fn direct_carrier() -> Carrier {
    carrier(Direct(&FILES), &FILES)
}

pub(super) fn carrier(
    connector: impl Connect + Clone + Send + Sync + 'static,
    files: &'static Files,
) -> Carrier {
    let pool = legacy::Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_max_idle_per_host(IDLE_CONNECTIONS)
        .pool_idle_timeout(IDLE_TIME)
        .build(connector);
    Arc::new(move |request| send(pool.clone(), files, request).boxed())
}

async fn send(
    pool: legacy::Client<impl Connect + Clone + Send + Sync + 'static, Body>,
    files: &Files,
    mut request: Request,
) -> Result<Response, Error> {
    if files.free.available_permits() < files.total / 4 {
        request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        files.rationed.fetch_add(1, Ordering::Relaxed);
    }
    let failed = |cause: &dyn std::fmt::Debug| Error::Unreachable(format!("{cause:?}"));
    // As in `reqwest`, the time limit covers the answer's body too.
    let deadline = Instant::now() + request.timeout().copied().unwrap_or(NO_LIMIT);
    let answer = timeout_at(deadline, pool.request(request.try_into()?)).await;
    let answer = answer.map_err(|late| failed(&late))?.map_err(|cause| failed(&cause))?;
    let (head, body) = answer.into_parts();
    let pieces = Response::from(hyper::Response::new(Body::wrap(body))).bytes_stream();
    let pieces = stream::try_unfold(pieces, move |mut pieces| async move {
        let piece = timeout_at(deadline, pieces.next()).await?.transpose()?;
        anyhow::Ok(piece.map(|piece| (piece, pieces)))
    });
    Ok(hyper::Response::from_parts(head, Body::wrap_stream(pieces)).into())
}

impl tower_service::Service<Uri> for Link {
    type Response = TokioIo<Shaped>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, to: Uri) -> Self::Future {
        let link = self.clone();
        Box::pin(async move {
            // TCP's handshake takes a round trip.
            let delay = link.0.place.as_ref().and_then(|it| it.delay_to_port(to.port_u16()?));
            sleep(2 * delay.unwrap_or(link.0.delay)).await;
            let (socket, file) = FILES.connect(&to).await?;
            let mut stream = link.attach(socket);
            stream.file = Some(file);
            Ok(TokioIo::new(stream))
        })
    }
}

impl Connection for Shaped {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}
