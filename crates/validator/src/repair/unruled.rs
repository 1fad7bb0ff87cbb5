//! What repair may store of blocks that have no ruling.
//!
//! Nothing proves that such a block was ever saved. Liars can invent one and serve its chunks, and a
//! producer can give each holder a different one, which all the others would then copy. So repair
//! takes them no faster than holders take the chain's new blocks, unless two thirds hold them.

use crate::{
    bucket::ChainBuckets,
    context::Context,
    disk::ages::{life_ms, slack_ms},
};
use lattice_protocol::SignedHeader;
use lattice_relay::State;

/// Under which of its chain's terms holders could have taken a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// None that the relay chain remembers.
    Stranger,
    FormerProducer,
    Producer,
}

impl Origin {
    pub fn of(state: &State, header: &SignedHeader) -> Self {
        match state.chain(&header.body.chain) {
            Some(chain) if header.body.bundle_bytes > chain.largest_bundle_bytes => Self::Stranger,
            Some(chain) if chain.producers.contains(&header.key) => Self::Producer,
            Some(chain) if chain.was_producer(&header.key) => Self::FormerProducer,
            _ => Self::Stranger,
        }
    }
}

/// Each chain has two, so that a stolen key that was retired cannot crowd its producers out.
pub struct Allowances {
    producers: ChainBuckets,
    others: ChainBuckets,
}

impl Default for Allowances {
    fn default() -> Self {
        Self { producers: ChainBuckets::for_repair(), others: ChainBuckets::for_repair() }
    }
}

impl Allowances {
    fn of(&mut self, ctx: &Context, header: &SignedHeader) -> &mut ChainBuckets {
        match Origin::of(&ctx.state, header) {
            Origin::Producer => &mut self.producers,
            _ => &mut self.others,
        }
    }

    /// After a loss of data, all that the chain could have saved in a chunk's life may be owed.
    pub fn has_room(&mut self, ctx: &Context, header: &SignedHeader, may_have_lost: bool) -> bool {
        let params = ctx.validator_set.params();
        let advance_ms = if may_have_lost { life_ms(params) } else { slack_ms(params) };
        let buckets = self.of(ctx, header);
        let wait_ms = |chain| buckets.wait(ctx.now, chain, &header.key);
        ctx.state.chain(&header.body.chain).is_some_and(|chain| wait_ms(chain) <= advance_ms)
    }

    /// Only what is stored is charged, so blocks that cannot be rebuilt crowd nothing out.
    pub fn charge(&mut self, ctx: &Context, header: &SignedHeader) {
        if let Some(chain) = ctx.state.chain(&header.body.chain) {
            self.of(ctx, header).charge(ctx.now, chain, chain.shortest_interval_ms.into());
        }
    }
}

#[cfg(test)]
mod tests;
