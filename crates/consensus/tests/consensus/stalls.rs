//! What a hostile turn costs in a hurry, however it is played, and that honest turns lose nothing.
//!
//! A third lie and cast no votes, so every view needs every honest validator. Round trips take 100 ms.

use crate::net::{Net, run_as, share_signature_work};
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Nullify, Vote},
    types::View,
};
use commonware_runtime::Supervisor;
use commonware_utils::union_unique;
use lattice_consensus::wire::{self, About, EngineMessage, EngineVote, Kind};
use lattice_net::Lane;
use lattice_protocol::{BlsSignature, Params, ValidatorIndex, ValidatorKeys, ValidatorSet};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const SIZE: ValidatorIndex = 19;
const LIARS: ValidatorIndex = 6;
const VIEWS: u64 = 2 * SIZE as u64;
/// The deadline, and the round of votes to skip.
const UNHURRIED_MS: u64 = 1800;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trick {
    SaysNothing,
    SendsNoBlock,
    /// The proposal and the block go to just enough validators that the rest are no majority.
    TellsAFew,
    // The others are played on two validators, and all the rest are treated well.
    LeavesOut,
    DoesNotAnnounce,
    VotesToSkip,
    SignsFalsely,
    ProposesAnother,
}

fn sign(set: &ValidatorSet, keys: &ValidatorKeys, kind: &str, subject: &[u8]) -> BlsSignature {
    let namespace = [&set.namespace()[..], kind.as_bytes()].concat();
    BlsSignature::vote(set, keys, &union_unique(&namespace, subject))
}

impl Trick {
    fn is_played_on(self, peer: ValidatorIndex) -> bool {
        peer >= SIZE - if self == Self::TellsAFew { SIZE / 2 } else { 2 }
            || matches!(self, Self::SaysNothing | Self::SendsNoBlock)
    }

    /// What a victim gets in place of a proposal.
    fn proposal(self, set: &ValidatorSet, keys: &ValidatorKeys, vote: Bytes) -> Option<Bytes> {
        let Vote::Notarize(mut other) = wire::vote(&vote)? else { return None };
        other.proposal.payload.0[0] ^= 1;
        match self {
            Self::SendsNoBlock | Self::DoesNotAnnounce => Some(vote),
            Self::VotesToSkip => {
                let (round, attestation) = (other.proposal.round, other.attestation);
                Some(EngineVote::Nullify(Nullify { round, attestation }).encode())
            }
            Self::SignsFalsely => {
                other.proposal.parent = View::zero();
                Some(EngineVote::Notarize(other).encode())
            }
            Self::ProposesAnother => {
                let signature = sign(set, keys, "_NOTARIZE", &other.proposal.encode()).0;
                let vote = EngineVote::Notarize(other).encode();
                Some([&vote[..vote.len() - signature.len()], &signature].concat().into())
            }
            Self::SaysNothing | Self::TellsAFew | Self::LeavesOut => None,
        }
    }
}

/// How each view ended first, and when.
type Endings = Arc<Mutex<BTreeMap<u64, (Kind, u64)>>>;
type Delayed = Arc<Mutex<Vec<(u64, ValidatorIndex, ValidatorIndex, Lane, Bytes)>>>;

