//! Decides whose rules are compiled next.
//!
//! Compiling cannot be cut into slices, so it has a thread of its own, and no check of another
//! chain waits for it. Chains take turns on that thread by the time that their rules have taken.

use crate::context::{Context, Job};
use lattice_protocol::{ChainName, Digest};
use std::collections::BTreeMap;

#[derive(Default)]
struct Account {
    /// The time that it has used, counted from `Compiler::floor_ms` when it was last served.
    used_ms: u64,
    /// The rules that were last compiled ahead of its blocks.
    foreseen: Option<Digest>,
}

#[derive(Default)]
pub struct Compiler {
    accounts: BTreeMap<ChainName, Account>,
    /// Where the account that was last served stood. An idle chain saves up no credit below it.
    floor_ms: u64,
    busy: bool,
}

impl Compiler {
    /// Rules that a check is waiting for go first. Then those of chains' coming blocks.
    pub fn start_next(&mut self, ctx: &mut Context) {
        if !self.busy
            && let Some((chain, rules)) = self.fairest(ctx.scheduler.awaited_rules())
        {
            let job = Job::Compile(chain.clone(), rules.clone());
            self.begin(chain);
            ctx.job(job);
        }
    }

    /// Compiles rules ahead of their blocks, if there is nothing more urgent.
    pub fn look_ahead(&mut self, ctx: &mut Context) {
        self.start_next(ctx);
        if self.busy {
            return;
        }
        let state = ctx.state.clone();
        let coming = state.chains().map(|c| (&c.name, c.rules_at(c.included.number + 2)));
        let new = coming.filter(|(chain, rules)| {
            self.accounts.get(*chain).is_none_or(|account| account.foreseen != Some(rules.hash))
        });
        if let Some((chain, rules)) = self.fairest(new) {
            self.begin(chain).foreseen = Some(rules.hash);
            ctx.job(Job::Compile(chain.clone(), rules.clone()));
        }
    }

    pub fn on_compiled(&mut self, chain: ChainName, took_ms: u64) {
        self.busy = false;
        self.accounts.entry(chain).or_default().used_ms += took_ms.max(1);
    }

    fn fairest<'a, T>(
        &self,
        wanted: impl Iterator<Item = (&'a ChainName, T)>,
    ) -> Option<(&'a ChainName, T)> {
        wanted.min_by_key(|(chain, _)| self.accounts.get(*chain).map_or(0, |a| a.used_ms))
    }

    fn begin(&mut self, chain: &ChainName) -> &mut Account {
        let account = self.accounts.entry(chain.clone()).or_default();
        account.used_ms = account.used_ms.max(self.floor_ms);
        (self.floor_ms, self.busy) = (account.used_ms, true);
        account
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_relay::testing::chain;

    #[test]
    fn chains_share_the_compiler_by_time_and_not_by_modules() {
        let (mut compiler, chains) = (Compiler::default(), [chain(0), chain(1)]);
        let mut served = [0; 2];
        for _ in 0..22 {
            let (name, index) = compiler.fairest(chains.iter().zip(0..)).unwrap();
            compiler.begin(name);
            compiler.on_compiled(name.clone(), [2000, 200][index]);
            served[index] += 1;
        }
        assert_eq!(served, [2, 20]);
    }
}
