//! The folder `mail` of the data directory, which serves all epochs. Each file ends in a checksum.
//!
//! | file | holds |
//! |---|---|
//! | `mailboxes/NUMBER` | the number of the newest final block that was seen, and its mailbox |
//! | `mailbox` | the same from version 2, until there is a newer one |
//! | `offered/NUMBER` | the same from a backup that may be another chain's |
//! | `mailboxes/NUMBER-ROOT`, `offered/NUMBER-ROOT` | a backup's, if its name was taken |
//! | `in/SENDER.NUMBER` | a letter that begins with that message, until a final block has taken it |
//! | `in/SENDER.anchor` | a later proof for that sender's letters |
//! | `spare/SENDER.FIRST-END` | a letter with those messages that is in no pile, until they are taken |
//! | `out/NUMBER` | the letters of the chain's own final block, until their receivers have taken them |
//! | `out/NUMBER-ID` | those of the envelope `unproven/NUMBER-ID` that the tip has proven |
//! | `unproven/NUMBER-ID` | the envelope of a block that may be final, until the tip has decided on its messages |
//! | `senders` | those of the last start, and the former ones whose letters are not offered |
//! | `tallies` | how far each sender's messages are counted |

use super::{Held, merge::add_received, removed::Removed, tally::Tallies};
use crate::folder::{DiskError, Folder, at, block_named, unsealed};
use borsh::BorshDeserialize;
use bytes::Bytes;
use lattice_mail::{Letter, Mailbox, Spares};
use lattice_protocol::{BlockId, ChainName, decode, encode};
use parking_lot::Mutex;
use std::{
    fs,
    io::ErrorKind::NotFound,
    ops::Range,
    path::{Path, PathBuf},
};

pub(crate) const OFFERED: &str = "offered";

/// Each with its receiver.
pub(super) type Sent = Vec<(ChainName, Letter)>;

/// Where the letters in a file of `out` have come from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Origin {
    /// They are all that the final block with this number has sent.
    Final(u64),
    /// The block may have been dropped, and any final blocks may have sent them, among others.
    Envelope((u64, BlockId)),
}

pub(super) struct Store {
    root: PathBuf,
    /// Writers of one file take turns by it.
    mailboxes: Mutex<Mailboxes>,
}

/// Each has a name of its own, so a backup that is copied over the folder replaces no newer one.
#[derive(Default)]
struct Mailboxes {
    newest: u64,
    files: Vec<PathBuf>,
}

