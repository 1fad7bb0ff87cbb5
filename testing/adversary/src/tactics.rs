//! What a liar puts on the relay log of its own accord.

use crate::{Behaviour, liar::Mind, producer::has_wrong_head};
use lattice_protocol::{Entry, Serial, Tickets, Verdict};
use lattice_relay::{Pending, State};
use lattice_validator::Handle;
use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::{broadcast::error::RecvError, oneshot};

/// Moves made once for each block. The log sends each entry again for as long as it could count.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Move {
    Approve,
    Defend,
    Accuse,
    VoteBothWays,
}

/// Acts on each relay block as soon as it is final.
pub async fn pursue(mind: Arc<Mind>, handle: oneshot::Receiver<Handle>) {
    let Ok(handle) = handle.await else { return };
    let tickets = Tickets::new(mind.roster.clone(), &mind.keys, mind.me);
    let mut finalized = handle.subscribe();
    let mut made = BTreeSet::<(Serial, Move)>::new();
    while !matches!(finalized.recv().await, Err(RecvError::Closed)) {
        let state = handle.state();
        let before = mind.state.lock().replace(state.clone());
        if mind.will(Behaviour::ReplayNonces) {
            let first = before.map_or(state.height(), |before| before.height() + 1);
            crate::replay::collect_nonces(&mind, handle.log(), first..=state.height()).await;
        }
        made.retain(|(serial, _)| state.pending_at(*serial).is_some());
        for block in state.pending() {
            for next in [Move::Approve, Move::Defend, Move::Accuse, Move::VoteBothWays] {
                if is_due(&mind, &state, block, next) && made.insert((block.serial, next)) {
                    let entries = entries(&mind, &tickets, block, next);
                    entries.into_iter().for_each(|entry| handle.log().submit(entry));
                }
            }
        }
    }
}

fn is_due(mind: &Mind, state: &State, block: &Pending, next: Move) -> bool {
    let defends = mind.does(Behaviour::ApproveBlindly) && mind.is_allied(block);
    match next {
        // Without waiting for the beacon: the entries lie ready for when its tranche opens.
        Move::Approve => defends,
        // Defending a doomed block costs its standing, so not over a valid one that an ally accused.
        Move::Defend => {
            defends && block.dispute.as_ref().is_some_and(|one| !mind.is_ally(one.accuser))
        }
        // The allies take turns by serial, so that no two waste their one dispute on one block.
        // An accusation needs no beacon and no check, so it beats the approvals to the log.
        Move::Accuse => {
            let turn = block.serial.checked_rem(mind.allies.len() as u64);
            mind.does(Behaviour::FalseDispute)
                && turn.is_some_and(|turn| mind.allies[turn as usize] == mind.me)
                && block.dispute.is_none()
                && !has_wrong_head(&block.header.body)
                && state.may_accuse(mind.me)
        }
        Move::VoteBothWays => mind.does(Behaviour::DoubleVote) && block.is_disputed(),
    }
}

fn entries(mind: &Mind, tickets: &Tickets, block: &Pending, next: Move) -> Vec<Entry> {
    match next {
        Move::Approve => vec![
            Entry::Claim(Box::new(tickets.claim(block.serial))),
            Entry::Approval(tickets.approval(block.serial)),
        ],
        Move::Defend => vec![mind.vote(block, Verdict::Valid)],
        Move::Accuse => vec![mind.vote(block, Verdict::Invalid)],
        Move::VoteBothWays => {
            vec![mind.vote(block, Verdict::Valid), mind.vote(block, Verdict::Invalid)]
        }
    }
}
