//! Admission: how many more blocks each chain may bring, so that what is accepted is soon final.
//!
//! By Little's law, a block waits for about one *span* if the weight in flight is what the network
//! approves in a span. That weight is the *budget*. While it has room for every chain, anybody may
//! come. When it has not, a chain needs *credit*, which the chains are given in turn.
//!
//! Backers and the relay chain ask the same question, [`State::vet_budget`], so liars gain nothing
//! by backing more. It decides when a block is included, never whether it is final.

use crate::{Chain, Event, Pending, Refusal, State, clock::Moment, draft::Draft};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BudgetParams, ChainName, Header, WINDOW};

/// Weights are in KiB. The signatures and messages for any block cost about as much as 1 MiB of its
/// bundle does.
const BLOCK_KIB: u64 = 1024;

fn weight(header: &Header) -> u64 {
    BLOCK_KIB + u64::from(header.bundle_bytes).div_ceil(1024)
}

/// The budget and its use, as weights in KiB.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    pub budget: u64,
    /// Included blocks that await approval. Disputed ones do not count.
    pub in_flight: u64,
    /// What was approved lately. Each block's part fades with a time constant of one span.
    pub approved: u64,
    /// One more block from every chain, if each is like that chain's last.
    pub round: u64,
    /// How many chains are waiting for credit.
    pub waiting: u32,
    /// The budget of a moment ago, if that was larger, and until when the relay chain honours it.
    honoured: u64,
    honoured_until_ms: u64,
    pub(crate) clock: Clock,
}

/// Relay time without its outages. Steady time will not do, because machines that are short of CPU
/// make every gap between relay blocks long, and that is the very wait to be kept short.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clock {
    pub now_ms: u64,
    time_ms: u64,
    steady_ms: u64,
    gap_ms: u64,
}

impl Clock {
    /// A long gap counts only as far as the one before it was long too. Gives the time counted.
    fn advance(&mut self, params: &BudgetParams, time_ms: u64, now: Moment) -> u64 {
        let gap_ms = time_ms - self.time_ms;
        let lasting_ms = gap_ms.min(self.gap_ms).min(params.late_ms());
        let counted_ms = lasting_ms.max(now.steady_ms - self.steady_ms).min(params.span_ms.into());
        let now_ms = self.now_ms + counted_ms;
        *self = Self { now_ms, time_ms, steady_ms: now.steady_ms, gap_ms };
        counted_ms
    }
}

/// Who asks whether a block may come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    Backer,
    /// It must take what backers accepted just before the budget fell.
    RelayChain,
}

impl Admission {
    pub(crate) fn new(params: &BudgetParams) -> Self {
        let budget = u64::from(params.most_mib) * 1024;
        Self {
            budget,
            in_flight: 0,
            approved: 0,
            round: 0,
            waiting: 0,
            honoured: budget,
            honoured_until_ms: 0,
            clock: Clock::default(),
        }
    }
}

/// One chain's part in admission.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Credit {
    /// How many blocks it may bring even if the budget is full. Credit is never taken back, since a
    /// backer may have accepted a block on it.
    blocks: u32,
    /// When it was given a turn that it has not used yet.
    turn_at: Option<u64>,
    /// One more than the serial of its last block, which orders the turns.
    served: u64,
    last_weight: u64,
    /// Its last approved block was late.
    was_late: bool,
}

impl Default for Credit {
    fn default() -> Self {
        Self { blocks: 0, turn_at: None, served: 0, last_weight: BLOCK_KIB, was_late: false }
    }
}

/// What one chain has in flight.
#[derive(Default)]
struct Flight {
    blocks: u32,
    weight: u64,
    oldest_weight: u64,
    is_late: bool,
}

impl State {
    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    /// Runs at the start of each height. Gives the time that counts since the last.
    pub(crate) fn advance_admission(&mut self, params: &BudgetParams) -> u64 {
        let admission = &mut self.admission;
        let elapsed_ms = admission.clock.advance(params, self.time_ms, self.now);
        admission.approved -= (admission.approved * elapsed_ms).div_ceil(params.span_ms.into());
        elapsed_ms
    }

    /// Whether the chain may bring its block of this number.
    pub(crate) fn vet_budget(
        &self,
        chain: &Chain,
        number: u64,
        asker: Asker,
    ) -> Result<(), Refusal> {
        let Admission { budget, honoured, in_flight, round, .. } = self.admission;
        let room = if asker == Asker::Backer { budget } else { honoured };
        let ahead = number.saturating_sub(chain.included.number);
        // Nobody knows what other backers are accepting at this moment, so assume that every chain
        // is as far ahead of the relay chain as this one.
        let has_room = in_flight.saturating_add(ahead.saturating_mul(round)) <= room;
        if has_room || ahead <= u64::from(chain.credit.blocks) {
            return Ok(());
        }
        Err(Refusal::OverBudget { in_flight_mib: in_flight / 1024, budget_mib: budget / 1024 })
    }

