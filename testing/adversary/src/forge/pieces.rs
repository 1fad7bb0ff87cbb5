//! False pieces that name an honest leader's block. Each is sound under a root of its own, so only a
//! rebuild can tell.

use crate::outbound::Outbound;
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind, Piece};
use lattice_erasure::Code;
use lattice_net::{Lane, To};
use lattice_protocol::{Digest, ValidatorIndex};

/// How many of the allies pick on each validator in a view. All of them would only slow the simulator.
const ALLIES_EACH: usize = 8;

/// Forges as soon as it hears of an honest proposal, and in answer to a pull.
pub fn hear(outbound: &Outbound, from: ValidatorIndex, lane: Lane, message: &[u8]) {
    let liar = &outbound.liar_state;
    if lane == Lane::Log {
        match ConsensusMessage::decode(message) {
            Some(ConsensusMessage::Piece { piece, .. }) if !liar.is_ally(from) => {
                *liar.piece.lock() = Some(piece);
            }
            Some(ConsensusMessage::WantBlock { block, .. }) => send(outbound, vec![from], 0, block),
            _ => {}
        }
    } else if lane == Lane::Engine
        && let Some(EngineMessage::Vote { vote, again: false }) = EngineMessage::decode(message)
        && let Some(About { view, kind: Kind::Notarize, payload: Some(block) }) = About::read(&vote)
        && liar.leader(view) == from
        && !liar.is_ally(from)
    {
        let shares = liar.allies.len().div_ceil(ALLIES_EACH);
        let share = (liar.place() + view as usize) % shares;
        let victims = liar.honest().into_iter().skip(share).step_by(shares).collect();
        send(outbound, victims, view, block);
    }
}

/// One piece that is a whole code, and so is rebuilt at once, and a real piece of an earlier block.
fn send(outbound: &Outbound, victims: Vec<ValidatorIndex>, view: u64, block: Digest) {
    let liar = &outbound.liar_state;
    let junk = Digest::of("junk", &(liar.me, liar.now_ms())).0;
    let encoding = Code::new(1, 1).encode(&junk);
    let (root, chunk) = (encoding.root(), encoding.chunk(0));
    let whole = Piece { view, block, root, block_bytes: junk.len() as u32, chunk };
    let earlier = liar.piece.lock().clone().filter(|piece| piece.block != block);
    let renamed = earlier.map(|piece| Piece { view, block, ..piece });
    for piece in renamed.into_iter().chain([whole]) {
        let message = ConsensusMessage::Piece { piece, relay: false }.encode();
        outbound.links.send(To::Some(victims.clone()), Lane::Log, message);
    }
}
