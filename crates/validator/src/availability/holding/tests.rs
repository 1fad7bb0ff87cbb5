use super::*;
use crate::{
    availability::jobs::AvailabilityJob,
    harness::{Block, Harness},
    jobs::Job,
};
use lattice_consensus::Mode;
use lattice_protocol::KeySigned;
use lattice_relay::testing::chain;

const BACKER: ValidatorIndex = 1;

fn delivery(h: &Harness, block: &Block) -> ChunkDelivery {
    let (header, chunk) = (block.header.clone(), h.chunk_of(block, h.ctx.me));
    ChunkDelivery { header, tick: h.ctx.state.tick(), backers: vec![2], chunk }
}

/// Whether the chunk went to the disk.
fn deliver(h: &mut Harness, holder: &mut Holder, delivery: ChunkDelivery) -> bool {
    holder.on_delivery(&mut h.ctx, BACKER, delivery);
    matches!(h.jobs()[..], [Job::Availability(AvailabilityJob::Hold { new: Some(_), .. })])
}

fn sync(h: &mut Harness, holder: &mut Holder, block: &Block) {
    let (held, tick) = (h.hold(block.id), h.ctx.state.tick());
    holder.on_held(&mut h.ctx, tick, block.header.saving(), Some(held));
}

/// A holder whose chunk of a block is on its way to the disk.
fn writing() -> (Harness, Holder, Block) {
    let (mut h, mut holder) = (Harness::new(7), Holder::default());
    let block = h.block(&chain(0), 1000);
    let delivery = delivery(&h, &block);
    assert!(deliver(&mut h, &mut holder, delivery));
    (h, holder, block)
}

#[test]
fn one_write_brings_the_vote_to_every_backer_who_asked_meanwhile() {
    let (mut h, mut holder, block) = writing();
    let again = delivery(&h, &block);
    holder.on_delivery(&mut h.ctx, 3, again);
    assert!(h.ctx.effects.is_empty());

    sync(&mut h, &mut holder, &block);
    let [(to, Message::AvailabilityVote(vote))] = &h.sent()[..] else { panic!("no vote") };
    assert_eq!((&to[..], vote.saving.block), (&[1, 2, 3][..], block.id));
}

/// Bug 1320.
#[test]
fn in_a_shortage_a_chunk_far_beyond_its_chains_grant_is_dropped() {
    let (mut h, mut holder) = (Harness::new(7), Holder::default());
    h.net.idle(lattice_protocol::BUSY_SLOT_MS);
    let slot = h.net.state.busy_slot();
    h.net.step(&[h.net.attested(lattice_protocol::Attestation::Busy { slot })]);
    h.follow();
    let its = h.net.state.chain(&chain(0)).unwrap();
    let last = its.last_allowed().unwrap() + its.deepest_grant();
    for number in [last, last + 1] {
        let mut block = h.block(&chain(0), 1000);
        block.header = h.net.sign(Header { number, ..block.header.body });
        block.id = block.header.body.id();
        let delivery = delivery(&h, &block);
        assert_eq!(deliver(&mut h, &mut holder, delivery), number == last);
    }
}

#[test]
fn a_fenced_validator_keeps_the_chunk_but_does_not_vote() {
    let (mut h, mut holder, block) = writing();
    h.facts().mode = Mode::Fenced;
    sync(&mut h, &mut holder, &block);
    assert!(h.sent().is_empty());
}

#[test]
fn only_the_right_chunk_of_a_producers_block_is_kept_and_only_near_its_tick() {
    let (mut h, mut holder) = (Harness::new(7), Holder::default());
    let (block, other) = (h.block(&chain(0), 1000), h.block(&chain(0), 999));
    let good = delivery(&h, &block);
    let by_a_stranger =
        KeySigned::new(&h.net.validator_set, &h.net.registrar, block.header.body.clone());
    let mut forged = block.header.clone();
    forged.signature = other.header.signature;
    let foreign_chunk = other.encoding.chunk(good.chunk.index.into());
    let bad = [
        ("another validator's", ChunkDelivery { chunk: h.chunk_of(&block, 1), ..good.clone() }),
        ("another block's", ChunkDelivery { chunk: foreign_chunk, ..good.clone() }),
        ("a stranger's", ChunkDelivery { header: by_a_stranger, ..good.clone() }),
        ("a forged header's", ChunkDelivery { header: forged, ..good.clone() }),
        ("a far-off tick's", ChunkDelivery { tick: good.tick + 2, ..good.clone() }),
    ];
    for (whose, delivery) in bad {
        assert!(!deliver(&mut h, &mut holder, delivery), "{whose} chunk was kept");
    }
    assert!(deliver(&mut h, &mut holder, good));
}

#[test]
fn a_vote_is_repeated_only_while_its_chunk_is_still_here() {
    let (mut h, mut holder, block) = writing();
    sync(&mut h, &mut holder, &block);
    h.sent();
    let tick = h.ctx.state.tick();
    holder.on_ask(&mut h.ctx, 4, block.header.saving(), tick);
    assert!(matches!(&h.sent()[..], [(to, Message::AvailabilityVote(_))] if to == &[4]));

    h.lose_chunk(block.id);
    holder.on_ask(&mut h.ctx, 4, block.header.saving(), tick);
    assert!(h.ctx.effects.is_empty());
}

