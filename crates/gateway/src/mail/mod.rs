//! The chain's messages. `collect` fetches letters, `keep` files the chain's own and renews what
//! waits, and `prepare` makes envelopes. `store` is their disk, and the [`Office`] is what they share.

mod again;
mod collect;
mod current;
mod gaps;
mod inbox;
mod keep;
mod merge;
mod outbox;
mod posts;
mod prepare;
mod removed;
mod spare;
mod store;
mod tally;
mod trays;
mod unproven;

pub use lattice_mail::Senders;
pub(super) use merge::{is_own_mail, merge_letters};
pub(super) use store::OFFERED;

use super::{DiskError, Gateway};
use axum::{
    Router,
    routing::{get, post},
};
use lattice_http::{
    Code, Problem,
    server::metrics::metric,
    wire::{ChainInfo, Untaken},
};
use lattice_mail::{Mailbox, Offer, Pile, Spares};
use lattice_protocol::{BlockId, ChainName, Digest, Header, RulesInfo, Tip};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    ops::{Range, RangeInclusive},
    path::Path,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};
use store::{Origin, Store};
use tokio::{sync::watch, time::sleep};
use utoipa::OpenApi;

/// Of the blocks that were prepared or posted last. Any other's is read from its bundle.
const MAILBOXES: usize = 8;
/// No older relay time is given to a block.
const CLOCK_LIFE: Duration = Duration::from_secs(2);
/// A message on which the rules have failed is tried again after so long.
const ASIDE_TIME: Duration = Duration::from_secs(30);

/// A message on which the rules have failed.
#[derive(Clone)]
struct Aside {
    number: u64,
    rules: Digest,
    since: Instant,
    reason: String,
}

/// What is on disk.
#[derive(Default)]
struct Held {
    /// The newest final block whose mailbox is kept, and that mailbox.
    number: u64,
    mailbox: Mailbox,
    /// From backups that may be another chain's.
    offered: Vec<Mailbox>,
    /// Recent blocks that are kept, whether or not they have letters.
    seen: BTreeSet<u64>,
    /// The blocks from this start up to this number are kept or gone for good.
    whole: u64,
    /// So are those before the start whose messages are untaken.
    is_past_whole: bool,
    /// How often a kept letter was found damaged or gone.
    losses: u64,
    /// Those letters, as `sent` had them.
    lost: BTreeMap<ChainName, BTreeMap<Origin, Range<u64>>>,
    /// Files of sent letters that could not be read, and why. They may have the only copies.
    unread: BTreeMap<Origin, String>,
    /// The import has left files out, which the next start may bring.
    awaits_a_backup: bool,
    /// Blocks that may be final, whose envelopes wait for a proof.
    unproven: BTreeSet<(u64, BlockId)>,
    /// By their senders.
    piles: BTreeMap<ChainName, Pile>,
    /// For each receiver, the files with messages that it may not have taken, and their numbers.
    sent: BTreeMap<ChainName, BTreeMap<Origin, Range<u64>>>,
}

/// The gateways of all epochs share one.
#[derive(Default)]
pub(super) struct Office {
    given: OnceLock<(Store, Senders)>,
    held: watch::Sender<Held>,
    mailboxes: Mutex<VecDeque<(Digest, Mailbox)>>,
    /// Bodies are prepared one at a time.
    running: Arc<tokio::sync::Mutex<()>>,
    proving: tokio::sync::Mutex<()>,
    tallies: Mutex<tally::Tallies>,
    /// The senders whose letters fill their share, so that no more are fetched.
    stuffed: Mutex<BTreeSet<ChainName>>,
    removed: Mutex<removed::Removed>,
    trays: trays::Trays,
    spares: Mutex<Spares>,
    /// What the chain's keepers last said of its messages.
    untaken: Mutex<Untaken>,
    aside: Mutex<BTreeMap<ChainName, Aside>>,
    /// The latest relay time that is proven, and when that was asked for.
    clock: Mutex<(u64, Option<Instant>)>,
}

impl Office {
    pub(crate) fn awaits_a_backup(&self) -> bool {
        self.held.borrow().awaits_a_backup
    }

    pub(crate) fn metrics(&self) -> String {
        let (unkept, spare) = (self.untaken.lock().unkept(), self.spares.lock().bytes());
        metric("gateway_only_copy_messages", "Untaken ones that validators do not keep", unkept)
            + &metric("gateway_spare_letter_bytes", "Letters that are kept, and not offered", spare)
    }

    fn given(&self) -> &(Store, Senders) {
        self.given.get().expect("it is opened before the gateway serves")
    }

    fn remember(&self, root: Digest, mailbox: &Mailbox) {
        let mut all = self.mailboxes.lock();
        all.retain(|known| known.0 != root);
        all.push_front((root, mailbox.clone()));
        all.truncate(MAILBOXES);
    }

    fn change<T>(&self, change: impl FnOnce(&mut Held) -> T) -> T {
        crate::modify(&self.held, change)
    }
}

