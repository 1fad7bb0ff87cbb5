//! The same in every hostile leader's turn, at the default settings and a round trip of 100 ms. A
//! block needs two entries in a row, so that is what is timed. `VALIDATORS` replaces the size.

use super::{VICTIMS, policy, show};
use crate::net::{LATENCY_MS, Net, run_as, share_signature_work};
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Notarization, Nullify},
    types::{Epoch, Round, View},
};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use lattice_consensus::{
    Rotation,
    wire::{self, About, ConsensusMessage, EngineCertificate, EngineMessage, EngineVote, Kind},
};
use lattice_net::Lane;
use lattice_protocol::{Digest, EngineDigest, EngineScheme, Params};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const HOP_MS: u64 = 50;
/// So late that the votes' second retry comes after the view's end.
const PROPOSE_MS: u64 = 400;
/// Just before a view is late, and just after it counts as timed out.
const SHOW_MS: u64 = 1030;
const END_MS: u64 = 1640;
const LOAD_MS: u64 = 300_000;

/// The liars have the lowest indices.
#[derive(Clone)]
struct Cast {
    rotation: Rotation,
    size: u16,
    liars: u16,
}

impl Cast {
    /// The honest leaders after `view`, but for those who would broadcast its certificate.
    fn victims(&self, view: u64) -> Vec<u16> {
        let collects = |one| (view..view + 10).any(|turn| self.rotation.collector(turn) == one);
        let next = (view + 1..=view + VICTIMS).map(|turn| self.rotation.leader(turn));
        next.filter(|&one| one >= self.liars && !collects(one)).collect()
    }

    /// Two more get no proposal, so that the honest votes alone are no quorum.
    fn is_left_out(&self, view: u64, one: u16) -> bool {
        one + 2 >= self.size || self.victims(view).contains(&one)
    }
}

/// What the liars have been sent, or have signed themselves.
#[derive(Default)]
struct Known {
    view: u64,
    /// Votes to notarize, in the liars' views.
    votes: BTreeMap<u64, BTreeMap<u16, Bytes>>,
}

/// From view `first`, liars keep the votes on their own blocks to themselves. They are sent no
/// entries. Nothing changes between two honest validators.
fn keep_secrets(net: &Net, cast: Cast, known: Arc<Mutex<Known>>, first: u64) {
    net.meddle(move |from, to, lane, message| {
        let (liars, known) = (cast.liars, &mut *known.lock());
        if from >= liars && to >= liars {
            return Some(message);
        }
        if lane == Lane::Log {
            let leads = from < liars && from == cast.rotation.leader(known.view);
            let is_hidden = leads && cast.is_left_out(known.view, to);
            return (!is_hidden && !ConsensusMessage::is_for_leaders(&message)).then_some(message);
        }
        match EngineMessage::decode(&message)? {
            EngineMessage::Vote { vote, .. } => {
                let About { view, kind, .. } = About::read(&vote)?;
                let leader = cast.rotation.leader(view);
                if kind == Kind::Notarize && leader < liars && view >= first {
                    known.votes.entry(view).or_default().insert(from, vote);
                    return (from == leader && to < liars).then_some(message);
                }
            }
            EngineMessage::Certificate(certificate) => {
                known.view = known.view.max(About::read(&certificate)?.view + 1);
            }
            _ => {}
        }
        Some(message)
    });
}

/// A hostile leader's next move.
#[derive(Clone, Copy, PartialEq)]
enum Move {
    Propose,
    Show,
    End,
    /// After a secret notarization the victims' clocks are ahead, so the next view ends at once.
    EndAtOnce,
    None {
        has_shown: bool,
    },
}

struct Turn {
    view: u64,
    began_ms: u64,
    next: Move,
}

impl Turn {
    fn scheme(net: &Net, leader: u16) -> EngineScheme {
        let (set, key) = (&net.validator_set, net.keys[usize::from(leader)].engine_key());
        EngineScheme::signer(&set.namespace(), set.engine_keys().unwrap().clone(), key).unwrap()
    }

