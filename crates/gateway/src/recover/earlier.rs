//! Blocks that an earlier epoch has stored and never included, and that this disk lacks.
//!
//! No later epoch takes such a block as it is, so only its twin can go on. A silent epoch may hold one,
//! so its lists are waited for until it has retired. But a closed epoch gets no more blocks. So a disk that
//! has had them all keeps a mark, and its gateway waits only a little, for those of other gateways.

use super::RETRY;
use crate::{Gateway, Ledger, accept::Post, grafts::if_known};
use bytes::Bytes;
use lattice_client::{
    Client, Problem, blocking,
    wire::{ChainInfo, Stage},
};
use lattice_protocol::{Digest, Header, SignedHeader, Tip, ValidatorSet};
use std::{convert::Infallible, future::pending, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::{sleep, timeout};

const LIST_TIME: Duration = Duration::from_secs(10);

/// The name of that mark. An import can mix the files of several epochs.
pub(crate) fn mark_of(epoch: &ValidatorSet) -> String {
    format!("whole-before-{}", epoch.hash())
}

impl Ledger {
    /// Whether it has read the lists, and has taken up what they show.
    pub(crate) fn has_recovered(&self) -> bool {
        self.terms.as_ref().is_ok_and(|terms| self.newest(terms).is_some())
            && self.earlier.is_empty()
            && self.held_children().is_empty()
    }

    /// Such a block, if its twin may be a child of the newest block, and that block.
    pub(crate) fn earlier_child(&self) -> Option<(Header, Tip)> {
        let tip = self.newest(self.earlier.first().and(self.terms.as_ref().ok())?)?;
        let follows = |it: &&Header| (it.number, it.parent_head) == (tip.number + 1, tip.head);
        Some((self.earlier.iter().find(follows)?.clone(), tip))
    }
}

impl Gateway {
    async fn has_outlived(&self, epoch: &Client) -> bool {
        epoch.validator_set().epoch() < self.client.validator_set().epoch()
            && self.client.has_retired(epoch).await
    }

    /// Whether no earlier epoch can hold a block of the chain, by the word of a third and one.
    async fn began_in(&self, epoch: &Client) -> bool {
        let path = format!("/v1/change/earlier?chain={}", self.chain);
        let ask = |at| epoch.get::<Option<Digest>>(at, &path);
        epoch.agreed(epoch.certain(), ask).await == Ok(None)
    }

    pub(super) async fn list_earlier(&self, terms: &ChainInfo) -> Vec<Header> {
        let (mut epoch, mut all) = (self.client.clone(), Vec::new());
        let list = async {
            while epoch.validator_set().epoch() > 1 {
                match epoch.earlier().await {
                    Ok(None) => return,
                    Err(_) if self.has_outlived(&epoch).await => return,
                    Ok(Some(earlier)) => {
                        let needless = async {
                            sleep(RETRY).await;
                            while !epoch.has_retired(&earlier).await
                                && !self.began_in(&epoch).await
                                && !self.has_outlived(&epoch).await
                            {
                                sleep(RETRY * 4).await;
                            }
                        };
                        tokio::select! {
                            listed = self.list_held(&earlier, terms) => all.extend(listed),
                            () = needless => return,
                        }
                        epoch = earlier;
                    }
                    Err(_) => sleep(RETRY).await,
                }
            }
        };
        let is_whole = self.epoch.folder.join(mark_of(self.client.validator_set())).exists();
        if timeout(if is_whole { LIST_TIME } else { Duration::MAX }, list).await.is_err() {
            tracing::warn!(
                "an earlier epoch lists no blocks; post again any that this disk has lost"
            );
        }
        self.epoch.oldest_listed.store(epoch.validator_set().epoch(), Relaxed);
        let is_lacking = |id| self.ledger.borrow().status(id).is_none();
        all.into_iter().map(|it| it.body).filter(|it| is_lacking(self.twin_of(it.id()))).collect()
    }

    /// A mark that cannot be written costs only a wait at the next start.
    pub(crate) async fn mark_whole(&self) -> Infallible {
        let epoch = self.client.validator_set();
        let path = self.epoch.folder.join(mark_of(epoch));
        if epoch.epoch() > 1 && !path.exists() {
            self.until(Duration::MAX, Ledger::has_recovered).await;
            _ = self.on_disk(move |disk| disk.write(&path, &[])).await;
        }
        pending().await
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
        // An epoch whose lists were not needed may be silent, and has no part in this.
        let client = self.client.down_to(self.epoch.oldest_listed.load(Relaxed));
        // One that was included has ended there, and its team may have sent its contents again.
        let status = if_known(client.block(old.id()).await)?;
        if status.is_none_or(|it| it.stage >= Stage::Included)
            || self.is_parents_twin(&client, old, parent).await? != Some(true)
        {
            return Ok(None);
        }
        if_known(client.bundle(old.id()).await)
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
        let renamed = self.ledger.borrow().terms.as_ref().map(|it| it.renamed(old.rules)).ok();
        let header = Header { rules: renamed.unwrap_or(old.rules), ..old.clone() };
        let validator_set = self.client.validator_set().clone();
        let twin =
            blocking(move || lattice_client::twin(&validator_set, &header, parent, &bundle)).await;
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
