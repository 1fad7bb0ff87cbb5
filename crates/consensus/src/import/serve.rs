//! Answering peers that are missing something.

use super::{
    Done, Importer,
    block::Block,
    catch_up::{PIECE_BYTES, RUN_BYTES, RUN_HEIGHTS},
    pieces::Encoded,
    requests::{Request, Requests},
};
use crate::wire::ConsensusMessage;
use bytes::Bytes;
use lattice_net::{Runtime, To};
use lattice_protocol::{Digest, ValidatorIndex};
use std::collections::{BTreeSet, VecDeque};

/// A snapshot is offered for this long after it was made, and kept this long after its last use.
const SNAPSHOT_MS: u64 = 10_000;
/// So many blocks are kept in pieces for peers who pull them, for as long as a snapshot.
const MAX_ENCODED: usize = 4;

struct Offer {
    height: u64,
    bytes: Bytes,
    made_ms: u64,
    used_ms: u64,
}

pub struct BlockServer {
    requests: Requests,
    offer: Option<Offer>,
    /// The newest first, each with its digest and the time of its making.
    encoded: VecDeque<(Digest, Encoded, u64)>,
    /// Who waits for the snapshot that is being made.
    waiting: BTreeSet<ValidatorIndex>,
}

impl BlockServer {
    pub fn new(size: usize) -> Self {
        Self {
            requests: Requests::new(size),
            offer: None,
            encoded: VecDeque::new(),
            waiting: BTreeSet::new(),
        }
    }

    pub fn expire(&mut self, now_ms: u64) {
        self.offer.take_if(|offer| offer.used_ms.abs_diff(now_ms) > SNAPSHOT_MS);
        self.encoded.retain(|kept| kept.2.abs_diff(now_ms) <= SNAPSHOT_MS);
    }
}

impl<E: Runtime> Importer<E> {
    pub(super) fn on_request(&mut self, peer: ValidatorIndex, request: Request) {
        let fits = self.server.requests.add(peer, request);
        self.shared.counters.refused.inc_by(u64::from(!fits));
    }

    pub(super) fn serve(&mut self) {
        let now_ms = self.now_ms();
        while let Some((peer, request)) = self.server.requests.next(now_ms) {
            match request {
                Request::Block { block, piece } => self.serve_block(peer, block, piece),
                Request::Finals { from } => self.serve_finals(peer, from),
                Request::Snapshot { height, piece } => self.serve_snapshot(peer, height, piece),
            }
        }
        if let Some(due_ms) = self.server.requests.due_ms(now_ms) {
            self.wake_at(due_ms);
        }
    }

    fn answer(&mut self, peer: ValidatorIndex, message: &ConsensusMessage) {
        self.server.requests.charge(peer, borsh::object_length(message).unwrap_or(0) as u64);
        self.shared.send_consensus(To::One(peer), message);
    }

    pub(super) fn on_answer_read(&mut self, peer: ValidatorIndex, message: &ConsensusMessage) {
        self.server.requests.reading.remove(&peer);
        self.answer(peer, message);
    }

    fn serve_block(&mut self, peer: ValidatorIndex, digest: Digest, piece: u16) {
        let archive = self.shared.archive.clone();
        if self.server.encoded.iter().any(|kept| kept.0 == digest) {
            self.send_block_piece(peer, digest, piece);
        } else if let Some(node) = self.tree.get(&digest) {
            self.send_block(peer, &node.block.clone(), piece);
        } else if archive.has_block(digest) {
            self.server.requests.reading.insert(peer);
            let read = async move { Done::Requested(peer, archive.block(digest).await, piece) };
            self.jobs.push(Box::pin(read));
        }
    }

    pub(super) fn on_block_read(&mut self, peer: ValidatorIndex, bytes: Option<Bytes>, piece: u16) {
        self.server.requests.reading.remove(&peer);
        if let Some(block) = bytes.and_then(Block::read) {
            self.send_block(peer, &block, piece);
        }
    }

