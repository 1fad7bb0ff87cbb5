//! Each chain's backing group, and how long its blocks have lately taken to be saved.

use crate::{Client, Error, warm::Warm};
use futures::future::join_all;
use lattice_producer::deliver::Savings;
use lattice_protocol::{Candidate, ChainName, Header, ValidatorIndex};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Mutex;

pub(crate) const GRANTS_LIFE: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(crate) struct Group {
    /// The highest relay height at which the chain's `granted_through` was proven, and its value.
    grants: (u64, Option<u64>),
    grants_asked: Option<tokio::time::Instant>,
    /// Held while the grants, or the group, are being asked for. Slow validators would otherwise get the
    /// same question from each of the chain's deliveries.
    asking_grants: Arc<Mutex<()>>,
    asking_group: Arc<Mutex<()>>,
    members: Vec<ValidatorIndex>,
    /// From the last period. They may lapse at any time, so they come after the others.
    spares: Vec<ValidatorIndex>,
    fetched: Option<Instant>,
    interval_ms: u32,
    savings: Savings,
    warm: Warm,
}

pub(crate) type Groups = BTreeMap<ChainName, Group>;

impl Client {
    /// Finds a chain's backers and connects to them, so that its first block need not wait.
    /// If the `bundle_bytes` that it expects are many, it goes on to warm those connections.
    pub async fn prepare(&self, chain: &ChainName, bundle_bytes: usize) -> Result<(), Error> {
        self.refresh_group(chain).await?;
        let first = self.group(chain).into_iter().take(self.backer_count(chain));
        let opened = join_all(first.map(|backer| self.open_upload(backer)));
        let _ = tokio::time::timeout(self.silence() * 2, opened).await;
        self.keep_warm(chain, bundle_bytes);
        Ok(())
    }

    fn with_group<T>(&self, chain: &ChainName, look: impl FnOnce(&mut Group) -> T) -> T {
        look(self.0.groups.lock().entry(chain.clone()).or_default())
    }

    pub(crate) fn with_warm<T>(&self, chain: &ChainName, look: impl FnOnce(&mut Warm) -> T) -> T {
        self.with_group(chain, |group| look(&mut group.warm))
    }

    /// How many backers the chain's next block is handed to.
    pub(crate) fn backer_count(&self, chain: &ChainName) -> usize {
        let thresholds = self.validator_set().thresholds();
        self.with_group(chain, |group| group.savings.backers(&self.0.config, thresholds))
    }

    /// As [`Self::members`], but those with a good record and a warm connection come first.
    pub(crate) fn group(&self, chain: &ChainName) -> Vec<ValidatorIndex> {
        let (mut all, peers) = (self.members(chain), &self.0.peers);
        self.with_warm(chain, |warm| {
            all.sort_by_cached_key(|&one| !warm.is_ready(one) || peers.lock().is_avoided(one));
        });
        all
    }

    pub(crate) fn lists(&self, chain: &ChainName) -> [Vec<ValidatorIndex>; 2] {
        self.with_group(chain, |group| [group.members.clone(), group.spares.clone()])
    }

    /// The group and then its spares, as last seen, best records first.
    pub(crate) fn members(&self, chain: &ChainName) -> Vec<ValidatorIndex> {
        let mut lists = self.lists(chain);
        let peers = self.0.peers.lock();
        for list in &mut lists {
            list.sort_by_cached_key(|&member| peers.is_avoided(member));
        }
        lists.concat()
    }

    /// A group is accepted for a period after its own, so an old one serves while the new is fetched.
    pub(crate) fn is_group_old(&self, chain: &ChainName) -> bool {
        let params = self.validator_set().params();
        let period_ms = params.period_heights.saturating_mul(params.block_time_ms.into());
        let fetched = self.with_group(chain, |group| group.fetched);
        fetched.is_none_or(|at| at.elapsed() > Duration::from_millis(period_ms / 8))
    }

