//! An order that names no block drops none that was signed before it.

use crate::{convict, entry, rejection, votes};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection, State,
    testing::{Net, chain, rules},
};

fn order(net: &Net, rules: Rules, from_number: u64) -> Entry {
    let sequence = net.state.chain(&chain(0)).unwrap().sequence;
    let order = ChainUpdate::Upgrade { chain: chain(0), sequence, rules, from_number };
    net.chain_update(&net.producer, order)
}

fn upgrade(net: &mut Net, rules: Rules, from_number: u64) {
    net.step(&[order(net, rules, from_number)]);
}

fn waits(net: &Net, variant: u64) -> u64 {
    match rejection(net, order(net, rules(variant), FROM_NEXT)) {
        Rejection::QueueInTheWay { wait_ms } => wait_ms,
        other => panic!("{other}"),
    }
}

fn allow(net: &mut Net, change: impl FnOnce(&mut Allowance)) {
    let now = net.state.chain(&chain(0)).unwrap();
    let (sequence, mut allowance) = (now.registrar_sequence, now.allowance());
    change(&mut allowance);
    let order =
        ChainUpdate::SetAllowance { chain: chain(0), sequence, allowance, from_number: None };
    net.step(&[net.chain_update(&net.registrar, order)]);
}

fn block(net: &Net, variant: u64) -> Entry {
    entry(net.candidate(Header { rules: rules(variant).hash(), ..net.header(&chain(0), variant) }))
}

/// Includes a block, whose checkers must then find its rules in the schedule.
fn include(net: &mut Net, variant: u64) -> Serial {
    net.idle(6000);
    net.step(&net.commitments_due());
    net.step(&[block(net, variant)]);
    let chain = net.state.chain(&chain(0)).unwrap();
    for pending in net.state.pending() {
        assert_eq!(
            chain.rules_at(pending.header.body.number).rules.hash(),
            pending.header.body.rules
        );
    }
    net.state.pending_block(&chain.included.id).unwrap().serial
}

fn finalize(net: &mut Net, variant: u64) {
    let serial = include(net, variant);
    net.approve(serial);
}

fn refuses(net: &Net, variant: u64) {
    assert_eq!(rejection(net, block(net, variant)), Refusal::WrongRules.into());
}

#[test]
fn queued_blocks_keep_their_rules_until_one_names_later_ones() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    assert_eq!(net.header(&chain(0), 0).rules, rules(1).hash());
    finalize(&mut net, 0);
    upgrade(&mut net, rules(2), FROM_NEXT);
    let restored: State = decode(&encode(&net.state)).unwrap();
    assert_eq!(restored.root(), net.state.root());
    net.state = restored;
    include(&mut net, 0);
    include(&mut net, 1);
    refuses(&net, 0);
    assert_eq!(net.header(&chain(0), 0).rules, rules(2).hash());
    include(&mut net, 2);
    refuses(&net, 1);
}

#[test]
fn a_producer_can_put_an_upgrade_off_only_by_one_queue() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    (0..queue(6000)).for_each(|_| finalize(&mut net, 0));
    refuses(&net, 0);
    finalize(&mut net, 1);
}

#[test]
fn an_upgrade_that_names_its_block_spares_nothing() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    upgrade(&mut net, rules(1), 1);
    refuses(&net, 0);
}

#[test]
fn an_orphaning_does_not_bring_the_old_rules_back_for_later_blocks() {
    let mut net = Net::new(10, 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    let old = include(&mut net, 0);
    include(&mut net, 1);
    convict(&mut net, old);
    net.include(&chain(0));
    refuses(&net, 0);
    include(&mut net, 1);
}

#[test]
fn higher_limits_spare_a_whole_queue_and_lower_ones_only_the_window() {
    for (fuel, spared) in [(Limits::default().fuel + 1, queue(6000)), (1000, WINDOW)] {
        let mut net = Net::new(4, 1);
        allow(&mut net, |allowance| allowance.limits.fuel = fuel);
        (0..spared).for_each(|_| finalize(&mut net, 0));
        refuses(&net, 0);
    }
}

#[test]
fn outgoing_rules_escape_neither_the_allowance_nor_the_quota() {
    let cheap = Rules { limits: Limits { fuel: 1000, ..Limits::default() }, ..rules(1) };
    let cuts: [fn(&mut Allowance); 2] =
        [|it| it.limits.fuel = 1000, |it| it.module_quota = rules(1).module.len() as u32];
    for (cut, spared) in cuts.into_iter().zip([WINDOW, 0]) {
        let mut net = Net::new(4, 1);
        upgrade(&mut net, cheap.clone(), FROM_NEXT);
        allow(&mut net, cut);
        (0..spared).for_each(|_| finalize(&mut net, 0));
        refuses(&net, 0);
    }
}

#[test]
fn higher_limits_do_not_drop_what_an_upgrade_spared() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    allow(&mut net, |allowance| allowance.limits.fuel += 1);
    finalize(&mut net, 0);
}

#[test]
fn limits_that_are_raised_twice_spare_a_whole_queue() {
    let mut net = Net::new(4, 1);
    (0..2).for_each(|_| allow(&mut net, |allowance| allowance.limits.fuel += 1));
    (0..queue(6000)).for_each(|_| finalize(&mut net, 0));
}

