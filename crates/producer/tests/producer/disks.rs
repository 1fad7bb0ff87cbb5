//! What the log must hold, and when.

use crate::bench::{Bench, post};
use lattice_http::{Code, wire::Stage};
use lattice_producer::{Event, Record};
use lattice_protocol::BlockId;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

#[test]
fn nothing_is_answered_or_handed_in_before_it_is_synced() {
    let mut bench = Bench::new();
    bench.holds_writes = true;
    let tickets = [(); 2].map(|()| bench.send(post("a", Some(BlockId::ZERO))));
    bench.run(20_000);
    assert!(bench.replies.is_empty() && bench.handed_in.is_empty());
    bench.holds_writes = false;
    let [first, repeat] = tickets.map(|ticket| bench.reply_to(ticket).unwrap().id);
    assert_eq!((repeat, &bench.handed_in), (first, &[first].into()));
}

#[test]
fn a_failing_disk_leaves_its_post_in_doubt_and_takes_no_other() {
    let mut bench = Bench::new();
    bench.holds_writes = true;
    let ticket = bench.send(post("a", Some(BlockId::ZERO)));
    bench.run(100);
    bench.handle(Event::DiskFails);
    assert_eq!(bench.reply_to(ticket).unwrap_err().code, Code::Internal);
    assert_eq!(bench.ask(post("a", Some(BlockId::ZERO))).unwrap_err().code, Code::Internal);
    assert_eq!(bench.ask(post("b", None)).unwrap_err().code, Code::Unavailable);
    bench.holds_writes = false;
    assert_eq!(bench.ask(post("c", None)).unwrap().number, 2);
}

/// Bug 2181.
#[test]
fn a_damaged_bundle_keeps_its_place_until_a_repeat_mends_it() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    bench.disk.retain(|key, _| !key.is_bundle());
    bench.restart();
    assert_eq!(bench.ask(post("other", Some(BlockId::ZERO))).unwrap_err().code, Code::Contested);
    bench.run(10);
    assert!(bench.status(&first).waiting_for.unwrap().contains("this disk has lost"));
    assert_eq!(bench.ask(post("a", Some(BlockId::ZERO))).unwrap().id, first.id());
    bench.restart();
    bench.run(100);
    assert_eq!(bench.handed_in, [first.id()].into());
}

/// Bug 4580.
#[test]
fn a_contest_names_a_lost_block_only_if_that_holds_the_rival_up() {
    let mut bench = Bench::new();
    let [first, second, _] = bench.queue(["a", "b", "c"]);
    bench.disk.retain(|key, _| !key.is_bundle() || key.number() != 2);
    bench.restart();
    bench.run(100);
    for (parent, is_held_up) in [(BlockId::ZERO, false), (first.id(), true), (second.id(), true)] {
        let no = bench.ask(post("other", Some(parent))).unwrap_err();
        let says = |what: &str| no.detail.contains(what);
        let names_it = says(&format!("waits for block 2, {}", second.id()));
        assert_eq!(no.code, Code::Contested);
        assert_eq!((names_it, says("--force-block 2")), (is_held_up, is_held_up), "{no}");
    }
}

#[test]
fn records_give_the_same_queue_in_any_order_and_twice() {
    let mut bench = Bench::new();
    let twin = bench.foreign(bench.chain.included, "a");
    let mut all = bench.queue(["a", "b", "c"]).to_vec();
    bench.finalize(&twin);
    bench.drop_all();
    all.extend(bench.queue(["b", "d"]));
    let statuses = |bench: &Bench| Vec::from_iter(all.iter().map(|it| bench.status(it)));
    let before = statuses(&bench);
    let stages = Vec::from_iter(before.iter().map(|it| it.stage));
    assert_eq!(
        stages,
        [Stage::Final, Stage::Received, Stage::Dropped, Stage::Received, Stage::Received]
    );
    for seed in 0..20 {
        let mut records = Vec::from_iter(bench.disk.values().chain(bench.disk.values()).cloned());
        records.shuffle(&mut StdRng::seed_from_u64(seed));
        bench.restart_with(records);
        bench.run(50);
        assert_eq!(statuses(&bench), before);
    }
}

#[test]
fn the_log_keeps_the_open_bundles_and_the_last_512_ends() {
    let mut bench = Bench::new();
    bench.set_interval(100);
    let mut all = Vec::new();
    for turn in 0..600 {
        all.extend(bench.queue([&turn.to_string()]));
        bench.finalize(&all[turn]);
    }
    bench.queue(["open"]);
    bench.run(100);
    let count = |is: fn(&Record) -> bool| bench.disk.values().filter(|it| is(it)).count();
    assert_eq!(count(|it| matches!(it, Record::Bundle { .. })), 1);
    assert_eq!(count(|it| matches!(it, Record::Final(_))), 512);
    assert!(bench.core.status(all[87].id()).is_none());
    assert_eq!(bench.status(&all[88]).stage, Stage::Final);
}

/// Bug 4034.
#[test]
fn a_lost_block_does_not_hide_an_outage() {
    let mut bench = Bench::new();
    bench.queue(["a"]);
    bench.disk.retain(|key, _| !key.is_bundle());
    bench.restart();
    bench.run(1000);
    bench.is_cut_off = true;
    bench.run(60_000);
    let causes = Vec::from_iter(bench.core.hindrances(bench.now_ms).map(|it| it.detail)).join(". ");
    assert!(causes.contains("its disk lacks") && causes.contains("cannot finalize"), "{causes}");
}
