use super::*;
use crate::{
    Progress,
    harness::Harness,
    jobs::Job,
    repair::ledger::{Reviewed, Start as From},
    wire::Message,
};
use lattice_protocol::{Digest, VOTE_TICKS, ValidatorIndex};
use lattice_relay::{Page, PageLink, testing::chain};

fn block(number: u64) -> BlockId {
    BlockId(Digest::of("block", &number).0)
}

fn records(numbers: RangeInclusive<u64>, is_ruled: bool) -> Vec<Record> {
    numbers.map(|number| Record { block: block(number), tick: 0, is_ruled }).collect()
}

/// A validator of four that has just started, with a disk that the test plays.
struct Rig {
    h: Harness,
    repair: Repair,
    pages: Vec<Vec<Record>>,
    /// Where the first reading of the records stops.
    hole: Option<PageLink>,
    is_marked: bool,
    waived: Vec<Record>,
}

impl Rig {
    fn new(is_intact: bool, pages: Vec<Vec<Record>>) -> Self {
        let mut h = Harness::new(4);
        h.facts().disk.is_intact = Box::new(move || is_intact);
        Self {
            h,
            repair: Repair::default(),
            pages,
            hole: None,
            is_marked: false,
            waived: Vec::new(),
        }
    }

    /// Its old votes have lapsed.
    fn wiped(records: Vec<Record>) -> Self {
        let mut rig = Self::new(false, vec![records]);
        rig.tick(VOTE_TICKS + 2);
        rig
    }

    /// Does the disk's jobs, and gives the blocks whose repair has begun.
    fn begun(&mut self) -> Vec<BlockId> {
        let mut begun = Vec::new();
        while let jobs @ [_, ..] = &mut self.h.jobs()[..] {
            for job in jobs {
                let ctx = &mut self.h.ctx;
                match job {
                    Job::Repair(RepairJob::Recall(block, _)) => begun.push(*block),
                    Job::Repair(RepairJob::Waive(records)) => self.waived.append(records),
                    Job::Repair(RepairJob::MarkIntact) => self.is_marked = true,
                    Job::Repair(RepairJob::Review(review)) => {
                        let count = |page: &[Record], is_ruled| {
                            page.iter().filter(|it| it.is_ruled == is_ruled).count() as u64
                        };
                        let lack = |page: &Vec<_>| Lack {
                            ruled: count(page, true),
                            held: count(page, false),
                            ..Lack::default()
                        };
                        let reviewed = match review.start {
                            From::Hole(link, _) => {
                                Reviewed { filled: Some((link.number, 0)), ..Reviewed::default() }
                            }
                            From::Newest { .. } => Reviewed {
                                read: Some(0),
                                filled: None,
                                hole: self.hole.map(|link| (link, 0)),
                                lacking: (0..).zip(self.pages.iter().map(lack)).collect(),
                            },
                        };
                        self.repair.ledger.on_reviewed(ctx, reviewed);
                    }
                    Job::Repair(RepairJob::OpenPage(_, number)) => {
                        let mut lacking = self.pages[*number as usize].clone();
                        lacking.retain(|record| !ctx.disk.chunks.contains(&record.block));
                        self.repair.on_opened(ctx, 0, Some(lacking));
                    }
                    _ => {}
                }
            }
        }
        begun
    }

    fn pass(&mut self, ms: u64) -> Vec<BlockId> {
        self.h.pass(ms);
        self.repair.on_tick(&mut self.h.ctx);
        self.begun()
    }

    /// Lets any pause between two tries run out.
    fn wait(&mut self) -> Vec<BlockId> {
        self.pass(self.h.ctx.policy.silence_ms)
    }

    fn tick(&mut self, ticks: u64) {
        (0..2).for_each(|_| drop(self.pass(0)));
        self.h.net.tick(ticks);
        self.h.follow();
        self.pass(0);
        // Nobody has a chunk without a record.
        self.pass(0);
        for (_, sent) in self.h.sent() {
            if let Message::AskUnrecorded { tick } = sent {
                (1..3).for_each(|peer| self.repair.on_unrecorded(peer, (tick, 0), &[]));
                self.pass(0);
            }
        }
    }

