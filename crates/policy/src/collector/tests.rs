//! One honest collector and one block, with validators that answer after set times.

use super::*;
use lattice_protocol::{Digest, SOUNDNESS_BITS};

const HOP_MS: u64 = 50;
const BLOCKS: u64 = 200;

struct Network {
    size: usize,
    config: Config,
    has_ticket: fn(ValidatorIndex) -> bool,
    /// How long a validator's check takes, or `None` if it reveals its ticket and never approves.
    check_ms: fn(ValidatorIndex) -> Option<u64>,
    /// Whether it shows its ticket before anybody else, however far above the ceiling that is.
    is_early: fn(ValidatorIndex) -> bool,
    /// How much later than the collector it hears the beacon.
    lag_ms: fn(ValidatorIndex) -> u64,
    /// When the collector's team joins. The teams before it have called nobody.
    joins_ms: u64,
    /// What the collector is told of the block.
    describe: fn(Collector) -> Collector,
}

#[derive(Debug)]
struct Outcome {
    longest_ms: u64,
    mean_ms: u64,
    mean_checks: usize,
}

fn is_liar(validator: ValidatorIndex) -> bool {
    validator.is_multiple_of(3) && validator < 597
}

impl Network {
    fn healthy() -> Self {
        Self {
            size: 600,
            config: Config::default(),
            has_ticket: |_| true,
            check_ms: |_| Some(300),
            is_early: |_| false,
            lag_ms: |_| 0,
            joins_ms: 0,
            describe: |collector| collector,
        }
    }

    fn with_no_shows() -> Self {
        Self { check_ms: |v| (!is_liar(v)).then_some(300), ..Self::healthy() }
    }

    fn play(&self) -> Outcome {
        let needs = Needs::new(self.size / 3, SOUNDNESS_BITS);
        let blocks: Vec<_> = (0..BLOCKS).map(|block| self.play_block(&needs, block)).collect();
        Outcome {
            longest_ms: blocks.iter().map(|block| block.0).max().unwrap(),
            mean_ms: blocks.iter().map(|block| block.0).sum::<u64>() / BLOCKS,
            mean_checks: blocks.iter().map(|block| block.1).sum::<usize>() / blocks.len(),
        }
    }

    /// The time until the certificate, at most two minutes, and the checks begun.
    fn play_block(&self, needs: &Needs, block: u64) -> (u64, usize) {
        let thresholds = Thresholds::new(self.size);
        let tranche = |v: ValidatorIndex| 1 + (Digest::of("", &(block, v)).number() % 100) as Level;
        let holders = thresholds.indices().filter(|&v| (self.has_ticket)(v));
        let mut secret: BTreeMap<_, _> = holders.map(|v| (v, tranche(v))).collect();
        let levels = Levels::new(&self.config, thresholds, needs, secret.len());
        let mut collector = (self.describe)(Collector::new(thresholds, levels, secret.len(), 0));
        let (mut working, mut checks) = (Vec::new(), 0);
        for (validator, tranche) in secret.extract_if(.., |&one, _| (self.is_early)(one)) {
            collector.on_assignment(validator, tranche);
        }
        collector.poll(&self.config, needs, 0);
        for now_ms in (HOP_MS..120_000).step_by(HOP_MS as usize) {
            let ceiling = levels.ceiling(&self.config, now_ms - HOP_MS);
            let mut started = Vec::new();
            let shows =
                |&one: &_, tranche: &mut _| *tranche <= ceiling && now_ms > (self.lag_ms)(one);
            for (validator, tranche) in secret.extract_if(.., shows) {
                collector.on_assignment(validator, tranche);
                started.extend((tranche <= levels.first).then_some(validator));
            }
            for (_, validator) in working.extract_if(.., |(done_ms, _)| *done_ms <= now_ms) {
                collector.on_approval(validator, tranche(validator));
            }
            if let Some(signers) = collector.certificate(needs) {
                let level = signers.iter().map(|&signer| tranche(signer)).max().unwrap();
                assert_eq!(signers.len(), needs.at(level));
                return (now_ms, checks);
            }
            if now_ms > self.joins_ms {
                started.extend(collector.poll(&self.config, needs, now_ms).0);
            }
            for validator in started {
                let done_ms = (self.check_ms)(validator).map(|ms| now_ms + 2 * HOP_MS + ms);
                checks += usize::from(done_ms.is_some());
                working.extend(done_ms.map(|done_ms| (done_ms, validator)));
            }
        }
        (120_000, checks)
    }
}

