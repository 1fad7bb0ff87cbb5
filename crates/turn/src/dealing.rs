//! Anybody's checks of a dealing and its reveal. They give the same on every machine.

use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::{
    group::{G1, G2, Private, Scalar},
    ops,
    variant::MinSig,
};
use commonware_math::algebra::{Additive, CryptoGroup, Random, Space};
use commonware_parallel::Sequential;
use lattice_protocol::{
    BlsKey, BlsSignature, Digest, Seed, Signers, Thresholds, ValidatorIndex, decode,
    turn::{Dealing, Lock, Reveal, SCALAR_BYTES, scalar_at},
};
use rand_core::CryptoRng;

const POSSESSION: &[u8] = b"lattice-turn-possession";

/// Where a player's share lies on the polynomial.
pub fn place(player: ValidatorIndex) -> Scalar {
    Scalar::from_u64(u64::from(player) + 1)
}

pub fn key(point: &G2) -> BlsKey {
    BlsKey(point.encode()[..].try_into().expect("a key has 96 bytes"))
}

pub fn concat<T: Encode>(items: impl IntoIterator<Item = T>) -> Bytes {
    items.into_iter().flat_map(|it| it.encode()).collect()
}

fn scalars(list: &[u8], count: usize) -> Option<Vec<Scalar>> {
    (list.len() == count * SCALAR_BYTES)
        .then(|| (0..count).map(|at| scalar_at(list, at)).collect())?
}

/// It names the dealer, or one could negate another's commitment and its proof along with it.
fn possessed(dealing: &Dealing) -> Digest {
    Digest::of("possessed", &(dealing.attempt, dealing.dealer, &dealing.commitment))
}

/// If three divides the number of players, the honest ones are one short of a quorum, and their shares
/// leave a dealer one free coefficient. With this proof it cannot spend that on cancelling the others.
pub fn possession(dealing: &Dealing, constant: &Scalar) -> BlsSignature {
    let secret = Private::new(constant.clone());
    let proof = ops::sign_message::<MinSig>(&secret, POSSESSION, &possessed(dealing).0);
    BlsSignature(proof.encode()[..].try_into().expect("a signature has 48 bytes"))
}

/// A dealing that is well formed, and proves possession.
pub struct Parsed {
    pub commitment: Vec<G2>,
    pub lock: Lock,
    /// Sealed, but for those that the lock calls revealed.
    pub shares: Vec<Scalar>,
}

impl Parsed {
    pub fn new(part: &[u8], players: Thresholds) -> Option<Self> {
        let dealing: Dealing = decode(part).ok()?;
        let (points, rest) = dealing.commitment.as_chunks::<{ size_of::<BlsKey>() }>();
        (points.len() == players.quorum() && rest.is_empty()).then_some(())?;
        let point = |bytes: &[u8; 96]| G2::decode(Copying(bytes)).ok();
        let commitment: Vec<_> = points.iter().map(point).collect::<Option<_>>()?;
        let proof = G1::decode(Copying(&dealing.possession.0)).ok()?;
        ops::verify_message::<MinSig>(&commitment[0], POSSESSION, &possessed(&dealing).0, &proof)
            .ok()?;
        let Dealing { dealer, ephemeral, .. } = dealing;
        let lock = Lock { dealer, ephemeral, revealed: Signers::default() };
        Some(Self { commitment, lock, shares: scalars(&dealing.shares, players.size())? })
    }

    /// Whether these all lie on the polynomial, by one random sum.
    fn has<'a>(
        &self,
        rng: &mut impl CryptoRng,
        shares: impl Iterator<Item = (ValidatorIndex, &'a Scalar)>,
    ) -> bool {
        let (mut weights, mut sum) = (vec![Scalar::zero(); self.commitment.len()], Scalar::zero());
        for (player, share) in shares {
            let (mut power, place) = (Scalar::random(&mut *rng), place(player));
            sum += &(power.clone() * share);
            for weight in &mut weights {
                *weight += &power;
                power *= &place;
            }
        }
        G2::msm(&self.commitment, &weights, &Sequential) == G2::generator() * &sum
    }

    /// Whether it holds a true share for this player.
    pub fn opens_for(
        &self,
        rng: &mut impl CryptoRng,
        attempt: Digest,
        (player, seed): (ValidatorIndex, &Seed),
    ) -> bool {
        self.lock.pad_of(attempt, seed).is_some_and(|pad| {
            let share = self.shares[usize::from(player)].clone() - &pad;
            self.has(rng, [(player, &share)].into_iter())
        })
    }

    /// The same with the revealed shares in place of the sealed ones, if they are true.
    pub fn ended_by(&self, rng: &mut impl CryptoRng, part: &[u8]) -> Option<Self> {
        let Reveal { players, shares, .. } = decode(part).ok()?;
        players.fits(Thresholds::new(self.shares.len())).then_some(())?;
        let revealed = scalars(&shares, players.len())?;
        (players.is_empty() || self.has(rng, players.iter().zip(&revealed))).then_some(())?;
        let mut shares = self.shares.clone();
        players.iter().zip(revealed).for_each(|(player, it)| shares[usize::from(player)] = it);
        let lock = Lock { revealed: players, ..self.lock.clone() };
        Some(Self { commitment: self.commitment.clone(), lock, shares })
    }
}
