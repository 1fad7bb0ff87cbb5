//! A network of seven stops between a quick proof and its ruling.

use crate::{
    certificate::ClosingVote,
    evidence::{Evidence, Item},
    successor::Successor,
};
use lattice_protocol::{
    BlockId, BlsSignature, Certified, Header, Machines, Proof, QuickProof, QuickVote, QuickVotes,
    Serial, ValidatorIndex, ValidatorSet, Verdict, encode,
};
use lattice_relay::testing::{Net, chain};
use std::sync::Arc;

/// With three pending blocks of one chain, of which none is drawn on the relay chain.
pub fn stopping() -> (Net, [Serial; 3], [Header; 3]) {
    let mut net = Net::new(7, 2);
    let serials = [(); 3].map(|()| net.include(&chain(0)));
    let headers = serials.map(|serial| net.block(serial).header.body.clone());
    (net, serials, headers)
}

pub fn snapshot(net: &Net) -> Item {
    let seal = net.seal_state(net.state.root(), net.state.height());
    Item::Snapshot([encode(&seal), encode(&net.state)].concat().into())
}

fn certified(net: &Net, serial: Serial) -> Certified {
    let approvers = net.approvers(serial, net.everyone()).unwrap();
    let beacon = net.beacon(net.block(serial).height);
    Certified { beacon, certificate: net.certificate_of(serial, &approvers) }
}

pub fn lock(net: &Net, serial: Serial) -> Item {
    Item::Certified(certified(net, serial).into())
}

fn quick(net: &Net, header: &Header) -> QuickProof {
    let mut votes = QuickVotes::new(header.clone());
    for (signer, keys) in net.everyone().zip(net.keys.iter()) {
        votes.add(signer, &QuickVote::new(&net.validator_set, keys, header.id()));
    }
    votes.prove(&net.validator_set).ok().unwrap()
}

/// The others get only the fewest items, so those must give the same.
pub fn revive(net: &Net, items: Vec<Item>) -> Successor {
    let of = |items| Evidence::of(net.validator_set.clone(), items);
    let all = of(items);
    let successor = all.successor(Machines::AMPLE).unwrap();
    assert_eq!(of(all.items()).successor(Machines::AMPLE).unwrap().closing, successor.closing);
    assert!(successor.account_given(&all).reverted.is_empty());
    successor
}

pub fn sealed(net: &Net, items: Vec<Item>) -> (Arc<ValidatorSet>, Vec<Proof>) {
    let (successor, old) = (revive(net, items), &net.validator_set);
    let vote = ClosingVote::on(&successor.closing);
    let votes = net.keys.iter().map(|keys| BlsSignature::vote(old, keys, &vote.message(old)));
    let seal = vote.finalization(old, &net.everyone().collect(), BlsSignature::sum(votes).unwrap());
    successor.closed_by(seal).unwrap()
}

/// The blocks that the closing proves final. The last must be the tip with which the chain arrives.
pub fn kept(net: &Net, items: Vec<Item>) -> Vec<BlockId> {
    let ((new, proofs), old) = (sealed(net, items), &net.validator_set);
    let ids = Vec::from_iter(proofs.iter().map(|proof| proof.verify(old).unwrap()));
    let tip = super::arrived(&new).chain(&chain(0)).unwrap().finalized.id;
    assert_eq!(ids.last().unwrap_or(&BlockId::ZERO), &tip);
    ids
}

fn ids(headers: &[Header]) -> Vec<BlockId> {
    headers.iter().map(Header::id).collect()
}

#[test]
fn blocks_with_certificates_are_kept_parents_first() {
    let (mut net, [first, second, third], headers) = stopping();
    net.approve(second);
    assert_eq!(kept(&net, vec![snapshot(&net), lock(&net, third)]), []);
    // The certificate comes before the state that makes sense of it.
    let items = vec![lock(&net, first), snapshot(&net)];
    assert_eq!(kept(&net, items.clone()), ids(&headers[..2]));
    let account = revive(&net, items).account;
    assert!(account.pending.len() == 1 && !account.lacks_relay_blocks);
}

