//! One of the four lies. It has the disk, so it knows more than it says.

use super::{Stopped, arrived, each_version};
use crate::{
    Disk, Progress, Terms,
    certificate::{Certificate, ClosingVote, message},
    evidence::{Evidence, Item},
    exchange::Revivers,
    judging::Judge,
    meeting::Meeting,
    reports::{Report, Stage},
};
use lattice_node::ceremony::{Agreement, Body, ChoiceId, Folder, Letter, Vote};
use lattice_protocol::{
    BlockId, BlsSignature, Change, Digest, Finalization, Machines, Proof, Signers, encode,
    merkle::Tree,
};
use lattice_relay::State;
use std::time::Duration;

fn without(evidence: &Evidence, is_hidden: impl Fn(&Item) -> bool) -> Evidence {
    Evidence::of(evidence.old.clone(), evidence.items().into_iter().filter(|it| !is_hidden(it)))
}

/// The state of the snapshot, as if nothing had happened since.
pub fn stale(stopped: &Stopped) -> Evidence {
    without(&stopped.evidence(), |item| !matches!(item, Item::Snapshot(_)))
}

#[test]
fn a_block_is_kept_and_proven_although_liars_hold_back_its_finalization() {
    for stopped in each_version() {
        let (mut evidence, whole) =
            (stopped.evidence_of(0), stopped.evidence_of(0).successor(Machines::AMPLE).unwrap());
        evidence.proofs.clear();
        evidence.certificates.retain(|_, it| !it.is_final);
        let successor = evidence.successor(Machines::AMPLE).unwrap();
        assert_eq!(successor.account.tips, whole.account.tips);
        let (_, tip) = successor.account.tips[&"busy".parse().unwrap()];
        assert!(
            stopped.closed(&successor).1.iter().any(|proof| proof.verify(&stopped.old) == Ok(tip))
        );
        assert_ne!(
            stale(&stopped).successor(Machines::AMPLE).unwrap().account.tips,
            whole.account.tips
        );
    }
}

/// A finalization in view 200, of a block that nobody has.
fn far_finalization(stopped: &Stopped) -> Item {
    let proposal = [&[0, 0xc8, 1, 0xc7, 1], &[7; 32][..]].concat();
    let (_, sum) = stopped.signed(&message(&stopped.old, true, &proposal));
    let rest = [&proposal[..], &4_u64.to_be_bytes(), &[0b1110], &sum.0].concat();
    Item::Certificate(Certificate::encode(&Finalization(rest.into())))
}

/// The proof of a block that is two beyond that of `proof`.
fn two_beyond(stopped: &Stopped, mut proof: Proof) -> Item {
    (proof.header.number, proof.header.parent) = (proof.header.number + 2, BlockId([7; 32]));
    (proof.ruling.block, proof.index) = (proof.header.id(), 0);
    let (tree, seal) = (Tree::new(vec![proof.ruling.leaf()]), &mut proof.finality_certificate);
    seal.headers.truncate(1);
    (seal.headers[0].rulings, proof.path) = (tree.root(), tree.path(0));
    let vote = ClosingVote::on(&seal.headers[0]);
    let (signers, sum) = stopped.signed(&vote.message(&stopped.old));
    seal.finalization = vote.finalization(&stopped.old, &signers, sum);
    Item::Proof(proof.into())
}

/// Bug 2960.
#[test]
fn they_agree_on_disks_that_end_on_a_notarized_block_and_were_shown_a_later_finalization() {
    let room = Room::new();
    let enter = |index| {
        let mut own = room.stopped.evidence_of(0);
        assert!(own.certificates.pop_last().is_some_and(|(_, it)| it.is_final));
        let tip = own.proofs.values().next().unwrap().clone();
        own.add(two_beyond(&room.stopped, tip)).unwrap();
        own.add(far_finalization(&room.stopped)).unwrap();
        assert_eq!(own.certificates.last_key_value().unwrap().1.view, 200);
        room.enter(("shared", index), 1, own)
    };
    let mut meetings = Vec::from_iter((0..3).map(enter));
    assert!(play(&mut meetings).is_some(), "{}", meetings[0].progress());
    let successor = &meetings[0].chosen.as_ref().unwrap().successor;
    let proven = room.stopped.closed(successor).1.into_iter().map(|it| it.header.number);
    assert_eq!(Vec::from_iter(proven), [4]);
    assert_eq!(successor.account.tips[&"busy".parse().unwrap()].0, 6);
}

