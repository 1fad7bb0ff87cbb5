//! The validator processes, one for each epoch. One that fails is started again.

use crate::{Service, home::Seat, programs};
use axum::{
    body::{Body, Bytes, to_bytes},
    extract::Request,
    http::header::CONTENT_TYPE,
};
use lattice_client::blocking;
use lattice_http::{Code, Problem};
use lattice_net::mesh;
use lattice_node::{
    Config,
    hatch::{self, Addressee, Hatch, Note},
    mark_of_retirement,
};
use lattice_protocol::{Change, Digest, format};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::{
    io,
    net::{IpAddr, Ipv4Addr},
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    process::{Child, Command},
    sync::{mpsc, watch},
    time::{sleep, timeout},
};

/// Sockets on their way to one validator.
const QUEUE: usize = 256;
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(8)];
/// A validator gives its disk 5 s.
const STOP_TIME: Duration = Duration::from_secs(8);
/// The service's own reads may wait for a relay block, or be long.
const READ_TIME: Duration = Duration::from_secs(20);
const MOST_BYTES: usize = 32 << 20;

pub type Line = mpsc::Sender<(Note, OwnedFd)>;

pub struct Validator {
    pub seat: Seat,
    pub tag: mesh::Tag,
    pub life: Mutex<Life>,
    pub is_linked: AtomicBool,
    /// It began without its data, and has not been ready since.
    pub is_restoring: AtomicBool,
    /// Nobody waits for its data: see [`crate::stranded`].
    pub is_stranded: AtomicBool,
    is_front: watch::Sender<bool>,
    /// The process holds a receiver, and stops at `true`.
    stop: watch::Sender<bool>,
}

#[derive(Clone)]
pub enum Life {
    Starting,
    Up(Line),
    Down(String),
}

#[derive(Default)]
pub struct Validators {
    /// Oldest first.
    all: Mutex<Vec<Arc<Validator>>>,
    pub failures: AtomicU64,
}

impl Validators {
    pub fn all(&self) -> Vec<Arc<Validator>> {
        self.all.lock().clone()
    }

    pub fn of(&self, genesis: Digest) -> Option<Arc<Validator>> {
        self.all().into_iter().find(|it| it.seat.epoch.hash() == genesis)
    }

    /// The newest whose epoch has begun, or else the newest. A closed epoch does not stand in for a later
    /// one that is down, since callers would take its answers for the network's.
    pub fn front(&self) -> Option<Arc<Validator>> {
        self.all().into_iter().max_by_key(|it| it.is_linked.load(Relaxed))
    }

    /// An epoch that is not here is answered by the front, whose genesis then shows the caller the way.
    pub fn addressed(&self, to: Addressee) -> Option<Arc<Validator>> {
        let is_meant = |Seat { epoch, .. }: &Seat| {
            [Addressee::Genesis(epoch.hash()), Addressee::Epoch(epoch.epoch())].contains(&to)
        };
        self.all().into_iter().find(|it| is_meant(&it.seat)).or_else(|| self.front())
    }

    pub fn note_linked(&self, validator: &Validator) {
        validator.is_linked.store(true, Relaxed);
        self.choose_front();
    }

    fn choose_front(&self) {
        let all = self.all.lock();
        let front = all.iter().max_by_key(|it| it.is_linked.load(Relaxed));
        for one in &*all {
            one.is_front.send_replace(front.is_some_and(|front| Arc::ptr_eq(front, one)));
        }
    }

    fn remove(&self, validator: &Arc<Validator>) {
        self.all.lock().retain(|it| !Arc::ptr_eq(it, validator));
        self.choose_front();
    }

    pub async fn stop_all(&self) {
        futures::future::join_all(self.all().iter().map(|it| it.stop())).await;
    }
}

impl Validator {
    /// Whether the disk is whole only once this one is.
    pub fn counts(&self) -> bool {
        self.is_linked.load(Relaxed) && !self.is_stranded.load(Relaxed)
    }

