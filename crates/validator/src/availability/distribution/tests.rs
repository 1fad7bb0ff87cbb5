use super::*;
use crate::{
    availability::jobs::AvailabilityJob,
    harness::{Block, Harness},
    jobs::Job,
};
use lattice_relay::testing::{Net, chain};

const VALIDATORS: ValidatorIndex = 30;

fn start(h: &mut Harness, backers: [ValidatorIndex; 3]) -> (Distribution, Block) {
    let block = h.block(&chain(0), 1000);
    let (header, encoding) = (block.header.clone(), block.encoding.clone());
    (Distribution::start(&mut h.ctx, header, encoding, backers.into(), &[]), block)
}

/// Lets time pass, and gives those who have been sent a chunk since the last call.
fn sent_after(h: &mut Harness, distribution: &mut Distribution, ms: u64) -> Vec<ValidatorIndex> {
    h.pass(ms);
    distribution.on_tick(&mut h.ctx, false);
    h.sent().into_iter().flat_map(|(to, _)| to).collect()
}

fn vote(h: &mut Harness, distribution: &mut Distribution, block: &Block, from: &[ValidatorIndex]) {
    for &holder in from {
        let (keys, tick) = (&h.net.keys[usize::from(holder)], h.ctx.state.tick());
        let vote = AvailabilityVote::new(&h.ctx.validator_set, keys, block.header.saving(), tick);
        distribution.on_availability_vote(&mut h.ctx, holder, &vote);
    }
}

#[test]
fn every_holder_gets_one_chunk_and_the_first_two_backers_are_enough() {
    let shares = [7, 3, 5].map(|me| {
        let mut h = Harness::of(Net::new(VALIDATORS, 1), me);
        let (mut distribution, _) = start(&mut h, [7, 3, 5]);
        sent_after(&mut h, &mut distribution, 0)
    });
    assert_eq!(shares.each_ref().map(Vec::len), [12, 12, 6]);
    let mut all = shares.concat();
    all.sort_unstable();
    assert!(all.into_iter().eq(0..VALIDATORS));
}

#[test]
fn a_disconnected_backers_share_is_sent_at_once() {
    let mut h = Harness::new(VALIDATORS);
    h.disconnect(1);
    let (mut distribution, _) = start(&mut h, [1, 0, 2]);
    assert_eq!(sent_after(&mut h, &mut distribution, 0).len(), 23);
}

#[test]
fn a_silent_backer_is_covered_for_at_the_pace_of_the_votes() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    let own = sent_after(&mut h, &mut distribution, 0);
    h.pass(100);
    vote(&mut h, &mut distribution, &block, &own);
    assert!(sent_after(&mut h, &mut distribution, 50).is_empty());
    let rest = sent_after(&mut h, &mut distribution, 50);
    assert!(rest.len() == 18 && rest.iter().all(|holder| !own.contains(holder)));
    // Those chunks may be slow, so they are not sent again before some have been answered.
    assert!(sent_after(&mut h, &mut distribution, 1500).is_empty());
    vote(&mut h, &mut distribution, &block, &rest[..8]);
    assert!(matches!(h.jobs()[..], [Job::Availability(AvailabilityJob::Certify(..))]));
}

#[test]
fn the_third_backer_soon_takes_over_from_two_that_send_nothing() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, block) = start(&mut h, [1, 2, 0]);
    let own = sent_after(&mut h, &mut distribution, 0);
    vote(&mut h, &mut distribution, &block, &own);
    assert_eq!(sent_after(&mut h, &mut distribution, 300).len(), 24);
}

#[test]
fn without_any_votes_chunks_are_sent_ever_more_seldom() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, _) = start(&mut h, [0, 1, 2]);
    h.sent();
    let resent = (1..20).filter(|_| !sent_after(&mut h, &mut distribution, 1000).is_empty());
    assert_eq!(resent.collect::<Vec<_>>(), [2, 4, 8, 16]);
}

