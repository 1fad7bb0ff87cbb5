//! The rules of one of the search's strategies, on a real network. Each sender applies them to what it
//! sends, from its start. A liar knows only what it has heard itself.

use bytes::Bytes;
use lattice_adversary::reflect::{Keys, Liars, Lies, Packet, Sends};
use lattice_net::{Inbox, Lane, Links, Network, To};
use lattice_node::Parts;
use lattice_protocol::ValidatorIndex;
use lattice_validator::Handle;
use parking_lot::Mutex;
use std::{
    sync::{Arc, Once, OnceLock},
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

const TICK: Duration = Duration::from_millis(50);
/// How many leaders count as coming.
const LEADERS: usize = 6;

struct Meddler {
    links: Arc<dyn Links>,
    liars: Mutex<Liars>,
    me: ValidatorIndex,
    others: Vec<ValidatorIndex>,
    first_drop: Once,
    first_lie: Once,
}

pub(super) fn wrap(
    network: Network,
    lies: &Lies,
    allies: &[ValidatorIndex],
    parts: &Parts,
    validator: Arc<OnceLock<Handle>>,
) -> Network {
    let (me, everybody) = (parts.me, || parts.validator_set.thresholds().indices());
    let keys = Keys::new(parts.validator_set.clone(), parts.keys.clone(), me);
    let honest = everybody().filter(|one| !allies.contains(one)).collect();
    let meddler = Arc::new(Meddler {
        links: network.links,
        liars: Mutex::new(Liars::new(lies, allies.to_vec(), honest, [(me, keys)].into())),
        me,
        others: everybody().filter(|&one| one != me).collect(),
        first_drop: Once::new(),
        first_lie: Once::new(),
    });
    let mut inboxes = network.inboxes;
    tokio::spawn(meddler.clone().tick(validator));
    if allies.contains(&me) {
        for (lane, inbox) in Lane::ALL.into_iter().zip(&mut inboxes) {
            meddler.clone().overhear(lane, inbox);
        }
    }
    Network { links: meddler, inboxes }
}

impl Meddler {
    fn overhear(self: Arc<Self>, lane: Lane, inbox: &mut Inbox) {
        let (pass, heard) = mpsc::channel(inbox.max_capacity());
        let mut inbox = std::mem::replace(inbox, heard);
        tokio::spawn(async move {
            while let Some((from, bytes)) = inbox.recv().await {
                // Its sender has applied the rules already.
                self.liars.lock().rewrite(Packet { from, to: self.me, lane, bytes: bytes.clone() });
                if pass.send((from, bytes)).await.is_err() {
                    break;
                }
            }
        });
    }

    async fn tick(self: Arc<Self>, validator: Arc<OnceLock<Handle>>) {
        let began = Instant::now();
        loop {
            sleep(TICK).await;
            let leaders = validator.get().map_or(Vec::new(), |it| it.consensus().leaders(LEADERS));
            let mut sends = self.liars.lock().tick(began.elapsed().as_millis() as u64, leaders);
            sends.retain(|(_, packet)| packet.from == self.me);
            if !sends.is_empty() {
                self.first_lie.call_once(|| tracing::warn!("the strategy has sent a message"));
            }
            self.post(sends);
        }
    }

    fn post(&self, sends: Sends) {
        for (delay, Packet { to, lane, bytes, .. }) in sends {
            let links = self.links.clone();
            let send = move || links.send(To::One(to), lane, bytes);
            if delay.is_zero() {
                send();
            } else {
                tokio::spawn(async move {
                    sleep(delay).await;
                    send();
                });
            }
        }
    }
}

impl Links for Meddler {
    fn send(&self, to: To, lane: Lane, message: Bytes) {
        let peers = match to {
            To::One(peer) => vec![peer],
            To::Some(peers) => peers,
            To::Others => self.others.clone(),
        };
        for to in peers {
            if to == self.me {
                self.links.send(To::One(to), lane, message.clone());
                continue;
            }
            let packet = Packet { from: self.me, to, lane, bytes: message.clone() };
            let sends = self.liars.lock().rewrite(packet);
            if sends.is_empty() {
                self.first_drop.call_once(|| tracing::warn!("the strategy has dropped a message"));
            }
            self.post(sends);
        }
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        self.links.connected(peer)
    }
}
