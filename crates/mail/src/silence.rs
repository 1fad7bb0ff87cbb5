//! The proof that one chain has sent nothing to another. No letter shows that, since it needs a row.

use crate::{Finality, Flaw, Mailbox};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, ValidatorSet};

/// A final block, and its whole mailbox. It goes from one gateway to another, and into no block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Silence {
    pub finality: Finality,
    pub mailbox: Mailbox,
}

impl Silence {
    /// Whether the block is final, and its chain had sent nothing to `to` by then.
    pub fn verify(&self, validator_set: &ValidatorSet, to: &ChainName) -> Result<(), Flaw> {
        let header = self.finality.header();
        if self.mailbox.sent(to) > 0 || header.mailbox() != Some(self.mailbox.root()) {
            return Err(Flaw::Forged(header.chain.clone()));
        }
        Ok(self.finality.verify(validator_set)?)
    }
}
