//! When "done" needs a proof, and whose word counts for it.

use super::*;
use crate::{
    availability::serving::ChunkServer,
    jobs::Job,
    reads::{absence::Denials, jobs::ReadsJob, serving::RecordServer},
    repair::{jobs::RepairJob, loss_notice::LossNotice, serving::on_ask_inventory},
    wire::{Found, Message, Purpose},
};
use lattice_consensus::Mode;
use lattice_protocol::{Digest, Entry, Nonce, Signed};

/// Puts a nonce of `validator` on the relay chain, as its fence or its notice would.
fn fence(h: &mut Harness, validator: ValidatorIndex) {
    let nonce = Nonce { validator, number: 1, nonce: Digest::of("loss", &0u64) };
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
        is_marked |= h.jobs().iter().any(|job| matches!(job, Job::Repair(RepairJob::MarkIntact)));
        for (to, message) in h.sent() {
            for peer in to.into_iter().filter(|peer| peers.contains(peer)) {
                match message {
                    Message::AskEpoch => {
                        let whole_after = is_whole.then(|| h.ctx.state.nonce_number(peer));
                        repair.on_epoch(&mut h.ctx, peer, epoch, whole_after);
                    }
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

/// Its disk has the mark, as after a restart, and as an old copy has.
fn just_started(validators: ValidatorIndex) -> Harness {
    let mut h = Harness::new(validators);
    h.ctx.standing.is_start_proven = false;
    h
}

fn after_a_loss(mut h: Harness) -> (Harness, Repair) {
    let mut repair = Repair::default();
    h.facts().disk.is_intact = Box::new(|| false);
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

/// Whether the validator gives an inventory, and each of the two kinds of "I lack it".
fn testifies(h: &mut Harness) -> [bool; 3] {
    let mut server = ChunkServer::default();
    let mut records = RecordServer::default();
    on_ask_inventory(&mut h.ctx, &mut records, 1, None);
    let lists = !h.jobs().is_empty();
    server.on_want(&mut h.ctx, 1, block(1), Purpose::Repair(7), false);
    let is_lost = h.sent().iter().any(|(_, it)| matches!(it, Message::Lost { .. }));
    records.on_lookup(&mut h.ctx, 1, 7, crate::wire::Query::Block(block(1)), false);
    h.jobs();
    let nothing = Message::Found(Found { nonce: 7, record: None, released: false });
    records.on_answer(&mut h.ctx, 1, &nothing);
    [lists, is_lost, !h.sent().is_empty()]
}

#[test]
fn a_validator_is_no_witness_until_the_nonce_of_its_loss_is_final() {
    for mode in [Mode::Starting, Mode::Fenced, Mode::Behind, Mode::Voting] {
        let (mut h, mut notice) = (after_a_loss(Harness::new(7)).0, LossNotice::new(0));
        h.facts().mode = mode;
        notice.on_tick(&mut h.ctx);
        assert_eq!(testifies(&mut h), [false; 3], "{mode:?}");
        if mode != Mode::Fenced {
            h.facts().mode = Mode::Voting;
            notice.on_tick(&mut h.ctx);
        }
        fence(&mut h, 0);
        h.facts().mode = Mode::Voting;
        notice.on_tick(&mut h.ctx);
        assert_eq!(testifies(&mut h), [true; 3], "two repairs must not wait for each other");
    }
}

/// A disk that is an old copy still has its mark, and is fenced only once peers have answered.
#[test]
fn a_validator_that_starts_on_what_may_be_an_old_disk_is_no_witness() {
    let mut h = just_started(7);
    h.facts().mode = Mode::Starting;
    assert_eq!(testifies(&mut h), [false; 3]);
}

/// A quorum says that the relay chain is one block further than this validator's state.
fn trail(h: &mut Harness) {
    let height = h.ctx.state.height() + 1;
    h.facts().ask_height = Box::new(move || Box::new(move || Some(height)));
}

#[test]
fn a_list_proves_nothing_while_the_state_may_lack_the_nonce_of_its_sender() {
    let (mut h, mut repair) = after_a_loss(Harness::new(7));
    trail(&mut h);
    assert!(!hears(&mut h, &mut repair, &[1, 2, 3, 4], 0, false));
    assert!(repair.progress(&h.ctx).missing > 0);
    fence(&mut h, 4);
    assert!(!hears(&mut h, &mut repair, &[1, 2, 3, 4], 1, false));
    assert!(hears(&mut h, &mut repair, &[1, 2, 3, 4], 1, true));
}

#[test]
fn a_block_is_owed_again_if_one_who_lacked_it_turns_out_to_have_lost_its_disk_later() {
    for is_nonce_first in [false, true] {
        let (mut h, mut repair) = wiped([&[block(1)], &[block(1)], &[]]);
        trail(&mut h);
        assert_eq!(wait(&mut h, &mut repair), [block(1)]);
        assert!(Witnesses::takes_lost(&mut h.ctx, 3));
        if is_nonce_first {
            fence(&mut h, 3);
            repair.on_tick(&mut h.ctx);
        }
        repair.on_outcome(&mut h.ctx, block(1), Outcome::Failed(Failure::NotOwed));
        assert!(!is_done(&mut h, &mut repair));
        if !is_nonce_first {
            fence(&mut h, 3);
        }
        assert!(!is_done(&mut h, &mut repair));
        assert!(!repair.put_aside.contains(&block(1)));
        assert!(!Witnesses::takes_lost(&mut h.ctx, 3));
    }
}

#[test]
fn the_lists_that_proved_one_repair_prove_nothing_after_a_second_loss() {
    let (mut h, mut repair) = after_a_loss(Harness::new(4));
    assert!(hears(&mut h, &mut repair, &[1, 2, 3], 0, true));
    h.facts().disk.is_intact = Box::new(|| true);
    repair.on_tick(&mut h.ctx);
    h.facts().disk.is_intact = Box::new(|| false);
    assert!(repair.progress(&h.ctx).missing > 0, "even before the next tick");
    LossNotice::new(0).on_tick(&mut h.ctx);
    assert!(!hears(&mut h, &mut repair, &[], 0, true));
    fence(&mut h, 0);
    assert!(!hears(&mut h, &mut repair, &[], 1, true));
    assert!(hears(&mut h, &mut repair, &[1, 2, 3], 1, true));
}

/// The disk is an old copy that no peer has noticed, so it still has its mark.
#[test]
fn a_block_that_a_start_cannot_restore_keeps_counting_although_the_disk_is_marked_whole() {
    let (mut h, mut repair) = wiped([&[block(1)]; 3]);
    (h.facts().disk.is_intact, h.ctx.standing.is_start_proven) = (Box::new(|| true), false);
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
    assert!(h.ctx.is_whole());
}

/// Of six, this validator and three others may all lack a saved block that the silent two hold.
#[test]
fn a_start_at_which_lists_do_not_come_keeps_counting_until_a_holder_must_have_answered() {
    let (mut h, mut repair) = (just_started(6), Repair::default());
    repair.on_synced(&h.ctx);
    hears(&mut h, &mut repair, &[1, 2, 3], 0, true);
    assert!(repair.progress(&h.ctx).missing > 0);
    hears(&mut h, &mut repair, &[1, 2, 3, 4], 0, true);
    assert_eq!(repair.progress(&h.ctx).missing, 0);
}

/// Of 22, this validator and thirteen others may all lack a saved block that the silent eight hold.
#[test]
fn a_start_is_not_done_on_the_word_of_a_sample_that_may_include_no_holder() {
    let (mut h, mut repair) = (just_started(22), Repair::default());
    repair.on_synced(&h.ctx);
    hears(&mut h, &mut repair, &Vec::from_iter(1..14), 0, true);
    assert!(repair.progress(&h.ctx).missing > 0);
}

/// A liar can keep restarted peers from being whole for a day.
#[test]
fn the_lists_of_peers_whose_word_does_not_count_still_name_blocks_to_restore() {
    let (mut h, mut repair) = after_a_loss(Harness::new(4));
    repair.on_tick(&mut h.ctx);
    (1..4).for_each(|peer| fence(&mut h, peer));
    let mut tried = Vec::new();
    for _ in 0..10 {
        tried.extend(wait(&mut h, &mut repair));
        for (to, message) in h.sent() {
            if let Message::AskInventory { before } = message {
                repair.on_inventory(&mut h.ctx, to[0], before, vec![block(to[0] as u8)], None);
            }
        }
    }
    assert_eq!(tried.len(), 3);
}

/// After an outage the nonces come in several relay blocks. If each waited for all later ones to be
/// whole, they would end one after another.
#[test]
fn peers_that_start_before_the_proof_begins_count_although_they_are_not_whole() {
    let (mut h, mut repair) = after_a_loss(Harness::new(7));
    fence(&mut h, 6);
    for peer in 0..6 {
        fence(&mut h, peer);
        repair.on_tick(&mut h.ctx);
    }
    assert!(!hears(&mut h, &mut repair, &[1, 2, 3, 4], 2, false), "it is still in the old epoch");
    while h.net.state.epoch() < 2 {
        h.net.step(&[]);
    }
    h.follow();
    assert!(hears(&mut h, &mut repair, &[1, 2, 3, 4], 2, false));
}

#[test]
fn a_nonce_of_an_earlier_run_announces_nothing() {
    let (mut h, mut notice) = (just_started(7), LossNotice::new(1));
    notice.on_tick(&mut h.ctx);
    fence(&mut h, 0);
    (0..2).for_each(|_| notice.on_tick(&mut h.ctx));
    assert_eq!(testifies(&mut h), [false; 3]);
    let again = h.submitted();
    assert!(matches!(&again[..], [Entry::Nonce(nonce)] if nonce.body.number == 2));
    h.net.step(&again);
    h.follow();
    notice.on_tick(&mut h.ctx);
    assert_eq!(testifies(&mut h), [true; 3]);
}

#[test]
fn damage_to_a_disk_that_is_not_whole_sends_another_nonce() {
    let (mut h, mut notice) = (just_started(7), LossNotice::new(0));
    notice.on_tick(&mut h.ctx);
    fence(&mut h, 0);
    (0..2).for_each(|_| notice.on_tick(&mut h.ctx));
    assert!(h.submitted().is_empty() && h.ctx.standing.is_loss_announced);
    h.damage_a_chunk();
    (0..2).for_each(|_| notice.on_tick(&mut h.ctx));
    assert!(h.submitted().len() == 1 && !h.ctx.standing.is_loss_announced);
}

#[test]
fn a_start_that_is_not_proven_denies_a_block_to_a_client_but_not_to_a_repair() {
    for is_for_repair in [false, true] {
        let (mut h, mut server) = (just_started(7), ChunkServer::default());
        let mut records = RecordServer::default();
        let purpose = if is_for_repair { Purpose::Repair(7) } else { Purpose::Client(7) };
        server.on_want(&mut h.ctx, 1, block(1), purpose, false);
        let denies = h.sent().iter().any(|(_, it)| matches!(it, Message::Released { .. }));
        records.on_lookup(&mut h.ctx, 1, 7, crate::wire::Query::Block(block(1)), is_for_repair);
        let [Job::Reads(ReadsJob::ReadRecord { may_deny, .. })] = h.jobs()[..] else {
            panic!("no read")
        };
        assert_eq!([denies, may_deny], [!is_for_repair; 2]);
    }
}

#[test]
fn a_late_word_that_a_peer_is_whole_does_not_cover_its_next_loss() {
    let (mut h, mut repair) = after_a_loss(Harness::new(7));
    assert!(!hears(&mut h, &mut repair, &[1, 2, 3], 0, true));
    fence(&mut h, 4);
    repair.on_tick(&mut h.ctx);
    repair.on_epoch(&mut h.ctx, 4, 0, Some(0));
    assert!(!hears(&mut h, &mut repair, &[1, 2, 3, 4], 1, false));
    assert!(hears(&mut h, &mut repair, &[1, 2, 3, 4], 1, true));
}

#[test]
fn a_chunk_that_has_come_no_longer_counts_as_missing() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    repair.on_synced(&h.ctx);
    hears(&mut h, &mut repair, &[1, 2, 3], 0, true);
    repair.expect(&h.ctx, block(1));
    assert_eq!(repair.progress(&h.ctx).missing, 1);
    h.hold(block(1));
    assert_eq!(repair.progress(&h.ctx).missing, 0);
}
