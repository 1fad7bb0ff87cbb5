use crate::{
    BlockRecord, Known, Stage,
    disk::ages::{life_ms, slack_ms},
    harness::Harness,
    jobs::Job,
    reads::Reads,
    repair::{Recovery, jobs::RepairJob},
};
use bytes::Bytes;
use lattice_protocol::{Allowance, ChainUpdate, KeySigned, SignedHeader};
use lattice_relay::testing::chain;

/// Offers repair a block that rebuilds at once. Whether it is stored.
fn is_stored(h: &mut Harness, recovery: &mut Recovery, header: SignedHeader) -> bool {
    is_known_stored(h, recovery, Known::unruled(header, Stage::Received))
}

fn is_known_stored(h: &mut Harness, recovery: &mut Recovery, known: Known) -> bool {
    let block = known.header.body.id();
    let mut reads = Reads::new(0);
    recovery.on_known(&mut h.ctx, &mut reads, block, known);
    reads.rebuilds.finish(&block, Ok(Bytes::new()));
    recovery.advance(&mut h.ctx, &mut reads);
    h.sent();
    h.jobs().iter().any(|job| matches!(job, Job::Repair(RepairJob::Restore(..))))
}

#[test]
fn a_chain_gets_no_more_room_through_repair_than_holders_would_give_it() {
    for is_intact in [true, false] {
        let (mut h, mut recovery) = (Harness::new(6), Recovery::new(0));
        h.facts().disk.is_intact = Box::new(move || is_intact);
        let (params, state) = (h.ctx.validator_set.params(), h.ctx.state.clone());
        let (terms, signed) = (state.chain(&chain(0)).unwrap(), h.block(&chain(0), 100).header);
        let advance_ms = if is_intact { slack_ms(params) } else { life_ms(params) };
        let (rate, burst) = (advance_ms * 2 / u64::from(terms.interval_ms), u64::from(terms.burst));
        // Repair has checked the signature by now.
        let stored = (0..2 * rate).take_while(|&number| {
            let mut header = signed.clone();
            header.body.number = number;
            is_stored(&mut h, &mut recovery, header)
        });
        let stored = stored.count() as u64;
        assert!((rate..=rate + 3 * (burst + 2)).contains(&stored), "{stored} blocks of {rate}");

        let other = h.block(&chain(1), 100).header;
        assert!(is_stored(&mut h, &mut recovery, other), "another chain has its own room");
        let retired = KeySigned::new(&h.net.validator_set, &h.net.registrar, signed.body.clone());
        assert!(is_stored(&mut h, &mut recovery, retired), "so have keys that were retired");
        h.pass(terms.interval_ms.into());
        assert!(is_stored(&mut h, &mut recovery, signed));
    }
}

/// A new disk takes every ruling for new, and a block with a ruling is charged to nobody.
#[test]
fn liars_cannot_fill_a_new_disk_with_final_blocks_whose_proofs_are_over() {
    let (mut h, mut recovery) = (Harness::new(6), Recovery::new(0));
    let mut finalize = || {
        let serial = h.net.include(&chain(0));
        let (header, applied) = (h.net.block(serial).header.clone(), h.net.approve(serial));
        BlockRecord { header, proof: Some(h.net.proof(&applied, 0)), timeline: None }
    };
    let records = [finalize(), finalize()];
    h.follow();
    h.ctx.disk.proofs.note_over(&crate::wire::Series::Final(chain(0)), 1);
    let stored = records.map(|record| is_known_stored(&mut h, &mut recovery, record.known(None)));
    assert_eq!(stored, [false, true]);
}

/// Bug 199. One peer that still has the old ruling is enough for a lookup to bring it.
#[test]
fn a_dropped_block_whose_ruling_is_over_is_restored_like_one_that_never_had_any() {
    let (mut h, mut recovery) = (Harness::new(6), Recovery::new(0));
    let serial = h.net.include(&chain(0));
    let header = h.net.block(serial).header.clone();
    let voters = h.net.everyone().filter(|&voter| !h.net.block(serial).has_voted(voter));
    let verdict = [(serial, lattice_protocol::Verdict::Invalid)];
    let votes = Vec::from_iter(voters.map(|voter| h.net.votes(voter, &verdict)));
    let applied = h.net.step(&votes);
    let proof = Some(h.net.proof(&applied, 0));
    let record = BlockRecord { header: header.clone(), proof, timeline: None };
    h.follow();
    h.ctx.disk.proofs.note_over(&crate::wire::Series::Dropped, 1);
    assert!(h.ctx.disk.proofs.has_outlived(record.proof.as_ref().unwrap()));
    let known = record.known(None);
    assert!(is_known_stored(&mut h, &mut recovery, known.clone()), "it is given up");

    while recovery.allowances.has_room(&h.ctx, &header, true) {
        recovery.allowances.charge(&h.ctx, &header);
    }
    assert!(!is_known_stored(&mut h, &mut recovery, known), "nobody pays for it");
}

