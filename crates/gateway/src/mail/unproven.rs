//! The messages of queued blocks that may be final, and whose own proofs are gone.
//!
//! The tip's mailbox has every message that the chain has sent in its logs, and the tip's proof never
//! expires. So it decides for each such message, and its envelope stays on disk until it has.

use super::{keep::PAUSE, outbox::Outbox, store::Sent};
use crate::{DiskError, Gateway, ledger::disk_fails};
use bytes::Bytes;
use lattice_client::blocking;
use lattice_http::{Problem, wire::BlockStatus};
use lattice_mail::{Finality, Letter, Opened};
use lattice_protocol::{BlockId, Proof};
use std::{convert::Infallible, io::ErrorKind::NotFound};
use tokio::time::{sleep, timeout};

impl Gateway {
    /// It must return before the block leaves the queue.
    pub(crate) async fn keep_unproven(&self, block: &BlockStatus) {
        if block.stage.is_dead() || block.header.mail.is_none() {
            return;
        }
        self.insist((self.office.clone(), block.header.clone()), |disk, (office, header)| {
            let bundle = match disk.load(header) {
                Err(DiskError::Damaged(_)) => return Ok(()),
                Err(DiskError::Io(_, error)) if error.kind() == NotFound => return Ok(()),
                draft => draft?.bundle,
            };
            let Ok(opened) = Opened::new(&bundle) else { return Ok(()) };
            let block = (header.number, header.id());
            office.given().0.keep_unproven(disk, block, &opened.envelope.before(&[]))
        })
        .await;
        self.office.change(|held| held.unproven.insert((block.number, block.id)));
    }

    pub(super) async fn keep_proving(&self) -> Infallible {
        let (mut held, mut pause) = (self.office.held.subscribe(), PAUSE);
        loop {
            let tried = held.borrow().unproven.clone();
            if let Err(error) = self.prove_all().await {
                tracing::debug!(%error, "the messages of old blocks cannot be proven now");
            }
            let more = async { drop(held.wait_for(|it| !it.unproven.is_subset(&tried)).await) };
            let has_more = timeout(pause, more).await.is_ok();
            pause = if has_more { PAUSE } else { (2 * pause).min(self.round_time()) };
            sleep(PAUSE).await;
        }
    }

    /// The newest come first, since a message's proof needs the hashes of those after it.
    pub(super) async fn prove_all(&self) -> Result<(), Problem> {
        let _turn = self.office.proving.lock().await;
        let last = self.ledger.borrow().final_number();
        let blocks = self.office.held.borrow().unproven.clone();
        for block in blocks.into_iter().rev().filter(|(number, _)| *number <= last) {
            match self.prove(block, &self.due_proof(last).await?).await {
                Ok(()) => _ = self.office.change(|held| held.unproven.remove(&block)),
                Err(problem) if problem.code.is_passing() => return Err(problem),
                // A backup may yet bring what is lacking.
                Err(error) => {
                    tracing::warn!(number = block.0, %error, "a block's messages have no proof")
                }
            }
        }
        Ok(())
    }

    async fn prove(&self, block: (u64, BlockId), tip: &Proof) -> Result<(), Problem> {
        let envelope = self.in_store(move |store, _| store.unproven(block)).await;
        let Some(envelope) = envelope.map_err(|_| disk_fails())? else { return Ok(()) };
        let sent = self.truly_sent(block.0, envelope, tip).await?;
        let kept = sent.clone();
        let write = self.in_store(move |store, disk| store.keep_sent(disk, block.0, &kept));
        write.await.map_err(|_| disk_fails())?;
        self.office.change(|held| held.note_sent(block.0, &sent));
        let remove = self.in_store(move |store, disk| disk.remove(&store.unproven_path(block)));
        remove.await.map_err(|_| disk_fails())
    }

    /// The letters of an envelope that the tip proves, unless they are kept already.
    async fn truly_sent(&self, number: u64, envelope: Bytes, tip: &Proof) -> Result<Sent, Problem> {
        let (bytes, finality) = (envelope.clone(), Finality::of_block(tip.clone()));
        let opened = blocking(move || Opened::new(&bytes)).await.map_err(super::wrong)?;
        // The tip may be this block under another id, and then this is the chain's only mailbox.
        if (number, Some(opened.mailbox.root())) == (tip.header.number, tip.header.mailbox()) {
            self.keep_mail(tip, &envelope).await;
        }
        let (mailbox, mut sent) = (self.mailbox_of(tip.header.tip()).await?, Sent::new());
        for to in Vec::from_iter(opened.envelope.receivers()) {
            let is_kept =
                self.office.held.borrow().sent.get(to).is_some_and(|it| it.contains_key(&number));
            let both =
                opened.letter(to, finality.clone()).zip(mailbox.source(to, finality.clone()));
            let Some((own, source)) = both.filter(|_| !is_kept) else { continue };
            let (claim, shelf) = (Letter { source, ..own }, Outbox(self, to));
            let letter = self.questions.client.proven(tip, to, claim, &shelf).await?;
            sent.extend(letter.map(|letter| (to.clone(), letter)));
        }
        Ok(sent)
    }
}
