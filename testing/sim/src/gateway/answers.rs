//! What the library would answer to the core's questions, read from the validators themselves.
//!
//! The library verifies what it passes on, so liars can only keep silent here. A look goes by the newest
//! state of all, as a quorum's vouchers would.

use super::edge::{Edge, GRAIN};
use crate::{Producer, machine::Site, shards::across};
use futures::future::{Either, select};
use lattice_client::{Code, Config, Problem};
use lattice_producer::{Answer, Ask, Proven};
use lattice_protocol::{BlockId, Digest, RulingKind, Tip};
use lattice_relay::State;
use lattice_validator::{Handle, Missing};
use std::{pin::pin, sync::Arc};

/// The validators that hold a poll at once, since each may sit on its news.
const POLLED: usize = 3;

/// The age and the digest of the chain as the core knows it.
type Known = Option<((u32, u64), Digest)>;

pub(super) fn silence() -> Problem {
    Code::Unavailable.because("too few validators answer")
}

fn proven(home: &Producer, state: &State) -> Option<Proven> {
    let (validator_set, chain) =
        (home.site.validator_set.clone(), state.chain(&home.chain.name)?.info());
    Some(Proven { validator_set, height: state.height(), chain })
}

/// What a glance shows of `answer` to a gateway that has the `known` chain, and offers this `line`.
pub(super) fn glimpse(answer: Answer, known: &Proven, line: &[Tip]) -> Answer {
    match answer {
        Answer::Chain(new)
            if (new.epoch(), new.chain.chain_updates())
                == (known.epoch(), known.chain.chain_updates())
                && new.chain != known.chain
                && line.contains(&new.chain.included) =>
        {
            Answer::OwnLine(new.chain.included)
        }
        full => full,
    }
}

fn has_a_quorum(site: &Site) -> bool {
    let thresholds = site.validator_set.thresholds();
    thresholds.indices().filter(|&one| site.handle(one).is_some()).count() >= thresholds.quorum()
}

impl Edge {
    pub async fn answer(&self, ask: Ask, known: Known) -> Result<Answer, Problem> {
        // A producer of the library has prepared itself before the run begins.
        let is_prepared = self.station.disk.is_none() && self.now_ms() <= self.began_ms + 1;
        if let Ask::Bundle(key, _) = ask {
            let bundle = self.log.bundle(key).await;
            return bundle
                .map(Answer::Bundle)
                .ok_or(Code::Unavailable.because("it cannot be read"));
        } else if is_prepared && matches!(ask, Ask::Look(_) | Ask::Glance(_) | Ask::Group(_)) {
            return self.at_validators(ask, known).await;
        }
        let exchange = async {
            self.one_way().await;
            let answer = self.at_validators(ask, known).await;
            self.one_way().await;
            answer
        };
        self.in_time(exchange).await
    }

