//! R20: the relay chain checks all of a block's mail that its bundle cannot show. It sees no message.

use crate::{Chain, Refusal, Rejection, State};
use lattice_protocol::{ChainName, Digest, Header, LEAST_MAIL_LIMITS, Mail, ValidatorSet};

/// A producer may have seen later relay blocks than its backers have. A block that is earlier than
/// this would wait in queues that all chains share.
const EARLY_MS: u64 = 5000;

/// Why a block's mail keeps it off the relay chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongMail {
    #[error("the block does not start from its parent's mailbox")]
    Mailbox,
    #[error(
        "a chain with mail needs limits of at least {} bytes and {} fuel",
        LEAST_MAIL_LIMITS.bundle_bytes,
        LEAST_MAIL_LIMITS.fuel
    )]
    Limits,
    #[error("the block sends to {0}, and no chain of that name is registered")]
    Receiver(ChainName),
    #[error("the block's time is older than its rules allow; prepare it again")]
    Time,
    #[error("the block's letters have proofs of epoch {0}, which do not count; prepare it again")]
    Epoch(u32),
}

impl State {
    pub(crate) fn vet_mail(&self, chain: &Chain, header: &Header) -> Result<(), Refusal> {
        let named = header.mail.as_ref().map_or(Digest::ZERO, |mail| mail.parent_mailbox);
        if header.extends(&chain.included) && named != self.included_mailbox(chain) {
            return Err(WrongMail::Mailbox.into());
        }
        let Some(Mail { until_ms, opens, .. }) = header.mail.as_deref() else { return Ok(()) };
        let is_invented = |name: &&ChainName| self.chain(name).is_none() && !self.is_away(name);
        if !chain.rules_of(header).rules.limits.allow_mail() {
            Err(WrongMail::Limits.into())
        } else if let Some(name) = opens.iter().find(is_invented) {
            Err(WrongMail::Receiver(name.clone()).into())
        } else if until_ms.is_some_and(|until_ms| until_ms < self.time_ms) {
            Err(WrongMail::Time.into())
        } else {
            Ok(())
        }
    }

    /// The one part of [`Self::admit`] that needs the genesis.
    pub fn admit_letters(
        &self,
        validator_set: &ValidatorSet,
        header: &Header,
    ) -> Result<(), Refusal> {
        let epoch = header.mail.as_ref().and_then(|mail| mail.epoch);
        let epochs =
            || match self.chain(&header.chain).is_some_and(|it| it.may_be_old(header.number)) {
                true => validator_set.old_letter_epochs(self.time_ms),
                false => validator_set.letter_epochs(self.time_ms),
            };
        let is_void =
            |epoch: &u32| !epochs().contains(epoch) && self.pending_block(&header.id()).is_none();
        epoch.filter(is_void).map_or(Ok(()), |epoch| Err(WrongMail::Epoch(epoch).into()))
    }

    /// It follows from the pending blocks, so it goes back with the tip when those are dropped.
    fn included_mailbox(&self, chain: &Chain) -> Digest {
        let newest = chain.serials.last().map(|serial| &self.pending[serial].header.body);
        newest.map_or(chain.mailbox, Header::mailbox).unwrap_or(Digest::ZERO)
    }

    fn early_ms(&self, header: &Header) -> u64 {
        header.mail.as_ref().map_or(0, |mail| mail.time_ms.saturating_sub(self.time_ms))
    }

    pub(crate) fn vet_time_to_back(&self, header: &Header) -> Result<(), Refusal> {
        let ahead_ms = self.early_ms(header);
        (ahead_ms <= EARLY_MS).then_some(()).ok_or(Refusal::Early { ahead_ms })
    }

    pub(crate) fn vet_time_to_include(&self, header: &Header) -> Result<(), Rejection> {
        match self.early_ms(header) {
            0 => Ok(()),
            1..=EARLY_MS => Err(Rejection::Awaits("its time")),
            _ => Err(Rejection::OutOfRange("the block's time")),
        }
    }
}
