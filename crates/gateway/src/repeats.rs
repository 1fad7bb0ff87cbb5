//! What may be said to a post that could repeat an earlier one, here or at another gateway.
//!
//! A team would pay twice on a false "not taken". So a post that names its parent is turned away only
//! by a gateway that can see that parent's children. Any other says that it is in doubt.

use crate::{Gateway, Ledger, accept::Post};
use lattice_client::{blocking, has_body};
use lattice_http::{Code, Problem, wire::BlockStatus};
use lattice_protocol::{BlockId, Header};
use std::time::Instant;

/// Refusals that a chain update or a new tip can undo.
const BY_STATE: [Code; 8] = [
    Code::UnknownProducer,
    Code::Suspended,
    Code::TooLarge,
    Code::InvalidBlock,
    Code::TooSlow,
    Code::Contested,
    Code::ParentFailed,
    Code::WrongMail,
];

/// A 429 or 503 would promise that the block is not taken.
pub(super) fn in_doubt(why: &Problem, parent: BlockId) -> Problem {
    Code::Internal.because(format!(
        "{}, and an earlier post may have brought this block: post it again with parent={parent}",
        why.detail
    ))
    .retry_in(why.retry_after_ms.unwrap_or(1000))
}

impl Ledger {
    /// Whether no later news can give `parent` another child.
    fn has_closed(&self, parent: BlockId) -> bool {
        self.final_child(parent).is_some()
            || self.status(parent).is_some_and(|it| it.stage.is_dead())
    }

    /// Whether `parent` may have a child on the relay chain that is not known here as its own.
    fn may_lack_child_of(&self, parent: BlockId) -> bool {
        let is_on_top = self.terms.as_ref().is_ok_and(|terms| {
            let base = self.foundation(terms);
            let is_own = |it: BlockStatus| it.number > base.number;
            base.id == parent || self.status(parent).is_some_and(is_own)
        });
        !(self.has_closed(parent)
            || is_on_top && self.freshness.is_moving() && self.freshness.is_sure())
    }

    pub(super) fn may_lack_first_try(&self, post: &Post) -> bool {
        post.parent.is_some_and(|parent| {
            self.may_lack_child_of(parent) || !self.has_closed(parent) && !self.is_sure_for(post)
        })
    }

    /// Whether no look could undo the refusal of a request that has `arrived` then.
    pub(super) fn may_refuse(&self, parent: Option<BlockId>, arrived: Instant) -> bool {
        self.freshness.is_current_for(arrived) || parent.is_some_and(|id| self.has_closed(id))
    }

    /// Whether it has all that `post` must go by.
    pub(super) fn is_sure_for(&self, post: &Post) -> bool {
        self.freshness.is_sure()
            && (post.current == Some(false) || self.freshness.is_current_for(post.arrived))
    }

    /// The children that are known to be final, are queued, or are yet to be rebuilt.
    fn taken_children(&self, parent: BlockId) -> Vec<Header> {
        let mut all = Vec::from_iter(self.final_child(parent).cloned());
        all.extend(self.queued_children(Some(parent)));
        all.extend(
            self.held_children().into_iter().map(|it| it.body).filter(|it| it.parent == parent),
        );
        all.extend(self.earlier_child().filter(|(_, tip)| tip.id == parent).map(|it| it.0));
        all
    }
}

impl Gateway {
    /// A refusal is a promise, so it takes a current look. Gives whether it must be decided again.
    pub(super) async fn looks_again(
        &self,
        refusal: &Problem,
        arrived: Instant,
    ) -> Result<bool, Problem> {
        if !BY_STATE.contains(&refusal.code) {
            return Ok(false);
        }
        self.confirm(arrived).await.map(|()| true)
    }

    /// The answer to a post that is turned away before its bundle is looked at.
    pub(super) fn unread(&self, problem: Problem, parent: Option<BlockId>) -> Problem {
        let ledger = self.ledger.borrow();
        let has_child =
            |&id: &BlockId| !ledger.taken_children(id).is_empty() || ledger.may_lack_child_of(id);
        match parent.filter(has_child) {
            Some(parent) if problem.code.is_passing() => in_doubt(&problem, parent),
            _ => problem,
        }
    }

    /// A block stays whatever keeps new ones out, so its repeat is never called untaken.
    pub(super) async fn unless_taken(
        &self,
        problem: Problem,
        post: Post,
    ) -> Result<BlockStatus, Problem> {
        let Some(parent) = post.parent else { return Err(problem) };
        // That answer has met the child already, and has the team keep its parent.
        let is_contested = problem.code == Code::Contested;
        let (mut children, mut may_lack_child) = {
            let ledger = self.ledger.borrow();
            (ledger.taken_children(parent), ledger.may_lack_first_try(&post))
        };
        // A queued block may hide its included rival.
        let next = self.ledger.borrow().final_number() + 1;
        if may_lack_child
            && post.is_placed
            && let Ok(Some(rival)) = self.foreign_block(next).await
            && rival.parent == parent
        {
            children.push(rival.header);
            may_lack_child = false;
        }
        let validator_set = self.client.validator_set().clone();
        let compare = move |child: Header| {
            has_body(&validator_set, &child, &post.bundle).then_some(())?;
            let is_same =
                post.repeats(&validator_set, &child) || post.stands_for(&validator_set, &child);
            Some((child, is_same))
        };
        let child = match blocking(move || children.into_iter().find_map(compare)).await {
            Some((child, true)) => child,
            None if !may_lack_child => return Err(problem),
            _ if is_contested => return Err(problem),
            _ => return Err(in_doubt(&problem, parent)),
        };
        let header = child.clone();
        let is_kept = self.on_disk(move |disk| disk.confirm(&header)).await.is_ok();
        let ledger = self.ledger.borrow();
        // Its stage may be out of date, if its burial is held up or its number is final.
        let goes_on = is_kept && ledger.disk_faults == 0 && ledger.final_number() < child.number;
        let is_sure = goes_on
            || ledger.final_child(parent) == Some(&child) && ledger.queued(child.id()).is_none();
        let status = ledger.status(child.id()).filter(|_| is_sure);
        status.ok_or_else(|| in_doubt(&problem, parent))
    }
}
