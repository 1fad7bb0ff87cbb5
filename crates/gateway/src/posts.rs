//! From a post to its answer. The core decides, and this adds the waits and what only history can tell.

use crate::{
    Gateway, State,
    edge::{Reply, Waiter},
    site::as_asked,
    wishes::{Asked, has_another_envelope},
};
use bytes::Bytes;
use lattice_client::{blocking, has_body};
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, Stage},
};
use lattice_mail::Opened;
use lattice_producer::{Bundle, Event, Place, Post, Purpose, failed, in_doubt};
use lattice_protocol::{BlockId, Header};
use std::{any::Any, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// Posts that the core has at once. Each event takes a pass over them.
pub(crate) const PLACES: usize = 128;
/// Most rivals are final by then, which spares their posters a second upload.
const RIVAL_TIME: Duration = Duration::from_secs(5);

pub(crate) type Room = Box<dyn Any + Send + Sync>;

/// The question where the body of `post` would go. It holds no bundle, and states nothing.
pub(crate) fn trial(post: &Post) -> Post {
    let (bundle, stated) = (Bundle::new(Bytes::new()), Default::default());
    Post { bundle, stated, purpose: Purpose::Trial, needs_room: false, began: None, ..post.clone() }
}

pub(crate) fn lost_to(winner: &Header) -> Problem {
    let (id, number) = (winner.id(), winner.number);
    let why = format!("it has lost to block {id}, which is final with number {number}");
    Problem { lost_to: Some(id.into()), ..Code::WrongParent.because(why) }
}

impl Gateway {
    /// The core has the post when this returns. `room` is held until its reply.
    pub(crate) fn hand_over(
        &self,
        mut post: Post,
        room: Room,
    ) -> impl Future<Output = Result<Reply, Problem>> + use<> {
        let (reply, answer) = oneshot::channel();
        post.parent = post.parent.map(|id| self.heir_of(id));
        post.needs_room = !post.purpose.is_trial();
        post.needs_vetting = post.needs_room && self.may_have_mail(&post);
        let waiter = Waiter { reply, bundle: (post.bundle.hash(), Arc::default()), _room: room };
        self.change(|state| {
            let ticket = state.add(waiter);
            self.handle(state, Event::Post(ticket, post));
        });
        async { answer.await.unwrap_or_else(|_| Err(Code::Internal.because("the gateway stops"))) }
    }

    /// The core compares only lines, and only with proofs. History has more.
    pub(crate) async fn with_history(
        &self,
        post: &Post,
        reply: Result<Reply, Problem>,
    ) -> Result<Reply, Problem> {
        match (reply, post.parent) {
            (Err(gone), Some(parent))
                if matches!(gone.code, Code::Expired | Code::UnknownParent) =>
            {
                let found = async {
                    let id = self.heir_of(parent);
                    match self.kept_twin_of(id).await? {
                        None if gone.code == Code::UnknownParent => Ok(None),
                        twin => self.by_history(twin.unwrap_or(id), post).await,
                    }
                };
                let found = found.await;
                let passing = |why: Problem| match why.code.is_passing() {
                    true if !post.purpose.is_trial() => {
                        in_doubt(&why.detail, parent).retry_in(1000)
                    }
                    _ => why,
                };
                found.map_err(passing)?.map(Reply::Taken).ok_or(gone)
            }
            (reply, _) => reply,
        }
    }

    /// The end of a post by a final block of versions 1 to 3, or by one that only the archive has.
    async fn by_history(&self, id: BlockId, post: &Post) -> Result<Option<BlockStatus>, Problem> {
        let known = self.state.borrow().core.header(id).cloned();
        let parent = match known.or_else(|| self.inheritance.status(id).map(|it| it.header)) {
            None if id != BlockId::ZERO => self.kept_header_of(id).await?,
            known => known,
        };
        let number = parent.as_ref().map(|it| it.number).or((id == BlockId::ZERO).then_some(0));
        let Some(number) = number.map(|it| it + 1).filter(|it| *it <= self.final_number()) else {
            return Ok(None);
        };
        let Some(child) = self.final_header(number).await? else { return Ok(None) };
        let (epoch, own, bundle) =
            (self.client.validator_set().clone(), child.clone(), post.bundle.clone());
        if !blocking(move || has_body(&epoch, &own, bundle.bytes())).await {
            return Err(lost_to(&child));
        }
        let follows = match parent {
            Some(parent) if child.parent != id => match self.final_header(parent.number).await? {
                Some(winner) => self.is_final_as(&parent, &winner).await? == Some(true),
                None => !child.is_old() && child.parent_line == parent.line,
            },
            _ => true,
        };
        if follows && post.wishes.head.is_some_and(|head| head != child.head) {
            let why = format!("its body is final as {}, with another head", child.id());
            return Err(Code::WrongHead.because(why));
        }
        Ok(follows.then(|| BlockStatus::new(&child, Stage::Final)))
    }

    /// `None` if neither the validators nor the archive have it.
    pub(crate) async fn final_header(&self, number: u64) -> Result<Option<Header>, Problem> {
        match self.due_proof(number).await {
            Err(gone) if !gone.code.is_passing() => self.kept_header_at(&self.chain, number).await,
            proof => Ok(Some(proof?.header)),
        }
    }

    /// The status of the block that has taken the post, if that is all that the post has asked for.
    pub(crate) async fn accepted(
        &self,
        post: &Post,
        reply: Result<Reply, Problem>,
    ) -> Result<BlockStatus, Problem> {
        match self.with_history(post, reply).await {
            Ok(Reply::Taken(status)) => {
                self.restore_mail(&status, post.bundle.bytes()).await?;
                let is_own = status.header.mail == post.mail
                    || status.header.mail.is_none()
                        && status.header.bundle_bytes as usize == post.bundle.bytes().len();
                if !is_own && post.mail.is_some() {
                    self.may_stand_for(post.bundle.bytes().clone(), status.header.clone()).await?;
                }
                Ok(status)
            }
            Ok(Reply::Placed(_)) => Err(Code::Internal.because("a post was taken for a trial")),
            // Another envelope gives another head, and its team can get that one.
            Err(no)
                if post.mail.is_some() && [Code::WrongHead, Code::Contested].contains(&no.code) =>
            {
                let headless = Post { wishes: Default::default(), ..trial(post) };
                let taken = match post.wishes.head.and(post.parent) {
                    Some(_) => self.hand_over(headless, Box::new(())).await.ok(),
                    None => None,
                };
                Err(match taken {
                    Some(
                        Reply::Taken(BlockStatus { header, .. })
                        | Reply::Placed(Place::Taken(header)),
                    ) if header.mail != post.mail => has_another_envelope(&header),
                    _ => no,
                })
            }
            Err(no) => Err(no),
        }
    }

    /// A body that is prepared twice can get two envelopes.
    async fn may_stand_for(&self, bundle: Bytes, header: Header) -> Result<(), Problem> {
        let epoch = self.client.validator_set().clone();
        let chain = header.chain.clone();
        let genuine = move || {
            let opened = Opened::new(&bundle).ok()?;
            opened.envelope.verify(&epoch, &chain).is_ok().then(|| Asked::of(&opened))
        };
        match blocking(genuine).await {
            Some(asked) if self.meets(&asked, &header).await => Ok(()),
            _ => Err(has_another_envelope(&header)),
        }
    }

    /// Waits a little for the rival that `problem` names to be final, and then asks again.
    pub(crate) async fn outwait_rival(&self, trial: Post, problem: Problem) -> Problem {
        let Some(rival) = problem.rival.as_deref().copied().filter(|_| trial.parent.is_some())
        else {
            return problem;
        };
        let is_final = |state: &State| state.core.final_number() >= rival.number;
        let has_ended = |state: &State| state.core.stage(rival.id).is_some_and(Stage::is_end);
        let end = async {
            self.until(Duration::MAX, |state| is_final(state) || has_ended(state)).await;
            is_final(&self.state.borrow()).then_some(())?;
            self.hand_over(trial, Box::new(())).await.err().filter(|it| !it.code.is_passing())
        };
        tokio::time::timeout(RIVAL_TIME, end).await.ok().flatten().unwrap_or(problem)
    }

    /// Whether a post may get 200 for it. That must outlive this disk.
    pub(crate) fn is_as_far_as(&self, block: &BlockStatus, stage: Stage) -> bool {
        block.stage >= stage
            && (block.stage >= Stage::Saved || !self.state.borrow().core.needs_this_disk(block.id))
    }

    /// The status of an accepted block once it has come so far, or cannot for now.
    pub(crate) async fn reached(
        &self,
        block: &BlockStatus,
        stage: Stage,
        limit: Duration,
    ) -> BlockStatus {
        let is_short = |state: &State| {
            state.awaits(block.id, stage)
                || stage < Stage::Saved
                    && state.awaits(block.id, Stage::Saved)
                    && state.core.needs_this_disk(block.id)
        };
        tokio::select! {
            _ = self.until(limit, |state| !is_short(state)) => {}
            () = self.obstructed(block.number) => {}
        }
        let later = self
            .state
            .borrow()
            .core
            .status(block.id)
            .filter(|it| it.stage != block.stage || it.id != block.id || !block.at_least);
        later.map_or_else(|| block.clone(), |it| as_asked(it, block.id))
    }

    /// What a post is told of the block with which it has ended up.
    pub(crate) async fn verdict(
        &self,
        post: &Post,
        asked: Option<Asked>,
        status: BlockStatus,
    ) -> Result<BlockStatus, Problem> {
        let (header, is_twin) = (&status.header, status.replaces.is_some());
        let has_another_head = is_twin && post.wishes.head.is_some_and(|head| head != header.head);
        let is_unmet = match asked.filter(|_| is_twin && status.stage < Stage::Expired) {
            Some(asked) => !self.meets(&asked, header).await,
            None => false,
        };
        match status.stage {
            Stage::Expired => Err(Code::Expired.because(status.reason.unwrap_or_default())),
            stage if stage > Stage::Expired => Err(failed(status)),
            _ if is_unmet => Err(has_another_envelope(header)),
            _ if has_another_head && header.mail != post.mail => Err(has_another_envelope(header)),
            Stage::Final if has_another_head => Err(Code::WrongHead
                .because(format!("its body is final as {}, with another head", status.id))),
            _ if has_another_head => {
                let why = format!("its body is included as {}, with another head", status.id);
                Err(Problem { rival: Some(header.tip().into()), ..Code::Contested.because(why) })
            }
            _ => Ok(status),
        }
    }
}
