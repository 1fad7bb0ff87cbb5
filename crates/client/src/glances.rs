//! A look that a producer's own blocks do not slow down.
//!
//! On a busy chain each voucher waits for a relay block, and then needs a proof: three round trips. But a new
//! block only has to know that nothing is in its way. So each validator outlines every state that it may have
//! helped to finalize, at once. If a quorum shows only the producer's own line and the terms that it knows,
//! no rival and no order was final, since one of them is honest and has voted for the newest final state.

use crate::{
    Client, Error, ProvenChain,
    sizes::Size,
    wire::{EarlyVoucher, Voucher},
};
use lattice_protocol::{ChainName, Digest, Tip, ValidatorIndex};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{sync::mpsc, time::sleep};

/// After this, a validator that has shown nothing in the way is also asked for a full look.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub enum Glimpse {
    Chain(ProvenChain),
    /// The chain has the terms that were known, and no block included but this one and its ancestors.
    OwnLine(Tip),
}

pub(crate) struct Glance {
    height: u64,
    digest: Digest,
    chain_updates: u64,
    line: Vec<Tip>,
    /// Takes each validator's highest place in `line`.
    clear: mpsc::Sender<usize>,
}

impl Glance {
    /// `None` if anything is in the way.
    fn place_of(&self, said: &EarlyVoucher) -> Option<usize> {
        said.outlines.first()?;
        said.outlines.iter().filter(|it| it.height > self.height).try_fold(0, |highest, it| {
            let place = self.line.iter().position(|own| own.id == it.included)?;
            (it.chain_updates == self.chain_updates).then_some(place.max(highest))
        })
    }

    /// Gives a voucher that counts for a full look, once that may be needed.
    pub async fn ask(
        &self,
        client: &Client,
        at: ValidatorIndex,
        path: &str,
        vouch: impl FnOnce(Voucher),
    ) {
        let early = format!("{path}early=true&");
        let Ok(said) = client.poll::<EarlyVoucher>(Size::Short, at, &early, Duration::ZERO).await
        else {
            return;
        };
        let (place, voucher) = (self.place_of(&said), said.voucher);
        let clear = || place.is_some_and(|it| self.clear.try_send(it).is_ok());
        if !said.is_early && (voucher.height <= self.height || voucher.chain == Some(self.digest)) {
            vouch(voucher);
            clear();
            return;
        } else if clear() {
            tokio::select! {
                () = self.clear.closed() => return,
                () = sleep(PATIENCE) => {}
            }
        }
        match said.is_early {
            true => drop(client.poll(Size::Short, at, path, Duration::ZERO).await.map(vouch)),
            false => vouch(voucher),
        }
    }
}

impl Client {
    /// As [`Self::vouched_chain`], for a producer. `line` is the `known` included block and its own descendants
    /// of that, lowest first.
    pub async fn glance_at(
        &self,
        name: &ChainName,
        known: ProvenChain,
        mut line: Vec<Tip>,
    ) -> Result<Glimpse, Error> {
        let thresholds = self.validator_set().thresholds();
        let (clear, mut places) = mpsc::channel(thresholds.size());
        // What was proven final elsewhere takes a full look, which checks the validators against it.
        let proven = {
            let memory = self.memory().borrow();
            [memory.tips.get(name).copied(), memory.quick.get(name).copied()]
        };
        let is_foreign = |tip: &Tip| {
            tip.number > known.info.finalized.number
                && tip.number >= known.info.included.number
                && line.iter().all(|it| it.id != tip.id)
        };
        if line.first() != Some(&known.info.included) || proven.iter().flatten().any(is_foreign) {
            return self.vouched_chain(name, Some(known)).await.map(Glimpse::Chain);
        }
        let (digest, chain_updates) = (known.info.digest(), known.info.chain_updates());
        let glance =
            Glance { height: known.height, digest, chain_updates, line: line.clone(), clear };
        let by_outlines = async {
            let mut highest = 0;
            for _ in 0..thresholds.quorum() {
                highest = highest.max(places.recv().await?);
            }
            Some(highest)
        };
        let look = self.by_quorum_or_nonce(name, Some(known), Some(Arc::new(glance)));
        tokio::select! {
            biased;
            chain = self.unless_older(name, look) => chain.map(Glimpse::Chain),
            Some(highest) = by_outlines => {
                self.0.lacks_quorum.store(false, Relaxed);
                self.unless_contradicted().map(|()| Glimpse::OwnLine(line.swap_remove(highest)))
            }
        }
    }
}
