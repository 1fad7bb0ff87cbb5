//! A backup's files of letters: whose they are, and what they have beyond those of the same names.

use super::store::{OFFERED, Sent, read};
use crate::folder::{DiskError, write_sealed};
use lattice_mail::{Letter, Mailbox};
use lattice_protocol::{ChainName, ValidatorSet, encode};
use std::{cmp::Reverse, path::Path, sync::Arc};

/// Fails if this file of `in` or `out` has a letter that `chain` has neither received nor sent. Another
/// network may have chains of the same names, so it is false unless the letters' epochs are `known`.
pub(crate) fn is_own_mail(
    path: &Path,
    known: &[Arc<ValidatorSet>],
    chain: &ChainName,
) -> Result<bool, DiskError> {
    let is_sent = lattice_files::folder_of(path).ends_with("out");
    let letters: Sent = match is_sent {
        true => read(path)?.unwrap_or_default(),
        false => Vec::from_iter(read(path)?.map(|letter| (chain.clone(), letter))),
    };
    let mut are_verified = true;
    for (to, letter) in &letters {
        let epochs = known.iter().flat_map(|it| it.ancestry());
        let signers = epochs.filter(|it| it.epoch() == letter.source.finality.epoch);
        let is_genuine = signers.map(|it| letter.verify(it, to).is_ok()).max();
        let is_anothers = !letter.source.is_for(to) || is_sent && letter.sender() != chain;
        if is_anothers || is_genuine == Some(false) {
            return Err(DiskError::ForeignLetter(path.into()));
        }
        are_verified &= is_genuine.is_some();
    }
    Ok(are_verified)
}

/// Adds to the file `own` what only its `copy` has. It leaves any other kind of file alone.
pub(crate) fn merge_letters(copy: &Path, own: &Path) -> Result<(), DiskError> {
    let folder = lattice_files::folder_of(own);
    if folder.ends_with("mail/in") {
        read(copy)?.map_or(Ok(()), |letter| add_received(letter, own))
    } else if folder.ends_with("mail/out") {
        read(copy)?.map_or(Ok(()), |sent| add_sent(sent, own))
    } else if own.ends_with("mail/mailbox") {
        add_mailbox(copy, &folder.join("mailboxes"))
    } else if folder.ends_with(OFFERED) {
        add_mailbox(copy, folder)
    } else {
        Ok(())
    }
}

/// Version 2 has one name for all mailboxes, and another chain's may have been offered under this number.
fn add_mailbox(copy: &Path, folder: &Path) -> Result<(), DiskError> {
    let Some(both) = read::<(u64, Mailbox)>(copy)? else { return Ok(()) };
    write_sealed(&folder.join(format!("{}-{}", both.0, both.1.root())), &encode(&both))
}

/// The letter that is here may have the newer proof, so only the other's further messages are added.
pub(super) fn add_received(mut letter: Letter, path: &Path) -> Result<(), DiskError> {
    let age = |it: &Letter| (it.source.finality.epoch, it.source.sent());
    let mut path = path.to_owned();
    while let Some(own) = read::<Letter>(&path)? {
        let (numbers, end) = (letter.numbers(), own.numbers().end);
        if numbers.is_empty() && age(&letter) > age(&own) {
            break;
        }
        if end <= numbers.start || numbers.end <= end {
            return Ok(());
        }
        letter = letter.only(end..numbers.end);
        path.set_extension(end.to_string());
    }
    write_sealed(&path, &encode(&letter))
}

fn add_sent(sent: Sent, path: &Path) -> Result<(), DiskError> {
    let mut all: Sent = read(path)?.unwrap_or_default();
    let before = encode(&all);
    all.extend(sent);
    all.sort_by_key(|(to, letter)| (to.clone(), Reverse(letter.messages.len())));
    all.dedup_by(|one, other| one.0 == other.0);
    let after = encode(&all);
    if after == before { Ok(()) } else { write_sealed(path, &after) }
}
