//! The messages that a backer gets.

use super::Backer;
use crate::{context::Context, wire::Message};
use lattice_protocol::ValidatorIndex;

impl Backer {
    pub fn on_message(&mut self, ctx: &mut Context, from: ValidatorIndex, message: Message) {
        match message {
            Message::AvailabilityVote(availability_vote) => {
                self.on_availability_vote(ctx, from, availability_vote)
            }
            Message::Backing(backing) => self.on_backing(ctx, from, backing),
            Message::Saved { saving, saved } => self.on_saved(ctx, from, saving, *saved),
            other => other.misrouted(),
        }
    }
}
