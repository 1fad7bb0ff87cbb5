//! An operator who waits for `chunks_missing` 0 before each new disk never loses a saved block.
//!
//! The invariant: a validator that says 0 holds its chunk of every block that it helped to save and
//! whose day is not over, whether or not the block was included. Seeds draw the faults against it.

use super::*;
use lattice_sim::{Setup, simulate};
use lattice_store::disk::Image;
use lattice_validator::HandIn;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

/// A block is asked for this long after its last saving.
const DAY_MS: u64 = 24 * HOUR_MS - 600_000;

/// What a validator comes back on. Copies are from just before the round's saving.
#[derive(Clone, Copy, Debug)]
enum Disk {
    New,
    OldCopy,
    /// No peer can notice that, as with a copy that was made after the last vote on a relay block.
    OldChunks,
}

/// What passes at other holders meanwhile. None of it harms a byte.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    Pause,
    FileOut,
    FileOutAtAStart,
    DiskOut,
}

#[derive(Clone, Debug)]
struct Turn {
    victim: ValidatorIndex,
    disk: Disk,
    trouble: Trouble,
    troubled: Vec<ValidatorIndex>,
}

/// Exactly two thirds store a block that is never included, and then some of them lose it in turn.
#[derive(Clone, Debug)]
struct Round {
    hours_before: u64,
    /// It saves the block of the round before once more.
    is_repeat: bool,
    holders: Vec<ValidatorIndex>,
    /// Otherwise the votes for its record are lost until the round is over.
    is_recorded: bool,
    turns: Vec<Turn>,
}

struct Saving {
    truth: Arc<Truth>,
    holders: Vec<ValidatorIndex>,
    at_ms: u64,
}

fn draw(seed: u64, size: ValidatorIndex) -> Vec<Round> {
    use {Disk::*, Trouble::*};
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let round = |nth| {
        let mut holders = Vec::from_iter(0..size);
        holders.shuffle(rng);
        holders.truncate((size - size / 3).into());
        let (count, mut others) = (rng.random_range(1..=3), holders.clone());
        let turns = Vec::from_iter((0..count).map(|_| {
            others.rotate_left(1);
            let trouble = *[None, Pause, FileOut, FileOutAtAStart, DiskOut].choose(rng).unwrap();
            let most = if trouble == Pause { usize::from(size / 3) } else { others.len() - 1 };
            Turn {
                victim: others[0],
                disk: *[New, New, OldCopy, OldChunks].choose(rng).unwrap(),
                trouble,
                troubled: others[1..=rng.random_range(1..=most)].to_vec(),
            }
        }));
        let hours_before = if nth == 0 { 0 } else { *[0, 3, 20].choose(rng).unwrap() };
        Round { hours_before, is_repeat: rng.random(), holders, is_recorded: rng.random(), turns }
    };
    (0..3).map(round).collect()
}

async fn expect_all_to_vote(world: &mut World) {
    let size = world.machines.len() as ValidatorIndex;
    let all_vote =
        |world: &World| (0..size).all(|one| world.handle(one).is_some_and(|it| it.status().synced));
    world.expect("all vote", 120_000, all_vote).await;
}

/// The others are off until the first turn, and no backer reaches them later.
async fn store(world: &mut World, truth: &Truth, round: &Round) {
    let Round { holders, is_recorded, .. } = round.clone();
    world.machines.iter_mut().filter(|it| !holders.contains(&it.index)).for_each(Machine::kill);
    let backers = holders[..3].to_vec();
    let _ = forge(world, move |_, to, message| match message {
        Message::ChunkDelivery(_) if !holders.contains(&to) => Forgery::Loss,
        Message::Attest(votes) if !is_recorded && votes.iter().any(is_for_a_record) => {
            Forgery::Loss
        }
        // A backer's memory must not stand in for the disks.
        Message::Whole { .. } => Forgery::Loss,
        _ => Forgery::None,
    });
    let ask = async |&backer| {
        let (header, bundle, backers) =
            (truth.header.clone(), truth.bundle.clone(), backers.clone());
        world.handle(backer).unwrap().hand_in(HandIn { header, backers, bundle }).await
    };
    let answers = futures::future::join_all(backers.iter().map(ask)).await;
    world.require(answers.iter().any(Result::is_ok), "it is saved");
    world.run_for(if is_recorded { 30_000 } else { 0 }).await;
}

fn end_troubles(world: &World) {
    for machine in &world.machines {
        machine.disk.fail_reads(0);
        machine.resume();
    }
}

/// Ends at the moment at which the victim first says 0.
async fn replace(world: &mut World, turn: &Turn, truth: &Truth, copy: &Image) {
    let machine = world.machine(turn.victim);
    machine.crash();
    machine.disk.restore(&match turn.disk {
        Disk::New => Image::default(),
        Disk::OldCopy => copy.clone(),
        Disk::OldChunks => machine.disk.copy().with_part_of(copy, "chunks"),
    });
    for &one in &turn.troubled {
        let chunk = truth.chunk_for(world.validator_set().thresholds(), one);
        let machine = world.machine(one);
        match turn.trouble {
            Trouble::None | Trouble::Pause => {}
            Trouble::FileOut => machine.disk.fail_reads_of_files_with("chunks", &chunk),
            Trouble::FileOutAtAStart => {
                machine.kill();
                machine.disk.fail_reads_of_files_with("chunks", &chunk);
            }
            Trouble::DiskOut => machine.disk.fail_uncached_reads(),
        }
    }
    world.machines.iter_mut().for_each(Machine::start);
    if turn.trouble == Trouble::Pause {
        // A fenced validator needs a quorum of the others.
        expect_all_to_vote(world).await;
        turn.troubled.iter().for_each(|&one| world.machine(one).pause());
    }
    let over_ms = world.now_ms() + 100_000;
    let says_zero = |world: &World| {
        if world.now_ms() >= over_ms {
            end_troubles(world);
        }
        is_done(world, turn.victim)
    };
    world.expect("repair is done once the troubles are over", 300_000, says_zero).await;
    end_troubles(world);
}

