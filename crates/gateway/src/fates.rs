//! What readers are told of the chain's blocks that are neither queued here nor included.
//!
//! No ruling ends such a block, so validators call it `received` for a day. But lines tell whether it is
//! final under another id, or lost. A team would pay twice on a false "lost", so an error claims nothing.

use crate::{Gateway, posts::lost_to, questions::Care};
use lattice_client::begins_a_line;
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_producer::Event;
use lattice_protocol::{BlockId, Header, Proof};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// How long the network may take over what an answer can do without.
const PATIENCE: Duration = Duration::from_secs(2);
/// By then the core has taken a stray up, if it can.
const TAKING_TIME: Duration = Duration::from_secs(3);
const MOST_STRAYS: usize = 64;

/// The last such blocks that were asked about, and since when.
pub(crate) type Strays = Mutex<VecDeque<(BlockId, Instant)>>;

/// Where a block stands to its chain's final tip.
enum Fate {
    /// It descends from the tip, or nothing tells.
    Open,
    /// Its ancestor with this number is final under another id, so its bundle can still follow.
    BehindATwin(u64),
    /// An ancestor will never be final as it was signed, and no final block has that place.
    Failed,
    /// This final block has another body in an ancestor's place.
    Lost(BlockId),
}

/// `None` if the network denies it for good.
pub(crate) fn if_known<T>(answer: Result<T, lattice_client::Error>) -> Result<Option<T>, Problem> {
    match answer {
        Err(error) if error.is_lasting() => Ok(None),
        answer => Ok(Some(answer?)),
    }
}

fn unless_expired(proof: Result<Proof, Problem>) -> Result<Option<Proof>, Problem> {
    match proof {
        Err(no) if matches!(no.code, Code::Expired | Code::NotFinal) => Ok(None),
        proof => proof.map(Some),
    }
}

impl Gateway {
    /// Takes note of the network's word on a block. Returns whether waiting for it may be in vain.
    pub(crate) fn note_stray(&self, status: &BlockStatus) -> bool {
        let (id, tip) = (status.id, self.state.borrow().core.final_tip());
        let is_known = self.state.borrow().core.stage(id).is_some();
        if status.chain != self.chain || status.stage > Stage::Backed || is_known {
            return false;
        } else if tip
            .is_some_and(|it| status.number <= it.number + 1 && !status.header.extends(&it))
        {
            return true;
        }
        self.tell(Event::Stray);
        let mut strays = self.strays.lock();
        let since = strays.iter().find(|it| it.0 == id).map(|it| it.1);
        if since.is_none() {
            strays.push_front((id, Instant::now()));
            strays.truncate(MOST_STRAYS);
        }
        since.is_some_and(|it| it.elapsed() > TAKING_TIME) && status.stage == Stage::Received
    }

    /// The network's word, unless the block has lost its place, or too few hold it for it to be saved.
    pub(crate) async fn unless_stranded(
        &self,
        status: BlockStatus,
    ) -> Result<BlockStatus, Problem> {
        if !self.note_stray(&status) {
            return Ok(status);
        } else if status.number <= self.final_number() {
            return Ok(self.by_its_number(&status.header).await.ok().flatten().unwrap_or(status));
        }
        let plain = |stage| BlockStatus::new(&status.header, stage);
        match self.fate(&status.header).await {
            Ok(Fate::Lost(winner)) => {
                Ok(BlockStatus { lost_to: Some(winner), ..plain(Stage::Orphaned) })
            }
            Ok(Fate::Failed) => Ok(plain(Stage::Orphaned)),
            // In a later epoch, its own twin follows without its team.
            Ok(Fate::BehindATwin(number)) if self.client.validator_set().epoch() == 1 => {
                let reason = Some(format!("block {number} is final under another id"));
                Ok(BlockStatus { reason, ..plain(Stage::Dropped) })
            }
            Ok(Fate::Open) => {
                let _turn = self.fetches.acquire().await;
                match timeout(PATIENCE, self.questions.client.bundle(status.id)).await {
                    Ok(Err(no))
                        if matches!(no.code(), Some(Code::UnknownBlock | Code::NoRecord)) =>
                    {
                        Err(no.into())
                    }
                    _ => {
                        self.strays.lock().retain(|it| it.0 != status.id);
                        Ok(status)
                    }
                }
            }
            _ => Ok(status),
        }
    }

