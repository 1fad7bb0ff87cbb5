//! The importer's parts, each by itself.

use super::{
    block::Block,
    catch_up::{CatchUp, PIECE_BYTES},
    context::{Context, Done},
    entries::Entries,
    pieces::prove,
    propagation::{Pushes, push, relay},
    pull::{Need, Pulls},
    route::{Route, Shape},
    tree::Tree,
};
use crate::{
    handle::Shared,
    harness::{Peers, VIEW, bystander, leader, run},
    rotation::Rotation,
    wire::{ConsensusMessage, Piece},
};
use futures::StreamExt;
use lattice_net::To;
use lattice_protocol::{
    Digest, Entry, FinalityCertificate, Finalization, Nonce, Signed, Thresholds, ValidatorIndex,
};
use lattice_relay::{Pool, State};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use std::sync::Arc;

#[test]
fn only_the_leader_of_a_near_view_may_push() {
    run(bystander, async |shared, _| {
        let leader = |view| shared.schedule.lock().leader(view);
        let pushes = [(VIEW, VIEW + 1), (VIEW + 4, VIEW + 4), (VIEW + 3, VIEW + 3)];
        let heard =
            pushes.map(|(turn, view)| Pushes::default().is_first(&shared, leader(turn), view));
        assert_eq!(heard, [false, false, true]);
    });
}

fn empty_block(shared: &Shared) -> (State, Block) {
    let set = &shared.validator_set;
    let (state, pool) = (State::genesis(set).unwrap(), Pool::new(set.clone()));
    let (block, _) = Block::build(&pool, (set.hash(), &state), VIEW, 0);
    (state, block)
}

#[test]
fn a_small_block_goes_whole_with_its_leaders_vote_and_through_no_relayer() {
    run(leader, async |shared, peers| {
        let (state, block) = empty_block(&shared);
        push(&shared, &state, &block);
        assert!(peers.sent.lock().is_empty());
        assert_eq!(*shared.unpushed.lock(), Some((block.digest, block.bytes)));
    });
}

#[test]
fn two_relayers_of_one_group_begin_with_different_members() {
    fn relayer<const PLACE: usize>(_: &Rotation) -> ValidatorIndex {
        Route::new(Thresholds::new(100), VIEW).members(SHAPE, 0).nth(PLACE).unwrap()
    }
    const SHAPE: Shape = Shape { groups: 1, relayers: 3, needed: 1 };
    let mut firsts = Vec::new();
    for me in [relayer::<5>, relayer::<6>] {
        run(me, async |shared, peers| {
            let piece = empty_block(&shared).1.piece(&shared.validator_set, 0);
            let leader = shared.schedule.lock().leader(VIEW);
            relay(&shared, leader, SHAPE, &piece);
            let [(To::Some(members), _)] = &peers.sent.lock()[..] else { panic!("no piece") };
            firsts.push(members[0]);
        });
    }
    assert_ne!(firsts[0], firsts[1]);
}

#[test]
fn relayers_that_are_down_are_replaced() {
    run(leader, async |shared, peers| {
        let (state, mut block) = empty_block(&shared);
        block.bytes = vec![0; 12 << 10].into();
        let relayers = || {
            push(&shared, &state, &block);
            let Some((To::Some(relayers), _)) = peers.sent.lock().pop() else { panic!("no piece") };
            relayers
        };
        let first = relayers();
        peers.down.lock().extend(&first);
        assert!(relayers().iter().all(|relayer| !first.contains(relayer)));
    });
}

/// A validator that has nothing on its disk, and knows that the height `known` is final.
async fn behind(shared: Arc<Shared>, known: u64) -> (Context, Tree, CatchUp) {
    let tree = Tree::new(shared.archive.newest_snapshot(&shared.validator_set).await.unwrap());
    let (jobs, rng) = (Default::default(), ChaCha8Rng::seed_from_u64(0));
    let mut catch_up = CatchUp::default();
    (catch_up.replayed, catch_up.known) = (true, known);
    (Context { shared, now_ms: 0, wake_ms: 0, jobs, rng }, tree, catch_up)
}

fn asked(peers: &Peers) -> Option<(ValidatorIndex, ConsensusMessage)> {
    let (To::One(peer), request) = peers.sent.lock().pop()? else { panic!("several were asked") };
    Some((peer, ConsensusMessage::decode(&request)?))
}

#[test]
fn after_four_silent_peers_it_waits_twice_as_long_and_also_pulls_by_digest() {
    run(bystander, async |shared, peers| {
        let (mut ctx, tree, mut catch_up) = behind(shared, 100).await;
        let mut requests = Vec::new();
        while requests.len() < 6 {
            catch_up.advance(&mut ctx, &tree);
            requests.extend(asked(peers).map(|_| (ctx.now_ms, catch_up.pulls(50, 0))));
            ctx.now_ms += 1;
        }
        let wait_ms = requests[1].0;
        assert_eq!(requests[3..], [(3 * wait_ms, false), (4 * wait_ms, true), (6 * wait_ms, true)]);
    });
}

