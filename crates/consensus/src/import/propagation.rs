//! How a proposed block is pushed to everybody: directly, whole through relayers, or in pieces.
//!
//! Blocks are not signed. A block is let in if its leader sent it or named its digest, or if the
//! engine asks for that digest. Any other waits for a few views, in case the leader's vote is only
//! a little behind it. Each peer may send one thing in each view, so junk cannot fill memory.

use super::{
    Done, Importer,
    block::Block,
    pieces::{Collection, Encoded, prove, shape_of},
    route::{Route, Shape},
};
use crate::wire::{ConsensusMessage, Piece};
use bytes::Bytes;
use lattice_net::{Runtime, To};
use lattice_protocol::{Digest, Signers, Thresholds, ValidatorIndex};
use std::collections::BTreeMap;

/// A leader with no more peers than this sends each of them the whole block.
const FEW_PEERS: usize = 8;
/// What is pushed for a view is taken if that view is this near to ours.
pub const NEAR_VIEWS: u64 = 4;
/// It is passed on only if the view is this near, so that few leaders can use our link at once.
const RELAY_VIEWS: u64 = 2;

/// What has been pushed to us for one view.
#[derive(Default)]
struct Arrival {
    route: Option<Route>,
    senders: Signers,
    /// The digest of the block that the leader says is coming in pieces.
    announced: Option<Digest>,
    pieces: Collection,
    unvouched: Vec<Block>,
}

impl Arrival {
    fn route(&mut self, thresholds: Thresholds, view: u64) -> &Route {
        self.route.get_or_insert_with(|| Route::new(thresholds, view))
    }
}

#[derive(Default)]
pub struct Propagation(BTreeMap<u64, Arrival>);

impl Propagation {
    pub fn is_announced(&self, digest: Digest) -> bool {
        self.0.values().any(|arrival| arrival.announced == Some(digest))
    }

    /// Whether this block was announced, and its leader has sent more than the announcement.
    pub fn has_pieces(&self, digest: Digest) -> bool {
        self.0.values().any(|one| one.announced == Some(digest) && !one.pieces.is_empty())
    }

    pub fn take_unvouched(&mut self, digest: Digest) -> Option<Block> {
        self.0.values_mut().find_map(|arrival| {
            let place = arrival.unvouched.iter().position(|block| block.digest == digest)?;
            Some(arrival.unvouched.swap_remove(place))
        })
    }
}

impl<E: Runtime> Importer<E> {
    pub(super) fn push(&mut self, block: &Block) {
        let (thresholds, view) = (self.shared.validator_set.thresholds(), block.header.view);
        let (peers, bytes) = (thresholds.size() - 1, block.bytes.len());
        let whole = |relay| ConsensusMessage::Block { block: block.bytes.clone(), relay };
        if peers <= FEW_PEERS || peers * bytes <= self.shared.policy.direct_block_bytes {
            self.shared.send_consensus(To::Others, &whole(false));
        } else if bytes <= self.shared.policy.whole_block_bytes {
            let relayers = self.pick_relayers(Shape::whole(thresholds), view).concat();
            // The next leader must not depend on a relayer.
            let next = self.shared.schedule.lock().open_turns(1).pop().map(|(_, leader)| leader);
            let next = next.filter(|next| *next != self.shared.me && !relayers.contains(next));
            self.shared.send_consensus(To::Some(relayers), &whole(true));
            self.shared.send_consensus(To::Some(next.into_iter().collect()), &whole(false));
        } else {
            let shape = Shape::coded(thresholds, bytes);
            let (relayers, shared) = (self.pick_relayers(shape, view), &self.shared);
            shared.send_consensus(
                To::Others,
                &ConsensusMessage::Coming { view, block: block.digest },
            );
            let encoded = Encoded::new(thresholds, block);
            for (index, piece) in (0..).map_while(|index| encoded.piece(index)).enumerate() {
                let to = relayers.iter().filter_map(|group| group.get(index).copied());
                shared.send_consensus(To::Some(to.collect()), &ConsensusMessage::Piece(piece));
            }
        }
    }

    /// For each group, its first candidates that seem to be up.
    fn pick_relayers(&self, shape: Shape, view: u64) -> Vec<Vec<ValidatorIndex>> {
        let route = Route::new(self.shared.validator_set.thresholds(), view);
        let (schedule, state) = (self.shared.schedule.lock(), &self.tree.tip.state);
        let pick = |group| {
            let others = route.candidates(shape, group).filter(|&peer| peer != self.shared.me);
            let mut others: Vec<_> = others.collect();
            others
                .sort_by_cached_key(|&peer| (!schedule.seems_live(peer), state.is_disabled(peer)));
            others.truncate(shape.relayers);
            others
        };
        (0..shape.groups).map(pick).collect()
    }

