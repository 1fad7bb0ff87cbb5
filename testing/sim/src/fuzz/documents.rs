//! Things that are read whole: snapshots, proofs, geneses and modules.

use super::json;
use crate::{Violation, World};
use lattice_adversary::Mutator;
use lattice_executor::{Limits, Program};
use lattice_protocol::{Proof, ValidatorSet, decode, encode};
use lattice_relay::State;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// Reads a few mutants of each, or of one in the case of the costlier kinds.
pub async fn offer(world: &mut World, rng: &mut ChaCha8Rng) {
    let Some(handle) = world.handle(rng.random_range(2..7)) else { return };
    snapshots(world, rng, &handle.state());
    if let Some(saved) = world.checker().saved().choose(rng)
        && let Some(Ok(known)) = world.within(1, handle.block(saved.id())).await
        && let Some(proof) = known.proof
    {
        proofs(world, rng, &proof);
    }
    module(world, rng);
    if let Ok(validator_set) =
        ValidatorSet::from_json(&json::mutant(rng, world.validator_set().genesis()))
    {
        let _ = (validator_set.engine_keys(), State::genesis(&validator_set));
    }
    world.count("geneses", 1);
}

fn refuse(world: &World, what: &str, input: &[u8]) {
    world.checker().report(Violation::Fooled(what.into(), hex::encode(input)));
}

fn snapshots(world: &mut World, rng: &mut ChaCha8Rng, state: &State) {
    let (real, root) = (encode(state), state.root());
    for _ in 0..4 {
        let mutant = Mutator::scramble(rng, &real, &[]);
        if mutant != real && decode::<State>(&mutant).is_ok_and(|state| state.root() == root) {
            refuse(world, "a changed snapshot has the true root", &mutant);
        }
        world.count("snapshots", 1);
    }
}

fn proofs(world: &mut World, rng: &mut ChaCha8Rng, real: &Proof) {
    let (text, bytes) = (json::mutant(rng, real), Mutator::scramble(rng, &encode(real), &[]));
    for mutant in [serde_json::from_slice::<Proof>(&text).ok(), decode(&bytes).ok()] {
        let proven =
            mutant.as_ref().and_then(|proof| proof.verify_ruling(world.validator_set()).ok());
        if proven.is_some_and(|ruling| ruling != real.ruling) {
            refuse(world, "a changed proof proves something else", &encode(&mutant));
        }
        world.count("proofs", 1);
    }
}

/// A module that is admitted must give a verdict, or its blocks would be pending for ever.
fn module(world: &mut World, rng: &mut ChaCha8Rng) {
    let mut wasm = world.producers[0].chain.rules.module.to_vec();
    if rng.random() {
        wasm = Mutator::scramble(rng, &wasm, &[]);
    } else {
        let at = rng.random_range(0..wasm.len());
        wasm[at] = rng.random();
    }
    let limits = Limits { fuel: 100_000, memory_bytes: 1 << 20 };
    if let Ok(program) = Program::prepare(&wasm, limits) {
        if let Err(fault) = program.run([7; 32], vec![0; 100].into()) {
            refuse(world, &format!("an admitted module gives no verdict ({fault})"), &wasm);
        }
        world.count("modules that are admitted", 1);
    } else {
        world.count("modules that are not", 1);
    }
}
