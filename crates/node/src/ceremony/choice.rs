//! Keeping a choice of logs within everybody's reach.
//!
//! A leader who cheats can delete its choice once that has won. A copy from each voter would take
//! 23 GB at 600 founders. So each posts one chunk of an erasure code before it votes, and the honest
//! voters of any quorum have posted enough to rebuild it.

use super::{Folder, Roll};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_erasure::Code;
use lattice_protocol::{Digest, ValidatorIndex, decode, encode};
use std::{collections::BTreeMap, io};

/// How the names of chunks' files begin.
pub const CHUNK: &str = "chunk-";

/// Names a choice, and proves its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChoiceId {
    pub(super) root: Digest,
    pub(super) len: u32,
}

fn code(roll: &dyn Roll) -> Code {
    Code::new(roll.thresholds().size(), roll.thresholds().data_chunks())
}

impl ChoiceId {
    fn of(roll: &dyn Roll, choice: &[u8]) -> Self {
        Self { root: Digest(code(roll).root(choice)), len: choice.len() as u32 }
    }

    /// Posts `choice` whole.
    pub fn offer(roll: &dyn Roll, folder: &Folder, choice: &[u8]) -> io::Result<Self> {
        let id = Self::of(roll, choice);
        folder.add(&id.whole_name(), choice)?;
        Ok(id)
    }

    /// The name and the bytes of the chunk of `choice` that `founder` posts.
    pub fn chunk(
        self,
        roll: &dyn Roll,
        choice: &[u8],
        founder: ValidatorIndex,
    ) -> (String, Vec<u8>) {
        (self.chunk_name(), encode(&code(roll).encode(choice).chunk(founder.into())))
    }

    /// The choice, if somebody has posted it whole.
    pub fn whole(self, roll: &dyn Roll, folder: &Folder) -> io::Result<Option<Vec<u8>>> {
        let fits = |bytes: &Vec<u8>| bytes.len() == self.len as usize;
        let mut files = folder.named(&self.whole_name())?.map(|(_, bytes)| bytes);
        Ok(files.find(|bytes| fits(bytes) && Self::of(roll, bytes) == self))
    }

    /// The choice, whole or from its chunks. A quorum must have vouched for its length.
    pub fn fetch(self, roll: &dyn Roll, folder: &Folder) -> io::Result<Option<Vec<u8>>> {
        if let Some(choice) = self.whole(roll, folder)? {
            return Ok(Some(choice));
        }
        let (code, root, len) = (code(roll), &self.root.0, self.len as usize);
        let files = folder.named(&self.chunk_name())?;
        let proven =
            files.filter_map(|(_, bytes)| code.prove(root, len, decode(&bytes).ok()?).ok());
        let mut chunks = BTreeMap::new();
        for chunk in proven {
            chunks.insert(chunk.index, chunk);
            if chunks.len() == code.data_chunks() {
                break;
            }
        }
        Ok(code.rebuild(root, len, &Vec::from_iter(chunks.into_values())).ok().map(Vec::from))
    }

    fn whole_name(self) -> String {
        format!("choice-{}", self.root)
    }

    fn chunk_name(self) -> String {
        format!("{CHUNK}{}", self.root)
    }
}
