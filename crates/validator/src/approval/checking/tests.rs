use super::*;
use crate::{
    harness::{Block, Harness},
    wire::Message,
};
use lattice_policy::Config;
use lattice_relay::testing::chain;

/// Too large to be fetched whole. At 31 validators it has 11 data chunks.
const BUNDLE_BYTES: usize = 11 * CHUNK_BYTES;
const CHUNK_BYTES: usize = 16 << 10;

/// A checker that owes two chains a verdict each, with room on its link for 15 chunks.
fn called(shares: [Share; 2]) -> (Harness, Checker, [Block; 2]) {
    let (mut h, mut checker) = (Harness::new(31), Checker::default());
    h.facts().policy = Arc::new(Config {
        least_window_bytes: 15 * CHUNK_BYTES,
        window_gain_percent: 0,
        ..Config::default()
    });
    let blocks = [0, 1].map(|index| h.block(&chain(index), BUNDLE_BYTES));
    blocks.iter().for_each(|block| h.include(block));
    let owed = |(pending, share): (&Arc<Pending>, Share)| Owed {
        pending: pending.clone(),
        share,
        rank: pending.serial,
        drawn: true,
        called: true,
    };
    let owed = h.ctx.state.pending().zip(shares).map(owed).collect();
    checker.reconcile(&mut h.ctx, owed);
    (h, checker, blocks)
}

/// Those who were asked for a chunk of each block since the last call.
fn asked(h: &mut Harness, blocks: &[Block; 2]) -> [Vec<ValidatorIndex>; 2] {
    let mut asked = [Vec::new(), Vec::new()];
    for (to, message) in h.sent() {
        let Message::Want { block, .. } = message else { panic!("{message:?}") };
        asked[usize::from(block == blocks[1].id)].extend(to);
    }
    asked
}

fn answer(h: &mut Harness, checker: &mut Checker, block: &Block, holders: &[ValidatorIndex]) {
    for &holder in holders {
        let chunk = h.chunk_of(block, holder);
        checker.on_chunk(&mut h.ctx, holder, block.id, &chunk);
    }
}

#[test]
fn each_chunk_that_comes_makes_room_for_one_request() {
    let (mut h, mut checker, blocks) = called([Share::Approval; 2]);
    let [first, second] = asked(&mut h, &blocks);
    assert_eq!((first.len(), second.len()), (11, 4));
    answer(&mut h, &mut checker, &blocks[0], &first[..3]);
    assert_eq!(asked(&mut h, &blocks).map(|asked| asked.len()), [0, 3]);
}

#[test]
fn silent_holders_do_not_keep_the_window() {
    let (mut h, mut checker, blocks) = called([Share::Approval; 2]);
    let [first, _] = asked(&mut h, &blocks);
    h.pass(1000);
    checker.on_tick(&mut h.ctx);
    let [others, _] = asked(&mut h, &blocks);
    assert!(others.len() == 15 && others.iter().all(|holder| !first.contains(holder)));
}

#[test]
fn an_earlier_approval_leaves_a_dispute_two_thirds_of_the_window() {
    let (mut h, _, blocks) = called([Share::Approval, Share::Dispute]);
    assert_eq!(asked(&mut h, &blocks)[1].len(), 10);
}

#[test]
fn a_check_that_is_no_longer_owed_gives_its_room_to_the_next() {
    let (mut h, mut checker, blocks) = called([Share::Approval; 2]);
    h.sent();
    let second = checker.tasks.get(&blocks[1].id).unwrap().owed.pending.clone();
    let owed = Owed { pending: second, share: Share::Approval, rank: 1, drawn: true, called: true };
    checker.reconcile(&mut h.ctx, vec![owed]);
    assert_eq!(asked(&mut h, &blocks).map(|asked| asked.len()), [0, 7]);
}