#[test]
fn no_changed_item_gives_a_successor_that_its_absence_would_not() {
    for stopped in each_version() {
        let items = stopped.evidence().items();
        let closing = |items: Vec<Item>| {
            Evidence::of(stopped.old.clone(), items).successor(Machines::AMPLE).unwrap().closing
        };
        let kinds = |item: &Item| std::mem::discriminant(item);
        for at in
            (0..items.len()).filter(|&at| at == 0 || kinds(&items[at]) != kinds(&items[at - 1]))
        {
            let others = |instead: Option<Item>| {
                [&items[..at], instead.as_slice(), &items[at + 1..]].concat()
            };
            let (harmless, bytes) =
                ([closing(items.clone()), closing(others(None))], encode(&items[at]));
            for place in (0..bytes.len()).step_by(bytes.len() / 12 + 1) {
                let mut changed = bytes.clone();
                changed[place] ^= 1;
                assert!(
                    harmless.contains(&closing(others(lattice_protocol::decode(&changed).ok())))
                );
            }
        }
    }
}

#[test]
fn no_byte_of_a_snapshot_can_change_what_it_gives() {
    for stopped in each_version() {
        let (_, bytes) = stopped.evidence().snapshot.unwrap();
        let records = |bytes: &[u8]| {
            let heritage = crate::replay::snapshot(&stopped.old, bytes)
                .ok()?
                .1
                .heritage(&stopped.old, Machines::AMPLE);
            heritage
                .ok()
                .map(|it| (it.records, it.disabled, it.offences, it.pending, it.randomness))
        };
        let genuine = records(&bytes).unwrap();
        for place in (0..bytes.len()).step_by(3) {
            let mut changed = bytes.to_vec();
            changed[place] ^= 0x10;
            assert!(records(&changed).is_none_or(|it| it == genuine), "byte {place}");
        }
    }
}

#[test]
fn a_closing_is_no_vote_of_the_engine_and_brings_only_its_own_successors_chains() {
    let stopped = Stopped::of_version(3);
    let [(new, _), (rival, _)] =
        [stopped.successor(), stale(&stopped).successor(Machines::AMPLE).unwrap()]
            .map(|it| stopped.closed(&it));
    let arrival = new.revival().unwrap();
    assert!(
        Certificate::after(0, &stopped.old, Certificate::encode(&arrival.seal.finalization))
            .is_none()
    );
    assert_eq!(State::genesis(&new).unwrap().chain_count(), 0);
    assert!(
        State::genesis(&rival)
            .unwrap()
            .apply(&rival, 1, &[Change::Arrival(arrival).into()])
            .is_err()
    );
    assert_eq!(arrived(&rival).chain_count(), 2);

    let mut genesis = rival.genesis().clone();
    genesis
        .follows
        .as_mut()
        .unwrap()
        .revival
        .clone_from(&new.genesis().follows.as_ref().unwrap().revival);
    assert!(lattice_protocol::ValidatorSet::new(genesis).is_err());
    assert!(!new.has_revived(&Stopped::of_version(2).old));
}

pub struct Room {
    pub stopped: Stopped,
    roll: Revivers,
    /// The first round's leader.
    liar: u16,
    progress: Progress,
}

impl Room {
    pub fn new() -> Self {
        let stopped = Stopped::of_version(3);
        let roll = Revivers(stopped.old.clone());
        Self { liar: Agreement::new(&roll, 0).leader(0), roll, stopped, progress: super::quiet() }
    }

    fn honest(&self) -> Vec<usize> {
        (0..4).filter(|it| *it != usize::from(self.liar)).collect()
    }

