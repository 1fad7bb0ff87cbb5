//! Which blocks the archive has, and which it has given up. Nothing else keeps such a list.
//!
//! The filler, an import, a source, the checker and readers all report here, in any order. A block that is
//! here always wins over one that was missed, and a miss counts only if no files have come from elsewhere
//! since its look began.

use rangemap::RangeSet;
use std::{ops::Range, time::Duration};
use tokio::{sync::watch, time::timeout};

#[derive(Default)]
pub(super) struct Ledger(watch::Sender<Books>);

/// What the names of an archive's files say.
#[derive(Default)]
pub(super) struct Listed {
    pub whole: RangeSet<u64>,
    pub lone: RangeSet<u64>,
}

/// Taken before a search that may end in giving up.
#[derive(Clone, Copy)]
pub(super) struct Look(u64);

#[derive(Default)]
struct Books {
    /// Final, with their bundles here.
    whole: RangeSet<u64>,
    /// Neither here nor at the validators.
    given_up: RangeSet<u64>,
    /// Their proofs were kept without their bundles.
    lone: RangeSet<u64>,
    /// They were whole until a reader missed a file, which may have come back since.
    doubted: RangeSet<u64>,
    /// The last check could neither read nor fetch them.
    unreadable: RangeSet<u64>,
    /// If there is a source: it has given all that it has of these.
    exhausted: Option<RangeSet<u64>>,
    is_listed: bool,
    /// How often files have come from elsewhere.
    arrivals: u64,
}

fn one(number: u64) -> Range<u64> {
    number..number.saturating_add(1)
}

fn within(set: &RangeSet<u64>, range: &Range<u64>) -> bool {
    set.gaps(range).next().is_none()
}

impl Books {
    fn open(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.whole.gaps(range).flat_map(|gap| Vec::from_iter(self.given_up.gaps(&gap))).collect()
    }

    fn are_gone(&self, range: &Range<u64>) -> bool {
        within(&self.given_up, range) && self.exhausted.as_ref().is_none_or(|it| within(it, range))
    }

    /// A block that was given up may now be here, or be proven by its child.
    fn reopen(&mut self) {
        self.arrivals += 1;
        self.given_up.clear();
    }
}

impl Ledger {
    fn change(&self, change: impl FnOnce(&mut Books)) {
        self.0.send_modify(|books| {
            change(books);
            let is_whole = |lost| books.whole.overlaps(lost);
            debug_assert!(
                !books.given_up.iter().any(is_whole),
                "a block that is here counts as lost"
            );
        });
    }

    /// Adds to what has been reported while the list was made.
    pub fn note_list(&self, Listed { whole, lone }: Listed, has_source: bool) {
        self.change(|books| {
            books.reopen();
            books.whole.extend(whole);
            books.lone.extend(lone);
            (books.is_listed, books.exhausted) = (true, has_source.then(RangeSet::new));
        });
    }

    pub fn note_whole(&self, number: u64) {
        self.change(|books| {
            books.whole.insert(one(number));
            for set in [&mut books.given_up, &mut books.doubted, &mut books.unreadable] {
                set.remove(one(number));
            }
        });
    }

    pub fn note_lone(&self, number: u64) {
        self.change(|books| books.lone.insert(one(number)));
    }

    /// Has it fetched again. Returns whether it was thought to be here.
    pub fn doubt(&self, number: u64) -> bool {
        let was_whole = self.0.borrow().whole.contains(&number);
        if was_whole {
            self.change(|books| {
                books.whole.remove(one(number));
                books.doubted.insert(one(number));
                books.exhausted.iter_mut().for_each(|it| it.remove(one(number)));
            });
        }
        was_whole
    }

    pub fn note_check(&self, number: u64, is_readable: bool) {
        self.change(|books| match is_readable {
            true => books.unreadable.remove(one(number)),
            false => books.unreadable.insert(one(number)),
        });
    }

    pub fn note_import(&self) {
        self.change(Books::reopen);
    }

    /// A pass over the source has ended, which has given or denied the `answered` ones of those `asked` for.
    /// Children prove their parents, so an answer is the last word only if no block just above is awaited.
    pub fn note_copy(
        &self,
        asked: &RangeSet<u64>,
        answered: &RangeSet<u64>,
        has_brought_files: bool,
    ) {
        self.change(|books| {
            let exhausted = books.exhausted.get_or_insert_default();
            let (lacked, closed) = (asked | &books.given_up, &books.whole | &*exhausted);
            let runs = answered.iter().flat_map(|it| books.whole.gaps(it));
            exhausted
                .extend(runs.filter(|it| closed.contains(&it.end) || !lacked.contains(&it.end)));
            has_brought_files.then(|| books.reopen());
        });
    }

    pub fn look(&self) -> Look {
        Look(self.0.borrow().arrivals)
    }

