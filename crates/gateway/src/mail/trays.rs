//! Letters that are in their piles, so that no block waits for the disk, and are not written yet.

use crate::Gateway;
use lattice_mail::Letter;
use lattice_protocol::ChainName;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

#[derive(Default)]
struct Tray {
    letters: Mutex<VecDeque<Arc<Letter>>>,
    writing: Mutex<()>,
}

/// One for each sender.
#[derive(Default)]
pub(super) struct Trays(Mutex<BTreeMap<ChainName, Arc<Tray>>>);

impl Trays {
    fn of(&self, from: &ChainName) -> Arc<Tray> {
        self.0.lock().entry(from.clone()).or_default().clone()
    }

    /// It must be called before anybody else can see the letter in its pile.
    pub fn add(&self, letter: Arc<Letter>) {
        self.of(letter.sender()).letters.lock().push_back(letter);
    }
}

impl Gateway {
    /// All that is in the sender's pile now is on disk afterwards, whoever has put it there.
    pub(super) async fn write_letters(&self, from: &ChainName) {
        self.insist((self.office.clone(), self.office.trays.of(from)), |disk, (office, tray)| {
            let _turn = tray.writing.lock();
            let letters = tray.letters.lock().clone();
            for letter in letters {
                office.given().0.keep_letter(disk, &letter)?;
                tray.letters.lock().pop_front();
            }
            Ok(())
        })
        .await;
    }
}
