//! One honest validator is cut off for a while. On its return, before it has asked for anything, a
//! liar shows it the newest notarization, so that it sees no need to fetch the finalization that it
//! missed. Then the liars abstain, and its vote is needed.

use crate::play::{LIMIT_MS, add_chains, load, network, state, third};
use bytes::Bytes;
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::{Digest, RelayHeader, ValidatorIndex};
use lattice_relay::State;
use lattice_sim::{Fate, Packet, Setup, World, simulate};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// A stall is measured for no longer than this.
const PATIENCE_MS: u64 = 240_000;

/// What the liars have seen go by.
#[derive(Default)]
struct Overheard {
    /// The messages that carried whole blocks.
    blocks: BTreeMap<Digest, Bytes>,
    /// The newest, and its message.
    notarization: Option<(About, Bytes)>,
    view: u64,
}

impl Overheard {
    fn hear(&mut self, lane: Lane, message: &Bytes) {
        use borsh::BorshDeserialize;
        if lane == Lane::Log
            && let Some(ConsensusMessage::Block(block)) = ConsensusMessage::decode(message)
        {
            let header = RelayHeader::deserialize(&mut &block[..]).unwrap();
            self.blocks.insert(header.digest(), message.clone());
        } else if lane == Lane::Engine
            && let Some(EngineMessage::Certificate(certificate)) = EngineMessage::decode(message)
        {
            let about = About::read(&certificate).unwrap();
            self.view = self.view.max(about.view + 1);
            let is_newer = self.notarization.as_ref().is_none_or(|old| old.0.view < about.view);
            if about.kind == Kind::Notarize && is_newer {
                self.notarization = Some((about, message.clone()));
            }
        }
    }
}

/// The liars vote so late that a view is notarized after all the honest have given it up. From
/// then on they send only announcements, so that their views take a whole deadline.
async fn notarize_without_finalizing(
    world: &mut World,
    overheard: &Mutex<Overheard>,
    (liars, absent): (ValidatorIndex, ValidatorIndex),
) -> (About, Bytes) {
    loop {
        world.net().surrender(move |packet| {
            if packet.from < liars && packet.to != absent { Fate::Hold } else { Fate::Deliver }
        });
        world.run_for(2500).await;
        let view = overheard.lock().view;
        world.net().release();
        world.net().surrender(move |packet| {
            let is_announcement = packet.lane == Lane::Engine
                && matches!(
                    EngineMessage::decode(&packet.bytes),
                    Some(EngineMessage::Ready { .. })
                );
            if packet.from >= liars || is_announcement { Fate::Deliver } else { Fate::Lose }
        });
        world.run_for(500).await;
        let newest = overheard.lock().notarization.clone().expect("there were blocks");
        if newest.0.view == view || !world.checker().is_content() {
            return newest;
        }
        world.net().release();
        world.run_heights(2).await;
    }
}

/// `has_missed_enough` is given the absent validator's state, the others' and their view.
fn assert_a_block_is_final_soon_after_its_return(
    mut setup: Setup,
    has_missed_enough: fn(&State, &State, u64) -> bool,
) {
    add_chains(&mut setup, 6, load(6000, 200, 0.0));
    let (liars, absent, present) = (third(&setup), setup.validators - 1, setup.validators - 2);
    setup.liars = (0..liars).map(|liar| (liar, Vec::new())).collect();
    let mut stall_ms = 0;
    simulate(&setup, async |world| {
        let overheard = Arc::new(Mutex::new(Overheard::default()));
        let ears = overheard.clone();
        world.net().tap(move |from, lane, message| {
            if from >= liars || lane == Lane::Log {
                ears.lock().hear(lane, message);
            }
        });
        world.produce();
        world.run_heights(12).await;
        world.net().cut_off(&[absent], false);
        let is_time = |world: &World| {
            has_missed_enough(&state(world, absent), &state(world, present), overheard.lock().view)
        };
        world.expect("it has missed enough", PATIENCE_MS, is_time).await;
        let (about, bytes) = notarize_without_finalizing(world, &overheard, (liars, absent)).await;

        world.net().heal();
        world.net().inject(Packet { from: 0, to: absent, lane: Lane::Engine, bytes });
        world.run_for(10).await;
        let bytes = overheard.lock().blocks[&about.payload.unwrap()].clone();
        world.net().inject(Packet { from: 0, to: absent, lane: Lane::Log, bytes });
        let (healed_ms, height) = (world.now_ms(), world.checker().height());
        while world.checker().height() == height && stall_ms < PATIENCE_MS {
            world.run_for(250).await;
            stall_ms = world.now_ms() - healed_ms;
            assert!(world.checker().is_content());
        }
    })
    .unwrap();
    println!("{} validators: the longest wait is {stall_ms} ms", setup.validators);
    assert!(stall_ms < LIMIT_MS, "nothing was final for {stall_ms} ms");
}

/// A validator takes no block that is more than 32 heights beyond its final one.
#[test]
#[ignore = "long"]
fn a_validator_that_missed_33_heights_votes_again() {
    assert_a_block_is_final_soon_after_its_return(network(301), |own, others, _| {
        others.height() > own.height() + 33
    });
}

/// The period is a tenth of the default, which only shortens the absence that is needed.
#[test]
#[ignore = "long"]
fn a_validator_that_missed_a_new_order_of_leaders_votes_again() {
    let setup = Setup { period_heights: 24, ..network(100) };
    assert_a_block_is_final_soon_after_its_return(setup, |own, others, view| {
        let (own, others) = (own.leader_seeds(), others.leader_seeds());
        let seed = if view < others.newer_from { others.older } else { others.newer };
        seed != own.newer && seed != own.older
    });
}
