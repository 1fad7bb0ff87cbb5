//! A chain can hurt only itself: its limits, its room for modules and its share of relay blocks.

use crate::{entry, pool::lead, rejection};
use lattice_executor::toy;
use lattice_protocol::*;
use lattice_relay::{
    Chain, Event, MAX_CHAIN_UPDATE_BYTES, Pool, Refusal, Rejection, State,
    testing::{Net, chain, rules, usual_hash},
};

fn padded(variant: u64, bytes: usize) -> Rules {
    Rules { module: toy::padded(variant, bytes).into(), ..rules(0) }
}

fn of(net: &Net, index: usize) -> &Chain {
    net.state.chain(&chain(index)).unwrap()
}

fn upgrade(net: &Net, index: usize, rules: Rules, from_number: u64) -> Entry {
    let (chain, sequence) = (chain(index), of(net, index).sequence);
    net.chain_update(&net.producer, ChainUpdate::upgrade(chain, sequence, rules, Some(from_number)))
}

fn part(net: &Net, index: usize, part: Part) -> Entry {
    let (chain, sequence) = (chain(index), of(net, index).sequence);
    net.chain_update(&net.producer, ChainUpdate::Upload { chain, sequence, part })
}

/// Uploads a module, and returns the chain update that puts it in force.
fn upload(net: &mut Net, index: usize, rules: &Rules, from_number: u64) -> Entry {
    Part::split(rules).for_each(|one| _ = net.step(&[part(net, index, one)]));
    let (chain, sequence) = (chain(index), of(net, index).sequence);
    let (module, limits, from_number) =
        (rules.module_hash(), rules.limits.into(), Some(from_number));
    net.chain_update(
        &net.producer,
        ChainUpdate::UpgradeToStored { chain, sequence, module, limits, from_number },
    )
}

fn allow(net: &Net, index: usize, change: impl FnOnce(&mut Allowance)) -> Entry {
    let (mut allowance, sequence) = (of(net, index).allowance(), of(net, index).registrar_sequence);
    change(&mut allowance);
    let changes = AllowanceChanges::between(of(net, index).allowance(), allowance);
    let chain_update =
        ChainUpdate::SetAllowance { chain: chain(index), sequence, changes, from_number: None };
    net.chain_update(&net.registrar, chain_update)
}

fn lower(net: &Net, from: u64, change: impl FnOnce(&mut Allowance)) -> Entry {
    let (mut allowance, sequence) = (of(net, 0).allowance(), of(net, 0).sequence);
    change(&mut allowance);
    let changes = AllowanceChanges::between(of(net, 0).allowance(), allowance);
    let (chain, from_number) = (chain(0), Some(from));
    net.chain_update(
        &net.producer,
        ChainUpdate::LowerAllowance { chain, sequence, changes, from_number },
    )
}

fn suspend(net: &Net, key: &SigningKey, suspended: bool) -> Entry {
    let sequence = of(net, 0).registrar_sequence;
    net.chain_update(key, ChainUpdate::SetSuspended { chain: chain(0), sequence, suspended })
}

#[track_caller]
fn refused(net: &Net, chain_update: Entry, words: &str) {
    let said = rejection(net, chain_update).to_string();
    assert!(said.contains(words), "{said}");
}

#[test]
fn only_the_registrar_raises_limits() {
    let mut net = Net::new(4, 1);
    let (caps, usual) = (net.validator_set.params().caps, rules(0).limits.fuel);
    let dear = Rules { limits: caps, ..rules(0) };
    refused(&net, upgrade(&net, 0, dear.clone(), 1), &format!("limit on fuel is {usual}"));
    refused(&net, lower(&net, 1, |a| a.limits.memory_bytes += 1), "limit on memory");
    refused(&net, lower(&net, 1, |a| a.interval_ms -= 1), "interval is 6000");
    refused(&net, lower(&net, 1, |a| a.burst += 1), "burst is 16");
    refused(&net, lower(&net, 1, |a| a.module_quota += 1), "quota is 262144");
    refused(&net, allow(&net, 0, |a| a.limits.fuel = u64::MAX), "cap on fuel");
    net.step(&[allow(&net, 0, |a| a.limits = caps)]);
    net.step(&[upgrade(&net, 0, dear, 1)]);
    net.step(&[lower(&net, 1, |a| a.limits.fuel = 500)]);
    assert_eq!(of(&net, 0).rules_at(1).rules.limits.fuel, 500);
    refused(&net, lower(&net, 1, |a| a.limits.fuel = 501), "limit on fuel is 500");
}

