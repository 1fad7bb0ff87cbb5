//! One direction of one machine's link.

use super::Piece;
use crate::FastMap;
use lattice_net::Lane;
use slab::Slab;
use std::{cmp::Reverse, collections::BinaryHeap, iter::successors, mem::replace};

/// How the connections on one link share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Sharing {
    /// Equally, as in a drill.
    Fair,
    /// Each direction is one queue without a limit, as in a router with a deep buffer or a tunnel.
    Fifo,
}

/// Where the first and the last piece of a queue are, unless it is empty.
type Ends = Option<[u32; 2]>;

struct Queued<T> {
    piece: Piece<T>,
    next: Option<u32>,
}

/// Fair sharing is by self-clocked fair queueing.
pub struct Port<T> {
    sharing: Sharing,
    /// All queues are lists in one place. A large run would otherwise mostly wait for memory.
    pieces: Slab<Queued<T>>,
    /// By peer, and then by lane.
    waiting: FastMap<u16, [Ends; 4]>,
    /// Each waiting peer, by how many bytes a busy peer will have had when its next piece is done.
    turns: BinaryHeap<Reverse<(u64, u16)>>,
    served: u64,
    pub busy: bool,
}

/// With [`Sharing::Fifo`], all pieces wait in this peer's first lane.
const EVERYBODY: u16 = u16::MAX;

impl<T> Port<T> {
    pub fn new(sharing: Sharing) -> Self {
        let (pieces, waiting, turns) = Default::default();
        Self { sharing, pieces, waiting, turns, served: 0, busy: false }
    }

    pub fn push(&mut self, peer: u16, piece: Piece<T>) {
        let (peer, lane) = match self.sharing {
            Sharing::Fair => (peer, piece.route.lane as usize),
            Sharing::Fifo => (EVERYBODY, 0),
        };
        let lanes = self.waiting.entry(peer).or_insert_with(|| {
            self.turns.push(Reverse((self.served + u64::from(piece.bytes), peer)));
            Default::default()
        });
        let place = self.pieces.insert(Queued { piece, next: None }) as u32;
        match &mut lanes[lane] {
            Some([_, last]) => self.pieces[replace(last, place) as usize].next = Some(place),
            empty => *empty = Some([place; 2]),
        }
    }

    pub fn pop(&mut self) -> Option<Piece<T>> {
        let Reverse((served, peer)) = self.turns.pop()?;
        self.served = served;
        let lanes = self.waiting.get_mut(&peer)?;
        let ends = lanes.iter_mut().find(|ends| ends.is_some())?;
        let [first, last] = (*ends)?;
        let Queued { piece, next } = self.pieces.remove(first as usize);
        *ends = next.map(|next| [next, last]);
        match lanes.iter().flatten().next() {
            Some(&[next, _]) => {
                let bytes = self.pieces[next as usize].piece.bytes;
                self.turns.push(Reverse((served + u64::from(bytes), peer)));
            }
            None => _ = self.waiting.remove(&peer),
        }
        Some(piece)
    }

    pub fn queue(&self, peer: u16, lane: Lane) -> impl Iterator<Item = &Piece<T>> {
        let at = |place: u32| &self.pieces[place as usize];
        let ends = self.waiting.get(&peer).and_then(|lanes| lanes[lane as usize]);
        successors(ends.map(|[first, _]| at(first)), move |one| one.next.map(at))
            .map(|one| &one.piece)
    }
}
