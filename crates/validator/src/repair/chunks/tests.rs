mod proof;

use super::*;
use crate::{harness::Harness, jobs::Job, repair::jobs::RepairJob};

fn block(number: u8) -> BlockId {
    BlockId([number; 32])
}

fn begun(h: &mut Harness) -> Vec<BlockId> {
    let recalled =
        |job| if let Job::Repair(RepairJob::Recall(block)) = job { Some(block) } else { None };
    h.jobs().into_iter().filter_map(recalled).collect()
}

/// Lets any pause run out. Gives the blocks whose repair then begins.
fn wait(h: &mut Harness, repair: &mut Repair) -> Vec<BlockId> {
    h.pass(h.ctx.policy.silence_ms);
    repair.on_tick(&mut h.ctx);
    begun(h)
}

/// A validator of four that has lost its disk, and whose three peers have sent these inventories.
fn wiped(lists: [&[BlockId]; 3]) -> (Harness, Repair) {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    h.facts().disk.is_intact = Box::new(|| false);
    repair.on_synced(&h.ctx);
    repair.on_tick(&mut h.ctx);
    for (peer, list) in (1..).zip(lists) {
        repair.on_inventory(&mut h.ctx, peer, None, list.to_vec(), None);
    }
    (h, repair)
}

fn is_done(h: &mut Harness, repair: &mut Repair) -> bool {
    repair.on_tick(&mut h.ctx);
    repair.on_tick(&mut h.ctx);
    let is_marked = h.jobs().iter().any(|job| matches!(job, Job::Repair(RepairJob::MarkIntact)));
    assert_eq!(is_marked, repair.progress(&h.ctx).missing == 0);
    is_marked
}

#[test]
fn the_newest_go_first_and_a_chunk_that_was_on_its_way_is_left_alone() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    (1..=9).for_each(|number| repair.expect(&h.ctx, block(number)));
    repair.on_tick(&mut h.ctx);
    assert!(begun(&mut h).is_empty());
    h.hold(block(8));
    assert_eq!(wait(&mut h, &mut repair), [9, 7, 6, 5, 4, 3].map(block));
}

/// How many seconds after a block's inclusion a validator that lacks its chunk begins to restore it.
fn restored_after_s(me: ValidatorIndex, is_overloaded: bool) -> Option<u64> {
    let mut h = Harness::of(lattice_relay::testing::Net::new(4, 1), me);
    let before = h.ctx.state.clone();
    let chain = before.chains().next().unwrap().name.clone();
    h.include(&h.block(&chain, 1000));
    let after = std::mem::replace(&mut h.facts().state, before);
    let mut duties = crate::duties::Duties::new(h.ctx, 0);
    duties.on_consensus(after, lattice_consensus::Mode::Voting);
    (1..=90).find(|_| {
        duties.on_time(1000);
        if is_overloaded {
            (0..2).for_each(|_| duties.on_late_waking());
        }
        duties.on_tick();
        let is_recall =
            |it: &_| matches!(it, crate::context::Effect::Job(Job::Repair(RepairJob::Recall(_))));
        duties.ctx.effects.iter().any(is_recall)
    })
}

#[test]
fn a_block_that_was_saved_without_this_validator_waits_during_an_overload_but_not_for_ever() {
    let (signer, other) = (0, 3);
    assert_eq!(restored_after_s(other, true), Some(60));
    assert_eq!(restored_after_s(other, false), Some(5));
    assert_eq!(restored_after_s(signer, true), Some(5));
}

#[test]
fn what_peers_list_after_a_start_waits_during_an_overload_unless_data_was_lost() {
    let restored_after_s = |is_intact: bool| {
        let (mut h, mut repair) = wiped([&[block(1)], &[], &[]]);
        h.facts().disk.is_intact = Box::new(move || is_intact);
        (5..=90).step_by(5).find(|_| {
            let now = h.ctx.now;
            h.ctx.overload.on_sign(now);
            !wait(&mut h, &mut repair).is_empty()
        })
    };
    assert_eq!([true, false].map(restored_after_s), [Some(60), Some(5)]);
}

