//! What one peer has sent on one lane that is not in the inbox yet. No I/O.

use super::{
    frame::{MIN_PIECE_BYTES, Violation, cost, smallest_grant, window},
    room::{Long, Room, SHORT_BYTES},
};
use crate::{Lane, MAX_MESSAGE_BYTES};
use bytes::Bytes;
use std::collections::VecDeque;

struct Message {
    total: usize,
    missing: usize,
    body: Body,
}

enum Body {
    Short(Vec<u8>),
    Long(Long),
}

pub struct Intake {
    lane: Lane,
    room: Room,
    partial: Option<Message>,
    complete: VecDeque<Message>,
    /// At least what the sender believes it has.
    credit: i64,
    /// Credit that delivery has freed, not granted yet.
    freed: i64,
}

impl Intake {
    pub fn new(lane: Lane, room: Room) -> Self {
        let (complete, credit) = (VecDeque::new(), window(lane));
        Self { lane, room, partial: None, complete, credit, freed: 0 }
    }

    pub fn take_piece(&mut self, total: usize, bytes: &[u8]) -> Result<(), Violation> {
        let mut message = match self.partial.take() {
            Some(partial) => partial,
            None if total > MAX_MESSAGE_BYTES => return Err(Violation("a message is too long")),
            None if self.credit <= 0 => return Err(Violation("a message without credit")),
            None => {
                self.credit -= cost(total);
                let body = match total {
                    ..=SHORT_BYTES => Body::Short(Vec::with_capacity(total)),
                    _ => Body::Long(self.room.begin()),
                };
                Message { total, missing: total, body }
            }
        };
        let fitting = message.missing.min(MIN_PIECE_BYTES)..=message.missing;
        if total != message.total || !fitting.contains(&bytes.len()) {
            return Err(Violation("a piece does not fit its message"));
        }
        match &mut message.body {
            Body::Short(start) => start.extend_from_slice(bytes),
            Body::Long(long) => long.extend(bytes),
        }
        message.missing -= bytes.len();
        if message.missing == 0 {
            self.complete.push_back(message);
        } else {
            self.partial = Some(message);
        }
        Ok(())
    }

    pub fn has_message(&self) -> bool {
        !self.complete.is_empty()
    }

    /// The next message, which the caller has room for. `None` also if it had to leave the [`Room`].
    pub fn deliver(&mut self) -> Option<Bytes> {
        let message = self.complete.pop_front()?;
        self.freed += cost(message.total);
        if self.complete.is_empty() {
            self.complete.shrink_to(4);
        }
        match message.body {
            Body::Short(bytes) => Some(bytes.into()),
            Body::Long(long) => long.take(),
        }
    }

    /// Credit to send back, once there is enough to be worth a frame.
    pub fn take_grant(&mut self) -> Option<i64> {
        (self.freed >= smallest_grant(self.lane)).then(|| {
            self.credit += self.freed;
            std::mem::take(&mut self.freed)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mesh::frame::Frame;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn a_sender_that_ignores_its_credit_is_caught_after_one_window() {
        let mut intake = Intake::new(Lane::Engine, Room::default());
        let taken = (0..).take_while(|_| intake.take_piece(0, &[]).is_ok()).count();
        assert_eq!(taken as i64, window(Lane::Engine) / cost(0));
    }

    #[test]
    fn unfinished_messages_share_one_budget_and_cost_an_honest_peer_nothing() {
        const MIB: usize = 1 << 20;
        let (room, piece) = (Room::new(8 * MIB), vec![7; MIB]);
        let mut peers = 0..;
        let mut begin = |mib: usize| {
            let mut intake = Intake::new(Lane::Log, room.of(peers.next().unwrap()));
            (1..mib).for_each(|_| intake.take_piece(mib * MIB, &piece).unwrap());
            intake
        };
        let mut liars = Vec::from_iter((0..20).map(|_| begin(2)));
        let mut honest = begin(4);
        liars.extend((0..4).map(|_| begin(2)));
        honest.take_piece(4 * MIB, &piece).unwrap();
        assert!(honest.deliver().is_some_and(|message| message == piece.repeat(4)));

        let mut kept = 0;
        for liar in &mut liars {
            liar.take_piece(2 * MIB, &piece).unwrap();
            kept += usize::from(liar.deliver().is_some());
            assert!(liar.take_grant().is_some(), "its lane goes on");
        }
        assert_eq!(kept, 4);
    }

    #[test]
    fn no_flood_costs_a_peer_a_message_within_its_share_of_the_budget() {
        const MIB: usize = 1 << 20;
        let (room, piece) = (Room::new(16 * MIB), vec![7; MIB]);
        let mut honest = Intake::new(Lane::Log, room.clone());
        honest.take_piece(2 * MIB, &piece).unwrap();
        let liars = [1, 2, 3].map(|liar| room.of(liar));
        let mut parked = Vec::new();
        for (lane, liar) in Lane::ALL.iter().flat_map(|lane| liars.iter().map(move |it| (lane, it)))
        {
            let mut intake = Intake::new(*lane, liar.clone());
            (0..3).for_each(|_| intake.take_piece(4 * MIB, &piece).unwrap());
            parked.push(intake);
        }
        honest.take_piece(2 * MIB, &piece).unwrap();
        assert!(honest.deliver().is_some());
    }

    #[test]
    fn pieces_that_do_not_fit_are_refused() {
        let (fresh, piece) = (|| Intake::new(Lane::Bulk, Room::default()), [0; 2000]);
        assert!(fresh().take_piece(MAX_MESSAGE_BYTES + 1, &piece).is_err());
        assert!(fresh().take_piece(1999, &piece).is_err());
        assert!(fresh().take_piece(2000, &piece[..1]).is_err());
        let mut intake = fresh();
        intake.take_piece(5000, &piece).unwrap();
        assert!(intake.take_piece(4000, &piece).is_err());
    }

    #[test]
    fn mangled_frames_never_panic() {
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let (mut record, mut intake) = (Vec::new(), Intake::new(Lane::Log, Room::default()));
            for bytes in [&[7; 1100][..], &[7; 100]] {
                Frame::Piece { lane: Lane::Log, total: 1200, bytes }.write(&mut record);
            }
            record[rng.random_range(0..2) * 1109 + rng.random_range(0..9)] = rng.random();
            let mut rest = &record[..rng.random_range(1100..=record.len())];
            while let Ok(Frame::Piece { total, bytes, .. }) = Frame::read(&mut rest) {
                _ = intake.take_piece(total, bytes);
            }
        }
    }
}
