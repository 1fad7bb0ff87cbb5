//! Accepting connections, with a bound on their number, their buffers and their idle time.

use super::{
    Permit, Permits, Tls, events,
    half_closed::{Upload, may_half_close},
    public,
    rate::{self, Rate},
    unparsed::{Counted, Filter, Owed},
};
use crate::{Code, Problem};
use axum::{
    Extension, Router,
    middleware::{from_fn, from_fn_with_state},
};
use futures::{Stream, StreamExt, TryFutureExt};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    num::NonZeroU32,
    sync::{Arc, LazyLock},
    task::Poll,
    time::Duration,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

/// Beyond this, the address that has most loses the one that has gone longest without a request.
const CONNECTIONS: usize = 2048;
const BUFFER_BYTES: usize = 128 << 10;
/// For a request's head, and so also between requests.
const IDLE_TIME: Duration = Duration::from_secs(30);
const LINGER_TIME: Duration = Duration::from_secs(10);
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

/// Where callers come in, and on what terms.
pub struct Door {
    pub listener: TcpListener,
    pub tls: Option<Tls>,
    /// For each address but this machine's own.
    pub reads_per_second: Option<NonZeroU32>,
}

impl From<TcpListener> for Door {
    fn from(listener: TcpListener) -> Self {
        Self { listener, tls: None, reads_per_second: None }
    }
}

/// A connection, and who has opened it.
pub struct Call<S> {
    pub stream: S,
    pub from: IpAddr,
    /// By another process of this server, which has done the TLS.
    pub is_forwarded: bool,
}

/// Among the extensions of a request that came on a [forwarded](Call::is_forwarded) connection.
#[derive(Clone, Copy)]
pub struct Forwarded;

/// Where a request came from. [`serve`] puts it among each request's extensions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller(pub IpAddr);

tokio::task_local! {
    /// Each connection has a task, in which its requests run.
    static CALLER: Caller;
}

impl Caller {
    /// Whose request this task is serving. All other tasks count as one caller.
    pub fn current() -> Self {
        CALLER.try_with(|caller| *caller).unwrap_or(Self(Ipv4Addr::UNSPECIFIED.into()))
    }
}

impl From<IpAddr> for Caller {
    /// In IPv6 one machine has a whole /64 to choose from.
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V6(long) => Self(Ipv6Addr::from_bits(long.to_bits() >> 64 << 64).into()),
            short => Self(short),
        }
    }
}

/// The connection that a request came on. [`serve`] puts it among each request's extensions.
#[derive(Clone)]
pub struct Connection(Arc<Permit>);

impl Connection {
    /// How many may be reserved at once, so that as many are left for everybody else.
    pub fn reservable(&self) -> usize {
        self.0.permits().capacity() / 2
    }

    /// Has its server take at least so many connections from now on, if there are files for them.
    pub fn make_room_for(&self, connections: usize) {
        self.0.permits().widen_to(connections.min(*MOST_FILES));
    }

    /// No other connection can take this one's place while the result lives. It is for requests
    /// that have shown a right to be here, and whose number something else bounds.
    pub fn reserve(self) -> impl Send + 'static {
        self.0.reserve();
        Reservation(self.0)
    }
}

struct Reservation(Arc<Permit>);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.renew();
    }
}

/// Raises the soft limit on open files, which is often 1,024. Connections get at most a quarter of
/// them, so that they never take those that the process needs for its disk and its own calls.
static MOST_FILES: LazyLock<usize> = LazyLock::new(|| {
    let files = rlimit::increase_nofile_limit(u64::MAX).unwrap_or(1024);
    (files / 4).try_into().unwrap_or(usize::MAX)
});

/// Serves `router` until the future is dropped.
pub async fn serve(door: impl Into<Door>, router: Router) -> Infallible {
    serve_over(|stream| stream, door, router).await
}

/// As [`serve`], with each connection passed through `transport`.
pub async fn serve_over<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    transport: impl Fn(TcpStream) -> S,
    door: impl Into<Door>,
    router: Router,
) -> Infallible {
    let Door { listener, tls, reads_per_second } = door.into();
    let calls = futures::stream::poll_fn(|context| {
        let (stream, from) = std::task::ready!(listener.poll_accept(context))?;
        let _ = stream.set_nodelay(true);
        let call = Call { stream: transport(stream), from: from.ip(), is_forwarded: false };
        Poll::Ready(Some(Ok(call)))
    });
    serve_calls(calls, (tls, reads_per_second), router).await
}

