//! Registration, producers and upgrades.

use crate::{convict, entry, rejection};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection,
    testing::{Net, chain, rules, usual_hash},
};

fn upgrade(net: &Net, sequence: u64, from_number: u64) -> Entry {
    let chain_update =
        ChainUpdate::upgrade(chain(0), sequence, rules(sequence + 1), Some(from_number));
    net.chain_update(&net.producer, chain_update)
}

#[test]
fn only_the_registrar_registers_and_only_within_the_limits() {
    let mut net = Net::new(4, 1);
    let good = Registration::new(chain(1), net.producer.public(), rules(1));
    let with = |fault: fn(&mut Registration)| {
        let mut registration = good.clone();
        fault(&mut registration);
        let chain_update = KeySigned::new(
            &net.validator_set,
            &net.registrar,
            lattice_relay::testing::register(registration),
        );
        let answer = net.state.check_chain_update(&net.validator_set, &chain_update);
        assert_eq!(answer, Err(rejection(&net, Entry::ChainUpdate(Box::new(chain_update)))));
        answer.unwrap_err()
    };
    assert_eq!(with(|r| r.name = chain(0)), Rejection::NameTaken);
    assert!(matches!(with(|r| r.rules.module.truncate(20)), Rejection::Module(_)));
    let out_of_range: [fn(&mut Registration); 6] = [
        |r| r.producers.clear(),
        |r| r.interval_ms = 0,
        |r| r.burst = 0,
        |r| r.rules.limits.fuel = u64::MAX,
        |r| r.rules.limits.bundle_bytes = lattice_protocol::MAX_BUNDLE_BYTES + 1,
        |r| r.rules.module = vec![0; PART_BYTES + 1].into(),
    ];
    assert!(out_of_range.into_iter().all(|f| matches!(with(f), Rejection::Limit { .. })));
    let mut chain_update = KeySigned::new(
        &net.validator_set,
        &net.producer,
        lattice_relay::testing::register(good.clone()),
    );
    let attempt = |chain_update: &SignedChainUpdate| {
        rejection(&net, Entry::ChainUpdate(Box::new(chain_update.clone())))
    };
    assert_eq!(attempt(&chain_update), Rejection::Unauthorised("registrar"));
    chain_update.key = net.registrar.public();
    assert_eq!(attempt(&chain_update), BadSignature("order").into());
    net.step(&[net.chain_update(&net.registrar, lattice_relay::testing::register(good))]);
    net.include(&chain(1));
}

#[test]
fn the_owner_changes_producers_and_an_order_cannot_be_replayed() {
    let mut net = Net::new(4, 1);
    let set = |sequence, key: &SigningKey| ChainUpdate::SetProducers {
        chain: chain(0),
        sequence,
        producers: vec![key.public()],
    };
    let usurped = net.chain_update(&net.registrar, set(0, &net.registrar));
    assert_eq!(rejection(&net, usurped), Rejection::Unauthorised("owner"));
    let first = net.chain_update(&net.producer, set(0, &net.registrar));
    net.step(std::slice::from_ref(&first));
    let block = entry(net.candidate(net.header(&chain(0), 0)));
    assert_eq!(rejection(&net, block.clone()), Refusal::UnknownProducer.into());
    net.step(&[net.chain_update(&net.producer, set(1, &net.producer)), block]);
    assert_eq!(rejection(&net, first), Rejection::WrongSequence { expected: 2 });
}

#[test]
fn a_final_block_whose_producer_was_since_removed_is_stale_and_not_refused() {
    let mut net = Net::new(4, 1);
    let block = net.candidate(net.header(&chain(0), 0));
    net.step(&[entry(block.clone())]);
    net.approve(0);
    let producers = vec![net.registrar.public()];
    let removal = ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers };
    net.step(&[net.chain_update(&net.producer, removal)]);
    assert_eq!(net.state.admit(&block.header), Err(Refusal::Stale));
}

#[test]
fn an_upgrade_starts_at_its_number_and_survives_an_orphaning() {
    let mut net = Net::new(10, 1);
    let old = net.include(&chain(0));
    assert_eq!(rejection(&net, upgrade(&net, 0, 1)), Rejection::UpgradeInThePast { included: 1 });
    let outdated = entry(net.candidate(net.header(&chain(0), 0)));
    net.step(&[upgrade(&net, 0, 2)]);
    assert_eq!(rejection(&net, outdated), Refusal::WrongRules.into());
    let new = net.include(&chain(0));
    let named = |net: &Net, serial| net.block(serial).header.body.rules;
    assert_eq!(
        [named(&net, old), named(&net, new)],
        [usual_hash(&rules(0)), usual_hash(&rules(1))]
    );

    convict(&mut net, old);
    let [old, new] = [0; 2].map(|_| net.include(&chain(0)));
    assert_eq!(
        [named(&net, old), named(&net, new)],
        [usual_hash(&rules(0)), usual_hash(&rules(1))]
    );
    let kept = |net: &Net| net.state.chain(&chain(0)).unwrap().all_rules().count();
    assert_eq!(kept(&net), 2);
    net.approve(old);
    assert_eq!(kept(&net), 1);
}

#[test]
fn waiting_upgrades_are_few_and_can_be_replaced() {
    let mut net = Net::new(4, 1);
    net.step(&[upgrade(&net, 0, 10), upgrade(&net, 1, 20), upgrade(&net, 2, 25)]);
    assert!(matches!(rejection(&net, upgrade(&net, 3, 30)), Rejection::Limit { limit: 3, .. }));
    net.step(&Vec::from_iter((3..16).map(|sequence| upgrade(&net, sequence, 5))));
    let chain = net.state.chain(&chain(0)).unwrap();
    assert_eq!(
        [4, 5, 25].map(|n| chain.rules_at(n).hash),
        [0, 16, 16].map(|v| usual_hash(&rules(v)))
    );
}
