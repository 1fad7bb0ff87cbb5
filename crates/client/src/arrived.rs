//! Where each chain was when it arrived in this epoch. Earlier epochs' keys prove nothing beyond that.

use crate::{Client, Code, Error, blocking, sizes::Size};
use lattice_protocol::{ArrivedTip, ChainName, Proof, RulingKind};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, timeout};

/// A chain that has not arrived, or an epoch that has closed too, is not asked about again for this long.
const PAUSE: Duration = Duration::from_secs(1);
/// A read of an old block must not fail because this epoch is slow.
const PATIENCE: Duration = Duration::from_millis(1500);

/// By chain: the tip, or when it was last asked for in vain.
pub(crate) type Arrivals = BTreeMap<ChainName, Result<ArrivedTip, Instant>>;

impl Client {
    /// Whether `proof` is of an earlier epoch, and this one has a word on that.
    pub(crate) fn is_after(&self, proof: &Proof) -> bool {
        let own = self.validator_set();
        !own.is_old()
            && own.ancestry().any(|it| it.hash() == proof.genesis && it.hash() != own.hash())
    }

    /// The verified tip with which the chain of `proof` arrived here, if that proof is of an earlier epoch
    /// and a validator gives it. It begins no survey.
    pub async fn arrived_tip(&self, proof: &Proof) -> Option<ArrivedTip> {
        let (own, name) = (self.validator_set(), &proof.header.chain);
        if !self.is_after(proof) {
            return None;
        }
        match self.0.arrivals.lock().get(name) {
            Some(Ok(tip)) => return Some(tip.clone()),
            Some(Err(asked)) if asked.elapsed() < PAUSE => return None,
            _ => {}
        }
        let ask = |at| async move {
            let path = format!("/v1/chains/{name}/arrived");
            let mut tip: ArrivedTip = self.get_sized(Size::Proof, at, &path).await?;
            let (own, name) = (own.clone(), name.clone());
            blocking(move || {
                tip.verify(&own, &name).map_err(Error::lie)?;
                // It has seen its predecessor close, so the links must have that.
                let closing = tip.anchor.links.last().and_then(|link| link.closing.clone());
                closing.iter().try_for_each(|it| own.learn_closing(it)).map_err(Error::lie)?;
                (tip.anchor.genesis, tip.anchor.links) = (own.hash(), own.links());
                tip.anchor.descendants.clear();
                own.is_linked().then_some(tip).ok_or_else(|| Error::lie("it lacks a link"))
            })
            .await
        };
        let found = timeout(PATIENCE, Box::pin(self.hasty().first(ask))).await;
        let tip = found.ok().and_then(Result::ok);
        self.0.arrivals.lock().insert(name.clone(), tip.clone().ok_or_else(Instant::now));
        tip
    }

    /// A verified finality proof in the form that verifies with this epoch's genesis. That of an earlier
    /// epoch's block needs an anchor, which a validator may not have.
    pub async fn anchored(&self, proof: &Proof) -> Result<Proof, Error> {
        if proof.genesis == self.validator_set().hash() {
            return Ok(proof.clone());
        }
        let path = &format!("/v1/blocks/{}/proof", proof.ruling.block);
        let ask = |at| async move {
            let theirs: Proof = self.get_sized(Size::Long, at, path).await?;
            let lacks = || Code::Unavailable.because("no validator gives an anchor for it");
            let anchor = Some(theirs.anchor.ok_or_else(lacks)?);
            let (own, proof) = (self.validator_set().clone(), Proof { anchor, ..proof.clone() });
            blocking(move || proof.verify(&own).map(|_| proof).map_err(Error::lie)).await
        };
        self.hasty().first(ask).await
    }

    /// Refuses a genuine proof by an earlier epoch's keys, of a block that its chain has gone on without.
    pub(crate) async fn unless_left_behind(&self, proof: &Proof) -> Result<(), Error> {
        let later = self.0.heir.as_ref().unwrap_or(self);
        if proof.ruling.kind == RulingKind::Final
            && Box::pin(later.arrived_tip(proof))
                .await
                .is_some_and(|tip| tip.excludes(&proof.header))
        {
            return Err(Error::lie(
                "retired keys have proven a block that its chain did not arrive with",
            ));
        }
        Ok(())
    }
}
