//! What a quick proof changes in the gateway's answers: its block is final, and the ruling is due.

use crate::{Gateway, State};
use lattice_http::{
    server::{Reads, Subject},
    wire::{BlockStatus, Stage},
};
use lattice_protocol::{AnyProof, BlockId, QuickProof};
use std::time::Duration;

/// How long a reader waits for a ruling that is certain to come.
pub(super) const RULING_TIME: Duration = Duration::from_secs(5);

impl State {
    /// As [`Self::is_before`], for whoever takes a quick proof.
    pub(crate) fn awaits(&self, id: BlockId, stage: Stage) -> bool {
        let is_proven = || {
            let present = self.core.quick_proofs().next().and_then(|_| self.core.status(id));
            present.is_some_and(|it| self.core.quick_proof(it.id).is_some())
        };
        self.is_before(id, stage) && !is_proven()
    }
}

impl Gateway {
    pub(super) fn with_quick_proof(&self, status: BlockStatus) -> BlockStatus {
        if status.stage == Stage::Final
            || !self.state.borrow().core.is_quickly_final(&status.header)
        {
            return status;
        }
        // Only the ruling completes a timeline, and a final block has one for good.
        BlockStatus { replaces: status.replaces, ..BlockStatus::new(&status.header, Stage::Final) }
    }

    /// It never ends for a block that gets none.
    pub(super) async fn wait_quick_proof(&self, subject: Subject<'_>) -> QuickProof {
        let subject = match subject {
            Subject::Block(id) => Subject::Block(self.present_id(id)),
            other => other,
        };
        let is_it = |(block, proof): &(BlockId, &QuickProof)| match subject {
            Subject::Block(id) => id == *block,
            Subject::Number(chain, number) => (chain, number) == (&self.chain, proof.header.number),
            _ => false,
        };
        let mut found = None;
        let has_come = |state: &State| {
            found = state.core.quick_proofs().find(is_it).map(|it| it.1.clone());
            found.is_some()
        };
        self.until(Duration::MAX, has_come).await;
        found.expect("it was waited for")
    }

    /// The first proof of a final block, unless none can be had.
    pub(super) async fn proof_for(&self, block: &BlockStatus) -> Option<AnyProof> {
        (block.stage == Stage::Final).then_some(())?;
        tokio::select! {
            biased;
            quick = self.wait_quick_proof(Subject::Block(block.id)) => Some(AnyProof::Quick(quick)),
            ruled = self.ruling(block.id, Duration::ZERO) => ruled.ok().map(AnyProof::Ruled),
        }
    }

    /// How long to wait for the ruling on the chain's block with this number, if a reader allows `wait`.
    pub(super) fn patience_for(&self, number: u64, wait: Duration) -> Duration {
        let proven = self.client.memory().borrow().quick.get(&self.chain).map(|it| it.number);
        if proven >= Some(number) { wait.max(RULING_TIME) } else { wait }
    }
}
