//! The `isolate` fault: messages between its victims and the rest vanish, and no connection closes.

use super::Schedule;
use crate::scenario::Action;
use bytes::Bytes;
use lattice_net::{Inbox, Lane, Links, Network, To};
use lattice_protocol::ValidatorIndex;
use std::sync::Arc;
use tokio::sync::mpsc;

struct Cut {
    links: Arc<dyn Links>,
    schedule: Arc<Schedule>,
    me: ValidatorIndex,
}

pub(super) fn wrap(network: Network, schedule: Arc<Schedule>, me: ValidatorIndex) -> Network {
    let inboxes = network.inboxes.map(|inbox| filtered(inbox, schedule.clone()));
    Network { links: Arc::new(Cut { links: network.links, schedule, me }), inboxes }
}

fn reaches(schedule: &Schedule, peer: ValidatorIndex) -> bool {
    schedule.in_force(Action::Isolate).all(|strike| strike.victims.contains(&peer))
}

fn filtered(mut inbox: Inbox, schedule: Arc<Schedule>) -> Inbox {
    let (pass, filtered) = mpsc::channel(inbox.max_capacity());
    tokio::spawn(async move {
        while let Some(envelope) = inbox.recv().await {
            if reaches(&schedule, envelope.0) && pass.send(envelope).await.is_err() {
                break;
            }
        }
    });
    filtered
}

impl Links for Cut {
    fn send(&self, to: To, lane: Lane, message: Bytes) {
        let Some(strike) = self.schedule.in_force(Action::Isolate).next() else {
            return self.links.send(to, lane, message);
        };
        let mut peers = match to {
            To::One(peer) => vec![peer],
            To::Some(peers) => peers,
            To::Others => strike.victims.iter().copied().filter(|&v| v != self.me).collect(),
        };
        peers.retain(|&peer| reaches(&self.schedule, peer));
        self.links.send(To::Some(peers), lane, message);
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        self.links.connected(peer)
    }
}
