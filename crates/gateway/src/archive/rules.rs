//! The rules that the archive's blocks ran under. Validators forget them once their last block is final.

use super::{Archive, answers::Found, reads::Sought};
use crate::{
    Gateway, State,
    folder::{DiskError, entries},
};
use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use lattice_http::{
    Code, Problem,
    server::{Reads, Subject},
};
use lattice_protocol::{ChainName, Digest, Header, RulesInfo, TimedRules};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::PathBuf,
    time::Duration,
};
use tokio::{
    sync::Semaphore,
    time::{MissedTickBehavior, interval, sleep},
};

const RETRY: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
/// Of those that are scheduled, and as many of the others, which must not hold those up.
const MODULES_AT_ONCE: usize = 2;

/// By their hashes, each with a block that may name them.
pub(super) type Named = BTreeMap<Digest, (u64, Fate)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Sought,
    /// By the validators and the source. They are still asked now and then.
    Denied,
    Kept,
}

impl Archive {
    fn rules_path(&self, hash: Digest) -> PathBuf {
        self.root.join(format!("rules/{hash}"))
    }

    fn rules(&self, hash: Digest) -> Result<Option<TimedRules>, DiskError> {
        let path = self.rules_path(hash);
        let Some(json) = self.read(&path)? else { return Ok(None) };
        let rules = serde_json::from_slice(&json).ok().filter(|it: &TimedRules| it.hash() == hash);
        if rules.is_none() {
            tracing::warn!(path = %path.display(), "a file of the archive is damaged");
        }
        Ok(rules)
    }

    fn put_rules(&self, rules: &TimedRules) -> Result<(), DiskError> {
        let json = serde_json::to_vec(rules).expect("rules are plain data");
        self.write(&self.rules_path(rules.hash()), &json)
    }

    pub(super) fn import_rules(&self, source: &Self) -> Result<(), DiskError> {
        let paths = entries(&source.root.join("rules"))?.into_iter();
        let hashes = paths.filter_map(|path| path.file_name()?.to_str()?.parse().ok());
        let take = |hash| source.rules(hash)?.iter().try_for_each(|it| self.put_rules(it));
        // One that cannot be read holds up no other.
        Vec::from_iter(hashes.map(take)).into_iter().collect()
    }

    /// An earlier release has hashed its rules otherwise.
    pub(super) fn note_rules(&self, header: &Header) {
        if !header.is_old() {
            self.want_rules(header.rules, header.number);
        }
    }

    fn want_rules(&self, hash: Digest, number: u64) {
        self.named.lock().entry(hash).or_insert((number, Fate::Sought));
    }

    fn fate(&self, hash: Digest) -> Option<Fate> {
        self.named.lock().get(&hash).map(|it| it.1)
    }

    /// Has their file read again, and mended if need be.
    fn doubt_rules(&self, hash: Digest) {
        if let Some((_, fate @ Fate::Kept)) = self.named.lock().get_mut(&hash) {
            *fate = Fate::Sought;
        }
    }

    fn note_fate(&self, hash: Digest, fate: Fate) {
        self.named.lock().entry(hash).and_modify(|it| it.1 = fate);
    }
}

