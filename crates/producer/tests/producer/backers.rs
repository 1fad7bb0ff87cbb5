//! What backers' answers can do to a block, and what they cannot.

use crate::bench::{Bench, post};
use lattice_http::{Code, wire::Stage};
use lattice_producer::{Event, Post, Wishes, deliver::Outcome};
use lattice_protocol::{BlockId, Head, RulingKind};

/// For ten seconds, the `accusers` refuse each hand-in with `code`, and the others are busy.
fn refuse(bench: &mut Bench, accusers: &[u16], code: Code) {
    for _ in 0..100 {
        for call in std::mem::take(&mut bench.calls) {
            let code = if accusers.contains(&call.to) { code } else { Code::Busy };
            bench.handle(Event::Called(call, Outcome::Failed(Some(code.because("so they say")))));
        }
        bench.run(100);
    }
}

#[test]
fn accusations_drop_only_a_block_that_fails_here_too() {
    let mut bench = Bench::new();
    let [sound] = bench.queue(["a"]);
    let wishes = Wishes { head: Some(Head::ZERO), ..Wishes::default() };
    let wrong = bench.ask(Post { wishes, ..post("b", None) }).unwrap().header;
    let [child] = bench.queue(["c"]);
    refuse(&mut bench, &[0, 1, 2, 3], Code::InvalidBlock);
    let statuses = [&sound, &wrong, &child].map(|it| bench.status(it));
    assert!(statuses[0].waiting_for.as_ref().unwrap().contains("so they say"));
    let ends = statuses.map(|it| (it.stage, it.lost_to));
    assert_eq!(ends, [(Stage::Received, None), (Stage::Refused, None), (Stage::Orphaned, None)]);
    assert_eq!(bench.ask(post("d", Some(wrong.id()))).unwrap_err().code, Code::ParentFailed);
    assert_eq!(bench.ask(post("b", Some(sound.id()))).unwrap().stage, Stage::Received);
}

/// Bug 1022.
#[test]
fn it_takes_a_third_and_one_to_call_a_block_too_slow() {
    let mut bench = Bench::new();
    let [block] = bench.queue(["a"]);
    refuse(&mut bench, &[0], Code::TooSlow);
    assert_eq!(bench.status(&block).stage, Stage::Received);
    refuse(&mut bench, &[0, 1], Code::TooSlow);
    assert_eq!(bench.status(&block).stage, Stage::Dropped);
}

/// Bug 1829.
#[test]
fn a_block_that_has_lapsed_leaves_its_parent_free() {
    let mut bench = Bench::new();
    let origin = bench.chain.included;
    let [block, child] = bench.queue(["a", "b"]);
    bench.include(&block);
    bench.run(20_000);
    bench.chain.included = origin;
    bench.rulings.insert(block.id(), RulingKind::Lapsed);
    bench.run(5000);
    assert_eq!([&block, &child].map(|it| bench.status(it).stage), [Stage::Orphaned; 2]);
    assert_eq!(bench.ask(post("lighter", Some(BlockId::ZERO))).unwrap().number, 1);
}

#[test]
fn a_certificate_breaks_off_the_extra_hand_ins_and_the_end_all_others() {
    let mut bench = Bench::new();
    let [block] = bench.queue(["a"]);
    while bench.calls.len() < 4 {
        bench
            .calls
            .clone()
            .into_iter()
            .for_each(|it| bench.handle(Event::Called(it, Outcome::Heard)));
        bench.run(100);
    }
    let (calls, candidate) = (bench.calls.clone(), bench.net.candidate(block.clone()));
    bench.handle(Event::Called(calls[0], Outcome::Saved(candidate)));
    bench.run(100);
    assert_eq!(bench.withdrawn, calls[3..]);
    assert!(bench.status(&block).stored);
    bench.finalize(&block);
    bench.run(100);
    assert_eq!(bench.withdrawn[1..], calls[1..3]);
}

/// The bench's rules take a millisecond for each byte.
#[test]
fn a_chain_with_a_low_mean_declares_what_is_measured_until_backers_decline_that() {
    let mut bench = Bench::new();
    assert_eq!(bench.queue(["a"])[0].cpu_ms, None, "it would gain nothing");
    let mut bench = Bench::new();
    bench.chain.allowance.reservation.mean_cpu_ms = Some(4);
    bench.set_interval(100);
    bench.run(100);
    let [heavy, light] = bench.queue(["12345678", "a"]);
    assert_eq!([heavy.cpu_ms, light.cpu_ms], [Some(10), Some(4)]);
    while bench.status(&heavy).replaces.is_none() {
        for call in std::mem::take(&mut bench.calls) {
            let code = if call.block == heavy.id() { Code::TooSlow } else { Code::Busy };
            bench.handle(Event::Called(call, Outcome::Failed(Some(code.because("so they say")))));
        }
        bench.run(100);
        assert!(bench.now_ms < 20_000);
    }
    let [wary] = bench.queue(["87654321"]);
    let [heavy, light] = [&heavy, &light].map(|it| bench.status(it));
    assert_eq!([heavy.stage, light.stage], [Stage::Received; 2]);
    assert_eq!([heavy.header.cpu_ms, light.header.cpu_ms, wary.cpu_ms], [None, Some(4), Some(32)]);
}

#[test]
fn a_429_names_the_resource_that_is_short() {
    let mut bench = Bench::new();
    bench.chain.allowance.reservation.mean_cpu_ms = Some(4);
    bench.run(100);
    let heavy =
        Post { wishes: Wishes { cpu_ms: Some(100), ..Wishes::default() }, ..post("a", None) };
    let refusal =
        std::iter::repeat_with(|| bench.ask(heavy.clone())).find_map(Result::err).unwrap();
    assert_eq!(refusal.code, Code::Busy);
    assert!(
        refusal.detail.contains("100 ms of CPU time, and its chain has reserved a mean of 4"),
        "{refusal}"
    );
}

/// Bug 4423.
#[test]
fn a_stored_block_says_that_its_chain_is_suspended() {
    let mut bench = Bench::new();
    let [block] = bench.queue(["a"]);
    bench.run(50);
    bench.handle(Event::Called(bench.calls[0], Outcome::Saved(bench.net.candidate(block.clone()))));
    bench.chain.suspended = true;
    bench.run(100);
    let status = bench.status(&block);
    assert!(status.stored && status.waiting_for.unwrap().contains("suspended"));
}

/// Bug 4002.
#[test]
fn a_stored_block_needs_the_disk_until_its_ancestors_are_stored() {
    let mut bench = Bench::new();
    let blocks = bench.queue(["a", "b", "c", "d"]);
    bench.run(50);
    let needy = |bench: &Bench| blocks.each_ref().map(|it| bench.core.needs_this_disk(it.id()));
    let store = |bench: &mut Bench, at: usize| {
        let call = *bench.calls.iter().find(|it| it.block == blocks[at].id()).unwrap();
        bench.handle(Event::Called(call, Outcome::Saved(bench.net.candidate(blocks[at].clone()))));
        bench.run(50);
        assert!(bench.status(&blocks[at]).stored);
    };
    store(&mut bench, 1);
    store(&mut bench, 3);
    assert_eq!(needy(&bench), [true; 4]);
    store(&mut bench, 0);
    assert_eq!(needy(&bench), [false, false, true, true]);
    bench.include(&blocks[2]);
    bench.run(100);
    assert_eq!(needy(&bench), [false; 4]);
}
