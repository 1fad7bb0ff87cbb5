//! A check that can never finish holds nothing that another chain needs. Its own block stays
//! pending, since a fault is no verdict (R1).

use crate::{
    hoard::Hoard,
    play::{LIMIT_MS, add_chains, add_hostile_chains, load, state, third, with_liars},
};
use lattice_adversary::Behaviour::{BackInvalid, NoShow};
use lattice_protocol::USUAL_BUNDLE_BYTES;
use lattice_sim::{Defect, Setup, World, simulate};

fn has_two_lying_backers(world: &World, chain: usize, liars: u16) -> bool {
    let group = state(world, 0).backers(world.validator_set(), &world.producers[chain].chain.name);
    group.into_iter().filter(|&backer| backer < liars).count() >= 2
}

/// Liars back the chains' blocks, although they cannot check them either.
async fn plant(world: &mut World, chains: Vec<usize>, blocks_each: u64, liars: u16) {
    let fill = |chain| {
        let mut hoard = Hoard::new(chain, blocks_each * 1000);
        (hoard.size, hoard.backers_below) = (blocks_each, liars);
        hoard.refill(world, |producer, tip| producer.make(tip, None));
        hoard
    };
    let mut hoards: Vec<_> = chains.into_iter().map(fill).collect();
    let are_included = |world: &World| {
        hoards.iter_mut().for_each(|hoard| hoard.hand_in_what_is_due(world));
        hoards.iter().all(Hoard::is_empty)
    };
    world.expect("the liars get them included", 60_000, are_included).await;
}

fn assert_another_chain_goes_on(
    mut setup: Setup,
    (chains, blocks_each): (usize, usize),
    defect: Defect,
) {
    add_chains(&mut setup, 1, load(2000, 2000, 0.0));
    // Some are spare, since not every group has two liars.
    // At this interval a chain's credit holds 16 blocks.
    let hostile = add_hostile_chains(&mut setup, chains + 3, load(1875, USUAL_BUNDLE_BYTES, 0.0));
    setup.defects = hostile.clone().map(|chain| (chain, defect)).collect();
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        let liars = third(&setup);
        let hostile = hostile.filter(|&chain| has_two_lying_backers(world, chain, liars));
        let hostile = hostile.take(chains).collect();
        plant(world, hostile, blocks_each as u64, liars).await;
        world.run_for(10_000).await;
        let began_ms = world.now_ms();
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.include(0, &truth).await;
        world.expect("it is final", LIMIT_MS, |world| world.checker().is_final(truth.id())).await;
        println!("the longest wait is {} ms", world.now_ms() - began_ms);
        let pending = state(world, third(&setup)).pending().filter(|block| !block.approved).count();
        world.require(pending >= chains * blocks_each, "no defective block is approved");
    })
    .unwrap();
}

/// With fewer than ten validators, a block's backers would be enough to approve it.
#[test]
#[ignore = "long"]
fn checks_that_fail_every_time_stop_no_other_chain() {
    assert_another_chain_goes_on(with_liars(10, &[BackInvalid, NoShow]), (3, 3), Defect::Fault);
}

#[test]
#[ignore = "long"]
fn checks_that_never_end_stop_no_other_chain() {
    assert_another_chain_goes_on(with_liars(10, &[BackInvalid, NoShow]), (3, 3), Defect::Endless);
}

/// They are older than any honest block, and too many to fetch again within one pause.
#[test]
#[ignore = "long"]
fn many_checks_that_fail_every_time_stop_no_other_chain() {
    assert_another_chain_goes_on(with_liars(10, &[BackInvalid, NoShow]), (6, 16), Defect::Fault);
}
