//! Seeing accepted blocks to their ends.

use super::{
    DiskError, Gateway,
    ledger::open_status,
    twins::{Fate, behind_a_twin},
};
use futures::TryFutureExt;
use lattice_client::{Draft, Progress, Undelivered};
use lattice_http::wire::{BlockStatus, Stage};
use lattice_protocol::{Header, Proof, WINDOW};
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

/// The pause before something that must not be given up is tried again.
const RETRY: Duration = Duration::from_secs(2);
const FOLDER_CHECK: Duration = Duration::from_millis(500);
/// The record of a drop has no other sign of its cause.
const TOO_SLOW: &str = "it is too slow for its backers";

impl Gateway {
    /// Gives each block within the window a delivery. The rest wait on disk. `fresh` saves a read.
    pub(super) fn start_deliveries(self: &Arc<Self>, mut fresh: Option<Draft>) {
        self.change(|ledger| {
            let most = ledger
                .terms
                .as_ref()
                .map_or(WINDOW, |terms| lattice_protocol::window(terms.interval_ms));
            let window = ledger.alive.values_mut().take(most as usize);
            for block in window.filter(|block| block.task.is_none()) {
                let draft = fresh.take_if(|draft| draft.header.body == block.header);
                let task = tokio::spawn(self.clone().carry(block.header.clone(), draft));
                block.task = Some(task.abort_handle());
            }
        });
    }

    async fn carry(self: Arc<Self>, header: Header, draft: Option<Draft>) {
        let draft = match draft {
            Some(draft) => draft,
            None => self.insist(header.clone(), |disk, header| disk.load(header)).await,
        };
        let draft = Draft { key: Some(self.key.clone()), ..draft };
        match self.deliver(&draft).await {
            Ok(proof) => {
                tracing::debug!(target: "lattice::block", block = %header.id(), "final");
                self.change(|ledger| {
                    ledger.proven(&self.chain, &proof);
                    ledger.alive.remove(&header.number);
                    ledger.filing.insert(header.number);
                    ledger.counts.finalized += 1;
                });
                self.start_deliveries(None);
                self.keep_mail(&proof, &draft.bundle).await;
                self.change(|ledger| ledger.filing.remove(&header.number));
                self.insist(header, |disk, header| disk.finalize(header)).await;
            }
            Err(why) => self.bury(&header, self.end_by_ancestors(&header, why).await).await,
        }
    }