#[test]
fn a_replayed_chunk_is_not_written_again() {
    let (mut h, mut holder) = (Harness::new(7), Holder::default());
    let block = h.block(&chain(0), 1000);
    h.hold(block.id);
    let delivery = delivery(&h, &block);
    holder.on_delivery(&mut h.ctx, BACKER, delivery);
    assert!(matches!(h.jobs()[..], [Job::Availability(AvailabilityJob::Hold { new: None, .. })]));
}

#[test]
fn a_chain_that_floods_is_cut_off_and_its_neighbour_is_not() {
    let (mut h, mut holder) = (Harness::new(7), Holder::default());
    let mut offer = |h: &mut Harness, name, bytes| {
        let delivery = delivery(h, &h.block(&chain(name), bytes));
        deliver(h, &mut holder, delivery)
    };
    assert!((100..200).any(|bytes| !offer(&mut h, 0, bytes)));
    assert_eq!(h.ctx.meters.times_dropped("chain_over_rate"), 1);
    assert!(offer(&mut h, 1, 100));
}

/// How many new votes these peers get, when each asks for a hundred blocks that are held.
fn signed_again(peers: std::ops::Range<u8>) -> usize {
    let (mut h, mut holder) = (Harness::new(7), Holder::default());
    for (peer, number) in peers.flat_map(|peer| (0..100).map(move |number| (peer, number))) {
        let block = BlockId(lattice_protocol::Digest::of("block", &(peer, number)).0);
        h.hold(block);
        let saving = h.saving(block);
        holder.on_ask(&mut h.ctx, peer.into(), saving, 0);
    }
    h.jobs().len()
}

#[test]
fn asking_for_votes_uses_up_a_peers_budget_and_at_most_a_quarter_of_the_room() {
    assert_eq!(signed_again(1..2), 73);
    assert_eq!(signed_again(1..7), MOST_WRITING / 4);
}

/// Whether an ask for the present tick has the holder sign.
fn signs_again(h: &mut Harness, holder: &mut Holder, block: &Block) -> bool {
    let tick = h.ctx.state.tick();
    holder.on_ask(&mut h.ctx, 4, block.header.saving(), tick);
    !h.jobs().is_empty()
}

#[test]
fn a_holder_signs_for_free_for_half_an_hour_and_never_for_a_tick_that_has_lapsed() {
    let (mut h, mut holder, block) = writing();
    sync(&mut h, &mut holder, &block);
    h.net.tick(VOTE_TICKS + 1);
    h.follow();
    h.sent();
    holder.on_ask(&mut h.ctx, 4, block.header.saving(), 0);
    assert!(h.ctx.effects.is_empty());
    h.age(1_799_999);
    assert!(signs_again(&mut h, &mut holder, &block));
    holder.writing.clear();
    h.age(1);
    assert!(!signs_again(&mut h, &mut holder, &block));
    let again = delivery(&h, &block);
    assert!(deliver(&mut h, &mut holder, again), "its chain pays for a second saving");
}

#[test]
fn a_holder_whose_tick_ends_during_the_write_signs_for_both() {
    let (mut h, mut holder, block) = writing();
    let held = h.hold(block.id);
    h.net.tick(1);
    h.follow();
    holder.on_held(&mut h.ctx, 0, block.header.saving(), Some(held));
    let tick = |(_, sent)| if let Message::AvailabilityVote(vote) = sent { vote.tick } else { 9 };
    assert_eq!(Vec::from_iter(h.sent().into_iter().map(tick)), [0, 1]);
}

#[test]
fn on_a_crowded_host_the_first_chunk_is_written_at_once_and_the_next_together() {
    let (mut h, mut holder) = (Harness::new(7), Holder::default());
    h.facts().policy = lattice_policy::Config { chunk_batch_ms: 300, ..Default::default() }.into();
    let written = [1000, 1001, 1002].map(|bytes| {
        let delivery = delivery(&h, &h.block(&chain(0), bytes));
        h.pass(100);
        deliver(&mut h, &mut holder, delivery)
    });
    h.pass(100);
    holder.write_if_due(&mut h.ctx);
    assert_eq!((written, h.jobs().len()), ([true, false, false], 2));
}

/// Bug 4050.
#[test]
fn a_slow_disk_has_only_so_many_bytes_waiting() {
    let (mut h, mut holder) =
        (Harness::of(lattice_relay::testing::Net::new(4, 60), 0), Holder::default());
    let blocks = Vec::from_iter((0..54).map(|of| h.block(&chain(of), 5 << 20)));
    let offer = |h: &mut Harness, holder: &mut Holder, block| {
        h.pass(100);
        let delivery = delivery(h, block);
        deliver(h, holder, delivery)
    };
    let taken = blocks.iter().take_while(|block| offer(&mut h, &mut holder, block)).count();
    assert_eq!(taken, MOST_WRITING_BYTES / h.ctx.code.chunk_len(5 << 20));
    assert_eq!(h.ctx.meters.times_dropped("holding_full"), 1);
    sync(&mut h, &mut holder, &blocks[0]);
    h.sent();
    assert!(offer(&mut h, &mut holder, &blocks[taken]));
}