#[test]
fn lowered_limits_spare_saved_blocks_and_bind_every_later_one() {
    let mut net = Net::new(4, 1);
    net.step(&[upgrade(&net, 0, rules(1), 100)]);
    let saved = entry(net.candidate(net.header(&chain(0), 0)));
    let chain_update = allow(&net, 0, |a| a.limits.fuel = 500);
    // The owner cannot make the registrar's chain update out of date.
    net.step(&[upgrade(&net, 0, rules(2), 100)]);
    net.step(&[chain_update, saved]);
    let most_fuel =
        |number| of(&net, 0).info().choices(number).map(|it| it.limits.fuel).max().unwrap();
    assert_eq!(
        [queue(6000), queue(6000) + 1, 100].map(most_fuel),
        [rules(0).limits.fuel, 500, 500]
    );
    assert_eq!(of(&net, 0).rules_at(100).rules.module, rules(2).module);
    refused(&net, upgrade(&net, 0, rules(3), 2), "limit on fuel is 500");
    // Rules that could not start would leave checkers without a verdict.
    refused(&net, allow(&net, 0, |a| a.limits.memory_bytes = 1), "initial memory");
}

#[test]
fn an_owner_cannot_pile_up_rules_by_lowering_its_limits_ever_earlier() {
    let mut net = Net::new(4, 1);
    (0..3)
        .for_each(|step| _ = net.step(&[lower(&net, 1000 - step, |a| a.limits.bundle_bytes -= 1)]));
    assert_eq!(of(&net, 0).all_rules().count(), 2);
    (1..3).for_each(|step| _ = net.step(&[lower(&net, 1000 * step, |a| a.limits.fuel -= 1)]));
    refused(&net, lower(&net, 3000, |a| a.limits.fuel -= 1), "changes of a chain's terms is 3");
    refused(
        &net,
        upgrade(&net, 0, Rules { limits: of(&net, 0).limits, ..rules(1) }, 3000),
        "terms is 3",
    );
    // The owner has not used up the registrar's places.
    net.step(&[crate::terms::grant(&net, Some(9), |a| a.limits.fuel = 1)]);
}

#[test]
fn a_suspension_stops_new_blocks_and_loses_none_that_was_saved() {
    let mut net = Net::new(4, 2);
    let pending = net.include(&chain(0));
    let saved = entry(net.candidate(net.header(&chain(0), 0)));
    refused(&net, suspend(&net, &net.producer, true), "registrar");
    net.step(&[suspend(&net, &net.registrar, true)]);
    net.step(&[saved]);
    [pending, pending + 1].into_iter().for_each(|serial| drop(net.approve(serial)));
    assert_eq!(of(&net, 0).finalized.number, 2);
    let admit = |net: &Net, index| net.state.admit(&net.sign(net.header(&chain(index), 0)));
    assert_eq!([admit(&net, 0), admit(&net, 1)], [Err(Refusal::Suspended), Ok(())]);

    // Backers who ignore it get no further than the window.
    while of(&net, 0).included.number < WINDOW {
        net.include(&chain(0));
    }
    let next = entry(net.candidate(net.header(&chain(0), 0)));
    assert_eq!(rejection(&net, next.clone()), Refusal::Suspended.into());
    net.step(&[suspend(&net, &net.registrar, false)]);
    net.idle(3000);
    net.step(&[next]);
}

#[test]
fn owners_cannot_use_up_another_chains_room_for_modules() {
    let params = Params { total_module_bytes: 3 * (256 << 10), ..Params::default() };
    let mut net = Net::at_genesis(4, 3, params);
    let first = |bytes| Part::split(&padded(9, bytes)).next().unwrap();
    for hoarder in [1, 2] {
        let parked = upload(&mut net, hoarder, &padded(hoarder as u64, 200_000), u64::MAX - 1);
        net.step(&[parked]);
        refused(&net, upgrade(&net, hoarder, padded(7, 65_000), u64::MAX), "quota is 262144");
        refused(&net, part(&net, hoarder, first(200_000)), "quota is 262144");
    }
    refused(&net, allow(&net, 1, |a| a.module_quota += 1), "all module quotas is 786432");
    // What a chain holds stays reserved when its quota is cut.
    net.step(&[allow(&net, 1, |a| a.module_quota = 0)]);
    refused(&net, allow(&net, 2, |a| a.module_quota += 100_000), "all module quotas");

    let before = of(&net, 0).module_bytes();
    net.step(&[part(&net, 0, first(250_000))]);
    assert_eq!(of(&net, 0).module_bytes(), before + 250_000);
    let fix = upload(&mut net, 0, &padded(5, 250_000), 1);
    net.step(&[fix]);
    assert_eq!((of(&net, 0).module_bytes(), of(&net, 0).upload().is_none()), (250_000, true));
}

