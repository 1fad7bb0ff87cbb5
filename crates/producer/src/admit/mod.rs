//! From a post to its reply.
//!
//! Each pass decides every waiting post anew, from the state alone. So posts overlap, and nothing that a
//! decision rests on can change before it takes effect.

mod make;
mod parents;
mod plan;
mod reply;
mod room;

pub use plan::disk_fails;
pub use reply::{failed, in_doubt};
pub(crate) use room::Spent;

use crate::{
    Action, Producer,
    event::{Answer, Ask, Place, Post, Ticket},
    log::Written,
    queue::Receipt,
    record::{Bundle, PostId, Record, Signed},
    view::{End, Moment},
};
use lattice_http::{Code, Problem};
use plan::Plan;

/// How long a post waits for the validators.
pub(crate) const PATIENCE_MS: u64 = 5000;
/// How long it waits to hear that an outage is over, or that a doubt is settled.
const GLANCE_MS: u64 = 500;
/// For so much of an outage, a post that may be a repeat waits for the network. Then it is left in doubt.
const OUTAGE_MS: u64 = 20_000;

pub(crate) struct Arrival {
    ticket: Ticket,
    post: Post,
    at: Moment,
    /// When its wait for the validators began. The time of its own jobs does not count.
    waits_since_ms: Option<u64>,
    is_taken_at_a_glance: bool,
    queued: Option<Queued>,
    /// The batch with the proof that it has lost since it was queued.
    loss: Option<Written>,
}

/// A post that is in the queue, and has not had its reply.
#[derive(Clone, Copy)]
struct Queued {
    post: PostId,
    /// The batch with its bundle. A repeat has none until it has found the first copy sound or replaced it.
    written: Option<Written>,
}

/// Why a post is not taken in this pass.
enum Halt {
    /// For the validators to give this.
    Waits(&'static str),
    /// For what may have its place, and this is the reply if that takes too long.
    Doubts(Problem),
    /// An earlier try may be stored where the gateway cannot see it.
    Blind(Problem),
    /// For a job, or for an earlier post.
    Works,
    /// By the chain as it is known here.
    Refused(Problem),
    Ended(End),
}

impl From<Problem> for Halt {
    fn from(why: Problem) -> Self {
        Self::Refused(why)
    }
}

type Reply = Result<Receipt, Problem>;

impl Arrival {
    pub fn new(ticket: Ticket, post: Post, at: Moment) -> Self {
        let (waits_since_ms, queued, loss) = Default::default();
        Self { ticket, post, at, waits_since_ms, is_taken_at_a_glance: false, queued, loss }
    }

    /// It must go by all that was final then.
    fn began(&self) -> Moment {
        self.post.began.unwrap_or(self.at)
    }

    fn may_be_a_repeat(&self) -> bool {
        self.post.parent.is_some() && !self.post.purpose.is_trial()
    }

    /// A team would pay twice on a false "not taken", which takes a sight of the parent's children.
    fn in_doubt(&self, why: Problem) -> Problem {
        match self.post.parent.filter(|_| self.may_be_a_repeat()) {
            Some(parent) => in_doubt(&why.detail, parent).retry_in(1000),
            None => why,
        }
    }

    /// Its number, once it is in the queue.
    pub fn number(&self) -> Option<u64> {
        self.queued.map(|queued| queued.post.number)
    }
}

impl Producer {
    pub(crate) fn admit(&mut self) {
        // Posts that name no parent get their places in the order in which they came.
        let mut has_turn = true;
        for mut arrival in std::mem::take(&mut self.arrivals) {
            let mut reply = None;
            if arrival.queued.is_none() {
                reply = self.decide(&mut arrival, has_turn);
            }
            if arrival.queued.is_some() {
                reply =
                    self.reply_to_queued(&mut arrival).map(|it| Action::Reply(arrival.ticket, it));
            }
            if let Some(reply) = reply {
                self.actions.push_back(reply);
            } else {
                has_turn &= arrival.post.parent.is_some() || arrival.queued.is_some();
                self.arrivals.push(arrival);
            }
        }
    }

    /// Whether it has all that the post must go by, and asks for a look if not.
    fn has_looked_for(&mut self, arrival: &Arrival) -> bool {
        if arrival.is_taken_at_a_glance {
            return true;
        }
        let is_sure = self.view.is_fresh(self.now.ms()) && self.looks.doubt_since_ms().is_none();
        let may_waive = !arrival.post.is_current && is_sure;
        if !may_waive {
            self.looks.want_since(arrival.began());
        }
        may_waive || self.looks.has_any_since(arrival.began())
    }

    /// Whether a glance has cleared the way for a new block. `None` if it takes a full look.
    fn has_glanced_for(&mut self, arrival: &Arrival) -> Option<bool> {
        let (post, began) = (&arrival.post, arrival.began());
        let may_do =
            post.is_current && !post.purpose.is_trial() && self.looks.doubt_since_ms().is_none();
        (may_do && !self.looks.has_any_since(began)).then_some(())?;
        self.looks.glance_since(began);
        self.looks
            .glimpse_since(began)
            .map_or(Some(false), |tip| self.goes_on_from(tip).then_some(true))
    }

