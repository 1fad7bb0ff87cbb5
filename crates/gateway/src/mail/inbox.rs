//! The messages that wait for the chain.

use super::Senders;
use crate::Gateway;
use axum::{Json, body::Body, extract::State};
use lattice_client::blocking;
use lattice_http::{
    Code, Problem,
    server::{Binary, Path, Query, receive},
    wire::Backlog,
};
use lattice_mail::{Finality, Letter, Pile, Silence};
use lattice_producer::disk_fails;
use lattice_protocol::{BlockId, ChainName, MAX_BUNDLE_BYTES, decode};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

const LONGEST_WAIT_MS: u64 = 60_000;
/// A bundle's messages, and a proof.
const MOST_LETTER_BYTES: usize = MAX_BUNDLE_BYTES as usize + (1 << 20);

/// What the child of `parent` can take.
#[derive(Serialize, ToSchema)]
pub(super) struct Inbox {
    parent: BlockId,
    /// Relay time, which that block may have as its own.
    time_ms: u64,
    /// As many as it takes by default, in the order in which its rules get them.
    messages: Vec<Message>,
    /// Each chain that this one has sent to or heard from.
    peers: BTreeMap<ChainName, Peer>,
    /// The chains whose messages the gateway offers, or null for all. Any number may wait from others.
    senders: Option<BTreeSet<ChainName>>,
}

#[derive(Serialize, ToSchema)]
struct Message {
    from: ChainName,
    /// From zero, for each sender.
    number: u64,
    /// In hex.
    payload: String,
}

/// Counts of messages.
#[derive(Serialize, ToSchema)]
struct Peer {
    /// From the peer, up to `parent`. It is the number of its next.
    received: u64,
    /// Those that it is proven to have sent beyond them.
    waiting: u64,
    /// The first of those, which the gateway has. If none is ready while some wait, import or skip them.
    ready: u64,
    /// Present if more may wait, since its last blocks are unread. If they have expired, import its letters.
    #[serde(skip_serializing_if = "Option::is_none")]
    uncertain: Option<bool>,
    /// To the peer, up to `parent`.
    sent: u64,
    /// How many of those the peer has not taken, and the validators do not keep, if there are any. Once their
    /// bundles have expired, this gateway's disk may have the only copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    only_copy: Option<u64>,
    /// How the rules have failed on its next message.
    #[serde(skip_serializing_if = "Option::is_none")]
    set_aside: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// By default, the last block handed in that is still alive.
    parent: Option<BlockId>,
    /// How long to wait for a message, up to a minute.
    wait_ms: Option<u64>,
}

/// The verified messages that wait for the chain, and relay time.
#[utoipa::path(get, path = "/v1/chains/{name}/inbox", params(("name" = ChainName, Path), Options),
    responses((status = 200, description = "Also if the wait ran out", body = Inbox)))]
pub(super) async fn inbox(
    State(gateway): State<Arc<Gateway>>,
    Path(name): Path<ChainName>,
    Query(Options { parent, wait_ms }): Query<Options>,
) -> Result<Json<Inbox>, Problem> {
    let gateway = gateway.serving(&name)?;
    let end = Instant::now() + Duration::from_millis(wait_ms.unwrap_or(0).min(LONGEST_WAIT_MS));
    let read = gateway.across(|gateway| async move {
        let mut held = gateway.office.held.subscribe();
        // Another producer's block may have taken what seems to wait.
        let own = async { if parent.is_none() { gateway.make_current().await } else { Ok(()) } };
        let (mut unread, ()) = tokio::try_join!(Box::pin(gateway.unread_senders()), Box::pin(own))?;
        loop {
            let inbox = Box::pin(gateway.inbox(parent, &unread)).await?;
            if !inbox.messages.is_empty() || Instant::now() >= end {
                return Ok(Json(inbox));
            }
            _ = timeout_at(end, held.changed()).await;
            if !unread.is_empty() {
                unread = Box::pin(gateway.unread_senders()).await?;
            }
        }
    });
    gateway.limits.waits.take(1)?.hold(read).await?
}

