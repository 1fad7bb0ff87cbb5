//! One direction of one machine's link.

use super::Piece;
use lattice_net::Lane;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// It shares the link by self-clocked fair queueing.
pub struct Port<T> {
    /// By peer, and then by lane.
    waiting: BTreeMap<usize, [VecDeque<Piece<T>>; 4]>,
    /// Each waiting peer, by how many bytes a busy peer will have had when its next piece is done.
    turns: BTreeSet<(usize, usize)>,
    served: usize,
    pub busy: bool,
}

impl<T> Port<T> {
    pub fn new() -> Self {
        Self { waiting: BTreeMap::new(), turns: BTreeSet::new(), served: 0, busy: false }
    }

    pub fn push(&mut self, peer: usize, piece: Piece<T>) {
        if !self.waiting.contains_key(&peer) {
            self.turns.insert((self.served + piece.bytes, peer));
        }
        self.waiting.entry(peer).or_default()[piece.route.lane as usize].push_back(piece);
    }

    pub fn pop(&mut self) -> Option<Piece<T>> {
        let (served, peer) = self.turns.pop_first()?;
        self.served = served;
        let lanes = self.waiting.get_mut(&peer)?;
        let piece = lanes.iter_mut().find_map(VecDeque::pop_front);
        match lanes.iter().find_map(VecDeque::front) {
            Some(next) => _ = self.turns.insert((served + next.bytes, peer)),
            None => _ = self.waiting.remove(&peer),
        }
        piece
    }

    pub fn queue(&self, peer: usize, lane: Lane) -> impl Iterator<Item = &Piece<T>> {
        self.waiting.get(&peer).into_iter().flat_map(move |lanes| &lanes[lane as usize])
    }
}
