//! An order changes only what it names, and one that does not fit says what would.

use crate::{
    entry, rejection,
    terms::{allow, finalize, grant, hash, info, order, upgrade},
};
use lattice_executor::{to_binary, toy};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection,
    testing::{Net, chain, register, rules},
};

/// One chain with the default reservation, on the default machines.
fn plain() -> Net {
    let change = |it: &mut Registration| it.reservation = Reservation::full(800);
    Net::founded(4, 1, Params::with_block_time(250), change).started()
}

#[test]
fn an_order_undoes_none_that_has_overtaken_it() {
    let mut net = Net::new(4, 1);
    let (upgrade, raise) = (order(&net, 1, None), grant(&net, None, |it| it.limits.fuel += 1));
    let mut expected = info(&net).allowance;
    net.step(&[raise, upgrade]);
    let later = grant(&net, None, |it| it.interval_ms = 3000);
    let changes = AllowanceChanges { burst: Some(2), ..Default::default() };
    let lower =
        ChainUpdate::LowerAllowance { chain: chain(0), sequence: 1, changes, from_number: None };
    net.step(&[net.chain_update(&net.producer, lower), later]);
    (expected.burst, expected.interval_ms) = (2, 3000);
    expected.limits.fuel += 1;
    assert_eq!((info(&net).allowance, info(&net).limits), (expected, expected.limits));
}

/// Bugs 2000, 2001, 2091 and 2092.
#[test]
fn no_cut_or_raise_states_a_mean_or_forgets_one() {
    for mean in [None, Some(100_000)] {
        let mut net = plain();
        allow(&mut net, |it| it.reservation.mean_bundle_bytes = mean);
        for (bytes, from_number) in
            [(20_000, None), (10_000, Some(1000)), (20_000, None), (400_000, None)]
        {
            net.step(&[grant(&net, from_number, |it| it.limits.bundle_bytes = bytes)]);
            assert_eq!(
                info(&net).allowance.reservation,
                Reservation { mean_bundle_bytes: mean, ..Reservation::full(800) }
            );
        }
        let newest = info(&net).rules;
        finalize(&mut net, newest);
        assert_eq!(info(&net).reserved().mean_bundle_bytes(), mean.unwrap_or(400_000));
    }
}

/// Bug 1630.
#[test]
fn a_block_from_before_a_cut_keeps_its_rate_and_only_a_distant_cut_keeps_its_credit() {
    let cuts: [fn(&mut Allowance); 2] =
        [|it| it.limits.bundle_bytes = 1000, |it| it.reservation.cpu_ms = 1];
    for (cut, from_number) in cuts.into_iter().flat_map(|cut| [(cut, None), (cut, Some(1000))]) {
        let mut net = plain();
        let old = info(&net).rules;
        let large =
            |net: &Net| Header { rules: old, bundle_bytes: 4_000_000, ..net.header(&chain(0), 0) };
        allow(&mut net, |it| it.burst = 1);
        net.step(&[grant(&net, from_number, cut)]);
        net.step(&[entry(net.candidate(large(&net)))]);
        assert_eq!(net.state.chain(&chain(0)).unwrap().next_token_ms() - net.state.time_ms(), 3000);
        let is_beyond =
            matches!(net.state.admit(&net.sign(large(&net))), Err(Refusal::Credit { .. }));
        assert_eq!(is_beyond, from_number.is_none());
    }
}

/// Otherwise it could do so again and again, and never pay for a large block.
#[test]
fn lower_limits_that_an_owner_can_call_off_make_no_block_cheaper() {
    let mut net = plain();
    allow(&mut net, |it| it.reservation.mean_bundle_bytes = Some(1000));
    let large = Header { bundle_bytes: 4_000_000, ..net.header(&chain(0), 0) };
    let price_ms = |net: &Net| net.state.chain(&chain(0)).unwrap().price_ms(&large);
    let before = price_ms(&net);
    let small = Rules { limits: Limits { bundle_bytes: 1000, ..rules(0).limits }, ..rules(0) };
    net.step(&[net.chain_update(&net.producer, ChainUpdate::upgrade(chain(0), 0, small, None))]);
    assert!(before > 150_000 && price_ms(&net) == before);
}

#[test]
fn an_owner_cannot_turn_the_room_of_spared_blocks_into_a_mean_of_its_own() {
    let lower = |net: &Net, changes, from_number| {
        let order =
            ChainUpdate::LowerAllowance { chain: chain(0), sequence: 0, changes, from_number };
        rejection(net, net.chain_update(&net.producer, order)).to_string()
    };
    let mean = |mean| AllowanceChanges { mean_cpu_ms: Some(mean), ..Default::default() };
    let (mut cut, mut stated) = (plain(), plain());
    cut.step(&[grant(&cut, Some(9), |it| it.reservation.cpu_ms = 10)]);
    assert!(lower(&cut, mean(Mean::Stated(800)), None).contains("mean time is 10"));
    allow(&mut stated, |it| it.reservation.mean_cpu_ms = Some(10));
    let never = AllowanceChanges { cpu_ms: Some(10), ..mean(Mean::Most) };
    assert!(lower(&stated, never, Some(u64::MAX)).contains("mean time is 10"));
}