#[test]
fn listed_blocks_count_as_missing_for_as_long_as_they_wait() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    repair.on_synced(&h.ctx);
    repair.on_tick(&mut h.ctx);
    repair.on_inventory(&mut h.ctx, 1, None, (1..=9).map(block).collect(), None);
    (2..4).for_each(|peer| repair.on_inventory(&mut h.ctx, peer, None, Vec::new(), None));
    for _ in 0..11 {
        let now = h.ctx.now;
        h.ctx.overload.on_sign(now);
        assert_eq!(wait(&mut h, &mut repair), []);
        assert!(repair.progress(&h.ctx).missing >= 9);
    }
}

#[test]
fn large_bundles_use_up_the_budget() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    (1..=7).for_each(|number| repair.expect(&h.ctx, block(number)));
    wait(&mut h, &mut repair);
    let bytes = BURST_MS * h.ctx.policy.repair_bytes_per_ms as u64;
    repair.on_outcome(&mut h.ctx, block(7), Outcome::Restored(bytes));
    assert!(begun(&mut h).is_empty());
    assert_eq!(wait(&mut h, &mut repair), [block(1)]);
}

#[test]
fn after_a_lost_disk_it_is_done_only_when_every_listed_block_is_back() {
    let (mut h, mut repair) = wiped([&[block(1)]; 3]);
    assert_eq!(wait(&mut h, &mut repair), [block(1)]);
    assert!(!is_done(&mut h, &mut repair));
    h.hold(block(1));
    repair.on_outcome(&mut h.ctx, block(1), Outcome::Restored(1000));
    assert!(is_done(&mut h, &mut repair));
}

#[test]
fn silence_never_makes_it_give_a_block_up_and_it_pauses_between_tries() {
    let (mut h, mut repair) = wiped([&[block(1)]; 3]);
    for _ in 0..3 * TRIES {
        assert_eq!(wait(&mut h, &mut repair), [block(1)]);
        repair.on_outcome(&mut h.ctx, block(1), Outcome::Failed(Failure::Silence));
        assert!(begun(&mut h).is_empty());
    }
    assert!(!is_done(&mut h, &mut repair));
}

#[test]
fn a_block_that_too_few_hold_is_put_aside_but_stays_in_doubt() {
    let (mut h, mut repair) = wiped([&[block(1)]; 3]);
    for _ in 0..TRIES {
        assert_eq!(wait(&mut h, &mut repair), [block(1)]);
        repair.on_outcome(&mut h.ctx, block(1), Outcome::Failed(Failure::Scarce));
    }
    assert!(wait(&mut h, &mut repair).is_empty());
    assert!(!is_done(&mut h, &mut repair));
    let Progress { missing, in_doubt, .. } = repair.progress(&h.ctx);
    assert!(in_doubt > 0 && missing == in_doubt);
}

#[test]
fn a_peer_that_invents_a_block_loses_the_rest_of_its_list_and_others_lose_nothing() {
    let invented: Vec<_> = (1..=100).map(block).collect();
    let (mut h, mut repair) = wiped([&invented, &[block(100)], &[]]);
    let mut tried = Vec::new();
    for _ in 0..200 {
        for block in wait(&mut h, &mut repair) {
            tried.push(block);
            repair.on_outcome(&mut h.ctx, block, Outcome::Invented);
        }
    }
    assert!(tried.contains(&block(100)) && !tried.contains(&block(50)));
}

#[test]
fn an_inventory_that_was_not_asked_for_is_ignored() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    repair.on_inventory(&mut h.ctx, 1, None, vec![block(1)], None);
    assert!(wait(&mut h, &mut repair).is_empty());
}

#[test]
fn blocks_that_were_never_saved_widen_repair_and_silence_narrows_it_again() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    (1..=100).for_each(|number| repair.expect(&h.ctx, block(number)));
    let mut under_way = wait(&mut h, &mut repair);
    for (failure, then_at_once) in [(Failure::NotOwed, 12), (Failure::Silence, 6)] {
        for block in under_way {
            repair.on_outcome(&mut h.ctx, block, Outcome::Failed(failure));
        }
        under_way = begun(&mut h);
        assert_eq!(under_way.len(), then_at_once);
    }
}