    fn end(&mut self, block: BlockId, outcome: Outcome) {
        if let Outcome::Restored(_) = outcome {
            self.h.hold(block);
        }
        self.repair.on_outcome(&mut self.h.ctx, block, outcome);
    }

    fn fail_for(&mut self, rounds: u32, failure: Failure) -> usize {
        let mut tries = 0;
        for _ in 0..rounds {
            for block in self.wait() {
                self.end(block, Outcome::Failed(failure));
                tries += 1;
            }
        }
        tries
    }

    fn progress(&self) -> Progress {
        self.repair.progress(&self.h.ctx)
    }

    fn is_done(&mut self) -> bool {
        self.pass(0);
        assert_eq!(self.is_marked, self.progress().missing == 0);
        self.is_marked
    }
}

#[test]
fn the_newest_go_first_and_a_chunk_that_was_on_its_way_is_left_alone() {
    let mut rig = Rig::wiped(records(1..=9, true));
    assert_eq!((rig.pass(0), rig.progress().missing), (vec![], 9));
    rig.h.hold(block(8));
    assert_eq!(rig.progress().missing, 8);
    assert_eq!(rig.wait(), [9, 7, 6, 5, 4, 3].map(block));
}

/// How many seconds after a block's inclusion a validator that lacks its chunk begins to restore it.
fn restored_after_s(me: ValidatorIndex, is_overloaded: bool) -> Option<u64> {
    let mut h = Harness::of(lattice_relay::testing::Net::new(4, 1), me);
    let before = h.ctx.state.clone();
    let chain = before.chains().next().unwrap().name.clone();
    h.include(&h.block(&chain, 1000));
    h.facts().finalized = before.clone();
    let after = std::mem::replace(&mut h.facts().state, before);
    let mut duties = crate::duties::Duties::new(h.ctx, 0);
    duties.on_consensus(after, lattice_consensus::Mode::Voting);
    (1..=90).find(|_| {
        duties.on_time(1000);
        if is_overloaded {
            (0..3).for_each(|_| duties.on_lost_time(1000));
        }
        duties.on_tick();
        let is_recall =
            |it: &_| matches!(it, crate::context::Effect::Job(Job::Repair(RepairJob::Recall(..))));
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
fn what_the_records_name_at_a_start_waits_during_an_overload_unless_data_was_lost() {
    let restored_after_s = |is_intact: bool| {
        let mut rig = Rig::new(is_intact, vec![records(1..=9, true)]);
        rig.tick(VOTE_TICKS + 2);
        (5..=90).step_by(5).find(|_| {
            let now = rig.h.ctx.now;
            rig.h.ctx.overload.on_sign(now);
            assert_eq!(rig.progress().missing, 9, "they count for as long as they wait");
            !rig.wait().is_empty()
        })
    };
    assert_eq!([true, false].map(restored_after_s), [Some(60), Some(5)]);
}

#[test]
fn large_bundles_use_up_the_budget() {
    let mut rig = Rig::wiped(records(1..=7, true));
    rig.wait();
    rig.end(block(7), Outcome::Restored(BURST_MS * rig.h.ctx.policy.repair_bytes_per_ms as u64));
    assert_eq!((rig.begun(), rig.wait()), (vec![], vec![block(1)]));
}

#[test]
fn after_a_lost_disk_it_is_done_only_when_every_recorded_block_is_back() {
    for is_ruled in [true, false] {
        let mut rig = Rig::wiped(records(1..=1, is_ruled));
        assert_eq!(rig.wait(), [block(1)]);
        assert!(!rig.is_done());
        let Progress { missing, in_doubt, .. } = rig.progress();
        assert!(missing > in_doubt, "it has not done all that it can");
        rig.end(block(1), Outcome::Restored(1000));
        assert!(rig.is_done());
    }
}

/// The old disk may have been a tick ahead of this state, and signed for the tick after that.
#[test]
fn no_start_is_done_while_a_vote_of_an_earlier_run_can_count() {
    for is_intact in [true, false] {
        let mut rig = Rig::new(is_intact, vec![]);
        let height = rig.h.ctx.state.height() + 1;
        rig.h.facts().ask_height = Box::new(move || Box::new(move || Some(height)));
        rig.tick(1);
        rig.pass(1_000_000_000);
        while !rig.h.ctx.state.has_lapsed(2) {
            assert!(rig.progress().missing > 0 && !rig.is_marked);
            rig.tick(1);
        }
        assert_eq!((rig.progress().missing, rig.is_marked), (0, !is_intact));
    }
}

#[test]
fn it_is_not_done_and_frees_nothing_until_every_page_is_read_or_below_the_floor() {
    for is_answered in [true, false] {
        let mut rig = Rig::new(false, vec![]);
        rig.hole = Some(PageLink { number: 7, hash: Digest::of("any", &()), tick: 0 });
        rig.tick(VOTE_TICKS + 2);
        let mut asked = Vec::new();
        for _ in 0..3 {
            rig.h.sent();
            rig.h.pass(rig.h.ctx.policy.resend_ms);
            rig.repair.on_tick(&mut rig.h.ctx);
            assert!(rig.h.jobs().is_empty() && rig.progress().missing > 0);
            let [(to, Message::AskPages { number: 7 })] = &rig.h.sent()[..] else { panic!() };
            assert!(!asked.contains(&to[0]), "a silent peer is asked again before the others");
            asked.push(to[0]);
        }
        let page = vec![Page { number: 7, ..Page::default() }];
        rig.repair.ledger.on_pages(&mut rig.h.ctx, asked[0], page.clone());
        assert!(rig.h.jobs().is_empty(), "pages that were not asked for are read");
        if is_answered {
            rig.repair.ledger.on_pages(&mut rig.h.ctx, asked[2], page);
            rig.begun();
        } else {
            (0..2).for_each(|_| rig.h.net.age(25 * 3_600_000));
            rig.h.net.tick(lattice_protocol::VOTE_TICKS + 2);
            rig.h.follow();
        }
        assert!(rig.is_done());
    }
}

#[test]
fn silence_never_makes_it_give_a_block_up_and_tries_come_ever_more_seldom() {
    let mut rig = Rig::wiped(records(1..=1, false));
    let tries_s = (1..20).filter(|_| {
        rig.pass(1000)
            .pop()
            .map(|block| rig.end(block, Outcome::Failed(Failure::Silence)))
            .is_some()
    });
    assert_eq!(Vec::from_iter(tries_s), [5, 6, 8, 12, 17]);
    assert_eq!(rig.fail_for(3 * TRIES, Failure::Silence), 3 * TRIES as usize);
    assert!(!rig.is_done());
}

#[test]
fn a_held_block_that_too_few_hold_stays_in_doubt_and_is_tried_ever_more_rarely() {
    let mut rig = Rig::wiped(records(1..=1, false));
    assert_eq!(rig.fail_for(TRIES, Failure::Scarce), TRIES as usize);
    assert!((5..12).contains(&rig.fail_for(720, Failure::Scarce)), "tries in an hour");
    assert!(!rig.is_done());
    assert!(matches!(rig.progress(), Progress { missing: 1, in_doubt: 1, unsure: 1, .. }));
    let back = (0..1000).find_map(|_| rig.wait().pop()).unwrap();
    rig.end(back, Outcome::Restored(1000));
    assert!(rig.is_done() && rig.progress().unsure == 0);
}

/// Bug 1009. The disk may be an old copy that no peer has noticed.
#[test]
fn after_a_restart_such_a_block_is_missing_too_and_one_with_a_ruling_is_not_unsure() {
    for (is_ruled, counts) in [(false, (1, 1)), (true, (1, 0))] {
        let mut rig = Rig::new(true, vec![records(1..=1, is_ruled)]);
        rig.tick(VOTE_TICKS + 2);
        assert_eq!(rig.progress().missing, 1, "it has not been tried");
        rig.fail_for(TRIES, Failure::Silence);
        for _ in 0..3 * TRIES {
            rig.fail_for(1, Failure::Scarce);
            assert_eq!((rig.progress().missing, rig.progress().unsure), counts);
        }
    }
}

/// Bug 90.
#[test]
fn only_a_lapsed_held_record_from_after_the_start_is_waived_and_only_by_an_intact_disk() {
    let is_waived = |is_intact, is_ruled, tick| {
        let mut rig = Rig::new(is_intact, vec![vec![]]);
        rig.tick(VOTE_TICKS + 2);
        rig.tick(VOTE_TICKS + 2);
        rig.pages[0].push(Record { block: block(1), tick, is_ruled });
        rig.repair.ledger.lacking.insert(0, Lack { held: 1, ..Lack::default() });
        rig.pass(0);
        !rig.waived.is_empty()
    };
    let later = VOTE_TICKS + 3;
    assert!(is_waived(true, false, later));
    assert!(!is_waived(false, false, later) && !is_waived(true, true, later));
    assert!(!is_waived(true, false, later - 1) && !is_waived(true, false, later + 2));
}

#[test]
fn denials_end_only_a_held_record_and_only_once_no_vote_for_it_can_count() {
    for is_ruled in [true, false] {
        let mut rig = Rig::new(false, vec![records(1..=1, is_ruled)]);
        rig.tick(0);
        assert_eq!(rig.wait(), [block(1)]);
        rig.tick(VOTE_TICKS + 2);
        rig.end(block(1), Outcome::Failed(Failure::NotOwed));
        assert!(!rig.is_done(), "those denials are from before the votes lapsed");
        rig.fail_for(3 * TRIES, Failure::NotOwed);
        assert_eq!(rig.is_done(), !is_ruled);
    }
}

#[test]
fn a_block_that_was_given_up_is_restored_if_it_is_saved_again_unless_it_is_badly_encoded() {
    for (failure, is_tried) in [(Failure::NotOwed, true), (Failure::BadEncoding, false)] {
        let mut rig = Rig::wiped(records(1..=1, false));
        assert_eq!(rig.fail_for(3, failure), 1);
        assert!(rig.is_done());
        rig.pages[0][0].tick = 1;
        rig.repair.ledger.lacking.insert(0, Lack { held: 1, ..Lack::default() });
        assert_eq!(rig.fail_for(2, failure) > 0, is_tried);
    }
}

#[test]
fn blocks_that_were_never_saved_widen_repair_and_silence_narrows_it_again() {
    let mut rig = Rig::wiped(records(1..=100, false));
    let mut under_way = rig.wait();
    for (failure, then_at_once) in [(Failure::NotOwed, 12), (Failure::Silence, 6)] {
        under_way.into_iter().for_each(|block| rig.end(block, Outcome::Failed(failure)));
        under_way = rig.begun();
        assert_eq!(under_way.len(), then_at_once);
    }
}

#[test]
fn more_blocks_that_too_few_hold_than_there_are_gaps_keep_no_older_block_waiting_for_good() {
    let flood = (1..50).map(|page| records(page * 128..=page * 128 + 127, false));
    let mut rig = Rig::new(false, [records(1..=1, true)].into_iter().chain(flood).collect());
    rig.tick(VOTE_TICKS + 2);
    let is_tried = (0..10_000).any(|_| {
        let begun = rig.pass(500);
        begun.iter().for_each(|&block| rig.end(block, Outcome::Failed(Failure::Scarce)));
        begun.contains(&block(1))
    });
    assert!(is_tried && rig.repair.gaps.len() <= MOST_GAPS);
}

const PAGES: u64 = 6750;

/// Full load is ten blocks of 5 MiB a second. Every rebuild here succeeds at once, and nobody helps.
fn after_ten_minutes_of_full_load() -> Progress {
    after_ten_minutes_at(lattice_policy::Config::default().repair_bytes_per_ms)
}

fn after_ten_minutes_at(repair_bytes_per_ms: usize) -> Progress {
    let day = (0..PAGES).map(|page| records(page * 128..=page * 128 + 127, true));
    let mut rig = Rig::new(false, day.collect());
    rig.h.facts().policy =
        lattice_policy::Config { repair_bytes_per_ms, ..Default::default() }.into();
    rig.tick(VOTE_TICKS + 2);
    for _ in 0..6000 {
        rig.pass(100).into_iter().for_each(|block| rig.end(block, Outcome::Restored(5 << 20)));
    }
    rig.progress()
}

/// Bug 9. The target's machines, in a network of any size.
#[test]
fn repair_keeps_up_with_the_full_load() {
    let policy = lattice_policy::Config::for_machines(lattice_protocol::Machines::new(16, 1000));
    let restored = after_ten_minutes_at(policy.repair_bytes_per_ms).restored;
    assert!(restored >= 6000, "it restored {restored} blocks while 6,000 were made");
}

/// Bug 9. The registrar of a small network grants that load from 870 Mbit/s on.
#[test]
fn with_half_of_the_least_link_repair_keeps_up_with_the_full_load() {
    assert!(after_ten_minutes_at(870 * 125 / 2).restored >= 6000);
}

#[test]
fn at_full_load_the_status_shows_how_much_is_missing() {
    let progress = after_ten_minutes_of_full_load();
    assert_eq!(progress.missing, PAGES * 128 - progress.restored);
}

/// Bug 460.
#[test]
fn a_new_disk_that_replays_the_relay_chain_wants_help_for_its_blocks() {
    let mut rig = Rig::new(false, Vec::new());
    let block = rig.h.block(&chain(0), 100);
    rig.h.include(&block);
    rig.h.facts().mode = lattice_consensus::Mode::Fenced;
    rig.repair.on_included(&rig.h.ctx, rig.h.ctx.state.pending_block(&block.id).unwrap());
    assert!(rig.repair.gaps.is_empty(), "it is left to the page of its ruling");
    rig.h.facts().mode = lattice_consensus::Mode::Voting;
    rig.pass(0);
    assert!(rig.repair.gaps.contains_key(&block.id), "it counts if it is still pending");
}

/// Bug 641. A producer and one liar have given each holder other chunks.
#[test]
fn lists_disprove_what_few_hold_and_never_a_block_that_may_be_saved() {
    let mut rig = Rig { h: Harness::new(100), ..Rig::new(false, Vec::new()) };
    rig.h.facts().disk.is_intact = Box::new(|| false);
    rig.tick(VOTE_TICKS + 2);
    let holders = 3..3 + rig.h.ctx.thresholds().data_chunks() as u64;
    for peer in 3..100 {
        let mut list = Vec::from_iter((1..4096).map(|nth| block(peer << 12 | nth)));
        list.splice(..0, holders.contains(&peer).then_some(block(0)));
        rig.repair.on_unrecorded(peer as ValidatorIndex, (1, 0), &list);
    }
    let tried = Vec::from_iter((0..200).flat_map(|_| rig.pass(100)));
    assert_eq!((tried, rig.is_marked), (vec![block(0)], false));
    rig.h.hold_until(block(0), 1);
    rig.repair.on_outcome(&mut rig.h.ctx, block(0), Outcome::Restored(1));
    rig.pass(100);
    assert!(rig.is_marked);
}

/// Bug 900. The index shows a chunk a moment before its job reports.
#[test]
fn a_listed_chunk_is_listed_here_too_even_if_the_lists_end_while_it_is_written() {
    let mut rig = Rig { h: Harness::new(7), ..Rig::new(false, Vec::new()) };
    rig.h.facts().disk.is_intact = Box::new(|| false);
    rig.tick(VOTE_TICKS + 2);
    (3..6).for_each(|peer| rig.repair.on_unrecorded(peer, (1, 0), &[block(0)]));
    assert_eq!([rig.wait(), rig.wait()].concat(), [block(0)]);
    rig.h.hold_until(block(0), 1);
    rig.pass(0);
    rig.repair.on_outcome(&mut rig.h.ctx, block(0), Outcome::Restored(1));
    assert!(rig.is_done());
    assert_eq!(rig.h.ctx.disk.chunks.unrecorded_blocks(), [(1, block(0))]);
}

/// A validator of seven, whose start three peers have answered with a list of one block.
fn with_a_listed_block(is_intact: bool) -> Rig {
    let mut rig = Rig { h: Harness::new(7), ..Rig::new(is_intact, Vec::new()) };
    rig.h.facts().disk.is_intact = Box::new(move || is_intact);
    rig.tick(VOTE_TICKS + 2);
    (3..6).for_each(|peer| rig.repair.on_unrecorded(peer, (1, 0), &[block(0)]));
    rig
}

/// Bug 1009. An old copy has the mark of an intact disk.
#[test]
fn a_disk_that_seems_intact_is_not_done_without_a_block_that_its_peers_list() {
    let mut rig = with_a_listed_block(true);
    for _ in 0..3 * TRIES {
        rig.fail_for(1, Failure::Scarce);
        assert!(rig.progress().missing > 0);
    }
    assert_eq!(rig.wait(), [block(0)]);
    rig.h.hold_until(block(0), 1);
    rig.repair.on_outcome(&mut rig.h.ctx, block(0), Outcome::Restored(1));
    rig.pass(0);
    assert_eq!(rig.progress().missing, 0);
}

/// Bug 1260. The record is of the first saving, and the lists are of the second.
#[test]
fn a_block_that_was_saved_twice_is_listed_here_whichever_saving_brought_its_chunk() {
    for outcome in [Outcome::Held, Outcome::Restored(1)] {
        let mut rig = with_a_listed_block(false);
        assert_eq!([rig.wait(), rig.wait()].concat(), [block(0)]);
        if matches!(outcome, Outcome::Restored(_)) {
            rig.repair.note(&rig.h.ctx, records(0..=0, false)[0], Some(0));
        }
        rig.h.hold_until(block(0), 1);
        rig.repair.on_outcome(&mut rig.h.ctx, block(0), outcome);
        assert_eq!(rig.h.ctx.disk.chunks.unrecorded_blocks(), [(1, block(0))], "{outcome:?}");
    }
}

/// Bug 746. A list denies what it leaves out.
#[test]
fn a_holder_gives_all_of_its_list_or_none() {
    for (count, listed) in [(4096, Some(4096)), (4097, None)] {
        let mut rig = Rig::wiped(Vec::new());
        for block in (0..count).map(block) {
            rig.h.hold(block);
            rig.h.ctx.disk.chunks.unrecorded.note(block, 0);
        }
        rig.repair.on_ask_unrecorded(&mut rig.h.ctx, 1, 0);
        let list = rig.h.sent().into_iter().find_map(|(_, sent)| match sent {
            Message::Unrecorded { blocks, .. } => Some(blocks.len()),
            _ => None,
        });
        assert_eq!(list, listed);
    }
}

/// Bug 1660. A block on trial has no record, and the floor moves only every eight minutes.
#[test]
fn a_pending_block_that_found_no_room_is_restored_before_repair_is_done() {
    let mut rig = Rig::wiped(records(1..=MOST_GAPS as u64, true));
    let pending = rig.h.block(&chain(0), 100);
    rig.h.include(&pending);
    rig.repair.on_included(&rig.h.ctx, rig.h.ctx.state.pending_block(&pending.id).unwrap());
    while rig.progress().missing > 0 {
        rig.pass(100).into_iter().for_each(|block| rig.end(block, Outcome::Restored(1)));
        if let Some(gap) = rig.repair.gaps.get(&pending.id) {
            rig.h.hold_until(pending.id, gap.tick);
        }
    }
    assert!(rig.h.ctx.disk.chunks.contains(&pending.id), "it says 0 without the chunk");
}

/// Bug 1661.
#[test]
fn a_start_in_a_network_without_chains_has_nothing_to_restore() {
    let h = Harness::of(lattice_relay::testing::Net::new(4, 0), 0);
    let mut rig = Rig { h, ..Rig::new(true, Vec::new()) };
    (0..3).for_each(|_| drop(rig.pass(0)));
    assert_eq!(rig.progress().missing, 0);
}

/// Bug 1668.
#[test]
fn a_badly_encoded_block_counts_as_missing_until_it_has_a_verdict() {
    let mut rig = Rig::new(true, Vec::new());
    rig.tick(VOTE_TICKS + 2);
    let block = rig.h.block(&chain(0), 100);
    rig.h.include(&block);
    let pending = rig.h.ctx.state.pending_block(&block.id).unwrap().clone();
    rig.repair.on_included(&rig.h.ctx, &pending);
    assert_eq!((rig.fail_for(3, Failure::BadEncoding), rig.progress().missing), (1, 1));
    rig.h.net.approve(pending.serial);
    rig.h.follow();
    rig.pass(0);
    assert_eq!(rig.progress().missing, 0);
}
