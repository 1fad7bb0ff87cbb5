use super::*;
use crate::{
    availability::{Availability, distribution::Distribution, fetch::Fetch},
    harness::{Block, Harness},
    wire::Purpose,
};
use lattice_protocol::encode;
use lattice_relay::testing::{Net, chain};
use std::sync::LazyLock;

/// A check needs 34 chunks, and four make a parcel.
static NET: LazyLock<Net> = LazyLock::new(|| Net::new(100, 1));

fn start() -> (Harness, Block, Vec<Parcel>) {
    let mut h = Harness::of(NET.clone(), 0);
    let block = h.block(&chain(0), 90_000);
    let parcels = of(&h.ctx, &block.header.body);
    h.facts().me = (0..100).find(|&one| parcels.iter().all(|it| it.depot != one)).unwrap();
    (h, block, parcels)
}

fn chunks(block: &Block, parcel: &Parcel) -> ChunkRun {
    block.encoding.run(parcel.chunks.clone())
}

fn fetch(h: &mut Harness, block: &Block) -> Fetch {
    Fetch::start(&mut h.ctx, block.header.body.clone(), Purpose::Approval, vec![])
        .with_depots(&h.ctx)
}

/// The depots and the holders who are asked after this time.
fn asked(h: &mut Harness, fetch: &mut Fetch, ms: u64) -> [Vec<ValidatorIndex>; 2] {
    h.pass(ms);
    fetch.on_tick(&mut h.ctx);
    fetch.ask(&mut h.ctx, usize::MAX);
    let mut asked = [vec![], vec![]];
    for (to, message) in h.sent() {
        asked[usize::from(matches!(message, Message::Want { .. }))].extend(to);
    }
    asked
}

/// Whether the answers of these depots and holders complete the bundle.
fn rebuilds(
    h: &mut Harness,
    fetch: &mut Fetch,
    block: &Block,
    (parcels, holders): (&[Parcel], &[ValidatorIndex]),
) -> bool {
    let enough =
        parcels.iter().find_map(|it| fetch.on_parcel(&mut h.ctx, it.depot, &chunks(block, it)));
    let own = Vec::from_iter(holders.iter().map(|&one| (one, h.chunk_of(block, one))));
    let enough =
        enough.or_else(|| own.iter().find_map(|it| fetch.on_chunk(&mut h.ctx, it.0, &it.1)));
    let (root, length) = (block.encoding.root(), block.bundle.len());
    enough.is_some_and(|all| h.ctx.code.rebuild(&root, length, &all).unwrap() == block.bundle)
}

#[test]
fn a_check_asks_only_depots_and_can_do_without_any_one_of_them() {
    let (mut h, block, parcels) = start();
    for missing in 0..parcels.len() {
        let (mut fetch, mut others) = (fetch(&mut h, &block), parcels.clone());
        assert_eq!(asked(&mut h, &mut fetch, 0).map(|all| all.len()), [10, 0]);
        let lacking = others.remove(missing).depot;
        fetch.on_parcel(&mut h.ctx, lacking, &ChunkRun::default());
        assert!(rebuilds(&mut h, &mut fetch, &block, (&others, &[])));
        assert!(!h.ctx.peers.score(lacking).0, "its backer may be to blame");
    }
}

#[test]
fn holders_make_up_for_false_parcels_at_once() {
    let (mut h, block, parcels) = start();
    let mut fetch = fetch(&mut h, &block);
    asked(&mut h, &mut fetch, 0);
    let [mut damaged, mut short] = [0, 1].map(|at| chunks(&block, &parcels[at]));
    damaged.data = short.data.clone();
    short.data.truncate(64);
    for (parcel, lie) in parcels.iter().zip([damaged, short, chunks(&block, &parcels[3])]) {
        fetch.on_parcel(&mut h.ctx, parcel.depot, &lie);
        assert!(fetch.gathered() == 0 && h.ctx.peers.score(parcel.depot).0);
    }
    let [_, holders] = asked(&mut h, &mut fetch, 0);
    assert!(rebuilds(&mut h, &mut fetch, &block, (&parcels[3..], &holders)));
}

