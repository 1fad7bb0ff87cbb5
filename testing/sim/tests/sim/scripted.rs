//! What a scripted run can add to the hardware, and how it is judged.

use lattice_sim::{
    Hosts, Setup,
    measure::{Figures, Script, measure},
};

const TWO_CHAINS: &str = "name = 'test'\nseed = 1\nduration_s = 9\nvalidators = 7
    [[chains]]\ncount = 2\ninterval_ms = 4000\nphase = 'aligned'
    bundle_bytes = [2000000, 2000000]\ncost_ms = [200, 200]\n";

const ONE_HOST: Hosts = Hosts { count: 1, cores: 32.0, message_us: 35, slow: 0, slowdown: 1.0 };

fn run(text: &str, change: impl FnOnce(&mut Setup)) -> Figures {
    let mut plan = Script::parse(text).unwrap().plan(100, 2).unwrap();
    change(&mut plan.setup);
    measure(&plan).unwrap()
}

fn misses(figures: &Figures, text: &str) -> String {
    figures.misses(&Script::parse(text).unwrap().scenario).join("\n")
}

fn total_ms(figures: &Figures) -> u64 {
    assert_eq!(figures.waits_ms().len(), 4, "{figures}");
    figures.waits_ms().iter().sum()
}

#[test]
fn too_few_shared_cores_lengthen_the_wait_and_the_run_repeats_exactly() {
    let on = |cores| run(TWO_CHAINS, |setup| setup.hosts = Some(Hosts { cores, ..ONE_HOST }));
    let short = on(1.0);
    assert!(total_ms(&short) > total_ms(&on(32.0)) * 3 / 2, "{short}");
    assert_eq!(short, on(1.0));
}

/// Among seven validators the wait is decided by whether the backers happen to be drawn.
fn thin(seed: u64) -> String {
    let text = format!("{TWO_CHAINS}[network]\nmbit_s = 50").replace("= 7", "= 40");
    text.replace("seed = 1", &format!("seed = {seed}"))
}

#[test]
fn a_quick_run_has_the_same_figures() {
    assert_eq!(run(&thin(1), |_| {}), run(&thin(1), |setup| setup.quick = true));
}

/// Scaling changes the genesis, and so every draw. Where both chains draw the same backer, a run takes
/// up to a tenth longer (bug 2160). So one pair of runs shows little.
#[test]
#[ignore = "slow"]
fn scaled_bundles_keep_the_figures() {
    let sums = |scale| {
        (1..=8).fold((0, 0), |(ms, bytes), seed| {
            let figures = run(&thin(seed), |setup| {
                setup.quick = true;
                setup.scale_bundles(scale);
            });
            (ms + total_ms(&figures), bytes + figures.traffic.bytes_by_sender.values().sum::<u64>())
        })
    };
    let ((ms, bytes), (scaled_ms, scaled_bytes)) = (sums(1), sums(8));
    println!("{ms} ms and {bytes} bytes, or scaled {scaled_ms} and {scaled_bytes}");
    assert!(ms.abs_diff(scaled_ms) * 20 < ms);
    assert!(bytes.abs_diff(scaled_bytes) * 10 < bytes);
}

#[test]
fn each_line_of_expect_is_held_to_what_was_measured() {
    let text =
        format!("{TWO_CHAINS}[[faults]]\nat_s = 3\naction = 'pause'\ncount = 3\nfor_s = 3\n");
    let figures = run(&text, |_| {});
    for line in ["p99_s", "max_lag_s", "accepted_max_s", "recover_within_s"] {
        assert_eq!(misses(&figures, &format!("{text}[expect]\n{line} = 20")), "");
        assert!(misses(&figures, &format!("{text}[expect]\n{line} = 0.3")).contains(line));
    }
}

#[test]
fn in_an_overload_only_accepted_blocks_must_end_and_no_chain_may_starve() {
    let overloaded = format!("overloaded = true\n{TWO_CHAINS}");
    let mut figures = run(TWO_CHAINS, |_| {});
    assert_eq!(misses(&figures, &overloaded), "");
    // A block that is accepted and final over a minute after it was due.
    let late = figures.journeys.iter_mut().max_by_key(|one| one.made_ms).unwrap();
    late.received_ms = late.received_ms.map(|ms| ms + 60_000);
    late.final_ms = late.final_ms.map(|ms| ms + 60_000);
    assert!(misses(&figures, TWO_CHAINS).contains("1 blocks waited 60 s"));
    assert_eq!(misses(&figures, &overloaded), "");
    for refused in figures.journeys.iter_mut().filter(|one| one.chain == "chain-0") {
        (refused.received_ms, refused.final_ms) = (None, None);
    }
    assert_eq!(misses(&figures, &overloaded), "a chain got under half the mean service: [0, 1]");
}

