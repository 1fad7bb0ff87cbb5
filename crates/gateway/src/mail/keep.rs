//! Keeping what validators keep for only a day: the chain's mailbox, the letters that it has sent, and
//! the rows that prove the letters which it has not taken yet.

use super::{
    spare::Spare,
    store::{Origin, Sent},
};
use crate::Gateway;
use bytes::Bytes;
use futures::{StreamExt, stream};
use lattice_client::blocking;
use lattice_http::{
    Problem,
    wire::{BlockStatus, Stage},
};
use lattice_mail::{Finality, Mailbox, Opened, Pile};
use lattice_protocol::{ChainName, Proof};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

pub(super) const PAUSE: Duration = Duration::from_secs(1);
/// Peers that are asked about at once.
pub(super) const PEERS_AT_ONCE: usize = 8;

impl Gateway {
    /// Of a final block of the chain. It is on disk afterwards, and the letters that it took are not.
    pub(crate) async fn keep_mail(&self, proof: &Proof, bundle: &Bytes) {
        if proof.header.mail.is_none() {
            return;
        }
        let (number, finality, bundle) =
            (proof.header.number, Finality::of_block(proof.clone()), bundle.clone());
        let open = move || {
            let opened = Opened::new(&bundle).ok()?;
            let letter = |to: &ChainName| Some((to.clone(), opened.letter(to, finality.clone())?));
            Some((opened.envelope.receivers().filter_map(letter).collect::<Sent>(), opened.mailbox))
        };
        let Some((sent, mailbox)) = blocking(open).await else { return };
        self.keep_block(number, sent, mailbox).await;
        self.office.change(|held| held.seen.insert(number));
    }

    pub(super) async fn keep_block(&self, number: u64, sent: Sent, mailbox: Mailbox) {
        let kept = Arc::new((sent, mailbox));
        self.insist((self.office.clone(), number, kept.clone()), |disk, (office, number, kept)| {
            office.given().0.keep_block(disk, *number, &kept.1, &kept.0)
        })
        .await;
        let (store, mut taken) = (&self.office.given().0, Vec::new());
        self.office.change(|held| {
            held.note_sent(Origin::Final(number), &kept.0);
            if number > held.number {
                (held.number, held.mailbox) = (number, kept.1.clone());
            }
            held.piles.retain(|from, pile| {
                let (had_anchor, firsts) =
                    (pile.anchor.is_some(), pile.prune(held.mailbox.received(from)));
                taken.extend(firsts.into_iter().map(|first| store.letter_path(from, Some(first))));
                taken.extend(
                    (had_anchor && pile.anchor.is_none()).then(|| store.letter_path(from, None)),
                );
                pile.letters().next().is_some()
            });
        });
        // One that stays is found and removed after the next start.
        _ = self.on_disk(move |disk| taken.iter().try_for_each(|path| disk.remove(path))).await;
    }

    /// A repeat of the chain's final tip brings back its mailbox and its letters, if they were lost.
    pub(crate) async fn restore_mail(
        &self,
        block: &BlockStatus,
        bundle: &Bytes,
    ) -> Result<(), Problem> {
        let lacks =
            |held: &super::Held| block.number >= held.number && !held.has_seen(block.number);
        let is_lacking = block.header.mail.is_some() && lacks(&self.office.held.borrow());
        let (header, posted) = (block.header.clone(), bundle.clone());
        let fits = move || Opened::checked(&header, &posted, u64::MAX, || true).is_ok();
        if is_lacking && block.stage == Stage::Final && blocking(fits).await {
            self.keep_mail(&self.due_proof(block.number).await?, bundle).await;
        }
        Ok(())
    }

    /// Several rounds fit into the time for which validators keep a bundle.
    pub(super) fn round_time(&self) -> Duration {
        Duration::from_millis(self.client.validator_set().params().retention_ms / 8)
            .clamp(PAUSE, 600 * PAUSE)
    }

    /// Gives each pile a new anchor in every round, and at once if its proofs have stopped counting.
    pub(super) async fn renew(&self) -> Infallible {
        let (mut due, mut pause) = (Instant::now(), PAUSE);
        loop {
            let is_round = Instant::now() >= due;
            let (epochs, mut piles) = (self.epochs(), Vec::new());
            {
                let held = self.office.held.borrow();
                for (from, pile) in &held.piles {
                    let first = held.mailbox.received(from);
                    if pile.sent() > first && (is_round || !pile.is_fit(first, &epochs)) {
                        piles.push(self.renew_pile(from.clone(), pile.clone(), first));
                    }
                }
            }
            let all: Vec<bool> =
                stream::iter(piles).buffer_unordered(PEERS_AT_ONCE).collect().await;
            pause = if all.contains(&false) { (2 * pause).min(self.round_time()) } else { PAUSE };
            if is_round {
                due = Instant::now() + self.round_time();
            }
            sleep(pause).await;
        }
    }

    async fn renew_pile(&self, from: ChainName, pile: Pile, first: u64) -> bool {
        let spare = Spare(self, &from);
        match self.questions.client.anchor((&from, &self.chain), (&pile, first), &spare).await {
            Ok(anchor) => {
                let epochs = self.epochs();
                let is_fit = self.office.change(|held| {
                    let Some(pile) = held.piles.get_mut(&from) else { return true };
                    let anchor = Arc::new(anchor);
                    if pile.renew(anchor.clone(), first, &epochs) {
                        self.office.trays.add(anchor);
                    }
                    pile.is_fit(first, &epochs)
                });
                self.write_letters(&from).await;
                is_fit
            }
            Err(error) => {
                tracing::warn!(%from, %error, "the proof of a sender's waiting letters cannot be renewed now");
                false
            }
        }
    }
}
