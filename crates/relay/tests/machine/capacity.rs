//! The work that chains may have pending, and the allowances that a genesis's checkers admit.

use crate::{entry, rejection};
use lattice_protocol::*;
use lattice_relay::{
    Standing, checkers_for,
    testing::{Net, chain, rules},
};

/// Its chains have the default limits, so a block counts as 6.53 s.
fn stating(least_checkers: u32, chains: usize) -> Net {
    let rules = Rules { limits: Limits::default(), ..rules(0) };
    let params = Params { least_checkers, machines: Machines::AMPLE, ..Params::default() };
    let mut net = Net::founded(10, chains, params, rules);
    net.step(&net.commitments_due());
    net
}

fn next(net: &Net) -> Entry {
    entry(net.candidate(net.header(&chain(0), 0)))
}

/// Includes the first chain's blocks until the relay chain takes no more.
fn fill(net: &mut Net) -> Vec<Serial> {
    let mut serials = Vec::new();
    while net.try_step(&[next(net)]).is_ok() {
        serials.push(net.include(&chain(0)));
    }
    serials
}

fn allow(net: &Net, change: impl FnOnce(&mut Allowance), from_number: Option<u64>) -> Entry {
    let old = net.state.chain(&chain(0)).unwrap();
    let (mut allowance, sequence) = (old.allowance(), old.registrar_sequence);
    change(&mut allowance);
    let update = ChainUpdate::SetAllowance { chain: chain(0), sequence, allowance, from_number };
    net.chain_update(&net.registrar, update)
}

fn register(net: &Net, index: usize, fuel: u64) -> Entry {
    let mut new = Registration::new(chain(index), net.producer.public(), rules(0));
    new.rules.limits.fuel = fuel;
    net.chain_update(&net.registrar, ChainUpdate::Register(new))
}

#[track_caller]
fn assert_beyond_the_checkers(net: &Net, entry: Entry) {
    let why = rejection(net, entry).to_string();
    assert!(why.contains("number of checkers"), "{why}");
}

#[test]
fn a_chain_may_have_pending_what_fits_its_part_with_one_run_to_spare() {
    for (chains, expected) in [(12, 1), (9, 1), (8, 2), (7, 2), (6, 3)] {
        assert_eq!(fill(&mut stating(16, chains)).len(), expected, "among {chains} chains");
    }
}

#[test]
fn beyond_two_spans_of_work_a_chain_gets_only_what_its_rate_needs() {
    let counts = [(1_000_000_000, 6000), (1_000_000_000, 1000), (100_000_000, 6000)].map(|new| {
        let mut net = stating(48, 1);
        net.step(&[allow(&net, |it| (it.limits.fuel, it.interval_ms) = new, Some(1))]);
        fill(&mut net).len()
    });
    assert_eq!(counts, [3, 19, 16]);
}

#[test]
fn a_block_takes_room_until_it_ends_and_the_next_waits_with_its_backers() {
    let mut net = stating(16, 8);
    let [parent, child] = fill(&mut net)[..] else { panic!("two fit") };
    net.approve(child);
    net.step(&[net.votes(9, &[(parent, Verdict::Invalid)])]);
    assert_eq!(net.state.standing(&net.validator_set, &next(&net)), Standing::Early);
    assert_eq!(net.state.admit(&net.sign(net.header(&chain(0), 0))), Ok(()));
    net.step(&crate::votes(&net, 0..7, parent, Verdict::Valid));
    assert_eq!(fill(&mut net).len(), 2);
}

#[test]
fn the_registrar_cannot_leave_any_chain_without_room_for_a_block() {
    let mut net = stating(3, 2);
    assert_beyond_the_checkers(&net, register(&net, 2, 1));
    assert_beyond_the_checkers(&net, allow(&net, |it| it.limits.fuel = 1_200_000_000, None));
    assert_beyond_the_checkers(&net, allow(&net, |it| it.limits.memory_bytes = 96 << 20, None));
    net.step(&[allow(&net, |it| it.limits.fuel = 1_100_000_000, None)]);
}

#[test]
fn a_new_chains_first_block_waits_until_the_others_are_within_their_smaller_parts() {
    let mut net = stating(4, 1);
    let serials = fill(&mut net);
    net.step(&[register(&net, 1, 1000)]);
    let first = entry(net.candidate(net.header(&chain(1), 0)));
    assert_eq!(net.state.standing(&net.validator_set, &first), Standing::Early);
    net.approve(serials[0]);
    assert!(fill(&mut net).is_empty());
    net.include(&chain(1));
}

#[test]
fn rules_that_are_still_in_force_count_after_their_allowance_is_cut() {
    let mut net = stating(2, 1);
    net.step(&[allow(&net, |it| it.limits.fuel = 1000, None)]);
    assert_beyond_the_checkers(&net, register(&net, 1, 1000));
    net.step(&[allow(&net, |it| it.limits.fuel = 999, Some(1))]);
    net.step(&[register(&net, 1, 1000)]);
}

#[test]
fn a_registration_that_another_chains_final_blocks_make_room_for_is_not_rejected_for_good() {
    let mut net = stating(2, 1);
    let new = register(&net, 1, 1000);
    assert!(!crate::blocks_may_lift(&net, &new));
    net.step(&[allow(&net, |it| it.limits.fuel = 1000, Some(2))]);
    assert_beyond_the_checkers(&net, new.clone());
    let was_foreseen = crate::blocks_may_lift(&net, &new);
    let serial = net.include(&chain(0));
    net.approve(serial);
    net.step(&[new]);
    assert!(was_foreseen);
}

