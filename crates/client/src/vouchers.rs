//! A current chain in one round trip, for those who cannot wait for a relay block.
//!
//! Each validator names the newest tips and terms that it may have helped to finalize. Any quorum that
//! has finalized others shares an honest member with the one that answers.

use crate::{Client, Code, Error, ProvenChain, glances::Glance, sizes::Size, wire::Voucher};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_protocol::{ChainName, ValidatorIndex};
use rand::seq::SliceRandom;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{interval, sleep},
};

/// Validators that are asked for a newer proof at a time.
const PROVERS: usize = 3;
/// One validator may be within reach when a quorum is not, so after this a nonce is sent as well.
/// Later looks send it at once, until a quorum answers first again.
const PATIENCE: Duration = Duration::from_millis(1500);

impl Client {
    /// As [`Self::current_chain`], but it asks everybody, and is quicker. If the chain is as it is
    /// `known` to be, no proof is fetched.
    pub async fn vouched_chain(
        &self,
        name: &ChainName,
        known: Option<ProvenChain>,
    ) -> Result<ProvenChain, Error> {
        self.unless_older(name, self.by_quorum_or_nonce(name, known, None)).await
    }

    pub(crate) async fn by_quorum_or_nonce(
        &self,
        name: &ChainName,
        known: Option<ProvenChain>,
        glance: Option<Arc<Glance>>,
    ) -> Result<ProvenChain, Error> {
        let patience = if self.0.lacks_quorum.load(Relaxed) { Duration::ZERO } else { PATIENCE };
        let by_nonce = async {
            sleep(patience).await;
            self.0.lacks_quorum.store(true, Relaxed);
            self.current_chain(name).await
        };
        let mut by_nonce = std::pin::pin!(by_nonce);
        let by_quorum = tokio::select! {
            settled = self.by_quorum(name, known, glance) => settled,
            chain = &mut by_nonce => return chain,
        };
        self.0.lacks_quorum.store(by_quorum.is_none(), Relaxed);
        match by_quorum {
            Some(Some(chain)) => Ok(chain),
            Some(None) => Err(Code::UnknownChain
                .because(format!("no chain named {name} is registered"))
                .into()),
            None if patience.is_zero() => by_nonce.await,
            None => self.current_chain(name).await,
        }
    }

    /// The chain or its absence, once a quorum knows of nothing newer.
    async fn by_quorum(
        &self,
        name: &ChainName,
        mut best: Option<ProvenChain>,
        glance: Option<Arc<Glance>>,
    ) -> Option<Option<ProvenChain>> {
        let thresholds = self.validator_set().thresholds();
        let sockets = thresholds.size().min(self.0.config.survey_sockets);
        let _turn = self.0.surveying.acquire_many(sockets as u32).await;
        let mut vouchers = self.ask_everybody(name, glance);
        let (mut proofs, mut retry) = (FuturesUnordered::new(), interval(self.silence()));
        let (mut said, mut asked) = (Vec::new(), Vec::new());
        let (mut is_open, mut is_overdue) = (true, false);
        let mut reached = best.as_ref().map(|it| (it.height, it.info.digest()));
        loop {
            let is_ahead = |(_, voucher): &&(ValidatorIndex, Voucher)| match reached {
                Some((height, digest)) => voucher.height > height && voucher.chain != Some(digest),
                None => voucher.chain.is_some(),
            };
            if said.len() >= thresholds.quorum() {
                let mut ahead = Vec::from_iter(said.iter().filter(is_ahead).copied());
                if said.len() - ahead.len() >= thresholds.quorum() {
                    return Some(best);
                }
                ahead.retain(|(at, _)| (proofs.is_empty() || is_overdue) && !asked.contains(at));
                for &(at, Voucher { height, .. }) in
                    ahead.partial_shuffle(&mut rand::rng(), PROVERS).0.iter()
                {
                    asked.push(at);
                    proofs.push(self.chain_at_least(at, name, height));
                    retry.reset();
                }
            }
            if !is_open && proofs.is_empty() {
                return None;
            }
            is_overdue = false;
            tokio::select! {
                answer = vouchers.recv(), if is_open => match answer {
                    Some(answer) => said.push(answer),
                    None => is_open = false,
                },
                Some(proven) = proofs.next() => {
                    let is_newer = |new: &ProvenChain| best.as_ref().is_none_or(|it| it.height < new.height);
                    if let Some(new) = proven.ok().filter(is_newer) {
                        (reached, best) = (Some((new.height, new.info.digest())), Some(new));
                    }
                }
                _ = retry.tick() => is_overdue = true,
            }
        }
    }

    /// Late answers are still read for a while, or their connections would be cold for the next look.
    fn ask_everybody(
        &self,
        name: &ChainName,
        glance: Option<Arc<Glance>>,
    ) -> mpsc::Receiver<(ValidatorIndex, Voucher)> {
        let thresholds = self.validator_set().thresholds();
        let (sender, vouchers) = mpsc::channel(thresholds.size());
        for at in thresholds.indices() {
            let (client, sender, glance) = (self.clone(), sender.clone(), glance.clone());
            let path = format!("/v1/chains/{name}/voucher?hint=true&");
            tokio::spawn(async move {
                let vouch = |voucher| _ = sender.try_send((at, voucher));
                let ask = async {
                    match glance {
                        Some(glance) => glance.ask(&client, at, &path, vouch).await,
                        None => drop(
                            client.poll(Size::Short, at, &path, Duration::ZERO).await.map(vouch),
                        ),
                    }
                };
                tokio::select! {
                    () = ask => {}
                    () = async { sender.closed().await; sleep(client.silence()).await } => {}
                }
            });
        }
        vouchers
    }
}
