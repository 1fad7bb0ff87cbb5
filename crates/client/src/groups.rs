//! Each chain's backing group, kept fresh and probed so that a hand-in waits for neither.

use crate::{Client, Error, Shared, peers::Recent, quorum_query::Care};
use futures::future::join_all;
use lattice_protocol::{ChainName, ValidatorIndex};
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

/// How often the first choices are probed. It also keeps their connections open.
const PROBE_EVERY: Duration = Duration::from_secs(2);
const PROBED: usize = 4;
/// Two backers are enough for a block.
const WARM: usize = 2;
/// A chain that has had no block for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(120);
/// A group is accepted for a period after its own, so this many refreshes in one are plenty.
const REFRESHES_PER_PERIOD: u32 = 8;

/// How long a chain's blocks have lately taken.
#[derive(Clone, Debug, Default)]
pub(crate) struct Times {
    /// From hand-in to saved, divided by the block's weight.
    pub saving: Recent,
    /// From saved, and its parent included, to included.
    pub including: Recent,
    /// When most of its backers last said that they were busy.
    pub overloaded_at: Option<tokio::time::Instant>,
}

pub(crate) struct Group {
    members: Vec<ValidatorIndex>,
    /// From the last period. They may lapse at any time, so they come after the others.
    spares: Vec<ValidatorIndex>,
    fetched: Option<Instant>,
    used: Instant,
    times: Times,
}

pub(crate) type Groups = BTreeMap<ChainName, Group>;

impl Client {
    /// Finds a chain's backers and connects to them, so that its first block need not wait.
    pub async fn prepare(&self, chain: &ChainName) -> Result<(), Error> {
        self.group(chain);
        self.refresh_group(chain).await?;
        self.probe(chain).await;
        Ok(())
    }

    /// The group as last seen, best records first. It is kept fresh from now on.
    pub(crate) fn group(&self, chain: &ChainName) -> Vec<ValidatorIndex> {
        let mut groups = self.0.groups.lock();
        let group = groups.entry(chain.clone()).or_insert_with(|| {
            tokio::spawn(tend(Arc::downgrade(&self.0), chain.clone()));
            let (members, times) = (Vec::new(), Times::default());
            Group { members, spares: Vec::new(), fetched: None, used: Instant::now(), times }
        });
        group.used = Instant::now();
        let (mut members, mut spares) = (self.ranked(&group.members), self.ranked(&group.spares));
        // A new group comes in one by one, so that no block waits for cold connections alone.
        let peers = self.0.peers.lock();
        let warm = |list: &[ValidatorIndex]| list.iter().take_while(|&&v| peers.is_warm(v)).count();
        let kept = WARM.saturating_sub(warm(&members)).min(warm(&spares));
        members.splice(..0, spares.drain(..kept));
        [members, spares].concat()
    }

    fn ranked(&self, members: &[ValidatorIndex]) -> Vec<ValidatorIndex> {
        let (mut members, peers) = (members.to_vec(), self.0.peers.lock());
        members.sort_by_cached_key(|&member| (peers.penalty(member), !peers.is_warm(member)));
        members
    }

    pub(crate) fn with_times<T>(&self, chain: &ChainName, look: impl FnOnce(&mut Times) -> T) -> T {
        match self.0.groups.lock().get_mut(chain) {
            Some(group) => look(&mut group.times),
            None => look(&mut Times::default()),
        }
    }

    /// A false group costs only time, and is replaced when its members fail, so a few will do.
    pub(crate) async fn refresh_group(&self, chain: &ChainName) -> Result<(), Error> {
        let ask = |at| async move {
            self.chain_at(at, chain).await.map(|info| (info.backers, info.spare_backers))
        };
        let (members, spares) = self.agreed(self.witnesses().min(3), ask).await?;
        if let Some(group) = self.0.groups.lock().get_mut(chain) {
            (group.members, group.spares, group.fetched) = (members, spares, Some(Instant::now()));
        }
        Ok(())
    }

    async fn probe(&self, chain: &ChainName) {
        let members = self.0.groups.lock().get(chain).map(|group| self.ranked(&group.members));
        let limit = self.silence() * 2;
        let probe = |member| async move {
            if tokio::time::timeout(limit, self.status(member)).await.is_err() {
                self.0.peers.lock().down(member);
            } else if !self.0.peers.lock().is_warm(member) {
                self.open_upload(member).await;
            }
        };
        join_all(members.into_iter().flatten().take(PROBED).map(probe)).await;
    }
}

/// Runs until the chain is forgotten, or the client dropped.
async fn tend(shared: Weak<Shared>, chain: ChainName) {
    loop {
        tokio::time::sleep(PROBE_EVERY).await;
        let Some(client) = shared.upgrade().map(|shared| Client(shared, Care::Thorough)) else {
            return;
        };
        let params = client.validator_set().params();
        let period = Duration::from_millis(
            params.period_heights.saturating_mul(params.block_time_ms.into()),
        );
        let stale = {
            let mut groups = client.0.groups.lock();
            let Some(group) = groups.get(&chain).filter(|g| g.used.elapsed() < FORGET_AFTER) else {
                groups.remove(&chain);
                return;
            };
            group.fetched.is_none_or(|at| at.elapsed() > period / REFRESHES_PER_PERIOD)
        };
        if stale && let Err(error) = client.refresh_group(&chain).await {
            tracing::debug!(%chain, %error, "no backing group");
        }
        client.probe(&chain).await;
    }
}
