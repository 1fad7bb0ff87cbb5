//! Liars who time their attacks on a change.

use super::*;
use crate::{
    attacks::{COLLUDING, hold_back},
    play::{third, with_liars},
};
use lattice_adversary::Behaviour::{self, FalseDispute, NoShow, Silent, WithholdProposal};
use lattice_protocol::{Change::Arrival, Change::Signal, Entry};
use lattice_sim::{Flaw, Machine, Packet};
use parking_lot::Mutex;
use std::sync::Arc;

fn two_liars(behaviours: &[Behaviour]) -> Setup {
    Setup { liars: vec![(0, behaviours.into()), (1, behaviours.into())], ..small(7) }
}

fn disabled_operators(epoch: &World) -> Vec<ValidatorIndex> {
    let state = epoch.checker().state();
    (0..7).filter(|&one| epoch.seat(one).is_some_and(|at| state.is_disabled(at))).collect()
}

/// The block is pending at the closing. The number of validators stays, so its id does too.
fn invalid_block_at_the_closing(change: Change, disabled: &[ValidatorIndex]) {
    let setup = Setup { chains: vec![Conduct::Flood, Conduct::Honest], ..two_liars(&COLLUDING) };
    run(&setup, async |world| {
        hold_back(world, |it| matches!(it, Entry::Votes(votes) if votes.body.validator > 1));
        let invalid = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.include(0, &invalid).await;
        world.agree(change);
        world.expect("it closes", 60_000, is_closed).await;
        world.run_for(5000).await;
        let arrived = world.newest().checker().state().chain_count();
        world.require(arrived == 1, "only the other chain moves");
        world.net().release();
        world.expect("it moves once it is judged", 60_000, World::has_changed).await;
        let found = disabled_operators(world.newest());
        world.require(found == disabled, "those who were not pardoned are disabled");

        let producer = world.producers[0].clone().at(world.newest());
        let again = producer.twin_of(&invalid, producer.tip());
        assert_eq!(again.id(), invalid.id());
        world.run_for(1000).await;
        producer.hand_in(&again);
        world.run_for(5000).await;
        world.produce();
    });
}

#[test]
fn an_invalid_block_is_judged_where_it_began_and_a_new_key_escapes_nothing() {
    invalid_block_at_the_closing(Change { new_keys: [0].into(), ..Change::to(0..7) }, &[0, 1]);
}

#[test]
fn the_pardoned_cannot_bring_the_same_invalid_block_again() {
    invalid_block_at_the_closing(Change { pardons: [0, 1].into(), ..Change::to(0..7) }, &[]);
}

#[test]
fn liars_who_time_the_adoption_and_fall_silent_at_the_closing_stop_nothing() {
    run(&two_liars(&[Silent]), async |world| {
        world.lie_from_ms(u64::MAX);
        world.promise_from(world.now_ms());
        world.produce();
        world.abstain(&[0, 1, 2]);
        world.agree(Change { absences: Some(0), ..Change::to([0, 1, 2, 3, 4, 5, 7]) });
        world.run_for(10_000).await;
        world.require(!is_founded(world), "one short of a quorum adopts nothing");
        world.abstain(&[2]);
        world.expect("the liars complete the quorum", 10_000, is_founded).await;

        // Without the newcomer the successor has a quorum only while the liars like.
        let newcomer = world.newest().seat(7).unwrap_or(0);
        world.newest().machine(newcomer).kill();
        world.run_for(30_000).await;
        world.require(!is_closed(world), "the old epoch waits for the newcomer");
        world.newest().machine(newcomer).start();
        world.expect("it is ready", 20_000, is_ready).await;
        world.lie_from_ms(0);
    });
}