/// The link may be too slow for any peer to meet the first deadline.
#[test]
fn after_a_snapshot_that_came_too_slowly_the_next_gets_longer() {
    run(bystander, async |shared, peers| {
        let (mut ctx, tree, mut catch_up) = behind(shared, 1000).await;
        let goes_on = [0, 20_000].map(|began_ms| {
            ctx.now_ms = began_ms;
            catch_up.advance(&mut ctx, &tree);
            let (peer, _) = asked(peers).unwrap();
            ctx.now_ms += 15_000;
            catch_up.on_piece(&mut ctx, &tree, peer, (1000, 0), 2, &vec![0; PIECE_BYTES]);
            matches!(asked(peers), Some((_, ConsensusMessage::WantSnapshot { piece: 1, .. })))
        });
        assert_eq!(goes_on, [false, true]);
    });
}

/// On a thin link blocks come in time, but no faster than the relay chain grows.
#[test]
fn blocks_that_come_in_time_do_not_shorten_the_wait_for_a_snapshot() {
    run(bystander, async |shared, peers| {
        let (mut ctx, mut tree, mut catch_up) = behind(shared, 1000).await;
        let mut waits = Vec::new();
        while waits.len() < 12 {
            ctx.wake_ms = u64::MAX;
            catch_up.advance(&mut ctx, &tree);
            if let (_, ConsensusMessage::WantSnapshot { .. }) = asked(peers).unwrap() {
                waits.push(ctx.wake_ms - ctx.now_ms);
                ctx.now_ms = ctx.wake_ms;
            } else {
                let run = first_block(&ctx.shared);
                catch_up.on_run(&mut ctx, &mut tree, run);
            }
        }
        assert_eq!([waits[4], waits[8]], [2 * waits[0], 4 * waits[0]]);
    });
}

#[test]
fn after_blocks_that_came_slowly_the_next_get_longer() {
    run(bystander, async |shared, peers| {
        let (mut ctx, mut tree, mut catch_up) = behind(shared, 100).await;
        let waits = [500, 1, 1].map(|takes_ms| {
            ctx.wake_ms = u64::MAX;
            catch_up.advance(&mut ctx, &tree);
            assert!(matches!(asked(peers), Some((_, ConsensusMessage::WantFinals { .. }))));
            let (wait_ms, run) = (ctx.wake_ms - ctx.now_ms, first_block(&ctx.shared));
            ctx.now_ms += takes_ms;
            catch_up.on_run(&mut ctx, &mut tree, run);
            wait_ms
        });
        assert_eq!(waits[1..], [1000, waits[0]]);
    });
}

/// A run that counts as checked.
fn first_block(shared: &Shared) -> Vec<(Block, FinalityCertificate)> {
    let block = empty_block(shared).1;
    let (headers, finalization) = (vec![block.header.clone()], Finalization(Default::default()));
    vec![(block, FinalityCertificate { headers, finalization })]
}

#[test]
fn a_liar_has_one_rebuild_under_way_and_puts_off_nobody_elses() {
    run(bystander, async |shared, _| {
        let (mut ctx, ..) = behind(shared.clone(), 0).await;
        let (set, block, mut pulls) =
            (&shared.validator_set, empty_block(&shared).1, Pulls::default());
        let mut send = |ctx: &mut Context, from, piece: Piece| {
            pulls.pieces.add(from, &piece, prove(set, &piece).unwrap(), 0);
            pulls.want(block.digest, Need::Proposed);
            pulls.advance(ctx);
        };
        for junk in 0..100 {
            let encoding = Shape::of(set, 1).code().encode(&[junk]);
            let (root, chunk) = (encoding.root(), encoding.chunk(0));
            send(
                &mut ctx,
                9,
                Piece { view: VIEW, block: block.digest, root, block_bytes: 1, chunk },
            );
        }
        send(&mut ctx, 1, block.piece(set, 0));
        let is_whole = |done| matches!(done, Done::Rebuilt(Some(_), ..));
        assert_eq!(ctx.jobs.map(is_whole).collect::<Vec<_>>().await, [false, true]);
    });
}

/// Bug 600.
#[test]
fn a_silent_peer_is_not_asked_again_before_all_others() {
    run(bystander, async |shared, peers| {
        let (mut ctx, tree, mut catch_up) = behind(shared, 100).await;
        for _ in 0..2 {
            let mut silent = lattice_protocol::Signers::default();
            for _ in 0..99 {
                ctx.now_ms += 3_600_000;
                catch_up.advance(&mut ctx, &tree);
                assert!(silent.insert(asked(peers).unwrap().0));
            }
        }
    });
}

#[test]
fn only_the_next_two_leaders_rehearse() {
    run(
        |rotation| rotation.leader(VIEW + 3),
        async |shared, _| {
            let net = lattice_relay::testing::Net::at_genesis(100, 0, Default::default());
            let nonce = Nonce { validator: 0, number: 1, nonce: Digest::ZERO };
            let entry = Entry::Nonce(Signed::new(&net.validator_set, &net.identity(0), nonce));
            let ((mut ctx, tree, _), mut entries) =
                (behind(shared.clone(), 0).await, Entries::new(&shared));
            entries.add_to_pool(&ctx, &tree.tip.state, 0, entry);
            let mut rehearses_in = |view| {
                shared.schedule.lock().enter(view);
                entries.rehearse(&mut ctx, &tree.tip.state, 0)
            };
            assert_eq!([0, 1].map(|ahead| rehearses_in(VIEW + ahead)), [false, true]);
            shared.schedule.lock().hurry.note_late(VIEW);
            assert_eq!([1, 2, 3].map(|ahead| rehearses_in(VIEW + ahead)), [true, true, false]);
        },
    );
}
