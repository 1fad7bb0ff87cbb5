//! A second copy of every untaken letter to the chain, whoever has sent it.
//!
//! Piles hold only what the chain may soon take. All else waits in the folder `spare`: letters of chains
//! that are not among the senders, and those for which a pile has no room. They cost no memory, and get
//! into no block. Senders share the room fairly, so a stranger who fills it pushes out only its own.

use super::{keep::PEERS_AT_ONCE, store::Store};
use crate::Gateway;
use futures::{StreamExt, stream};
use lattice_client::{Cursor, Shelf};
use lattice_http::Problem;
use lattice_mail::{Finality, Letter, Source};
use lattice_producer::disk_fails;
use lattice_protocol::{ChainName, encode};
use std::{convert::Infallible, ops::Range, time::Duration};
use tokio::time::sleep;

/// Of all senders together.
const ROOM: usize = 256 << 20;

/// What the gateway has kept from one sender.
pub(super) struct Spare<'a>(pub &'a Gateway, pub &'a ChainName);

impl Shelf for Spare<'_> {
    fn source(&self, _: Finality) -> Option<Source> {
        None
    }

    async fn letter_with(&self, message: u64) -> Result<Option<Letter>, lattice_client::Error> {
        let Self(gateway, from) = *self;
        let Some(numbers) = gateway.office.spares.lock().with(from, message) else {
            return Ok(None);
        };
        let path = gateway.office.given().0.spare_path(from, &numbers);
        let read = gateway.on_disk(move |_| super::store::read(&path));
        let letter = read.await.map_err(|_| disk_fails())?;
        if letter.is_none() {
            gateway.office.spares.lock().remove(from, numbers.start);
        }
        Ok(letter)
    }
}

impl Gateway {
    /// Several rounds fit into a bundle's life. Each asks one short question for each chain with a mailbox.
    pub(super) async fn keep_spares(&self) -> Infallible {
        let retention = Duration::from_millis(self.client.validator_set().params().retention_ms);
        let mut pause = self.round_time();
        loop {
            sleep(pause).await;
            pause = self.round_time();
            let Ok(all) = self.client.poll_mailboxes(None, Duration::ZERO).await else { continue };
            let keep = async |(from, tip): (ChainName, u64)| {
                let kept = self.keep_spares_of(&from, tip).await;
                kept.inspect_err(|error| tracing::debug!(%from, %error, "letters get no copy now"))
            };
            let failed = stream::iter(all.0).map(keep).buffer_unordered(PEERS_AT_ONCE);
            if failed.filter(|it| std::future::ready(it.is_err())).count().await == 0 {
                pause = pause.max(retention / 8);
            }
            let mailbox = self.office.held.borrow().mailbox.clone();
            let taken = self.office.spares.lock().prune(|from| mailbox.received(from));
            self.remove_spares(taken).await;
        }
    }

    async fn keep_spares_of(&self, from: &ChainName, tip: u64) -> Result<(), Problem> {
        let is_followed =
            self.office.given().1.has(from) && !self.office.stuffed.lock().contains(from);
        let client = self.questions.client.hasty();
        let has_room = || self.office.spares.lock().has_room(from, ROOM);
        if is_followed || !has_room() || !client.hint_of_untaken(from, &self.chain).await? {
            return Ok(());
        }
        let tip = client.final_block(from, tip).await?;
        let mut cursor = Cursor { block: None, message: self.lacks_anywhere(from, 0) };
        while cursor.block != Some(tip.header.number) && has_room() {
            let (letters, next) = client.letters(&tip, &self.chain, cursor).await?;
            for letter in letters {
                let first = self.lacks_anywhere(from, letter.numbers().start);
                // Later ones would be pushed out too.
                if first < letter.numbers().end
                    && !self.keep_spare(letter.only(first..u64::MAX)).await?
                {
                    return Ok(());
                }
            }
            let message = self.lacks_anywhere(from, next.message);
            cursor = Cursor { block: next.block.filter(|_| message == next.message), message };
        }
        Ok(())
    }

    /// The sender's first message from number `least` on that is not taken, in its pile, or spare.
    fn lacks_anywhere(&self, from: &ChainName, mut least: u64) -> u64 {
        loop {
            least = self.office.held.borrow().lacks(from, least);
            match self.office.spares.lock().with(from, least) {
                Some(numbers) => least = numbers.end,
                None => return least,
            }
        }
    }

    /// Returns whether its sender has had room for it.
    async fn keep_spare(&self, letter: Letter) -> Result<bool, Problem> {
        let (from, numbers) = (letter.sender().clone(), letter.numbers());
        let path = self.office.given().0.spare_path(&from, &numbers);
        let write = self.on_disk(move |disk| {
            let bytes = encode(&letter);
            disk.write(&path, &bytes).map(|()| bytes.len())
        });
        let bytes = write.await.map_err(|_| disk_fails())?;
        let needless = self.office.spares.lock().add(from.clone(), numbers, bytes);
        let pushed_out = self.office.spares.lock().make_room(ROOM);
        let has_fitted = pushed_out.iter().all(|it| it.0 != from);
        self.remove_spares([needless, pushed_out].concat()).await;
        Ok(has_fitted)
    }

    /// One that stays is found after the next start.
    async fn remove_spares(&self, all: Vec<(ChainName, Range<u64>)>) {
        let remove = move |store: &Store, disk: &crate::Folder| {
            all.iter().try_for_each(|(from, numbers)| disk.remove(&store.spare_path(from, numbers)))
        };
        _ = self.in_store(remove).await;
    }
}
