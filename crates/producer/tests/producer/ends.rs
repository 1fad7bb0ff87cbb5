//! How posts end.

use crate::bench::{Bench, post};
use lattice_http::{Code, wire::Stage};
use lattice_producer::Record;
use lattice_protocol::{BlockId, Header};

/// Bug 2020.
#[test]
fn a_post_is_lost_only_once_its_rival_is_final() {
    let mut bench = Bench::new();
    let rival = bench.foreign(bench.chain.included, "theirs");
    let [first, second] = bench.queue(["a", "b"]);
    let codes = |bench: &mut Bench| bench.ask(post("c", Some(BlockId::ZERO))).unwrap_err().code;
    assert_eq!(codes(&mut bench), Code::Contested);
    bench.include(&rival);
    assert_eq!(codes(&mut bench), Code::Contested);
    assert_eq!(bench.status(&first).stage, Stage::Received);

    bench.finalize(&rival);
    bench.run(5000);
    let ends = [&first, &second].map(|it| bench.status(it)).map(|it| (it.stage, it.lost_to));
    assert_eq!(ends, [(Stage::Refused, Some(rival.id())), (Stage::Orphaned, Some(rival.id()))]);
    for parent in [BlockId::ZERO, first.id(), second.id()] {
        assert_eq!(
            bench.ask(post("c", Some(parent))).unwrap_err().lost_to,
            Some(rival.id().into())
        );
    }
}

/// Bug 2980.
#[test]
fn a_queued_post_is_called_lost_only_once_a_restart_would_know_that() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    let rival = bench.foreign(first.tip(), "theirs");
    bench.holds_writes = true;
    let ticket = bench.send(post("b", Some(first.id())));
    bench.run(100);
    [&first, &rival].into_iter().for_each(|it| bench.finalize(it));
    bench.run(5000);
    assert_eq!(bench.replies.get(&ticket), None);

    bench.holds_writes = false;
    assert_eq!(bench.reply_to(ticket).unwrap_err().lost_to, Some(rival.id().into()));
    let own = bench.disk.values().find_map(|record| match record {
        Record::Signed(it) if it.header.number == 2 => Some(it.header.clone()),
        _ => None,
    });
    bench.is_cut_off = true;
    bench.restart();
    assert_eq!(bench.status(&own.unwrap()).lost_to, Some(rival.id()));
}

#[test]
fn a_queue_goes_on_when_its_rival_leaves_the_relay_chain() {
    let mut bench = Bench::new();
    let origin = bench.chain.included;
    let [first] = bench.queue(["a"]);
    bench.include(&bench.foreign(origin, "theirs"));
    bench.run(100);
    bench.handed_in.clear();
    bench.run(20_000);
    assert!(bench.handed_in.is_empty());
    bench.chain.included = origin;
    bench.run(100);
    assert_eq!(bench.handed_in, [first.id()].into());
}

/// Bugs 1161, 1520 and 1580.
#[test]
fn the_children_of_a_twin_are_signed_again() {
    let mut bench = Bench::new();
    let twin = bench.foreign(bench.chain.included, "a");
    let [first, second] = bench.queue(["a", "b"]);
    bench.finalize(&twin);
    bench.run(100);
    let [first_now, second_now] = [&first, &second].map(|it| bench.status(it));
    assert_eq!(
        (first_now.stage, first_now.id, first_now.replaces),
        (Stage::Final, twin.id(), Some(first.id()))
    );
    assert!(second_now.header.extends(&twin.tip()) && second_now.head != second.head);
    assert!(bench.handed_in.contains(&second_now.id));
    assert_eq!(bench.ask(post("b", Some(first.id()))).unwrap().id, second_now.id);
    assert_eq!(bench.ask(post("c", Some(second.id()))).unwrap().parent, second_now.id);
}

