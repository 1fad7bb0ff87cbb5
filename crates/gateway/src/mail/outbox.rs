//! The chain's own letters, for a receiver that can no longer get them from the validators.

use super::{
    Held,
    keep::{PAUSE, PEERS_AT_ONCE},
    store::Origin,
};
use crate::Gateway;
use axum::{extract::State, response::Response};
use futures::{StreamExt, stream};
use lattice_client::Shelf;
use lattice_http::{
    Code, Problem,
    server::{Binary, Path, Query, send},
};
use lattice_mail::{Finality, Letter, MAX_IN_A_LETTER, Pile, Silence, Source};
use lattice_producer::disk_fails;
use lattice_protocol::{ChainName, Proof, encode};
use serde::Deserialize;
use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

const EXPORTED_BYTES: usize = 4 << 20;

/// Each with the numbers of its messages.
type Files = Vec<(Origin, Range<u64>)>;

fn still_looking() -> Problem {
    Code::Unavailable.because("the gateway is still looking for those messages")
}

impl Held {
    fn has_looked(&self, tip: &Proof) -> bool {
        self.is_past_whole && self.whole >= tip.header.number
    }
}

/// What the gateway has kept for one receiver.
pub(super) struct Outbox<'a>(pub &'a Gateway, pub &'a ChainName);

impl Shelf for Outbox<'_> {
    fn source(&self, finality: Finality) -> Option<Source> {
        let held = self.0.office.held.borrow();
        let is_its_block = finality.header().mailbox() == Some(held.mailbox.root());
        held.mailbox.source(self.1, finality).filter(|_| is_its_block)
    }

    async fn letter_with(&self, message: u64) -> Result<Option<Letter>, lattice_client::Error> {
        Ok(self.kept(message, 1).await?.filter(|letter| letter.numbers().contains(&message)))
    }
}

