//! Answering peers that are missing something.

use super::{
    block::Block,
    catch_up::{NEAR_HEIGHTS, RUN_BYTES, RUN_HEIGHTS},
    context::{Context, Done},
    offers::Offers,
    propagation::is_small,
    requests::{BYTES_PER_SECOND, Request, Requests},
    route::Shape,
    tree::Tree,
};
use crate::{budget::Budgets, wire::ConsensusMessage};
use bytes::Bytes;
use lattice_net::To;
use lattice_protocol::{Digest, ValidatorIndex};
use std::collections::{BTreeSet, VecDeque};

pub struct BlockServer {
    requests: Requests,
    offers: Offers,
    /// The last final blocks, which a peer that is only a little behind pulls by digest.
    finals: VecDeque<Block>,
    /// For pieces of the blocks in memory. A view may wait for those, so each peer has a budget that
    /// no other can use.
    piece_budgets: Budgets,
    /// Who waits for the snapshot that is being made.
    waiting: BTreeSet<ValidatorIndex>,
}

impl BlockServer {
    pub fn new(size: usize) -> Self {
        Self {
            requests: Requests::new(size),
            offers: Offers::default(),
            finals: VecDeque::new(),
            piece_budgets: Budgets::new(size, BYTES_PER_SECOND / size as u64),
            waiting: BTreeSet::new(),
        }
    }

    pub fn expire(&mut self, now_ms: u64) {
        self.offers.expire(now_ms);
    }

    pub fn keep_final(&mut self, block: Block) {
        self.finals.push_front(block);
        self.finals.truncate(NEAR_HEIGHTS as usize + 1);
    }

    pub fn on_request(&mut self, ctx: &mut Context, peer: ValidatorIndex, request: Request) {
        let fits = self.requests.add(peer, request);
        ctx.shared.counters.refused.inc_by(u64::from(!fits));
    }

    pub fn serve(&mut self, ctx: &mut Context, tree: &Tree) {
        let now_ms = ctx.now_ms;
        while let Some((peer, request)) = self.requests.next(now_ms) {
            match request {
                Request::Block { block, piece } => self.read_block(ctx, peer, block, piece),
                Request::Finals { from } => self.serve_finals(ctx, peer, from),
                Request::Snapshot { height, piece } => {
                    self.serve_snapshot(ctx, tree, peer, height, piece)
                }
            }
        }
        if let Some(due_ms) = self.requests.due_ms(now_ms) {
            ctx.wake_at(due_ms);
        }
    }

    fn answer(&mut self, ctx: &mut Context, peer: ValidatorIndex, message: &ConsensusMessage) {
        self.requests.charge(peer, borsh::object_length(message).unwrap_or(0) as u64);
        ctx.shared.send_consensus(To::One(peer), message);
    }

    pub fn on_answer_read(
        &mut self,
        ctx: &mut Context,
        peer: ValidatorIndex,
        message: &ConsensusMessage,
    ) {
        self.requests.reading.remove(&peer);
        self.answer(ctx, peer, message);
    }

    pub fn on_want_block(
        &mut self,
        ctx: &mut Context,
        tree: &Tree,
        peer: ValidatorIndex,
        digest: Digest,
        index: u16,
        others: u16,
    ) {
        let validator_set = &ctx.shared.validator_set;
        // Twice what is needed is usually enough. If only a third have the block, two rounds are.
        let enough = |block: &Block| {
            ctx.shared.policy.pull_peers.max(2 * Shape::of(validator_set, block.bytes.len()).needed)
        };
        let now_ms = ctx.now_ms;
        let unfinalized = tree.get(&digest).map(|node| &node.block);
        match unfinalized.or_else(|| self.finals.iter().find(|block| block.digest == digest)) {
            Some(block) if usize::from(others) >= enough(block) => {}
            Some(block) if self.piece_budgets.wait_ms(peer, now_ms) == 0 => {
                // A block that goes out whole has no relayers. If it was lost, only its leader has
                // any piece, and single pieces would not reach a quorum within the view.
                let (bytes, first) = (block.bytes.len(), usize::from(index));
                let is_whole = is_small(&ctx.shared, bytes);
                let count = if is_whole { Shape::of(validator_set, bytes).needed } else { 1 };
                for index in first..first + count {
                    let piece = block.piece(validator_set, index);
                    self.piece_budgets.charge(peer, piece.chunk.data.len() as u64);
                    let message = ConsensusMessage::Piece { piece, relay: false };
                    ctx.shared.send_consensus(To::One(peer), &message);
                }
            }
            Some(_) => _ = ctx.shared.counters.refused.inc(),
            None if ctx.shared.archive.has_block(digest) => {
                self.on_request(ctx, peer, Request::Block { block: digest, piece: index });
            }
            None => {}
        }
    }

    fn read_block(&mut self, ctx: &mut Context, peer: ValidatorIndex, digest: Digest, piece: u16) {
        self.requests.reading.insert(peer);
        let archive = ctx.shared.archive.clone();
        let read = async move { Done::Requested(peer, archive.block(digest).await, piece) };
        ctx.jobs.push(Box::pin(read));
    }

    pub fn on_block_read(
        &mut self,
        ctx: &mut Context,
        peer: ValidatorIndex,
        bytes: Option<Bytes>,
        piece: u16,
    ) {
        self.requests.reading.remove(&peer);
        if let Some(block) = bytes.and_then(Block::read) {
            // Whoever makes us encode a block pays as if we had sent all of it.
            self.requests.charge(peer, block.bytes.len() as u64);
            let piece = block.piece(&ctx.shared.validator_set, piece.into());
            self.answer(ctx, peer, &ConsensusMessage::Piece { piece, relay: false });
        }
    }

    fn serve_finals(&mut self, ctx: &mut Context, peer: ValidatorIndex, from: u64) {
        self.requests.reading.insert(peer);
        let archive = ctx.shared.archive.clone();
        ctx.jobs.push(Box::pin(async move {
            let blocks = archive.run_of_certified(from, RUN_HEIGHTS, RUN_BYTES).await;
            Done::Answer(peer, ConsensusMessage::Finals { from, blocks })
        }));
    }

    fn serve_snapshot(
        &mut self,
        ctx: &mut Context,
        tree: &Tree,
        peer: ValidatorIndex,
        height: u64,
        piece: u32,
    ) {
        // While one is being made, nobody begins on the one that it may push out.
        let offered = self.offers.height_to_begin(tree.tip.height(), ctx.now_ms);
        let offered = offered.filter(|_| self.waiting.is_empty());
        if let Some(height) = if piece > 0 { Some(height) } else { offered } {
            return self.send_piece(ctx, peer, height, piece);
        }
        if self.waiting.is_empty() {
            let tip = tree.tip.clone();
            ctx.work(move || Done::Offer(tip.height(), tip.to_snapshot().unwrap_or_default()));
        }
        self.waiting.insert(peer);
    }

    pub fn on_offer(&mut self, ctx: &mut Context, height: u64, bytes: Bytes) {
        self.offers.add(height, bytes, ctx.now_ms);
        for peer in std::mem::take(&mut self.waiting) {
            // Back into the queue, or all of them would be sent a piece outside the budget.
            self.on_request(ctx, peer, Request::Snapshot { height, piece: 0 });
        }
    }

    fn send_piece(&mut self, ctx: &mut Context, peer: ValidatorIndex, height: u64, piece: u32) {
        let (bytes, pieces) =
            self.offers.piece(peer, (height, piece), ctx.now_ms).unwrap_or_default();
        self.answer(ctx, peer, &ConsensusMessage::Snapshot { height, piece, pieces, bytes });
    }
}
