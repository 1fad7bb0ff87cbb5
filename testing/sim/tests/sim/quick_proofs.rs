//! R24. The checker fails any run that drops a block whose quick proof liars could have made, or in which
//! an honest validator signs a block before its lock is synced, or both signs it and speaks against it.

use crate::play::{add_chains, add_hostile_chains, load, network, state, with_liars};
use lattice_adversary::Behaviour::{
    ApproveBlindly, BackInvalid, RaceQuickProofs, TrickleForgeries,
};
use lattice_net::Lane;
use lattice_protocol::{
    Approval, ApprovalCertificate, BlockId, Entry, Late, LooseApprovals, Serial, Signed, Tickets,
    ValidatorIndex, Verdict, Votes, decode, encode,
};
use lattice_sim::{Fate, Flaw, Packet, Setup, Truth, World, simulate};
use lattice_validator::wire::Message;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// The test acts for it.
const LIAR: ValidatorIndex = 0;
/// Their approvals make a certificate among seven.
const BACKERS: [ValidatorIndex; 3] = [LIAR, 1, 2];
/// With the liar they are a bare quorum.
const SIGNERS: [ValidatorIndex; 4] = [1, 2, 3, 4];

fn seven() -> Setup {
    let mut setup = Setup { liars: vec![(LIAR, Vec::new())], quick: false, ..network(7) };
    add_hostile_chains(&mut setup, 2, load(6000, 2000, 2000.0));
    setup
}

/// The same block, whose runs from now on take this long.
fn set_cost(world: &World, made: &Truth, cost_ms: u64) -> Arc<Truth> {
    let (header, bundle, chunks) = (made.header.clone(), made.bundle.clone(), made.chunks.clone());
    let truth = Arc::new(Truth {
        header,
        bundle,
        chunks,
        flaw: None,
        cost: Duration::from_millis(cost_ms),
    });
    world.checker().made(truth.clone());
    truth
}

/// A block that runs for 100 ms at its backers, and for `cost_ms` elsewhere.
async fn include(world: &mut World, chain: usize, cost_ms: u64) -> (BlockId, Serial) {
    let producer = world.producers[chain].clone();
    let truth = set_cost(world, &producer.make(producer.tip(), None), 100);
    let id = truth.id();
    producer.hand_in_to(&truth, BACKERS.into());
    world
        .expect("it is saved", 5000, |it| it.checker().saved().iter().any(|it| it.id() == id))
        .await;
    set_cost(world, &truth, cost_ms);
    world.expect("it is included", 5000, |it| state(it, LIAR).pending_block(&id).is_some()).await;
    (id, state(world, LIAR).pending_block(&id).unwrap().serial)
}

fn lose_approvals(world: &World) {
    world.net().surrender(|packet| match decode(&packet.bytes) {
        Ok(Message::Approvals(_)) if packet.lane == Lane::Duty => Fate::Lose,
        _ => Fate::Deliver,
    });
}

/// Does what a lying collector and backer could with the backers' approvals: asks only these for votes.
async fn ask(world: &mut World, id: BlockId, signers: &[ValidatorIndex]) {
    let block = |world: &World| state(world, LIAR).pending_block(&id).cloned().unwrap();
    world.expect("it is drawn", 5000, |it| block(it).draw().is_some()).await;
    let (set, block) = (world.validator_set(), block(world));
    let (mut loose, mut assignments) = (LooseApprovals::new(id), Vec::new());
    for backer in BACKERS {
        let keys = &world.machines[usize::from(backer)].keys;
        let assignment = Tickets::new(set.clone(), keys, backer).assignment(&block.draw().unwrap());
        loose.add(backer, &Approval::new(set, keys, &id, assignment.clone()));
        assignments.push(assignment);
    }
    let approvals = loose.sum(set, block.serial, &BACKERS.into_iter().collect()).unwrap();
    let bytes = encode(&Message::AskQuickVote(ApprovalCertificate { approvals, assignments }));
    for &to in signers {
        let (from, bytes) = (block.backers[0], bytes.clone().into());
        assert!(world.net().inject(Packet { from, to, lane: Lane::Duty, bytes }));
    }
}

fn accuse(world: &World, serial: Serial) {
    let key = world.machines[usize::from(LIAR)].keys.seed.identity();
    let votes = Votes { validator: LIAR, verdicts: vec![(serial, Verdict::Invalid)] };
    let entry = Entry::Votes(Signed::new(world.validator_set(), &key, votes));
    world.handle(LIAR).unwrap().consensus().submit(entry);
}

