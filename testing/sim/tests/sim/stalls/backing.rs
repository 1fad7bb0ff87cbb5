//! What a producer, or two of its backers, can do to keep a block from the relay chain.

use crate::play::{
    LIMIT_MS, TICK_MS, Times, add_chains, add_hostile_chains, load, network, play, state,
};
use futures::{FutureExt, future::join};
use lattice_net::Lane;
use lattice_protocol::{
    AvailabilityVotes, Candidate, Entry, SavedCertificate, Saving, decode, encode,
};
use lattice_sim::{Fate, Packet, World, simulate};
use lattice_validator::{HandIn, wire::Message};
use parking_lot::Mutex;
use std::sync::Arc;

/// If a backer sent its backing again for each repeat, that would spend its budget of signatures
/// at its peers, and push out its backings of other chains' blocks.
#[test]
#[ignore = "long"]
fn repeated_hand_ins_hold_up_no_other_chain() {
    const REPEATS_PER_S: u64 = 3000;
    let mut setup = network(4);
    add_chains(&mut setup, 1, load(6000, 200_000, 1.0));
    let hog = add_hostile_chains(&mut setup, 1, load(6000, 4, 0.0)).start;
    let mut orphan = None;
    let times = Times { lies_from_s: 0, duration_s: 60 };
    let waits = play(&setup, times, async |world, _| {
        let (producer, name) = (&world.producers[hog], &world.producers[hog].chain.name);
        // Its parent never comes, so its backers keep it.
        let make = || producer.make(producer.make(producer.tip(), None).header.body.tip(), None);
        let truth = orphan.get_or_insert_with(make);
        let backers = state(world, 0).backers(world.validator_set(), name);
        let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
        let hand_in =
            || HandIn { header: header.clone(), backers: backers.clone(), bundle: bundle.clone() };
        for _ in 0..TICK_MS {
            for handle in backers.iter().filter_map(|&backer| world.handle(backer)) {
                for _ in 0..REPEATS_PER_S / 1000 {
                    // It does not wait for the answer.
                    handle.hand_in(hand_in()).now_or_never();
                }
            }
            world.run_for(1).await;
        }
    });
    waits.assert_under(10_000);
}

/// Validator 0 asks every holder to sign for the next tick, as they do around a tick's end.
async fn certify_for_the_next_tick(world: &mut World, saving: Saving) -> SavedCertificate {
    let tick = state(world, 0).tick() + 1;
    let votes = Arc::new(Mutex::new(AvailabilityVotes::new(saving, tick)));
    let heard = votes.clone();
    world.net().tap(move |from, lane, message| {
        if let (Lane::Duty, Ok(Message::AvailabilityVote(vote))) = (lane, decode(message)) {
            heard.lock().add(from, &vote);
        }
    });
    let ask: bytes::Bytes = encode(&Message::AskAvailabilityVote { saving, tick }).into();
    for to in world.validator_set().thresholds().indices() {
        world.net().inject(Packet { from: 0, to, lane: Lane::Duty, bytes: ask.clone() });
    }
    world.run_for(500).await;
    votes.lock().certify(world.validator_set()).expect("two thirds sign")
}

/// Two lying backers give the producer such a certificate. It can only pass it to the leaders.
#[test]
fn a_certificate_for_the_next_tick_does_not_make_its_block_wait() {
    let mut setup = network(13);
    add_chains(&mut setup, 1, load(6000, 2000, 1.0));
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        let producer = world.producers[0].clone();
        let truth = producer.make(producer.tip(), None);
        let group = state(world, 0).backers(world.validator_set(), &producer.chain.name);
        let (liars, honest) = ([group[0], group[1]], group[2]);
        // They put nothing on the relay chain, so their own candidate stays out.
        world.net().surrender(move |packet| {
            let is_lost = packet.lane == Lane::Log && liars.contains(&packet.from);
            if is_lost { Fate::Lose } else { Fate::Deliver }
        });
        let ask = async |backer| {
            let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
            let hand_in = HandIn { header, backers: liars.to_vec(), bundle };
            world.handle(backer).unwrap().hand_in(hand_in).await.unwrap()
        };
        let (candidate, _) = join(ask(liars[0]), ask(liars[1])).await;
        let saved = certify_for_the_next_tick(world, truth.header.saving()).await;
        world.require(world.checker().ending(truth.id()).is_none(), "it is not included yet");
        let postdated = Entry::Candidate(Box::new(Candidate { saved, ..candidate }));
        world.handle(honest).unwrap().consensus().submit(postdated);
        let began_ms = world.now_ms();
        world.expect("it is final", LIMIT_MS, |world| world.checker().is_final(truth.id())).await;
        println!("the longest wait is {} ms", world.now_ms() - began_ms);
    })
    .unwrap();
}
