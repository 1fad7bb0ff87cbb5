//! Finding the block with which a post can follow its parent.
//!
//! If it has none, it is signed again. That one step covers a new epoch, new terms, a declined time, and a
//! parent that another gateway has had included under another id. If its envelope is what no longer fits,
//! its body is prepared again first. Its number and line stay the same, so only one of its blocks can be final.

use crate::{
    Producer,
    event::{Answer, Ask, Job, Output, Renewal},
    path::Parent,
    queue::Entry,
    record::{Bundle, Cause, PostId, Record, Signed, Wishes},
    sign::Draft,
    terms,
    timing::Declared,
    view::Proven,
};
use lattice_http::{Code, Problem};
use lattice_protocol::{Digest, Header, Mail, Tip};
use std::collections::BTreeMap;

/// So many envelopes of one post may grow too old. Its rules then allow less time than the network needs.
const MOST_REFUSALS: u32 = 16;

/// The posts whose envelopes a third and one have refused: the last such turn, and how many there were.
#[derive(Default)]
pub(crate) struct Refused(BTreeMap<PostId, (u64, u32)>);

impl Producer {
    /// The block of `post` that can follow `parent`. If it has none, one is made, or it is dropped.
    pub(crate) fn fit(&mut self, proven: &Proven, post: PostId, parent: Parent) -> Option<Parent> {
        // The records have no signatures, so the queue waits for whichever key is a producer's.
        if let Err(why) = terms::may_sign(&proven.chain, self.key.public()) {
            self.path.hitch = Some(why);
            return None;
        }
        let entry =
            self.queue.get(post).filter(|_| terms::is_within_queue(&proven.chain, post.number))?;
        if let Some(block) = entry.candidates().find(|it| self.fits(proven, parent, &it.signed)) {
            let header = &block.signed.header;
            let tip = Tip { number: post.number, id: block.id, head: header.head, line: post.line };
            return Some(Parent { tip, rules: Some(header.rules) });
        }
        let turn = entry.turn();
        // One that did not fit would be made again in every pass.
        let made = self.sign_again(proven, post, parent)?.and_then(|made| {
            let unfit = || Code::InvalidBlock.because("no block that is made for it fits");
            self.fits(proven, parent, &made.0).then_some(made).ok_or_else(unfit)
        });
        match made {
            Ok((signed, _)) if signed.turn == turn => _ = self.write(Record::Signed(signed)),
            Ok((signed, bundle)) => _ = self.write_post(signed, &bundle),
            Err(why) if why.code.is_passing() => self.path.hitch = Some(why),
            Err(why) => {
                let why = format!("it must be signed again, but {}", why.detail);
                self.drop_post(post, Cause::Barred(why));
            }
        }
        None
    }

    fn fits(&self, proven: &Proven, parent: Parent, signed: &Signed) -> bool {
        let Signed { epoch, header, wishes, .. } = signed;
        *epoch == proven.epoch()
            && header.extends(&parent.tip)
            && (header.cpu_ms == wishes.cpu_ms || !self.needs_all_its_time(PostId::of(header)))
            && terms::allows(&proven.chain, parent, header)
            && self.has_a_fit_envelope(parent, signed)
    }

    /// Without its parent's header, validators' refusal will tell.
    fn has_a_fit_envelope(&self, parent: Parent, Signed { header, turn, .. }: &Signed) -> bool {
        let Some(mail) = &header.mail else { return true };
        let is_left_by = |it: &Header| it.mailbox().unwrap_or(Digest::ZERO) == mail.parent_mailbox;
        self.view.header(parent.tip.id).is_none_or(is_left_by)
            && self.refused.0.get(&PostId::of(header)).is_none_or(|(last, _)| last < turn)
    }

    /// A post that has had it once keeps it, so a restart offers no block that was declined.
    fn needs_all_its_time(&self, post: PostId) -> bool {
        let has_had_it = |entry: &Entry| {
            entry.candidates().any(|it| it.signed.header.cpu_ms == it.signed.wishes.cpu_ms)
        };
        self.timing.is_declined(post) || self.queue.get(post).is_some_and(has_had_it)
    }

