//! Who can begin a shortage, what it lets in, and how it ends.

use crate::{capacity::usual, entry, rejection};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection, Standing, State,
    testing::{Net, chain},
};
use std::collections::{BTreeMap, VecDeque};

const CHAINS: usize = 12;

/// Each chain reserves a block in 6 s.
fn network() -> Net {
    let params = Params { machines: Machines::AMPLE, ..Params::default() };
    let mut net =
        Net::founded(10, CHAINS, params, |it| *it = usual(it.name.clone(), it.owner)).started();
    net.idle(BUSY_SLOT_MS);
    net
}

fn busy(net: &Net) -> Entry {
    net.attested(Attestation::Busy { slot: net.state.busy_slot() })
}

fn next(net: &Net, index: usize) -> Entry {
    entry(net.candidate(net.header(&chain(index), 0)))
}

fn finals(net: &Net) -> Vec<u64> {
    net.state.chains().map(|it| it.finalized.number).collect()
}

/// Machines that approve the oldest block once in `each_ms`.
struct Slow {
    net: Net,
    each_ms: u64,
    approved_ms: u64,
    queue: VecDeque<Serial>,
}

impl Slow {
    fn new(each_ms: u64) -> Self {
        let net = network();
        Self { each_ms, approved_ms: net.state.time_ms(), net, queue: VecDeque::new() }
    }

    /// The first so many chains bring all that the relay chain takes, since their backers are lax.
    fn run(&mut self, ms: u64, hungry: usize, is_busy: bool) {
        let net = &mut self.net;
        let end_ms = net.state.time_ms() + ms;
        while net.state.time_ms() < end_ms {
            let mut entries = net.commitments_due();
            entries.extend(is_busy.then(|| busy(net)));
            for index in 0..hungry {
                let it = net.state.chain(&chain(index)).unwrap();
                let is_open = !it.awaits_turn(it.included.number + 1);
                entries.extend((is_open && net.state.is_in_shortage()).then(|| next(net, index)));
            }
            entries.retain(|it| net.state.standing(&net.validator_set, it) == Standing::Ready);
            let first = net.state.next_serial();
            net.step(&entries);
            self.queue.extend(first..net.state.next_serial());
            if net.state.time_ms() >= self.approved_ms + self.each_ms {
                self.approved_ms += self.each_ms;
                self.queue.pop_front().into_iter().for_each(|serial| _ = net.approve(serial));
            }
        }
    }
}

/// The liars and a few slow machines are not enough.
#[test]
fn it_takes_a_majority_and_a_recent_word() {
    let mut net = network();
    let Entry::Attested(word) = busy(&net) else { unreachable!() };
    assert_eq!(word.signers.len(), 6);
    let mut half = AttestationVotes::new(word.attestation.clone());
    for (signer, keys) in (0..5).zip(net.keys.iter()) {
        half.add(signer, word.attestation.clone().vote(&net.validator_set, keys).signature);
    }
    assert!(half.certify(&net.validator_set).is_err());
    assert_eq!(word.attestation.signers_needed(Thresholds::new(600)), 301);

    let ahead = net.attested(Attestation::Busy { slot: u64::MAX });
    assert!(matches!(rejection(&net, ahead), Rejection::Awaits(_)));
    net.idle(4 * BUSY_SLOT_MS);
    assert_eq!(rejection(&net, Entry::Attested(word)), Rejection::Obsolete);
    net.step(&[busy(&net)]);
    assert!(net.state.is_in_shortage());
    assert_eq!(decode::<State>(&encode(&net.state)).unwrap().root(), net.state.root());
}

#[test]
fn validators_are_asked_only_once_the_pending_blocks_are_a_long_queue() {
    let mut net = network();
    for index in (0..CHAINS).cycle().take(2 * CHAINS) {
        let serial = net.include(&chain(index));
        net.approve(serial);
    }
    net.idle(10_000);
    net.include(&chain(0));
    assert!(!net.state.may_be_short());
    (0..2 * CHAINS).for_each(|index| _ = net.include(&chain(index % CHAINS)));
    assert!(net.state.may_be_short());
}

#[test]
fn none_begins_while_all_floors_are_served() {
    let mut net = network();
    for index in (0..CHAINS).cycle().take(3 * CHAINS) {
        let serial = net.include(&chain(index));
        net.approve(serial);
    }
    net.step(&[busy(&net)]);
    assert!(!net.state.is_in_shortage());
}

/// Bugs 50 and 1320. Any two backers sign here.
#[test]
fn in_a_shortage_lying_backers_gain_a_chain_nothing() {
    let mut net = network();
    (0..CHAINS).for_each(|index| _ = net.include(&chain(index)));
    net.step(&[busy(&net)]);
    assert_eq!(net.state.chain(&chain(0)).unwrap().info().granted_through, Some(1));
    // Its credit had room for these, so they may have been with its backers already.
    (0..4).for_each(|_| _ = net.step(&[next(&net, 0)]));
    (0..1).chain(CHAINS as Serial..net.state.next_serial()).for_each(|it| _ = net.approve(it));
    assert_eq!(rejection(&net, next(&net, 0)), Refusal::Shortage.into());
    assert!(net.state.waiting_chains() > 0 && net.state.free_room(&net.validator_set).bytes == 0);
}

