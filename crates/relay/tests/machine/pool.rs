//! The leader's pool.

use crate::{convict, entry, rulings};
use lattice_protocol::*;
use lattice_relay::{
    Kind, Load, MAX_CHAIN_UPDATE_BYTES, Pool, Rejection,
    testing::{Net, chain, rules},
};

/// Builds a block on a clone, as a worker would, and applies it as a voter would.
pub fn lead(net: &mut Net, pool: &mut Pool) -> (Vec<Entry>, lattice_relay::Applied) {
    let (entries, built) = pool.clone().build(&net.state, net.state.time_ms() + 250);
    assert_eq!(net.step(&entries).state.root(), built.state.root());
    pool.prune(&net.state);
    (entries, built)
}

#[test]
fn a_run_of_blocks_from_senders_in_any_order_goes_into_one_block() {
    for senders in [[0, 1, 2], [2, 1, 0], [1, 2, 0], [1, 0, 2]] {
        let mut net = Net::new(4, 1);
        let mut pool = Pool::new(net.validator_set.clone());
        let mut header = net.header(&chain(0), 0);
        for from in senders {
            pool.add(&net.state, from, entry(net.candidate(header.clone())));
            header = net.child(&chain(0), header.tip(), 0);
        }
        assert_eq!(lead(&mut net, &mut pool).0.len(), 3, "{senders:?}");
    }
}

#[test]
fn entries_that_come_in_any_order_go_into_one_block() {
    let mut net = Net::new(4, 1);
    let mut pool = Pool::new(net.validator_set.clone());
    let parent = net.header(&chain(0), 0);
    let child = net.child(&chain(0), parent.tip(), 0);
    pool.add(&net.state, 0, entry(net.candidate(child)));
    assert!(!pool.has_work(&net.state));
    (1..3).for_each(|from| pool.add(&net.state, from, entry(net.candidate(parent.clone()))));
    assert!(pool.has_work(&net.state));
    assert_eq!(lead(&mut net, &mut pool).0.len(), 2);
    for (collector, serial) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        pool.add(&net.state, collector, crate::certificate(&net, serial, &[collector, 2]));
    }
    pool.add(&net.state, 3, Entry::Beacon(net.beacon(2)));
    let applied = lead(&mut net, &mut pool).1;
    assert_eq!(rulings(&applied), [(0, RulingKind::Final), (1, RulingKind::Final)]);
    assert!(pool.is_empty() && !pool.has_work(&net.state));
}

#[test]
fn a_forged_copy_does_not_displace_a_genuine_one_and_its_sender_is_banned() {
    let mut net = Net::new(4, 1);
    let mut pool = Pool::new(net.validator_set.clone());
    let genuine = net.candidate(net.header(&chain(0), 0));
    let forged = entry(Candidate { saved: net.saved(BlockId::ZERO, 0), ..genuine.clone() });
    pool.add(&net.state, 0, forged.clone());
    pool.add(&net.state, 1, entry(genuine.clone()));
    pool.add(&net.state, 2, forged);
    assert_eq!(lead(&mut net, &mut pool).0, [entry(genuine)]);
    pool.add(&net.state, 0, entry(net.candidate(net.header(&chain(0), 0))));
    assert!(pool.is_empty() && pool.dropped() == 1);
}

#[test]
fn a_flood_fills_only_its_senders_room_and_ages_out() {
    let mut net = Net::new(4, 1);
    net.include(&chain(0));
    let mut pool = Pool::new(net.validator_set.clone());
    let real = net.certificate_of(0, &[1]);
    for serial in 1..20_000 {
        let votes = Votes { validator: 1, verdicts: vec![(serial, Verdict::Invalid)] };
        let signature = Signature(std::array::from_fn(|i| (serial >> (i % 8 * 8)) as u8));
        let approvals = Approvals { serial, ..real.approvals.clone() };
        let junk = [
            Entry::Certificate(ApprovalCertificate {
                approvals: approvals.clone(),
                ..real.clone()
            }),
            Entry::Evidence(approvals),
            Entry::Beacon(Beacon { height: serial + 1000, signature: BlsSignature::ZERO }),
            Entry::Votes(Signed { body: votes, signature }),
        ];
        for entry in junk {
            pool.add(&net.state, 3, entry.clone());
            pool.add(&net.state, serial as ValidatorIndex + 3, entry);
        }
    }
    assert_eq!(pool.len(), 128 + 16 + 64 + 1);
    assert!(!pool.has_work(&net.state));
    pool.add(&net.state, 0, Entry::Beacon(net.beacon(2)));
    pool.add(&net.state, 0, net.certificate(0));
    assert_eq!(lead(&mut net, &mut pool).1.ruled.len(), 1);
    net.idle(64 * 250);
    pool.prune(&net.state);
    assert!(pool.is_empty());
}

