//! A suspension stops new blocks, and none that was saved.

use lattice_protocol::{ChainUpdate, SignedChainUpdate, SigningKey};
use lattice_relay::Refusal;
use lattice_sim::{Setup, simulate};
use lattice_validator::Declined;

/// The saved block waits for its parent until its certificate has lapsed.
#[test]
fn a_suspended_chains_saved_block_is_renewed_and_a_new_one_is_refused() {
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(2).await;
        let producer = world.producers[0].clone();
        let parent = producer.make(producer.tip(), None);
        let child = producer.make(parent.header.body.tip(), None);
        let new = producer.make(child.header.body.tip(), None);
        producer.hand_in(&child);
        world.expect("it is saved", 10_000, |world| !world.checker().saved().is_empty()).await;
        world.run_for(130_000).await;
        world.include(0, &parent).await;

        let (chain, handle) = (producer.chain.name.clone(), world.handle(0).unwrap());
        let update =
            ChainUpdate::SetSuspended { chain: chain.clone(), sequence: 0, suspended: true };
        let key = SigningKey::new(&world.registrar);
        handle
            .submit_chain_update(SignedChainUpdate::new(world.validator_set(), &key, update))
            .unwrap();
        let is_suspended = || handle.state().chain(&chain).unwrap().is_suspended();
        world.expect("it is suspended", 5000, |_| is_suspended()).await;
        world.run_for(5000).await;
        world.require(!world.checker().is_final(child.id()), "its certificate has lapsed");

        producer.hand_in(&child);
        world.expect("it is final", 10_000, |world| world.checker().is_final(child.id())).await;
        for backer in 0..4 {
            let answer = world.handle(backer).unwrap().may_hand_in(&new.header);
            assert!(matches!(answer, Err(Declined::Refused(Refusal::Suspended))), "{answer:?}");
        }
    })
    .unwrap();
}

/// Neither of its two ancestors has reached a backer when the chain is suspended.
#[test]
fn a_suspension_lets_in_the_ancestors_of_a_saved_block_and_no_other() {
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(2).await;
        let producer = world.producers[0].clone();
        let first = producer.make(producer.tip(), None);
        let second = producer.make(first.header.body.tip(), None);
        let saved = producer.make(second.header.body.tip(), None);
        let parents = [producer.tip(), first.header.body.tip(), saved.header.body.tip()];
        let others = parents.map(|parent| producer.make(parent, None));
        producer.hand_in(&saved);
        world.expect("it is saved", 10_000, |world| !world.checker().saved().is_empty()).await;

        let (chain, handle) = (producer.chain.name.clone(), world.handle(0).unwrap());
        let update =
            ChainUpdate::SetSuspended { chain: chain.clone(), sequence: 0, suspended: true };
        let key = SigningKey::new(&world.registrar);
        handle
            .submit_chain_update(SignedChainUpdate::new(world.validator_set(), &key, update))
            .unwrap();
        let is_suspended = || handle.state().chain(&chain).unwrap().is_suspended();
        world.expect("it is suspended", 5000, |_| is_suspended()).await;

        for ancestor in [&second, &first] {
            world.run_for(3000).await;
            for other in &others {
                let answer = handle.may_hand_in(&other.header);
                assert!(matches!(answer, Err(Declined::Refused(Refusal::Suspended))), "{answer:?}");
            }
            producer.hand_in(ancestor);
        }
        world.expect("it is final", 20_000, |world| world.checker().is_final(saved.id())).await;
    })
    .unwrap();
}
