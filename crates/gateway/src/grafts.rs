//! Queued blocks that have crossed into this epoch without their parents.
//!
//! A twin's id follows from its bundle. So if a file was lost, the block above it still names the old
//! id. Once the twin is here, final, rebuilt or posted again, the blocks above are signed again on it.
//!
//! The twin has the line that the block names. A block of version 3 names none, and nobody may have the
//! lost header. Then any block will do that leaves the same head and mailbox, since no run can tell.

use crate::{Gateway, Ledger, crossing::Twins, ledger::Alive};
use lattice_client::{Client, Draft, begins_a_line, blocking, has_body};
use lattice_http::{Problem, wire::Stage};
use lattice_protocol::{Digest, Header, SignedHeader, Tip};
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

const RETRY: Duration = Duration::from_secs(2);

fn starts_after(child: &Header, parent: &Header) -> bool {
    let mailbox = child.mail.as_ref().map_or(Digest::ZERO, |mail| mail.parent_mailbox);
    (child.parent_head, mailbox) == (parent.head, parent.mailbox().unwrap_or(Digest::ZERO))
}

/// `None` if the network denies it for good.
pub(super) fn if_known<T>(answer: Result<T, lattice_client::Error>) -> Result<Option<T>, Problem> {
    match answer {
        Err(error) if error.is_lasting() => Ok(None),
        answer => Ok(Some(answer?)),
    }
}

impl Ledger {
    pub(super) fn with_loose_blocks(mut self, twins: &Twins) -> Self {
        let crossed = twins.keys().chain(twins.values()).filter_map(|id| self.alive(*id));
        // A crash may have cut the last grafts short.
        let is_lost = |id| twins.contains_key(&id) || self.status(id).is_none();
        self.loose = crossed.filter(|it| is_lost(it.header.parent)).map(|it| it.id).collect();
        self
    }

    pub(super) fn has_loose_child_for(&self, parent: &Header) -> bool {
        let child = self.alive.get(&(parent.number + 1));
        child.filter(|it| self.loose.contains(&it.id)).is_some_and(|Alive { header, .. }| {
            starts_after(header, parent)
                && (header.parent_line == parent.line || begins_a_line(header))
        })
    }

    /// A loose block, and what may be its parent's twin.
    pub(super) fn next_graft(&self) -> Option<(Header, Tip)> {
        self.alive.values().filter(|it| self.loose.contains(&it.id)).find_map(|block| {
            let (header, number) = (&block.header, block.header.number - 1);
            let queued = || Some(self.alive.get(&number)?.header.tip());
            let below = self.finalized.filter(|tip| tip.number >= number).or_else(queued)?;
            let fits = (below.number, below.head) == (number, header.parent_head);
            (fits && below.id != header.parent).then(|| (header.clone(), below))
        })
    }
}

impl Gateway {
    pub(super) async fn graft_loose_blocks(self: &Arc<Self>) -> Infallible {
        loop {
            self.until(Duration::MAX, |ledger| ledger.next_graft().is_some()).await;
            let Some((block, parent)) = self.ledger.borrow().next_graft() else { continue };
            if let Err(error) = self.graft(&block, parent).await {
                tracing::warn!(block = %block.id(), %error, "it cannot follow its parent's twin yet");
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    /// A block that seems to have ended may only have to follow a twin. That then stops its delivery.
    pub(super) async fn await_grafts(&self, block: &Header) {
        let ended = Instant::now();
        while self.ledger.borrow().loose.contains(&block.id()) && self.confirm(ended).await.is_err()
        {
            tokio::time::sleep(RETRY).await;
        }
        self.until(Duration::MAX, |ledger| ledger.next_graft().is_none()).await;
    }

    async fn graft(self: &Arc<Self>, block: &Header, parent: Tip) -> Result<(), Problem> {
        let (id, own) = (block.id(), block.clone());
        if !starts_after(block, &self.header_of(parent).await?)
            || self.is_parents_twin(&self.client, block, parent).await? == Some(false)
        {
            self.change(|ledger| ledger.loose.remove(&id));
            return Ok(());
        }
        let _writing = self.writing.lock().await;
        if self.ledger.borrow().next_graft() != Some((block.clone(), parent)) {
            return Ok(());
        }
        let old = self.on_disk(move |disk| disk.load(&own)).await;
        let old = old.map_err(|error| lattice_http::Code::Unavailable.because(error))?;
        let header = Header { parent: parent.id, ..block.clone() }.lined(parent.line, &old.bundle);
        let signed = SignedHeader::new(self.client.validator_set(), &self.key, header.clone());
        let twins = self.epoch.twins_after(&[(id, header.id())].into());
        let change = (twins.clone(), block.clone(), Draft { header: signed, ..old });
        self.insist(change, |disk, (twins, old, twin)| {
            disk.record_twins(twins).and_then(|()| disk.exchange(old, twin))
        })
        .await;
        self.change(|ledger| {
            ledger.stop_delivery(id);
            ledger
                .loose
                .extend(Vec::from_iter(ledger.queued_children(Some(id)).iter().map(Header::id)));
            ledger.add(header);
            self.epoch.twins.send_replace(twins);
        });
        self.start_deliveries(None);
        Ok(())
    }

    /// Whether `twin` is that of the parent of `child`, if anybody still knows. A parent that was included
    /// has ended there with its descendants, and its team may have replaced them.
    pub(super) async fn is_parents_twin(
        &self,
        client: &Client,
        child: &Header,
        twin: Tip,
    ) -> Result<Option<bool>, Problem> {
        if self.twin_of(child.parent) == twin.id {
            return Ok(Some(true));
        }
        let old = if_known(client.block(child.parent).await)?;
        if old.as_ref().is_some_and(|old| old.stage >= Stage::Included) {
            return Ok(Some(false));
        } else if !begins_a_line(child) {
            return Ok(Some(child.parent_line == twin.line));
        }
        let Some(old) = old else { return Ok(None) };
        let Some(bundle) = if_known(self.bundle_of(twin.id).await)? else { return Ok(None) };
        let validator_set = self.client.validator_set().clone();
        Ok(Some(blocking(move || has_body(&validator_set, &old.header, &bundle)).await))
    }
}