#[test]
fn a_list_whose_blocks_too_few_hold_gives_way_to_the_others() {
    let never_saved: Vec<_> = (1..=100).map(block).collect();
    let (mut h, mut repair) = wiped([&never_saved, &[block(200)], &[]]);
    let first = wait(&mut h, &mut repair);
    assert!(!first.contains(&block(200)));
    repair.on_outcome(&mut h.ctx, first[0], Outcome::Failed(Failure::Scarce));
    assert_eq!(begun(&mut h)[0], block(200));
}

#[test]
fn tries_at_a_block_come_ever_more_seldom() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    repair.expect(&h.ctx, block(1));
    let tries_s = (1..20).filter(|_| {
        h.pass(1000);
        repair.on_tick(&mut h.ctx);
        let tried = begun(&mut h).pop();
        tried
            .map(|block| repair.on_outcome(&mut h.ctx, block, Outcome::Failed(Failure::Silence)))
            .is_some()
    });
    assert_eq!(Vec::from_iter(tries_s), [5, 6, 8, 12, 17]);
}

#[test]
fn a_block_that_was_put_aside_is_not_tried_again_for_each_list_that_names_it() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    repair.on_synced(&h.ctx);
    repair.on_tick(&mut h.ctx);
    repair.on_inventory(&mut h.ctx, 1, None, vec![block(1)], None);
    repair.on_outcome(&mut h.ctx, block(1), Outcome::Failed(Failure::NotOwed));
    repair.on_inventory(&mut h.ctx, 2, None, vec![block(1), block(2)], None);
    assert_eq!(wait(&mut h, &mut repair), [block(2)]);
}

#[test]
fn the_peers_that_listed_a_block_are_asked_about_it_first_and_in_turn() {
    let (mut h, mut recovery) = (Harness::new(61), crate::repair::Recovery::new(0));
    let mut reads = crate::reads::Reads::new(0);
    recovery.repair.on_synced(&h.ctx);
    recovery.repair.on_tick(&mut h.ctx);
    let listers = Vec::from_iter(h.sent().into_iter().flat_map(|(to, _)| to).take(3));
    for &lister in &listers {
        recovery.repair.on_inventory(&mut h.ctx, lister, None, vec![block(1)], None);
    }
    for lister in listers {
        recovery.on_recalled(&mut h.ctx, &mut reads, block(1), None);
        assert!(h.sent()[0].0.contains(&lister));
    }
}

/// At 50 blocks a second, an honest inventory has 4.5 million blocks, which is over 8,192 pages.
#[test]
fn an_inventory_that_was_not_read_to_its_end_proves_nothing() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    h.facts().disk.is_intact = Box::new(|| false);
    repair.on_synced(&h.ctx);
    // Repair was interrupted. It has all the newer blocks, and lacks one on the last page.
    for _ in 0..9000 {
        repair.on_tick(&mut h.ctx);
        for (to, message) in h.sent() {
            let crate::wire::Message::AskInventory { before } = message else { continue };
            let next = before.unwrap_or(8800).checked_sub(1);
            let blocks = if next.is_none() { vec![block(1)] } else { Vec::new() };
            repair.on_inventory(&mut h.ctx, to[0], before, blocks, next);
        }
    }
    assert!(!is_done(&mut h, &mut repair));
}

#[test]
fn the_reading_of_a_very_long_inventory_goes_on_to_its_end() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    h.facts().disk.is_intact = Box::new(|| false);
    repair.on_synced(&h.ctx);
    let mut restored = Vec::new();
    for _ in 0..9000 {
        h.pass(100);
        repair.on_tick(&mut h.ctx);
        for (to, message) in h.sent() {
            let crate::wire::Message::AskInventory { before } = message else { continue };
            let next = before.unwrap_or(8800).checked_sub(1);
            let blocks = if next.is_none() { vec![block(1)] } else { Vec::new() };
            repair.on_inventory(&mut h.ctx, to[0], before, blocks, next);
        }
        for block in begun(&mut h) {
            h.hold(block);
            repair.on_outcome(&mut h.ctx, block, Outcome::Restored(1000));
            restored.push(block);
        }
    }
    assert!(restored == [block(1)] && repair.inventories.unsettled(&h.ctx) == 0);
}

