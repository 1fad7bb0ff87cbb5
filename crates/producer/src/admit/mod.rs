//! From a post to its reply.
//!
//! Each pass decides every waiting post anew, from the state alone. So posts overlap, and nothing that a
//! decision rests on can change before it takes effect.

mod parents;
mod plan;
mod reply;
mod room;

pub(crate) use plan::disk_fails;
pub(crate) use room::Spent;

use crate::{
    Action, Producer,
    event::{Answer, Ask, Post, Ticket},
    log::Written,
    queue::Receipt,
    record::{Bundle, PostId, Record, Signed},
    view::{End, Moment},
};
use lattice_http::{Code, Problem};
use plan::Plan;

/// How long a post waits for the validators.
const PATIENCE_MS: u64 = 5000;
/// A post on a block that is still on its way from here may go by a look that began so much earlier. A
/// team that awaits each answer is then not held to one block for each round trip. It misses only a rival
/// that was included within this time, and then ends as lost.
const LOOK_AHEAD_MS: u64 = 250;

pub(crate) struct Arrival {
    ticket: Ticket,
    post: Post,
    at: Moment,
    /// When its wait for the validators began. The time of its own jobs does not count.
    waits_since_ms: Option<u64>,
    queued: Option<Queued>,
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
        Self { ticket, post, at, waits_since_ms: None, queued: None }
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
                reply = self.reply_to_queued(&mut arrival);
            }
            if let Some(reply) = reply {
                self.actions.push_back(Action::Reply(arrival.ticket, reply));
            } else {
                has_turn &= arrival.post.parent.is_some() || arrival.queued.is_some();
                self.arrivals.push(arrival);
            }
        }
    }

    fn decide(&mut self, arrival: &mut Arrival, has_turn: bool) -> Option<Reply> {
        let (at, is_current) = (arrival.at, arrival.post.is_current);
        let has_looked = self.looks.has_any_since(at);
        let may_waive = !is_current && self.view.is_fresh(self.now.ms());
        if !may_waive {
            self.looks.want_since(at);
        }
        let waits_for = match self.plan(arrival, has_turn) {
            Ok(Plan::Repeat(post)) => {
                arrival.queued = Some(Queued { post, written: None });
                return None;
            }
            Ok(Plan::Take(signed)) if has_looked || may_waive || self.looks_ahead(&signed, at) => {
                arrival.queued = Some(self.take(*signed, &arrival.post));
                return None;
            }
            Err(Halt::Ended(end)) => return Some(self.reply_by_end(end, &arrival.post)),
            Err(Halt::Refused(why)) if has_looked || may_waive && why.code.is_passing() => {
                return Some(Err(why));
            }
            Err(Halt::Works) if has_looked || may_waive => {
                arrival.waits_since_ms = None;
                return None;
            }
            Err(Halt::Waits(what)) => what,
            Err(Halt::Doubts(why)) => {
                return self.is_due(at.ms() + PATIENCE_MS).then_some(Err(why));
            }
            // A refusal is a promise, so it takes a look even if its post has waived that.
            Ok(Plan::Take(_)) | Err(Halt::Refused(_) | Halt::Works) => {
                self.looks.want_since(at);
                "a current look at its chain"
            }
        };
        let failure = self.looks.failure_since(at).cloned();
        if let Some(denial) = failure.clone().filter(|why| why.code == Code::UnknownChain) {
            return Some(Err(denial));
        }
        let since_ms = *arrival.waits_since_ms.get_or_insert(self.now.ms());
        self.is_due(since_ms + PATIENCE_MS).then(|| {
            let cause = failure.map(|why| format!(": {why}")).unwrap_or_default();
            Err(Code::Unavailable.because(format!("the gateway waits for {waits_for}{cause}")))
        })
    }

    fn looks_ahead(&self, signed: &Signed, arrived: Moment) -> bool {
        self.path.offers(PostId::parent_of(&signed.header))
            && self.looks.has_any_within(LOOK_AHEAD_MS, arrived)
    }

    fn take(&mut self, signed: Signed, post: &Post) -> Queued {
        let id = PostId::of(&signed.header);
        let written = self.write_post(signed, &post.bundle);
        if let Some(proven) = self.view.proven().cloned() {
            self.trace(&proven);
        }
        Queued { post: id, written: Some(written) }
    }

    pub(crate) fn write_post(&mut self, signed: Signed, bundle: &Bundle) -> Written {
        self.write_bundle(&signed, bundle);
        self.write(Record::Signed(signed))
    }

    pub(crate) fn write_bundle(&mut self, signed: &Signed, bundle: &Bundle) -> Written {
        self.asks.give(Ask::Bundle(signed.bundle_key(), None), Answer::Bundle(bundle.clone()));
        self.write(Record::Bundle { number: signed.header.number, bundle: bundle.clone() })
    }
}
