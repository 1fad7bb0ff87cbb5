//! Messages that nobody has taken yet, kept after their bundles have expired.
//!
//! Without this, a gateway's disk could have the only copy. Each sender has a few *keepers*, which bring
//! its file in the folder `untaken` up to date several times within a bundle's life. The sender's mailbox
//! proves all that is in it, so it can be copied from any peer, and from the last epoch.

mod copies;
mod file;
mod round;
mod routes;

pub(super) use routes::*;

use super::{Api, places::Turns};
use file::Kept;
use lattice_http::{Code, Problem, server::metrics::metric, wire::Untaken};
use lattice_protocol::{ChainName, ValidatorSet};
use lattice_relay::State;
use parking_lot::Mutex;
use round::Keeper;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::time::sleep;

pub(crate) const FOLDER: &str = "untaken";
const PAUSE: Duration = Duration::from_millis(250);
/// The least number of rounds within the retention.
const ROUNDS: u64 = 8;

enum Duty {
    /// Other validators keep that sender's messages.
    None,
    /// It has only just begun to use messages, so their bundles have their life ahead.
    Young,
    /// This disk may lack some that have expired.
    Missing,
    /// All was sought that was untaken at this relay time.
    Whole(u64, Arc<Untaken>),
}

pub struct Depots {
    /// A simulated validator has none.
    folder: Option<PathBuf>,
    /// For each sender's messages.
    room: usize,
    /// Beyond this age, an account may lack messages whose bundles have expired.
    life_ms: u64,
    /// `None` until this run has seen a current state.
    duties: Mutex<Option<BTreeMap<ChainName, Duty>>>,
    /// Anyone may ask for a file, so reading them gets one core at most.
    reading: Turns,
}

fn senders(state: &State) -> impl Iterator<Item = &ChainName> {
    state.chains().filter(|chain| chain.mailbox.is_some()).map(|chain| &chain.name)
}

fn is_inherited(state: &State, name: &ChainName) -> bool {
    state.arrived_tips().and_then(|all| all.get(name)).is_some_and(|tip| tip.number > 0)
}

impl Depots {
    pub fn new(data: Option<&Path>, room: usize, own: &ValidatorSet) -> Self {
        let theirs = own.opening().and_then(|it| it.awaited.as_ref()).map(|it| it.retention_ms);
        Self {
            folder: data.map(|data| data.join(FOLDER)),
            room,
            life_ms: own.params().retention_ms.min(theirs.unwrap_or(u64::MAX)) / 2,
            duties: Mutex::default(),
            reading: Turns::default(),
        }
    }

    fn is_fresh(&self, whole_ms: u64, state: &State) -> bool {
        state.time_ms().saturating_sub(whole_ms) <= self.life_ms
    }

    /// How many senders' messages this disk should have, and may lack.
    pub fn missing(&self, state: &State) -> u64 {
        let duties = self.duties.lock();
        let is_missing = |name: &&ChainName| match duties.as_ref().map(|all| all.get(*name)) {
            Some(Some(Duty::None | Duty::Young)) => false,
            Some(Some(Duty::Missing)) => true,
            Some(Some(Duty::Whole(whole_ms, _))) => !self.is_fresh(*whole_ms, state),
            Some(None) => is_inherited(state, name),
            None => self.folder.is_some(),
        };
        senders(state).filter(is_missing).count() as u64
    }

    /// Only a keeper that has looked everywhere may say what it lacks.
    fn account(&self, name: &ChainName, state: &State) -> Result<Arc<Untaken>, Problem> {
        if super::reads::registered(state, name)?.mailbox.is_none() {
            return Ok(Arc::default());
        }
        match self.duties.lock().as_ref().and_then(|all| all.get(name)) {
            Some(Duty::Whole(whole_ms, all)) if self.is_fresh(*whole_ms, state) => Ok(all.clone()),
            Some(Duty::None) => Err(Code::Unavailable.because("other validators keep those")),
            _ => Err(Code::Unavailable.because("this validator is still gathering those messages")),
        }
    }

