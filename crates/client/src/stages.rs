//! How far a block has come, by proof.

use crate::{
    Client, Code, Doubt, Error, blocking, past,
    quorum_query::Care,
    sizes::Size,
    wire::{BlockStatus, Stage},
};
use futures::FutureExt;
use lattice_protocol::{
    BlockId, Digest, Header, OpenPlace, PlaceWitness, StageProof, ValidatorIndex,
};
use parking_lot::Mutex;
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep_until};

impl Client {
    /// One validator's word on a block's stage. Only its header is verified.
    pub(crate) async fn claimed_status(
        &self,
        at: ValidatorIndex,
        id: BlockId,
        until: Option<(Stage, Duration)>,
    ) -> Result<BlockStatus, Error> {
        let (until, wait) = until.unwrap_or((Stage::Received, Duration::ZERO));
        let path = format!("/v1/blocks/{id}?until={until}&{}", self.hint(wait));
        let said: BlockStatus = self.poll(Size::Short, at, &path, wait).await?;
        let plain = (said.header.id() == id).then(|| BlockStatus::new(&said.header, said.stage));
        plain.ok_or_else(|| Error::lie("that is not the block's status"))
    }

    /// A block's proven status. One that is not on the relay chain is `received`. It misses nothing that
    /// was on the relay chain at this call, and no quick proof, unless the client is [polling](Self::polling).
    pub async fn block(&self, id: BlockId) -> Result<BlockStatus, Error> {
        let unincluded = &Mutex::new(None);
        let read = |it: Self| async move {
            let status = if it.validator_set().genesis().is_first_release() {
                it.block_of_first_release(id).await?
            } else {
                it.own_block(id).await?
            };
            if status.stage == Stage::Received && it.may_be_an_old_orphan(&status.header).await {
                unincluded.lock().get_or_insert((it.validator_set().epoch(), status));
                return Err(Code::UnknownBlock.because("this epoch has not included it").into());
            }
            Ok(status)
        };
        let answer = self.in_any_epoch(read, past::inherited).await;
        match (answer.as_ref().err().and_then(Error::code), unincluded.lock().take()) {
            (Some(Code::Expired), Some((epoch, _))) if epoch < self.validator_set().epoch() => {
                answer
            }
            (Some(code), Some((_, status))) if past::is_absent(code) => Ok(status),
            _ => answer,
        }
    }

    async fn own_block(&self, id: BlockId) -> Result<BlockStatus, Error> {
        let read = || self.first_of_all(|at| self.status_at(at, id));
        let current = read().await?;
        let chain = &current.0.chain.clone();
        let doubt = |(status, height): &(BlockStatus, u64)| {
            let is_pending = (Stage::Included..Stage::Final).contains(&status.stage);
            let doubt = Doubt { height: *height, chain, number: status.number };
            (is_pending && self.1 == Care::Thorough).then_some(doubt)
        };
        let later = async |old| {
            let again = Instant::now() + Duration::from_millis(self.0.config.first_pause_ms);
            match read().await {
                Ok(new) => new,
                Err(_) => sleep_until(again).map(|()| old).await,
            }
        };
        Ok(self.lock_survey().outwait(current, doubt, later).await?.0)
    }

    /// An epoch does not remember its predecessors' orphans, so it proves only that it has not included
    /// one itself. A child of one of its tips is none.
    async fn may_be_an_old_orphan(&self, header: &Header) -> bool {
        if self.validator_set().epoch() == 1 || self.1 == Care::Hasty {
            return false;
        }
        let chain = self.hasty().first(|at| self.chain_at_least(at, &header.chain, 0)).await;
        !chain.is_ok_and(|it| [it.info.finalized.id, it.info.included.id].contains(&header.parent))
    }

    /// What keeps a block off the relay chain. That has no proof, so it is the word of a third and one.
    pub async fn waiting_for(&self, id: BlockId) -> Option<String> {
        let path = &format!("/v1/blocks/{id}?{}", self.hint(Duration::ZERO));
        let ask = |at| self.poll::<BlockStatus>(Size::Short, at, path, Duration::ZERO);
        let mut voices = std::collections::BTreeMap::<_, usize>::new();
        let judge = |said: Result<BlockStatus, Error>| {
            let words = said.ok()?.waiting_for;
            let count = voices.entry(words.clone()).or_default();
            *count += 1;
            (*count == self.certain()).then_some(words)?
        };
        self.survey(self.certain(), ask, judge).await
    }

