//! The producers' library behind plain HTTP, run by a chain's team beside its own node.
//!
//! `accept` takes a bundle and writes it down, `carry` sees it to its end, `follow` keeps up with
//! the network, and `reads` passes on what it has verified. `recover` finds the stored blocks
//! that an old or empty disk lacks, and `archive` keeps the final ones for good. `ledger` is what they share.

mod accept;
mod archive;
mod carry;
mod crossing;
mod disk;
mod follow;
mod founding;
mod freshness;
mod grafts;
mod health;
mod ledger;
mod leftovers;
mod line;
mod mail;
mod metrics;
mod moves;
mod parents;
mod proofs;
mod questions;
mod rate;
mod reads;
mod recover;
mod repeats;
mod restore;
mod rivals;
mod rollback;
mod rounds;
mod routes;
mod rules;
mod terms;
mod twin_files;
mod twins;
mod wishes;

pub use archive::ArchiveWriter;
pub use disk::{DiskError, vet_format};
pub use founding::found;
pub use mail::Senders;

use archive::Archive;
use disk::Disk;
use futures::future::BoxFuture;
use lattice_client::{Client, blocking};
use lattice_http::server::{self, Door};
use lattice_protocol::{ChainName, Seed, SigningKey, ValidatorSet};
use ledger::Ledger;
use std::{
    cmp::Ordering,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::sync::{Mutex, broadcast, watch};

/// Changes of stage that an event stream may fall behind by. Beyond that it misses some.
const STAGE_BACKLOG: usize = 256;

pub struct Config {
    pub validator_set: Arc<ValidatorSet>,
    pub chain: ChainName,
    pub producer: Seed,
    pub data: PathBuf,
    /// What every request must carry as `Authorization: Bearer`.
    // `lattice gateway --token-file` says what it gains, why it is off and when to turn it on.
    pub token: Option<String>,
    /// An operator's leave to sign a block with this number, although another may be stored there,
    /// or has a damaged file there. It counts only if that is the next number at the start.
    // It ends a wait for silent validators, and is off because it can fork the chain. Turn it on
    // only if nothing else can end that wait. The time that it saves was not measured. See
    // `journal/bugs/bug-13-gateway-lost-disk.md`.
    pub force_block: Option<u64>,
    /// The folder in which the chain's final bundles and proofs are kept for good.
    // `lattice gateway --archive` says what it gains, why it is off and when to turn it on.
    pub archive: Option<PathBuf>,
    /// The chains whose letters it fetches and keeps.
    pub senders: Senders,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} is not loopback, so the gateway needs a token: it signs whatever it is sent")]
    NeedsToken(SocketAddr),
    #[error("the listener has no address: {0}")]
    Listener(#[from] io::Error),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

struct Gateway {
    client: Client,
    epoch: crossing::Epoch,
    guard: rollback::Guard,
    chain: ChainName,
    key: SigningKey,
    disk: Arc<Disk>,
    office: Arc<mail::Office>,
    room: server::metrics::DiskMetrics,
    ledger: watch::Sender<Ledger>,
    /// Readers reach the network only through this.
    questions: questions::Questions,
    /// Posts are taken one at a time, in the order in which their bodies arrived.
    turn: Arc<Mutex<()>>,
    /// Held while a parent is taken or freed, from the decision until it is on disk.
    writing: Mutex<()>,
    /// The newest fetch of the chain's rules.
    rules: parking_lot::Mutex<Option<rules::Fetch>>,
    stages: broadcast::Sender<lattice_http::wire::BlockStatus>,
    limits: Arc<server::Limits>,
    /// The first block that proxies keep from its backers, and their words.
    obstacle: watch::Sender<Option<(lattice_protocol::Tip, String)>>,
    /// Bundles that may be fetched from the network at once.
    fetches: tokio::sync::Semaphore,
}

/// Resumes from the data directory and serves. It returns only if it cannot start, or if another
/// folder has taken that directory's place.
///
/// The future is boxed so that the gateway is compiled here, and not again for each caller.
pub fn serve(config: Config, door: impl Into<Door>) -> BoxFuture<'static, Result<(), Error>> {
    serve_through(Client::new(config.validator_set.clone()), config, door)
}

/// As [`serve`], with a client of the caller's for the same network.
pub fn serve_through(
    client: Client,
    config: Config,
    door: impl Into<Door>,
) -> BoxFuture<'static, Result<(), Error>> {
    fn boxed(client: Client, config: Config, door: Door) -> BoxFuture<'static, Result<(), Error>> {
        Box::pin(run(client, config, door))
    }
    boxed(client, config, door.into())
}

