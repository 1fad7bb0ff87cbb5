//! Who meets in a folder. The founders of a plan do, and so do the validators of a stopped epoch.

use super::Plan;
use lattice_protocol::{Digest, PublicKey, Thresholds, ValidatorIndex};

pub trait Roll: Sync {
    /// Names the meeting. Every letter is signed for it.
    fn fingerprint(&self) -> Digest;
    fn thresholds(&self) -> Thresholds;
    fn identity(&self, index: ValidatorIndex) -> Option<PublicKey>;

    /// No larger file is read.
    fn most_file_bytes(&self) -> u64 {
        super::folder::MAX_FILE_BYTES
    }
}

impl Roll for Plan {
    fn fingerprint(&self) -> Digest {
        self.fingerprint()
    }

    fn thresholds(&self) -> Thresholds {
        self.thresholds()
    }

    fn identity(&self, index: ValidatorIndex) -> Option<PublicKey> {
        self.cards().get(usize::from(index)).map(|card| card.identity)
    }
}