    pub fn line(&self) -> Option<Line> {
        match &*self.life.lock() {
            Life::Up(line) => Some(line.clone()),
            _ => None,
        }
    }

    async fn stop(&self) {
        self.stop.send_replace(true);
        self.stop.closed().await;
    }

    pub async fn answer(
        &self,
        request: Request,
        from: IpAddr,
    ) -> Result<axum::response::Response, Problem> {
        let pass = async |socket| {
            let line = self.line().ok_or_else(|| io::Error::other("it is not running"))?;
            let note = Note::Request(Addressee::Front, from);
            line.try_send((note, socket)).map_err(|_| io::Error::other("it is too busy"))
        };
        hatch::ask(request, pass).await
    }

    async fn call(&self, request: axum::http::Result<Request>) -> Result<Bytes, Problem> {
        let call = async {
            let request = request.map_err(|why| Code::Internal.because(why))?;
            let (head, body) = self.answer(request, Ipv4Addr::LOCALHOST.into()).await?.into_parts();
            let body =
                to_bytes(body, MOST_BYTES).await.map_err(|it| Code::Unavailable.because(it))?;
            if head.status.is_success() {
                return Ok(body);
            }
            Err(serde_json::from_slice(&body)
                .unwrap_or_else(|_| Code::Internal.because(head.status)))
        };
        let late = |_| Err(Code::NotSynced.because("its validator does not answer"));
        timeout(READ_TIME, call).await.unwrap_or_else(late)
    }

    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, Problem> {
        self.call(Request::get(path).body(Body::empty())).await
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Problem> {
        serde_json::from_slice(&self.get_bytes(path).await?)
            .map_err(|it| Code::Internal.because(it))
    }

    pub async fn send_change(&self, change: &Change) -> Result<(), Problem> {
        let json = serde_json::to_vec(change).map_err(|why| Code::Internal.because(why))?;
        let request = Request::post("/v1/change").header(CONTENT_TYPE, "application/json");
        self.call(request.body(json.into())).await.map(drop)
    }
}

impl Service {
    pub(crate) fn start(self: &Arc<Self>, seat: Seat) {
        let mut all = self.validators.all.lock();
        if all.iter().any(|it| it.seat.epoch.hash() == seat.epoch.hash()) {
            return;
        }
        let (stop, stopped) = watch::channel(false);
        let validator = Arc::new(Validator {
            tag: mesh::tag(seat.epoch.hash()),
            life: Mutex::new(Life::Starting),
            is_linked: seat.epoch.is_linked().into(),
            is_restoring: lattice_node::lacks_data(&seat.config.data).into(),
            is_stranded: false.into(),
            is_front: watch::Sender::default(),
            stop,
            seat,
        });
        all.push(validator.clone());
        all.sort_by_key(|it| it.seat.epoch.epoch());
        drop(all);
        self.validators.choose_front();
        tokio::spawn(self.clone().keep_running(validator, stopped));
    }

    /// Stops and deletes a validator whose adoption has lapsed, or whose epoch is long gone.
    pub(crate) async fn discard(self: &Arc<Self>, validator: &Arc<Validator>) {
        validator.stop().await;
        self.delete(validator.clone()).await;
    }

    /// Stops a validator whose epoch was revived without it. Its data stays, for `lattice migrate join`.
    pub(crate) async fn set_aside(&self, validator: &Arc<Validator>) {
        validator.stop().await;
        self.validators.remove(validator);
    }

    async fn delete(self: &Arc<Self>, validator: Arc<Validator>) {
        let service = self.clone();
        blocking(move || {
            if let Err(error) = service.home.end(&validator.seat) {
                let number = validator.seat.epoch.epoch();
                tracing::warn!("cannot erase all that is left of epoch {number}: {error:#}");
            }
            service.validators.remove(&validator);
        })
        .await;
    }

