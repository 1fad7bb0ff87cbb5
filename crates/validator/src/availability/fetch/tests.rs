use super::*;
use crate::{
    harness::{Block, Harness},
    peers::Peers,
};
use lattice_protocol::Thresholds;
use lattice_relay::testing::chain;
use std::sync::Arc;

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

/// Those who are asked first for another block.
fn asked_for_another(h: &mut Harness, bytes: usize) -> Vec<ValidatorIndex> {
    let header = h.block(&chain(0), bytes).header.body;
    let mut fetch = Fetch::start(&mut h.ctx, header, Purpose::Approval, Vec::new());
    asked_after(h, &mut fetch, 0)
}

#[test]
fn with_everybody_well_just_enough_holders_are_asked_and_no_block_can_choose_them() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let asked = asked_after(&mut h, &mut fetch, 0);
    assert_eq!(asked.len(), NEEDED);
    assert!(answer(&mut h, &mut fetch, &block, &asked));
    assert!((2000..2010).all(|bytes| asked_for_another(&mut h, bytes) == asked));
}

#[test]
fn late_holders_are_asked_last_but_never_more_of_them_than_can_be_faulty() {
    let (mut h, mut fetch, _) = start(Vec::new());
    let mut late = asked_after(&mut h, &mut fetch, 0);
    late.retain(|&holder| holder != h.ctx.me);
    asked_after(&mut h, &mut fetch, 1000);
    assert!(asked_for_another(&mut h, 2000).iter().all(|holder| !late.contains(holder)));
    (0..3).for_each(|_| drop(asked_after(&mut h, &mut fetch, 1000)));
    let suspects = h.net.everyone().filter(|&holder| h.ctx.peers.score(holder).0);
    assert_eq!(suspects.count(), h.ctx.thresholds().faulty());
}

#[test]
fn silent_holders_are_replaced_with_some_to_spare_and_their_late_chunks_still_count() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let asked = asked_after(&mut h, &mut fetch, 0);
    h.pass(200);
    answer(&mut h, &mut fetch, &block, &asked[2..]);
    assert!(asked_after(&mut h, &mut fetch, 0).is_empty());
    let others = asked_after(&mut h, &mut fetch, 600);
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
    assert_eq!(asked_after(&mut h, &mut fetch, 1000), [2]);
    assert_eq!(asked_after(&mut h, &mut fetch, 1000).len(), NEEDED);
    assert!(fetch.on_whole(&mut h.ctx, 3, block.bundle.clone()).is_none());
    assert!(fetch.on_whole(&mut h.ctx, 1, block.bundle).is_some());
}

#[test]
fn after_a_bundle_has_come_too_late_only_tiny_ones_are_fetched_whole_for_a_while() {
    let (mut h, mut fetch, block) = start(vec![2, 1]);
    let are_whole = |h: &Harness| [1000, 50_000].map(|bytes| h.ctx.fetched_whole(bytes));
    asked_after(&mut h, &mut fetch, 1000);
    assert_eq!(are_whole(&h), [true, true], "a silent backer sends no needless copy");
    fetch.on_whole(&mut h.ctx, 1, block.bundle);
    assert_eq!(are_whole(&h), [true, false]);
    h.pass(30_000);
    assert_eq!(are_whole(&h), [true, true]);
}

#[test]
fn the_order_of_holders_depends_on_a_secret() {
    let thresholds = Thresholds::new(31);
    let order = |secret| Peers::new(Arc::default(), thresholds, 0, Box::new(|_| true), secret);
    assert_ne!(order(1).holders()[..NEEDED], order(2).holders()[..NEEDED]);
}

#[test]
fn a_holder_that_dawdles_is_asked_last_unless_it_was_for_a_client() {
    for (purpose, is_blamed) in [(Purpose::Approval, true), (Purpose::Client(1), false)] {
        let mut h = Harness::new(31);
        let block = h.block(&chain(0), 1000);
        let mut fetch = Fetch::start(&mut h.ctx, block.header.body.clone(), purpose, Vec::new());
        let slow = asked_after(&mut h, &mut fetch, 0)[0];
        h.pass(h.ctx.policy.answer_ms + 1);
        answer(&mut h, &mut fetch, &block, &[slow]);
        assert_eq!(!asked_for_another(&mut h, 2000).contains(&slow), is_blamed);
    }
}

