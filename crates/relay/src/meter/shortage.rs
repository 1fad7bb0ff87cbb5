//! A *shortage*: the machines are slower than the genesis says, so not even the floors fit.
//!
//! The surplus should wait with its producers, and what is let in should still be final soon. So every
//! block then needs a grant. Grants go to the chains in turns, until they and the pending blocks are what
//! has lately become final in [`HORIZON_MS`].
//!
//! It begins only on the word of a majority, which holds a quarter of the honest validators. Liars who
//! slow blocks down while workers are idle cannot keep it up, since those validators then fall silent.

use crate::{Chain, Pending, Refusal, Rejection, State, draft::Draft, work::Work};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BUSY_SLOT_MS, CREDIT_MS, ChainName, Header};
use std::{cmp::Reverse, collections::BinaryHeap};

/// About how long a granted block then takes. With less, the workers would run dry between blocks.
const HORIZON_MS: u64 = 12_000;
/// Nobody asks for a shortage while the pending blocks would be cleared in this time.
const QUEUE_MS: u64 = 9000;
/// A grant that is not used in this time belongs to an idle chain.
const AWAITED_MS: u64 = 15_000;
/// None begins at the throughput of all floors, and any ends at this. The mean can swing by less.
const PLENTY_PERCENT: u64 = 150;
/// Throughput is a mean over about this long. An outage says nothing about it, so no gap counts as longer.
const MEMORY_MS: u64 = 10_000;
const LONGEST_GAP_MS: u64 = 5000;
/// Until a queue forms, throughput is only what was offered. So when a shortage begins, all before it counts as
/// this long. Otherwise the grants would hold the machines to that, and the mean could only creep up.
const FIRST_MEMORY_MS: u64 = 2000;
/// So much of all floors is let in however little has become final.
const LEAST_MS: u64 = 1000;
/// A majority's word counts in its own slot, and so many after it.
const SLOTS_BELIEVED: u64 = 2;
/// One turn grants the blocks of this long, and at least one.
const TURN_MS: u64 = 1000;
/// From a grant until its block is included takes up to so much longer than the block is then pending.
const DELIVERY_MS: u64 = 3000;
/// Work is counted in such parts, so that means do not round to nothing.
const GRAINS: u64 = 1000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shortage {
    /// The [floors](Chain::floor_for) that have lately become final, as of this relay time.
    ended: Work,
    ended_ms: u64,
    /// The last slot in which a majority was busy.
    busy_slot: u64,
    spell: Option<Spell>,
}

/// A shortage that is under way.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Spell {
    began_ms: u64,
    /// The last turn that was served.
    turn_ms: u64,
}

impl Shortage {
    /// How long a time the mean covers now. `ended` is scaled to [`MEMORY_MS`] all the same.
    fn memory_ms(&self) -> u64 {
        let since = |it: Spell| FIRST_MEMORY_MS + self.ended_ms.saturating_sub(it.began_ms);
        self.spell.map_or(MEMORY_MS, since).min(MEMORY_MS)
    }
}

/// What one chain has in a shortage.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ration {
    /// The last block that it may bring.
    through: u64,
    /// The last that its credit allowed when the shortage began. Backers may have accepted those, and they
    /// must not wait for a round of all chains.
    under_way: u64,
    /// How much it has been granted, as a time of its reservation. The lowest is served next.
    turn_ms: u64,
    /// The blocks of its last turn. After this time, its unused grants keep nothing from others.
    newest: u64,
    awaited_until_ms: u64,
}

impl Chain {
    /// In a shortage, the last block that its producer should hand in. That only rises until the shortage ends.
    pub fn granted_through(&self) -> Option<u64> {
        self.loan.ration.map(|ration| ration.through)
    }

    /// And the last that validators take.
    pub fn last_allowed(&self) -> Option<u64> {
        self.loan.ration.map(|ration| ration.through.max(ration.under_way))
    }

    /// Whether this block must wait for its turn in a shortage.
    pub fn awaits_turn(&self, number: u64) -> bool {
        self.last_allowed().is_some_and(|last| number > last)
    }

    pub(crate) fn vet_turn(&self, header: &Header) -> Result<(), Refusal> {
        if self.awaits_turn(header.number) { Err(Refusal::Shortage) } else { Ok(()) }
    }

