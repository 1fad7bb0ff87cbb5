//! The team of a chain that runs `chains/postman`. It makes one block at a time, with whatever waits.

use super::{Validators, validators::opened};
use crate::{
    Producer,
    gateway::{Bodies, Gateway, Mailroom, Station, Watch},
    machine::Site,
};

use commonware_runtime::Clock;
use futures::future::select;
use lattice_executor::mail::Outbox;
use lattice_mail::{Envelope, Letter, Offer, Opened, Pile, Senders};
use lattice_producer::{Post, Wishes};
use lattice_protocol::{ChainName, Head};
use lattice_store::disk::SimDisk;
use parking_lot::Mutex;
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};
use std::{pin::pin, sync::Arc, time::Duration};

const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default)]
pub(super) struct Orders {
    pub sends: bool,
    pub takes: bool,
    /// It asks senders' gateways for the messages that its own lacks.
    pub imports: bool,
}

pub(super) struct Team {
    pub producer: Producer,
    pub gateway: Gateway,
    pub disk: SimDisk,
    pub mailroom: Arc<Mailroom>,
    pub orders: Mutex<Orders>,
    bodies: Arc<Bodies>,
}

struct Unwatched;

impl Watch for Unwatched {
    fn signed(&self, _: &Arc<Site>, _: &Arc<crate::Truth>) {}
    fn told(&self, _: &lattice_client::wire::BlockStatus) {}
}

/// As the rules compute it. Validators run those, so a mistake here would make a block invalid.
fn head_after(parent: Head, Opened { envelope, body, .. }: &Opened) -> Head {
    let hash = |parts: &[&[u8]]| <[u8; 32]>::from(Sha256::digest(parts.concat()));
    let mut head = parent.0;
    for letter in &envelope.letters {
        let mut from = letter.sender().as_str().as_bytes().to_vec();
        from.resize(40, 0);
        for (number, payload) in letter.numbers().zip(&letter.messages) {
            head = hash(&[&head, &from, &number.to_le_bytes(), payload]);
        }
    }
    Head(hash(&[&head, &hash(&[body])]))
}

impl Team {
    pub fn new(
        producer: &Producer,
        validators: &Arc<Validators>,
        senders: Senders,
        seed: u64,
    ) -> Self {
        let (disk, bodies) = (SimDisk::new(seed), Arc::<Bodies>::default());
        let mailroom =
            Arc::new(Mailroom { validators: validators.clone(), senders: senders.into() });
        let gateway = Gateway::new(Station {
            producer: producer.clone(),
            key: producer.key.clone(),
            name: producer.index,
            distance_ms: 10,
            disk: Some(disk.clone()),
            bodies: bodies.clone(),
            watch: Arc::new(Unwatched),
            mailroom: Some(mailroom.clone()),
        });
        Self {
            producer: producer.clone(),
            gateway,
            disk,
            mailroom,
            orders: Mutex::default(),
            bodies,
        }
    }

    pub fn name(&self) -> &ChainName {
        &self.producer.chain.name
    }

    pub async fn work(&self, all: &[Self], mut rng: ChaCha8Rng) {
        let (context, posts) = (&self.producer.site.context, &mut Vec::new());
        loop {
            context.sleep(Duration::from_millis(rng.random_range(200..1500))).await;
            select(pin!(self.step(all, posts, &mut rng)), pin!(context.sleep(PATIENCE))).await;
        }
    }

    /// It keeps its `posts` on the present parent, since a gateway that has damaged one needs it again.
    async fn step(&self, all: &[Self], posts: &mut Vec<Post>, rng: &mut ChaCha8Rng) -> Option<()> {
        let (orders, validators) = (*self.orders.lock(), &self.mailroom.validators);
        let (proven, finals) = (self.gateway.proven().await?, validators.finals(self.name()));
        let parent = Some(proven.chain.included).filter(|it| it.number == finals.len() as u64)?;
        posts.retain(|post| post.parent == Some(parent.id));
        if let Some(post) = posts.iter().choose(rng).filter(|_| rng.random_ratio(2, 3)) {
            return self.gateway.post(post.clone()).await.map(drop);
        }
        let mailbox = finals.last().map(|tip| opened(tip).mailbox).unwrap_or_default();
        let (piles, epochs) = self.gateway.piles().await?;
        for sender in all.iter().filter(|_| orders.imports) {
            let first = mailbox.received(sender.name());
            if piles.get(sender.name()).is_some_and(|pile| pile.lacks(first) == first) {
                self.import(sender, first).await;
            }
        }
        let limits = (proven.chain.limits, proven.chain.allowance.reservation.cpu_ms);
        let offer = Offer::new(&piles, &mailbox, &epochs, limits, |_| !orders.takes);
        let letters = offer.first(offer.turns.len().min(rng.random_range(1..40)));
        let (mut outbox, mut body) = (Outbox::default(), Vec::new());
        // Beyond the keepers' room, both copies of a chain's message to itself are on one disk.
        let others =
            all.iter().map(Self::name).filter(|it| validators.has_room || *it != self.name());
        let to = others.choose(rng).expect("there are several chains");
        for _ in 0..if orders.sends { rng.random_range(1..6) } else { 0 } {
            let payload = format!("m{}", rng.random::<u64>()).into_bytes();
            let (name, length) = (to.as_str().as_bytes(), (payload.len() as u32).to_le_bytes());
            body.extend([&[b'S', name.len() as u8], name, &length, &payload].concat());
            outbox.sent.entry(to.to_string()).or_default().push(payload);
        }
        let time_ms = validators.newest().checker.state().time_ms().max(mailbox.time_ms);
        let mut envelope = Envelope::new(mailbox, time_ms, letters);
        envelope.record(outbox);
        if body.is_empty() && envelope.letters.is_empty() {
            return None;
        }
        let bytes = envelope.before(&body);
        let block = Opened::new(&bytes).expect("an offer fits its mailbox");
        let head = head_after(parent.head, &block);
        let post = Post::new(self.bodies.add_run(bytes, head), Some(parent.id));
        let wishes = Wishes { head: Some(head), ..Wishes::default() };
        posts.push(Post { wishes, ..post });
        self.gateway.post(posts.last()?.clone()).await.map(drop)
    }

    /// What `/outbox` and `POST /inbox` do.
    async fn import(&self, sender: &Self, first: u64) -> Option<()> {
        let (letter, mut pile) =
            (sender.gateway.sent(self.name().clone(), first).await?, Pile::default());
        pile.add(&letter, 0, usize::MAX);
        let (validators, numbers) = (&self.mailroom.validators, letter.numbers());
        let (site, pair) = (validators.newest(), (sender.name(), self.name()));
        let first = first.max(numbers.start);
        let anchor = validators.anchor(&site, pair, (&pile, first)).await.ok()?;
        let letter = Letter::join([&*letter, &anchor], &anchor.source, first..numbers.end).ok()?;
        site.checker.count("mail:imported");
        self.gateway.import(letter).await
    }
}
