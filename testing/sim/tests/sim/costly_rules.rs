//! Owners whose valid blocks are as costly as their limits allow hurt only their own chains.

use lattice_adversary::Behaviour;
use lattice_sim::{Conduct, Setup, World, simulate};

/// A slice then takes 25 ms on average, as on a real validator, and a hostile block about 5 s.
const CHECK_MS: u64 = 50;

/// Chain 0 is the honest one. Its blocks are made by hand, and the others attack by themselves.
/// Gives how many hostile blocks were saved. They are valid, and must get their share.
#[must_use]
fn honest_blocks_stay_quick(setup: Setup, attackers: &[Conduct]) -> usize {
    let mut hostile_saved = 0;
    let chains = [&[Conduct::Honest], attackers].concat();
    simulate(&Setup { chains, ..setup }, async |world: &mut World| {
        world.machines.iter().for_each(|machine| machine.set_check_ms(CHECK_MS));
        world.run_heights(1).await;
        let honest = world.producers.remove(0);
        world.produce();
        for _ in 0..8 {
            world.run_for(4000).await;
            let truth = honest.make(honest.tip(), None);
            honest.hand_in(&truth);
            world.expect("it is final", 10_000, |world| world.checker().is_final(truth.id())).await;
        }
        let saved = world.checker().saved();
        let hostile = saved.iter().filter(|truth| truth.header.body.chain != honest.chain.name);
        hostile_saved = hostile.count();
    })
    .unwrap();
    hostile_saved
}

#[test]
fn slow_blocks_hold_up_no_other_chain() {
    assert!(honest_blocks_stay_quick(Setup::new(1, 4), &[Conduct::SlowFuel; 3]) >= 3);
}

#[test]
fn runs_that_fill_the_memory_hold_up_no_other_chain() {
    for seed in 2..8 {
        let saved = honest_blocks_stay_quick(Setup::new(seed, 4), &[Conduct::MemoryHog; 4]);
        assert!(saved >= 3, "{saved} hostile blocks were saved with seed {seed}");
    }
}

#[test]
fn endless_upgrades_hold_up_no_other_chain() {
    assert!(honest_blocks_stay_quick(Setup::new(3, 4), &[Conduct::SlowCompile; 2]) >= 3);
}

#[test]
fn nor_do_all_of_these_when_liars_back_them_unchecked() {
    let liars = (0..2).map(|liar| (liar, vec![Behaviour::BackInvalid])).collect();
    let attackers = [Conduct::SlowFuel, Conduct::MemoryHog, Conduct::SlowCompile].repeat(2);
    assert!(honest_blocks_stay_quick(Setup { liars, ..Setup::new(4, 7) }, &attackers) >= 3);
}
