//! What the callers of `/prepare` have asked of their bundles' envelopes.
//!
//! A body that is prepared twice can get two envelopes. The second bundle stands for the first only if
//! they differ in nothing but what its poster left to the gateway. Any other is to be prepared again,
//! which gives the first. So a wish that is forgotten costs a request, and no wrong answer.

use bytes::Bytes;
use lattice_http::{Code, Problem};
use lattice_mail::{Mailbox, Opened};
use lattice_protocol::{Digest, Header, Mail};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

const REMEMBERED: usize = 1024;

/// What the caller has chosen itself.
#[derive(Clone, Copy)]
pub(super) struct Wish {
    pub time: bool,
    pub take: bool,
}

#[derive(Clone, Default)]
pub(super) struct Wishes(Arc<Mutex<VecDeque<(blake3::Hash, Wish)>>>);

impl Wishes {
    pub fn note(&self, bundle: &Bytes, wish: Wish) {
        let (hash, mut all) = (blake3::hash(bundle), self.0.lock());
        all.push_front((hash, wish));
        all.truncate(REMEMBERED);
    }

    /// What was asked of `bundle`, by each who was given it. `None` if that is not known here.
    pub fn of(&self, bundle: &Bytes) -> Option<Asked> {
        let Opened { body, mailbox, .. } = Opened::new(bundle).ok()?;
        let hash = blake3::hash(bundle);
        let wishes = Vec::from_iter(self.0.lock().iter().filter(|it| it.0 == hash).map(|it| it.1));
        (!wishes.is_empty()).then(|| Asked { wishes, body: Mail::hash_of(&body), mailbox })
    }

    pub fn are_met(&self, bundle: &Bytes, header: &Header) -> bool {
        // Rules without mail prepare a bare body.
        header.mail.as_ref().is_some_and(|mail| Mail::hash_of(bundle) == mail.body)
            || self.of(bundle).is_some_and(|asked| asked.is_met_by(header))
    }
}

pub(super) struct Asked {
    wishes: Vec<Wish>,
    body: Digest,
    mailbox: Mailbox,
}

impl Asked {
    pub fn is_met_by(&self, header: &Header) -> bool {
        let Some(mail) = &header.mail else { return false };
        let has_its_time = self.mailbox.time_ms == mail.time_ms;
        let has_its_rows =
            Mailbox { time_ms: mail.time_ms, ..self.mailbox.clone() }.root() == mail.mailbox;
        let is_met = |wish: &Wish| (has_its_time || !wish.time) && (has_its_rows || !wish.take);
        self.wishes.iter().all(is_met) && self.body == mail.body
    }
}

/// `wrong-parent` would have its poster send the body again, on the chain's tip.
pub(super) fn has_another_envelope(taken: &Header) -> Problem {
    Code::WrongMail.because(format!(
        "block {} is {}, with the same body in another envelope; prepare it again with parent={}, \
         which gives that block's bundle",
        taken.number,
        taken.id(),
        taken.parent
    ))
}