async fn expect_final(world: &mut World, id: BlockId, limit_ms: u64) {
    world.expect("it ends", limit_ms, |it| it.checker().ending(id).flatten().is_some()).await;
    world.require(world.checker().is_final(id), "it is final");
}

#[test]
fn a_waiting_producer_has_its_proof_before_the_relay_chain_rules() {
    let mut setup = Setup { quick: false, ..network(16) };
    add_chains(&mut setup, 1, load(6000, 2000, 1.0));
    add_chains(&mut setup, 1, load(500, 2000, 1.0));
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        world.produce();
        world.run_for(13_000).await;
        let mut blocks = world.checker().journeys();
        blocks.retain(|it| it.ruled_ms.is_some());
        assert!(
            blocks.len() > 20 && blocks.iter().all(|it| it.final_ms < it.ruled_ms),
            "{blocks:?}"
        );
    })
    .unwrap();
}

#[test]
fn nobody_signs_unless_a_client_waits() {
    let run = simulate(&seven(), async |world| {
        world.run_heights(3).await;
        world.finalize_one(0).await;
    });
    assert_eq!(run.unwrap().counts.get("done:quick_vote"), 0);
}

#[test]
fn an_accusation_at_each_hop_is_heard_or_comes_too_late() {
    type Hop = fn(&Message) -> bool;
    let hops: [Hop; 5] = [
        |it| matches!(it, Message::Share(_)),
        |it| matches!(it, Message::Approvals(_)),
        |it| matches!(it, Message::ToBackers(_)),
        |it| matches!(it, Message::AskQuickVote(_)),
        |it| matches!(it, Message::QuickVote(_)),
    ];
    let mut outcomes = BTreeSet::new();
    for (hop, hold_ms) in hops.into_iter().flat_map(|hop| [(hop, 0), (hop, 300)]) {
        simulate(&seven(), async |world| {
            world.run_heights(3).await;
            let held = Arc::new(Mutex::new(false));
            let noted = held.clone();
            world.net().surrender(move |packet| {
                let is_hop =
                    packet.lane == Lane::Duty && decode(&packet.bytes).is_ok_and(|it| hop(&it));
                *noted.lock() |= is_hop;
                if is_hop { Fate::Hold } else { Fate::Deliver }
            });
            let (id, serial) = include(world, 0, 100).await;
            BACKERS.into_iter().for_each(|backer| world.producers[0].poll_quick_proof(id, backer));
            world.expect("the hop is reached", 5000, |_| *held.lock()).await;
            accuse(world, serial);
            world.run_for(hold_ms).await;
            world.net().release();
            expect_final(world, id, 20_000).await;
            let (checker, tally) = (world.checker(), world.checker().tally());
            assert_eq!(tally.disputes, tally.disabled, "a proof must not close a dispute");
            outcomes.insert((checker.is_provable(id), tally.disputes));
        })
        .unwrap();
    }
    assert!(outcomes.contains(&(false, 1)) && outcomes.contains(&(true, 0)), "{outcomes:?}");
}

#[test]
fn a_dispute_on_a_proven_block_runs_and_disables_its_accuser() {
    simulate(&seven(), async |world| {
        world.run_heights(3).await;
        lose_approvals(world);
        let (id, serial) = include(world, 0, 100).await;
        ask(world, id, &SIGNERS).await;
        accuse(world, serial);
        expect_final(world, id, 20_000).await;
        assert!(world.checker().is_provable(id) && world.checker().tally().disabled == 1);
    })
    .unwrap();
}

