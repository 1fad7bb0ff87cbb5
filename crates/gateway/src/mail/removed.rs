//! The chains that the team has taken out of its senders. Their letters stay in their piles, since those may be
//! the only copies, but are not offered until the team names that chain again or imports one of its letters.

use super::Senders;
use crate::Gateway;
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::ChainName;
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Removed {
    /// The senders of the last start.
    had_all: bool,
    named: BTreeSet<ChainName>,
    chains: BTreeSet<ChainName>,
}

impl Removed {
    /// In place of a damaged file. Any chain may have been a sender, so only the present ones are offered.
    pub fn unknown() -> Self {
        Self { had_all: true, ..Self::default() }
    }

    pub fn has(&self, from: &ChainName) -> bool {
        self.chains.contains(from)
    }

    /// For a start with these `senders`, which has found letters from the chains that are `waiting`.
    pub fn after<'a>(
        &self,
        senders: &Senders,
        waiting: impl Iterator<Item = &'a ChainName>,
    ) -> Self {
        let was_a_sender =
            |it: &&ChainName| self.had_all || self.named.contains(*it) || self.has(it);
        let chains = waiting.filter(was_a_sender).filter(|it| !senders.has(it)).cloned().collect();
        match senders {
            Senders::All => Self { had_all: true, ..Self::default() },
            Senders::Only(named) => Self { had_all: false, named: named.clone(), chains },
        }
    }
}

impl Gateway {
    /// Returns whether that is on disk.
    pub(super) async fn offer_again(&self, from: &ChainName) -> bool {
        self.office.removed.lock().chains.remove(from);
        self.write_removed().await
    }

    pub(super) async fn write_removed(&self) -> bool {
        let office = self.office.clone();
        self.in_store(move |store, disk| store.keep_removed(disk, &office.removed)).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4543.
    #[test]
    fn a_damaged_file_leaves_out_all_but_the_present_senders() {
        let data = tempfile::tempdir().unwrap();
        let store = super::super::store::Store::in_directory(data.path());
        let waiting = ["bank", "spam"].map(|it| it.parse::<ChainName>().unwrap());
        let left_out = || {
            let removed = store.removed().after(&"bank".parse().unwrap(), waiting.iter());
            waiting.each_ref().map(|it| removed.has(it))
        };
        assert_eq!(left_out(), [false, false], "without a file, they were imported");
        std::fs::create_dir(data.path().join("mail")).unwrap();
        std::fs::write(data.path().join("mail/senders"), "junk").unwrap();
        assert_eq!(left_out(), [false, true]);
    }

    /// Bug 4037.
    #[test]
    fn only_a_former_sender_is_left_out_and_only_until_it_is_named_again() {
        let waiting = ["bank", "imported", "spam"].map(|it| it.parse::<ChainName>().unwrap());
        let mut removed = Removed::default();
        for (senders, left_out) in [
            ("bank,spam", ""),
            ("bank", "spam"),
            ("bank", "spam"),
            ("", "bank,spam"),
            ("spam", "bank"),
            ("all", ""),
            ("bank", "imported,spam"),
        ] {
            removed = removed.after(&senders.parse().unwrap(), waiting.iter());
            let found = waiting.iter().filter(|it| removed.has(it)).map(ChainName::as_str);
            assert_eq!(Vec::from_iter(found).join(","), left_out, "with {senders}");
        }
    }
}
