//! Fuzzing of a live network: real messages are mutated and sent on by two of its members.
//!
//! The handlers behind the decoders are reached in every state that the network goes through, and
//! the checker holds the honest validators to every promise meanwhile.

use crate::{Conduct, Failure, Packet, Setup, Summary, World, simulate, storm::calm};
use bytes::Bytes;
use lattice_adversary::{Behaviour, Mutator};
use lattice_host::Lane;
use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, sync::Arc};

/// Few enough to stay inside each peer's budgets, which would drop the rest unread.
const PER_TICK: u64 = 40;
const TICK_MS: u64 = 50;

/// Fresh examples kept of each kind of message.
const KEPT: usize = 12;

/// Real messages by lane and kind, so that rare kinds are mutated as often as common ones.
type Corpus = BTreeMap<(Lane, u8), Vec<Bytes>>;

/// Sends `inputs` mutants.
pub fn run(seed: u64, inputs: u64) -> Result<Summary, Failure> {
    // Senders are also liars, so that there are disputes to overhear.
    let lies = vec![Behaviour::BackInvalid, Behaviour::BadEncoding];
    let setup = Setup {
        liars: vec![(0, lies.clone()), (1, lies)],
        chains: vec![Conduct::Honest, Conduct::Invalid],
        period_heights: 12,
        ..Setup::new(seed, 7)
    };
    simulate(&setup, async |world| {
        let corpus = overhear(world);
        world.produce();
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mutator =
            |liar: usize| Mutator::new(world.roster().clone(), &world.machines[liar].keys);
        let mutators = [mutator(0), mutator(1)];
        let (mut sent, mut ticks) = (0, 0);
        while sent < inputs && world.checker().is_content() {
            ticks += 1;
            stir(world, rng, ticks * TICK_MS);
            world.run_for(TICK_MS).await;
            for _ in 0..PER_TICK.min(inputs - sent) {
                let packet = mutant(&corpus.lock(), &mutators, rng);
                sent += u64::from(packet.is_some_and(|packet| world.net().inject(packet)));
            }
        }
        world.machines.iter_mut().for_each(|machine| machine.start());
        calm(world).await;
    })
}

fn overhear(world: &World) -> Arc<Mutex<Corpus>> {
    let corpus = Arc::new(Mutex::new(Corpus::new()));
    let heard = corpus.clone();
    world.net().tap(move |_, lane, message| {
        let mut corpus = heard.lock();
        let kept = corpus.entry((lane, message.first().copied().unwrap_or(0))).or_default();
        if kept.len() == KEPT {
            kept.remove(0);
        }
        kept.push(message.clone());
    });
    corpus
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

fn mutant(corpus: &Corpus, mutators: &[Mutator; 2], rng: &mut ChaCha8Rng) -> Option<Packet> {
    let (&(lane, _), kept) = corpus.iter().choose(rng)?;
    let (from, to, real) = (rng.random_range(0..2), rng.random_range(2..7), kept.choose(rng)?);
    let bytes = mutators[usize::from(from)].mutate(rng, lane, real, kept);
    Some(Packet { from, to, lane, bytes })
}
