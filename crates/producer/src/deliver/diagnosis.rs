//! When a block that gets nowhere is dropped. Backers' refusals are only the reason to ask, since a group
//! may be all liars. It takes a proof, a run on this machine, or the word of `faulty` + 1.

use super::delivery::{Delivery, MOST_BACKERS};
use crate::{
    Producer,
    event::{Answer, Ask, Job, Output, Run},
    queue::Entry,
    record::{Bundle, Cause, PostId},
    view::Proven,
};
use lattice_http::Code;
use lattice_protocol::{Header, RulingKind};

impl Producer {
    pub(super) fn diagnose(
        &mut self,
        proven: &Proven,
        post: PostId,
        delivery: &mut Delivery,
        bundle: &Bundle,
    ) {
        // Holders may have no other signature than a certificate's. Another gateway's key can retire
        // without this one's, and a start takes up no block of a retired key.
        let candidate =
            delivery.candidate.as_ref().filter(|it| it.header.key == delivery.header.key);
        if let Some(tick) = candidate.map(|it| it.saved.tick).filter(|_| !delivery.is_stored) {
            delivery.is_stored = matches!(self.asks.want(Ask::Recent(tick)), Some(Ok(_)));
        }
        if self.queue.is_live(post)
            && let Some(cause) = (self.by_ruling(delivery))
                .or_else(|| self.by_runs(proven, delivery, bundle))
                .or_else(|| self.by_terms(proven, delivery))
        {
            self.drop_post(post, cause);
        }
    }

    fn by_ruling(&mut self, delivery: &Delivery) -> Option<Cause> {
        (delivery.is_accused && delivery.inquires).then_some(())?;
        let Ok(Answer::Proof(proof)) = self.asks.want(Ask::Ruling(delivery.block))? else {
            return None;
        };
        let kind = proof.ruling.kind;
        let goes_on = kind == RulingKind::Lapsed && self.give_more_time(&delivery.header.body);
        (!goes_on).then_some(Cause::Ruled(kind))
    }

    /// Returns whether the block's time was only measured here, so that its post can have more.
    fn give_more_time(&mut self, header: &Header) -> bool {
        let post = PostId::of(header);
        let is_open = |it: &Entry| it.newest().signed.wishes.cpu_ms.is_none();
        let is_measured = header.cpu_ms.is_some() && self.queue.get(post).is_some_and(is_open);
        if is_measured {
            self.timing.decline(post);
            self.is_due(self.now.ms() + 1);
        }
        is_measured
    }

    /// The chain's proof does not show all that the terms ask, such as the age of a block's mail.
    fn by_terms(&mut self, proven: &Proven, delivery: &Delivery) -> Option<Cause> {
        (delivery.is_refused && delivery.inquires).then_some(())?;
        let Ok(Answer::Refusal(why)) = self.asks.want(Ask::Refusal(delivery.block))? else {
            return None;
        };
        (!self.note_refused(proven, &delivery.header.body)).then_some(Cause::Barred(why))
    }

    /// A large network has `faulty` + 1 backers only in dozens of groups. So most of one group will do, if
    /// the block overruns its time here too.
    fn by_runs(&mut self, proven: &Proven, delivery: &Delivery, bundle: &Bundle) -> Option<Cause> {
        let too_slow = |whom| Cause::Slow(format!("it is too slow for its backers: {whom}"));
        let slow_backers = delivery.slow_backers();
        let (header, faulty) = (&delivery.header.body, proven.validator_set.thresholds().faulty());
        if slow_backers > faulty.min(1) && self.give_more_time(header) {
            return None;
        } else if slow_backers > faulty {
            return Some(too_slow("more than a third of the validators have declined it".into()));
        }
        let is_suspect = slow_backers >= MOST_BACKERS;
        (delivery.is_accused || is_suspect).then_some(())?;
        match self.jobs.want(Job::Rules(Run::of(header, bundle.clone(), is_suspect)))? {
            Ok(Output::Head(found, _)) if found != header.head => {
                Some(Cause::Flaw(format!("wrong head: the chain's rules give {found}")))
            }
            Err(why) if why.code == Code::InvalidBlock => Some(Cause::Flaw(why.detail)),
            Err(why) if why.code == Code::TooSlow && is_suspect => Some(too_slow(why.detail)),
            _ => None,
        }
    }
}