    /// What has come for `view` if that is near, and its leader.
    fn arrival(&mut self, view: u64) -> Option<(&mut Arrival, ValidatorIndex)> {
        let schedule = self.shared.schedule.lock();
        let is_near = |view: u64| view.abs_diff(schedule.view()) <= NEAR_VIEWS;
        self.propagation.0.retain(|&view, _| is_near(view));
        is_near(view).then(|| (self.propagation.0.entry(view).or_default(), schedule.leader(view)))
    }

    /// If `from` may still send us something of this shape for `view`: whether it is the leader.
    fn hears(&mut self, from: ValidatorIndex, view: u64, shape: Shape) -> Option<bool> {
        let (thresholds, me) = (self.shared.validator_set.thresholds(), self.shared.me);
        let (arrival, leader) = self.arrival(view)?;
        let has_part = from == leader || arrival.route(thresholds, view).may_relay(shape, from, me);
        let heard = has_part && !arrival.senders.contains(from);
        heard.then(|| {
            arrival.senders.insert(from);
            from == leader
        })
    }

    /// Passes the leader's message on to our group, if we are among its possible relayers.
    fn relay(&mut self, view: u64, shape: Shape, message: &ConsensusMessage) {
        let (thresholds, me) = (self.shared.validator_set.thresholds(), self.shared.me);
        let timely = view.abs_diff(self.shared.schedule.lock().view()) <= RELAY_VIEWS;
        let Some((arrival, leader)) = self.arrival(view).filter(|_| timely) else { return };
        let route = arrival.route(thresholds, view);
        if route.may_relay(shape, me, me) {
            let members = route.members(shape, route.group_of(shape, me));
            let mut members: Vec<_> =
                members.filter(|&peer| peer != leader && peer != me).collect();
            // Relayers begin with different members, so that they do not all meet on one link.
            let first = usize::from(me) % members.len().max(1);
            members.rotate_left(first);
            self.shared.counters.relayed.inc();
            self.shared.send_consensus(To::Some(members), message);
        }
    }

    pub(super) fn on_block(&mut self, from: ValidatorIndex, bytes: Bytes, relay: bool) {
        let Some(header) = Block::peek(&bytes) else { return };
        if !relay && self.pulls.awaits(header.digest()) {
            self.admit(bytes);
            return;
        }
        let (view, shape) = (header.view, Shape::whole(self.shared.validator_set.thresholds()));
        let is_small = bytes.len() <= self.shared.policy.whole_block_bytes;
        let Some(from_leader) = self.hears(from, view, shape) else { return };
        let block = (from_leader || is_small).then(|| Block::read(bytes)).flatten();
        let Some(block) = block else { return };
        if from_leader && relay && is_small {
            self.relay(
                view,
                shape,
                &ConsensusMessage::Block { block: block.bytes.clone(), relay: false },
            );
        }
        self.on_pushed(block, from_leader);
    }

    pub(super) fn on_coming(&mut self, from: ValidatorIndex, view: u64, digest: Digest) {
        if let Some((arrival, leader)) = self.arrival(view)
            && from == leader
        {
            arrival.announced.get_or_insert(digest);
        }
    }

    pub(super) fn on_block_piece(&mut self, from: ValidatorIndex, piece: Piece) {
        let view = piece.view;
        let Some(shape) = shape_of(self.shared.validator_set.thresholds(), &piece) else { return };
        let Some(from_leader) = self.hears(from, view, shape) else { return };
        if !from_leader && self.propagation.0[&view].pieces.had_enough(&piece) {
            return;
        }
        let Some(chunk) = prove(shape, &piece) else { return };
        if from_leader {
            self.relay(view, shape, &ConsensusMessage::Piece(piece.clone()));
        }
        let Some((arrival, _)) = self.arrival(view) else { return };
        if let Some(rebuild) = arrival.pieces.add(shape, &piece, chunk) {
            self.work(move || {
                let block = rebuild().filter(|block| block.header.view == view);
                block.map_or(Done::Nothing, |block| Done::Rebuilt(Box::new(block)))
            });
        }
    }

    pub(super) fn on_pushed(&mut self, block: Block, from_leader: bool) {
        let (view, digest) = (block.header.view, block.digest);
        if from_leader || self.propagation.is_announced(digest) || self.pulls.awaits(digest) {
            self.size_limit.note_block(&self.shared, view, block.bytes.len());
            self.take_in(block);
        } else if let Some((arrival, _)) = self.arrival(view) {
            arrival.unvouched.push(block);
        }
    }
}
