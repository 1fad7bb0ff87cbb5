//! What a message would weigh if its bundle were not scaled down.

use crate::{FastMap, Packet};
use lattice_erasure::Code;
use lattice_net::Lane;
use lattice_protocol::{BlockId, Thresholds};
use lattice_validator::wire::Message;

pub struct FullSize {
    code: Code,
    scale: usize,
    /// Chunks are padded, so a small one times the scale would be far too much.
    chunk_bytes: FastMap<BlockId, usize>,
}

impl FullSize {
    pub fn new(thresholds: Thresholds, scale: usize) -> Self {
        let code = Code::new(thresholds.size(), thresholds.data_chunks());
        Self { code, scale, chunk_bytes: FastMap::default() }
    }

    pub fn of(&mut self, Packet { lane, bytes, .. }: &Packet) -> usize {
        if self.scale == 1 || *lane != Lane::Bulk {
            return bytes.len();
        }
        let (block, chunks) = match Message::parse(bytes) {
            Ok(Message::ChunkDelivery(delivery)) => {
                let (header, block) = (&delivery.header.body, delivery.header.body.id());
                let full = self.code.chunk_len(header.bundle_bytes as usize * self.scale);
                self.chunk_bytes.insert(block, full);
                (block, vec![delivery.chunk])
            }
            Ok(Message::Chunk { block, chunk }) => (block, vec![chunk]),
            Ok(Message::Parcel { block, chunks }) => (block, chunks),
            Ok(Message::Stock { header, chunks }) => (header.id(), chunks),
            Ok(Message::Rebuilt { record, chunk }) => (record.header.body.id(), vec![chunk]),
            Ok(Message::Proofs(_) | Message::Pages(_)) => return bytes.len(),
            // Counting all of it means that a new kind of message cannot look cheaper than it is.
            _ => return bytes.len() * self.scale,
        };
        let small: usize = chunks.iter().map(|chunk| chunk.data.len()).sum();
        let full = self.chunk_bytes.get(&block).map_or(small * self.scale, |it| it * chunks.len());
        bytes.len() - small + full
    }
}
