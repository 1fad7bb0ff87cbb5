//! A large run takes many minutes, so it logs how far it has got.

use crate::World;
use commonware_runtime::{Clock, Spawner, Supervisor};
use std::time::Duration;

const EVERY: Duration = Duration::from_secs(3);

pub(super) fn log(world: &World) {
    let (checker, began_ms) = (world.checker().clone(), world.now_ms());
    // It runs even if nothing is logged, since one more task changes the run.
    world.context().child("progress").spawn(move |clock| async move {
        loop {
            clock.sleep(EVERY).await;
            let (now_ms, mut waiting) = (lattice_net::now_ms(&clock), checker.journeys());
            waiting.retain(|one| one.final_ms.is_none());
            tracing::info!(
                target: "progress",
                at_s = (now_ms - began_ms) / 1000,
                height = checker.height(),
                waiting = waiting.len(),
                unsaved = waiting.iter().filter(|one| one.saved_ms.is_none()).count(),
                longest_ms = waiting.iter().map(|one| one.wait_ms(0, now_ms)).max(),
                disputes = checker.tally().disputes,
            );
        }
    });
}