/// The accusation's relay block is notarized, and nobody hears that it is settled or final.
#[test]
fn an_accusation_that_was_only_voted_for_stops_the_proof() {
    use lattice_consensus::wire::{About, EngineMessage, Kind};
    simulate(&seven(), async |world| {
        world.run_heights(3).await;
        lose_approvals(world);
        let (id, serial) = include(world, 0, 100).await;
        ask(world, id, &[]).await;
        world.net().surrender(|packet| {
            let about = match (packet.lane, EngineMessage::decode(&packet.bytes)) {
                (Lane::Engine, Some(EngineMessage::Intent { .. })) => return Fate::Hold,
                (Lane::Engine, Some(EngineMessage::Vote { vote, .. })) => About::read(&vote),
                (Lane::Duty, _) if !matches!(decode(&packet.bytes), Ok(Message::QuickVote(_))) => {
                    return Fate::Lose;
                }
                _ => None,
            };
            if about.is_some_and(|it| it.kind == Kind::Finalize) {
                Fate::Hold
            } else {
                Fate::Deliver
            }
        });
        accuse(world, serial);
        world.run_for(2000).await;
        assert!(SIGNERS.iter().all(|&one| state(world, one).disputed().next().is_none()));
        ask(world, id, &SIGNERS).await;
        world.run_for(500).await;
        assert_eq!(world.counts().get("dropped:quick_vote_refused"), 4);
        world.net().release();
        expect_final(world, id, 20_000).await;
        assert!(!world.checker().is_provable(id));
    })
    .unwrap();
}

/// The liar shows its accusation only in its own proposal, lets that view be skipped, and is gone.
#[test]
fn an_accusation_in_a_skipped_view_is_passed_on_and_disables_its_accuser() {
    use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind};
    simulate(&seven(), async |world| {
        world.run_heights(3).await;
        lose_approvals(world);
        let (id, serial) = include(world, 0, 100).await;
        let shown = Arc::new(Mutex::new(None));
        let seen = shown.clone();
        world.net().surrender(move |packet| {
            let about = match EngineMessage::decode(&packet.bytes) {
                Some(EngineMessage::Vote { vote, .. }) => About::read(&vote),
                _ => None,
            };
            let is_lost = match packet.lane {
                Lane::Log => match ConsensusMessage::decode(&packet.bytes) {
                    Some(ConsensusMessage::Entries(_)) => packet.from == LIAR,
                    _ => false,
                },
                Lane::Engine => about.is_some_and(|it| {
                    it.kind == Kind::Notarize
                        && packet.from != LIAR
                        && *seen.lock() == Some(it.view)
                }),
                Lane::Duty => matches!(decode(&packet.bytes), Ok(Message::Approvals(_))),
                Lane::Bulk => false,
            };
            if is_lost { Fate::Lose } else { Fate::Deliver }
        });
        let seen = shown.clone();
        world.net().tap(move |from, lane, bytes| {
            if let (LIAR, Lane::Log, Some(ConsensusMessage::Block(block))) =
                (from, lane, ConsensusMessage::decode(bytes))
                && let Ok(block) = decode::<lattice_protocol::RelayBlock>(&block)
                && block.entries.iter().any(|entry| matches!(entry, Entry::Votes(_)))
            {
                seen.lock().get_or_insert(block.header.view);
            }
        });
        accuse(world, serial);
        let has_seen = |it: &World| it.handle(1).unwrap().consensus().has_seen_accused(&id);
        world.expect("it is shown", 15_000, has_seen).await;
        assert!(shown.lock().is_some());
        world.machine(LIAR).kill();
        world.expect("its accuser is disabled", 20_000, |it| state(it, 1).is_disabled(LIAR)).await;
        expect_final(world, id, 20_000).await;
    })
    .unwrap();
}

/// A block that only its backers ran in time is signed by these, and accused. Then comes `mishap`.
/// Gives whether it became final. The liar and the last two call it late, so two more make it lapse.
fn outlasts_its_lapse(signers: &[ValidatorIndex], mishap: impl AsyncFnOnce(&mut World)) -> bool {
    let mut is_final = false;
    simulate(&seven(), async |world| {
        world.run_heights(3).await;
        lose_approvals(world);
        let (id, serial) = include(world, 0, 60_000).await;
        ask(world, id, signers).await;
        accuse(world, serial);
        world.run_for(100).await;
        assert_eq!(world.checker().is_provable(id), !signers.is_empty());
        mishap(world).await;
        let key = world.machines[usize::from(LIAR)].keys.seed.identity();
        let late = Late { validator: LIAR, serials: vec![serial] };
        let late = Entry::Late(Signed::new(world.validator_set(), &key, late));
        world
            .expect("its grace ends", 40_000, |it| {
                let state = state(it, LIAR);
                state.pending_at(serial).is_none_or(|block| state.may_lapse(block))
            })
            .await;
        world.handle(LIAR).unwrap().consensus().submit(late);
        world.expect("it ends", 300_000, |it| it.checker().ending(id).flatten().is_some()).await;
        is_final = world.checker().is_final(id);
    })
    .unwrap();
    is_final
}

