//! R5: handing the validator each state as soon as nothing can replace it.
//!
//! That is two hops before its finalization, and it waits for no disk. So only what needs no finality
//! certificate may go by it.

use super::{Importer, tree::ImportStep};
use lattice_net::Runtime;
use lattice_protocol::Digest;
use lattice_relay::State;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub(super) struct Settling {
    /// The newest settled block, until its state is known.
    pub awaited: Option<Digest>,
    /// The blocks above the tip whose states were handed over, by height.
    told: BTreeMap<u64, Digest>,
}

impl<E: Runtime> Importer<E> {
    pub(super) fn settle(&mut self) {
        // The engine has the block fetched, to certify it.
        let Some(block) = self.settling.awaited.filter(|it| self.tree.get(it).is_some()) else {
            return;
        };
        if let ImportStep::Have(state) = self.reach(block) {
            tracing::debug!(target: "lattice::view", height = state.height(), "settled");
            self.settling.awaited = None;
            self.settling.told.insert(state.height(), block);
            self.hand_over(state);
        }
    }

    /// A final block is settled too.
    pub(super) fn settle_tip(&mut self) {
        let tip = &self.tree.tip;
        let (height, state) = (tip.height(), tip.state.clone());
        let is_replaced = self.settling.told.get(&height).is_some_and(|it| *it != tip.digest);
        self.settling.told = self.settling.told.split_off(&(height + 1));
        if is_replaced {
            return self.fail(format!(
                "a quorum has finalized another relay block at height {height} than a quorum intended \
                 to: over a third of the validators lie, or were started from backups"
            ));
        }
        self.hand_over(state);
    }

    fn hand_over(&self, state: Arc<State>) {
        if self.failed || self.ctx.shared.is_halted() {
            return;
        }
        self.ctx.shared.settled.send_if_modified(|newest| {
            let is_newer = newest.as_ref().is_none_or(|it| it.height() < state.height());
            is_newer.then(|| *newest = Some(state)).is_some()
        });
    }
}
