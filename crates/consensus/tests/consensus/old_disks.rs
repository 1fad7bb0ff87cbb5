//! A validator comes back from an old disk, and no peer has seen the votes that it has forgotten.
//! The witness has, and panics at a contradiction.

use crate::net::{Net, run};
use bytes::Bytes;
use commonware_runtime::{Clock, Supervisor};
use lattice_consensus::{
    Mode,
    wire::{About, ConsensusMessage, EngineMessage, Kind, Shown},
};
use lattice_net::Lane;
use lattice_protocol::ValidatorIndex;
use lattice_store::disk::Image;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// Waits until all are idle in a view that has no proposal yet. Gives it, and its leader.
async fn idle(net: &Net) -> (u64, ValidatorIndex) {
    net.advance(3, 5000).await;
    net.sleep(100).await;
    let view = net.last_signed(0) + 1;
    (view, net.rotation.leader(view))
}

/// Lets a vote or a certificate through only if `passes`, given its sender and its receiver.
fn sift(net: &Net, passes: impl Fn(u16, u16, About) -> bool + Send + 'static) {
    net.meddle(move |from, to, lane, message| {
        let signed = match EngineMessage::decode(&message).filter(|_| lane == Lane::Engine) {
            Some(EngineMessage::Vote { vote, .. }) => vote,
            Some(EngineMessage::Certificate(certificate)) => certificate,
            _ => return Some(message),
        };
        passes(from, to, About::read(&signed)?).then_some(message)
    });
}

async fn until_it_signs(net: &Net, vote: (ValidatorIndex, u64, Kind)) {
    net.until("it votes", 5000, |net| net.world().signed.contains_key(&vote)).await;
}

fn restore(net: &mut Net, validator: ValidatorIndex, old: &Image) {
    net.crash(validator);
    net.disks[usize::from(validator)].restore(old);
    net.start(validator);
}

/// Nothing shows that its disk is old, so it is not fenced, and yet it takes part again.
async fn goes_on(net: &Net, validator: ValidatorIndex) {
    net.sleep(5000).await;
    assert!(!net.modes(validator).contains(&Mode::Fenced));
    net.world().meddler = None;
    net.advance(3, 20_000).await;
}

#[test]
fn a_leader_that_forgot_its_proposal_makes_no_second_one() {
    run(4, 301, async |net| {
        let (view, leader) = idle(net).await;
        let old = net.disks[usize::from(leader)].copy();
        sift(net, |_, _, _| false);
        until_it_signs(net, (leader, view, Kind::Notarize)).await;
        restore(net, leader, &old);
        goes_on(net, leader).await;
    });
}

#[test]
fn a_validator_that_forgot_its_vote_to_skip_a_view_does_not_finalize_it() {
    run(4, 302, async |net| {
        let (view, leader) = idle(net).await;
        let victim = (leader + 1) % 4;
        let old = net.disks[usize::from(victim)].copy();
        let notarizes = move |about: About| (about.view, about.kind) == (view, Kind::Notarize);
        sift(net, move |from, to, about| from != victim && to != victim && notarizes(about));
        until_it_signs(net, (victim, view, Kind::Nullify)).await;
        restore(net, victim, &old);
        sift(net, move |_, _, about| notarizes(about));
        goes_on(net, victim).await;
    });
}

#[test]
fn a_validator_that_forgot_its_vote_to_finalize_a_view_that_is_over_does_not_skip_it() {
    run(4, 303, async |net| {
        let (view, leader) = idle(net).await;
        let victim = (leader + 1) % 4;
        let old = net.disks[usize::from(victim)].copy();
        sift(net, move |from, _, about| from != victim && about.kind != Kind::Finalize);
        until_it_signs(net, (victim, view, Kind::Finalize)).await;
        net.sleep(100).await;
        sift(net, |_, _, _| false);
        restore(net, victim, &old);
        goes_on(net, victim).await;
    });
}

/// A peer that has lost its record cannot say how far the relay chain has got.
#[test]
fn the_answer_of_a_fenced_peer_does_not_count() {
    run(4, 304, async |net| {
        idle(net).await;
        (0..3).for_each(|validator| net.crash(validator));
        net.disks[1].wipe();
        (1..3).for_each(|validator| net.start(validator));
        net.sleep(5000).await;
        assert_eq!([net.mode(1), net.mode(2)], [Mode::Fenced, Mode::Starting]);
        net.start(0);
        net.advance(2, 20_000).await;
    });
}