/// Plays a network on which everybody is honest and each vote takes `latency_ms` or up to twice that.
/// Gives the number of chunks that the backer in `place` sends.
fn sent_on_a_slow_network(place: usize, latency_ms: u64) -> usize {
    let mut h = Harness::of(Net::new(200, 1), place as ValidatorIndex);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    let mut sent = sent_after(&mut h, &mut distribution, 0).len();
    for _ in 0..latency_ms / 100 {
        sent += sent_after(&mut h, &mut distribution, 100).len();
    }
    for holder in 0..200 {
        vote(&mut h, &mut distribution, &block, &[holder]);
        sent += sent_after(&mut h, &mut distribution, latency_ms / 200).len();
    }
    sent
}

#[test]
fn a_slow_network_is_no_reason_to_cover_for_anybody() {
    assert_eq!([0, 1, 2].map(|place| sent_on_a_slow_network(place, 1800)), [80, 80, 40]);
    // Before the first vote, a backer cannot tell this from an outage, and tries two samples.
    assert_eq!([0, 1, 2].map(|place| sent_on_a_slow_network(place, 7000)), [128, 128, 88]);
}

#[test]
fn a_backer_that_trickles_is_covered_for_all_the_same() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    let own = sent_after(&mut h, &mut distribution, 0);
    vote(&mut h, &mut distribution, &block, &own);
    let mut sent = Vec::new();
    for holder in [2, 3, 7, 8, 12] {
        vote(&mut h, &mut distribution, &block, &[holder]);
        sent.push(sent_after(&mut h, &mut distribution, 100).len());
    }
    assert_eq!(sent, [0, 6, 0, 0, 7]);
}

#[test]
fn holders_whose_votes_came_before_the_bundle_are_sent_nothing() {
    let mut h = Harness::new(VALIDATORS);
    let block = h.block(&chain(0), 1000);
    let (keys, tick) = (&h.net.keys[5], h.ctx.state.tick());
    let vote = AvailabilityVote::new(&h.ctx.validator_set, keys, block.header.saving(), tick);
    let (backers, early) = (vec![0, 1, 2], [(5, &vote)]);
    let mut distribution =
        Distribution::start(&mut h.ctx, block.header, block.encoding, backers, &early);
    let sent = sent_after(&mut h, &mut distribution, 0);
    assert!(sent.len() == 11 && !sent.contains(&5));
}

#[test]
fn a_chunk_is_sent_again_after_a_reconnection() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, _) = start(&mut h, [0, 1, 2]);
    h.sent();
    h.disconnect(5);
    assert!(sent_after(&mut h, &mut distribution, 50).is_empty());
    h.reconnect(5);
    assert_eq!(sent_after(&mut h, &mut distribution, 50), [5]);
    assert!(sent_after(&mut h, &mut distribution, 50).is_empty());
}

/// Plays the worker's part in [`Job::Availability(AvailabilityJob::Certify)`], and gives the number of signers afterwards.
fn certify(h: &mut Harness, distribution: &mut Distribution) -> usize {
    for job in h.jobs() {
        let Job::Availability(AvailabilityJob::Certify(_, votes, earlier)) = job else {
            panic!("another job")
        };
        let saved = votes.certify_beyond(&h.ctx.validator_set, earlier.as_ref());
        distribution.on_certified(&mut h.ctx, saved);
    }
    distribution.saved().unwrap().signers.len()
}

#[test]
fn later_votes_join_the_certificate_once_they_pause_or_are_complete() {
    let mut h = Harness::new(66);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    vote(&mut h, &mut distribution, &block, &Vec::from_iter(0..60));
    assert_eq!(certify(&mut h, &mut distribution), h.ctx.thresholds().two_thirds());
    (0..2).for_each(|_| drop(sent_after(&mut h, &mut distribution, 50)));
    assert_eq!(certify(&mut h, &mut distribution), 60);
    vote(&mut h, &mut distribution, &block, &Vec::from_iter(60..66));
    assert_eq!(certify(&mut h, &mut distribution), 66);
}

#[test]
fn pauses_do_not_use_up_the_complete_certificate() {
    let mut h = Harness::new(66);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    vote(&mut h, &mut distribution, &block, &Vec::from_iter(0..50));
    certify(&mut h, &mut distribution);
    for signer in [50, 51] {
        vote(&mut h, &mut distribution, &block, &[signer]);
        (0..2).for_each(|_| drop(sent_after(&mut h, &mut distribution, 50)));
        assert_eq!(certify(&mut h, &mut distribution), usize::from(signer) + 1);
    }
    vote(&mut h, &mut distribution, &block, &Vec::from_iter(52..66));
    assert_eq!(certify(&mut h, &mut distribution), 66);
}

