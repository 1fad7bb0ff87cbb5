//! From version 3 on, no wait and no cut takes a queued block's rules away (bug 303).

use crate::{
    outgoing::{allow, finalize, order, refuses, upgrade},
    rejection,
};
use lattice_protocol::*;
use lattice_relay::{
    Rejection,
    testing::{Net, chain, rules},
};

fn waits(net: &Net, variant: u64) -> bool {
    matches!(net.try_step(&[order(net, rules(variant), FROM_NEXT)]), Err(Rejection::Awaits(_)))
}

#[test]
fn no_number_of_upgrades_drops_the_queue_of_a_gateway_that_is_cut_off() {
    let mut net = Net::new(4, 1);
    for variant in 1..=16 {
        upgrade(&mut net, rules(variant), FROM_NEXT);
        net.idle(70_000);
    }
    assert!(waits(&net, 17));
    // The owner has not used up the registrar's room.
    allow(&mut net.clone(), |it| it.limits.fuel = 1000);
    [0, 1].into_iter().for_each(|variant| finalize(&mut net, variant));
    upgrade(&mut net, rules(17), FROM_NEXT);
    (1..=17).for_each(|variant| finalize(&mut net, variant));
}

#[test]
fn a_full_quota_gives_way_only_to_a_block_or_to_an_order_that_names_one() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.module_quota = 2 * rules(1).module.len() as u32 + 9);
    upgrade(&mut net, rules(1), FROM_NEXT);
    finalize(&mut net, 0);
    net.idle(70_000);
    assert!(waits(&net, 2));

    let mut named = net.clone();
    upgrade(&mut named, rules(2), 2);
    refuses(&named, 0);
    assert!(!waits(&named, 3));

    [0, 1].into_iter().for_each(|variant| finalize(&mut net, variant));
    upgrade(&mut net, rules(2), FROM_NEXT);
}

#[test]
fn lower_limits_spare_one_queue() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.limits.fuel = 1000);
    (0..queue(6000) / 2).for_each(|_| finalize(&mut net, 0));
    allow(&mut net, |it| it.limits.fuel = 999);
    (0..queue(6000) / 2).for_each(|_| finalize(&mut net, 0));
    refuses(&net, 0);
    assert_eq!(net.state.chain(&chain(0)).unwrap().info().limits.fuel, 999);
}

#[test]
fn a_lower_quota_spares_a_queued_blocks_module_whose_room_nobody_else_gets() {
    let (mut net, bytes) = (Net::new(4, 1), rules(1).module.len() as u32);
    upgrade(&mut net, rules(1), FROM_NEXT);
    allow(&mut net, |it| it.module_quota = bytes);
    let rest = Registration {
        module_quota: net.validator_set.params().total_module_bytes - bytes,
        ..Registration::new(chain(1), net.producer.public(), rules(0))
    };
    let rest = net.chain_update(&net.registrar, ChainUpdate::Register(rest));
    assert!(matches!(rejection(&net, rest.clone()), Rejection::Limit { .. }));
    [0, 1].into_iter().for_each(|variant| finalize(&mut net, variant));
    net.step(&[rest]);
}
