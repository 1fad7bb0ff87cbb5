//! Signatures and tickets, made once for all runs: at 600 validators they cost more than a run.

use lattice_protocol::{Beacon, Candidate, Claim, Entry, Params, Serial, Tickets};
use lattice_relay::testing::{Net, chain};
use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

pub const CHAINS: usize = 60;
pub const BLOCKS: usize = 20;
const HEIGHTS: usize = 1024;

pub struct Material {
    pub net: Net,
    pub books: Vec<Entry>,
    /// By chain, then by number.
    pub candidates: Vec<Vec<Candidate>>,
    beacons: Vec<OnceLock<Beacon>>,
    claims: Vec<Vec<Claim>>,
}

impl Material {
    pub fn new() -> Self {
        // One endless period, so that a candidate suits every run.
        let params = Params { period_heights: u64::MAX, ..Params::with_block_time(1000) };
        let net = Net::at_genesis(600, CHAINS, params);
        let books = net.everyone().flat_map(|v| (0..3).map(move |number| (v, number)));
        let books = books.map(|(v, number)| net.book(v, number)).collect();
        let candidates = in_parallel(&Vec::from_iter((0..CHAINS).map(chain)), |name| {
            let mut parent = net.state.chain(name).expect("in the genesis").included;
            let next = |_| {
                let header = net.child(name, parent, 0);
                parent = header.tip();
                net.candidate(header)
            };
            (0..BLOCKS).map(next).collect()
        });
        let claims = in_parallel(&Vec::from_iter(0..(CHAINS * BLOCKS) as Serial), |&serial| {
            net.tickets.iter().map(|tickets: &Tickets| tickets.claim(serial)).collect()
        });
        let beacons = (0..HEIGHTS).map(|_| OnceLock::new()).collect();
        let material = Self { net, books, candidates, beacons, claims };
        in_parallel(&Vec::from_iter(0..480), |&height| material.beacon(height));
        material
    }

    pub fn beacon(&self, height: u64) -> Beacon {
        *self.beacons[height as usize].get_or_init(|| self.net.beacon(height))
    }

    /// Everyone's claim for this serial.
    pub fn claims(&self, serial: Serial) -> &[Claim] {
        &self.claims[serial as usize]
    }
}

/// Maps `jobs` on half of the machine's cores.
pub fn in_parallel<J: Sync, R: Send + Sync>(jobs: &[J], work: impl Fn(&J) -> R + Sync) -> Vec<R> {
    let results: Vec<_> = jobs.iter().map(|_| OnceLock::new()).collect();
    let next = AtomicUsize::new(0);
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                let indices = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
                for index in indices.take_while(|&index| index < jobs.len()) {
                    results[index].get_or_init(|| work(&jobs[index]));
                }
            });
        }
    });
    results.into_iter().filter_map(OnceLock::into_inner).collect()
}