    /// A false group costs only time, and is replaced when its members fail, so a few will do. They
    /// are drawn anew each time. The chain's interval comes with its group and spares.
    pub(crate) async fn ask_group(
        &self,
        chain: &ChainName,
    ) -> Result<(Vec<ValidatorIndex>, Vec<ValidatorIndex>, u32), Error> {
        let ask = |at| async move {
            let info = self.polling().chain_at(at, chain).await?;
            Ok((info.backers, info.spare_backers, info.interval_ms))
        };
        self.agreed(self.witnesses(), ask).await
    }

    pub(crate) async fn refresh_group(&self, chain: &ChainName) -> Result<(), Error> {
        let (asking, known) = self.with_group(chain, |it| (it.asking_group.clone(), it.fetched));
        let _alone = asking.lock().await;
        if self.with_group(chain, |group| group.fetched != known) {
            return Ok(());
        }
        let (members, spares, interval_ms) = self.ask_group(chain).await?;
        self.with_group(chain, |group| {
            (group.members, group.spares, group.fetched) = (members, spares, Some(Instant::now()));
            group.interval_ms = interval_ms;
            group.warm.more_lanes = self.0.config.warm_lanes(interval_ms) - 1;
        });
        Ok(())
    }

    pub(crate) fn awaits_turn(&self, header: &Header) -> bool {
        self.with_group(&header.chain, |it| it.grants.1.is_some_and(|last| header.number > last))
    }

    /// The chain's deliveries share each reading.
    pub(crate) async fn refresh_grants(&self, chain: &ChainName) {
        let turn = self.with_group(chain, |group| {
            let is_due = group.grants_asked.is_none_or(|at| at.elapsed() >= GRANTS_LIFE);
            let turn = group.asking_grants.clone().try_lock_owned().ok().filter(|_| is_due);
            turn.inspect(|_| group.grants_asked = Some(tokio::time::Instant::now()))
        });
        if turn.is_some()
            && let Ok(proof) = self.hasty().chain_proof(chain, 0).await
        {
            let grants = (proof.height(), proof.chain.granted_through);
            self.with_group(chain, |group| group.grants = group.grants.max(grants));
        }
    }

    /// How long such a block should take to be saved.
    pub(crate) fn saving_time(&self, header: &Header) -> Duration {
        let (bytes, first) = (header.bundle_bytes as usize, self.silence());
        self.with_group(&header.chain, |group| group.savings.time(bytes, first))
    }

    /// See [`crate::Config::upload_ms`].
    pub(crate) fn upload_ms(&self, header: &Header) -> u64 {
        let (config, bytes) = (&self.0.config, header.bundle_bytes as usize);
        self.with_group(&header.chain, |it| it.savings.upload_ms(config, bytes, it.interval_ms))
    }

    pub(crate) fn leads(&self, header: &Header) -> bool {
        let interval_ms = self.with_group(&header.chain, |group| group.interval_ms);
        self.0.config.leads(header.number, interval_ms)
    }

    pub(crate) fn note_saved(&self, candidate: &Candidate, took: Duration) {
        let header = &candidate.header.body;
        let bytes = header.bundle_bytes as usize;
        self.with_group(&header.chain, |group| group.savings.note(candidate, bytes, took));
        for backing in &candidate.backings {
            self.0.peers.lock().forgive(backing.body.validator);
        }
    }
}

#[cfg(test)]
#[test]
fn a_saved_block_clears_its_backers_and_sets_the_time_that_the_next_may_take() {
    use lattice_relay::testing::{Net, chain};
    let net = Net::new(4, 1);
    let (client, candidate) =
        (Client::new(net.validator_set.clone()), net.candidate(net.header(&chain(0), 0)));
    let backer = candidate.backings[0].body.validator;
    client.0.peers.lock().avoid(backer);
    client.note_saved(&candidate, Duration::from_millis(3500));
    assert!(!client.0.peers.lock().is_avoided(backer));
    assert_eq!(client.saving_time(&candidate.header.body).as_secs(), 3);
}