    /// The most grants that it can hold.
    pub fn deepest_grant(&self) -> u64 {
        self.blocks_in(TURN_MS) + self.on_their_way()
    }

    /// A chain with more blocks pending has more on their way, and a fast one up to twice as many.
    fn on_their_way(&self) -> u64 {
        let pending = self.serials.len() as u64;
        pending + pending.min(DELIVERY_MS / u64::from(self.interval_ms.max(1)))
    }

    fn blocks_in(&self, ms: u64) -> u64 {
        ms.div_ceil(self.interval_ms.max(1).into())
    }

    fn unused_grants(&self) -> u64 {
        self.granted_through().map_or(0, |through| through.saturating_sub(self.included.number))
    }

    /// The blocks of its next turn.
    fn wanted(&self) -> u64 {
        self.deepest_grant().saturating_sub(self.unused_grants()).min(self.blocks_in(TURN_MS))
    }

    /// Grants that turn, which begins at `turn_ms`, and gives its work.
    fn grant_turn(&mut self, turn_ms: u64, time_ms: u64) -> Work {
        let blocks = self.wanted();
        let granted_ms = blocks * u64::from(self.interval_ms);
        if let Some(ration) = &mut self.loan.ration {
            ration.through = ration.through.saturating_add(blocks);
            ration.turn_ms = turn_ms + granted_ms;
            (ration.newest, ration.awaited_until_ms) = (blocks, time_ms + AWAITED_MS);
        }
        self.floor_for(granted_ms)
    }

    /// What it reserves in this time, in [`GRAINS`].
    fn floor_for(&self, ms: u64) -> Work {
        Work::mean(&self.reserved()).times(ms.saturating_mul(GRAINS)).part(self.interval_ms.into())
    }

    /// A grant has paid for a mean block. Whatever it takes beyond that puts the chain's next turn off.
    pub(super) fn spend_turn(&mut self, header: &Header) {
        let Some(ration) = self.loan.ration else { return };
        let paid_ms = if header.number <= ration.through { self.interval_ms.into() } else { 0 };
        let turn_ms = ration.turn_ms + self.price_ms(header).saturating_sub(paid_ms);
        let through = ration.through.max(header.number);
        self.loan.ration = Some(Ration { through, turn_ms, ..ration });
    }
}

/// Measures work by the time in which all chains together reserve as much. Time, bytes and blocks count
/// alike, since nobody can prove which of them is short.
struct Floors(Work);

impl Floors {
    fn of(state: &State) -> Self {
        Self(state.chains().map(|chain| chain.floor_for(1000)).sum())
    }

    fn us(&self, work: Work) -> u64 {
        let of = |some: u64, all: u64| u128::from(some) * 1_000_000 / u128::from(all.max(1));
        let all = self.0;
        let sum = of(work.ms, all.ms) + of(work.bytes, all.bytes) + of(work.blocks, all.blocks);
        (sum / 3).try_into().unwrap_or(u64::MAX)
    }
}

impl State {
    pub fn is_in_shortage(&self) -> bool {
        self.meter.shortage.spell.is_some()
    }

    /// What has lately become final in this time, or the least that is let in.
    fn cleared_us(&self, floors: &Floors, ms: u64) -> u64 {
        (floors.us(self.meter.shortage.ended).saturating_mul(ms) / MEMORY_MS).max(LEAST_MS * 1000)
    }

    /// Of the throughput that all floors have.
    fn served_percent(&self) -> u64 {
        Floors::of(self).us(self.meter.shortage.ended) / (MEMORY_MS * 10)
    }

    /// Whether a busy validator should say so. This visits every chain. Pending work over throughput shows a
    /// queue as soon as it forms, where the blocks' ages show it only once it has been waited out.
    pub fn may_be_short(&self) -> bool {
        let floors = Floors::of(self);
        let pending = self.chains().map(|chain| chain.floor_for(self.pending_weight_ms(chain)));
        let pending_us = floors.us(pending.sum());
        if !self.is_in_shortage() {
            return self.served_percent() < 100 && pending_us >= self.cleared_us(&floors, QUEUE_MS);
        }
        // Machines can be busy for ever and keep up, so a shortage is renewed only while it is of use. Where
        // little becomes final, the queue may be with the backers.
        self.chains().any(|chain| chain.unused_grants() == 0)
            || pending_us >= self.cleared_us(&floors, HORIZON_MS / 2)
            || self.served_percent() < 50
    }

