//! "Expired" is never the answer for a block that became final minutes or hours ago.

use borsh::BorshDeserialize;
use futures::FutureExt;
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::{RelayHeader, decode, encode};
use lattice_sim::{Fate, Machine, Packet, Setup, World, simulate};
use lattice_validator::{
    Missing,
    wire::{Found, Message},
};
use parking_lot::Mutex;
use std::{pin::pin, sync::Arc};

const HOUR_MS: u64 = 3_600_000;

fn relay_header(packet: &Packet) -> Option<RelayHeader> {
    match ConsensusMessage::decode(&packet.bytes).filter(|_| packet.lane == Lane::Log)? {
        ConsensusMessage::Block(block) => RelayHeader::deserialize(&mut &block[..]).ok(),
        _ => None,
    }
}

async fn sleep(world: &mut World, hours: u64) {
    world.machines.iter_mut().for_each(Machine::crash);
    world.skip(hours * HOUR_MS).await;
}

/// Relay time has no lower bound. After an outage, two hostile leaders of seven keep it where it
/// was, for as long as one block takes to become final.
#[test]
#[ignore = "slow"]
fn a_ruling_with_an_old_relay_time_does_not_cut_a_blocks_day_short() {
    const OUTAGE_HOURS: u64 = 23;
    let liars = vec![(0, vec![]), (1, vec![])];
    simulate(&Setup { liars, ..Setup::new(42, 7) }, async |world| {
        world.run_heights(5).await;
        let stale_ms = world.now_ms() + HOUR_MS;
        sleep(world, OUTAGE_HOURS).await;
        (0..2).for_each(|liar| world.machine(liar).set_skew_ms(-((OUTAGE_HOURS * HOUR_MS) as i64)));
        world.net().surrender(move |packet| match relay_header(packet) {
            Some(header) if header.time_ms > stale_ms => Fate::Lose,
            _ => Fate::Deliver,
        });
        world.machines.iter_mut().for_each(Machine::start);

        let (producer, made_ms) = (world.producers[0].clone(), world.now_ms());
        let truth = producer.make(producer.tip(), None);
        while !world.checker().is_final(truth.id()) && world.now_ms() < made_ms + 300_000 {
            producer.hand_in_to(&truth, vec![0, 1]);
            world.run_for(2000).await;
        }

        world.net().release();
        (0..2).for_each(|liar| world.machine(liar).set_skew_ms(0));
        world.include(0, &truth).await;
        world.expect("it is final", 60_000, |world| world.checker().is_final(truth.id())).await;

        sleep(world, 3).await;
        world.machines.iter_mut().for_each(Machine::start);
        world.run_heights(10).await;
        // Time switched off ages nothing.
        world.age(3 * HOUR_MS).await;
        for validator in 2..7 {
            world.expect_intact(validator, &truth).await;
        }
    })
    .unwrap();
}

fn is_finalize(packet: &Packet) -> bool {
    let about = match EngineMessage::decode(&packet.bytes).filter(|_| packet.lane == Lane::Engine) {
        Some(EngineMessage::Vote { vote, .. }) => About::read(&vote),
        Some(EngineMessage::Certificate(certificate)) => About::read(&certificate),
        _ => None,
    };
    about.is_some_and(|about| about.kind == Kind::Finalize)
}

/// A validator that jumps to a snapshot files none of the rulings that it skips, and then denies
/// them. Repair brings no proof to one that has its chunk. Here 0 and 2 were each down for five
/// minutes, 1 answers late, and 3 lies.
#[test]
fn a_proof_that_two_validators_skipped_is_not_called_expired() {
    const OVER_A_JUMP: u64 = 270;
    simulate(&Setup { liars: vec![(3, vec![])], ..Setup::new(43, 4) }, async |world| {
        world.run_heights(3).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.net().surrender(|packet| match decode(&packet.bytes) {
            Ok(Message::Approvals(_)) if packet.lane == Lane::Duty => Fate::Hold,
            _ => Fate::Deliver,
        });
        world.producers[0].hand_in_to(&truth, vec![0, 1, 3]);
        world.run_for(3000).await;
        world.machine(2).kill();
        world.run_heights(OVER_A_JUMP).await;

        // Validator 0 votes, and stops before it hears of the result.
        world.net().release();
        world.net().surrender(|packet| match packet.to == 0 && is_finalize(packet) {
            true => Fate::Lose,
            false => Fate::Deliver,
        });
        world.expect("it is final", 60_000, |world| world.checker().is_final(truth.id())).await;

        world.machine(0).kill();
        world.net().release();
        world.machine(2).start();
        world.run_heights(OVER_A_JUMP).await;
        world.machine(0).start();
        world.expect_health(60_000).await;

        let lookups = Arc::new(Mutex::new(Vec::new()));
        let seen = lookups.clone();
        world.net().surrender(move |packet| match decode(&packet.bytes) {
            Ok(Message::Lookup { nonce, .. }) if packet.to == 3 => {
                seen.lock().push((nonce, packet.clone()));
                Fate::Lose
            }
            Ok(Message::Found(_)) if packet.from == 1 => Fate::Hold,
            _ => Fate::Deliver,
        });
        let (handle, chain) = (world.handle(0).unwrap(), &truth.header.body.chain);
        let mut question = pin!(handle.final_block(chain, 1));
        let answer = loop {
            if let Some(answer) = question.as_mut().now_or_never() {
                break answer.map(|known| known.stage);
            }
            world.run_for(50).await;
            for (nonce, packet) in std::mem::take(&mut *lookups.lock()) {
                let denial = Message::Found(Found { nonce, record: None, released: true });
                let bytes = encode(&denial).into();
                world.net().inject(Packet { from: 3, to: packet.from, bytes, ..packet });
            }
        };
        world.require(answer != Err(Missing::Expired), "the proof is not called expired");
    })
    .unwrap();
}
