//! R3: a saved block lasts 24 hours, and not for ever.

mod kept_too_long;
mod vouched_ages;

use crate::durability::{is_for_a_record, spread};
use lattice_adversary::Behaviour::{BackInvalid, CorruptChunks, WithholdChunks};
use lattice_net::Lane;
use lattice_protocol::{RulingKind, ValidatorIndex, decode, encode};
use lattice_sim::{Fate, Flaw, Machine, Packet, Setup, Truth, World, fuzz::get, simulate};
use lattice_validator::{
    HandIn, Missing,
    wire::{ChunkDelivery, Message, Purpose},
};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

const HOUR_MS: u64 = 3_600_000;
const PERIOD: u64 = 3;

/// After a stall the relay chain's clock moves only once the votes from before it have lapsed.
const PRUNING_HEIGHTS: u64 = 5 * PERIOD;

/// Empties every cache, and shows that what was decided before is on disk.
async fn restart_all(world: &mut World) {
    world.machines.iter_mut().for_each(Machine::crash);
    world.machines.iter_mut().for_each(Machine::start);
    world.run_heights(PRUNING_HEIGHTS).await;
}

/// Lets time pass for everybody but `validator`, whose running time so falls behind.
async fn switch_off_for(world: &mut World, validator: ValidatorIndex, ms: u64) {
    world.machine(validator).kill();
    world.age(ms).await;
    world.machine(validator).start();
    world.expect_health(60_000).await;
    world.run_heights(PRUNING_HEIGHTS).await;
}

fn holders(world: &World, truth: &Truth) -> Vec<ValidatorIndex> {
    world.checker().honest().iter().copied().filter(|&one| world.holds(one, truth)).collect()
}

/// Bug 85. Nobody keeps it for longer than the others, and nobody restores it.
async fn expect_freed(world: &mut World, truth: &Truth) {
    assert_eq!(holders(world, truth), [0; 0], "its space is freed without a restart");
    restart_all(world).await;
    world.expect_health(60_000).await;
    assert_eq!(holders(world, truth), [0; 0], "its space is freed");
}

/// A block that is saved, and never included because its parent is missing.
async fn saved_only(world: &mut World) -> Arc<Truth> {
    world.run_heights(1).await;
    let producer = world.producers[0].clone();
    let truth = producer.make(producer.make(producer.tip(), None).header.body.tip(), None);
    producer.hand_in_to(&truth, vec![2, 3, 4]);
    world.expect("it is saved", 10_000, |world| !world.checker().saved().is_empty()).await;
    truth
}

/// Why `validator` gives no bundle when it is asked once.
fn refusal(
    world: &World,
    validator: ValidatorIndex,
    truth: &Truth,
) -> impl Future<Output = Option<Missing>> + use<> {
    let (handle, block) = (world.handle(validator).unwrap(), truth.id());
    async move { handle.bundle(block, [127, 0, 0, 1].into()).await.err() }
}

#[test]
fn the_fewest_honest_holders_rebuild_a_block_until_its_day_is_over() {
    let liars = vec![(0, vec![WithholdChunks]), (1, vec![CorruptChunks])];
    let setup = Setup { liars, period_heights: PERIOD, ..Setup::new(5, 7) };
    simulate(&setup, async |world| {
        // Validators 5 and 6 never get a chunk, not even by repair.
        world.net().surrender(|packet| {
            if packet.lane == Lane::Bulk && packet.to >= 5 { Fate::Lose } else { Fate::Deliver }
        });
        // Nor may they be backers, who would give themselves one.
        world.run_heights(1).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.producers[0].hand_in_to(&truth, vec![2, 3, 4]);
        world.expect("it is final", 30_000, |world| world.checker().is_final(truth.id())).await;
        let day_over_ms = world.now_ms() + 24 * HOUR_MS;

        world.age_until(day_over_ms - 80_000).await;
        restart_all(world).await;
        world.run_for((day_over_ms - 5000).saturating_sub(world.now_ms())).await;
        let holders = (2..7).filter(|&one| world.holds(one, &truth)).count();
        world.require(
            holders == world.validator_set().thresholds().data_chunks(),
            "just enough hold it",
        );
        world.expect_intact(2, &truth).await;
        world.require(world.now_ms() < day_over_ms, "it is rebuilt in the day's last seconds");

        world.age_until(day_over_ms + 2 * HOUR_MS).await;
        world.require(
            !(2..7).any(|one| world.holds(one, &truth)),
            "its space is freed without a restart",
        );
        restart_all(world).await;
        world.require(!(2..7).any(|one| world.holds(one, &truth)), "its space is freed");
        let answer = world.rebuild(2, truth.id()).await;
        world.require(answer == Err(Missing::Expired), "the answer is \"expired\"");
    })
    .unwrap();
}

