//! Hand-ins that are meant to keep an honest block off the relay chain, or that an outage holds up.

use bytes::Bytes;
use futures::future::join_all;
use lattice_sim::{Conduct, Flaw, Machine, Setup, Truth, World, simulate};
use lattice_validator::{Declined, HandIn};

/// More than a chain's token bucket holds.
const REPLAYS: usize = 100;

async fn hand_in(world: &World, truth: &Truth, bundle: Bytes) -> Vec<Result<(), Declined>> {
    let ask = async |backer| {
        let (header, bundle) = (truth.header.clone(), bundle.clone());
        let hand_in = HandIn { header, backers: vec![0, 1], bundle };
        world.handle(backer).unwrap().hand_in(hand_in).await.map(drop)
    };
    join_all([ask(0), ask(1)]).await
}

#[test]
fn junk_under_an_honest_header_neither_blocks_nor_charges_its_chain() {
    simulate(&Setup::new(11, 4), async |world| {
        world.run_heights(1).await;
        let has_it = |world: &World, backer| world.handle(backer).unwrap().state().height() > 0;
        world.expect("both backers have it", 1000, |it| has_it(it, 0) && has_it(it, 1)).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        for _ in 0..REPLAYS {
            for answer in hand_in(world, &truth, vec![7; truth.bundle.len()].into()).await {
                assert!(matches!(answer, Err(Declined::WrongBundle)), "{answer:?}");
            }
        }
        hand_in(world, &truth, truth.bundle.clone()).await.into_iter().for_each(Result::unwrap);
    })
    .unwrap();
}

#[test]
fn empty_bundles_under_an_honest_header_take_none_of_its_chains_room() {
    simulate(&Setup::new(16, 4), async |world| {
        world.run_heights(1).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        let bundles = std::iter::repeat_n(Bytes::new(), 400).chain([truth.bundle.clone()]);
        let mut answers = join_all(bundles.map(|bundle| hand_in(world, &truth, bundle))).await;
        answers.pop().into_iter().flatten().for_each(Result::unwrap);
    })
    .unwrap();
}

#[test]
fn a_producers_one_mistake_is_charged_once() {
    simulate(&Setup::new(12, 4), async |world| {
        world.run_heights(1).await;
        let producer = world.producers[0].clone();
        let mistake = producer.make(producer.tip(), Some(Flaw::WrongHead));
        for _ in 0..REPLAYS {
            for answer in hand_in(world, &mistake, mistake.bundle.clone()).await {
                assert!(matches!(answer, Err(Declined::Invalid(_))), "{answer:?}");
            }
        }
        let truth = producer.make(producer.tip(), None);
        hand_in(world, &truth, truth.bundle.clone()).await.into_iter().for_each(Result::unwrap);
    })
    .unwrap();
}

/// They are valid, so they are backed and saved, and then wait in the leaders' pools.
#[test]
fn blocks_whose_parents_never_come_crowd_out_no_other_chain() {
    simulate(&Setup { chains: vec![Conduct::Honest; 2], ..Setup::new(15, 4) }, async |world| {
        let hog = world.producers[1].clone();
        let missing = hog.make(hog.tip(), None).header.body.tip();
        for _ in 0..100 {
            hog.hand_in_to(&hog.make(missing, None), vec![0, 1, 2, 3]);
            world.run_for(500).await;
        }
        world
            .require(world.checker().saved().len() > 70, "more are saved than a pool has room for");
        let producer = world.producers[0].clone();
        let truth = producer.make(producer.tip(), None);
        producer.hand_in(&truth);
        world.expect("it is final", 6000, |world| world.checker().is_final(truth.id())).await;
    })
    .unwrap();
}

/// Its backers took the block just as the quorum went, and have long since slowed their retries.
#[test]
fn a_block_that_an_outage_caught_is_saved_as_soon_as_the_log_moves() {
    for outage_ms in [9000, 17_000] {
        simulate(&Setup::new(24, 7), async |world| {
            world.run_heights(1).await;
            world.machines[4..].iter_mut().for_each(Machine::kill);
            let truth = world.producers[0].make(world.producers[0].tip(), None);
            world.producers[0].hand_in_to(&truth, vec![0, 1, 2]);
            world.run_for(outage_ms).await;
            world.machines[4..].iter_mut().for_each(Machine::start);
            world.run_heights(1).await;
            let back_ms = world.now_ms();
            world.expect("it is final", 20_000, |world| world.checker().is_final(truth.id())).await;
            let took_ms = world.now_ms() - back_ms;
            assert!(took_ms < 2500, "{took_ms} ms after an outage of {outage_ms} ms");
        })
        .unwrap();
    }
}
