//! What a post is, by all that is known now: a repeat, a new block, or neither.

use super::{Arrival, Halt, parents::contested};
use crate::{
    Producer,
    event::{Ask, Post},
    path::Parent,
    record::{PostId, Signed},
    sign::Draft,
    terms,
    view::{End, Proven},
};
use lattice_http::{Code, Problem};
use lattice_protocol::BlockId;

pub(super) enum Plan {
    Repeat(PostId),
    Take(Box<Signed>),
}

pub(crate) fn disk_fails() -> Problem {
    Code::Unavailable.because("the gateway cannot use its disk, which may be full or damaged")
}

impl Producer {
    pub(super) fn plan(&mut self, arrival: &Arrival, has_turn: bool) -> Result<Plan, Halt> {
        let (post, proven) = (&arrival.post, self.view.proven().cloned());
        if post.bundle.bytes().is_empty() {
            return Err(Code::EmptyBundle.because("a bundle has at least one byte").into());
        }
        if let Some(proven) = &proven {
            self.encode(proven, &post.bundle);
        }
        let parent = match (post.parent, self.path.top) {
            (Some(named), _) => self.find_parent(named, arrival.ticket)?,
            (None, Some(top)) if has_turn => top.post,
            (None, _) => return Err(Halt::Works),
        };
        let id @ PostId { number, .. } = self.id_of(post, parent);
        // These two need no word from the validators, so they are answered in an outage too.
        if let Some(end) = self.queue.end_of(id, parent, &self.view) {
            return Err(Halt::Ended(end));
        }
        if self.queue.is_live(id) {
            return Ok(Plan::Repeat(id));
        }
        let proven = proven.ok_or(Halt::Waits("its chain's tip"))?;
        if number <= self.view.final_tip(&proven).number {
            self.asks.want(Ask::Final(number));
            return Err(Halt::Waits("the proof of the final block in that place"));
        }
        let signed = if number <= self.view.included_tip(&proven).number {
            self.adopt(&proven, id, post)?
        } else {
            let parent = self.free_parent(&proven, parent, post.parent)?;
            self.make(&proven, id, parent, post)?
        };
        if self.log.is_failing() {
            return Err(disk_fails().into());
        }
        Ok(Plan::Take(signed.into()))
    }

    /// `lattice submit` and earlier releases sign a bundle whole if the rules use no mail, whatever it
    /// begins with. A post of those bytes repeats that block.
    fn id_of(&self, post: &Post, parent: PostId) -> PostId {
        let number = parent.number.saturating_add(1);
        let [whole, opened] = [post.bundle.hash(), post.body]
            .map(|body| PostId { number, line: parent.line.then_hash(body) });
        let is_final = matches!(self.queue.end_of(whole, parent, &self.view), Some(End::Final(_)));
        if is_final || self.queue.is_live(whole) { whole } else { opened }
    }

    /// Another gateway, or an earlier disk, may have had this very post included. The terms then have
    /// nothing more to say.
    fn adopt(&mut self, proven: &Proven, id: PostId, post: &Post) -> Result<Signed, Halt> {
        self.trace_included(proven, id.number);
        let included = self.path.included_at(id.number).and_then(|(_, it)| self.view.header(it));
        let header = included.ok_or(Halt::Waits("the header of the block in that place"))?.clone();
        if header.line != id.line {
            return Err(contested(Some(header.tip())).into());
        }
        self.agrees(header.id(), post)?;
        let (turn, epoch, bundle) = (self.queue.next_turn(), proven.epoch(), post.bundle.hash());
        let module = proven.chain.rules_of(&header).module;
        Ok(Signed { turn, epoch, header, bundle, module, wishes: post.wishes })
    }

    /// A line leaves the head out, so a block with the post's body may have another than the post names.
    pub(super) fn agrees(&self, block: BlockId, post: &Post) -> Result<(), Problem> {
        let header = self.view.header(block);
        match header.filter(|it| post.wishes.head.is_some_and(|head| head != it.head)) {
            Some(header) => Err(contested(Some(header.tip()))),
            None => Ok(()),
        }
    }

    fn make(
        &mut self,
        proven: &Proven,
        id: PostId,
        parent: Parent,
        Post { bundle, wishes, mail, .. }: &Post,
    ) -> Result<Signed, Halt> {
        terms::may_take(&proven.chain, self.key.public())?;
        self.may_extend(proven, Some(id)).map_err(Halt::Doubts)?;
        self.has_room(proven, id.number)?;
        let turn = self.queue.next_turn();
        let draft = |terms, head| {
            let (bundle, wishes) = (bundle.clone(), *wishes);
            Draft {
                turn,
                post: id,
                parent: parent.tip,
                terms,
                bundle,
                wishes,
                head,
                mail: mail.clone(),
            }
        };
        let choose = |named| terms::choose(&proven.chain, parent, named, bundle.bytes().len());
        // A team that states a head may have built on the old module, before it knew of an upgrade.
        let choices = terms::choices(&proven.chain, parent);
        let is_open =
            wishes.rules.is_none() && choices.iter().any(|it| it.module != choices[0].module);
        for terms in choices.iter().filter(|_| is_open && wishes.head.is_some()) {
            let Ok(terms) = choose(Some(terms.hash)) else { continue };
            match self.sign(proven, draft(terms, None)).ok_or(Halt::Works)? {
                Err(why) if !why.code.is_passing() => {}
                made => return Ok(made?),
            }
        }
        Ok(self.sign(proven, draft(choose(wishes.rules)?, wishes.head)).ok_or(Halt::Works)??)
    }
}
