//! What the gateway checks of a bundle's mail before it signs. A block that the relay chain will not
//! take would hold up all that is queued behind it.

use super::wrong;
use crate::Gateway;
use bytes::Bytes;
use lattice_client::{Runner, Work, blocking};
use lattice_http::{Code, Problem, wire::ChainInfo};
use lattice_mail::{Envelope, Flaw, Opened};
use lattice_protocol::{Digest, LEAST_MAIL_LIMITS, Limits, Mail, PartCount, Tip};

impl Gateway {
    async fn uses_mail(&self, terms: &ChainInfo, number: u64) -> Result<bool, Problem> {
        Ok(Runner::uses_mail(&self.rules_soon(number, terms.rules_at(number).hash).await?))
    }

    /// The mail of a posted bundle, if it has any. A whole envelope is never taken for part of a body:
    /// the bundle would have another line than under rules with mail, and could be called lost.
    pub(crate) async fn open_post(
        &self,
        terms: &ChainInfo,
        parent: Tip,
        bundle: &Bytes,
        work: Work,
    ) -> Result<Option<(Opened, Mail)>, Problem> {
        let number = parent.number + 1;
        if !Envelope::is_before(bundle) {
            let known =
                self.ledger.borrow().alive.get(&parent.number).and_then(|it| it.header.mailbox());
            if known.is_some() || self.office.held.borrow().number > 0 {
                return Err(wrong(
                    "the chain has a mailbox, so each of its blocks must be prepared first",
                ));
            }
            return Ok(None);
        }
        let before = self.header_for_mail(parent).await?.and_then(|it| it.mailbox());
        if before.is_none() && !self.uses_mail(terms, number).await? {
            let bundle = bundle.clone();
            return match blocking(move || Opened::new(&bundle)).await {
                Ok(_) => Err(wrong("the chain's rules take no envelope; prepare the body again")),
                Err(_) => Ok(None),
            };
        }
        let (validator_set, chain, bundle) =
            (self.client.validator_set().clone(), self.chain.clone(), bundle.clone());
        let open = move || {
            let opened = Opened::new(&bundle)?;
            opened.envelope.verify(&validator_set, &chain)?;
            (work.parts == PartCount::ONE).then(|| (opened.mail(), opened)).ok_or(Flaw::Parts)
        };
        let (mail, opened) =
            blocking(open).await.map_err(|flaw| Code::InvalidBlock.because(flaw))?;
        if mail.parent_mailbox != before.unwrap_or(Digest::ZERO) {
            return Err(wrong("the bundle was prepared for another parent"));
        }
        self.vet_mail(terms.rules_at(number).limits, &mail).await?;
        self.client.confirm_room((&self.chain, number), &opened).await?;
        self.office.remember(mail.mailbox, &opened.mailbox);
        Ok(Some((opened, mail)))
    }

    /// R20, as far as it can be told now.
    pub(super) async fn vet_mail(&self, limits: Limits, mail: &Mail) -> Result<(), Problem> {
        let now_ms = self.relay_time(mail.time_ms).await?;
        let epochs = self.client.validator_set().letter_epochs(now_ms);
        let Limits { fuel, bundle_bytes, .. } = LEAST_MAIL_LIMITS;
        if !limits.allow_mail() {
            Err(wrong(format!(
                "a chain with mail needs limits of at least {bundle_bytes} bytes and {fuel} fuel"
            )))
        } else if mail.time_ms > now_ms {
            Err(wrong(format!(
                "the block's time is {}, and relay time is only {now_ms}",
                mail.time_ms
            )))
        } else if mail.until_ms.is_some_and(|until_ms| until_ms < now_ms) {
            Err(wrong("the block's time is older than its rules allow; prepare it again"))
        } else if mail.epoch.is_some_and(|epoch| !epochs.contains(&epoch)) {
            Err(wrong("the proofs of the block's letters no longer count; prepare it again"))
        } else {
            Ok(self.client.confirm_receivers(&mail.opens).await?)
        }
    }
}
