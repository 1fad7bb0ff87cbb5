//! Scenarios whose waits are too long on real processes, played where the result repeats exactly.

use lattice_sim::{
    Hosts, Setup,
    measure::{Script, measure},
};

/// `six-hundred-overloaded` in small, with dearer checks to make up for the fewer validators.
const TOO_LITTLE_CPU: &str = "name = 'too-little-cpu'\nseed = 5\nduration_s = 60\nvalidators = 31
    overloaded = true
    [[chains]]\ncount = 60\ninterval_ms = 6000\nphase = 'aligned'
    bundle_bytes = [2000, 100000]\ncost_ms = [10, 40]
    [expect]\naccepted_max_s = 30\n";

fn keeps_its_limits(mut script: Script, change: impl FnOnce(&mut Script), equip: fn(&mut Setup)) {
    change(&mut script);
    let mut plan = script.plan(100, 3).unwrap();
    plan.setup.quick = true;
    equip(&mut plan.setup);
    let figures = measure(&plan).unwrap();
    let misses = figures.misses(&script.scenario);
    assert!(misses.is_empty(), "{figures}\nit misses its limits: {misses:?}");
}

#[test]
#[ignore = "long"]
fn thin_links_keeps_its_limits() {
    let script = Script::parse(include_str!("../../../../scenarios/thin-links.toml")).unwrap();
    let slow_start =
        |it: &mut Script| it.scenario.network.get_or_insert_default().slow_start = true;
    keeps_its_limits(script, slow_start, |setup| {
        setup.drill_clock = true;
        setup.scale_bundles(12);
    });
}

/// The drill misses its limits on a machine that it fills. This is about such a machine.
/// Open bug 851 is a part of that miss.
#[test]
#[ignore = "long"]
#[should_panic(expected = "it misses its limits")] // Open bug 38.
fn thin_links_keeps_its_limits_on_a_machine_that_it_fills() {
    const HOST: Hosts = Hosts { count: 1, cores: 3.0, message_us: 35, slow: 0, slowdown: 1.0 };
    let script = Script::parse(include_str!("../../../../scenarios/thin-links.toml")).unwrap();
    keeps_its_limits(
        script,
        |_| {},
        |setup| {
            (setup.drill_clock, setup.hosts) = (true, Some(HOST));
            setup.scale_bundles(12);
        },
    );
}

/// A tenth of the validators. With a tenth of the 32 cores they keep the limit, so they get fewer.
#[test]
#[ignore = "long"]
#[should_panic(expected = "expected p99_s")] // Open bug 440.
fn six_hundred_keeps_its_limits_on_a_machine_that_it_fills() {
    const HOST: Hosts = Hosts { count: 1, cores: 2.4, message_us: 35, slow: 0, slowdown: 1.0 };
    let mut script = Script::parse(include_str!("../../../../scenarios/six-hundred.toml")).unwrap();
    (script.scenario.validators, script.scenario.duration_s) = (60, 18.0);
    let mut plan = script.plan(1400, 2).unwrap();
    (plan.setup.quick, plan.setup.hosts) = (true, Some(HOST));
    plan.setup.scale_bundles(32);
    assert_eq!(measure(&plan).unwrap().misses(&script.scenario).join("; "), "");
}

/// Blocks may be refused in this state, but those that were accepted must end in time.
#[test]
#[ignore = "long"]
#[should_panic(expected = "it misses its limits")] // Open bug 45.
fn accepted_blocks_end_in_time_with_too_little_cpu() {
    const HOST: Hosts = Hosts { count: 1, cores: 1.5, message_us: 35, slow: 0, slowdown: 1.0 };
    let script = Script::parse(TOO_LITTLE_CPU).unwrap();
    keeps_its_limits(script, |_| {}, |setup| setup.hosts = Some(HOST));
}

/// The same run, held only to the promised 60 s and to fair service.
#[test]
#[ignore = "long"]
fn accepted_blocks_end_within_a_minute_with_too_little_cpu() {
    const HOST: Hosts = Hosts { count: 1, cores: 1.5, message_us: 35, slow: 0, slowdown: 1.0 };
    let script = Script::parse(TOO_LITTLE_CPU).unwrap();
    let a_minute = |it: &mut Script| it.scenario.expect.accepted_max_s = Some(60.0);
    keeps_its_limits(script, a_minute, |setup| setup.hosts = Some(HOST));
}