#[test]
fn a_healthy_block_takes_one_round_and_few_more_checks_than_it_needs() {
    let outcome = Network::healthy().play();
    assert!(outcome.longest_ms <= 500 && outcome.mean_checks <= 57, "{outcome:?}");
}

/// With half of the tickets in, a certificate seems to need twice the level.
#[test]
fn tickets_that_are_held_up_in_a_busy_network_cause_no_further_checks() {
    let lag_ms = |validator| u64::from(validator).saturating_sub(250) * 2;
    let outcome = Network { lag_ms, check_ms: |_| Some(1000), ..Network::healthy() }.play();
    assert!(outcome.mean_checks <= 58, "{outcome:?}");
}

#[test]
fn tickets_that_come_in_clumps_cause_no_further_checks() {
    let lag_ms = |validator| u64::from(validator) / 300 * 400;
    let outcome = Network { lag_ms, check_ms: |_| Some(1000), ..Network::healthy() }.play();
    assert!(outcome.mean_checks <= 58, "{outcome:?}");
}

#[test]
fn while_approvals_keep_coming_the_rest_are_not_replaced() {
    let check_ms = |validator| Some(3000 + u64::from(validator).pow(2) / 25);
    let outcome = Network { check_ms, ..Network::healthy() }.play();
    assert!(outcome.mean_checks <= 75, "{outcome:?}");
}

#[test]
fn the_spares_cover_one_slow_checker_without_a_second_round() {
    let one_slow = Network { check_ms: |v| (v != 0).then_some(300), ..Network::healthy() };
    assert!(one_slow.play().longest_ms <= 500);
    let config = Config { spare_checkers: 0, ..Config::default() };
    assert!(Network { config, ..one_slow }.play().longest_ms > 1000);
}

#[test]
fn a_third_of_no_shows_are_replaced_in_a_few_rounds() {
    let outcome = Network::with_no_shows().play();
    assert!(outcome.longest_ms <= 8000 && outcome.mean_checks <= 110, "{outcome:?}");
    let config = Config { no_show_least_ms: 200_000, ..Config::default() };
    assert!(Network { config, ..Network::with_no_shows() }.play().longest_ms > 60_000);
}

/// If all 199 were called, under a quarter would approve, and the network would look slow.
#[test]
fn a_later_team_takes_no_wasted_time_for_a_slow_network_and_still_spares_one() {
    let play = |network: fn() -> Network| {
        [usize::MAX, Config::default().timed_calls_least].map(|timed_calls_least| {
            let config = Config { timed_calls_least, ..Config::default() };
            let describe = |it: Collector| it.with_check_ms(1100);
            Network { config, describe, joins_ms: 4000, ..network() }.play()
        })
    };
    let [untimed, timed] = play(Network::with_no_shows);
    assert!(timed.mean_ms + 300 < untimed.mean_ms, "{timed:?}, and {untimed:?}");
    let slow = || Network { check_ms: |v| Some(3000 + 10 * u64::from(v)), ..Network::healthy() };
    let [untimed, timed] = play(slow);
    assert!(timed.mean_checks <= untimed.mean_checks, "{timed:?}, and {untimed:?}");
}

#[test]
fn no_shows_gain_no_time_by_showing_tickets_above_the_ceiling() {
    let outcome = Network { is_early: is_liar, ..Network::with_no_shows() }.play();
    assert!(outcome.longest_ms <= 8000 && outcome.mean_checks <= 132, "{outcome:?}");
}

#[test]
fn approvals_from_above_the_ceiling_do_not_make_slow_checkers_no_shows() {
    let (config, thresholds) = (Config::default(), Thresholds::new(600));
    let needs = Needs::new(200, SOUNDNESS_BITS);
    let mut collector =
        Collector::new(thresholds, Levels::new(&config, thresholds, &needs, 600), 600, 0);
    (0..132).for_each(|v| collector.on_assignment(v, 1 + v as Level / 6));
    (500..600).for_each(|liar| collector.on_approval(liar, 90));
    collector.poll(&config, &needs, 0);
    collector.poll(&config, &needs, config.gather_least_ms);
    assert_eq!(collector.poll(&config, &needs, collector.due_ms()).1, Reason::Stalled);
}