    /// With the block's bundle. `None` while that is under way.
    fn sign_again(
        &mut self,
        proven: &Proven,
        post: PostId,
        parent: Parent,
    ) -> Option<Result<(Signed, Bundle), Problem>> {
        let entry = self.queue.get(post)?;
        let block = entry.newest().clone();
        let Signed { turn, header, module, wishes, .. } = &block.signed;
        let terms = match terms::instead(&proven.chain, parent, header, *module, wishes) {
            Ok(terms) => terms,
            Err(why) => return Some(Err(why)),
        };
        let read = Ask::Bundle(block.signed.bundle_key(), None);
        self.asks.keep(&read);
        self.log.durable(block.written)?;
        let Ok(Answer::Bundle(bundle)) = self.asks.want(read)? else { return None };
        let is_same_run = (header.parent_head, header.rules) == (parent.tip.head, terms.hash);
        let whole = self.needs_all_its_time(post).then_some(Declared::Fixed(wishes.cpu_ms));
        let as_before = is_same_run.then_some(Declared::Fixed(header.cpu_ms));
        let draft = Draft {
            turn: *turn,
            post,
            parent: parent.tip,
            terms,
            bundle: bundle.clone(),
            wishes: Wishes { head: self.queue.kept_head(post), ..*wishes },
            head: is_same_run.then_some(header.head),
            declared: whole.or(as_before).unwrap_or(Declared::Measured),
            mail: header.mail.clone(),
        };
        // A head that is only guessed must not come to count as stated.
        let as_posted = |(signed, bundle)| (Signed { wishes: *wishes, ..signed }, bundle);
        if self.has_a_fit_envelope(parent, &block.signed) {
            match self.sign(proven, draft.clone())? {
                Err(why) if header.mail.is_some() && !why.code.is_passing() => {}
                signed => return Some(signed.map(|it| as_posted((it, bundle)))),
            }
        }
        let declared = whole.unwrap_or(self.declared(proven, *wishes, &terms));
        Some(self.prepare_again(proven, Draft { declared, ..draft })?.map(as_posted))
    }

    /// It begins a new turn, since all blocks of one turn share their bundle.
    fn prepare_again(
        &mut self,
        proven: &Proven,
        old: Draft,
    ) -> Option<Result<(Signed, Bundle), Problem>> {
        let (bundle, rules, head) = (old.bundle.clone(), old.terms.hash, old.wishes.head);
        let (number, Tip { id: parent, head: parent_head, .. }) = (old.post.number, old.parent);
        let stated = self.queue.stated(old.post);
        let renewal = Renewal { bundle, number, parent, parent_head, rules, head, stated };
        let (bundle, mail, head) = match self.jobs.want(Job::Prepare(renewal))? {
            Ok(Output::Prepared(bundle, mail, head)) => (bundle, Some(mail), Some(head)),
            Ok(_) => panic!("the edge has given the output of another job"),
            Err(why) => return Some(Err(why)),
        };
        let body = |mail: &Option<Box<Mail>>| mail.as_ref().map(|it| it.body);
        assert_eq!(body(&mail), body(&old.mail), "the edge has prepared another body");
        let draft =
            Draft { turn: self.queue.next_turn(), bundle: bundle.clone(), mail, head, ..old };
        Some(self.sign(proven, draft)?.map(|signed| (signed, bundle)))
    }

    /// Takes validators' word that a block's envelope will never do. Returns whether its post goes on.
    pub(crate) fn note_refused(&mut self, proven: &Proven, header: &Header) -> bool {
        let post = PostId::of(header);
        let Some(turn) = header.mail.as_ref().and(self.queue.get(post)).map(Entry::turn) else {
            return false;
        };
        let (last, count) = self.refused.0.get(&post).copied().unwrap_or_default();
        if last < turn && count >= MOST_REFUSALS {
            self.refused.0.remove(&post);
            return false;
        }
        // A later envelope would only grow old in the same queue. The first shows whether it can have one.
        let is_next = post.number == self.view.included_tip(proven).number + 1;
        if last < turn && (count == 0 || is_next && self.is_rate_due(&proven.chain)) {
            let first = PostId::first_at(self.final_number());
            self.refused.0 = self.refused.0.split_off(&first);
            self.refused.0.insert(post, (turn, count + 1));
            self.is_due(self.now.ms() + 1);
        }
        true
    }
}
