//! A validator's side of the [hatch](crate::hatch).
//!
//! The front gets every connection to the API, and one connection may carry requests for any epoch. So it
//! answers its own, and has the others answered elsewhere.

use crate::hatch::{self, Addressee, Hatch, Note};
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use lattice_http::server::{Call, Caller, Forwarded};
use lattice_net::sockets::Stream;
use lattice_protocol::ValidatorSet;
use lattice_validator::Handle;
use std::{
    future::pending,
    io,
    net::TcpStream,
    os::fd::AsFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    net::UnixStream,
    sync::{Notify, mpsc},
};

/// Sockets of each kind that wait to be served. Further ones wait in the service, which shares out its room.
const QUEUE: usize = 64;
const PAUSE: Duration = Duration::from_millis(20);

pub type Requests = mpsc::Receiver<Call<Box<dyn Stream>>>;

pub struct Tenancy {
    hatch: Hatch,
    names: [Addressee; 2],
    is_front: AtomicBool,
    closed: Notify,
}

impl Tenancy {
    pub fn is_offered() -> bool {
        std::env::var_os(hatch::EPOCH).is_some()
    }

    /// Also gives the connections of peers, those of the API's callers, and forwarded requests.
    pub fn begin(
        epoch: &ValidatorSet,
    ) -> io::Result<(Arc<Self>, [mpsc::Receiver<TcpStream>; 2], Requests)> {
        let this = Arc::new(Self {
            hatch: Hatch::new(io::stdin().as_fd().try_clone_to_owned()?.into())?,
            names: [Addressee::Genesis(epoch.hash()), Addressee::Epoch(epoch.epoch())],
            is_front: false.into(),
            closed: Notify::new(),
        });
        let ([peers, callers], requests) = ([QUEUE; 2].map(mpsc::channel), mpsc::channel(QUEUE));
        tokio::spawn(this.clone().sort([peers.0, callers.0], requests.0));
        Ok((this, [peers.1, callers.1], requests.1))
    }

    async fn sort(
        self: Arc<Self>,
        [peers, callers]: [mpsc::Sender<TcpStream>; 2],
        requests: mpsc::Sender<Call<Box<dyn Stream>>>,
    ) {
        while let Ok(note) = self.hatch.receive().await {
            match note {
                (Note::Peer, Some(socket)) => _ = peers.send(socket.into()).await,
                (Note::Caller, Some(socket)) => _ = callers.send(socket.into()).await,
                (Note::Request(_, from), Some(socket)) => {
                    if let Ok(stream) = UnixStream::from_std(socket.into()) {
                        let stream: Box<dyn Stream> = Box::new(stream);
                        _ = requests.send(Call { stream, from, is_forwarded: true }).await;
                    }
                }
                (Note::Front(is_front), _) => self.is_front.store(is_front, Relaxed),
                _ => {}
            }
        }
        self.closed.notify_one();
    }
}

/// Keeps the service informed, if there is one, and returns when that has gone.
pub async fn last(tenancy: Option<Arc<Tenancy>>, validator: &Handle) {
    let Some(tenancy) = tenancy else { return pending().await };
    let inform = async {
        _ = tenancy.hatch.send(Note::Started, None).await;
        while !validator.validator_set().is_linked() && validator.state().closing().is_none() {
            tokio::time::sleep(PAUSE).await;
        }
        _ = tenancy.hatch.send(Note::Linked, None).await;
        pending().await
    };
    tokio::select! {
        () = tenancy.closed.notified() => {}
        () = inform => {}
    }
}

pub async fn route(State(tenancy): State<Arc<Tenancy>>, request: Request, next: Next) -> Response {
    let (to, is_front) = (Addressee::of(&request), tenancy.is_front.load(Relaxed));
    if tenancy.names.contains(&to)
        || to == Addressee::Front && is_front
        || request.extensions().get::<Forwarded>().is_some()
    {
        return next.run(request).await;
    }
    let note = Note::Request(to, Caller::current().0);
    let pass = async |socket| tenancy.hatch.send(note, Some(socket)).await;
    let response = hatch::ask(request, pass).await.into_response();
    if is_front { response } else { hatch::hang_up_after(response) }
}
