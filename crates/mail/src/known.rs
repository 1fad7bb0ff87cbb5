//! Some subtrees of one log, with their roots.

use crate::{
    Log,
    log::{MOST_MESSAGES, join},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::Digest;
use std::{collections::BTreeMap, ops::Range};

/// A subtree's key is its start plus its end. Those within it have the keys around that.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Known(BTreeMap<u64, Digest>);

type Roots = Vec<(u64, Digest)>;

fn key(subtree: &Range<u64>) -> u64 {
    subtree.start + subtree.end
}

fn halves(Range { start, end }: &Range<u64>) -> [Range<u64>; 2] {
    let middle = start.midpoint(*end);
    [*start..middle, middle..*end]
}

impl Extend<(Range<u64>, Digest)> for Known {
    fn extend<T: IntoIterator<Item = (Range<u64>, Digest)>>(&mut self, all: T) {
        self.0.extend(all.into_iter().map(|(subtree, root)| (key(&subtree), root)));
    }
}

impl Known {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Only if it is here as it is.
    pub fn stated(&self, subtree: &Range<u64>) -> Option<Digest> {
        self.0.get(&key(subtree)).copied()
    }

    fn has_parts_of(&self, subtree: &Range<u64>) -> bool {
        let mut within = self.0.range(2 * subtree.start + 1..2 * subtree.end);
        within.any(|(other, _)| *other != key(subtree))
    }

    pub fn root(&self, subtree: Range<u64>) -> Option<Digest> {
        self.stated(&subtree).or_else(|| {
            let [left, right] = Some(halves(&subtree)).filter(|[left, _]| !left.is_empty())?;
            Some(join(self.root(left)?, self.root(right)?))
        })
    }

    /// Keeps only the root of each subtree that is not `open`, and no root that follows from others.
    pub fn fold(&mut self, is_open: impl Fn(&Range<u64>) -> bool) {
        let mut kept = Roots::new();
        self.fold_into(&mut kept, 0..MOST_MESSAGES, &is_open);
        self.0 = kept.into_iter().collect();
    }

    fn fold_into(
        &self,
        kept: &mut Roots,
        subtree: Range<u64>,
        is_open: &impl Fn(&Range<u64>) -> bool,
    ) -> Option<Digest> {
        let (stated, parts) = (self.stated(&subtree), kept.len());
        let joined = self.joined(&subtree, |half| self.fold_into(kept, half, is_open));
        let root = stated.or(joined)?;
        if !is_open(&subtree) {
            kept.truncate(parts);
        }
        if joined.is_none() || kept.len() == parts {
            kept.push((key(&subtree), root));
        }
        Some(root)
    }

    /// Adds those of a stranger's roots that lead up to the true `log`.
    pub fn adopt(&mut self, mut claimed: Self, log: &Log) {
        claimed.0.extend(&self.0);
        claimed.extend(log.peaks());
        let mut proven = Roots::new();
        log.peaks().for_each(|(peak, _)| _ = claimed.prove_into(&mut proven, peak));
        self.0.extend(proven);
    }

    /// What it adds to `proven` is true if the root that it gives is.
    fn prove_into(&self, proven: &mut Roots, subtree: Range<u64>) -> Option<Digest> {
        let parts = proven.len();
        let joined = self.joined(&subtree, |half| self.prove_into(proven, half));
        let root = self.stated(&subtree).or(joined);
        if joined.is_none() || root != joined {
            proven.truncate(parts);
        }
        proven.extend(root.map(|root| (key(&subtree), root)));
        root
    }

    /// Visits both halves, if anything within them is known.
    fn joined(
        &self,
        subtree: &Range<u64>,
        visit: impl FnMut(Range<u64>) -> Option<Digest>,
    ) -> Option<Digest> {
        let [left, right] = self.has_parts_of(subtree).then(|| halves(subtree).map(visit))?;
        Some(join(left?, right?))
    }
}
