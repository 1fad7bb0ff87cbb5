//! What a post is, by all that is known now: a repeat, a new block, or neither.

use super::{Arrival, Halt, parents::contested};
use crate::{
    Producer,
    event::{Answer, Ask, Job, Output, Place, Post, Purpose},
    record::{Bundle, PostId, Signed},
    terms,
    view::{End, Proven},
};
use lattice_http::{Code, Problem};
use lattice_protocol::{BlockId, Header};

pub(super) enum Plan {
    Repeat(PostId),
    Take(Box<Signed>, Bundle),
    Place(Box<Place>),
}

pub fn disk_fails() -> Problem {
    Code::Unavailable.because("the gateway cannot use its disk, which may be full or damaged")
}

impl Producer {
    pub(super) fn plan(&mut self, arrival: &Arrival, has_turn: bool) -> Result<Plan, Halt> {
        let (post, proven) = (&arrival.post, self.view.proven().cloned());
        let is_trial = post.purpose.is_trial();
        if post.bundle.bytes().is_empty() && !is_trial {
            return Err(Code::EmptyBundle.because("a bundle has at least one byte").into());
        }
        if let Some(proven) = proven.as_ref().filter(|_| !is_trial) {
            self.encode(proven, &post.bundle);
        }
        let stage = || Job::Stage(post.bundle.clone());
        let parent = match (post.parent, self.path.top) {
            (Some(named), _) => self.find_parent(named, arrival.ticket)?,
            (None, Some(top)) if has_turn => top.post,
            (None, _) => return self.check_if(post.needs_room, stage()).and(Err(Halt::Works)),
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
        // Its drop may not be on disk, so a restart could offer it again.
        if self.log.is_failing() && self.queue.get(id).is_some() {
            return Err(Halt::Blind(disk_fails()));
        }
        let staged = self.check_if(post.needs_room, stage());
        if number <= self.view.included_tip(&proven).number {
            let header = self.adopt(&proven, id, post)?;
            if is_trial {
                return Ok(Plan::Place(Place::Taken(header).into()));
            }
            self.check_disk(staged)?;
            let bundle = self.bundle_under(&proven, &header, post)?;
            let signed = self.new_turn(&proven, header, &bundle, post.wishes);
            return Ok(Plan::Take(signed.into(), bundle));
        }
        let top = self.free_parent(&proven, parent, post.parent)?;
        if is_trial {
            self.may_extend(&proven, None)
                .and(self.may_go_on(self.now.ms()))
                .map_err(Halt::Doubts)?;
            if post.purpose == Purpose::Search && post.parent.is_some() {
                self.search(&proven, (id, parent), arrival.at)?;
            }
            let place = Place::Free(top.tip, terms::choices(&proven.chain, top));
            return Ok(Plan::Place(place.into()));
        }
        let made = self.make(&proven, id, top, post);
        let made = made.and_then(|it| self.check_disk(staged).map(|()| it));
        let signed =
            made.map_err(|halt| self.unless_stored(&proven, (id, parent), arrival, halt))?;
        self.unless_invalid(id, &signed)?;
        self.may_begin(&proven, post, &signed.header)?;
        Ok(Plan::Take(signed.into(), post.bundle.clone()))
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
    fn adopt(&mut self, proven: &Proven, id: PostId, post: &Post) -> Result<Header, Halt> {
        let tip = self.view.included_tip(proven);
        if tip.number == id.number && tip.line != id.line {
            return Err(contested(Some(tip)).into());
        }
        self.trace_included(proven, id.number);
        let included = self.path.included_at(id.number).and_then(|(_, it)| self.view.header(it));
        let header = included.ok_or(Halt::Waits("the header of the block in that place"))?.clone();
        if header.line != id.line {
            return Err(contested(Some(header.tip())).into());
        }
        self.agrees(header.id(), post)?;
        Ok(header)
    }

    /// The very bytes of an included block with the post's body. They may begin with another envelope.
    fn bundle_under(
        &mut self,
        proven: &Proven,
        header: &Header,
        post: &Post,
    ) -> Result<Bundle, Halt> {
        let root = self.encode(proven, &post.bundle).ok_or(Halt::Works)??;
        if matches!(root, Output::ChunkRoot(root) if root == header.chunk_root)
            && post.bundle.bytes().len() == header.bundle_bytes as usize
        {
            return Ok(post.bundle.clone());
        }
        match self.asks.want(Ask::Stored(proven.epoch(), header.id())) {
            Some(Ok(Answer::Bundle(bundle))) if bundle.has_the_line_of(header) => Ok(bundle),
            // Its header lies about its bundle, so it will lose its place.
            Some(Ok(_)) => Err(contested(Some(header.tip())).into()),
            _ => Err(Halt::Waits("the bundle of the included block with this body")),
        }
    }

    /// A line leaves the head out, so a block with the post's body may have another than the post names.
    pub(super) fn agrees(&self, block: BlockId, post: &Post) -> Result<(), Problem> {
        let header = self.view.header(block);
        match header.filter(|it| post.wishes.head.is_some_and(|head| head != it.head)) {
            Some(header) => Err(contested(Some(header.tip()))),
            None => Ok(()),
        }
    }
}
