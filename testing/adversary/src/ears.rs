//! What a liar lets its validator hear.

use crate::{
    Behaviour,
    mouth::{Mouth, is_finalize},
};
use bytes::Bytes;
use lattice_consensus::wire::{EngineMessage, LogMessage, Shown};
use lattice_net::{Inbox, Lane, Runtime, To};
use lattice_protocol::{ValidatorIndex, decode};
use lattice_validator::wire::Message;
use std::sync::Arc;
use tokio::sync::mpsc;

/// When this many wait, the liar stops reading, as its validator has.
const WAITING: usize = 16;

pub fn wrap(context: impl Runtime, mouth: Arc<Mouth>, lane: Lane, mut inbox: Inbox) -> Inbox {
    let listens =
        [Behaviour::Censor, Behaviour::DoubleVote, Behaviour::Garbage, Behaviour::NeverFinalize];
    if !listens.into_iter().any(|behaviour| mouth.mind.will(behaviour)) {
        return inbox;
    }
    let (passed, wrapped) = mpsc::channel(WAITING);
    context.spawn(move |_| async move {
        while let Some((from, message)) = inbox.recv().await {
            if let Some(message) = hear(&mouth, from, lane, message)
                && passed.send((from, message)).await.is_err()
            {
                return;
            }
        }
    });
    wrapped
}

fn hear(mouth: &Mouth, from: ValidatorIndex, lane: Lane, message: Bytes) -> Option<Bytes> {
    let mind = &mouth.mind;
    if mind.will(Behaviour::Garbage) {
        mind.scraps.lock().keep(lane, &message);
    }
    // Shown the votes that were forged in its name, its validator would fence itself (R12).
    if lane == Lane::Engine
        && let Some(EngineMessage::Shown(Shown { newest, .. })) = EngineMessage::decode(&message)
    {
        return Some(EngineMessage::Shown(Shown { newest, ..Shown::default() }).encode());
    }
    // Its validator would add its own vote to the others', and publish the certificate.
    if lane == Lane::Engine && mind.does(Behaviour::NeverFinalize) && is_finalize(&message) {
        return None;
    }
    if !mind.is_ally(from) {
        return if mind.does(Behaviour::Censor) { censor(lane, message) } else { Some(message) };
    }
    // An allied leader's two proposals each get this liar's votes.
    if lane == Lane::Engine
        && from != mind.me
        && let Some(double) = mouth.double()
        && let Some(EngineMessage::Vote { vote, again: false }) = EngineMessage::decode(&message)
    {
        let votes = double.second(from, &vote).into_iter().flatten();
        votes.for_each(|vote| mouth.links.send(To::Others, lane, vote));
    }
    Some(message)
}

/// Drops what an honest peer sent to it as leader, collector or fellow backer. The validator still
/// hears enough to follow the log, and so keeps its turns.
fn censor(lane: Lane, message: Bytes) -> Option<Bytes> {
    let dropped = match lane {
        Lane::Engine => matches!(EngineMessage::decode(&message)?, EngineMessage::Vote { .. }),
        Lane::Log => match LogMessage::decode(&message)? {
            LogMessage::Block { block, .. } => {
                return Some(LogMessage::Block { block, forward: Vec::new() }.encode());
            }
            other => matches!(other, LogMessage::Entries(_)),
        },
        Lane::Duty => matches!(
            decode(&message).ok()?,
            Message::Share(_) | Message::Beacon(_) | Message::Backing(_)
        ),
        Lane::Bulk => false,
    };
    (!dropped).then_some(message)
}