    fn play(&mut self, net: &Net, cast: &Cast, known: &mut Known) {
        let (view, leader) = (self.view, cast.rotation.leader(self.view));
        let has_passed = |ms| net.now_ms() >= self.began_ms + ms;
        let send = |to, vote| {
            net.inject(
                leader,
                to,
                Lane::Engine,
                EngineMessage::Vote { vote, again: false }.encode(),
            )
        };
        match self.next {
            Move::Propose if has_passed(PROPOSE_MS) => {
                let Some(vote) = known.votes.get(&view).and_then(|all| all.get(&leader)) else {
                    return;
                };
                let voters = (cast.liars..cast.size).filter(|&to| !cast.is_left_out(view, to));
                voters.for_each(|to| send(to, vote.clone()));
                self.next = Move::Show;
            }
            Move::Show if has_passed(SHOW_MS - HOP_MS) => {
                let votes = known.votes.remove(&view).unwrap_or_default();
                self.next = Move::None { has_shown: false };
                if let Some(notarization) = notarization(net, leader, &votes) {
                    cast.victims(view)
                        .iter()
                        .for_each(|&to| show(net, (leader, to), &notarization));
                    self.next = Move::End;
                }
            }
            Move::End | Move::EndAtOnce if self.next == Move::EndAtOnce || has_passed(END_MS) => {
                let round = Round::new(Epoch::zero(), View::new(view));
                let vote =
                    Nullify::sign::<EngineDigest>(&Self::scheme(net, leader), round).unwrap();
                let vote = EngineVote::Nullify(vote).encode();
                (0..cast.size).filter(|&to| to != leader).for_each(|to| send(to, vote.clone()));
                self.next = Move::None { has_shown: self.next == Move::End };
            }
            _ => {}
        }
    }
}

fn notarization(net: &Net, maker: u16, votes: &BTreeMap<u16, Bytes>) -> Option<Bytes> {
    let notarize = |vote| match wire::vote(vote)? {
        EngineVote::Notarize(vote) => Some(vote),
        _ => None,
    };
    let votes: Vec<_> = votes.values().filter_map(notarize).collect();
    if votes.len() < net.validator_set.thresholds().quorum() {
        return None;
    }
    let scheme = Turn::scheme(net, maker);
    let made = Notarization::from_notarizes(&scheme, non_empty![@&votes], &Sequential).ok()?;
    Some(EngineCertificate::Notarization(made).encode())
}

/// Every two seconds another honest validator submits an entry, and a second once that is final.
#[derive(Default)]
struct Senders {
    begun: u16,
    /// For each: when it began, its entry under way, and whether that is its second.
    waiting: BTreeMap<u16, (u64, Digest, bool)>,
    waits_ms: Vec<u64>,
}

impl Senders {
    fn play(&mut self, net: &Net, cast: &Cast, elapsed_ms: u64) {
        let submit = |sender| {
            let (nonce, entry) = net.nonce(sender, elapsed_ms);
            net.consensus(sender).submit(entry);
            nonce
        };
        if elapsed_ms < LOAD_MS && elapsed_ms / 2000 >= u64::from(self.begun) {
            let sender = cast.liars + self.begun % (cast.size - cast.liars);
            self.waiting.insert(sender, (elapsed_ms, submit(sender), false));
            self.begun += 1;
        }
        self.waiting.retain(|&sender, (since_ms, nonce, is_second)| {
            let is_final = net.state(sender).unwrap().nonce(sender) == Some(*nonce);
            if is_final && *is_second {
                self.waits_ms.push(elapsed_ms - *since_ms);
                return false;
            }
            if is_final {
                (*nonce, *is_second) = (submit(sender), true);
            }
            true
        });
    }
}

#[test]
#[ignore = "long"]
fn two_entries_in_a_row_are_final_within_40_s() {
    let size = std::env::var("VALIDATORS").map_or(151, |text| text.parse().unwrap());
    share_signature_work();
    run_as(Params::default(), policy(size), size, 1, async |net| {
        let cast = Cast { rotation: net.rotation.clone(), size, liars: (size - 1) / 3 };
        net.world().delay_ms = HOP_MS - LATENCY_MS;
        net.world().liars = cast.liars;
        net.advance(2, 20_000).await;
        let (known, first) = (Arc::<Mutex<Known>>::default(), net.last_signed(cast.liars) + 2);
        keep_secrets(net, cast.clone(), known.clone(), first);

        let (began_ms, mut senders) = (net.now_ms(), Senders::default());
        let mut turn = Turn { view: 0, began_ms, next: Move::Propose };
        while net.now_ms() < began_ms + LOAD_MS || !senders.waiting.is_empty() {
            assert!(net.now_ms() < began_ms + 2 * LOAD_MS, "entries are stuck");
            net.sleep(10).await;
            senders.play(net, &cast, net.now_ms() - began_ms);
            let view = known.lock().view;
            if view > turn.view {
                let has_shown = turn.next == Move::None { has_shown: true };
                let next = if has_shown { Move::EndAtOnce } else { Move::Propose };
                // The certificate has just left its collector.
                turn = Turn { view, began_ms: net.now_ms() + HOP_MS, next };
                // A leader with nothing to propose would wait.
                let leader = cast.rotation.leader(view + 1);
                if leader < cast.liars {
                    net.consensus(leader).offer(net.nonce(leader, view).1);
                }
            }
            if view >= first && cast.rotation.leader(view) < cast.liars {
                turn.play(net, &cast, &mut known.lock());
            }
        }
        let longest_ms = senders.waits_ms.iter().max().unwrap();
        println!("{size} validators: the longest wait is {longest_ms} ms");
        assert!(*longest_ms < 40_000);
    });
}
