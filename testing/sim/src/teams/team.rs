//! A team that posts, repeats and fails over as `docs/api.md` says.
//!
//! It must get each body final once. So it keeps a body on its parent until it is told `final` or
//! `lost_to`, whatever else it hears.

use super::{Yard, owner::LEAST_LIMIT};
use lattice_client::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_executor::toy;
use lattice_producer::{Bundle, Post, Wishes};
use lattice_protocol::{BlockId, Digest, Head};
use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;
use std::{collections::VecDeque, time::Duration};

const MOST_BODIES: usize = 60;
/// The bodies that are posted and have not ended, and those that wait for that.
const MOST_UNDER_WAY: usize = 8;
/// Far more than the chain's blocks may take.
const SLOW: Duration = Duration::from_millis(150);

#[derive(Clone)]
pub(super) struct Body {
    pub bundle: Bundle,
    /// It can never be final, or only by luck. It is not sent again once it has lost.
    is_bad: bool,
}

struct Sent {
    body: Body,
    wishes: Wishes,
    /// From its last 200.
    block: Option<(BlockId, Head)>,
    failures: u32,
}

/// Bodies that were each posted on the one before.
struct Branch {
    base: (BlockId, Head),
    posts: VecDeque<Sent>,
    /// How many of them the present gateway has accepted.
    accepted: usize,
}

struct Team<'a> {
    yard: &'a Yard,
    rng: ChaCha8Rng,
    at: usize,
    backlog: VecDeque<Body>,
    own: Option<Branch>,
    /// A lighter block on the same parent, while the first of `own` gets nowhere.
    filler: Option<Branch>,
    is_current: bool,
    finals: Vec<Digest>,
}

pub(super) fn body(yard: &Yard, rng: &mut ChaCha8Rng, may_be_bad: bool) -> Body {
    let is_timed = yard.producer.site.setup.hardware.is_some();
    let [is_slow, is_out_of_fuel, is_large] =
        [(); 3].map(|()| may_be_bad && rng.random_ratio(1, 25));
    let most = if is_large { yard.producer.chain.rules.limits.bundle_bytes } else { LEAST_LIMIT };
    let mut bytes = vec![0; rng.random_range(most / 2..=most) as usize];
    rng.fill_bytes(&mut bytes);
    toy::set_cost(&mut bytes, if is_out_of_fuel { 1 << 20 } else { 10 });
    let cost =
        if is_slow && is_timed { SLOW } else { Duration::from_millis(rng.random_range(0..5)) };
    let bundle = yard.bodies.add(bytes.into(), cost, is_out_of_fuel);
    Body { bundle, is_bad: is_slow || is_out_of_fuel || is_large }
}

/// Gives the bodies that it was told are final.
pub(super) async fn work(yard: &Yard, at: usize, teams: usize, mut rng: ChaCha8Rng) -> Vec<Digest> {
    let is_current = rng.random_ratio(4, 5);
    let (backlog, own, filler, finals) = Default::default();
    let mut team = Team { yard, rng, at, backlog, own, filler, is_current, finals };
    let haste = if yard.producer.site.setup.has_frail_gateways { 16 } else { 1 };
    let gap_ms = 2 * u64::from(yard.producer.chain.interval_ms) * teams as u64 / haste;
    let (mut due_ms, mut left) = (0, MOST_BODIES);
    loop {
        let under_way = team.backlog.len() + team.own.as_ref().map_or(0, |it| it.posts.len());
        if yard.producer.is_retired() && under_way == 0 && team.filler.is_none() {
            return team.finals;
        }
        if !yard.producer.is_retired()
            && yard.now_ms() >= due_ms
            && under_way < MOST_UNDER_WAY
            && left > 0
        {
            (due_ms, left) = (yard.now_ms() + team.rng.random_range(0..gap_ms), left - 1);
            team.backlog.push_back(body(yard, &mut team.rng, true));
        }
        let pause_ms = if team.step().await { 10 } else { team.rng.random_range(100..400) };
        yard.sleep(pause_ms).await;
    }
}