    fn enter(&self, place: (&str, usize), absent: usize, own: Evidence) -> Meeting<'_> {
        let machines = Machines::AMPLE;
        let terms =
            Terms { absent, machines, change_failed: false, has_notes: true, disk: Disk::Here };
        self.enter_on(place, terms, own)
    }

    pub fn enter_on(
        &self,
        (shared, index): (&str, usize),
        terms: Terms,
        own: Evidence,
    ) -> Meeting<'_> {
        let folders =
            [shared.into(), format!("notebook-{index}")].map(|it| self.stopped.root.join(it));
        folders.iter().for_each(|it| std::fs::create_dir_all(it).unwrap());
        Meeting::new(
            (&self.roll, &self.stopped.keys[index]),
            (&folders[0], &folders[1]),
            terms,
            (own, Judge::new(Box::new(|_| Ok(Vec::new())), &self.progress)),
        )
        .unwrap()
    }

    fn folder(&self) -> Folder {
        Folder::open(&self.stopped.root.join("shared"), &self.roll).unwrap()
    }

    fn lie(&self, body: Body) {
        let seed = &self.stopped.keys[usize::from(self.liar)].seed;
        self.folder().post(&Letter::new(&self.roll, seed, self.liar, body)).unwrap();
    }

    /// Only the first of them has more than the snapshot.
    fn enter_honest(&self, absent: usize) -> Vec<Meeting<'_>> {
        let own = |at| if at == 0 { self.stopped.evidence() } else { stale(&self.stopped) };
        self.honest()
            .into_iter()
            .enumerate()
            .map(|(at, index)| self.enter(("shared", index), absent, own(at)))
            .collect()
    }
}

/// Gives the closing that each has signed, if they all end within a simulated minute.
pub fn play(meetings: &mut [Meeting]) -> Option<Vec<Digest>> {
    let all = meetings.len();
    let is_over = |second| {
        let ended =
            meetings.iter_mut().filter_map(|it| it.step(Duration::from_secs(second)).unwrap());
        ended.count() == all
    };
    (0..60).map(is_over).find(|is_over| *is_over)?;
    Some(meetings.iter().map(|it| it.chosen.as_ref().unwrap().successor.closing.digest()).collect())
}

#[test]
fn a_leader_cannot_leave_out_what_one_honest_validator_knows() {
    let room = Room::new();
    let (mut meetings, stale) = (room.enter_honest(1), stale(&room.stopped));
    let choice = ChoiceId::offer(
        &room.roll,
        &room.folder(),
        &encode(&(Machines::AMPLE, stale.items(), &stale.valid)),
    )
    .unwrap();
    let (whole, vote) = (room.stopped.successor().closing, Vote::Notarize(0, choice));
    let forged = BlsSignature::vote(&room.stopped.old, &room.stopped.keys[0], b"something else");
    for body in [Body::Proposal(0, choice), Body::Vote(vote), Body::Vote(Vote::Finalize(0, choice))]
    {
        room.lie(body);
    }
    room.lie(Body::Closing(whole.digest(), Signers::from_iter([room.liar]), forged));
    assert_eq!(play(&mut meetings), Some(vec![whole.digest(); 3]));
}

#[test]
fn nobody_goes_on_without_a_report_unless_its_operator_says_so() {
    let room = Room::new();
    let mut meetings = room.enter_honest(0);
    assert!(play(&mut meetings).is_none() && meetings[0].progress().contains("--absent 1"));
    // A report counts only with all the items that it names.
    let (stage, items) = (Stage::Bound, vec![Digest::ZERO]);
    let report = Report { number: 0, stage, items, inherited: Vec::new(), is_empty: false };
    room.lie(Body::Report(encode(&report)));
    assert!(play(&mut meetings).is_none());
    assert!(play(&mut room.enter_honest(1)).is_some());
}

