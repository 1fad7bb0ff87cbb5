//! R25: a header takes its seat in a draw ahead of its block, so that the draw overlaps the upload.
//!
//! A seat is no pending block. It has no serial, spends nothing, and cannot be approved or accused. All
//! that it gives is its draw, which the block takes over if it is included in time.

use crate::{
    Chain, Pending, Refusal, Rejection, State,
    draft::Draft,
    inclusion::{vet_header, vet_unfinished},
    shared::{Commit, Shared, write},
    work::Work,
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    BlockId, ChainName, Header, MOST_FORFEITS, Seat, SeatNumber, SignedHeader, Tip, ValidatorSet,
};
use std::{collections::BTreeMap, sync::Arc};

/// A seat's draw is void after this long, or its producer could hold the bundle back while it buys
/// the checkers.
pub const SEAT_MS: u64 = 4000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seats {
    next: SeatNumber,
    /// Those that wait for their blocks, and are not void.
    ahead: Shared<BTreeMap<SeatNumber, Shared<Pending>>>,
}

impl Commit for Seats {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self { next, ahead } = self;
        write(out, next);
        ahead.commit(out);
    }
}

/// One chain's seated headers. A void one stays, so that no header is drawn twice for nothing.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    /// Each continues the one before, and the first the chain's newest included block.
    #[borsh(deserialize_with = "crate::lists::read_limited")]
    headers: Vec<(Tip, SeatNumber)>,
    forfeits: u8,
}

impl Row {
    /// Only a row's first invalid block is a try at the draw, so a whole row counts once.
    fn forfeit(&mut self) -> Vec<(Tip, SeatNumber)> {
        self.forfeits = self.forfeits.saturating_add(u8::from(!self.headers.is_empty()));
        std::mem::take(&mut self.headers)
    }

    /// What the next epoch gets.
    pub fn handed_over(&self) -> Self {
        let mut row = self.clone();
        row.forfeit();
        row
    }
}

impl Chain {
    /// How often it has abandoned seats, in all epochs.
    pub fn forfeits(&self) -> u8 {
        self.row.forfeits
    }
}

impl State {
    pub fn next_seat(&self) -> SeatNumber {
        self.seats.next
    }

    /// The block in this seat. It is pending, or else [not included yet](Pending::is_included).
    pub fn seated(&self, number: SeatNumber) -> Option<&Arc<Pending>> {
        let included = self.pending.serial_in(number).and_then(|serial| self.pending_at(serial));
        included.or_else(|| self.seats.ahead.get(&number).map(Shared::arc))
    }

    /// The seats that wait for their blocks, from this number on.
    pub fn seated_ahead(&self, first: SeatNumber) -> impl Iterator<Item = &Arc<Pending>> {
        self.seats.ahead.range(first..).map(|(_, block)| block.arc())
    }

    pub(crate) fn edit_seated(&mut self, number: SeatNumber) -> &mut Pending {
        match self.pending.serial_in(number) {
            Some(serial) => self.edit_pending(serial),
            None => self.seats.ahead.edit().get_mut(&number).expect("it was found seated").edit(),
        }
    }

    pub(crate) fn new_seat(&mut self, forfeits: u8) -> Seat {
        let number = self.seats.next;
        self.seats.next += 1;
        Seat { number, height: self.height(), forfeits, ..Seat::default() }
    }

    /// Moves a chain's row on to the block that is being included. Gives its seat, unless that is void.
    pub(crate) fn claim_seat(
        &mut self,
        header: &SignedHeader,
        id: BlockId,
    ) -> Option<Shared<Pending>> {
        let name = &header.body.chain;
        let &(first, number) = self.chains[name].row.headers.first()?;
        if first.id != id {
            self.forfeit_seats(name);
            return None;
        }
        self.edit_chain(name).row.headers.remove(0);
        self.seats.ahead.edit().remove(&number)
    }

    /// Call it when the chain's newest included block is no longer the one that its row continues.
    pub(crate) fn forfeit_seats(&mut self, name: &ChainName) {
        for (_, number) in self.edit_chain(name).row.forfeit() {
            self.seats.ahead.edit().remove(&number);
        }
    }

    /// Call it before a relay block's entries.
    pub(crate) fn void_old_seats(&mut self) {
        let time_ms = self.time_ms;
        let is_old = |block: &Pending| time_ms.saturating_sub(block.included_ms) > SEAT_MS;
        while self.seats.ahead.values().next().is_some_and(|oldest| is_old(oldest)) {
            self.seats.ahead.edit().pop_first();
        }
    }

    /// The floor takes unincluded ancestors to cost what this block does, and a row may begin with larger ones.
    fn has_credit_for_seat(&self, chain: &Chain, header: &Header) -> bool {
        let seated = chain.row.headers.iter().filter_map(|(_, it)| self.seats.ahead.get(it));
        let ahead = seated.map(|block| block.work()).sum::<Work>().plus(chain.work_of(header));
        let (all, credit) = (self.pending_work(chain).plus(ahead), Work::credit(&chain.reserved()));
        header.number == chain.finalized.number + 1
            || all.ms <= credit.ms && all.bytes <= credit.bytes
    }

    /// It must fit the chain's floor, which bounds the checks that seats can cause.
    pub(crate) fn vet_seat(
        &self,
        validator_set: &ValidatorSet,
        signed: &SignedHeader,
    ) -> Result<(), Rejection> {
        let header = &signed.body;
        self.vet_serves(&header.chain)?;
        let chain = self.chain(&header.chain).ok_or(Refusal::UnknownChain)?;
        let newest = chain.row.headers.last().map_or(&chain.included, |(tip, _)| tip);
        // Each closing would otherwise cost a fast chain a forfeit.
        if header.number <= newest.number || chain.forfeits() >= MOST_FORFEITS || !self.is_open() {
            return Err(Rejection::Obsolete);
        }
        vet_header(chain, signed, header.id())?;
        self.vet_lapses(chain)?;
        vet_unfinished(chain, header.number)?;
        if !header.extends(newest) {
            return Err(Rejection::Awaits("its parent"));
        }
        if !self.is_within_floor(chain, header) || !self.has_credit_for_seat(chain, header) {
            return Err(Rejection::Awaits("room within its chain's floor"));
        }
        self.vet_commitments(validator_set)
    }
}

impl Draft<'_> {
    pub fn seat(&mut self, signed: &SignedHeader) -> Result<(), Rejection> {
        self.state.vet_seat(self.validator_set, signed)?;
        signed.check(self.validator_set)?;
        let (state, name) = (&mut self.state, &signed.body.chain);
        let seat = state.new_seat(state.chains[name].forfeits());
        let block = Pending::ahead(state, signed, seat);
        state.edit_chain(name).row.headers.push((signed.body.tip(), seat.number));
        state.seats.ahead.edit().insert(seat.number, Shared::new(block));
        Ok(())
    }
}