#[test]
fn a_clock_set_far_ahead_deletes_nothing() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(6, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        // No repair may hide a deletion.
        world.net().surrender(|packet| {
            if packet.lane == Lane::Bulk && packet.to == 0 { Fate::Lose } else { Fate::Deliver }
        });
        world.machine(0).set_skew_ms(365 * 24 * HOUR_MS as i64);
        world.run_heights(PRUNING_HEIGHTS).await;
        world.machine(0).crash();
        world.machine(0).start();
        world.run_heights(PRUNING_HEIGHTS).await;
        world.require(world.holds(0, &truth), "its chunk is still there");
        world.net().release();
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

#[test]
fn asking_for_availability_votes_keeps_no_chunk_past_its_day() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(13, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        let day_over_ms = world.now_ms() + 24 * HOUR_MS;
        world.age_until(day_over_ms - HOUR_MS).await;
        restart_all(world).await;
        let tick = world.handle(1).unwrap().state().tick();
        let bytes =
            encode(&Message::AskAvailabilityVote { saving: truth.header.saving(), tick }).into();
        world.net().inject(Packet { from: 0, to: 1, lane: Lane::Duty, bytes });
        world.run_for(1000).await;
        world.require(world.holds(1, &truth), "it is held when it is asked for");

        world.age_until(day_over_ms + 2 * HOUR_MS).await;
        world.require(!world.holds(1, &truth), "its space is freed without a restart");
        restart_all(world).await;
        world.require(!world.holds(1, &truth), "its space is freed");
    })
    .unwrap();
}

/// In an idle network nothing pushes a chunk out of its holder's cache.
#[test]
fn a_pruned_chunk_is_not_served_from_the_cache() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(35, 7) }, async |world| {
        let truth = saved_only(world).await;
        world.age(27 * HOUR_MS).await;
        // The votes from before such a stall must lapse first.
        world.run_heights(PRUNING_HEIGHTS).await;
        world.require(holders(world, &truth).is_empty(), "its space is freed");
        let answers = Arc::new(Mutex::new(0));
        let counted = answers.clone();
        world.net().tap(move |_, _, bytes| {
            *counted.lock() += usize::from(matches!(decode(bytes), Ok(Message::Chunk { .. })));
        });
        let want = Message::Want { block: truth.id(), purpose: Purpose::Client(1), whole: false };
        for to in 1..7 {
            let bytes = encode(&want).into();
            assert!(world.net().inject(Packet { from: 0, to, lane: Lane::Duty, bytes }));
        }
        world.run_for(1000).await;
        assert_eq!(*answers.lock(), 0, "chunks were served");
        assert_eq!(refusal(world, 2, &truth).await, Some(Missing::Unknown));
    })
    .unwrap();
}

/// Two of four restore a saved block after 12 hours. It returns two hours after the day is over.
async fn restored_at_half_time(world: &mut World) -> Arc<Truth> {
    world.run_heights(1).await;
    let producer = world.producers[0].clone();
    let truth = producer.make(producer.make(producer.tip(), None).header.body.tip(), None);
    producer.hand_in(&truth);
    world.expect("it is saved", 10_000, |world| !world.checker().saved().is_empty()).await;
    let day_over_ms = world.now_ms() + 24 * HOUR_MS;

    world.age_until(day_over_ms - 12 * HOUR_MS).await;
    restart_all(world).await;
    for holder in [2, 3] {
        world.machine(holder).kill();
        world.machine(holder).disk.wipe();
        world.machine(holder).start();
        world.expect_health(60_000).await;
    }
    world.age_until(day_over_ms - 60_000).await;
    restart_all(world).await;
    world.require((0..4).all(|one| world.holds(one, &truth)), "it lasts its day");
    world.age_until(day_over_ms + 2 * HOUR_MS).await;
    truth
}