    fn send_block(&mut self, peer: ValidatorIndex, block: &Block, piece: u16) {
        let (policy, now_ms) = (&self.shared.policy, self.now_ms());
        if block.bytes.len() > policy.whole_block_bytes {
            // Whoever makes us encode a block pays as if we had sent all of it.
            self.server.requests.charge(peer, block.bytes.len() as u64);
            let encoded = Encoded::new(self.shared.validator_set.thresholds(), block);
            self.server.encoded.push_front((block.digest, encoded, now_ms));
            self.server.encoded.truncate(MAX_ENCODED);
            self.send_block_piece(peer, block.digest, piece);
        } else if usize::from(piece) < policy.pull_peers {
            // The asker may have been misled into a wide round, which must not bring it many copies.
            self.answer(
                peer,
                &ConsensusMessage::Block { block: block.bytes.clone(), relay: false },
            );
        }
    }

    fn send_block_piece(&mut self, peer: ValidatorIndex, block: Digest, index: u16) {
        let kept = self.server.encoded.iter().find(|kept| kept.0 == block);
        if let Some(piece) = kept.and_then(|kept| kept.1.piece(index.into())) {
            self.answer(peer, &ConsensusMessage::PulledPiece { block, piece });
        }
    }

    fn serve_finals(&mut self, peer: ValidatorIndex, from: u64) {
        self.server.requests.reading.insert(peer);
        let archive = self.shared.archive.clone();
        self.jobs.push(Box::pin(async move {
            let blocks = archive.run_of_certified(from, RUN_HEIGHTS, RUN_BYTES).await;
            Done::Answer(peer, ConsensusMessage::Finals { from, blocks })
        }));
    }

    fn serve_snapshot(&mut self, peer: ValidatorIndex, height: u64, piece: u32) {
        let now_ms = self.now_ms();
        let offer = self.server.offer.as_ref();
        // An old offer stays while it is being fetched, but nobody can keep it for ever.
        let fresh = offer.is_some_and(|offer| {
            let in_use = offer.used_ms.abs_diff(now_ms) < SNAPSHOT_MS / 5;
            offer.made_ms.abs_diff(now_ms) < SNAPSHOT_MS * if in_use { 6 } else { 1 }
        });
        if piece > 0 || fresh {
            let height = offer.filter(|_| piece == 0).map_or(height, |offer| offer.height);
            return self.send_piece(peer, height, piece);
        }
        if self.server.waiting.is_empty() {
            let tip = self.tree.tip.clone();
            self.work(move || Done::Offer(tip.height(), tip.to_snapshot().unwrap_or_default()));
        }
        self.server.waiting.insert(peer);
    }

    pub(super) fn on_offer(&mut self, height: u64, bytes: Bytes) {
        let now_ms = self.now_ms();
        self.server.offer = Some(Offer { height, bytes, made_ms: now_ms, used_ms: now_ms });
        for peer in std::mem::take(&mut self.server.waiting) {
            // Back into the queue, or all of them would be sent a piece outside the budget.
            self.on_request(peer, Request::Snapshot { height, piece: 0 });
        }
    }

    fn send_piece(&mut self, peer: ValidatorIndex, height: u64, piece: u32) {
        let now_ms = self.now_ms();
        let (mut pieces, mut bytes) = (0, Bytes::new());
        if let Some(offer) = self.server.offer.as_mut().filter(|offer| offer.height == height)
            && let Some(part) = offer.bytes.chunks(PIECE_BYTES).nth(piece as usize)
        {
            pieces = offer.bytes.len().div_ceil(PIECE_BYTES) as u32;
            (bytes, offer.used_ms) = (offer.bytes.slice_ref(part), now_ms);
        }
        self.answer(peer, &ConsensusMessage::Snapshot { height, piece, pieces, bytes });
    }
}
