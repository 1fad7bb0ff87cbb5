//! Blocks that an earlier epoch has stored and never included, and that this disk lacks.
//!
//! No later epoch takes such a block as it is, so only its twin can go on. For the same reason it
//! cannot race a new block, and the gateway does not wait long for epochs that may be switched off.

use crate::Gateway;
use lattice_client::{
    Draft, Error,
    wire::{ChainInfo, Stage},
};
use lattice_protocol::{Header, SignedHeader, Tip};
use std::time::Duration;
use tokio::time::timeout;

const LIST_TIME: Duration = Duration::from_secs(3);
const FETCH_TIME: Duration = Duration::from_secs(15);

impl Gateway {
    /// The twins of such blocks that lead to the final tip. They are signed, and not yet known to be valid.
    pub(super) async fn held_twins(&self, terms: &ChainInfo) -> Vec<SignedHeader> {
        let (mut old, mut twins) = (Vec::new(), Vec::new());
        _ = timeout(LIST_TIME, self.list_earlier(terms, &mut old)).await;
        old.retain(|it| self.ledger.borrow().status(self.twin_of(it.body.id())).is_none());
        if old.is_empty() {
            return twins;
        }
        old.sort_by_key(|it| it.body.number);
        if timeout(FETCH_TIME, self.sign_twins(terms, old, &mut twins)).await.is_err() {
            tracing::warn!("an earlier epoch holds blocks that it does not give; post them again");
        }
        twins
    }

    async fn list_earlier(&self, terms: &ChainInfo, all: &mut Vec<SignedHeader>) {
        let mut epoch = self.client.clone();
        while epoch.validator_set().epoch() > 1
            && let Ok(Some(earlier)) = epoch.earlier().await
        {
            all.extend(self.list_held(&earlier, terms).await);
            epoch = earlier;
        }
    }

    /// `old` has parents before their children.
    async fn sign_twins(
        &self,
        terms: &ChainInfo,
        old: Vec<SignedHeader>,
        twins: &mut Vec<SignedHeader>,
    ) {
        let mut crossing = self.client.clone().wait_arrival(&self.chain).await;
        if crossing.client.validator_set().hash() != self.client.validator_set().hash() {
            return;
        }
        crossing.twins.clone_from(&self.epoch.twins);
        for header in old {
            let (id, tip) = (header.body.id(), terms.finalized);
            if self.is_child_of_a_twin(&header.body, tip).await == Ok(true) {
                crossing.twins.insert(header.body.parent, tip.id);
            }
            let parent = *crossing.twins.get(&header.body.parent).unwrap_or(&header.body.parent);
            let has_parent = parent == tip.id
                || self.ledger.borrow().queued(parent).is_some()
                || twins.iter().any(|it| it.body.id() == parent);
            // One that was included has ended there, and its team may have sent its contents again.
            if has_parent
                && self.client.block(id).await.is_ok_and(|it| it.stage < Stage::Included)
                && let Ok(bundle) = self.client.bundle(id).await
            {
                let draft = Draft { header, bundle, chain_updates: None, key: None };
                let twin = crossing.sign_again(&self.key, draft).await;
                if self.epoch.originals.lock().insert(twin.id(), id).is_none() {
                    twins.push(twin.header);
                }
            }
        }
    }

    /// Whether its parent has become the final `tip` under another id.
    async fn is_child_of_a_twin(&self, header: &Header, tip: Tip) -> Result<bool, Error> {
        if (header.number, header.parent_head) != (tip.number + 1, tip.head)
            || header.parent == tip.id
        {
            return Ok(false);
        }
        let parent = self.client.block(header.parent).await?.header;
        self.client.is_twin(&parent, &self.client.final_block(&self.chain, tip.number).await?).await
    }
}