impl Outbox<'_> {
    /// The first message that is kept from number `least` on, and the files for a letter that begins
    /// with it, in the order of their messages. They may overlap.
    fn files(&self, least: u64) -> Option<(u64, Files)> {
        let held = self.0.office.held.borrow();
        let later = held.sent.get(self.1)?.iter().filter(|(_, numbers)| numbers.end > least);
        let first = later.clone().map(|(_, numbers)| numbers.start).min()?.max(least);
        let near = later.filter(|(_, numbers)| numbers.start < first + MAX_IN_A_LETTER as u64);
        let mut files = Vec::from_iter(near.map(|(origin, numbers)| (*origin, numbers.clone())));
        files.sort_by_key(|(_, numbers)| numbers.start);
        Some((first, files))
    }

    /// The operator may have put a lost file back.
    async fn regain(&self, least: u64) -> Result<(), Problem> {
        let unread = self.0.office.held.borrow().unread.clone();
        for origin in unread.into_keys() {
            let read = self.0.in_store(move |store, _| store.all_sent(origin)).await;
            self.0.office.change(|held| held.note_reading(origin, read));
        }
        let lost = self.0.office.held.borrow().lost.get(self.1).cloned().unwrap_or_default();
        for (origin, _) in lost.into_iter().filter(|(_, numbers)| numbers.end > least) {
            let to = self.1.clone();
            let read = self.0.in_store(move |store, _| store.sent(origin, &to));
            let letter = match read.await {
                Ok(Some(letter)) => letter,
                Ok(None) => continue,
                Err(error) => {
                    self.0.office.change(|held| held.note_reading(origin, Err(error)));
                    continue;
                }
            };
            self.0.office.change(|held| {
                held.lost.entry(self.1.clone()).or_default().remove(&origin);
                held.note_sent(origin, &vec![(self.1.clone(), letter)]);
            });
        }
        Ok(())
    }

    /// One letter with the first messages that are kept from number `least` on.
    async fn kept(&self, least: u64, most_bytes: usize) -> Result<Option<Letter>, Problem> {
        self.regain(least).await?;
        let Some((first, files)) = self.files(least) else { return Ok(None) };
        let to = self.1.clone();
        let read = self.0.in_store(move |store, disk| {
            let (mut pile, most) = (Pile::default(), first + MAX_IN_A_LETTER as u64);
            let (mut next, mut lost) = (first, Vec::new());
            for (origin, numbers) in files {
                if numbers.contains(&next) && pile.bytes() < most_bytes {
                    // The next try tells an unreadable file from a damaged one.
                    let Ok(Some(letter)) = store.sent(origin, &to) else {
                        disk.is_in_place()?;
                        lost.push(origin);
                        next = numbers.end;
                        continue;
                    };
                    next = pile.add(&letter, next, most_bytes).map_or(next, |it| it.numbers().end);
                }
            }
            Ok((pile.letter(first..pile.lacks(first).min(most), &(0..=u32::MAX)), lost))
        });
        let (letter, lost) = read.await.map_err(|_| disk_fails())?;
        if lost.is_empty() {
            return Ok(letter);
        }
        self.0.office.change(|held| lost.into_iter().for_each(|origin| held.lose(origin, self.1)));
        Err(still_looking())
    }

    /// For a tip whose mailbox has no row for the receiver. The last epoch's proof could stop counting
    /// on its way there.
    async fn silence(&self, mut silence: Silence) -> Result<Silence, Problem> {
        let epoch = self.0.client.validator_set().epoch();
        if !silence.finality.is_fit(&(epoch..=epoch)) {
            let header = silence.finality.header();
            let (tip, finality) =
                self.0.questions.client.proven_tip(&header.chain, header.number).await?;
            if tip.header != *header {
                return Err(Code::Unavailable.because("the chain has just made another block"));
            }
            silence.finality = finality;
        }
        Ok(silence)
    }

    /// From what is on disk now, or else from the validators.
    async fn at_hand(
        &self,
        tip: &Proof,
        after: Option<u64>,
        sent: u64,
    ) -> Result<Option<Letter>, Problem> {
        let first = after.unwrap_or(0);
        let letter = self.kept(first, EXPORTED_BYTES).await?;
        let begins_there =
            |letter: &Letter| after.is_none_or(|after| letter.numbers().start == after);
        if first >= sent || letter.as_ref().is_some_and(begins_there) {
            return Ok(letter);
        }
        let fetched = self.0.questions.client.letter_with(tip, self.1, first).await?;
        Ok(fetched.map(|letter| letter.only(first..u64::MAX)).or(letter))
    }

    /// The same, unless that passes over untaken messages which the chain's keepers have.
    async fn anywhere(
        &self,
        tip: &Proof,
        after: Option<u64>,
        sent: u64,
    ) -> Result<Option<Letter>, Problem> {
        let (Self(gateway, to), first) = (self, after.unwrap_or(0));
        let letter = self.at_hand(tip, after, sent).await?;
        let start = letter.as_ref().map_or(sent, |it| it.numbers().start);
        if start <= first || gateway.received_by(to).await >= Some(start) {
            return Ok(letter);
        }
        let kept = gateway.questions.client.untaken_letter((&gateway.chain, to), first).await?;
        Ok(kept.filter(|kept| kept.numbers().start < start).or(letter))
    }

    /// A receiver skips what a letter passes over, so it does that only once the gateway has looked everywhere.
    async fn find(
        &self,
        tip: &Proof,
        after: Option<u64>,
        sent: u64,
    ) -> Result<Option<Letter>, Problem> {
        let (Self(gateway, to), first) = (self, after.unwrap_or(0));
        let mut held = gateway.office.held.subscribe();
        let letter = self.at_hand(tip, after, sent).await?;
        let Range { start, end } = letter.as_ref().map_or(sent..sent, Letter::numbers);
        if start <= first && end >= sent {
            return Ok(letter);
        }
        let look = async {
            gateway.until(Duration::MAX, |_| gateway.has_filed(tip.header.number)).await;
            drop(held.wait_for(|it| it.has_looked(tip)).await);
        };
        if timeout(5 * PAUSE, look).await.is_ok() {
            gateway.prove_all().await?;
            let letter = self.anywhere(tip, after, sent).await?;
            let start = letter.as_ref().map_or(sent, |it| it.numbers().start);
            if start > first
                && let Err(why) = gateway.unless_unread()
                && gateway.received_by(to).await < Some(start)
            {
                return Err(why);
            }
            // Another reader may have found damage meanwhile.
            return held.borrow().has_looked(tip).then_some(letter).ok_or_else(still_looking);
        }
        if start <= first || after.is_none() && gateway.received_by(to).await >= Some(start) {
            return Ok(letter);
        }
        let why = "those messages may be in the backup's unread files; restart the gateway to try \
                   them again, or remove `import` first to give them up";
        Err(if held.borrow().awaits_a_backup {
            Code::Unavailable.because(why)
        } else {
            still_looking()
        })
    }

    async fn export(&self, mut after: Option<u64>) -> Result<Option<Vec<u8>>, Problem> {
        let Self(gateway, to) = *self;
        gateway.have_all_rulings().await?;
        let (client, number) = (&gateway.questions.client, gateway.final_number());
        if number == 0 {
            return Ok(None);
        }
        gateway.prove_all().await?;
        let tip = async {
            client
                .unless_without_mail((&gateway.chain, number), gateway.due_proof(number).await)
                .await
        };
        let (tip, _) = tokio::try_join!(tip, gateway.relay_time(0))?;
        let Some(tip) = tip.filter(|it| it.header.mail.is_some()) else { return Ok(None) };
        // A post is answered before its block's letters are filed.
        _ = timeout(2 * PAUSE, gateway.keep_tip(number)).await;
        let mailbox = gateway.mailbox_of(tip.header.tip()).await?;
        let finality = Finality::of_block(tip.clone());
        let Some(source) = mailbox.source(to, finality.clone()) else {
            return Ok(Some(encode(&self.silence(Silence { finality, mailbox }).await?)));
        };
        let sent = source.sent();
        let has_looked = || {
            let has_filed = gateway.has_filed(number);
            has_filed && gateway.office.held.borrow().has_looked(&tip)
        };
        loop {
            let had_looked = has_looked();
            let letter = self.find(&tip, after, sent).await?;
            let old = match letter.or_else(|| Letter::join([], &source, sent..sent).ok()) {
                Some(old) if !old.source.finality.is_fit(&gateway.epochs()) => old,
                letter => return Ok(letter.map(|letter| encode(&letter))),
            };
            match client.renewed(&old, to, self).await {
                Err(no) if no.code() == Some(Code::Expired) && !old.messages.is_empty() => {}
                letter => return Ok(Some(encode(&letter?))),
            }
            // They have no proof without a later message, so they are lost once that is.
            gateway.unless_unread()?;
            if !has_looked() {
                return Err(still_looking());
            } else if had_looked {
                after = Some(old.numbers().end);
            }
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// How many messages the receiver has. By default the letter begins with the oldest that is kept.
    after: Option<u64>,
}

/// A letter with the chain's next messages to another, for that chain's `POST /inbox`.
#[utoipa::path(get, path = "/v1/chains/{name}/outbox/{to}",
    params(("name" = ChainName, Path), ("to" = ChainName, Path), Options),
    responses((status = 200, body = Binary, content_type = "application/octet-stream",
        description = "The letter, or a proof that the mailbox has no row for that chain, or no bytes if \
            there is no mailbox. If the next messages are lost, the letter begins later, and may have none")))]
