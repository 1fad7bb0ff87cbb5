//! One relay block: building it, and checking it.

use super::route::Shape;
use crate::wire::Piece;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::telemetry::metrics::Counter;
use lattice_erasure::Encoding;
use lattice_protocol::{Digest, Entry, RelayBlock, RelayHeader, ValidatorSet, decode, encode};
use lattice_relay::{Event, MAX_BLOCK_BYTES, Pool, Ruled, State};
use std::{
    io,
    sync::{Arc, OnceLock},
};

/// With room for the header.
pub const MAX_ENCODED_BYTES: usize = MAX_BLOCK_BYTES + 1024;

/// An encoded block whose entries match its header. It may still be invalid.
#[derive(Clone)]
pub struct Block {
    pub digest: Digest,
    pub header: RelayHeader,
    pub bytes: Bytes,
    entries: Bytes,
    /// Made when first needed, and shared by the clones.
    pieces: Arc<OnceLock<Encoding>>,
}

/// What a valid block did.
pub struct Outcome {
    pub state: Arc<State>,
    pub events: Vec<Event>,
    pub ruled: Vec<Ruled>,
}

impl From<lattice_relay::Applied> for Outcome {
    fn from(applied: lattice_relay::Applied) -> Self {
        Self { state: Arc::new(applied.state), events: applied.events, ruled: applied.ruled }
    }
}

/// Bytes that are an encoding already.
struct Encoded<'a>(&'a [u8]);

impl BorshSerialize for Encoded<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

impl Block {
    /// Only the header, which is enough to tell whether the rest is worth hashing.
    pub fn peek(mut bytes: &[u8]) -> Option<RelayHeader> {
        RelayHeader::deserialize(&mut bytes).ok()
    }

    pub fn read(bytes: Bytes) -> Option<Self> {
        let mut rest = &bytes[..];
        let header = RelayHeader::deserialize(&mut rest).ok()?;
        // The same as `RelayBlock::entries_hash`, without decoding.
        let intact = bytes.len() <= MAX_ENCODED_BYTES
            && Digest::of("entries", &Encoded(rest)) == header.entries;
        let entries = bytes.slice_ref(rest);
        intact.then(|| Self {
            digest: header.digest(),
            header,
            bytes,
            entries,
            pieces: Arc::default(),
        })
    }

    pub fn entries(&self) -> Option<Vec<Entry>> {
        decode(&self.entries).ok()
    }

    /// Everybody who holds the block makes the same pieces. `index` wraps around.
    pub fn piece(&self, validator_set: &ValidatorSet, index: usize) -> Piece {
        let code = Shape::of(validator_set, self.bytes.len()).code();
        let pieces = self.pieces.get_or_init(|| code.encode_shared(self.bytes.clone()));
        Piece {
            view: self.header.view,
            block: self.digest,
            root: pieces.root(),
            block_bytes: self.bytes.len() as u32,
            chunk: pieces.chunk(index % code.chunks()),
        }
    }

    pub fn build(
        pool: &Pool,
        (parent, state): (Digest, &State),
        view: u64,
        now_ms: u64,
    ) -> (Self, Outcome) {
        let time_ms = now_ms.max(state.time_ms() + 1);
        let (entries, applied) = pool.build(state, time_ms);
        let applied = applied.in_view(view);
        let header = RelayHeader {
            height: state.height() + 1,
            view,
            parent,
            time_ms,
            entries: RelayBlock::entries_hash(&entries),
            state: applied.state.root(),
            rulings: applied.rulings_root(),
        };
        let block = Self::read(encode(&RelayBlock { header, entries }).into());
        (block.expect("the pool keeps to the size limit"), applied.into())
    }

    /// `None` if the block is not valid on top of `parent`.
    pub fn apply(
        &self,
        validator_set: &ValidatorSet,
        parent: &State,
        mismatches: &Counter,
    ) -> Option<Outcome> {
        let header = &self.header;
        if header.height != parent.height() + 1 || header.time_ms <= parent.time_ms() {
            return None;
        }
        let entries = self.entries()?;
        let applied = parent
            .apply(validator_set, header.time_ms, &entries)
            .inspect_err(|why| tracing::warn!(view = header.view, "invalid relay block: {why}"))
            .ok()?
            .in_view(header.view);
        let (state, rulings) = (applied.state.root(), applied.rulings_root());
        if (state, rulings) != (header.state, header.rulings) {
            mismatches.inc();
            tracing::error!(
                height = header.height,
                view = header.view,
                "a relay block claims state root {} and rulings root {}, but its entries give \
                 {state} and {rulings}. Either its leader lies, or it runs other software than \
                 this validator; if this happens with most leaders, this validator is the odd one",
                header.state,
                header.rulings,
            );
            return None;
        }
        Some(applied.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic, telemetry::metrics::MetricsExt};
    use lattice_relay::testing::Net;

    #[test]
    fn a_root_that_differs_is_counted() {
        deterministic::Runner::default().start(async |context| {
            let (net, mismatches) = (Net::new(4, 1), context.counter("mismatches", "Roots"));
            let pool = Pool::new(net.validator_set.clone());
            let (block, _) = Block::build(&pool, (Digest::ZERO, &net.state), 1, 0);
            let after = |change: fn(&mut RelayHeader)| {
                let mut block = block.clone();
                change(&mut block.header);
                (
                    block.apply(&net.validator_set, &net.state, &mismatches).is_some(),
                    mismatches.get(),
                )
            };
            assert_eq!(after(|_| {}), (true, 0));
            assert_eq!(after(|header| header.state.0[0] ^= 1), (false, 1));
            assert_eq!(after(|header| header.rulings.0[0] ^= 1), (false, 2));
        });
    }
}
