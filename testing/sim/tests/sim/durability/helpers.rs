//! Bug 9. Peers rebuild for a new disk.

use super::*;
use lattice_adversary::Behaviour;
use lattice_sim::{Conduct, Hardware, Load, Setup, simulate};
use lattice_validator::wire::Query;
use std::collections::BTreeMap;

const VICTIM: ValidatorIndex = 0;

/// Ten chains make two blocks a second each, for `for_ms`. The last `liars` validators lie.
fn setup(validators: u16, liars: u16, lie: Behaviour, bundle_bytes: u32, for_ms: u64) -> Setup {
    let (bundle_bytes, active_ms) = ([bundle_bytes; 2], [0, for_ms]);
    let load = Load { interval_ms: 500, phase_ms: Some(0), bundle_bytes, active_ms, ..Load::TINY };
    Setup {
        chains: vec![Conduct::Honest; 10],
        loads: vec![load; 10],
        liars: (validators - liars..validators).map(|liar| (liar, vec![lie])).collect(),
        ..Setup::new(9, validators)
    }
}

#[derive(Debug, Default)]
struct Seen {
    /// The chunks that the victim was sent, as parts of bundles and from helpers.
    parts: u64,
    rebuilt: u64,
    /// The proofs that it looked up one by one.
    lookups: u64,
    /// How many chunks it had back after each second, until it was done.
    restored: Vec<u64>,
    helpers: BTreeMap<ValidatorIndex, u64>,
}

/// Wipes the victim once the load has ended. The `greedy` help nobody, and wish for everything.
async fn repair(world: &mut World, load_ms: u64, greedy: Vec<ValidatorIndex>) -> Seen {
    world.run_heights(2).await;
    world.produce();
    world.run_for(load_ms + 8000).await;
    let seen = Arc::new(Mutex::new(Seen::default()));
    let (noted, liars) = (seen.clone(), greedy.clone());
    let packet =
        |from, to, message| Packet { from, to, lane: Lane::Duty, bytes: encode(&message).into() };
    world.net().rewrite(Box::new(move |_, sent| {
        let mut seen = noted.lock();
        match (sent.from, sent.to, message_of(&sent)) {
            (from, _, Some(Message::Offer(_) | Message::Proofs(_))) if liars.contains(&from) => {
                return Vec::new();
            }
            (from, to, Some(Message::Offer(blocks))) if liars.contains(&to) => {
                return vec![(Default::default(), packet(to, from, Message::Wishes(blocks)))];
            }
            (_, VICTIM, Some(Message::Chunk { .. })) => seen.parts += 1,
            (from, VICTIM, Some(Message::Rebuilt { .. })) => {
                seen.rebuilt += 1;
                *seen.helpers.entry(from).or_default() += 1;
            }
            (VICTIM, _, Some(Message::Lookup { query: Query::Final(..), .. })) => seen.lookups += 1,
            _ => {}
        }
        vec![(Default::default(), sent)]
    }));
    wipe(world, VICTIM);
    for second in 0..600 {
        for &liar in greedy.iter().filter(|_| second % 5 == 0) {
            (0..greedy[0])
                .for_each(|to| _ = world.net().inject(packet(liar, to, Message::AskHelp)));
        }
        world.run_for(1000).await;
        seen.lock().restored.extend(world.handle(VICTIM).map(|it| it.status().repair.restored));
        if is_done(world, VICTIM) {
            break;
        }
    }
    let saved = world.checker().saved();
    assert!(is_done(world, VICTIM) && saved.len() >= 200, "{} blocks: {seen:?}", saved.len());
    assert!(saved.iter().all(|truth| world.holds(VICTIM, truth)));
    println!("{} blocks: {:?}", saved.len(), seen.lock());
    std::mem::take(&mut *seen.lock())
}

#[test]
#[ignore = "slow"]
fn a_new_disk_downloads_little_more_than_it_stores() {
    simulate(&setup(13, 0, Behaviour::Silent, 2000, 20_000), async |world| {
        let seen = repair(world, 20_000, Vec::new()).await;
        let blocks = world.checker().saved().len() as u64;
        assert!(seen.parts + seen.rebuilt <= 3 * blocks / 2, "{seen:?}");
        assert!(seen.lookups <= blocks / 4, "{seen:?}");
    })
    .unwrap();
}

