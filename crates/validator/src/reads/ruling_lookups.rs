//! Lookups that want a block's ruling, or else the denials which show that it is not owed.
//!
//! One header ends an ordinary lookup. The asker of these has the header already, so an answer
//! that brings nothing more counts as neither a record nor a denial. Their nonces tell them apart.

use crate::{
    context::Context,
    reads::{
        absence::Nonce,
        lookups::{Lookups, Reply, Waiter},
    },
    wire::{Found, Query},
};
use lattice_protocol::BlockId;

pub struct RulingLookups {
    first: Nonce,
    begun: u64,
}

impl RulingLookups {
    /// The other questions count up from `nonce`, so these begin as far from it as can be.
    pub fn apart_from(nonce: Nonce) -> Self {
        Self { first: nonce.wrapping_add(1 << 63), begun: 0 }
    }

    pub fn start(&mut self, ctx: &mut Context, all: &mut Lookups, block: BlockId, reply: Reply) {
        let nonce = self.first.wrapping_add(self.begun);
        self.begun += 1;
        all.start(ctx, nonce, Query::Block(block), Waiter::Client(reply));
    }

    /// Every answer to a lookup passes through here.
    pub fn sift(&self, found: Found) -> Found {
        let is_bare = found.record.as_ref().is_some_and(|record| record.proof.is_none());
        if is_bare && found.nonce.wrapping_sub(self.first) < self.begun {
            return Found { nonce: found.nonce, record: None, released: false };
        }
        found
    }
}
