//! `lattice run`: an operator's one service, with two ports and one folder for good.
//!
//! Each epoch is a whole network, with a validator process of its own. The service starts those
//! (`validators`), passes them their connections (`ports`), and takes its key from each epoch into the
//! next (`steward`). It keeps nothing in memory that a restart may not lose.

mod charters;
mod disk;
mod endorser;
pub mod fit;
mod health;
mod home;
mod layout;
mod moves;
mod outlived;
mod ports;
mod programs;
mod repair;
mod roll;
mod seats;
mod steward;
mod stranded;
mod turning;
mod validators;

pub use disk::holds_epoch;
pub use endorser::{Endorser, Phase};
pub use layout::{Ceremony, Layout, Place, has_its_notes};

use anyhow::Context;
use home::Home;
use lattice_node::{Config, Identity, logs, read_genesis};
use parking_lot::Mutex;
use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};
use validators::Validators;

struct Service {
    home: Home,
    validators: Validators,
    standing: Mutex<health::Standing>,
    /// For the requests that the service answers by itself.
    own_line: OnceLock<validators::Line>,
    /// One who has stopped waiting for a founding may begin the next.
    founding: Mutex<()>,
}

/// The configuration of the validator that a revival is to carry on. `config` need not be a service's.
///
/// An operator that has lost its home has only its key and a genesis, and gets an empty validator.
pub fn config_to_revive(config: &Path) -> anyhow::Result<PathBuf> {
    let Ok((newest, layout)) = Layout::around(config).and_then(|it| Ok((it.newest_genesis()?, it)))
    else {
        return Ok(config.into());
    };
    let path = layout.newest_config_path()?;
    if path != layout.config_path {
        // The home or its disk may have moved since the service last ran.
        let file = layout::present_file(&path);
        let old = Config::as_spelled(&file)?;
        let data = layout.data_for(&old, &*read_genesis(&path.with_file_name(&old.genesis))?)?;
        if data != old.data {
            Config { data, ..old }.save(&file)?;
        }
    }
    let is_turned = newest.genesis().follows.as_ref().is_some_and(|it| it.shares.is_some());
    let is_founded = match Config::load_with(&path, |_| None) {
        // A revival has set it aside.
        Err(_) => true,
        Ok(own) if path != layout.config_path => {
            read_genesis(&own.genesis)?.epoch() >= newest.epoch()
        }
        Ok(_) => !config.ends_with(layout::CONFIG) || layout.is_an_epochs(),
    };
    if is_founded || !is_turned {
        return Ok(path);
    }
    let home = Home::open(&layout.folder)?;
    if let Some(seat) = home.seats()?.into_iter().find(|it| it.epoch.hash() == newest.hash()) {
        return Ok(seat.config_path);
    }
    anyhow::ensure!(
        newest.genesis().awaited().is_some(),
        "this home has no validator of epoch {0}; copy another operator's epochs/{0}/genesis.json over {1}",
        newest.epoch(),
        layout.config.genesis.display()
    );
    let keys =
        charters::keys_in(&home, &newest)?.context("this key has no seat in the newest epoch")?;
    Ok(home.found(&Identity::new(newest, keys)?)?.config_path)
}

/// Runs until SIGTERM or SIGINT, or until the operator has left and owes nothing.
pub fn run(folder: &Path) -> anyhow::Result<()> {
    logs::init();
    _ = rlimit::increase_nofile_limit(u64::MAX);
    let home = Home::open(folder)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        let stop = lattice_node::stop_signal()?;
        let ports = ports::Ports::open(&home.layout.config)?;
        let (validators, standing, own_line, founding) = Default::default();
        let service = Arc::new(Service { home, validators, standing, own_line, founding });
        let newest = service.home.layout.newest_genesis()?;
        for seat in service.home.seats()? {
            if !layout::shows_revived(&newest, &seat.epoch) {
                service.start(seat);
            }
        }
        let config = &service.home.layout.config;
        tracing::info!(listen = %config.listen, "the service is at {}", config.url(config.api));
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(ports.serve(service.clone()));
        tasks.spawn(moves::keep_filed(service.clone()));
        tasks.spawn(outlived::sweep(service.clone()));
        tasks.spawn(stranded::watch(service.clone()));
        let runtimes = [tokio::runtime::Handle::current()];
        let result = tokio::select! {
            () = stop => Ok(()),
            result = steward::serve(&service) => result,
            never = lattice_node::keep_disk_threads(&runtimes) => match never {},
            Some(ended) = tasks.join_next() => match ended? {},
        };
        tasks.shutdown().await;
        service.validators.stop_all().await;
        result
    });
    runtime.shutdown_background();
    result
}