/// What a damaged file held is fetched again, if the network still has it.
pub(super) fn read<T: BorshDeserialize>(path: &Path) -> Result<Option<T>, DiskError> {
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

/// For what a start can do without. The network is asked for it, and the file is left as it is.
fn if_readable<T: BorshDeserialize>(path: &Path) -> Option<T> {
    read(path).inspect_err(|error| tracing::error!(%error, "a file is passed over")).ok()?
}

fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

impl Store {
    pub fn in_directory(data: &Path) -> Self {
        Self { root: data.join("mail"), mailboxes: Mutex::default() }
    }

    pub fn load(&self, disk: &Folder) -> Result<Held, DiskError> {
        let mut held = Held::default();
        let mut files = self.list(disk, "mailboxes")?;
        files.push(self.root.join("mailbox"));
        for path in &files {
            if let Some(newer) = if_readable::<(u64, Mailbox)>(path).filter(|it| it.0 > held.number)
            {
                (held.number, held.mailbox) = newer;
            }
        }
        *self.mailboxes.lock() = Mailboxes { newest: held.number, files };
        for path in self.list(disk, OFFERED)? {
            held.offered.extend(if_readable::<(u64, Mailbox)>(&path).map(|it| it.1));
        }
        let mut letters = Vec::new();
        for path in self.list(disk, "in")? {
            letters.extend(if_readable::<Letter>(&path));
        }
        // A backup that was copied over the folder can bring letters that overlap.
        letters.sort_by_key(|letter| letter.numbers().start);
        for letter in letters {
            let pile = held.piles.entry(letter.sender().clone()).or_default();
            if letter.messages.is_empty() {
                pile.anchor = Some(letter.into());
            } else if let Some(part) = pile.add(&letter, 0, usize::MAX)
                && part.numbers() != letter.numbers()
            {
                // Its file may go with the part that has that file's name.
                add_received(
                    (*part).clone(),
                    &self.letter_path(part.sender(), part.numbers().min()),
                )?;
            }
        }
        for path in self.list(disk, "out")? {
            let whole = name(&path).parse().ok().map(Origin::Final);
            let Some(origin) = whole.or(block_named(&path).map(Origin::Envelope)) else { continue };
            held.note_reading(origin, self.all_sent(origin));
        }
        held.unproven
            .extend(self.list(disk, "unproven")?.iter().filter_map(|path| block_named(path)));
        Ok(held)
    }

    /// Files that a crash left half written are removed.
    fn list(&self, disk: &Folder, folder: &str) -> Result<Vec<PathBuf>, DiskError> {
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

    pub fn spare_path(&self, from: &ChainName, numbers: &Range<u64>) -> PathBuf {
        self.root.join(format!("spare/{from}.{}-{}", numbers.start, numbers.end))
    }

    /// By their names alone. Damage shows when one is needed.
    pub fn spares(&self, disk: &Folder) -> Result<Spares, DiskError> {
        let mut all = Spares::default();
        for path in self.list(disk, "spare")? {
            let parts = || {
                let (from, numbers) = name(&path).split_once('.')?;
                let (first, end) = numbers.split_once('-')?;
                Some((from.parse().ok()?, first.parse().ok()?..end.parse().ok()?))
            };
            if let Some((from, numbers)) = parts() {
                let bytes = fs::metadata(&path).map_err(at(&path))?.len() as usize;
                for (from, needless) in all.add(from, numbers, bytes) {
                    disk.remove(&self.spare_path(&from, &needless))?;
                }
            }
        }
        Ok(all)
    }

    pub fn sent_path(&self, origin: Origin) -> PathBuf {
        self.root.join(match origin {
            Origin::Final(number) => format!("out/{number}"),
            Origin::Envelope((number, id)) => format!("out/{number}-{id}"),
        })
    }

    pub fn keep_letter(&self, disk: &Folder, letter: &Letter) -> Result<(), DiskError> {
        disk.write(&self.letter_path(letter.sender(), letter.numbers().min()), &encode(letter))
    }

    pub fn has_letter(&self, from: &ChainName, first: Option<u64>) -> bool {
        matches!(read::<Letter>(&self.letter_path(from, first)), Ok(Some(_)))
    }

    pub fn keep_block(
        &self,
        disk: &Folder,
        block: u64,
        mailbox: &Mailbox,
        sent: &Sent,
    ) -> Result<(), DiskError> {
        let mut mailboxes = self.mailboxes.lock();
        if !sent.is_empty() {
            disk.write(&self.sent_path(Origin::Final(block)), &encode(sent))?;
        }
        if block > mailboxes.newest {
            let path = self.root.join(format!("mailboxes/{block}"));
            disk.write(&path, &encode(&(block, mailbox)))?;
            mailboxes.newest = block;
            mailboxes.files.retain(|old| *old != path && disk.remove(old).is_err());
            mailboxes.files.push(path);
        }
        Ok(())
    }

    /// What the file has for other receivers stays.
    pub fn add_sent(&self, disk: &Folder, origin: Origin, sent: &Sent) -> Result<(), DiskError> {
        let (path, _turn) = (self.sent_path(origin), self.mailboxes.lock());
        let mut all: Sent = read(&path)?.unwrap_or_default();
        all.retain(|(old, _)| sent.iter().all(|(new, _)| old != new));
        all.extend_from_slice(sent);
        disk.write(&path, &encode(&all))
    }

    pub fn tallies(&self) -> Tallies {
        if_readable(&self.root.join("tallies")).unwrap_or_default()
    }

    pub fn keep_tallies(&self, disk: &Folder, all: &Tallies) -> Result<(), DiskError> {
        let _turn = self.mailboxes.lock();
        disk.write(&self.root.join("tallies"), &encode(all))
    }

    pub fn removed(&self) -> Removed {
        let path = self.root.join("senders");
        let is_absent = || matches!(path.try_exists(), Ok(false));
        if_readable(&path)
            .or_else(|| is_absent().then(Removed::default))
            .unwrap_or_else(Removed::unknown)
    }

    /// A gateway that has never had senders needs no file.
    pub fn keep_removed(&self, disk: &Folder, removed: &Mutex<Removed>) -> Result<(), DiskError> {
        let _turn = self.mailboxes.lock();
        let removed = removed.lock().clone();
        if removed == self.removed() {
            return Ok(());
        }
        disk.write(&self.root.join("senders"), &encode(&removed))
    }

    pub fn unproven_path(&self, (number, id): (u64, BlockId)) -> PathBuf {
        self.root.join(format!("unproven/{number}-{id}"))
    }

    pub fn unproven(&self, block: (u64, BlockId)) -> Result<Option<Bytes>, DiskError> {
        read(&self.unproven_path(block))
    }

    pub fn keep_unproven(
        &self,
        disk: &Folder,
        block: (u64, BlockId),
        envelope: &Bytes,
    ) -> Result<(), DiskError> {
        disk.write(&self.unproven_path(block), &encode(envelope))
    }

    pub fn is_sound(&self, origin: Origin) -> bool {
        matches!(read::<Sent>(&self.sent_path(origin)), Ok(Some(_)))
    }

    pub fn sent(&self, origin: Origin, to: &ChainName) -> Result<Option<Letter>, DiskError> {
        let sent = self.all_sent(origin)?;
        Ok(sent.into_iter().find(|(receiver, _)| receiver == to).map(|(_, letter)| letter))
    }

    pub fn all_sent(&self, origin: Origin) -> Result<Sent, DiskError> {
        Ok(read(&self.sent_path(origin))?.unwrap_or_default())
    }
}

impl Held {
    pub fn note_reading(&mut self, origin: Origin, read: Result<Sent, DiskError>) {
        match read {
            Ok(sent) => self.note_sent(origin, &sent),
            Err(error) => _ = self.unread.insert(origin, error.to_string()),
        }
    }

    pub fn note_sent(&mut self, origin: Origin, sent: &Sent) {
        self.unread.remove(&origin);
        for (to, letter) in sent {
            self.sent.entry(to.clone()).or_default().insert(origin, letter.numbers());
        }
    }
}