#[test]
fn repair_gives_a_block_that_was_only_saved_the_rest_of_its_day_and_no_more() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(20, 4) }, async |world| {
        let truth = restored_at_half_time(world).await;
        expect_freed(world, &truth).await;
    })
    .unwrap();
}

/// A liar sends validator 6 its chunk again after two hours, so that it is the last to hold it.
async fn left_with_one_holder(world: &mut World) -> Arc<Truth> {
    let truth = saved_only(world).await;
    world.run_for(1000).await;
    // A stall would keep the chunks, so the relay chain goes on after the first hour.
    world.age(HOUR_MS).await;
    world.age(HOUR_MS).await;
    spread(world, &truth, 0, 6);
    world.age(24 * HOUR_MS).await;
    restart_all(world).await;
    assert_eq!(holders(world, &truth), [6]);
    truth
}

/// For a while one validator alone has a chunk. The liars'
/// silence keeps those who lack theirs from being enough. A slow clock delays nothing.
#[test]
fn a_block_that_was_only_saved_is_gone_once_its_last_holder_has_pruned() {
    let liars = vec![(0, vec![WithholdChunks]), (1, vec![WithholdChunks])];
    simulate(&Setup { liars, period_heights: PERIOD, ..Setup::new(21, 7) }, async |world| {
        let truth = left_with_one_holder(world).await;
        let answers = futures::join!(refusal(world, 6, &truth), refusal(world, 2, &truth));
        assert_eq!(answers, (Some(Missing::Unavailable), Some(Missing::Unavailable)));

        world.machine(6).set_skew_ms(-4 * HOUR_MS as i64);
        world.age(2 * HOUR_MS).await;
        world.run_heights(80).await;
        assert!(holders(world, &truth).is_empty());
        let answers = futures::join!(refusal(world, 6, &truth), refusal(world, 2, &truth));
        assert_eq!(answers, (Some(Missing::Unknown), Some(Missing::Unknown)));
    })
    .unwrap();
}

#[test]
fn a_block_that_was_only_saved_is_gone_though_one_holder_keeps_it_for_another_day() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(22, 7) }, async |world| {
        let truth = saved_only(world).await;
        world.run_for(1000).await;
        world.age(23 * HOUR_MS).await;
        spread(world, &truth, 0, 6);
        world.age(3 * HOUR_MS).await;
        restart_all(world).await;
        assert_eq!(holders(world, &truth), [6]);
        for validator in [2, 6] {
            assert_eq!(refusal(world, validator, &truth).await, Some(Missing::Unknown));
        }
    })
    .unwrap();
}

