use super::*;
use crate::harness::Harness;
use lattice_protocol::{Header, Verdict};
use lattice_relay::testing::{Net, chain};

const CHAINS: usize = 12;

struct Bench {
    h: Harness,
    pace: Pace,
    is_overloaded: bool,
}

impl Bench {
    fn new(is_overloaded: bool) -> Self {
        Self { h: Harness::of(Net::new(10, CHAINS), 1), pace: Pace::default(), is_overloaded }
    }

    fn tick(&mut self) {
        self.h.follow();
        let now = self.h.ctx.now;
        if self.is_overloaded {
            self.h.ctx.overload.on_sign(now);
        }
        self.pace.on_tick(&self.h.ctx);
    }

    fn wait_s(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.h.net.idle(1000);
            self.h.pass(1000);
            self.tick();
        }
    }

    /// One block of each of these chains.
    fn include(&mut self, chains: std::ops::Range<usize>) -> Vec<Serial> {
        let net = &mut self.h.net;
        let header = |index| Header { cpu_ms: Some(1), ..net.header(&chain(index), 0) };
        let candidate = |index| Box::new(net.candidate(header(index)));
        let entries = Vec::from_iter(chains.map(candidate).map(lattice_protocol::Entry::Candidate));
        let first = net.state.next_serial();
        net.step(&entries);
        self.tick();
        (first..first + entries.len() as u64).collect()
    }

    fn approve(&mut self, serials: &[Serial]) {
        for &serial in serials {
            self.h.net.approve(serial);
            self.tick();
        }
    }

    /// How many more blocks the chain may bring, if its credit is cut.
    fn room(&self, index: usize) -> Option<u64> {
        let chain = self.h.ctx.state.chain(&chain(index)).unwrap();
        let closed = self.pace.closed(&self.h.ctx, chain)?;
        Some(closed.from_number - chain.included.number - 1)
    }

    fn resting(&self) -> usize {
        (0..CHAINS).filter(|&index| self.room(index) == Some(0)).count()
    }

    /// Each chain's block has taken this long, and all have ended together.
    fn after_a_round(is_overloaded: bool, took_s: u64) -> Self {
        let mut bench = Self::new(is_overloaded);
        let serials = bench.include(0..CHAINS);
        bench.wait_s(took_s);
        bench.approve(&serials);
        bench
    }
}

#[test]
fn a_backer_that_sees_no_overload_in_itself_cuts_nothing_however_late_blocks_are() {
    let mut bench = Bench::new(false);
    bench.include(0..CHAINS);
    bench.wait_s(30);
    assert_eq!(bench.room(0), None);
}

#[test]
fn a_chain_that_has_had_no_approval_gets_one_block_for_a_span_after_an_overload() {
    let mut bench = Bench::new(true);
    bench.tick();
    bench.is_overloaded = false;
    bench.wait_s(9);
    assert_eq!(bench.room(0), Some(1));
    bench.wait_s(1);
    assert_eq!(bench.room(0), None);
}

#[test]
fn chains_whose_blocks_ended_late_and_together_begin_to_come_back_in_turn_and_are_free_within_fifteen_seconds()
 {
    let mut bench = Bench::after_a_round(true, 40);
    bench.is_overloaded = false;
    let resting = Vec::from_iter((0..15).map(|_| (bench.resting(), bench.wait_s(1)).0));
    assert!((CHAINS / 2..resting[0]).contains(&resting[3]), "{resting:?}");
    assert!((0..CHAINS).all(|index| bench.room(index).is_none()));
}

#[test]
fn credits_come_back_no_faster_than_relay_blocks_can_show_what_they_let_in() {
    let mut bench = Bench::after_a_round(true, 40);
    for _ in 0..4 {
        let Net { state, validator_set, .. } = &mut bench.h.net;
        *state = state.apply(validator_set, state.time_ms() + 5000, &[]).unwrap().state;
        bench.h.pass(5000);
        bench.tick();
    }
    assert!((0..CHAINS).all(|index| bench.room(index).is_some_and(|room| room <= 1)));
}