#[test]
fn orders_never_exceed_their_share_and_the_rest_follows() {
    let mut net = Net::new(4, 0);
    let mut pool = Pool::new(net.validator_set.clone());
    let large = Rules { module: lattice_executor::toy::padded(0, 30_000).into(), ..rules(0) };
    let register = |index| Registration::new(chain(index), net.producer.public(), large.clone());
    let chain_updates = [0, 1, 2].map(|index| {
        net.chain_update(&net.registrar, lattice_relay::testing::register(register(index)))
    });
    let full = net.try_step(&chain_updates).unwrap_err();
    assert!(
        matches!(full, Rejection::Limit { limit, .. } if limit == MAX_CHAIN_UPDATE_BYTES as u64)
    );
    for from in 0..4 {
        chain_updates
            .iter()
            .for_each(|chain_update| pool.add(&net.state, from, chain_update.clone()));
    }
    assert_eq!(pool.len(), 3);
    assert!(encode(&lead(&mut net, &mut pool).0).len() <= MAX_CHAIN_UPDATE_BYTES);
    lead(&mut net, &mut pool);
    assert_eq!(net.state.chains().count(), 3);
}

#[test]
fn a_suspect_is_served_after_the_other_producers() {
    let mut net = Net::new(10, 1);
    let producers = vec![net.producer.public(), net.registrar.public()];
    let chain_update = ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers };
    net.step(&[net.chain_update(&net.producer, chain_update)]);
    net.include(&chain(0));
    convict(&mut net, 0);
    let mut pool = Pool::new(net.validator_set.clone());
    let other = Net { producer: net.registrar.clone(), ..net.clone() };
    let honest = entry(other.candidate(net.header(&chain(0), 7)));
    for salt in 8..24 {
        pool.add(&net.state, 0, entry(net.candidate(net.header(&chain(0), salt))));
    }
    pool.add(&net.state, 1, honest.clone());
    assert_eq!(lead(&mut net, &mut pool).0, [honest]);
}

#[test]
fn a_sender_has_room_for_its_own_votes_and_one_accusation_that_it_passes_on() {
    for voters in [[0, 1, 2], [1, 2, 0]] {
        let mut net = Net::new(10, 1);
        let (serial, mut pool) = (net.include(&chain(0)), Pool::new(net.validator_set.clone()));
        for voter in voters {
            pool.add(&net.state, 0, net.votes(voter, &[(serial, Verdict::Invalid)]));
        }
        lead(&mut net, &mut pool);
        assert_eq!([0, 1, 2].map(|voter| net.block(serial).has_voted(voter)), [true, true, false]);
    }
}

#[test]
fn a_nonce_goes_on_the_log_once() {
    let mut net = Net::new(4, 0);
    let mut pool = Pool::new(net.validator_set.clone());
    let nonce = Nonce { validator: 2, number: 1, nonce: Digest([9; 32]) };
    let signed = Entry::Nonce(Signed::new(&net.validator_set, &net.identity(2), nonce.clone()));
    pool.add(&net.state, 0, Entry::Nonce(Signed::new(&net.validator_set, &net.identity(0), nonce)));
    pool.add(&net.state, 2, signed.clone());
    assert_eq!(lead(&mut net, &mut pool).0, std::slice::from_ref(&signed));
    assert_eq!(net.state.nonce(2), Some(Digest([9; 32])));
    assert_eq!(crate::rejection(&net, signed), Rejection::Duplicate);
}

#[test]
fn only_a_voters_longest_votes_go_in_and_none_for_a_side_that_has_won() {
    let mut net = Net::new(12, 2);
    let mut pool = Pool::new(net.validator_set.clone());
    let serials = [0, 1].map(|index| net.include(&chain(index)));
    let [upholding, accusing] = [Verdict::Valid, Verdict::Invalid].map(|v| serials.map(|s| (s, v)));
    net.step(&[net.votes(0, &accusing[..1]), net.votes(1, &accusing[1..])]);
    for voter in 2..11 {
        pool.add(&net.state, voter, net.votes(voter, &upholding[..1]));
        pool.add(&net.state, voter, net.votes(voter, &upholding));
    }
    pool.add(&net.state, 11, net.votes(11, &accusing));
    let winners = (2..10).map(|voter| net.votes(voter, &upholding));
    let expected: Vec<_> = winners.chain([net.votes(11, &accusing)]).collect();
    assert_eq!(lead(&mut net, &mut pool).0, expected);
    assert!(net.state.is_disabled(11) && pool.is_empty());
}