    fn decide(&mut self, arrival: &mut Arrival, has_turn: bool) -> Option<Action> {
        let (ticket, is_trial) = (arrival.ticket, arrival.post.purpose.is_trial());
        let plan = self.plan(arrival, has_turn);
        // An included block that it adopts may be final, which no glance tells.
        let included = self.view.proven().map_or(0, |it| self.view.included_tip(it).number);
        let is_new = match &plan {
            Ok(Plan::Take(signed, _)) => signed.header.number > included,
            plan => matches!(plan, Err(Halt::Works)),
        };
        let glance = is_new.then(|| self.has_glanced_for(arrival)).flatten();
        let is_sure = glance.unwrap_or_else(|| self.has_looked_for(arrival));
        let has_looked = self.looks.has_any_since(arrival.began());
        let reply = match plan {
            Ok(Plan::Repeat(post)) if is_trial => {
                let written = self.note_wishes(post, &arrival.post);
                if self.log.durable(written).is_none() {
                    return self.log.is_failing().then(|| Action::Reply(ticket, Err(disk_fails())));
                }
                let header = self.status_of(post)?.header;
                return Some(Action::Placed(ticket, Place::Taken(header)));
            }
            Ok(Plan::Repeat(post)) => {
                arrival.queued = Some(Queued { post, written: None });
                return None;
            }
            Ok(Plan::Place(place)) if is_sure => return Some(Action::Placed(ticket, *place)),
            Ok(Plan::Take(signed, bundle)) if is_sure => {
                arrival.is_taken_at_a_glance = glance.is_some();
                arrival.queued = Some(self.take(*signed, &bundle));
                return None;
            }
            Err(Halt::Ended(end)) => self.reply_by_end(end, &arrival.post),
            Err(Halt::Refused(why)) if has_looked || is_sure && why.code.is_passing() => Err(why),
            Err(Halt::Works) if is_sure => {
                arrival.waits_since_ms = None;
                return None;
            }
            Err(Halt::Blind(why)) if is_sure => Err(arrival.in_doubt(why)),
            Err(Halt::Doubts(why)) if is_sure && self.has_surveyed() => {
                let is_moving = self.view.is_moving(self.now.ms());
                let patience_ms = if is_moving { PATIENCE_MS } else { GLANCE_MS };
                Err(self.is_due(arrival.at.ms() + patience_ms).then_some(why)?)
            }
            Err(Halt::Doubts(why)) if self.has_long_lacked_lists() => {
                Err(self.is_due(arrival.at.ms() + GLANCE_MS).then(|| arrival.in_doubt(why))?)
            }
            Err(Halt::Doubts(why)) => Err(self.wait(arrival, why)?),
            Err(Halt::Waits(what)) if is_sure => {
                let why = Code::Unavailable.because(format!("the gateway waits for {what}"));
                Err(self.wait(arrival, why)?)
            }
            // A refusal is a promise, so it takes a look even if its post has waived that.
            _ => {
                if glance.is_none() {
                    self.looks.want_since(arrival.began());
                }
                let failure = self.looks.failure_since(arrival.began()).cloned();
                match failure {
                    Some(denial) if denial.code == Code::UnknownChain => Err(denial),
                    failure => Err(self.wait(arrival, unheard(failure))?),
                }
            }
        };
        Some(Action::Reply(ticket, reply))
    }

    /// Gives `why` once the post has waited for the validators long enough.
    fn wait(&mut self, arrival: &mut Arrival, why: Problem) -> Option<Problem> {
        let since_ms = *arrival.waits_since_ms.get_or_insert(self.now.ms());
        let is_out = self.view.proven().is_some() && !self.view.is_moving(self.now.ms());
        let mut until_ms = since_ms + if is_out { GLANCE_MS } else { PATIENCE_MS };
        if arrival.may_be_a_repeat() {
            // Only the network can say whether it repeats a final block, and a short outage may end.
            until_ms = until_ms.max(self.view.rose_ms.min(arrival.at.ms()) + OUTAGE_MS);
        }
        self.is_due(until_ms).then(|| arrival.in_doubt(why))
    }

    fn take(&mut self, signed: Signed, bundle: &Bundle) -> Queued {
        let id = PostId::of(&signed.header);
        let written = self.write_post(signed, bundle);
        if let Some(proven) = self.view.proven().cloned() {
            self.trace(&proven);
        }
        Queued { post: id, written: Some(written) }
    }

    /// Writes a block's bundle once more. Any other than the post's present one begins a new turn.
    pub(crate) fn mend(&mut self, mut signed: Signed, bundle: &Bundle) -> Written {
        let present =
            self.queue.get(PostId::of(&signed.header)).map(|it| it.newest().signed.bundle);
        if present != Some(bundle.hash()) {
            (signed.turn, signed.bundle) = (self.queue.next_turn(), bundle.hash());
        }
        self.write_post(signed, bundle)
    }

    /// A bundle always has its block's record in the same batch, so the edge can keep them together.
    pub(crate) fn write_post(&mut self, signed: Signed, bundle: &Bundle) -> Written {
        self.asks.give(Ask::Bundle(signed.bundle_key(), None), Answer::Bundle(bundle.clone()));
        self.write(Record::Bundle { number: signed.header.number, bundle: bundle.clone() });
        self.write(Record::Signed(signed))
    }
}

pub(crate) fn unheard(failure: Option<Problem>) -> Problem {
    let cause = failure.map(|why| format!(": {why}")).unwrap_or_default();
    Code::Unavailable.because(format!("the gateway has not heard of its chain lately{cause}"))
}
