//! Scripted attacks. In each, the checker watches every other promise too.

use borsh::BorshDeserialize;
use lattice_adversary::Behaviour::{self, ApproveBlindly, BackInvalid, BadEncoding, FalseDispute};
use lattice_consensus::wire::ConsensusMessage;
use lattice_net::Lane;
use lattice_protocol::{Entry, RelayBlock, RulingKind, ValidatorIndex, decode};
use lattice_relay::Pending;
use lattice_sim::{Fate, Flaw, Packet, Setup, Truth, World, simulate};
use lattice_validator::wire::Message;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

pub const COLLUDING: [Behaviour; 3] = [BackInvalid, BadEncoding, ApproveBlindly];

/// The first third of the validators, rounded down, are liars.
fn with_liars(validators: ValidatorIndex, behaviours: &[Behaviour]) -> Setup {
    let liars = (0..validators / 3).map(|liar| (liar, behaviours.to_vec())).collect();
    Setup { liars, ..Setup::new(1, validators) }
}

/// Holds back every packet with such an entry, even inside a leader's proposal.
pub fn hold_back(world: &World, unwelcome: impl Fn(&Entry) -> bool + Send + 'static) {
    let entries = |packet: &Packet| match ConsensusMessage::decode(&packet.bytes)? {
        ConsensusMessage::Entries(entries) => Some(entries),
        ConsensusMessage::Block(block) => Some(decode::<RelayBlock>(&block).ok()?.entries),
        // These blocks are so small that one piece is all of a block.
        ConsensusMessage::Piece { piece, .. } => {
            Some(RelayBlock::deserialize(&mut &piece.chunk.data[..]).ok()?.entries)
        }
        _ => None,
    };
    world.net().surrender(move |packet| {
        let entries = (packet.lane == Lane::Log).then(|| entries(packet)).flatten();
        if entries.iter().flatten().any(&unwelcome) { Fate::Hold } else { Fate::Deliver }
    });
}

/// The last validator is always honest.
fn pending(world: &World, truth: &Truth) -> Option<Arc<Pending>> {
    let last = world.validator_set().thresholds().indices().last()?;
    world.handle(last)?.state().pending_block(&truth.id()).cloned()
}

async fn expect_thrown_out(world: &mut World, truth: &Truth) {
    let invalid = |w: &World| w.checker().ending(truth.id()) == Some(Some(RulingKind::Invalid));
    world.expect("the block is found invalid", 120_000, invalid).await;
    world.require(world.checker().tally().disabled >= 2, "its backers are disabled");
    world.finalize_one(0).await;
}

/// The attack that beats "enough announced checkers, none objecting".
fn silence_the_honest(validators: ValidatorIndex, for_ms: u64) {
    let third = validators / 3;
    simulate(&with_liars(validators, &COLLUDING), async |world| {
        hold_back(world, move |entry| match entry {
            Entry::Votes(votes) => votes.body.validator >= third,
            _ => false,
        });
        let approvers = Arc::new(Mutex::new(BTreeSet::new()));
        let heard = approvers.clone();
        world.net().tap(move |from, lane, bytes| {
            if lane == Lane::Duty && matches!(decode(bytes), Ok(Message::Approvals(_))) {
                heard.lock().insert(from);
            }
        });
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.include(0, &truth).await;
        let (included_ms, height) = (world.now_ms(), world.checker().height());
        world.run_for(for_ms).await;
        let approvals = approvers.lock().len();
        let (ms, heights) = (world.now_ms() - included_ms, world.checker().height() - height);
        println!("{validators} validators: {ms} ms and {heights} heights after its inclusion");
        world
            .require(approvals == usize::from(third) && heights >= 5, "every liar has approved it");
        world.require(world.checker().tally().disputes == 0, "no accusation got through");
        world.net().release();
        expect_thrown_out(world, &truth).await;
    })
    .unwrap();
}