/// It cannot tell this from a power cut, after which its vote to skip may be needed. So its vote to
/// finalize must not have left.
#[test]
fn a_validator_that_alone_saw_a_notarization_and_forgot_it_does_not_skip_the_view() {
    run(4, 305, async |net| {
        let (view, leader) = idle(net).await;
        let victim = (leader + 1) % 4;
        let (old, helper) = (net.disks[usize::from(victim)].copy(), (leader + 2) % 4);
        sift(net, move |from, to, _| to == victim || (from, to) == (leader, helper));
        until_it_signs(net, (helper, view, Kind::Notarize)).await;
        net.sleep(100).await;
        assert!(net.consensus(victim).certified_height() > net.top());
        sift(net, |_, _, _| false);
        restore(net, victim, &old);
        goes_on(net, victim).await;
    });
}

/// Everybody restarts, so its vote is known to nobody, and it cannot get the block again.
#[test]
fn a_validator_that_forgot_its_vote_to_finalize_does_not_skip_a_view_that_is_only_notarized() {
    run(4, 307, async |net| {
        let (view, leader) = idle(net).await;
        let victim = (leader + 1) % 4;
        let old = net.disks[usize::from(victim)].copy();
        sift(net, move |from, _, about| from != victim && about.kind != Kind::Finalize);
        until_it_signs(net, (victim, view, Kind::Finalize)).await;
        (0..4).for_each(|validator| net.crash(validator));
        net.disks[usize::from(victim)].restore(&old);
        net.meddle(|_, _, lane, message| {
            let greets = matches!(
                EngineMessage::decode(&message),
                Some(EngineMessage::Hello | EngineMessage::Shown(_))
            );
            (lane == Lane::Engine && greets).then_some(message)
        });
        (0..4).for_each(|validator| net.start(validator));
        net.sleep(5000).await;
        net.world().meddler = None;
        net.advance(3, 20_000).await;
    });
}

/// Nobody who starts will skip a notarized view, so no power cut may lose its block.
#[test]
fn no_vote_for_a_block_leaves_before_the_block_is_synced() {
    run(4, 308, async |net| {
        idle(net).await;
        for disk in &net.disks {
            let (clock, syncs) = (net.context.child("uneven"), AtomicU64::new(0));
            let next_ms = move || syncs.fetch_add(1, Relaxed).pow(2) % 23;
            disk.set_sync_latency(move || clock.sleep(Duration::from_millis(next_ms())));
        }
        let (disks, mut newest) = (net.disks.clone(), Bytes::new());
        net.meddle(move |from, _, lane, message| {
            match (lane, ConsensusMessage::decode(&message), EngineMessage::decode(&message)) {
                (Lane::Log, Some(ConsensusMessage::Block(block)), _) => newest = block,
                (Lane::Engine, _, Some(EngineMessage::Vote { vote, .. }))
                    if About::read(&vote)?.kind == Kind::Notarize =>
                {
                    assert!(disks[usize::from(from)].has_synced(&newest));
                }
                _ => {}
            }
            Some(message)
        });
        net.advance(20, 30_000).await;
    });
}

/// With the old disk, two of four are faulty. It cannot tell this from one peer that is down.
#[test]
#[should_panic(expected = "both nullified and finalized")] // Open bug 12.
fn an_old_disk_is_harmless_although_only_a_liar_and_a_peer_that_was_cut_off_answer() {
    const LIAR: ValidatorIndex = 0;
    const VICTIM: ValidatorIndex = 1;
    run(4, 306, async |net| {
        let (_, leader) = idle(net).await;
        let (cut_off, witness) = if leader == 2 { (3, 2) } else { (2, 3) };
        let old = net.disks[usize::from(VICTIM)].copy();
        net.world().frozen.insert(cut_off);
        net.advance(5, 20_000).await;
        net.meddle(|from, _, lane, message: Bytes| {
            match EngineMessage::decode(&message).filter(|_| lane == Lane::Engine)? {
                EngineMessage::Shown(_) if from == LIAR => {
                    Some(EngineMessage::Shown(Shown::default()).encode())
                }
                EngineMessage::Hello | EngineMessage::Shown(_) => Some(message),
                _ => None,
            }
        });
        net.sleep(100).await;
        net.world().frozen = [witness].into();
        restore(net, VICTIM, &old);
        net.sleep(5000).await;
    });
}