    /// The end of a block whose number is final, if that proof is left.
    async fn by_its_number(&self, own: &Header) -> Result<Option<BlockStatus>, Problem> {
        let Some(proof) = unless_expired(self.due_proof(own.number).await)? else {
            return Ok(None);
        };
        let winner = &proof.header;
        Ok(Some(match self.is_final_as(own, winner).await? {
            Some(true) => BlockStatus::ruled(&proof),
            Some(false) => {
                let stage =
                    if winner.parent == own.parent { Stage::Refused } else { Stage::Orphaned };
                let reason = Some(lost_to(winner).detail);
                BlockStatus { reason, lost_to: Some(winner.id()), ..BlockStatus::new(own, stage) }
            }
            None => BlockStatus::new(own, Stage::Expired),
        }))
    }

    /// Follows a block's ancestors down to the final tip. Each header is verified by its id.
    async fn fate(&self, block: &Header) -> Result<Fate, Problem> {
        let Some(tip) = self.state.borrow().core.final_tip() else { return Ok(Fate::Open) };
        let (mut child, mut fate) = (block.clone(), Fate::Open);
        while child.parent != tip.id {
            // The parent's header may be gone, if it has lost.
            if child.number == tip.number + 1 && !begins_a_line(&child) {
                let is_twin = child.parent_line == tip.line;
                return Ok(if is_twin {
                    Fate::BehindATwin(tip.number)
                } else {
                    Fate::Lost(tip.id)
                });
            }
            let parent = self.any_status(child.parent).await?;
            let Some(parent) = parent.filter(|it| it.number + 1 == child.number) else { break };
            if parent.stage.is_dead()
                || self.state.borrow().core.is_flawed(parent.number, parent.id)
            {
                fate = Fate::Failed;
            }
            if parent.number <= tip.number {
                let end = self.by_its_number(&parent.header).await?;
                return Ok(match end.map(|it| (it.stage, it.lost_to)) {
                    Some((_, Some(winner))) => Fate::Lost(winner),
                    Some((Stage::Final, _)) => Fate::BehindATwin(parent.number),
                    _ => fate,
                });
            }
            child = parent.header;
        }
        Ok(fate)
    }

    /// The final twin of a block that another gateway, or a lost disk, has signed anew.
    pub(crate) async fn final_twin(&self, block: &BlockStatus) -> Result<Option<Proof>, Problem> {
        let search = self.find_twin(block);
        if block.stage != Stage::Dropped {
            return search.await;
        }
        // "Dropped" claims nothing, so it stands while the network cannot say more.
        Ok(timeout(PATIENCE, search).await.ok().and_then(Result::ok).flatten())
    }

    async fn find_twin(&self, block: &BlockStatus) -> Result<Option<Proof>, Problem> {
        let has_ended = matches!(block.stage, Stage::Expired | Stage::Dropped);
        let may_have_one = block.chain == self.chain
            && (has_ended || block.stage < Stage::Included)
            && block.number > 0;
        let is_own = self.own_status(block.id).is_some();
        let proof = match (may_have_one, block.number <= self.final_number(), is_own) {
            (true, true, _) => self.due_proof(block.number).await,
            // The core may be behind, as it is just after a start.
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
    pub(crate) async fn is_final_as(
        &self,
        own: &Header,
        winner: &Header,
    ) -> Result<Option<bool>, Problem> {
        let has_crossed = own.is_old() && self.heir_of(own.parent) == winner.parent;
        let own =
            Header { parent: if has_crossed { winner.parent } else { own.parent }, ..own.clone() };
        let _turn = if begins_a_line(&own) { Some(self.fetches.acquire().await) } else { None };
        Ok(self.questions.client.is_final_as(&own, winner).await?)
    }

    /// Its stage may be old. Holders give a header even if too few validators can prove a stage.
    async fn any_status(&self, id: BlockId) -> Result<Option<BlockStatus>, Problem> {
        if let Some(own) = self.own_status(id) {
            return Ok(Some(own));
        } else if let Ok(status) = self.questions.client.hasty().block(id).await {
            return Ok(Some(status));
        }
        match self.questions.client.hasty().held_header(id).await {
            Ok(header) => Ok(Some(BlockStatus::new(&header, Stage::Received))),
            Err(_) => if_known(self.questions.client.by_rulings().block(id).await),
        }
    }
}
