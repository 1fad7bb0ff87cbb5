//! Keeping up with the chain, ending posts by its proofs, and forgetting what has long ended.

use crate::{
    Action, Producer,
    event::{Answer, Ask},
    record::{PostId, REMEMBERED, Record},
    view::{End, Proven},
};
use lattice_http::{Code, Problem};
use lattice_protocol::Tip;

/// Proofs that are waited for at once. Each holds a connection.
const MOST_POLLS: usize = 64;
/// Beyond so many, the headers and proofs that only posts have asked for are forgotten.
const MOST_FETCHED: usize = 8 * REMEMBERED as usize;

impl Producer {
    /// Facts go into the state. Any other answer is kept for whoever has asked.
    pub(crate) fn note_answer(&mut self, ask: Ask, answer: Result<Answer, Problem>) {
        let now_ms = self.now.ms();
        if let (Ask::Glance(began), Ok(Answer::OwnLine(tip))) = (ask, &answer) {
            return self.looks.end_early(began, *tip);
        } else if let Ask::Look(began) | Ask::Glance(began) = ask {
            self.looks.answer(began, answer.as_ref().map(drop).map_err(Clone::clone), now_ms);
        }
        if let Ask::Bundle(key, _) = ask {
            // A repeat may have written the bundle anew since the read began. Nothing would read it again.
            self.note_reading(key, answer.is_ok() || self.asks.is_answered(&ask));
        }
        match (ask, answer) {
            (_, Ok(Answer::Chain(proven))) => self.hear(proven, ask != Ask::News),
            (Ask::HeldSince(_), Ok(Answer::Held { headers, .. })) => {
                self.note_strays(headers);
                return self.keep_answer(ask, Ok(Answer::Recent));
            }
            (Ask::Final(_), Ok(Answer::Proof(proof))) if self.quick.contradict(&proof) => {
                let why = Code::Unavailable.because("another block has a quick proof");
                return self.keep_answer(ask, Err(why));
            }
            (Ask::Final(_), Ok(Answer::Proof(proof))) => self.view.add_proof(proof),
            (Ask::Final(number), Err(why)) if why.code == Code::Expired => {
                self.view.add_expired(number)
            }
            (_, Ok(Answer::Header(header))) if header.chain == self.chain => {
                _ = self.view.add_header(header)
            }
            (_, Ok(Answer::Header(_))) => {
                return self
                    .keep_answer(ask, Err(Code::UnknownBlock.because("it is another chain's")));
            }
            (_, Ok(Answer::Proof(proof))) if !proof.ruling.kind.is_drop() => {
                return self.keep_answer(ask, Err(Code::Unavailable.because("it has not failed")));
            }
            (Ask::Group(epoch), Ok(Answer::Group { members, spares })) => {
                self.set_group(epoch, [members, spares])
            }
            (_, answer) => return self.keep_answer(ask, answer),
        }
        self.asks.close(&ask);
    }

    fn hear(&mut self, new: Proven, is_current: bool) {
        // After a gap, liars can choose any height of those that were missed.
        let is_later = self.proven().is_none_or(|old| old.age() < new.age());
        if is_later && !is_current && !self.view.is_moving(self.now.ms()) && self.is_gateway {
            self.looks.doubt(self.now, self.view.rose_ms);
        }
        self.view.hear(new, is_current, self.now.ms());
    }

    /// Its included tip, and the blocks that it offers on that, lowest first.
    pub fn line(&self) -> Vec<Tip> {
        let own = self.path.offered().map_while(|(_, id)| Some(self.view.header(id?)?.tip()));
        self.proven().map(|it| self.view.included_tip(it)).into_iter().chain(own).collect()
    }

    /// Whether a new block on the path would come after all that a glimpse of `tip` has left open.
    pub(crate) fn goes_on_from(&self, tip: Tip) -> bool {
        let post = PostId::from(tip);
        tip.number <= self.final_number()
            || self.proven().is_some_and(|it| self.view.included_tip(it) == tip)
            || self.path.included_as(post).or(self.path.block_of(post)) == Some(tip.id)
    }

    /// What a reader has been told is included, a post may not get a sibling of.
    pub(crate) fn note_seen(&mut self, block: Tip) {
        let known = self.proven().map(|proven| self.view.included_tip(proven));
        let is_news = known.is_some_and(|it| block.number >= it.number && block != it);
        if is_news && !self.queue.is_live(block.into()) {
            self.doubt();
        }
    }

    pub(crate) fn doubt(&mut self) {
        if self.is_gateway {
            self.looks.doubt(self.now, self.now.ms());
        }
    }

    /// Even a denial is asked again, since the chain moves and a disk may heal.
    fn keep_answer(&mut self, ask: Ask, answer: Result<Answer, Problem>) {
        let (config, now_ms) = (self.config, self.now.ms());
        self.asks.answer(&ask, answer, |failures| Some(now_ms + config.pause_ms(failures)));
    }

    /// Asks for news, and for the proofs that would end posts.
    pub(crate) fn follow(&mut self, proven: &Proven) {
        self.asks.want(Ask::News);
        let (finalized, included) = (self.view.final_tip(proven), self.view.included_tip(proven));
        for (post, entry) in self.queue.open().take(MOST_POLLS) {
            if post.number <= included.number {
                self.asks.want(Ask::Final(post.number));
            } else if entry.parent.number == finalized.number && entry.parent != finalized.into() {
                self.asks.want(Ask::Final(finalized.number));
            }
        }
    }

    /// Ends the posts that the proofs at hand decide, and gives them. Each such proof is written down.
    pub(crate) fn settle(&mut self) -> Vec<PostId> {
        let settled = self.queue.settle(&self.view);
        let deciding = |&(post, end): &(PostId, End)| match end {
            End::Final(_) => Some(post.number),
            End::Lost(loss) => Some(loss.winner().number),
            End::Expired => None,
        };
        for number in std::collections::BTreeSet::from_iter(settled.iter().filter_map(deciding)) {
            if let Some(proof) = self.view.finality(number).map(|it| it.proof().clone()) {
                self.write(Record::Final(proof));
            }
        }
        settled.into_iter().map(|(post, _)| post).collect()
    }

    pub(crate) fn forget(&mut self, proven: &Proven) {
        let horizon = self.queue.horizon(self.view.final_tip(proven).number + 1);
        if horizon > self.horizon {
            self.horizon = horizon;
            self.actions.push_back(Action::Prune(horizon));
            let waiting = self.arrivals.iter().filter_map(|it| it.number());
            self.queue.forget(waiting.fold(horizon.saturating_sub(REMEMBERED), u64::min));
        }
        if self.view.size() > MOST_FETCHED {
            self.view.forget(|number| self.queue.has_number(number));
        }
    }
}