/// Lets time pass, and asks for each block whose day is about to end meanwhile.
async fn age_until(world: &mut World, savings: &mut Vec<Saving>, until_ms: u64) {
    for saving in savings.extract_if(.., |it| it.at_ms + DAY_MS <= until_ms + HOUR_MS) {
        world.age_until(saving.at_ms + DAY_MS).await;
        let is_kept = saving.holders.iter().all(|&one| world.holds(one, &saving.truth));
        world.require(is_kept, "each holder keeps its chunk for a day");
        world.expect_intact(0, &saving.truth).await;
    }
    world.age_until(until_ms).await;
}

fn play(seed: u64, size: ValidatorIndex, rounds: &[Round]) {
    let played =
        simulate(&Setup { period_heights: PERIOD, ..Setup::new(seed, size) }, async |world| {
            let mut savings = Vec::<Saving>::new();
            for round in rounds {
                age_until(world, &mut savings, world.now_ms() + round.hours_before * HOUR_MS).await;
                expect_all_to_vote(world).await;
                if !world.checker().is_content() {
                    return;
                }
                let copies = Vec::from_iter(world.machines.iter().map(|it| it.disk.copy()));
                let last = savings.last().filter(|_| round.is_repeat);
                let truth = last.map_or_else(|| orphan(world), |it| it.truth.clone());
                let (holders, at_ms) = (round.holders.clone(), world.now_ms());
                store(world, &truth, round).await;
                savings.push(Saving { truth: truth.clone(), holders, at_ms });
                for turn in &round.turns {
                    replace(world, turn, &truth, &copies[usize::from(turn.victim)]).await;
                    let mut owed = savings.iter().filter(|it| it.holders.contains(&turn.victim));
                    let holds_all = owed.all(|it| world.holds(turn.victim, &it.truth));
                    world.require(
                        holds_all,
                        &format!("it says 0 only with all its chunks: {turn:?}"),
                    );
                }
                world.net().release();
                world.run_for(60_000).await;
            }
            let end_ms = savings.last().map_or(0, |it| it.at_ms + DAY_MS);
            age_until(world, &mut savings, end_ms).await;
        });
    played.unwrap_or_else(|failure| panic!("{failure:?}\nin {rounds:?}"));
}

/// Validators 0, 1 and 2 of four hold the block, and 0 loses it.
fn round(is_recorded: bool, disk: Disk, trouble: Trouble, troubled: &[ValidatorIndex]) -> Round {
    let turns = vec![Turn { victim: 0, disk, trouble, troubled: troubled.to_vec() }];
    Round { hours_before: 0, is_repeat: false, holders: vec![0, 1, 2], is_recorded, turns }
}

/// Bug 1008.
#[test]
fn a_new_disk_waits_for_a_file_that_a_peer_cannot_read() {
    play(1008, 4, &[round(true, Disk::New, Trouble::FileOut, &[1])]);
}

/// Bug 1008. Nobody can even give the header.
#[test]
fn a_new_disk_waits_for_a_file_that_no_peer_can_read() {
    play(1008, 4, &[round(true, Disk::New, Trouble::FileOut, &[1, 2])]);
}

/// Bug 1009.
#[test]
fn an_old_copy_waits_for_a_paused_holder_of_a_block_without_a_record() {
    play(1009, 4, &[round(false, Disk::OldChunks, Trouble::Pause, &[1])]);
}

/// Bug 1009.
#[test]
fn an_old_copy_waits_for_a_paused_holder_of_a_block_with_a_record() {
    play(1009, 4, &[round(true, Disk::OldChunks, Trouble::Pause, &[1])]);
}

/// Bug 1260. Only the first saving has a record while all holders get new disks.
#[test]
fn a_block_that_is_saved_twice_lasts_its_second_day_on_new_disks() {
    let first = round(true, Disk::New, Trouble::None, &[]);
    let turns = Vec::from_iter((0..3).map(|victim| Turn { victim, ..first.turns[0].clone() }));
    let second =
        Round { hours_before: 20, is_repeat: true, is_recorded: false, turns, ..first.clone() };
    play(1260, 4, &[first, second]);
}

fn play_drawn(seeds: Range<u64>, size: ValidatorIndex) {
    seeds.for_each(|seed| play(seed, size, &draw(seed, size)));
}

#[test]
#[ignore = "slow"]
fn drawn_faults_lose_no_saved_block_among_four() {
    play_drawn(0..6, 4);
}

#[test]
#[ignore = "slow"]
fn drawn_faults_lose_no_saved_block_among_six() {
    play_drawn(100..102, 6);
}

#[test]
#[ignore = "slow"]
fn drawn_faults_lose_no_saved_block_among_seven() {
    play_drawn(200..202, 7);
}