#[derive(OpenApi)]
#[openapi(paths(inbox::inbox, inbox::import, prepare::prepare, outbox::outbox))]
pub(super) struct Document;

pub(super) fn routes() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/v1/chains/{name}/inbox", get(inbox::inbox).post(inbox::import))
        .route("/v1/chains/{name}/outbox/{to}", get(outbox::outbox))
        .route("/v1/chains/{name}/prepare", post(prepare::prepare))
}

impl Gateway {
    pub(super) async fn open_office(
        &self,
        data: &Path,
        senders: Senders,
        awaits_a_backup: bool,
    ) -> Result<(), DiskError> {
        let store = Store::in_directory(data);
        let load = move |disk: &super::Folder| {
            Ok((store.load(disk)?, store.tallies(), store.spares(disk)?, store.removed(), store))
        };
        let (held, tallies, spares, removed, store) = self.on_disk(load).await?;
        *self.office.tallies.lock() = tallies;
        *self.office.spares.lock() = spares;
        *self.office.removed.lock() = removed.after(&senders, held.piles.keys());
        self.office.given.get_or_init(|| (store, senders));
        self.office.held.send_replace(Held { awaits_a_backup, ..held });
        // A full disk must not stop a start.
        self.write_removed().await;
        Ok(())
    }

    /// Until then a gateway without senders asks one question in each round. Its disk may have been
    /// lost, and an idle chain's mailbox must be fetched again before its last bundle expires.
    async fn until_it_has_mail(&self) {
        let is_listed = async {
            loop {
                sleep(self.round_time()).await;
                let listed = self.client.poll_mailboxes(None, Duration::ZERO).await;
                if listed.is_ok_and(|all| all.0.contains_key(&self.chain)) {
                    return;
                }
            }
        };
        let mut held = self.office.held.subscribe();
        let has_mail = |it: &Held| it.number > 0 || !it.piles.is_empty() || !it.unproven.is_empty();
        tokio::select! {
            () = is_listed => {}
            () = async { drop(held.wait_for(has_mail).await) } => {}
        }
    }

    /// So that no block waits a round trip for its time.
    async fn keep_time(&self) -> Infallible {
        loop {
            sleep(CLOCK_LIFE / 2).await;
            let height = self.height();
            _ = self.read_clock(height).await;
        }
    }

    pub(super) async fn tend_mail(&self) -> Infallible {
        tokio::join!(self.keep_spares(), self.tend_own_mail()).0
    }

    async fn tend_own_mail(&self) -> Infallible {
        if self.office.given().1 == Senders::default() {
            self.until_it_has_mail().await;
        }
        self.until(Duration::MAX, |state| state.terms().is_ok()).await;
        // Without it, letters would be fetched that were taken long ago.
        let tip = self.final_number();
        _ = self.keep_tip(tip).await;
        _ = self.relay_time(0).await;
        tokio::join!(
            self.collect(),
            self.keep_tips(),
            self.fill_gaps(),
            self.mend_sent(),
            self.mend_received(),
            self.keep_proving(),
            self.keep_tallies(),
            self.recount(),
            self.renew(),
            self.keep_time(),
            self.forget_what_has_arrived()
        )
        .0
    }

