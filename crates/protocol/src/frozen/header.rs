//! The bytes of a block's header. Each version has only added to them.
//!
//! Old headers lie inside proofs, letters, archives and signatures. They keep their bytes and their
//! ids, so none of those needs a second type.

use crate::{BlockId, ChainName, Digest, Head, Header, Line, Mail, PartCount, Statement};
use borsh::{
    BorshDeserialize, BorshSchema, BorshSerialize,
    schema::{Declaration, Definition},
};
use std::{collections::BTreeMap, io};

/// All that version 1 has.
#[derive(BorshSerialize, BorshDeserialize, BorshSchema)]
struct HeaderStart {
    chain: ChainName,
    number: u64,
    parent: BlockId,
    parent_head: Head,
    head: Head,
    rules: Digest,
    bundle_bytes: u32,
    chunk_root: Digest,
}

#[derive(BorshSerialize, BorshDeserialize, BorshSchema)]
struct HeaderBytes {
    start: HeaderStart,
    cpu_ms: Option<u32>,
    parts: PartCount,
    end: HeaderEnd,
}

/// The first two are the optional mail of versions 2 and 3.
#[derive(BorshSerialize, BorshDeserialize, BorshSchema)]
enum HeaderEnd {
    Old,
    OldWithMail(Box<Mail>),
    Lined { parent_line: Line, line: Line, mail: Option<Box<Mail>> },
}

impl Header {
    /// Whether it is of versions 1 to 3, which have no lines. No such header extends a tip.
    pub fn is_old(&self) -> bool {
        self.parent_line.is_zero() && self.line.is_zero()
    }

    /// The hash of its bytes. An old header that states nothing beyond version 1's fields has the id
    /// of that version.
    pub fn id(&self) -> BlockId {
        let bytes = HeaderBytes::from(self);
        let hash = match &bytes {
            HeaderBytes { start, cpu_ms: None, parts: PartCount::ONE, end: HeaderEnd::Old } => {
                Digest::of(Self::KIND, start)
            }
            _ => Digest::of(Self::KIND, &bytes),
        };
        BlockId(hash.0)
    }
}

impl From<&Header> for HeaderBytes {
    fn from(header: &Header) -> Self {
        let Header { number, parent, parent_head, head, rules, bundle_bytes, chunk_root, .. } =
            *header;
        let Header { cpu_ms, parts, parent_line, line, .. } = *header;
        let (chain, mail) = (header.chain.clone(), header.mail.clone());
        let start = HeaderStart {
            chain,
            number,
            parent,
            parent_head,
            head,
            rules,
            bundle_bytes,
            chunk_root,
        };
        let end = if header.is_old() {
            mail.map_or(HeaderEnd::Old, HeaderEnd::OldWithMail)
        } else {
            HeaderEnd::Lined { parent_line, line, mail }
        };
        Self { start, cpu_ms, parts, end }
    }
}

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        HeaderBytes::from(self).serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let HeaderBytes { start, cpu_ms, parts, end } = HeaderBytes::deserialize_reader(reader)?;
        let (parent_line, line, mail) = match end {
            HeaderEnd::Old => (Line::ZERO, Line::ZERO, None),
            HeaderEnd::OldWithMail(mail) => (Line::ZERO, Line::ZERO, Some(mail)),
            // An old header would have two encodings.
            HeaderEnd::Lined { parent_line: Line::ZERO, line: Line::ZERO, .. } => {
                return Err(io::Error::other("a header's lines are both zero"));
            }
            HeaderEnd::Lined { parent_line, line, mail } => (parent_line, line, mail),
        };
        Ok(Self {
            chain: start.chain,
            number: start.number,
            parent: start.parent,
            parent_head: start.parent_head,
            head: start.head,
            rules: start.rules,
            bundle_bytes: start.bundle_bytes,
            chunk_root: start.chunk_root,
            cpu_ms,
            parts,
            parent_line,
            line,
            mail,
        })
    }
}

impl BorshSchema for Header {
    fn add_definitions_recursively(definitions: &mut BTreeMap<Declaration, Definition>) {
        HeaderBytes::add_definitions_recursively(definitions);
    }

    fn declaration() -> Declaration {
        HeaderBytes::declaration()
    }
}
