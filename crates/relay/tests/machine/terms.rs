//! Which terms a block may name, as orders, blocks and drops follow each other.

use crate::{convict, entry, rejection, votes};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection, State,
    testing::{Net, chain, rules, usual_hash},
};

pub fn info(net: &Net) -> ChainInfo {
    net.state.chain(&chain(0)).unwrap().info()
}

/// An upgrade that names no limits.
pub fn order(net: &Net, variant: u64, from_number: Option<u64>) -> Entry {
    let (chain, sequence, module) = (chain(0), info(net).sequence, rules(variant).module);
    let limits = LimitChanges::default();
    net.chain_update(
        &net.producer,
        ChainUpdate::Upgrade { chain, sequence, module, limits, from_number },
    )
}

#[track_caller]
pub fn upgrade(net: &mut Net, variant: u64, from_number: Option<u64>) {
    net.step(&[order(net, variant, from_number)]);
}

pub fn grant(net: &Net, from_number: Option<u64>, change: impl FnOnce(&mut Allowance)) -> Entry {
    let ChainInfo { name: chain, registrar_sequence: sequence, allowance: old, .. } = info(net);
    let mut new = old;
    change(&mut new);
    let changes = AllowanceChanges::between(old, new);
    net.chain_update(
        &net.registrar,
        ChainUpdate::SetAllowance { chain, sequence, changes, from_number },
    )
}

#[track_caller]
pub fn allow(net: &mut Net, change: impl FnOnce(&mut Allowance)) {
    net.step(&[grant(net, None, change)]);
}

/// Of that module under the first limits.
pub fn hash(variant: u64) -> Digest {
    usual_hash(&rules(variant))
}

pub fn block(net: &Net, rules: Digest) -> Entry {
    entry(net.candidate(Header { rules, ..net.header(&chain(0), net.state.height()) }))
}

/// Includes a block, whose checkers must then find its terms.
#[track_caller]
pub fn include(net: &mut Net, rules: Digest) -> Serial {
    net.idle(3000);
    net.step(&net.commitments_due());
    net.step(&[block(net, rules)]);
    for pending in net.state.pending() {
        assert_eq!(net.state.rules_of(pending).unwrap().hash, pending.header.body.rules);
    }
    net.state.next_serial() - 1
}

#[track_caller]
pub fn finalize(net: &mut Net, rules: Digest) {
    let serial = include(net, rules);
    net.approve(serial);
}

#[track_caller]
pub fn refuses(net: &Net, rules: Digest) {
    assert_eq!(rejection(net, block(net, rules)), Refusal::WrongRules.into());
}

pub fn restore(net: &mut Net) {
    let restored: State = decode(&encode(&net.state)).unwrap();
    assert_eq!(restored.root(), net.state.root());
    net.state = restored;
}

pub fn next_epoch(mut old: Net) -> Net {
    let params = old.validator_set.params().clone();
    old.hand_over(&old.charter(old.everyone(), &[], params))
}

fn schedule(net: &Net) -> Vec<(u64, Digest)> {
    info(net).schedule.iter().map(|it| (it.from_number, it.hash)).collect()
}

#[test]
fn queued_blocks_keep_their_terms_until_one_names_the_next() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, 1, None);
    assert_eq!(info(&net).rules, hash(1));
    finalize(&mut net, hash(0));
    let serials = [0, 1].map(|variant| include(&mut net, hash(variant)));
    restore(&mut net);
    refuses(&net, hash(0));
    assert_eq!(schedule(&net), [(2, hash(0)), (3, hash(1))]);
    serials.into_iter().for_each(|serial| _ = net.approve(serial));
    assert_eq!(schedule(&net), [(4, hash(1))]);
}

#[test]
fn an_upgrade_or_a_raise_never_stops_a_producer_that_keeps_to_the_old_terms() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, 1, None);
    (0..2).for_each(|_| allow(&mut net, |it| it.limits.fuel += 1));
    (0..=queue(6000)).for_each(|_| finalize(&mut net, hash(0)));
    assert_eq!(info(&net).schedule[0].last_number, None);
}

/// Bug 303.
#[test]
fn a_cut_spares_one_queue_and_no_later_order_gives_it_more_or_less() {
    let cuts: [fn(&mut Allowance); 2] =
        [|it| it.limits.fuel = 1000, |it| it.reservation.cpu_ms = 9];
    for cut in cuts {
        let mut net = Net::new(4, 1);
        allow(&mut net, cut);
        let serial = include(&mut net, hash(0));
        assert_eq!(net.block(serial).cpu_ms, Reservation::usual(rules(0).limits).cpu_ms);
        net.approve(serial);
        (1..queue(6000) / 2).for_each(|_| finalize(&mut net, hash(0)));
        upgrade(&mut net, 1, None);
        upgrade(&mut net, 2, Some(1000));
        allow(&mut net, |it| it.limits.memory_bytes -= 1 << 16);
        (0..queue(6000) / 2).for_each(|_| finalize(&mut net, hash(0)));
        refuses(&net, hash(0));
        let now = info(&net).schedule[0];
        assert_eq!((now.module, now.limits), (rules(1).module_hash(), info(&net).allowance.limits));
        assert_eq!(now.cpu_ms, info(&net).allowance.reservation.cpu_ms);
    }
}

/// Bug 1573.
#[test]
fn a_slowed_chains_long_queue_is_spared_in_the_next_epoch_too() {
    let mut old = Net::new(4, 1);
    [250, 6000].into_iter().for_each(|interval_ms| old.set_interval(&chain(0), interval_ms));
    let mut net = next_epoch(old);
    allow(&mut net, |it| it.limits.fuel = 1000);
    assert_eq!(info(&net).schedule[0].last_number, Some(queue(250)));
}

