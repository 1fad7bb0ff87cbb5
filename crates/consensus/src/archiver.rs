//! The archiver: stores what is final, in order, and then hands it to the validator.

use crate::{Error, Finalized, Update, archive::Tip, handle::Shared, wire::CertifiedBlock};
use bytes::Bytes;
use lattice_net::{Runtime, Urgency};
use std::sync::{Arc, atomic::Ordering};
use tokio::sync::mpsc;

/// Heights between snapshots, and so about the most that a restart replays.
const SNAPSHOT_HEIGHTS: u64 = 64;
const QUEUE: usize = 8;

pub enum Delivery {
    /// With its encoded block.
    Final(Arc<Finalized>, Bytes),
    /// A peer's snapshot, checked, with its encoding.
    Jump(Tip, Bytes),
    Update(Update),
}

pub fn start(
    context: impl Runtime,
    shared: Arc<Shared>,
    tip: &Tip,
    updates: mpsc::Sender<Update>,
) -> mpsc::Sender<Delivery> {
    let (sender, mut deliveries) = mpsc::channel(QUEUE);
    let first = tip.state.clone();
    let mut archiver = Archiver { shared, unsaved: None };
    context.spawn(|_| async move {
        let mut update = Update::State(first);
        while updates.send(update).await.is_ok() {
            let Some(delivery) = deliveries.recv().await else { return };
            update =
                archiver.keep(delivery).await.unwrap_or_else(|e| Update::Failed(e.to_string()));
        }
    });
    sender
}

struct Archiver {
    shared: Arc<Shared>,
    /// The next snapshot. It waits for the validator, since a restart goes on from it.
    unsaved: Option<Tip>,
}

impl Archiver {
    async fn keep(&mut self, delivery: Delivery) -> Result<Update, Error> {
        match delivery {
            Delivery::Update(update) => Ok(update),
            Delivery::Jump(tip, snapshot) => {
                self.unsaved = None;
                self.shared.archive.put_snapshot(&tip.state, snapshot).await?;
                Ok(Update::State(tip.state))
            }
            Delivery::Final(finalized, block) => {
                let Finalized { header, state, finality_certificate, .. } = &*finalized;
                let archive = &self.shared.archive;
                if !archive.has_finality_certificate(header.height)
                    || !archive.has_block(header.digest())
                {
                    archive
                        .put_certified(&CertifiedBlock {
                            finality_certificate: finality_certificate.clone(),
                            block,
                        })
                        .await?;
                }
                self.save_snapshot().await?;
                // Staggered, so that validators do not all pause at the same height.
                let due = (header.height + u64::from(self.shared.me)) % SNAPSHOT_HEIGHTS == 0;
                if due && self.unsaved.is_none() {
                    let (state, finality_certificate) =
                        (state.clone(), Some(finality_certificate.clone()));
                    self.unsaved =
                        Some(Tip { state, digest: header.digest(), finality_certificate });
                }
                Ok(Update::Finalized(finalized))
            }
        }
    }

    async fn save_snapshot(&mut self) -> Result<(), Error> {
        let archived = self.shared.archived.load(Ordering::Relaxed);
        let Some(tip) = self.unsaved.take_if(|tip| tip.height() <= archived) else { return Ok(()) };
        let state = tip.state.clone();
        let encode = move || tip.to_snapshot();
        match lattice_net::run(&*self.shared.workers, Urgency::Prompt, encode).await.flatten() {
            Some(snapshot) => self.shared.archive.put_snapshot(&state, snapshot).await,
            None => Ok(()),
        }
    }
}
