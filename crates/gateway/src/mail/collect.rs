//! Fetching the senders' letters as their blocks become final.
//!
//! One validator at a time says which chains have moved. That is only a hint: a liar can delay a letter
//! until the next poll, and all that is kept is proven.

use super::{Held, Senders, keep::PAUSE, spare::Spare};
use crate::Gateway;
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Cursor, Shelf};
use lattice_http::{Code, Problem, wire::Mailboxes};
use lattice_mail::{Finality, Letter, Pile};
use lattice_protocol::ChainName;
use std::{collections::BTreeMap, convert::Infallible, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

/// All senders' letters together, in memory and on disk. Each sender has an equal share, and one
/// message beyond it. The rest stay with the validators, and among the spare letters, until there is room.
const KEPT_BYTES: usize = 256 << 20;
const MOST_SHARE_BYTES: usize = 32 << 20;
/// Senders that are read at once.
const READERS: usize = 32;
/// How long a validator holds a poll without news.
const HOLD: Duration = Duration::from_secs(4);
/// A validator may sit on its news, so another is asked after this long.
const PATIENCE: Duration = Duration::from_secs(1);
const LEAST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Reading {
    cursor: Option<Cursor>,
    is_under_way: bool,
    ended: Option<Instant>,
}

impl Gateway {
    pub(super) async fn collect(&self) -> Infallible {
        if self.office.given().1 == Senders::default() {
            return std::future::pending().await;
        }
        let hints = watch::Sender::default();
        tokio::join!(self.poll_senders(&hints), self.read_senders(hints.subscribe())).0
    }

    /// The next poll never waits for the last, so silent validators hold nothing up.
    async fn poll_senders(&self, hints: &watch::Sender<Mailboxes>) -> Infallible {
        let mut polls = FuturesUnordered::new();
        loop {
            let (unlike, began) = (hints.borrow().digest(), Instant::now());
            polls.push(self.client.poll_mailboxes(Some(unlike), HOLD));
            let mut next = began + PATIENCE;
            loop {
                tokio::select! {
                    () = sleep_until(next) => break,
                    Some(answer) = polls.next() => {
                        if answer.as_ref() != Ok(&*hints.borrow()) {
                            next = began + LEAST_PAUSE;
                            _ = answer.map(|all| hints.send_replace(all));
                        }
                    }
                }
            }
        }
    }

    async fn read_senders(&self, mut hints: watch::Receiver<Mailboxes>) -> Infallible {
        let (mut readings, mut readers) =
            (BTreeMap::<ChainName, Reading>::new(), FuturesUnordered::new());
        let mut held = self.office.held.subscribe();
        let mut gaps = tokio::time::interval(self.round_time().min(60 * PAUSE));
        gaps.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let mut due = Vec::from_iter(hints.borrow().0.clone());
            due.retain(|(from, _)| self.office.given().1.has(from));
            let share = MOST_SHARE_BYTES.min(KEPT_BYTES / due.len().max(readings.len()).max(1));
            let is_stuffed =
                |from: &&ChainName| held.borrow().piles.get(*from).map_or(0, Pile::bytes) >= share;
            *self.office.stuffed.lock() =
                due.iter().map(|it| &it.0).filter(is_stuffed).cloned().collect();
            due.retain(|(from, tip)| {
                let is_read = |it: &Reading| {
                    it.is_under_way || it.cursor.and_then(|it| it.block) >= Some(*tip)
                };
                !readings.get(from).is_some_and(is_read)
                    && !self.office.stuffed.lock().contains(from)
            });
            due.sort_by_key(|(from, _)| readings.get(from).and_then(|reading| reading.ended));
            for (from, tip) in due.into_iter().take(READERS - readers.len()) {
                let reading = readings.entry(from.clone()).or_default();
                reading.is_under_way = true;
                readers.push(self.read_or_pause(from, tip, reading.cursor, share));
            }
            tokio::select! {
                _ = hints.changed() => {}
                _ = held.changed() => {}
                _ = gaps.tick() => {
                    // The sender's keepers may answer now.
                    for (from, reading) in readings.iter_mut().filter(|it| !it.1.is_under_way) {
                        reading.cursor.take_if(|_| self.has_a_gap(from));
                    }
                }
                Some((from, cursor)) = readers.next() => {
                    // A liar can name any number of chains.
                    readings.remove(&from);
                    let reading = Reading { cursor, is_under_way: false, ended: Some(Instant::now()) };
                    readings.extend(cursor.map(|_| (from, reading)));
                }
            }
        }
    }

    /// Whether a message that is known to be sent is neither taken nor in its pile.
    fn has_a_gap(&self, from: &ChainName) -> bool {
        let sent = self.office.tallies.lock().get(from).map_or(0, |it| it.sent);
        self.office.held.borrow().lacks(from, 0) < sent
    }

    async fn read_or_pause(
        &self,
        from: ChainName,
        tip: u64,
        cursor: Option<Cursor>,
        share: usize,
    ) -> (ChainName, Option<Cursor>) {
        let read = self.read(&from, tip, cursor, share).await;
        if let Err(error) = &read {
            tracing::debug!(%from, tip, %error, "a sender's letters cannot be read now");
            sleep(4 * LEAST_PAUSE).await;
        }
        (from, read.ok().or(cursor))
    }

    async fn read(
        &self,
        from: &ChainName,
        tip: u64,
        cursor: Option<Cursor>,
        share: usize,
    ) -> Result<Cursor, Problem> {
        let wanted = self.office.held.borrow().lacks(from, cursor.map_or(0, |it| it.message));
        let cursor = cursor
            .filter(|it| it.message == wanted)
            .unwrap_or(Cursor { block: None, message: wanted });
        if let Ok(Some(spare)) = Spare(self, from).letter_with(wanted).await {
            _ = self.file(spare, share).await;
            if self.office.held.borrow().lacks(from, wanted) > wanted {
                return Ok(Cursor { block: None, message: wanted });
            }
        }
        let client = &self.questions.client;
        let tip = client.hasty().final_block(from, tip).await?;
        // Retired keys could prove a tip beyond all true ones, and the cursor would stay there.
        let is_retired = !self.epochs().contains(&Finality::of_block(tip.clone()).epoch);
        if is_retired && client.hasty().certain_chain(from).await?.finalized != tip.header.tip() {
            return Err(Code::Unavailable.because("that is not the sender's tip"));
        }
        let (letters, next) = client.letters(&tip, &self.chain, cursor).await?;
        if let Some(first) = letters.first().map(|it| it.numbers().start).filter(|it| *it > wanted)
        {
            let numbers = wanted..first;
            tracing::warn!(%from, ?numbers, "validators no longer keep these messages: import or skip them");
        }
        for letter in letters {
            let (numbers, block) = (letter.numbers(), letter.source.finality.header().number);
            self.file(letter, share).await?;
            let message = self.office.held.borrow().lacks(from, numbers.start);
            if message < numbers.end {
                return Ok(Cursor { block: next.block.and(Some(block - 1)), message });
            }
        }
        if next.block == Some(tip.header.number) {
            self.count_up_to(&tip).await?;
        }
        Ok(next)
    }

    /// Keeps what is new in a verified letter, until its sender's pile has `most_bytes`.
    pub(super) async fn file(&self, mut letter: Letter, most_bytes: usize) -> Result<(), Problem> {
        let (from, end) = (letter.sender().clone(), letter.numbers().end);
        let is_taken = letter.source.sent() <= self.office.held.borrow().mailbox.received(&from);
        let epochs = self.epochs();
        if !is_taken && !letter.source.finality.is_fit(&epochs) {
            letter =
                self.questions.client.renewed(&letter, &self.chain, &Spare(self, &from)).await?;
        }
        if epochs.contains(&letter.source.finality.epoch) {
            self.office.count(letter.source.finality.header(), letter.source.sent());
        }
        if is_taken {
            return Ok(());
        }
        let (trays, proven) = (&self.office.trays, letter.numbers().end);
        self.office.change(|held| {
            let first = held.mailbox.received(&from);
            let pile = held.piles.entry(from.clone()).or_default();
            pile.file(&letter, first, most_bytes, &epochs).into_iter().for_each(|it| trays.add(it));
        });
        self.write_letters(&from).await;
        if proven < end {
            return Err(Code::Expired.because(format!(
                "its messages from number {proven} on have no proof in this epoch, since a later one has expired"
            )));
        }
        Ok(())
    }
}

impl Held {
    /// The sender's first message from number `least` on that is neither taken nor here.
    pub(super) fn lacks(&self, from: &ChainName, least: u64) -> u64 {
        let first = self.mailbox.received(from).max(least);
        self.piles.get(from).map_or(first, |pile| pile.lacks(first))
    }
}
