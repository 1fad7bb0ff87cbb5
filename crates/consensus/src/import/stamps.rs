//! Checking the part of a peer's snapshot that the root of version 2 leaves out.
//!
//! With false stamps, a validator would one day refuse a block that the others take. So after a jump
//! it asks everybody for theirs, until over a third agree on each chain's. It does not wait for that,
//! since programs of version 2 give no stamps.

use super::{context::Context, tree::Tree};
use crate::wire::{ConsensusMessage, STAMPS_PIECE};
use lattice_net::To;
use lattice_policy::Backoff;
use lattice_protocol::{Digest, Signers, ValidatorIndex, decode, encode};
use std::{collections::BTreeMap, sync::Arc};

const FIRST_ROUND_MS: u64 = 1000;
const LONGEST_ROUND_MS: u64 = 60_000;

#[derive(Default)]
pub struct StampCheck {
    rounds: u32,
    due_ms: u64,
    /// In this round.
    answered: Signers,
    /// How many of those gave these stamps for the chain with this digest.
    tally: BTreeMap<(Digest, Vec<u64>), usize>,
    agreed: BTreeMap<Digest, Vec<u64>>,
}

/// We vouch for none that are in doubt, or one victim and the liars would make over a third.
pub fn answer(tree: &Tree) -> ConsensusMessage {
    let sure = tree.tip.state.loose_stamps().filter(|(name, ..)| !tree.doubted.contains(*name));
    let bytes = encode(&Vec::from_iter(sure.map(|(_, chain, stamps)| (chain, stamps)))).into();
    ConsensusMessage::Snapshot { height: 0, piece: STAMPS_PIECE, pieces: 0, bytes }
}

impl StampCheck {
    /// Call once the tip is a peer's snapshot.
    pub fn begin(tree: &mut Tree) -> Self {
        tree.doubted = tree.tip.state.loose_stamps().map(|(name, ..)| name.clone()).collect();
        Self::default()
    }

    pub fn on_answer(&mut self, ctx: &Context, tree: &Tree, peer: ValidatorIndex, bytes: &[u8]) {
        if tree.doubted.is_empty() || !self.answered.insert(peer) {
            return;
        }
        let mut theirs =
            BTreeMap::from_iter(decode::<Vec<(Digest, Vec<u64>)>>(bytes).unwrap_or_default());
        for (_, chain, own) in tree.tip.state.loose_stamps() {
            let Some(stamps) = theirs.remove(&chain).filter(|it| it.len() == own.len()) else {
                continue;
            };
            let count = self.tally.entry((chain, stamps.clone())).or_default();
            *count += 1;
            if *count == ctx.shared.validator_set.thresholds().faulty() + 1 {
                self.agreed.insert(chain, stamps);
            }
        }
    }

    pub fn advance(&mut self, ctx: &mut Context, tree: &mut Tree) {
        if !self.agreed.is_empty() && !tree.is_applying() {
            self.settle(tree);
        }
        if tree.doubted.is_empty() {
            return;
        }
        if ctx.now_ms >= self.due_ms {
            let left =
                tree.tip.state.loose_stamps().filter_map(|(name, ..)| tree.doubted.take(name));
            tree.doubted = left.collect();
            let pause_ms = Backoff::new(FIRST_ROUND_MS, LONGEST_ROUND_MS).pause_ms(self.rounds);
            *self =
                Self { rounds: self.rounds + 1, due_ms: ctx.now_ms + pause_ms, ..Self::default() };
            let question = ConsensusMessage::WantSnapshot { height: 0, piece: STAMPS_PIECE };
            ctx.shared.send_consensus(To::Others, &question);
        }
        ctx.wake_at(self.due_ms);
    }

    /// A mended chain stays in doubt for another round, since a block of ours may be under way.
    fn settle(&mut self, tree: &mut Tree) {
        let (agreed, state) = (std::mem::take(&mut self.agreed), tree.tip.state.clone());
        for (name, chain, own) in state.loose_stamps() {
            match agreed.get(&chain).filter(|_| tree.doubted.contains(name)) {
                Some(stamps) if *stamps == own => _ = tree.doubted.remove(name),
                Some(stamps) => {
                    tracing::warn!(chain = %name, "a peer's snapshot had false stamps; they are mended");
                    Arc::make_mut(&mut tree.tip.state).restamp(name, stamps);
                    tree.check_anew();
                }
                None => {}
            }
        }
    }
}
