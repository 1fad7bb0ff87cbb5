//! What a prepared bundle asks of the block that stands for it.
//!
//! A body that is prepared twice can get two envelopes. The second bundle stands for the first only if
//! they differ in nothing but what its poster left to the gateway, which the bundle itself says. Any
//! other is to be prepared again, which gives the first.

use lattice_http::{Code, Problem};
use lattice_mail::{Leeway, Mailbox, Opened};
use lattice_protocol::{Digest, Header, Mail};

/// The rules that a post asks for.
#[derive(Clone, Copy, serde::Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Wanted {
    Newest,
    /// Of the terms, or of their module.
    Hash(Digest),
}

impl TryFrom<String> for Wanted {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.as_str() {
            "newest" => Ok(Self::Newest),
            _ => text.parse().map(Self::Hash).map_err(|_| "it is 64 hex digits, or `newest`"),
        }
    }
}

impl Wanted {
    pub fn hash(self) -> Option<Digest> {
        if let Self::Hash(hash) = self { Some(hash) } else { None }
    }
}

pub(super) struct Asked {
    leeway: Leeway,
    body: Digest,
    mailbox: Mailbox,
}

impl Asked {
    pub fn of(Opened { envelope, body, mailbox }: &Opened) -> Self {
        Self { leeway: envelope.leeway, body: Mail::hash_of(body), mailbox: mailbox.clone() }
    }

    pub async fn in_bundle(bundle: bytes::Bytes) -> Option<Self> {
        lattice_client::blocking(move || Opened::new(&bundle).ok().as_ref().map(Self::of)).await
    }

    pub fn is_met_by(&self, header: &Header) -> bool {
        let Some(mail) = &header.mail else { return false };
        let has_its_time = self.mailbox.time_ms == mail.time_ms;
        let has_its_rows =
            Mailbox { time_ms: mail.time_ms, ..self.mailbox.clone() }.root() == mail.mailbox;
        self.body == mail.body
            && (has_its_time || self.leeway.time)
            && (has_its_rows || self.leeway.take)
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
