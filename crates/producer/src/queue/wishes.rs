//! What a body's next envelope must keep to. A repeat's answer confirms what it states, as the first would have.

use super::Queue;
use crate::{
    Post, Producer, Stated,
    log::Written,
    record::{PostId, Record, Wish},
};
use lattice_protocol::Head;

impl Queue {
    pub fn add_wish(&mut self, post: PostId, turn: u64, wish: Wish, written: Written) {
        self.last_turn = self.last_turn.max(turn);
        let last = self.wished.entry(post).or_default().entry(wish).or_default();
        *last = (turn, written).max(*last);
    }

    /// Those since its last drop.
    fn wishes(&self, post: PostId) -> impl Iterator<Item = (Wish, Written)> {
        let dropped = self.dropped.get(&post).map(|it| it.0);
        let all = self.wished.get(&post).into_iter().flatten();
        all.filter(move |(_, it)| Some(it.0) > dropped).map(|(wish, it)| (*wish, it.1))
    }

    fn written(&self, post: PostId, wish: Wish) -> Option<Written> {
        self.wishes(post).find(|it| it.0 == wish).map(|it| it.1)
    }

    /// The head that it must keep, if any.
    pub fn kept_head(&self, post: PostId) -> Option<Head> {
        let is_free = self.written(post, Wish::AnyHead).is_some();
        let later = self.wishes(post).find_map(|(wish, _)| match wish {
            Wish::Head(head) => Some(head),
            Wish::PerhapsHead(head) if !is_free => Some(head),
            _ => None,
        });
        self.get(post)?.newest().signed.wishes.head.or(later)
    }

    /// By its repeats.
    pub fn stated(&self, post: PostId) -> Stated {
        let [time, take] = [Wish::Time, Wish::Take].map(|it| self.written(post, it).is_some());
        Stated { time, take }
    }
}

impl Producer {
    /// Gives the batch for which the answer to this repeat must wait.
    pub(crate) fn note_wishes(&mut self, post: PostId, repeat: &Post) -> Written {
        let entry = self.queue.get(post).filter(|it| it.newest().signed.header.mail.is_some());
        let Some(entry) = entry else { return Written::default() };
        let (turn, own) = (entry.turn(), &entry.newest().signed);
        // The queued envelope says itself what it leaves open.
        let is_another = repeat.purpose.is_trial() || repeat.bundle.hash() != own.bundle;
        let is_guessed = self.queue.wishes(post).any(|it| matches!(it.0, Wish::PerhapsHead(_)));
        let head = match repeat.wishes.head {
            _ if repeat.purpose.is_trial() || own.wishes.head.is_some() => None,
            Some(head) => {
                let has_it = entry.candidates().any(|it| it.signed.header.head == head);
                has_it.then_some(Wish::Head(head))
            }
            None => is_guessed.then_some(Wish::AnyHead),
        };
        let Stated { time, take } = repeat.stated;
        let rest = [(time, Wish::Time), (take, Wish::Take)].into_iter();
        let all = rest.filter(|it| is_another && it.0).map(|it| it.1).chain(head);
        let note = |wish| {
            let written = self.queue.written(post, wish);
            written.unwrap_or_else(|| self.write(Record::Wished { post, turn, wish }))
        };
        all.map(note).max().unwrap_or_default()
    }
}
