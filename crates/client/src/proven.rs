//! A chain's tips and terms by proof. Liars can withhold a height, and can make nothing up.

use crate::{Client, Error, blocking, quorum_query::Denials, sizes::Size};
use lattice_protocol::{ChainInfo, ChainName, ChainProof, Digest, ValidatorIndex};
use std::time::Duration;
use tokio::sync::Mutex;

/// A chain as it was at a final relay height. It names no backers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenChain {
    pub height: u64,
    pub info: ChainInfo,
}

impl Client {
    /// The chain at a height that misses nothing that was final at this call. One of a third and one
    /// is honest and current, so the greatest height among them will do.
    pub async fn current_chain(&self, name: &ChainName) -> Result<ProvenChain, Error> {
        let (best, path) = (&Mutex::new(None::<ProvenChain>), &format!("/v1/chains/{name}/proof?"));
        let ask = |at| async move {
            let proof: ChainProof = self.poll(Size::Proof, at, path, Duration::ZERO).await?;
            let mut best = best.lock().await;
            if best.as_ref().is_none_or(|best| proof.height() > best.height) {
                *best = Some(self.verified_chain(name, proof).await?);
            }
            Ok(())
        };
        let (certain, mut answers) = (self.certain(), 0);
        let mut denials = Denials::new(certain);
        let judge = |answer: Result<(), Error>| match answer {
            Ok(()) => {
                answers += 1;
                (answers == certain).then_some(Ok(()))
            }
            Err(error) => denials.add(error).map(Err),
        };
        self.survey(certain, ask, judge).await.ok_or_else(|| denials.undecided())??;
        Ok(best.lock().await.take().expect("the first answer was verified"))
    }

    /// Has a validator, drawn anew, wait for a relay height above `known` at which the chain's digest
    /// is not `unlike`. Gives what it has then, unless that height is known by that time.
    pub async fn poll_chain(
        &self,
        name: &ChainName,
        known: impl Fn() -> u64,
        unlike: Option<Digest>,
        wait: Duration,
    ) -> Result<Option<ProvenChain>, Error> {
        self.chain_above(self.some(1)[0], name, known, unlike, wait).await
    }

    pub(crate) async fn chain_above(
        &self,
        at: ValidatorIndex,
        name: &ChainName,
        known: impl Fn() -> u64,
        unlike: Option<Digest>,
        wait: Duration,
    ) -> Result<Option<ProvenChain>, Error> {
        let unlike = unlike.map(|digest| format!("unlike={digest}&")).unwrap_or_default();
        let path = format!("/v1/chains/{name}/proof?hint=true&after={}&{unlike}", known());
        let proven = match self.poll::<ChainProof>(Size::Proof, at, &path, wait).await? {
            proof if proof.height() <= known() => Ok(None),
            proof => self.verified_chain(name, proof).await.map(Some),
        };
        self.note_lie(at, &proven);
        proven
    }

    async fn verified_chain(
        &self,
        name: &ChainName,
        proof: ChainProof,
    ) -> Result<ProvenChain, Error> {
        if proof.chain.name != *name {
            return Err(Error::lie("that is not the chain"));
        }
        let validator_set = self.validator_set().clone();
        blocking(move || {
            proof.verify(&validator_set).map_err(Error::lie)?;
            Ok(ProvenChain { height: proof.height(), info: proof.chain })
        })
        .await
    }
}
