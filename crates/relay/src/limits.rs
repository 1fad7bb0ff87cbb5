//! What a relay block may cost the validators who receive and verify it.

use std::ops::Add;

/// The most bytes that a relay block's entries may have.
pub const MAX_BLOCK_BYTES: usize = 1 << 20;

/// The most inclusions in one relay block. Each costs every validator a pairing.
pub const MAX_CANDIDATES: usize = 256;

/// The most signatures in one relay block, which take about 100 ms to verify.
pub const MAX_SIGNATURES: usize = 2048;

/// The most approval certificates in one relay block, which take about 200 ms to verify. It is more
/// than the inclusions, so that a backlog drains.
pub const MAX_SUMS: usize = 384;

/// What some entries take of a relay block, or a limit on that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub bytes: usize,
    pub signatures: usize,
    pub inclusions: usize,
    /// Sums of approvals, each of which costs every validator a pairing.
    pub sums: usize,
}

impl Load {
    /// Voters refuse a block that takes more.
    pub const MAX: Self = Self {
        bytes: MAX_BLOCK_BYTES,
        signatures: MAX_SIGNATURES,
        inclusions: MAX_CANDIDATES,
        sums: MAX_SUMS,
    };

    pub fn is_within(self, limit: Self) -> bool {
        self.bytes <= limit.bytes
            && self.signatures <= limit.signatures
            && self.inclusions <= limit.inclusions
            && self.sums <= limit.sums
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            signatures: self.signatures + other.signatures,
            inclusions: self.inclusions + other.inclusions,
            sums: self.sums + other.sums,
        }
    }
}