pub(super) async fn outbox(
    State(gateway): State<Arc<Gateway>>,
    Path((name, to)): Path<(ChainName, ChainName)>,
    Query(Options { after }): Query<Options>,
) -> Result<Response, Problem> {
    let gateway = gateway.serving(&name)?;
    let export = async {
        let _turn =
            gateway.fetches.acquire().await.map_err(|error| Code::Internal.because(error))?;
        Outbox(&gateway, &to).export(after).await
    };
    let letter = gateway.limits.waits.take(1)?.hold(Box::pin(export)).await??;
    send(&gateway.limits, letter.unwrap_or_default().into())
}

impl Gateway {
    /// No message is called lost while a file that may have it cannot be read.
    fn unless_unread(&self) -> Result<(), Problem> {
        self.office.held.borrow().unread.values().next().map_or(Ok(()), |error| {
            let why = format!("those messages may be in a file that cannot be read ({error})");
            Err(Code::Unavailable.because(format!("{why}; removing it gives them up")))
        })
    }

    /// A receiver's own mailbox proves how many messages it has taken.
    pub(super) async fn forget_what_has_arrived(&self) -> Infallible {
        loop {
            sleep(self.round_time()).await;
            self.count_only_copies().await;
            let receivers = Vec::from_iter(self.office.held.borrow().sent.keys().cloned());
            let counts = Vec::from_iter(receivers.iter().map(|to| self.received_by(to)));
            let counts: Vec<_> = stream::iter(counts).buffered(PEERS_AT_ONCE).collect().await;
            let mut spent = std::collections::BTreeSet::new();
            self.office.change(|held| {
                for (to, count) in receivers.into_iter().zip(counts) {
                    let blocks = held.sent.entry(to).or_default();
                    spent.extend(
                        blocks.extract_if(.., |_, it| Some(it.end) <= count).map(|it| it.0),
                    );
                }
                held.sent.retain(|_, blocks| !blocks.is_empty());
                // A lost file may be back, although only one of its receivers has asked since.
                let owed = held.sent.values().chain(held.lost.values());
                owed.flatten().for_each(|(origin, _)| _ = spent.remove(origin));
            });
            // One that stays is found and removed after the next start.
            _ = self
                .in_store(move |store, disk| {
                    spent.into_iter().try_for_each(|origin| disk.remove(&store.sent_path(origin)))
                })
                .await;
        }
    }

    /// Asks the chain's keepers for which of its messages they have no room.
    async fn count_only_copies(&self) {
        let has_sent =
            self.office.held.borrow().mailbox.rows.values().any(|it| it.sent.count() > 0);
        if has_sent && let Ok(untaken) = self.questions.client.untaken(&self.chain).await {
            *self.office.untaken.lock() = untaken;
        }
    }

    pub(super) async fn received_by(&self, receiver: &ChainName) -> Option<u64> {
        let client = self.questions.client.hasty();
        let number = client.by_rulings().certain_chain(receiver).await.ok()?.finalized.number;
        let tip = client.final_block(receiver, Some(number).filter(|it| *it > 0)?).await.ok()?;
        Some(client.letter(&tip, &self.chain, u64::MAX).await.ok()??.source.row.received)
    }
}
