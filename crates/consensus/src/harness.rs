//! What a unit test needs to run one part of one validator, among a hundred that say nothing.

use crate::{archive::Archive, handle::Shared, rotation::Rotation};
use bytes::Bytes;
use commonware_runtime::{Runner, Supervisor, deterministic};
use lattice_net::{Lane, Links, To, Urgency, WorkerJob, Workers};
use lattice_protocol::{Params, ValidatorIndex};
use lattice_relay::testing::Net;
use parking_lot::Mutex;
use std::sync::Arc;

/// The view that the validator has just entered. It expects every leader and collector.
pub const VIEW: u64 = 20;

#[derive(Default)]
pub struct Peers {
    pub sent: Mutex<Vec<(To, Bytes)>>,
    pub down: Mutex<Vec<ValidatorIndex>>,
}

impl Links for Peers {
    fn send(&self, to: To, _: Lane, message: Bytes) {
        self.sent.lock().push((to, message));
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        !self.down.lock().contains(&peer)
    }
}

struct Inline;

impl Workers for Inline {
    fn submit(&self, _: Urgency, job: WorkerJob) {
        job();
    }

    fn checkers(&self) -> usize {
        1
    }
}

pub fn leader(rotation: &Rotation) -> ValidatorIndex {
    rotation.leader(VIEW)
}

/// A validator that neither leads nor collects soon.
pub fn bystander(rotation: &Rotation) -> ValidatorIndex {
    let turns =
        (VIEW..VIEW + 10).flat_map(|view| [rotation.leader(view), rotation.collector(view)]);
    (0..).find(|&one| turns.clone().all(|other| other != one)).unwrap()
}

pub fn run(me: fn(&Rotation) -> ValidatorIndex, test: impl AsyncFnOnce(Arc<Shared>, &Peers)) {
    run_with(Default::default(), me, test);
}

pub fn run_with(
    policy: lattice_policy::Config,
    me: fn(&Rotation) -> ValidatorIndex,
    test: impl AsyncFnOnce(Arc<Shared>, &Peers),
) {
    deterministic::Runner::default().start(|context| async move {
        let set = Net::at_genesis(100, 0, Params::default()).validator_set;
        let (me, peers) = (me(&Rotation::new(&set)), Arc::<Peers>::default());
        let archive = Archive::open(context.child("archive"), &set).await.unwrap();
        let (policy, workers) = (Arc::new(policy), Arc::new(Inline));
        let shared = Shared::new(&context, set, policy, me, peers.clone(), workers, archive);
        shared.schedule.lock().enter(VIEW);
        test(Arc::new(shared), &peers).await;
    });
}