#[test]
fn a_named_block_shuts_the_old_terms_out_whatever_follows_and_drops_none_before_it() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, 1, None);
    upgrade(&mut net, 2, Some(3));
    let mut sooner = net.clone();
    include(&mut sooner, hash(1));
    (0..2).for_each(|_| _ = include(&mut net, hash(0)));
    upgrade(&mut net, 3, None);
    [0, 1, 2].into_iter().for_each(|variant| refuses(&net, hash(variant)));
    include(&mut net, hash(3));
}

#[test]
fn terms_that_begin_right_after_the_final_block_are_in_force_at_once() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, 1, None);
    upgrade(&mut net, 1, Some(1));
    assert_eq!(schedule(&net), [(1, hash(1))]);
    refuses(&net, hash(0));
}

#[test]
fn an_order_that_is_called_off_leaves_nothing() {
    let mut net = Net::new(4, 1);
    let before = info(&net).schedule;
    upgrade(&mut net, 1, Some(9));
    upgrade(&mut net, 0, None);
    assert_eq!(info(&net).schedule, before);
    for from_number in [None, Some(1000)] {
        net.step(&[grant(&net, from_number, |it| it.limits.fuel = 1000)]);
        allow(&mut net, |it| it.limits.fuel = rules(0).limits.fuel);
        assert_eq!(info(&net).schedule, before);
    }
}

#[test]
fn orders_for_terms_wait_while_a_block_under_the_next_is_pending_and_no_others_do() {
    let mut net = Net::new(4, 1);
    upgrade(&mut net, 1, None);
    let serial = include(&mut net, hash(1));
    let waiting = [
        order(&net, 2, None),
        order(&net, 2, Some(9)),
        grant(&net, None, |it| it.reservation.cpu_ms += 1),
    ];
    for order in waiting {
        assert!(matches!(rejection(&net, order), Rejection::Awaits(_)));
    }
    allow(&mut net, |it| (it.burst, it.reservation.mean_cpu_ms) = (9, None));
    let suspension = ChainUpdate::SetSuspended { chain: chain(0), sequence: 1, suspended: true };
    net.step(&[net.chain_update(&net.registrar, suspension)]);
    net.approve(serial);
    upgrade(&mut net, 2, None);
    assert_eq!(schedule(&net), [(2, hash(1)), (2, hash(2))]);
}

/// An upgrade passes two pending blocks, one follows under it, and the first is then dropped.
fn upgraded_before_a_drop(lapses: bool) -> Net {
    let mut net = Net::new(12, 1);
    let [first, second] = [0; 2].map(|variant| include(&mut net, hash(variant)));
    upgrade(&mut net, 1, None);
    let third = include(&mut net, hash(1));
    if lapses {
        net.lapse(first);
        // Those on trial keep their terms, although an order overwrites them.
        [2, 1].into_iter().for_each(|variant| {
            upgrade(&mut net, variant, None);
            restore(&mut net);
            let tried = net.state.trials().map(|it| net.state.rules_of(it).unwrap().hash);
            assert_eq!(Vec::from_iter(tried), [0, 0, 1].map(hash));
        });
        for serial in [first, second, third] {
            net.step(&votes(&net, net.everyone(), serial, Verdict::Valid));
        }
    } else {
        convict(&mut net, first);
    }
    net
}

/// Bug 1150.
#[test]
fn an_upgrade_outlasts_a_drop_and_a_sibling_from_before_it_can_follow() {
    for lapses in [false, true] {
        let mut net = upgraded_before_a_drop(lapses);
        assert_eq!(schedule(&net), [(1, hash(0)), (1, hash(1))]);
        finalize(&mut net.clone(), hash(1));
        [0, 1].into_iter().for_each(|variant| _ = include(&mut net, hash(variant)));
        refuses(&net, hash(0));
    }
}

#[test]
fn a_rival_of_the_first_block_under_the_next_terms_is_not_refused_for_its_own() {
    let mut net = Net::new(4, 1);
    let rival = net.sign(net.header(&chain(0), 9));
    upgrade(&mut net, 1, None);
    include(&mut net, hash(1));
    assert_eq!(net.state.admit(&rival), Err(Refusal::WrongParent));
}

/// Bug 1575.
#[test]
fn a_drop_moves_no_named_start_and_new_limits_bring_no_module_forward() {
    let mut net = Net::new(12, 1);
    upgrade(&mut net, 1, Some(3));
    allow(&mut net, |it| it.limits.fuel += 1);
    let before = info(&net).schedule;
    let modules = Vec::from_iter(before.iter().map(|it| (it.from_number, it.module)));
    assert_eq!(modules, [(1, 0), (1, 0), (3, 1)].map(|(at, it)| (at, rules(it).module_hash())));
    let [first, ..] = [0, 1, 2].map(|at| include(&mut net, before[at].hash));
    convict(&mut net, first);
    assert_eq!(info(&net).schedule, before);
}

/// Bugs 1571 and 1572.
#[test]
fn a_final_block_under_an_upgrade_ends_all_earlier_terms_also_in_the_next_epoch() {
    let mut old = Net::new(4, 1);
    allow(&mut old, |it| it.limits.fuel += 1);
    upgrade(&mut old, 1, None);
    let before = info(&old).schedule;
    let mut net = next_epoch(old);
    assert_eq!(info(&net).schedule, before);
    [0, 1].into_iter().for_each(|at| finalize(&mut net, before[at].hash));
    assert_eq!(schedule(&net), [(3, before[1].hash)]);
    refuses(&net, hash(0));
}
