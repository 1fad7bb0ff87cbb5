//! Who the validators are in each epoch of a scenario.
//!
//! A plan names *operators*. Those of the first epoch have their indices as numbers, and each newcomer
//! gets the next. An index within a later epoch depends on keys, which only the player knows.

use crate::{
    Scenario,
    plan::{Dice, Plan, Strike, ms},
};
use lattice_protocol::{Thresholds, ValidatorIndex};
use std::collections::BTreeSet;

pub type Operator = ValidatorIndex;

/// One change of the validators.
#[derive(Clone, Debug)]
pub struct Turnover {
    /// When the operators agree on it.
    pub at_ms: u64,
    /// All who are validators afterwards.
    pub members: Vec<Operator>,
    pub new_keys: BTreeSet<Operator>,
}

/// Leavers and new keys fall on the `honest`.
pub(crate) fn turnovers(scenario: &Scenario, honest: &[Operator]) -> Vec<Turnover> {
    let (mut dice, mut honest) = (Dice::new(scenario.seed, "changes"), honest.to_vec());
    let mut next = scenario.validators as Operator;
    let mut members = Vec::from_iter(0..next);
    let turnover = |change: &crate::Change| {
        let leavers = dice.take(&mut honest, change.leave);
        let new_keys = dice.take(&mut honest.clone(), change.new_keys);
        members.retain(|member| !leavers.contains(member));
        let newcomers = next..next + change.join as Operator;
        next = newcomers.end;
        honest.extend(newcomers.clone());
        members.extend(newcomers);
        Turnover { at_ms: ms(change.at_s), members: members.clone(), new_keys }
    };
    scenario.changes.iter().map(turnover).collect()
}

/// The members of the last change that was agreed by `at_ms`.
pub(crate) fn members_at(turnovers: &[Turnover], at_ms: u64) -> Option<&[Operator]> {
    turnovers.iter().rfind(|it| it.at_ms <= at_ms).map(|it| &it.members[..])
}

impl Plan {
    /// The plan of a later epoch from `from_ms` on, in that epoch's indices. `operators` is by index.
    pub fn seated(&self, operators: &[Operator], from_ms: u64) -> Self {
        let seats = || (0..).zip(operators);
        let strike = |strike: &Strike| {
            let hit = seats().filter(|(_, operator)| strike.victims.contains(operator));
            Strike { victims: hit.map(|(index, _)| index).collect(), ..strike.clone() }
        };
        let attacker = |(index, operator)| Some((index, self.attackers.get(operator)?.clone()));
        Self {
            thresholds: Thresholds::new(operators.len()),
            chains: self.chains.clone(),
            attackers: seats().filter_map(attacker).collect(),
            strikes: self.strikes.iter().filter(|it| it.during.end > from_ms).map(strike).collect(),
            turnovers: Vec::new(),
            ..*self
        }
    }
}
