//! Hostile answers to the client, and hostile requests to the gateway, over real sockets.
//! `docs/testing.md` says how to run these for longer.

mod answers;
mod delays;
mod mutate;
mod requests;
#[path = "../support/signing.rs"]
mod signing;
mod validators;

use rand::{SeedableRng, rngs::StdRng};
use std::sync::{
    Once,
    atomic::{AtomicU32, Ordering},
};

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// One generator for each input.
fn inputs(usual: u64) -> impl Iterator<Item = StdRng> {
    let (count, seed) = (usual * setting("FUZZ_TIMES", 1), setting("FUZZ_SEED", 0));
    (0..count).map(move |input| StdRng::seed_from_u64((seed << 32) + input))
}

/// Panics in this process since the first call. Tokio would swallow those of a task.
/// So one failing test fails the others: the first panic printed is the cause.
fn panics() -> u32 {
    static PANICS: AtomicU32 = AtomicU32::new(0);
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.fetch_add(1, Ordering::Relaxed);
            report(panic);
        }));
    });
    PANICS.load(Ordering::Relaxed)
}
