//! The version of everything that is stored or sent. `docs/formats.md` says where each is written.
//!
//! Raise a version whenever its bytes, or their meaning, change after a release. The golden vectors
//! show when that is.

use serde::Deserialize;

/// The protocol itself: ids, signed statements, the state and its rules. The genesis hash covers
/// it, and every signature covers the genesis hash. This software runs only the newest version. It
/// reads the others to verify their proofs, and to take their chains over.
pub const GENESIS: Format = Format::new("genesis", 5).reading_from(2);
/// The first version of the genesis whose headers have lines, and whose blocks have quick proofs.
pub const LINES_SINCE: u8 = 4;
/// The proofs of its networks still verify. Nothing else of this software runs with one.
pub const FIRST_GENESIS: Format = Format::new("genesis", 1);
/// Version 1 has a header without lines.
pub const PROOF: Format = Format::new("proof", 2).reading_from(1);
/// It shares its numbers with [`PROOF`], so that the version tells the kind.
pub const QUICK_PROOF: Format = Format::new("quick proof", 3);
pub const ANY_PROOF: Format = Format::new("proof", QUICK_PROOF.version).reading_from(PROOF.oldest);
pub const KEY_FILE: Format = Format::new("key file", 1);
/// Its cards.
pub const CEREMONY: Format = Format::new("ceremony", 2);
/// A plan has the version of the genesis that it founds. Every letter is signed for a plan.
pub const PLAN: Format = Format::new("plan", GENESIS.version);
/// The handshake, and every message between validators.
pub const MESH: Format = Format::new("peer protocol", 5);
/// One of version 4 gets this number when it is opened, since its envelopes may then have receipts.
pub const GATEWAY_DISK: Format = Format::new("gateway's data directory", 5).reading_from(4);
pub const GATEWAY_ARCHIVE: Format = Format::new("gateway's archive", 1);
pub const VOTE_RECORD: Format = Format::new("record of votes", 1);
pub const RELAY_ARCHIVE: Format = Format::new("archive of relay blocks", 5);
pub const SNAPSHOT: Format = Format::new("snapshot", 5);
pub const CHUNKS: Format = Format::new("store of chunks", 4);
pub const RECORDS: Format = Format::new("store of records", 5);
pub const VERDICTS: Format = Format::new("store of verdicts", 2);
pub const QUICK_VOTES: Format = Format::new("store of quick votes", 1);
pub const UNTAKEN: Format = Format::new("file of untaken messages", 1);
pub const RULINGS: Format = Format::new("archive of rulings", 4);

/// A format, and the version of it that this software writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    pub name: &'static str,
    pub version: u8,
    /// The lowest that it reads.
    pub oldest: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the {} has format version {found}, and this software reads only {}; \
     if it is the right file, use a release of that version",
    format.name, format.readable()
)]
pub struct UnknownVersion {
    pub format: Format,
    pub found: u64,
}

impl Format {
    const fn new(name: &'static str, version: u8) -> Self {
        Self { name, version, oldest: version }
    }

    const fn reading_from(self, oldest: u8) -> Self {
        Self { oldest, ..self }
    }

    fn readable(self) -> String {
        match self {
            Self { oldest, version, .. } if oldest == version => format!("version {version}"),
            Self { oldest, version, .. } => format!("versions {oldest} to {version}"),
        }
    }

    pub fn check(self, found: impl Into<u64>) -> Result<(), UnknownVersion> {
        let found = found.into();
        (u64::from(self.oldest)..=self.version.into())
            .contains(&found)
            .then_some(())
            .ok_or(UnknownVersion { format: self, found })
    }

    /// Checks a JSON object's `version`. Do this before parsing it, as another version may have any
    /// shape. What names no version passes, so that the parser can say what is wrong with it.
    pub fn check_json(self, json: &[u8]) -> Result<(), UnknownVersion> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u64,
        }
        serde_json::from_slice(json).map_or(Ok(()), |Versioned { version }| self.check(version))
    }
}
