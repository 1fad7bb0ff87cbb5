//! Messages between chains, for a producer. `letters` finds a sender's letters, `renewal` gives them
//! proofs that still count, and `prepare` puts them into an envelope, which begins with what
//! `mailboxes` finds. `untaken` reads what validators keep of expired letters, and `room`
//! holds back what they could not keep.

mod letters;
mod mailboxes;
mod prepare;
mod renewal;
mod room;
mod untaken;

pub use lattice_mail::Cursor;
pub use prepare::{Preparation, Prepared};
pub use renewal::Shelf;

use crate::{Client, Error, Ran, RunError, Runner, Work, blocking, sizes::Size};
use bytes::Bytes;
use lattice_executor::{Mail, mail::Outbox};
use lattice_mail::{Envelope, Flaw, Opened};
use lattice_protocol::{ChainName, ChainProof, Head, Header, PartCount, Rules};
use lattice_sandbox::Spent;
use std::time::Duration;

impl From<Flaw> for RunError {
    fn from(flaw: Flaw) -> Self {
        Self::Invalid(flaw.to_string())
    }
}

fn with_mail(rules: Spent, envelope: &Envelope) -> Spent {
    [rules, Spent::native(envelope.cost().time())].into_iter().sum()
}

impl Runner {
    /// Whether their blocks must be prepared. So must any block whose parent has a mailbox.
    pub fn uses_mail(rules: &Rules) -> bool {
        lattice_executor::uses_mail(&rules.module)
    }

    fn run_body(
        &self,
        rules: &Rules,
        parent_head: Head,
        envelope: &Envelope,
        body: &Bytes,
    ) -> Result<(Ran, Spent, Outbox), RunError> {
        let mail = Mail { desk: envelope.desk(), fuel: envelope.cost().fuel() };
        self.execute(rules, parent_head, body.clone(), PartCount::ONE, Some(mail))
    }

    /// As [`Self::run_timed`], for a bundle with mail. It does not verify the letters.
    pub fn run_opened(
        &self,
        rules: &Rules,
        parent_head: Head,
        opened: &Opened,
    ) -> Result<(Ran, Duration), RunError> {
        self.run_with_mail(rules, parent_head, opened).map(|(ran, spent)| (ran, spent.counted))
    }

    pub(crate) fn run_with_mail(
        &self,
        rules: &Rules,
        parent_head: Head,
        opened: &Opened,
    ) -> Result<(Ran, Spent), RunError> {
        let (ran, spent, outbox) =
            self.run_body(rules, parent_head, &opened.envelope, &opened.body)?;
        opened.envelope.agrees_with(outbox)?;
        Ok((ran, with_mail(spent, &opened.envelope)))
    }

    /// The same, as [`Self::run_within`].
    pub fn run_opened_within(
        &self,
        rules: &Rules,
        parent_head: Head,
        opened: &Opened,
        time: (Work, u32),
    ) -> Result<Ran, RunError> {
        let bytes = opened.envelope.cost().bytes + opened.body.len();
        Self::within(rules, time, bytes, || self.run_with_mail(rules, parent_head, opened))
    }
}

impl Client {
    /// Runs any block as its checkers would, and blocks for that long. It does not compare the heads.
    pub fn run_block(
        &self,
        rules: &Rules,
        header: &Header,
        bundle: Bytes,
    ) -> Result<Ran, RunError> {
        Ok(self.time_block(rules, header, bundle)?.0)
    }

    pub(crate) fn time_block(
        &self,
        rules: &Rules,
        header: &Header,
        bundle: Bytes,
    ) -> Result<(Ran, Spent), RunError> {
        if header.mail.is_none() {
            return self.runner().run_plain(rules, header.parent_head, bundle, header.parts);
        }
        let opened =
            Opened::checked(header, &bundle, rules.limits.fuel, || Runner::uses_mail(rules))?;
        opened.envelope.verify(self.validator_set(), &header.chain)?;
        self.runner().run_with_mail(rules, header.parent_head, &opened)
    }

    /// The time of a final relay block, of height `least` or later.
    pub async fn relay_time(&self, chain: &ChainName, least: u64) -> Result<u64, Error> {
        let headers = self.chain_proof(chain, least).await?.finality_certificate.headers;
        Ok(headers.last().map_or(0, |header| header.time_ms))
    }

    pub(crate) async fn chain_proof(
        &self,
        name: &ChainName,
        least: u64,
    ) -> Result<ChainProof, Error> {
        let path = &format!("/v1/chains/{name}/proof?hint=true&min_height={least}&");
        let ask = |at| async move {
            let proof: ChainProof = self.poll(Size::Proof, at, path, Duration::ZERO).await?;
            if proof.chain.name != *name || proof.height() < least {
                return Err(Error::lie("that is not the proof that was asked for"));
            }
            let validator_set = self.validator_set().clone();
            blocking(move || proof.verify(&validator_set).map(|()| proof).map_err(Error::lie)).await
        };
        self.first(ask).await
    }
}
