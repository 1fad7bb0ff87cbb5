//! What a prepared bundle asks of the block that stands for it.
//!
//! A body that is prepared twice can get two envelopes. The second bundle stands for the first only if
//! they differ in nothing but what its poster left to the gateway, which the bundle itself says. Any
//! other is to be prepared again, which gives the first.

use crate::Gateway;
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

    /// Whether the block with this header can stand for it. That block's `mailbox` is awaited only if the
    /// header does not tell: a root also covers the ledger, whose receipts are always left to the gateway.
    pub async fn is_met_by(
        &self,
        header: &Header,
        mailbox: impl Future<Output = Option<Mailbox>>,
    ) -> bool {
        let Some(mail) = &header.mail else { return false };
        let has_its_time = self.mailbox.time_ms == mail.time_ms;
        let has_its_root =
            || Mailbox { time_ms: mail.time_ms, ..self.mailbox.clone() }.root() == mail.mailbox;
        self.body == mail.body
            && (has_its_time || self.leeway.time)
            && (self.leeway.take
                || has_its_root()
                || mailbox.await.is_some_and(|it| it.rows == self.mailbox.rows))
    }
}

impl Gateway {
    pub(crate) async fn meets(&self, asked: &Asked, header: &Header) -> bool {
        Box::pin(asked.is_met_by(header, async { self.mailbox_of(header.tip()).await.ok() })).await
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

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_mail::Envelope;
    use lattice_protocol::{decode, encode};
    use lattice_relay::testing::{Net, chain};
    use std::collections::BTreeMap;

    fn opened(parent: Mailbox) -> Opened {
        Opened::new(&Envelope::new(parent, 5, Vec::new()).before(b"body")).unwrap()
    }

    /// Bug 4230.
    #[tokio::test]
    async fn a_stated_take_is_met_whatever_receipts_the_block_has_shown() {
        // One message of 53 bytes is counted for that chain.
        let runs = BTreeMap::from([(chain(1), vec![(1_u64, 53_u32)])]);
        let (rows, ledger) =
            ([(chain(1), Default::default())].into(), decode(&encode(&runs)).unwrap());
        let parent = Mailbox { time_ms: 1, rows, ledger };
        let freed = Mailbox { ledger: Default::default(), ..parent.clone() };
        let mut has_taken_more = freed.clone();
        has_taken_more.rows.values_mut().for_each(|row| row.received += 1);
        let (asked, plain) = (Asked::of(&opened(parent)), Net::new(4, 1).header(&chain(0), 1));
        for (other, is_met) in [(opened(freed), true), (opened(has_taken_more), false)] {
            let header = Header { mail: Some(other.mail().into()), ..plain.clone() };
            assert_ne!(header.mailbox(), Some(asked.mailbox.root()));
            assert_eq!(asked.is_met_by(&header, async { Some(other.mailbox) }).await, is_met);
        }
    }
}
