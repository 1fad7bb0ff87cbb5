//! A chain of notes. Each bundle is one note, and the head commits to all of them in order.

#![no_std]

use lattice_rules_sdk::{Head, crypto::blake3, export_rules};

/// Gives the next head, or the reason why the block is invalid.
///
/// Validators keep only the head. So a bundle must carry whatever state it touches, with a proof
/// against `parent_head`.
pub fn validate(parent_head: &Head, bundle: &[u8]) -> Result<Head, &'static str> {
    let note = str::from_utf8(bundle).map_err(|_| "a note must be UTF-8")?;
    if note.trim().is_empty() {
        return Err("a note must not be blank");
    }
    Ok(blake3([*parent_head, blake3(bundle)].as_flattened()))
}

export_rules!(validate);

#[cfg(test)]
mod tests {
    use super::*;

    fn head_after(notes: &[&str]) -> Result<Head, &'static str> {
        notes.iter().try_fold([0; 32], |head, note| validate(&head, note.as_bytes()))
    }

    #[test]
    fn the_head_commits_to_the_order_of_the_notes() {
        assert_ne!(head_after(&["a", "b"]).unwrap(), head_after(&["b", "a"]).unwrap());
    }

    #[test]
    fn a_bad_note_is_rejected_with_its_reason() {
        assert_eq!(head_after(&["a", " \n"]), Err("a note must not be blank"));
        assert_eq!(validate(&[0; 32], &[0xff]), Err("a note must be UTF-8"));
    }
}
