//! Binary Merkle trees over digests. Leaves must be hashed under a kind of their own.

use crate::Digest;

const NODE_KEY: [u8; 32] = *b"lattice relay: merkle inner node";

fn parent(left: &Digest, right: &Digest) -> Digest {
    Digest(*blake3::keyed_hash(&NODE_KEY, [left.0, right.0].as_flattened()).as_bytes())
}

/// A tree whose odd rows are padded with zeros.
pub struct Tree {
    rows: Vec<Vec<Digest>>,
}

impl Tree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut rows = vec![leaves];
        while let Some(row) = rows.last().filter(|row| row.len() > 1) {
            let join = |pair: &[Digest]| parent(&pair[0], pair.get(1).unwrap_or(&Digest::ZERO));
            rows.push(row.chunks(2).map(join).collect());
        }
        Self { rows }
    }

    /// Zero for a tree without leaves.
    pub fn root(&self) -> Digest {
        self.rows.last().and_then(|row| row.first()).copied().unwrap_or(Digest::ZERO)
    }

    /// The siblings of leaf `index`, from the bottom up.
    pub fn path(&self, index: usize) -> Vec<Digest> {
        let below_root = self.rows.iter().take(self.rows.len() - 1).enumerate();
        below_root
            .map(|(depth, row)| row.get((index >> depth) ^ 1).copied().unwrap_or(Digest::ZERO))
            .collect()
    }
}

/// The root that `path` leads to, or `None` if a tree of that depth has no leaf `index`.
pub fn climb(leaf: Digest, mut index: usize, path: &[Digest]) -> Option<Digest> {
    let mut node = leaf;
    for sibling in path {
        node =
            if index.is_multiple_of(2) { parent(&node, sibling) } else { parent(sibling, &node) };
        index /= 2;
    }
    (index == 0).then_some(node)
}
