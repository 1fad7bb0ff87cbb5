//! One dealer's secrets. They are drawn at random and never stored, so that whoever breaks into the
//! chosen dealers afterwards finds nothing.

use crate::dealing::{concat, key, place, possession};
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar};
use commonware_math::algebra::{Additive, CryptoGroup, Random};
use lattice_protocol::{
    BlsSignature, Digest, Keys, Member, Signers, Thresholds, ValidatorIndex,
    turn::{Dealing, Lock, Reveal},
};
use rand_core::CryptoRng;

pub struct Dealer {
    pub dealing: Dealing,
    /// Scalars erase themselves when they are dropped.
    shares: Vec<Scalar>,
}

impl Dealer {
    pub fn new(
        rng: &mut impl CryptoRng,
        (attempt, dealer): (Digest, ValidatorIndex),
        players: &[Member],
    ) -> Self {
        let thresholds = Thresholds::new(players.len());
        let polynomial =
            Vec::from_iter((0..thresholds.quorum()).map(|_| Scalar::random(&mut *rng)));
        let share =
            |place: Scalar| polynomial.iter().rfold(Scalar::zero(), |sum, it| sum * &place + it);
        let shares = Vec::from_iter(thresholds.indices().map(place).map(share));

        let secret = Scalar::random(rng);
        let ephemeral = key(&(G2::generator() * &secret));
        let lock = Lock { dealer, ephemeral, revealed: Signers::default() };
        // Whoever has a key outside the group gets nothing, and so gives no ack.
        let seal = |(&Member { identity, voting, .. }, share): (&Member, &Scalar)| {
            let pad = lock.pad_for(attempt, &secret, &Keys { identity, voting });
            pad.map_or(Scalar::zero(), |pad| pad + share)
        };
        let mut dealing = Dealing {
            attempt,
            dealer,
            commitment: concat(polynomial.iter().map(|it| G2::generator() * it)),
            possession: BlsSignature::ZERO,
            ephemeral,
            shares: concat(players.iter().zip(&shares).map(seal)),
        };
        dealing.possession = possession(&dealing, &polynomial[0]);
        Self { dealing, shares }
    }

    /// It takes `self`, since two reveals could give away more shares than is safe.
    pub fn reveal(self, acked: &Signers) -> Reveal {
        let unacked = || (0..).zip(&self.shares).filter(|(player, _)| !acked.contains(*player));
        Reveal {
            attempt: self.dealing.attempt,
            dealer: self.dealing.dealer,
            players: unacked().map(|(player, _)| player).collect(),
            shares: concat(unacked().map(|(_, share)| share.clone())),
        }
    }
}