#[test]
fn when_everybody_is_slow_few_more_are_called() {
    let check_ms = |validator| Some(10_000 + 10 * u64::from(validator));
    let outcome = Network { check_ms, ..Network::healthy() }.play();
    assert!(outcome.mean_checks <= 100, "{outcome:?}");
}

/// Half of those called are then liars, so the halfway point may never come by itself.
#[test]
fn a_block_is_approved_in_time_when_liars_hold_half_of_the_tickets() {
    let few = Network { has_ticket: |v| v % 3 != 1 || v == 1, ..Network::with_no_shows() };
    assert!(few.play().longest_ms <= 25_000, "{:?}", few.play());
}

#[test]
fn a_block_is_approved_even_if_all_who_were_called_first_are_no_shows() {
    let (config, thresholds) = (Config::default(), Thresholds::new(600));
    let needs = Needs::new(200, SOUNDNESS_BITS);
    let mut collector =
        Collector::new(thresholds, Levels::new(&config, thresholds, &needs, 600), 600, 0);
    (0..132).for_each(|v| collector.on_assignment(v, 1 + v as Level / 6));
    collector.poll(&config, &needs, 0);
    collector.poll(&config, &needs, config.gather_least_ms);
    let (calls, reason) = collector.poll(&config, &needs, collector.due_ms());
    assert_eq!((calls.len(), reason), (6, Reason::Stalled));
}

#[test]
fn a_disabled_approver_is_replaced() {
    let (config, thresholds) = (Config::default(), Thresholds::new(4));
    let needs = Needs::new(1, SOUNDNESS_BITS);
    let mut collector =
        Collector::new(thresholds, Levels::new(&config, thresholds, &needs, 4), 4, 0);
    (0..3).for_each(|validator| collector.on_approval(validator, 50));
    assert_eq!(collector.certificate(&needs), Some(vec![0, 1]));
    collector.remove(|validator| validator == 0);
    assert_eq!(collector.certificate(&needs), Some(vec![1, 2]));
}

/// Six tickets for each level.
fn even_tranche(validator: ValidatorIndex) -> Level {
    1 + validator as Level / 6
}

/// A collector among 600 validators, whose first 32 checkers have approved by `now_ms`.
fn half_approved_at(now_ms: u64) -> (Collector, Config, Needs) {
    let (config, thresholds) = (Config::default(), Thresholds::new(600));
    let needs = Needs::new(200, SOUNDNESS_BITS);
    let mut collector =
        Collector::new(thresholds, Levels::new(&config, thresholds, &needs, 600), 600, 0);
    (0..132).for_each(|v| collector.on_assignment(v, even_tranche(v)));
    collector.poll(&config, &needs, 0);
    collector.poll(&config, &needs, config.gather_least_ms);
    (0..32).for_each(|v| collector.on_approval(v, even_tranche(v)));
    collector.poll(&config, &needs, now_ms);
    (collector, config, needs)
}

#[test]
fn liars_who_answer_one_after_another_do_not_put_off_their_replacement() {
    let (mut collector, config, needs) = half_approved_at(500);
    let due_ms = collector.due_ms();
    for (liar, now_ms) in (32..42).zip((600..due_ms).step_by(100)) {
        collector.on_approval(liar, even_tranche(liar));
        assert!(collector.poll(&config, &needs, now_ms).0.is_empty());
    }
    let (calls, reason) = collector.poll(&config, &needs, due_ms);
    assert!(!calls.is_empty() && reason == Reason::NoShows);
}

#[test]
fn on_a_slow_network_they_put_it_off_only_to_twice_the_time_of_the_first_half() {
    let (mut collector, config, needs) = half_approved_at(4000);
    for (liar, now_ms) in (32..).zip((5000..12_000).step_by(1000)) {
        collector.on_approval(liar, even_tranche(liar));
        assert!(collector.poll(&config, &needs, now_ms).0.is_empty());
    }
    let (calls, reason) = collector.poll(&config, &needs, 4000 + 2 * 4000);
    assert!(!calls.is_empty() && reason == Reason::NoShows);
}

#[test]
fn once_the_last_assignments_have_come_the_collector_waits_no_longer_for_them() {
    let (config, thresholds) = (Config::default(), Thresholds::new(600));
    let needs = Needs::new(200, SOUNDNESS_BITS);
    let mut collector =
        Collector::new(thresholds, Levels::new(&config, thresholds, &needs, 600), 600, 0);
    let [half, all] = [0, 1].map(|parity| {
        (parity..132).step_by(2).for_each(|v| collector.on_assignment(v, even_tranche(v)));
        collector.poll(&config, &needs, 0);
        collector.due_ms()
    });
    assert!(half > 4 * all && all == config.gather_least_ms, "{half} {all}");
}

