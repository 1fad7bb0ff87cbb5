//! The producers of a scenario. Each has its own client, and notes all that it sends.

mod costly;
mod honest;
mod making;
mod malicious;
mod posting;
mod rules;
mod work;

pub use making::head_start_ms;
pub use rules::{calibrate, registration_for};

use crate::{
    link::{Link, direct_carrier},
    plan::{ChainPlan, Turn},
    play::{Stage, blocking},
    record::{Flaw, Sent},
};
use lattice_client::{Client, Draft, Progress, Undelivered};
use lattice_devnet::{Toy, Work};
use lattice_protocol::{AnyProof, BlockId, Digest, Head, Registration, Tip};
use std::sync::Arc;

#[derive(Clone)]
struct Producer {
    stage: Arc<Stage>,
    /// Its place among the plan's chains.
    index: usize,
    rules: Digest,
    client: Client,
}

/// Produces one chain's blocks. An honest producer returns once all of them are final.
pub async fn run(stage: Arc<Stage>, index: usize) {
    let rules = stage.net.registrations[index].terms().hash();
    let producer = Producer { client: connect(&stage, index), stage, index, rules };
    if let Some(url) = producer.stage.net.gateways.urls.get(&index).cloned() {
        posting::run(producer, url).await;
    } else if producer.plan().is_honest() {
        honest::run(producer).await;
    } else {
        malicious::run(producer).await;
    }
}

fn connect(stage: &Stage, index: usize) -> Client {
    let validator_set = stage.net.validator_set.clone();
    let place = stage.net.layout.place(&stage.net.plan, index);
    match stage.net.plan.links.map(|links| Link::new(links, place)) {
        Some(link) => Client::over(validator_set, || link.carrier()),
        None => Client::over(validator_set, direct_carrier),
    }
}

impl Producer {
    fn move_to(&mut self, stage: Arc<Stage>) {
        if !Arc::ptr_eq(&stage, &self.stage) {
            (self.client, self.stage) = (connect(&stage, self.index), stage);
        }
    }

    fn plan(&self) -> &ChainPlan {
        &self.stage.net.plan.chains[self.index]
    }

    fn toy(&self) -> &Toy {
        &self.stage.net.toys[self.index]
    }

    fn registration(&self) -> &Registration {
        &self.stage.net.registrations[self.index]
    }

    /// The toy's rounds, or the work program's steps, in each part.
    fn rounds(&self, turn: &Turn) -> u32 {
        if self.plan().kind.work_ms.is_some() {
            return work::steps_for(self.plan().kind.part_ms(turn.cost_ms));
        }
        // A lighter load than the scenario's could only help the network to pass.
        if let Some(what) = rules::shortening(turn.cost_ms, self.stage.rounds_per_ms) {
            self.stage.net.unplayed(what);
        }
        rules::rounds_for(turn.cost_ms, self.stage.rounds_per_ms)
            / u32::from(self.plan().kind.part_count().get())
    }

    /// Also returns the bundle's hash, for the record.
    async fn work(&self, parent: Head, bundle_bytes: u32, rounds: u32) -> (Work, Digest) {
        let (toy, work_ms) = (self.toy().clone(), self.plan().kind.work_ms);
        blocking(move || {
            let work = match work_ms {
                Some(_) => work::Prepared::new(toy.variant, bundle_bytes, rounds).on(parent),
                None => toy.work(parent, bundle_bytes, rounds),
            };
            let hash = Sent::hash(&work.bundle);
            (work, hash)
        })
        .await
    }

    async fn draft(&self, parent: Tip, work: Work) -> Draft {
        let (toy, validator_set, rules) =
            (self.toy().clone(), self.stage.net.validator_set.clone(), self.rules);
        let stated = lattice_client::Work { cpu_ms: None, parts: self.plan().kind.part_count() };
        blocking(move || {
            toy.draft(&validator_set, parent, rules, work).with_work(
                &validator_set,
                &toy.key,
                stated,
            )
        })
        .await
    }

    /// Call this as soon as a block has its id.
    fn record(&self, id: BlockId, bundle: Digest, due_ms: u64, flaw: Option<Flaw>) {
        self.stage.sent.lock().entry(id).or_insert(Sent {
            id,
            chain: self.toy().name.clone(),
            bundle,
            flaw,
            due_ms,
            ready_ms: self.stage.clock.now_ms(),
            accepted_ms: None,
            saved_ms: None,
            final_ms: None,
            is_quick: false,
            fetch: None,
            refusal: None,
        });
    }

    /// `change` also gets the time.
    fn update(&self, id: BlockId, change: impl FnOnce(&mut Sent, u64)) {
        let now_ms = self.stage.clock.now_ms();
        self.stage.sent.lock().entry(id).and_modify(|sent| change(sent, now_ms));
    }

    /// Delivers a block as any producer would, and records how far it gets.
    async fn deliver(&self, draft: &Draft) -> Result<(), Undelivered> {
        let id = draft.header.body.id();
        let progress = |progress| {
            self.update(id, |sent, now_ms| match progress {
                Progress::Accepted(at) => {
                    let ago_ms = at.elapsed().as_millis() as u64;
                    sent.accepted_ms.get_or_insert(now_ms.saturating_sub(ago_ms));
                }
                Progress::Stored(_) => _ = sent.saved_ms.get_or_insert(now_ms),
                Progress::Delayed(_) | Progress::TurnedAway(_) => {}
            });
        };
        let proof = self.client.deliver(draft, progress).await.inspect_err(|undelivered| {
            self.update(id, |sent, _| sent.refusal = Some(undelivered.to_string()));
        })?;
        self.verify(id, &proof);
        Ok(())
    }

    /// Ends the block's wait. A client has verified the proof, but the audit takes nobody's word.
    fn verify(&self, id: BlockId, proof: &AnyProof) {
        match proof.verify(&self.stage.net.validator_set) {
            Ok(proven) if proven == id => self.update(id, |sent, now| {
                (sent.final_ms, sent.is_quick) = (Some(now), matches!(proof, AnyProof::Quick(_)));
            }),
            other => self.stage.net.mishap(format!("the client took {other:?} as proof of {id}")),
        }
    }
}
