//! A validator that finds itself, or the relay chain, behind its clock.

use futures::FutureExt;
use lattice_consensus::wire::ConsensusMessage;
use lattice_net::Lane;
use lattice_protocol::{Entry, decode};
use lattice_sim::{Fate, Packet, Setup, World, simulate};
use lattice_validator::{Declined, HandIn, Limit, wire::Message};
use parking_lot::Mutex;
use std::{collections::BTreeSet, pin::pin, sync::Arc};

async fn pause(world: &mut World, ms: u64) {
    world.machine(0).pause();
    world.run_for(ms).await;
    world.machine(0).resume();
    world.run_for(500).await;
}

#[test]
fn no_block_is_taken_while_the_relay_chain_stands_still() {
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(1).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        (2..4).for_each(|validator| world.machine(validator).crash());
        world.run_for(world.validator_set().params().stall_ms() + 1000).await;
        let answer = world.handle(0).unwrap().may_hand_in(&truth.header);
        assert!(matches!(answer, Err(Declined::Limit(Limit::Stalled { .. }))), "{answer:?}");
    })
    .unwrap();
}

/// It may have slept, and no relay block tells it otherwise.
#[test]
fn a_holder_signs_for_no_chunk_while_relay_time_is_hours_behind_its_clock() {
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(1).await;
        world.machine(3).set_skew_ms(2 * 3_600_000);
        let signers = Arc::new(Mutex::new(BTreeSet::new()));
        let seen = signers.clone();
        world.net().surrender(move |packet| {
            let is_vote = matches!(decode(&packet.bytes), Ok(Message::AvailabilityVote(_)));
            seen.lock().extend(is_vote.then_some(packet.from));
            if may_answer(packet) { Fate::Lose } else { Fate::Deliver }
        });
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.producers[0].hand_in_to(&truth, vec![0, 1]);
        world.run_for(3000).await;
        assert!(world.holds(3, &truth));
        assert_eq!(*signers.lock(), [0, 1, 2].into());
    })
    .unwrap();
}

/// Whether it takes a root of readers to a leader.
pub fn is_question(lane: Lane, bytes: &[u8]) -> bool {
    let Some(ConsensusMessage::Entries(all)) = ConsensusMessage::decode(bytes) else {
        return false;
    };
    lane == Lane::Log && all.iter().any(|entry| matches!(entry, Entry::Readers(_)))
}

/// Validator 3's questions reach the relay chain by other leaders, or in its own blocks.
fn may_answer(packet: &Packet) -> bool {
    let own_block = matches!(
        ConsensusMessage::decode(&packet.bytes),
        Some(ConsensusMessage::Block(_) | ConsensusMessage::Piece { .. })
    );
    packet.from == 3
        && (packet.lane == Lane::Log && own_block || is_question(packet.lane, &packet.bytes))
}

/// Steps validator 3's clock two hours ahead, and says who then signs for a block. The `delayed`
/// packets arrive after the step. Its new questions arrive only if they `are_heard`.
async fn signers_after_a_step(
    world: &mut World,
    are_heard: bool,
    delayed: Vec<Packet>,
) -> BTreeSet<u16> {
    world.machine(3).set_skew_ms(2 * 3_600_000);
    let signers = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = signers.clone();
    world.net().surrender(move |packet| {
        let is_vote = matches!(decode(&packet.bytes), Ok(Message::AvailabilityVote(_)));
        seen.lock().extend(is_vote.then_some(packet.from));
        if may_answer(packet) && !are_heard { Fate::Lose } else { Fate::Deliver }
    });
    delayed.into_iter().for_each(|packet| assert!(world.net().inject(packet)));
    // Long enough to ask again, and to hear the answers.
    world.run_for(world.validator_set().params().stall_ms() / 4 + 500).await;
    let truth = world.producers[0].make(world.producers[0].tip(), None);
    world.producers[0].hand_in_to(&truth, vec![0, 1]);
    world.run_for(3000).await;
    assert!(world.holds(3, &truth));
    signers.lock().clone()
}

/// It signs once its own question is answered, which shows that nothing else keeps it from that.
#[test]
fn a_holder_signs_for_no_chunk_on_others_answers_after_a_step() {
    for (heard, signers) in [(false, 0..3), (true, 0..4)] {
        simulate(&Setup::new(2, 4), async |world| {
            world.run_heights(1).await;
            let peer = world.handle(0).unwrap();
            let mut question = pin!(peer.until_current());
            assert!((&mut question).now_or_never().is_none());
            let signed = signers_after_a_step(world, heard, Vec::new()).await;
            assert_eq!(signed, signers.clone().collect());
            assert!(question.now_or_never().is_some());
        })
        .unwrap();
    }
}

/// It may have slept between its question and the answers.
#[test]
fn a_holder_signs_for_no_chunk_on_answers_from_before_a_step() {
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(3).await;
        let answers = Arc::new(Mutex::new(Vec::new()));
        let kept = answers.clone();
        world.net().surrender(move |packet| {
            if may_answer(packet) {
                kept.lock().extend(is_question(packet.lane, &packet.bytes).then(|| packet.clone()));
                return Fate::Lose;
            }
            Fate::Deliver
        });
        let handle = world.handle(3).unwrap();
        let mut question = pin!(handle.until_current());
        assert!((&mut question).now_or_never().is_none());
        world.expect("leaders are sent it", 5000, |_| answers.lock().len() >= 3).await;
        let delayed = answers.lock().clone();
        assert_eq!(signers_after_a_step(world, false, delayed).await, [0, 1, 2].into());
        assert!(question.now_or_never().is_some(), "the old question was answered");
    })
    .unwrap();
}

#[test]
fn a_backer_that_keeps_waking_late_cuts_a_chains_credit() {
    simulate(&Setup::new(3, 4), async |world| {
        world.run_heights(1).await;
        let producer = world.producers[0].clone();
        let second = producer.make(producer.make(producer.tip(), None).header.body.tip(), None);
        for is_taken in [true, false] {
            pause(world, 300).await;
            assert_eq!(world.handle(0).unwrap().may_hand_in(&second.header).is_ok(), is_taken);
        }
    })
    .unwrap();
}

/// Under load something wakes the event loop all the time, so no two wakings are far apart.
#[test]
fn a_backer_whose_ticks_are_late_cuts_a_chains_credit_although_requests_keep_waking_it() {
    simulate(&Setup::new(3, 4), async |world| {
        world.run_heights(1).await;
        let (producer, backer) = (world.producers[0].clone(), world.handle(0).unwrap());
        let second = producer.make(producer.make(producer.tip(), None).header.body.tip(), None);
        for _ in 0..5 {
            world.run_for(70).await;
            backer.checks_begun().await;
            world.machine(0).pause();
            world.run_for(120).await;
            world.machine(0).resume();
        }
        assert!(backer.may_hand_in(&second.header).is_err());
    })
    .unwrap();
}

#[test]
fn the_time_that_a_backer_was_paused_does_not_count_against_its_blocks() {
    simulate(&Setup::new(4, 4), async |world| {
        world.run_heights(1).await;
        let (truth, backer) =
            (world.producers[0].make(world.producers[0].tip(), None), world.handle(0).unwrap());
        let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
        // It has no second backer, so it waits until it is given up.
        let mut answer = pin!(backer.hand_in(HandIn { header, backers: vec![0], bundle }));
        assert!((&mut answer).now_or_never().is_none());
        world.run_for(1000).await;
        pause(world, 40_000).await;
        assert!((&mut answer).now_or_never().is_none());
        assert!(matches!(answer.await, Err(Declined::Limit(Limit::Life { .. }))));
    })
    .unwrap();
}
