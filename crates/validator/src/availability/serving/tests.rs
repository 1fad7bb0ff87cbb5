use super::*;
use crate::{
    availability::jobs::AvailabilityJob,
    harness::Harness,
    jobs::Job,
    reads::{jobs::ReadsJob, serving::RecordServer},
    repair::serving::on_ask_pages,
    wire::Query,
};
use lattice_relay::testing::chain;

/// Asks for a block that is on disk and not in the cache. Whether that began a read.
fn reads(h: &mut Harness, server: &mut ChunkServer, from: ValidatorIndex, block: BlockId) -> bool {
    h.hold(block);
    server.on_want(&mut h.ctx, from, block, Purpose::Approval, false);
    matches!(h.jobs()[..], [Job::Availability(AvailabilityJob::ReadChunk(read))] if read == block)
}

#[test]
fn one_read_serves_all_who_wait_and_only_a_pending_blocks_chunk_is_cached() {
    let (mut h, mut server) = (Harness::new(7), ChunkServer::default());
    let (pending, old) = (h.block(&chain(0), 1000), h.block(&chain(1), 1000));
    h.include(&pending);
    for (block, is_read_again) in [(pending, false), (old, true)] {
        assert!(reads(&mut h, &mut server, 1, block.id));
        assert!(!reads(&mut h, &mut server, 2, block.id));
        let chunk = h.chunk_of(&block, 0);
        server.on_read(&mut h.ctx, block.id, Some(chunk));
        assert!(matches!(&h.sent()[..], [(to, Message::Chunk { .. })] if to == &[1, 2]));
        assert_eq!(reads(&mut h, &mut server, 3, block.id), is_read_again);
        assert_eq!(h.sent().is_empty(), is_read_again);
    }
}

#[test]
fn a_peer_that_fills_the_reads_gets_silence_and_another_still_has_a_place() {
    let (mut h, mut server) = (Harness::new(7), ChunkServer::default());
    let begun = (0..100).filter(|&n| reads(&mut h, &mut server, 1, BlockId([n; 32]))).count();
    assert_eq!(begun, MOST_READS);
    assert!(h.sent().is_empty(), "a chunk that is here must never be denied");
    assert!(reads(&mut h, &mut server, 2, BlockId([200; 32])));
}

#[test]
fn a_peer_that_spends_one_budget_keeps_the_others() {
    let (mut h, mut server) = (Harness::new(7), ChunkServer::default());
    let mut records = RecordServer::default();
    let mut is_answered = |h: &mut Harness, purpose| {
        server.on_want(&mut h.ctx, 1, BlockId::ZERO, purpose, false);
        !h.sent().is_empty()
    };
    assert!((0..10_000).any(|_| !is_answered(&mut h, Purpose::Client(0))));
    assert!(is_answered(&mut h, Purpose::Approval));
    records.on_lookup(&mut h.ctx, 1, 0, Query::Block(BlockId::ZERO));
    assert!(matches!(h.jobs()[..], [Job::Reads(ReadsJob::ReadRecord { .. })]));
}

#[test]
fn a_rebuild_hears_of_a_release_only_if_the_chunk_is_missing() {
    let (mut h, mut server) = (Harness::new(7), ChunkServer::default());
    let [kept, lapsed, missing] = [1, 2, 3].map(|n| BlockId([n; 32]));
    h.hold(kept);
    // The relay chain may have stalled, so a chunk is owed until it is pruned.
    h.hold_until(lapsed, 0);
    let released = [kept, lapsed, missing].map(|block| {
        server.on_want(&mut h.ctx, 1, block, Purpose::Client(9), false);
        h.sent().iter().any(|(_, sent)| matches!(sent, Message::Released { rebuild: 9, .. }))
    });
    assert_eq!(released, [false, false, true]);
}

#[test]
fn a_validator_that_is_behind_says_nothing_of_a_final_block() {
    let (mut h, mut records) = (Harness::new(7), RecordServer::default());
    let serial = h.net.include(&chain(0));
    h.net.approve(serial);
    records.on_lookup(&mut h.ctx, 1, 0, Query::Final(chain(0), 1));
    assert!(h.ctx.effects.is_empty());
    h.follow();
    records.on_lookup(&mut h.ctx, 1, 0, Query::Final(chain(0), 1));
    assert!(matches!(h.jobs()[..], [Job::Reads(ReadsJob::ReadRecord { from: 1, .. })]));
}

#[test]
fn reads_of_old_chunks_leave_room_for_a_pending_blocks() {
    let (mut h, mut server) = (Harness::new(7), ChunkServer::default());
    let pending = h.block(&chain(0), 1000);
    h.include(&pending);
    let old = (0..100).filter(|&number| reads(&mut h, &mut server, 1, BlockId([number; 32])));
    assert_eq!(old.count(), MOST_READS);
    assert!(reads(&mut h, &mut server, 1, pending.id));
}

#[test]
fn a_peer_has_a_budget_of_pages() {
    let (mut h, mut records) = (Harness::new(7), RecordServer::default());
    let page = Message::Pages(Vec::new());
    for _ in 0..300 {
        on_ask_pages(&mut h.ctx, &mut records, 1, 0);
        h.jobs().iter().for_each(|_| records.on_answer(&mut h.ctx, 1, &page));
    }
    assert_eq!(h.sent().len(), 40);
}

#[test]
fn a_validator_that_is_not_whole_answers_and_denies_nothing() {
    use lattice_consensus::Mode;
    for (mode, is_intact) in [(Mode::Voting, false), (Mode::Starting, true), (Mode::Fenced, true)] {
        let (mut h, mut server) = (Harness::new(7), ChunkServer::default());
        let mut records = RecordServer::default();
        (h.facts().mode, h.facts().disk.is_intact) = (mode, Box::new(move || is_intact));
        server.on_want(&mut h.ctx, 1, BlockId::ZERO, Purpose::Repair(9), false);
        assert!(matches!(h.sent()[..], [(_, Message::Lost { .. }), (_, Message::Lack { .. })]));
        records.on_lookup(&mut h.ctx, 1, 0, Query::Block(BlockId::ZERO));
        assert!(matches!(h.jobs()[..], [Job::Reads(ReadsJob::ReadRecord { may_deny: false, .. })]));
    }
}
