//! Counts what a validator sends, by lane and by kind of message.
//!
//! A message's first byte is its variant's number. The names come from the message types, so a new
//! kind of message is counted without a change here.

use crate::wire::Message;
use bytes::Bytes;
use commonware_runtime::{
    Metrics,
    telemetry::metrics::{Counter, MetricsExt},
};
use lattice_consensus::wire::{ConsensusMessage, EngineMessage};
use lattice_net::{Lane, Links, To};
use lattice_protocol::ValidatorIndex;
use std::sync::Arc;
use strum::VariantNames;

struct Counted {
    links: Arc<dyn Links>,
    others: usize,
    /// By lane, and then by variant.
    tallies: [Vec<Tally>; Lane::ALL.len()],
}

struct Tally {
    messages: Counter,
    bytes: Counter,
}

/// Each recipient's copy counts, whether or not the mesh later drops it.
pub fn counted(context: &impl Metrics, links: Arc<dyn Links>, validators: usize) -> Arc<dyn Links> {
    let tallies = Lane::ALL.map(|lane| {
        let kinds = match lane {
            Lane::Engine => EngineMessage::VARIANTS,
            Lane::Log => ConsensusMessage::VARIANTS,
            Lane::Duty | Lane::Bulk => Message::VARIANTS,
        };
        let lane = format!("{lane:?}").to_lowercase();
        let tally = |kind| {
            let context =
                context.child("sent").with_attribute("lane", &lane).with_attribute("kind", kind);
            Tally {
                messages: context.counter("messages", "Messages sent, once for each recipient"),
                bytes: context.counter("bytes", "Their bytes, without the mesh's framing"),
            }
        };
        kinds.iter().map(tally).collect()
    });
    Arc::new(Counted { links, others: validators - 1, tallies })
}

impl Links for Counted {
    fn send(&self, to: To, lane: Lane, message: Bytes) {
        let copies = match &to {
            To::One(_) => 1,
            To::Some(peers) => peers.len(),
            To::Others => self.others,
        };
        let tallies = &self.tallies[lane as usize];
        if let Some(tally) = message.first().and_then(|&kind| tallies.get(usize::from(kind))) {
            tally.messages.inc_by(copies as u64);
            tally.bytes.inc_by((copies * message.len()) as u64);
        }
        self.links.send(to, lane, message);
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        self.links.connected(peer)
    }
}
