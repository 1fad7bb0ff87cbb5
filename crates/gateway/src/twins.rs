//! Whether a block, or its ancestor, is final under another id.
//!
//! Lines tell that, so all that is needed is the header behind an id. A team would pay twice on a
//! false "it has lost", so every such answer asks here first, and an error claims nothing.

use crate::{
    Gateway,
    grafts::if_known,
    questions::Care,
    rivals::{leads_elsewhere, parent_failed},
};
use lattice_client::{Undelivered, begins_a_line};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_protocol::{BlockId, Header, Proof, Tip};
use std::time::Duration;

const TWIN_TIME: Duration = Duration::from_secs(2);

/// Where a block stands to its chain's final tip.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fate {
    /// It is final, or descends from the tip.
    Open,
    /// It or its ancestor with this number is final under another id, so its bundle can still follow.
    Twin(u64),
    /// It or an ancestor will never be final as it was signed, and no final block has that place.
    Failed,
    /// This final block has another body in its place, or in an ancestor's.
    Lost(BlockId),
}

pub(super) fn behind_a_twin(number: u64) -> Undelivered {
    Undelivered::RefusedByTerms(format!("block {number} is final under another id"))
}

pub(super) fn post_again_after(number: u64) -> Problem {
    Code::Dropped
        .because(format!("block {number} is final under another id, so post the later ones again"))
}

fn may_have_a_twin(block: BlockId) -> Problem {
    Code::Expired.because(format!(
        "block {block} may be final under another id, and what would show that is no longer kept"
    ))
}

impl Gateway {
    /// The id that a caller's `id` stands for. Its twin may have ended, and another gateway may then have
    /// had it included under that very id, among as many validators as at first.
    pub(super) async fn present_id(&self, id: BlockId) -> BlockId {
        let twin = self.twin_of(id);
        let goes_on = |id| {
            let status = self.ledger.borrow().status(id);
            status.is_some_and(|it| it.stage <= Stage::Final)
        };
        if twin == id || goes_on(twin) {
            return twin;
        }
        for id in [twin, id] {
            let is_tip = self.ledger.borrow().finalized.is_some_and(|tip| tip.id == id);
            if is_tip || goes_on(id) || matches!(self.kept_header_of(id).await, Ok(Some(_))) {
                return id;
            }
        }
        let is_included = async |id| {
            let status = self.questions.block(id, Care::Polling).await;
            status.is_ok_and(|it| (Stage::Included..=Stage::Final).contains(&it.stage))
        };
        let search = async {
            tokio::select! {
                true = is_included(twin) => twin,
                is_included = is_included(id) => if is_included { id } else { twin },
            }
        };
        // A denial takes the earlier epochs, which may be off.
        tokio::time::timeout(TWIN_TIME, Box::pin(search)).await.unwrap_or(twin)
    }

    pub(super) async fn present_parent(&self, named: Option<BlockId>) -> Option<BlockId> {
        Some(self.present_id(named?).await)
    }

    /// Why nothing is built on `parent`, whose number another block has.
    pub(super) async fn unless_a_twin(&self, parent: Tip) -> Problem {
        match self.fate(parent.id).await {
            Ok(Some(Fate::Twin(number))) if number == parent.number => {
                Code::Unavailable.because("the parent has just become final under another id")
            }
            Ok(Some(Fate::Lost(winner))) => leads_elsewhere(winner),
            Ok(Some(Fate::Failed)) => parent_failed("or an ancestor has failed"),
            Ok(Some(Fate::Twin(number))) => post_again_after(number),
            Ok(Some(Fate::Open)) => {
                Code::Unavailable.because("the parent has a rival, and may still win")
            }
            Ok(None) => may_have_a_twin(parent.id),
            Err(problem) => problem,
        }
    }

    /// No ruling tells that of a block which was never included, but each header is verified by its id.
    /// `None` if a header or the proof is gone.
    pub(super) async fn fate(&self, id: BlockId) -> Result<Option<Fate>, Problem> {
        let mut has_failed = false;
        match self.fate_of_body(id, &mut has_failed).await {
            Ok(Some(fate @ (Fate::Lost(_) | Fate::Twin(_)))) => Ok(Some(fate)),
            _ if has_failed => Ok(Some(Fate::Failed)),
            fate => fate,
        }
    }

