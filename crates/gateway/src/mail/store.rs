//! The folder `mail` of the data directory, which serves all epochs. Each file ends in a checksum.
//!
//! | file | holds |
//! |---|---|
//! | `mailbox` | the number of the newest final block that was seen, and its mailbox |
//! | `in/SENDER.NUMBER` | a letter that begins with that message, until a final block has taken it |
//! | `in/SENDER.anchor` | a later proof for that sender's letters |
//! | `out/NUMBER` | the letters of the chain's own final block, until their receivers have taken them |

use super::Held;
use crate::disk::{Disk, DiskError, at, unsealed};
use borsh::BorshDeserialize;
use lattice_mail::{Letter, Mailbox};
use lattice_protocol::{ChainName, decode, encode};
use parking_lot::Mutex;
use std::{
    fs,
    io::ErrorKind::NotFound,
    path::{Path, PathBuf},
};

/// Each with its receiver.
pub(super) type Sent = Vec<(ChainName, Letter)>;

pub(super) struct Store {
    root: PathBuf,
    /// The number in `mailbox`.
    number: Mutex<u64>,
}

/// What a damaged file held is fetched again, if the network still has it.
fn read<T: BorshDeserialize>(path: &Path) -> Result<Option<T>, DiskError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == NotFound => return Ok(None),
        bytes => bytes.map_err(at(path))?,
    };
    let value = unsealed(&bytes).and_then(|bytes| decode(bytes).ok());
    if value.is_none() {
        tracing::warn!(path = %path.display(), "a damaged file is ignored");
    }
    Ok(value)
}

impl Store {
    pub fn in_directory(data: &Path) -> Self {
        Self { root: data.join("mail"), number: Mutex::default() }
    }

    pub fn load(&self, disk: &Disk) -> Result<Held, DiskError> {
        let (number, mailbox) = read(&self.root.join("mailbox"))?.unwrap_or_default();
        let mut held = Held { number, mailbox, ..Held::default() };
        *self.number.lock() = number;
        let mut letters = Vec::new();
        for path in self.list(disk, "in")? {
            letters.extend(read::<Letter>(&path)?);
        }
        // A backup that was copied over the folder can bring letters that overlap.
        letters.sort_by_key(|letter| letter.numbers().start);
        for letter in letters {
            let pile = held.piles.entry(letter.sender().clone()).or_default();
            if letter.messages.is_empty() {
                pile.anchor = Some(letter.into());
            } else {
                pile.add(&letter, 0, usize::MAX);
            }
        }
        for path in self.list(disk, "out")? {
            held.note_sent(&read(&path)?.unwrap_or_default());
        }
        Ok(held)
    }

    /// Files that a crash left half written are removed.
    fn list(&self, disk: &Disk, folder: &str) -> Result<Vec<PathBuf>, DiskError> {
        let (folder, mut whole) = (self.root.join(folder), Vec::new());
        let entries = match fs::read_dir(&folder) {
            Err(error) if error.kind() == NotFound => return Ok(whole),
            entries => entries.map_err(at(&folder))?,
        };
        for entry in entries {
            match entry.map_err(at(&folder))?.path() {
                path if path.extension() == Some(lattice_files::UNFINISHED.as_ref()) => {
                    disk.remove(&path)?
                }
                path if path.is_file() => whole.push(path),
                _ => {}
            }
        }
        Ok(whole)
    }

    /// Without a number, that of the sender's anchor.
    pub fn letter_path(&self, from: &ChainName, first: Option<u64>) -> PathBuf {
        self.root.join(format!("in/{from}.{}", first.map_or("anchor".into(), |it| it.to_string())))
    }

    pub fn sent_path(&self, block: u64) -> PathBuf {
        self.root.join(format!("out/{block}"))
    }

    pub fn keep_letter(&self, disk: &Disk, letter: &Letter) -> Result<(), DiskError> {
        disk.write(&self.letter_path(letter.sender(), letter.numbers().min()), &encode(letter))
    }

    pub fn keep_block(
        &self,
        disk: &Disk,
        block: u64,
        mailbox: &Mailbox,
        sent: &Sent,
    ) -> Result<(), DiskError> {
        if !sent.is_empty() {
            disk.write(&self.sent_path(block), &encode(sent))?;
        }
        let mut number = self.number.lock();
        if block > *number {
            disk.write(&self.root.join("mailbox"), &encode(&(block, mailbox)))?;
            *number = block;
        }
        Ok(())
    }

    pub fn sent(&self, block: u64, to: &ChainName) -> Result<Option<Letter>, DiskError> {
        let sent: Sent = read(&self.sent_path(block))?.unwrap_or_default();
        Ok(sent.into_iter().find(|(receiver, _)| receiver == to).map(|(_, letter)| letter))
    }
}

impl Held {
    pub fn note_sent(&mut self, sent: &Sent) {
        for (to, letter) in sent {
            let block = letter.source.finality.header().number;
            self.sent.entry(to.clone()).or_default().insert(block, letter.numbers());
        }
    }
}
