//! What a message would weigh if its bundle were not scaled down.

use crate::{FastMap, Packet};
use bytes::Bytes;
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
        self.of_bulk(bytes)
    }

    fn of_bulk(&mut self, bytes: &Bytes) -> usize {
        let (block, chunk) = match Message::parse(bytes) {
            Ok(Message::ChunkDelivery(delivery)) => {
                let (header, block) = (&delivery.header.body, delivery.header.body.id());
                let full = self.code.chunk_len(header.bundle_bytes as usize * self.scale);
                self.chunk_bytes.insert(block, full);
                (block, delivery.chunk)
            }
            Ok(Message::Chunk { block, chunk }) => (block, chunk),
            Ok(Message::Chunks(all)) => {
                let frame = bytes.len() - all.iter().map(Vec::len).sum::<usize>();
                return frame + all.into_iter().map(|one| self.of_bulk(&one.into())).sum::<usize>();
            }
            Ok(Message::Rebuilt { record, chunk }) => (record.header.body.id(), chunk),
            Ok(Message::Proofs(_) | Message::Pages(_)) => return bytes.len(),
            // Counting all of it means that a new kind of message cannot look cheaper than it is.
            _ => return bytes.len() * self.scale,
        };
        let full = self.chunk_bytes.get(&block).copied().unwrap_or(chunk.data.len() * self.scale);
        bytes.len() - chunk.data.len() + full
    }
}
