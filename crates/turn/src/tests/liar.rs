//! A validator that deals and acks to do harm.

use crate::{
    charter,
    dealer::Dealer,
    dealing::{concat, possession},
};
use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::Random;
use lattice_protocol::{
    KeySigned, PublicKey, Seed, Signed, Signers, Thresholds, decode,
    turn::{Acks, AttemptInfo, Next, SCALAR_BYTES, Step},
};
use lattice_relay::testing::Net;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    Silent,
    NeverReveals,
    /// To a third of the players, and it then reveals the true ones.
    FalseShares,
    /// The same, and what it reveals is false too.
    FalseReveal,
    NoPossession,
    NoScalar,
    /// It reveals as many shares as it may, and acks nothing.
    Hasty,
}

pub struct Liar {
    pub seeds: Vec<Seed>,
    pub lie: Lie,
    dealer: Option<Dealer>,
    reveal: Option<Step>,
}

impl Liar {
    pub fn new(rng: &mut ChaCha20Rng, seeds: Vec<Seed>) -> Self {
        use Lie::*;
        let all = [Silent, NeverReveals, FalseShares, FalseReveal, NoPossession, NoScalar, Hasty];
        Self { seeds, lie: all[rng.random_range(0..all.len())], dealer: None, reveal: None }
    }

    pub fn step(
        &mut self,
        rng: &mut ChaCha20Rng,
        net: &Net,
        (info, gang): (&AttemptInfo, &[PublicKey]),
    ) -> Vec<Step> {
        let old = &net.validator_set;
        let next: Next = decode(&net.state.turn_part(&info.next).unwrap()).unwrap();
        let players = Vec::from_iter(charter::players(old, &next).into_iter().map(|it| it.member));
        let (thresholds, mut steps) = (Thresholds::new(players.len()), Vec::new());
        for identity in self.seeds.iter().map(Seed::identity).filter(|_| self.lie != Lie::Silent) {
            // It acks without a look, so that other liars need fewer honest players.
            let player = players.iter().position(|it| it.identity == identity.public());
            if let Some(player) = player.filter(|_| self.lie != Lie::Hasty) {
                let mut all = Vec::from_iter(info.dealt.iter().map(|it| (it.dealer, it.dealing)));
                all.sort();
                let (dealers, digests): (Vec<_>, Vec<_>) = all.into_iter().unzip();
                let (dealers, subject) =
                    (Signers::from_iter(dealers), Acks::subject_of(info.next, &digests));
                let acks = Acks { player: player as u16, dealers, subject };
                steps.push(Step::Acks(KeySigned::new(old, &identity, acks)));
            }
            let Some(me) = old.index_of(&identity.public()) else { continue };
            let Some(dealt) = info.dealt.iter().find(|it| it.dealer == me) else {
                self.dealer.take_if(|it| it.dealing.attempt != info.next);
                let dealer = self.dealer.get_or_insert_with(|| {
                    let mut dealer = Dealer::new(rng, (info.next, me), &players);
                    let drawn =
                        thresholds.draw(&info.next, players.len()).into_iter().map(usize::from);
                    let honest = drawn.filter(|it| !gang.contains(&players[*it].identity));
                    spoil(
                        rng,
                        self.lie,
                        &mut dealer,
                        honest.take(players.len() - thresholds.quorum()),
                    );
                    dealer
                });
                steps.push(Step::Dealing(Signed::new(old, &identity, dealer.dealing.clone())));
                continue;
            };
            let may_reveal =
                dealt.acked.len() >= thresholds.quorum() && self.lie != Lie::NeverReveals;
            if let Some(dealer) = self.dealer.take_if(|_| may_reveal) {
                let mut reveal =
                    dealer.reveal(&dealt.acked.iter().take(thresholds.quorum()).collect());
                if self.lie == Lie::FalseReveal {
                    reveal.shares =
                        concat(reveal.players.iter().map(|_| Scalar::random(&mut *rng)));
                }
                self.reveal = Some(Step::Reveal(Signed::new(old, &identity, reveal)));
            }
            steps.extend(self.reveal.clone());
        }
        steps
    }
}

fn spoil(
    rng: &mut ChaCha20Rng,
    lie: Lie,
    Dealer { dealing, .. }: &mut Dealer,
    victims: impl Iterator<Item = usize>,
) {
    let mut shares = dealing.shares.to_vec();
    for at in victims.map(|it| it * SCALAR_BYTES) {
        match lie {
            Lie::FalseShares | Lie::FalseReveal => shares[at + 31] ^= 1,
            Lie::NoScalar => shares[at] = 0xff,
            _ => {}
        }
    }
    dealing.shares = shares.into();
    if lie == Lie::NoPossession {
        dealing.possession = possession(dealing, &Scalar::random(rng));
    }
}