#[test]
fn a_third_that_also_holds_the_network_finalizes_no_invalid_block() {
    silence_the_honest(6, 120_000);
    silence_the_honest(7, 60_000);
}

#[test]
#[ignore = "long"]
fn nor_does_it_among_120_validators() {
    silence_the_honest(120, 120_000);
}

fn throws_out(flaw: Flaw) {
    simulate(&with_liars(7, &COLLUDING), async |world| {
        let truth = world.producers[0].make(world.producers[0].tip(), Some(flaw));
        world.include(0, &truth).await;
        expect_thrown_out(world, &truth).await;
        world.expect_intact(6, &truth).await;
    })
    .unwrap();
}

#[test]
fn a_wrong_head_is_thrown_out() {
    throws_out(Flaw::WrongHead);
}

#[test]
fn a_bad_encoding_is_thrown_out() {
    throws_out(Flaw::BadEncoding);
}

/// Two thirds of 7 is 5, so the dispute ends only if two vote who have never seen the block.
#[test]
fn the_votes_of_a_third_sway_nobody_and_one_more_sways_those_who_cannot_check() {
    let blind_from = |world: &World, first| {
        world.net().surrender(move |packet| match decode(&packet.bytes) {
            Ok(Message::Chunk { .. } | Message::Whole { .. }) if packet.to >= first => Fate::Lose,
            _ => Fate::Deliver,
        });
    };
    simulate(&with_liars(7, &COLLUDING), async |world| {
        blind_from(world, 3);
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.include(0, &truth).await;
        world.run_for(20_000).await;
        let dispute = pending(world, &truth).and_then(|block| block.dispute.clone());
        let votes = dispute.map(|dispute| (dispute.valid.len(), dispute.invalid.len()));
        world.require(votes == Some((2, 1)), "only the liars and the accuser have voted");
        blind_from(world, 5);
        expect_thrown_out(world, &truth).await;
    })
    .unwrap();
}

#[test]
fn a_forged_parent_head_never_reaches_the_log() {
    simulate(&with_liars(7, &COLLUDING), async |world| {
        world.finalize_one(0).await;
        let producer = world.producers[0].clone();
        let forged = producer.make(producer.tip(), Some(Flaw::ForgedParent));
        // Two numbers ahead, backers cannot know the parent, so only the relay chain can refuse it.
        let parent = producer.make(producer.tip(), None);
        let early = producer.make(parent.header.body.tip(), Some(Flaw::ForgedParent));
        producer.hand_in(&early);
        producer.hand_in(&forged);
        world.run_heights(4).await;
        world.include(0, &parent).await;
        world.run_heights(6).await;
        let saved = world.checker().saved().iter().any(|truth| truth.id() == early.id());
        let included = [forged, early].iter().any(|one| world.checker().ending(one.id()).is_some());
        world.require(saved && !included, "the forgery is saved, and goes no further");
    })
    .unwrap();
}

#[test]
fn a_false_dispute_holds_a_block_until_it_is_lost_and_costs_only_the_accuser() {
    let setup = Setup { liars: vec![(0, vec![FalseDispute])], ..Setup::new(1, 7) };
    simulate(&setup, async |world| {
        // Validator 1 neither checks nor votes, and that is no offence (R9).
        world.machine(1).kill();
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        // With one vote short of two thirds the dispute stays open, though the block is approved.
        hold_back(world, |entry| matches!(entry, Entry::Votes(votes) if votes.body.validator == 5));
        world.include(0, &truth).await;
        world.run_for(20_000).await;
        let held = pending(world, &truth).is_some_and(|one| one.approved && one.is_disputed());
        world.require(held, "the block is approved, and waits for its dispute");
        world.net().release();
        world.expect("it is final", 60_000, |w| w.checker().is_final(truth.id())).await;
        let tally = world.checker().tally();
        world.require((tally.upheld, tally.disabled) == (1, 1), "the accuser alone is disabled");
    })
    .unwrap();
}
