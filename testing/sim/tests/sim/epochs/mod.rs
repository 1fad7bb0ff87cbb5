//! R13 to R18: changes of the validators while chains go on. Each run ends as a random seed does, so no
//! chain may fork or be stranded, no block be lost, and no bundle become final twice.

mod attacks;
mod faults;

use crate::play::{add_chains, load, network};
use lattice_protocol::{PhaseInfo, ValidatorIndex};
use lattice_sim::{Change, Conduct, Setup, Summary, World, calm, simulate};

/// With it an adoption lasts a minute, and absences count after 5 s.
const RETENTION_MS: u64 = 3_600_000;
const ADOPTION_MS: u64 = 60_000;

fn small(validators: ValidatorIndex) -> Setup {
    Setup { retention_ms: RETENTION_MS, ..Setup::new(1, validators) }
}

#[track_caller]
fn run(setup: &Setup, script: impl AsyncFnOnce(&mut World)) -> Summary {
    let play = async |world: &mut World| {
        world.run_heights(3).await;
        script(world).await;
        calm(world).await;
    };
    simulate(setup, play).unwrap()
}

fn phase(world: &World) -> PhaseInfo {
    world.checker().state().change_info(world.validator_set()).phase
}

fn is_founded(world: &World) -> bool {
    world.epochs().count() > 1
}

fn is_ready(world: &World) -> bool {
    world.epochs().any(|it| it.checker().state().signal(it.validator_set()).is_some())
}

fn is_closed(world: &World) -> bool {
    matches!(phase(world), PhaseInfo::Closed { .. })
}

/// Makes each change once the last epoch has finalized some blocks. Gives the longest wait.
fn change_in_turn(setup: &Setup, changes: &[Change]) -> u64 {
    let mut longest_ms = 0;
    let summary = run(setup, async |world| {
        world.promise_from(world.now_ms());
        world.produce();
        let works = |it: &World| {
            it.has_changed() && it.epochs().all(|it| it.checker().tally().finalized > 9)
        };
        for change in changes {
            world.expect("the epoch finalizes blocks", 60_000, works).await;
            world.agree(change.clone());
        }
        world.expect("the last epoch finalizes blocks", 60_000, works).await;
        longest_ms = world.journeys().iter().map(|it| it.wait_ms(0, world.now_ms())).max().unwrap();
    });
    assert!(summary.counts.get("crossed") >= changes.len() as u64, "the queues were empty");
    longest_ms
}

#[test]
fn a_fifth_joins_and_then_all_are_replaced_while_queues_are_full() {
    let mut setup = network(4);
    add_chains(&mut setup, 2, load(250, 2000, 1.0));
    setup.chains.push(Conduct::Flood);
    let longest_ms = change_in_turn(&setup, &[Change::to(0..5), Change::to(5..9)]);
    assert!(longest_ms < 10_000, "{longest_ms}");
}

#[test]
fn the_same_validators_begin_a_new_epoch_while_queues_are_full() {
    let mut setup = network(4);
    add_chains(&mut setup, 2, load(250, 2000, 1.0));
    setup.chains.push(Conduct::Flood);
    let longest_ms = change_in_turn(&setup, &[Change::to(0..4)]);
    assert!(longest_ms < 10_000, "{longest_ms}");
}

#[test]
#[ignore = "long"]
fn a_set_grows_from_4_to_100_and_shrinks_again() {
    let mut setup = network(4);
    add_chains(&mut setup, 2, load(500, 2000, 1.0));
    let longest_ms = change_in_turn(&setup, &[Change::to(0..100), Change::to(96..100)]);
    assert!(longest_ms < 10_000, "{longest_ms}");
}

#[test]
fn closed_epochs_retire_as_fast_as_new_ones_come() {
    run(&Setup { retention_ms: 5000, ..small(4) }, async |world| {
        world.produce();
        for nth in 1..=5 {
            let retention_ms = (nth == 5).then_some(RETENTION_MS);
            world.agree(Change { retention_ms, ..Change::to(nth..nth + 4) });
            let one_runs = |it: &World| it.epochs().filter(|it| !it.is_over()).count() == 1;
            world
                .expect("the old one retires", 40_000, |it| it.has_changed() && one_runs(it))
                .await;
        }
    });
}

#[test]
fn a_successor_proves_nothing_to_the_first_genesis_without_the_closing() {
    run(&small(4), async |world| {
        world.produce();
        world.agree(Change::to(4..8));
        let works = |it: &World| it.tally().finalized > it.checker().tally().finalized;
        world.expect("the successor finalizes a block", 60_000, works).await;
        world.run_for(1000).await;
        let (handle, name) = (world.newest().handle(0).unwrap(), &world.producers[0].chain.name);
        let number = handle.state().chain(name).unwrap().finalized.number;
        let proof = handle.final_block(name, number).await.unwrap().proof.unwrap();
        // Anybody can found a network that names the first as its predecessor.
        let links = handle.validator_set().links_with(None);
        let usurped = lattice_protocol::Proof { links, ..proof };
        world.require(usurped.verify(world.validator_set()).is_err(), "a usurper is refused");
    });
}