impl Gateway {
    async fn inbox(
        &self,
        parent: Option<BlockId>,
        unread: &BTreeSet<ChainName>,
    ) -> Result<Inbox, Problem> {
        let (terms, parent) = self.place(parent).await?;
        let (mailbox, time_ms) = tokio::try_join!(self.mailbox_of(parent), self.relay_time(0))?;
        let offer = self.offer(terms.rules_at(parent.number + 1), &mailbox).await;
        let messages = offer.letters.iter().flat_map(|(from, letter)| {
            let message = |(number, payload)| Message {
                from: from.clone(),
                number,
                payload: hex::encode(payload),
            };
            letter.numbers().zip(&letter.messages).map(message)
        });
        let (epochs, aside) =
            (self.epochs(), self.set_aside(&mailbox, terms.rules_at(parent.number + 1).hash));
        let piles = self.office.held.borrow().piles.clone();
        let mut tallies = self.office.tallies.lock().clone();
        tallies.retain(|_, tally| tally.sent > 0 || tally.is_uncertain());
        let untaken = self.office.untaken.lock().clone();
        let peer = |name: &ChainName| {
            let (received, pile) = (mailbox.received(name), piles.get(name));
            let tally = tallies.get(name).copied().unwrap_or_default();
            // A restart may have lost the count of messages that are taken.
            let sent = tally.sent.max(self.office.held.borrow().mailbox.received(name));
            let peer = Peer {
                received,
                waiting: pile.map_or(0, Pile::sent).max(sent).saturating_sub(received),
                uncertain: (tally.is_uncertain() || unread.contains(name)).then_some(true),
                ready: pile.map_or(0, |pile| pile.reach(received, &epochs) - received),
                sent: mailbox.sent(name),
                only_copy: untaken.0.get(name).map(Backlog::unkept).filter(|count| *count > 0),
                set_aside: aside.get(name).map(|it| it.reason.clone()),
            };
            (name.clone(), peer)
        };
        Ok(Inbox {
            parent: parent.id,
            time_ms: time_ms.max(mailbox.time_ms),
            messages: messages.collect(),
            peers: mailbox
                .rows
                .keys()
                .chain(piles.keys())
                .chain(tallies.keys())
                .chain(unread)
                .map(peer)
                .collect(),
            senders: match &self.office.given().1 {
                Senders::All => None,
                Senders::Only(names) => Some(names.clone()),
            },
        })
    }
}

/// A letter that is on the gateway's disk, as far as no final block has taken it.
#[derive(Serialize, ToSchema)]
pub(super) struct Imported {
    from: ChainName,
    /// The number of its first message.
    first: u64,
    /// That of the message after its last, for the next `after=`.
    next: u64,
}

/// Verifies and keeps a letter, from any sender.
#[utoipa::path(post, path = "/v1/chains/{name}/inbox", params(("name" = ChainName, Path)),
    request_body(description = "From `/outbox/{to}` or `/letters/{to}`", content = Binary,
        content_type = "application/octet-stream"),
    responses((status = 200, description = "It is kept", body = Imported)))]
pub(super) async fn import(
    State(gateway): State<Arc<Gateway>>,
    Path(name): Path<ChainName>,
    body: Body,
) -> Result<Json<Imported>, Problem> {
    let gateway = gateway.serving(&name)?;
    let (bytes, upload) = receive(&gateway.limits, body, MOST_LETTER_BYTES).await?;
    // It must not be cancelled between the pile and the disk.
    let import = tokio::spawn(async move {
        let _held = upload;
        let imported = if let Ok(letter) = decode(&bytes) {
            gateway.import_letter(letter).await?
        } else if let Ok(silence) = decode(&bytes) {
            gateway.import_silence(silence).await?
        } else {
            return Err(Code::BadRequest.because("the body is not a letter"));
        };
        gateway.write_tallies().await.ok_or_else(disk_fails)?;
        Ok(Json(imported))
    });
    import.await.map_err(|error| Code::Internal.because(error))?
}

impl Gateway {
    fn has_reached(&self, finality: &Finality) -> Result<(), Problem> {
        let (epoch, own) = (finality.epoch, self.client.validator_set().epoch());
        if epoch > own {
            return Err(Code::NotSynced.because(format!(
                "the letter is of epoch {epoch}, and the gateway is in epoch {own}"
            )));
        }
        Ok(())
    }

    async fn import_letter(&self, letter: Letter) -> Result<Imported, Problem> {
        self.has_reached(&letter.source.finality)?;
        let letter = self.client.genuine(letter, &self.chain).await?;
        let (from, numbers) = (letter.sender().clone(), letter.numbers());
        self.relay_time(0).await?;
        self.file(letter, usize::MAX).await?;
        self.mend_letters(&from, numbers.clone()).await;
        self.offer_again(&from).await.then_some(()).ok_or_else(disk_fails)?;
        Ok(Imported { from, first: numbers.start, next: numbers.end })
    }

    async fn import_silence(&self, silence: Silence) -> Result<Imported, Problem> {
        self.has_reached(&silence.finality)?;
        let (validator_set, to) = (self.client.validator_set().clone(), self.chain.clone());
        let verify = move || silence.verify(&validator_set, &to).map(|()| silence.finality);
        let finality = blocking(verify).await.map_err(super::wrong)?;
        self.relay_time(0).await?;
        if !self.epochs().contains(&finality.epoch) {
            return Err(super::wrong("its proof no longer counts; ask the sender's gateway again"));
        }
        self.office.count(finality.header(), 0);
        Ok(Imported { from: finality.header().chain.clone(), first: 0, next: 0 })
    }
}
