//! Opening the data directory, and the tasks that run beside the core.

use crate::{
    Config, DiskError, Error, Folder, Following, Gateway, Shared, State,
    archive::Archive,
    backups,
    edge::{Edge, Queues},
    epochs,
    inherited::Inheritance,
    log::Log,
    moves, posts, reads, routes,
};
use lattice_client::{Client, blocking};
use lattice_http::server::{self, Door};
use lattice_producer::Producer;
use lattice_protocol::SigningKey;
use std::{
    cmp::Ordering,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use tokio::sync::{Semaphore, broadcast, watch};

/// Changes of stage that an event stream may fall behind by. Beyond that it misses some.
const STAGE_BACKLOG: usize = 256;
const FOLDER_CHECK: Duration = Duration::from_millis(500);

pub(crate) async fn run(
    client: Client,
    mut config: Config,
    following: Option<Following>,
    door: Door,
) -> Result<(), Error> {
    let (address, token) =
        (door.listener.local_addr()?, config.token.take().filter(|it| !it.is_empty()));
    if !address.ip().is_loopback() && token.is_none() && following.is_none() {
        return Err(Error::NeedsToken(address));
    }
    let Config { validator_set, chain, data, .. } = &config;
    let is_new = !data.join("owner").exists();
    if crate::folder::awaits_upgrade(data, validator_set, chain)
        && validator_set.revival().is_none()
    {
        // The directory goes on in its own epoch, whose validators would call today's envelopes invalid.
        tracing::info!(
            "the data directory is of version 4, so this waits until its chain has left that version"
        );
        client.clone().wait_arrival(chain).await;
    }
    let mut import = backups::take_in(&client, data, chain).await?;
    let folder = Folder::open(data, validator_set, chain)?;
    let found = epochs::locate(data, validator_set, is_new)?;
    let (first, mut tasks) = (client.clone(), tokio::task::JoinSet::new());
    let (client, given) = match found.epoch().cmp(&validator_set.epoch()) {
        Ordering::Less => (Client::new(found), Some(client)),
        _ if found.hash() == validator_set.hash() => (client, None),
        _ => (Client::new(found), None),
    };
    moves::recall(&client, &epochs::home(data, client.validator_set().epoch())).await;
    tasks.spawn(moves::trace(first, client.clone()));
    if import.lacks_an_epoch {
        // Without those letters, the outbox would call them lost.
        let newest = given.as_ref().unwrap_or(&client).clone().wait_newest().await;
        import = backups::import(
            data,
            vec![validator_set.clone(), newest.validator_set().clone()],
            chain,
        )?;
    }
    let (senders, forced) = (std::mem::take(&mut config.senders), config.force_block);
    let (shared, queues) = blocking(move || open(folder, &config, following)).await?;
    let gateway = Gateway::in_epoch(client, shared.into()).await;
    gateway.open_office(&gateway.folder.root, senders, import.has_left_out).await?;
    gateway.knock();
    let resumed = gateway.state.borrow().waiting().0;
    tracing::info!(chain = %gateway.chain, %address, resumed, "the gateway is listening");
    tokio::select! {
        never = server::serve(door, routes::router(&gateway, token)) => match never {},
        error = gateway.run_core(queues) => Err(error),
        error = through_epochs(gateway.clone(), given, forced) => Err(error.into()),
    }
}

fn open(
    folder: Folder,
    config: &Config,
    following: Option<Following>,
) -> Result<(Shared, Queues), Error> {
    let Config { validator_set, chain, producer, data, force_block, archive, .. } = config;
    let archive = archive.as_ref().map(|root| Archive::open_for(data, root, validator_set, chain));
    let (archive, folder) = (archive.transpose()?.map(Arc::new), Arc::new(folder));
    archive.iter().for_each(|it| it.note_in(data));
    let ((log, records), key) = (Log::open(folder.clone())?, SigningKey::new(producer));
    let core = Producer::new(chain.clone(), key.clone(), rand::random(), records);
    let core = core.from_turn(UNIX_EPOCH.elapsed().map_or(0, |it| it.as_micros() as u64));
    let core = if following.is_some() { core.following() } else { core.forcing(*force_block) };
    let ((edge, queues), inheritance) = (Edge::new(), Inheritance::read(data)?);
    if following.is_some() && log.first_queued().or(inheritance.first_queued()).is_some() {
        return Err(Error::HasAQueue(data.clone()));
    }
    let shared = Shared {
        chain: chain.clone(),
        key,
        following,
        state: watch::Sender::new(State::new(core)),
        is_broken: Default::default(),
        edge,
        folder,
        log: log.into(),
        inheritance,
        archive,
        office: Default::default(),
        room: server::metrics::DiskMetrics::watch(data.clone()),
        archive_room: config.archive.clone().map(server::metrics::DiskMetrics::watch),
        limits: Default::default(),
        turn: Default::default(),
        places: Semaphore::new(posts::PLACES).into(),
        stages: broadcast::Sender::new(STAGE_BACKLOG),
        strays: Default::default(),
        fetches: Semaphore::new(reads::FETCHES),
    };
    Ok((shared, queues))
}

/// `given` is a later epoch than the gateway's, if one is known already.
async fn through_epochs(
    mut gateway: Arc<Gateway>,
    mut given: Option<Client>,
    forced: Option<u64>,
) -> DiskError {
    loop {
        gateway = tokio::select! {
            error = work(&gateway, forced) => return error,
            next = gateway.successor(given.take()) => next,
        };
    }
}

async fn work(gateway: &Arc<Gateway>, forced: Option<u64>) -> DiskError {
    tokio::select! {
        never = gateway.keep_genesis() => match never {},
        never = gateway.keep_polling() => match never {},
        never = gateway.keep_retiring() => match never {},
        never = gateway.post_inherited(forced) => match never {},
        never = gateway.tend_mail(), if gateway.following.is_none() => match never {},
        never = gateway.probe_disk() => match never {},
        never = gateway.fill_archive() => match never {},
        never = gateway.mend_archive() => match never {},
        never = gateway.keep_rules() => match never {},
        never = gateway.guard_against_rollback() => match never {},
        never = gateway.remember_moves() => match never {},
        never = gateway.log_outages() => match never {},
        never = gateway.log_bars() => match never {},
        never = lattice_client::workers::watch() => match never {},
        error = gateway.watch_folder() => error,
        error = gateway.watch_archive() => error,
    }
}

impl Gateway {
    /// Returns once the data directory is another. Only a start can lock and read that one.
    async fn watch_folder(&self) -> DiskError {
        loop {
            tokio::time::sleep(FOLDER_CHECK).await;
            if let Err(error @ DiskError::Replaced(_)) = self.on_disk(Folder::is_in_place).await {
                return error;
            }
        }
    }
}