/// Bug 1622.
#[test]
fn the_repeat_of_an_included_block_is_not_judged_by_the_terms() {
    let mut bench = Bench::new();
    let first = bench.foreign(bench.chain.included, "a");
    let second = bench.foreign(first.tip(), "b");
    [&first, &second].into_iter().for_each(|it| bench.include(it));
    bench.chain.producers.clear();
    let status = bench.ask(post("a", Some(BlockId::ZERO))).unwrap();
    assert_eq!((status.id, status.stage), (first.id(), Stage::Included));
}

#[test]
fn a_post_whose_proof_has_expired_is_not_called_lost() {
    let mut bench = Bench::new();
    let [first] = bench.queue(["a"]);
    let later = bench.foreign(first.tip(), "theirs");
    [&first, &later].into_iter().for_each(|it| bench.finalize(it));
    bench.expired = 1;
    bench.run(100);
    assert_eq!((bench.status(&first).stage, bench.status(&first).lost_to), (Stage::Expired, None));
    assert_eq!(bench.ask(post("other", Some(BlockId::ZERO))).unwrap_err().code, Code::Expired);
}

#[test]
fn a_block_from_before_lines_makes_no_post_lost() {
    let mut bench = Bench::new();
    let zero = lattice_protocol::Line::ZERO;
    let old = Header { line: zero, parent_line: zero, ..bench.foreign(bench.chain.included, "a") };
    bench.finalize(&old);
    bench.run(100);
    assert_eq!(bench.ask(post("a", Some(BlockId::ZERO))).unwrap_err().code, Code::Expired);
    assert!(bench.ask(post("b", Some(old.id()))).unwrap().header.extends(&old.tip()));
}

#[test]
fn a_dropped_post_frees_its_parent_also_after_a_restart_and_still_ends() {
    let mut bench = Bench::new();
    let [first, second] = bench.queue(["a", "b"]);
    bench.drop_all();
    bench.restart();
    assert_eq!([&first, &second].map(|it| bench.status(it).stage), [Stage::Dropped; 2]);
    assert_eq!(bench.ask(post("b", Some(first.id()))).unwrap_err().code, Code::Dropped);
    let lighter = bench.ask(post("lighter", Some(BlockId::ZERO))).unwrap().header;
    bench.finalize(&first);
    bench.run(100);
    assert_eq!(bench.status(&first).stage, Stage::Final);
    assert_eq!(bench.status(&lighter).lost_to, Some(first.id()));
    assert_eq!(bench.ask(post("b", Some(first.id()))).unwrap().stage, Stage::Received);
}

/// Bug 209. A backup that is copied over the folder brings its records back, and removes none.
#[test]
fn a_backup_neither_drops_a_later_post_nor_revives_a_dropped_one() {
    for bodies in [["a", "b"], ["lighter", "c"]] {
        let mut bench = Bench::new();
        let old = bench.queue(["a", "b"]);
        let mut backups = bench.disk.clone();
        bench.drop_all();
        backups.extend(bench.disk.clone());
        bench.run(100);
        let new = bench.queue(bodies);
        bench.finalize(&new[0]);
        bench.run(100);
        bench.disk.extend(backups);
        bench.handed_in.clear();
        bench.restart();
        bench.run(100);
        assert_eq!(bench.status(&new[1]).stage, Stage::Received);
        assert_eq!(bench.handed_in.contains(&old[1].id()), old == new);
    }
}

/// Bug 4029.
#[test]
fn posts_whose_proofs_have_expired_are_final_if_the_tip_descends_from_them() {
    let mut bench = Bench::new();
    let blocks = bench.queue(["a", "b", "c"]);
    blocks.iter().for_each(|it| bench.finalize(it));
    bench.expired = 2;
    bench.restart();
    bench.run(100);
    assert_eq!(blocks.each_ref().map(|it| bench.status(it).stage), [Stage::Final; 3]);
    assert_eq!(bench.ask(post("a", Some(BlockId::ZERO))).unwrap().id, blocks[0].id());
}