/// Bug 303. A faster rate once cut the time to fit.
#[test]
fn an_order_that_does_not_fit_names_the_nearest_that_do() {
    let net = plain();
    let Rejection::NoRoom { advice, .. } =
        rejection(&net, grant(&net, None, |it| it.interval_ms = 50))
    else {
        panic!("it is refused for another reason")
    };
    let numbers = advice.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse().ok());
    let [ms, bytes, interval_ms] = Vec::<u32>::from_iter(numbers)[..] else { panic!("{advice}") };
    assert_eq!(
        advice,
        format!(
            "it would fit with `--mean-cpu-ms {ms} --mean-bundle-bytes {bytes}`, or with `--interval-ms {interval_ms}`"
        )
    );
    let fits = |interval_ms, mean_cpu_ms, mean_bundle_bytes| {
        let reservation = Reservation { cpu_ms: 800, mean_cpu_ms, mean_bundle_bytes };
        net.try_step(&[grant(&net, None, |it| {
            (it.interval_ms, it.reservation) = (interval_ms, reservation)
        })])
        .is_ok()
    };
    assert!(fits(50, Some(ms), Some(bytes)) && !fits(50, Some(ms), Some(bytes + 1)));
    assert!(fits(interval_ms, None, None) && !fits(interval_ms - 1, None, None));
}

/// Bug 2095. Its first block with mail may be queued.
#[test]
fn no_order_takes_a_chain_with_mail_below_the_limits_that_it_needs() {
    let text =
        br#"(module (import "lattice" "now" (func (param i32 i32))) (memory (export "memory") 1)
        (func (export "alloc") (param i32) (result i32) i32.const 0)
        (func (export "validate") (param i32 i32 i32) (result i32) i32.const 0))"#;
    let with_mail = Rules { module: to_binary(text).unwrap().into(), ..rules(0) };
    let mut net = Net::new(4, 1);
    allow(&mut net.clone(), |it| it.limits.bundle_bytes = 1000);
    net.step(
        &[net.chain_update(&net.producer, ChainUpdate::upgrade(chain(0), 0, with_mail, None))],
    );
    let Limits { fuel, bundle_bytes, .. } = LEAST_MAIL_LIMITS;
    let small = Rules { limits: Limits { fuel: fuel - 1, ..rules(0).limits }, ..rules(0) };
    for cut in [
        grant(&net, None, |it| it.limits.bundle_bytes = bundle_bytes - 1),
        grant(&net, Some(9), |it| it.limits.fuel = fuel - 1),
        net.chain_update(&net.producer, ChainUpdate::upgrade(chain(0), 1, small, None)),
    ] {
        assert_eq!(rejection(&net, cut), Rejection::CutBelowMail);
    }
    allow(&mut net, |it| (it.limits.fuel, it.limits.bundle_bytes) = (fuel, bundle_bytes));
}

/// Bugs 303 and 2182.
#[test]
fn no_number_of_upgrades_waits_on_an_idle_chain_or_drops_the_queue_of_a_gateway_that_is_cut_off() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.module_quota = 2 * rules(1).module.len() as u32 + 9);
    for variant in 1..=40 {
        upgrade(&mut net, variant, None);
        net.idle(2000);
    }
    [0, 0, 40].into_iter().for_each(|variant| finalize(&mut net, hash(variant)));
}

fn upload(net: &mut Net, variant: u64, from_number: Option<u64>) -> Result<(), Rejection> {
    let rules = Rules { module: toy::padded(variant, 150_000).into(), ..rules(0) };
    let (module, limits) = (rules.module_hash(), LimitChanges::default());
    net.idle(300_000);
    for part in Part::split(&rules).map(Some).chain([None]) {
        let (chain, sequence) = (chain(0), info(net).sequence);
        let order = match part {
            Some(part) => ChainUpdate::Upload { chain, sequence, part },
            None => ChainUpdate::UpgradeToStored { chain, sequence, module, limits, from_number },
        };
        net.state = net.try_step(&[net.chain_update(&net.producer, order)])?.state;
    }
    assert_eq!(info(net).schedule.last().unwrap().module, module);
    Ok(())
}

/// Bugs 1574 and 2182.
#[test]
fn an_upload_may_replace_an_unchosen_module_but_takes_no_room_that_is_promised() {
    let params = Params { total_module_bytes: 2 * (256 << 10), ..Params::default() };
    let [mut alone, mut crowded] = [1, 2].map(|chains| Net::at_genesis(4, chains, params.clone()));
    (1..=3).for_each(|variant| upload(&mut alone, variant, None).unwrap());
    upload(&mut crowded, 1, None).unwrap();
    assert!(upload(&mut crowded, 2, None).unwrap_err().to_string().contains("all module quotas"));
    upgrade(&mut alone, 0, None);
    upload(&mut alone, 4, Some(u64::MAX)).unwrap();
    assert!(
        upload(&mut alone, 5, None).unwrap_err().to_string().contains("the chain's module quota")
    );
}

#[test]
fn a_lower_quota_spares_a_queued_blocks_module_whose_room_nobody_else_gets() {
    let (mut net, bytes) = (Net::new(4, 1), rules(1).module.len() as u32);
    upgrade(&mut net, 1, None);
    allow(&mut net, |it| it.module_quota = bytes);
    let rest = Registration {
        module_quota: net.validator_set.params().total_module_bytes - bytes,
        ..Registration::new(chain(1), net.producer.public(), rules(0))
    };
    let rest = net.chain_update(&net.registrar, register(rest));
    assert!(matches!(rejection(&net, rest.clone()), Rejection::Limit { .. }));
    [0, 1].into_iter().for_each(|variant| finalize(&mut net, hash(variant)));
    net.step(&[rest]);
}

#[test]
fn a_block_that_fits_only_the_old_limits_cannot_name_the_new() {
    let mut net = Net::new(4, 1);
    allow(&mut net, |it| it.limits.bundle_bytes = 999);
    let refusal = net.state.admit(&net.sign(net.header(&chain(0), 0)));
    assert_eq!(refusal, Err(Refusal::TooLarge { bytes: 1000, limit: 999 }));
    finalize(&mut net, hash(0));
}
