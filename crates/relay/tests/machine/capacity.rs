//! The work that chains may have pending, and the reservations that a genesis's machines admit.

use crate::{blocks_may_lift, entry, rejection};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Standing, machines_for,
    testing::{Net, chain, rules},
    usual_reservation,
};

/// Its chains have the defaults: 800 ms and 5 MiB every 6 s. All of its ten validators must check a
/// disputed block, so a worker carries five such chains.
fn stating(workers: u32, chains: usize) -> Net {
    let params = Params { machines: Machines { workers, ..Machines::AMPLE }, ..Params::default() };
    let net = Net::founded(10, chains, params, |it| *it = usual(it.name.clone(), it.owner));
    net.started().without_loans()
}

pub fn usual(name: ChainName, key: PublicKey) -> Registration {
    Registration::new(name, key, Rules { limits: Limits::default(), ..rules(0) })
}

fn class(interval_ms: u32, cpu_ms: u32, bundle_bytes: u32) -> Allowance {
    let (limits, reservation) =
        (Limits { bundle_bytes, ..Limits::default() }, Reservation::full(cpu_ms));
    Allowance { limits, reservation, interval_ms, burst: 16, module_quota: 0 }
}

fn declaring(net: &Net, cpu_ms: u32, bundle_bytes: u32) -> Header {
    Header { cpu_ms: Some(cpu_ms), bundle_bytes, ..net.header(&chain(0), 0) }
}

/// Includes such blocks of the first chain until the relay chain takes no more.
fn fill_with(net: &mut Net, cpu_ms: u32, bundle_bytes: u32) -> Vec<Serial> {
    let mut serials = Vec::new();
    loop {
        let next = [entry(net.candidate(declaring(net, cpu_ms, bundle_bytes)))];
        if net.try_step(&next).is_err() {
            return serials;
        }
        serials.push(net.state.next_serial());
        net.step(&next);
    }
}

fn fill(net: &mut Net) -> Vec<Serial> {
    fill_with(net, u32::MAX, 5 << 20)
}

fn allow(net: &Net, change: impl FnOnce(&mut Allowance), from_number: Option<u64>) -> Entry {
    let old = net.state.chain(&chain(0)).unwrap();
    let (mut allowance, sequence) = (old.allowance(), old.registrar_sequence);
    change(&mut allowance);
    let changes = AllowanceChanges::between(old.allowance(), allowance);
    let update = ChainUpdate::SetAllowance { chain: chain(0), sequence, changes, from_number };
    net.chain_update(&net.registrar, update)
}

fn lower(net: &Net, change: impl FnOnce(&mut Allowance)) -> Entry {
    let old = net.state.chain(&chain(0)).unwrap();
    let (mut allowance, sequence, from_number) = (old.allowance(), old.sequence, None);
    change(&mut allowance);
    let changes = AllowanceChanges::between(old.allowance(), allowance);
    let update = ChainUpdate::LowerAllowance { chain: chain(0), sequence, changes, from_number };
    net.chain_update(&net.producer, update)
}

fn register(net: &Net, index: usize) -> Entry {
    let new = usual(chain(index), net.producer.public());
    net.chain_update(&net.registrar, lattice_relay::testing::register(new))
}

#[track_caller]
fn assert_beyond(net: &Net, entry: Entry, limit: &str) {
    let why = rejection(net, entry).to_string();
    assert!(why.contains(limit), "{why}");
}

#[test]
fn a_chain_may_have_thirty_seconds_of_its_time_and_of_its_bytes_pending() {
    let blocks = [(800, 1000), (1, 5 << 20), (400, 1000), (1, 2 << 20), (1, 1000)];
    let counts = blocks.map(|(ms, bytes)| fill_with(&mut stating(1, 5), ms, bytes).len());
    assert_eq!(counts, [5, 5, 10, 12, 16]);
}

