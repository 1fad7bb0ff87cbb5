//! The core's requests to backers. Censors lie to it in every way that it listens to.

use super::edge::Edge;
use crate::{Producer, shards::across};
use futures::future::{Either, select};
use lattice_client::{Code, Config, Problem, wire::HEARTBEAT};
use lattice_node::api::declined;
use lattice_producer::{
    Event,
    deliver::{Call, Outcome, Request},
};
use lattice_protocol::{Candidate, Entry, QuickProof, ValidatorIndex};
use lattice_relay::{Rejection, Standing};
use lattice_validator::{Declined, HandIn};
use std::{pin::pin, time::Duration};

const QUICK_POLL: Duration = Duration::from_secs(30);

impl Edge {
    pub async fn call(&self, call: Call, request: Request) -> Option<Outcome> {
        let home = &self.in_epoch(call.epoch);
        match request {
            Request::HandIn { header, bundle, team } => {
                // The checker's copy, so that equal bytes share their memory.
                let bundle = home
                    .site
                    .checker
                    .truth(call.block)
                    .map(|it| it.bundle.clone())
                    .filter(|it| *it == bundle)
                    .unwrap_or(bundle);
                Some(self.hand_in(home, call, HandIn { header, backers: team, bundle }).await)
            }
            Request::Offer(candidate) => {
                self.offer(home, call.to, candidate).await.map(Outcome::Spurned)
            }
            Request::Quick => self.poll_quick_proof(home, call).await.map(Outcome::Proven),
            Request::Withdraw => None,
        }
    }

    /// What `GET /v1/blocks/{id}/quick-proof` does. The checker's clock stops before the way back, as
    /// it does for a ruling.
    async fn poll_quick_proof(&self, home: &Producer, call: Call) -> Option<QuickProof> {
        self.one_way().await;
        let handle = home.site.handle(call.to)?;
        let (proof, limit) =
            (pin!(across(handle.quick_proof(call.block))), pin!(self.sleep(QUICK_POLL)));
        let Either::Left((Some(proof), _)) = select(proof, limit).await else { return None };
        home.site.checker.proven(call.block, &proof);
        self.one_way().await;
        Some(proof)
    }

    async fn hand_in(&self, home: &Producer, call: Call, hand_in: HandIn) -> Outcome {
        let (_under_way, is_warm) =
            (home.warm.hand_ins.clone(), home.warm.take(call.to, home.is_fast()));
        let answer = self.ask(home, call, hand_in, is_warm);
        let outcome =
            match select(pin!(answer), pin!(self.sleep(Config::default().transfer_time))).await {
                Either::Left((Ok(candidate), _)) => {
                    home.site.checker.confirmed(&candidate);
                    self.station.watch.certified(&candidate);
                    Outcome::Saved(candidate)
                }
                Either::Left((Err(why), _)) => Outcome::Failed(why),
                Either::Right(_) => Outcome::Failed(None),
            };
        self.one_way().await;
        home.warm.ended(call.to, matches!(outcome, Outcome::Saved(_)), is_warm, self.now_ms());
        outcome
    }

    /// The error is the backer's refusal, if it gave one.
    async fn ask(
        &self,
        home: &Producer,
        call: Call,
        hand_in: HandIn,
        is_warm: bool,
    ) -> Result<Candidate, Option<Problem>> {
        let (site, backer) = (&home.site, call.to);
        let refusal = |why: Declined| {
            tracing::debug!(backer, id = ?call.block, %why, "SIM declined");
            Some(declined(why))
        };
        self.cross_the_cut().await;
        // In a last case a censor takes the block, and leaves the harm to its validator.
        let lies = [Code::Busy, Code::AlreadyIncluded, Code::TooSlow, Code::NotBacker];
        let choice = home.is_censor(backer).then(|| home.draw(lies.len() + 2));
        if let Some(code) = choice.and_then(|choice| lies.get(choice)) {
            return Err(Some(code.because("it lies").retry_in(u64::MAX)));
        }
        let saving = hand_in.header.saving();
        let work = async {
            site.handle(backer).ok_or(None)?.may_hand_in(&hand_in.header).map_err(refusal)?;
            if choice == Some(lies.len()) {
                return std::future::pending().await;
            }
            let seat = async {
                self.one_way().await;
                let handle = site.handle(backer).filter(|_| !home.is_censor(backer));
                handle.inspect(|handle| handle.ask_for_seat(&hand_in.header));
            };
            let upload = self.upload(home, backer, hand_in.bundle.len(), is_warm);
            let (arrived, ()) = futures::join!(upload, seat);
            let handle = site.handle(backer).filter(|_| arrived).ok_or(None)?;
            site.checker.received(call.block);
            across(handle.hand_in(hand_in)).await.map_err(refusal)
        };
        let heartbeats = async {
            self.sleep(Duration::from_millis(self.round_trip_ms())).await;
            loop {
                self.cross_the_cut().await;
                self.tell(Event::Called(call, Outcome::Heard));
                self.sleep(HEARTBEAT).await;
                if let Some(handle) = site.handle(backer)
                    && across(handle.saved_alone(saving)).await.is_some()
                {
                    self.one_way().await;
                    self.tell(Event::Called(call, Outcome::Alone));
                }
            }
        };
        select(pin!(work), pin!(heartbeats)).await.factor_first().0
    }

    /// The first piece goes with the header, and the rest once the backer has agreed. On a warm
    /// connection all goes at once.
    async fn upload(
        &self,
        home: &Producer,
        backer: ValidatorIndex,
        bytes: usize,
        is_warm: bool,
    ) -> bool {
        let site = &home.site;
        if self.station.distance_ms > 0 {
            self.sleep(Duration::from_millis(self.station.distance_ms) / 2).await;
        }
        let send = |bytes| site.net.upload(home.index, backer, bytes);
        let rest =
            bytes.saturating_sub(Config::default().unasked_bytes / site.setup.bundle_scale());
        if site.setup.hardware.is_none() || rest == 0 || is_warm {
            return send(bytes).await;
        }
        let agreed = async {
            self.sleep(site.round_trip()).await;
            send(rest).await
        };
        let (first, rest) = futures::join!(send(bytes - rest), agreed);
        first && rest
    }

    /// What `POST /v1/candidates` does.
    async fn offer(
        &self,
        home: &Producer,
        to: ValidatorIndex,
        candidate: Candidate,
    ) -> Option<Code> {
        let (site, entry) = (&home.site, Entry::Candidate(Box::new(candidate)));
        self.one_way().await;
        let handle = site.handle(to).filter(|handle| handle.status().synced)?;
        let claim = match handle.state().standing(&site.validator_set, &entry) {
            _ if home.is_censor(to) => [Code::AlreadyIncluded, Code::Stale][home.draw(2)],
            Standing::Spent(Rejection::Duplicate) => Code::AlreadyIncluded,
            Standing::Spent(_) => Code::Stale,
            Standing::Ready | Standing::Early => {
                handle.consensus().submit(entry);
                return None;
            }
        };
        self.one_way().await;
        Some(claim)
    }
}
