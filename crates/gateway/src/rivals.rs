//! What is said to a post whose place another body has, or may get.
//!
//! A team sends a lost body again on another parent, and would pay twice if the first could still win.
//! It may lie in the queue of a gateway that is down, where nobody can see it. So only a final block
//! makes a post lost. Even an included one may lapse.

use crate::{Gateway, Ledger};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_protocol::BlockId;
use std::time::Duration;

/// Most rivals are final by then, which spares their posters a second upload.
const RIVAL_TIME: Duration = Duration::from_secs(5);

fn lost(winner: BlockId, detail: String) -> Problem {
    Problem { lost_to: Some(winner.into()), ..Code::WrongParent.because(detail) }
}

fn lost_to(winner: BlockId, number: u64) -> Problem {
    lost(winner, format!("that would fork the chain: its final block {number} is {winner}"))
}

/// The `winner` is final in the place of the parent, or of one of its ancestors.
pub(super) fn leads_elsewhere(winner: BlockId) -> Problem {
    lost(winner, format!("the parent does not lead to the chain's final block {winner}"))
}

pub(super) fn parent_failed(how: &str) -> Problem {
    Code::ParentFailed.because(format!(
        "the parent {how}; post the first failed block, or its replacement, on its own parent"
    ))
}

/// The answer to a post with another body than `child`, which has its number.
pub(super) fn kept_out_by(child: &BlockStatus) -> Problem {
    let BlockStatus { number, id, stage, .. } = child;
    if *stage == Stage::Final {
        return lost_to(*id, *number);
    }
    let detail = format!(
        "the chain's block {number} is {id}, now {stage}; until a block with that number is final, \
         this one may still win, so keep its parent"
    );
    Problem { rival: Some(child.header.tip().into()), ..Code::Contested.because(detail) }
}

/// The answer to a post that has the body of `child`, and names another head.
pub(super) fn has_another_head(child: &BlockStatus) -> Problem {
    let BlockStatus { number, id, stage, head, .. } = child;
    let code = if *stage == Stage::Final { Code::WrongHead } else { Code::Contested };
    code.because(format!(
        "block {number} is {id}, now {stage}, with the same body and the head {head}"
    ))
}

impl Gateway {
    /// Waits a little for the rival that `problem` names to be final. Free the bundle's room first.
    pub(super) async fn outwait_rival(&self, problem: Problem) -> Problem {
        let Some(rival) = problem.rival.as_deref().copied() else { return problem };
        let is_decided = |ledger: &Ledger| {
            ledger.final_number() >= rival.number
                || ledger.status(rival.id).is_some_and(|it| it.stage.is_end())
        };
        let has_won = async {
            self.until(Duration::MAX, is_decided).await;
            self.ledger.borrow().final_number() >= rival.number
                && self.due_proof(rival.number).await.is_ok_and(|it| it.ruling.block == rival.id)
        };
        match tokio::time::timeout(RIVAL_TIME, has_won).await {
            Ok(true) => lost_to(rival.id, rival.number),
            _ => problem,
        }
    }
}