    async fn fate_of_body(
        &self,
        mut id: BlockId,
        has_failed: &mut bool,
    ) -> Result<Option<Fate>, Problem> {
        let Some(tip) = self.ledger.borrow().finalized else { return Ok(None) };
        while id != tip.id {
            let Some(block) = self.any_status(id).await? else { return Ok(None) };
            *has_failed |= block.stage.is_dead() || self.ledger.borrow().flawed.contains(&id);
            let header = &block.header;
            if block.number <= tip.number {
                let Some(winner) = unless_expired(self.due_proof(block.number).await)? else {
                    return Ok(None);
                };
                return Ok(self.is_final_as(header, &winner.header).await?.map(|it| match it {
                    true if winner.ruling.block == id => Fate::Open,
                    true => Fate::Twin(block.number),
                    false => Fate::Lost(winner.ruling.block),
                }));
            }
            // The parent's header may be gone, if it has lost.
            if block.number == tip.number + 1 && block.parent != tip.id && !begins_a_line(header) {
                let is_twin = header.parent_line == tip.line;
                return Ok(Some(if is_twin { Fate::Twin(tip.number) } else { Fate::Lost(tip.id) }));
            }
            id = block.parent;
        }
        Ok(Some(Fate::Open))
    }

    /// The final twin of a block that another gateway, or a lost disk, has signed anew.
    pub(super) async fn final_twin(&self, block: &BlockStatus) -> Result<Option<Proof>, Problem> {
        let search = self.find_twin(block);
        if block.stage != Stage::Dropped {
            return search.await;
        }
        // "Dropped" claims nothing, so it stands while the network cannot say more.
        Ok(tokio::time::timeout(TWIN_TIME, search).await.ok().and_then(Result::ok).flatten())
    }

    async fn find_twin(&self, block: &BlockStatus) -> Result<Option<Proof>, Problem> {
        let has_ended = matches!(block.stage, Stage::Expired | Stage::Dropped);
        let may_have_one = block.chain == self.chain
            && (has_ended || block.stage < Stage::Included)
            && block.number > 0;
        let (is_due, is_own) = {
            let ledger = self.ledger.borrow();
            (block.number <= ledger.final_number(), ledger.knows(block.id))
        };
        let proof = match (may_have_one, is_due, is_own) {
            (true, true, _) => self.due_proof(block.number).await,
            // The ledger may be behind, as it is just after a start.
            (true, false, false) if has_ended || self.client.validator_set().epoch() > 1 => {
                self.wait_for_proof(Care::Current, &self.chain, block.number, Duration::ZERO).await
            }
            _ => return Ok(None),
        };
        match unless_expired(proof)?.filter(|proof| proof.ruling.block != block.id) {
            Some(proof) => {
                let is_twin = self.is_final_as(&block.header, &proof.header).await?;
                Ok((is_twin == Some(true)).then_some(proof))
            }
            None => Ok(None),
        }
    }

    /// As [`lattice_client::Client::is_final_as`], with what the gateway knows of the parent.
    async fn is_final_as(&self, own: &Header, winner: &Header) -> Result<Option<bool>, Problem> {
        let has_crossed = own.is_old() && self.twin_of(own.parent) == winner.parent;
        let own =
            Header { parent: if has_crossed { winner.parent } else { own.parent }, ..own.clone() };
        let _turn = if begins_a_line(&own) { Some(self.fetches.acquire().await) } else { None };
        Ok(self.questions.client.is_final_as(&own, winner).await?)
    }

    /// Its stage may be old. Holders give a header even if too few validators can prove a stage.
    async fn any_status(&self, id: BlockId) -> Result<Option<BlockStatus>, Problem> {
        if let Some(own) = self.ledger.borrow().status(id) {
            return Ok(Some(own));
        }
        if let Ok(status) = self.client.hasty().block(id).await {
            return Ok(Some(status));
        }
        match self.client.hasty().held_header(id).await {
            Ok(header) => Ok(Some(BlockStatus::new(&header, Stage::Received))),
            Err(_) => if_known(self.client.block(id).await),
        }
    }
}

fn unless_expired(proof: Result<Proof, Problem>) -> Result<Option<Proof>, Problem> {
    match proof {
        Err(no) if matches!(no.code, Code::Expired | Code::NotFinal) => Ok(None),
        proof => proof.map(Some),
    }
}
