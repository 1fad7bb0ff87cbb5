use super::*;
use crate::harness::{Block, Harness};
use lattice_relay::testing::chain;

/// Of 31 validators, 11 hold data chunks.
const NEEDED: usize = 11;

fn start(sources: Vec<ValidatorIndex>) -> (Harness, Fetch, Block) {
    let mut h = Harness::new(31);
    let block = h.block(&chain(0), 1000);
    let fetch = Fetch::start(&mut h.ctx, block.header.body.clone(), Purpose::Approval, sources);
    (h, fetch, block)
}

/// Lets time pass, and gives those who are asked then.
fn asked_after(h: &mut Harness, fetch: &mut Fetch, ms: u64) -> Vec<ValidatorIndex> {
    h.pass(ms);
    fetch.on_tick(&mut h.ctx);
    fetch.ask(&mut h.ctx, usize::MAX);
    h.sent().into_iter().flat_map(|(to, _)| to).collect()
}

/// Whether the fetch is then complete.
fn answer(h: &mut Harness, fetch: &mut Fetch, block: &Block, holders: &[ValidatorIndex]) -> bool {
    holders.iter().any(|&holder| {
        let chunk = h.chunk_of(block, holder);
        fetch.on_chunk(&mut h.ctx, holder, &chunk).is_some()
    })
}

#[test]
fn with_everybody_well_only_the_data_chunks_are_asked_for() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let asked = asked_after(&mut h, &mut fetch, 0);
    assert_eq!(asked.len(), NEEDED);
    assert!(asked.iter().all(|&holder| usize::from(h.chunk_of(&block, holder).index) < NEEDED));
    assert!(answer(&mut h, &mut fetch, &block, &asked));
}

#[test]
fn silent_holders_are_replaced_with_some_to_spare_and_their_late_chunks_still_count() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let asked = asked_after(&mut h, &mut fetch, 0);
    h.pass(200);
    answer(&mut h, &mut fetch, &block, &asked[2..]);
    assert!(asked_after(&mut h, &mut fetch, 0).is_empty());
    let others = asked_after(&mut h, &mut fetch, 100);
    assert_eq!(others.len(), 3);
    assert!(answer(&mut h, &mut fetch, &block, &[asked[0], others[0]]));
}

#[test]
fn a_false_chunk_is_replaced_at_once() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let asked = asked_after(&mut h, &mut fetch, 0);
    let anothers = h.chunk_of(&block, asked[1]);
    assert!(fetch.on_chunk(&mut h.ctx, asked[0], &anothers).is_none());
    assert_eq!((fetch.gathered(), asked_after(&mut h, &mut fetch, 0).len()), (0, 2));
}

#[test]
fn holders_who_signed_no_recent_certificate_are_passed_over() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let present = |&holder: &_| h.chunk_of(&block, holder).index >= 5;
    let (present, now): (Signers, _) = (h.net.everyone().filter(present).collect(), h.ctx.now);
    h.ctx.peers.certified(&present, now);
    let asked = asked_after(&mut h, &mut fetch, 0);
    assert!(asked.len() == NEEDED && asked.iter().all(|&holder| present.contains(holder)));
}

#[test]
fn everybody_is_asked_again_when_nobody_has_answered() {
    let (mut h, mut fetch, _) = start(Vec::new());
    let asked: Vec<_> = (0..12).flat_map(|_| asked_after(&mut h, &mut fetch, 1000)).collect();
    assert!(h.net.everyone().all(|one| asked.iter().filter(|&&other| other == one).count() >= 2));
}

#[test]
fn a_late_bundle_is_taken_but_only_from_somebody_who_was_asked() {
    let (mut h, mut fetch, block) = start(vec![2, 1]);
    assert_eq!(asked_after(&mut h, &mut fetch, 0), [1]);
    assert_eq!(asked_after(&mut h, &mut fetch, 400), [2]);
    assert_eq!(asked_after(&mut h, &mut fetch, 400).len(), NEEDED);
    assert!(fetch.on_whole(&mut h.ctx, 3, block.bundle.clone()).is_none());
    assert!(fetch.on_whole(&mut h.ctx, 1, block.bundle).is_some());
}
