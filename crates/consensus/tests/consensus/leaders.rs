//! What hostile leaders, collectors and forgers can cost, and how soon views resume after an outage.

use crate::net::{Net, run, run_with};
use bytes::Bytes;
use lattice_consensus::wire::{About, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_policy::Config;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

const DEADLINE_MS: u64 = 1200;

fn vote_in(lane: Lane, message: &[u8]) -> Option<About> {
    match EngineMessage::decode(message).filter(|_| lane == Lane::Engine)? {
        EngineMessage::Vote { vote, .. } => About::read(&vote),
        _ => None,
    }
}

fn certificate_in(lane: Lane, message: &[u8]) -> Option<About> {
    match EngineMessage::decode(message).filter(|_| lane == Lane::Engine)? {
        EngineMessage::Certificate(certificate) => About::read(&certificate),
        _ => None,
    }
}

/// The message, with a bad signature if it is a vote.
fn forged(lane: Lane, message: Bytes) -> Bytes {
    let Some(EngineMessage::Vote { vote, again }) =
        EngineMessage::decode(&message).filter(|_| lane == Lane::Engine)
    else {
        return message;
    };
    let mut vote = vote.to_vec();
    let signature = vote.len() - 48;
    vote[signature] ^= 0x20;
    EngineMessage::Vote { vote: vote.into(), again }.encode()
}

fn longest_gap_ms(net: &Net) -> u64 {
    let times: Vec<_> = net.world().finals.values().map(|(_, at_ms)| *at_ms).collect();
    times.windows(2).map(|two| two[1] - two[0]).max().unwrap()
}

#[test]
fn of_eight_withholding_leaders_in_a_row_only_two_cost_a_deadline() {
    let gap_ms = eight_withholding_leaders_ms(Config::default());
    assert!((2 * DEADLINE_MS..4 * DEADLINE_MS).contains(&gap_ms), "{gap_ms}");
}

#[test]
fn each_of_eight_withholding_leaders_in_a_row_costs_one_deadline_without_a_hurry() {
    let gap_ms = eight_withholding_leaders_ms(Config { hurried_views: 0, ..Config::default() });
    assert!((8 * DEADLINE_MS..8 * DEADLINE_MS + 900).contains(&gap_ms), "{gap_ms}");
}

/// They announce themselves, vote for their blocks, and send the blocks to nobody.
fn eight_withholding_leaders_ms(policy: Config) -> u64 {
    let mut gap_ms = 0;
    run_with(policy, 25, 31, async |net| {
        net.advance(2, 5000).await;
        let first = net.last_signed(0) + 3;
        let hostile: Vec<_> = (first..first + 8).map(|view| net.rotation.leader(view)).collect();
        net.meddle(move |from, _, lane, message| {
            (lane != Lane::Log || !hostile.contains(&from)).then_some(message)
        });
        let top = net.top();
        net.until("the run is over", 120_000, |net| net.top() > top + 6).await;
        gap_ms = longest_gap_ms(net);
    });
    gap_ms
}

#[test]
fn a_run_of_leaders_does_not_collect_its_own_votes() {
    run(40, 32, async |net| {
        net.advance(2, 5000).await;
        let (receivers, rotation) = (Arc::new(Mutex::new(BTreeSet::new())), net.rotation.clone());
        let seen = receivers.clone();
        net.meddle(move |_, to, lane, message| {
            if let Some(About { view, kind: Kind::Finalize, .. }) = vote_in(lane, &message) {
                let is_near = (view..view + 5).any(|turn| rotation.leader(turn) == to);
                seen.lock().insert((is_near, view, to));
            }
            Some(message)
        });
        net.advance(10, 10_000).await;
        let receivers = receivers.lock();
        let near = receivers.iter().filter(|(is_near, ..)| *is_near).count();
        assert!(receivers.len() >= 27 && near < receivers.len() / 2, "{receivers:?}");
    });
}

#[test]
fn a_forgers_votes_are_set_aside_until_a_quorum_needs_them() {
    run(4, 33, async |net| {
        net.advance(2, 5000).await;
        // With validator 2 silent, the others have to look at the forgeries.
        net.world().frozen.insert(2);
        net.meddle(|from, _, lane, message| {
            Some(if from == 3 { forged(lane, message) } else { message })
        });
        net.sleep(2000).await;
        // Then it is mended. As a collector, it would hide whether the others take its votes.
        let rotation = net.rotation.clone();
        net.meddle(move |from, to, lane, message| {
            let collects =
                |about: About| about.kind != Kind::Nullify && rotation.leader(about.view) != from;
            (to != 3 || !vote_in(lane, &message).is_some_and(collects)).then_some(message)
        });
        net.time_an_entry(0, 4 * DEADLINE_MS).await;
        assert!(net.counted("votes_set_aside") > 0);
    });
}

/// A validator that is alone in the next view would give up on that view before its leader begins.
#[test]
fn a_nullification_that_one_validator_is_shown_reaches_everybody() {
    run(100, 34, async |net| {
        net.advance(1, 5000).await;
        let view = net.last_signed(0) + 2;
        let (leader, liar) = (net.rotation.leader(view), net.rotation.collector(view));
        let victim = net.rotation.collector(view + 50);
        let shown_to = Arc::new(Mutex::new(BTreeSet::new()));
        let seen = shown_to.clone();
        net.meddle(move |from, to, lane, message| {
            if vote_in(lane, &message).is_some_and(|vote| vote.view == view) {
                return (to == liar && from != leader).then_some(message);
            }
            if certificate_in(lane, &message).is_some_and(|about| about.view == view) {
                if from == liar && to != victim {
                    return None;
                }
                seen.lock().insert(to);
            }
            Some(message)
        });
        net.until("the victim is shown it", 10_000, |_| !shown_to.lock().is_empty()).await;
        net.until("all are shown it", 50, |_| shown_to.lock().len() >= 99).await;
    });
}

/// It could hold a new order of leaders.
#[test]
fn an_old_finalization_that_one_validator_holds_reaches_everybody() {
    run(4, 35, async |net| {
        net.advance(2, 5000).await;
        // Validator 0 alone sees one more view finalized, and then nothing is final any more.
        let last = net.last_signed(0) + 2;
        let hides = move |to, about: About| {
            about.kind == Kind::Finalize && (about.view > last || (about.view == last && to != 0))
        };
        net.meddle(move |_, to, lane, message| {
            let about = vote_in(lane, &message).or(certificate_in(lane, &message));
            (!about.is_some_and(|about| hides(to, about))).then_some(message)
        });
        net.until("views pass", 20_000, |net| net.last_signed(0) > last + 12).await;
        assert!(net.height(1) < net.height(0));
        net.meddle(move |_, to, lane, message| {
            (!vote_in(lane, &message).is_some_and(|about| hides(to, about))).then_some(message)
        });
        net.until("all have it", 2000, |net| net.height(1) == net.height(0)).await;
    });
}

#[test]
fn a_block_is_final_one_deadline_after_a_quorum_is_back() {
    run(150, 36, async |net| {
        net.advance(1, 5000).await;
        let view = (0..150).map(|validator| net.last_signed(validator)).max().unwrap();
        let leaders: Vec<_> = (view..view + 4).map(|view| net.rotation.leader(view)).collect();
        let others: Vec<_> = (0..150).filter(|one| !leaders.contains(one)).take(46).collect();
        leaders.iter().chain(&others).for_each(|&validator| net.crash(validator));
        net.sleep(4000).await;
        // One completes the quorum, and the others stay down.
        let top = net.top();
        net.start(others[0]);
        net.until("a block is final", DEADLINE_MS + 200, |net| net.top() > top).await;
    });
}

/// The test above passes only because the leaders that come next are down, so their views are skipped
/// at once. A validator that has just started helps with no block for two views, and if their leaders
/// are up, each of those lasts until its deadline.
#[test]
#[should_panic(expected = "not in time: a block is final")] // Open bug 12.
fn a_block_is_final_one_deadline_after_a_quorum_is_back_although_the_next_leaders_are_up() {
    run(16, 36, async |net| {
        net.advance(1, 5000).await;
        let view = (0..16).map(|validator| net.last_signed(validator)).max().unwrap();
        let leaders: Vec<_> = (view..view + 5).map(|view| net.rotation.leader(view)).collect();
        let down: Vec<_> = (0..16).filter(|one| !leaders.contains(one)).take(6).collect();
        down.iter().for_each(|&validator| net.crash(validator));
        net.sleep(4000).await;
        let top = net.top();
        net.start(down[0]);
        let back_ms = net.now_ms();
        net.until("the relay chain goes on at all", 4 * DEADLINE_MS, |net| net.top() > top).await;
        let took_ms = net.now_ms() - back_ms;
        assert!(took_ms <= DEADLINE_MS + 200, "not in time: a block is final after {took_ms} ms");
    });
}

/// Has validators 0 and 1 ban validator 3. Validator 2 is left frozen.
async fn ban_the_fourth(net: &Net) {
    net.advance(2, 5000).await;
    net.world().frozen.insert(2);
    net.meddle(|from, _, lane, message| {
        Some(if from == 3 { forged(lane, message) } else { message })
    });
    net.sleep(2000).await;
    net.world().meddler = None;
}

#[test]
fn a_vote_that_was_set_aside_is_used_without_being_sent_again() {
    run(4, 33, async |net| {
        ban_the_fourth(net).await;
        net.advance(1, 4 * DEADLINE_MS).await;
        net.meddle(|from, _, lane, message| {
            let is_first = matches!(
                EngineMessage::decode(&message),
                Some(
                    EngineMessage::Vote { again: false, .. }
                        | EngineMessage::Intent { again: false, .. }
                        | EngineMessage::Ready { .. }
                )
            );
            (from != 3 || lane != Lane::Engine || is_first).then_some(message)
        });
        net.time_an_entry(0, 3 * DEADLINE_MS).await;
        assert!(net.counted("votes_set_aside") > 0);
    });
}

#[test]
fn a_mended_forger_does_not_lose_its_views_while_it_is_banned() {
    run(4, 33, async |net| {
        ban_the_fourth(net).await;
        net.world().frozen.clear();
        net.advance(2, 4 * DEADLINE_MS).await;
        let (first, set_aside) = (net.last_signed(0) + 1, net.counted("votes_set_aside"));
        while net.last_signed(0) < first + 8 {
            net.time_an_entry(0, 4 * DEADLINE_MS).await;
        }
        assert!(net.counted("votes_set_aside") > set_aside);
        let mut views = (first..first + 8).filter(|&view| net.rotation.leader(view) == 3);
        assert!(views.all(|view| !net.world().signed.contains_key(&(0, view, Kind::Nullify))));
    });
}
