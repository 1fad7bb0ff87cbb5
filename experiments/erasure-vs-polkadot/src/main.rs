//! One whole check of a 5 MiB bundle at 600 validators, by both coders, taking turns in one run.
//!
//! A check is what an approver does between receiving chunks and running the rules: verify each
//! chunk's proof, rebuild the bundle, and confirm that it encodes to the chunk root.

use std::time::Duration;

use lattice_erasure::Code;
use polkadot_erasure_coding as polkadot;
use polkadot_primitives::{BlakeTwo256, HashT};
use rustix::time::{ClockId, clock_gettime};

const VALIDATORS: usize = 600;
const NEEDED: usize = 200;
const BUNDLE_BYTES: usize = 5 << 20;
const ROUNDS: usize = 15;

/// Which chunks the checker got: the first 200 that are up.
fn available(case: &str) -> Vec<usize> {
    let mut all: Vec<usize> = (0..VALIDATORS).collect();
    match case {
        "all data chunks" => {}
        "a quarter down" => all.retain(|index| index % 4 != 0),
        _ => all.sort_by_key(|index| *blake3::hash(&index.to_le_bytes()).as_bytes()),
    }
    all[..NEEDED].to_vec()
}

fn cpu_ms<T>(times: &mut Vec<f64>, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    let result = work();
    times.push((now() - start).as_secs_f64() * 1e3);
    result
}

fn report(case: &str, mut ours: Vec<f64>, mut theirs: Vec<f64>) {
    let cell = |times: &mut [f64]| {
        times.sort_by(f64::total_cmp);
        format!("{:.1} ({:.1} to {:.1})", times[ROUNDS / 2], times[0], times[ROUNDS - 1])
    };
    let (left, right) = (cell(&mut ours), cell(&mut theirs));
    println!("| {case} | {left} | {right} | {:.0} |", theirs[ROUNDS / 2] / ours[ROUNDS / 2]);
}

fn main() {
    let mut bundle = vec![0; BUNDLE_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut bundle);
    let code = Code::new(VALIDATORS, NEEDED);
    let our_encode = || {
        let encoding = code.encode(&bundle);
        (encoding.root(), (0..VALIDATORS).map(|i| encoding.chunk(i)).collect::<Vec<_>>())
    };
    let their_encode = || {
        let chunks = polkadot::obtain_chunks(VALIDATORS, &bundle).unwrap();
        let branches = polkadot::branches(&chunks);
        let (root, proofs) = (branches.root(), branches.map(|b| b.0).collect::<Vec<_>>());
        (root, proofs, chunks)
    };
    let (our_root, our_chunks) = our_encode();
    let (their_root, their_proofs, their_chunks) = their_encode();
    let systematic = polkadot::systematic_recovery_threshold(VALIDATORS).unwrap();

    let our_check = |indices: &[usize]| {
        let prove =
            |&i: &usize| code.prove(&our_root, BUNDLE_BYTES, our_chunks[i].clone()).unwrap();
        let proven: Vec<_> = indices.iter().map(prove).collect();
        code.rebuild(&our_root, BUNDLE_BYTES, &proven).unwrap()
    };
    // Polkadot's code needs only `systematic` chunks, each larger, so it is charged for no more.
    let their_check = |indices: &[usize]| {
        let indices = &indices[..systematic];
        for &i in indices {
            let leaf = polkadot::branch_hash(&their_root, &their_proofs[i], i).unwrap();
            assert_eq!(leaf, BlakeTwo256::hash(&their_chunks[i]));
        }
        let rebuilt: Vec<u8> = if indices.iter().copied().eq(0..systematic) {
            polkadot::reconstruct_from_systematic(VALIDATORS, their_chunks[..systematic].to_vec())
        } else {
            polkadot::reconstruct(VALIDATORS, indices.iter().map(|&i| (&their_chunks[i][..], i)))
        }
        .unwrap();
        let again = polkadot::obtain_chunks(VALIDATORS, &rebuilt).unwrap();
        assert_eq!(polkadot::branches(&again).root(), their_root);
        rebuilt
    };

    println!("A chunk: {} bytes here, {} there.", our_chunks[0].data.len(), their_chunks[0].len());
    println!("CPU ms on one thread: the median of {ROUNDS}, and the range.\n");
    println!("| | lattice-erasure | polkadot-erasure-coding | ratio |\n|---|---|---|---|");
    for case in ["all data chunks", "a quarter down", "random chunks"] {
        let (indices, mut ours, mut theirs) = (available(case), Vec::new(), Vec::new());
        for _ in 0..ROUNDS {
            assert!(cpu_ms(&mut ours, || our_check(&indices)) == bundle);
            assert!(cpu_ms(&mut theirs, || their_check(&indices)) == bundle);
        }
        report(&format!("check, {case}"), ours, theirs);
    }
    let (mut ours, mut theirs) = (Vec::new(), Vec::new());
    for _ in 0..ROUNDS {
        assert_eq!(cpu_ms(&mut ours, our_encode).0, our_root);
        assert_eq!(cpu_ms(&mut theirs, their_encode).0, their_root);
    }
    report("encode, with all proofs", ours, theirs);
}
