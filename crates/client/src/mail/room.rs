//! Holding back a block whose messages the sender's keepers might have no room for.
//!
//! The sizes of the blocks that passed here usually suffice. Validators are asked only when those fill
//! the room, or after a start.

use crate::{Client, Code, Error, past::is_absent};
use futures::{StreamExt, stream};
use lattice_mail::{Cursor, Ledger, Opened, Room, Source};
use lattice_protocol::{ChainName, Proof};
use std::cmp::Reverse;

const RECEIVERS_AT_ONCE: usize = 8;
/// A longer backlog is read from keepers first, who give many blocks' messages in one letter.
const SHORT_BACKLOG: u64 = 256;

impl Client {
    fn in_room<T>(&self, sender: &ChainName, work: impl FnOnce(&mut Room) -> T) -> T {
        work(self.0.rooms.lock().entry(sender.clone()).or_default())
    }

    /// A producer must call this before it signs a block with mail, which has this `number`. It fails
    /// with `busy` while too many of the chain's messages are untaken, since the block's would have no
    /// keeper.
    pub async fn confirm_room(
        &self,
        (chain, number): (&ChainName, u64),
        block: &Opened,
    ) -> Result<(), Error> {
        block.vet_room().map_err(|full| Code::Busy.because(full))?;
        let vet = || self.in_room(chain, |room| room.vet(block));
        if vet().is_ok() {
            return Ok(());
        }
        let Some(tip) = self.newest_final(chain).await? else {
            return vet().map_err(|full| Code::Busy.because(full).into());
        };
        // It is a repeat or a loser, and adds nothing.
        if tip.header.number >= number {
            return Ok(());
        }
        let mailbox = self.mailbox(&tip.header).await?;
        let mut loads = Vec::from_iter(self.in_room(chain, |room| room.loads(block)));
        loads.retain(|(_, load)| *load > 0);
        loads.sort_by_key(|(_, load)| Reverse(*load));
        let (tip, mailbox) = (&tip, &mailbox);
        let mut looks = stream::iter(loads)
            .map(|(to, _)| async move {
                // Without that count, all that was sent to it can still be weighed.
                let taken = self.taken_by(&to, chain).await.unwrap_or(0);
                self.in_room(chain, |room| room.note_taken(&to, taken));
                if vet().is_ok() { Ok(()) } else { self.weigh(tip, &to, mailbox.sent(&to)).await }
            })
            .buffer_unordered(RECEIVERS_AT_ONCE);
        let mut outcome = Ok(());
        while let Some(look) = looks.next().await {
            if vet().is_ok() {
                return Ok(());
            }
            outcome = outcome.and(look);
        }
        let unknown =
            |error| Code::Unavailable.because(format!("the untaken messages are unread: {error}"));
        outcome.map_err(unknown)?;
        vet().map_err(|full| Code::Busy.because(full).into())
    }

    /// What the receivers have taken, as far as that can be proven now. The largest loads come first, until
    /// so many `bytes` are freed.
    pub(super) async fn receipts(
        &self,
        sender: &ChainName,
        ledger: &Ledger,
        bytes: u64,
    ) -> Vec<Source> {
        let mut loads = Vec::from_iter(ledger.loads());
        loads.sort_by_key(|(_, load)| Reverse(*load));
        let receipt = async |to: ChainName| {
            let (tip, finality) = self.proven_tip(&to, 1).await.ok()?;
            let source = Source { finality, ..self.source(&tip, sender).await.ok()? };
            source.is_for(sender).then_some(source)
        };
        let asked = stream::iter(loads).map(|(to, _)| receipt(to)).buffered(RECEIVERS_AT_ONCE);
        let (mut asked, mut found, mut freed) = (std::pin::pin!(asked), Vec::new(), 0);
        while freed < bytes
            && let Some(receipt) = asked.next().await
        {
            freed += receipt.as_ref().map_or(0, |it| ledger.frees(it));
            found.extend(receipt);
        }
        found
    }

    /// `None` if the chain has no final block, or an old one without mail that nobody has any more.
    async fn newest_final(&self, chain: &ChainName) -> Result<Option<Proof>, Error> {
        match self.current_chain(chain).await?.info.finalized.number {
            0 => Ok(None),
            number => match self.final_block(chain, number).await {
                Err(no) if no.code().is_some_and(is_absent) => Ok(None),
                tip => tip.map(Some),
            },
        }
    }

    /// How many messages from `sender` the newest final block of `receiver` counts.
    async fn taken_by(&self, receiver: &ChainName, sender: &ChainName) -> Result<u64, Error> {
        let Some(tip) = self.newest_final(receiver).await? else { return Ok(0) };
        match self.letter(&tip, sender, u64::MAX).await? {
            Some(letter) => Ok(letter.source.row.received),
            None => Ok(self.mailbox(&tip.header).await?.received(sender)),
        }
    }

    /// Learns the sizes of the untaken messages to `to`, of which `tip` has `sent` so many. What it has
    /// read stays known if it is cancelled.
    async fn weigh(&self, tip: &Proof, to: &ChainName, sent: u64) -> Result<(), Error> {
        let from = &tip.header.chain;
        let next = || self.in_room(from, |room| room.unweighed(to));
        while let first = next()
            && first < sent
        {
            if sent - first > SHORT_BACKLOG
                && let Ok(Some(kept)) = self.hasty().untaken_letter((from, to), first).await
                && kept.numbers().start == first
            {
                self.in_room(from, |room| room.weigh(to, &kept));
                continue;
            }
            let gap_end = self.weigh_bundles(tip, to, sent).await?;
            if next() == first {
                let kept = self.untaken_letter((from, to), first).await?;
                let end = kept.as_ref().map_or(gap_end, |it| it.numbers().start.min(gap_end));
                self.in_room(from, |room| {
                    room.note_lost(to, end);
                    kept.inspect(|kept| room.weigh(to, kept));
                });
            }
        }
        Ok(())
    }

    /// Goes on until a message has expired, and gives the next one that has not.
    async fn weigh_bundles(&self, tip: &Proof, to: &ChainName, sent: u64) -> Result<u64, Error> {
        let from = &tip.header.chain;
        let next = || self.in_room(from, |room| room.unweighed(to));
        let mut cursor = Cursor { block: None, message: next() };
        while next() < sent && cursor.block != Some(tip.header.number) {
            let letters;
            (letters, cursor) = self.letters(tip, to, cursor).await?;
            for letter in letters {
                if letter.numbers().start > next() {
                    return Ok(letter.numbers().start);
                }
                self.in_room(from, |room| room.weigh(to, &letter));
            }
        }
        Ok(sent)
    }
}
