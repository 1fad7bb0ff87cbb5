//! What a successor keeps, and what it cannot.

use lattice_protocol::{BlockId, ChainName, Header};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

/// A block's chain, number and id.
pub type Named = (ChainName, u64, BlockId);

pub fn named(header: &Header) -> Named {
    (header.chain.clone(), header.number, header.id())
}

#[derive(Clone, Default, Serialize)]
pub struct Account {
    /// The last relay block that is kept with all its orders and punishments.
    pub height: u64,
    /// The highest that a proof or a certified block shows to have existed.
    pub highest_known: u64,
    /// Whether a later relay block than `height` was certified.
    pub lacks_relay_blocks: bool,
    /// The number and the id of each chain's newest final block.
    pub tips: BTreeMap<ChainName, (u64, BlockId)>,
    /// The chains whose tips name rules that are lost. They are suspended.
    pub without_rules: Vec<ChainName>,
    /// Those among them whose registration is lost too. They are the registrar's.
    pub without_owner: Vec<ChainName>,
    /// Blocks that were included, and have not been found valid. Their producers may hand them in again.
    pub pending: BTreeSet<Named>,
    /// Blocks with a finality proof that the successor does not keep.
    pub reverted: BTreeSet<Named>,
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, highest_known, .. } = self;
        write!(f, "kept: every block, order and punishment up to relay height {height}")?;
        for (chain, (number, id)) in &self.tips {
            write!(f, "\nkept: {chain} up to #{number} {id}")?;
        }
        if self.lacks_relay_blocks {
            let last = (height + 1).max(*highest_known);
            write!(
                f,
                "\nLOST: the relay blocks after {height}, at least up to {last}. Their orders and \
                 punishments are lost, and so is any final block above those that are kept"
            )?;
        }
        for chain in &self.without_owner {
            write!(f, "\nLOST: the registration of {chain}, whose owner is now the registrar")?;
        }
        for chain in &self.without_rules {
            write!(
                f,
                "\nLOST: the rules of {chain}. It is suspended, so upgrade it and resume it"
            )?;
        }
        for (chain, number, id) in &self.reverted {
            write!(f, "\nLOST: {chain} #{number} {id}, although it has a finality proof")?;
        }
        for (chain, number, id) in &self.pending {
            write!(f, "\nnot final: {chain} #{number} {id}, which has not been found valid")?;
        }
        Ok(())
    }
}
