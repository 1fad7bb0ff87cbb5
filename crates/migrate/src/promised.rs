//! R23 for R24: the blocks that a quorum may have promised by a quick proof, before any ruling.
//!
//! Only a backer and a client ever see such a proof. But each signer has the block's certificate on its
//! disk. So a successor keeps every block that could have a quick proof, and its closing rules them final.

use crate::{
    evidence::Evidence,
    successor::{Final, Revived},
};
use lattice_protocol::{BlockId, Certified, ChainName, Header, QuickProof};
use lattice_relay::{Pending, State};
use std::collections::BTreeMap;

impl Evidence {
    /// One certificate for each pending block that has any. Only a state can tell them from forgeries.
    pub fn certified(&self, state: &State) -> BTreeMap<BlockId, &Certified> {
        let mut found = BTreeMap::new();
        for certified in self.certified.values() {
            let block = state.pending_at(certified.certificate.approvals.serial);
            if let Some(block) = block.filter(|it| !found.contains_key(&it.id))
                && state.was_certified(&self.old, certified)
            {
                found.insert(block.id, certified);
            }
        }
        found
    }

    /// Proofs come first, since a block with a certificate may have lapsed in a relay block that is lost.
    pub fn keep_promised(&self, revived: &mut Revived) {
        let Some(state) = revived.state.current().cloned() else { return };
        let pending = BTreeMap::from_iter(state.pending().map(|it| (it.id, &it.header.body)));
        let known =
            |id: BlockId| pending.get(&id).copied().or(self.quick.get(&id).map(|it| &it.header));
        for top in self.highest_quick() {
            let (number, id) = revived.tip(&top.chain);
            let is_in_doubt = |it: &Final| it.ruling.block == id && !it.is_sure;
            let replaces =
                top.number == number && top.id() != id && revived.finals.iter().any(is_in_doubt);
            if top.number <= number && !replaces {
                continue;
            }
            let parent = |it: &&Header| known(it.parent).filter(|it| it.number > number);
            let line = Vec::from_iter(std::iter::successors(Some(top), parent));
            let first = line[line.len() - 1];
            revived.finals.retain(|it| {
                it.header.chain != top.chain
                    || [id, it.ruling.block].contains(&first.parent)
                    || it.is_sure && it.header.number + 1 < first.number
            });
            revived.account.lacks_relay_blocks |= !pending.contains_key(&top.id());
            line.into_iter().rev().for_each(|header| revived.rule(&self.old, header));
        }
        let certified = self.certified(&state);
        for block in state.pending() {
            let header = &block.header.body;
            if (block.approved
                || certified.contains_key(&block.id)
                || self.valid.contains(&block.id))
                && self.may_become_final(block)
                && revived.tip(&header.chain).1 == header.parent
            {
                revived.rule(&self.old, header);
            }
        }
    }

    pub fn may_become_final(&self, block: &Pending) -> bool {
        !block.is_refuted(&self.old) && !self.lapses.contains_key(&block.id)
    }

    /// Whether it is above its chain's newest finality proof.
    pub fn is_unruled(&self, header: &Header) -> bool {
        let ruled = self.proofs.get(&(header.chain.clone(), self.old.hash()));
        ruled.is_none_or(|ruled| ruled.header.number < header.number)
    }

    pub fn unruled(&self) -> impl Iterator<Item = &QuickProof> {
        self.quick.values().filter(|it| self.is_unruled(&it.header))
    }

    fn highest_quick(&self) -> impl Iterator<Item = &Header> {
        let mut all = Vec::from_iter(self.unruled().map(|it| &it.header));
        all.sort_by_key(|it| it.number);
        BTreeMap::<&ChainName, _>::from_iter(all.into_iter().map(|it| (&it.chain, it)))
            .into_values()
    }
}