#[test]
fn an_upgrade_that_names_a_later_block_drops_none_before_it() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    upgrade(&mut net, rules(2), 100);
    finalize(&mut net, 0);
}

/// Bug 301. The queue has blocks from before the upgrade, and then some from before its undoing.
#[test]
fn an_upgrade_that_is_undone_drops_no_queued_block() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, rules(1), FROM_NEXT);
    upgrade(&mut net, rules(0), FROM_NEXT);
    for variant in [0, 0, 1, 1, 0] {
        finalize(&mut net, variant);
    }
    refuses(&net, 1);
}

#[test]
fn a_fifth_upgrade_drops_no_queued_block() {
    let mut net = Net::new(4, 1);
    (1..=4).for_each(|variant| upgrade(&mut net, rules(variant), FROM_NEXT));
    // The queue drains for longer than an idle chain would have to wait.
    for _ in 0..20 {
        waits(&net, 5);
        finalize(&mut net, 0);
    }
    finalize(&mut net, 1);
    upgrade(&mut net, rules(5), FROM_NEXT);
    for variant in 1..=5 {
        finalize(&mut net, variant);
    }
}

#[test]
fn an_upgrade_waits_until_the_quota_holds_what_a_queue_may_name() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.module_quota = 2 * rules(1).module.len() as u32 + 9);
    upgrade(&mut net, rules(1), FROM_NEXT);
    waits(&net, 2);
    finalize(&mut net, 0);
    finalize(&mut net, 1);
    upgrade(&mut net, rules(2), FROM_NEXT);
}

#[test]
fn an_idle_chain_waits_once_for_four_upgrades_and_never_for_a_cut_or_a_named_block() {
    let mut net = Net::new(4, 1);
    (1..=4).for_each(|variant| upgrade(&mut net, rules(variant), FROM_NEXT));
    let wait_ms = waits(&net, 5);
    assert!((60_000..=66_000).contains(&wait_ms), "{wait_ms}");
    net.idle(wait_ms);
    (5..=8).for_each(|variant| upgrade(&mut net, rules(variant), FROM_NEXT));
    waits(&net, 9);
    allow(&mut net, |it| it.limits.memory_bytes -= 1 << 16);
    upgrade(
        &mut net,
        Rules { limits: Limits { memory_bytes: 32 << 20, ..rules(9).limits }, ..rules(9) },
        1,
    );
}

/// Each upgrade is to one of three rules, and a block may be signed before it and included after it.
#[test]
#[ignore = "slow"]
fn no_three_upgrades_drop_a_queued_block() {
    for case in 0..9u64.pow(3) {
        let (mut net, mut queue, mut newest) = (Net::new(4, 1), vec![], 0);
        for step in [case % 9, case / 9 % 9, case / 81] {
            queue.extend((step % 3 > 0).then_some(newest));
            newest = step / 3;
            upgrade(&mut net, rules(newest), FROM_NEXT);
            if step % 3 == 2 {
                include(&mut net, queue.remove(0));
            }
        }
        queue.into_iter().chain([newest]).for_each(|variant| _ = include(&mut net, variant));
    }
}

/// Bug 541. No queue can drain while the relay chain stands still.
#[test]
fn a_stall_does_not_end_an_orders_wait() {
    let mut net = Net::new(4, 1);
    (1..=4).for_each(|variant| upgrade(&mut net, rules(variant), FROM_NEXT));
    let later_ms = net.state.time_ms() + 600_000;
    net.state = net.state.apply(&net.validator_set, later_ms, &[]).unwrap().state;
    assert!(waits(&net, 5) > 60_000);
    finalize(&mut net, 0);
}

/// An upgrade passes three pending blocks, and the first is then dropped.
fn upgraded_before_a_drop(lapses: bool) -> Net {
    let mut net = Net::new(12, 1);
    let pending = [0; 3].map(|variant| include(&mut net, variant));
    upgrade(&mut net, rules(1), FROM_NEXT);
    if lapses {
        net.lapse(pending[0]);
        for serial in pending {
            net.step(&votes(&net, net.everyone(), serial, Verdict::Valid));
        }
    } else {
        convict(&mut net, pending[0]);
    }
    net
}

fn assert_upgraded(net: &mut Net) {
    assert_eq!(net.header(&chain(0), 0).rules, rules(1).hash(), "the upgrade is undone");
    finalize(net, 1);
}

#[test]
#[should_panic(expected = "the upgrade is undone")] // Open bug 1150.
fn an_upgrade_outlasts_a_lapse() {
    assert_upgraded(&mut upgraded_before_a_drop(true));
}

#[test]
#[should_panic(expected = "the upgrade is undone")] // Open bug 1150.
fn an_upgrade_outlasts_an_invalid_block() {
    assert_upgraded(&mut upgraded_before_a_drop(false));
}

#[test]
fn an_upgrade_that_is_ordered_again_after_a_drop_starts_at_once() {
    let mut net = upgraded_before_a_drop(true);
    upgrade(&mut net, rules(1), FROM_NEXT);
    assert_upgraded(&mut net);
}
