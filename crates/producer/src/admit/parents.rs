//! Finding the parent that a post names, and whether it may get a child.

use super::Halt;
use crate::{
    Producer,
    event::{Ask, Ticket},
    path::Parent,
    record::PostId,
    terms,
    view::{End, Proven},
};
use lattice_http::{Code, Problem, wire::Stage};
use lattice_protocol::{BlockId, Header, Tip};

/// It is no 409, since the rival may still lose, and this body win at another gateway.
pub(super) fn contested(rival: Option<Tip>) -> Problem {
    let name =
        rival.map_or("another block".into(), |it| format!("block {}, {},", it.number, it.id));
    let why = format!("{name} is in the way, and is not final: post this again on the same parent");
    Problem { rival: rival.map(Box::new), ..Code::Contested.because(why) }
}

impl Producer {
    /// Any id that a post has had gives its line.
    pub(super) fn find_parent(&mut self, id: BlockId, ticket: Ticket) -> Result<PostId, Halt> {
        let proven = self.view.proven().cloned();
        let mut tips = proven.iter().flat_map(|it| [it.chain.finalized, it.chain.included]);
        if let Some(tip) = tips.find(|tip| tip.id == id) {
            return Ok(tip.into());
        }
        let by_header = self.view.header(id).filter(|it| !it.is_old());
        let by_child = || self.view.child_of(id).map(|child| (child, PostId::parent_of(child)));
        let found = by_header.map(|it| (it, PostId::of(it))).or_else(by_child);
        let guessed = match found {
            Some((header, _)) if self.view.may_be_guessed(header) => Some(header.number),
            Some((_, parent)) => return Ok(parent),
            None => None,
        };
        let proven = proven.ok_or(Halt::Waits("its chain's tip"))?;
        if let Some(number) = guessed {
            return Err(self.find_first_line(&proven, number));
        }
        let old = self.view.header(id).map(|old| old.number);
        if let Some(number) = old.or((id == BlockId::ZERO).then_some(0)) {
            return Err(self.find_first_line(&proven, number + 1));
        }
        match self.asks.want(Ask::Header(id, Some(ticket))) {
            Some(Err(why)) if why.code == Code::UnknownBlock => {
                Err(Code::UnknownParent.because(format!("the chain has no block {id}")).into())
            }
            Some(Err(why)) if !why.code.is_passing() => Err(why.into()),
            _ => Err(Halt::Waits("its parent's header")),
        }
    }

    /// Where lines begin there is no header that has one, so only the child with this number tells it.
    fn find_first_line(&mut self, proven: &Proven, number: u64) -> Halt {
        if number > self.view.included_tip(proven).number {
            return Halt::Ended(End::Expired);
        } else if number > self.view.final_tip(proven).number {
            self.trace_included(proven, number);
        } else if self.view.is_answered(number) {
            // The parent may have been a twin of the final one, so this claims nothing.
            return Halt::Ended(End::Expired);
        } else {
            self.asks.want(Ask::Final(number));
        }
        Halt::Waits("the block in that place")
    }

    /// Only the top of the path may get a child. Any other's could wait for ever, or fork the queue.
    pub(super) fn free_parent(
        &mut self,
        proven: &Proven,
        parent: PostId,
        named: Option<BlockId>,
    ) -> Result<Parent, Halt> {
        let top = self.path.top.ok_or(Halt::Waits("its chain's tip"))?;
        // A queue that waits for its key has no blocks, and no retry would help.
        let may_sign = terms::may_sign(&proven.chain, self.key.public());
        let unless_held = if top.block.is_none() { may_sign } else { Ok(()) };
        if top.post == parent {
            unless_held?;
            return top.block.ok_or(Halt::Waits("the parent to be signed again"));
        }
        if let Some(id) = named {
            self.check_ancestors(proven, id, parent)?;
        }
        unless_held?;
        let stage = self.standing(parent).map(|it| it.stage);
        let rival = self.path.offered_at(parent.number + 1).and_then(|(_, block)| block);
        let child = self.path.offered().find(|it| it.0.number == parent.number + 1);
        if child.is_some_and(|it| self.queue.was_slow(it.0)) {
            self.may_go_on(self.now.ms()).map_err(Halt::Doubts)?;
        }
        let is_unseen = parent != self.view.included_tip(proven).into();
        if let Some(why) = self.lacks().filter(|_| parent.number > top.post.number) {
            return Err(Halt::Doubts(why));
        }
        Err(Halt::Refused(match stage {
            Some(Stage::Dropped) => Code::Dropped.because("the parent is dropped"),
            Some(dead) if dead.is_dead() => {
                Code::ParentFailed.because(format!("the parent is {dead}"))
            }
            None if is_unseen => {
                let why = "the parent is not seen on the relay chain, nor in this queue: post it here first";
                return Err(Halt::Blind(Code::Unavailable.because(why)));
            }
            _ => {
                let rival = rival.and_then(|id| self.view.header(id)).map(Header::tip);
                self.with_what_it_lacks(contested(rival), parent.number + 1)
            }
        }))
    }

    /// A rival that cannot be delivered never gets out of the way, so a mere repeat would not help.
    fn with_what_it_lacks(&self, contest: Problem, number: u64) -> Problem {
        let mut up_to_it = self.path.offered().take_while(|(post, _)| post.number <= number);
        match self.lacks().filter(|_| up_to_it.any(|(post, _)| self.lacks_bundle_of(post))) {
            Some(lack) => {
                Problem { detail: format!("{}; but {}", contest.detail, lack.detail), ..contest }
            }
            None => contest,
        }
    }

    /// Fails if the parent does not lead to the final tip, as far as headers tell.
    fn check_ancestors(
        &mut self,
        proven: &Proven,
        id: BlockId,
        parent: PostId,
    ) -> Result<(), Halt> {
        let finalized = self.view.final_tip(proven);
        let (mut id, mut ancestor) = (id, parent);
        while ancestor.number > finalized.number {
            if self.is_flawed(ancestor.number, id) && !self.queue.is_live(ancestor) {
                return Err(Code::ParentFailed.because(format!("block {id} has failed")).into());
            }
            let Some(header) = self.view.header(id) else {
                let has_failed = self.asks.want(Ask::Header(id, None)).is_some();
                return if has_failed { Ok(()) } else { Err(Halt::Waits("an ancestor's header")) };
            };
            // A producer can sign any header, so its numbers must be seen to fall.
            if header.number != ancestor.number {
                return Ok(());
            }
            (id, ancestor) = (header.parent, PostId::parent_of(header));
        }
        if ancestor == finalized.into() || finalized.number == 0 {
            return Ok(());
        }
        let Some(finality) = self.view.finality(finalized.number) else {
            self.asks.want(Ask::Final(finalized.number));
            return Err(Halt::Waits("the proof of the final tip"));
        };
        Err(Halt::Ended(finality.end_of(ancestor)))
    }
}