#[test]
fn blocks_that_were_saved_before_their_chain_was_slowed_are_restored() {
    let (mut h, mut recovery) = (Harness::new(6), Recovery::new(0));
    let (terms, signed) = (h.ctx.state.chain(&chain(0)).unwrap(), h.block(&chain(0), 100).header);
    let allowance = Allowance { interval_ms: 43_200_000, burst: 1, ..terms.allowance() };
    let slow =
        ChainUpdate::SetAllowance { chain: chain(0), sequence: 0, allowance, from_number: None };
    h.net.step(&[h.net.chain_update(&h.net.registrar, slow)]);
    h.follow();
    for number in 0..100 {
        let mut header = signed.clone();
        header.body.number = number;
        assert!(is_stored(&mut h, &mut recovery, header), "block {number}");
    }
}

/// Peer 1 lists a block that is held here, and says that it has just been saved. Whether it is renewed.
fn is_renewed(h: &mut Harness, recovery: &mut Recovery, header: SignedHeader) -> bool {
    let block = header.body.id();
    h.hold(block);
    recovery.repair.on_savings(&h.ctx, 1, &[block], &[(0, u64::MAX), (u16::MAX, 0)]);
    let record = BlockRecord { header, proof: None, timeline: None };
    recovery.on_recalled(&mut h.ctx, &mut Reads::new(0), block, Some(Box::new(record)));
    h.jobs().iter().any(|job| matches!(job, Job::Repair(RepairJob::Renew(_, 1))))
}

#[test]
fn a_liar_renews_no_chunk_on_a_whole_disk_and_after_a_start_only_within_its_chains_room() {
    for is_whole in [true, false] {
        let (mut h, mut recovery) = (Harness::new(4), Recovery::new(0));
        h.ctx.standing.is_start_proven = is_whole;
        recovery.repair.on_synced(&h.ctx);
        recovery.repair.on_tick(&mut h.ctx);
        let signed = h.block(&chain(0), 100).header;
        assert_eq!(is_renewed(&mut h, &mut recovery, signed.clone()), !is_whole);

        let mut other = signed.clone();
        other.body.number += 1;
        while recovery.allowances.has_room(&h.ctx, &signed, true) {
            recovery.allowances.charge(&h.ctx, &signed);
        }
        assert!(!is_renewed(&mut h, &mut recovery, other));
    }
}

/// A new disk among `size` validators has used up a chain's room. So many peers then list one more
/// block of that chain, each when repair has dealt with the list before. Whether it is stored.
fn is_stored_without_room(size: u16, listers: u16) -> bool {
    let (mut h, mut recovery) = (Harness::new(size), Recovery::new(0));
    h.facts().disk.is_intact = Box::new(|| false);
    let header = h.block(&chain(0), 100).header;
    while recovery.allowances.has_room(&h.ctx, &header, true) {
        recovery.allowances.charge(&h.ctx, &header);
    }
    (1..=listers).any(|peer| {
        recovery.repair.on_listed_again(&h.ctx, peer, header.body.id());
        is_stored(&mut h, &mut recovery, header.clone())
    })
}

/// Bug 198.
#[test]
fn a_block_that_two_thirds_hold_is_restored_although_its_chain_has_no_room() {
    for (size, others) in [(4, 2), (6, 3), (600, 399)] {
        assert!(is_stored_without_room(size, others), "among {size}");
        assert!(!is_stored_without_room(size, others - 1), "too few among {size} will do");
    }
}

/// Of the 400 who signed for it, one has lost its disk and 200 lie.
#[test]
#[should_panic(expected = "it stays in doubt")] // Open bug 198.
fn a_saved_block_without_room_is_restored_although_a_third_deny_it() {
    assert!(is_stored_without_room(600, 199), "it stays in doubt");
}