#[test]
fn a_quota_that_another_chains_final_blocks_make_room_for_is_not_rejected_for_good() {
    let params = Params { total_module_bytes: 2 * (256 << 10), ..Params::default() };
    let mut net = Net::at_genesis(4, 2, params);
    net.step(&net.commitments_due());
    let large = upload(&mut net, 1, &padded(1, 200_000), 1);
    net.step(&[large]);
    net.step(&[upgrade(&net, 1, rules(2), 2)]);
    net.step(&[allow(&net, 1, |a| a.module_quota = 10_000)]);
    let [raise, too_much] =
        [100_000, 300_000].map(|more| allow(&net, 0, |a| a.module_quota += more));
    refused(&net, raise.clone(), "all module quotas");
    assert!(!crate::blocks_may_lift(&net, &too_much));
    let was_foreseen = crate::blocks_may_lift(&net, &raise);
    let serial = net.include(&chain(1));
    net.approve(serial);
    net.step(&[raise]);
    assert!(was_foreseen);
}

#[test]
fn a_limit_that_only_a_later_module_fits_is_not_rejected_for_good() {
    let mut net = Net::new(4, 1);
    net.step(&net.commitments_due());
    // The toy's section of memories, with one page and with two.
    let mut large = toy::module(1);
    let at = large.windows(5).position(|bytes| bytes == [5, 3, 1, 0, 1]).unwrap();
    large[at + 4] = 2;
    net.step(&[upgrade(&net, 0, Rules { module: large.into(), ..rules(0) }, 1)]);
    net.step(&[upgrade(&net, 0, rules(2), 2)]);
    let [lower, too_low] = [1 << 16, 1].map(|to| allow(&net, 0, |a| a.limits.memory_bytes = to));
    refused(&net, lower.clone(), "initial memory");
    assert!(!crate::blocks_may_lift(&net, &too_low));
    let was_foreseen = crate::blocks_may_lift(&net, &lower);
    let serial = net.include(&chain(0));
    net.approve(serial);
    net.step(&[lower]);
    assert!(was_foreseen);
}

/// Bug 208. The cut was good when its validator passed it on.
#[test]
fn an_upgrade_that_overtakes_a_cut_of_memory_gets_nobody_banned() {
    for from_a_snapshot in [false, true] {
        let mut net = Net::new(4, 1);
        let mut large = rules(1).module.to_vec();
        // Its memory section, whose one memory starts with one page.
        let at = large.windows(5).position(|it| it == [5, 3, 1, 0, 1]).unwrap();
        large[at + 4] = 2;
        let cut = allow(&net, 0, |a| a.limits.memory_bytes = 1 << 16);
        assert!(net.try_step(std::slice::from_ref(&cut)).is_ok());
        let mut pool = Pool::new(net.validator_set.clone());
        pool.add(&net.state, 1, cut.clone());
        net.step(&[upgrade(&net, 0, Rules { module: large.into(), ..rules(0) }, 1)]);
        if from_a_snapshot {
            net.state = decode(&encode(&net.state)).unwrap();
        }
        assert_eq!(lead(&mut net, &mut pool).0, []);
        // It has the same sequence number, so the cut must also have left the pool.
        let next = suspend(&net, &net.registrar, true);
        pool.add(&net.state, 1, next.clone());
        assert_eq!(lead(&mut net, &mut pool).0, [next], "its sender is not heard");
        refused(&net, allow(&net, 0, |a| a.limits.memory_bytes = 1 << 16), "initial memory");
    }
}

#[test]
fn the_largest_module_is_kept_once_and_survives_a_snapshot_in_mid_upload() {
    let (mut net, bytes) = (Net::new(4, 2), MAX_MODULE_BYTES as usize);
    let large = padded(1, bytes);
    for index in [0, 1] {
        net.step(&[allow(&net, index, |a| a.module_quota = 5 << 20)]);
        let chain_update = upload(&mut net, index, &large, 1);
        let restored: State = decode(&encode(&net.state)).unwrap();
        assert_eq!(restored.root(), net.state.root());
        net.state = restored;
        net.step(&[chain_update]);
    }
    let snapshot = encode(&net.state);
    assert!(snapshot.len() < bytes + 100_000, "{}", snapshot.len());
    for state in [net.state.clone(), decode(&snapshot).unwrap()] {
        let [a, b] = [0, 1].map(|i| state.chain(&chain(i)).unwrap().rules_at(1).clone());
        assert!(a.rules == large && a.hash == usual_hash(&large));
        assert_eq!(a.rules.module.as_ptr(), b.rules.module.as_ptr());
    }
    let too_large = Part::split(&padded(1, bytes + 1)).next().unwrap();
    refused(&net, part(&net, 0, too_large), "cap on a module is 4194304");
}