#[test]
fn a_block_takes_credit_until_it_ends_and_the_next_is_refused_by_name_and_kept() {
    let mut net = stating(1, 5);
    let serials = fill(&mut net);
    net.approve(serials[1]);
    net.step(&[net.votes(9, &[(serials[0], Verdict::Invalid)])]);
    let next = net.header(&chain(0), 0);
    let refusal = net.state.admit(&net.sign(next.clone())).unwrap_err();
    assert_eq!(refusal, Refusal::Credit { unit: "ms", needed: 4937, limit: 4130 });
    assert!(refusal.retry_after_ms().is_some() && net.state.waiting_chains() == 1);
    let next = entry(net.candidate(next));
    assert_eq!(net.state.standing(&net.validator_set, &next), Standing::Early);
    net.step(&crate::votes(&net, 0..7, serials[0], Verdict::Valid));
    assert_eq!(fill(&mut net).len(), 2);
}

/// The relay chain knows of no overload before a shortage, and then lets the credit be used up once.
#[test]
#[should_panic(expected = "more than its share")] // Open bug 50.
fn under_overload_lying_backers_gain_a_chain_nothing() {
    let mut net = stating(1, 5);
    let late = net.include(&chain(0));
    net.idle(40_000);
    net.approve(late);
    assert!(fill(&mut net).len() <= 2, "it got more than its share");
}

#[test]
fn one_chains_pending_blocks_take_nothing_from_another() {
    let mut net = stating(1, 5);
    fill(&mut net);
    (0..5).for_each(|_| _ = net.include(&chain(1)));
}

#[test]
fn backers_count_the_ancestors_that_are_not_included_yet() {
    let net = stating(1, 1);
    let admits = |number| net.state.admit(&net.sign(Header { number, ..net.header(&chain(0), 0) }));
    assert!(admits(5).is_ok() && matches!(admits(6), Err(Refusal::Credit { .. })));
}

#[test]
fn the_largest_block_always_fits_and_is_paid_for_at_the_reserved_rate() {
    let mut net = stating(1, 1);
    let small = |it: &mut Allowance| (it.reservation.mean_cpu_ms, it.burst) = (Some(56), 1);
    net.step(&[allow(&net, small, None)]);
    let [serial] = fill(&mut net)[..] else { panic!("one fits") };
    let included_ms = net.state.time_ms();
    net.approve(serial);
    // An order that changes nothing forgives nothing.
    net.step(&[lower(&net, |_| {})]);
    let wait_ms = net.state.chain(&chain(0)).unwrap().next_token_ms() - included_ms;
    assert_eq!(wait_ms, (6000 * 826 / 82_u64).div_ceil(2));
    net.idle(wait_ms);
    assert_eq!(fill(&mut net).len(), 1);
}

#[test]
fn the_registrar_grants_no_more_than_the_machines_carry_and_names_the_limit() {
    let mut net = stating(1, 5);
    assert_beyond(&net, register(&net, 5), "number of workers is 1, and this would need 2");
    assert_beyond(&net, allow(&net, |it| it.reservation.cpu_ms = 1500, None), "workers");
    assert_beyond(&net, allow(&net, |it| it.interval_ms = 3000, None), "workers");
    net.step(&[allow(&net, |it| it.reservation.cpu_ms = 1400, None)]);

    let on = |machines| Net::founded(10, 1, Params { machines, ..Params::default() }, |_| {});
    let net = on(Machines { link_mbit: 15, ..Machines::AMPLE });
    assert_beyond(&net, register(&net, 1), "link in Mbit/s is 15");
    let net = on(Machines { blocks_per_s: 9, ..Machines::AMPLE });
    assert_beyond(&net, allow(&net, |it| it.interval_ms = 100, None), "blocks a second is 9");
}

#[test]
fn a_rare_block_counts_whole() {
    let net = stating(1, 5);
    let rare = |it: &mut Allowance| {
        it.reservation = Reservation { mean_cpu_ms: Some(0), ..Reservation::full(MAX_CPU_MS) };
        it.interval_ms = u32::MAX;
    };
    net.try_step(&[allow(&net, rare, None)]).unwrap();
    let needed = machines_for(Thresholds::new(10), [class(u32::MAX, MAX_CPU_MS, 1); 6]);
    assert_eq!(needed.workers, 2);
}

