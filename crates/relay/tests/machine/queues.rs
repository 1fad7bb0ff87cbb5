//! No wait and no cut takes a queued block's rules away (bug 303).

use crate::{
    convict,
    outgoing::{allow, finalize, include, order, refuses, upgrade},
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
#[should_panic(expected = "it still waits")] // Open bug 2182.
fn an_idle_chains_upgrade_waits_no_more_than_a_minute_for_room() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.module_quota = 5 * rules(1).module.len() as u32 + 9);
    (1..5).for_each(|variant| upgrade(&mut net, rules(variant), FROM_NEXT));
    net.idle(70_000);
    assert!(!waits(&net, 5), "it still waits");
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

/// For how long a block of 4 MB stops its chain after this cut.
fn price_ms(from_number: Option<u64>) -> u64 {
    let mut net = Net::new(4, 1);
    let large = Header { bundle_bytes: 4_000_000, ..net.header(&chain(0), 0) };
    let mut allowance = net.state.chain(&chain(0)).unwrap().allowance();
    (allowance.limits.bundle_bytes, allowance.reservation.mean_bundle_bytes) = (1000, None);
    allowance.burst = 1;
    let cut = ChainUpdate::LowerAllowance { chain: chain(0), sequence: 0, allowance, from_number };
    net.step(&[net.chain_update(&net.producer, cut)]);
    net.step(&[crate::entry(net.candidate(large))]);
    let next = Header { bundle_bytes: 4_000_000, ..net.header(&chain(0), 0) };
    assert!(matches!(net.state.admit(&net.sign(next)), Err(lattice_relay::Refusal::Credit { .. })));
    net.state.chain(&chain(0)).unwrap().next_token_ms() - net.state.time_ms()
}

/// Bug 1630. A cut that begins far ahead must not buy large blocks at the price of small ones.
#[test]
fn only_the_queue_that_a_cut_of_bundles_spares_pays_as_if_it_kept_to_it() {
    assert_eq!(price_ms(None), 3000);
    assert!(price_ms(Some(1000)) > 150_000);
}

/// Bugs 1571 and 1572.
#[test]
fn a_block_under_an_upgrade_ends_what_earlier_limits_spared_and_not_what_later_ones_did() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.limits.fuel += 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    allow(&mut net, |it| it.limits.fuel = 1000);
    finalize(&mut net, 1);
    let left = net.state.chain(&chain(0)).unwrap().info().outgoing;
    assert_eq!(Vec::from_iter(left.iter().map(|it| it.rules.hash)), [rules(1).hash()]);
    (1..WINDOW).for_each(|_| finalize(&mut net, 1));
    refuses(&net, 0);
    finalize(&mut net, 1);
}

/// Bug 1573.
#[test]
fn a_slowed_chains_long_queue_is_spared_in_the_next_epoch_too() {
    let mut old = Net::new(4, 1);
    [250, 6000].into_iter().for_each(|interval_ms| old.set_interval(&chain(0), interval_ms));
    let mut net = old.hand_over(&old.charter(0..4, &[], old.validator_set.params().clone()));
    upgrade(&mut net, rules(1), FROM_NEXT);
    assert_eq!(net.state.chain(&chain(0)).unwrap().info().outgoing[0].last_number, queue(250));
}

/// Bug 1574.
#[test]
fn an_upload_has_no_room_that_rules_for_the_last_number_take() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.module_quota = 3 * rules(1).module.len() as u32 + 9);
    upgrade(&mut net, rules(1), FROM_NEXT);
    upgrade(&mut net, rules(2), u64::MAX);
    let part = Part::split(&rules(3)).next().unwrap();
    let upload = ChainUpdate::Upload { chain: chain(0), sequence: 2, part };
    assert!(matches!(
        rejection(&net, net.chain_update(&net.producer, upload)),
        Rejection::Awaits(_)
    ));
}

/// Bug 1575.
#[test]
fn a_named_start_stays_named_under_a_block_with_the_earlier_limits() {
    let mut net = Net::new(12, 1);
    upgrade(&mut net, rules(1), WINDOW + 1);
    allow(&mut net, |it| it.limits.fuel -= 1);
    (1..WINDOW).for_each(|_| finalize(&mut net, 0));
    let [first, _] = [0, 1].map(|variant| include(&mut net, variant));
    convict(&mut net, first);
    assert_eq!(net.header(&chain(0), 0).rules, rules(0).hash());
}

/// A gateway signs by the schedule of the moment, while orders of every kind overtake its queue.
#[test]
fn no_mix_of_orders_that_name_no_block_drops_a_queued_one() {
    for seed in 0..12_u64 {
        let (mut net, mut queue) = (Net::new(4, 1), std::collections::VecDeque::new());
        for step in 0..24_u64 {
            let (dice, now) = (
                Digest::of("dice", &(seed, step)).number(),
                net.state.chain(&chain(0)).unwrap().info(),
            );
            let count = dice / 4 % 14;
            match dice % 4 {
                _ if dice % 4 < 2 && (now.outgoing.len() + now.schedule.len()) > 16 => {}
                0 => upgrade(
                    &mut net,
                    Rules { limits: now.allowance.limits, ..rules(count % 3) },
                    FROM_NEXT,
                ),
                1 => allow(&mut net, |it| it.limits.fuel = rules(0).limits.fuel + count % 3),
                2 => (0..2 * count).take(64 - queue.len()).for_each(|_| {
                    queue.push_back(
                        now.rules_at(now.finalized.number + 1 + queue.len() as u64).hash,
                    );
                }),
                _ => {
                    for rules in queue.drain(..queue.len().min(count as usize)) {
                        net.idle(3000);
                        net.step(&net.commitments_due());
                        let header = Header { rules, ..net.header(&chain(0), 0) };
                        net.step(&[crate::entry(net.candidate(header))]);
                        net.approve(net.state.next_serial() - 1);
                    }
                }
            }
        }
    }
}

/// The next epoch, after these orders.
fn after(orders: impl FnOnce(&mut Net)) -> Net {
    let mut old = Net::new(4, 1);
    orders(&mut old);
    let charter = old.charter(0..4, &[], old.validator_set.params().clone());
    old.hand_over(&charter)
}

/// Bug 1572.
#[test]
fn a_block_ends_all_that_an_upgrade_in_the_last_epoch_displaced() {
    let mut net = after(|old| {
        allow(old, |it| it.limits.fuel += 1);
        upgrade(old, rules(1), FROM_NEXT);
    });
    finalize(&mut net, 1);
    assert!(net.state.chain(&chain(0)).unwrap().info().outgoing.is_empty(), "it can come back");
}
