//! Whoever has the last word on a genesis can choose its first leaders, but not those under which
//! its chains run (bug 46).

use crate::rejection;
use lattice_protocol::*;
use lattice_relay::{
    LeaderSeeds, Rejection,
    testing::{Net, chain, rules},
};

/// Nobody can know this seed before a quorum has signed under the genesis.
fn assert_reseeded(net: &Net) {
    let seeds = net.try_step(&[]).unwrap().in_view(7).state.leader_seeds();
    let (older, newer) = (net.validator_set.hash(), net.beacon(0).seed());
    assert_eq!(seeds, LeaderSeeds { older, newer, newer_from: 17 });
}

#[test]
fn a_founders_leaders_end_within_ten_views_of_the_first_registration() {
    let mut net = Net::at_genesis(4, 0, Params::default());
    let new = Registration::new(chain(0), net.producer.public(), rules(0));
    let new = net.chain_update(&net.registrar, lattice_relay::testing::register(new));
    assert!(matches!(rejection(&net, new.clone()), Rejection::Awaits(_)));
    net.step(&[Entry::Beacon(net.beacon(0)), new]);
    assert_reseeded(&net);
    assert_eq!(rejection(&net, Entry::Beacon(net.beacon(0))), Rejection::Obsolete);
}

#[test]
fn a_successors_first_leaders_end_within_ten_views_of_the_closing() {
    let mut old = Net::new(4, 1);
    assert_reseeded(&old.close(&old.charter(0..4, &[], old.validator_set.params().clone())));
}
