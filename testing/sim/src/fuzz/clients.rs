//! What producers, owners and the registrar can sign and send.

use crate::{Flaw, Packet, Truth, World};
use lattice_adversary::Mutator;
use lattice_consensus::wire::LogMessage;
use lattice_net::Lane;
use lattice_protocol::{
    Entry, Header, Order, Registration, SignedOrder, SigningKey, decode, encode,
};
use lattice_validator::wire::{Message, Spread};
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
    if header == *honest {
        return;
    }
    let runs = (header.parent_head, header.head) == (honest.parent_head, honest.head);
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

    let (to, committee) = (rng.random_range(2..7), world.roster().committee());
    let period = world.handle(to).map_or(0, |handle| handle.state().period());
    let chunk = truth.chunks.chunk(committee.chunk_of(&truth.id(), to));
    let spread = Spread { header: truth.header.clone(), period, backers, chunk };
    let bytes = encode(&Message::Spread(Box::new(spread))).into();
    if same_length {
        world.net().inject(Packet { from: 0, to, lane: Lane::Bulk, bytes });
    }
}

/// Orders about chains that the registrar owns, and on which nobody produces.
pub fn real_orders(world: &World, rng: &mut ChaCha8Rng) -> Vec<Order> {
    let (owner, model) = (SigningKey::new(&world.registrar).public(), &world.producers[0].chain);
    let name = format!("spare-{}", rng.random_range(0..4)).parse().expect("a good name");
    let mut orders = vec![Order::Register(Registration::new(name, owner, model.rules.clone()))];
    let Some(state) = world.handle(2).map(|handle| handle.state()) else { return orders };
    if let Some(own) = state.chains().filter(|chain| chain.owner == owner).choose(rng) {
        let (chain, sequence, rules) = (own.name.clone(), own.sequence, model.rules.clone());
        orders.push(Order::Upgrade { chain: chain.clone(), sequence, rules, from_number: 20 });
        orders.push(Order::SetProducers { chain, sequence, producers: vec![owner, model.owner] });
    }
    orders
}

/// Sends a mutated order under a good signature, as a client or straight to a leader.
pub fn order(world: &mut World, rng: &mut ChaCha8Rng) {
    let real = real_orders(world, rng).into_iter().choose(rng).expect("an order");
    let Ok(order) = decode(&Mutator::scramble(rng, &encode(&real), &[])) else { return };
    let order = SignedOrder::new(world.roster(), &SigningKey::new(&world.registrar), order);
    let to = rng.random_range(2..7);
    // Most are only checked, since every chain that is registered slows the rest of the run.
    match (world.handle(to), rng.random_range(0..20)) {
        (Some(handle), 0) => _ = handle.submit_order(order),
        (Some(_), 1) => {
            let bytes = LogMessage::Entries(vec![Entry::Order(Box::new(order))]).encode();
            world.net().inject(Packet { from: 0, to, lane: Lane::Log, bytes });
        }
        (Some(handle), _) => _ = handle.state().check_order(world.roster(), &order),
        (None, _) => return,
    }
    world.count("orders", 1);
}
