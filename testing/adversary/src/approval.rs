//! How a liar misbehaves as a checker and as a collector.

use crate::{Behaviour, outbound::Outbound};
use lattice_net::{Lane, To};
use lattice_policy::{Config, assignment};
use lattice_protocol::{Approval, Assignment, SeatNumber, Tickets, ValidatorIndex, encode};
use lattice_relay::{Pending, State};
use lattice_validator::wire::Message;

/// A liar's delays are this coarse.
const TICK_MS: u64 = 100;

impl Outbound {
    /// A liar that holds its approvals back shows their tickets instead, so that it is counted on.
    pub fn send_approvals(&self, to: To, mut all: Vec<(SeatNumber, Approval)>) {
        let liar = &self.liar_state;
        let is_allied = |seat| {
            let state = liar.state.lock();
            state.as_ref().and_then(|s| s.seated(seat)).is_some_and(|b| liar.is_allied(b))
        };
        if liar.does(Behaviour::TrickleForgeries) {
            for (_, one) in all.iter_mut().filter(|(seat, _)| !is_allied(*seat)) {
                one.signature = one.signature.negated().unwrap_or(one.signature);
            }
        }
        let holds_back = liar.does(Behaviour::NoShow) || liar.does(Behaviour::LateApproval);
        let (prompt, held): (Vec<_>, Vec<_>) = all.into_iter().partition(|(seat, _)| {
            !holds_back || liar.does(Behaviour::ApproveBlindly) && is_allied(*seat)
        });
        if !prompt.is_empty() {
            self.send_message(to.clone(), &Message::Approvals(prompt));
        }
        if held.is_empty() {
            return;
        }
        let ticket = |(seat, one): &(_, Approval)| (*seat, one.assignment.clone());
        self.send_message(to.clone(), &Message::Assignments(held.iter().map(ticket).collect()));
        if !liar.does(Behaviour::NoShow) {
            let due_ms = liar.now_ms() + Config::default().no_show_least_ms - TICK_MS;
            self.send_at(due_ms, to, Lane::Duty, encode(&Message::Approvals(held)).into());
        }
    }

    /// Calls whoever shows a ticket, for every block.
    pub fn over_call(&self, from: ValidatorIndex, all: &[(SeatNumber, Assignment)]) {
        let seats = all.iter().map(|(seat, _)| *seat).collect();
        self.send_message(To::One(from), &Message::Calls(seats));
    }

    /// Gives the block's newest collectors an approval, whatever its tranche, and without a check.
    pub fn approve_blindly(&self, tickets: &Tickets, state: &State, block: &Pending) {
        let Some(draw) = block.draw() else { return };
        let thresholds = self.liar_state.validator_set.thresholds();
        let collectors = assignment::candidates(thresholds, &draw, team(state, block));
        let (liar, assignment) = (&self.liar_state, tickets.assignment(&draw));
        let approval = Approval::new(&liar.validator_set, &liar.keys, &block.id, assignment);
        self.send_message(
            To::Some(collectors),
            &Message::Approvals(vec![(block.seat.number, approval)]),
        );
    }

    fn send_message(&self, to: To, message: &Message) {
        self.links.send(to, message.lane(), encode(message).into());
    }
}

pub fn team(state: &State, block: &Pending) -> u64 {
    assignment::team(&Config::default(), state.age_ms(block))
}
