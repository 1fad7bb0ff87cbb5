//! R24, one condition at a time. The simulator's `quick_proofs` plays whole networks.

use super::{jobs::*, *};
use crate::{disputes::voting::Voter, harness::Harness, jobs::Job};
use lattice_protocol::{Entry, QuickVote, Serial, Verdict};
use lattice_relay::{
    GRACE_MS,
    testing::{Net, chain},
};

/// A validator that has backed neither of two drawn blocks, a parent and its child.
struct Rig {
    h: Harness,
    quick: Quick,
    serials: [Serial; 2],
    certificates: [ApprovalCertificate; 2],
    syncs: usize,
}

impl Rig {
    fn new(is_backer: bool) -> Self {
        Self::on(Net::new(10, 1), is_backer)
    }

    fn on(mut net: Net, is_backer: bool) -> Self {
        let serials = [0; 2].map(|_| net.include(&chain(0)));
        let certificates = serials.map(|serial| {
            net.draw(serial);
            let Entry::Certificate(certificate) = net.certificate(serial) else { panic!() };
            certificate
        });
        let backers = serials.map(|serial| net.block(serial).backers).concat();
        let me = net.everyone().find(|one| backers.contains(one) == is_backer).unwrap();
        let (h, quick) = (Harness::of(net, me), Quick::default());
        let mut rig = Self { h, quick, serials, certificates, syncs: 0 };
        rig.follow();
        rig
    }

    fn follow(&mut self) {
        self.h.follow();
        self.quick.on_state(&mut self.h.ctx);
    }

    fn id(&self, nth: usize) -> BlockId {
        self.h.net.block(self.serials[nth]).id
    }

    fn hear(&mut self, from: ValidatorIndex, message: Message) {
        self.quick.on_message(&mut self.h.ctx, from, message);
    }

    fn ask(&mut self, nth: usize) {
        let backer = self.h.net.block(self.serials[nth]).backers[0];
        self.hear(backer, Message::AskQuickVote(self.certificates[nth].clone()));
    }

    /// Does one round of jobs. Gives whether there were any.
    fn step(&mut self) -> bool {
        self.quick.settle(&mut self.h.ctx, &Beacons::default(), &Checker::default());
        let (jobs, set) = (self.h.jobs(), self.h.net.validator_set.clone());
        let any = !jobs.is_empty();
        for job in jobs {
            let done = match job {
                Job::Quick(QuickJob::Verify(state, all)) => {
                    QuickDone::Verified(verify(&set, &state, all))
                }
                Job::Quick(QuickJob::Lock(all)) => {
                    self.syncs += 1;
                    QuickDone::Locked(all.iter().map(|it| self.h.lock(it.0)).collect())
                }
                Job::Quick(QuickJob::Sum(votes)) => {
                    QuickDone::Summed(votes.block(), votes.prove(&set).map(Box::new))
                }
                _ => panic!("another job"),
            };
            self.quick.on_done(&mut self.h.ctx, done);
        }
        any
    }

    /// The blocks that it signs, once it has done all that it can.
    fn signed(&mut self) -> Vec<BlockId> {
        while self.step() {}
        let vote =
            |(_, it)| if let Message::QuickVote(vote) = it { Some(vote.block) } else { None };
        self.h.sent().into_iter().filter_map(vote).collect()
    }

    fn stranger(&self) -> ValidatorIndex {
        let backers = self.serials.map(|serial| self.h.net.block(serial).backers).concat();
        self.h.net.everyone().rfind(|one| !backers.contains(one)).unwrap()
    }
}

#[test]
fn a_child_waits_for_its_parent_and_they_share_a_sync() {
    let mut rig = Rig::new(false);
    rig.ask(1);
    assert!(rig.signed().is_empty() && !rig.h.ctx.locks.contains(&rig.id(1)));
    rig.ask(0);
    assert_eq!((rig.signed(), rig.syncs), (vec![rig.id(0), rig.id(1)], 1));
    rig.ask(0);
    assert_eq!(rig.signed(), [], "a backer is answered once");
}

