//! Bug 560: how a validator that is behind fetches, in a large network.

use super::{tests::owed_for, *};
use crate::{
    approval::tests::{first_round, voter},
    harness::{Block, Harness},
    wire::Message,
};
use lattice_policy::{Config, window::Window};
use lattice_relay::testing::{Net, chain};
use std::sync::LazyLock;

/// A check needs 67 chunks, and asks for a few more.
static NET: LazyLock<Net> = LazyLock::new(|| Net::new(200, 4));
/// Three of its chunks fit one answer.
const BUNDLE_BYTES: usize = 67 * 18_000;

/// A checker with the smallest window.
fn start(is_overloaded: bool) -> (Harness, Checker) {
    let mut h = Harness::of(NET.clone(), 0);
    let smallest = Config { first_window_bytes: 1, ..Config::default() };
    h.ctx.link.window = Window::new(&smallest);
    if is_overloaded {
        let now = h.ctx.now;
        h.ctx.overload.on_sign(now);
    }
    (h, Checker::default())
}

fn call(h: &mut Harness, checker: &mut Checker, chains: std::ops::Range<usize>) -> Vec<Block> {
    let blocks = Vec::from_iter(chains.map(|index| h.block(&chain(index), BUNDLE_BYTES)));
    blocks.iter().for_each(|block| h.include(block));
    let owed = owed_for(h, &[], 0);
    checker.reconcile(&mut h.ctx, owed);
    blocks
}

/// The blocks that each holder has been asked for since the last call.
fn asked(h: &mut Harness) -> BTreeMap<ValidatorIndex, Vec<BlockId>> {
    let mut asked = BTreeMap::<_, Vec<_>>::new();
    for (to, message) in h.sent() {
        let Message::Want { block, .. } = message else { panic!("{message:?}") };
        to.into_iter().for_each(|holder| asked.entry(holder).or_default().push(block));
    }
    asked
}

/// Answers until nothing more is asked. Gives the number of packets, and of the requests in them.
fn serve(h: &mut Harness, checker: &mut Checker, blocks: &[Block]) -> (usize, usize) {
    let (mut packets, mut requests) = (0, BTreeSet::new());
    while let Some(round) = Some(asked(h)).filter(|round| !round.is_empty()) {
        packets += round.len();
        for (holder, wanted) in round {
            for id in wanted {
                assert!(requests.insert((holder, id)), "{holder} was asked twice");
                let chunk = h.chunk_of(blocks.iter().find(|it| it.id == id).unwrap(), holder);
                checker.on_chunk(&mut h.ctx, holder, id, &chunk);
            }
            checker.settle(&mut h.ctx);
        }
    }
    (packets, requests.len())
}

#[test]
fn an_overloaded_checker_fetches_three_blocks_with_the_packets_of_one() {
    let [calm, overloaded] = [false, true].map(|is_overloaded| {
        let (mut h, mut checker) = start(is_overloaded);
        let blocks = call(&mut h, &mut checker, 0..3);
        let sent = serve(&mut h, &mut checker, &blocks);
        assert_eq!(h.ctx.scheduler.count(), 3);
        sent
    });
    assert!(calm.0 >= 2 * 67, "{calm:?}");
    assert!(overloaded.0 < 75 && overloaded.1 == 3 * overloaded.0, "{overloaded:?}");
}

#[test]
fn company_takes_nothing_from_the_first_fetch_and_fits_one_answer() {
    let (mut h, mut checker) = start(true);
    let blocks = call(&mut h, &mut checker, 0..4);
    let (asked, first_three) = (asked(&mut h), [0, 1, 2].map(|nth| blocks[nth].id));
    assert_eq!(asked.len(), 67_usize.div_ceil(h.ctx.policy.fetch_rounds));
    assert!(asked.values().all(|wanted| *wanted == first_three));
}

/// Queues so many checks for the workers, all due at this time.
fn queue(h: &mut Harness, count: u64, due_ms: u64) {
    let header = h.net.header(&chain(3), 0);
    let rules = h.ctx.state.chain(&header.chain).unwrap().rules_at(header.number).clone();
    let case = Case::new(&h.ctx.state, header, rules, Source::Whole(Bytes::new()));
    for check in 0..count {
        let owner = Owner::HandIn(check);
        h.ctx.queue_check(owner, Share::Approval, Lane::OnTime, due_ms, case.clone());
    }
}

#[test]
fn a_lone_fetch_awaits_company_only_while_the_workers_have_a_queue_and_not_for_long() {
    for queued in [0, 5] {
        let (mut h, mut checker) = start(true);
        queue(&mut h, queued, 100_000);
        call(&mut h, &mut checker, 0..1);
        assert_eq!(asked(&mut h).is_empty(), queued > 0);
        h.pass(h.ctx.policy.company_ms);
        checker.on_tick(&mut h.ctx);
        assert!(!asked(&mut h).is_empty());
    }
}

#[test]
fn a_block_is_not_fetched_while_its_check_would_be_far_back_in_the_queue() {
    let (mut h, mut checker) = start(true);
    queue(&mut h, 1000, 100_000);
    let mut owed = owed_for(&mut h, &[0, 1], 1000);
    owed[1].rank = 200_000;
    checker.reconcile(&mut h.ctx, owed);
    assert_eq!(checker.begun(), [0]);
    (1..1000).for_each(|check| h.ctx.scheduler.remove(Owner::HandIn(check)));
    checker.on_tick(&mut h.ctx);
    assert_eq!(checker.begun(), [0, 1]);
}

#[test]
fn others_of_the_group_are_asked_for_a_whole_bundle_in_place_of_suspect_backers() {
    let (mut h, _) = start(false);
    let pending = owed_for(&mut h, &[0], 1000).remove(0).pending;
    let mut group = h.ctx.state.backers(&h.ctx.validator_set, &chain(0));
    group.retain(|member| !pending.backers.contains(member));
    pending.backers.into_iter().for_each(|backer| h.ctx.peers.suspect(backer));
    let sources = BTreeSet::from_iter(whole_sources(&h.ctx, &pending));
    assert_eq!(sources, BTreeSet::from([group[0], group[1]]));
}

#[test]
fn later_rounds_of_a_dispute_wait_longer_only_at_a_validator_that_is_short_of_cpu() {
    let (mut h, _) = start(false);
    let serial = h.net.include(&chain(0));
    h.net.draw(serial);
    h.net.step(&[h.net.votes(199, &[(serial, Verdict::Invalid)])]);
    let (first, policy) = (first_round(&h.net), &h.ctx.policy);
    let is_second = |&it: &_| lattice_policy::participation::round(policy, first, it) == 1;
    let me = h.net.tranches(serial).iter().position(is_second).unwrap();
    let mut h = Harness::of(h.net, me as u16);
    let is_called_after = |h: &mut Harness, ms| {
        h.net.idle(ms);
        h.follow();
        let now = h.ctx.now;
        h.ctx.overload.on_sign(now);
        crate::approval::priority::owed(&h.ctx, &Default::default(), &voter(h))[0].called
    };
    assert!(is_called_after(&mut h, 4000));
    h.ctx.scheduler.speed.on_slice(25, 1000);
    assert_eq!([7000, 1000].map(|ms| is_called_after(&mut h, ms)), [false, true]);
}
