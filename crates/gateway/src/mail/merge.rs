//! A backup's files of letters: whose they are, and what they have beyond those of the same names.

use super::store::{Sent, read};
use crate::{
    disk::{DiskError, write_sealed},
    leftovers::entries,
};
use lattice_mail::Letter;
use lattice_protocol::{ChainName, ValidatorSet, encode};
use std::{cmp::Reverse, path::Path, sync::Arc};

/// Fails if the folder `mail` has a letter that `chain` has neither sent nor received.
pub(crate) fn vet_letters(
    mail: &Path,
    known: &[Arc<ValidatorSet>],
    chain: &ChainName,
) -> Result<(), DiskError> {
    // Another network may have chains of the same names.
    let is_forged = |letter: &Letter, to: &ChainName| {
        let finality = &letter.source.finality;
        let mut epochs = known.iter().flat_map(|it| it.ancestry());
        epochs
            .find(|it| it.epoch() == finality.epoch)
            .is_some_and(|it| letter.verify(it, to).is_err())
    };
    for path in entries(&mail.join("in"))? {
        if read::<Letter>(&path)?
            .is_some_and(|it| !it.source.is_for(chain) || is_forged(&it, chain))
        {
            return Err(DiskError::ForeignLetter(path));
        }
    }
    for path in entries(&mail.join("out"))? {
        if read::<Sent>(&path)?
            .iter()
            .flatten()
            .any(|(to, it)| it.sender() != chain || is_forged(it, to))
        {
            return Err(DiskError::ForeignLetter(path));
        }
    }
    Ok(())
}

/// Adds to the file `own` what only its `copy` has. It leaves any other kind of file alone.
pub(crate) fn merge_letters(copy: &Path, own: &Path) -> Result<(), DiskError> {
    let folder = lattice_files::folder_of(own);
    if folder.ends_with("mail/in") {
        read(copy)?.map_or(Ok(()), |letter| add_received(letter, own))
    } else if folder.ends_with("mail/out") {
        read(copy)?.map_or(Ok(()), |sent| add_sent(sent, own))
    } else {
        Ok(())
    }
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
