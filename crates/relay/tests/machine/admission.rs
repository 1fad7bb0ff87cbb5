//! The budget, and credit. Every candidate here is signed by two backers who refuse nothing, so
//! these tests show what the relay chain enforces by itself.

use crate::{entry, rejection};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection, Standing,
    testing::{Net, chain},
};

fn next(net: &Net, index: usize) -> Entry {
    entry(net.candidate(net.header(&chain(index), 0)))
}

/// A backer's answer to the block that is `ahead` of the chain's newest included one.
fn admit(net: &Net, index: usize, ahead: u64) -> Result<(), Refusal> {
    let header = net.header(&chain(index), 0);
    net.state.admit(&net.sign(Header { number: header.number + ahead - 1, ..header }))
}

/// Includes the next block of each of `chains` that the relay chain would take, in that order.
fn offer(net: &mut Net, chains: impl IntoIterator<Item = usize>) {
    let mut entries = Vec::new();
    for index in chains {
        if admit(net, index, 1).is_ok() {
            entries.push(next(net, index));
            if net.try_step(&entries).is_err() {
                entries.pop();
            }
        }
    }
    net.step(&entries);
}

/// Every chain offers all that it may, and the oldest block is approved, which takes two or three
/// heights. The first chains are always offered first, as a hostile leader would have it. Gives
/// each block's wait.
fn overload(net: &mut Net, chains: usize, ms: u64) -> Vec<u64> {
    let (until_ms, mut waits_ms) = (net.state.time_ms() + ms, Vec::new());
    while net.state.time_ms() < until_ms {
        offer(net, 0..chains);
        let Some(oldest) = net.state.pending().next().cloned() else { continue };
        net.approve(oldest.serial);
        waits_ms.push(net.state.time_ms() - oldest.timeline().included_ms);
    }
    waits_ms
}

fn approve_all(net: &mut Net) {
    let serials: Vec<_> = net.state.pending().map(|block| block.serial).collect();
    serials.into_iter().for_each(|serial| drop(net.approve(serial)));
}

fn with_budget(chains: usize, least_mib: u32, most_mib: u32) -> Net {
    let budget = BudgetParams { least_mib, most_mib, ..Params::default().budget };
    let params = Params { budget, total_module_bytes: 512 << 20, ..Params::with_block_time(250) };
    let mut net = Net::at_genesis(4, chains, params);
    net.step(&net.commitments_due());
    net
}

#[test]
fn three_hundred_chains_may_each_bring_several_blocks_at_once_when_cold_idle_or_back_from_an_outage()
 {
    let BudgetParams { least_mib, most_mib, .. } = Params::default().budget;
    let mut net = with_budget(300, least_mib, most_mib);
    let is_open = |net: &Net| (0..300).all(|index| admit(net, index, 5).is_ok());
    assert!(is_open(&net), "cold");
    net.idle(60_000);
    assert!(is_open(&net), "idle");
    net.step(&(0..100).map(|index| next(&net, index)).collect::<Vec<_>>());
    net.state = net.state.apply(&net.validator_set, 3_600_000, &[]).unwrap().state;
    assert!(is_open(&net), "back from an outage");
    assert!(admit(&net, 0, 8).is_err(), "eight from each would be more than the budget");
}

#[test]
fn under_overload_blocks_wait_about_a_span_and_chains_take_turns() {
    const CHAINS: usize = 30;
    let mut net = with_budget(CHAINS, 2, 40);
    overload(&mut net, CHAINS, 60_000);
    let served = |net: &Net, index| net.state.chain(&chain(index)).unwrap().finalized.number;
    let before = net.clone();
    let waits_ms = overload(&mut net, CHAINS, 90_000);
    assert!(waits_ms.iter().all(|&ms| ms < 13_000), "{waits_ms:?}");
    assert!(waits_ms.len() >= 110, "the checkers are kept busy: {}", waits_ms.len());
    let turns: Vec<_> = (0..CHAINS).map(|one| served(&net, one) - served(&before, one)).collect();
    assert!(turns.iter().max().unwrap() - turns.iter().min().unwrap() <= 1, "{turns:?}");

    let waiting = (0..CHAINS).find(|&index| admit(&net, index, 1).is_err()).unwrap();
    let refusal = admit(&net, waiting, 1).unwrap_err();
    assert!(matches!(refusal, Refusal::OverBudget { budget_mib: 5..20, .. }), "{refusal}");
    assert_eq!(rejection(&net, next(&net, waiting)), refusal.into());
    assert_eq!(net.state.standing(&net.validator_set, &next(&net, waiting)), Standing::Early);
}