/// Two never had a chunk, two liars say that theirs have lapsed, and the three honest holders'
/// chunks are slow. One of those, who is also asked, has a clock that is a year ahead. Another's
/// answers to an earlier rebuild, from before it had its chunk, arrive only now.
fn outlast_liars_and_a_wrong_clock(do_lists_arrive: bool) {
    let liars = vec![(0, vec![WithholdChunks]), (1, vec![WithholdChunks])];
    simulate(&Setup { liars, period_heights: PERIOD, ..Setup::new(23, 7) }, async |world| {
        let lose_bulk_to = |first| {
            move |packet: &Packet| match decode(&packet.bytes) {
                _ if packet.lane == Lane::Bulk && packet.to >= first => Fate::Lose,
                // Unless a record or a list tells the two of it, only clients rebuild it.
                Ok(Message::Unrecorded { .. }) if packet.to >= 5 && !do_lists_arrive => Fate::Lose,
                Ok(Message::Attest(votes)) if votes.iter().any(is_for_a_record) => Fate::Lose,
                _ => Fate::Deliver,
            }
        };
        world.net().surrender(lose_bulk_to(5));
        let truth = saved_only(world).await;
        world.age(24 * HOUR_MS - 120_000).await;
        restart_all(world).await;
        world.net().surrender(lose_bulk_to(0));
        world.machine(2).set_skew_ms(365 * 24 * HOUR_MS as i64);
        let rebuilds = Arc::new(Mutex::new(BTreeSet::new()));
        let overheard = rebuilds.clone();
        world.net().tap(move |asker, _, bytes| {
            if let Ok(Message::Want { purpose, .. }) = decode(bytes)
                && let Purpose::Client(rebuild) | Purpose::Repair(rebuild) = purpose
            {
                overheard.lock().insert((asker, rebuild));
            }
        });
        let asked = futures::future::join(refusal(world, 2, &truth), refusal(world, 5, &truth));
        let lying = async {
            for _ in 0..10 {
                world.run_for(1000).await;
                let (block, rebuilds) = (truth.id(), rebuilds.lock().clone());
                assert!(do_lists_arrive || rebuilds.len() == 2);
                assert!([2, 5].iter().all(|one| rebuilds.iter().any(|(asker, _)| asker == one)));
                for (to, this) in rebuilds {
                    let released = |rebuild| Message::Released { block, rebuild };
                    let lack = Message::Lack { block, whole: false };
                    let late = [(3, released(this - 1)), (3, lack)];
                    for (from, message) in
                        [[(0, released(this)), (1, released(this))], late].concat()
                    {
                        let bytes = encode(&message).into();
                        world.net().inject(Packet { from, to, lane: Lane::Duty, bytes });
                    }
                }
            }
        };
        let (answers, ()) = futures::join!(asked, lying);
        for answer in [answers.0, answers.1] {
            assert_eq!(answer, Some(Missing::Unavailable));
        }
        world.net().release();
        world.expect_intact(5, &truth).await;
    })
    .unwrap();
}

#[test]
fn liars_and_a_wrong_clock_cannot_end_a_blocks_day_early() {
    outlast_liars_and_a_wrong_clock(false);
}

/// One client's rebuild then joins that of a repair, and the liars answer that too.
#[test]
fn nor_can_they_while_the_block_is_being_repaired() {
    outlast_liars_and_a_wrong_clock(true);
}

/// Chunks get another life whenever their store loses its bounds, and so outlive their block's proof.
#[test]
fn a_chunk_that_outlives_its_proof_does_not_bring_the_bundle_back() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(27, 4) }, async |world| {
        let (parent, tip) = (world.finalize_one(0).await, world.finalize_one(0).await);
        world.run_heights(5).await;
        for proof_status in [200, 410] {
            for _ in 0..2 {
                for machine in &mut world.machines {
                    machine.kill();
                    commonware_runtime::Storage::remove(&machine.disk, "chunks-bounds", None)
                        .await
                        .unwrap();
                    machine.start();
                }
                world.expect_health(120_000).await;
                world.age(13 * HOUR_MS).await;
            }
            for (truth, proof_status) in [(&parent, proof_status), (&tip, 200)] {
                let proof = format!("/v1/blocks/{}/proof", truth.id());
                assert_eq!(get(world, &proof).await, Some(proof_status));
                assert_eq!(holders(world, truth), [0, 1, 2, 3]);
                for validator in 0..4 {
                    assert_eq!(refusal(world, validator, truth).await, Some(Missing::Expired));
                }
            }
        }
    })
    .unwrap();
}