#[test]
fn with_a_margin_fewer_blocks_need_a_further_round_of_replacements() {
    let needs = Needs::new(200, SOUNDNESS_BITS);
    let [with, without] = [Config::default().answer_margin, 0.0].map(|answer_margin| {
        let network = Network {
            config: Config { answer_margin, ..Config::default() },
            ..Network::with_no_shows()
        };
        (0..50).map(|block| network.play_block(&needs, block).0).sum::<u64>()
    });
    assert!(with < without * 95 / 100, "{with} {without}");
}

#[test]
fn when_all_who_are_known_cannot_suffice_a_new_assignment_is_called_at_once() {
    let (config, thresholds) = (Config::default(), Thresholds::new(600));
    let needs = Needs::new(200, SOUNDNESS_BITS);
    let mut collector =
        Collector::new(thresholds, Levels::new(&config, thresholds, &needs, 600), 600, 0);
    (0..132).step_by(2).for_each(|v| collector.on_assignment(v, even_tranche(v)));
    collector.poll(&config, &needs, 0);
    let now_ms = collector.due_ms();
    assert!(!collector.poll(&config, &needs, now_ms).0.is_empty());
    collector.on_assignment(131, even_tranche(131));
    assert_eq!(collector.poll(&config, &needs, now_ms).0, [131]);
}

/// When the collector of [`half_approved_at`] next calls, twice in a row, if nobody else approves.
fn waits(took_ms: u64, prepare: fn(Collector) -> Collector) -> [u64; 2] {
    let (collector, config, needs) = half_approved_at(took_ms);
    let (mut collector, mut now_ms) = (prepare(collector), took_ms);
    [(); 2].map(|()| {
        let before_ms = std::mem::replace(&mut now_ms, collector.due_ms());
        assert_eq!(collector.poll(&config, &needs, now_ms).1, Reason::NoShows);
        now_ms - before_ms
    })
}

#[test]
fn the_first_wait_for_no_shows_is_short_and_replacements_get_the_time_that_the_block_takes() {
    assert_eq!(waits(1600, |one| one), [800, 800]);
    assert_eq!(waits(1600, |one| one.with_check_ms(1000)), [800, 1500]);
    let overstated = waits(1600, |one| one.with_check_ms(u32::MAX.into()));
    assert_eq!(overstated, [800, 2400]);
}

#[test]
fn an_overloaded_collector_waits_longer_for_no_shows() {
    let overloaded = |mut collector: Collector| {
        collector.on_overload();
        collector
    };
    assert_eq!(waits(1000, overloaded)[1], 2000);
}

#[test]
fn more_are_called_than_are_missing_when_many_did_not_answer() {
    let (mut collector, config, needs) = half_approved_at(300);
    let (calls, _) = collector.poll(&config, &needs, collector.due_ms());
    let missing = needs.at(even_tranche(*calls.last().unwrap())) - 32;
    assert!(calls.len() >= missing * 5 / 4, "{} for {missing}", calls.len());
}

#[test]
fn a_long_run_does_not_wait_for_the_slowest_tenth_unless_the_collector_is_overloaded() {
    let (config, thresholds) = (Config::default(), Thresholds::new(600));
    let needs = Needs::new(200, SOUNDNESS_BITS);
    let is_certified = |(run_ms, is_overloaded)| {
        let levels = Levels::new(&config, thresholds, &needs, 600);
        let mut collector = Collector::new(thresholds, levels, 600, 0).with_run_ms(run_ms);
        collector.is_patient = is_overloaded;
        (0..132).for_each(|v| collector.on_assignment(v, even_tranche(v)));
        collector.poll(&config, &needs, 0);
        let last = *collector.poll(&config, &needs, config.gather_least_ms).0.last().unwrap();
        (0..=last).filter(|v| v % 10 != 0).for_each(|v| collector.on_approval(v, even_tranche(v)));
        collector.certificate(&needs).is_some()
    };
    assert_eq!([(1000, false), (100, false), (1000, true)].map(is_certified), [true, false, false]);
}