#[test]
fn a_known_forgers_vote_is_used_only_when_the_others_have_not_sufficed() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    h.ctx.peers.note_forgers(&[1]);
    let bare = Vec::from_iter(0..h.ctx.thresholds().two_thirds() as ValidatorIndex);
    vote(&mut h, &mut distribution, &block, &bare);
    assert!(h.jobs().is_empty());
    sent_after(&mut h, &mut distribution, 2000);
    assert!(matches!(h.jobs()[..], [Job::Availability(AvailabilityJob::Certify(..))]));
}

#[test]
fn a_holder_that_voted_for_another_tick_is_asked_for_ours() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    h.sent();
    let vote =
        AvailabilityVote::new(&h.ctx.validator_set, &h.net.keys[7], block.header.saving(), 1);
    distribution.on_availability_vote(&mut h.ctx, 7, &vote);
    let sent = h.sent();
    assert!(
        matches!(&sent[..], [(to, Message::AskAvailabilityVote { tick: 0, .. })] if to == &[7])
    );
}

#[test]
fn when_the_relay_chain_is_back_from_an_outage_chunks_are_soon_sent_again() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, _) = start(&mut h, [0, 1, 2]);
    (0..18).for_each(|_| drop(sent_after(&mut h, &mut distribution, 1000)));
    assert!(sent_after(&mut h, &mut distribution, 1000).is_empty());
    h.net.idle(OUTAGE_MS);
    h.follow();
    assert!(!sent_after(&mut h, &mut distribution, 0).is_empty());
}

#[test]
fn holders_that_other_backers_left_out_get_their_chunks_after_the_block_is_saved() {
    let mut h = Harness::new(VALIDATORS);
    let (mut distribution, block) = start(&mut h, [0, 1, 2]);
    h.sent();
    vote(&mut h, &mut distribution, &block, &Vec::from_iter(0..27));
    certify(&mut h, &mut distribution);
    assert!(sent_after(&mut h, &mut distribution, 1400).is_empty());
    assert_eq!(sent_after(&mut h, &mut distribution, 100), [27, 28, 29]);
}

#[test]
fn backers_that_joined_late_learn_the_pace_from_a_few_holders_and_cover_in_turn() {
    let covers_at = [3, 4].map(|place| {
        let mut deliveries = Deliveries::new(Arc::default(), 30, place, &[false; 5], 0);
        deliveries.begin(true, |_| true);
        let sample = deliveries.take_due(|_| true);
        assert_eq!(sample.len(), 6);
        sample.into_iter().for_each(|holder| deliveries.on_vote(holder, 100));
        (100..1000).find(|&now| deliveries.cover(now))
    });
    assert_eq!(covers_at, [Some(400), Some(600)]);
}

#[test]
fn votes_that_trickle_in_put_a_repeat_off_only_so_far() {
    let mut deliveries = Deliveries::new(Arc::default(), 30, 0, &[true], 0);
    deliveries.begin(true, |_| true);
    let stuck_at = (1..10).find(|&second| {
        deliveries.on_vote(second as ValidatorIndex, 1000 * second);
        deliveries.is_stuck(1000 * second)
    });
    assert_eq!(stuck_at, Some(6));
}

#[test]
fn where_holders_write_in_batches_a_certificate_waits_one_batch_for_the_last_votes() {
    for (voters, ms) in [(VALIDATORS, 0), (VALIDATORS - 1, 400)] {
        let mut h = Harness::new(VALIDATORS);
        h.facts().policy =
            lattice_policy::Config { chunk_batch_ms: 400, ..Default::default() }.into();
        let (mut distribution, block) = start(&mut h, [0, 1, 2]);
        vote(&mut h, &mut distribution, &block, &Vec::from_iter(0..25));
        assert!(h.jobs().is_empty());
        vote(&mut h, &mut distribution, &block, &Vec::from_iter(25..voters));
        sent_after(&mut h, &mut distribution, ms);
        assert!(matches!(h.jobs()[..], [Job::Availability(AvailabilityJob::Certify(..))]));
    }
}