/// What the `distant` validator sends and is sent is left in the list.
fn lie(net: &Net, trick: Trick, distant: Option<ValidatorIndex>) -> (Endings, Delayed) {
    let seen @ (_, _) = <(Endings, Delayed)>::default();
    let (endings, delayed) = seen.clone();
    let (set, keys, rotation) = (net.validator_set.clone(), net.keys.clone(), net.rotation.clone());
    let clock = net.context.child("liars");
    net.meddle(move |from, to, lane, mut message| {
        let now_ms = lattice_net::now_ms(&clock);
        match EngineMessage::decode(&message).filter(|_| lane == Lane::Engine) {
            Some(EngineMessage::Certificate(certificate)) if from >= LIARS => {
                let About { view, kind, .. } = About::read(&certificate)?;
                endings.lock().entry(view).or_insert((kind, now_ms));
            }
            _ if from >= LIARS || to < LIARS => {}
            Some(EngineMessage::Vote { vote, again }) => {
                let About { view, kind, .. } = About::read(&vote)?;
                (kind == Kind::Notarize && rotation.leader(view) == from).then_some(())?;
                if trick.is_played_on(to) {
                    let vote = trick.proposal(&set, &keys[usize::from(from)], vote)?;
                    message = EngineMessage::Vote { vote, again }.encode();
                }
            }
            Some(EngineMessage::Ready { .. }) => {
                (trick != Trick::DoesNotAnnounce || !trick.is_played_on(to)).then_some(())?;
            }
            None if !trick.is_played_on(to) => {}
            _ => return None,
        }
        if distant.is_some_and(|one| one == from || one == to) {
            delayed.lock().push((now_ms, from, to, lane, message));
            return None;
        }
        Some(message)
    });
    seen
}

fn far_apart(seed: u64, test: impl AsyncFnOnce(&Net)) {
    share_signature_work();
    run_as(Params::with_block_time(100), Default::default(), SIZE, seed, async |net| {
        net.world().delay_ms = 45;
        net.world().liars = LIARS;
        net.advance(4, 10_000).await;
        test(net).await;
    });
}

/// The first view after a hostile one has set off the hurry.
async fn begin_a_hurry(net: &Net) -> u64 {
    let (endings, _) = lie(net, Trick::SendsNoBlock, None);
    let skipped = || endings.lock().iter().find(|it| it.1.0 == Kind::Nullify).map(|it| *it.0);
    net.until("a view is skipped", 30_000, |_| skipped().is_some()).await;
    skipped().unwrap() + 2
}

/// The median over one turn of each liar. A few have only liars for collectors, and take longer.
fn hostile_turn_ms(trick: Trick) -> u64 {
    let mut turns_ms = Vec::new();
    far_apart(1, async |net| {
        // By then, all turns have been announced under the trick.
        let first = begin_a_hurry(net).await + 8;
        let ((endings, _), end) = (lie(net, trick, None), first + u64::from(SIZE));
        net.until("all have led", 60_000, |_| endings.lock().contains_key(&end)).await;
        let (endings, is_hostile) =
            (endings.lock(), |view: &u64| net.rotation.leader(*view) < LIARS);
        let took_ms = |view| endings[&view].1 - endings[&(view - 1)].1;
        turns_ms.extend((first..end).filter(is_hostile).map(took_ms));
        let lost = (first..end).find(|view| !is_hostile(view) && endings[view].0 == Kind::Nullify);
        assert_eq!(lost, None, "{trick:?}: an honest leader's view was skipped");
    });
    turns_ms.sort_unstable();
    println!("{trick:?}: {turns_ms:?}");
    turns_ms[turns_ms.len() / 2]
}

#[test]
fn a_leader_that_stalls_costs_under_half_of_its_deadline() {
    for trick in [Trick::SaysNothing, Trick::SendsNoBlock] {
        assert!(hostile_turn_ms(trick) < UNHURRIED_MS / 2, "{trick:?}");
    }
}

#[test]
fn those_whom_a_leader_leaves_out_are_helped_to_vote() {
    for trick in [Trick::TellsAFew, Trick::LeavesOut] {
        assert!(hostile_turn_ms(trick) < UNHURRIED_MS / 2, "{trick:?}");
    }
}

#[test]
fn a_leader_cannot_make_a_few_give_up_alone() {
    for trick in [Trick::DoesNotAnnounce, Trick::VotesToSkip, Trick::SignsFalsely] {
        assert!(hostile_turn_ms(trick) < UNHURRIED_MS / 2, "{trick:?}");
    }
}

#[test]
fn two_proposals_end_the_view() {
    assert!(hostile_turn_ms(Trick::ProposesAnother) < UNHURRIED_MS / 2);
}

