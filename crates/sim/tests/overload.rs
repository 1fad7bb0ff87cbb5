//! More blocks than the validators can check.

use lattice_sim::{Conduct, Setup, World, simulate};

const CHAINS: usize = 24;

/// Blocks that are saved and not final.
fn under_way(world: &World) -> usize {
    world.checker().saved().iter().filter(|truth| !world.checker().is_final(truth.id())).count()
}

#[test]
fn the_surplus_is_refused_and_taken_later() {
    let setup = Setup { chains: vec![Conduct::Honest; CHAINS], pace_ms: 1000, ..Setup::new(1, 4) };
    simulate(&setup, async |world| {
        world.machines.iter().for_each(|machine| machine.set_check_ms(600));
        world.produce();
        for s in 0..30 {
            world.run_for(5000).await;
            if s == 24 {
                world.machines.iter().for_each(|machine| machine.set_check_ms(5));
            }
            eprintln!("{} {} {}", s * 5, under_way(world), world.checker().saved().len());
        }
    })
    .unwrap();
}
