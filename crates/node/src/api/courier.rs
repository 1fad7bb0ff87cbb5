//! The [`Courier`]'s rounds, over HTTP.

use super::{Api, doors::Doors};
use crate::courier::{Courier, OldEpoch};
use lattice_client::Client;
use lattice_protocol::{
    Arrival, Change, ChangeInfo, PhaseInfo, READY_HEIGHT, Signal, ValidatorSet,
};
use std::sync::{Arc, Weak};

struct OverHttp {
    old: Client,
    own: Arc<ValidatorSet>,
    doors: Doors,
}

impl OldEpoch for OverHttp {
    async fn handover(&self, known: Option<usize>) -> Option<Arrival> {
        self.old.handover(&self.own, known).await.ok()?
    }

    async fn send(&self, signal: Signal) {
        if signal.beacon.height != READY_HEIGHT || self.doors.are_open().await {
            let _ = self.old.send_change(&Change::Signal(signal)).await;
        }
    }

    async fn has_receipt(&self) -> bool {
        let has_it = |info: ChangeInfo| {
            matches!(info.phase, PhaseInfo::Closed { receipt_age_ms: Some(_), .. })
        };
        self.old.polling().change(None, has_it).await == Ok(true)
    }
}

pub async fn run(api: Weak<Api>, old: Client, peers: Client) {
    let (own, doors) = (peers.validator_set().clone(), Doors::new(peers));
    let (mut courier, old) = (Courier::default(), OverHttp { old, own, doors });
    while let Some(api) = api.upgrade() {
        let pause = courier.round(&api.validator, &old, rand::random()).await;
        // `change join` waits for this, whether or not any client comes.
        let _ = api.link();
        drop(api);
        let Some(pause) = pause else { return };
        tokio::time::sleep(pause).await;
    }
}
