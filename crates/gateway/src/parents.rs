//! Finding the parent that a post names, and whether it may get another child.

use super::{
    Gateway,
    accept::DENIAL_TIME,
    ledger::open_status,
    rivals::{leads_elsewhere, parent_failed},
    twins::Fate,
};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, Stage},
};
use lattice_protocol::{BlockId, Head, Tip};
use tokio::time::timeout;

pub(super) fn doubt() -> Problem {
    Code::Unavailable.because("the log has a rival of a block handed in here")
}

/// Whether `child` is on `parent` or its twin. The line of a chain's origin may not be known.
pub(super) fn follows(child: &BlockStatus, parent: Tip) -> bool {
    child.parent == parent.id || child.header.parent_line == parent.line
}

impl Gateway {
    /// Only its header is taken from the network, and an end that is proven.
    pub(super) async fn parent(
        &self,
        terms: &ChainInfo,
        named: Option<BlockId>,
    ) -> Result<Tip, Problem> {
        let (newest, finalized, missing, gap, known) = {
            let ledger = self.ledger.borrow();
            let known = named.and_then(|id| ledger.status(id));
            (ledger.newest(terms), ledger.final_tip(terms), ledger.missing(), ledger.gap(), known)
        };
        let Some(id) = named else {
            return gap.map_or(newest.ok_or_else(doubt), Err);
        };
        let mut tips = [newest, Some(finalized), missing].into_iter().flatten();
        if let Some(tip) = tips.find(|tip| tip.id == id) {
            return Ok(tip);
        }
        if id == BlockId::ZERO {
            // The chain has begun, so this can only be a repeat, and the head is not needed.
            return Ok(Tip::start(0, id, Head::ZERO));
        }
        if known.is_none()
            && let Ok(Some(archived)) = self.kept_header_of(id).await
        {
            return Ok(archived.tip());
        }
        let unknown = || Code::UnknownParent.because(format!("the chain has no block {id}"));
        let status = match known {
            Some(status) => status,
            None => match self.client.block(id).await {
                Ok(status) => self.unless_stranded(status).await.map_err(|denial| {
                    if denial.code == Code::UnknownBlock { unknown() } else { denial }
                })?,
                Err(error) if error.code() == Some(Code::UnknownBlock) => {
                    // It may be an old final block, unless even the first still has its proof.
                    if self.ledger.borrow().final_number() > 0 {
                        self.due_proof(1).await?;
                    }
                    return Err(unknown());
                }
                // Its header may still show that it has lost. Nothing is built on it without a stage.
                Err(error) if !error.is_lasting() => {
                    let header = self.client.hasty().held_header(id).await.or(Err(error))?;
                    return if header.chain == self.chain {
                        Ok(header.tip())
                    } else {
                        Err(unknown())
                    };
                }
                Err(error) => return self.parent_of_mailbox(id).await.ok_or(error.into()),
            },
        };
        if status.chain == self.chain {
            self.in_place_of(status, finalized).await
        } else {
            Err(unknown())
        }
    }

    /// What a child of this block is to extend.
    async fn in_place_of(&self, block: BlockStatus, finalized: Tip) -> Result<Tip, Problem> {
        if let Some(winner) = block.lost_to {
            return Err(leads_elsewhere(winner));
        } else if let Some(twin) = self.final_twin(&block).await? {
            return Ok(twin.header.tip());
        }
        match block.stage {
            dead if dead.is_dead() => match timeout(DENIAL_TIME, self.fate(block.id)).await {
                Ok(Ok(Some(Fate::Lost(winner)))) => Err(leads_elsewhere(winner)),
                Ok(Ok(Some(Fate::Twin(number)))) if number == block.number => {
                    Ok(self.due_proof(number).await?.header.tip())
                }
                _ => Err(parent_failed(&format!("is {dead}"))),
            },
            // It is not the final tip, since that is looked for first.
            Stage::Expired if block.number >= finalized.number => {
                Err(self.unless_a_twin(block.header.tip()).await)
            }
            _ => Ok(block.header.tip()),
        }
    }

    /// The block that has taken the number after `parent`, if one has.
    pub(super) async fn child_of(&self, parent: Tip) -> Result<Option<BlockStatus>, Problem> {
        let number = parent.number + 1;
        let (alive, final_number) = {
            let ledger = self.ledger.borrow();
            let alive = ledger.alive.get(&number).map(|b| open_status(&b.header, b.stage));
            (alive, ledger.final_number())
        };
        // An old disk may have a loser alive at a number that is final.
        if number <= final_number {
            let header = match self.due_proof(number).await {
                Err(gone) if gone.code == Code::Expired => {
                    self.kept_header_at(&self.chain, number).await?.ok_or(gone)?
                }
                proof => proof?.header,
            };
            return Ok(Some(BlockStatus::new(&header, Stage::Final)));
        }
        if alive.is_some() {
            return Ok(alive);
        }
        self.foreign_block(number).await
    }

    /// An earlier run, or another producer, may have blocks on the relay chain that are not final.
    pub(super) async fn foreign_block(&self, number: u64) -> Result<Option<BlockStatus>, Problem> {
        let included = self.ledger.borrow().terms.as_ref().ok().map(|terms| terms.included);
        let included = included.filter(|tip| self.ledger.borrow().is_foreign(tip.id));
        let Some(tip) = included.filter(|tip| tip.number >= number) else { return Ok(None) };
        // The block is proven to exist, so a denial is no answer to the post.
        let unseen =
            |error| Code::Unavailable.because(format!("a later block is included: {error}"));
        let mut id = tip.id;
        for _ in number..tip.number {
            id = self.client.polling().block(id).await.map_err(unseen)?.parent;
        }
        Ok(Some(self.client.block(id).await.map_err(unseen)?)
            .filter(|status| !status.stage.is_dead()))
    }

    /// Only the newest block is sure to reach the relay chain: it is alive here, or a third and one
    /// give it as the chain's tip. The child of any other could wait for ever.
    pub(super) fn may_build_on(&self, terms: &ChainInfo, parent: Tip) -> Result<(), Problem> {
        let (ledger, id) = (self.ledger.borrow(), parent.id);
        match ledger.status(id).map(|status| status.stage) {
            _ if ledger.newest(terms) == Some(parent) => Ok(()),
            Some(Stage::Dropped) => Err(Code::Dropped.because("the parent is dropped")),
            _ => Err(ledger.gap().unwrap_or_else(|| {
                Code::Unavailable.because(format!("block {id} is not seen on the relay chain yet"))
            })),
        }
    }
}