    pub(crate) fn spend_credit(&mut self, block: &Pending) {
        let header = &block.header.body;
        self.admission.in_flight += weight(header);
        let credit = &mut self.edit_chain(&header.chain).credit;
        (credit.blocks, credit.turn_at) = (credit.blocks.saturating_sub(1), None);
        (credit.served, credit.last_weight) = (block.serial + 1, weight(header));
    }

    fn is_late(&self, params: &BudgetParams, since_ms: u64) -> bool {
        self.admission.clock.now_ms >= since_ms + params.late_ms()
    }

    /// Liars can dispute any block, so a disputed one says nothing about the network's capacity.
    fn flight(&self, params: &BudgetParams, chain: &Chain) -> Flight {
        let mut flight = Flight::default();
        for block in self.pending_of(chain).filter(|one| !one.approved && one.dispute.is_none()) {
            if flight.blocks == 0 {
                flight.oldest_weight = weight(&block.header.body);
                flight.is_late = self.is_late(params, block.admitted_ms);
            }
            flight.blocks += 1;
            flight.weight += weight(&block.header.body);
        }
        flight
    }
}

impl Draft<'_> {
    /// Runs at each height, after the approvals and while their blocks are still pending.
    pub fn update_admission(&mut self) {
        let params = &self.validator_set.params().budget;
        let (state, elapsed_ms) = (&mut self.state, self.elapsed_ms);
        for event in &self.events {
            if let Event::Approved { serial, .. } = event {
                state.count_approval(params, *serial);
            }
        }
        let flight = |chain: &Chain| (chain.name.clone(), state.flight(params, chain));
        let flights: Vec<_> = state.chains().map(flight).collect();
        state.admission.round = state.chains().map(|chain| chain.credit.last_weight).sum();
        state.admission.in_flight = flights.iter().map(|(_, flight)| flight.weight).sum();
        let is_late = flights.iter().any(|(_, flight)| flight.is_late);
        state.admission.resize(params, is_late, elapsed_ms);
        state.grant_credit(params, flights);
    }
}

impl Admission {
    /// What was approved is the network's capacity only while blocks queue for it. At other times
    /// it is merely the load, so the budget then grows back.
    fn resize(&mut self, params: &BudgetParams, is_late: bool, elapsed_ms: u64) {
        let grown = self.budget + (self.budget * elapsed_ms).div_ceil(params.span_ms.into());
        let is_queueing = is_late && self.in_flight > self.approved;
        let budget = if is_queueing { self.approved } else { grown.max(self.approved) };
        let [least, most] = [params.least_mib, params.most_mib].map(|mib| u64::from(mib) * 1024);
        self.budget = budget.clamp(least, most);
        if self.budget >= self.honoured || self.clock.now_ms >= self.honoured_until_ms {
            self.honoured = self.budget;
            self.honoured_until_ms = self.clock.now_ms + u64::from(params.span_ms);
        }
    }
}

impl State {
    fn count_approval(&mut self, params: &BudgetParams, serial: u64) {
        let Some(block) = self.pending_at(serial).cloned() else { return };
        self.admission.approved += weight(&block.header.body);
        if block.dispute.is_none() {
            let was_late = self.is_late(params, block.admitted_ms);
            self.edit_chain(&block.header.body.chain).credit.was_late = was_late;
        }
    }

    /// Gives credit to the chains that were served longest ago, for as long as the budget lasts.
    fn grant_credit(&mut self, params: &BudgetParams, mut flights: Vec<(ChainName, Flight)>) {
        // An unused turn soon stops counting, so that idle chains and hoarders cost the rest
        // nothing.
        let is_fresh = |one: &&Credit| one.turn_at.is_some_and(|at| !self.is_late(params, at));
        let turns = self.chains().map(|chain| &chain.credit).filter(is_fresh);
        let mut reserved: u64 = turns.map(|credit| credit.last_weight).sum();
        let oldest: u64 = flights.iter().map(|(_, flight)| flight.oldest_weight).sum();
        flights.sort_by_cached_key(|(name, _)| self.chains[name].credit.served);
        self.admission.waiting = 0;
        for (name, flight) in flights {
            let Chain { credit, interval_ms, .. } = &*self.chains[&name];
            // Workers are shared by chain, so a chain's only block waits for one block of each
            // other chain, however many those have in flight.
            let ahead = if flight.blocks == 0 { oldest } else { self.admission.in_flight };
            // A chain whose blocks are prompt is not the queue. It keeps its registered rate, so
            // that slow chains cannot throttle it by filling the budget.
            let rate = params.late_ms().div_ceil((*interval_ms).into()).min(WINDOW) as u32;
            let is_prompt = !credit.was_late && !flight.is_late && flight.blocks <= rate;
            if is_prompt && credit.blocks < rate {
                self.edit_chain(&name).credit.blocks = rate;
            } else if credit.blocks == 0 && ahead + reserved < self.admission.budget {
                reserved += credit.last_weight;
                let now = self.admission.clock.now_ms;
                let credit = &mut self.edit_chain(&name).credit;
                (credit.blocks, credit.turn_at) = (1, Some(now));
            } else if credit.blocks == 0 {
                self.admission.waiting += 1;
            }
        }
    }
}
