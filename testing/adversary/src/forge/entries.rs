//! Entries in the names of the honest validators whose votes and commitments the relay chain still
//! lacks. They reach each leader before the real ones, and only a signature check can tell.

use crate::outbound::Outbound;
use lattice_consensus::{Consensus, wire::ConsensusMessage};
use lattice_net::{Lane, To};
use lattice_protocol::{
    ApprovalCertificate, Approvals, Assignment, Beacon, Entry, Signed, Signers, TicketCommitment,
    TicketSecret, ValidatorIndex, Verdict, Votes,
};
use lattice_relay::{Pending, State};
use rand::{Rng, RngExt, seq::IndexedRandom};

/// More than a leader has room for from one sender.
const COMMITMENTS: usize = 5;
/// One is enough to spoil a leader's batch, if it is the first for its block.
const CERTIFICATES: usize = 2;
/// Honest validators send to two.
const LEADERS: usize = 4;

pub fn send(outbound: &Outbound, consensus: &Consensus, rng: &mut impl Rng) {
    let liar = &outbound.liar_state;
    let Some(state) = liar.state.lock().clone() else { return };
    let honest = liar.honest();
    // A real signature, on something else.
    let other = Votes { validator: liar.me, verdicts: Vec::new() };
    let signature = Signed::new(&liar.validator_set, &liar.identity, other).signature;

    let votes = missing_votes(&state, &honest, rng).map(|body| Signed { body, signature });
    let mut entries: Vec<_> = votes.map(Entry::Votes).into_iter().collect();
    let due = |&validator: &_| Some((validator, *state.commitments_due(validator).first()?));
    let due: Vec<_> = honest.iter().filter_map(due).collect();
    for &(validator, number) in due.sample(rng, COMMITMENTS) {
        let body = TicketCommitment { validator, number, end: TicketSecret(rng.random()) };
        entries.push(Entry::Commitment(Box::new(Signed { body, signature })));
    }
    let real = state.pending().find_map(|block| Some(block.beacon?.signature));
    let beacon = |&height| Some(Entry::Beacon(Beacon { height, signature: real? }));
    entries.extend(state.awaited_beacons(&liar.validator_set).iter().filter_map(beacon));
    let open = state.pending().filter(|block| block.is_being_checked()).take(CERTIFICATES);
    let needed = liar.validator_set.thresholds().faulty() + 1;
    entries.extend(open.filter_map(|block| certificate(&state, block, needed)));

    let mut leaders = consensus.leaders(LEADERS);
    leaders.retain(|&leader| !liar.is_ally(leader));
    if !entries.is_empty() {
        let message = ConsensusMessage::Entries(entries).encode();
        outbound.links.send(To::Some(leaders), Lane::Log, message);
    }
}

/// It has the right shape, and its sum is a real signature on something else.
fn certificate(state: &State, block: &Pending, needed: usize) -> Option<Entry> {
    let counts = |&one: &_| state.has_ticket(one, block) && !state.is_disabled(one);
    let signers: Signers = block.holders.iter().filter(counts).take(needed).collect();
    let guess = |validator| Assignment { validator, secret: TicketSecret::ZERO };
    let assignments = signers.iter().map(guess).collect();
    let approvals = Approvals { serial: block.serial, signers, signature: block.beacon?.signature };
    Some(Entry::Certificate(ApprovalCertificate { approvals, assignments }))
}

/// What one of the `honest` validators who have not voted yet would say.
fn missing_votes(state: &State, honest: &[ValidatorIndex], rng: &mut impl Rng) -> Option<Votes> {
    let open: Vec<_> = state.pending().filter(|block| block.is_disputed()).collect();
    let owed = |&validator: &_| {
        let lacking = open.iter().filter(|block| !block.has_voted(validator));
        let verdicts: Vec<_> = lacking.map(|block| (block.serial, Verdict::Valid)).collect();
        (!verdicts.is_empty()).then_some(Votes { validator, verdicts })
    };
    honest.iter().filter_map(owed).collect::<Vec<_>>().choose(rng).cloned()
}