    pub async fn in_time<T>(
        &self,
        exchange: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let Config { request_time, poll_time, .. } = Config::default();
        match select(pin!(exchange), pin!(self.sleep(request_time + poll_time))).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) => Err(silence()),
        }
    }

    async fn at_validators(&self, ask: Ask, known: Known) -> Result<Answer, Problem> {
        let home = self.find_home().await;
        match ask {
            Ask::Look(_) | Ask::Glance(_) => self.look(&home).map(Answer::Chain),
            Ask::News => self.news(&home, known).await.map(Answer::Chain),
            Ask::Final(number) => self.final_block(&home, number).await,
            Ask::Ruling(id) => self.ruling(id).await,
            Ask::Header(id, _) => self.header(id).await,
            Ask::Group(epoch) => {
                let Producer { site, chain, .. } = self.in_epoch(epoch);
                let state = site.recent_state().ok_or_else(silence)?;
                let members = state.backers(&site.validator_set, &chain.name);
                Ok(Answer::Group {
                    members,
                    spares: state.spare_backers(&site.validator_set, &chain.name),
                })
            }
            Ask::Recent(_) => Ok(Answer::Recent),
            Ask::Held(epoch) => self.held(epoch, &self.look(&home)?.chain).await,
            Ask::HeldSince(_) => {
                self.held(home.site.validator_set.epoch(), &self.look(&home)?.chain).await
            }
            // No simulated block has mail that ages, and the chain's proof shows all other terms.
            Ask::Refusal(_) => Err(silence()),
            Ask::Stored(epoch, id) => self.stored(epoch, id).await,
            Ask::Bundle(..) => Err(Code::NoRoute.because("validators do not have this log")),
        }
    }

    /// The newest epoch that has the chain. Until its successor has it, a closed one is still current.
    async fn find_home(&self) -> Producer {
        while let Some(next) = self.home().successor() {
            self.sleep(next.crossing_time()).await;
            let mut homes = self.homes.lock();
            if homes.iter().all(|home| !Arc::ptr_eq(&home.site, &next.site)) {
                homes.push(next);
            }
        }
        self.home()
    }

    fn look(&self, home: &Producer) -> Result<Proven, Problem> {
        let site = &home.site;
        let state = site.state().filter(|_| has_a_quorum(site)).ok_or_else(silence)?;
        // Those who knew most may be down.
        let is_behind = state.height() < site.checker.height();
        let proven =
            if is_behind { proven(home, &site.checker.state()) } else { proven(home, &state) };
        proven.ok_or_else(silence)
    }

    /// Gives the first of a few validators whose state passes, or else any of them when the time is up.
    async fn poll(&self, home: &Producer, is_news: impl Fn(&State) -> bool) -> Option<Handle> {
        let size = home.site.validator_set.thresholds().size();
        let polled = [(); POLLED].map(|()| home.draw(size) as u16);
        let handles = || {
            polled.iter().filter(|&&at| !home.is_censor(at)).filter_map(|&at| home.site.handle(at))
        };
        for _ in 0..Config::default().poll_time.div_duration_f64(GRAIN) as u32 {
            handles().next()?;
            if let Some(handle) = handles().find(|handle| is_news(&handle.state())) {
                return Some(handle);
            } else if home.successor().is_some() {
                break;
            }
            self.sleep(GRAIN).await;
        }
        handles().next()
    }

    async fn news(&self, home: &Producer, known: Known) -> Result<Proven, Problem> {
        let is_news = |state: &State| {
            let is_new = |it: Proven| {
                known.is_none_or(|(age, digest)| {
                    it.age() > age && (it.epoch() > age.0 || it.chain.digest() != digest)
                })
            };
            Some((home.site.validator_set.epoch(), state.height())) > known.map(|it| it.0)
                && proven(home, state).is_some_and(is_new)
        };
        let handle = self.poll(home, is_news).await.ok_or_else(silence)?;
        proven(home, &handle.state()).ok_or_else(silence)
    }

    async fn final_block(&self, home: &Producer, number: u64) -> Result<Answer, Problem> {
        let name = &home.chain.name;
        let is_final =
            |state: &State| state.chain(name).is_some_and(|it| it.finalized.number >= number);
        let earlier = self.homes.lock().split_last().map_or(Vec::new(), |it| it.1.to_vec());
        let home = earlier.iter().find(|it| is_final(&it.site.checker.state())).unwrap_or(home);
        let handle = self.poll(home, is_final).await.ok_or_else(silence)?;
        match across(handle.final_block(name, number)).await {
            Ok(known) => known.proof.map(Answer::Proof).ok_or_else(silence),
            Err(Missing::Expired) => Err(Code::Expired.because("its proof has expired")),
            Err(_) => Err(silence()),
        }
    }

    fn sites(&self) -> Vec<Arc<Site>> {
        self.homes.lock().iter().rev().map(|home| home.site.clone()).collect()
    }

    async fn ruling(&self, id: BlockId) -> Result<Answer, Problem> {
        let has_dropped =
            |site: &Arc<Site>| site.checker.ending(id).flatten().is_some_and(RulingKind::is_drop);
        let site = self.sites().into_iter().find(has_dropped).ok_or_else(silence)?;
        for handle in Vec::from_iter(site.honest_handles()) {
            if let Some(proof) = across(handle.block(id)).await.ok().and_then(|it| it.proof) {
                return Ok(Answer::Proof(proof));
            }
        }
        Err(silence())
    }

    async fn header(&self, id: BlockId) -> Result<Answer, Problem> {
        for handle in Vec::from_iter(self.sites().iter().flat_map(|site| site.honest_handles())) {
            if let Some(header) = across(handle.header(id)).await {
                return Ok(Answer::Header(header));
            }
        }
        // Validators never deny a block that has been included.
        let may_deny = |site: &Arc<Site>| has_a_quorum(site) && site.checker.ending(id).is_none();
        Err(if self.sites().iter().all(may_deny) {
            Code::UnknownBlock.because("no such block")
        } else {
            silence()
        })
    }
}
