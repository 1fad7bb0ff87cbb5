//! Availability votes, beacons, tickets and signed statements, with real keys.

use lattice_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::Arc;

const BLOCK: BlockId = BlockId([7; 32]);
const SAVING: Saving = Saving { block: BLOCK, producer: PublicKey([1; 32]) };
const OTHER_BLOCK: Saving = Saving { block: BlockId([8; 32]), ..SAVING };

fn network(size: u16, seed: u64) -> (Arc<ValidatorSet>, Vec<ValidatorKeys>) {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let founded = deal(&mut rng, size, Params::default(), Vec::new(), |_| Default::default());
    (ValidatorSet::from_json(founded.genesis.to_json().as_bytes()).unwrap(), founded.validators)
}

fn availability_votes(
    validator_set: &ValidatorSet,
    keys: &[ValidatorKeys],
    saving: Saving,
) -> AvailabilityVotes {
    let mut availability_votes = AvailabilityVotes::new(saving, 3);
    for (signer, keys) in (0..).zip(keys) {
        availability_votes.add(signer, &AvailabilityVote::new(validator_set, keys, saving, 3));
    }
    availability_votes
}

#[test]
fn thresholds_at_600() {
    let all = Thresholds::new(600);
    assert_eq!(
        (all.faulty(), all.two_thirds(), all.quorum(), all.data_chunks()),
        (200, 400, 401, 200)
    );
    let chunks =
        std::collections::BTreeSet::from_iter(all.indices().map(|v| all.chunk_of(&BLOCK, v)));
    assert!(chunks.into_iter().eq(0..600));
}

#[test]
fn a_saved_certificate_takes_two_thirds_and_fits_one_block_producer_and_tick() {
    let (validator_set, keys) = network(9, 1);
    assert_eq!(
        availability_votes(&validator_set, &keys[..5], SAVING)
            .certify(&validator_set)
            .unwrap_err()
            .bad,
        [0; 0]
    );
    let saved =
        availability_votes(&validator_set, &keys[..6], SAVING).certify(&validator_set).unwrap();
    assert!(saved.check(&validator_set, &SAVING).is_ok());
    assert!(saved.check(&validator_set, &OTHER_BLOCK).is_err());
    assert!(
        saved.check(&validator_set, &Saving { producer: PublicKey([2; 32]), ..SAVING }).is_err()
    );
    assert!(SavedCertificate { tick: 4, ..saved.clone() }.check(&validator_set, &SAVING).is_err());
    let inflated = SavedCertificate { signers: (0..7).collect(), ..saved };
    assert!(inflated.check(&validator_set, &SAVING).is_err());
}

#[test]
fn certificates_with_swapped_signatures_fail_a_batch() {
    let (maker, keys) = network(7, 2);
    let other = OTHER_BLOCK;
    let [mut a, mut b] =
        [SAVING, other].map(|id| availability_votes(&maker, &keys, id).certify(&maker).unwrap());
    let fresh = || ValidatorSet::new(maker.genesis().clone()).unwrap();
    assert!(SavedCertificate::check_each(&fresh(), &[(SAVING, &a), (other, &b)]).is_ok());
    std::mem::swap(&mut a.signature, &mut b.signature);
    assert!(SavedCertificate::check_each(&fresh(), &[(SAVING, &a), (other, &b)]).is_err());
}

#[test]
fn bad_availability_votes_are_named() {
    let (validator_set, keys) = network(9, 3);
    let mut all = availability_votes(&validator_set, &keys[..7], SAVING);
    all.add(7, &AvailabilityVote::new(&validator_set, &keys[0], SAVING, 3));
    all.add(8, &AvailabilityVote { saving: SAVING, tick: 3, signature: PartialSignature::ZERO });
    assert_eq!(all.certify(&validator_set).unwrap_err().bad, [8, 7]);
}

#[test]
fn an_availability_vote_off_the_curve_or_of_the_opposite_sign_is_named() {
    let (validator_set, keys) = network(9, 3);
    let mut all = availability_votes(&validator_set, &keys[..7], SAVING);
    let [mut opposite, mut off_curve] =
        [7, 8].map(|signer| AvailabilityVote::new(&validator_set, &keys[signer], SAVING, 3));
    opposite.signature = opposite.signature.negated().unwrap();
    // Only the second coordinate is wrong, so a reader that ignored it would take the vote.
    off_curve.signature.0[95] ^= 1;
    assert_eq!(off_curve.signature.negated(), None);
    all.add(7, &opposite);
    all.add(8, &off_curve);
    assert_eq!(all.certify(&validator_set).unwrap_err().bad, [8, 7]);
}

