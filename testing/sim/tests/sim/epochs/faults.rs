//! Machines that fail while their validators change.

use super::*;
use lattice_sim::Machine;

const STEPS: [fn(&World) -> bool; 6] = [
    |it| !it.checker().state().change_info(it.validator_set()).endorsements.is_empty(),
    |it| it.epochs().nth(1).is_some_and(|new| new.checker().height() > 0),
    is_ready,
    is_closed,
    World::has_changed,
    |it| matches!(phase(it), PhaseInfo::Closed { receipt_age_ms: Some(_), .. }),
];

/// `strike` gets each epoch, and operator 0's disk as it was at the step before.
fn at_each_step(strike: impl Fn(&mut World, Option<&lattice_store::disk::Image>)) {
    for step in 0..STEPS.len() {
        run(&Setup { seed: step as u64, ..small(4) }, async |world| {
            world.produce();
            world.run_for(3000).await;
            world.agree(Change { new_keys: [1].into(), ..Change::to([0, 1, 2, 4, 5]) });
            let mut images = Vec::new();
            for reached in &STEPS[..=step] {
                images.clear();
                world.in_each_epoch(|it| images.push(own_machine(it).disk.copy()));
                world.expect("the step is reached", 60_000, reached).await;
            }
            let mut images = images.iter();
            world.in_each_epoch(|epoch| strike(epoch, images.next()));
            world.run_for(500).await;
            world.in_each_epoch(|epoch| epoch.machines.iter_mut().for_each(Machine::start));
        });
    }
}

fn own_machine(epoch: &mut World) -> &mut Machine {
    epoch.machine(epoch.seat(0).unwrap())
}

#[test]
#[ignore = "slow"]
fn all_lose_their_power_at_each_step() {
    at_each_step(|epoch, _| epoch.machines.iter_mut().for_each(Machine::crash));
}

#[test]
#[ignore = "slow"]
fn one_is_wiped_at_each_step() {
    at_each_step(|epoch, _| {
        own_machine(epoch).kill();
        own_machine(epoch).disk.wipe();
    });
}

#[test]
#[ignore = "long"]
fn one_is_rolled_back_at_each_step() {
    at_each_step(|epoch, image| {
        own_machine(epoch).kill();
        image.inspect(|image| own_machine(epoch).disk.restore(image));
    });
}

#[test]
#[ignore = "long"]
fn ready_races_the_lapse_and_a_lapsed_successor_gets_no_chain() {
    let lapses = [0, 1000, 2000, 5000].map(|spare_ms| {
        let summary = run(&small(4), async |world| {
            world.promise_from(world.now_ms());
            world.produce();
            world.agree(Change::to(0..5));
            world.expect("it is adopted", 10_000, is_founded).await;
            world.newest().machines.iter_mut().for_each(Machine::kill);
            let is_due = |it: &World| !matches!(phase(it), PhaseInfo::Adopted { lapses_in_ms, .. } if lapses_in_ms > spare_ms);
            world.expect("its time runs out", 2 * ADOPTION_MS, is_due).await;
            world.newest().machines.iter_mut().for_each(Machine::start);
            world.run_for(spare_ms + 2000).await;
            // Its members do not give it up.
            for lapsed in world.lapsed() {
                lapsed.machines.iter_mut().for_each(Machine::start);
            }
        });
        summary.counts.get("relay:adoption_lapsed")
    });
    assert!(lapses.contains(&0) && lapses.contains(&1), "{lapses:?}");
}

#[test]
fn a_successor_that_stalls_beyond_a_proofs_life_still_gets_its_chains() {
    run(&Setup { retention_ms: 20_000, ..small(4) }, async |world| {
        world.produce();
        world.agree(Change { at_ms: 5000, retention_ms: Some(RETENTION_MS), ..Change::to(1..6) });
        world.expect("it closes", 30_000, is_closed).await;
        world.newest().machines.iter_mut().for_each(Machine::crash);
        world.run_for(90_000).await;
        world.require(!world.has_changed() && !world.is_over(), "the old epoch keeps the chain");
        world.newest().machines.iter_mut().for_each(Machine::start);
        world.expect("it retires in the end", 90_000, World::is_over).await;
    });
}
