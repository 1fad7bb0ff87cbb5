//! The faster checks must agree with the library's.

use super::*;
use commonware_codec::Decode;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_parallel::Sequential;
use lattice_protocol::{
    EngineDigest, EngineScheme, Params, deal,
    probe::{self, Probe, Work},
};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use std::{any::Any, cell::Cell, rc::Rc, time::Instant};

fn subject(view: u64) -> Subject<'static, EngineDigest> {
    Subject::Nullify { round: Round::new(Epoch::zero(), View::new(view)) }
}

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(1)
}

/// One validator's voice, the library's scheme, and everybody's encoded vote on view 7.
fn network(size: u16) -> (Voice, EngineScheme, Vec<bytes::Bytes>) {
    let founded = deal(&mut rng(), size, Params::default(), Vec::new(), |_| Default::default());
    let validator_set = ValidatorSet::new(founded.genesis).unwrap();
    let (namespace, all) = (validator_set.namespace(), validator_set.engine_keys().unwrap());
    let vote = |keys: &ValidatorKeys| {
        let scheme = EngineScheme::signer(&namespace, all.clone(), keys.engine_key()).unwrap();
        scheme.sign(subject(7)).unwrap().encode()
    };
    let voice = Voice::new(&validator_set, 0, &founded.validators[0]).unwrap();
    let votes = founded.validators.iter().map(vote).collect();
    (voice, EngineScheme::verifier(&namespace, all.clone()), votes)
}

fn assemble<S: Scheme>(
    scheme: &S,
    subject: S::Subject<'_, EngineDigest>,
    votes: &[bytes::Bytes],
) -> Result<S::Certificate, Verification<S>> {
    let votes = votes.iter().map(|vote| Attestation::<S>::decode(vote.clone()).unwrap());
    scheme.optimistic_assemble(&mut rng(), subject, Vec::from_iter(votes), [], &Sequential)
}

#[test]
fn certificates_pass_and_fail_as_the_librarys_do() {
    let (voice, library, votes) = network(10);
    let both = |view, certificate: &Certificate<MinSig>| {
        let ours = voice.verify_certificate(&mut rng(), subject(view), certificate, &Sequential);
        let theirs =
            library.verify_certificate(&mut rng(), subject(view), certificate, &Sequential);
        assert_eq!(ours, theirs);
        ours
    };
    for first in 0..=3 {
        let certificate = assemble(&voice, subject(7), &votes[first..]).ok().unwrap();
        assert!(both(7, &certificate) && !both(8, &certificate));
        let encoded = certificate.encode();
        for bit in (0..encoded.len() * 8).filter(|bit| first == 2 && (*bit < 96 || bit % 16 == 0)) {
            let mut spoilt = encoded.to_vec();
            spoilt[bit / 8] ^= 1 << (bit % 8);
            let spoilt = Certificate::decode_cfg(bytes::Bytes::from(spoilt), &10);
            assert!(!spoilt.is_ok_and(|spoilt| both(7, &spoilt)));
        }
    }
    assert!(assemble(&voice, subject(7), &votes[4..]).is_err());
}

#[test]
fn a_forged_vote_is_named_and_makes_no_certificate() {
    let (voice, _, mut votes) = network(10);
    votes[2] = [&votes[2][..1], &votes[9][1..]].concat().into();
    let found = assemble(&voice, subject(7), &votes[..7]).err().unwrap();
    assert_eq!((found.verified.len(), found.invalid[0].get()), (6, 2));
}

/// Counts pairings, and the signatures that are read.
#[derive(Default)]
struct Costs {
    pairings: Cell<usize>,
    parsed: Cell<usize>,
}

impl Probe for Costs {
    fn spend(&self, work: Work) {
        match work {
            Work::BlsVerify { .. } => self.pairings.update(|count| count + 1),
            Work::BlsParse => self.parsed.update(|count| count + 1),
            _ => {}
        }
    }

    fn recall(&self, _: &lattice_protocol::Digest) -> Option<Rc<dyn Any>> {
        None
    }

    fn keep(&self, _: lattice_protocol::Digest, _: Rc<dyn Any>) {}
}

#[test]
fn after_the_first_forgery_each_further_one_costs_one_check() {
    let (voice, library, votes) = network(100);
    let decode = |vote: &bytes::Bytes| Attestation::<Voice>::decode(vote.clone()).unwrap();
    let forged =
        |at: usize| Attestation { signature: decode(&votes[99]).signature, ..decode(&votes[at]) };
    let costs = Rc::new(Costs::default());
    probe::install(Some(costs.clone()));
    let try_with = |pending: Vec<_>, verified: &[_]| {
        let tried =
            voice.optimistic_assemble(&mut rng(), subject(7), pending, verified, &Sequential);
        (tried.err().unwrap(), costs.pairings.take(), costs.parsed.take())
    };
    let (first, pairings, _) =
        try_with(votes[..66].iter().map(decode).chain([forged(66)]).collect(), &[]);
    assert!(first.verified.len() == 66 && (2..=16).contains(&pairings), "{pairings}");
    for liar in 67..98 {
        let (found, pairings, parsed) = try_with(vec![forged(liar)], &first.verified);
        assert_eq!((found.invalid.len(), pairings, parsed), (1, 1, 1));
    }
    let (last, ..) = try_with(vec![decode(&votes[98])], &first.verified);
    probe::install(None);
    let quorum = NonEmpty::try_new(first.verified.into_iter().chain(last.verified)).unwrap();
    let certificate = voice.assemble(quorum, &Sequential).unwrap();
    assert!(library.verify_certificate(&mut rng(), subject(7), &certificate, &Sequential));
}

#[test]
fn it_signs_only_from_the_view_at_which_it_is_opened() {
    let (voice, _, votes) = network(4);
    assert!(voice.sign(subject(7)).is_none());
    voice.open_from(7);
    assert!(voice.sign(subject(6)).is_none());
    assert_eq!(voice.sign(subject(7)).unwrap().encode(), votes[0]);
}

/// `cargo test --release -p lattice-consensus --lib -- --ignored --nocapture`
#[test]
#[ignore = "a measurement"]
fn cost_at_600_validators() {
    fn best_of_20(name: &str, work: impl Fn() -> bool) {
        let time = |_| Some(Instant::now()).filter(|_| work()).unwrap().elapsed();
        println!("{name}: {:?}", (0..20).map(time).min().unwrap());
    }
    let (voice, library, votes) = network(600);
    let quorum = &votes[..401];
    best_of_20("assemble, library", || assemble(&library, subject(7), quorum).is_ok());
    best_of_20("assemble, ours", || assemble(&voice, subject(7), quorum).is_ok());
    for forgers in [1, 20, 199] {
        let mut forged = quorum.to_vec();
        for vote in forged.iter_mut().step_by(401 / forgers).take(forgers) {
            *vote = [&vote[..vote.len() - 48], &votes[599][2..]].concat().into();
        }
        let name = format!("find {forgers} forged");
        best_of_20(&name, || assemble(&voice, subject(7), &forged).is_err());
    }
    let encoded = assemble(&voice, subject(7), quorum).ok().unwrap().encode();
    let fresh = || Certificate::decode_cfg(encoded.clone(), &600).unwrap();
    best_of_20("verify, library", || {
        library.verify_certificate(&mut rng(), subject(7), &fresh(), &Sequential)
    });
    best_of_20("verify, ours", || {
        voice.verify_certificate(&mut rng(), subject(7), &fresh(), &Sequential)
    });
}