#[test]
fn any_quorum_gives_the_same_beacon_and_fewer_give_none() {
    let (validator_set, keys) = network(9, 4);
    let shares = |signers: std::ops::Range<u16>| {
        let mut shares = BeaconShares::new(5);
        for signer in signers {
            shares
                .add(signer, &BeaconShare::new(&validator_set, &keys[signer as usize], 5).unwrap());
        }
        shares
    };
    let beacon = shares(0..7).recover(&validator_set).unwrap();
    assert_eq!(shares(2..9).recover(&validator_set), Ok(beacon));
    assert!(Beacon { height: 6, ..beacon }.check(&validator_set).is_err());
    assert_eq!(shares(0..6).recover(&validator_set).unwrap_err().bad, [0; 0]);
    let mut spoiled = shares(1..8);
    spoiled.add(0, &BeaconShare::new(&validator_set, &keys[8], 5).unwrap());
    assert_eq!(spoiled.recover(&validator_set).unwrap_err().bad, [0]);
}

#[test]
fn a_secret_leads_only_to_its_own_commitment_from_its_own_draw() {
    let (validator_set, keys) = network(4, 5);
    let (tickets, first) = (Tickets::new(validator_set.clone(), &keys[1], 1), 2 * COMMITMENT_DRAWS);
    let secret = |tickets: &Tickets, draw| {
        let (seat, beacon) =
            (Seat { draw, ..Seat::default() }, Beacon { height: 1, signature: BlsSignature::ZERO });
        tickets.assignment(&Draw { block: BLOCK, seat, beacon }).secret
    };
    let end = tickets.commitment(2).end;
    for draw in TicketCommitment::draws(2) {
        assert_eq!(secret(&tickets, draw).before(&validator_set, 1, first..draw + 1), end);
    }
    let own = secret(&tickets, first + 7);
    assert_ne!(own.before(&validator_set, 2, first..first + 8), end);
    assert_ne!(own.before(&validator_set, 1, first + 1..first + 9), end);
    assert_ne!(own.before(&network(4, 6).0, 1, first..first + 8), end);
    assert_ne!(tickets.commitment(3).end, secret(&tickets, 3 * COMMITMENT_DRAWS - 1));

    let after_a_wipe = Tickets::new(validator_set.clone(), &keys[1], 1);
    assert_eq!(secret(&after_a_wipe, first + 7), own);
    assert_ne!(secret(&Tickets::new(network(4, 6).0, &keys[1], 1), first + 7), own);
}

#[test]
fn a_sum_of_approvals_names_its_forgers_and_holds_without_them() {
    let (validator_set, keys) = network(7, 5);
    let mut loose = LooseApprovals::new(BLOCK);
    for (validator, keys) in (0..).zip(&keys) {
        let block = if validator == 2 { BlockId::ZERO } else { BLOCK };
        let assignment = Assignment { validator, secret: TicketSecret::ZERO };
        loose.add(validator, &Approval::new(&validator_set, keys, &block, assignment));
    }
    let sifted = loose.sum(&validator_set, 0, &(0..4).collect()).unwrap_err();
    assert_eq!(sifted, Sifted { good: vec![0, 1, 3], bad: vec![2] });
    let sum = loose.sum(&validator_set, 0, &(3..7).collect()).unwrap();
    assert!(sum.check(&validator_set, &BlockId::ZERO).is_err());
    for signers in [0..0, 3..6, 2..7, 3..9] {
        let other = Approvals { signers: signers.collect(), ..sum.clone() };
        assert!(other.check(&validator_set, &BLOCK).is_err());
    }
}

#[test]
fn a_signature_is_bound_to_its_signer_and_its_genesis() {
    let (validator_set, keys) = network(4, 7);
    let backing = Backing { validator: 0, block: BLOCK, cost_ms: 1 };
    let signed = Signed::new(&validator_set, &keys[0].seed.identity(), backing.clone());
    assert!(signed.check(&validator_set).is_ok());
    assert!(
        Signed::new(&validator_set, &keys[1].seed.identity(), backing)
            .check(&validator_set)
            .is_err()
    );
    let sibling = Genesis { nonce: Digest::ZERO, ..validator_set.genesis().clone() };
    assert!(signed.check(&ValidatorSet::new(sibling).unwrap()).is_err());
}

#[test]
fn a_borrowed_proof_of_possession_is_refused() {
    let mut genesis = network(4, 8).0.genesis().clone();
    assert!(genesis.check_possession().is_ok());
    genesis.validators[2].possession = genesis.validators[1].possession;
    assert!(matches!(genesis.check_possession(), Err(GenesisError::Possession(2))));
}

/// Their plain sum is that of the true ones.
#[test]
fn two_proofs_of_possession_that_are_swapped_are_refused_anywhere_in_a_large_genesis() {
    let sound = network(130, 8).0.genesis().clone();
    assert!(sound.check_possession().is_ok());
    for at in [0, 127, 128] {
        let mut genesis = sound.clone();
        genesis.validators[at].possession = sound.validators[at + 1].possession;
        genesis.validators[at + 1].possession = sound.validators[at].possession;
        assert!(
            matches!(genesis.check_possession(), Err(GenesisError::Possession(it)) if it == at)
        );
    }
}

