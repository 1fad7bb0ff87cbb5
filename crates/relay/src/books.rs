//! Books: each validator's commitment to its tickets, made before it can know the draw (R5).

use crate::{
    Rejection, State,
    draft::Draft,
    shared::{Commit, Shared, commit_whole, write},
    state::known,
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BOOK_TICKETS, Book, Serial, Signed, ValidatorIndex, ValidatorSet};
use std::collections::BTreeMap;

/// How many books beyond the one in use are accepted.
const AHEAD: u64 = 2;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Filed {
    /// With its signature, as evidence for R9.
    book: Signed<Book>,
    /// Blocks before this one were included before the book came, so it has no tickets for them.
    first_serial: Serial,
}

commit_whole!(Filed);

/// Everyone's books of one number.
type Edition = BTreeMap<ValidatorIndex, Shared<Filed>>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Books {
    validators: u64,
    editions: BTreeMap<u64, Shared<Edition>>,
}

impl Commit for Books {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, &self.validators);
        self.editions.commit(out);
    }
}

impl Books {
    pub fn new(validator_set: &ValidatorSet) -> Self {
        Self { validators: validator_set.thresholds().size() as u64, editions: BTreeMap::new() }
    }

    fn filed(&self, validator: ValidatorIndex, number: u64) -> Option<&Shared<Filed>> {
        self.editions.get(&number)?.get(&validator)
    }

    /// The book that holds this validator's ticket for `serial`.
    pub fn ticket(&self, validator: ValidatorIndex, serial: Serial) -> Option<&Signed<Book>> {
        let filed = self.filed(validator, Book::covering(serial))?;
        (filed.first_serial <= serial).then_some(&filed.book)
    }

    /// How many validators would have a ticket for a block that is included now, as `serial`.
    pub fn count(&self, serial: Serial) -> usize {
        self.editions.get(&Book::covering(serial)).map_or(0, |edition| edition.len())
    }
}

impl State {
    pub fn has_ticket(&self, validator: ValidatorIndex, serial: Serial) -> bool {
        self.books.ticket(validator, serial).is_some()
    }

    /// The numbers of the books that this validator should send now. A late book is a lost ticket,
    /// so they are filed two ahead. The farthest falls due in order of index, so that they do not
    /// all come at once.
    pub fn books_due(&self, validator: ValidatorIndex) -> Vec<u64> {
        let current = Book::covering(self.next_serial);
        let turn = u64::from(validator) * BOOK_TICKETS / self.books.validators;
        let last = current + AHEAD - u64::from(self.next_serial % BOOK_TICKETS <= turn);
        (current..=last).filter(|&number| self.books.filed(validator, number).is_none()).collect()
    }

    pub(crate) fn vet_book(
        &self,
        validator_set: &ValidatorSet,
        book: &Book,
    ) -> Result<(), Rejection> {
        known(validator_set, book.validator)?;
        let current = Book::covering(self.next_serial);
        if self.books.filed(book.validator, book.number).is_some() {
            Err(Rejection::Duplicate)
        } else if book.number < current {
            Err(Rejection::Obsolete)
        } else if book.number > current + AHEAD {
            Err(Rejection::Awaits("more blocks to be included"))
        } else {
            Ok(())
        }
    }

    pub(crate) fn forget_old_books(&mut self) {
        let (current, pending) = (Book::covering(self.next_serial), &self.pending);
        self.books.editions.retain(|&number, _| {
            let serials = number * BOOK_TICKETS..(number + 1) * BOOK_TICKETS;
            number >= current || pending.range(serials).next().is_some()
        });
    }
}

impl Draft<'_> {
    pub fn book(&mut self, book: &Signed<Book>) -> Result<(), Rejection> {
        self.state.vet_book(self.validator_set, &book.body)?;
        book.check(self.validator_set)?;
        let filed = Filed { book: book.clone(), first_serial: self.state.next_serial };
        let edition = self.state.books.editions.entry(book.body.number).or_default();
        edition.edit().insert(book.body.validator, Shared::new(filed));
        Ok(())
    }
}
