//! Ways in which saved data could be lost, or a disk filled, or an operator misled.

mod clocks;
mod damage;
mod disabled;
mod evidence;
mod forgotten;
mod full_disks;
mod half_spread;
mod held;
mod helpers;
mod idle_tips;
mod in_turn;
mod inventions;
mod lost_bounds;
mod old_chunks;
mod old_proofs;
mod old_votes;
mod outages;
mod proofs;
mod pruning;
mod ready;
mod running_time;
mod saving;
mod stalls;
mod votes;

use futures::FutureExt;
use lattice_net::Lane;
use lattice_protocol::{Attestation, AttestationVote, ValidatorIndex, decode, encode};
use lattice_sim::{Fate, Machine, Packet, Truth, World};
use lattice_validator::{
    Missing,
    wire::{ChunkDelivery, Found, Message, Purpose},
};
use parking_lot::Mutex;
use std::{pin::pin, sync::Arc};

const HOUR_MS: u64 = 3_600_000;
/// A short period, so that validators soon prune.
const PERIOD: u64 = 3;

/// Restarts the first so many validators, stops the rest, and lets them run until `until_ms` and
/// then until they have pruned. The pause only spares the simulator hours in which nothing happens.
async fn sleep_until(world: &mut World, validators: usize, period: u64, until_ms: u64) {
    world.machines.iter_mut().for_each(Machine::crash);
    world.machines[..validators].iter_mut().for_each(Machine::start);
    world.run_for(100).await;
    world.machines.iter().for_each(Machine::pause);
    world.skip(until_ms - world.now_ms()).await;
    world.machines.iter().for_each(Machine::resume);
    world.run_heights(5 * period).await;
}

/// Lets 52 hours pass, where no period ends. A ruling ages only from the clock's next step.
async fn pause_past_the_horizon(world: &mut World) {
    world.run_for(1000).await;
    for hours in [2, 50] {
        world.machines.iter().for_each(Machine::pause);
        world.skip(hours * HOUR_MS).await;
        world.machines.iter().for_each(Machine::resume);
        world.run_for(120_000).await;
    }
}

/// Its parent is never handed in, so it is never included.
fn orphan(world: &World) -> Arc<Truth> {
    let producer = &world.producers[0];
    producer.make(producer.make(producer.tip(), None).header.body.tip(), None)
}

fn is_saved(world: &World, truth: &Truth) -> bool {
    world.checker().saved().iter().any(|saved| saved.id() == truth.id())
}

async fn save(world: &mut World, truth: &Arc<Truth>, backers: &[ValidatorIndex]) {
    let mut due_ms = 0;
    let saved = |world: &World| {
        if world.now_ms() >= due_ms {
            due_ms = world.now_ms() + 2000;
            world.producers[0].hand_in_to(truth, backers.to_vec());
        }
        is_saved(world, truth)
    };
    world.expect("it is saved", 30_000, saved).await;
}

fn wipe(world: &mut World, validator: ValidatorIndex) {
    let machine = world.machine(validator);
    machine.kill();
    machine.disk.wipe();
    machine.start();
}

/// What an operator waits for before replacing the next disk.
fn is_done(world: &World, validator: ValidatorIndex) -> bool {
    let status = world.handle(validator).map(|handle| handle.status());
    status.is_some_and(|status| status.synced && status.repair.missing == 0)
}

fn message_of(packet: &Packet) -> Option<Message> {
    decode(&packet.bytes).ok().filter(|_| matches!(packet.lane, Lane::Duty | Lane::Bulk))
}

/// Asks `validator` once for a bundle.
async fn fetch(world: &mut World, validator: ValidatorIndex, truth: &Truth) -> Option<Missing> {
    let handle = world.handle(validator).unwrap();
    let mut question = pin!(handle.bundle(truth.id(), [127, 0, 0, 1].into()));
    while world.checker().is_content() {
        if let Some(answer) = question.as_mut().now_or_never() {
            return answer.err();
        }
        world.run_for(50).await;
    }
    None
}

/// What is put in a packet's place.
enum Forgery {
    None,
    Loss,
    /// Sent back, as if by the validator that the packet never reaches.
    Reply(Message),
}

/// Lets `forger` see every message. The function that it returns sends what was forged.
fn forge<F>(world: &World, mut forger: F) -> impl Fn(&World) + use<F>
where
    F: FnMut(ValidatorIndex, ValidatorIndex, Message) -> Forgery + Send + 'static,
{
    let forged = Arc::new(Mutex::new(Vec::new()));
    let outbox = forged.clone();
    world.net().surrender(move |packet| {
        let Packet { from, to, .. } = *packet;
        match message_of(packet).map(|message| forger(from, to, message)) {
            None | Some(Forgery::None) => return Fate::Deliver,
            Some(Forgery::Loss) => {}
            Some(Forgery::Reply(reply)) => {
                let (lane, bytes) = (reply.lane(), encode(&reply).into());
                outbox.lock().push(Packet { from: to, to: from, lane, bytes });
            }
        }
        Fate::Lose
    });
    move |world| forged.lock().drain(..).for_each(|packet| _ = world.net().inject(packet))
}

/// Lets time pass while `send` delivers forgeries, until `done` or for `ms`.
async fn forge_for(
    world: &mut World,
    send: &impl Fn(&World),
    ms: u64,
    done: impl Fn(&World) -> bool,
) {
    let end_ms = world.now_ms() + ms;
    let over = |world: &World| (send(world), done(world) || world.now_ms() >= end_ms).1;
    world.expect("time passes", 2 * ms, over).await;
}

/// A lying backer gives `to` its chunk.
pub fn spread(world: &World, truth: &Truth, from: ValidatorIndex, to: ValidatorIndex) {
    let chunk = truth.chunks.chunk(world.validator_set().thresholds().chunk_of(&truth.id(), to));
    let (header, tick) = (truth.header.clone(), world.handle(to).unwrap().state().tick());
    let delivery = ChunkDelivery { header, tick, backers: Vec::new(), chunk };
    let bytes = encode(&Message::ChunkDelivery(Box::new(delivery))).into();
    world.net().inject(Packet { from, to, lane: Lane::Bulk, bytes });
}

pub fn is_for_a_record(vote: &AttestationVote) -> bool {
    matches!(vote.attestation, Attestation::Held { .. })
}

fn is_for_repair(message: &Message) -> bool {
    matches!(message, Message::Want { purpose: Purpose::Repair(_), .. })
}

/// The validators up to 13 tell `victim` that they lack every block, and the others tell it nothing.
pub fn deny_or_ignore(world: &World, victim: ValidatorIndex) -> impl Fn(&World) + use<> {
    forge(world, move |from, to, message| match (to, message) {
        _ if from != victim || to == victim => Forgery::None,
        (14.., Message::Want { .. } | Message::Lookup { .. }) => Forgery::Loss,
        (_, Message::Want { block, purpose: Purpose::Repair(rebuild), .. }) => {
            Forgery::Reply(Message::Released { block, rebuild })
        }
        (_, Message::Lookup { nonce, .. }) => {
            Forgery::Reply(Message::Found(Found { nonce, record: None, released: true }))
        }
        _ => Forgery::None,
    })
}