/// A lying backer spreads a sibling of a block that has been final for so long. Whether it is saved,
/// and why it is not served then.
fn late_sibling(final_for_ms: u64) -> (bool, Option<Missing>) {
    let mut outcome = (false, None);
    simulate(&Setup { period_heights: 10_000, ..Setup::new(27, 4) }, async |world| {
        let origin = world.producers[0].tip();
        for _ in 0..2 {
            world.finalize_one(0).await;
        }
        world.run_heights(5).await;
        world.machines.iter().for_each(Machine::pause);
        world.skip(final_for_ms).await;
        world.machines.iter().for_each(Machine::resume);
        world.run_for(120_000).await;
        let late = world.producers[0].make(origin, None);
        let voters = Arc::new(Mutex::new(BTreeSet::new()));
        let (heard, block) = (voters.clone(), late.id());
        world.net().tap(move |from, _, bytes| {
            if matches!(decode(bytes), Ok(Message::AvailabilityVote(vote)) if vote.saving.block == block) {
                heard.lock().insert(from);
            }
        });
        // Validator 0 plays the lying backer.
        let tick = world.handle(0).unwrap().state().tick();
        for to in 1..4 {
            let chunk = late.chunks.chunk(world.validator_set().thresholds().chunk_of(&block, to));
            let delivery =
                ChunkDelivery { header: late.header.clone(), tick, backers: vec![], chunk };
            let message = Message::ChunkDelivery(Box::new(delivery));
            let (lane, bytes) = (message.lane(), encode(&message).into());
            world.net().inject(Packet { from: 0, to, lane, bytes });
        }
        world.run_for(10_000).await;
        // With the liar's own vote, two make a certificate.
        let is_saved = voters.lock().len() >= 2;
        outcome = (is_saved, world.rebuild(1, block).await.err().filter(|_| is_saved));
    })
    .unwrap();
    outcome
}

/// Bug 210. Honest backers refuse a block whose number is final, but holders take it a while longer.
#[test]
fn a_sibling_of_an_old_final_block_is_saved_only_if_it_can_last_a_day() {
    assert_eq!(late_sibling(HOUR_MS), (true, None));
    for hours in [52, 25] {
        assert_eq!(late_sibling(hours * HOUR_MS), (false, None), "after {hours} hours");
    }
}

/// Proofs are kept for a second day.
#[test]
fn what_has_expired_is_gone_over_http_and_a_new_stream_goes_on_from_there() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(14, 4) }, async |world| {
        let block = world.finalize_one(0).await.id();
        world.finalize_one(0).await;
        let final_ms = world.now_ms();
        world.age_until(final_ms + 26 * HOUR_MS).await;
        restart_all(world).await;
        assert_eq!(get(world, &format!("/v1/blocks/{block}/bundle")).await, Some(410));
        assert_eq!(get(world, &format!("/v1/blocks/{block}/proof")).await, Some(200));

        world.age_until(final_ms + 50 * HOUR_MS).await;
        restart_all(world).await;
        assert_eq!(get(world, "/v1/chains/chain-0/final/1").await, Some(410));
        assert_eq!(get(world, "/v1/chains/chain-0/final/2").await, Some(200));
        assert_eq!(get(world, "/v1/chains/chain-0/events?after=0").await, Some(410));
        assert_eq!(get(world, "/v1/chains/chain-0/events?hint=true").await, Some(200));
        // Without the hint it waits for a quorum, in real time, which a busy machine can use up.
        let mut plain = Some(503);
        for _ in 0..30 {
            if plain == Some(503) {
                plain = get(world, "/v1/chains/chain-0/events").await;
            }
        }
        assert_eq!(plain, Some(200));
    })
    .unwrap();
}

async fn wipe_and_repair(world: &mut World, validator: ValidatorIndex) {
    world.machine(validator).kill();
    world.machine(validator).disk.wipe();
    world.machine(validator).start();
    world.expect_health(60_000).await;
}

/// Hands a block in again, and returns a time before which it was not saved again.
async fn save_again(world: &mut World, truth: &Truth) -> u64 {
    let (began_ms, backers) = (world.now_ms(), vec![2, 3, 4]);
    let hand_in = |backer| {
        let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
        let (handle, backers) = (world.handle(backer).unwrap(), backers.clone());
        async move { handle.hand_in(HandIn { header, backers, bundle }).await }
    };
    let (first, second) = futures::join!(hand_in(2), hand_in(3));
    assert!(first.is_ok() && second.is_ok(), "{first:?} {second:?}");
    // A chunk that arrived only after the next pause would rightly get a later life.
    world.run_for(35_000).await;
    began_ms
}