/// The distant validator's votes come long after the others' patience has run out.
#[test]
fn liars_who_complain_with_a_distant_validator_cost_no_honest_leader_its_view() {
    for seed in 1..=3 {
        far_apart(seed, async |net| {
            let (first, distant) = (begin_a_hurry(net).await, SIZE - 1);
            let (endings, delayed) = lie(net, Trick::SendsNoBlock, Some(distant));
            for view in first..first + VIEWS {
                for (liar, keys) in (0..LIARS).zip(&net.keys) {
                    let signature =
                        sign(&net.validator_set, keys, "_COMPLAINT", &view.to_be_bytes());
                    let complaint = EngineMessage::Complaint { view, signature }.encode();
                    (LIARS..SIZE)
                        .for_each(|to| net.inject(liar, to, Lane::Engine, complaint.clone()));
                }
                let limit_ms = net.now_ms() + 10_000;
                while !endings.lock().contains_key(&view) {
                    let now_ms = net.now_ms();
                    assert!(now_ms < limit_ms, "view {view} does not end");
                    for it in delayed.lock().extract_if(.., |it| it.0 + 300 <= now_ms) {
                        net.inject(it.1, it.2, it.3, it.4);
                    }
                    net.sleep(5).await;
                }
                // The distant one's own block does come late.
                let is_near = (LIARS..distant).contains(&net.rotation.leader(view));
                assert!(!is_near || endings.lock()[&view].0 != Kind::Nullify, "view {view}");
            }
            assert!(net.counted("cut_short") > 100);
        });
    }
}

/// Bug 741. Honest blocks suddenly take a second to come, which fits the deadline. Liars' stay quick.
/// Gives how many honest views were skipped, and how long none succeeded.
fn slow_down_in_a_hurry(seed: u64) -> (usize, u64) {
    let mut outcome = (0, 0);
    far_apart(seed, async |net| {
        net.advance(40, 120_000).await;
        let first = begin_a_hurry(net).await;
        let (endings, delayed) = <(Endings, Delayed)>::default();
        let (seen, held, clock) = (endings.clone(), delayed.clone(), net.context.child("slow"));
        net.meddle(move |from, to, lane, message| {
            let now_ms = lattice_net::now_ms(&clock);
            if lane != Lane::Engine && from >= LIARS {
                held.lock().push((now_ms, from, to, lane, message));
                return None;
            }
            if let Some(EngineMessage::Certificate(certificate)) =
                EngineMessage::decode(&message).filter(|_| lane == Lane::Engine)
            {
                let About { view, kind, .. } = About::read(&certificate)?;
                seen.lock().entry(view).or_insert((kind, now_ms));
            }
            Some(message)
        });
        let end = first + 3 * u64::from(SIZE);
        while !endings.lock().contains_key(&end) {
            let now_ms = net.now_ms();
            for it in delayed.lock().extract_if(.., |it| it.0 + 1000 <= now_ms) {
                net.inject(it.1, it.2, it.3, it.4);
            }
            net.sleep(5).await;
        }
        let endings = endings.lock();
        let honest = (first..end).filter(|view| net.rotation.leader(*view) >= LIARS);
        let lost = honest.clone().filter(|view| endings[view].0 == Kind::Nullify).count();
        let won = honest.clone().find(|view| endings[view].0 != Kind::Nullify).unwrap_or(end);
        let ms = endings[&won].1 - endings[&first].1;
        outcome = (lost, ms);
    });
    outcome
}

#[test]
fn the_patience_follows_blocks_that_become_slow_within_ten_seconds() {
    let (_, ms) = slow_down_in_a_hurry(1);
    assert!(ms < 10_000, "{ms}");
}

#[test]
#[should_panic(expected = "honest views were skipped")] // Open bug 741.
fn quick_liars_do_not_keep_the_patience_below_what_honest_blocks_need() {
    // The order of the leaders decides how soon the share of slow views tells.
    for seed in 1..=16 {
        let (lost, ms) = slow_down_in_a_hurry(seed);
        assert!(lost <= 6, "{lost} honest views were skipped, and none succeeded for {ms} ms");
    }
}