    /// A poll goes by any relay block that is recent by this machine's clock. A wrong clock costs it a nonce.
    async fn status_at(
        &self,
        at: ValidatorIndex,
        id: BlockId,
    ) -> Result<(BlockStatus, u64), Error> {
        let now_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let is_recent = |open: &OpenPlace| {
            let header = open.chain.finality_certificate.headers.first();
            header.is_some_and(|it| {
                it.time_ms.abs_diff(now_ms) < self.validator_set().params().stall_ms()
            })
        };
        if self.takes_hints()
            && let Some(status) = self
                .status_by(id, self.newest_stage(at, id, Duration::ZERO).await?, is_recent)
                .await?
        {
            return Ok(status);
        }
        let nonce = Digest(rand::random());
        let proof = self
            .get_current(Size::Proof, at, &format!("/v1/blocks/{id}/stage?nonce={nonce}&hint=true"))
            .await?;
        let status = self.status_by(id, proof, |open| open.chain.holds(nonce)).await?;
        status.ok_or_else(|| Error::lie("the proof may be old"))
    }

    async fn newest_stage(
        &self,
        at: ValidatorIndex,
        id: BlockId,
        wait: Duration,
    ) -> Result<StageProof, Error> {
        self.poll(Size::Proof, at, &format!("/v1/blocks/{id}/stage?hint=true&"), wait).await
    }

    /// With its relay height, if it can go stale. `None` if it can, and is not fresh enough.
    async fn status_by(
        &self,
        id: BlockId,
        proof: StageProof,
        is_fresh: impl Fn(&OpenPlace) -> bool,
    ) -> Result<Option<(BlockStatus, u64)>, Error> {
        if proof.header.id() != id {
            return Err(Error::lie("that is not the block's stage"));
        }
        let (is_closed, height) = match &proof.witness {
            PlaceWitness::State(open) if !is_fresh(open) => return Ok(None),
            PlaceWitness::State(open) => {
                (open.closed.is_some() && !self.0.is_past, open.chain.height())
            }
            PlaceWitness::Ruling(_) => (false, 0),
        };
        let validator_set = self.validator_set().clone();
        let proof = blocking(move || proof.verify(&validator_set).map(|()| proof))
            .await
            .map_err(Error::lie)?;
        if let Some(ending) = proof.ending() {
            self.unless_left_behind(ending).await?;
            self.unless_forged(ending).await?;
            self.remember_proof(ending);
        }
        let two_thirds = self.validator_set().thresholds().two_thirds();
        let status = match (proof.ending(), proof.place.timeline.clone()) {
            (Some(ending), timeline) => BlockStatus { timeline, ..BlockStatus::ruled(ending) },
            (None, Some(timeline)) if proof.place.pending == Some(id) => {
                let pending = BlockStatus::pending(&proof.header, timeline, two_thirds);
                match self.memory().borrow().quick.get(&proof.header.chain) {
                    // An older proof may show a sibling that has since been dropped.
                    // Only the ruling completes a timeline, and a final block has one for good.
                    Some(tip) if tip.id == id => BlockStatus::new(&proof.header, Stage::Final),
                    _ => pending,
                }
            }
            _ if is_closed => {
                self.0.has_moved.send_replace(true);
                return Err(Code::Moved
                    .because("this epoch has closed without the block; see /v1/change")
                    .into());
            }
            _ => BlockStatus::new(&proof.header, Stage::Received),
        };
        Ok(Some((status, height)))
    }

    /// Waits, through any outage, for the proof that a block has been included.
    pub async fn wait_included(&self, id: BlockId) {
        let ask = |at, wait| async move {
            match self.status_by(id, self.newest_stage(at, id, wait).await?, |_| true).await? {
                Some((status, _)) if status.stage >= Stage::Included => Ok(()),
                _ => Err(Code::NotFinal.because("not included yet").into()),
            }
        };
        tokio::select! {
            () = self.watch(ask) => {}
            // Only a poll for its end is passed on to the earlier epochs.
            _ = self.wait_ruling(id), if self.validator_set().epoch() > 1 => {}
        }
    }
}
