//! The reads that every server has, as a gateway answers them: from its archive, or in its newest epoch.

use crate::Gateway;
use async_trait::async_trait;
use bytes::Bytes;
use futures::{TryFutureExt, stream::BoxStream};
use lattice_http::{
    Code, Problem,
    runs::Run,
    server::{Caller, Hint, Reads, Subject},
    wire::{BlockStatus, ChainInfo, LAPSED, NodeStatus, Stage},
};
use lattice_protocol::{
    BlockId, ChainName, Digest, Header, Proof, QuickProof, RulesInfo, TimedRules,
};
use std::{sync::Arc, time::Duration};

/// `status`, for a caller that has `asked` about it under this id or an earlier one.
pub(super) fn as_asked(status: BlockStatus, asked: BlockId) -> BlockStatus {
    BlockStatus { replaces: Some(asked).filter(|asked| *asked != status.id), ..status }
}

/// A block that goes on as `present` is not unknown. But that one's bundle is not the bytes of this id.
fn unless_replaced(denial: Problem, id: BlockId, present: BlockId) -> Problem {
    if denial.code.is_passing() || id == present {
        return denial;
    }
    Code::Expired.because(format!(
        "this envelope is gone: ask for the bundle of {present}, which replaces it"
    ))
}

/// The answers of whichever gateway is the newest. An earlier id stands for its twin's.
pub(super) struct Newest(pub Arc<Gateway>);

impl Newest {
    /// What `read` says of a block, by any id that it has had. Only the archive knows those for good.
    async fn by_any_id<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        id: BlockId,
        read: impl Fn(Arc<Gateway>, BlockId) -> F,
    ) -> Result<T, Problem> {
        match self.0.across(|it| read(it, id)).await {
            Err(no) if is_about_an_id(&no) => {
                let twin = self.0.newest().kept_twin_of(self.0.heir_of(id)).await?.ok_or(no)?;
                self.0.across(|it| read(it, twin)).await
            }
            answer => answer,
        }
    }
}

/// Whether the block may still be known under another id.
fn is_about_an_id(denial: &Problem) -> bool {
    matches!(denial.code, Code::UnknownBlock | Code::NoRecord | Code::Expired)
}

#[async_trait]
impl Reads for Newest {
    async fn block(
        &self,
        id: BlockId,
        until: Stage,
        wait: Duration,
        hint: Hint,
    ) -> Result<BlockStatus, Problem> {
        let read = |it: Arc<Gateway>, id| async move {
            let (id, as_final) = (it.present_id(id), |it| BlockStatus::new(&it, Stage::Final));
            let kept = || it.kept_header_of(id).map_ok(|header| header.map(as_final));
            let (found, told) = (kept().await, it.block(id, until, wait, hint));
            let is_recent = it.state.borrow().proof(id).is_some();
            let status = match found {
                // The network has the timeline of such a block, unless its chain has been slow for a day.
                Ok(Some(kept)) if is_recent => told
                    .await
                    .or_else(|no| if no.code.is_passing() { Err(no) } else { Ok(kept) })?,
                Ok(Some(kept)) => kept,
                _ => it.unless_kept(Subject::Block(id), told.await, kept()).await?,
            };
            Ok::<_, Problem>(
                it.final_twin(&status).await?.as_ref().map_or(status, BlockStatus::ruled),
            )
        };
        let status = self.by_any_id(id, read).await?;
        if status.chain == self.0.chain && status.reason.as_deref() == Some(LAPSED) {
            // That puts its proof on disk.
            _ = self.ruling(status.id, Duration::ZERO).await;
        }
        Ok(as_asked(status, id))
    }

    async fn bundle(&self, id: BlockId, caller: Caller) -> Result<Bytes, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let id = it.id_for_bundle(id);
            let (kept, told) = (|| it.kept_bundle(id), it.bundle(id, caller));
            match (it.kept_or_told(Subject::Block(id), kept, told).await, it.present_id(id)) {
                (Err(no), present) if present == id && is_about_an_id(&no) => {
                    let twin = it.kept_twin_of(id).await?;
                    Err(unless_replaced(no, id, twin.unwrap_or(id)))
                }
                (read, present) => read.map_err(|no| unless_replaced(no, id, present)),
            }
        };
        self.0.across(read).await
    }

    async fn ruling(&self, id: BlockId, wait: Duration) -> Result<Proof, Problem> {
        let read = |it: Arc<Gateway>, id| async move {
            let id = it.present_id(id);
            it.kept_or_told(Subject::Block(id), || it.kept_proof(id), it.ruling(id, wait)).await
        };
        let proof = self.by_any_id(id, read).await?;
        self.0.newest().keep_if_own_lapse(&proof).await;
        Ok(proof)
    }

    async fn quick_proof(&self, subject: Subject<'_>) -> QuickProof {
        self.0.across(|it| async move { it.wait_quick_proof(subject).await }).await
    }

    async fn chain(&self, name: &ChainName) -> Result<ChainInfo, Problem> {
        self.0.across(|it| async move { Reads::chain(&*it, name).await }).await
    }

    async fn rules(
        &self,
        name: &ChainName,
        number: Option<u64>,
        hash: Option<Digest>,
    ) -> Result<TimedRules, Problem> {
        self.0.across(|it| async move { it.any_rules(name, number, hash).await }).await
    }

    async fn final_block(
        &self,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let kept = || it.kept_proof_at(name, number);
            it.kept_or_told(Subject::Number(name, number), kept, it.final_block(name, number, wait))
                .await
        };
        self.0.across(read).await
    }

    async fn arrived_tip(&self, proof: &Proof) -> Option<lattice_protocol::ArrivedTip> {
        self.0.newest().questions.client.arrived_tip(proof).await
    }

    async fn poll_final_block(
        &self,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let kept = || it.kept_proof_at(name, number);
            it.kept_or_told(
                Subject::Number(name, number),
                kept,
                it.poll_final_block(name, number, wait),
            )
            .await
        };
        self.0.across(read).await
    }

    fn final_run(&self, name: &ChainName, first: u64) -> Option<Run<Proof>> {
        self.0.newest().run_from(name, first)
    }

    async fn kept_header(&self, name: &ChainName, number: u64) -> Result<Option<Header>, Problem> {
        self.0.newest().kept_header_at(name, number).await
    }

    async fn schedule(&self, name: &ChainName) -> Result<Vec<RulesInfo>, Problem> {
        self.0.newest().known_schedule(name).await
    }

    fn stages(&self, name: &ChainName) -> BoxStream<'static, BlockStatus> {
        Reads::stages(&*self.0, name)
    }

    async fn status(&self) -> NodeStatus {
        self.0.newest().status().await
    }

    fn readiness(&self) -> Result<(), Problem> {
        self.0.newest().readiness()
    }

    fn unfitness(&self) -> Vec<Problem> {
        self.0.archive.iter().filter_map(|it| it.hang()).collect()
    }

    fn metrics(&self) -> String {
        self.0.newest().metrics()
    }
}

/// Bug 4424.
#[test]
fn the_bundle_of_a_replaced_block_is_never_unknown() {
    let [old, new] = [1, 2].map(|it| BlockId([it; 32]));
    let said = |code: Code, present| unless_replaced(code.because("no"), old, present);
    let gone = said(Code::UnknownBlock, new);
    assert!(gone.code == Code::Expired && gone.detail.contains(&new.to_string()));
    assert_eq!(said(Code::UnknownBlock, old).code, Code::UnknownBlock);
    assert_eq!(said(Code::Unavailable, new).code, Code::Unavailable);
}