    async fn keep_running(
        self: Arc<Self>,
        validator: Arc<Validator>,
        mut stop: watch::Receiver<bool>,
    ) {
        let (Seat { epoch, config, .. }, mut pause) = (&validator.seat, PAUSES[0]);
        while !*stop.borrow() {
            let began = Instant::now();
            let end = self.run_once(&validator, &mut stop).await;
            if end.as_ref().is_ok_and(|it| it.success())
                && mark_of_retirement(&config.data, epoch.hash()).exists()
            {
                return self.delete(validator.clone()).await;
            }
            let why = end.map_or_else(|error| error.to_string(), |status| status.to_string());
            *validator.life.lock() = Life::Down(why.clone());
            pause = if began.elapsed() > 2 * PAUSES[1] { PAUSES[0] } else { pause };
            // A terminal's interrupt reaches the validators too, so that may come first.
            if timeout(pause, stop.wait_for(|stop| *stop)).await.is_err() {
                self.validators.failures.fetch_add(1, Relaxed);
                tracing::warn!("starting the validator of epoch {} again ({why})", epoch.epoch());
            }
            pause = PAUSES[1].min(2 * pause);
        }
    }

    async fn run_once(
        &self,
        validator: &Validator,
        stop: &mut watch::Receiver<bool>,
    ) -> io::Result<std::process::ExitStatus> {
        let (mut child, hatch) = self.spawn(&validator.seat)?;
        tokio::select! {
            () = self.converse(validator, hatch) => {}
            _ = stop.wait_for(|stop| *stop) => {}
        }
        // The hatch is closed. One that has retired keeps it open until it has deleted its data.
        *validator.life.lock() = Life::Down("it has stopped".into());
        let is_stuck = async {
            _ = stop.wait_for(|stop| *stop).await;
            sleep(STOP_TIME).await
        };
        tokio::select! {
            status = child.wait() => return status,
            () = is_stuck => child.kill().await?,
        }
        child.wait().await
    }

    fn spawn(&self, Seat { epoch, config_path, .. }: &Seat) -> io::Result<(Child, Hatch)> {
        let spawn = |program: &Path| {
            let ((near, far), mut command) = (UnixStream::pair()?, Command::new(program));
            command.arg0("lattice").args(["validator", "--config"]).arg(config_path);
            command.env(hatch::EPOCH, epoch.epoch().to_string()).stdin(OwnedFd::from(far));
            if *config_path != self.home.layout.config_path {
                Config::own_variables().for_each(|name| _ = command.env_remove(name));
            }
            let failed = |why| io::Error::other(format!("cannot run {}: {why}", program.display()));
            Ok((command.spawn().map_err(failed)?, Hatch::new(near)?))
        };
        let version = epoch.genesis().version;
        spawn(&programs::path(&self.home.layout.folder, version)).or_else(|error: io::Error| {
            // The home's disk may forbid programs.
            if version == format::GENESIS.version {
                spawn(&std::env::current_exe()?)
            } else {
                Err(error)
            }
        })
    }

    /// Until the validator's end of the hatch is closed.
    async fn converse(&self, validator: &Validator, hatch: Hatch) {
        let ((line, mut queue), mut is_front) =
            (mpsc::channel(QUEUE), validator.is_front.subscribe());
        is_front.mark_changed();
        let speak = async {
            loop {
                let (note, socket) = tokio::select! {
                    biased;
                    _ = is_front.changed() => (Note::Front(*is_front.borrow_and_update()), None),
                    Some((note, socket)) = queue.recv() => (note, Some(socket)),
                };
                // Only that one caller is lost.
                _ = hatch.send(note, socket).await;
            }
        };
        let listen = async {
            while let Ok(note) = hatch.receive().await {
                match note {
                    (Note::Started, _) => *validator.life.lock() = Life::Up(line.clone()),
                    (Note::Linked, _) => self.validators.note_linked(validator),
                    (note @ Note::Request(to, _), Some(socket)) => {
                        let line = match to {
                            Addressee::Service => self.own_line.get().cloned(),
                            _ => self.validators.addressed(to).and_then(|it| it.line()),
                        };
                        _ = line.map(|line| line.try_send((note, socket)));
                    }
                    _ => {}
                }
            }
        };
        tokio::select! {
            () = speak => {}
            () = listen => {}
        }
    }
}
