//! A producer's HTTP connections, behind its link if it has one.

use super::{Link, Shaped, direct::Direct};
use futures::future::BoxFuture;
use hyper::{
    Uri,
    header::{CONNECTION, HeaderValue},
};
use hyper_util::{
    client::legacy::connect::{Connect, Connected, Connection},
    rt::TokioIo,
};
use lattice_client::Carrier;
use std::{
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll},
};
use tokio::{
    net::TcpStream,
    sync::{Semaphore, SemaphorePermit},
    time::sleep,
};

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

    /// A socket counts against these files for as long as the permit lives.
    pub async fn take(&self) -> io::Result<SemaphorePermit<'_>> {
        self.free.acquire().await.map_err(io::Error::other)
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
    let pool = lattice_client::carrier(connector);
    Arc::new(move |mut request| {
        if files.free.available_permits() < files.total / 4 {
            request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            files.rationed.fetch_add(1, Ordering::Relaxed);
        }
        pool(request)
    })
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
            let (address, file) =
                (to.authority().ok_or(io::ErrorKind::InvalidInput)?, FILES.take().await?);
            let mut stream = link.attach(TcpStream::connect(address.as_str()).await?);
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
