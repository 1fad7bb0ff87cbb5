//! Letters that are in their piles, so that no block waits for the disk, and are not written yet.

use crate::Gateway;
use lattice_client::blocking;
use lattice_mail::Letter;
use lattice_protocol::ChainName;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    ops::Range,
    sync::Arc,
};
use tokio::time::sleep;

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
    /// A restart would find damage too late, since the pile in memory may be the only other copy.
    pub(super) async fn mend_received(&self) -> Infallible {
        loop {
            sleep(self.round_time()).await;
            let senders = Vec::from_iter(self.office.held.borrow().piles.keys().cloned());
            for from in senders {
                self.mend_letters(&from, 0..u64::MAX).await;
            }
        }
    }

    /// Writes the sender's anchor and its letters with these messages again, if their files are not sound.
    pub(super) async fn mend_letters(&self, from: &ChainName, numbers: Range<u64>) {
        let Some(pile) = self.office.held.borrow().piles.get(from).cloned() else { return };
        let office = self.office.clone();
        let unsound: BTreeSet<_> = blocking(move || {
            let is_meant =
                |it: Range<u64>| it.is_empty() || it.start < numbers.end && numbers.start < it.end;
            let is_sound =
                |it: &Letter| office.given().0.has_letter(it.sender(), it.numbers().min());
            let letters = pile.letters().filter(|it| is_meant(it.numbers()) && !is_sound(it));
            letters.map(|it| it.numbers().min()).collect()
        })
        .await;
        if let Some(pile) = self.office.held.borrow().piles.get(from) {
            let letters = pile.letters().filter(|it| unsound.contains(&it.numbers().min()));
            letters.for_each(|letter| self.office.trays.add(letter.clone().into()));
        }
        self.write_letters(from).await;
    }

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
