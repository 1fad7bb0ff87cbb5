//! The public side of the ceremony, which anybody can check: logs, and what a choice of them gives.
//!
//! Any quorum of sound logs gives a sound key, but each quorum gives another. So one *choice* of
//! logs must win: the founders vote on it.

use super::{Body, Letter, Plan};
use commonware_codec::{Copying, Decode, Encode};
use commonware_cryptography::{
    bls12381::{
        dkg::feldman_desmedt::{self as dkg, DealerLog, SignedDealerLog},
        primitives::{group::G2, variant::MinSig},
    },
    ed25519::PublicKey,
};
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, Participant, ordered::Set};
use lattice_protocol::{BlsKey, Genesis, ValidatorIndex, decode, encode};
use std::collections::BTreeMap;

type Logs = dkg::Logs<MinSig, PublicKey, N3f1>;

/// A genesis, and how it came about.
pub struct Outcome {
    pub genesis: Genesis,
    /// The founders whose polynomials make up the beacon's key.
    pub dealers: Vec<ValidatorIndex>,
    /// The founders whose shares may be public, because they did not answer in time.
    pub revealed: Vec<ValidatorIndex>,
    pub(super) logs: Logs,
}

impl Outcome {
    /// `None` unless `choice` holds a quorum of sound logs.
    pub(super) fn of(plan: &Plan, choice: &[u8]) -> Option<Self> {
        let chosen: Vec<Vec<u8>> = decode(choice).ok()?;
        if chosen.len() != plan.thresholds().quorum() {
            return None;
        }
        let mut logs = Logs::new(plan.round());
        for bytes in &chosen {
            let (dealer, log) = signed_log(plan, bytes)?;
            logs.record(dealer, log);
        }
        let output = reckon(&mut logs)?;
        let sharing = output.public();
        let member = |(index, card): (u32, &super::Card)| {
            Some(card.member(key(&sharing.partial_public(Participant::new(index)).ok()?)))
        };
        let genesis = Genesis {
            version: plan.version(),
            nonce: plan.fingerprint(),
            params: plan.params().clone(),
            registrar: plan.registrar(),
            validators: (0..).zip(plan.cards()).map(member).collect::<Option<_>>()?,
            beacon_key: key(sharing.public()),
            chains: Vec::new(),
            follows: None,
        };
        let genesis = plan.follows().into_iter().fold(genesis, |it, follows| follows.charter(it));
        let (dealers, revealed) = (among(plan, output.dealers()), among(plan, output.revealed()));
        Some(Self { genesis, dealers, revealed, logs })
    }
}

fn key(point: &G2) -> BlsKey {
    BlsKey(point.encode()[..].try_into().expect("a key has 96 bytes"))
}

fn among(plan: &Plan, keys: &Set<PublicKey>) -> Vec<ValidatorIndex> {
    plan.thresholds().indices().filter(|&index| keys.position(&plan.key(index)).is_some()).collect()
}

fn signed_log(plan: &Plan, bytes: &[u8]) -> Option<(PublicKey, DealerLog<MinSig, PublicKey>)> {
    SignedDealerLog::decode_cfg(Copying(bytes), &plan.size()).ok()?.check(&plan.round())
}

fn reckon(logs: &mut Logs) -> Option<dkg::Output<MinSig, PublicKey>> {
    // Verified in place, so that no log is verified twice.
    logs.pre_verify(&mut rand::rng(), &Sequential);
    dkg::observe(&mut rand::rng(), logs.clone(), &Sequential).ok()
}

/// The logs that have been posted so far.
pub struct Tally<'a> {
    plan: &'a Plan,
    logs: Logs,
    signed_logs: BTreeMap<ValidatorIndex, Vec<u8>>,
    /// How many logs there were when a choice was last found impossible.
    too_few: usize,
}

impl<'a> Tally<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Self {
            plan,
            logs: Logs::new(plan.round()),
            signed_logs: BTreeMap::new(),
            too_few: plan.thresholds().quorum() - 1,
        }
    }

    pub fn hear(&mut self, letter: &Letter) {
        if let Body::Log(bytes) = &letter.body
            && !self.signed_logs.contains_key(&letter.author)
            && let Some((dealer, log)) = signed_log(self.plan, bytes)
            && dealer == self.plan.key(letter.author)
        {
            self.logs.record(dealer, log);
            self.signed_logs.insert(letter.author, bytes.clone());
        }
    }

    /// A choice to offer, if a quorum's logs are sound.
    pub fn choose(&mut self) -> Option<Vec<u8>> {
        if self.signed_logs.len() <= self.too_few {
            return None;
        }
        let Some(output) = reckon(&mut self.logs) else {
            self.too_few = self.signed_logs.len();
            return None;
        };
        let dealers = among(self.plan, output.dealers());
        Some(encode(&dealers.iter().map(|dealer| &self.signed_logs[dealer]).collect::<Vec<_>>()))
    }

    pub(super) fn progress(&self, endorsements: usize) -> String {
        let (logs, quorum) = (self.signed_logs.len(), self.plan.thresholds().quorum());
        format!("{logs} logs and {endorsements} endorsements are in, {quorum} of each are needed")
    }
}
