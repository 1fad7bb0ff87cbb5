//! A post that has had its 200 goes on for as long as any block can be made for it.

use crate::bench::{Bench, post};
use lattice_http::{Code, wire::Stage};
use lattice_producer::{Event, Post, Record, Wishes, deliver::Outcome};
use lattice_protocol::{BlockId, Head, Header, RulingKind};

/// Its gateway declares the times that it measures.
fn with_a_low_mean() -> Bench {
    let mut bench = Bench::new();
    bench.chain.allowance.reservation.mean_cpu_ms = Some(4);
    bench.set_interval(100);
    bench.run(100);
    bench
}

/// Backers find the post's present block too slow, until it has another.
fn decline(bench: &mut Bench, post: &Header) {
    let (block, end_ms) = (bench.status(post).id, bench.now_ms + 60_000);
    while bench.status(post).id == block {
        for call in std::mem::take(&mut bench.calls) {
            let code = if call.block == block { Code::TooSlow } else { Code::Busy };
            bench.handle(Event::Called(call, Outcome::Failed(Some(code.because("so they say")))));
        }
        bench.run(100);
        assert!(bench.now_ms < end_ms, "it is not signed again");
    }
}

/// Bug 4043. The order of the child's two ids decided, so there are several bodies.
#[test]
fn a_post_that_is_declined_after_its_parent_gets_all_the_time() {
    for turn in 0..8 {
        let mut bench = with_a_low_mean();
        let [parent, child] = bench.queue(["12345678", &format!("child #{turn}")]);
        decline(&mut bench, &parent);
        let whole = bench.status(&parent).header;
        bench.finalize(&whole);
        bench.run(100);
        assert_eq!(bench.status(&child).header.cpu_ms, Some(10));
        decline(&mut bench, &child);
        let last = bench.status(&child);
        assert_eq!(
            (last.stage, last.parent, last.header.cpu_ms),
            (Stage::Received, whole.id(), None)
        );
        let is_childs = |it: &&Record| matches!(it, Record::Signed(it) if it.header.number == 2);
        assert_eq!(bench.disk.values().filter(is_childs).count(), 3);
        bench.restart();
        bench.run(100);
        assert_eq!(bench.handed_in, [last.id].into(), "a restart goes back to a declined block");
    }
}

/// Bug 4006.
#[test]
fn a_block_that_lapses_with_a_measured_time_gets_all_the_time() {
    let mut bench = with_a_low_mean();
    let origin = bench.chain.included;
    let [block, child] = bench.queue(["12345678", "b"]);
    bench.include(&block);
    bench.run(20_000);
    bench.chain.included = origin;
    bench.rulings.insert(block.id(), RulingKind::Lapsed);
    bench.run(5000);
    let [again, child] = [&block, &child].map(|it| bench.status(it));
    assert_eq!([again.stage, child.stage], [Stage::Received; 2]);
    assert_eq!((again.header.cpu_ms, child.parent), (None, again.id));
    assert!(bench.handed_in.contains(&again.id));
}

/// Bug 4031. `wrong-head` would say that the body is final.
#[test]
fn a_head_that_the_rules_do_not_give_makes_a_measured_block_invalid() {
    let mut bench = with_a_low_mean();
    let wishes = Wishes { head: Some(Head::ZERO), ..Wishes::default() };
    let refusal = bench.ask(Post { wishes, ..post("a", Some(BlockId::ZERO)) }).unwrap_err();
    assert_eq!(refusal.code, Code::InvalidBlock);
}

/// Bug 4001.
#[test]
fn a_key_that_is_no_producers_holds_the_queue_and_says_so() {
    let mut bench = Bench::new();
    let blocks = bench.queue(["a", "b"]);
    let (disk, producers) = (bench.disk.clone(), std::mem::take(&mut bench.chain.producers));
    bench.restart();
    bench.run(60_000);
    for status in blocks.iter().map(|it| bench.status(it)) {
        assert_eq!(status.stage, Stage::Received);
        assert!(status.waiting_for.unwrap().contains("is not a producer"));
    }
    assert!(bench.handed_in.is_empty() && bench.disk == disk);
    assert_eq!(bench.ask(post("c", None)).unwrap_err().code, Code::UnknownProducer);
    bench.chain.producers = producers;
    bench.run(100);
    assert!(bench.handed_in.contains(&blocks[0].id()));
    assert_eq!(bench.ask(post("c", None)).unwrap().parent, blocks[1].id());
}
