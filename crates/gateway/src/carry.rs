//! Seeing accepted blocks to their ends.

use super::{DiskError, Gateway};
use lattice_client::{Draft, Progress, Undelivered};
use lattice_http::wire::{BlockStatus, Stage};
use lattice_protocol::{Header, WINDOW};
use std::{sync::Arc, time::Duration};

impl Gateway {
    /// Gives each block within the window a delivery. The rest wait on disk. `fresh` saves a read.
    pub(super) fn start_deliveries(self: &Arc<Self>, mut fresh: Option<Draft>) {
        self.change(|ledger| {
            let window = ledger.alive.values_mut().take(WINDOW as usize);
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
        let ending = self.client.deliver(&draft, |progress| match progress {
            Progress::Accepted(_) => {
                tracing::debug!(target: "lattice::block", block = %header.id(), "handed in");
            }
            Progress::Saved(_) => self.reach(&header, Stage::Saved),
            Progress::Included => self.reach(&header, Stage::Included),
        });
        match ending.await {
            Ok(proof) => {
                tracing::debug!(target: "lattice::block", block = %header.id(), "final");
                self.change(|ledger| {
                    ledger.proven(&self.chain, &proof);
                    ledger.alive.remove(&header.number);
                    ledger.counts.finalized += 1;
                });
                self.start_deliveries(None);
                self.insist(header, |disk, header| disk.finalize(header)).await;
            }
            Err(why) => self.bury(&header, why).await,
        }
    }

    fn reach(&self, header: &Header, stage: Stage) {
        tracing::debug!(target: "lattice::block", block = %header.id(), "{stage}");
        self.change(|ledger| {
            if let Some(block) = ledger.alive.get_mut(&header.number) {
                block.stage = block.stage.max(stage);
            }
        });
        let _ = self.stages.send(BlockStatus::new(header, stage));
    }

    /// Ends a block and its descendants. Their parent is free only once that is on disk, or a
    /// restart would deliver them beside their replacements.
    async fn bury(self: &Arc<Self>, header: &Header, why: Undelivered) {
        let (block, number) = (header.id(), header.number);
        tracing::warn!(target: "lattice::block", %block, number, %why, "failed");
        let _writing = self.writing.lock().await;
        let mut family = vec![match why {
            Undelivered::Refused(reason) => {
                BlockStatus { reason: Some(reason), ..BlockStatus::new(header, Stage::Refused) }
            }
            Undelivered::Invalid => BlockStatus::new(header, Stage::Invalid),
            Undelivered::Orphaned => BlockStatus::new(header, Stage::Orphaned),
        }];
        for descendant in self.ledger.borrow().family(header.id()).into_iter().skip(1) {
            descendant.task.iter().for_each(|task| task.abort());
            tracing::debug!(target: "lattice::block", block = %descendant.header.id(), "orphaned");
            family.push(BlockStatus::new(&descendant.header, Stage::Orphaned));
        }
        self.insist(family.clone(), |disk, family| disk.bury(family)).await;
        let forgotten = self.change(|ledger| ledger.bury(&family));
        family.into_iter().for_each(|status| drop(self.stages.send(status)));
        self.insist(forgotten, |disk, all| all.iter().try_for_each(|old| disk.forget(&old.header)))
            .await;
        self.start_deliveries(None);
    }

    /// Disk work that nothing can go on without. A full disk may be freed, so it is tried again.
    async fn insist<A: Clone + Send + 'static, T: Send + 'static>(
        &self,
        argument: A,
        work: fn(&super::Disk, &A) -> Result<T, DiskError>,
    ) -> T {
        loop {
            let argument = argument.clone();
            match self.on_disk(move |disk| work(disk, &argument)).await {
                Ok(value) => return value,
                Err(error) => tracing::error!(%error, "the gateway's disk fails"),
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }
}
