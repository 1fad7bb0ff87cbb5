//! What the state machine costs a validator, at 600 validators and 60 chains.
//!
//!     cargo run --release -p lattice-relay --example apply_cost

use lattice_protocol::{Entry, ValidatorSet, encode};
use lattice_relay::{
    Pool,
    testing::{Net, chain},
};
use std::{hint::black_box, time::Instant};

/// The fastest of several tries, in microseconds, which a busy machine disturbs least.
fn fastest<T>(mut prepare: impl FnMut() -> T, mut work: impl FnMut(&T)) -> f64 {
    let once = |_| {
        let (input, start) = (prepare(), Instant::now());
        work(&input);
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..10).map(once).fold(f64::INFINITY, f64::min)
}

fn measure(net: &mut Net, name: &str, entries: &[Entry]) {
    let (state, time_ms) = (&net.state, net.state.time_ms() + 250);
    state.root();
    // A new validator set remembers no signature as good.
    let validator_set =
        || ValidatorSet::new(net.validator_set.genesis().clone()).expect("the same genesis");
    let apply = fastest(validator_set, |validator_set| {
        black_box(state.apply(validator_set, time_ms, entries).expect("valid").state.root());
    });
    let lead = fastest(validator_set, |validator_set| {
        let mut pool = Pool::new(validator_set.clone());
        let senders = net.everyone().cycle();
        senders.zip(entries).for_each(|(from, entry)| pool.add(state, from, entry.clone()));
        let built = pool.build(state, time_ms).1;
        black_box(built.state.root());
        pool.prune(&built.state);
    });
    let (count, bytes) = (entries.len(), encode(entries).len());
    let each = apply / count.max(1) as f64;
    println!("| {name} | {count} | {bytes} | {apply:.0} | {each:.2} | {lead:.0} |");
    net.step(entries);
}

fn main() {
    let mut net = Net::at_genesis(600, 60, Default::default());
    println!(
        "| relay block | entries | bytes | apply and root, µs | each | add, build, prune, µs |"
    );
    println!("|{}", "---|".repeat(6));
    let commitments = net.commitments_due();
    measure(&mut net, "commitments", &commitments);
    measure(&mut net, "empty", &[]);
    let candidate = |index| Box::new(net.candidate(net.header(&chain(index), 0)));
    let candidates: Vec<_> = (0..60).map(candidate).map(Entry::Candidate).collect();
    measure(&mut net, "candidates", &candidates);
    let beacon = Entry::Beacon(net.beacon(net.state.height()));
    measure(&mut net, "beacon", &[beacon]);
    measure(&mut net, "empty, 60 blocks waiting", &[]);
    let snapshot_bytes = encode(&net.state).len();
    let certificates: Vec<_> = (0..60).map(|serial| net.certificate(serial)).collect();
    measure(&mut net.clone(), "one certificate", &certificates[..1]);
    measure(&mut net, "certificates", &certificates);
    println!("\nA snapshot with 60 blocks waiting has {snapshot_bytes} bytes.");
}
