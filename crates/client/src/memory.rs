//! The newest that a client has seen proven, and whether the validators still have it.
//!
//! A current answer misses nothing that was final before. So one with an older tip shows that over a third
//! have gone back in time, as when all are restored from backups (R22).

use crate::{Client, Code, Error, ProvenChain};
use lattice_http::Sighting;
use lattice_protocol::{ChainName, FinalityCertificate, Proof, RulingKind, Tip, ValidatorIndex};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::sync::watch;

/// All of it was verified. A caller that keeps it on disk is as safe after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The newest final block of each chain.
    pub tips: BTreeMap<ChainName, Tip>,
    /// The newest final relay header of the client's own epoch.
    pub seal: Option<FinalityCertificate>,
    /// How the validators have contradicted it. It stays until the process ends.
    #[serde(skip)]
    pub contradiction: Option<String>,
}

impl Memory {
    pub fn note_tip(&mut self, chain: &ChainName, tip: Tip) -> bool {
        let is_news = tip.number > self.tips.get(chain).map_or(0, |old| old.number);
        is_news.then(|| self.tips.insert(chain.clone(), tip)).is_some()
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
        let proven = self.memory().borrow().tips.get(name).copied();
        let answer = look.await;
        // A closed epoch's tips are not meant to be the newest.
        if let Some(Tip { number, id, .. }) = proven.filter(|_| !self.0.is_past) {
            let lacks_it = match &answer {
                Ok(ProvenChain { info, .. }) => {
                    info.finalized.number <= number && info.finalized.id != id
                }
                Err(error) => error.code() == Some(Code::UnknownChain),
            };
            if lacks_it {
                let why = format!(
                    "the validators lack block {number} of {name}, {id}, which was proven final. They may have been restored from backups"
                );
                self.memory().send_modify(|memory| _ = memory.contradiction.get_or_insert(why));
            }
        }
        self.unless_contradicted().and(answer)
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
