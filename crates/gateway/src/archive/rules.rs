//! The rules that the archive's blocks ran under. Validators forget them once their last block is final.

use super::Archive;
use crate::{
    Gateway, State,
    folder::{DiskError, entries},
};
use lattice_http::{Code, Problem};
use lattice_protocol::{ChainName, Digest, Header, TimedRules};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::PathBuf,
    time::Duration,
};

const RETRY: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

/// By their hashes, each with a block that may name them.
pub(super) type Named = BTreeMap<Digest, u64>;

impl Archive {
    fn rules_path(&self, hash: Digest) -> PathBuf {
        self.root.join(format!("rules/{hash}"))
    }

    fn rules(&self, hash: Digest) -> Option<TimedRules> {
        let rules = serde_json::from_slice(&std::fs::read(self.rules_path(hash)).ok()?).ok();
        rules.filter(|it: &TimedRules| it.hash() == hash)
    }

    fn put_rules(&self, rules: &TimedRules) -> Result<(), DiskError> {
        let json = serde_json::to_vec(rules).expect("rules are plain data");
        self.write(&self.rules_path(rules.hash()), &json)
    }

    pub(super) fn import_rules(&self, source: &Self) -> Result<(), DiskError> {
        let paths = entries(&source.root.join("rules"))?.into_iter();
        let hashes = paths.filter_map(|path| path.file_name()?.to_str()?.parse().ok());
        hashes.filter_map(|hash| source.rules(hash)).try_for_each(|it| self.put_rules(&it))
    }

    /// An earlier release has hashed its rules otherwise.
    pub(super) fn note_rules(&self, header: &Header) {
        if !header.is_old() {
            self.named.lock().entry(header.rules).or_insert(header.number);
        }
    }
}

impl Gateway {
    /// It fetches rules as soon as they are scheduled, and so before any block of theirs is final.
    pub(crate) async fn keep_rules(&self) -> Infallible {
        let Some(archive) = &self.archive else { return std::future::pending().await };
        let named = |state: &State| {
            let next = state.core.final_number() + 1;
            let schedule = state.terms().into_iter().flat_map(|it| &it.schedule);
            let mut all = archive.named.lock().clone();
            all.extend(schedule.map(|it| (it.hash, it.from_number.max(next))));
            all
        };
        let (mut kept, mut pause) = (BTreeSet::new(), RETRY);
        loop {
            let tried = named(&self.state.borrow());
            for (&hash, &number) in &tried {
                if !kept.contains(&hash) && self.keep_module(number, hash).await.is_ok() {
                    kept.insert(hash);
                }
            }
            let is_new = |state: &State| named(state).keys().any(|it| !tried.contains_key(it));
            pause = if self.until(pause, is_new).await { RETRY } else { HOUR.min(2 * pause) };
        }
    }

    async fn keep_module(&self, number: u64, hash: Digest) -> Result<(), Problem> {
        if self.in_archive(move |it, _| Ok(it.rules(hash))).await?.is_some() {
            return Ok(());
        }
        let rules = match self.client.polling().timed_rules(&self.chain, number, hash).await {
            Ok(rules) => rules,
            Err(_) => self.at_source(&format!("rules?number={number}&hash={hash}")).await?,
        };
        let put = move |it: &Archive, _: &_| {
            (rules.hash() == hash).then(|| it.put_rules(&rules)).transpose()
        };
        self.in_archive(put).await?.ok_or(Code::WrongRules.because("the source gave others"))
    }

    /// Those of a final block.
    pub(crate) async fn kept_rules(
        &self,
        name: &ChainName,
        number: Option<u64>,
        hash: Option<Digest>,
    ) -> Result<Option<TimedRules>, Problem> {
        let Some(number) = number.filter(|it| (1..=self.final_number()).contains(it)) else {
            return Ok(None);
        };
        let named = self.kept_header_at(name, number).await?.map(|it| it.rules);
        let Some(hash) = named.filter(|it| hash.is_none_or(|asked| asked == *it)) else {
            return Ok(None);
        };
        self.read_archive(move |it, _| Ok(super::reads::Sought::Decided(it.rules(hash)))).await
    }
}
