//! What a gateway of version 2 or 3 has confirmed can become final, whatever open orders follow.

use crate::{
    convict,
    old_records::{arrived, leaves},
    terms::{allow, finalize, grant, include, info, next_epoch, refuses, restore, upgrade},
};
use lattice_protocol::*;
use lattice_relay::testing::{Net, chain, rules};

const STAMP: u64 = 1 << 62;

fn old_rules(variant: u64) -> frozen::Rules {
    frozen::Rules { module: rules(variant).module_hash(), limits: Limits::default() }
}

/// A chain without blocks, under variant 0. `replaced` has variants, their blocks and their stamps.
fn inherited(replaced: &[(u64, [u64; 2], u64)], later: &[(u64, u64)]) -> Net {
    let mut old = leaves(3).into_iter().find(|it| it.name.as_str() == "upgraded").unwrap();
    (old.name, old.owner, old.rules) = (chain(0), Net::new(4, 0).producer.public(), old_rules(0));
    (old.interval_ms, old.shortest_interval_ms, old.module_quota) = (6000, 6000, 1 << 16);
    assert_eq!((old.finalized.number, old.limits), (0, Limits::default()));
    let outgoing = |&(variant, [first_number, last_number], stamp): &(u64, [u64; 2], u64)| {
        frozen::Outgoing { rules: old_rules(variant), first_number, last_number, stamp }
    };
    old.outgoing = replaced.iter().map(outgoing).collect();
    let named = |&(number, variant)| (frozen::Start { number, floats: false }, old_rules(variant));
    old.upgrades = later.iter().map(named).collect();
    let modules = (0..6).map(|variant| rules(variant).module).collect();
    let records = frozen::Records { modules, chains: vec![(chain(0), old.clone())] };
    arrived(encode(&records).into(), vec![old])
}

/// What the moved gateway signs for a block that had these rules.
fn renamed(net: &Net, variant: u64) -> Digest {
    info(net).renamed(old_rules(variant).hash())
}

/// The gateway may sign each on its unincluded parent, and each becomes final.
#[track_caller]
fn drain(net: &mut Net, queue: &[u64]) {
    let (heard, hashes) = (info(net), Vec::from_iter(queue.iter().map(|it| renamed(net, *it))));
    for (parent, pair) in (heard.included.number + 1..).zip(hashes.windows(2)).take(60) {
        let choices = heard.choices_after(parent, Some(pair[0]));
        assert!(choices.iter().any(|it| it.hash == pair[1]), "after block {parent}");
    }
    for hash in hashes {
        finalize(net, hash);
        restore(net);
    }
}

fn cut(net: &mut Net) {
    allow(net, |it| it.limits.fuel -= 1);
}

fn overtaken_thrice(stamp: impl Fn(u64) -> u64) -> Net {
    inherited(&[1, 2, 3].map(|variant| (variant, [1, 64], stamp(variant))), &[])
}

#[test]
fn a_queue_keeps_every_set_of_rules_that_an_order_has_replaced() {
    for mut net in [overtaken_thrice(|order| STAMP | order), overtaken_thrice(|_| 5000)] {
        drain(&mut net, &[1, 1, 2, 3, 3, 0]);
        assert_eq!(info(&net).schedule.len(), 1, "nothing is kept for ever");
    }
}

#[test]
fn no_open_order_and_no_second_change_drops_a_block_of_it() {
    let mut net = overtaken_thrice(|order| STAMP | order);
    upgrade(&mut net, 4, None);
    cut(&mut net);
    upgrade(&mut net, 5, None);
    drain(&mut net, &[1]);
    drain(&mut next_epoch(net), &[1, 2, 3, 0, 0]);
}

#[test]
fn blocks_that_were_confirmed_for_a_named_upgrade_outlast_an_open_order() {
    for order in [cut, |net: &mut Net| upgrade(net, 5, None)] {
        let mut net = inherited(&[(1, [1, 2], STAMP)], &[(3, 2), (5, 3)]);
        (0..2).for_each(|_| order(&mut net));
        drain(&mut net, &[1, 0, 2, 2, 3, 3]);
    }
}

/// Bug 1573.
#[test]
fn the_long_queue_of_a_chain_that_version_2_has_slowed_outlasts_a_cut() {
    let mut net = inherited(&[], &[]);
    cut(&mut net);
    assert_eq!(info(&net).schedule[0].last_number, Some(queue(1)));
    drain(&mut net, &[0; 70]);
}

#[test]
fn no_block_goes_back_to_earlier_rules_unless_the_later_block_is_dropped() {
    let mut net = overtaken_thrice(|order| STAMP | order);
    let [first, second, third] = [1, 2, 3].map(|variant| renamed(&net, variant));
    assert!(info(&net).choices_after(1, Some(second)).iter().all(|it| it.hash != first));
    let serial = include(&mut net, second);
    refuses(&net, first);
    convict(&mut net, serial);
    finalize(&mut net, first);
    finalize(&mut net, third);
    [first, second].into_iter().for_each(|hash| refuses(&net, hash));
}

#[test]
fn a_block_under_an_orders_rules_ends_all_that_the_order_has_replaced() {
    let mut net = inherited(&[(1, [1, 1], STAMP), (2, [2, 64], STAMP)], &[]);
    let cancelled = renamed(&net, 2);
    drain(&mut net.clone(), &[1, 2, 0]);
    drain(&mut net, &[0]);
    refuses(&net, cancelled);
}

#[test]
fn an_order_that_names_a_block_shuts_them_all_out() {
    let mut net = overtaken_thrice(|order| STAMP | order);
    let old = [1, 2, 3, 0].map(|variant| renamed(&net, variant));
    net.step(&[grant(&net, Some(2), |it| it.limits.fuel -= 1)]);
    finalize(&mut net, old[0]);
    old.into_iter().for_each(|hash| refuses(&net, hash));
    assert_eq!(info(&net).schedule.len(), 1);
}