    fn lacks(&self, name: &ChainName) -> bool {
        matches!(self.duties.lock().as_ref().and_then(|all| all.get(name)), Some(Duty::Missing))
    }

    fn set(&self, name: &ChainName, duty: Duty) {
        self.duties.lock().get_or_insert_default().insert(name.clone(), duty);
    }

    fn note(&self, name: &ChainName, kept: &Kept) {
        self.set(name, kept.whole_ms.map_or(Duty::Missing, |ms| Duty::Whole(ms, kept.account())));
    }

    /// Gives the new senders whose keeper this validator is.
    fn follow(&self, state: &State, is_own: impl Fn(&ChainName) -> bool) -> Vec<ChainName> {
        let mut duties = self.duties.lock();
        let (is_first, mut own) = (duties.is_none(), Vec::new());
        let duties = duties.get_or_insert_default();
        for name in senders(state) {
            duties.entry(name.clone()).or_insert_with(|| {
                if !is_own(name) {
                    return Duty::None;
                }
                own.push(name.clone());
                if is_first || is_inherited(state, name) { Duty::Missing } else { Duty::Young }
            });
        }
        own
    }

    pub fn metrics(&self) -> String {
        let (mut kept, mut unkept) = (0, 0);
        for duty in self.duties.lock().iter().flat_map(BTreeMap::values) {
            if let Duty::Whole(_, all) = duty {
                kept += all.0.values().map(|it| it.kept).sum::<u64>();
                unkept += all.unkept();
            }
        }
        metric("lattice_untaken_kept_messages", "Untaken messages that it keeps", kept)
            + &metric(
                "lattice_untaken_unkept_messages",
                "Those that it has no room for, or lacks",
                unkept,
            )
    }
}

pub async fn run(api: Weak<Api>) {
    let Some(keeper) = api.upgrade().and_then(|api| Keeper::new(&api)).map(Arc::new) else {
        return;
    };
    file::remove_unfinished(keeper.folder.clone()).await;
    while let Some(strong) = api.upgrade() {
        let (own, index) = (strong.validator.validator_set(), strong.validator.index());
        let is_own = |name: &ChainName| lattice_mail::keepers(own, name).contains(&index);
        for name in strong.state().iter().flat_map(|state| strong.depots.follow(state, is_own)) {
            tokio::spawn(tend(api.clone(), keeper.clone(), name));
        }
        drop(strong);
        sleep(PAUSE).await;
    }
}

/// Rounds go by relay time, as the bundles' lives do.
async fn tend(api: Weak<Api>, keeper: Arc<Keeper>, name: ChainName) {
    let (mut whole_ms, mut pause) = (None, PAUSE);
    if let Some(api) = api.upgrade()
        && let Ok(Some(kept)) = keeper.load(&name).await
    {
        api.depots.note(&name, &kept);
        whole_ms = kept.whole_ms;
    }
    let longest = Duration::from_millis(keeper.round_ms / 4).clamp(PAUSE, 240 * PAUSE);
    while let Some(api) = api.upgrade() {
        let is_due = |now_ms| whole_ms.is_none_or(|ms| now_ms >= ms + keeper.round_ms);
        if whole_ms.is_some() && !keeper.has_file(&name).await {
            api.depots.set(&name, Duty::Missing);
        }
        if api.depots.lacks(&name) || is_due(api.validator.state().time_ms()) {
            whole_ms = match keeper.round(&api, &name).await {
                Ok(whole_ms) => Some(whole_ms),
                Err(error) => {
                    tracing::debug!(%name, %error, "a chain's untaken messages are not kept yet");
                    None
                }
            };
        }
        drop(api);
        pause = if whole_ms.is_some() { PAUSE } else { (2 * pause).min(longest) };
        sleep(if whole_ms.is_some() { longest.min(20 * PAUSE) } else { pause }).await;
    }
}
