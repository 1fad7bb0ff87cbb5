//! Making the block of a new post, on the top of the path.

use super::{Arrival, Halt, disk_fails, reply::failed};
use crate::{
    Producer,
    event::{Ask, Job, Post, Purpose},
    path::Parent,
    record::{Cause, PostId, Signed},
    sign::Draft,
    terms,
    view::{Moment, Proven},
};
use lattice_http::{Code, Problem};
use lattice_protocol::{Head, RulesInfo, RulingKind};

impl Producer {
    pub(super) fn make(
        &mut self,
        proven: &Proven,
        id: PostId,
        parent: Parent,
        post: &Post,
    ) -> Result<Signed, Halt> {
        let Post { bundle, wishes, .. } = post;
        terms::may_take(&proven.chain, self.key.public())?;
        // The posts that fill a gap come first, and must name their parents.
        // Without one, a stored block's body is a second block, unless nothing else can bring the first.
        let is_plain = || self.lacks().is_none() && !self.is_rebuilding(proven);
        let known = Some(id).filter(|_| post.parent.is_some() || is_plain());
        self.may_extend(proven, known).map_err(Halt::Doubts)?;
        self.may_build(proven, post)?;
        if post.purpose == Purpose::Block && self.path.above_a_gap().is_empty() {
            self.has_room(proven, id.number)?;
        }
        let choose = |named| terms::choose(&proven.chain, parent, named, bundle.bytes().len());
        // A block that fills a gap must not have newer terms than the one above it.
        let above = self.above_the_gap().map(|it| it.rules).filter(|_| wishes.rules.is_none());
        if let Some(Ok(terms)) = above.map(|rules| choose(Some(rules))) {
            return self.sign_post(proven, (id, parent), post, (terms, wishes.head));
        }
        // A team that states a head may have built on the old module, before it knew of an upgrade.
        let choices = terms::choices(&proven.chain, parent);
        let is_open = wishes.rules.is_none()
            && !post.wants_newest
            && choices.iter().any(|it| it.module != choices[0].module);
        for terms in choices.iter().filter(|_| is_open && wishes.head.is_some()) {
            let Ok(terms) = choose(Some(terms.hash)) else { continue };
            match self.sign_post(proven, (id, parent), post, (terms, None)) {
                Err(Halt::Refused(why)) if !why.code.is_passing() => {}
                made => return made,
            }
        }
        self.sign_post(proven, (id, parent), post, (choose(wishes.rules)?, wishes.head))
    }

    fn sign_post(
        &mut self,
        proven: &Proven,
        (id, Parent { tip: parent, .. }): (PostId, Parent),
        post: &Post,
        (terms, head): (RulesInfo, Option<Head>),
    ) -> Result<Signed, Halt> {
        let (bundle, wishes, mail) = (post.bundle.clone(), post.wishes, post.mail.clone());
        let (number, rules, parts) = (id.number, terms.hash, wishes.parts);
        let vet = Job::Vet { bundle: bundle.clone(), number, parent: parent.id, rules, parts };
        let vetted = self.check_if(post.needs_vetting, vet);
        let turn = self.queue.next_turn();
        let declared = self.declared(proven, wishes, &terms);
        let draft = Draft { turn, post: id, parent, terms, bundle, wishes, head, declared, mail };
        let signed = self.sign(proven, draft);
        vetted?;
        Ok(signed.ok_or(Halt::Works)??)
    }

    pub(super) fn check_if(&mut self, is_needed: bool, job: Job) -> Result<(), Halt> {
        if is_needed {
            self.jobs.want(job).ok_or(Halt::Works)??;
        }
        Ok(())
    }

    /// Why a block on top of the path would most likely be in vain, if so.
    fn may_build(&self, proven: &Proven, post: &Post) -> Result<(), Halt> {
        let tip = self.view.included_tip(proven);
        let line_at = |number| {
            let below = || self.path.included_at(number).map(|it| it.0);
            (number == tip.number).then_some(tip.line).or_else(below)
        };
        let is_beaten = |(own @ PostId { number, .. }, _): (PostId, _)| {
            let is_foreign = |line| !self.queue.is_live(PostId { number, line });
            self.queue.is_live(own) && line_at(number).is_some_and(is_foreign)
        };
        // Its team means it to follow the last that it has posted.
        if post.parent.is_none() && self.queue.open().any(is_beaten) {
            let why = "the relay chain has a rival of a block that was posted here";
            return Err(Halt::Doubts(Code::Unavailable.because(why)));
        }
        self.may_go_on(self.now.ms()).map_err(Halt::Doubts)
    }

    /// A block that is known to be invalid would get no further than before.
    pub(super) fn unless_invalid(&self, id: PostId, signed: &Signed) -> Result<(), Problem> {
        let is_invalid = self.queue.cause(id) == Some(&Cause::Ruled(RulingKind::Invalid));
        let known = self.status_of(id).filter(|it| is_invalid && it.header == signed.header);
        known.map_or(Ok(()), |status| Err(failed(status)))
    }

    pub(super) fn check_disk(&self, staged: Result<(), Halt>) -> Result<(), Halt> {
        if self.log.is_failing() { Err(disk_fails().into()) } else { staged }
    }

    /// Another gateway, with other rules or a better machine, may have had a refused body stored. It can
    /// then become final whatever is found here, so it is taken up.
    pub(super) fn unless_stored(
        &mut self,
        proven: &Proven,
        (id, parent): (PostId, PostId),
        Arrival { post, at, .. }: &Arrival,
        halt: Halt,
    ) -> Halt {
        let has_a_choice = proven.chain.choices(id.number).count() > 1;
        let may_differ = match &halt {
            Halt::Refused(why) if post.parent.is_some() && self.is_gateway => match why.code {
                Code::TooSlow | Code::Unavailable => true,
                Code::TooLarge | Code::InvalidBlock => has_a_choice || post.mail.is_some(),
                _ => false,
            },
            _ => false,
        };
        let search = may_differ.then(|| self.search(proven, (id, parent), *at));
        search.and_then(Result::err).unwrap_or(halt)
    }

    /// Succeeds once lists that are no older than `at` show that validators do not hold this post.
    pub(super) fn search(
        &mut self,
        proven: &Proven,
        (id, parent): (PostId, PostId),
        at: Moment,
    ) -> Result<(), Halt> {
        if !matches!(self.asks.want(Ask::HeldSince(at)), Some(Ok(_))) {
            Err(Halt::Waits("a quorum to list the blocks that they hold"))
        } else if self.awaits(proven, id, parent) {
            Err(Halt::Waits("the block that validators hold with this body"))
        } else {
            Ok(())
        }
    }
}
