//! A quick proof is told once it is on disk, and ends nothing in the core.

use crate::bench::{Bench, post};
use lattice_http::wire::Stage;
use lattice_producer::{Event, deliver::Outcome};
use lattice_protocol::{BlockId, Header, QuickVote, QuickVotes};

fn prove(bench: &mut Bench, header: &Header) {
    let (mut votes, net) = (QuickVotes::new(header.clone()), &bench.net);
    for (signer, keys) in (0..).zip(net.keys.iter()) {
        votes.add(signer, &QuickVote::new(&net.validator_set, keys, header.id()));
    }
    let proof = votes.prove(&net.validator_set).unwrap();
    bench.handle(Event::Called(bench.calls[0], Outcome::Proven(proof)));
}

#[test]
fn each_backer_is_asked_once_and_only_when_the_block_is_saved() {
    let mut bench = Bench::new();
    let [block] = bench.queue(["a"]);
    bench.run(50);
    let calls = bench.calls.clone();
    calls.iter().for_each(|it| bench.handle(Event::Called(*it, Outcome::Heard)));
    assert_eq!(bench.polled, []);
    for call in &calls {
        bench.handle(Event::Called(*call, Outcome::Saved(bench.net.candidate(block.clone()))));
    }
    assert!(calls.iter().all(|call| bench.polled.iter().filter(|it| *it == call).count() == 1));
}

#[test]
fn it_covers_the_ancestors_and_outlasts_a_power_cut_with_the_bundle() {
    let mut bench = Bench::new();
    let blocks = bench.queue(["a", "b", "c"]);
    let told = |bench: &Bench| blocks.each_ref().map(|it| bench.core.is_quickly_final(it));
    bench.run(50);
    bench.holds_writes = true;
    prove(&mut bench, &blocks[1]);
    bench.run(50);
    assert_eq!(told(&bench), [false; 3]);
    bench.holds_writes = false;
    bench.run(50);
    bench.restart();
    bench.run(500);
    assert_eq!(told(&bench), [true, true, false]);
    assert!(bench.handed_in.contains(&blocks[0].id()), "restored validators may lack it");
    blocks.iter().for_each(|it| bench.finalize(it));
    bench.run(100);
    assert_eq!(
        (bench.core.quick_proofs().count(), bench.status(&blocks[1]).stage),
        (0, Stage::Final)
    );
}

/// Bug 4223. An answer that was made before the ruling asks for the quick proof after it.
#[test]
fn a_block_stays_proven_when_a_ruling_takes_the_place_of_its_quick_proof() {
    let mut bench = Bench::new();
    let blocks = bench.queue(["a", "b", "c"]);
    bench.run(50);
    prove(&mut bench, &blocks[1]);
    bench.run(50);
    // The child's proof is the first to come.
    for ruled in [&blocks[1], &blocks[0]] {
        bench.finals.insert(ruled.number, ruled.clone());
        bench.include(&blocks[1]);
        bench.run(10_000);
        assert_eq!(bench.core.quick_proofs().count(), 0);
        assert_eq!(
            blocks.each_ref().map(|it| bench.core.is_quickly_final(it)),
            [true, true, false]
        );
    }
}

#[test]
fn validators_who_have_gone_back_cannot_call_a_proven_post_lost() {
    let mut bench = Bench::new();
    let rival = bench.foreign(bench.chain.included, "rival");
    let [block] = bench.queue(["a"]);
    bench.run(50);
    prove(&mut bench, &block);
    bench.finalize(&rival);
    bench.run(5000);
    assert_eq!(bench.status(&block).lost_to, None);
    assert!(bench.ask(post("a", Some(BlockId::ZERO))).err().is_none_or(|it| it.lost_to.is_none()));
}

/// Bug 2500.
#[test]
fn it_stays_final_although_its_ruling_has_expired_unseen() {
    let mut bench = Bench::new();
    let blocks = bench.queue(["a", "b", "c", "d"]);
    bench.run(50);
    prove(&mut bench, &blocks[1]);
    bench.run(50);
    blocks.iter().for_each(|it| bench.finalize(it));
    // No header leads down from the tip, or that would show them all final.
    let next = bench.foreign(blocks[3].tip(), "e");
    let tip = bench.foreign(next.tip(), "f");
    bench.finalize(&tip);
    bench.expired = 5;
    for _ in 0..2 {
        bench.restart();
        bench.run(1000);
        let stages = blocks.each_ref().map(|it| bench.status(it).stage);
        assert_eq!(stages, [Stage::Final, Stage::Final, Stage::Expired, Stage::Expired]);
        assert_eq!(bench.ask(post("a", Some(BlockId::ZERO))).unwrap().id, blocks[0].id());
    }
}
