//! The other backers' signatures on a block.
//!
//! Any peer may send backings, and until the bundle comes nothing says whose chain they are for. So
//! they are kept unverified, in room of their sender's own, at almost no cost. Signatures are checked
//! only for a block that is under way here, and only once for each member of its chain's group.

use super::push_bounded;
use crate::context::Context;
use lattice_protocol::{Backing, BlockId, ChainName, Signed, Signers, ValidatorIndex};
use std::collections::{BTreeMap, VecDeque};

const KEPT_FOR_EACH_PEER: usize = 128;

/// The newest backings that each peer has sent, unverified.
#[derive(Default)]
pub struct Received(BTreeMap<ValidatorIndex, VecDeque<Signed<Backing>>>);

impl Received {
    /// The caller has made sure that it came from the validator that it names.
    pub fn add(&mut self, backing: Signed<Backing>) {
        let kept = self.0.entry(backing.body.validator).or_default();
        kept.retain(|earlier| earlier.body.block != backing.body.block);
        push_bounded(kept, backing, KEPT_FOR_EACH_PEER);
    }

    fn get(&self, from: ValidatorIndex, block: &BlockId) -> Option<&Signed<Backing>> {
        self.0.get(&from)?.iter().rfind(|backing| backing.body.block == *block)
    }
}

/// The verified backings of one block, by others.
#[derive(Default)]
pub struct Backings {
    /// The others who might back it, when that was last looked up.
    group: Signers,
    /// `None` for a member whose signature was false.
    checked: BTreeMap<ValidatorIndex, Option<Signed<Backing>>>,
}

impl Backings {
    pub fn is_member(&self, validator: ValidatorIndex) -> bool {
        self.group.contains(validator)
    }

    /// Whether this validator's backing would be news.
    pub fn wants(&self, from: ValidatorIndex) -> bool {
        self.is_member(from) && !self.checked.contains_key(&from)
    }

    /// Looks up the chain's group, and verifies what is new from its members.
    pub fn gather(
        &mut self,
        ctx: &Context,
        received: &Received,
        chain: &ChainName,
        block: BlockId,
    ) {
        let mut group = ctx.state.backers(&ctx.validator_set, chain);
        group.extend(ctx.state.spare_backers(&ctx.validator_set, chain));
        group.retain(|&member| member != ctx.me);
        self.group = group.iter().copied().collect();
        for member in group {
            if let Some(backing) = received.get(member, &block).filter(|_| self.wants(member)) {
                let is_sound = backing.check(&ctx.validator_set).is_ok();
                if !is_sound {
                    ctx.meters.dropped("bad_backing");
                }
                self.checked.insert(member, is_sound.then(|| backing.clone()));
            }
        }
    }

    /// Those of the present members.
    pub fn all(&self) -> impl Iterator<Item = &Signed<Backing>> {
        self.checked.values().flatten().filter(|backing| self.is_member(backing.body.validator))
    }
}
