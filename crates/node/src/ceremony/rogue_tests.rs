//! A third of the founders try to choose the beacon's key (R5).

use super::{Body, Card, Founder, Letter, Outcome, Plan, Tally, letter, possession};
use commonware_codec::{Copying, Decode, Encode, modes};
use commonware_cryptography::{
    bls12381::{
        dkg::feldman_desmedt::Reveal,
        primitives::{
            group::{G2, Private, Scalar},
            sharing::Mode,
        },
    },
    transcript::{Transcript, Version},
};
use commonware_math::{
    algebra::{Additive, CryptoGroup, Field, Random},
    poly::Poly,
};
use commonware_utils::ordered::Set;
use lattice_protocol::{Params, Seed, ValidatorIndex};
use std::collections::BTreeMap;

/// The last founder deals for the liars. The first `two_thirds` are honest.
struct Rogue<'a> {
    plan: &'a Plan,
    seeds: &'a [Seed],
    me: ValidatorIndex,
    /// The polynomial whose shares it hands out. It wants the constant term for the network's
    /// secret.
    chosen: Vec<Scalar>,
}

impl<'a> Rogue<'a> {
    fn new(plan: &'a Plan, seeds: &'a [Seed]) -> Self {
        let chosen = (0..plan.thresholds().quorum()).map(|_| Scalar::random(rand::rng())).collect();
        Self { plan, seeds, me: seeds.len() as ValidatorIndex - 1, chosen }
    }

    fn say(&self, body: Body) -> Letter {
        Letter::new(self.plan, &self.seeds[usize::from(self.me)], self.me, body)
    }

    fn share(&self, to: ValidatorIndex) -> Scalar {
        let place = Scalar::from_u64(u64::from(to) + 1);
        self.chosen.iter().rev().fold(Scalar::zero(), |sum, term| sum * &place + term)
    }

    /// Commits to chosen(x) − Z(x) · `others`, where Z is 1 at zero and 0 at each honest founder.
    fn commitment(&self, others: G2) -> Vec<u8> {
        let mut z = vec![Scalar::from_u64(1)];
        for place in 1..=self.plan.thresholds().two_thirds() as u64 {
            let (before, step) = (z.clone(), Scalar::from_u64(place).inv());
            z.push(Scalar::zero());
            before.into_iter().enumerate().for_each(|(k, term)| z[k + 1] -= &(term * &step));
        }
        assert_eq!(z.len(), self.chosen.len(), "a coefficient is free only if three divides n");
        let point = |(term, z): (&Scalar, &Scalar)| G2::generator() * term - &(others * z);
        self.chosen.iter().zip(&z).map(point).collect::<Vec<_>>().encode().to_vec()
    }

    fn dealing(&self, commitment: &[u8]) -> Letter {
        let (plan, seed) = (self.plan, &self.seeds[usize::from(self.me)]);
        let encrypt = |to| letter::encrypt(plan, seed, to, &self.share(to).encode());
        let shares = plan.thresholds().indices().map(encrypt).collect();
        let secret = Private::new(self.chosen[0].clone());
        let possession = possession::prove(plan, self.me, commitment, &secret);
        self.say(Body::Dealing { commitment: commitment.into(), possession, shares })
    }

    /// The library's transcript of this round, so that the liars can ack without checking.
    fn transcript(&self) -> Transcript {
        let all = Set::from_iter_dedup(self.plan.thresholds().indices().map(|v| self.plan.key(v)));
        let mut round = Transcript::new(b"_COMMONWARE_CRYPTOGRAPHY_BLS12381_DKG", Version::V0);
        round.commit(&self.plan.fingerprint().0[..]).commit(0_u64.encode());
        round.commit(None::<u8>.encode()).commit(all.encode()).commit(all.encode());
        if let Some(modes) = modes![Mode::NonZeroCounter, Reveal::V1] {
            round.commit(modes.encode());
        }
        Transcript::resume(round.summarize(), Version::V0)
    }

