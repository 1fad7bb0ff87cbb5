//! What a well-formed scenario may need, and its player may lack.
//!
//! Playing it without would flatter the network, so it is refused before anything starts.

use crate::{Action, Scenario, ScenarioError};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    ValidatorChanges,
    FixedWork,
    Gateways,
    Hardware,
    Regions,
    Retention,
    Strangers,
    Fault(Action),
}

impl fmt::Display for Feature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ValidatorChanges => f.write_str("[[changes]] of the validators"),
            Self::FixedWork => f.write_str("work_ms"),
            Self::Gateways => f.write_str("gateways"),
            Self::Hardware => f.write_str("[hardware]"),
            Self::Regions => f.write_str("regions"),
            Self::Retention => f.write_str("retention_s"),
            Self::Strangers => f.write_str("[strangers]"),
            Self::Fault(action) => write!(f, "a {} fault", format!("{action:?}").to_lowercase()),
        }
    }
}

impl Scenario {
    pub fn needs(&self, feature: Feature) -> bool {
        let mut chains = self.chains.iter();
        match feature {
            Feature::ValidatorChanges => !self.changes.is_empty(),
            Feature::FixedWork => chains.any(|group| group.work_ms.is_some()),
            Feature::Gateways => self.through.is_some(),
            Feature::Hardware => self.hardware.is_some(),
            Feature::Regions => self.network.is_some_and(|links| links.regions),
            Feature::Retention => self.retention_s.is_some(),
            Feature::Strangers => self.strangers.is_some(),
            Feature::Fault(action) => self.faults.iter().any(|fault| fault.action == action),
        }
    }

    /// Names all that it needs of what this player lacks.
    pub fn check_features(&self, player_lacks: &[Feature]) -> Result<(), ScenarioError> {
        let lacking = player_lacks.iter().copied();
        let needed: Vec<_> = lacking.filter(|&feature| self.needs(feature)).collect();
        if needed.is_empty() { Ok(()) } else { Err(ScenarioError::Lacks(needed)) }
    }
}

pub(crate) fn list(features: &[Feature]) -> String {
    features.iter().map(Feature::to_string).collect::<Vec<_>>().join(" and ")
}