/// Bug 4243.
#[test]
fn backups_alone_revive_no_epoch_since_it_may_have_closed() {
    // Of three who have come, so many have their notes, their disks, or give their word.
    for (notes, disks, words, goes_on) in [
        (0, 0, 0, false),
        (1, 0, 0, false),
        (0, 1, 0, false),
        (2, 0, 0, true),
        (0, 2, 0, true),
        (0, 0, 2, true),
    ] {
        let room = Room::new();
        let enter = |index| {
            let (has_notes, change_failed) = (index < notes, index < words);
            let terms = Terms {
                absent: 1,
                machines: Machines::AMPLE,
                change_failed,
                has_notes,
                disk: Disk::Lost,
            };
            let own = if index < disks {
                stale(&room.stopped)
            } else {
                Evidence::new(room.stopped.old.clone())
            };
            room.enter_on(("shared", index), terms, own)
        };
        let mut meetings = Vec::from_iter((0..3).map(enter));
        assert_eq!(play(&mut meetings).is_some(), goes_on, "{notes} {disks} {words}");
        assert_eq!(meetings[2].progress().contains("may have closed"), !goes_on);
    }
}

#[test]
fn a_report_that_could_be_taken_back_excuses_nobody() {
    let room = Room::new();
    let index = usize::from(room.liar);
    room.enter(("shared", index), 0, stale(&room.stopped)).step(Duration::ZERO).unwrap();
    // It has withdrawn, and its word of that is deleted. The others' disks are old.
    let enter = |index| room.enter(("shared", index), 0, stale(&room.stopped));
    let mut meetings = Vec::from_iter(room.honest().into_iter().map(enter));
    assert!(play(&mut meetings).is_none() && meetings[0].progress().contains("--absent 1"));
    meetings.push(room.enter(("shared", index), 0, room.stopped.evidence()));
    assert_eq!(play(&mut meetings), Some(vec![room.stopped.successor().closing.digest(); 4]));
}

#[test]
fn an_operator_who_excuses_nobody_holds_up_no_quorum_that_does() {
    let room = Room::new();
    let enter = |index, absent| room.enter(("shared", index), absent, stale(&room.stopped));
    let mut meetings = [enter(0, 1), enter(1, 1), enter(2, 0)];
    assert!(play(&mut meetings).is_none());
    assert!(
        meetings[0].progress().starts_with("agreeing") && meetings[2].progress().contains("[3]")
    );
}

#[test]
fn an_earlier_epochs_offence_is_kept_only_from_a_disk_that_it_can_trust() {
    // The golden folders have no earlier epoch, so their one offence stands in for one.
    let (room, earlier) = (Room::new(), (Digest::ZERO, 3));
    let offence = room.stopped.evidence().offences.into_values().next().unwrap();
    for witnesses in 1..=2 {
        let enter = |index| {
            let mut own = stale(&room.stopped);
            own.offences.extend((index < witnesses).then(|| (earlier, offence.clone())));
            room.enter(("shared", index), 1, own)
        };
        let mut meetings = Vec::from_iter((0..3).map(enter));
        assert!(play(&mut meetings).is_some());
        let keeps = |it: &mut Meeting| {
            it.exchange.evidence.offences.insert(earlier, offence.clone());
            it.drop_hearsay();
            it.exchange.evidence.offences.contains_key(&earlier)
        };
        assert_eq!(
            Vec::from_iter(meetings.iter_mut().map(keeps)),
            [true, witnesses > 1, witnesses > 1]
        );
    }
}

#[test]
fn keys_that_have_signed_sign_the_same_in_another_folder_whatever_they_learn() {
    let room = Room::new();
    let enter = |folder, own: fn(&Stopped) -> Evidence| {
        Vec::from_iter(
            room.honest()
                .into_iter()
                .map(|index| room.enter((folder, index), 1, own(&room.stopped))),
        )
    };
    let first = play(&mut enter("shared", stale)).unwrap();
    let mut again = enter("another", Stopped::evidence);
    assert_eq!(play(&mut again), Some(first));
    let account =
        again[0].chosen.as_ref().unwrap().successor.account_given(&again[0].exchange.evidence);
    assert_eq!(Vec::from_iter(account.reverted.iter().map(|it| it.0.to_string())), ["busy"]);
}