#[test]
#[ignore = "slow"]
fn a_third_that_corrupts_its_help_or_only_takes_help_stops_no_repair() {
    for (lie, greedy) in [(Behaviour::CorruptChunks, 0..0), (Behaviour::WithholdChunks, 9..13)] {
        simulate(&setup(13, 4, lie, 2000, 20_000), async |world| {
            let seen = repair(world, 20_000, greedy.collect()).await;
            let honest: u64 = seen.helpers.range(..9).map(|(_, count)| count).sum();
            assert!(honest >= world.checker().saved().len() as u64 / 2, "{seen:?}");
        })
        .unwrap();
    }
}

/// Bundles count as 5 MiB, on links of 500 Mbit/s and 100 ms. The rate grows with the helpers, so a day
/// of ten such blocks a second is back in 30 minutes among 600 if each gives 0.8 blocks a second.
fn blocks_a_second_for_each_validator(liars: u16) -> f64 {
    const VALIDATORS: u16 = 31;
    let (load_ms, mut rate) = (300_000, 0.0);
    let mut setup = setup(VALIDATORS, liars, Behaviour::WithholdChunks, 5 << 20, load_ms);
    setup.loads.iter_mut().for_each(|load| load.interval_ms = 3000);
    (setup.hardware, setup.quick) = (Some(Hardware::REFERENCE), true);
    setup.scale_bundles(64);
    simulate(&setup, async |world| {
        let seen = repair(world, load_ms, (VALIDATORS - liars..VALIDATORS).collect()).await;
        let all = *seen.restored.last().unwrap();
        let seconds = 1 + seen.restored.iter().filter(|count| (1..all).contains(*count)).count();
        rate = all as f64 / seconds as f64 / f64::from(VALIDATORS);
    })
    .unwrap();
    println!("{rate:.2} blocks a second for each validator");
    rate
}

#[test]
#[ignore = "long"]
fn honest_helpers_keep_the_pace_of_a_day_in_30_minutes() {
    assert!(blocks_a_second_for_each_validator(0) >= 0.8);
}

#[test]
#[ignore = "long"]
fn with_a_greedy_third_they_keep_that_of_a_day_in_150_minutes() {
    assert!(blocks_a_second_for_each_validator(10) >= 0.16);
}

#[test]
#[ignore = "long"]
fn helping_slows_other_blocks_by_under_a_tenth() {
    async fn time_eight_blocks(world: &mut World) -> u64 {
        let began_ms = world.now_ms();
        for _ in 0..8 {
            world.finalize_one(0).await;
        }
        world.now_ms() - began_ms
    }
    let mut setup = setup(31, 0, Behaviour::Silent, 5 << 20, u64::MAX);
    setup.loads.iter_mut().for_each(|load| (load.interval_ms, load.phase_ms) = (3000, None));
    (setup.hardware, setup.quick) = (Some(Hardware::REFERENCE), true);
    setup.scale_bundles(64);
    (setup.loads[0].active_ms, setup.loads[0].interval_ms) = ([0, 0], 1000);
    simulate(&setup, async |world| {
        world.run_heights(2).await;
        world.produce();
        world.run_for(240_000).await;
        let before_ms = time_eight_blocks(world).await;
        wipe(world, VICTIM);
        world.run_for(5000).await;
        let during_ms = time_eight_blocks(world).await;
        let repair = world.handle(VICTIM).unwrap().status().repair;
        println!("{before_ms} ms before, and {during_ms} during {repair:?}");
        assert!(repair.restored > 300 && during_ms < before_ms * 11 / 10);
    })
    .unwrap();
}

