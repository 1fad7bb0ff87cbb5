//! Fuzzing, against a live network and with its own traffic as the corpus.
//!
//! So the handlers behind the decoders are reached in every state that a network goes through, and
//! the checker holds the honest validators to every promise meanwhile.

mod clients;
mod documents;
mod http;
mod json;
mod peers;

pub use http::{Server, get, over_http};

use crate::{Conduct, Failure, Setup, Summary, World, simulate, storm::calm};
use lattice_adversary::Behaviour;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Few enough to stay inside each peer's budgets, which would drop the rest unread.
const MESSAGES_PER_TICK: u64 = 40;
const TICK_MS: u64 = 50;

/// Sends about `messages` mutants from two validators, and in proportion mutated hand-ins, chain
/// updates, snapshots, proofs, geneses and modules.
pub fn run(seed: u64, messages: u64) -> Result<Summary, Failure> {
    // The senders are also liars, so that there are disputes to overhear.
    let lies = vec![Behaviour::BackInvalid, Behaviour::BadEncoding];
    let setup = Setup {
        liars: vec![(0, lies.clone()), (1, lies)],
        chains: vec![Conduct::Honest, Conduct::Invalid, Conduct::Equivocate],
        period_heights: 12,
        ..Setup::new(seed, 7)
    };
    simulate(&setup, async |world| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let peers = peers::Peers::new(world);
        world.produce();
        for tick in 1..=messages.div_ceil(MESSAGES_PER_TICK) {
            if !world.checker().is_content() {
                return;
            }
            stir(world, rng, tick * TICK_MS);
            world.run_for(TICK_MS).await;
            (0..MESSAGES_PER_TICK).for_each(|_| peers.send(world, rng));
            clients::hand_in(world, rng);
            clients::chain_update(world, rng);
            documents::offer(world, rng).await;
        }
        world.machines.iter_mut().for_each(|machine| machine.start());
        calm(world).await;
    })
}

/// Restarts validators now and then, since starting, catching up and repair have messages and
/// handlers of their own. Only a sender loses its disk, as the faulty third is spent on those.
fn stir(world: &mut World, rng: &mut ChaCha8Rng, at_ms: u64) {
    match at_ms % 8000 {
        3000 => world.machine(rng.random_range(2..7)).crash(),
        6000 => world.machines.iter_mut().for_each(|machine| machine.start()),
        7000 => {
            let sender = world.machine(1);
            sender.kill();
            sender.disk.wipe();
            sender.start();
        }
        _ => {}
    }
}
