//! An order that names no block drops none that was signed before it.

use crate::{convict, entry, rejection, votes};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, State,
    testing::{Net, chain, rules},
};

pub fn order(net: &Net, rules: Rules, from_number: u64) -> Entry {
    let sequence = net.state.chain(&chain(0)).unwrap().sequence;
    let order = ChainUpdate::Upgrade { chain: chain(0), sequence, rules, from_number };
    net.chain_update(&net.producer, order)
}

pub fn upgrade(net: &mut Net, rules: Rules, from_number: u64) {
    net.step(&[order(net, rules, from_number)]);
}

pub fn allow(net: &mut Net, change: impl FnOnce(&mut Allowance)) {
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
pub fn include(net: &mut Net, variant: u64) -> Serial {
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

pub fn finalize(net: &mut Net, variant: u64) {
    let serial = include(net, variant);
    net.approve(serial);
}

pub fn refuses(net: &Net, variant: u64) {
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

/// An upgrade passes three pending blocks, and the first is then dropped.
fn upgraded_before_a_drop(lapses: bool) -> Net {
    let mut net = Net::new(12, 1);
    let pending = [0; 3].map(|variant| include(&mut net, variant));
    upgrade(&mut net, rules(1), FROM_NEXT);
    let restored: State = decode(&encode(&net.state)).unwrap();
    assert_eq!(restored.root(), net.state.root());
    net.state = restored;
    if lapses {
        net.lapse(pending[0]);
        let tried = net.state.trials().map(|it| net.state.rules_of(it).unwrap().hash);
        assert_eq!(Vec::from_iter(tried), [rules(0).hash(); 3]);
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
fn an_upgrade_outlasts_a_lapse() {
    assert_upgraded(&mut upgraded_before_a_drop(true));
}

#[test]
fn an_upgrade_outlasts_an_invalid_block() {
    assert_upgraded(&mut upgraded_before_a_drop(false));
}

#[test]
fn a_sibling_from_before_an_upgrade_can_follow_a_drop_until_the_new_rules_are_named() {
    let mut net = upgraded_before_a_drop(true);
    net.idle(6000);
    let sibling = Header { rules: rules(0).hash(), ..net.header(&chain(0), 9) };
    net.step(&[entry(net.candidate(sibling))]);
    assert_eq!(net.header(&chain(0), 0).rules, rules(1).hash());
    include(&mut net, 1);
    refuses(&net, 0);
}

fn schedule(net: &Net) -> Vec<(u64, Digest)> {
    net.state.chain(&chain(0)).unwrap().schedule().map(|(from, it)| (from, it.hash)).collect()
}

#[test]
fn an_upgrade_that_queued_blocks_have_put_off_outlasts_their_drop_also_in_the_next_epoch() {
    let mut old = Net::new(12, 1);
    upgrade(&mut old, rules(1), FROM_NEXT);
    let charter = old.charter(old.everyone(), &[], old.validator_set.params().clone());
    let mut net = old.hand_over(&charter);
    let queued = [0; 2].map(|variant| include(&mut net, variant));
    convict(&mut net, queued[0]);
    assert_eq!(schedule(&net), [(1, rules(1).hash())]);
}

#[test]
fn a_drop_moves_no_start_that_was_named() {
    let mut net = Net::new(12, 1);
    let first = include(&mut net, 0);
    upgrade(&mut net, rules(1), FROM_NEXT);
    include(&mut net, 1);
    upgrade(&mut net, rules(2), 3);
    include(&mut net, 2);
    convict(&mut net, first);
    assert_eq!(schedule(&net), [(1, rules(1).hash()), (3, rules(2).hash())]);
}

#[test]
fn higher_limits_outlast_a_drop_and_bring_no_module_forward() {
    let raised = |variant| {
        let Rules { module, limits } = rules(variant);
        Rules { module, limits: Limits { fuel: limits.fuel + 1, ..limits } }.hash()
    };
    for is_upgraded in [false, true] {
        let mut net = Net::new(12, 1);
        if is_upgraded {
            upgrade(&mut net, rules(1), WINDOW);
        }
        allow(&mut net, |it| it.limits.fuel += 1);
        (2..WINDOW).for_each(|_| finalize(&mut net, 0));
        let first = include(&mut net, 0);
        include(&mut net, is_upgraded.into());
        convict(&mut net, first);
        let expected = match is_upgraded {
            true => vec![(WINDOW - 1, rules(0).hash()), (WINDOW, raised(1))],
            false => vec![(WINDOW - 1, raised(0))],
        };
        assert_eq!(schedule(&net), expected);
    }
}
