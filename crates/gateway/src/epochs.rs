//! Following the chain into the next epoch (R17).
//!
//! The core signs its queue again by itself. The edge only needs another client, so a [`Gateway`] is the
//! view of one epoch on what all share. Requests that are under way begin again in the next.

use crate::{
    Gateway, Shared,
    folder::{DiskError, entries},
    questions::Questions,
    rollback::Guard,
    sealed,
};
use lattice_client::Client;
use lattice_protocol::ValidatorSet;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

const GENESIS: &str = "genesis";

/// The folder for what belongs to one epoch.
pub(crate) fn home(data: &Path, epoch: u32) -> PathBuf {
    if epoch == 1 { data.into() } else { data.join(format!("epoch-{epoch}")) }
}

/// The newest epoch whose genesis is sound under `data`, for an import that may yet mend the others.
pub(crate) fn kept(data: &Path) -> Result<Option<Arc<ValidatorSet>>, DiskError> {
    newest_by(data, |path| Ok(sealed::read(path).unwrap_or_default()))
}

fn newest_by(
    data: &Path,
    read: impl Fn(&Path) -> Result<Option<Vec<u8>>, DiskError>,
) -> Result<Option<Arc<ValidatorSet>>, DiskError> {
    let number = |path: PathBuf| path.file_name()?.to_str()?.strip_prefix("epoch-")?.parse().ok();
    let mut numbers: Vec<u32> = entries(data)?.into_iter().filter_map(number).collect();
    numbers.sort();
    for number in numbers.into_iter().rev() {
        let json = read(&home(data, number).join(GENESIS))?;
        if let Some(Ok(epoch)) = json.map(|it| ValidatorSet::from_json(&it)) {
            return Ok(Some(epoch));
        }
    }
    Ok(None)
}

/// The epoch in which a gateway goes on. It may be before or after the `given` one.
pub(crate) fn locate(
    data: &Path,
    given: &Arc<ValidatorSet>,
    is_new: bool,
) -> Result<Arc<ValidatorSet>, DiskError> {
    // An earlier epoch must not stand in for one that cannot be read, since its validators may be gone.
    let Some(kept) = newest_by(data, sealed::read)? else {
        let all = std::iter::successors(Some(given.clone()), |it| it.predecessor());
        return Ok(all.last().filter(|_| !is_new).unwrap_or(given.clone()));
    };
    let follows = |one: &ValidatorSet, other: &ValidatorSet| {
        one.ancestry().any(|it| it.hash() == other.hash())
    };
    match (follows(&kept, given), follows(given, &kept)) {
        // The given file may have newer URLs.
        (true, true) => Ok(given.clone()),
        // Its adoption has lapsed.
        _ if given.seats().and(given.predecessor()).is_some_and(|it| follows(&kept, &it)) => {
            Ok(kept)
        }
        (false, false) => Err(DiskError::Foreign(data.into())),
        _ => Ok(kept),
    }
}

/// Only an epoch's validators lead to the next, and they will be switched off.
pub(crate) fn keep(folder: &crate::Folder, epoch: &ValidatorSet) -> Result<(), DiskError> {
    let path = home(&folder.root, epoch.epoch()).join(GENESIS);
    let json = epoch.genesis().without_records().to_json();
    let is_there = sealed::read(&path).is_ok_and(|it| it.as_deref() == Some(json.as_bytes()));
    if epoch.epoch() == 1 || is_there { Ok(()) } else { folder.write(&path, json.as_bytes()) }
}

impl Gateway {
    pub(crate) async fn in_epoch(client: Client, shared: Arc<Shared>) -> Arc<Self> {
        let epoch = client.validator_set();
        let home = home(&shared.folder.root, epoch.epoch());
        let own = {
            let core = &shared.state.borrow().core;
            let proof = core.final_proof(core.final_number());
            proof.filter(|it| it.genesis == epoch.hash()).map(|it| it.header.tip())
        };
        crate::moves::recall(&client, &home).await;
        for (_, proof) in
            shared.state.borrow().core.quick_proofs().filter(|it| it.1.genesis == epoch.hash())
        {
            client.memory().send_modify(|it| _ = it.note_quick(&shared.chain, proof.header.tip()));
        }
        let guard = Guard::recall(&client, &home, &shared.chain, own).await;
        // Only readers wait for the ruling on a block that may have a quick proof.
        let (questions, client) = (Questions::new(client.apart()), client.by_rulings());
        Arc::new(Self { client, questions, guard, home, next: Default::default(), shared })
    }

    /// Returns once the chain has arrived in a later epoch. The `given` one is known already.
    pub(crate) async fn successor(&self, given: Option<Client>) -> Arc<Self> {
        let next = match given {
            Some(given) => given,
            None => tokio::select! {
                successor = self.client.wait_successor() => successor,
                rival = self.client.wait_rival() => rival,
            },
        };
        let client = next.wait_arrival(&self.chain).await.client;
        let epoch = client.validator_set().epoch();
        let next = Self::in_epoch(client, self.shared.clone()).await;
        self.next.send_replace(Some(next.clone()));
        next.knock();
        tracing::info!(epoch, "the gateway has followed its chain into a later epoch");
        next
    }

    /// A full disk must not stop a start or a change, so it is tried again.
    pub(crate) async fn keep_genesis(&self) -> std::convert::Infallible {
        self.insist(self.client.validator_set().clone(), |folder, it| keep(folder, it)).await;
        std::future::pending().await
    }

    pub(crate) fn is_over(&self) -> bool {
        self.next.borrow().is_some()
    }

    pub(crate) fn newest(self: &Arc<Self>) -> Arc<Self> {
        let next = self.next.borrow().clone();
        next.map_or_else(|| self.clone(), |next| next.newest())
    }

    /// Runs `read` in the newest epoch, and again if the chain leaves that meanwhile.
    pub(crate) async fn across<F: Future>(
        self: &Arc<Self>,
        read: impl Fn(Arc<Self>) -> F,
    ) -> F::Output {
        loop {
            let gateway = self.newest();
            let mut next = gateway.next.subscribe();
            tokio::select! {
                biased;
                answer = read(gateway) => return answer,
                () = async { drop(next.wait_for(Option::is_some).await) } => {}
            }
        }
    }
}
