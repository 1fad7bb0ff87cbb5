//! Which checks fetch their chunks together, so that each holder gets one request and gives one answer.

use super::priority::Owed;
use crate::{context::Context, scheduler::Share, wire::MOST_TOGETHER};
use std::collections::VecDeque;

/// With fewer holders to ask, a check's messages are too few to matter.
const LEAST_HOLDERS: usize = 32;

/// `first`, and those that it takes along from `waiting`. Each must be `admitted`.
///
/// A party's bundles all arrive at its end, so it has only what the link brings in about one round trip.
/// Disputes keep their order, since the end of one makes others moot.
pub fn gather(
    ctx: &Context,
    first: Owed,
    waiting: &mut VecDeque<Owed>,
    mut admitted: impl FnMut(&Owed) -> bool,
) -> Vec<Owed> {
    let bytes = |owed: &Owed| owed.pending.header.body.bundle_bytes as usize;
    let height = first.pending.height;
    let suits = |owed: &Owed| {
        owed.share == Share::Approval
            && owed.pending.height == height
            && !ctx.fetched_whole(bytes(owed))
    };
    if !suits(&first) || ctx.thresholds().data_chunks() < LEAST_HOLDERS {
        return vec![first];
    }
    let answer_bytes = ctx.policy.together_flights * ctx.policy.first_flight_bytes;
    let most_bytes = answer_bytes * ctx.thresholds().data_chunks();
    let most_bytes = most_bytes.min(ctx.policy.together_flights * ctx.link.window.bytes());
    let mut room = most_bytes.saturating_sub(bytes(&first));
    let mut party = vec![first];
    for owed in std::mem::take(waiting) {
        if party.len() < MOST_TOGETHER && suits(&owed) && bytes(&owed) <= room && admitted(&owed) {
            room -= bytes(&owed);
            party.push(owed);
        } else {
            waiting.push_back(owed);
        }
    }
    party
}