#[test]
fn no_changed_certificate_keeps_a_block_or_hides_the_true_one() {
    let (net, [first, second, _], headers) = stopping();
    let mut moved = certified(&net, second);
    moved.certificate.approvals.serial = first;
    let approvers = net.approvers(first, net.everyone()).unwrap();
    let short = net.certificate_of(first, &approvers[1..]);
    let forgeries = [
        moved,
        Certified { beacon: net.beacon(net.block(second).height), ..certified(&net, first) },
        Certified { certificate: short, ..certified(&net, first) },
    ];
    let mut items = Vec::from_iter(forgeries.map(|it| Item::Certified(it.into())));
    items.push(snapshot(&net));
    assert_eq!(kept(&net, items.clone()), []);
    assert_eq!(Evidence::of(net.validator_set.clone(), items.clone()).items().len(), 1);
    items.push(lock(&net, first));
    assert_eq!(kept(&net, items), ids(&headers[..1]));
}

fn vote(net: &mut Net, voters: impl Iterator<Item = ValidatorIndex>, verdict: (Serial, Verdict)) {
    net.step(&Vec::from_iter(voters.map(|it| net.votes(it, &[verdict]))));
}

#[test]
fn liars_cannot_have_a_certified_block_left_out_but_an_honest_verdict_can() {
    let (mut net, [first, ..], headers) = stopping();
    let (lock, liar) = (lock(&net, first), net.approvers(first, net.everyone()).unwrap()[0]);
    let others = || (0..7).filter(move |it| *it != liar);
    // One of its approvers is disabled for a false accusation on another chain.
    let other = net.include(&chain(1));
    vote(&mut net, [liar].into_iter(), (other, Verdict::Invalid));
    vote(&mut net, others(), (other, Verdict::Valid));
    assert!(net.state.is_disabled(liar));
    vote(&mut net, others().take(2), (first, Verdict::Invalid));
    assert_eq!(kept(&net, vec![snapshot(&net), lock.clone()]), ids(&headers[..1]));
    vote(&mut net, others().skip(2).take(1), (first, Verdict::Invalid));
    assert_eq!(kept(&net, vec![snapshot(&net), lock]), []);
}

#[test]
fn a_quick_proof_keeps_its_block_and_the_ancestors_with_or_without_their_relay_blocks() {
    let (net, _, headers) = stopping();
    let proof = |at: usize| Item::from(quick(&net, &headers[at]));
    assert_eq!(kept(&net, vec![snapshot(&net), proof(1)]), ids(&headers[..2]));
    assert_eq!(kept(&net, vec![proof(2), proof(1)]), ids(&headers[1..]));
    assert!(revive(&net, vec![proof(2)]).account.lacks_relay_blocks);

    let forged = QuickProof { header: headers[2].clone(), ..quick(&net, &headers[0]) };
    assert_eq!(kept(&net, vec![snapshot(&net), forged.into()]), []);
    let late = Evidence::of(net.validator_set.clone(), [proof(0)]);
    assert_eq!(revive(&net, vec![snapshot(&net)]).account_given(&late).reverted.len(), 1);
}

#[test]
fn a_proven_rival_wins_over_certified_blocks_that_have_lapsed_unseen() {
    let (net, serials, _) = stopping();
    let mut items = Vec::from_iter(serials.map(|serial| lock(&net, serial)));
    items.push(snapshot(&net));
    // The same keys, in the history that nobody has kept.
    let mut net = Net::new(7, 2);
    net.idle(60_000);
    let serial = net.include(&chain(0));
    let rival = net.block(serial).header.body.clone();
    let with = |proof: Item| [&items[..], &[proof]].concat();
    assert_eq!(kept(&net, with(quick(&net, &rival).into())), [rival.id()]);
    let applied = net.approve(serial);
    let account = revive(&net, with(Item::Proof(net.proof(&applied, 0).into()))).account;
    assert_eq!(account.tips[&chain(0)], (1, rival.id()));
}
