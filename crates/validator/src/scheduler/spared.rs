//! A validator with fewer workers than the chains have reserved spares the smallest reservations.
//!
//! No credit then bounds the queue, so a few costly chains could keep all others waiting for minutes.
//! Those that reserve only a tenth of all together go first, which costs the others little.

use super::{Scheduler, Slot};
use lattice_protocol::{CREDIT_MS, ChainName, RunTime, Thresholds};
use lattice_relay::{Chain, State, machines_for};

impl Scheduler {
    pub fn choose_spared(&mut self, thresholds: Thresholds, state: &State) {
        self.spared.clear();
        let needed = machines_for(thresholds, state.chains().map(Chain::allowance));
        if needed.workers as usize <= self.workers {
            return;
        }
        let mut all = Vec::from_iter(state.chains().map(|chain| (rate(chain), &chain.name)));
        all.sort_unstable();
        let mut left = all.iter().map(|(rate, _)| rate).sum::<u64>() / 10;
        for equals in all.chunk_by(|one, other| one.0 == other.0) {
            let Some(less) = left.checked_sub(equals[0].0 * equals.len() as u64) else { break };
            left = less;
            self.spared.extend(equals.iter().map(|&(_, name)| name.clone()));
        }
    }

    pub fn is_spared(&self, chain: &ChainName) -> bool {
        self.spared.contains(chain)
    }

    /// How much sooner a check is due. Only a reservation bounds what that takes from the others.
    pub(super) fn lead_ms(&self, slot: &Slot) -> u64 {
        if self.is_spared(&slot.task.chain) && !self.is_put_off(slot) { 2 * CREDIT_MS } else { 0 }
    }
}

/// In microseconds a second.
fn rate(chain: &Chain) -> u64 {
    let block_ms = u64::from(chain.reserved().mean_cpu_ms()) + RunTime::USUAL_START_MS;
    block_ms * 1_000_000 / u64::from(chain.interval_ms.max(1))
}