impl Team<'_> {
    fn branch(&mut self) -> Option<&mut Branch> {
        self.filler.as_mut().or(self.own.as_mut())
    }

    /// Returns whether it has got on.
    async fn step(&mut self) -> bool {
        if self.rng.random_ratio(1, 60) {
            self.fail_over();
        }
        self.read_first().await;
        if self.filler.is_none() {
            self.extend().await;
        }
        let is_current = self.is_current;
        let Some(Branch { base, posts, accepted }) = self.branch() else { return false };
        let (index, parent) =
            (*accepted, accepted.checked_sub(1).map_or(Some(*base), |it| posts[it].block));
        let Some((sent, parent)) = posts.get(index).zip(parent) else { return false };
        let post = Post {
            wishes: sent.wishes,
            is_current,
            ..Post::new(sent.body.bundle.clone(), Some(parent.0))
        };
        let bytes = post.bundle.bytes().clone();
        match self.yard.post(self.at, post).await {
            Some(Ok(status)) => {
                let (disk, posts) = (&self.yard.disks[self.at], self.yard.posts.lock());
                let is_safe = !posts.owes(self.at, status.id) || disk.has_synced(&bytes);
                posts.require(is_safe, || format!("{:?} got 200 before it was synced", status.id));
                drop(posts);
                let branch = self.branch().expect("it has posted");
                (branch.posts[index].block, branch.accepted) =
                    (Some((status.id, status.head)), index + 1);
                if status.stage == Stage::Final {
                    self.on_final(index, &status);
                }
                return true;
            }
            Some(Err(why)) => self.on_refusal(index, &why),
            None => self.fail_over(),
        }
        false
    }

    /// The other gateway may know none of its posts, so all are repeated there.
    fn fail_over(&mut self) {
        self.at = 1 - self.at;
        self.branch().into_iter().for_each(|it| it.accepted = 0);
    }

    /// Puts the next body on its last, or on the chain's tip. Some state their heads, and a few wrongly.
    async fn extend(&mut self) {
        if self.backlog.is_empty()
            || self.own.as_ref().is_some_and(|it| it.accepted < it.posts.len())
        {
            return;
        }
        let Some(proven) = self.yard.in_time(self.yard.gateways[self.at].proven()).await else {
            return self.fail_over();
        };
        let tip = proven.chain.included;
        let branch = self.own.get_or_insert(Branch {
            base: (tip.id, tip.head),
            posts: VecDeque::new(),
            accepted: 0,
        });
        let (body, mut wishes) = (self.backlog.pop_front().expect("it has one"), Wishes::default());
        let parent = branch.posts.back().and_then(|it| it.block).unwrap_or(branch.base);
        let module = proven.chain.rules_at(tip.number + branch.posts.len() as u64 + 1).module;
        if self.rng.random_ratio(1, 3) {
            let head = self.yard.bodies.head(module, parent.1, body.bundle.bytes());
            wishes.head =
                Some(if self.rng.random_ratio(1, 12) { Head(self.rng.random()) } else { head });
            wishes.rules = Some(module).filter(|_| self.rng.random());
        }
        branch.posts.push_back(Sent { body, wishes, block: None, failures: 0 });
    }

    async fn read_first(&mut self) {
        let first = self.branch().filter(|it| it.accepted > 0).and_then(|it| it.posts[0].block);
        let Some((id, _)) = first else { return };
        match self.yard.in_time(self.yard.gateways[self.at].status(id)).await {
            Some(Some(status)) if status.stage == Stage::Final => self.on_final(0, &status),
            Some(Some(status)) if status.lost_to.is_some() => self.on_loss(0),
            Some(Some(status)) if status.stage.is_end() => self.on_failure(0),
            Some(Some(_)) => {}
            Some(None) | None => self.fail_over(),
        }
    }

    /// Its ancestors are final with it.
    fn on_final(&mut self, index: usize, status: &BlockStatus) {
        let branch = self.branch().expect("it has posted");
        let bodies = Vec::from_iter(branch.posts.drain(..=index).map(|it| it.body.bundle.hash()));
        (branch.base, branch.accepted) = ((status.id, status.head), branch.accepted - bodies.len());
        self.finals.extend(bodies);
        self.close_if_empty();
    }

    /// Only this frees bodies for another parent: this one, and all that were posted on it.
    fn on_loss(&mut self, index: usize) {
        let is_filler = self.filler.is_some();
        let branch = self.branch().expect("it has posted");
        let freed = branch.posts.split_off(index).into_iter().map(|it| it.body);
        // Its ancestors may have lost too.
        branch.accepted = 0;
        freed
            .rev()
            .filter(|it| !it.is_bad && !is_filler)
            .for_each(|it| self.backlog.push_front(it));
        self.close_if_empty();
    }

    fn close_if_empty(&mut self) {
        if self.filler.take_if(|it| it.posts.is_empty()).is_none() {
            self.own.take_if(|it| it.posts.is_empty());
        }
    }

    /// It is posted again as it is, then without its wishes, and then a lighter block takes its place.
    fn on_failure(&mut self, index: usize) {
        let branch = self.branch().expect("it has posted");
        let sent = &mut branch.posts[index];
        sent.failures += 1;
        if sent.failures > 1 {
            sent.wishes = Wishes::default();
        }
        let (is_stuck, base) = (index == 0 && sent.failures > 2, branch.base);
        branch.accepted = 0;
        if is_stuck && self.filler.is_none() {
            let sent = Sent {
                body: body(self.yard, &mut self.rng, false),
                wishes: Wishes::default(),
                block: None,
                failures: 0,
            };
            self.filler = Some(Branch { base, posts: [sent].into(), accepted: 0 });
        }
    }

    fn on_refusal(&mut self, index: usize, why: &Problem) {
        let body = self.branch().expect("it has posted").posts[index].body.clone();
        let is_about_the_body =
            matches!(why.code, Code::InvalidBlock | Code::TooSlow | Code::TooLarge);
        self.yard.posts.lock().require(body.is_bad || !is_about_the_body, || {
            format!("a sound body was refused: {why}")
        });
        match why.code {
            _ if why.lost_to.is_some() => self.on_loss(index),
            Code::Busy | Code::Contested => {}
            Code::Unavailable | Code::NotSynced | Code::Internal | Code::UnknownProducer
                if self.rng.random() =>
            {
                self.fail_over()
            }
            Code::Unavailable | Code::NotSynced | Code::Internal | Code::UnknownProducer => {
                self.branch().into_iter().for_each(|it| it.accepted = 0);
            }
            Code::ParentFailed | Code::Dropped | Code::BlockFailed => self.on_failure(0),
            _ => self.on_failure(index),
        }
    }
}