#[test]
fn a_holder_that_lacks_its_chunk_is_asked_last_only_if_it_signed_for_it() {
    let (mut h, mut fetch, block) = start(Vec::new());
    h.include(&block);
    let signers = h.ctx.state.pending_block(&block.id).unwrap().holders.clone();
    let asked = asked_after(&mut h, &mut fetch, 0);
    let lacking = [true, false].map(|signed| {
        let holder = *asked.iter().find(|&&holder| signers.contains(holder) == signed).unwrap();
        fetch.on_lack(&mut h.ctx, holder, false);
        holder
    });
    let next = asked_for_another(&mut h, 2000);
    assert_eq!(lacking.map(|holder| next.contains(&holder)), [false, true]);
}

#[test]
fn chunks_that_come_slowly_shrink_the_window() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let (asked, before) = (asked_after(&mut h, &mut fetch, 0), h.ctx.link.window.bytes());
    h.pass(900);
    answer(&mut h, &mut fetch, &block, &asked);
    assert_eq!(h.ctx.link.window.bytes(), before * 400 / 900, "the target over the delay");
}

#[test]
fn disabled_and_repeated_suspects_stay_last_while_others_come_and_go() {
    let (mut h, ..) = start(Vec::new());
    let others: Vec<_> = h.net.everyone().filter(|&one| one != h.ctx.me).collect();
    let (disabled, repeated, rest) = (others[0], others[1], &others[2..]);
    let (before, after) = rest.split_at(h.ctx.thresholds().faulty());
    h.ctx.peers.note_disabled(disabled);
    h.ctx.peers.suspect(repeated);
    before.iter().for_each(|&one| h.ctx.peers.suspect(one));
    assert!(!h.ctx.peers.score(repeated).0);
    h.ctx.peers.suspect(repeated);
    after.iter().for_each(|&one| h.ctx.peers.suspect(one));
    assert!(h.ctx.peers.score(repeated).0);
    rest.repeat(3).into_iter().for_each(|one| h.ctx.peers.suspect(one));
    assert!(h.ctx.peers.score(disabled).0);
}

#[test]
fn repair_does_not_wait_for_the_same_silent_holders_at_every_block() {
    let (mut h, _, block) = start(Vec::new());
    let mut fetch = Fetch::start(&mut h.ctx, block.header.body, Purpose::Repair(1), Vec::new());
    let mut silent = asked_after(&mut h, &mut fetch, 0);
    silent.retain(|&holder| holder != h.ctx.me);
    asked_after(&mut h, &mut fetch, 1000);
    assert!(asked_for_another(&mut h, 2000).iter().all(|holder| !silent.contains(holder)));
}

#[test]
fn a_validator_that_the_relay_chain_has_disabled_becomes_a_suspect() {
    let mut h = Harness::new(31);
    let liar = (1..31)
        .find(|one| !h.net.state.backers(&h.net.validator_set, &chain(0)).contains(one))
        .unwrap();
    h.disable(liar, &chain(0));
    let mut duties = crate::duties::Duties::new(h.ctx, 0);
    duties.on_consensus(Arc::new(h.net.state), lattice_consensus::Mode::Voting);
    assert!(duties.ctx.peers.score(liar).0);
}

#[test]
fn once_the_answers_stop_the_silent_are_replaced_and_proven_holders_come_first() {
    let (mut h, mut fetch, block) = start(Vec::new());
    let mut asked = asked_after(&mut h, &mut fetch, 0);
    asked.sort_by_key(|&holder| holder == h.ctx.me);
    let (silent, prompt) = asked.split_at(3);
    h.pass(100);
    answer(&mut h, &mut fetch, &block, prompt);
    assert!(asked_after(&mut h, &mut fetch, 99).is_empty());
    let others = asked_after(&mut h, &mut fetch, 1);
    assert!(others.len() > silent.len());
    // Those that come first in the secret order have not answered.
    let proven = [prompt, &others[..silent.len()]].concat();
    assert!(answer(&mut h, &mut fetch, &block, &proven));
    let next = asked_for_another(&mut h, 2000);
    assert!(next.len() == NEEDED && next.iter().all(|holder| proven.contains(holder)));
    assert!(silent.iter().all(|&holder| !h.ctx.peers.score(holder).0));
}
