//! Owners who attack the other chains with valid blocks under costly rules.

use super::Producer;
use crate::{plan::Turn, play::blocking};
use futures::future::join_all;
use lattice_client::Basis;
use lattice_protocol::{ChainUpdate, SignedChainUpdate, TimedRules};
use std::time::Duration;

/// Blocks in one turn. They are more than a validator has workers, and than a chain's rate allows.
const BURST: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Producer {
    /// Hands a run of blocks, each on the one before, to all of its backers at once.
    pub(super) async fn swamp(&self, turn: Turn) {
        let (mut parent, mut drafts) = (self.tip(), Vec::new());
        for _ in 0..BURST {
            let draft = self.make(turn, parent, None).await;
            parent = draft.header.body.tip();
            drafts.push(draft);
        }
        let backers = self.backers();
        join_all(drafts.iter().map(|draft| self.push(draft, &backers))).await;
    }

    /// Upgrades to a new module that is slow to prepare, and hands in blocks that need it.
    pub(super) async fn upgrade_and_swamp(mut self, turn: Turn) {
        let (net, toy) = (self.stage.net.clone(), self.toy().clone());
        let (limits, name) = (self.registration().rules.limits, toy.name.clone());
        let rules =
            blocking(move || super::rules::slow_to_prepare(&toy, limits, turn.due_ms + 1)).await;
        let state = || net.ledger.lock().state().clone();
        let turns = state().chain(&name).map(|chain| (chain.sequence, chain.registrar_sequence));
        let Some((sequence, registrars)) = turns else { return };
        let timed =
            TimedRules { rules: rules.clone(), cpu_ms: self.registration().reservation.cpu_ms };
        self.rules = timed.hash();
        self.stage.upgrades.lock().push(timed);
        let from_number = self.tip().number + 1;
        let chain_update = ChainUpdate::upgrade(name.clone(), sequence, rules, Some(from_number));
        // If the chain update is refused, the blocks are too, and the next turn tries again.
        let signed = SignedChainUpdate::new(&net.validator_set, &self.toy().key, chain_update);
        let _ = self.client.chain_update(&signed, Basis::new(sequence + registrars)).await;
        while state().chain(&name).is_some_and(|chain| chain.sequence == sequence) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        self.swamp(turn).await;
    }
}