#[test]
fn the_budget_grows_back_and_unused_turns_keep_nobody_waiting() {
    let mut net = with_budget(30, 2, 128);
    overload(&mut net, 30, 8000);
    assert!(net.state.admission().budget < 30 << 10);
    approve_all(&mut net);
    net.idle(10_000);
    assert!((0..30).all(|index| admit(&net, index, 1).is_ok()), "every chain holds a turn");
    net.idle(20_000);
    assert!((0..30).all(|index| admit(&net, index, 4).is_ok()));
}

#[test]
fn hoarded_turns_go_stale_even_if_the_budget_cannot_grow() {
    let mut net = with_budget(12, 4, 4);
    overload(&mut net, 12, 8000);
    approve_all(&mut net);
    net.idle(16_000);
    assert_eq!(net.state.admission().waiting, 0);
}

/// Chains 0 and 1 fill the budget with blocks that are never approved.
fn clogged() -> Net {
    let mut net = with_budget(4, 8, 2048);
    (0..12).for_each(|_| offer(&mut net, 0..2));
    net.include(&chain(3));
    net.idle(6000);
    assert!(net.state.admission().in_flight > net.state.admission().budget);
    net
}

#[test]
fn chains_with_slow_blocks_hold_up_only_themselves() {
    let mut net = clogged();
    offer(&mut net, 0..2);
    assert!(matches!(admit(&net, 0, 1), Err(Refusal::OverBudget { .. })));
    // Its second block does not wait for the first, as it would if it needed a turn.
    let first = net.include(&chain(2));
    assert_eq!(admit(&net, 2, 1), Ok(()));
    let second = net.include(&chain(2));
    [first, second].into_iter().for_each(|serial| drop(net.approve(serial)));
    assert_eq!(admit(&net, 2, 1), Ok(()));
}

#[test]
fn a_chain_that_was_late_once_gets_a_turn_past_the_queues_of_slow_chains() {
    let mut net = clogged();
    let second = net.include(&chain(3));
    net.idle(6000);
    assert!(admit(&net, 3, 1).is_err());
    [24, second].into_iter().for_each(|serial| drop(net.approve(serial)));
    assert_eq!(admit(&net, 3, 1), Ok(()));
}

#[test]
fn disputed_blocks_neither_use_the_budget_nor_lower_it() {
    let mut net = Net::new(10, 3);
    for index in 0..3 {
        let serial = net.include(&chain(index));
        net.step(&[net.votes(index as u16, &[(serial, Verdict::Invalid)])]);
    }
    net.idle(30_000);
    assert_eq!(net.state.admission().in_flight, 0);
    assert_eq!(admit(&net, 0, WINDOW - 1), Ok(()));
}

#[test]
fn relay_blocks_that_are_all_far_apart_make_blocks_late() {
    let mut net = Net::new(4, 30);
    offer(&mut net, 0..30);
    for _ in 0..3 {
        let time_ms = net.state.time_ms() + 3500;
        net.state = net.state.apply(&net.validator_set, time_ms, &[]).unwrap().state;
    }
    assert!(admit(&net, 0, 2).is_err());
}

#[test]
fn what_backers_accepted_just_before_the_budget_fell_is_still_included() {
    let mut net = Net::new(4, 30);
    offer(&mut net, 0..30);
    net.idle(5000);
    net.include(&chain(0));
    assert!(admit(&net, 0, 1).is_err());
    assert!(net.try_step(&[next(&net, 0)]).is_ok());
    net.idle(10_000);
    assert!(matches!(rejection(&net, next(&net, 0)), Rejection::Refused(_)));
}
