//! The real couriers' rounds, with calls to the old validators in the place of HTTP.

use crate::machine::Site;
use commonware_runtime::Clock;
use lattice_node::courier::{Courier, OldEpoch};
use lattice_protocol::{Arrival, Change, PhaseInfo, Signal, ValidatorIndex};
use lattice_validator::Handle;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{sync::Arc, time::Duration};

const WHILE_DOWN: Duration = Duration::from_millis(100);

struct Calls {
    old: Arc<Site>,
    rng: Mutex<ChaCha8Rng>,
}

impl Calls {
    /// Any validator. A liar takes the request, and does nothing.
    async fn call(&self) -> Option<Handle> {
        self.old.context.sleep(self.old.round_trip() / 2).await;
        let at = self.rng.lock().random_range(self.old.validator_set.thresholds().indices());
        self.old.handle(at).filter(|_| self.old.checker.honest().contains(&at))
    }
}

impl OldEpoch for Calls {
    async fn handover(&self, known: Option<usize>) -> Option<Arrival> {
        let process = |at: Handle| self.old.processes.lock()[usize::from(at.index())].clone();
        let arrival = self.call().await.and_then(process).and_then(|it| it.newest());
        let arrival = arrival.and_then(|newest| lattice_node::courier::handover(&newest, known));
        self.old.context.sleep(self.old.round_trip() / 2).await;
        arrival
    }

    async fn send(&self, signal: Signal) {
        let change = Change::Signal(signal);
        if let Some(handle) = self.call().await
            && handle.state().check_change(handle.validator_set(), &change).is_ok()
        {
            handle.consensus().forward(change.into());
        }
    }

    async fn has_receipt(&self) -> bool {
        let phase = self.call().await.map(|it| it.state().change_info(it.validator_set()).phase);
        matches!(phase, Some(PhaseInfo::Closed { receipt_age_ms: Some(_), .. }))
    }
}

/// The courier of `validator` of the `new` epoch, in all of its runs.
pub async fn run(old: Arc<Site>, new: Arc<Site>, validator: ValidatorIndex, seed: u64) {
    let calls = Calls { old, rng: ChaCha8Rng::seed_from_u64(seed).into() };
    let mut courier = Courier::default();
    loop {
        let lot = calls.rng.lock().random();
        let pause = match new.handle(validator) {
            Some(handle) => courier.round(&handle, &calls, lot).await,
            None => {
                courier = Courier::default();
                Some(WHILE_DOWN)
            }
        };
        let Some(pause) = pause else { return };
        new.context.sleep(pause).await;
    }
}