/// Sixty chains make a bundle of 5 MiB every 6 s, until there are three for each validator. They are as
/// many as `LATTICE_HELPERS` says. Six hundred take about half an hour.
#[test]
#[ignore = "long"]
fn a_new_disk_in_a_large_network_under_load() {
    let validators = std::env::var("LATTICE_HELPERS").map_or(100, |count| count.parse().unwrap());
    let mut setup = setup(validators, 0, Behaviour::Silent, 5 << 20, u64::MAX);
    let load = Load { interval_ms: 6000, phase_ms: None, ..setup.loads[0] };
    (setup.chains, setup.loads) = (vec![Conduct::Honest; 60], vec![load; 60]);
    (setup.hardware, setup.quick) = (Some(Hardware::REFERENCE), true);
    setup.scale_bundles(64);
    (setup.loads[0].active_ms, setup.loads[0].interval_ms) = ([0, 0], 1000);
    simulate(&setup, async |world| {
        world.run_heights(2).await;
        world.produce();
        world.run_for(300 * u64::from(validators)).await;
        let (seen, clock) = (Arc::new(Mutex::new((0, Vec::new()))), world.handle(1).unwrap());
        let noted = seen.clone();
        world.net().surrender(move |sent| {
            let (parts, rebuilt_ms) = &mut *noted.lock();
            match (sent.to == VICTIM).then(|| message_of(sent)).flatten() {
                Some(Message::Rebuilt { .. }) => rebuilt_ms.push(clock.state().time_ms()),
                _ if sent.from == VICTIM => *parts += usize::from(message_of(sent).is_some_and(|it| is_for_repair(&it))),
                _ => {}
            }
            Fate::Deliver
        });
        for nth in 0..14 {
            if nth == 4 {
                wipe(world, VICTIM);
            }
            let (began_ms, helped) = (world.now_ms(), seen.lock().1.len());
            world.finalize_one(0).await;
            println!("a block took {} ms, beside {} chunks from helpers", world.now_ms() - began_ms, seen.lock().1.len() - helped);
        }
        let is_back = |world: &World| world.handle(VICTIM).is_some_and(|it| it.status().repair.missing < 10);
        world.expect("it has its chunks", 120_000, is_back).await;
        world.net().release();
        let (restored, (parts, ms)) = (world.handle(VICTIM).unwrap().status().repair.restored, seen.lock().clone());
        let rate = 900 * ms.len() as u64 / (ms[ms.len() * 9 / 10] - ms[0]);
        println!("{restored} chunks took {} from helpers, at {rate} a second, and {parts} parts of bundles", ms.len());
        assert!(rate * 10 >= 8 * u64::from(validators));
    })
    .unwrap();
}

/// Among four nobody helps with chunks, so only the batches bring proofs. One peer forges all but the
/// first of its answers, under certificates that are genuine.
#[test]
#[ignore = "slow"]
fn proofs_come_in_batches_and_no_forgery_rides_on_a_verified_certificate() {
    simulate(&setup(4, 0, Behaviour::Silent, 100, 20_000), async |world| {
        world.run_heights(2).await;
        world.produce();
        world.run_heights(330).await;
        let counts = Arc::new(Mutex::new((0, 0)));
        let counted = counts.clone();
        world.net().rewrite(Box::new(move |_, mut sent| {
            let (lookups, forged) = &mut *counted.lock();
            match message_of(&sent) {
                Some(Message::Lookup { query: Query::Final(..), .. }) => *lookups += 1,
                Some(Message::Proofs(mut records)) if *forged == 0 => {
                    let first = records[0].proof.clone().unwrap().finality_certificate;
                    records.retain(|it| it.proof.as_ref().unwrap().finality_certificate == first);
                    for proof in records.iter_mut().skip(1).flat_map(|it| &mut it.proof) {
                        (proof.ruling.dropped, *forged) = (7, *forged + 1);
                    }
                    sent.bytes = encode(&Message::Proofs(records)).into();
                }
                _ => {}
            }
            vec![(Default::default(), sent)]
        }));
        wipe(world, VICTIM);
        world.expect("repair is done", 120_000, |world| is_done(world, VICTIM)).await;
        let (lookups, forged) = *counts.lock();
        assert!(lookups < 100 && forged > 0, "{lookups} lookups, {forged} forged");
        for truth in world.checker().saved() {
            let known = world.handle(VICTIM).unwrap().block(truth.id()).await.unwrap();
            assert_eq!(known.proof.unwrap().verify(world.validator_set()), Ok(truth.id()));
        }
    })
    .unwrap();
}