#[test]
fn no_vote_leaves_before_its_lock_is_synced_and_the_lock_binds_at_once() {
    let mut rig = Rig::new(false);
    rig.ask(0);
    rig.step();
    rig.quick.settle(&mut rig.h.ctx, &Beacons::default(), &Checker::default());
    assert!(matches!(rig.h.jobs()[..], [Job::Quick(QuickJob::Lock(_))]));
    rig.follow();
    assert!(rig.signed().is_empty() && rig.h.ctx.locks.contains(&rig.id(0)));
}

#[test]
fn each_flaw_of_a_parent_keeps_both_from_being_signed() {
    type Flaw = fn(&mut Rig);
    let flaws: [(&str, Flaw); 11] = [
        ("none", |_| {}),
        ("accused", |rig| {
            rig.h
                .net
                .step(&[rig.h.net.votes(rig.stranger(), &[(rig.serials[0], Verdict::Invalid)])]);
        }),
        ("accused in a relay block that is not final", |rig| {
            let parent = rig.id(0);
            rig.h.facts().has_seen_accused = Box::new(move |block| *block == parent);
        }),
        ("found invalid", |rig| _ = rig.h.record(rig.id(0), Verdict::Invalid)),
        ("found late", |rig| _ = rig.h.ctx.found_late.insert(rig.serials[0])),
        ("old by this clock", |rig| rig.h.age(10_000)),
        ("old by the relay chain's", |rig| (0..10).for_each(|_| rig.h.net.idle(1000))),
        ("perhaps seen before a restart", |rig| {
            let height = rig.h.net.block(rig.serials[0]).height;
            rig.h.facts().ask_height = Box::new(move || Box::new(move || Some(height)));
            rig.quick = Quick::default();
        }),
        ("another block's sum", |rig| {
            rig.certificates[0].approvals.signature = rig.certificates[1].approvals.signature;
        }),
        ("an approval too few", |rig| {
            let mut signers = Vec::from_iter(rig.certificates[0].approvals.signers.iter());
            let last = signers.pop();
            rig.certificates[0].assignments.retain(|it| Some(it.validator) != last);
            rig.certificates[0].approvals = rig.h.net.approvals(rig.serials[0], &signers);
        }),
        ("not caught up", |rig| rig.h.facts().mode = lattice_consensus::Mode::Behind),
    ];
    for (name, flaw) in flaws {
        let mut rig = Rig::new(false);
        flaw(&mut rig);
        rig.follow();
        rig.ask(0);
        rig.ask(1);
        assert_eq!(rig.signed().len(), if name == "none" { 2 } else { 0 }, "{name}");
        assert_eq!(rig.syncs > 0, name == "none", "{name}");
    }
}

#[test]
fn a_stream_of_asks_is_answered_at_once_at_first_and_then_in_batches() {
    let mut rig = Rig::on(Net::new(10, 120), false);
    let net = &mut rig.h.net;
    let candidates =
        (1..120).map(|at| Entry::Candidate(Box::new(net.candidate(net.header(&chain(at), 0)))));
    let first = net.state.next_serial();
    net.step(&Vec::from_iter(candidates));
    net.draw(first);
    rig.follow();
    let (net, me) = (rig.h.net.clone(), rig.h.ctx.me);
    let others = (first..first + 119).filter(|&it| !net.block(it).backers.contains(&me));
    let mut answers = Vec::new();
    for serial in others.take(70) {
        let Entry::Certificate(certificate) = net.certificate(serial) else { panic!() };
        rig.hear(net.block(serial).backers[0], Message::AskQuickVote(certificate));
        answers.push(rig.signed().len());
    }
    assert_eq!((answers, rig.syncs), ([[1; 64].as_slice(), &[0; 6]].concat(), 64));
    rig.h.pass(39);
    assert_eq!(rig.signed(), []);
    rig.h.pass(1);
    assert_eq!((rig.signed().len(), rig.syncs), (6, 65));
}

