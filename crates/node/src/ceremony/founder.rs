//! One founder's side of the key generation: letters in, letters out.

use super::{Body, Error, Letter, Outcome, Plan, letter, possession};
use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_cryptography::{
    bls12381::{
        dkg::feldman_desmedt::{Dealer, DealerPrivMsg, DealerPubMsg, Player, PlayerAck},
        primitives::{
            group::{Private, Share},
            variant::MinSig,
        },
    },
    ed25519::PrivateKey,
};
use commonware_math::algebra::Random;
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, Participant};
use lattice_protocol::{Digest, Seed, Signers, ValidatorIndex, ValidatorKeys};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::mem;

/// Both a dealer of its own polynomial and a player in everybody's.
pub struct Founder<'a> {
    plan: &'a Plan,
    seed: &'a Seed,
    me: ValidatorIndex,
    /// Until it has been said.
    dealing: Option<Body>,
    /// Until its log has been said. A second log could reveal more shares than is safe.
    dealer: Option<Dealer<MinSig, PrivateKey>>,
    acked_by: Signers,
    player: Player<MinSig, PrivateKey>,
    acks: Vec<(ValidatorIndex, Vec<u8>)>,
    /// Whose dealings it has heard, sound or not.
    dealers: Signers,
}

impl<'a> Founder<'a> {
    pub fn new(plan: &'a Plan, seed: &'a Seed) -> Result<Self, Error> {
        let key = seed.identity();
        let me = plan.index_of(&key.public()).ok_or(Error::NotInPlan)?;
        // The same polynomial after a restart, and another for each plan.
        let secret = Digest::of("polynomial", &(seed.0, plan.fingerprint()));
        let mut rng = ChaCha20Rng::from_seed(secret.0);
        let constant = Private::random(&mut rng);
        let dealt = Share::new(Participant::new(me.into()), constant.clone());
        let (dealer, commitment, shares) =
            Dealer::start::<N3f1>(rng, plan.round(), key.parsed(), Some(dealt))
                .map_err(|_| Error::NotInPlan)?;
        let shares = (0..).zip(shares);
        let shares =
            shares.map(|(to, (_, share))| letter::encrypt(plan, seed, to, &share.encode()));
        let commitment = commitment.encode().to_vec();
        let possession = possession::prove(plan, me, &commitment, &constant);
        Ok(Self {
            plan,
            seed,
            me,
            dealing: Some(Body::Dealing { commitment, possession, shares: shares.collect() }),
            dealer: Some(dealer),
            acked_by: Signers::default(),
            player: Player::new(plan.round(), key.parsed()).map_err(|_| Error::NotInPlan)?,
            acks: Vec::new(),
            dealers: Signers::default(),
        })
    }

    /// Whether `letter` must be kept safe before this founder speaks again.
    pub fn hear(&mut self, letter: &Letter) -> bool {
        let own = letter.author == self.me;
        match &letter.body {
            Body::Dealing { commitment, possession, shares } => {
                self.dealing.take_if(|_| own);
                self.dealers.insert(letter.author);
                // A log needs a quorum's acks on its commitment, so some honest founder checks
                // this.
                return possession::holds(self.plan, letter.author, commitment, possession)
                    && self.accept(letter.author, commitment, shares).is_some();
            }
            Body::Acks(acks) => _ = self.count_ack(letter.author, acks),
            Body::Log(_) => drop(self.dealer.take_if(|_| own)),
            Body::Proposal(..)
            | Body::Vote(_)
            | Body::Certificate(..)
            | Body::Report(_)
            | Body::Closing(..) => {}
        }
        false
    }

    /// What it has to say now.
    pub fn speak(&mut self, impatient: bool) -> Vec<Letter> {
        self.speak_in_batches(impatient, true)
    }

    /// The same, but it holds acks back unless a batch `is_due`, or everybody has dealt. Each letter is a
    /// file that all read.
    pub(super) fn speak_in_batches(&mut self, impatient: bool, is_due: bool) -> Vec<Letter> {
        let (thresholds, dealers) = (self.plan.thresholds(), self.dealers.len());
        let mut bodies = Vec::from_iter(self.dealing.take());
        if !self.acks.is_empty() && (is_due || dealers == thresholds.size()) {
            bodies.push(Body::Acks(mem::take(&mut self.acks)));
        }
        let enough = if impatient { thresholds.quorum() } else { thresholds.size() };
        if let Some(dealer) = self.dealer.take_if(|_| self.acked_by.len() >= enough) {
            bodies.push(Body::Log(dealer.finalize::<N3f1>().encode().into()));
        }
        bodies.into_iter().map(|body| Letter::new(self.plan, self.seed, self.me, body)).collect()
    }

    /// Its keys on the founded network. A founder who missed it all finds its share in the logs.
    pub fn finish(self, outcome: &Outcome) -> Result<ValidatorKeys, Error> {
        let logs = outcome.logs.clone();
        let finished = self.player.finalize::<N3f1>(&mut rand::rng(), logs, &Sequential);
        let (_, share) = finished.map_err(|_| Error::LostDealing)?;
        let share = Seed(share.private.encode()[..].try_into().expect("a scalar has 32 bytes"));
        let keys = ValidatorKeys { seed: self.seed.clone(), share };
        let listed = outcome.genesis.validators[usize::from(self.me)].beacon;
        (keys.beacon_key() == Some(listed)).then_some(keys).ok_or(Error::LostDealing)
    }

    pub(super) fn has_heard_a_quorum(&self) -> bool {
        self.dealers.len() >= self.plan.thresholds().quorum()
    }

    pub(super) fn progress(&self) -> String {
        let (come, size) = (self.dealers.len(), self.plan.thresholds().size());
        format!("{come} of {size} have come, {} hold our shares", self.acked_by.len())
    }

    /// A false share gets no ack, so its dealer must publish the true one or be left out.
    fn accept(
        &mut self,
        from: ValidatorIndex,
        commitment: &[u8],
        shares: &[Vec<u8>],
    ) -> Option<()> {
        let share = letter::decrypt(self.plan, self.seed, from, shares.get(usize::from(self.me))?)?;
        let share = DealerPrivMsg::decode(Copying(&share)).ok()?;
        let commitment = DealerPubMsg::decode_cfg(Copying(commitment), &self.plan.size()).ok()?;
        let ack = self.player.dealer_message::<N3f1>(self.plan.key(from), commitment, share);
        self.acks.push((from, ack.ok()??.encode().into()));
        Some(())
    }

    fn count_ack(&mut self, from: ValidatorIndex, acks: &[(u16, Vec<u8>)]) -> Option<bool> {
        let (_, ack) = acks.iter().find(|(dealer, _)| *dealer == self.me)?;
        let ack = PlayerAck::decode(Copying(ack)).ok()?;
        self.dealer.as_mut()?.receive_player_ack(self.plan.key(from), ack).ok()?;
        Some(self.acked_by.insert(from))
    }
}