/// As [`serve`], for a server that has no port of its own.
pub async fn serve_calls<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    calls: impl Stream<Item = io::Result<Call<S>>>,
    (tls, reads_per_second): (Option<Tls>, Option<NonZeroU32>),
    router: Router,
) -> Infallible {
    let mut calls = std::pin::pin!(calls);
    let router = router
        .layer(from_fn_with_state(reads_per_second.map(Rate::new), rate::limit))
        .layer(from_fn(events::keep_event_sources))
        .layer(from_fn(public::label));
    let forwarded = router.clone().layer(Extension(Forwarded));
    let permits = Permits::new("connections", CONNECTIONS.min(*MOST_FILES), Duration::ZERO);
    let mut connections = tokio::task::JoinSet::new();
    loop {
        // An evicted connection keeps its file until its task has ended.
        while connections.len() > permits.capacity() {
            connections.join_next().await;
        }
        let Call { stream, from, is_forwarded } = match calls.next().await {
            None => return std::future::pending().await,
            Some(Ok(call)) => call,
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let caller = Caller::from(from);
        // Another connection gives way, since only half of them can be reserved.
        let Ok(permit) = permits.take_for(caller, 1).map(Arc::new) else { continue };
        let (tls, router) = if is_forwarded { (None, &forwarded) } else { (tls.clone(), &router) };
        let life = greet(stream, tls, router.clone(), caller, permit.clone());
        connections.spawn(CALLER.scope(caller, async move { drop(permit.hold(life).await) }));
    }
}

async fn greet(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    tls: Option<Tls>,
    router: Router,
    caller: Caller,
    permit: Arc<Permit>,
) {
    let Some(Tls(acceptor)) = tls else { return converse(stream, router, caller, permit).await };
    let handshake = async {
        // A request begins with its method, and a handshake with a control character.
        let mut stream = BufReader::with_capacity(1, stream);
        if stream.fill_buf().await.ok()?.first()?.is_ascii_uppercase() {
            let answer = last_answer(&Code::BadRequest.because("this port takes only https://"));
            stream.write_all(answer.as_bytes()).await.ok()?;
            linger(stream).await;
            return None;
        }
        let accepted = acceptor.accept(stream).await;
        accepted.inspect_err(|error| tracing::debug!(%error, "a TLS handshake failed")).ok()
    };
    if let Ok(Some(stream)) = tokio::time::timeout(HANDSHAKE_TIME, handshake).await {
        converse(Box::new(stream), router, caller, permit).await;
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
    caller: Caller,
    permit: Arc<Permit>,
) {
    let (routes, owed) = (TowerToHyperService::new(router), Owed::default());
    let stream = Filter { stream, owed: owed.clone(), has_held_back: false };
    let unsent = owed.clone();
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(caller);
        request.extensions_mut().insert(Connection(permit.clone()));
        permit.renew();
        let _answer = owed.begin(may_half_close(&request));
        let request = request.map(|body| Upload(body, owed.clone()));
        Box::pin(routes.call(request).map_ok(|it| it.map(|body| Counted { body, _answer })))
    });
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIME)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    // Hyper calls a connection done while its last answer still waits in its buffer for the socket.
    // Each further poll writes more of that.
    let end = poll_fn(|context| match connection.poll_without_shutdown(context) {
        Poll::Ready(Ok(())) if unsent.awaits_the_socket() => Poll::Pending,
        end => end,
    });
    let end = end.await;
    let Filter { mut stream, has_held_back, .. } = connection.into_parts().io.into_inner();
    match end {
        Ok(()) => {}
        Err(error) if has_held_back => {
            let answer = last_answer(&Code::BadRequest.because(error));
            let _ = tokio::time::timeout(LINGER_TIME, stream.write_all(answer.as_bytes())).await;
        }
        Err(_) => return,
    }
    linger(stream).await;
}

/// A problem as it goes over a connection that is then closed.
fn last_answer(problem: &Problem) -> String {
    let (status, body) = (problem.code.status(), serde_json::json!(problem).to_string());
    let retry = if problem.code.is_passing() { "retry-after: 1\r\n" } else { "" };
    format!(
        "HTTP/1.1 {status}\r\ncontent-type: application/problem+json\r\n\
         {retry}connection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Closing on a client that is still sending would reset the connection, and it would never read
/// why its body was refused.
async fn linger(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let _ = stream.shutdown().await;
    let mut sink = tokio::io::sink();
    let _ = tokio::time::timeout(LINGER_TIME, tokio::io::copy(&mut stream, &mut sink)).await;
}