#[test]
fn replayed_messages_and_an_arrival_from_a_closing_that_never_was_change_nothing() {
    run(&two_liars(&[]), async |world| {
        let heard = Arc::new(Mutex::new(Vec::new()));
        let tape = heard.clone();
        world.net().tap(move |_, lane, bytes| tape.lock().push((lane, bytes.clone())));
        world.produce();
        world.agree(Change { at_ms: 6000, ..Change::to(0..7) });
        world.expect("it is adopted", 20_000, is_founded).await;
        let is_idle = |it: &World| it.checker().state().pending_count() == 0;
        world.newest().machines.iter().for_each(Machine::pause);
        world.expect("no block is pending", 30_000, is_idle).await;
        let stale = world.checker().state();
        world.run_for(5000).await;
        let seal = world.handle(6).unwrap().consensus().block(stale.height()).await.unwrap().1;
        world.machines.iter().for_each(Machine::pause);
        world.newest().machines.iter().for_each(Machine::resume);
        world.expect("it is ready", 30_000, is_ready).await;

        let (old, new) = (world.validator_set().clone(), world.newest());
        let ready = Signal(new.checker().state().signal(new.validator_set()).unwrap());
        let fork = stale.apply(&old, stale.time_ms() + 1000, &[ready.into()]).unwrap().state;
        let forged = Entry::from(Arrival(fork.arrival(seal).unwrap()));
        new.handle(0).unwrap().consensus().offer(forged.clone());
        new.handle(0).unwrap().consensus().forward(forged);
        // The keys are the same, and so are the indices.
        let all = std::mem::take(&mut *heard.lock());
        for ((lane, bytes), to) in all.into_iter().zip((2..7).cycle()) {
            world.newest().net().inject(Packet { from: 1, to, lane, bytes });
            world.run_for(2).await;
        }
        world.run_for(5000).await;
        let arrived = world.newest().checker().state().chain_count();
        world.require(arrived == 0, "no chain arrives before the closing");
        world.machines.iter().for_each(Machine::resume);
    });
}

/// Half of the liars spend their accusations on the old epoch's last blocks, and half on the queues that
/// have waited for those. All stall as leaders meanwhile, in both epochs.
fn flood_at_the_closing(validators: ValidatorIndex) {
    let mut setup = with_liars(validators, &[FalseDispute, WithholdProposal, NoShow]);
    let (size, chains) = (setup.validators, u32::from(third(&setup)).div_ceil(2).min(20));
    add_chains(&mut setup, chains, load(2000, 2000, 100.0));
    run(&setup, async |world| {
        world.lie_from_ms(u64::MAX);
        world.promise_from(world.now_ms());
        world.produce();
        let members = (0..size - size / 10).chain(size..size + size / 10 + 1);
        world.agree(Change { at_ms: 2000, ..Change::to(members) });
        let is_all_but_ready = |it: &World| {
            let arrivals =
                |it: &World| it.checker().state().change_info(it.validator_set()).arrivals;
            it.epochs().filter_map(arrivals).any(|it| it.is_ready)
        };
        world.expect("it is about to close", 30_000, is_all_but_ready).await;
        // However long the closing takes, every other liar keeps its accusation for the new epoch.
        let later = Vec::from_iter(setup.liars.iter().step_by(2).map(|liar| liar.0));
        hold_back(
            world,
            move |it| matches!(it, Entry::Votes(votes) if later.contains(&votes.body.validator)),
        );
        world.lie_from_ms(0);
        let (liars, began_ms) = (u64::from(third(&setup)), world.now_ms());
        let has_ended = |it: &World| {
            it.epochs().last().is_some_and(|new| new.checker().tally().disabled == liars)
        };
        world.expect("every liar has had its dispute", 600_000, has_ended).await;
        let disputes = Vec::from_iter(world.epochs().map(|it| it.checker().tally().disputes));
        let longest_ms = world.journeys().iter().map(|it| it.wait_ms(0, world.now_ms())).max();
        println!(
            "{disputes:?} disputes in {} ms; the longest wait: {longest_ms:?} ms",
            world.now_ms() - began_ms
        );
        world.require(!disputes.contains(&0), "both epochs have disputes");
    });
}

#[test]
#[ignore = "slow"]
fn a_flood_of_disputes_at_the_closing_keeps_the_minute() {
    flood_at_the_closing(31);
}

#[test]
#[ignore = "long"]
fn nor_does_a_flood_at_the_closing_break_it_among_151() {
    flood_at_the_closing(151);
}