#[test]
fn a_fault_that_is_never_undone_lasts_beyond_the_load() {
    let text = format!("{TWO_CHAINS}[[faults]]\nat_s = 6\naction = 'kill'\ncount = 3");
    assert_eq!(run(&text, |_| {}).waits_ms().len(), 2);
}

#[test]
fn slow_hosts_lengthen_the_wait() {
    let with = |slow| {
        run(TWO_CHAINS, |setup| setup.hosts = Some(Hosts { slow, slowdown: 4.0, ..ONE_HOST }))
    };
    // A backer's check alone takes 600 ms longer.
    assert!(total_ms(&with(1)) > total_ms(&with(0)) + 4 * 500);
}

#[test]
fn on_a_drills_clock_the_first_blocks_are_due_at_the_start() {
    // They are due at 0, 4 and 8 s, and only those at 0 are final before the quorum is lost.
    let text = format!("{TWO_CHAINS}[[faults]]\nat_s = 4\naction = 'kill'\ncount = 3");
    let figures = run(&text, |setup| setup.drill_clock = true);
    assert_eq!((figures.journeys.len(), figures.waits_ms().len()), (6, 2));
}

#[test]
fn on_many_threads_a_run_repeats_exactly_and_has_about_the_figures_of_one() {
    let restart = "[[faults]]\nat_s = 1\naction = 'kill'\ncount = 2\nfor_s = 1";
    let text = format!("{TWO_CHAINS}{restart}").replace("= 7", "= 40");
    let sharded = || run(&text, |setup| (setup.quick, setup.is_sharded) = (true, true));
    let (one, many) = (run(&text, |setup| setup.quick = true), sharded());
    assert_eq!(many, sharded());
    assert!(total_ms(&one).abs_diff(total_ms(&many)) * 5 < total_ms(&one), "{one}{many}");
}

#[test]
fn each_class_is_held_to_its_own_limit_and_fixed_work_takes_what_our_engine_needs() {
    let group = "[[chains]]\ncount = 1\ninterval_ms = 4000\nphase = 'aligned'
                 bundle_bytes = [9, 9]\np99_s = 3.5";
    let text = format!(
        "name = 'test'\nseed = 1\nduration_s = 9\nvalidators = 7
         {group}\nclass = 'timed'\ncost_ms = [1000, 1000]
         {group}\nclass = 'fixed'\nwork_ms = [1000, 1000]"
    );
    let script = Script { engine_factor: 3.0, ..Script::parse(&text).unwrap() };
    let figures = measure(&script.plan(100, 4).unwrap()).unwrap();
    let classes = figures.classes(&script.scenario);
    assert!(classes.values().all(|class| (class.due, class.r#final) == (2, 2)), "{classes:?}");
    let misses = misses(&figures, &text);
    assert!(misses.contains("class fixed") && !misses.contains("timed"), "{classes:?}");
}

#[test]
fn the_default_genesis_admits_the_whole_target_on_sixteen_cores_and_not_on_eight() {
    let target = include_str!("../../../../scenarios/full-target.toml");
    let plan =
        |text: &str| Script::parse(text).unwrap().plan(100, 2).map(|it| it.setup.chains.len());
    assert_eq!(plan(target).unwrap(), 300);
    let refusal = plan(&target.replace("cores = 16", "cores = 8")).unwrap_err().to_string();
    assert!(refusal.contains("number of workers is 6"), "{refusal}");
}

#[test]
fn stated_hardware_sets_the_workers_and_nothing_is_fitted_to_the_load() {
    let plan = |chains: &str| {
        let text = format!("{TWO_CHAINS}[hardware]\ncores = 16").replace("count = 2", chains);
        Script::parse(&text).unwrap().plan(100, 2)
    };
    assert_eq!(plan("count = 1").unwrap().setup.hardware.unwrap().checkers, 15);
    let refusal = plan("count = 900").unwrap_err().to_string();
    assert!(refusal.contains("the registrar must refuse"), "{refusal}");
}

#[test]
fn a_slow_fault_lengthens_its_victims_checks() {
    let slow = format!("{TWO_CHAINS}[[faults]]\nat_s = 0\naction = 'slow'\ncount = 7\nfactor = 4");
    assert!(total_ms(&run(&slow, |_| {})) > total_ms(&run(TWO_CHAINS, |_| {})) + 4 * 500);
}

#[test]
fn in_a_very_small_network_a_costly_block_is_run_once_and_only_by_its_backers() {
    let text = TWO_CHAINS.replace("= 7", "= 13").replace("2000000", "20000");
    let figures = run(&text.replace("[200, 200]", "[2000, 2000]"), |_| {});
    let runs = ["done:backed", "done:checked"].map(|name| figures.counts.get(name));
    assert_eq!(runs, [5 * figures.journeys.len() as u64, 0], "{figures}");
    assert!(*figures.accepted_ms().last().unwrap() < 2 * 2000, "{figures}");
}
