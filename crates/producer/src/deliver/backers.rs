//! The backers that one block was handed to. What a backer says changes only its own entry.

use super::Config;
use lattice_http::wire::{HEARTBEAT, MAX_TEAM};
use lattice_protocol::ValidatorIndex;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    /// When it was asked, or last heard from.
    AtWork(u64),
    /// It is not counted on, and not asked again while its hand-in is open.
    Silent,
    /// It may be asked from this time.
    Resting(u64),
}

#[derive(Clone, Copy)]
struct Backer {
    activity: Activity,
    asked_ms: u64,
    accepted_ms: Option<u64>,
    failures: u32,
}

#[derive(Default)]
pub(super) struct Backers {
    all: BTreeMap<ValidatorIndex, Backer>,
    /// How often one has fallen silent.
    silences: usize,
    /// Those who have said that they were busy.
    busy: BTreeSet<ValidatorIndex>,
}

impl Backers {
    pub fn busy_count(&self) -> usize {
        self.busy.len()
    }

    pub fn accepted_count(&self) -> usize {
        self.all.values().filter(|backer| backer.accepted_ms.is_some()).count()
    }

    pub fn accepted_ms(&self) -> Option<u64> {
        self.all.values().filter_map(|backer| backer.accepted_ms).min()
    }

    pub fn at_work(&self) -> Vec<ValidatorIndex> {
        let at_work =
            self.all.iter().filter(|(_, one)| matches!(one.activity, Activity::AtWork(_)));
        at_work.map(|(&index, _)| index).collect()
    }

    pub fn heard(&mut self, index: ValidatorIndex, now_ms: u64) {
        if let Some(backer) = self.all.get_mut(&index)
            && !matches!(backer.activity, Activity::Resting(_))
        {
            backer.activity = Activity::AtWork(now_ms);
            backer.accepted_ms.get_or_insert(now_ms);
        }
    }

    pub fn saved(&mut self, index: ValidatorIndex, now_ms: u64) {
        self.all.entry(index).and_modify(|backer| backer.activity = Activity::Resting(now_ms));
    }

    /// It has not had its turn, so a liar's worthless certificate must not send it to the back.
    pub fn withdrawn(&mut self, index: ValidatorIndex, now_ms: u64) {
        self.saved(index, now_ms);
        self.all.entry(index).and_modify(|backer| backer.asked_ms = 0);
    }

    /// A busy backer knows when room may open, and backing off further would miss the turn.
    pub fn failed(
        &mut self,
        config: &Config,
        index: ValidatorIndex,
        retry_after_ms: Option<u64>,
        now_ms: u64,
    ) {
        self.busy.extend(retry_after_ms.map(|_| index));
        // One backer's work is lost unless a second joins, so such a block asks more often than others.
        let retry_after_ms = retry_after_ms.map(|ms| self.accepted_ms().map_or(ms, |_| 0));
        let Some(backer) = self.all.get_mut(&index) else { return };
        let rest_ms = retry_after_ms.unwrap_or(config.pause_ms(backer.failures));
        let rest_ms = rest_ms.clamp(config.first_pause_ms, config.longest_pause_ms);
        (backer.activity, backer.accepted_ms) = (Activity::Resting(now_ms + rest_ms), None);
        backer.failures = backer.failures.saturating_add(1);
    }

    /// When `backer` counts as silent. On a slow network everybody seems so, and each replacement
    /// makes it slower. So the wait doubles each time that a whole team has been given up.
    fn silent_at(&self, config: &Config, silence_ms: u64, backer: &Backer) -> Option<u64> {
        let Activity::AtWork(heard_ms) = backer.activity else { return None };
        let beat_ms = backer.accepted_ms.map_or(0, |_| HEARTBEAT.as_millis() as u64 + silence_ms);
        let teams = (self.silences / config.backers_at_work) as u32;
        Some(heard_ms + config.doubled_ms(silence_ms + beat_ms, teams))
    }

    /// Returns those who have just fallen silent.
    pub fn give_up_on_silent(
        &mut self,
        config: &Config,
        silence_ms: u64,
        now_ms: u64,
    ) -> Vec<ValidatorIndex> {
        let is_silent =
            |one| self.silent_at(config, silence_ms, one).is_some_and(|ms| ms <= now_ms);
        let silent = self.all.iter().filter(|(_, backer)| is_silent(backer));
        let silent: Vec<_> = silent.map(|(&index, _)| index).collect();
        for &index in &silent {
            self.all.entry(index).and_modify(|backer| backer.activity = Activity::Silent);
        }
        self.silences += silent.len();
        silent
    }

    /// When one will next fall silent, or end its rest.
    pub fn next_change_ms(&self, config: &Config, silence_ms: u64, now_ms: u64) -> u64 {
        let change = |backer: &Backer| match backer.activity {
            Activity::Resting(until_ms) => Some(until_ms),
            _ => self.silent_at(config, silence_ms, backer),
        };
        self.all.values().filter_map(change).filter(|&ms| ms > now_ms).min().unwrap_or(u64::MAX)
    }

    /// Sets up to `wanted` of `group` to work, and returns them and the whole team. Those who were
    /// asked longest ago come first, so that nobody's answers can keep another from its turn.
    pub fn ask(
        &mut self,
        group: &[ValidatorIndex],
        wanted: usize,
        now_ms: u64,
    ) -> (Vec<ValidatorIndex>, Vec<ValidatorIndex>) {
        let is_rested =
            |one: &Backer| matches!(one.activity, Activity::Resting(ms) if ms <= now_ms);
        let mut to = group.to_vec();
        to.retain(|index| self.all.get(index).is_none_or(is_rested));
        to.sort_by_key(|index| self.all.get(index).map(|backer| backer.asked_ms));
        to.truncate(wanted.min(MAX_TEAM));
        let mut team = self.at_work();
        team.retain(|index| group.contains(index));
        team.truncate(MAX_TEAM - to.len());
        team.extend(&to);
        for &index in &to {
            let failures = self.all.get(&index).map_or(0, |backer| backer.failures);
            let activity = Activity::AtWork(now_ms);
            self.all
                .insert(index, Backer { activity, asked_ms: now_ms, accepted_ms: None, failures });
        }
        (to, team)
    }
}
