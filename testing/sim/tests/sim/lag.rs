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

/// Whether some validator says that it is busy, once this has befallen one and a queue of blocks comes.
fn says_busy_after(trouble: impl AsyncFn(&mut World)) -> bool {
    let mut has_said = false;
    simulate(&Setup::new(3, 4), async |world| {
        world.run_heights(1).await;
        trouble(world).await;
        let producer = world.producers[0].clone();
        let first = producer.make(producer.tip(), None);
        producer.hand_in(&first);
        producer.hand_in(&producer.make(first.header.body.tip(), None));
        world.run_for(5000).await;
        has_said = world.counts().get("done:said_busy") > 0;
    })
    .unwrap();
    has_said
}

#[test]
fn a_validator_that_keeps_waking_late_says_that_it_is_busy() {
    for (pauses, is_busy) in [(1, false), (3, true)] {
        let trouble = async |world: &mut World| {
            for _ in 0..pauses {
                pause(world, 300).await;
            }
        };
        assert_eq!(says_busy_after(trouble), is_busy);
    }
}

/// Under load something wakes the event loop all the time, so no two wakings are far apart.
#[test]
fn so_does_one_whose_ticks_are_late_although_requests_keep_waking_it() {
    assert!(says_busy_after(async |world| {
        let backer = world.handle(0).unwrap();
        for _ in 0..8 {
            world.run_for(70).await;
            backer.checks_begun().await;
            world.machine(0).pause();
            world.run_for(120).await;
            world.machine(0).resume();
        }
    }));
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
