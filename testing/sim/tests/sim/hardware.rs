//! Links and work take simulated time, and the figures of a scripted run show where.

use lattice_sim::measure::{Figures, Script, measure};

/// Two blocks on four validators.
fn run(round_trip_ms: u64, mbit_s: u64, bytes: u32, cost_ms: u32) -> Figures {
    let text = format!(
        "name = 'test'\nseed = 1\nduration_s = 8\nvalidators = 4
         [network]\nround_trip_ms = {round_trip_ms}\nmbit_s = {mbit_s}
         [[chains]]\ncount = 1\ninterval_ms = 4000\nphase = 'aligned'
         bundle_bytes = [{bytes}, {bytes}]\ncost_ms = [{cost_ms}, {cost_ms}]"
    );
    let figures = measure(&Script::parse(&text).unwrap().plan(100, 1).unwrap()).unwrap();
    assert_eq!((figures.journeys.len(), figures.waits_ms().len()), (2, 2), "{figures}");
    figures
}

#[test]
fn a_script_says_when_chains_work_and_how_often_they_misbehave() {
    let chain = "[[chains]]\ncount = 1\ninterval_ms = 2000\nphase = 'aligned'
                 bundle_bytes = [9, 9]\ncost_ms = [1, 1]";
    let text = format!(
        "name = 'test'\nseed = 1\nduration_s = 12\nvalidators = 4
         {chain}\nfrom_s = 4\nuntil_s = 8
         {chain}\nproducer = 'flood'\nmisbehave_share = 0"
    );
    let figures = measure(&Script::parse(&text).unwrap().plan(100, 1).unwrap()).unwrap();
    assert_eq!((figures.journeys.len(), figures.counts.get("relay:final")), (2, 2 + 6));
    assert!(Script::parse(&format!("{text}\nunheard_of = 1")).is_err());
}

#[test]
fn delay_bytes_and_cost_each_lengthen_the_wait_by_at_least_what_they_must() {
    let quick = run(2, 1000, 1000, 1);
    assert!(quick.waits_ms()[1] < 500, "{quick}");
    // The hand-in, saving, two relay blocks of three hops each, and the proof.
    let far = run(200, 1000, 1000, 1);
    assert!(far.waits_ms()[0] > 10 * 100, "{far}");
    // The three copies of a megabyte share the producer's link of 5 MB/s.
    let thin = run(2, 40, 1_000_000, 1);
    let upload_ms = thin.journeys[0].received_ms.unwrap() - thin.journeys[0].made_ms;
    assert!((590..640).contains(&upload_ms), "{thin}");
    let dear = run(2, 1000, 1000, 700);
    assert!(dear.waits_ms()[0] > 700, "{dear}");
    assert_eq!(thin, run(2, 40, 1_000_000, 1), "the figures repeat exactly");
}

/// A block is pending for over 3 s here, so a window of 16 would carry under half of them.
#[test]
fn ten_blocks_a_second_keep_up_over_long_round_trips() {
    let text = "name = 'test'\nseed = 1\nduration_s = 15\nvalidators = 13
                [network]\nround_trip_ms = 250
                [[chains]]\ncount = 1\ninterval_ms = 100\nphase = 'spread'
                bundle_bytes = [100, 100]\ncost_ms = [5, 5]";
    let figures = measure(&Script::parse(text).unwrap().plan(100, 3).unwrap()).unwrap();
    let waits_ms = figures.waits_ms();
    assert!(waits_ms.len() == 150 && waits_ms[149] < 6000, "{figures}");
}

/// Bug 1680. If its queue left one block in each round trip, the chain would fall ever further behind.
#[test]
#[ignore = "slow"]
fn ten_blocks_a_second_catch_up_after_an_outage_over_long_round_trips() {
    let text = "name = 'test'\nseed = 1\nduration_s = 90\nvalidators = 7
                [network]\nround_trip_ms = 200
                [[chains]]\ncount = 1\ninterval_ms = 100\nphase = 'spread'
                bundle_bytes = [100, 100]\ncost_ms = [5, 5]
                [[faults]]\nat_s = 3\naction = 'pause'\ncount = 3\nfor_s = 20";
    let figures = measure(&Script::parse(text).unwrap().plan(100, 3).unwrap()).unwrap();
    let last = figures.journeys.iter().max_by_key(|it| it.made_ms).unwrap();
    assert!(last.final_ms.is_some_and(|ms| ms < last.made_ms + 6000), "{figures}");
    let waits_ms = figures.waits_ms();
    assert!(waits_ms.len() == 900 && waits_ms[899] < 60_000, "{figures}");
}
