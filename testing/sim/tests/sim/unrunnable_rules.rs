//! Rules that once were admitted and gave no verdict on any machine stop nothing (R1, R7).

use lattice_adversary::{
    Behaviour::{self, BackInvalid, FalseDispute, NoShow},
    costly,
};
use lattice_protocol::{ChainUpdate, USUAL_BUNDLE_BYTES};
use lattice_sim::{Conduct, Load, Setup, World, simulate};

/// With fewer, a block's three backers would be enough to approve it.
const VALIDATORS: u16 = 10;
const LIARS: [u16; 2] = [8, 9];

/// Chain 0 is honest. The others' owners are not.
fn setup(hostile_chains: usize, bundle_bytes: u32, behaviours: &[Behaviour]) -> Setup {
    // Without simulated hardware a cost only buys fuel, which the recursion needs to be valid.
    let hostile = Load { bundle_bytes: [bundle_bytes; 2], cost_ms: [1.0; 2], ..Load::TINY };
    Setup {
        liars: LIARS.map(|liar| (liar, behaviours.to_vec())).to_vec(),
        chains: vec![Conduct::Honest; 1 + hostile_chains],
        loads: [vec![Load::TINY], vec![hostile; hostile_chains]].concat(),
        ..Setup::new(41, VALIDATORS)
    }
}

/// The owner upgrades, and the two liars back its blocks.
async fn plant(world: &mut World, chain: usize, blocks: usize) {
    let mut producer = world.producers[chain].clone();
    let rules = costly::recursing(0, producer.chain.rules.limits);
    let (name, hash) =
        (producer.chain.name.clone(), rules.terms(producer.chain.reservation.cpu_ms).hash());
    producer.chain.rules = rules.clone();
    let upgrade = ChainUpdate::upgrade(name.clone(), 0, rules, Some(1));
    world.handle(0).unwrap().submit_chain_update(producer.sign(upgrade)).unwrap();
    let is_upgraded = |world: &World| {
        let state = |one| world.handle(one).unwrap().state();
        (0..VALIDATORS).all(|one| state(one).chain(&name).unwrap().rules_at(1).hash == hash)
    };
    world.expect("the upgrade is final", 20_000, is_upgraded).await;
    for _ in 0..blocks {
        let truth = producer.make(producer.tip(), None);
        producer.hand_in_to(&truth, LIARS.to_vec());
        world.run_for(1500).await;
    }
}

#[test]
fn a_dispute_on_a_block_that_recurses_deeply_ends() {
    simulate(&setup(1, 1000, &[BackInvalid, FalseDispute]), async |world| {
        world.run_heights(3).await;
        plant(world, 1, 1).await;
        world.expect("it is accused", 20_000, |w| w.checker().tally().disputes > 0).await;
        world.expect("the dispute ends", 300_000, |w| w.checker().is_settled()).await;
    })
    .unwrap();
}

#[test]
fn blocks_that_recurse_deeply_stop_no_other_chain() {
    const HOSTILE_CHAINS: usize = 3;
    simulate(&setup(HOSTILE_CHAINS, USUAL_BUNDLE_BYTES, &[BackInvalid, NoShow]), async |world| {
        world.finalize_one(0).await;
        for chain in 1..=HOSTILE_CHAINS {
            plant(world, chain, 3).await;
        }
        world.run_for(10_000).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.include(0, &truth).await;
        world
            .expect("the honest block is final", 90_000, |w| w.checker().is_final(truth.id()))
            .await;
    })
    .unwrap();
}
