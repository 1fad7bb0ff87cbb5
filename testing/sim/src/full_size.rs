//! What a message would weigh if its bundle were not scaled down.

use crate::{FastMap, Packet};
use lattice_erasure::Code;
use lattice_net::Lane;
use lattice_protocol::{BlockId, Thresholds};
use lattice_validator::wire::Message;

pub struct FullSize {
    code: Code,
    scale: usize,
    /// Chunks are padded, so a small one times the scale would be far too much. These are both sizes.
    chunk_bytes: FastMap<BlockId, [usize; 2]>,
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
        let (block, data) = match Message::parse(bytes) {
            Ok(Message::ChunkDelivery(delivery)) => {
                let (header, block) = (&delivery.header.body, delivery.header.body.id());
                let sizes = [1, self.scale]
                    .map(|it| self.code.chunk_len(header.bundle_bytes as usize * it));
                self.chunk_bytes.insert(block, sizes);
                (block, delivery.chunk.data)
            }
            Ok(Message::Chunk { block, chunk }) => (block, chunk.data),
            Ok(Message::Parcel { block, run }) => (block, run.data),
            Ok(Message::Stock { header, run, .. }) => (header.id(), run.data),
            Ok(Message::Rebuilt { record, chunk }) => (record.header.body.id(), chunk.data),
            Ok(Message::Proofs(_) | Message::Pages(_)) => return bytes.len(),
            // Counting all of it means that a new kind of message cannot look cheaper than it is.
            _ => return bytes.len() * self.scale,
        };
        let [small, full] = self.chunk_bytes.get(&block).copied().unwrap_or([1, self.scale]);
        bytes.len() - data.len() + data.len() * full / small
    }
}