    /// An ending that claims nothing stands only once the chain has moved past the block, and the
    /// proof of that is gone. Until then it may still become final, and its number is not free.
    /// But the chain would never move past a block that is too slow, so that is dropped.
    async fn deliver(&self, draft: &Draft) -> Result<Proof, Undelivered> {
        let header = &draft.header.body;
        loop {
            let ending = self.client.deliver_ruled(draft, |progress| match progress {
                Progress::Accepted(_) => {
                    tracing::debug!(target: "lattice::block", block = %header.id(), "handed in");
                }
                Progress::Delayed(why) => self.note_obstacle(header, &why, false),
                Progress::TurnedAway(why) => self.note_obstacle(header, &why, true),
                Progress::Stored(_) => self.reach(header, Stage::Backed),
            });
            let ending = ending.await;
            match &ending {
                Err(Undelivered::Undetermined(_)) => {}
                Err(Undelivered::TooSlow(_)) if !self.is_undecided(header).await => {}
                _ => return ending,
            }
            if self.ledger.borrow().has_passed(header) {
                let number = header.number.min(self.ledger.borrow().final_number());
                match self.due_proof(number).await {
                    Ok(proof) => {
                        return self.client.end_by_final(header, proof).await.unwrap_or(ending);
                    }
                    // A chain's origin has no proof.
                    Err(problem) if number == 0 || !problem.code.is_passing() => return ending,
                    Err(_) => {}
                }
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Whether a current look shows that the block is not included, and still has its place.
    async fn is_undecided(&self, header: &Header) -> bool {
        let is_current = self.confirm(Instant::now()).await.is_ok();
        let ledger = self.ledger.borrow();
        is_current && !ledger.has_passed(header) && !ledger.has_reached(header.id(), Stage::Saved)
    }

    /// A block is no orphan if its ancestor has only lost to its own twin. Its bundle can still follow.
    async fn end_by_ancestors(&self, header: &Header, why: Undelivered) -> Undelivered {
        match why {
            Undelivered::Orphaned => {}
            Undelivered::Undetermined(_) if header.number > self.ledger.borrow().final_number() => {
            }
            _ => return why,
        }
        let ended = Instant::now();
        loop {
            let fate = self.confirm(ended).and_then(|()| self.fate(header.id()));
            match fate.await {
                Ok(Some(Fate::Twin(number))) => return behind_a_twin(number),
                Err(problem) if problem.code.is_passing() => tokio::time::sleep(RETRY).await,
                Err(problem) => return Undelivered::Undetermined(problem.detail),
                Ok(Some(Fate::Lost(to))) => return Undelivered::Lost { to, is_sibling: false },
                Ok(Some(Fate::Failed)) => return Undelivered::Orphaned,
                Ok(_) => return why,
            }
        }
    }

    pub(super) fn reach(&self, header: &Header, stage: Stage) {
        if self.ledger.borrow().has_reached(header.id(), stage) {
            return;
        }
        tracing::debug!(target: "lattice::block", block = %header.id(), "{stage}");
        self.change(|ledger| {
            if let Some(block) = ledger.alive.get_mut(&header.number) {
                block.stage = block.stage.max(stage);
            }
        });
        let _ = self.stages.send(open_status(header, stage));
    }

    /// Ends a block, and the descendants that end with it.
    async fn bury(self: &Arc<Self>, header: &Header, why: Undelivered) {
        self.await_grafts(header).await;
        let (block, number) = (header.id(), header.number);
        tracing::warn!(target: "lattice::block", %block, number, %why, "ended without a proof");
        let _writing = self.writing.lock().await;
        if let Undelivered::Twin(proof) = &why {
            self.noted(Proof::clone(proof));
        }
        let mut family = vec![own_end(header, &why)];
        // If a block of its number is final, it may be this one, so each child has its own end.
        if family[0].stage != Stage::Expired || number > self.ledger.borrow().final_number() {
            let ledger = self.ledger.borrow();
            for descendant in ledger.descendants(block) {
                ledger.stop_delivery(descendant.id());
                let end = inherited_end(&descendant, &why);
                tracing::debug!(target: "lattice::block", block = %end.id, "{}", end.stage);
                family.push(end);
            }
        }
        for block in &family {
            self.keep_unproven(block).await;
        }
        // The parent is free only once this is on disk, or a restart would deliver the family beside
        // its replacements.
        self.insist(family.clone(), |disk, family| disk.bury(family)).await;
        if number > self.ledger.borrow().final_number() {
            self.give_up_damaged(number + 1).await;
        }
        let forgotten = self.change(|ledger| ledger.bury(&family));
        // A twin has the event of every final block.
        let news = family.into_iter().filter(|_| !matches!(why, Undelivered::Twin(_)));
        news.for_each(|status| drop(self.stages.send(status)));
        self.insist(forgotten, |disk, all| all.iter().try_for_each(|old| disk.forget(&old.header)))
            .await;
        self.start_deliveries(None);
    }

    /// Blocks that a start found under one number each got 200, so each is delivered in its turn.
    pub(super) async fn take_up_spares(self: &Arc<Self>) -> Infallible {
        loop {
            self.until(Duration::MAX, |ledger| ledger.next_spare().is_some()).await;
            let _writing = self.writing.lock().await;
            self.change(super::Ledger::take_up_spare);
            self.start_deliveries(None);
        }
    }

    /// A gateway that is not ready may get no more posts, so it tries its disk by itself.
    pub(super) async fn probe_disk(&self) -> Infallible {
        loop {
            self.until(Duration::MAX, |ledger| ledger.unwritten.is_some()).await;
            tokio::time::sleep(RETRY).await;
            let _writing = self.writing.lock().await;
            let Some(bytes) = self.ledger.borrow().unwritten else { continue };
            if self.on_disk(move |disk| disk.probe(bytes)).await.is_ok() {
                self.change(|ledger| ledger.unwritten = None);
            }
        }
    }

    /// Returns once the data directory is another. Only a start can lock and read that one.
    pub(super) async fn watch_folder(&self) -> DiskError {
        loop {
            tokio::time::sleep(FOLDER_CHECK).await;
            if let Err(error @ DiskError::Replaced(_)) =
                self.on_disk(super::Disk::is_in_place).await
            {
                return error;
            }
        }
    }

    /// Writes a block. If that fails, the gateway is not ready until as much has been written.
    pub(super) async fn write_block(
        &self,
        draft: Draft,
        write: fn(&super::Disk, &Draft) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let bytes = draft.bundle.len();
        let written = self.on_disk(move |disk| write(disk, &draft)).await;
        self.change(|ledger| {
            ledger.unwritten = match written {
                Ok(()) => ledger.unwritten.filter(|&failed| failed > bytes),
                Err(_) => ledger.unwritten.max(Some(bytes)),
            }
        });
        written
    }

    /// Disk work that nothing can go on without. A full disk may be freed, so it is tried again.
    pub(super) async fn insist<A: Clone + Send + 'static, T: Send + 'static>(
        &self,
        argument: A,
        work: fn(&super::Disk, &A) -> Result<T, DiskError>,
    ) -> T {
        let mut fault = None;
        loop {
            let argument = argument.clone();
            match self.on_disk(move |disk| work(disk, &argument)).await {
                Ok(value) => return value,
                Err(error) => tracing::error!(%error, "the gateway's disk fails"),
            }
            fault.get_or_insert_with(|| DiskFault::new(self));
            tokio::time::sleep(RETRY).await;
        }
    }
}

/// While there is one, posts get 503.
struct DiskFault<'a>(&'a Gateway);

impl<'a> DiskFault<'a> {
    fn new(gateway: &'a Gateway) -> Self {
        gateway.change(|ledger| ledger.disk_faults += 1);
        Self(gateway)
    }
}

impl Drop for DiskFault<'_> {
    fn drop(&mut self) {
        self.0.change(|ledger| ledger.disk_faults -= 1);
    }
}

fn ended(header: &Header, stage: Stage, reason: String) -> BlockStatus {
    BlockStatus { reason: Some(reason), ..BlockStatus::new(header, stage) }
}

/// Whether it may have been dropped as too slow or too old, which its header and the terms do not show.
pub(super) fn is_doomed(status: &BlockStatus) -> bool {
    let ages =
        status.header.mail.as_ref().is_some_and(|it| it.until_ms.is_some() || it.epoch.is_some());
    status.stage == Stage::Dropped && ages
        || status.reason.as_ref().is_some_and(|reason| reason.starts_with(TOO_SLOW))
}

pub(super) fn own_end(header: &Header, why: &Undelivered) -> BlockStatus {
    match why {
        Undelivered::Lost { to, is_sibling } => {
            let status = match is_sibling {
                true => ended(header, Stage::Refused, format!("it lost to its sibling {to}")),
                false => BlockStatus::new(header, Stage::Orphaned),
            };
            BlockStatus { lost_to: Some(*to), ..status }
        }
        Undelivered::Refused(reason) => ended(header, Stage::Refused, reason.clone()),
        // The record outlives these terms, and other gateways have other keys.
        Undelivered::RefusedByTerms(reason) | Undelivered::UnknownSigner(reason) => {
            ended(header, Stage::Dropped, reason.clone())
        }
        Undelivered::TooSlow(_) => ended(header, Stage::Dropped, format!("{TOO_SLOW}, so {why}")),
        Undelivered::Invalid => BlockStatus::new(header, Stage::Invalid),
        Undelivered::Lapsed => BlockStatus::lapsed(header),
        Undelivered::Orphaned => BlockStatus::new(header, Stage::Orphaned),
        // Readers are given the twin, for as long as its proof can be had.
        Undelivered::Twin(_) | Undelivered::Undetermined(_) => {
            BlockStatus::new(header, Stage::Expired)
        }
    }
}

/// The end of a block whose ancestor ended for this reason. It claims no more than that does.
fn inherited_end(header: &Header, why: &Undelivered) -> BlockStatus {
    match why {
        Undelivered::RefusedByTerms(_) | Undelivered::UnknownSigner(_) => {
            ended(header, Stage::Dropped, format!("an ancestor is {why}"))
        }
        Undelivered::TooSlow(_) => {
            ended(header, Stage::Dropped, "an ancestor is too slow for its backers".into())
        }
        Undelivered::Lost { to, .. } => {
            own_end(header, &Undelivered::Lost { to: *to, is_sibling: false })
        }
        Undelivered::Twin(_) | Undelivered::Undetermined(_) => {
            BlockStatus::new(header, Stage::Expired)
        }
        _ => BlockStatus::new(header, Stage::Orphaned),
    }
}
