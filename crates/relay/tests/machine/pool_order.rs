//! Whose entries a leader prefers when padding or strays compete with them, and what they cost it.

use crate::{entry, pool::lead, rejection};
use lattice_protocol::{
    Digest, Entry, Nonce, Signed, ValidatorSet,
    Verdict::{Invalid, Valid},
    probe::{self, Probe, Work},
};
use lattice_relay::{
    Pool, Rejection,
    testing::{Net, chain},
};
use std::{any::Any, cell::RefCell, rc::Rc};

#[test]
fn votes_that_are_padded_with_useless_verdicts_go_last() {
    let mut net = Net::new(10, 1);
    let serial = net.include(&chain(0));
    let voters: Vec<_> = net.everyone().filter(|&v| !net.block(serial).has_voted(v)).collect();
    net.step(&[net.votes(voters[0], &[(serial, Invalid)])]);
    let padded = net.votes(voters[1], &[(serial, Valid), (100, Valid), (101, Valid)]);
    let plain = net.votes(voters[2], &[(serial, Valid)]);
    let mut pool = Pool::new(net.validator_set.clone());
    pool.add(&net.state, voters[1], padded.clone());
    pool.add(&net.state, voters[2], plain.clone());
    assert_eq!(lead(&mut net, &mut pool).0, [plain, padded]);
}

#[test]
fn one_stray_block_from_each_of_many_chains_does_not_displace_a_chains_next_block() {
    const ROOM: usize = 64;
    let mut net = Net::new(4, ROOM + 1);
    (0..2).for_each(|_| _ = net.include(&chain(0)));
    let mut pool = Pool::new(net.validator_set.clone());
    let next = entry(net.candidate(net.header(&chain(0), 0)));
    pool.add(&net.state, 1, next.clone());
    for name in (1..=ROOM).map(chain) {
        let stray = net.child(&name, net.header(&name, 0).tip(), 0);
        pool.add(&net.state, 1, entry(net.candidate(stray)));
    }
    assert_eq!(pool.dropped(), 1);
    assert_eq!(lead(&mut net, &mut pool).0, [next]);
}

#[test]
fn one_chains_siblings_do_not_displace_a_run_of_another() {
    let mut net = Net::new(4, 2);
    let mut pool = Pool::new(net.validator_set.clone());
    let parent = net.header(&chain(0), 0);
    let child = net.child(&chain(0), parent.tip(), 0);
    let siblings = (0..64).map(|salt| net.header(&chain(1), salt));
    for header in [parent, child.clone()].into_iter().chain(siblings) {
        pool.add(&net.state, 1, entry(net.candidate(header)));
    }
    assert_eq!(pool.dropped(), 2);
    lead(&mut net, &mut pool);
    assert!(net.state.pending_block(&child.id()).is_some());
}

#[test]
fn a_block_that_waits_for_its_chains_next_token_keeps_the_relay_chain_going() {
    let mut net = Net::new(4, 1).without_loans();
    let next = |net: &Net| entry(net.candidate(net.header(&chain(0), 0)));
    while net.try_step(&[next(&net)]).is_ok() {
        let serial = net.include(&chain(0));
        net.approve(serial);
    }
    assert_eq!(rejection(&net, next(&net)), Rejection::TooFast);
    let mut pool = Pool::new(net.validator_set.clone());
    pool.add(&net.state, 1, next(&net));
    assert!(pool.has_work(&net.state));
}

#[test]
fn after_one_forgery_nothing_else_of_its_sender_is_checked_for_that_block() {
    let mut net = Net::new(4, 1);
    let nonce = |signer| {
        let nonce = Nonce { validator: 1, number: 1, nonce: Digest::ZERO };
        Entry::Nonce(Signed::new(&net.validator_set, &net.identity(signer), nonce))
    };
    let (forged, genuine) = (nonce(2), entry(net.candidate(net.header(&chain(0), 0))));
    let mut pool = Pool::new(net.validator_set.clone());
    pool.add(&net.state, 1, forged);
    pool.add(&net.state, 1, genuine.clone());
    assert_eq!([0; 2].map(|_| lead(&mut net, &mut pool).0), [vec![], vec![genuine]]);
}

