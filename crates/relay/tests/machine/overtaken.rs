//! Orders of every kind overtake a gateway that lags, and none that names no block drops one that it
//! has confirmed (bugs 301 and 303).

use crate::{
    convict, entry,
    terms::{grant, info, next_epoch, order, restore},
};
use lattice_protocol::*;
use lattice_relay::{
    Refusal, Rejection,
    testing::{Net, chain},
};
use std::{collections::VecDeque, ops::Range};

/// It signs and confirms by what it has last heard.
struct Gateway {
    heard: ChainInfo,
    /// Its blocks that are not final, and whether each is confirmed.
    queue: VecDeque<(Header, bool)>,
    /// How many blocks it had confirmed before they got in. Only those are protected.
    kept_promises: u64,
}

impl Gateway {
    fn hear(&mut self, net: &Net) {
        self.heard = info(net);
        self.queue.retain(|(header, _)| header.number > self.heard.finalized.number);
        self.confirm();
    }

    fn confirm(&mut self) {
        self.queue
            .iter_mut()
            .for_each(|(it, is_confirmed)| *is_confirmed |= self.heard.is_firm(it));
    }

    fn sign(&mut self, net: &Net, prefers_old: bool) {
        let last = self.queue.back().map(|(header, _)| header);
        let parent = last.map_or(self.heard.included, Header::tip);
        let mut choices =
            self.heard.choices_after(parent.number, last.map(|it| it.rules)).into_iter();
        if let Some(terms) = if prefers_old { choices.next_back() } else { choices.next() } {
            let header = net.child(&chain(0), parent, net.state.height());
            self.queue.push_back((Header { rules: terms.hash, ..header }, false));
            self.confirm();
        }
    }

    /// Gives whether a block got in.
    fn deliver(&mut self, net: &mut Net) -> bool {
        let number = info(net).included.number + 1;
        let Some(at) = self.queue.iter().position(|(it, _)| it.number == number) else {
            return false;
        };
        net.idle(3000);
        net.step(&net.commitments_due());
        match net.try_step(&[entry(net.candidate(self.queue[at].0.clone()))]) {
            Ok(applied) => {
                net.state = applied.state;
                self.kept_promises += u64::from(self.queue[at].1);
            }
            Err(Rejection::Refused(Refusal::WrongRules)) => {
                let dropped = self.queue.split_off(at);
                assert!(
                    dropped.iter().all(|(_, is_confirmed)| !is_confirmed),
                    "block {number} is dropped"
                );
                self.hear(net);
            }
            Err(other) => panic!("{other}"),
        }
        info(net).included.number == number
    }
}

fn approve_all(net: &mut Net) {
    for serial in Vec::from_iter(net.state.pending().map(|it| it.serial)) {
        net.approve(serial);
    }
}

/// Gives how many blocks became final, and how many were confirmed before they got in.
fn play(seed: u64) -> [u64; 2] {
    let mut net = Net::new(7, 1);
    let mut gateway = Gateway { heard: info(&net), queue: VecDeque::new(), kept_promises: 0 };
    for step in 0..40_u64 {
        let dice = Digest::of("dice", &(seed, step)).number();
        let (count, has_pending) = (dice / 16 % 9, net.state.pending().next().is_some());
        let order = match dice % 16 {
            0 | 1 => Some(order(&net, count % 3, None)),
            2 => Some(grant(&net, None, |it| it.limits.fuel = 100_000_000 + count % 3 - 1)),
            3 => Some(grant(&net, None, |it| it.reservation.cpu_ms = 674 + count as u32 % 3)),
            _ => None,
        };
        match (order.map(|it| net.try_step(&[it])), dice % 16) {
            (Some(Ok(applied)), _) => net.state = applied.state,
            (Some(Err(why)), _) => {
                assert!(has_pending && matches!(why, Rejection::Awaits(_)), "{why}")
            }
            (_, 4..=6) => (0..count * count).for_each(|_| gateway.sign(&net, dice >> 20 & 1 == 0)),
            (_, 7..=9) if !has_pending => _ = (0..count).all(|_| gateway.deliver(&mut net)),
            (_, 7..=10) => approve_all(&mut net),
            (_, 11) => restore(&mut net),
            (_, 12) if !has_pending && net.validator_set.epoch() == 1 => net = next_epoch(net),
            (_, 13) if has_pending && net.everyone().all(|it| !net.state.is_disabled(it)) => {
                let first = net.state.pending().next().unwrap().serial;
                convict(&mut net, first);
                gateway.queue.clear();
                gateway.hear(&net);
            }
            _ => gateway.hear(&net),
        }
    }
    approve_all(&mut net);
    while gateway.deliver(&mut net) {
        approve_all(&mut net);
    }
    [info(&net).finalized.number, gateway.kept_promises]
}

fn expect_over(floor: u64, seeds: Range<u64>) {
    let sums = seeds.map(play).fold([0; 2], |sums, it| [sums[0] + it[0], sums[1] + it[1]]);
    assert!(sums.iter().all(|&it| it > floor), "{sums:?} are final and confirmed");
}

#[test]
fn no_mix_of_orders_drops_a_confirmed_block() {
    expect_over(100, 0..4);
}

#[test]
#[ignore = "slow"]
fn nor_does_any_of_many_more() {
    expect_over(1500, 4..60);
}
