//! The two ports. Each connection is passed to a validator, which then has it to itself.

use crate::{Service, health};
use futures::stream;
use lattice_http::server::{Call, Caller, Permits, Tls, serve_calls};
use lattice_net::{mesh, sockets::Stream};
use lattice_node::{Config, hatch::Note};
use std::{convert::Infallible, io, net::SocketAddr, num::NonZeroU32, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream, UnixStream},
    sync::mpsc,
    task::JoinSet,
    time::{sleep, timeout},
};

/// On each port, callers that have not been passed on. Beyond this, the address that has most loses its oldest.
const WAITING: usize = 2048;
const GREETING_TIME: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);
const QUEUE: usize = 256;

type OwnCall = io::Result<Call<Box<dyn Stream>>>;

pub struct Ports {
    mesh: TcpListener,
    api: TcpListener,
    terms: (Option<Tls>, Option<NonZeroU32>),
}

impl Ports {
    pub fn open(config: &Config) -> anyhow::Result<Self> {
        let (mesh, api) = (mesh::listen(config.listen)?, lattice_node::listen_for_api(config)?);
        Ok(Self { mesh, api, terms: config.api_terms()? })
    }

    pub async fn serve(self, service: Arc<Service>) -> Infallible {
        let ((own, mut unpassed), (line, mut requests)) =
            (mpsc::channel(QUEUE), mpsc::channel(QUEUE));
        _ = service.own_line.set(line);
        let unpassed = stream::poll_fn(|context| unpassed.poll_recv(context));
        let requests = stream::poll_fn(|context| requests.poll_recv(context));
        let requests = futures::StreamExt::filter_map(requests, async |(note, socket)| {
            let Note::Request(_, from) = note else { return None };
            let stream: Box<dyn Stream> = Box::new(UnixStream::from_std(socket.into()).ok()?);
            Some(Ok(Call { stream, from, is_forwarded: true }))
        });
        let (calls, router) = (stream::select(unpassed, requests), health::router(service.clone()));
        let caller = |stream, from| pass_caller(service.clone(), (stream, from), own.clone());
        tokio::select! {
            never = accept(self.mesh, |stream, _| pass_peer(service.clone(), stream)) => never,
            never = accept(self.api, caller) => never,
            never = serve_calls(calls, self.terms, router) => never,
        }
    }
}

async fn accept<F: Future<Output = Option<()>> + Send + 'static>(
    port: TcpListener,
    pass: impl Fn(TcpStream, SocketAddr) -> F,
) -> Infallible {
    let files = rlimit::increase_nofile_limit(u64::MAX).unwrap_or(1024);
    let most = WAITING.min(usize::try_from(files / 4).unwrap_or(WAITING));
    let (permits, mut waiting) = (Permits::new("callers", most, Duration::ZERO), JoinSet::new());
    loop {
        // One that has lost its place keeps its file until its task has ended.
        while waiting.len() > most {
            waiting.join_next().await;
        }
        match port.accept().await {
            Ok((stream, from)) => {
                while waiting.try_join_next().is_some() {}
                let Ok(permit) = permits.take_for(Caller::from(from.ip()), 1) else { continue };
                let passing = pass(stream, from);
                waiting.spawn(async move { drop(permit.hold(passing).await) });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(PAUSE).await;
            }
        }
    }
}

async fn pass_peer(service: Arc<Service>, stream: TcpStream) -> Option<()> {
    let peek = async {
        let mut opening = [0; mesh::OPENING_BYTES];
        loop {
            match stream.peek(&mut opening).await.ok()? {
                0 => return None,
                mesh::OPENING_BYTES => return Some(mesh::tag_in(&opening)),
                _ => sleep(GREETING_TIME / 10).await,
            }
        }
    };
    let tag = timeout(GREETING_TIME, peek).await.ok()??;
    let line = service.validators.all().iter().find(|it| it.tag == tag)?.line()?;
    line.send((Note::Peer, stream.into_std().ok()?.into())).await.ok()
}

/// While the front does not run, the service answers by itself.
async fn pass_caller(
    service: Arc<Service>,
    (stream, from): (TcpStream, SocketAddr),
    own: mpsc::Sender<OwnCall>,
) -> Option<()> {
    match service.validators.front().and_then(|front| front.line()) {
        Some(line) => line.send((Note::Caller, stream.into_std().ok()?.into())).await.ok(),
        None => {
            _ = stream.set_nodelay(true);
            let stream: Box<dyn Stream> = Box::new(stream);
            own.send(Ok(Call { stream, from: from.ip(), is_forwarded: false })).await.ok()
        }
    }
}
