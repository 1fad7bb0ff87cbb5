//! A chain with two gateways. Teams post to them, its owner changes its terms, and mishaps strike both
//! machines, all by the seed.

mod mishaps;
mod operator;
mod owner;
mod strangers;
mod team;

use crate::{
    Producer, Truth,
    checker::Posts,
    gateway::{Bodies, Gateway, Station, Watch},
    machine::Site,
};
use commonware_runtime::{Clock, Supervisor};
use futures::future::{Either, join_all, select};
use lattice_client::{Problem, wire::BlockStatus};
use lattice_producer::{Post, Record};
use lattice_protocol::{Candidate, Seed, SigningKey};
use lattice_store::disk::SimDisk;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{pin::pin, sync::Arc, time::Duration};

/// How long a team waits for an answer.
const PATIENCE_MS: u64 = 8000;
const TICK_MS: u64 = 50;
/// Once the teams are done, each gateway has this long to end its posts.
const ENDING_MS: u64 = 60_000;

/// What the teams of one chain share.
struct Yard {
    producer: Producer,
    gateways: [Gateway; 2],
    disks: [SimDisk; 2],
    keys: [SigningKey; 2],
    bodies: Arc<Bodies>,
    posts: Arc<Mutex<Posts>>,
    operator: operator::Operator,
}

struct Witness(usize, Arc<Mutex<Posts>>);

impl Watch for Witness {
    fn signed(&self, _: &Arc<Site>, truth: &Arc<Truth>) {
        self.1.lock().signed(self.0, truth);
    }

    fn certified(&self, candidate: &Candidate) {
        self.1.lock().certified(candidate);
    }

    fn started(&self, records: &[Record], force: Option<u64>) {
        self.1.lock().started(self.0, records, force);
    }

    fn wrote(&self, record: &Record) {
        self.1.lock().wrote(record);
    }

    fn told(&self, status: &BlockStatus) {
        let BlockStatus { number, id, stage, reason, .. } = status;
        tracing::info!(number, ?id, %stage, reason, "SIM gateway tells");
        let mut posts = self.1.lock();
        posts.count(&format!("told_{stage}"));
        posts.told(self.0, status);
    }
}

/// Plays until the producer is retired, every body has had its end, and every 200 too.
pub(crate) async fn work(producer: Producer) {
    let rng = &mut ChaCha8Rng::seed_from_u64(producer.rng.lock().random());
    let yard = &Yard::new(producer, rng);
    let count = rng.random_range(1..=2);
    let mut fork = || ChaCha8Rng::seed_from_u64(rng.random());
    let teams = join_all(Vec::from_iter((0..count).map(|at| team::work(yard, at, count, fork()))));
    let mishaps = join_all([0, 1].map(|at| mishaps::strike(yard, at, fork())));
    let (strays, orders) = (strangers::post(yard, fork()), owner::give_orders(yard, fork()));
    yard.gateways.iter().for_each(Gateway::start);
    let play = async {
        let (bodies, ..) = futures::join!(teams, mishaps, strays, orders);
        yard.see_all_end().await;
        let posts = yard.posts.lock();
        for body in bodies.into_iter().flatten() {
            posts.require(posts.is_final(body), || format!("a team takes {body:?} for final"));
        }
    };
    let supervise = async {
        loop {
            yard.gateways.iter().for_each(Gateway::supervise);
            yard.posts.lock().review();
            yard.sleep(TICK_MS).await;
        }
    };
    select(pin!(play), pin!(supervise)).await;
    yard.gateways.iter().for_each(Gateway::kill);
}