    /// The time in which all chains together reserve as much as these blocks take. This visits every chain.
    pub fn floors_us<'a>(&self, blocks: impl Iterator<Item = &'a Pending>) -> u64 {
        let floor = |header: &Header| {
            self.chain(&header.chain).map(|chain| chain.floor_for(chain.weight_ms(header)))
        };
        Floors::of(self).us(blocks.filter_map(|block| floor(&block.header.body)).sum())
    }

    /// The slot that a busy validator names now.
    pub fn busy_slot(&self) -> u64 {
        self.time_ms / BUSY_SLOT_MS
    }

    pub(crate) fn vet_busy(&self, slot: u64) -> Result<(), Rejection> {
        if slot <= self.meter.shortage.busy_slot {
            Err(Rejection::Duplicate)
        } else if slot.saturating_add(SLOTS_BELIEVED) < self.busy_slot() {
            Err(Rejection::Obsolete)
        } else if slot > self.busy_slot() {
            Err(Rejection::Awaits("its time"))
        } else {
            Ok(())
        }
    }

    /// Nothing is cut while all floors are being served.
    pub(crate) fn note_busy(&mut self, slot: u64) {
        self.meter.shortage.busy_slot = slot;
        if self.served_percent() < 100 {
            self.meter.shortage.spell.get_or_insert(Spell { began_ms: self.time_ms, turn_ms: 0 });
        }
    }

    /// Call it for each block that becomes final, while its terms are known.
    pub(crate) fn note_served(&mut self, header: &Header) {
        let chain = &self.chains[&header.chain];
        let floor = chain.floor_for(chain.weight_ms(header));
        let shortage = &mut self.meter.shortage;
        shortage.ended = shortage.ended.plus(floor.times(MEMORY_MS).part(shortage.memory_ms()));
    }

    /// For how long no majority has been believed to be busy.
    fn calm_ms(&self) -> u64 {
        let slots = self.meter.shortage.busy_slot.saturating_add(SLOTS_BELIEVED + 1);
        self.time_ms.saturating_sub(slots.saturating_mul(BUSY_SLOT_MS))
    }

    fn pending_weight_ms(&self, chain: &Chain) -> u64 {
        self.pending_of(chain).map(|block| chain.weight_ms(&block.header.body)).sum()
    }

    /// A chain keeps what it was lent. One with nothing pending may have a block with its backers, or may be
    /// idle. So it has a first turn, and that keeps nothing from others.
    fn first_ration(&self, chain: &Chain, turn_ms: u64) -> Ration {
        let first = if chain.serials.is_empty() { chain.blocks_in(TURN_MS) } else { 0 };
        let interval_ms = u64::from(chain.interval_ms.max(1));
        let blocks = first.max(chain.granted_ms() / interval_ms);
        Ration {
            through: chain.included.number.saturating_add(blocks),
            under_way: chain.finalized.number.saturating_add(chain.blocks_in(CREDIT_MS)),
            turn_ms: turn_ms + self.pending_weight_ms(chain) + blocks * interval_ms,
            newest: 0,
            awaited_until_ms: 0,
        }
    }

    /// Its pending blocks, and the grants that it will probably use, as a time of its reservation.
    fn awaited_ms(&self, chain: &Chain) -> u64 {
        let fresh = chain.loan.ration.filter(|it| self.time_ms < it.awaited_until_ms);
        let likely = fresh.map_or(0, |it| it.newest + chain.on_their_way());
        let blocks = chain.unused_grants().min(likely);
        self.pending_weight_ms(chain) + blocks * u64::from(chain.interval_ms)
    }

    fn awaited(&self, chain: &Chain) -> Work {
        chain.floor_for(self.awaited_ms(chain))
    }

    /// Serves the chain that has had least for its reservation, again and again. Gives whether the room was
    /// enough for all.
    fn grant_turns(&mut self, names: &[ChainName], mut last_turn_ms: u64, horizon_ms: u64) -> bool {
        let (floors, time_ms) = (Floors::of(self), self.time_ms);
        let room_us = self.cleared_us(&floors, horizon_ms);
        let mut taken_us = floors.us(self.chains().map(|chain| self.awaited(chain)).sum());
        // Idleness saves up no turns. Among equals, the chain with least pending goes first.
        let place = |chain: &Chain, at: usize| {
            let turn_ms = chain.loan.ration?.turn_ms;
            (chain.wanted() > 0).then_some(Reverse((turn_ms, chain.deepest_grant(), at)))
        };
        let mut turns =
            BinaryHeap::from_iter(self.chains().zip(0..).filter_map(|it| place(it.0, it.1)));
        while taken_us < room_us
            && let Some(Reverse((turn_ms, _, at))) = turns.pop()
        {
            let chain = self.edit_chain(&names[at]);
            last_turn_ms = last_turn_ms.max(turn_ms);
            taken_us += floors.us(chain.grant_turn(last_turn_ms, time_ms));
            turns.extend(place(chain, at));
        }
        self.meter.shortage.spell.iter_mut().for_each(|spell| spell.turn_ms = last_turn_ms);
        let are_all_served = turns.is_empty();
        let waiting = std::iter::from_fn(|| turns.pop()).map(|Reverse((.., at))| &names[at]);
        self.pass_backlogs(waiting, &floors, room_us, last_turn_ms);
        are_all_served
    }

    /// Credits and lying backers let chains bring more than their turns, and a block can be stuck. That must
    /// not shut out a chain that has had less, and has nothing under way. So for its one turn, no other
    /// chain counts for more than one either.
    fn pass_backlogs<'a>(
        &mut self,
        waiting: impl Iterator<Item = &'a ChainName>,
        floors: &Floors,
        room_us: u64,
        last_turn_ms: u64,
    ) {
        let one_turn_ms = |chain: &Chain| chain.blocks_in(TURN_MS) * u64::from(chain.interval_ms);
        let ahead = self.chains().filter(|it| self.pending_weight_ms(it) > one_turn_ms(it));
        let Some(front_ms) = ahead.filter_map(|it| Some(it.loan.ration?.turn_ms)).max() else {
            return;
        };
        let first = |chain: &Chain| chain.floor_for(self.awaited_ms(chain).min(one_turn_ms(chain)));
        let (mut taken_us, time_ms) = (floors.us(self.chains().map(first).sum()), self.time_ms);
        for name in waiting {
            let chain = &self.chains[name];
            let turn_ms = chain.loan.ration.map_or(u64::MAX, |it| it.turn_ms.max(last_turn_ms));
            if taken_us >= room_us || turn_ms >= front_ms {
                break;
            } else if chain.serials.is_empty() && chain.unused_grants() == 0 {
                taken_us += floors.us(self.edit_chain(name).grant_turn(turn_ms, time_ms));
            }
        }
    }
}