#[test]
fn parts_must_be_whole_in_order_and_what_they_claim() {
    let mut net = Net::new(4, 1);
    let (named, other) = (padded(1, 100_000), padded(2, 100_000));
    let parts = Vec::from_iter(Part::split(&named));
    refused(&net, part(&net, 0, parts[1].clone()), "offset 0");
    let short = Part { bytes: parts[0].bytes.slice(1..), ..parts[0].clone() };
    refused(&net, part(&net, 0, short), "65536 bytes");
    let adopt = |net: &Net| {
        let (chain, sequence) = (chain(0), of(net, 0).sequence);
        let (module, limits, from_number) = (named.module_hash(), named.limits.into(), Some(1));
        let chain_update =
            ChainUpdate::UpgradeToStored { chain, sequence, module, limits, from_number };
        net.chain_update(&net.producer, chain_update)
    };
    for one in Part::split(&other) {
        assert_eq!(rejection(&net, adopt(&net)), Rejection::UnknownModule);
        net.step(&[part(&net, 0, Part { module: named.module_hash(), ..one })]);
    }
    let owed = of(&net, 0).chain_update_debt(net.state.time_ms());
    assert!(matches!(net.step(&[adopt(&net)]).events[..], [Event::ChainUpdateFailed { .. }]));
    assert_eq!(of(&net, 0).rules_at(1).hash, usual_hash(&rules(0)));
    assert!(of(&net, 0).chain_update_debt(net.state.time_ms()) > owed + 100_000, "it is paid for");
}

#[test]
fn a_relay_block_admits_one_large_module() {
    let mut net = Net::new(4, 2);
    let chain_updates =
        [0, 1].map(|index| upload(&mut net, index, &padded(index as u64, 100_000), 1));
    let said = net.try_step(&chain_updates).unwrap_err().to_string();
    assert!(said.contains("admitted together"), "{said}");
    chain_updates.into_iter().for_each(|chain_update| _ = net.step(&[chain_update]));
}

/// Bug 2080.
#[test]
fn small_upgrades_do_not_keep_a_large_module_out() {
    let mut net = Net::new(4, 2);
    let (mut pool, large) = (Pool::new(net.validator_set.clone()), padded(1, 200_000));
    let last_order = upload(&mut net, 0, &large, 1);
    pool.add(&net.state, 0, last_order);
    for variant in 1..=8 {
        pool.add(&net.state, 0, upgrade(&net, 1, rules(variant), 1));
        lead(&mut net, &mut pool);
    }
    assert_eq!((of(&net, 0).rules_at(1).hash, of(&net, 1).sequence), (usual_hash(&large), 7));
}

#[test]
fn a_flood_of_orders_delays_no_block_and_every_chain_has_its_turn() {
    const OWNERS: usize = 80;
    let mut net = Net::new(4, OWNERS + 1);
    let mut pool = Pool::new(net.validator_set.clone());
    let flood = |net: &Net, index| {
        let variant = (index as u64) << 32 | of(net, index).sequence;
        upgrade(net, index, padded(variant, PART_BYTES), u64::MAX)
    };
    for round in 0..12 {
        (1..=OWNERS).for_each(|index| pool.add(&net.state, 0, flood(&net, index)));
        let block = entry(net.candidate(net.header(&chain(0), 0)));
        pool.add(&net.state, 0, block.clone());
        if round == 5 {
            pool.add(&net.state, 0, upgrade(&net, 0, rules(1), 99));
        }
        if round == 6 {
            pool.add(&net.state, 0, allow(&net, 1, |a| a.burst = 1));
        }
        let entries = lead(&mut net, &mut pool).0;
        assert_eq!(entries[0], block);
        assert!(encode(&entries[1..]).len() <= MAX_CHAIN_UPDATE_BYTES);
        assert_eq!(
            (of(&net, 0).sequence, of(&net, 1).burst == 1),
            ((round >= 5).into(), round >= 6)
        );
        net.approve(round);
    }
    let served = Vec::from_iter((1..=OWNERS).map(|index| of(&net, index).sequence));
    assert_eq!((served.iter().sum::<u64>(), served.iter().max()), (12, Some(&1)));
}

