//! What validators 0 and 1 can send to the others.

use crate::{Packet, World};
use bytes::Bytes;
use lattice_adversary::Mutator;
use lattice_consensus::wire::ConsensusMessage;
use lattice_net::Lane;
use lattice_protocol::{Entry, RelayBlock, decode, encode};
use parking_lot::Mutex;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, sync::Arc};

/// Fresh examples kept of each kind of message.
const KEPT: usize = 12;

/// Real messages by lane and kind, so that rare kinds are mutated as often as common ones.
#[derive(Default)]
struct Corpus(BTreeMap<(Lane, u8), Vec<Bytes>>);

impl Corpus {
    fn keep(&mut self, lane: Lane, message: &Bytes) {
        let kept = self.0.entry((lane, message.first().copied().unwrap_or(0))).or_default();
        if kept.len() == KEPT {
            kept.remove(0);
        }
        kept.push(message.clone());
    }
}

pub struct Peers {
    corpus: Arc<Mutex<Corpus>>,
    mutators: [Mutator; 2],
}

impl Peers {
    pub fn new(world: &World) -> Self {
        let mut corpus = Corpus::default();
        // A run is too short for anyone to ask for a snapshot.
        let bytes = encode(&world.validator_set().genesis().params).into();
        corpus.keep(Lane::Log, &ConsensusMessage::WantSnapshot { height: 0, piece: 0 }.encode());
        corpus.keep(
            Lane::Log,
            &ConsensusMessage::Snapshot { height: 9, piece: 0, pieces: 1, bytes }.encode(),
        );
        let corpus = Arc::new(Mutex::new(corpus));
        let heard = corpus.clone();
        world.net().tap(move |_, lane, message| heard.lock().keep(lane, message));
        let mutator =
            |i: usize| Mutator::new(world.validator_set().clone(), &world.machines[i].keys);
        Self { corpus, mutators: [0, 1].map(mutator) }
    }

    pub fn send(&self, world: &mut World, rng: &mut ChaCha8Rng) {
        let Some(packet) = self.mutant(rng) else { return };
        let decodes = Mutator::decodes(packet.lane, &packet.bytes);
        // Only a leader can make validators apply entries, and its turns are few.
        if let Some(state) = world.handle(packet.to).map(|handle| handle.state())
            && let Some((time_ms, entries)) = proposal(&packet, state.time_ms())
        {
            let _ =
                state.apply(world.validator_set(), time_ms, &entries).map(|next| next.state.root());
            world.count("relay blocks", 1);
        }
        if world.net().inject(packet) {
            world.count(if decodes { "messages that decode" } else { "messages that do not" }, 1);
        }
    }

    fn mutant(&self, rng: &mut ChaCha8Rng) -> Option<Packet> {
        let corpus = self.corpus.lock();
        let (&(lane, _), kept) = corpus.0.iter().choose(rng)?;
        let (from, to, real) = (rng.random_range(0..2), rng.random_range(2..7), kept.choose(rng)?);
        let bytes = self.mutators[usize::from(from)].mutate(rng, lane, real, kept);
        Some(Packet { from, to, lane, bytes })
    }
}

fn proposal(packet: &Packet, now_ms: u64) -> Option<(u64, Vec<Entry>)> {
    match ConsensusMessage::decode(&packet.bytes).filter(|_| packet.lane == Lane::Log)? {
        ConsensusMessage::Entries(entries) => Some((now_ms, entries)),
        ConsensusMessage::Block(block) => {
            let RelayBlock { header, entries } = decode(&block).ok()?;
            // Voters apply nothing that is ahead of their clocks.
            Some((header.time_ms.clamp(now_ms, now_ms + 1000), entries))
        }
        _ => None,
    }
}