#[test]
fn only_backers_can_make_a_validator_work() {
    let mut rig = Rig::new(false);
    rig.hear(rig.stranger(), Message::AskQuickVote(rig.certificates[0].clone()));
    rig.hear(rig.stranger(), Message::ToBackers(rig.certificates[0].clone()));
    assert!(!rig.step());
}

#[test]
fn a_signer_neither_calls_its_block_late_nor_votes_against_it() {
    for is_signed in [false, true] {
        let mut rig = Rig::new(false);
        if is_signed {
            rig.ask(0);
            rig.signed();
        }
        (0..GRACE_MS / 500).for_each(|_| rig.h.net.idle(1000));
        rig.follow();
        rig.h.ctx.found_late.insert(rig.serials[0]);
        rig.h.record(rig.id(0), Verdict::Invalid);
        Voter::default().reconcile(&mut rig.h.ctx);
        let (entries, alarms) = (rig.h.submitted().len(), rig.h.ctx.meters.alarms.get());
        assert_eq!((entries, alarms), if is_signed { (0, 1) } else { (2, 0) });
    }
}

#[test]
fn a_signer_submits_a_certificate_that_the_relay_chain_lacks() {
    let mut rig = Rig::new(false);
    rig.ask(0);
    rig.signed();
    let submitted = [999, 10 * 250, 10_000].map(|ms| {
        rig.h.pass(ms);
        rig.quick.on_tick(&mut rig.h.ctx);
        rig.h.submitted()
    });
    assert_eq!(submitted, [vec![], vec![Entry::Certificate(rig.certificates[0].clone())], vec![]]);
}

#[test]
fn a_backer_asks_only_for_a_waiting_client_and_gets_past_forgers() {
    let mut rig = Rig::new(true);
    let (me, set) = (rig.h.ctx.me, rig.h.net.validator_set.clone());
    let nth = (0..2).find(|&nth| rig.h.net.block(rig.serials[nth]).backers.contains(&me)).unwrap();
    let (block, genuine) = (rig.id(nth), rig.certificates[nth].clone());
    let mut forged = genuine.clone();
    forged.approvals.signature = rig.certificates[1 - nth].approvals.signature;
    rig.hear(8, Message::ToBackers(forged));
    rig.hear(9, Message::ToBackers(genuine.clone()));
    assert!(!rig.step());

    let (waiter, mut proof) = tokio::sync::oneshot::channel();
    rig.quick.on_waiter(&rig.h.ctx, block, waiter);
    while rig.step() {}
    let sent = rig.h.sent();
    assert!(
        matches!(&sent[..], [(to, Message::AskQuickVote(it))] if to.len() == 10 && *it == genuine)
    );
    for signer in 0..8 {
        assert!(proof.try_recv().is_err(), "{signer} votes made a proof, with one forged");
        let signed = if signer == 2 { BlockId::ZERO } else { block };
        let vote = QuickVote::new(&set, &rig.h.net.keys[usize::from(signer)], signed);
        rig.hear(signer, Message::QuickVote(QuickVote { block, ..vote }));
        while rig.step() {}
    }
    assert_eq!(proof.try_recv().unwrap().verify(&set), Ok(block));
}

#[test]
fn no_vote_rests_on_an_inclusion_or_a_ruling_that_is_only_settled() {
    for is_parent_ruled in [false, true] {
        let mut rig = Rig::new(false);
        let (nth, earlier) = match is_parent_ruled {
            true => (1, rig.h.net.state.clone()),
            false => (0, Net::new(10, 1).state),
        };
        if is_parent_ruled {
            rig.h.net.step(&[Entry::Certificate(rig.certificates[0].clone())]);
        }
        let block = rig.id(nth);
        rig.h.follow();
        rig.h.facts().finalized = earlier.into();
        rig.quick.on_state(&mut rig.h.ctx);
        rig.ask(nth);
        assert_eq!(rig.signed(), []);
        rig.h.follow();
        assert_eq!(rig.signed(), [block]);
    }
}
