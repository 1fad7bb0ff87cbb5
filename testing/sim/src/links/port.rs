//! One direction of one machine's link.

use super::Piece;
use lattice_net::Lane;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How the connections on one link share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Sharing {
    /// Equally, as in a drill.
    Fair,
    /// Each direction is one queue without a limit, as in a router with a deep buffer or a tunnel.
    Fifo,
}

/// Fair sharing is by self-clocked fair queueing.
pub struct Port<T> {
    /// Only with [`Sharing::Fifo`]. It then holds all pieces.
    one_queue: Option<VecDeque<Piece<T>>>,
    /// By peer, and then by lane.
    waiting: BTreeMap<usize, [VecDeque<Piece<T>>; 4]>,
    /// Each waiting peer, by how many bytes a busy peer will have had when its next piece is done.
    turns: BTreeSet<(usize, usize)>,
    served: usize,
    pub busy: bool,
}

impl<T> Port<T> {
    pub fn new(sharing: Sharing) -> Self {
        let one_queue = (sharing == Sharing::Fifo).then(VecDeque::new);
        Self { one_queue, waiting: BTreeMap::new(), turns: BTreeSet::new(), served: 0, busy: false }
    }

    pub fn push(&mut self, peer: usize, piece: Piece<T>) {
        if let Some(queue) = &mut self.one_queue {
            return queue.push_back(piece);
        }
        if !self.waiting.contains_key(&peer) {
            self.turns.insert((self.served + piece.bytes, peer));
        }
        self.waiting.entry(peer).or_default()[piece.route.lane as usize].push_back(piece);
    }

    pub fn pop(&mut self) -> Option<Piece<T>> {
        if let Some(queue) = &mut self.one_queue {
            return queue.pop_front();
        }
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
