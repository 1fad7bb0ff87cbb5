//! Whole turns on the real relay state, with real keys.

mod golden;
mod liar;
mod rules;
mod world;

use world::World;

/// Two turns in a row among 4 to 16, with a third lying, a lossy relay chain and restarts at any moment.
fn play(seeds: std::ops::Range<u64>) -> [usize; 4] {
    let mut seen = [0; 4];
    for seed in seeds {
        println!("seed {seed}");
        let mut world = World::new(seed, 4 + (seed % 13) as u16);
        for _ in 0..2 {
            world.corrupt();
            world.change_the_roll();
            world.turn();
        }
        seen.iter_mut().zip(world.seen).for_each(|(sum, it)| *sum += it);
    }
    seen
}

#[test]
fn some_seeds_with_liars_restarts_and_no_disks() {
    let seen = play(0..26);
    assert!(seen.iter().all(|count| *count > 0), "{seen:?}");
}

#[test]
#[ignore = "slow"]
fn two_hundred_more_seeds() {
    println!("restarts, unsound dealings, revealed shares, lies to newcomers: {:?}", play(26..226));
}