#[test]
fn a_beacon_joins_from_a_scattered_quorum_of_600() {
    let (validator_set, keys) = network(600, 9);
    let mut shares = BeaconShares::new(1);
    for signer in (0..600).filter(|signer| signer % 3 != 1 || *signer == 301) {
        shares.add(signer, &BeaconShare::new(&validator_set, &keys[signer as usize], 1).unwrap());
    }
    assert!(shares.recover(&validator_set).is_ok());
}

#[test]
fn a_certificate_widens_with_later_availability_votes_and_names_a_bad_one() {
    let (validator_set, keys) = network(9, 8);
    let first =
        availability_votes(&validator_set, &keys[..6], SAVING).certify(&validator_set).unwrap();
    let mut more = availability_votes(&validator_set, &keys[..8], SAVING);
    assert_eq!(
        more.certify_beyond(&validator_set, Some(&first)),
        Ok(more.certify(&validator_set).unwrap())
    );
    more.add(8, &AvailabilityVote::new(&validator_set, &keys[0], SAVING, 3));
    assert_eq!(more.certify_beyond(&validator_set, Some(&first)).unwrap_err().bad, [8]);
}

#[test]
fn checking_ahead_lets_no_forgery_through() {
    let (validator_set, keys) = network(4, 9);
    let votes = |validator, signer: usize| {
        let votes = Votes { validator, verdicts: vec![(1, Verdict::Valid)] };
        Signed::new(&validator_set, &keys[signer].seed.identity(), votes)
    };
    let all = [votes(0, 0), votes(1, 1), votes(2, 3), votes(3, 3)];
    Entry::check_ahead(&validator_set, &all.clone().map(Entry::Votes));
    assert_eq!(all.map(|votes| votes.check(&validator_set).is_ok()), [true, true, false, true]);
}

#[test]
fn a_new_forgery_before_every_try_spoils_only_the_first() {
    let (validator_set, keys) = network(31, 10);
    let (mut availability_votes, mut shares) =
        (availability_votes(&validator_set, &keys[..21], SAVING), BeaconShares::new(1));
    for signer in 0..21 {
        // The last quorum of shares, so that forgeries are among those that are interpolated.
        let share = BeaconShare::new(&validator_set, &keys[usize::from(signer) + 10], 1).unwrap();
        shares.add(signer + 10, &share);
    }
    let signature = AvailabilityVote::new(&validator_set, &keys[0], OTHER_BLOCK, 0).signature;
    let failed = |liar: &u16| {
        availability_votes.add(21 + liar, &AvailabilityVote { saving: SAVING, tick: 3, signature });
        availability_votes
            .certify(&validator_set)
            .is_err_and(|sifted| availability_votes.signatures.learn(&sifted))
    };
    assert_eq!((0..10).take_while(failed).count(), 1);
    let failed = |liar: &u16| {
        shares.add(*liar, &BeaconShare { height: 1, signature });
        shares.recover(&validator_set).is_err_and(|sifted| shares.signatures.learn(&sifted))
    };
    assert_eq!((0..10).take_while(failed).count(), 1);
}

#[test]
fn a_known_forger_spoils_nothing_and_still_counts_when_it_is_needed() {
    let (validator_set, keys) = network(9, 11);
    let mut spoiled = availability_votes(&validator_set, &keys[..6], SAVING);
    spoiled.add(8, &AvailabilityVote::new(&validator_set, &keys[0], SAVING, 3));
    spoiled.signatures.defer(8);
    assert!(spoiled.certify(&validator_set).is_ok());

    let mut bare = availability_votes(&validator_set, &keys[..6], SAVING);
    bare.signatures.defer(5);
    assert_eq!(bare.signatures.count(), 5);
    assert!(bare.signatures.admit_deferred());
    let sifted = bare.certify(&validator_set).unwrap_err();
    assert!(bare.signatures.learn(&sifted) && bare.certify(&validator_set).is_ok());
}

#[test]
fn a_forger_can_still_complete_a_bare_quorum() {
    let (validator_set, keys) = network(9, 12);
    let mut bare = availability_votes(&validator_set, &keys[..5], SAVING);
    bare.add(5, &AvailabilityVote::new(&validator_set, &keys[0], SAVING, 3));
    bare.signatures.learn(&bare.certify(&validator_set).unwrap_err());
    bare.add(5, &AvailabilityVote::new(&validator_set, &keys[5], SAVING, 3));
    bare.signatures.learn(&bare.certify(&validator_set).unwrap_err());
    assert!(bare.certify(&validator_set).is_ok());
}