/// Validator 5 restores a block just before its day is over. It returns an hour after that day.
async fn saved_twice_and_restored(world: &mut World) -> Arc<Truth> {
    let truth = saved_only(world).await;
    world.age(HOUR_MS * 5 / 6).await;
    restart_all(world).await;
    let day_over_ms = save_again(world, &truth).await + 24 * HOUR_MS;

    // The relay chain goes on, so that the votes lapse.
    world.age(HOUR_MS / 4).await;
    restart_all(world).await;
    world.age_until(day_over_ms - HOUR_MS / 6).await;
    restart_all(world).await;
    wipe_and_repair(world, 5).await;
    world.require(world.holds(5, &truth), "its chunk is back");
    world.age_until(day_over_ms + HOUR_MS).await;
    truth
}

/// The second saving comes 50 minutes after the first.
#[test]
fn repair_restores_a_block_that_was_saved_twice_in_the_last_minutes_of_its_second_day() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(24, 7) }, async |world| {
        let truth = saved_twice_and_restored(world).await;
        expect_freed(world, &truth).await;
    })
    .unwrap();
}

/// An orphan is saved again, and validator 5 restores it. It returns two hours after its new day.
async fn orphaned_and_restored(world: &mut World) -> Arc<Truth> {
    world.run_heights(1).await;
    // It must be included before anybody has found its ancestor invalid.
    world.machines[2..].iter().for_each(|machine| machine.set_check_ms(5000));
    let producer = world.producers[0].clone();
    let parent = producer.make(producer.tip(), Some(Flaw::WrongHead));
    // Backers refuse an invalid block's child, but not its grandchild.
    let child = producer.make(parent.header.body.tip(), None);
    let truth = producer.make(child.header.body.tip(), None);
    [&parent, &child, &truth].into_iter().for_each(|block| producer.hand_in_to(block, vec![0, 1]));
    let orphaned = Some(Some(RulingKind::Orphaned));
    world.expect("it is orphaned", 90_000, |w| w.checker().ending(truth.id()) == orphaned).await;
    world.machines.iter().for_each(Machine::reset_check_ms);
    world.age(20 * HOUR_MS).await;
    restart_all(world).await;
    let day_over_ms = save_again(world, &truth).await + 24 * HOUR_MS;

    world.age_until(day_over_ms - 12 * HOUR_MS).await;
    restart_all(world).await;
    world.expect_intact(2, &truth).await;
    wipe_and_repair(world, 5).await;
    world.age_until(day_over_ms - 60_000).await;
    restart_all(world).await;
    world.require(world.holds(5, &truth), "a restored chunk lasts as long as the others");
    world.age_until(day_over_ms + 2 * HOUR_MS).await;
    truth
}

#[test]
fn an_orphan_that_is_saved_again_lasts_a_day_from_then() {
    let liars = vec![(0, vec![BackInvalid]), (1, vec![BackInvalid])];
    simulate(&Setup { liars, period_heights: PERIOD, ..Setup::new(25, 7) }, async |world| {
        let truth = orphaned_and_restored(world).await;
        expect_freed(world, &truth).await;
        let answer = world.rebuild(2, truth.id()).await;
        world.require(answer == Err(Missing::Expired), "the answer is \"expired\"");
    })
    .unwrap();
}

/// One bad time server could do this. Relay time follows the clocks after a minute.
#[test]
fn clocks_that_all_jump_two_days_ahead_and_stay_there_delete_nothing() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(26, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        world.machines.iter_mut().for_each(|machine| machine.set_skew_ms(48 * HOUR_MS as i64));
        let has_followed = |world: &World| {
            world.handle(0).is_some_and(|one| one.state().time_ms() > world.now_ms() + 47 * HOUR_MS)
        };
        world.expect("relay time follows", 180_000, has_followed).await;
        world.run_heights(PRUNING_HEIGHTS).await;
        world.require((0..4).all(|one| world.holds(one, &truth)), "every chunk is still there");
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}
