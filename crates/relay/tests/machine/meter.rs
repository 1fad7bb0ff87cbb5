//! What the meter lends, to whom, and what it never lends.

use crate::{capacity::usual, convict, entry, terms::allow};
use lattice_protocol::*;
use lattice_relay::{
    BORROWING_BURST, SAVINGS_MS, State,
    testing::{Net, chain},
};

/// Of a default block: its 800 ms, its start, and the rebuilding of its bundle.
const BLOCK_MS: u64 = 826;

/// Ten validators, who must all check a disputed block. So a worker clears 24 s in the pool's time.
fn stating(machines: Machines, chains: usize) -> Net {
    let params = Params { machines, ..Params::default() };
    Net::founded(10, chains, params, |it| *it = usual(it.name.clone(), it.owner)).started()
}

fn workers(workers: u32) -> Machines {
    Machines { workers, ..Machines::AMPLE }
}

fn block(net: &Net, index: usize, bundle_bytes: u32) -> Header {
    Header { bundle_bytes, ..net.header(&chain(index), 0) }
}

/// Includes the chain's next block, if the relay chain takes it.
fn offer_of(net: &mut Net, index: usize, bundle_bytes: u32) -> Option<Serial> {
    net.step(&net.commitments_due());
    let next = [entry(net.candidate(block(net, index, bundle_bytes)))];
    net.state = net.try_step(&next).ok()?.state;
    Some(net.state.next_serial() - 1)
}

fn offer(net: &mut Net, index: usize) -> Option<Serial> {
    offer_of(net, index, 5 << 20)
}

/// These chains bring all that they may within one instant, and none of it becomes final.
fn flood(net: &mut Net, indices: impl Iterator<Item = usize> + Clone) {
    let time_ms = net.state.time_ms();
    loop {
        let before = net.state.next_serial();
        for index in indices.clone() {
            let next = [entry(net.candidate(block(net, index, 5 << 20)))];
            if let Ok(applied) = net.state.apply(&net.validator_set, time_ms, &next) {
                net.state = applied.state;
            }
        }
        if net.state.next_serial() == before {
            return;
        }
    }
}

fn pending(net: &Net, index: usize) -> u64 {
    let it = net.state.chain(&chain(index)).unwrap();
    it.included.number - it.finalized.number
}

/// How many blocks become final in this time, if each is approved at once.
fn run_for(net: &mut Net, ms: u64, bundle_bytes: u32) -> u64 {
    let (end_ms, before) = (net.state.time_ms() + ms, net.state.next_serial());
    while net.state.time_ms() < end_ms {
        offer_of(net, 0, bundle_bytes).into_iter().for_each(|serial| _ = net.approve(serial));
    }
    net.state.next_serial() - before
}

#[test]
fn a_prompt_chain_is_never_kept_waiting_on_an_idle_network() {
    let mut net = stating(Machines::default(), 3);
    for _ in 0..60 {
        let serial = offer(&mut net, 0).expect("it is lent what its rate lacks");
        net.approve(serial);
    }
    assert!(net.state.time_ms() < 60_000);
    assert_eq!(decode::<State>(&encode(&net.state)).unwrap().root(), net.state.root());
    net.idle(60_000);
    assert_eq!(net.state.borrowers(), 0);
}

#[test]
fn a_chain_within_its_reservation_borrows_nothing() {
    let mut net = stating(Machines::default(), 1);
    for _ in 0..20 {
        let serial = offer(&mut net, 0).unwrap();
        assert!(!net.block(serial).is_lent && net.state.borrowers() == 0);
        net.approve(serial);
        net.idle(5000);
    }
}

#[test]
fn all_that_can_be_pending_fits_the_pool_and_borrowers_share_it_evenly() {
    let mut net = stating(workers(2), 7);
    flood(&mut net, 0..7);
    let counts = Vec::from_iter((0..7).map(|index| pending(&net, index)));
    assert_eq!(counts.iter().sum::<u64>(), 48_000 / BLOCK_MS, "{counts:?}");
    assert!(counts.iter().all(|count| (8..=9).contains(count)), "{counts:?}");
    assert!(net.state.free_room(&net.validator_set).cpu_ms < BLOCK_MS);

    let mut net = stating(Machines { link_mbit: 100, ..Machines::AMPLE }, 5);
    flood(&mut net, 0..5);
    let all = net.state.pending_count() as u64;
    assert_eq!(all, 100_000_000 / 8 * 2 / 3 * 36 / (84_000 + (5 << 20) * 109 / 100));
}

#[test]
fn borrowers_leave_every_other_chain_its_whole_floor() {
    let mut net = stating(workers(2), 10);
    flood(&mut net, 0..9);
    flood(&mut net, 9..10);
    assert_eq!(pending(&net, 9), 5);
    assert!(net.state.pending().all(|it| !it.is_lent || it.header.body.chain != chain(9)));
    assert!(net.state.pending_count() as u64 * BLOCK_MS <= 48_000);
}

#[test]
fn one_chain_gets_at_most_a_quarter_of_the_pool() {
    let mut net = stating(workers(1), 1);
    flood(&mut net, 0..1);
    assert_eq!(pending(&net, 0), 6000 / BLOCK_MS);
}