    async fn in_store<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store, &super::Folder) -> Result<T, DiskError> + Send + 'static,
    ) -> Result<T, DiskError> {
        let office = self.office.clone();
        self.on_disk(move |disk| work(&office.given().0, disk)).await
    }

    /// A recent relay time. It is asked for anew unless it is at least `wanted_ms`.
    async fn relay_time(&self, wanted_ms: u64) -> Result<u64, Problem> {
        let ((known_ms, asked), now) = (*self.office.clock.lock(), Instant::now());
        if known_ms >= wanted_ms && asked.is_some_and(|asked| now < asked + CLOCK_LIFE) {
            return Ok(known_ms);
        }
        let height = self.height();
        match self.read_clock(height).await? {
            time_ms if time_ms >= wanted_ms => Ok(time_ms),
            _ => self.read_clock(self.client.current_chain(&self.chain).await?.height).await,
        }
    }

    async fn read_clock(&self, least_height: u64) -> Result<u64, Problem> {
        let (asked, time_ms) =
            (Instant::now(), self.client.relay_time(&self.chain, least_height).await?);
        let mut clock = self.office.clock.lock();
        *clock = (clock.0.max(time_ms), clock.1.max(Some(asked)));
        Ok(clock.0)
    }

    /// The epochs whose proofs go into new blocks. The last one's are left with half their time to spare,
    /// so that no queued block outlives them.
    fn epochs(&self) -> RangeInclusive<u32> {
        let (validator_set, (time_ms, asked)) =
            (self.client.validator_set(), *self.office.clock.lock());
        let awaited = validator_set.opening().and_then(|opening| opening.awaited.as_ref());
        let now_ms = asked.map_or(u64::MAX, |asked| time_ms + asked.elapsed().as_millis() as u64);
        validator_set
            .letter_epochs(now_ms.saturating_add(awaited.map_or(0, |it| it.retention_ms / 2)))
    }

    /// The chain's terms, and the parent that a request names.
    async fn place(&self, parent: Option<BlockId>) -> Result<(ChainInfo, Tip), Problem> {
        self.catch_up().await;
        let terms = self.terms().await?;
        let Some(id) = parent.map(|id| self.present_id(id)) else {
            self.until(CLOCK_LIFE, |state| state.core.top().is_some()).await;
            let moving = || Code::Unavailable.because("the gateway is signing its queue again");
            return Ok((terms, self.state.borrow().core.top().ok_or_else(moving)?));
        };
        let known = self.state.borrow().core.header(id).map(Header::tip);
        let tip = [terms.finalized, terms.included].into_iter().find(|it| it.id == id).or(known);
        let unknown = || Code::UnknownParent.because(format!("the chain has no block {id}"));
        let parent = match tip {
            Some(tip) => tip,
            None if id == BlockId::ZERO => Tip::start(0, id, lattice_protocol::Head::ZERO),
            None => match self.parent_header(id).await {
                Ok(header) if header.chain == self.chain => header.tip(),
                Err(why) if why.code != Code::UnknownBlock => return Err(why),
                _ => return Err(unknown()),
            },
        };
        Ok((terms, parent))
    }

    async fn header_of(&self, number: u64, id: BlockId) -> Result<Header, Problem> {
        let known = self.state.borrow().core.header(id).cloned();
        let header = match known {
            Some(header) => header,
            None if number <= self.final_number() => self.due_proof(number).await?.header,
            None => self.client.header_of(id).await?,
        };
        let moved = || {
            Code::Unavailable.because("another block has just become final in the parent's place")
        };
        (header.id() == id).then_some(header).ok_or_else(moved)
    }

    /// `None` only for a block that has no mailbox.
    async fn header_for_mail(&self, number: u64, id: BlockId) -> Result<Option<Header>, Problem> {
        if number == 0 {
            return Ok(None);
        }
        let found = self.header_of(number, id).await;
        self.client.unless_without_mail((&self.chain, number), found).await
    }

    pub(crate) async fn mailbox_of(&self, block: Tip) -> Result<Mailbox, Problem> {
        self.mailbox_after(block.number, block.id).await
    }

    async fn mailbox_after(&self, number: u64, id: BlockId) -> Result<Mailbox, Problem> {
        let Some(header) = self.header_for_mail(number, id).await? else {
            return Ok(Mailbox::default());
        };
        let Some(root) = header.mailbox() else { return Ok(Mailbox::default()) };
        let recent =
            self.office.mailboxes.lock().iter().find(|it| it.0 == root).map(|it| it.1.clone());
        let kept = || {
            let held = self.office.held.borrow();
            std::iter::once(&held.mailbox)
                .chain(&held.offered)
                .find(|it| it.root() == root)
                .cloned()
        };
        let mailbox = match recent.or_else(kept) {
            Some(mailbox) => mailbox,
            None => match self.queued_mailbox(header.clone()).await {
                Some(mailbox) => mailbox,
                None => self.client.mailbox(&header).await?,
            },
        };
        self.office.remember(root, &mailbox);
        Ok(mailbox)
    }

    async fn queued_mailbox(&self, header: Header) -> Option<Mailbox> {
        let bundle = self.queued_bundle(header.id()).await?;
        let opened = lattice_client::blocking(move || lattice_mail::Opened::new(&bundle)).await;
        Some(opened.ok()?.mailbox).filter(|it| Some(it.root()) == header.mailbox())
    }

    /// Why each sender's next message is set aside, for the child of a block with this mailbox.
    fn set_aside(&self, mailbox: &Mailbox, rules: Digest) -> BTreeMap<ChainName, Aside> {
        let mut all = self.office.aside.lock().clone();
        all.retain(|from, it| (it.number, it.rules) == (mailbox.received(from), rules));
        all
    }

    /// What a block with these `rules` takes by default, after one with this `mailbox`.
    async fn offer(&self, rules: RulesInfo, mailbox: &Mailbox) -> Offer {
        let (limits, epochs) = ((rules.limits, rules.cpu_ms), self.epochs());
        let (aside, mailbox) = (self.set_aside(mailbox, rules.hash), mailbox.clone());
        let is_aside = move |from: &ChainName| {
            aside.get(from).is_some_and(|it| it.since.elapsed() < ASIDE_TIME)
        };
        let mut piles = self.office.held.borrow().piles.clone();
        piles.retain(|from, _| !self.office.removed.lock().has(from));
        lattice_client::blocking(move || Offer::new(&piles, &mailbox, &epochs, limits, is_aside))
            .await
    }
}

fn wrong(why: impl std::fmt::Display) -> Problem {
    Code::WrongMail.because(why)
}
