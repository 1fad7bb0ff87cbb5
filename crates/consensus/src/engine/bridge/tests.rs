use super::*;
use crate::harness::{VIEW, bystander, run};
use commonware_codec::Encode;
use commonware_consensus::types::{Epoch, Participant, Round, View};
use lattice_protocol::{Digest, Params};
use lattice_relay::testing::Net;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

fn bridge(shared: Arc<Shared>) -> Bridge<ChaCha8Rng> {
    let keys = &Net::at_genesis(100, 0, Params::default()).keys[usize::from(shared.me)];
    let voice = Voice::new(&shared.validator_set, shared.me, keys).unwrap();
    Bridge::new(ChaCha8Rng::seed_from_u64(0), shared, voice, VoteRecord::first())
}

/// The views of the votes that leave now.
fn leaving(bridge: &mut Bridge<ChaCha8Rng>) -> Vec<u64> {
    bridge.tick(0);
    let view = |effect| match effect {
        Effect::Send(_, EngineMessage::Vote { vote, .. }) => Some(About::read(&vote).unwrap().view),
        _ => None,
    };
    bridge.effects.drain(..).filter_map(view).collect()
}

#[test]
fn votes_leave_in_order_once_they_and_their_blocks_are_synced() {
    run(bystander, async |shared, _| {
        let (mut bridge, block) = (bridge(shared.clone()), Digest([7; 32]));
        let round = |view| Round::new(Epoch::zero(), View::new(view));
        let signed = (Participant::new(shared.me.into()), [0u8; 48]);
        let skip = |view| Note::Vote((Kind::Nullify as u8, round(view), signed).encode());
        bridge.note(0, skip(VIEW));
        let first = bridge.unsynced().unwrap();
        shared.unsynced_blocks.lock().insert(block);
        let proposal = (round(VIEW + 1), View::new(VIEW - 1), block.0);
        bridge.note(0, Note::Vote((Kind::Notarize as u8, proposal, signed).encode()));
        bridge.note(0, skip(VIEW + 2));
        assert!(leaving(&mut bridge).is_empty());

        bridge.on_synced(first);
        assert_eq!(leaving(&mut bridge), [VIEW]);
        bridge.on_synced(bridge.unsynced().unwrap());
        assert!(leaving(&mut bridge).is_empty());
        shared.unsynced_blocks.lock().remove(&block);
        assert_eq!(leaving(&mut bridge), [VIEW + 1, VIEW + 2]);
    });
}

#[test]
fn a_leaders_small_block_leaves_just_before_its_vote() {
    run(crate::harness::leader, async |shared, _| {
        let (mut bridge, block) = (bridge(shared.clone()), Digest([7; 32]));
        *shared.unpushed.lock() = Some((block, "block".into()));
        let proposal = (Round::new(Epoch::zero(), View::new(VIEW)), View::new(VIEW - 1), block.0);
        let signed = (Participant::new(shared.me.into()), [0u8; 48]);
        bridge.note(0, Note::Vote((Kind::Notarize as u8, proposal, signed).encode()));
        assert!(leaving(&mut bridge).is_empty() && shared.unpushed.lock().is_some());
        bridge.on_synced(bridge.unsynced().unwrap());
        bridge.release();
        assert!(matches!(
            bridge.effects[..],
            [Effect::Push(_), Effect::Send(To::Others, EngineMessage::Vote { .. })]
        ));
    });
}

#[test]
fn the_engine_is_given_a_sign_of_life_of_the_next_two_leaders() {
    run(bystander, async |shared, _| {
        let mut bridge = bridge(shared.clone());
        bridge.note(0, Note::Entered);
        for leader in [1, 2].map(|ahead| shared.schedule.lock().leader(VIEW + ahead)) {
            let is_its = |it: &Effect| matches!(it, Effect::PassIn(Channel::Votes, from, _) if *from == leader);
            assert!(bridge.effects.iter().any(is_its));
        }
    });
}

/// Bug 560. Every hurried view that fails counts as cut short, even at its deadline.
#[test]
fn hurried_views_that_time_out_lengthen_the_deadline_only_of_a_starved_validator() {
    for is_starved in [false, true] {
        run(bystander, async |shared, _| {
            let mut bridge = bridge(shared.clone());
            shared.is_starved.store(is_starved, Relaxed);
            bridge.entered = (VIEW, 0);
            for (view, now_ms) in [(VIEW, 2000), (VIEW + 1, 4000)] {
                bridge.cut_short = view;
                bridge.adapt_deadline(About { view, kind: Kind::Nullify, payload: None }, now_ms);
            }
            assert_eq!(shared.counters.stretches.get(), u64::from(is_starved));
        });
    }
}
