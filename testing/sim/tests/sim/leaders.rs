//! The order of leaders follows the beacon, and honest validators agree on it.

use lattice_adversary::Behaviour::{TrickleForgeries, WithholdProposal};
use lattice_consensus::{
    Rotation,
    wire::{About, EngineMessage, Kind},
};
use lattice_net::Lane;
use lattice_sim::{Machine, Setup, World, simulate};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

fn timeouts(world: &World) -> u64 {
    let counts = world.counts();
    let timed_out =
        |name: &str| name.ends_with("LeaderTimeout") || name.ends_with("CertificationTimeout");
    counts.0.iter().filter(|(name, _)| timed_out(name)).map(|(_, count)| count).sum()
}

/// Views that were given up although their leader was expected. In a hurry, the engine counts an
/// absent leader's view as timed out, and otherwise as one without a proposal.
fn failures(world: &World) -> u64 {
    let counts = world.counts();
    let missing = counts.0.iter().filter(|(name, _)| name.ends_with("MissingProposal"));
    timeouts(world) + missing.map(|(_, count)| count).sum::<u64>() - counts.get("log_skipped")
}

#[test]
fn the_order_changes_with_the_beacon_and_survives_restarts_and_snapshots() {
    let setup = Setup { block_time_ms: 100, period_heights: 12, ..Setup::new(1, 7) };
    simulate(&setup, async |world| {
        // The first to vote for a block is its leader.
        let leaders = Arc::new(Mutex::new(BTreeMap::new()));
        let seen = leaders.clone();
        world.net().tap(move |from, lane, bytes| {
            if let Some(EngineMessage::Vote { vote, .. }) = EngineMessage::decode(bytes)
                && let Some(About { view, kind: Kind::Notarize, .. }) = About::read(&vote)
                && lane == Lane::Engine
            {
                seen.lock().entry(view).or_insert(from);
            }
        });
        world.produce();
        world.run_heights(70).await;
        let genesis = Rotation::new(world.validator_set());
        let moved =
            leaders.lock().iter().filter(|(view, by)| genesis.leader(**view) != **by).count();
        world.require(moved > 20, "most views have another leader than the genesis gave them");
        world.require(timeouts(world) == 0, "no view fails when the order changes");

        world.machines.iter_mut().for_each(Machine::crash);
        world.machine(0).disk.wipe();
        world.machines.iter_mut().for_each(Machine::start);
        world.expect_health(60_000).await;
        // From here on every view needs the validator that lost its disk.
        world.machines[1..3].iter_mut().for_each(Machine::crash);
        world.run_heights(8).await;
        let before = failures(world);
        world.run_heights(30).await;
        world.require(failures(world) == before, "all agree on the order after the restart");
    })
    .unwrap();
}

#[test]
fn leaders_that_withhold_and_forge_cost_one_deadline_each() {
    let liars = (0..5).map(|liar| (liar, vec![WithholdProposal, TrickleForgeries])).collect();
    simulate(&Setup { liars, ..Setup::new(2, 16) }, async |world| {
        world.run_heights(22).await;
        let counts = world.counts();
        world.require(timeouts(world) >= 5 * 11, "each liar has a view time out");
        world.require(counts.get("log_votes_set_aside") > 0, "forgers are remembered");
        world.require(counts.get("log_stretches") == 0, "the deadline never grows");
        world.finalize_one(0).await;
    })
    .unwrap();
}
