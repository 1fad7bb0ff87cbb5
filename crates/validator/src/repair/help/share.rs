//! Which final blocks a validator rebuilds for others.
//!
//! A chain's numbers are cut into *rows*, with one number for each validator. So the shares are equal,
//! and no producer can choose a block's helper, as it could if that followed from the id. Each round
//! deals the rows anew, so that what a liar left undone falls to somebody else.

use crate::{context::Context, wire::Query};
use lattice_protocol::{ChainName, Digest};
use std::collections::VecDeque;

/// With a third lying, this leaves one block in 81 to the asker. Further rounds would take longer
/// than that does, since liars can make each take its full time.
pub const ROUNDS: u8 = 4;

/// One round's blocks, newest first. The chains take turns.
#[derive(Default)]
pub struct Share {
    pub round: u8,
    /// Each chain's next row.
    rows: VecDeque<(ChainName, u64)>,
}

impl Share {
    pub fn new(ctx: &Context, round: u8) -> Self {
        let size = ctx.thresholds().size() as u64;
        let rows =
            ctx.finalized.chains().map(|chain| (chain.name.clone(), chain.finalized.number / size));
        Self { round, rows: rows.collect() }
    }

    pub fn next(&mut self, ctx: &Context) -> Option<Query> {
        let ((chain, row), size) = (self.rows.pop_front()?, ctx.thresholds().size() as u64);
        let Digest(hash) = Digest::of("helpers", &(&chain, row, self.round));
        let turn = u64::from(u32::from_le_bytes(std::array::from_fn(|nth| hash[nth])));
        self.rows.extend(row.checked_sub(1).map(|row| (chain.clone(), row)));
        Some(Query::Final(chain, row * size + (turn + u64::from(ctx.me)) % size))
    }

    /// The older blocks of these chains are no longer owed.
    pub fn end(&mut self, chains: &[ChainName]) {
        self.rows.retain(|(chain, _)| !chains.contains(chain));
    }
}
