//! A quorum of an earlier epoch's keys can prove anything, so the newest epoch must bear their rulings out.
//!
//! Ids link a chain's last blocks to the tip with which it arrived. For any other ruling, a third and one must
//! still give the same, which they do only while that epoch's validators serve.

use crate::{Client, Code, Error, quorum_query::Care, sizes::Size};
use futures::{StreamExt, stream};
use lattice_protocol::{ArrivedTip, BlockId, ChainName, Digest, Header, Proof, RulingKind};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::Mutex as Turn,
    time::{Instant, timeout},
};

/// Each takes one read, once.
const MOST_LINKED: u64 = 1024;
const AT_ONCE: usize = 32;
/// A read that takes longer is to be tried again, and goes on where this one has stopped.
const PATIENCE: Duration = Duration::from_secs(4);
/// An epoch that was seen to serve is taken to for so long.
const SERVING_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Ancestry {
    /// By chain, the ids of the parents of its arrival tip and of that one's ancestors, newest first.
    parents: Mutex<BTreeMap<ChainName, Arc<Turn<Vec<BlockId>>>>>,
    /// When a third and one last gave a ruling of this genesis that is not a tip's.
    served: Turn<BTreeMap<Digest, Instant>>,
}

impl Client {
    /// `proof` must be verified. It is for a caller that acts on it, and not for a validator that passes it on.
    pub(crate) async fn unless_forged(&self, proof: &Proof) -> Result<(), Error> {
        let Some(newest) = self.0.newest.as_ref().or(Some(self).filter(|it| !it.0.is_past)) else {
            return Ok(());
        };
        let (newest, own) = (Self(newest.0.clone(), Care::Hasty, false), newest.validator_set());
        if !newest.is_after(proof) {
            return Ok(());
        }
        let check = async {
            let tip = newest.arrived_tip(proof).await;
            // A revival may have lost some headers. Its own validators have the old epoch's records.
            let most = if own.revival().is_some() { 0 } else { MOST_LINKED };
            let is_near = |tip: &ArrivedTip| tip.number.saturating_sub(proof.header.number) <= most;
            match tip {
                Some(tip) if proof.ruling.kind == RulingKind::Final && is_near(&tip) => {
                    newest.leads_to(&proof.header, tip).await
                }
                Some(_) => newest.is_served(proof).await,
                // It may be a tip, which outlasts its epoch and so tells nothing of other rulings.
                None => newest.is_given(proof).await,
            }
        };
        let late =
            || Code::Unavailable.because("a ruling of an earlier epoch is still being checked");
        match timeout(PATIENCE, Box::pin(check)).await.map_err(|_| late())? {
            Ok(true) => Ok(()),
            Ok(false) => {
                Err(Error::lie("an earlier epoch's keys have proven what this epoch denies"))
            }
            Err(why) => Err(Code::Unavailable
                .because(format!("a ruling of an earlier epoch cannot be checked: {why}"))
                .into()),
        }
    }

    async fn leads_to(&self, block: &Header, tip: ArrivedTip) -> Result<bool, Error> {
        if block.number >= tip.number {
            return Ok(block.id() == tip.id);
        }
        let (chain, depth) = (&block.chain, (tip.number - block.number) as usize);
        let parents = self.0.ancestry.parents.lock().entry(chain.clone()).or_default().clone();
        let mut parents = parents.lock().await;
        let guess = |number| async move {
            let proof =
                self.first(|at| self.claimed_final_block(at, (chain, number), "", Duration::ZERO));
            proof.await.ok().map(|it| it.header)
        };
        let unknown = (parents.len()..depth).map(|below| tip.number - below as u64);
        let mut guesses = stream::iter(unknown).map(guess).buffered(AT_ONCE).boxed();
        while let Some(guess) = guesses.next().await {
            let id = parents.last().copied().unwrap_or(tip.id);
            let header = match guess.filter(|it| it.id() == id) {
                Some(header) => header,
                None => self.header_of(id).await?,
            };
            parents.push(header.parent);
        }
        Ok(parents[depth - 1] == block.id())
    }

    async fn is_served(&self, proof: &Proof) -> Result<bool, Error> {
        let (mut served, began) = (self.0.ancestry.served.lock().await, Instant::now());
        if served.get(&proof.genesis).is_some_and(|it| it.elapsed() < SERVING_TIME) {
            return Ok(true);
        }
        let is_given = self.is_given(proof).await?;
        served.extend(is_given.then_some((proof.genesis, began)));
        Ok(is_given)
    }

    async fn is_given(&self, Proof { genesis, ruling, .. }: &Proof) -> Result<bool, Error> {
        let path = &format!("/v1/blocks/{}/ruling?hint=true&{}", ruling.block, self.since());
        let ask = |at| async move {
            let theirs: Proof = self.poll(Size::Long, at, path, Duration::ZERO).await?;
            Ok((theirs.genesis, theirs.ruling.kind))
        };
        Ok(self.agreed(self.certain(), ask).await? == (*genesis, ruling.kind))
    }
}
