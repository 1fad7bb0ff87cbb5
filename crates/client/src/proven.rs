//! A chain's tips and terms by proof. Liars can withhold a height, and can make nothing up.

use crate::{Client, Code, Error, blocking, sizes::Size};
use lattice_protocol::{ChainInfo, ChainName, ChainProof, Digest, ValidatorIndex};
use std::time::Duration;

/// So that one silent validator seldom costs anything.
const FIRST_ASKED: usize = 2;

/// A chain as it was at a final relay height. It names no backers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenChain {
    pub height: u64,
    pub info: ChainInfo,
}

impl Client {
    /// The chain at a height that misses no ruling from before this call. Its proof holds a nonce
    /// of ours, so any one validator will do. That takes a relay block.
    pub async fn current_chain(&self, name: &ChainName) -> Result<ProvenChain, Error> {
        let nonce = Digest(rand::random());
        let path = &format!("/v1/chains/{name}/proof?nonce={nonce}&hint=true");
        let ask = |at| async move {
            let proof: ChainProof = self.get_current(Size::Proof, at, path).await?;
            if !proof.holds(nonce) {
                return Err(Error::lie("the proof may be old"));
            }
            self.verified_chain(name, proof).await
        };
        self.unless_older(name, self.first_of_survey(FIRST_ASKED, ask)).await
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
        let unlike = unlike.map(|digest| format!("unlike={digest}&")).unwrap_or_default();
        let query = format!("after={}&{unlike}", known());
        self.chain_above(self.some(1)[0], name, known, &query, wait).await
    }

    /// One validator's proof of a height from `least` on.
    pub(crate) async fn chain_at_least(
        &self,
        at: ValidatorIndex,
        name: &ChainName,
        least: u64,
    ) -> Result<ProvenChain, Error> {
        let query = if least > 0 { format!("min_height={least}&") } else { String::new() };
        let proven = self.chain_above(at, name, || least.saturating_sub(1), &query, Duration::ZERO);
        proven.await?.ok_or_else(|| Code::NotSynced.because("it has an older height").into())
    }

    async fn chain_above(
        &self,
        at: ValidatorIndex,
        name: &ChainName,
        known: impl Fn() -> u64,
        query: &str,
        wait: Duration,
    ) -> Result<Option<ProvenChain>, Error> {
        let path = format!("/v1/chains/{name}/proof?hint=true&{query}");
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
        let client = self.clone();
        blocking(move || {
            proof.verify(client.validator_set()).map_err(Error::lie)?;
            let ChainProof { chain, finality_certificate, .. } = &proof;
            client.remember(&chain.name, Some(chain.finalized), finality_certificate);
            Ok(ProvenChain { height: proof.height(), info: proof.chain })
        })
        .await
    }
}
