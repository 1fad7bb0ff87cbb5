//! What one checker's claim and approval cost, three ways. Every validator verifies every one.
//!
//!     cargo run --release --manifest-path experiments/tickets/Cargo.toml

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use lattice_protocol::{
    BOOK_TICKETS, Beacon, BlockId, BlsSignature, Params, Roster, Signed, Tickets, deal, encode,
};
use rand_core::SeedableRng;
use rand_old::thread_rng;
use schnorrkel::{Keypair, signing_context, vrf::vrf_verify_batch};
use std::{hint::black_box, time::Instant};

/// One second of the full load: ten blocks with sixty checkers each.
const COUNT: usize = 600;

/// Microseconds for each item in the fastest of several tries, which a busy machine disturbs least.
fn each(mut work: impl FnMut()) -> f64 {
    let once = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6 / COUNT as f64
    };
    (0..15).map(once).fold(f64::INFINITY, f64::min)
}

fn row(name: &str, make: f64, verify: f64, bytes: usize) {
    println!("| {name} | {make:.2} | {verify:.2} | {bytes} |");
}

/// Entries also name their validator and their block.
const NAMES: usize = 10;

fn vrf_tickets() {
    let keys: Vec<_> = (0..COUNT).map(|_| Keypair::generate()).collect();
    let input = || signing_context(b"ticket").bytes(&[7; 80]);
    let sign = || Vec::from_iter(keys.iter().map(|key| key.vrf_sign(input())));
    let (make, tickets) = (each(|| drop(black_box(sign()))), sign());
    let outputs: Vec<_> = tickets.iter().map(|ticket| ticket.0.to_preout()).collect();
    let single = each(|| {
        for ((key, ticket), output) in keys.iter().zip(&tickets).zip(&outputs) {
            key.public.vrf_verify(input(), output, &ticket.1).expect("a good ticket");
        }
    });
    row("VRF ticket", make, single, NAMES + 32 + 64);
    let proofs: Vec<_> = tickets.iter().map(|ticket| ticket.2.clone()).collect();
    let publics: Vec<_> = keys.iter().map(|key| key.public).collect();
    let batched = each(|| {
        let inputs = (0..COUNT).map(|_| input());
        vrf_verify_batch(inputs, &outputs, &proofs, &publics).expect("good tickets");
    });
    row("VRF ticket, batched", make, batched, NAMES + 32 + 96);
}

fn signed_approvals() {
    let keys: Vec<_> = (0..COUNT).map(|_| SigningKey::new(thread_rng())).collect();
    let publics: Vec<_> = keys.iter().map(VerificationKey::from).collect();
    let sign = || Vec::from_iter(keys.iter().map(|key| key.sign(&[7; 32])));
    let (make, signatures) = (each(|| drop(black_box(sign()))), sign());
    let single = each(|| {
        for (key, signature) in publics.iter().zip(&signatures) {
            key.verify(signature, &[7; 32]).expect("a good approval");
        }
    });
    row("Ed25519 approval", make, single, NAMES + 64);
    let batched = each(|| {
        let mut verifier = batch::Verifier::new();
        for (key, signature) in publics.iter().zip(&signatures) {
            verifier.queue((VerificationKeyBytes::from(*key), *signature, &[7; 32]));
        }
        verifier.verify(thread_rng()).expect("good approvals");
    });
    row("Ed25519 approval, batched", make, batched, NAMES + 64);
}

fn hash_committed() {
    let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(1);
    let founded = deal(&mut rng, COUNT as u16, Params::default(), vec![], |_| Default::default());
    let roster = Roster::new(founded.genesis.clone()).expect("a dealt genesis");
    let keys = &founded.validators;
    let all: Vec<_> = (0..).zip(keys).map(|(v, k)| Tickets::new(roster.clone(), k, v)).collect();

    let identities: Vec<_> = keys.iter().map(|keys| keys.seed.identity()).collect();
    let sign = |(tickets, key): (&Tickets, _)| Signed::new(&roster, key, tickets.book(0));
    let write = || Vec::from_iter(all.iter().zip(&identities).map(sign));
    let (make, books) = (each(|| drop(black_box(write()))), write());
    // A roster remembers good signatures, so each try gets a new one.
    let rosters = (0..15).map(|_| Roster::new(founded.genesis.clone()).expect("the same genesis"));
    let mut rosters = Vec::from_iter(rosters).into_iter();
    let verify = each(|| {
        let roster = rosters.next().expect("one for each try");
        assert!(books.iter().all(|book| book.check(&roster).is_ok()));
    });
    row(&format!("book of {BOOK_TICKETS} tickets"), make, verify, encode(&books[0]).len());

    // A tranche hashes the beacon's bytes, whatever they are.
    let (block, beacon) =
        (BlockId([7; 32]), Beacon { height: 1, signature: BlsSignature([7; 48]) });
    let claim = || Vec::from_iter(all.iter().map(|tickets| tickets.claim(5)));
    let (make, claims) = (each(|| drop(black_box(claim()))), claim());
    let verify = each(|| {
        for (claim, book) in claims.iter().zip(&books) {
            assert!(claim.opens(&roster, &book.body));
            black_box(claim.tranche(&roster, &block, &beacon));
        }
    });
    row("hash-committed ticket", make, verify, encode(&claims[0]).len());

    let approve = || Vec::from_iter(all.iter().map(|tickets| tickets.approval(5)));
    let (make, approvals) = (each(|| drop(black_box(approve()))), approve());
    let verify = each(|| {
        assert!(approvals.iter().zip(&claims).all(|(one, claim)| one.lock(&roster) == claim.lock));
    });
    row("hash-committed approval", make, verify, encode(&approvals[0]).len());
}

fn main() {
    println!("| | make, µs | verify, µs | bytes |\n|---|---|---|---|");
    vrf_tickets();
    signed_approvals();
    hash_committed();
}