#[test]
fn pending_blocks_hold_their_capacity_after_a_cut_until_they_end() {
    let mut net = stating(1, 5);
    let serials = fill(&mut net);
    net.step(&[allow(&net, |it| it.reservation.cpu_ms = 10, None)]);
    assert!(fill_with(&mut net, 1, 1).is_empty());
    let new = register(&net, 5);
    assert_beyond(&net, new.clone(), "workers");
    assert!(blocks_may_lift(&net, &new));
    serials[..2].iter().for_each(|&serial| _ = net.approve(serial));
    net.step(&[new]);
    assert!(!blocks_may_lift(&net, &register(&net, 6)));
}

#[test]
fn rules_that_are_still_in_force_hold_one_block_of_their_size() {
    let machines = Machines { link_mbit: 16, ..Machines::AMPLE };
    let params = Params { machines, ..Params::default() };
    let mut net = Net::founded(10, 1, params, |it| it.rules.limits = Limits::default()).started();
    net.step(&[allow(&net, |it| it.limits.bundle_bytes = 1000, None)]);
    let new = register(&net, 1);
    assert_beyond(&net, new.clone(), "link");
    assert!(blocks_may_lift(&net, &new));
    net.step(&[allow(&net, |it| it.limits.bundle_bytes = 999, Some(1))]);
    net.step(&[new]);
}

#[test]
fn a_higher_rate_gives_blocks_of_the_former_size_no_more_credit() {
    let mut net = stating(1, 1);
    let faster = |it: &mut Allowance| {
        (it.limits.bundle_bytes, it.reservation.cpu_ms, it.interval_ms) = (1000, 10, 100);
    };
    let rules = net.header(&chain(0), 0).rules;
    net.step(&[allow(&net, faster, None)]);
    let admits = |number| {
        net.state.admit(&net.sign(Header { number, rules, ..declaring(&net, 1, 5 << 20) }))
    };
    assert!(admits(4).is_ok() && matches!(admits(5), Err(Refusal::Credit { unit: "bytes", .. })));
}

#[test]
fn an_owner_can_cut_its_reservation_in_a_full_network_and_raise_none_of_it() {
    let mut net = stating(1, 5);
    fill(&mut net);
    assert_beyond(&net, lower(&net, |it| it.reservation.cpu_ms += 1), "time for a block");
    assert_beyond(&net, lower(&net, |it| it.reservation.mean_cpu_ms = Some(801)), "mean time");
    let larger = |it: &mut Allowance| it.reservation.mean_bundle_bytes = Some(6 << 20);
    assert_beyond(&net, lower(&net, larger), "mean bundle");
    net.step(&[lower(&net, |it| (it.reservation.cpu_ms, it.interval_ms) = (100, 7000))]);
}

#[test]
fn no_genesis_allows_a_block_that_could_not_be_run_three_times_in_a_minute() {
    let mut params = Params { machines: Machines::AMPLE, ..Params::default() };
    let most_fuel = std::mem::replace(&mut params.caps.fuel, u64::MAX);
    let mut net = Net::founded(4, 1, params, |_| {});
    assert_beyond(&net, allow(&net, |it| it.limits.fuel = most_fuel + 1, None), "cap on fuel");
    assert_beyond(&net, allow(&net, |it| it.reservation.cpu_ms = 4001, None), "most time");
    assert_beyond(&net, allow(&net, |it| it.reservation.cpu_ms = 0, None), "least time");
    let most = |it: &mut Allowance| (it.limits.fuel, it.reservation.cpu_ms) = (most_fuel, 4000);
    net.step(&[allow(&net, most, None)]);
}