#[test]
fn the_queue_is_what_the_machines_clear_in_time_and_all_chains_are_served_alike() {
    let mut slow = Slow::new(2000);
    // Each chain first uses up its credit.
    slow.run(150_000, CHAINS, true);
    let before = finals(&slow.net);
    for _ in 0..24 {
        slow.run(4000, CHAINS, true);
        assert!((3..=9).contains(&slow.queue.len()), "{} blocks of 2 s", slow.queue.len());
    }
    let served = Vec::from_iter(finals(&slow.net).iter().zip(before).map(|(now, then)| now - then));
    assert!(served.iter().all(|count| (3..=5).contains(count)), "{served:?}");
}

#[test]
fn idle_chains_keep_nothing_from_the_others_and_never_wait_for_their_next_block() {
    let mut slow = Slow::new(2000);
    slow.run(60_000, 4, true);
    assert!(finals(&slow.net).iter().sum::<u64>() >= 28);
    slow.net.step(&[next(&slow.net, CHAINS - 1)]);
}

#[test]
fn nor_do_idle_chains_that_have_reserved_many_blocks() {
    let mut slow = Slow::new(2000);
    (4..CHAINS).for_each(|index| slow.net.set_interval(&chain(index), 200));
    slow.run(60_000, 4, true);
    let idle = slow.net.state.chain(&chain(CHAINS - 1)).unwrap();
    assert_eq!(idle.granted_through(), Some(5), "it has one turn");
    assert!(finals(&slow.net).iter().sum::<u64>() >= 28);
}

#[test]
fn it_ends_soon_after_the_last_word_whatever_is_pending() {
    let mut slow = Slow::new(1_000_000);
    slow.run(5000, CHAINS, true);
    slow.run(20_000, CHAINS, false);
    assert!(slow.net.state.is_in_shortage(), "every producer would bring its backlog");
    slow.run(23_000, CHAINS, false);
    assert!(slow.net.state.chains().all(|it| it.granted_through().is_none()));

    let mut idle = Slow::new(500);
    idle.run(5000, 0, true);
    idle.run(3 * BUSY_SLOT_MS + 1000, 0, false);
    assert!(!idle.net.state.is_in_shortage());
}

/// Bug 4200.
#[test]
fn one_chains_stuck_blocks_leave_the_others_a_turn() {
    let mut net = network();
    (0..5).for_each(|_| _ = net.include(&chain(0)));
    net.step(&[busy(&net)]);
    let granted = |net: &Net| net.state.chain(&chain(1)).unwrap().granted_through();
    let first = granted(&net).unwrap();
    let serial = net.include(&chain(1));
    net.approve(serial);
    let waited_ms = net.state.time_ms() + 15_000;
    while net.state.time_ms() < waited_ms {
        net.idle(BUSY_SLOT_MS);
        net.step(&[busy(&net)]);
    }
    assert!(granted(&net) > Some(first), "no turn for the others");
}

/// Bug 2901. A fast chain and eleven usual ones keep to their rates, on machines that are always busy and keep up.
#[test]
fn a_shortage_that_the_machines_do_not_need_delays_no_chain_for_long_and_ends() {
    const DELIVERY_MS: u64 = 3000;
    const PENDING_MS: u64 = 3000;
    let mut net = network();
    net.set_interval(&chain(0), 500);
    let (start_ms, mut left) = (net.state.time_ms(), [0; CHAINS]);
    let (mut delivering, mut longest_ms, mut short_ms) = (VecDeque::new(), 0, 0);
    while net.state.time_ms() < start_ms + 45_000 {
        let now_ms = net.state.time_ms() - start_ms;
        for (index, left) in left.iter_mut().enumerate() {
            let it = net.state.chain(&chain(index)).unwrap();
            let due_ms = |left: u64| left * u64::from(it.interval_ms) + index as u64 * 500;
            while due_ms(*left) <= now_ms && !it.info().awaits_turn(*left + 1) {
                *left += 1;
                delivering.push_back((now_ms + DELIVERY_MS, index));
            }
            longest_ms = longest_ms.max(now_ms.saturating_sub(due_ms(*left)));
        }
        let mut entries = net.commitments_due();
        entries.extend(net.state.may_be_short().then(|| busy(&net)));
        let undrawn = net.state.pending().find(|it| it.beacon.is_none());
        entries.extend(undrawn.map(|it| Entry::Beacon(net.beacon(it.seat.height))));
        let old = net.state.unapproved_for(PENDING_MS).filter(|it| it.beacon.is_some());
        entries.extend(old.map(|it| net.certificate(it.serial)));
        entries.retain(|it| net.state.standing(&net.validator_set, it) == Standing::Ready);
        let mut tips = BTreeMap::new();
        while let Some((_, index)) = delivering.pop_front_if(|it| it.0 <= now_ms) {
            let tip = tips.entry(index).or_insert(net.state.chain(&chain(index)).unwrap().included);
            let header = net.child(&chain(index), *tip, 0);
            *tip = header.tip();
            entries.push(entry(net.candidate(header)));
        }
        net.step(&entries);
        short_ms = if net.state.is_in_shortage() { now_ms } else { short_ms };
    }
    assert!(short_ms > 0, "none began");
    assert!(longest_ms <= 5000, "a block waited {longest_ms} ms for its grant");
    assert!(short_ms < 40_000, "it has not ended");
}