/// The same without the price of the event loop's own work.
#[test]
#[ignore = "long"]
fn accepted_blocks_end_within_a_minute_if_the_event_loop_is_free() {
    lattice_sim::with_a_free_event_loop(accepted_blocks_end_within_a_minute_with_too_little_cpu);
}

/// A third of the backers ignore the pace.
fn with_lax_backers(script: &str) -> Script {
    let count = (Script::parse(script).unwrap().scenario.validators - 1) / 3;
    let liars =
        format!("[[adversaries]]\ncount = {count}\nfrom_s = 0\nbehaviours = ['ignore-pace']");
    Script::parse(&format!("{script}{liars}")).unwrap()
}

#[test]
#[ignore = "long"]
fn accepted_blocks_end_within_a_minute_although_a_third_ignore_the_pace() {
    const HOST: Hosts = Hosts { count: 1, cores: 1.5, message_us: 35, slow: 0, slowdown: 1.0 };
    let a_minute = |it: &mut Script| it.scenario.expect.accepted_max_s = Some(60.0);
    keeps_its_limits(with_lax_backers(TOO_LITTLE_CPU), a_minute, |setup| setup.hosts = Some(HOST));
}

/// The same run, from the moment that no liar can bring about alone.
#[test]
#[ignore = "long"]
fn saved_blocks_end_within_a_minute_although_a_third_ignore_the_pace() {
    const HOST: Hosts = Hosts { count: 1, cores: 1.5, message_us: 35, slow: 0, slowdown: 1.0 };
    let mut plan = with_lax_backers(TOO_LITTLE_CPU).plan(100, 3).unwrap();
    (plan.setup.quick, plan.setup.hosts) = (true, Some(HOST));
    let figures = measure(&plan).unwrap();
    assert!(*figures.saved_to_final_ms().last().unwrap() < 60_000, "{figures}");
}

/// The chains offer about three times what the links carry.
const TOO_LITTLE_LINK: &str =
    "name = 'too-little-link'\nseed = 3\nduration_s = 120\nvalidators = 28
    overloaded = true
    [[chains]]\ncount = 24\ninterval_ms = 6000\nphase = 'spread'
    bundle_bytes = [1000000, 2000000]\ncost_ms = [5, 15]
    [network]\nmbit_s = 10\n";

/// Bug 1321.
#[test]
#[ignore = "long"]
fn accepted_blocks_end_within_a_minute_with_too_little_link() {
    let script = Script::parse(TOO_LITTLE_LINK).unwrap();
    let mut plan = script.plan(500, 3).unwrap();
    plan.setup.quick = true;
    plan.setup.scale_bundles(32);
    let figures = measure(&plan).unwrap();
    assert_eq!(figures.misses(&script.scenario), [""; 0], "{figures}");
}

/// `second-crash` in small, as its drill turns out: 29 s without a quorum.
const BACKLOG: &str = "name = 'backlog'\nseed = 13\nduration_s = 50\nvalidators = 31
    [[chains]]\ncount = 30\ninterval_ms = 6000\nphase = 'aligned'
    bundle_bytes = [2000, 100000]\ncost_ms = [5, 20]
    [[faults]]\nat_s = 9\naction = 'kill'\ncount = 12\nfor_s = 29
    [expect]\nrecover_within_s = 10\n";

#[test]
#[ignore = "long"]
fn an_outages_backlog_is_cleared_in_time_with_a_core_for_each_validator() {
    const HOST: Hosts = Hosts { count: 1, cores: 31.0, message_us: 35, slow: 0, slowdown: 1.0 };
    keeps_its_limits(Script::parse(BACKLOG).unwrap(), |_| {}, |setup| setup.hosts = Some(HOST));
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "recover_within_s")] // Open bug 853.
fn an_outages_backlog_is_cleared_in_time_on_a_crowded_host() {
    const HOST: Hosts = Hosts { count: 1, cores: 5.0, message_us: 35, slow: 0, slowdown: 1.0 };
    keeps_its_limits(Script::parse(BACKLOG).unwrap(), |_| {}, |setup| setup.hosts = Some(HOST));
}