#[test]
fn no_chain_rests_for_ever_while_others_blocks_are_stuck() {
    let mut bench = Bench::after_a_round(true, 40);
    bench.include(1..CHAINS);
    bench.wait_s(2 * bench.h.ctx.policy.longest_rest_ms / 1000 + 1);
    assert_eq!([bench.room(0), bench.room(1)], [Some(1), Some(0)]);
}

#[test]
fn other_chains_stuck_blocks_cost_a_chain_nothing_whose_own_are_prompt() {
    let mut bench = Bench::new(true);
    bench.include(1..CHAINS);
    bench.wait_s(30);
    let own = bench.include(0..1);
    bench.approve(&own);
    assert_eq!([bench.room(0), bench.room(1)], [None, Some(0)]);
}

/// The delay of a validator that has seen each chain's block approved, and then two more included.
fn measured_ms(then: impl FnOnce(&mut Bench, &[Serial])) -> u64 {
    let mut bench = Bench::after_a_round(true, 1);
    let serials = bench.include(0..2);
    then(&mut bench, &serials);
    bench.tick();
    bench.pace.measured_ms
}

fn accuse(net: &mut Net, serial: Serial) {
    let accuser = net.everyone().find(|it| !net.block(serial).backers.contains(it)).unwrap();
    net.step(&[net.votes(accuser, &[(serial, Verdict::Invalid)])]);
}

#[test]
fn a_disputed_block_is_no_sign_of_delay() {
    let calm_ms = measured_ms(|bench, _| _ = bench.h.net.step(&[]));
    let disputed_ms = measured_ms(|bench, serials| accuse(&mut bench.h.net, serials[0]));
    assert!(disputed_ms > 0 && 2 * disputed_ms <= calm_ms, "{disputed_ms} {calm_ms}");
}

#[test]
fn disputes_excuse_a_span_of_any_chains_delay() {
    let is_cut = |is_flooded: bool, waited_s| {
        let mut bench = Bench::after_a_round(true, 1);
        let serials = bench.include(0..CHAINS);
        if is_flooded {
            accuse(&mut bench.h.net, serials[1]);
        }
        bench.wait_s(waited_s);
        bench.room(0).is_some()
    };
    assert_eq!([is_cut(false, 12), is_cut(true, 12), is_cut(true, 17)], [true, false, true]);
}

#[test]
fn relay_blocks_that_are_all_far_apart_are_a_delay_and_one_outage_is_not() {
    let after = |gaps: u64| {
        measured_ms(|bench, _| {
            for _ in 0..gaps {
                let Net { state, validator_set, .. } = &mut bench.h.net;
                let time_ms = state.time_ms() + 30_000 / gaps;
                *state = state.apply(validator_set, time_ms, &[]).unwrap().state;
                bench.tick();
            }
        })
    };
    assert!(after(1) < 3000 && after(10) > 15_000, "{} {}", after(1), after(10));
}

#[test]
fn after_an_outage_nothing_is_cut_for_a_span_unless_approvals_were_late_before_it() {
    let is_cut = |took_s, waited_s| {
        let mut bench = Bench::after_a_round(true, took_s);
        bench.wait_s(if took_s == 1 { 20 } else { 0 });
        let Net { state, validator_set, .. } = &mut bench.h.net;
        *state = state.apply(validator_set, state.time_ms() + 30_000, &[]).unwrap().state;
        bench.h.pass(30_000);
        bench.tick();
        bench.include(0..CHAINS);
        bench.wait_s(waited_s);
        bench.room(0).is_some()
    };
    assert_eq!([is_cut(1, 9), is_cut(1, 10), is_cut(40, 9)], [false, true, true]);
}

/// Bug 45.
#[test]
fn credits_come_back_more_slowly_where_cpu_is_short() {
    let is_cut = |is_starved: bool, waited_s| {
        let mut bench = Bench::after_a_round(true, 40);
        for _ in 0..waited_s {
            let now = bench.h.ctx.now;
            if is_starved {
                bench.h.ctx.overload.on_late_waking(now);
            }
            bench.wait_s(1);
        }
        bench.room(0).is_some()
    };
    assert_eq!([is_cut(false, 20), is_cut(true, 20), is_cut(true, 40)], [false, true, false]);
}
