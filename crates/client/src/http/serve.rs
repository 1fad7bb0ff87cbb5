//! Accepting connections, with a bound on their number, their buffers and their idle time.

use super::Seats;
use axum::Router;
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
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// Beyond this, the connection that has gone longest without a request is closed.
const CONNECTIONS: usize = 2048;
const BUFFER_BYTES: usize = 128 << 10;
/// For a request's head, and so also between requests.
const IDLE_TIME: Duration = Duration::from_secs(30);
const LINGER_TIME: Duration = Duration::from_secs(10);

/// Where a request came from. [`serve`] puts it among each request's extensions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller(pub IpAddr);

impl From<IpAddr> for Caller {
    /// In IPv6 one machine has a whole /64 to choose from.
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V6(long) => Self(Ipv6Addr::from_bits(long.to_bits() >> 64 << 64).into()),
            short => Self(short),
        }
    }
}

/// Serves `router` until the future is dropped.
pub async fn serve(listener: TcpListener, router: Router) -> Infallible {
    serve_over(|stream| stream, listener, router).await
}

/// As [`serve`], with each connection passed through `transport`.
pub async fn serve_over<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    transport: impl Fn(TcpStream) -> S,
    listener: TcpListener,
    router: Router,
) -> Infallible {
    let seats = Seats::new("connections", CONNECTIONS, Duration::ZERO);
    let mut connections = tokio::task::JoinSet::new();
    loop {
        let (stream, caller) = match listener.accept().await {
            Ok((stream, from)) => (stream, Caller::from(from.ip())),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let Ok(seat) = seats.take(1).map(Arc::new) else { continue };
        let _ = stream.set_nodelay(true);
        let (routes, active) = (TowerToHyperService::new(router.clone()), seat.clone());
        let service = service_fn(move |mut request: hyper::Request<_>| {
            request.extensions_mut().insert(caller);
            active.renew();
            routes.call(request)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIME)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(transport(stream)), service)
            .without_shutdown();
        let life = async move {
            if let Ok(parts) = connection.await {
                linger(parts.io.into_inner()).await;
            }
        };
        connections.spawn(async move { drop(seat.hold(life).await) });
    }
}

/// Closing on a client that is still sending would reset the connection, and it would never read
/// why its body was refused.
async fn linger(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let _ = stream.shutdown().await;
    let mut sink = tokio::io::sink();
    let _ = tokio::time::timeout(LINGER_TIME, tokio::io::copy(&mut stream, &mut sink)).await;
}
