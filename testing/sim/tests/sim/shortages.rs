//! Small copies of bugs, on machines or links that are short of what the genesis admits.

use lattice_sim::{
    Hosts, Setup,
    measure::{Figures, Script, measure},
};

fn chains(count: u32, interval_ms: u32, bytes: u32, cost_ms: u32) -> String {
    format!(
        "[[chains]]\ncount = {count}\ninterval_ms = {interval_ms}\nphase = 'spread'
         bundle_bytes = [{bytes}, {bytes}]\ncost_ms = [{cost_ms}, {cost_ms}]"
    )
}

fn on_hosts(count: usize, cores: f64) -> impl Fn(&mut Setup) {
    move |setup| setup.hosts = Some(Hosts { count, cores, message_us: 35, slow: 0, slowdown: 1.0 })
}

fn play(text: &str, pace_ms: u32, equip: impl Fn(&mut Setup)) -> (Script, Figures) {
    let script = Script::parse(&format!("name = 'shortage'\n{text}")).unwrap();
    let mut plan = script.plan(pace_ms, 3).unwrap();
    plan.setup.quick = true;
    equip(&mut plan.setup);
    let figures = measure(&plan).unwrap();
    println!("{figures}");
    (script, figures)
}

fn misses(text: &str, pace_ms: u32, equip: impl Fn(&mut Setup)) -> String {
    let (script, figures) = play(text, pace_ms, equip);
    figures.misses(&script.scenario).join("; ")
}

fn on_a_crowded_host(seed: u64, liars: &str) -> String {
    let chains = chains(12, 6000, 20_000, 4);
    let calm =
        format!("seed = {seed}\nduration_s = 24\nvalidators = 61\n{chains}\n[expect]\np99_s = 30");
    misses(&format!("{calm}\n{liars}"), 1000, on_hosts(1, 0.75))
}

/// With no shortage rule it does. One seed can pass by chance.
#[test]
#[ignore = "long"]
#[should_panic(expected = "expected p99_s")] // Open bug 4700.
fn a_crowded_host_keeps_its_limit_without_liars() {
    for seed in [8, 1, 2, 3] {
        assert_eq!(on_a_crowded_host(seed, ""), "");
    }
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "expected p99_s")] // Open bug 212.
fn a_flood_of_disputes_keeps_its_limit_on_a_crowded_host() {
    let liars = "[[adversaries]]\ncount = 20\nfrom_s = 6\nbehaviours = ['false-dispute']";
    assert_eq!(on_a_crowded_host(8, liars), "");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "under half the mean service")] // Open bug 2183.
fn a_short_and_deep_overload_serves_every_chain_alike() {
    let text = include_str!("../../../../scenarios/attacks/lax-backers.toml");
    let text = text.replace("name = \"lax-backers\"", "");
    for cores in [2.0, 1.25, 2.1, 1.1] {
        assert_eq!(misses(&text, 213, on_hosts(1, cores)), "");
    }
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "waited 60 s or more")] // Open bug 503.
fn blocks_end_within_a_minute_across_two_changes_on_a_starved_host() {
    let chains = chains(1, 1000, 4000, 1);
    let calm = format!("seed = 1\nduration_s = 50\nvalidators = 10\n{chains}");
    assert!(misses(&calm, 100, on_hosts(1, 0.16)).is_empty(), "it is late without changes");
    let changes = "[[changes]]\nat_s = 5\nleave = 1\njoin = 4\nnew_keys = 1
                   [[changes]]\nat_s = 25\nleave = 2";
    assert_eq!(misses(&format!("{calm}\n{changes}"), 100, on_hosts(1, 0.16)), "");
}

/// The genesis states two workers.
#[test]
#[ignore = "long"]
#[should_panic(expected = "waited 60 s or more")] // Open bug 560.
fn validators_with_under_a_core_each_keep_up_under_attack() {
    let text = format!(
        "seed = 12\nduration_s = 120\nvalidators = 16\n[hardware]\ncores = 4\n{}
         [[adversaries]]\ncount = 5\nfrom_s = 18
         behaviours = ['withhold-chunks', 'no-show', 'false-dispute']",
        chains(18, 6000, 20_000, 400)
    );
    assert_eq!(misses(&text, 500, on_hosts(16, 0.6)), "");
}

/// The end of a simulated slow spell restores the full speed, so these do not overlap.
fn slow_spell() -> String {
    let slow = "[[faults]]\naction = 'slow'\ncount = 9";
    format!(
        "seed = 8\nduration_s = 150\nvalidators = 13\n{}
         [[adversaries]]\ncount = 4\nfrom_s = 12\nbehaviours = ['no-show']
         {slow}\nat_s = 6\nfor_s = 23\nfactor = 550
         {slow}\nat_s = 30\nfor_s = 30\nfactor = 2750
         {slow}\nat_s = 60.1\nfactor = 550
         [expect]\nrecover_within_s = 30",
        chains(6, 6000, 100, 5)
    )
}

/// Bug 863. Open bug 1981 is the same miss in the drill.
#[test]
#[ignore = "long"]
fn the_backlog_of_a_slow_spell_is_cleared_although_a_third_withhold_their_checks() {
    assert_eq!(misses(&slow_spell(), 1000, |_| {}), "");
}

/// Bug 863. These blocks waited up to 40 s, as long as those of the slow spell itself.
#[test]
#[ignore = "slow"]
fn the_queue_from_a_slow_spell_shrinks_while_the_load_lasts() {
    let mut journeys = play(&slow_spell(), 1000, |_| {}).1.journeys;
    journeys.sort_by_key(|it| it.made_ms);
    let last = journeys.iter().rev().take(18);
    let longest_ms = last.map(|it| it.final_ms.unwrap() - it.made_ms).max().unwrap();
    assert!(longest_ms < 30_000, "the queue stays: {longest_ms} ms");
}

/// Each chain has one block, so no producer has seen a sign of the shortage.
#[test]
#[ignore = "long"]
#[should_panic(expected = "waited 60 s or more")] // Open bug 1321.
fn a_first_burst_ends_within_a_minute_of_its_acceptance_with_far_too_little_link() {
    let text = format!(
        "seed = 3\nduration_s = 6\nvalidators = 28\noverloaded = true\n[network]\nmbit_s = 6\n{}",
        chains(48, 6000, 1_000_000, 10)
    );
    assert_eq!(misses(&text, 1000, |setup| setup.scale_bundles(32)), "");
}

/// A scenario of `experiments/lax-backers`, with one worker for each validator.
fn with_one_worker(text: &str) -> Figures {
    let mut plan = Script::parse(text).unwrap().plan(500, 1).unwrap();
    plan.setup.quick = true;
    measure(&plan).unwrap()
}

/// Bug 2940. It takes 21 of the 40, and 13 are liars.
#[test]
#[ignore = "long"]
fn a_flood_of_disputes_begins_no_shortage_on_machines_with_room() {
    let figures = with_one_worker(include_str!("../../../../experiments/lax-backers/flood.toml"));
    assert_eq!(figures.counts.get("relay:upheld"), 13);
    assert!(figures.counts.get("done:said_busy") < 21 - 13, "{figures}");
}

/// With the first cure of bug 2940, a block waited for 61 s.
#[test]
#[ignore = "long"]
fn a_flood_of_disputes_hides_no_true_shortage() {
    let text = include_str!("../../../../experiments/lax-backers/overload-and-flood.toml");
    let figures = with_one_worker(text);
    assert!(*figures.accepted_ms().last().unwrap() < 25_000, "{figures}");
}
