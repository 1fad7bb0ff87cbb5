//! The newest that a client has seen proven, and whether the validators still have it.
//!
//! A current answer misses nothing that was final before. So one with an older tip shows that over a third
//! have gone back in time, as when all are restored from backups (R22).

use crate::{Client, Code, Error, ProvenChain};
use lattice_http::Sighting;
use lattice_protocol::{
    ChainInfo, ChainName, FinalityCertificate, Proof, RulingKind, Tip, ValidatorIndex,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::sync::watch;

/// All of it was verified. A caller that keeps it on disk is as safe after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The newest block of each chain that the relay chain has ruled final.
    pub tips: BTreeMap<ChainName, Tip>,
    /// The newest that has a quick proof, while that is higher.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub quick: BTreeMap<ChainName, Tip>,
    /// The newest final relay header of the client's own epoch.
    pub seal: Option<FinalityCertificate>,
    /// How the validators have contradicted it. It stays until the process ends.
    #[serde(skip)]
    pub contradiction: Option<String>,
}

impl Memory {
    pub fn note_tip(&mut self, chain: &ChainName, tip: Tip) -> bool {
        let is_news = tip.number > self.tips.get(chain).map_or(0, |old| old.number);
        if self.quick.get(chain).is_some_and(|it| it.number < tip.number || *it == tip) {
            self.quick.remove(chain);
        }
        is_news.then(|| self.tips.insert(chain.clone(), tip)).is_some()
    }

    pub fn note_quick(&mut self, chain: &ChainName, tip: Tip) -> bool {
        let is_news = tip.number > self.final_tip(chain).map_or(0, |old| old.number);
        is_news.then(|| self.quick.insert(chain.clone(), tip)).is_some()
    }

    /// The highest block that is proven final in either way.
    pub fn final_tip(&self, chain: &ChainName) -> Option<Tip> {
        self.quick.get(chain).or(self.tips.get(chain)).copied()
    }

    pub fn note_seal(&mut self, seal: &FinalityCertificate) {
        let height = |seal: &FinalityCertificate| seal.headers.last().map(|it| it.height);
        if self.contradiction.is_none() && height(seal) > self.seal.as_ref().and_then(height) {
            self.seal = Some(seal.of_last());
        }
    }
}

impl Client {
    /// Its receivers wake at each newer tip, and at a contradiction.
    pub fn memory(&self) -> &watch::Sender<Memory> {
        &self.0.memory
    }

    pub(crate) fn remember(&self, chain: &ChainName, tip: Option<Tip>, seal: &FinalityCertificate) {
        self.memory().send_if_modified(|memory| {
            memory.note_seal(seal);
            tip.is_some_and(|tip| memory.note_tip(chain, tip))
        });
    }

    /// `proof` must be verified. Retired keys could prove any tip, so only this epoch's count.
    pub(crate) fn remember_proof(&self, proof: &Proof) {
        if proof.genesis == self.validator_set().hash() {
            let tip = (proof.ruling.kind == RulingKind::Final).then(|| proof.header.tip());
            self.remember(&proof.header.chain, tip, &proof.finality_certificate);
        }
    }

    /// The chain as a current `look` gives it, unless that lacks a block which was proven final before.
    pub(crate) async fn unless_older(
        &self,
        name: &ChainName,
        look: impl Future<Output = Result<ProvenChain, Error>>,
    ) -> Result<ProvenChain, Error> {
        let (ruled, quick) = {
            let memory = self.memory().borrow();
            (memory.tips.get(name).copied(), memory.quick.get(name).copied())
        };
        let answer = look.await;
        // A closed epoch's tips are not meant to be the newest.
        let lacks = |proven: &Tip, tip_of: fn(&ChainInfo) -> Tip| match &answer {
            _ if self.0.is_past => false,
            Ok(it) => tip_of(&it.info).number <= proven.number && tip_of(&it.info).id != proven.id,
            Err(error) => error.code() == Some(Code::UnknownChain),
        };
        let why = |Tip { number, id, .. }| {
            format!(
                "the validators lack block {number} of {name}, {id}, which was proven final. They may have been restored from backups"
            )
        };
        let is_ruled =
            |tip: &Tip| answer.as_ref().is_ok_and(|it| it.info.finalized.number >= tip.number);
        let mut due = ruled.into_iter().chain(quick.filter(is_ruled));
        if let Some(tip) = due.find(|tip| lacks(tip, |it| it.finalized)) {
            self.memory().send_modify(|memory| _ = memory.contradiction.get_or_insert(why(tip)));
        }
        self.unless_contradicted()?;
        // They may yet include it again, so nothing has been contradicted.
        match quick.filter(|tip| lacks(tip, |it| it.included)) {
            Some(tip) => Err(Code::Unavailable.because(why(tip)).into()),
            None => answer,
        }
    }

    /// Fails once the validators have gone back on what was final.
    pub fn unless_contradicted(&self) -> Result<(), Error> {
        let why = self.memory().borrow().contradiction.clone();
        why.map_or(Ok(()), |why| Err(Code::Unavailable.because(why).into()))
    }

    /// Has one validator catch up with `seal`, or halt if it cannot.
    pub async fn show_seal(
        &self,
        at: ValidatorIndex,
        seal: &FinalityCertificate,
    ) -> Result<Sighting, Error> {
        crate::remote::parse(&self.post_for_answer(at, "/v1/relay/seal", seal).await?)
    }

    /// Shows `seal` to validators until a few say that their history has it. Gives whether they did.
    pub async fn confirm_seal(&self, seal: &FinalityCertificate) -> bool {
        let ask = async |at| match self.show_seal(at, seal).await? {
            Sighting::Passed => Ok(()),
            _ => Err(Code::NotSynced.because("it lacks that relay block").into()),
        };
        // The programs of earlier versions have no such route.
        !self.validator_set().signs_words() || self.agreed(self.witnesses(), &ask).await.is_ok()
    }
}