#[test]
fn the_fullest_certificate_of_a_block_goes_in() {
    let mut net = Net::new(6, 1);
    let mut pool = Pool::new(net.validator_set.clone());
    let narrow = net.candidate(net.header(&chain(0), 0));
    let (block, tick) = (narrow.header.saving(), narrow.saved.tick);
    let mut availability_votes = AvailabilityVotes::new(block, tick);
    for (signer, keys) in (0..).zip(net.keys.iter()) {
        availability_votes
            .add(signer, &AvailabilityVote::new(&net.validator_set, keys, block, tick));
    }
    let wide = Candidate {
        saved: availability_votes.certify(&net.validator_set).unwrap(),
        ..narrow.clone()
    };
    assert!(wide.saved.signers.len() > narrow.saved.signers.len());
    pool.add(&net.state, 0, entry(narrow));
    pool.add(&net.state, 1, entry(wide.clone()));
    assert_eq!(lead(&mut net, &mut pool).0, [entry(wide)]);
}

/// Voters check only the sum of a block's certificates, in which these two faults would cancel.
#[test]
fn a_leader_takes_no_certificate_that_is_good_only_beside_another() {
    let net = Net::new(7, 3);
    let [mut a, mut b, good] = [0, 1, 2].map(|index| net.candidate(net.header(&chain(index), 0)));
    std::mem::swap(&mut a.saved.signature, &mut b.saved.signature);
    let [a, b, good] = [a, b, good].map(entry);
    assert!(net.try_step(&[a.clone(), good.clone()]).is_err());
    assert!(net.try_step(&[a.clone(), b.clone()]).is_ok(), "both were signed by two thirds");

    let mut pool = Pool::new(net.validator_set.clone());
    (0..).zip([a, b, good.clone()]).for_each(|(from, entry)| pool.add(&net.state, from, entry));
    assert_eq!(pool.build(&net.state, net.state.time_ms()).0, [good]);
}

#[test]
fn a_block_never_exceeds_its_size() {
    let net = Net::new(4, 0);
    let verdicts = vec![(0, Verdict::Valid); lattice_relay::MAX_BLOCK_BYTES / 9];
    assert_eq!(net.try_step(&[net.votes(0, &verdicts)]).unwrap_err(), Rejection::BlockFull);
}

#[test]
fn a_block_never_exceeds_its_signatures() {
    let net = Net::new(4, 0);
    let votes = vec![net.votes(0, &[]); lattice_relay::MAX_SIGNATURES + 1];
    assert_eq!(net.try_step(&votes).unwrap_err(), Rejection::BlockFull);
    assert_ne!(net.try_step(&votes[1..]).unwrap_err(), Rejection::BlockFull);
}

fn kinds(entries: &[Entry], kind: Kind) -> usize {
    entries.iter().filter(|entry| Kind::of(entry) == kind).count()
}

#[test]
fn a_flood_of_one_kind_leaves_the_others_their_shares_and_takes_what_they_do_not_use() {
    let mut net = Net::new(40, 2);
    let serial = net.include(&chain(0));
    let mut pool = Pool::new(net.validator_set.clone());
    for validator in net.everyone() {
        let nonce = Nonce { validator, number: 1, nonce: Digest::ZERO };
        let nonce = Signed::new(&net.validator_set, &net.identity(validator), nonce);
        pool.add(&net.state, validator, Entry::Nonce(nonce));
    }
    pool.add(&net.state, 0, entry(net.candidate(net.header(&chain(1), 0))));
    pool.add(&net.state, 39, net.votes(39, &[(serial, Verdict::Invalid)]));
    let (entries, _) = pool.build_within(&net.state, 0, Load { signatures: 20, ..Load::MAX });
    let counts = [Kind::Nonce, Kind::Votes, Kind::Candidate].map(|kind| kinds(&entries, kind));
    assert_eq!(counts, [15, 1, 1]);
    net.step(&entries);
}

#[test]
fn an_accusation_goes_before_other_votes_and_a_distant_commitment_after_everything() {
    let mut net = Net::new(12, 3);
    let serials = [0, 1].map(|index| net.include(&chain(index)));
    net.step(&[net.votes(0, &[(serials[0], Verdict::Invalid)])]);
    let mut pool = Pool::new(net.validator_set.clone());
    let accusation = net.votes(11, &[(serials[1], Verdict::Invalid)]);
    let candidate = entry(net.candidate(net.header(&chain(2), 0)));
    pool.add(&net.state, 1, net.commitment(1, 2));
    pool.add(&net.state, 1, net.votes(1, &[(serials[0], Verdict::Valid)]));
    pool.add(&net.state, 11, accusation.clone());
    pool.add(&net.state, 11, candidate.clone());
    let build = |signatures| pool.build_within(&net.state, 0, Load { signatures, ..Load::MAX }).0;
    assert_eq!(build(1), [accusation]);
    assert_eq!((kinds(&build(6), Kind::Commitment), kinds(&build(7), Kind::Commitment)), (0, 1));
}
