//! An honest producer: it makes blocks when they are due, and the real core delivers them.
//!
//! Like a user of the library, it has no disk, states its heads, and takes no look for a post.

use super::Producer;
use crate::{
    Truth,
    gateway::{Bodies, Gateway, Station, Watch},
    machine::Site,
    shards::across,
};
use commonware_runtime::{Clock, Spawner, Supervisor};
use futures::future::{Either, select};
use lattice_client::wire::BlockStatus;
use lattice_net::now_ms;
use lattice_producer::{Post, PostId, Wishes};
use lattice_protocol::{BlockId, ValidatorIndex};
use parking_lot::Mutex;
use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};
use tokio::sync::mpsc;

const PAUSE: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_secs(30);

/// The block that each post is owed as, until it is final.
#[derive(Default)]
struct Owed(Mutex<BTreeMap<PostId, (Arc<Site>, BlockId)>>);

impl Watch for Owed {
    fn signed(&self, site: &Arc<Site>, truth: &Arc<Truth>) {
        let mut all = self.0.lock();
        let Some(owed) = all.get_mut(&PostId::of(&truth.header.body)) else { return };
        let (earlier, block) = std::mem::replace(owed, (site.clone(), truth.id()));
        earlier.checker.pass_on(block, &site.checker, truth.id());
    }

    fn told(&self, status: &BlockStatus) {
        if status.stage.is_end() {
            self.0.lock().remove(&PostId::of(&status.header));
        }
    }
}

/// What `GET /v1/blocks/{id}/quick-proof` does. As for a ruling, the way back is not counted.
fn poll_quick_proof(site: &Arc<Site>, block: BlockId, backer: ValidatorIndex) {
    let site = site.clone();
    site.context.child("quick_proof").spawn(move |clock| async move {
        // The certificate's way out, and the question's way in.
        clock.sleep(site.round_trip()).await;
        let Some(handle) = site.handle(backer) else { return };
        let proof = pin!(across(handle.quick_proof(block)));
        if let Either::Left((Some(proof), _)) = select(proof, pin!(clock.sleep(POLL))).await {
            site.checker.proven(block, &proof);
        }
    });
}

impl Producer {
    /// Waits at this backer for a block's quick proof, and gives it to the checker.
    pub fn poll_quick_proof(&self, block: BlockId, backer: ValidatorIndex) {
        poll_quick_proof(&self.site, block, backer);
    }

    /// Each block is owed from when it is due, also while the core has no room for it.
    pub(super) async fn work_honestly(self) {
        let (bodies, owed) = (Arc::<Bodies>::default(), Arc::<Owed>::default());
        let (producer, key, watch) = (self.clone(), self.key.clone(), owed.clone());
        let gateway = Gateway::new(Station {
            producer,
            key,
            name: 0,
            distance_ms: 0,
            disk: None,
            bodies: bodies.clone(),
            watch,
            mailroom: None,
        });
        gateway.start();
        let (made, mut backlog) = mpsc::unbounded_channel();
        let post = async {
            while let Some(post) = backlog.recv().await {
                // A refused post is not taken, and this gateway never loses a reply.
                while !matches!(gateway.post(Post::clone(&post)).await, Some(Ok(_))) {
                    gateway.supervise();
                    self.site.context.sleep(PAUSE).await;
                }
            }
        };
        futures::join!(self.clone().make_when_due(&bodies, &owed, made), post);
        while !owed.0.lock().is_empty() {
            gateway.supervise();
            self.site.context.sleep(4 * PAUSE).await;
        }
        gateway.kill();
    }

    async fn make_when_due(
        mut self,
        bodies: &Bodies,
        owed: &Owed,
        made: mpsc::UnboundedSender<Post>,
    ) {
        let (mut newest, mut turns) = (self.chain.origin(), self.turns());
        while turns.next(&self).await {
            self = self.successor().unwrap_or(self);
            // Without a timetable it stays close to the relay chain.
            if self.load.phase_ms.is_none() && newest.number >= self.tip().number + 3 {
                continue;
            }
            let truth = self.make(newest, None);
            newest = truth.header.body.tip();
            self.site.checker.owed(truth.id());
            owed.0.lock().insert(newest.into(), (self.site.clone(), newest.id));
            let bundle = bodies.add_made(&truth, self.site.validator_set.thresholds().size());
            let wishes =
                Wishes { head: Some(newest.head), parts: self.load.parts, ..Wishes::default() };
            _ = made.send(Post { wishes, is_current: false, ..Post::new(bundle, None) });
        }
    }

    pub(super) fn turns(&self) -> Turns {
        // A block that is due just as the load ends is left out, so one that is due now is not.
        let interval = Duration::from_millis(self.load.interval_ms.into());
        let is_due = self.load.phase_ms.is_some() && self.pause() == interval;
        Turns { began_ms: now_ms(&self.site.context), is_due }
    }
}

/// A producer's timetable.
pub(super) struct Turns {
    began_ms: u64,
    is_due: bool,
}

impl Turns {
    /// Waits for the next, and gives false if there is none.
    pub async fn next(&mut self, producer: &Producer) -> bool {
        let (context, [from_ms, until_ms]) = (&producer.site.context, producer.load.active_ms);
        loop {
            let is_due = std::mem::take(&mut self.is_due);
            let peak =
                producer.load.peak.and_then(|it| it.pause_ms(now_ms(context) - self.began_ms));
            let pause = || peak.map_or_else(|| producer.pause(), Duration::from_millis);
            context.sleep(if is_due { Duration::ZERO } else { pause() }).await;
            let age_ms = now_ms(context) - self.began_ms;
            if age_ms >= from_ms {
                return !producer.is_retired() && age_ms < until_ms;
            }
        }
    }
}