#[test]
fn a_grant_outlasts_a_stall_and_other_chains_but_a_late_chain_gets_no_more() {
    let mut net = stating(workers(2), 5);
    (0..5).for_each(|_| _ = offer(&mut net, 0).unwrap());
    let admitted = |net: &Net| {
        let ahead = |number| net.sign(Header { number, ..block(net, 0, 5 << 20) });
        (6..).take_while(|&number| net.state.admit(&ahead(number)).is_ok()).count() as u64
    };
    let granted = admitted(&net);
    assert_eq!((granted, net.state.chain(&chain(0)).unwrap().info().granted_ms), (5, 30_000));
    net.idle(40_000);
    flood(&mut net, 1..5);
    assert_eq!(admitted(&net), granted);
    flood(&mut net, 0..1);
    assert_eq!(pending(&net, 0), 5 + granted);
}

#[test]
fn an_unused_grant_keeps_nothing_from_others() {
    let mut net = stating(workers(2), 5);
    let free = net.state.free_room(&net.validator_set);
    let serials = Vec::from_iter((0..8).map(|_| offer(&mut net, 0).unwrap()));
    assert!(net.state.free_room(&net.validator_set).cpu_ms < free.cpu_ms);
    serials.into_iter().for_each(|serial| _ = net.approve(serial));
    assert!(net.state.chain(&chain(0)).unwrap().has_grant());
    assert_eq!(net.state.free_room(&net.validator_set), free);
}

#[test]
fn what_is_borrowed_keeps_no_registration_waiting() {
    let mut net = stating(workers(1), 4);
    flood(&mut net, 0..4);
    let new = lattice_relay::testing::register(usual(chain(4), net.producer.public()));
    net.step(&[net.chain_update(&net.registrar, new)]);
}

#[test]
fn a_smaller_burst_or_an_invalid_block_ends_the_lending() {
    let small: fn(&mut Net) = |net| allow(net, |it| it.burst = BORROWING_BURST - 1);
    let invalid: fn(&mut Net) = |net| {
        let serial = offer(net, 0).unwrap();
        convict(net, serial);
    };
    for end in [small, invalid] {
        let mut net = stating(Machines::default(), 1);
        assert!(run_for(&mut net, 15_000, 1000) > 30);
        end(&mut net);
        assert!(run_for(&mut net, 15_000, 1000) <= 6);
    }
}

#[test]
fn no_more_blocks_are_lent_than_the_genesis_keeps_up_with() {
    let mut net = stating(Machines { blocks_per_s: 1, ..Machines::AMPLE }, 1);
    let count = run_for(&mut net, 40_000, 1000);
    assert!((35..=16 + 40 + 6).contains(&count), "{count}");
}

/// Bug 2582.
#[test]
fn only_the_blocks_a_second_that_other_floors_leave_are_lent() {
    let mut net = stating(Machines { blocks_per_s: 1, ..Machines::AMPLE }, 2);
    net.set_interval(&chain(1), 2000);
    let [first, last] = [30_000, 130_000].map(|end_ms| {
        while net.state.time_ms() < end_ms {
            let is_due =
                net.state.chain(&chain(1)).unwrap().included.number * 2000 < net.state.time_ms();
            offer_of(&mut net, is_due.into(), 1000).into_iter().for_each(|it| _ = net.approve(it));
        }
        net.state.next_serial()
    });
    assert!((90..=110).contains(&(last - first)), "{} in 100 s", last - first);
}

/// Each of its blocks has the bytes of twenty minutes of its rate, which pays twice as fast.
#[test]
fn bytes_are_lent_only_from_an_hour_of_the_chains_own_rate() {
    let mut net = stating(Machines::AMPLE, 1);
    allow(&mut net, |it| {
        (it.interval_ms, it.reservation.mean_bundle_bytes) = (60_000, Some(190_000));
    });
    let price_ms = net.state.chain(&chain(0)).unwrap().bytes_price_ms(&block(&net, 0, 5 << 20));
    let count = run_for(&mut net, 20_000, 5 << 20);
    assert!((SAVINGS_MS..SAVINGS_MS + price_ms).contains(&(count * price_ms / 2)), "{count}");
    assert!(run_for(&mut net, 10_000, 5 << 20) == 0);
}

#[test]
fn backers_work_ahead_for_a_prompt_borrower_and_the_relay_chain_takes_no_more_for_that() {
    let mut net = stating(workers(1), 5);
    run_for(&mut net, 10_000, 5 << 20);
    flood(&mut net, 0..1);
    let (count, next) = (pending(&net, 0), block(&net, 0, 5 << 20));
    let admitted = |net: &Net| {
        let ahead = |more| net.sign(Header { number: next.number + more, ..next.clone() });
        (0..).take_while(|&more| net.state.admit(&ahead(more)).is_ok()).count() as u64
    };
    assert!(count < 8 && count + admitted(&net) == 8, "{count}");
    assert!(offer(&mut net, 0).is_none());
    net.idle(7000);
    assert_eq!(admitted(&net), 0, "its blocks are late");
}
