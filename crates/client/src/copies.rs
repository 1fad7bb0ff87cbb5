//! What validators keep for good, and copy from each other: idle chains' proofs and mailboxes.
//!
//! One that still seeks its own copy tells a client to try again. If it told its peers the same, those
//! who all lack a thing would wait for each other for ever. So they ask with `copy=true`, and its
//! denial then says only that it has none.

use crate::{Client, Code, Error, quorum_query::Care};
use lattice_mail::Mailbox;
use lattice_protocol::{ChainName, Digest, Proof, ValidatorIndex};
use std::time::Duration;

const COPY: &str = "copy=true&";

impl Client {
    /// [`Self::idle_mailbox`], for a validator that asks its peers.
    pub async fn copy_of_mailbox(&self, root: Digest) -> Result<Mailbox, Error> {
        self.anybodys("mailbox", |at| self.mailbox_at(at, root, COPY)).await
    }

    /// [`Self::final_block`], for a validator that asks its peers.
    pub async fn copy_of_tip(&self, chain: &ChainName, number: u64) -> Result<Proof, Error> {
        let ask = |at| async move {
            self.verified(
                self.claimed_final_block(at, (chain, number), COPY, Duration::ZERO).await?,
            )
            .await
        };
        self.anybodys("proof", ask).await
    }

    /// A denial takes a quorum, and comes only once everybody was asked. A hasty client asks a few.
    pub(crate) async fn anybodys<T, F: Future<Output = Result<T, Error>>>(
        &self,
        what: &str,
        ask: impl Fn(ValidatorIndex) -> F,
    ) -> Result<T, Error> {
        let mut denials = 0;
        let judge = |answer: Result<T, Error>| {
            denials += usize::from(answer.as_ref().is_err_and(Error::is_lasting));
            answer.ok()
        };
        let found = match self.1 {
            Care::Hasty => {
                self.quorum_query((1, self.some(self.witnesses())), self.silence(), ask, judge)
                    .await
            }
            _ => self.survey(1, ask, judge).await,
        };
        Ok(found.ok_or_else(|| match denials >= self.validator_set().thresholds().quorum() {
            true => Code::NoRecord.because(format!("no validator that answers has that {what}")),
            false => Code::Unavailable.because(format!("too few validators answer for the {what}")),
        })?)
    }
}
