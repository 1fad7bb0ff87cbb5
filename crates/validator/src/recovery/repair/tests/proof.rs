//! When "done" needs a proof, and whose word counts for it.

use super::*;
use crate::{absence::Denials, wire::Message};
use lattice_protocol::{Digest, Entry, Nonce, Signed};

/// Puts a nonce of `validator` on the relay chain, as its fence would.
fn fence(h: &mut Harness, validator: ValidatorIndex) {
    let nonce = Nonce { validator, number: 1, nonce: Digest::ZERO };
    let nonce = Signed::new(&h.net.validator_set, &h.net.identity(validator), nonce);
    h.net.step(&[Entry::Nonce(nonce)]);
    h.follow();
}

/// For a minute, the `peers` answer with empty inventories. Whether the disk is then marked whole.
fn hears(h: &mut Harness, repair: &mut Repair, peers: &[u16], epoch: u32, is_whole: bool) -> bool {
    let mut is_marked = false;
    for _ in 0..600 {
        h.pass(100);
        repair.on_tick(&mut h.ctx);
        is_marked |= h.jobs().iter().any(|job| matches!(job, Job::MarkIntact));
        for (to, message) in h.sent() {
            for peer in to.into_iter().filter(|peer| peers.contains(peer)) {
                match message {
                    Message::AskEpoch => repair.on_epoch(&mut h.ctx, peer, epoch, is_whole),
                    Message::AskInventory { before } => {
                        repair.on_inventory(&mut h.ctx, peer, before, Vec::new(), None);
                    }
                    _ => {}
                }
            }
        }
    }
    is_marked
}

fn after_a_loss(mut h: Harness) -> (Harness, Repair) {
    let mut repair = Repair::default();
    h.facts().is_disk_intact = Box::new(|| false);
    repair.on_synced(&h.ctx);
    (h, repair)
}

#[test]
fn the_word_of_peers_who_could_still_complete_an_old_certificate_proves_nothing() {
    let (mut h, mut repair) = after_a_loss(Harness::new(4));
    fence(&mut h, 0);
    assert!(!hears(&mut h, &mut repair, &[0, 1, 2, 3], 0, true));
    let failure = |h: &Harness| {
        let mut denials = Denials::new(&h.ctx, 7, true);
        (0..4).for_each(|peer| denials.add(peer, 7));
        denials.failure(h.ctx.thresholds(), 4)
    };
    assert_eq!(failure(&h), Failure::Scarce);
    assert!(hears(&mut h, &mut repair, &[0, 1, 2, 3], 1, true));
    assert_eq!(failure(&h), Failure::NotOwed);
}

/// Never more than two of seven are faulty: this one, and one other at a time.
#[test]
fn peers_that_are_wiped_in_turn_during_a_long_repair_count_only_when_they_are_whole() {
    let (mut h, mut repair) = after_a_loss(Harness::new(7));
    repair.on_tick(&mut h.ctx);
    for peer in 1..=4 {
        fence(&mut h, peer);
        assert!(!hears(&mut h, &mut repair, &[peer], 1, false), "after the empty list of {peer}");
    }
    assert!(hears(&mut h, &mut repair, &[1, 2, 3, 4], 1, true));
}

/// The disk is an old copy that no peer has noticed, so it still has its mark.
#[test]
fn a_block_that_a_start_cannot_restore_keeps_counting_although_the_disk_is_marked_whole() {
    let (mut h, mut repair) = wiped([&[block(1)]; 3]);
    h.facts().is_disk_intact = Box::new(|| true);
    for _ in 0..TRIES {
        assert_eq!(wait(&mut h, &mut repair), [block(1)]);
        repair.on_outcome(&mut h.ctx, block(1), Outcome::Failed(Failure::Scarce));
    }
    for _ in 0..3 {
        wait(&mut h, &mut repair);
        assert!(repair.progress(&h.ctx).missing > 0);
    }
    hears(&mut h, &mut repair, &[1, 2, 3], 0, true);
    assert_eq!(repair.progress(&h.ctx).missing, 0, "the proof ends the doubt");
    assert!(!repair.may_have_lost(&h.ctx));
}