#[derive(Default)]
struct Spent(RefCell<Vec<Work>>);

impl Probe for Spent {
    fn spend(&self, work: Work) {
        self.0.borrow_mut().push(work);
    }

    fn recall(&self, _: &Digest) -> Option<Rc<dyn Any>> {
        None
    }

    fn keep(&self, _: Digest, _: Rc<dyn Any>) {}
}

/// The signature work of a leader that is sent these entries, and takes them all.
fn work_to_build(net: &Net, entries: Vec<Entry>) -> Vec<Work> {
    // A validator set remembers the signatures that were made or checked with it.
    let fresh = ValidatorSet::new(net.validator_set.genesis().clone()).unwrap();
    let (mut pool, spent) = (Pool::new(fresh), Rc::<Spent>::default());
    (0..).zip(&entries).for_each(|(from, one)| pool.add(&net.state, from, one.clone()));
    probe::install(Some(spent.clone()));
    assert_eq!(pool.build(&net.state, 0).0.len(), entries.len());
    probe::install(None);
    spent.0.take()
}

#[test]
fn saved_certificates_with_the_same_signers_cost_a_leader_one_pairing() {
    let net = Net::new(10, 8);
    let candidates = (0..8).map(|index| entry(net.candidate(net.header(&chain(index), 0))));
    let work = work_to_build(&net, candidates.collect());
    assert_eq!(work.iter().filter(|work| matches!(work, Work::BlsVerify { .. })).count(), 1);
}

#[test]
fn a_chains_line_of_blocks_costs_a_leader_one_pairing_and_one_batch_of_backings() {
    let net = Net::new(10, 1);
    let line = std::iter::successors(Some(net.header(&chain(0), 0)), |parent| {
        Some(net.child(&chain(0), parent.tip(), 0))
    });
    let work = work_to_build(&net, line.take(3).map(|it| entry(net.candidate(it))).collect());
    assert_eq!(work.iter().filter(|work| matches!(work, Work::BlsVerify { .. })).count(), 1);
    assert!(work.contains(&Work::Ed25519Verify { signatures: 6 }), "{work:?}");
}

#[test]
fn a_leader_takes_the_certificate_that_voters_have_probably_checked_for_a_quick_vote() {
    let mut net = Net::new(25, 1);
    let serial = net.include(&chain(0));
    net.draw(serial);
    let (block, backer) = (net.block(serial).id, net.block(serial).backers[1]);
    let others =
        Vec::from_iter(net.everyone().filter(|one| !net.block(serial).backers.contains(one)));
    let mut certificates = Vec::new();
    for absent in net.everyone() {
        let signers = net.approvers(serial, net.everyone().filter(|&one| one != absent)).unwrap();
        let certificate = net.certificate_of(serial, &signers);
        if !certificates.contains(&certificate) {
            certificates.push(certificate);
        }
    }
    for (known, taken) in [(None, 2), (Some(1), 1)] {
        let fresh = ValidatorSet::new(net.validator_set.genesis().clone()).unwrap();
        known
            .iter()
            .for_each(|&at: &usize| certificates[at].approvals.check(&fresh, &block).unwrap());
        let mut pool = Pool::new(fresh);
        for (from, one) in [others[0], others[1], backer].into_iter().zip(&certificates) {
            pool.add(&net.state, from, Entry::Certificate(one.clone()));
        }
        assert_eq!(pool.build(&net.state, 0).0, [Entry::Certificate(certificates[taken].clone())]);
    }
}

#[test]
fn a_leader_checks_the_signatures_of_votes_as_one_batch() {
    let mut net = Net::new(25, 1);
    let serial = net.include(&chain(0));
    let voters = net.everyone().filter(|&v| !net.block(serial).has_voted(v)).take(8);
    let work = work_to_build(&net, voters.map(|v| net.votes(v, &[(serial, Invalid)])).collect());
    assert!(matches!(work[..], [Work::Ed25519Verify { signatures: 8 }]), "{work:?}");
}