impl Gateway {
    /// It fetches rules as soon as they are scheduled, and so before any block of theirs is final.
    pub(crate) async fn keep_rules(&self) -> Infallible {
        let Some(archive) = &self.archive else { return std::future::pending().await };
        let [urgent, other] = [(); 2].map(|()| Semaphore::new(MODULES_AT_ONCE));
        let (mut begun, mut tending) = (BTreeSet::new(), FuturesUnordered::new());
        let twelfth = Duration::from_millis(self.client.validator_set().params().retention_ms / 12);
        let mut checks = interval(twelfth.max(RETRY));
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let next = self.final_number() + 1;
            let mut schedule = BTreeSet::new();
            for rules in scheduled(&self.state.borrow()) {
                archive.want_rules(rules.hash, rules.from_number.max(next));
                schedule.insert(rules.hash);
            }
            let named = archive.named.lock().clone();
            for (number, hash) in to_tend(&named, &schedule) {
                if begun.insert(hash) {
                    tending.push(self.tend_module(archive, (number, hash), [&urgent, &other]));
                }
            }
            let is_new = |state: &State| scheduled(state).any(|it| !schedule.contains(&it.hash));
            tokio::select! {
                _ = self.until(RETRY, is_new) => {}
                _ = checks.tick() => named.into_keys().for_each(|hash| archive.doubt_rules(hash)),
                Some(hash) = tending.next() => drop(begun.remove(&hash)),
            }
        }
    }

    /// Returns once the file is sound, and the rules are not scheduled. Validators then forget them, so until
    /// that last look they stay in memory.
    async fn tend_module(
        &self,
        archive: &Archive,
        (number, hash): (u64, Digest),
        [urgent, other]: [&Semaphore; 2],
    ) -> Digest {
        let is_over = |state: &State| scheduled(state).all(|it| it.hash != hash);
        let (mut pause, mut held) = (RETRY, None);
        loop {
            let was_over = is_over(&self.state.borrow());
            let turn = if was_over { other } else { urgent }.acquire().await;
            let kept = self.keep_module((number, hash), held.clone()).await;
            drop(turn);
            match kept {
                Ok(rules) => {
                    archive.note_fate(hash, Fate::Kept);
                    if was_over {
                        return hash;
                    }
                    held = Some(rules);
                    while archive.fate(hash) == Some(Fate::Kept)
                        && !self.until(RETRY, is_over).await
                    {}
                }
                Err(problem) => {
                    if !problem.code.is_passing() {
                        archive.note_fate(hash, Fate::Denied);
                    }
                    sleep(pause).await;
                    pause = (2 * pause).min(if was_over { HOUR } else { 4 * RETRY });
                }
            }
        }
    }

    async fn keep_module(
        &self,
        (number, hash): (u64, Digest),
        held: Option<TimedRules>,
    ) -> Result<TimedRules, Problem> {
        let rules = match (self.in_archive(move |it, _| it.rules(hash)).await, held) {
            (Ok(Some(rules)), _) => return Ok(rules),
            (_, Some(rules)) => rules,
            _ => match self.client.polling().timed_rules(&self.chain, number, hash).await {
                Ok(rules) => rules,
                Err(error) => {
                    let copy = self.at_source(&format!("rules?number={number}&hash={hash}")).await;
                    copy.map_err(|second| if error.is_lasting() { second } else { error })?
                }
            },
        };
        let put = move |it: &Archive, _: &_| {
            (rules.hash() == hash).then(|| it.put_rules(&rules).map(|()| rules)).transpose()
        };
        self.in_archive(put).await?.ok_or(Code::Unavailable.because("the source gave others"))
    }

    /// [`Reads::rules`], also for a final block if there is an archive.
    pub(crate) async fn any_rules(
        &self,
        name: &ChainName,
        number: Option<u64>,
        hash: Option<Digest>,
    ) -> Result<TimedRules, Problem> {
        let told = |hash| Reads::rules(self, name, number, hash);
        let Some(archive) = self.archive.as_ref().filter(|_| *name == self.chain) else {
            return told(hash).await;
        };
        let hash = match (hash, number) {
            (Some(hash), _) => hash,
            (None, None | Some(0)) => return told(None).await,
            (None, Some(number)) => {
                // The core may not know yet that the block is final.
                if number > self.final_number() {
                    match told(None).await {
                        Err(problem) if problem.code == Code::Stale => {}
                        answer => return answer,
                    }
                }
                let kept = || self.kept_header_at(name, number);
                let proven = self.final_block(name, number, Duration::ZERO).map_ok(|it| it.header);
                let header = self.kept_or_told(Subject::Number(name, number), kept, proven).await?;
                archive.note_rules(&header);
                header.rules
            }
        };
        self.kept_or_told(Subject::Terms, || self.kept_rules(number, hash), told(Some(hash))).await
    }

    async fn kept_rules(&self, number: Option<u64>, hash: Digest) -> Found<TimedRules> {
        // After a start, no check may have come to the block that names what the source is still to give.
        let number = number.filter(|_| self.source().is_some());
        self.read_archive(move |it, network| {
            if let (Some(number), None) = (number, it.fate(hash))
                && let Ok(Some(kept)) = it.by_number(network, number)
            {
                it.note_rules(&kept.header);
            }
            let is_sought = it.fate(hash).is_some_and(|fate| fate != Fate::Denied);
            Ok(match it.rules(hash)? {
                None if is_sought => {
                    it.doubt_rules(hash);
                    Sought::Undecided
                }
                rules => Sought::Decided(rules),
            })
        })
        .await
    }
}

fn scheduled(state: &State) -> impl Iterator<Item = &RulesInfo> {
    state.terms().into_iter().flat_map(|it| &it.schedule)
}

/// Rules can be kept before they are seen in the `schedule`: at a start, and if they come back.
fn to_tend(named: &Named, schedule: &BTreeSet<Digest>) -> Vec<(u64, Digest)> {
    let due = named.iter().filter(|(hash, it)| it.1 != Fate::Kept || schedule.contains(hash));
    due.map(|(hash, it)| (it.0, *hash)).collect()
}

/// Bug 4463.
#[cfg(test)]
#[test]
fn rules_that_are_kept_are_tended_once_they_are_scheduled() {
    let hash = TimedRules { rules: lattice_relay::testing::rules(1), cpu_ms: 1 }.hash();
    let named = Named::from([(hash, (7, Fate::Kept))]);
    assert_eq!(to_tend(&named, &BTreeSet::new()), []);
    assert_eq!(to_tend(&named, &BTreeSet::from([hash])), [(7, hash)]);
}

/// Bug 4221. Like a bad sector, a folder cannot be read.
#[cfg(test)]
#[test]
fn an_import_is_not_done_without_rules_that_it_cannot_read() {
    use lattice_relay::testing::{Net, chain, rules};
    let (net, root) = (Net::new(4, 1), tempfile::tempdir().unwrap());
    let open =
        |path| Archive::open(&root.path().join(path), &net.validator_set, &chain(0)).unwrap();
    let (archive, source) = (open("own"), open("import"));
    let [bad, sound] = [1, 2].map(|it| TimedRules { rules: rules(it), cpu_ms: 1 });
    let import = || archive.import(&source.root, &net.validator_set).ok();
    let kept = || [&bad, &sound].map(|it| archive.rules(it.hash()).unwrap().is_some());
    source.put_rules(&sound).unwrap();
    std::fs::create_dir(source.rules_path(bad.hash())).unwrap();
    assert_eq!((import(), kept()), (None, [false, true]));
    std::fs::remove_dir(source.rules_path(bad.hash())).unwrap();
    source.put_rules(&bad).unwrap();
    assert_eq!((import(), kept()), (Some(true), [true; 2]));
}
