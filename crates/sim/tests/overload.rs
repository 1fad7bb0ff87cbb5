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

#[test]
fn work_goes_on_and_the_surplus_is_refused() {
    let setup = Setup { chains: vec![Conduct::Honest; CHAINS], pace_ms: 1000, ..Setup::new(1, 4) };
    simulate(&setup, async |world| {
        world.machines.iter().for_each(|machine| machine.set_check_ms(600));
        world.produce();
        world.run_for(40_000).await;
        let before = finals(world);
        world.run_for(20_000).await;
        world.require(finals(world) >= before + 50, "the workers' time goes to blocks that end");

        // Now the checkers of included blocks fall behind too.
        world.machines.iter().for_each(|machine| machine.set_check_ms(6000));
        world.expect("the throttle is on", 60_000, is_throttled).await;

        world.producers.iter().for_each(|producer| producer.retire());
        world.machines.iter().for_each(|machine| machine.set_check_ms(5));
        world.expect("every block is final", 30_000, |world| world.checker().is_settled()).await;
        world.expect("the throttle is off", 20_000, |world| !is_throttled(world)).await;
    })
    .unwrap();
}
