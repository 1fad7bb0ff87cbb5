//! Why a block is not stored yet, as its backers say. They may lie, so it is only told to people.

use crate::{Code, Error};
use lattice_protocol::ValidatorIndex;
use std::collections::BTreeMap;

/// Each backer's last failed hand-in.
#[derive(Default)]
pub struct Failures(BTreeMap<ValidatorIndex, Error>);

impl Failures {
    /// Runs that fail use up the chain's burst, and the refusals for that must not hide their cause.
    pub fn note(&mut self, backer: ValidatorIndex, error: Error) {
        let is_cause = |it: &Error| matches!(it.code(), Some(Code::TooSlow | Code::Unavailable));
        if error.code() != Some(Code::Busy) || !self.0.get(&backer).is_some_and(is_cause) {
            self.0.insert(backer, error);
        }
    }

    /// What most have said.
    pub fn words(&self) -> Option<String> {
        let all = Vec::from_iter(self.0.values().map(Error::to_string));
        let voices = |why: &&String| all.iter().filter(|other| other == why).count();
        let why = all.iter().max_by_key(voices)?;
        Some(format!("{} of its backers last failed so: {why}", voices(&why)))
    }

    /// Those whose proxies have refused the block.
    pub fn walled_off(&self) -> Vec<ValidatorIndex> {
        self.0.iter().filter(|it| it.1.is_a_proxys_refusal()).map(|it| *it.0).collect()
    }
}
