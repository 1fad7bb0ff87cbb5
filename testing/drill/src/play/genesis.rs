//! A scenario's genesis: made for its `[hardware]`, or else fitted to its load.

use crate::{
    plan::{Plan, ms},
    scenario::Scenario,
};
use anyhow::{Result, bail, ensure};
use lattice_devnet::machine::{Fitted, Tuning};
use lattice_protocol::{Genesis, Params, Registration, ValidatorSet};
use lattice_relay::State;

/// What the scenario and the command line leave unsaid is fitted to this machine.
pub fn tuning(scenario: &Scenario, asked: Tuning) -> Result<Tuning> {
    let retention_ms = asked.retention_ms.or(scenario.retention_s.map(ms));
    let Some(hardware) = scenario.hardware else { return Ok(Tuning { retention_ms, ..asked }) };
    ensure!(
        asked.block_time_ms.or(asked.leader_timeout_ms).is_none() && asked.checkers.is_none(),
        "[hardware] fixes the genesis, so it takes no --pace-ms, --patience-ms or --checkers"
    );
    let Params { block_time_ms, leader_timeout_ms, .. } = Params::default();
    Ok(Tuning {
        block_time_ms: Some(block_time_ms),
        leader_timeout_ms: Some(leader_timeout_ms),
        checkers: Some(hardware.checkers()),
        retention_ms,
        ..asked
    })
}

pub fn params(plan: &Plan, fitted: &Fitted, chains: &[Registration]) -> Params {
    if let Some(hardware) = plan.hardware {
        let (retention_ms, machines) = (fitted.retention_ms, hardware.machines(plan.links));
        return Params { retention_ms, machines, ..Params::default() };
    }
    let mut params = fitted.params();
    let allowances = chains.iter().map(Registration::allowance);
    params.machines = lattice_relay::machines_for(plan.thresholds, allowances);
    let quotas = chains.iter().map(|chain| chain.module_quota).sum();
    params.total_module_bytes = params.total_module_bytes.max(quotas);
    params
}

/// Fails with the first chain that the registrar would have to refuse.
pub fn check_admitted(plan: &Plan, genesis: &Genesis) -> Result<()> {
    let found = |chains: &[Registration]| {
        let genesis = Genesis { chains: chains.into(), ..genesis.clone() };
        anyhow::Ok(State::genesis(&*ValidatorSet::new(genesis)?).err())
    };
    let Some(rejection) = found(&genesis.chains)? else { return Ok(()) };
    let places: Vec<_> = (0..plan.chains.len()).collect();
    let admitted = places.partition_point(|&at| matches!(found(&genesis.chains[..=at]), Ok(None)));
    let chain = &plan.chains[admitted];
    let class = chain.kind.class.as_ref().map_or(String::new(), |it| format!(" of class {it}"));
    let (name, count) = (&chain.name, places.len());
    bail!(
        "the registrar must refuse {name}{class}, after {admitted} of {count} chains: {rejection}"
    )
}