#[test]
fn no_reservation_overflows_the_sums() {
    let net = stating(1, 1);
    let huge = |it: &mut Allowance| {
        (it.reservation.mean_cpu_ms, it.reservation.mean_bundle_bytes) = (Some(!0), Some(!0));
        it.interval_ms = 1;
    };
    assert_beyond(&net, allow(&net, huge, None), "workers");
}

#[test]
fn the_genesis_hash_covers_its_machines() {
    assert_ne!(stating(6, 1).validator_set.hash(), stating(7, 1).validator_set.hash());
}

#[test]
fn the_default_genesis_admits_sixty_chains_with_the_default_limits_at_their_rate() {
    let params = Params::default();
    let mut net = Net::founded(100, 60, params, |it| *it = usual(it.name.clone(), it.owner));
    net.step(&net.commitments_due());
    assert_eq!(fill(&mut net.without_loans()).len(), 5);
}

/// The table in `docs/founding.md`.
#[test]
fn machines_carry_the_default_chains_that_the_guide_gives() {
    let most = |validators, on: Machines| {
        let fits = |chains: &usize| {
            let all = std::iter::repeat_n(class(6000, 800, 5 << 20), *chains);
            let needed = machines_for(Thresholds::new(validators), all);
            needed.workers <= on.workers && needed.link_mbit <= on.link_mbit
        };
        (1..).take_while(fits).count()
    };
    let table = [Machines::new(8, 500), Machines::new(16, 1000)];
    let table = table.map(|machines| [10, 31, 100, 600].map(|size| most(size, machines)));
    assert_eq!(table, [[34, 51, 62, 67], [68, 103, 124, 135]]);
}

#[test]
fn a_fast_chain_leaves_room_for_others_by_default_and_a_usual_one_gets_all_that_it_may_use() {
    let reserved = |interval_ms, machines| {
        usual_reservation(Thresholds::new(4), machines, class(interval_ms, 800, 5 << 20))
    };
    assert_eq!(reserved(6000, Machines::new(1, 1)), Reservation::full(800));
    assert_eq!(reserved(100, Machines::AMPLE), Reservation::full(800));
    for interval_ms in [50, 100, 250, 1000] {
        let reservation = reserved(interval_ms, Machines::default());
        let all = [Allowance { reservation, ..class(interval_ms, 800, 5 << 20) }; 4];
        let needed = machines_for(Thresholds::new(4), all);
        assert!(needed.workers <= 6 && needed.link_mbit <= 500, "{interval_ms}: {needed:?}");
    }
}

#[test]
fn a_rejected_registration_ends_at_its_last_height() {
    let until = |net: &Net, last_height| {
        let registration = usual(chain(9), net.producer.public());
        net.chain_update(&net.registrar, ChainUpdate::RegisterUntil { registration, last_height })
    };
    let mut net = stating(1, 5);
    let late = [until(&net, net.state.height() + 2)];
    assert!(net.try_step(&late).is_err());
    net.step(&[allow(&net, |it| it.reservation.cpu_ms = 1, None)]);
    assert!(net.try_step(&late).unwrap().state.chain(&chain(9)).is_some());
    net.step(&[]);
    assert!(net.try_step(&late).is_err());

    // A late copy of one that took effect is not called too late.
    let timely = until(&net, net.state.height() + 1);
    net.step(std::slice::from_ref(&timely));
    assert_eq!(rejection(&net, timely), lattice_relay::Rejection::NameTaken);
}

/// Bug 1019.
#[test]
fn no_registration_lacks_a_last_height() {
    let registration = usual(chain(9), stating(1, 5).producer.public());
    let read = |json| serde_json::from_value::<ChainUpdate>(json).is_ok();
    assert!(read(
        serde_json::json!({"register_until": {"registration": registration, "last_height": 9}})
    ));
    assert!(!read(serde_json::json!({"register_until": {"registration": registration}})));
    assert!(!read(serde_json::json!({"register": registration})));
    assert!(decode::<ChainUpdate>(&encode(&(0_u8, registration))).is_err());
}
