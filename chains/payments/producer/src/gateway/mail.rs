//! The two requests that a chain with mail needs beside the others.

use std::collections::{BTreeMap, BTreeSet};

use reqwest::{Method, StatusCode};
use serde::Deserialize;

use super::{Gateway, Tip};
use crate::Error;
use crate::rules::{Arrival, Bundle};

/// Each message may need a refund, and a block sends to so many chains, and so many messages to each.
const MOST_SENDERS: usize = 32;
const MOST_FROM_ONE: usize = 1024;

/// What the next block can take.
pub struct Inbox {
    /// Relay time.
    pub time_ms: u64,
    /// In the order in which the rules get them.
    pub arrivals: Vec<Arrival>,
    /// The senders of which nothing can be taken now, although some of their messages wait or may wait.
    pub held_up: BTreeMap<String, Peer>,
    /// The chains whose letters the gateway fetches, unless it fetches all or does not say.
    pub senders: Option<BTreeSet<String>>,
}

impl Inbox {
    /// Leaves half of the arrivals. The senders take turns, in an order that is drawn anew.
    pub fn halve(&mut self) {
        let senders = self.arrivals.chunk_by(|one, next| one.0 == next.0);
        let rounds = senders.flat_map(|all| 0..all.len()).enumerate();
        let mut turns =
            Vec::from_iter(rounds.map(|(at, round)| (round, rand::random::<u32>(), at)));
        turns.sort_unstable();
        turns.truncate(turns.len() / 2);
        turns.sort_unstable_by_key(|(.., at)| *at);
        self.arrivals = turns.into_iter().map(|(.., at)| self.arrivals[at].clone()).collect();
    }
}

/// What the inbox says of one sender.
#[derive(Deserialize)]
pub struct Peer {
    /// Messages that are taken.
    pub received: u64,
    /// Those that are known to be sent beyond them.
    pub waiting: u64,
    /// Whether more may wait, since the sender's last blocks are unread.
    #[serde(default)]
    pub uncertain: bool,
}

#[derive(Deserialize)]
struct Waiting {
    time_ms: u64,
    messages: Vec<Message>,
    peers: BTreeMap<String, Peer>,
    senders: Option<BTreeSet<String>>,
}

#[derive(Deserialize)]
struct Message {
    from: String,
    #[serde(with = "hex")]
    payload: Vec<u8>,
}

impl Gateway {
    /// Waits so long for a message that no block up to `parent` has taken.
    ///
    /// # Errors
    /// If the gateway fails.
    pub async fn inbox(&self, parent: &Tip, wait_ms: u64) -> Result<Inbox, Error> {
        let path = format!("chains/{}/inbox?parent={}&wait_ms={wait_ms}", self.chain, parent.id);
        let Waiting { time_ms, messages, mut peers, senders: fetched } =
            self.get(&path).await?.json().await?;
        peers.retain(|name, peer| {
            (peer.waiting > 0 || peer.uncertain) && messages.iter().all(|it| it.from != *name)
        });
        let mut senders = Vec::from_iter(messages.chunk_by(|one, next| one.from == next.from));
        while senders.len() > MOST_SENDERS {
            senders.remove(rand::random_range(..senders.len()));
        }
        let taken = senders.into_iter().flat_map(|all| all.iter().take(MOST_FROM_ONE));
        let arrivals = taken.map(|it| (it.from.clone(), borsh::from_slice(&it.payload).ok()));
        Ok(Inbox { time_ms, arrivals: arrivals.collect(), held_up: peers, senders: fetched })
    }

    /// Whether the gateway turns this body away for now, as when its messages have no room. It asks once,
    /// and hands nothing in.
    pub async fn lacks_room(&self, parent: &Tip, body: Vec<u8>) -> bool {
        let path = self.preparation(parent, &body).filter(|_| self.vet_path().is_ok());
        let Some(path) = path else { return false };
        let answer = self.request(Method::POST, &path).body(body).send().await;
        answer.is_ok_and(|it| it.status() == StatusCode::TOO_MANY_REQUESTS)
    }

    /// The bundle for a body. If an earlier try has handed that body in, it is the same bundle.
    pub(super) async fn prepare(&self, parent: &Tip, body: Vec<u8>) -> Result<Vec<u8>, Error> {
        let Some(path) = self.preparation(parent, &body) else { return Ok(body) };
        let answer = self.send(|| self.request(Method::POST, &path).body(body.clone())).await?;
        Ok(answer.bytes().await?.into())
    }

    /// The path that prepares this body, if it has mail.
    fn preparation(&self, parent: &Tip, body: &[u8]) -> Option<String> {
        let abroad = Bundle::read(body).ok()?.1?;
        let mut counts = BTreeMap::new();
        abroad.arrivals.iter().for_each(|(from, _)| *counts.entry(from).or_insert(0) += 1);
        let take =
            Vec::from_iter(counts.iter().map(|(from, count)| format!("{from}:{count}"))).join(",");
        let time = abroad.time_ms.map(|ms| format!("&time_ms={ms}")).unwrap_or_default();
        Some(format!("chains/{}/prepare?parent={}&take={take}{time}", self.chain, parent.id))
    }
}
