//! The [places](Place) above each chain's final tip, from which a block's stage is proven.

use crate::{
    Chain, Pending, State,
    shared::{Commit, Shared, write},
};
use lattice_protocol::{
    ChainProof, Digest, Dropped, OpenPlace, Place, Places, merkle::Tree, window,
};

impl Commit for Dropped {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, self);
    }

    fn digest(&self) -> Digest {
        Place::dropped_digest(self)
    }
}

impl State {
    /// The pending block that comes so many after the one which follows the final tip.
    fn nth_pending(&self, chain: &Chain, index: u64) -> Option<&Pending> {
        Some(self.pending.get(chain.serials.get(usize::try_from(index).ok()?)?)?)
    }

    /// With their tree, unless there are none. It is also asked of snapshots that may be forged.
    pub(crate) fn places(&self, chain: &Chain) -> (Places, Option<Tree>) {
        let tip = chain.finalized.number;
        let count = chain.drops.keys().next_back().map_or(0, |last| last.saturating_sub(tip));
        let count = count.max(chain.serials.len() as u64).min(window(1));
        let leaf = |index| {
            let block = self.nth_pending(chain, index);
            let dropped =
                chain.drops.get(&tip.saturating_add(1 + index)).map_or(Digest::ZERO, Shared::hash);
            Place::leaf_of(block.map(|it| it.id), block.map(Pending::timeline).as_ref(), dropped)
        };
        let tree = (count > 0).then(|| Tree::new((0..count).map(leaf).collect()));
        (Places { count, root: tree.as_ref().map_or(Digest::ZERO, Tree::root) }, tree)
    }

    /// The place of a number above the final tip, and its witness. `proof` must be of this state.
    pub fn open_place(&self, proof: ChainProof, number: u64) -> Option<(Place, OpenPlace)> {
        let chain = self.chain(&proof.chain.name)?;
        let index = number.checked_sub(chain.finalized.number + 1)?;
        let (block, (places, tree)) = (self.nth_pending(chain, index), self.places(chain));
        let place = Place {
            pending: block.map(|it| it.id),
            timeline: block.map(Pending::timeline),
            dropped: chain.drops.get(&number).map(|it| Dropped::clone(it)).unwrap_or_default(),
        };
        let tree = tree.filter(|_| index < places.count);
        let path = tree.map(|tree| tree.path(index as usize)).unwrap_or_default();
        Some((place, OpenPlace { chain: proof, places, path, closed: self.closed_root() }))
    }
}
