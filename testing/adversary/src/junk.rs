//! Entries that cost a leader as much as possible to refuse.

use crate::outbound::Outbound;
use lattice_consensus::wire::ConsensusMessage;
use lattice_net::{Lane, To};
use lattice_protocol::{
    Beacon, Digest, Entry, Nonce, Serial, Signed, ValidatorIndex, Verdict, Votes,
};
use lattice_relay::State;
use rand::{Rng, RngExt};

/// For each tick. With the votes' length, this is a little more than a sender's budget allows.
const VOTES: usize = 32;
const VERDICTS: Serial = 128;

pub fn send(outbound: &Outbound, rng: &mut impl Rng) {
    let liar_state = &outbound.liar_state;
    let Some(state) = liar_state.state.lock().clone() else { return };
    let leaders = liar_state.leaders.lock().clone();
    let leaders: Vec<_> =
        leaders.into_iter().filter(|&leader| !liar_state.is_ally(leader)).collect();
    let nonce = Nonce { validator: liar_state.me, number: u64::MAX, nonce: Digest(rng.random()) };
    let mut nonce = Signed::new(&liar_state.validator_set, &liar_state.identity, nonce);
    nonce.body.nonce = Digest::ZERO;

    // A real beacon under another height is a point of the group, so only a pairing can tell.
    let real = state.pending().find_map(|block| Some(block.beacon?.signature));
    let forge = |&height| Some(Entry::Beacon(Beacon { height, signature: real? }));
    let mut entries: Vec<_> =
        state.awaited_beacons(&liar_state.validator_set).iter().filter_map(forge).collect();
    entries.extend((0..VOTES).map(|_| {
        Entry::Votes(Signed {
            body: useless_votes(&state, liar_state.me, rng),
            signature: lattice_protocol::Signature(std::array::from_fn(|_| rng.random())),
        })
    }));
    entries.push(Entry::Nonce(nonce));

    outbound.links.send(To::Some(leaders), Lane::Log, ConsensusMessage::Entries(entries).encode());
}

/// Votes on blocks that do not exist yet. A leader must look at each verdict, and keep them all.
fn useless_votes(state: &State, validator: ValidatorIndex, rng: &mut impl Rng) -> Votes {
    let first = state.next_serial() + rng.random_range(1 << 20..1 << 30);
    Votes {
        validator,
        verdicts: (first..first + VERDICTS).map(|s| (s, Verdict::Invalid)).collect(),
    }
}
