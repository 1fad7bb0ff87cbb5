//! What producers, owners and the registrar can sign and send.

use crate::{Flaw, Packet, Truth, World};
use lattice_adversary::Mutator;
use lattice_consensus::wire::ConsensusMessage;
use lattice_net::Lane;
use lattice_protocol::{
    ChainUpdate, Entry, Header, Registration, SignedChainUpdate, SigningKey, decode, encode,
};
use lattice_validator::wire::{ChunkDelivery, Message};
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

/// Hands in a block of the last chain with a mutated header under its producer's signature, and
/// has a liar spread a chunk of it.
pub fn hand_in(world: &mut World, rng: &mut ChaCha8Rng) {
    let producer = world.producers.last().expect("a chain").clone();
    let real = producer.make(producer.tip(), None);
    let honest = &real.header.body;
    let Ok(header) = decode::<Header>(&Mutator::scramble(rng, &encode(honest), &[])) else {
        return;
    };
    // Another declared time is no flaw.
    if (Header { cpu_ms: honest.cpu_ms, ..header.clone() }) == *honest {
        return;
    }
    let runs = (header.parent_head, header.head) == (honest.parent_head, honest.head)
        && header.line == header.line_of(&real.bundle);
    let truth = Arc::new(Truth {
        cost: std::time::Duration::ZERO,
        header: producer.sign(header),
        bundle: real.bundle.clone(),
        chunks: real.chunks.clone(),
        flaw: Some(if runs { Flaw::ForgedParent } else { Flaw::WrongHead }),
    });
    // Another length can fit the same chunks. That block is only offered whole, and so refused.
    let same_length = truth.header.body.bundle_bytes == honest.bundle_bytes;
    world.checker().made(truth.clone());
    let backers: Vec<_> = (0..rng.random_range(1..12)).map(|_| rng.random_range(2..7)).collect();
    producer.hand_in_to(&truth, backers.clone());
    world.count("hand-ins", 1);

    let (to, thresholds) = (rng.random_range(2..7), world.validator_set().thresholds());
    let tick = world.handle(to).map_or(0, |handle| handle.state().tick());
    let chunk = truth.chunks.chunk(thresholds.chunk_of(&truth.id(), to));
    let delivery = ChunkDelivery { header: truth.header.clone(), tick, backers, chunk };
    let bytes = encode(&Message::ChunkDelivery(Box::new(delivery))).into();
    if same_length {
        world.net().inject(Packet { from: 0, to, lane: Lane::Bulk, bytes });
    }
}

/// Chain updates about chains that the registrar owns, and on which nobody produces.
pub fn real_chain_updates(world: &World, rng: &mut ChaCha8Rng) -> Vec<ChainUpdate> {
    let (owner, model) = (SigningKey::new(&world.registrar).public(), &world.producers[0].chain);
    let name = format!("spare-{}", rng.random_range(0..4)).parse().expect("a good name");
    let mut chain_updates = vec![ChainUpdate::RegisterUntil {
        registration: Registration::new(name, owner, model.rules.clone()),
        last_height: u64::MAX,
    }];
    let Some(state) = world.handle(2).map(|handle| handle.state()) else { return chain_updates };
    if let Some(own) = state.chains().filter(|chain| chain.owner == owner).choose(rng) {
        let (chain, sequence, rules) = (own.name.clone(), own.sequence, model.rules.clone());
        chain_updates.push(ChainUpdate::upgrade(chain.clone(), sequence, rules, Some(20)));
        chain_updates.push(ChainUpdate::SetProducers {
            chain,
            sequence,
            producers: vec![owner, model.owner],
        });
    }
    chain_updates
}

/// Sends a mutated chain update under a good signature, as a client or straight to a leader.
pub fn chain_update(world: &mut World, rng: &mut ChaCha8Rng) {
    let real = real_chain_updates(world, rng).into_iter().choose(rng).expect("an order");
    let Ok(chain_update) = decode(&Mutator::scramble(rng, &encode(&real), &[])) else { return };
    let chain_update = SignedChainUpdate::new(
        world.validator_set(),
        &SigningKey::new(&world.registrar),
        chain_update,
    );
    let to = rng.random_range(2..7);
    // Most are only checked, since every chain that is registered slows the rest of the run.
    match (world.handle(to), rng.random_range(0..20)) {
        (Some(handle), 0) => _ = handle.submit_chain_update(chain_update),
        (Some(_), 1) => {
            let bytes = ConsensusMessage::Entries(vec![Entry::ChainUpdate(Box::new(chain_update))])
                .encode();
            world.net().inject(Packet { from: 0, to, lane: Lane::Log, bytes });
        }
        (Some(handle), _) => {
            _ = handle.state().check_chain_update(world.validator_set(), &chain_update)
        }
        (None, _) => return,
    }
    world.count("orders", 1);
}
