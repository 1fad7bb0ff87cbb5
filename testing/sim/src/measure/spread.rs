//! How long each relay block took from its leader to the last honest vote for it.

use bytes::Bytes;
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::RelayHeader;
use std::{collections::BTreeMap, fmt};

/// The table has a row for the blocks up to each of these sizes, in KiB.
const SIZES: [usize; 6] = [4, 16, 96, 256, 512, 1025];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Proposal {
    pub bytes: usize,
    sent_ms: u64,
    /// Honest votes to notarize it, and how long the last one took.
    pub votes: usize,
    pub took_ms: u64,
}

/// By view.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Proposals(pub BTreeMap<u64, Proposal>);

impl Proposals {
    /// To be shown every message that an honest validator sends.
    pub fn watch(&mut self, now_ms: u64, lane: Lane, message: &Bytes) -> Option<()> {
        if lane == Lane::Log {
            let (view, bytes) = match ConsensusMessage::decode(message)? {
                ConsensusMessage::Block(block) => {
                    let header: RelayHeader =
                        borsh::BorshDeserialize::deserialize(&mut &block[..]).ok()?;
                    (header.view, block.len())
                }
                ConsensusMessage::Piece { piece, .. } => (piece.view, piece.block_bytes as usize),
                _ => return None,
            };
            self.0.entry(view).or_insert(Proposal { bytes, sent_ms: now_ms, votes: 0, took_ms: 0 });
        } else if lane == Lane::Engine
            && let EngineMessage::Vote { vote, again: false } = EngineMessage::decode(message)?
        {
            let about = About::read(&vote).filter(|about| about.kind == Kind::Notarize)?;
            let proposal = self.0.get_mut(&about.view)?;
            (proposal.votes, proposal.took_ms) = (proposal.votes + 1, now_ms - proposal.sent_ms);
        }
        Some(())
    }
}

impl fmt::Display for Proposals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:32}{:>8}{:>8}{:>8}", "proposal to last vote, ms", "blocks", "p50", "max")?;
        for (row, most) in SIZES.into_iter().enumerate() {
            let is_in_row = |one: &&Proposal| {
                SIZES.iter().position(|size| one.bytes <= size << 10) == Some(row)
            };
            let mut times: Vec<_> = self.0.values().filter(is_in_row).map(|p| p.took_ms).collect();
            times.sort_unstable();
            if let Some(max) = times.last() {
                let (name, median) = (format!("  up to {most} KiB"), times[times.len() / 2]);
                writeln!(f, "{name:32}{:8}{median:8}{max:8}", times.len())?;
            }
        }
        let sizes = || self.0.values().map(|one| one.bytes);
        let (all, largest) = (sizes().sum::<usize>() / 1000, sizes().max().unwrap_or(0) / 1000);
        writeln!(f, "those relay blocks have {all} kB in all, and the largest {largest}\n")
    }
}
