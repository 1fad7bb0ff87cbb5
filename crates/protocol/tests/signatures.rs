//! Receipts, beacons, tickets and signed statements, with real keys.

use lattice_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::Arc;

const BLOCK: BlockId = BlockId([7; 32]);

fn network(size: u16, seed: u64) -> (Arc<Roster>, Vec<ValidatorKeys>) {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let founded = deal(&mut rng, size, Params::default(), Vec::new(), |_| Default::default());
    (Roster::from_json(founded.genesis.to_json().as_bytes()).unwrap(), founded.validators)
}

fn receipts(roster: &Roster, keys: &[ValidatorKeys], block: BlockId) -> Receipts {
    let mut receipts = Receipts::new(block, 3);
    for (signer, keys) in (0..).zip(keys) {
        receipts.add(signer, &Receipt::new(roster, keys, block, 3));
    }
    receipts
}

#[test]
fn thresholds_at_600() {
    let all = Committee::new(600);
    assert_eq!(
        (all.faulty(), all.two_thirds(), all.quorum(), all.data_chunks()),
        (200, 400, 401, 200)
    );
    let chunks =
        std::collections::BTreeSet::from_iter(all.indices().map(|v| all.chunk_of(&BLOCK, v)));
    assert!(chunks.into_iter().eq(0..600));
}

#[test]
fn a_saved_certificate_takes_two_thirds_and_fits_one_block_and_period() {
    let (roster, keys) = network(9, 1);
    assert_eq!(receipts(&roster, &keys[..5], BLOCK).certify(&roster).unwrap_err().bad, [0; 0]);
    let saved = receipts(&roster, &keys[..6], BLOCK).certify(&roster).unwrap();
    assert!(saved.check(&roster, &BLOCK).is_ok());
    assert!(saved.check(&roster, &BlockId([8; 32])).is_err());
    assert!(SavedCertificate { period: 4, ..saved.clone() }.check(&roster, &BLOCK).is_err());
    let inflated = SavedCertificate { signers: (0..7).collect(), ..saved };
    assert!(inflated.check(&roster, &BLOCK).is_err());
}

#[test]
fn certificates_with_swapped_signatures_fail_a_batch() {
    let (maker, keys) = network(7, 2);
    let other = BlockId([8; 32]);
    let [mut a, mut b] =
        [BLOCK, other].map(|id| receipts(&maker, &keys, id).certify(&maker).unwrap());
    let fresh = || Roster::new(maker.genesis().clone()).unwrap();
    assert!(SavedCertificate::check_each(&fresh(), &[(BLOCK, &a), (other, &b)]).is_ok());
    std::mem::swap(&mut a.signature, &mut b.signature);
    assert!(SavedCertificate::check_each(&fresh(), &[(BLOCK, &a), (other, &b)]).is_err());
}

#[test]
fn bad_receipts_are_named() {
    let (roster, keys) = network(9, 3);
    let mut all = receipts(&roster, &keys[..7], BLOCK);
    all.add(7, &Receipt::new(&roster, &keys[0], BLOCK, 3));
    all.add(8, &Receipt { block: BLOCK, period: 3, signature: BlsSignature::ZERO });
    assert_eq!(all.certify(&roster).unwrap_err().bad, [8, 7]);
}

#[test]
fn any_quorum_gives_the_same_beacon_and_fewer_give_none() {
    let (roster, keys) = network(9, 4);
    let shares = |signers: std::ops::Range<u16>| {
        let mut shares = BeaconShares::new(5);
        for signer in signers {
            shares.add(signer, &BeaconShare::new(&roster, &keys[signer as usize], 5).unwrap());
        }
        shares
    };
    let beacon = shares(0..7).recover(&roster).unwrap();
    assert_eq!(shares(2..9).recover(&roster), Ok(beacon));
    assert!(Beacon { height: 6, ..beacon }.check(&roster).is_err());
    assert_eq!(shares(0..6).recover(&roster).unwrap_err().bad, [0; 0]);
    let mut spoiled = shares(1..8);
    spoiled.add(0, &BeaconShare::new(&roster, &keys[8], 5).unwrap());
    assert_eq!(spoiled.recover(&roster).unwrap_err().bad, [0]);
}

#[test]
fn a_claim_opens_only_its_own_book_at_its_own_serial() {
    let (roster, keys) = network(4, 5);
    let tickets = Tickets::new(roster.clone(), &keys[1], 1);
    let (book, claim) = (tickets.book(2), tickets.claim(2 * BOOK_TICKETS + 77));
    assert!(claim.opens(&roster, &book));
    assert!(!claim.opens(&roster, &tickets.book(1)));
    assert!(!claim.opens(&network(4, 6).0, &book));
    assert!(!Claim { serial: claim.serial + 1, ..claim.clone() }.opens(&roster, &book));
    assert!(!Claim { secret: Preimage::ZERO, ..claim.clone() }.opens(&roster, &book));
    let copied = Book { validator: 2, ..book };
    assert!(!Claim { validator: 2, ..claim.clone() }.opens(&roster, &copied));

    assert_eq!(tickets.approval(claim.serial).lock(&roster), claim.lock);
    let guess = Approval { validator: 1, serial: claim.serial, secret: claim.secret };
    assert_ne!(guess.lock(&roster), claim.lock);
}