impl Yard {
    fn new(producer: Producer, rng: &mut ChaCha8Rng) -> Self {
        let (site, bodies) = (&producer.site, Arc::<Bodies>::default());
        let posts = Arc::new(Mutex::new(Posts::new(site.clone(), producer.chain.name.clone())));
        let second =
            if rng.random() { producer.key.clone() } else { SigningKey::new(&Seed::random(rng)) };
        let (keys, disks) =
            ([producer.key.clone(), second], [(); 2].map(|()| SimDisk::new(rng.random())));
        let gateways = [0, 1].map(|name| {
            let (clock, sync_ms) =
                (site.context.child("disk"), *[0, 3, 30, 150].choose(rng).expect("times"));
            disks[name].set_sync_latency(move || clock.sleep(Duration::from_millis(sync_ms)));
            Gateway::new(Station {
                producer: producer.clone(),
                key: keys[name].clone(),
                name,
                distance_ms: *[0, 10, 100, 300].choose(rng).expect("distances"),
                disk: Some(disks[name].clone()),
                bodies: bodies.clone(),
                watch: Arc::new(Witness(name, posts.clone())),
                mailroom: None,
            })
        });
        Self { producer, gateways, disks, keys, bodies, posts, operator: Default::default() }
    }

    fn now_ms(&self) -> u64 {
        lattice_net::now_ms(&self.producer.site.context)
    }

    async fn sleep(&self, ms: u64) {
        self.producer.site.context.sleep(Duration::from_millis(ms)).await;
    }

    /// Gives false, and sooner, once the producer is retired.
    async fn goes_on_after(&self, ms: u64) -> bool {
        let end_ms = self.now_ms() + ms;
        while !self.producer.is_retired() && self.now_ms() < end_ms {
            self.sleep((end_ms - self.now_ms()).min(4 * TICK_MS)).await;
        }
        !self.producer.is_retired()
    }

    async fn in_time<T>(&self, answer: impl Future<Output = Option<T>>) -> Option<T> {
        match select(pin!(answer), pin!(self.sleep(PATIENCE_MS))).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) => None,
        }
    }

    /// The checker hears the reply too. `None` if there is none.
    async fn post(&self, at: usize, post: Post) -> Option<Result<BlockStatus, Problem>> {
        let (sent, body, parent) = (self.posts.lock().sent(at, &post), post.body, post.parent);
        let reply = self.in_time(self.gateways[at].post(post)).await;
        let said = reply.as_ref().map(|it| {
            it.as_ref().map(|it| (it.number, it.id, it.stage)).map_err(|it| (it.code, &it.detail))
        });
        tracing::info!(at, ?body, ?parent, ?said, "SIM team posts");
        self.operator.hear(self, at, reply.as_ref());
        match &reply {
            Some(Ok(status)) => self.posts.lock().accepted(sent, status),
            Some(Err(why)) => self.posts.lock().refused(sent, why),
            None => {}
        }
        reply
    }

    /// Whether it is dropped, and the relay chain bears out that an order has ended its rules. Only a rival
    /// can then end it, which the manual tells its team to post.
    fn has_lost_its_rules(&self, BlockStatus { stage, header, .. }: &BlockStatus) -> bool {
        let chain = self.producer.site.state().and_then(|it| it.chain(&header.chain).cloned());
        *stage == lattice_client::wire::Stage::Dropped
            && chain.is_some_and(|it| it.rules_of(header).hash != header.rules)
    }

    /// Each gateway must end all that it has accepted, and the relay chain bear it out.
    async fn see_all_end(&self) {
        let end_ms = self.now_ms() + ENDING_MS;
        let mut replace_ms = end_ms - ENDING_MS / 2;
        while self.now_ms() < end_ms {
            let owed = self.posts.lock().owed();
            for &(at, id) in &owed {
                let Some(status) = self.in_time(self.gateways[at].status(id)).await else {
                    continue;
                };
                let is_given_up = |it: &BlockStatus| {
                    (it.stage.is_dead() || self.has_lost_its_rules(it)) && it.lost_to.is_none()
                };
                if status.as_ref().is_some_and(is_given_up) && self.now_ms() >= replace_ms {
                    replace_ms = self.now_ms() + PATIENCE_MS;
                    strangers::replace(self, at).await;
                }
                let mut posts = self.posts.lock();
                posts.require(status.is_some(), || {
                    format!("gateway {at} has forgotten its 200 for {id:?}")
                });
                status.iter().for_each(|status| posts.told(at, status));
            }
            if self.posts.lock().review() && owed.is_empty() {
                return;
            }
            self.sleep(4 * TICK_MS).await;
        }
        let posts = self.posts.lock();
        posts.require(false, || {
            format!("a 200 never ends, or an end has no proof: {:?}", posts.owed())
        });
    }
}