    /// Of those that the `look` has missed, it gives up and returns all that are still missing.
    pub fn give_up(&self, missed: Range<u64>, look: Look) -> Vec<Range<u64>> {
        let mut lost = Vec::new();
        self.change(|books| {
            if books.arrivals == look.0 {
                lost = books.open(&missed);
                books.given_up.extend(lost.clone());
            }
        });
        lost
    }

    pub async fn until_listed(&self) {
        _ = self.0.subscribe().wait_for(|books| books.is_listed).await;
    }

    /// Whether every block up to `newest` is here or gone for good, now or within `patience`.
    pub async fn decides(&self, newest: u64, patience: Duration) -> bool {
        let (all, mut books) = (1..newest.saturating_add(1), self.0.subscribe());
        let has_decided = |it: &Books| it.whole.gaps(&all).all(|gap| it.are_gone(&gap));
        timeout(patience, books.wait_for(has_decided)).await.is_ok()
    }

    /// Whether neither the archive, nor the validators, nor the source can give its bundle.
    pub fn is_gone(&self, number: u64) -> bool {
        number < u64::MAX && self.0.borrow().are_gone(&one(number))
    }

    /// Whether the validators need not be asked for it.
    pub fn is_done(&self, number: u64) -> bool {
        let books = self.0.borrow();
        books.whole.contains(&number) || books.given_up.contains(&number)
    }

    /// Those up to `newest` for which they must.
    pub fn open(&self, newest: u64) -> Vec<Range<u64>> {
        self.0.borrow().open(&(1..newest.saturating_add(1)))
    }

    pub fn lost(&self) -> RangeSet<u64> {
        let books = self.0.borrow();
        &books.given_up | &books.unreadable
    }

    pub fn whole(&self) -> RangeSet<u64> {
        self.0.borrow().whole.clone()
    }

    /// The first few from this number on.
    pub fn whole_from(&self, first: u64, most: usize) -> Vec<u64> {
        let whole = &self.0.borrow().whole;
        whole
            .overlapping(first..u64::MAX)
            .flat_map(|it| it.start.max(first)..it.end)
            .take(most)
            .collect()
    }

    pub fn lone(&self) -> RangeSet<u64> {
        self.0.borrow().lone.clone()
    }

    pub fn doubted(&self) -> RangeSet<u64> {
        self.0.borrow().doubted.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4011. The filler misses a block at any moment of an import that brings it.
    #[test]
    fn a_miss_never_outlasts_the_import_that_brings_the_block() {
        for (looks_at, gives_up_at) in
            (0..3).flat_map(|one| (one..3).map(move |other| (one, other)))
        {
            // Of a block without a proof, the import reports only its own end.
            for has_proof in [true, false] {
                let (ledger, mut look) = (Ledger::default(), None);
                for step in 0..3 {
                    look = look.or((step == looks_at).then(|| ledger.look()));
                    if step == gives_up_at {
                        ledger.give_up(1..2, look.unwrap());
                    }
                    match step {
                        0 if has_proof => ledger.note_whole(1),
                        1 => ledger.note_import(),
                        _ => {}
                    }
                }
                assert_eq!(ledger.is_gone(1), !has_proof && looks_at == 2);
                assert_eq!(ledger.lost().is_empty(), !ledger.is_gone(1));
            }
        }
    }

    /// Bug 4026.
    #[tokio::test]
    async fn a_block_is_gone_only_once_the_source_has_denied_it_too() {
        let (ledger, first) = (Ledger::default(), || RangeSet::from_iter(Some(1..2)));
        let is_gone = async || [ledger.is_gone(1), ledger.decides(1, Duration::ZERO).await];
        ledger.note_list(Listed::default(), true);
        ledger.give_up(1..2, ledger.look());
        ledger.note_copy(&first(), &RangeSet::new(), false);
        assert_eq!(is_gone().await, [false; 2]);
        ledger.note_copy(&first(), &first(), true);
        assert_eq!(is_gone().await, [false; 2]);
        ledger.give_up(1..2, ledger.look());
        assert_eq!(is_gone().await, [true; 2]);
    }

    /// Bug 4462. Block 2 is here, and the source goes down before it has given block 5.
    #[test]
    fn a_block_is_not_gone_while_the_source_may_give_the_child_that_proves_it() {
        let (ledger, set) = (Ledger::default(), |range| RangeSet::from_iter(Some(range)));
        let gone_after = |asked, answered| {
            ledger.note_copy(&set(asked), &set(answered), true);
            ledger.give_up(1..6, ledger.look());
            Vec::from_iter((1..6).filter(|it| ledger.is_gone(*it)))
        };
        ledger.note_list(Listed::default(), true);
        ledger.note_whole(2);
        assert_eq!(gone_after(1..6, 1..5), [1]);
        assert_eq!(gone_after(3..5, 3..5), [1]);
        assert_eq!(gone_after(3..6, 3..6), [1, 3, 4, 5]);
    }
}
