//! How much of the workers' time each chain has lately used.

use super::{LEAD_MS, Share};
use lattice_protocol::ChainName;
use std::collections::{BTreeMap, BTreeSet};

/// A chain has one account for each share, so that false disputes cannot spend its approvals' time.
pub type Payer = (Share, ChainName);

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub used_ms: u64,
    /// How long its latest check ran, or a longer one that is still running.
    pub latest_run_ms: u64,
    /// The longest run that it has lost to an eviction since it last finished a check.
    pub lost_ms: u64,
}

impl Account {
    pub fn is_slow(&self) -> bool {
        self.latest_run_ms > LEAD_MS
    }
}

#[derive(Default)]
pub struct Accounts {
    accounts: BTreeMap<Payer, Account>,
    forgiven_at: u64,
}

impl Accounts {
    pub fn get(&self, payer: &Payer) -> Account {
        self.accounts.get(payer).copied().unwrap_or_default()
    }

    /// Charges a slice of `took_ms`, of a check that has now run for `ran_ms`.
    pub fn charge(&mut self, payer: Payer, took_ms: u64, ran_ms: u64, done: bool) {
        let account = self.accounts.entry(payer).or_default();
        account.used_ms += took_ms;
        account.latest_run_ms = account.latest_run_ms.max(ran_ms);
        if done {
            (account.latest_run_ms, account.lost_ms) = (ran_ms, 0);
        }
    }

    pub fn evicted(&mut self, payer: Payer, ran_ms: u64) {
        let account = self.accounts.entry(payer).or_default();
        account.lost_ms = account.lost_ms.max(ran_ms);
    }

    /// Keeps the least served of the `running` chains within two leads of zero. A chain that was
    /// idle then has one lead's time before those may go first again, and no more than that.
    pub fn rebase(&mut self, share: Share, running: impl Iterator<Item = Payer>) {
        let least_ms = running.map(|payer| self.get(&payer).used_ms).min().unwrap_or(0);
        let excess_ms = least_ms.saturating_sub(2 * LEAD_MS);
        for (_, account) in self.accounts.iter_mut().filter(|(payer, _)| payer.0 == share) {
            account.used_ms = account.used_ms.saturating_sub(excess_ms);
        }
    }

    /// An idle chain's use is forgiven at the rate of an equal share of the workers, so that
    /// pausing between checks gains it nothing. So is that of a chain which is being passed over, or
    /// it would wait for as long as fresh chains keep coming. A slow chain stays slow until a check
    /// is quick.
    pub fn forgive(&mut self, now: u64, workers: usize, busy: &BTreeSet<Payer>) {
        let elapsed_ms = now - std::mem::replace(&mut self.forgiven_at, now);
        let is_idle_user =
            |(payer, one): &(&Payer, &Account)| one.used_ms > 0 && !busy.contains(payer);
        let users = busy.len() + self.accounts.iter().filter(is_idle_user).count();
        let each_ms = (elapsed_ms * workers as u64).div_ceil(users.max(1) as u64);
        let mut least_ms = [u64::MAX; 3];
        for payer in busy {
            least_ms[payer.0 as usize] = least_ms[payer.0 as usize].min(self.get(payer).used_ms);
        }
        self.accounts.retain(|payer, account| {
            let is_busy = busy.contains(payer);
            if !is_busy || account.used_ms > least_ms[payer.0 as usize] + LEAD_MS {
                account.used_ms = account.used_ms.saturating_sub(each_ms);
            }
            is_busy || account.used_ms > 0 || account.is_slow()
        });
    }
}
