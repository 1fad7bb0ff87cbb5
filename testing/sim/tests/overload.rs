//! More blocks than the validators can check.

use lattice_sim::{Conduct, Setup, World, simulate};
use lattice_validator::Declined;

/// They offer twelve blocks a second. The slowed workers get through about three.
const CHAINS: usize = 24;

fn finals(world: &World) -> usize {
    world.checker().saved().iter().filter(|truth| world.checker().is_final(truth.id())).count()
}

/// Whether a block that is far ahead in its chain is told to wait, before its bundle is read.
fn is_throttled(world: &World) -> bool {
    let producer = &world.producers[0];
    let mut parent = producer.tip();
    parent.number += 10;
    let answer = world.handle(0).unwrap().may_hand_in(&producer.make(parent, None).header);
    matches!(answer, Err(Declined::Busy { .. }))
}

fn setup() -> Setup {
    Setup { chains: vec![Conduct::Honest; CHAINS], block_time_ms: 1000, ..Setup::new(1, 4) }
}

#[test]
fn backers_whose_workers_are_behind_still_finish_blocks() {
    simulate(&setup(), async |world| {
        world.machines.iter().for_each(|machine| machine.set_check_ms(600));
        world.produce();
        world.run_for(40_000).await;
        let before = finals(world);
        world.run_for(20_000).await;
        world.require(finals(world) >= before + 50, "the workers' time goes to blocks that end");
    })
    .unwrap();
}

#[test]
fn a_jam_turns_the_throttle_on_and_its_end_turns_it_off() {
    simulate(&setup(), async |world| {
        world.run_heights(1).await;
        world.produce();
        world.run_for(3000).await;
        world.require(!is_throttled(world), "a healthy network refuses nothing");
        world.producers.iter().for_each(|producer| producer.retire());
        (2..4).for_each(|validator| world.machine(validator).pause());
        world.run_for(13_000).await;
        world.require(!is_throttled(world), "an outage is no overload");
        world.machine(0).pause();
        world.run_for(1000).await;
        world.machine(0).resume();
        world.expect("the throttle is on once timers are late", 1000, is_throttled).await;
        (2..4).for_each(|validator| world.machine(validator).resume());
        world.expect("every block is final", 30_000, |world| world.checker().is_settled()).await;
        world.expect("the throttle is off", 15_000, |world| !is_throttled(world)).await;
    })
    .unwrap();
}
