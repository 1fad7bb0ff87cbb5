//! How entries reach leaders, and what junk costs them.

use crate::net::{Net, run};
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::sync::Arc;

/// Lists the sender of each message with entries, and loses the first `lost` of them.
fn watch_bodies(net: &Net, lost: usize) -> Arc<Mutex<Vec<ValidatorIndex>>> {
    let senders = Arc::new(Mutex::new(Vec::new()));
    let seen = senders.clone();
    net.meddle(move |from, _, lane, message| match ConsensusMessage::decode(&message) {
        Some(ConsensusMessage::Entries(_)) if lane == Lane::Log => {
            seen.lock().push(from);
            (seen.lock().len() > lost).then_some(message)
        }
        _ => Some(message),
    });
    senders
}

/// Somebody whose turn has just passed.
fn bystander(net: &Net, turns_ago: u64) -> ValidatorIndex {
    net.rotation.leader(net.last_signed(0) - turns_ago)
}

#[test]
fn an_entry_that_its_first_leaders_lose_is_sent_to_a_later_one() {
    run(20, 1, async |net| {
        net.advance(4, 5000).await;
        let bodies = watch_bodies(net, 5);
        net.time_an_entry(bystander(net, 1), 10_000).await;
        assert!(bodies.lock().len() > 5);
    });
}

#[test]
fn entries_are_read_only_near_our_turn_and_junk_only_until_its_sender_has_paid() {
    run(20, 3, async |net| {
        net.advance(4, 5000).await;
        let (liar, far) = (bystander(net, 1), bystander(net, 2));
        let next = net.consensus(0).leaders(2)[1];
        let (_, entry) = net.nonce(0, 0);
        net.inject(liar, far, Lane::Log, ConsensusMessage::Entries(vec![entry]).encode());
        net.sleep(20).await;
        assert_eq!(net.counted("unread_entries"), 1);

        // A fiftieth of the bytes that the sender may send, but each entry is of no use.
        let (_, mut spent) = net.nonce(0, 0);
        let lattice_protocol::Entry::Nonce(nonce) = &mut spent else { unreachable!() };
        nonce.body.number = 0;
        net.inject(liar, next, Lane::Log, ConsensusMessage::Entries(vec![spent; 500]).encode());
        net.sleep(20).await;
        assert_eq!(net.counted("unread_entries"), 2);
        net.time_an_entry(far, 2000).await;
    });
}

#[test]
fn a_leader_keeps_nothing_of_others_beyond_its_turn() {
    run(13, 4, async |net| {
        net.advance(4, 5000).await;
        let (sender, leader) = (bystander(net, 1), net.consensus(0).leaders(2)[1]);
        let (nonce, entry) = net.nonce(sender, 0);
        net.inject(sender, leader, Lane::Log, ConsensusMessage::Entries(vec![entry]).encode());
        // Its block is lost, and so is its first chance to propose the entry.
        net.meddle(move |from, _, lane, message| {
            (from != leader || lane != Lane::Log).then_some(message)
        });
        net.advance(4, 10_000).await;
        net.world().meddler = None;
        net.advance(14, 20_000).await;
        assert_eq!(net.counted("unread_entries"), 0);
        assert_ne!(net.state(0).unwrap().nonce(sender), Some(nonce));
    });
}

/// With the second, it is in time for the next block when it just misses this one.
#[test]
fn an_entry_goes_to_the_next_two_leaders_at_once() {
    run(13, 5, async |net| {
        net.advance(4, 5000).await;
        let (sender, leaders) = (bystander(net, 1), net.consensus(0).leaders(2));
        let told = Arc::new(Mutex::new(Vec::new()));
        let seen = told.clone();
        net.meddle(move |_, to, lane, message| {
            let is_entries = lane == Lane::Log && ConsensusMessage::is_for_leaders(&message);
            seen.lock().extend(is_entries.then_some(to));
            Some(message)
        });
        net.consensus(sender).submit(net.nonce(sender, 0).1);
        net.sleep(5).await;
        assert_eq!(*told.lock(), leaders);
    });
}

/// The first two leaders both propose it, so it looks spent until their views are nullified.
#[test]
fn an_entry_whose_block_is_nullified_goes_to_the_next_leader_before_its_turn() {
    run(13, 6, async |net| {
        net.advance(4, 5000).await;
        net.sleep(100).await;
        let (sender, third) = (bystander(net, 1), net.consensus(0).leaders(3)[2]);
        let (told, rotation) = (Arc::new(Mutex::new(Vec::new())), net.rotation.clone());
        let seen = told.clone();
        net.meddle(move |from, to, lane, message| {
            let is_entries = lane == Lane::Log && ConsensusMessage::is_for_leaders(&message);
            seen.lock().extend(is_entries.then_some(to));
            let about = match EngineMessage::decode(&message).filter(|_| lane == Lane::Engine) {
                Some(EngineMessage::Vote { vote, .. }) => About::read(&vote),
                _ => None,
            };
            let is_lost = |it: About| it.kind == Kind::Notarize && rotation.leader(it.view) != from;
            (!about.is_some_and(is_lost)).then_some(message)
        });
        net.consensus(sender).submit(net.nonce(sender, 0).1);
        net.until("the third leader is sent it", 5000, |_| told.lock().contains(&third)).await;
    });
}