#[test]
fn no_genesis_allows_a_block_that_could_not_be_run_three_times_in_a_minute() {
    let mut params = Params { least_checkers: 1000, ..Params::default() };
    params.caps.fuel = u64::MAX;
    let mut net = Net::founded(4, 1, params, rules(0));
    for fuel in [2_000_000_001, 3_000_000_000, 20_000_000_000] {
        for update in [allow(&net, |it| it.limits.fuel = fuel, None), register(&net, 1, fuel)] {
            let why = rejection(&net, update).to_string();
            assert!(why.contains("cap on fuel is 2000000000"), "{why}");
        }
    }
    net.step(&[allow(&net, |it| it.limits.fuel = 2_000_000_000, None)]);
}

#[test]
fn the_genesis_hash_covers_its_checkers() {
    let hashes = [47, 48, 49].map(|checkers| stating(checkers, 1).validator_set.genesis().hash());
    assert_eq!(std::collections::BTreeSet::from(hashes).len(), 3);
}

/// The table in `docs/operating.md`.
#[test]
fn sixty_chains_need_the_checkers_that_the_guide_gives() {
    let needed = |fuel, blocks| checkers_for(60, Limits { fuel, ..Limits::default() }, blocks);
    let table = [10_000_000, 100_000_000, 400_000_000, 1_000_000_000];
    let table = table.map(|fuel| [1, 3].map(|blocks| needed(fuel, blocks)));
    assert_eq!(table, [[8, 15], [14, 28], [36, 71], [79, 157]]);
}

/// The brief's load is sixty chains whose blocks take 100 ms, for which the guide gives this fuel.
/// Test networks state as many checkers as their chains need, so no other test asks this of the default.
/// Each chain needs room for three blocks to keep its rate while a third lie.
#[test]
fn the_default_genesis_admits_the_briefs_sixty_chains_at_their_rate() {
    let rules = Rules { limits: Limits { fuel: 400_000_000, ..Limits::default() }, ..rules(0) };
    let mut net = Net::founded(100, 60, Params::default(), rules);
    net.step(&net.commitments_due());
    let blocks = fill(&mut net).len();
    assert!(blocks >= 3, "the default genesis leaves room for {blocks} of a chain's blocks");
}

#[test]
fn the_default_genesis_admits_sixty_chains_with_the_default_limits() {
    let mut net = stating(Params::default().least_checkers, 1);
    for index in 1..60 {
        let update = register(&net, index, Limits::default().fuel);
        if let Err(why) = net.try_step(std::slice::from_ref(&update)) {
            panic!("after {index} chains: {why}");
        }
        net.step(&[update]);
    }
}

/// A block is pending for two relay blocks at least, so this chain needs room for two.
#[test]
fn a_rate_is_granted_only_with_the_room_that_it_needs() {
    let mut net = stating(Params::default().least_checkers, 36);
    let interval_ms = net.validator_set.params().block_time_ms;
    let faster = [allow(&net, |allowance| allowance.interval_ms = interval_ms, None)];
    if net.try_step(&faster).is_ok() {
        net.step(&faster);
        let blocks = fill(&mut net).len();
        assert!(blocks >= 2, "it has room for {blocks}");
    }
}

/// Its blocks are pending for up to 3.3 s, and each counts as 6.53 s of the 80 s that there are.
#[test]
fn a_chain_keeps_the_room_for_its_rate_whatever_is_granted_later() {
    let mut net = stating(8, 2);
    assert_beyond_the_checkers(&net, allow(&net, |it| it.interval_ms = 659, None));
    net.step(&[allow(&net, |it| it.interval_ms = 660, None)]);
    assert_beyond_the_checkers(&net, register(&net, 2, 1));
    assert_beyond_the_checkers(&net, allow(&net, |it| it.limits.fuel = 1_100_000_000, None));
    assert_eq!(fill(&mut net).len(), 5);
}

#[test]
fn a_shorter_interval_must_fit_the_rules_that_are_still_in_force() {
    let mut net = stating(3, 2);
    let faster = |it: &mut Allowance| (it.limits.fuel, it.interval_ms) = (1000, 100);
    assert_beyond_the_checkers(&net, allow(&net, faster, None));
    assert!(crate::blocks_may_lift(&net, &allow(&net, faster, Some(1000))));
    net.step(&[allow(&net, faster, Some(1))]);
    assert_eq!(fill(&mut net).len(), 27);
}

/// The default states what the load needs by the same rule as any other genesis, and no more.
#[test]
fn the_default_genesis_states_just_what_sixty_chains_need_while_a_third_lie() {
    let stated = Params::default().least_checkers;
    assert_eq!(stated, checkers_for(60, Limits::default(), 3));
    assert_eq!(fill(&mut stating(stated, 60)).len(), 3);
}

#[test]
fn a_full_network_grants_no_rate_that_needs_a_second_block() {
    let net = stating(48, 36);
    assert_beyond_the_checkers(&net, allow(&net, |it| it.interval_ms = 100, None));
    assert_beyond_the_checkers(&net, allow(&net, |it| it.interval_ms = 3299, None));
    net.try_step(&[allow(&net, |it| it.interval_ms = 3300, None)]).unwrap();
}

#[test]
fn a_shorter_interval_must_fit_the_later_rules_that_its_order_leaves_alone() {
    let mut net = stating(3, 2);
    let fuel = net.state.chain(&chain(0)).unwrap().limits.fuel;
    for (fuel, from) in [(1000, 1), (fuel, 20), (1000, 100_000)] {
        net.step(&[allow(&net, |it| it.limits.fuel = fuel, Some(from))]);
    }
    assert_beyond_the_checkers(&net, allow(&net, |it| it.interval_ms = 100, None));
    net.step(&[allow(&net, |it| it.interval_ms = 100, Some(1))]);
}
