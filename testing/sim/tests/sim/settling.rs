//! R5: stages go by a relay block once a quorum intends to finalize it, and never sooner.

use lattice_consensus::wire::{About, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::{Digest, ValidatorIndex};
use lattice_sim::{Conduct, Fate, Packet, Setup, World, simulate};
use std::collections::{BTreeMap, BTreeSet};

/// So many of seven may see a notarization, and the others still skip its view.
const INSIDERS: ValidatorIndex = 2;

fn setup(seed: u64) -> Setup {
    Setup { chains: vec![Conduct::Honest; 3], ..Setup::new(seed, 7) }
}

fn about(packet: &Packet) -> Option<(About, bool)> {
    match EngineMessage::decode(&packet.bytes).filter(|_| packet.lane == Lane::Engine)? {
        EngineMessage::Vote { vote, .. } => Some((About::read(&vote)?, false)),
        EngineMessage::Certificate(bytes) => Some((About::read(&bytes)?, true)),
        _ => None,
    }
}

/// In every third view only the insiders learn of the notarization, and send intents. With `finalizes`
/// off, no vote to finalize arrives.
fn split_views(world: &World, finalizes: bool) {
    let mut leaders = BTreeMap::new();
    world.net().surrender(move |packet| match about(packet) {
        Some((About { kind: Kind::Finalize, .. }, _)) if !finalizes => Fate::Lose,
        Some((About { kind: Kind::Notarize, view, .. }, is_certificate)) if view % 3 == 0 => {
            let leader = *leaders.entry(view).or_insert(packet.from);
            let is_proposal = !is_certificate && packet.from == leader;
            if is_proposal || packet.to < INSIDERS { Fate::Deliver } else { Fate::Lose }
        }
        _ => Fate::Deliver,
    });
}

/// Runs for so long, and notes the state that each validator calls settled at each height.
async fn watch(world: &mut World, ms: u64, seen: &mut BTreeMap<u64, BTreeSet<Digest>>) {
    for _ in 0..ms / 10 {
        world.run_for(10).await;
        for handle in (0..7).filter_map(|validator| world.handle(validator)) {
            let settled = handle.consensus().settled().borrow().clone();
            for state in settled.into_iter().chain([handle.state()]) {
                seen.entry(state.height()).or_default().insert(state.root());
            }
        }
    }
}

/// The checker also holds each height's first honest share to a quorum of intents. So with any number
/// of public shares up to a third, no beacon is known sooner.
#[test]
fn partial_intents_and_repeated_proposals_replace_no_settled_block() {
    for seed in 1..=2 {
        simulate(&setup(seed), async |world| {
            let mut seen = BTreeMap::new();
            world.produce();
            world.run_heights(5).await;
            for (finalizes, ms) in [(true, 20_000), (false, 50_000), (true, 15_000)] {
                split_views(world, finalizes);
                watch(world, ms, &mut seen).await;
            }
            world.require(seen.values().all(|roots| roots.len() == 1), "each height has one state");
            world.net().surrender(|_| Fate::Deliver);
            world.expect_health(60_000).await;
        })
        .unwrap();
    }
}

#[test]
fn blocks_are_drawn_and_approved_without_a_finalization_and_clients_see_none_of_it() {
    simulate(&setup(1), async |world| {
        world.run_heights(15).await;
        world.net().surrender(|packet| match about(packet) {
            Some((About { kind: Kind::Finalize, .. }, _)) => Fate::Lose,
            _ => Fate::Deliver,
        });
        world.run_for(500).await;
        let handle = world.handle(0).unwrap();
        let (before, settled) = (handle.state().height(), handle.consensus().settled());
        world.produce();
        let has_one =
            || settled.borrow().iter().any(|it| it.chains().any(|c| c.finalized.number > 0));
        world.expect("a settled state has approved a block", 10_000, |_| has_one()).await;
        world.require(handle.state().height() == before, "clients get only final states");
        world.net().surrender(|_| Fate::Deliver);
        world.expect_health(60_000).await;
    })
    .unwrap();
}
