//! The messages of queued blocks that may be final, and whose own proofs are gone.
//!
//! The tip's mailbox has every message that the chain has sent in its logs, and the tip's proof never
//! expires. So it decides for each such message, and its envelope stays on disk until it has.

use super::{keep::PAUSE, outbox::Outbox, store::Origin};
use crate::Gateway;
use bytes::Bytes;
use futures::future::OptionFuture;
use lattice_client::blocking;
use lattice_http::{Code, Problem};
use lattice_mail::{Finality, Letter, Mailbox, Opened};
use lattice_producer::disk_fails;
use lattice_protocol::{BlockId, ChainName, Header, Proof};
use std::convert::Infallible;
use tokio::time::{sleep, timeout};

impl Gateway {
    /// It must return before the block leaves the queue.
    pub(crate) async fn keep_unproven(&self, header: &Header, bundle: &Bytes) {
        let (block, bundle) = ((header.number, header.id()), bundle.clone());
        let envelope = || blocking(move || Some(Opened::new(&bundle).ok()?.envelope.before(&[])));
        let Some(envelope) =
            OptionFuture::from(header.mail.as_ref().map(|_| envelope())).await.flatten()
        else {
            return;
        };
        self.insist((self.office.clone(), block, envelope), |disk, (office, block, envelope)| {
            office.given().0.keep_unproven(disk, *block, envelope)
        })
        .await;
        self.office.change(|held| held.unproven.insert(block));
    }

    /// The same for an archived block that only its child shows to be final. Gives its parent's mailbox.
    pub(super) async fn keep_implied(&self, header: &Header) -> Result<Mailbox, Problem> {
        let (block, gone) = ((header.number, header.id()), "the archive has only its header");
        let bundle = self.kept_bundle(block.1).await?.ok_or(Code::Expired.because(gone))?;
        let envelope = blocking(move || Opened::new(&bundle)).await.map_err(super::wrong)?.envelope;
        let bytes = envelope.before(&[]);
        let write = self.in_store(move |store, disk| store.keep_unproven(disk, block, &bytes));
        write.await.map_err(|_| disk_fails())?;
        self.office.change(|held| held.unproven.insert(block));
        Ok(envelope.mailbox)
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
        let last = self.final_number();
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
        let (bytes, finality) = (envelope.clone(), Finality::of_block(tip.clone()));
        let opened = blocking(move || Opened::new(&bytes)).await.map_err(super::wrong)?;
        // The tip may be this block under another id, and then this is the chain's only mailbox.
        if (block.0, Some(opened.mailbox.root())) == (tip.header.number, tip.header.mailbox()) {
            self.keep_mail(tip, &envelope).await;
        }
        let (mailbox, mut outcome) = (self.mailbox_of(tip.header.tip()).await?, Ok(()));
        for to in Vec::from_iter(opened.envelope.receivers()) {
            let both =
                opened.letter(to, finality.clone()).zip(mailbox.source(to, finality.clone()));
            let Some((own, source)) = both else { continue };
            match self.prove_letter(block, to, Letter { source, ..own }, tip).await {
                // A lost message stops only its own pair.
                Err(problem) if !problem.code.is_passing() => outcome = Err(problem),
                other => other?,
            }
        }
        outcome?;
        let remove = self.in_store(move |store, disk| disk.remove(&store.unproven_path(block)));
        remove.await.map_err(|_| disk_fails())
    }

    /// Files a letter of the block's envelope if the tip proves it, unless it is kept already.
    async fn prove_letter(
        &self,
        block: (u64, BlockId),
        to: &ChainName,
        claim: Letter,
        tip: &Proof,
    ) -> Result<(), Problem> {
        let origin = Origin::Envelope(block);
        let is_kept = self.office.held.borrow().sent.get(to).is_some_and(|all| {
            all.contains_key(&origin) || all.contains_key(&Origin::Final(block.0))
        });
        if is_kept {
            return Ok(());
        }
        let letter = self.questions.client.proven(tip, to, claim, &Outbox(self, to)).await?;
        let Some(sent) = letter.map(|letter| vec![(to.clone(), letter)]) else { return Ok(()) };
        let write =
            self.in_store(move |store, disk| store.add_sent(disk, origin, &sent).map(|()| sent));
        let sent = write.await.map_err(|_| disk_fails())?;
        self.office.change(|held| held.note_sent(origin, &sent));
        Ok(())
    }
}