#[test]
fn a_chain_that_owes_too_much_waits_but_its_blocks_do_not() {
    let mut net = Net::new(4, 1);
    let next = |net: &Net| upgrade(net, 0, padded(of(net, 0).sequence, PART_BYTES), u64::MAX);
    (0..4).for_each(|_| _ = net.step(&[next(&net)]));
    refused(&net, next(&net), "may owe 524288");
    net.include(&chain(0));
    net.idle(5000);
    net.step(&[next(&net)]);
}

/// Chain updates come last, so they would never get a token from the chain's bucket.
#[test]
fn a_producer_that_takes_every_token_can_be_replaced() {
    let mut net = Net::new(4, 1);
    net.step(&[allow(&net, 0, |a| a.burst = 1)]);
    let (producers, block) = (vec![net.registrar.public()], net.header(&chain(0), 0));
    let chain_update = ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers };
    net.step(&[entry(net.candidate(block)), net.chain_update(&net.producer, chain_update)]);
}

#[test]
fn a_higher_rate_or_a_smaller_burst_does_not_stop_a_chain_that_has_used_its_burst() {
    let changes: [fn(&mut Allowance); 2] = [|a| a.interval_ms = 6000, |a| a.burst = 1];
    for change in changes {
        let mut net = Net::new(4, 1);
        net.step(&[allow(&net, 0, |a| (a.interval_ms, a.burst) = (600_000, 3))]);
        (0..3).for_each(|_| _ = net.include(&chain(0)));
        net.step(&[allow(&net, 0, change)]);
        let wait_ms = of(&net, 0).next_token_ms().saturating_sub(net.state.time_ms());
        assert!(wait_ms <= u64::from(of(&net, 0).interval_ms) / 2, "it waits for {wait_ms} ms");
    }
}

#[test]
fn an_order_about_the_burst_does_not_bring_a_later_cut_forward() {
    let mut net = Net::new(4, 1);
    let bytes = |net: &Net, number| of(net, 0).rules_at(number).rules.limits.bundle_bytes;
    let before = bytes(&net, 999);
    net.step(&[lower(&net, 1000, |a| a.limits.bundle_bytes = 1000)]);
    net.step(&[allow(&net, 0, |a| a.burst = 32)]);
    assert_eq!([bytes(&net, 999), bytes(&net, 1000)], [before, 1000]);
}

/// Bug 1980. An owner gives this order to make room, and the next upload then waited for its debt.
#[test]
fn naming_the_present_rules_again_is_not_charged_as_a_module() {
    for (less_fuel, is_charged) in [(0, false), (1, true)] {
        let (mut net, rules) = (Net::new(4, 1), padded(1, 100_000));
        let first = upload(&mut net, 0, &rules, 1);
        net.step(&[first]);
        let debt = |net: &Net| of(net, 0).chain_update_debt(net.state.time_ms());
        let (before, sequence, module) = (debt(&net), of(&net, 0).sequence, rules.module_hash());
        let limits = Limits { fuel: rules.limits.fuel - less_fuel, ..rules.limits };
        let again = ChainUpdate::UpgradeToStored {
            chain: chain(0),
            sequence,
            module,
            limits: limits.into(),
            from_number: Some(1),
        };
        net.step(&[net.chain_update(&net.producer, again)]);
        assert_eq!(debt(&net) > before + 50_000, is_charged, "{less_fuel}");
    }
}

/// Bug 117. The credit fell with the quota, and the debt stayed.
#[test]
fn cutting_a_quota_neither_blocks_the_owner_nor_lets_it_spend_more() {
    for by_owner in [false, true] {
        let mut net = Net::new(4, 1);
        net.step(&[allow(&net, 0, |a| a.module_quota = 5 << 20)]);
        let large = upload(&mut net, 0, &padded(1, 2 << 20), 1);
        net.step(&[large]);
        let (mut allowance, sequence) = (of(&net, 0).allowance(), of(&net, 0).sequence);
        allowance.module_quota = 1 << 10;
        let changes = AllowanceChanges::between(of(&net, 0).allowance(), allowance);
        let lower =
            ChainUpdate::LowerAllowance { chain: chain(0), sequence, changes, from_number: None };
        net.step(&[match by_owner {
            true => net.chain_update(&net.producer, lower),
            false => allow(&net, 0, |a| *a = allowance),
        }]);
        let rotate = |net: &Net| {
            let (sequence, producers) = (of(net, 0).sequence, vec![net.registrar.public()]);
            let chain_update = ChainUpdate::SetProducers { chain: chain(0), sequence, producers };
            net.chain_update(&net.producer, chain_update)
        };
        net.step(&[rotate(&net)]);
        assert_eq!(of(&net, 0).producers, [net.registrar.public()]);
        assert!(matches!(rejection(&net, rotate(&net)), Rejection::ChainUpdateDebt { .. }));
    }
}