async fn run(client: Client, config: Config, door: Door) -> Result<(), Error> {
    let Config { mut validator_set, chain, producer, data, token, force_block, archive, senders } =
        config;
    let (address, token) = (door.listener.local_addr()?, token.filter(|token| !token.is_empty()));
    if !address.ip().is_loopback() && token.is_none() {
        return Err(Error::NeedsToken(address));
    }
    let (mut client, mut import) = (client, restore::Import::default());
    if restore::has_backup(&data) || !restore::is_within(&data, &validator_set) {
        // Either may be from a later epoch than the genesis.
        let newest = restore::later::find(&client, &data).await;
        let known = vec![validator_set.clone(), newest.validator_set().clone()];
        if restore::has_backup(&data) {
            import = restore::import(&data, known, &chain)?;
        }
        if !restore::is_within(&data, &validator_set) {
            (validator_set, client) = (newest.validator_set().clone(), newest);
            if restore::is_within(&data, &validator_set) {
                restore::later::keep(&validator_set, &data);
            }
        }
    }
    let (folder, found) = crossing::locate(&data, &validator_set)?;
    restore::gather_deaths(&data, &folder, &found)?;
    restore::gather_twins(&data, &folder)?;
    let (first, mut tasks) = (client.clone(), tokio::task::JoinSet::new());
    let (client, given) = match found.epoch().cmp(&validator_set.epoch()) {
        Ordering::Less => (Client::new(found), Some(client)),
        _ if found.hash() == validator_set.hash() => (client, None),
        _ => (Client::new(found), None),
    };
    moves::recall(&client, &folder).await;
    tasks.spawn(moves::trace(first, client.clone()));
    if import.lacks_an_epoch {
        // Without those letters, the outbox would call them lost.
        let newest = given.as_ref().unwrap_or(&client).clone().wait_newest().await;
        import = restore::import(
            &data,
            vec![validator_set.clone(), newest.validator_set().clone()],
            &chain,
        )?;
    }
    let archive =
        archive.map(|root| Archive::open_for(&data, &root, &validator_set, &chain).map(Arc::new));
    let (folders, key) = ((folder, archive.transpose()?), SigningKey::new(&producer));
    let given = match given {
        None => leftovers::take_up(&client, &chain, &key, &data, &folders.0).await?,
        later => later,
    };
    let gateway = open(client, chain, key, folders, None).await?;
    gateway.disk.archive.iter().for_each(|it| it.note_in(&data));
    gateway.open_office(&data, senders, import.has_left_out).await?;
    let resumed = gateway.ledger.borrow().alive.len();
    tracing::info!(chain = %gateway.chain, %address, resumed, "the gateway is listening");
    tokio::select! {
        never = server::serve(door, routes::router(&gateway, token)) => match never {},
        ended = through_epochs(gateway.clone(), &data, given, force_block) => ended,
    }
}

/// `given` is a later epoch than the gateway's, if one is known already.
async fn through_epochs(
    mut gateway: Arc<Gateway>,
    data: &Path,
    mut given: Option<Client>,
    force_block: Option<u64>,
) -> Result<(), Error> {
    loop {
        let arrival = async {
            let next = match given.take() {
                Some(given) => given,
                None => tokio::select! {
                    successor = gateway.client.wait_successor() => successor,
                    rival = gateway.client.wait_rival() => rival,
                },
            };
            next.wait_arrival(&gateway.chain).await
        };
        let mut crossing = tokio::select! {
            error = work(&gateway, force_block) => return Err(error.into()),
            crossing = arrival => crossing,
        };
        gateway.epoch.is_over.store(true, std::sync::atomic::Ordering::Relaxed);
        let _turn = gateway.turn.clone().lock_owned().await;
        let folder = gateway.cross(data, &mut crossing).await?;
        let (chain, key) = (gateway.chain.clone(), gateway.key.clone());
        let folders = (folder, gateway.disk.archive.clone());
        let next = open(crossing.client, chain, key, folders, Some(&gateway)).await?;
        gateway.give_way_to(next.clone());
        gateway = next;
    }
}

