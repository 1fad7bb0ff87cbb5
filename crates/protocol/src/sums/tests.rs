//! Every test is of a batch that is paired by sets of signers, and of one that is paired by validators.

use super::*;
use crate::{
    Params, ValidatorKeys,
    bls::Signature,
    deal,
    probe::{self, Probe, Work},
};
use blst::{blst_p1_affine, min_sig::AggregateSignature};
use rand_core::SeedableRng;
use std::{any::Any, cell::RefCell, rc::Rc, sync::Arc};

const VALIDATORS: u16 = 10;
const SIZES: [usize; 2] = [4, 12];

type Owned = (Signers, Digest, Signature);

struct Net(Arc<ValidatorSet>, Vec<ValidatorKeys>);

impl Net {
    fn new() -> Self {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let founded = deal(rng, VALIDATORS, Params::default(), Vec::new(), |_| Default::default());
        Self(ValidatorSet::new(founded.genesis).unwrap(), founded.validators)
    }

    /// Its signers are the bits of `mask`.
    fn claim(&self, mask: usize, number: usize) -> Owned {
        let signers = Signers::from_iter((0..VALIDATORS).filter(|one| mask >> one & 1 == 1));
        let message = self.0.hashed("test", &number);
        let sign = |one| bls::sign(&self.1[usize::from(one)].seed.voting(), &message);
        let sum = Vec::from_iter(signers.iter().map(sign)).add().to_signature();
        (signers, self.0.message("test", &number), sum)
    }

    /// The first two have the same signers, and the last validator is in none.
    fn batch(&self, size: usize) -> Vec<Owned> {
        Vec::from_iter((0..size).map(|at| self.claim(37 * at.max(1) % 512, at)))
    }

    /// The first `summed` of them have no weights. None is known from an earlier call.
    fn holds(&self, all: &[Owned], summed: usize) -> bool {
        verify(&self.0.at([].into_iter()), claims(&all[..summed]), claims(&all[summed..]))
    }
}

fn claims(all: &[Owned]) -> Vec<Claim> {
    let claim = |(signers, message, sum): Owned| Claim { message, signers, signature: sum.into() };
    all.iter().cloned().map(claim).collect()
}

#[derive(Default)]
struct Pairings(RefCell<Vec<Work>>);

impl Probe for Pairings {
    fn spend(&self, work: Work) {
        self.0.borrow_mut().extend(matches!(work, Work::BlsVerify { .. }).then_some(work));
    }

    fn recall(&self, _: &Digest) -> Option<Rc<dyn Any>> {
        None
    }

    fn keep(&self, _: Digest, _: Rc<dyn Any>) {}
}

#[test]
fn no_batch_takes_more_pairings_than_there_are_signers() {
    let net = Net::new();
    for (size, keys, prepared) in [(SIZES[0], 3, 0), (SIZES[1], 0, 9), (100, 0, 9)] {
        let (batch, pairings) = (net.batch(size), Rc::<Pairings>::default());
        probe::install(Some(pairings.clone()));
        assert!(net.holds(&batch, 2));
        probe::install(None);
        assert_eq!(pairings.0.take(), [Work::BlsVerify { keys, prepared }]);
    }
}

#[test]
fn no_two_errors_cancel_unless_both_are_in_the_plain_sum() {
    let net = Net::new();
    for good in SIZES.map(|size| net.batch(size)) {
        for summed in 0..=3 {
            assert!(net.holds(&good, summed));
            for (a, b) in [(0, 1), (0, 2), (1, 3), (2, 3)] {
                // A swap leaves the plain sum as it was.
                let mut swapped = good.clone();
                (swapped[a].2, swapped[b].2) = (good[b].2, good[a].2);
                assert_eq!(net.holds(&swapped, summed), b < summed, "{a} and {b} of {summed}");
            }
        }
    }
}

#[test]
fn a_batch_holds_only_if_every_signer_signed_its_own_messages() {
    type Flaw = fn(&Net, &mut [Owned], usize);
    let flaws: [Flaw; 6] = [
        |_, all, at| _ = all[at].0.insert(VALIDATORS - 1),
        |_, all, at| all[at].0 = all[at].0.iter().skip(1).collect(),
        |net, all, at| all[at].1 = net.claim(1, 999).1,
        |net, all, at| all[at].2 = net.claim(1, at).2,
        |_, all, at| all[at].2 = blst_p1_affine::default().into(),
        // Each validator has still signed as many.
        |_, all, at| {
            let other = if at == 3 { 2 } else { 3 };
            (all[at].0, all[other].0) = (all[other].0.clone(), all[at].0.clone());
        },
    ];
    let net = Net::new();
    for good in SIZES.map(|size| net.batch(size)) {
        for (nth, flaw) in flaws.iter().enumerate() {
            for (at, summed) in [(0, 0), (1, 2), (2, 2), (3, 0), (3, good.len())] {
                let mut bad = good.clone();
                flaw(&net, &mut bad, at);
                assert!(!net.holds(&bad, summed), "flaw {nth} at {at} of {summed}");
            }
        }
    }
}

#[test]
fn only_what_has_passed_by_itself_is_remembered() {
    let net = Net::new();
    let good = net.batch(SIZES[0]);
    let known = |all| Vec::from_iter(claims(all).iter().map(|it| it.is_known_good(&net.0)));
    let mut swapped = good.clone();
    (swapped[0].2, swapped[1].2) = (good[1].2, good[0].2);
    Claim::check_ahead(&net.0, claims(&swapped));
    assert_eq!(known(&swapped), [false; 4]);
    assert!(verify(&net.0, claims(&swapped[..2]), claims(&swapped[2..])));
    assert_eq!(known(&swapped), [false, false, true, true]);
}

#[test]
fn a_signature_outside_the_group_is_refused() {
    let on_curve = |x| Signature::uncompress(&[[0x80].as_slice(), &[x; 47]].concat()).ok();
    let stray = (1..=u8::MAX).filter_map(on_curve).find(|p| !p.subgroup_check()).unwrap();
    // Times the group's order it has only the part that a pairing cannot see.
    let order = "01000000fffffffffe5bfeff02a4bd5305d8a10908d83933487d9d2953a7ed73";
    let unseen = [stray].mult(&hex::decode(order).unwrap(), 255);
    let net = Net::new();
    for mut batch in [1, SIZES[0], SIZES[1]].map(|size| net.batch(size)) {
        let mut sum = AggregateSignature::from_signature(&batch[0].2);
        sum.add_aggregate(&unseen);
        batch[0].2 = sum.to_signature();
        let (key, message) = (net.0.voting_sum(&batch[0].0), net.0.hashed("test", &0_usize));
        assert!(!bls::verify(key, &message, &batch[0].2));
        assert!([0, 1, batch.len()].iter().all(|&summed| !net.holds(&batch, summed)));
    }
}