/// The operator is told that when the two figures agree, repair "has restored all that it can".
#[test]
fn blocks_that_are_still_being_restored_count_as_missing() {
    let (mut h, mut repair) = (Harness::new(61), Repair::default());
    h.facts().disk.is_intact = Box::new(|| false);
    repair.on_synced(&h.ctx);
    // Twenty liars give empty inventories. The honest ones come only after a minute.
    for second in 0..200 {
        h.pass(1000);
        repair.on_tick(&mut h.ctx);
        for (to, message) in h.sent() {
            let crate::wire::Message::AskInventory { before } = message else { continue };
            if to[0] > 40 {
                repair.on_inventory(&mut h.ctx, to[0], before, Vec::new(), None);
            } else if second >= 60 {
                repair.on_inventory(
                    &mut h.ctx,
                    to[0],
                    before,
                    (1..=200).map(block).collect(),
                    None,
                );
            }
        }
    }
    assert!(!begun(&mut h).is_empty(), "it has begun on the 200 blocks, and has none yet");
    let progress = repair.progress(&h.ctx);
    assert!(progress.missing > progress.in_doubt, "{progress:?}");
}

const BLOCKS: u64 = 864_000;

/// Full load is ten blocks of 5 MiB a second. Every rebuild here succeeds at once, and one peer lies.
fn after_ten_minutes_of_full_load() -> Progress {
    let id = |number: u64| BlockId(lattice_protocol::Digest::of("block", &number).0);
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    h.facts().disk.is_intact = Box::new(|| false);
    repair.on_synced(&h.ctx);
    for _ in 0..6000 {
        h.pass(100);
        repair.on_tick(&mut h.ctx);
        for (to, message) in h.sent() {
            let crate::wire::Message::AskInventory { before } = message else { continue };
            let end = before.unwrap_or(BLOCKS);
            let start = end.saturating_sub(INVENTORY_PAGE as u64);
            let blocks = (start..end).rev().map(id).collect();
            repair.on_inventory_length(to[0], if to[0] == 1 { u64::MAX } else { BLOCKS });
            repair.on_inventory(&mut h.ctx, to[0], before, blocks, Some(start));
        }
        for block in begun(&mut h) {
            h.hold(block);
            repair.on_outcome(&mut h.ctx, block, Outcome::Restored(5 << 20));
        }
    }
    repair.progress(&h.ctx)
}

#[test]
#[should_panic(expected = "while 6,000 were made")] // Open bug 9.
fn repair_keeps_up_with_the_full_load() {
    let restored = after_ten_minutes_of_full_load().restored;
    assert!(restored >= 6000, "it restored {restored} blocks while 6,000 were made");
}

#[test]
fn at_full_load_the_status_shows_how_much_is_missing() {
    let progress = after_ten_minutes_of_full_load();
    assert!(
        progress.missing.abs_diff(BLOCKS - progress.restored) < 10,
        "after ten minutes: {progress:?}"
    );
}

#[test]
fn with_nobody_to_ask_a_disk_is_whole_once_all_that_it_lost_would_have_expired() {
    let (mut h, mut repair) = (Harness::new(4), Repair::default());
    h.facts().disk.is_intact = Box::new(|| false);
    let life_ms = life_ms(h.ctx.validator_set.params());
    let mut is_whole_after = |h: &mut Harness, ms| {
        h.pass(ms);
        repair.on_tick(&mut h.ctx);
        h.jobs().iter().any(|job| matches!(job, Job::Repair(RepairJob::MarkIntact)))
    };
    assert!(!is_whole_after(&mut h, 0));
    assert!(!is_whole_after(&mut h, 2 * life_ms), "its old votes can still be used");
    while h.net.state.period() < h.ctx.state.period() + CERTIFICATE_PERIODS {
        h.net.step(&[]);
    }
    h.follow();
    assert!(!is_whole_after(&mut h, life_ms));
    assert!(is_whole_after(&mut h, 1));
}
