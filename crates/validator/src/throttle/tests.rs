//! The throttle in front of a real relay chain, which approves only so many blocks a second.

use super::*;
use lattice_protocol::{Entry, Tip};
use lattice_relay::testing::{Net, chain};

const CHAINS: usize = 20;
/// Each chain has a new block this often, so four are offered in a second.
const INTERVAL_S: u64 = 5;

struct Model {
    net: Net,
    throttle: Throttle,
    second: u64,
    /// Each chain's newest accepted block, and how many have fallen due.
    chains: Vec<(Tip, u64)>,
    unincluded: Vec<Header>,
    refusals: usize,
    /// How late timers are while the relay chain runs. Only the load can then turn the throttle
    /// off.
    strain_ms: u64,
}

impl Model {
    fn new() -> Self {
        let mut net = Net::at_genesis(4, CHAINS, Params::with_block_time(1000));
        net.step(&net.commitments_due());
        let origin = |index| (net.state.chain(&chain(index)).unwrap().included, 0);
        let (chains, second) = ((0..CHAINS).map(origin).collect(), 1);
        let throttle = Throttle::new(net.validator_set.params(), 0);
        Self { net, throttle, second, chains, unincluded: Vec::new(), refusals: 0, strain_ms: 1000 }
    }

    /// A second in which producers hand in all that they can, and the relay chain stands still.
    fn offer(&mut self, loop_lag_ms: u64) {
        self.second += 1;
        let state = &self.net.state;
        self.throttle.on_tick(state, self.second * 1000, loop_lag_ms);
        for (index, (tip, due)) in self.chains.iter_mut().enumerate() {
            *due += u64::from((self.second + index as u64).is_multiple_of(INTERVAL_S));
            while tip.number < *due {
                let header = self.net.child(&chain(index), *tip, 0);
                if self.throttle.refuses(state, &header).is_some() {
                    self.refusals += 1;
                    break;
                }
                self.throttle.on_block(state, &header);
                assert_eq!(self.throttle.refuses(state, &header), None, "a second backer may join");
                *tip = header.tip();
                self.unincluded.push(header);
            }
        }
    }

    /// Seconds with a relay block each, which approves the oldest `capacity` blocks.
    fn run(&mut self, seconds: u64, capacity: usize) {
        for _ in 0..seconds {
            self.offer(self.strain_ms);
            let net = &mut self.net;
            let drawn = net.state.pending().filter(|block| block.beacon.is_some());
            let mut entries: Vec<_> =
                drawn.take(capacity).map(|b| net.certificate(b.serial)).collect();
            let beacons = net.state.awaited_beacons();
            entries.extend(beacons.into_iter().map(|height| Entry::Beacon(net.beacon(height))));
            entries.extend(net.commitments_due());
            let next = net.state.apply(&net.validator_set, self.second * 1000, &[]).unwrap().state;
            let is_next = |header: &mut Header| {
                let chain = net.state.chain(&header.chain).unwrap();
                header.extends(&chain.included)
                    && chain.next_token_ms() <= self.second * 1000
                    && chain.included.number < chain.finalized.number + 2
                    && next.admit(&net.sign(header.clone())).is_ok()
            };
            for header in self.unincluded.extract_if(.., is_next) {
                entries.push(Entry::Candidate(Box::new(net.candidate(header))));
            }
            net.state =
                net.state.apply(&net.validator_set, self.second * 1000, &entries).unwrap().state;
            self.throttle.on_consensus(&net.state);
        }
    }

    fn finals(&self) -> Vec<u64> {
        self.net.state.chains().map(|chain| chain.finalized.number).collect()
    }

    fn under_way(&self) -> usize {
        self.unincluded.len() + self.net.state.pending().count()
    }
}

#[test]
fn overload_is_refused_and_shared_and_soon_over() {
    let mut model = Model::new();
    model.run(80, 1);
    let before = model.finals();
    for _ in 0..60 {
        model.run(1, 1);
        assert!(model.under_way() <= 20, "{} s of work is queued", model.under_way());
    }
    let shares: Vec<_> = model.finals().iter().zip(before).map(|(now, then)| now - then).collect();
    assert!(shares.iter().sum::<u64>() >= 54, "the capacity of 60 went unused: {shares:?}");
    assert!(shares.iter().all(|share| (2..=4).contains(share)), "unfair: {shares:?}");

    model.run(15, usize::MAX);
    let before: u64 = model.finals().iter().sum();
    model.run(10, usize::MAX);
    assert!(model.finals().iter().sum::<u64>() > before + 50, "it catches up once there is CPU");

    // The producers drop their backlogs.
    model.chains.iter_mut().for_each(|(tip, due)| *due = tip.number);
    model.run(45, usize::MAX);
    assert!(!model.throttle.is_on());
}

#[test]
fn a_starved_machine_does_not_wait_for_blocks_to_be_late() {
    let mut model = Model::new();
    (0..10).for_each(|_| model.offer(1000));
    assert!(model.under_way() <= CHAINS, "{} are under way", model.under_way());
}

#[test]
fn silent_leaders_and_a_busy_machine_cause_no_refusals() {
    let mut model = Model { strain_ms: 0, ..Model::new() };
    for _ in 0..3 {
        (0..7).for_each(|_| model.offer(0));
        model.run(5, usize::MAX);
        (0..3).for_each(|_| model.offer(2000));
        model.run(5, usize::MAX);
    }
    assert_eq!(model.refusals, 0);
}

#[test]
fn blocks_that_are_spread_and_never_included_hold_up_nobody() {
    let mut model = Model::new();
    let hostile: Vec<_> = model.chains.drain(4..).collect();
    let distributed_in_vain = |model: &mut Model, capacity| {
        for (index, (mut tip, _)) in (4..).zip(hostile.iter().copied()) {
            for _ in 0..WINDOW {
                let header = model.net.child(&chain(index), tip, model.second);
                model.throttle.on_block(&model.net.state, &header);
                tip = header.tip();
            }
        }
        model.run(1, capacity);
    };
    (0..30).for_each(|_| distributed_in_vain(&mut model, usize::MAX));
    assert_eq!(model.refusals, 0);

    // Nor can they keep the throttle shut, once something else has shut it.
    (0..20).for_each(|_| model.offer(1000));
    assert!(model.throttle.is_on());
    (0..40).for_each(|_| distributed_in_vain(&mut model, usize::MAX));
    assert!(!model.throttle.is_on());

    // Nor can they hide that the working chains are late, while the relay chain itself keeps up.
    (0..20).for_each(|_| distributed_in_vain(&mut model, 0));
    assert!(model.throttle.is_on());
}

#[test]
fn slow_checks_alone_are_left_to_the_logs_own_bound() {
    let mut model = Model { strain_ms: 200, ..Model::new() };
    model.run(60, 1);
    assert!(model.under_way() > 100 && model.refusals == 0);
}

#[test]
fn it_goes_off_when_the_timers_are_on_time_again() {
    let mut model = Model::new();
    model.run(60, 1);
    assert!(model.throttle.is_on());
    model.strain_ms = 0;
    model.run(13, 1);
    assert!(!model.throttle.is_on());
}
