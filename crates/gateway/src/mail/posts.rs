//! What the gateway checks of a bundle's mail before it signs. A block that the relay chain will not
//! take would hold up all that is queued behind it.

use super::wrong;
use crate::Gateway;
use bytes::Bytes;
use lattice_client::{Runner, blocking};
use lattice_http::{Code, Problem};
use lattice_mail::{Envelope, Flaw, Opened};
use lattice_producer::Post;
use lattice_protocol::{BlockId, Digest, LEAST_MAIL_LIMITS, Limits, Mail, PartCount};

impl Gateway {
    /// False only if neither the post nor its chain is known to have any.
    pub(crate) fn may_have_mail(&self, post: &Post) -> bool {
        let state = self.state.borrow();
        let top = state.core.top().and_then(|it| state.core.header(it.id));
        Envelope::is_before(post.bundle.bytes())
            || top.is_some_and(|it| it.mail.is_some())
            || self.office.held.borrow().number > 0
    }

    /// For a bundle that is to be block `number`. A whole envelope is never taken for part of a body: the
    /// bundle would have another line than under rules with mail, and could be called lost.
    pub(crate) async fn vet_post(
        &self,
        bundle: &Bytes,
        (number, parent): (u64, BlockId),
        rules: Digest,
        parts: PartCount,
    ) -> Result<(), Problem> {
        if !Envelope::is_before(bundle) {
            return Err(wrong(
                "the chain has a mailbox, so each of its blocks must be prepared first",
            ));
        }
        let before = self.header_for_mail(number - 1, parent).await?.and_then(|it| it.mailbox());
        let uses_mail =
            before.is_some() || Runner::uses_mail(&self.rules_soon(number, rules).await?.rules);
        let (validator_set, chain, bundle) =
            (self.client.validator_set().clone(), self.chain.clone(), bundle.clone());
        let open = move || {
            let invalid = |flaw: Flaw| Code::InvalidBlock.because(flaw);
            let opened = match Opened::new(&bundle) {
                Ok(_) if !uses_mail => {
                    return Err(wrong(
                        "the chain's rules take no envelope; prepare the body again",
                    ));
                }
                Err(_) if !uses_mail => return Ok(None),
                opened => opened.map_err(invalid)?,
            };
            opened.envelope.verify(&validator_set, &chain).map_err(invalid)?;
            (parts == PartCount::ONE)
                .then(|| Some((opened.mail(), opened)))
                .ok_or(invalid(Flaw::Parts))
        };
        let Some((mail, opened)) = blocking(open).await? else { return Ok(()) };
        if mail.parent_mailbox != before.unwrap_or(Digest::ZERO) {
            return Err(wrong("the bundle was prepared for another parent"));
        }
        let terms = self.terms().await?;
        let named = terms.choices(number).find(|it| it.hash == rules);
        self.vet_mail(named.unwrap_or(terms.rules_at(number)).limits, number, &mail).await?;
        self.client.confirm_room((&self.chain, number), &opened).await?;
        self.office.remember(mail.mailbox, &opened.mailbox);
        Ok(())
    }

    /// R20, as far as it can be told now.
    pub(super) async fn vet_mail(
        &self,
        limits: Limits,
        number: u64,
        mail: &Mail,
    ) -> Result<(), Problem> {
        let now_ms = self.relay_time(mail.time_ms).await?;
        let epochs = match self.inheritance.queued().iter().any(|(it, _)| it.0 == number) {
            true => self.client.validator_set().old_letter_epochs(now_ms),
            false => self.client.validator_set().letter_epochs(now_ms),
        };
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
