//! Golden vectors: bytes that must not change by accident, pinned in `golden/` at the repository's
//! root. `LATTICE_REWRITE_GOLDEN=1 cargo test --workspace --lib golden` rewrites the files.

#[cfg(test)]
mod protocol;

use borsh::BorshSerialize;
use lattice_protocol::{Digest, encode};
use std::{collections::BTreeSet, env, fs, path::Path};

// It writes the files in place of comparing them. It is off because no change of a format could then
// fail a test. Turn it on once, after a change that is meant, as `docs/formats.md` says. There is no
// gain to measure, and no journal entry covers it.
const REWRITE: &str = "LATTICE_REWRITE_GOLDEN";
/// Longer values are pinned by their length and hash.
const LONGEST_BYTES: usize = 1024;

/// The lines of one file, each a name and a value.
#[derive(Default)]
pub struct Golden(Vec<String>);

impl Golden {
    pub fn text(&mut self, name: &str, text: impl std::fmt::Display) {
        self.0.push(format!("{name} = {text}"));
    }

    pub fn bytes(&mut self, name: &str, bytes: &[u8]) {
        match bytes.len() {
            0..=LONGEST_BYTES => {
                self.text(name, bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>());
            }
            len => self.text(name, format!("{len} bytes, {}", Digest::of("golden", bytes))),
        }
    }

    /// Pins the canonical encoding of `value`.
    pub fn value(&mut self, name: &str, value: &impl BorshSerialize) {
        self.bytes(name, &encode(value));
    }

    /// Compares the lines with `golden/{file}`, and panics with the names of those that differ.
    pub fn check(self, file: &str) {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden").join(file);
        if env::var_os(REWRITE).is_some() {
            return fs::write(path, self.0.join("\n") + "\n").expect("the file is writable");
        }
        let pinned = fs::read_to_string(path).unwrap_or_default();
        let (pinned, found): (BTreeSet<_>, BTreeSet<_>) =
            (pinned.lines().collect(), self.0.iter().map(String::as_str).collect());
        let differing = pinned.symmetric_difference(&found);
        let names: BTreeSet<_> = differing.filter_map(|line| line.split(" = ").next()).collect();
        assert!(
            names.is_empty(),
            "golden/{file} differs in {names:?}. If that is meant, read docs/formats.md and run \
             `{REWRITE}=1 cargo test --workspace --lib golden`"
        );
    }
}
