//! What one turn costs a validator and the relay chain. Only dealers and one other run a machine, and
//! the other players' acks are signed without a look.
//!
//!     cargo run --release -p lattice-turn --example turn_cost -- VALIDATORS ABSENT

use lattice_protocol::{
    Entry, KeySigned, Signers,
    turn::{Acks, AttemptInfo, Step, TurnInfo},
};
use lattice_relay::{Pool, entry_bytes, testing::Net};
use lattice_turn::{Needs, Todo, Turner};
use std::{collections::BTreeMap, time::Duration};

fn timed<T>(sum: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = lattice_executor::toy::thread_cpu_time();
    let result = work();
    *sum += lattice_executor::toy::thread_cpu_time() - began;
    result
}

fn step(turner: &mut Turner, net: &Net, info: &TurnInfo) -> Todo {
    let todo = turner.step(&mut rand::rng(), info, net.state.time_ms());
    todo.fetch.iter().flat_map(|it| net.state.turn_part(it)).for_each(|it| turner.learn(&it));
    todo
}

fn acks(net: &Net, attempt: &AttemptInfo, player: u16) -> Option<Entry> {
    let new = attempt.dealt.iter().filter(|it| it.reveal.is_none() && !it.acked.contains(player));
    let new = BTreeMap::from_iter(new.map(|it| (it.dealer, it.dealing)));
    let subject = Acks::subject_of(attempt.next, &Vec::from_iter(new.values().copied()));
    let acks = Acks { player, dealers: Signers::from_iter(new.keys().copied()), subject };
    let sign = || Step::Acks(KeySigned::new(&net.validator_set, &net.identity(player), acks));
    (!new.is_empty()).then(|| sign().into())
}

/// A dealer's view without the others' dealings, so that it does not check them all again.
fn own_part(info: &TurnInfo, dealer: u16) -> TurnInfo {
    let mut info = info.clone();
    info.attempt.iter_mut().for_each(|it| it.dealt.retain(|it| it.dealer == dealer));
    info
}

fn main() {
    let arg = |at| std::env::args().nth(at).expect("two numbers").parse::<u16>().expect("a number");
    let (size, absent) = (arg(1), arg(2));
    let mut net = Net::new(size, 0);
    let old = net.validator_set.clone();
    net.skip(7 * old.params().retention_ms);
    net.step(&[Step::Call(1).into()]);
    let machine =
        |net: &Net, at: u16| Turner::new(old.clone(), vec![net.keys[usize::from(at)].seed.clone()]);
    let (mut measured, mut dealers) = (machine(&net, size - 1), BTreeMap::new());
    let needs = Needs::new(old.thresholds());
    let (began_ms, mut pool) = (net.state.time_ms(), Pool::new(old.clone()));
    let (mut own, mut relay, mut slowest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let (mut bytes, mut count, mut largest) = (0, 0, 0);
    let charter = loop {
        let (info, height) = (net.state.turn_info(&old), net.state.height());
        let attempt = info.attempt.as_ref().expect("it was called");
        let todo = timed(&mut own, || step(&mut measured, &net, &info));
        if let Some(charter) = todo.charter {
            break charter;
        }
        let mut sent = Vec::from_iter(todo.send.into_iter().map(|it| (size - 1, Entry::from(it))));
        let filed = attempt.dealt.iter().map(|it| it.dealer).collect::<Signers>();
        let is_enough = needs.enough(&attempt.dealers, |it| filed.contains(it)).is_some();
        for &dealer in attempt.dealers.iter().filter(|it| (absent..size - 1).contains(*it)) {
            if is_enough && !dealers.contains_key(&dealer) {
                continue;
            }
            let turner = dealers.entry(dealer).or_insert_with(|| machine(&net, dealer));
            let todo = step(turner, &net, &own_part(&info, dealer));
            let steps = todo.send.into_iter().map(Entry::from);
            sent.extend(steps.map(|it| (dealer, it)));
        }
        // Each acks once in four seconds.
        let due = (absent..size - 1).filter(|it| u64::from(*it) % 16 == height % 16);
        sent.extend(due.flat_map(|it| Some((it, acks(&net, attempt, it)?))));
        sent.extend(
            net.state
                .awaited_beacons(&old)
                .into_iter()
                .map(|it| (0, Entry::Beacon(net.beacon(it)))),
        );
        sent.into_iter().for_each(|(from, entry)| pool.add(&net.state, from, entry));
        let (entries, _) = pool.build(&net.state, net.state.time_ms() + 250);
        // A voter has seen none of these signatures.
        let (voter, mut took) = (old.at(std::iter::empty()), Duration::ZERO);
        let apply =
            || net.state.apply(&voter, net.state.time_ms() + 250, &entries).expect("valid").state;
        net.state =
            timed(&mut took, || Some(apply()).inspect(|it| _ = it.root())).expect("a state");
        pool.prune(&net.state);
        let block: usize = entries.iter().map(entry_bytes).sum();
        (relay, slowest) = (relay + took, slowest.max(took));
        (bytes, count, largest) = (bytes + block, count + entries.len(), largest.max(block));
    };
    let shares =
        charter.genesis().follows.as_ref().and_then(|it| it.shares.as_ref()).expect("a turn's");
    assert!(net.keys.iter().step_by(50).all(|it| charter.genesis().keys_of(&it.seed).is_some()));
    println!("{size} validators, {absent} absent: {} dealers chosen", shares.locks.len());
    println!("  relay time from the call to the charter: {} ms", net.state.time_ms() - began_ms);
    println!("  relay chain: {count} entries, {bytes} bytes, {largest} in the largest block");
    println!("  applying its blocks: {relay:.1?} in all, {slowest:.1?} for the slowest");
    println!("  one validator's machine: {own:.1?}");
    println!("  sealed shares in the genesis: {} bytes", lattice_protocol::encode(shares).len());
}