    /// The liars ack blindly. An honest founder who gave no ack has its share revealed.
    fn log(&self, commitment: &[u8], acks: &BTreeMap<ValidatorIndex, Vec<u8>>) -> Letter {
        let (round, dealer) = (self.transcript(), self.plan.key(self.me).encode());
        let key = |founder: ValidatorIndex| self.seeds[usize::from(founder)].identity().parsed();
        let mut blind = round.fork(b"ack");
        blind.commit(dealer.clone()).commit(commitment);
        let mut log = [commitment, &[0, self.seeds.len() as u8]].concat();
        self.plan.thresholds().indices().for_each(|v| log.extend(self.plan.key(v).encode()));
        log.push(self.seeds.len() as u8);
        for founder in self.plan.thresholds().indices() {
            let is_liar = usize::from(founder) >= self.plan.thresholds().two_thirds();
            log.extend(match acks.get(&founder) {
                _ if is_liar => [&[0], &blind.sign(&key(founder)).encode()[..]].concat(),
                Some(ack) => [&[0], &ack[..]].concat(),
                None => [&[1], &self.share(founder).encode()[..]].concat(),
            });
        }
        let signature = round.fork(b"log").commit(&log[..]).sign(&key(self.me));
        self.say(Body::Log([&dealer[..], &log, &signature.encode()].concat()))
    }
}

fn round(founders: &mut [Founder], heard: &[Letter]) -> Vec<Letter> {
    for founder in founders.iter_mut() {
        heard.iter().for_each(|letter| _ = founder.hear(letter));
    }
    founders.iter_mut().flat_map(|founder| founder.speak(false)).collect()
}

fn constant_term(letter: &Letter) -> G2 {
    let Body::Dealing { commitment, .. } = &letter.body else { panic!("it is no dealing") };
    *Poly::<G2>::decode_cfg(Copying(commitment), &((..).into(), ())).unwrap().constant()
}

/// What a ceremony of `size` founds, and the key that the liars chose. The rogue subtracts the
/// honest dealers' secrets if it `cancels`, and reveals the shares of the first `revealed`.
fn attack(size: usize, cancels: bool, revealed: ValidatorIndex) -> (Option<Outcome>, Vec<u8>) {
    let mut seeds: Vec<_> = (0..size).map(|_| Seed::random(&mut rand::rng())).collect();
    seeds.sort_by_key(|seed| seed.identity().public());
    let cards = seeds.iter().map(|seed| Card::new(seed, "a:1".into(), "http://a".into()));
    let plan = Plan::new(Params::default(), seeds[0].identity().public(), cards.collect()).unwrap();
    let mut founders: Vec<_> = seeds.iter().map(|s| Founder::new(&plan, s).unwrap()).collect();
    let (rogue, honest) = (Rogue::new(&plan, &seeds), plan.thresholds().two_thirds());

    let mut dealings = round(&mut founders, &[]);
    dealings.truncate(honest);
    let others = dealings.iter().filter(|_| cancels).map(constant_term);
    let commitment = rogue.commitment(others.fold(G2::zero(), |sum, one| sum + &one));
    dealings.push(rogue.dealing(&commitment));
    let acks = round(&mut founders, &dealings);
    let mut given = BTreeMap::new();
    for letter in acks.iter().filter(|letter| letter.author >= revealed) {
        let Body::Acks(acks) = &letter.body else { continue };
        let ack = acks.iter().find(|(dealer, _)| *dealer == rogue.me);
        given.extend(ack.map(|(_, ack)| (letter.author, ack.clone())));
    }
    let mut tally = Tally::new(&plan);
    round(&mut founders[..honest], &acks).iter().for_each(|log| tally.hear(log));
    tally.hear(&rogue.log(&commitment, &given));
    let outcome = tally.choose().and_then(|choice| Outcome::of(&plan, &choice));
    (outcome, (G2::generator() * &rogue.chosen[0]).encode().to_vec())
}

#[test]
fn a_third_of_the_founders_cannot_choose_the_beacons_key() {
    for size in [6, 9, 12] {
        for revealed in 0..size as ValidatorIndex / 3 {
            let (outcome, chosen) = attack(size, true, revealed);
            let founded = outcome.map(|outcome| outcome.genesis.beacon_key.0.to_vec());
            assert_ne!(founded, Some(chosen), "{size} founders, {revealed} revealed");
            // The same letters do found a network when the rogue knows its constant term.
            assert!(attack(size, false, revealed).0.is_some());
        }
    }
}
