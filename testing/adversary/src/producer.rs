//! Invalid blocks that colluding backers will back.
//!
//! Producers and validators need no channel of their own to conspire: each flaw is a fixed
//! function of the block, so a colluder recognises it by computing the same.

use bytes::Bytes;
use lattice_erasure::{Code, Encoding};
use lattice_protocol::{Digest, Head, Header, KeySigned, SignedHeader, SigningKey, ValidatorSet};

/// Signs `honest` with a head that the rules do not give.
pub fn wrong_head(validator_set: &ValidatorSet, key: &SigningKey, honest: Header) -> SignedHeader {
    KeySigned::new(validator_set, key, Header { head: agreed_head(&honest), ..honest })
}

/// Signs `honest` with the root of [`spoiled`] chunks. Its head is right, so only encoding the
/// bundle again shows the flaw.
pub fn bad_encoding(
    validator_set: &ValidatorSet,
    key: &SigningKey,
    honest: Header,
    bundle: &[u8],
) -> SignedHeader {
    let chunk_root = Digest(spoiled(validator_set, bundle).root());
    KeySigned::new(validator_set, key, Header { chunk_root, ..honest })
}

/// The chunks of `bundle` with the last one changed. They are no codeword, yet nearly every set of
/// them, and the data chunks above all, decodes to the bundle.
pub fn spoiled(validator_set: &ValidatorSet, bundle: &[u8]) -> Encoding {
    let code =
        Code::new(validator_set.thresholds().size(), validator_set.thresholds().data_chunks());
    let mut shards = code.encode(bundle).shards().to_vec();
    if let Some(last) = shards.last_mut() {
        *last = last.iter().map(|byte| !byte).collect::<Bytes>();
    }
    Encoding::from_shards(shards)
}

/// Whether [`wrong_head`] made this header.
pub(crate) fn has_wrong_head(header: &Header) -> bool {
    header.head == agreed_head(header)
}

fn agreed_head(header: &Header) -> Head {
    Head(Digest::of("colluders' head", &(header.parent, header.chunk_root)).0)
}
