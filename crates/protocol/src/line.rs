//! A block's lasting name.
//!
//! An id covers a block's encoding, rules and envelope, so the same body can come to have several.
//! A line covers only the bodies of a block and its ancestors. It leaves out the head too: other rules
//! or another envelope can give the same body another head, and it has been applied all the same.

use crate::{BlockId, Digest, Head, Header, Mail, Tip, digest::hex_bytes};

hex_bytes!(
    /// A running hash of a chain's bodies. A body is a bundle without its envelope.
    Line,
    32
);

impl Line {
    /// The line of a child with this body.
    pub fn then(self, body: &[u8]) -> Self {
        self.then_hash(Mail::hash_of(body))
    }

    /// The same, from [`Mail::hash_of`] the body.
    pub fn then_hash(self, body: Digest) -> Self {
        Self(Digest::of("line", &(self, body)).0)
    }

    pub(crate) fn zero() -> Self {
        Self::ZERO
    }

    pub(crate) fn is_zero(&self) -> bool {
        *self == Self::ZERO
    }
}

impl Tip {
    /// Where a line begins: before a chain's first block, or at its last block of versions 1 to 3.
    pub fn start(number: u64, id: BlockId, head: Head) -> Self {
        Self { number, id, head, line: Line(Digest::of("line start", &(number, id, head)).0) }
    }
}

impl Header {
    /// The line that follows from its parent's and this bundle (R1). A header with mail states the
    /// hash of its body, and R21 holds it to that.
    pub fn line_of(&self, bundle: &[u8]) -> Line {
        let body = self.mail.as_ref().map_or_else(|| Mail::hash_of(bundle), |mail| mail.body);
        self.parent_line.then_hash(body)
    }

    /// This header, with the line that its `bundle` has after `parent_line`.
    #[must_use]
    pub fn lined(self, parent_line: Line, bundle: &[u8]) -> Self {
        let header = Self { parent_line, ..self };
        Self { line: header.line_of(bundle), ..header }
    }
}