async fn bring_back(world: &mut World, one: ValidatorIndex) {
    world.machine(one).start();
    let votes = |it: &World| it.handle(one).is_some_and(|handle| handle.status().synced);
    world.expect("it votes again", 20_000, votes).await;
    world.run_for(2000).await;
}

#[test]
fn a_proven_block_does_not_lapse() {
    assert!(!outlasts_its_lapse(&[], async |_| {}));
    assert!(outlasts_its_lapse(&SIGNERS, async |_| {}));
}

#[test]
fn a_power_cut_frees_no_signer() {
    let cut = async |world: &mut World| {
        for one in [3, 4] {
            world.machine(one).crash();
            bring_back(world, one).await;
        }
    };
    assert!(outlasts_its_lapse(&SIGNERS, cut));
    assert!(!outlasts_its_lapse(&[], cut), "a restart alone spares no block");
}

/// The second start is on a disk that looks whole.
#[test]
fn signers_that_are_wiped_in_turn_let_no_proven_block_lapse() {
    assert!(outlasts_its_lapse(&SIGNERS, async |world| {
        for one in [1, 2] {
            world.machine(one).kill();
            world.machine(one).disk.wipe();
            bring_back(world, one).await;
            world.machine(one).crash();
            bring_back(world, one).await;
        }
    }));
}

#[test]
fn a_power_cut_at_any_moment_of_signing_sends_no_unsynced_vote() {
    let votes = [0, 100, 200, 300, 400, 500].map(|cut_ms| {
        let run = simulate(&seven(), async |world| {
            world.run_heights(3).await;
            lose_approvals(world);
            let (id, _) = include(world, 0, 100).await;
            ask(world, id, &[]).await;
            world.machine(3).set_sync_ms(250);
            ask(world, id, &[3]).await;
            world.run_for(cut_ms).await;
            world.machine(3).crash();
            world.net().release();
            bring_back(world, 3).await;
            expect_final(world, id, 20_000).await;
        });
        run.unwrap().counts.get("done:quick_vote")
    });
    assert!(votes.is_sorted() && (votes[2], votes[5]) == (0, 1), "{votes:?}");
}

/// The relay chain refuses a certificate that has the liar's approval once it is disabled.
#[test]
fn a_proven_block_becomes_final_whenever_an_approver_is_disabled() {
    let mut outcomes = BTreeSet::new();
    for ahead_ms in [0, 300, 600, 900, 3000] {
        simulate(&seven(), async |world| {
            world.run_heights(3).await;
            lose_approvals(world);
            let ((id, _), (_, other)) =
                (include(world, 0, 100).await, include(world, 1, 100).await);
            accuse(world, other);
            world.run_for(ahead_ms).await;
            ask(world, id, &SIGNERS).await;
            world.run_for(4000).await;
            assert_eq!(world.checker().tally().disabled, 1);
            outcomes.insert((world.checker().is_provable(id), world.checker().is_final(id)));
            world.net().release();
            expect_final(world, id, 20_000).await;
        })
        .unwrap();
    }
    assert!(
        outcomes.contains(&(true, false)) && outcomes.contains(&(false, false)),
        "{outcomes:?}"
    );
}

#[test]
fn a_third_that_forges_and_races_gets_no_false_proof_and_stops_no_true_one() {
    let mut setup =
        with_liars(10, &[BackInvalid, ApproveBlindly, RaceQuickProofs, TrickleForgeries]);
    add_chains(&mut setup, 3, load(2000, 2000, 1.0));
    let hostile = add_hostile_chains(&mut setup, 1, load(2000, 2000, 1.0)).start;
    let run = simulate(&setup, async |world| {
        world.run_heights(3).await;
        let producer = world.producers[hostile].clone();
        let invalid = producer.make(producer.tip(), Some(Flaw::WrongHead));
        producer.hand_in_to(&invalid, vec![0, 1]);
        [0, 1].into_iter().for_each(|backer| producer.poll_quick_proof(invalid.id(), backer));
        world.produce();
        world.run_for(20_000).await;
        world.producers.iter().for_each(|producer| producer.retire());
        world.expect("all have ended", 60_000, |it| it.checker().is_settled()).await;
    });
    let run = run.unwrap();
    for name in ["quick_proven", "dropped:bad_certificate", "relay:invalid"] {
        assert!(run.counts.get(name) > 0, "{name}");
    }
}
