//! Blocks that an earlier epoch has stored and never included, and that this disk lacks.
//!
//! No later epoch takes such a block as it is, so only its twin can go on. An earlier epoch may be
//! switched off, so its lists are not waited for long. A block that they show is waited for like any other.

use super::RETRY;
use crate::{Gateway, Ledger, accept::Post, grafts::if_known};
use bytes::Bytes;
use lattice_client::{
    Problem, blocking,
    wire::{ChainInfo, Stage},
};
use lattice_protocol::{Header, SignedHeader, Tip};
use std::{convert::Infallible, time::Duration};
use tokio::time::{sleep, timeout};

const LIST_TIME: Duration = Duration::from_secs(10);

impl Ledger {
    /// Such a block, if its twin may be a child of the newest block, and that block.
    pub(crate) fn earlier_child(&self) -> Option<(Header, Tip)> {
        let tip = self.newest(self.earlier.first().and(self.terms.as_ref().ok())?)?;
        let follows = |it: &&Header| (it.number, it.parent_head) == (tip.number + 1, tip.head);
        Some((self.earlier.iter().find(follows)?.clone(), tip))
    }
}

impl Gateway {
    pub(super) async fn list_earlier(&self, terms: &ChainInfo) -> Vec<Header> {
        let (mut epoch, mut all) = (self.client.clone(), Vec::new());
        let list = async {
            while epoch.validator_set().epoch() > 1 {
                match epoch.earlier().await {
                    Ok(None) => return,
                    Ok(Some(earlier)) => {
                        all.extend(self.list_held(&earlier, terms).await);
                        epoch = earlier;
                    }
                    Err(_) => sleep(RETRY).await,
                }
            }
        };
        if timeout(LIST_TIME, list).await.is_err() {
            tracing::warn!(
                "an earlier epoch lists no blocks; post again any that this disk has lost"
            );
        }
        let is_lacking = |id| self.ledger.borrow().status(id).is_none();
        all.into_iter().map(|it| it.body).filter(|it| is_lacking(self.twin_of(it.id()))).collect()
    }

    pub(crate) async fn take_up_earlier(&self) -> Infallible {
        loop {
            self.until(Duration::MAX, |ledger| ledger.earlier_child().is_some()).await;
            let next = self.ledger.borrow().earlier_child();
            let Some((old, parent)) = &next else { continue };
            let bundle = tokio::select! {
                bundle = self.fetch_earlier(old, *parent) => bundle,
                _ = self.until(Duration::MAX, |ledger| ledger.earlier_child() != next) => continue,
            };
            match bundle {
                Ok(Some(bundle)) => self.hold_twin(old, *parent, bundle).await,
                Ok(None) => self.change(|ledger| ledger.earlier.retain(|it| it != old)),
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Its bundle, if it is stored and belongs on `parent`.
    async fn fetch_earlier(&self, old: &Header, parent: Tip) -> Result<Option<Bytes>, Problem> {
        // One that was included has ended there, and its team may have sent its contents again.
        let status = if_known(self.client.block(old.id()).await)?;
        if status.is_none_or(|it| it.stage >= Stage::Included)
            || self.is_twin_of(old.parent, parent).await? != Some(true)
        {
            return Ok(None);
        }
        if_known(self.client.bundle(old.id()).await)
    }

    /// A post that repeats such a block ends the wait for it.
    pub(super) async fn hold_if_repeated(&self, post: Post) {
        let Some((old, parent)) = self.ledger.borrow().earlier_child() else { return };
        let (validator_set, header, bundle) =
            (self.client.validator_set().clone(), old.clone(), post.bundle.clone());
        if blocking(move || post.repeats(&validator_set, &header)).await {
            self.hold_twin(&old, parent, bundle).await;
        }
    }

    /// The twin counts as held, so it is run and queued before anything new is signed.
    async fn hold_twin(&self, old: &Header, parent: Tip, bundle: Bytes) {
        let (validator_set, header) = (self.client.validator_set().clone(), old.clone());
        let twin =
            blocking(move || lattice_client::twin(&validator_set, &header, parent.id, &bundle))
                .await;
        self.epoch.originals.lock().insert(twin.id(), old.id());
        let twin = SignedHeader::new(self.client.validator_set(), &self.key, twin);
        self.change(|ledger| {
            ledger.earlier.retain(|it| it != old);
            let is_held = ledger.held.iter().any(|it| it.body == twin.body);
            if !is_held && ledger.status(twin.body.id()).is_none() {
                ledger.held.push(twin);
            }
        });
    }
}