#[test]
fn a_signature_is_bound_to_its_signer_and_its_genesis() {
    let (roster, keys) = network(4, 7);
    let backing = Backing { validator: 0, block: BLOCK, cost_ms: 1 };
    let signed = Signed::new(&roster, &keys[0].seed.identity(), backing.clone());
    assert!(signed.check(&roster).is_ok());
    assert!(Signed::new(&roster, &keys[1].seed.identity(), backing).check(&roster).is_err());
    let sibling = Genesis { nonce: Digest::ZERO, ..roster.genesis().clone() };
    assert!(signed.check(&Roster::new(sibling).unwrap()).is_err());
}

#[test]
fn a_borrowed_proof_of_possession_is_refused() {
    let mut genesis = network(4, 8).0.genesis().clone();
    assert!(genesis.check_possession().is_ok());
    genesis.validators[2].possession = genesis.validators[1].possession;
    assert!(matches!(genesis.check_possession(), Err(GenesisError::Possession(2))));
}

#[test]
fn a_beacon_joins_from_a_scattered_quorum_of_600() {
    let (roster, keys) = network(600, 9);
    let mut shares = BeaconShares::new(1);
    for signer in (0..600).filter(|signer| signer % 3 != 1 || *signer == 301) {
        shares.add(signer, &BeaconShare::new(&roster, &keys[signer as usize], 1).unwrap());
    }
    assert!(shares.recover(&roster).is_ok());
}

#[test]
fn a_certificate_widens_with_later_receipts_and_names_a_bad_one() {
    let (roster, keys) = network(9, 8);
    let first = receipts(&roster, &keys[..6], BLOCK).certify(&roster).unwrap();
    let mut more = receipts(&roster, &keys[..8], BLOCK);
    assert_eq!(more.certify_beyond(&roster, Some(&first)), Ok(more.certify(&roster).unwrap()));
    more.add(8, &Receipt::new(&roster, &keys[0], BLOCK, 3));
    assert_eq!(more.certify_beyond(&roster, Some(&first)).unwrap_err().bad, [8]);
}

#[test]
fn checking_ahead_lets_no_forgery_through() {
    let (roster, keys) = network(4, 9);
    let votes = |validator, signer: usize| {
        let votes = Votes { validator, verdicts: vec![(1, Verdict::Valid)] };
        Signed::new(&roster, &keys[signer].seed.identity(), votes)
    };
    let all = [votes(0, 0), votes(1, 1), votes(2, 3), votes(3, 3)];
    Entry::check_ahead(&roster, &all.clone().map(Entry::Votes));
    assert_eq!(all.map(|votes| votes.check(&roster).is_ok()), [true, true, false, true]);
}

#[test]
fn a_new_forgery_before_every_try_spoils_only_the_first() {
    let (roster, keys) = network(31, 10);
    let (mut receipts, mut shares) = (receipts(&roster, &keys[..21], BLOCK), BeaconShares::new(1));
    for signer in 0..21 {
        // The last quorum of shares, so that forgeries are among those that are interpolated.
        let share = BeaconShare::new(&roster, &keys[usize::from(signer) + 10], 1).unwrap();
        shares.add(signer + 10, &share);
    }
    let signature = Receipt::new(&roster, &keys[0], BlockId::ZERO, 0).signature;
    let failed = |liar: &u16| {
        receipts.add(21 + liar, &Receipt { block: BLOCK, period: 3, signature });
        receipts.certify(&roster).is_err_and(|sifted| receipts.signatures.learn(&sifted))
    };
    assert_eq!((0..10).take_while(failed).count(), 1);
    let failed = |liar: &u16| {
        shares.add(*liar, &BeaconShare { height: 1, signature });
        shares.recover(&roster).is_err_and(|sifted| shares.signatures.learn(&sifted))
    };
    assert_eq!((0..10).take_while(failed).count(), 1);
}

#[test]
fn a_known_forger_spoils_nothing_and_still_counts_when_it_is_needed() {
    let (roster, keys) = network(9, 11);
    let mut spoiled = receipts(&roster, &keys[..6], BLOCK);
    spoiled.add(8, &Receipt::new(&roster, &keys[0], BLOCK, 3));
    spoiled.signatures.defer(8);
    assert!(spoiled.certify(&roster).is_ok());

    let mut bare = receipts(&roster, &keys[..6], BLOCK);
    bare.signatures.defer(5);
    assert_eq!(bare.signatures.count(), 5);
    assert!(bare.signatures.admit_deferred());
    let sifted = bare.certify(&roster).unwrap_err();
    assert!(bare.signatures.learn(&sifted) && bare.certify(&roster).is_ok());
}

#[test]
fn a_forger_can_still_complete_a_bare_quorum() {
    let (roster, keys) = network(9, 12);
    let mut bare = receipts(&roster, &keys[..5], BLOCK);
    bare.add(5, &Receipt::new(&roster, &keys[0], BLOCK, 3));
    bare.signatures.learn(&bare.certify(&roster).unwrap_err());
    bare.add(5, &Receipt::new(&roster, &keys[5], BLOCK, 3));
    bare.signatures.learn(&bare.certify(&roster).unwrap_err());
    assert!(bare.certify(&roster).is_ok());
}