/// It shares with the gateway of an `earlier` epoch all that requests hold on to.
async fn open(
    client: Client,
    chain: ChainName,
    key: SigningKey,
    (folder, archive): (PathBuf, Option<Arc<Archive>>),
    earlier: Option<&Gateway>,
) -> Result<Arc<Gateway>, DiskError> {
    let validator_set = client.validator_set().clone();
    let (network, name, data) = (validator_set.clone(), chain.clone(), folder.clone());
    let (mut disk, found) = blocking(move || Disk::open(&data, network, &name)).await?;
    disk.archive = archive;
    let epoch = crossing::Epoch::in_folder(&folder)?;
    let ledger = Ledger::resume(found, validator_set.params())
        .with_loose_blocks(&epoch.twins.borrow())
        .with_lost_blocks(&folder);
    Ok(Arc::new(Gateway {
        epoch,
        guard: rollback::Guard::recall(&client, &folder, &chain, ledger.finalized).await,
        questions: questions::Questions::new(client.apart()),
        client,
        chain,
        key,
        disk: Arc::new(disk),
        office: earlier.map(|it| it.office.clone()).unwrap_or_default(),
        room: server::metrics::DiskMetrics::watch(folder),
        ledger: watch::Sender::new(ledger),
        turn: earlier.map(|it| it.turn.clone()).unwrap_or_default(),
        writing: Mutex::new(()),
        rules: None.into(),
        stages: earlier
            .map_or_else(|| broadcast::Sender::new(STAGE_BACKLOG), |it| it.stages.clone()),
        limits: earlier.map(|it| it.limits.clone()).unwrap_or_default(),
        obstacle: watch::Sender::default(),
        fetches: tokio::sync::Semaphore::new(reads::FETCHES),
    }))
}

async fn work(gateway: &Arc<Gateway>, force_block: Option<u64>) -> DiskError {
    tokio::select! {
        never = gateway.follow(force_block) => match never {},
        never = gateway.tend_mail() => match never {},
        never = gateway.recover() => match never {},
        never = gateway.take_up_earlier() => match never {},
        never = gateway.mark_whole() => match never {},
        never = gateway.graft_loose_blocks() => match never {},
        never = gateway.take_up_strays() => match never {},
        never = gateway.take_up_spares() => match never {},
        never = gateway.probe_disk() => match never {},
        never = gateway.fill_archive() => match never {},
        never = gateway.mend_archive() => match never {},
        never = gateway.guard_against_rollback() => match never {},
        never = gateway.remember_moves() => match never {},
        never = gateway.log_outages() => match never {},
        never = gateway.log_bars() => match never {},
        never = lattice_client::workers::watch() => match never {},
        error = gateway.watch_folder() => error,
        error = gateway.watch_archive() => error,
    }
}

fn modify<V, T>(watched: &watch::Sender<V>, change: impl FnOnce(&mut V) -> T) -> T {
    let mut result = None;
    watched.send_modify(|value| result = Some(change(value)));
    result.expect("the closure has run")
}

impl Gateway {
    /// Changes the ledger, and wakes those who wait on it.
    fn change<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        modify(&self.ledger, change)
    }

    /// Waits until the ledger passes `test`, or for `limit`. Returns whether it does.
    async fn until(&self, limit: std::time::Duration, test: impl FnMut(&Ledger) -> bool) -> bool {
        let mut ledger = self.ledger.subscribe();
        tokio::time::timeout(limit, ledger.wait_for(test)).await.is_ok()
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T, DiskError> + Send + 'static,
    ) -> Result<T, DiskError> {
        let disk = self.disk.clone();
        blocking(move || work(&disk)).await
    }
}
