//! Telling the two halves of the network different things about one view.

use crate::{Mutator, liar::LiarState};
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify, Proposal, Vote};
use lattice_consensus::wire::{self, EngineMessage, EngineVote};
use lattice_protocol::{
    Digest, EngineDigest, EngineScheme, RelayBlock, RelayHeader, ValidatorIndex, ValidatorKeys,
    ValidatorSet, decode, encode,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Signs any engine vote with one validator's key.
pub struct Forger(EngineScheme);

impl Forger {
    pub fn new(validator_set: &ValidatorSet, keys: &ValidatorKeys) -> Option<Self> {
        let members = validator_set.engine_keys()?.clone();
        EngineScheme::signer(&validator_set.namespace(), members, keys.engine_key()).map(Self)
    }

    /// The same vote under this validator's signature.
    pub fn sign(&self, vote: EngineVote) -> Option<Bytes> {
        let signed: EngineVote = match vote {
            Vote::Notarize(vote) => Vote::Notarize(Notarize::sign(&self.0, vote.proposal)?),
            Vote::Finalize(vote) => Vote::Finalize(Finalize::sign(&self.0, vote.proposal)?),
            Vote::Nullify(vote) => {
                Vote::Nullify(Nullify::sign::<EngineDigest>(&self.0, vote.round)?)
            }
        };
        Some(signed.encode())
    }

    /// A vote of each kind in `proposal`'s view, in the order notarize, finalize, nullify.
    fn all_ways(&self, proposal: Proposal<EngineDigest>) -> Option<[Bytes; 3]> {
        let votes: [EngineVote; 3] = [
            Vote::Notarize(Notarize::sign(&self.0, proposal.clone())?),
            Vote::Finalize(Finalize::sign(&self.0, proposal.clone())?),
            Vote::Nullify(Nullify::sign::<EngineDigest>(&self.0, proposal.round)?),
        ];
        Some(votes.map(|vote| EngineMessage::Vote { vote: vote.encode(), again: false }.encode()))
    }
}

pub struct Double {
    forger: Forger,
    /// The view in which it last proposed two blocks, with the second one and its digest.
    twin: Mutex<Option<(u64, Digest, Bytes)>>,
}

impl Double {
    pub fn new(liar_state: &LiarState) -> Option<Self> {
        let forger = Forger::new(&liar_state.validator_set, &liar_state.keys)?;
        Some(Self { forger, twin: Mutex::default() })
    }

    /// Whether `peer` is told the second story about `view`. All allies split the network alike.
    pub fn is_deceived(view: u64, peer: ValidatorIndex) -> bool {
        Digest::of("halves", &(view, peer)).number().is_multiple_of(2)
    }

    /// If `block` is its own proposal: its view, and another block for that view.
    pub fn twin_of(&self, liar_state: &LiarState, block: &Bytes) -> Option<(u64, Bytes)> {
        let header = decode::<RelayBlock>(block).ok()?.header;
        let (view, mut twin) = (header.view, self.twin.lock());
        if liar_state.leader(view) != liar_state.me {
            return None;
        }
        if twin.as_ref().is_none_or(|twin| twin.0 < view) {
            let rng = &mut ChaCha8Rng::from_seed(header.digest().0);
            let valid = rng.random_ratio(2, 3).then(|| empty_twin(liar_state, header)).flatten();
            let other = valid.or_else(|| mangled_twin(rng, block))?;
            *twin = Some((view, other.header.digest(), encode(&other).into()));
        }
        twin.clone().filter(|twin| twin.0 == view).map(|twin| (twin.0, twin.2))
    }

    /// If `vote` is for a proposal: its view, and messages that contradict it in every way.
    pub fn contradict(&self, vote: &Bytes) -> Option<(u64, [Bytes; 3])> {
        let Vote::Notarize(Notarize { mut proposal, .. }) = wire::vote(vote)? else { return None };
        let view = proposal.round.view().get();
        let twin = self.twin.lock().as_ref().filter(|twin| twin.0 == view).map(|twin| twin.1);
        proposal.payload.0 = twin.unwrap_or(Digest::of("no block", &view)).0;
        Some((view, self.forger.all_ways(proposal)?))
    }

    /// If `vote` is `from`'s proposal: messages that support it, whatever else was signed.
    pub fn second(
        &self,
        liar_state: &LiarState,
        from: ValidatorIndex,
        vote: &Bytes,
    ) -> Option<[Bytes; 2]> {
        let Vote::Notarize(Notarize { proposal, .. }) = wire::vote(vote)? else { return None };
        if liar_state.leader(proposal.round.view().get()) != from {
            return None;
        }
        let [notarize, finalize, _] = self.forger.all_ways(proposal)?;
        Some([notarize, finalize])
    }
}

/// A valid block without entries, if its parent's state is at hand.
fn empty_twin(liar_state: &LiarState, header: RelayHeader) -> Option<RelayBlock> {
    let parent =
        liar_state.state.lock().clone().filter(|state| state.height() + 1 == header.height)?;
    let (time_ms, entries) = (header.time_ms + 1, Vec::new());
    let applied =
        parent.apply(&liar_state.validator_set, time_ms, &entries).ok()?.in_view(header.view);
    let header = RelayHeader {
        time_ms,
        entries: RelayBlock::entries_hash(&entries),
        state: applied.state.root(),
        rulings: applied.rulings_root(),
        ..header
    };
    Some(RelayBlock { header, entries })
}

/// A block that must be looked into before it can be refused.
fn mangled_twin(rng: &mut ChaCha8Rng, block: &Bytes) -> Option<RelayBlock> {
    let mangle = |_| decode::<RelayBlock>(&Mutator::scramble(rng, block, &[])).ok();
    let mut twin = (0..8).find_map(mangle)?;
    twin.header.entries = RelayBlock::entries_hash(&twin.entries);
    Some(twin)
}
