//! A second reading of which block has which seat, by R25 as written. It shares no code with `lattice-relay`.

use lattice_protocol::{
    BlockId, Candidate, ChainName, Entry, Header, RelayHeader, Seat, SeatNumber, Serial,
};
use std::collections::{BTreeMap, VecDeque};

struct Taken {
    block: BlockId,
    time_ms: u64,
    /// All but its size.
    seat: Seat,
    serial: Option<Serial>,
}

#[derive(Default)]
struct Row {
    seats: VecDeque<SeatNumber>,
    /// Those of this epoch, so the relay chain may count more.
    forfeits: u8,
}

#[derive(Default)]
pub struct Seating {
    /// By number.
    taken: Vec<Taken>,
    /// By serial.
    included: Vec<SeatNumber>,
    /// By draw and stratum.
    sizes: BTreeMap<(u64, u8), u16>,
    rows: BTreeMap<ChainName, Row>,
}

impl Seating {
    /// Takes every entry, in order.
    pub fn read(&mut self, relay: &RelayHeader, entry: &Entry) {
        match entry {
            Entry::Seat(header) => self.seat_ahead(relay, &header.body),
            Entry::Candidate(candidate) => self.include(relay, candidate),
            _ => {}
        }
    }

    pub fn block_in(&self, number: SeatNumber) -> Option<BlockId> {
        self.taken.get(number as usize).map(|it| it.block)
    }

    /// With which the seat's block was included, even if the seat was void by then.
    pub fn serial_in(&self, number: SeatNumber) -> Option<Serial> {
        self.taken.get(number as usize)?.serial
    }

    /// An included block, and the seat by which it is drawn.
    pub fn of(&self, serial: Serial) -> Option<(BlockId, Seat)> {
        let Taken { block, seat, .. } = self.taken[*self.included.get(serial as usize)? as usize];
        Some((block, Seat { size: self.sizes[&(seat.draw, seat.stratum)], ..seat }))
    }

    fn seat_ahead(&mut self, relay: &RelayHeader, header: &Header) {
        let row = self.rows.entry(header.chain.clone()).or_default();
        if row.seats.back().is_some_and(|&last| self.taken[last as usize].block != header.parent) {
            row.forfeit();
        }
        row.seats.push_back(self.taken.len() as SeatNumber);
        let forfeits = row.forfeits;
        self.take(relay, header, header.cpu_ms, forfeits);
    }

    fn include(&mut self, relay: &RelayHeader, Candidate { header, backings, .. }: &Candidate) {
        let (serial, row) = (self.included.len(), self.rows.entry(header.body.chain.clone()));
        let row = row.or_default();
        let own = row.seats.pop_front_if(|it| self.taken[*it as usize].block == header.body.id());
        if own.is_none() {
            row.forfeit();
        }
        let is_in_time = |&it: &SeatNumber| relay.time_ms <= self.taken[it as usize].time_ms + 4000;
        let number = own.filter(is_in_time).unwrap_or_else(|| {
            let cost_ms = backings[0].body.cost_ms.max(backings[1].body.cost_ms);
            self.take(relay, &header.body, Some(cost_ms), 0)
        });
        for number in own.into_iter().chain([number]) {
            self.taken[number as usize].serial = Some(serial as Serial);
        }
        self.included.push(number);
    }

    fn take(
        &mut self,
        relay: &RelayHeader,
        header: &Header,
        cost_ms: Option<u32>,
        forfeits: u8,
    ) -> SeatNumber {
        let (number, height) = (self.taken.len() as SeatNumber, relay.height);
        let last = self.taken.last().map(|it| it.seat);
        let draw = last.map_or(0, |last| last.draw + u64::from(last.height < height));
        let reaches = |stratum: &u8| {
            let times = 4_u64.pow(u32::from(*stratum));
            u64::from(header.bundle_bytes) >= times * (128 << 10)
                || u64::from(cost_ms.unwrap_or(0)) >= times * 20
        };
        let stratum = (1..16).take_while(reaches).last().unwrap_or(0);
        let stratum = if cost_ms.is_some() { stratum } else { 16 + stratum };
        let size = self.sizes.entry((draw, stratum)).or_default();
        let seat = Seat { number, height, forfeits, draw, stratum, size: 0, place: *size };
        *size += 1;
        self.taken.push(Taken { block: header.id(), time_ms: relay.time_ms, seat, serial: None });
        number
    }
}

impl Row {
    fn forfeit(&mut self) {
        self.forfeits += u8::from(self.seats.drain(..).next().is_some());
    }
}
