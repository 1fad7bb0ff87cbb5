//! Whose entries a leader prefers, when padding or strays compete with them.

use crate::{entry, pool::lead, rejection};
use lattice_protocol::{
    Digest, Entry, Nonce, Signed,
    Verdict::{Invalid, Valid},
};
use lattice_relay::{
    Pool, Rejection,
    testing::{Net, chain},
};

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
    let mut net = Net::new(4, 1);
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