#[test]
fn after_silent_depots_have_held_up_one_check_the_next_go_to_the_holders_for_a_while() {
    let (mut h, block, parcels) = start();
    let mut first = fetch(&mut h, &block);
    asked(&mut h, &mut first, 0);
    assert!(!rebuilds(&mut h, &mut first, &block, (&parcels[3..], &[])));
    let [_, holders] = asked(&mut h, &mut first, 400);
    assert!(rebuilds(&mut h, &mut first, &block, (&[], &holders)));
    let suspects = Vec::from_iter(h.net.everyone().filter(|&one| h.ctx.peers.score(one).0));
    assert!(suspects.len() == 3 && parcels[..3].iter().all(|it| suspects.contains(&it.depot)));
    let depots = [0, 30_000].map(|ms| {
        h.pass(ms);
        let mut next = fetch(&mut h, &block);
        asked(&mut h, &mut next, 0)[0].len()
    });
    assert_eq!(depots, [0, parcels.len() - 3]);
}

#[test]
fn the_backers_stock_each_depot_once_after_all_chunks_and_within_one_flight() {
    let (mut h, block, _) = start();
    let mut stocked = Vec::new();
    for backer in 0..3 {
        h.facts().me = backer;
        let (header, encoding) = (block.header.clone(), block.encoding.clone());
        let mut spread = Distribution::start(&mut h.ctx, header, encoding, vec![0, 1, 2], &[]);
        (0..2).for_each(|_| spread.on_tick(&mut h.ctx, true));
        let sent = h.sent().into_iter();
        for (to, stock) in sent.skip_while(|(_, sent)| matches!(sent, Message::ChunkDelivery(_))) {
            assert!(matches!(stock, Message::Stock { .. }), "a chunk after a parcel");
            assert!(encode(&stock).len() < h.ctx.policy.first_flight_bytes);
            stocked.push(to[0]);
        }
    }
    let mut all = Vec::from_iter(of(&h.ctx, &block.header.body).into_iter().map(|it| it.depot));
    [&mut all, &mut stocked].into_iter().for_each(|it| it.sort());
    assert_eq!(stocked, all);
}

#[test]
fn a_depot_keeps_only_its_own_parcel_of_a_block_whose_chunk_it_holds() {
    let ((mut h, block, parcels), mut depot) = (start(), Availability::default());
    h.facts().me = parcels[0].depot;
    let mut served_after = |h: &mut Harness, run: &ChunkRun| {
        let (header, width, run) =
            (Box::new(block.header.body.clone()), Width::Narrow, run.clone());
        depot.on_message(&mut h.ctx, 1, Message::Stock { header, width, run });
        let want = Message::WantParcel { block: block.id, width, purpose: Purpose::Approval };
        depot.on_message(&mut h.ctx, 2, want);
        let Some((_, Message::Parcel { run, .. })) = h.sent().pop() else { panic!("no answer") };
        run
    };
    let [own, anothers] = [0, 1].map(|at| chunks(&block, &parcels[at]));
    let mut damaged = own.clone();
    damaged.data = anothers.data.clone();
    assert_eq!(served_after(&mut h, &own), ChunkRun::default());
    h.hold(block.id);
    assert!([&anothers, &damaged].iter().all(|lie| served_after(&mut h, lie).data.is_empty()));
    assert!([&own, &damaged].iter().all(|next| served_after(&mut h, next) == own));
}

#[test]
fn depots_are_shunned_ever_longer_until_they_complete_a_fetch() {
    let (mut h, block, parcels) = start();
    let pauses_ms = [0; 4].map(|_| {
        let now = h.ctx.now;
        (0..2).for_each(|_| h.ctx.link.shun_depots(now));
        h.pass(30_000);
        (now..).find(|&at| h.ctx.link.trusts_depots(at)).unwrap() - now
    });
    assert_eq!(pauses_ms, [1000, 4000, 16_000, 30_000]);
    let mut fetch = fetch(&mut h, &block);
    asked(&mut h, &mut fetch, 0);
    assert!(rebuilds(&mut h, &mut fetch, &block, (&parcels, &[])) && h.ctx.link.shun_ms == 0);
}

/// Bugs 560 and 745.
#[test]
fn a_starved_checker_takes_the_whole_bundle_and_waits_no_longer_for_it() {
    for is_starved in [false, true] {
        let (mut h, block, _) = start();
        let now = h.ctx.now;
        (0..=u8::from(is_starved)).for_each(|_| h.ctx.overload.on_late_waking(now));
        assert_eq!(h.ctx.fetched_whole(68_000), is_starved);
        let header = block.header.body.clone();
        let mut fetch = Fetch::start(&mut h.ctx, header, Purpose::Approval, vec![99]);
        h.sent();
        let asks_holders = [600, 100].map(|ms| !asked(&mut h, &mut fetch, ms)[1].is_empty());
        assert_eq!(asks_holders, [false, true]);
    }
}