impl Draft<'_> {
    /// Once the validators are no longer busy, the horizon grows until no chain waits. If the floors came
    /// back at once, every producer would bring its whole backlog.
    pub(super) fn ration(&mut self) {
        let state = &mut self.state;
        let memory_ms = state.meter.shortage.memory_ms();
        let Shortage { ended, ended_ms, spell, .. } = &mut state.meter.shortage;
        let gap_ms =
            (state.time_ms - std::mem::replace(ended_ms, state.time_ms)).min(LONGEST_GAP_MS);
        *ended = ended.less(ended.times(gap_ms).part(memory_ms + gap_ms));
        let Some(Spell { turn_ms, .. }) = *spell else { return };
        let names = Vec::from_iter(state.chains().map(|chain| chain.name.clone()));
        for name in &names {
            if state.chains[name].loan.ration.is_none() {
                let ration = state.first_ration(&state.chains[name], turn_ms);
                state.edit_chain(name).loan.ration = Some(ration);
            }
        }
        let calm_ms = state.calm_ms();
        let are_all_served = state.grant_turns(&names, turn_ms, HORIZON_MS + calm_ms);
        let is_over = calm_ms > 0 && are_all_served || calm_ms >= CREDIT_MS;
        // A short mean can swing by more.
        if is_over || memory_ms == MEMORY_MS && state.served_percent() >= PLENTY_PERCENT {
            state.meter.shortage.spell = None;
            names.iter().for_each(|name| state.edit_chain(name).loan.ration = None);
        }
    }
}