/// One machine in twenty takes a second longer, as on rented ones.
#[test]
fn a_large_bundle_seldom_waits_for_a_slow_machine() {
    let [with, without] = [Config::default().slow_fetchers_percent, 0].map(|percent| {
        Network {
            config: Config { slow_fetchers_percent: percent, ..Config::default() },
            check_ms: |v| Some(if v % 20 == 0 { 2000 } else { 1000 }),
            describe: |it| it.with_check_ms(1124).with_run_ms(100),
            ..Network::healthy()
        }
        .play()
    });
    assert!(with.mean_ms + 100 < without.mean_ms, "{with:?} {without:?}");
    assert!(with.mean_checks <= without.mean_checks + 3, "{with:?} {without:?}");
}

/// Checks take 1.4 s in the median, and a sixth of them over 1.8 times that.
#[test]
#[ignore = "slow"]
fn checkers_that_are_only_late_on_busy_machines_are_not_all_replaced() {
    let check_ms = |validator| {
        let lot = |nth| (Digest::of("z", &(validator, nth)).number() % 1000) as f64 / 1000.0;
        Some((1400.0 * (0.6 * ((0..12).map(lot).sum::<f64>() - 6.0)).exp()) as u64)
    };
    let busy = Network { check_ms, ..Network::healthy() };
    let (with, config) = (busy.play(), Config { late_approvals: 0, ..Config::default() });
    let without = Network { config, ..busy }.play();
    assert!(with.mean_checks * 3 < without.mean_checks * 2, "{with:?} {without:?}");
    assert!(with.longest_ms < without.longest_ms * 3 / 2, "{with:?} {without:?}");
}

#[test]
fn a_block_is_not_stalled_while_its_checkers_are_still_running_it() {
    let config = Config { slow_checkers_percent: 0, ..Config::default() };
    let describe = |it: Collector| it.with_check_ms(4500).with_run_ms(4000);
    let outcome =
        Network { config, describe, check_ms: |_| Some(4500), ..Network::healthy() }.play();
    assert!(outcome.mean_checks <= 57, "{outcome:?}");
}

/// A bundle of 5 MiB takes from 0.5 to 3.5 s, and under 0.9 s on half of the links.
#[test]
fn checkers_on_slower_links_are_not_all_replaced_while_their_approvals_keep_coming() {
    let check_ms = |validator| Some(87_500 / (25 + u64::from(validator) / 4));
    let describe = |it: Collector| it.with_check_ms(1124).with_run_ms(100);
    let outcome = Network { check_ms, describe, ..Network::healthy() }.play();
    assert!(outcome.mean_checks <= 66 && outcome.longest_ms <= 4000, "{outcome:?}");
}

#[test]
fn a_few_stragglers_do_not_put_off_the_replacement_of_many_no_shows() {
    let calls = |stragglers: std::ops::Range<ValidatorIndex>| {
        let (collector, config, needs) = half_approved_at(1000);
        let mut collector = collector.with_check_ms(1124);
        let due_ms = collector.due_ms();
        collector.poll(&config, &needs, due_ms - 200);
        stragglers.for_each(|late| collector.on_approval(late, even_tranche(late)));
        collector.poll(&config, &needs, due_ms);
        collector.late_rate
    };
    assert_eq!([calls(32..34), calls(32..40)], [0.0, 1.0]);
}

/// Four of five backers have approved a block among thirteen, and nobody else ever does.
#[test]
fn a_slow_backer_gets_one_runs_time_and_so_do_those_who_replace_it() {
    let (config, thresholds) = (Config::default(), Thresholds::new(13));
    let needs = Needs::new(4, SOUNDNESS_BITS);
    let rounds_ms = |cost_ms, declared_ms| {
        let levels = Levels::new(&config, thresholds, &needs, 13).for_cost(thresholds, cost_ms);
        let grace_ms = crate::one_run::grace_ms(&config, thresholds, cost_ms, declared_ms);
        let mut collector = Collector::new(thresholds, levels, 13, 0).with_grace_ms(grace_ms);
        (0..4).for_each(|backer| collector.on_approval(backer, 50));
        (4..13).for_each(|other| collector.on_assignment(other, 50));
        let calls = |&now_ms: &u64| !collector.poll(&config, &needs, now_ms).0.is_empty();
        Vec::from_iter((0..20_000).step_by(50).filter(calls).take(2))
    };
    assert_eq!(rounds_ms(1500, 1000), [1500, 3000]);
    assert_eq!(rounds_ms(u32::MAX, 300), [600, 1200], "a liar's cost");
    assert_eq!(rounds_ms(u32::MAX, u32::MAX), [4000, 8000]);
}
