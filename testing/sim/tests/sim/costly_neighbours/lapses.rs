//! R19. Each test tries to get a free try, an honest validator punished or an honest chain suspended.
//! The checker fails any run in which an honest producer's block lapses.

use super::*;
use lattice_adversary::Behaviour::{self, OverCall};
use lattice_protocol::{Late, RulingKind};
use lattice_sim::{Defect, Machine, Setup};
use lattice_validator::{Declined, HandIn, Limit};

const DECLARED_MS: f64 = 500.0;
/// Far more than the grace, even on an idle worker.
const SLOW_MS: u64 = 40_000;
const HOSTILE: usize = 1;

/// The first chain is honest. A third lie, and never call an ally's block late or vote against it.
fn setup(validators: ValidatorIndex, behaviours: &[Behaviour]) -> Setup {
    let mut setup = with_liars(validators, behaviours);
    add_chains(&mut setup, 1, load(6000, 2000, DECLARED_MS));
    add_hostile_chains(&mut setup, 1, load(2000, 2000, DECLARED_MS));
    setup
}

/// Has two liars get these blocks included, each on the one before.
async fn plant(world: &mut World, blocks: &[(Option<Flaw>, u64)]) -> Vec<Arc<Truth>> {
    world.run_heights(3).await;
    world
        .expect("its group has two liars", 200_000, |it| lying_backers(it, HOSTILE).len() == 2)
        .await;
    let (mut tip, mut all) = (world.producers[HOSTILE].tip(), Vec::new());
    for &(flaw, cost_ms) in blocks {
        let truth = make(world, HOSTILE, tip, flaw, cost_ms);
        world.producers[HOSTILE].hand_in_to(&truth, lying_backers(world, HOSTILE));
        world
            .expect("it is included", 20_000, |it| it.checker().ending(truth.id()).is_some())
            .await;
        tip = truth.header.body.tip();
        all.push(truth);
    }
    all
}

async fn expect_lapse(world: &mut World, truth: &Truth) {
    let has_lapsed = |it: &World| it.checker().ending(truth.id()) == Some(Some(RulingKind::Lapsed));
    world.expect("it lapses", 40_000, has_lapsed).await;
}

/// Gives how many were cleared, convicted and disabled.
async fn expect_trials(world: &mut World) -> [u64; 3] {
    world.expect("the trials end", 600_000, |it| it.checker().on_trial() == 0).await;
    let counts = world.counts();
    [counts.get("relay:cleared"), counts.get("relay:convicted"), world.checker().tally().disabled]
}

/// What the honest members of the hostile chain's group say to this block.
async fn answers(world: &World, truth: &Truth) -> Vec<Result<(), Declined>> {
    let honest = world.checker().honest();
    let mut backers =
        state(world, honest[0]).backers(world.validator_set(), &truth.header.body.chain);
    backers.retain(|backer| honest.contains(backer));
    let ask = async |&backer: &ValidatorIndex| {
        let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
        let hand_in = HandIn { header, backers: backers.clone(), bundle };
        world.handle(backer).unwrap().hand_in(hand_in).await.map(drop)
    };
    futures::future::join_all(backers.iter().map(ask)).await
}

#[test]
fn honest_backers_decline_a_block_that_overruns_and_say_why() {
    simulate(&setup(10, &[]), async |world| {
        world.run_heights(3).await;
        let block = |cost_ms| make(world, HOSTILE, world.producers[HOSTILE].tip(), None, cost_ms);
        for answer in answers(world, &block(2 * DECLARED_MS as u64)).await {
            let Err(declined @ Declined::Limit(Limit::RunTime { .. })) = answer else {
                panic!("{answer:?}")
            };
            assert!(declined.to_string().contains("cpu_ms"));
        }
        assert!(answers(world, &block(DECLARED_MS as u64)).await.iter().any(Result::is_ok));
    })
    .unwrap();
}

#[test]
fn a_slow_valid_block_lapses_and_its_chain_goes_on_once_it_is_cleared() {
    simulate(&setup(10, &[BackInvalid]), async |world| {
        let slow = plant(world, &[(None, SLOW_MS)]).await.remove(0);
        world.produce();
        expect_lapse(world, &slow).await;
        world.run_for(2000).await;
        let next = make(world, HOSTILE, world.producers[HOSTILE].tip(), None, 1);
        let waits = |it: &Result<_, Declined>| {
            it.as_ref().is_err_and(|it| it.to_string().contains("trial"))
        };
        assert!(answers(world, &next).await.iter().all(waits));

        assert_eq!(expect_trials(world).await, [1, 0, 0]);
        world.include(HOSTILE, &next).await;
        world.expect("the next is final", 10_000, |it| it.checker().is_final(next.id())).await;
        world.expect_intact(9, &slow).await;
        let waits_ms =
            world.checker().journeys().into_iter().map(|it| it.wait_ms(0, world.now_ms()));
        assert!(waits_ms.max().unwrap() < 6000, "the honest chain was held up");
    })
    .unwrap();
}

#[test]
fn a_block_that_overruns_but_ends_within_the_grace_is_final() {
    simulate(&setup(10, &[BackInvalid]), async |world| {
        let slow = plant(world, &[(None, 10_000)]).await.remove(0);
        world.expect("it is final", 20_000, |it| it.checker().is_final(slow.id())).await;
    })
    .unwrap();
}

#[test]
fn a_slow_invalid_block_is_no_free_try() {
    simulate(&setup(10, &[BackInvalid, NoShow]), async |world| {
        let blocks = plant(world, &[(Some(Flaw::WrongHead), SLOW_MS)]).await;
        expect_lapse(world, &blocks[0]).await;
        assert_eq!(expect_trials(world).await, [0, 1, 2]);
    })
    .unwrap();
}

#[test]
fn a_slow_valid_parent_shields_no_invalid_child() {
    simulate(&setup(10, &[BackInvalid, NoShow]), async |world| {
        let line = [(None, SLOW_MS), (None, 1), (Some(Flaw::WrongHead), SLOW_MS), (None, SLOW_MS)];
        let blocks = plant(world, &line).await;
        expect_lapse(world, &blocks[0]).await;
        assert_eq!(expect_trials(world).await, [1, 1, 2]);
    })
    .unwrap();
}

#[test]
fn a_false_accusation_of_a_block_that_lapses_is_still_punished() {
    simulate(&setup(10, &[BackInvalid, NoShow]), async |world| {
        let slow = plant(world, &[(None, SLOW_MS)]).await.remove(0);
        world.run_for(1000).await;
        let block = state(world, 9).pending_block(&slow.id()).unwrap().clone();
        accuse(world, (0..3).find(|liar| !block.backers.contains(liar)).unwrap(), block.serial);
        expect_lapse(world, &slow).await;
        assert_eq!(expect_trials(world).await, [1, 0, 1]);
    })
    .unwrap();
}

/// Few are drawn for a block here, and the liars are silent. So every honest validator must run it
/// on the others' word.
#[test]
#[ignore = "slow"]
fn a_block_lapses_in_time_although_most_validators_were_not_drawn_for_it() {
    let mut setup = setup(58, &[BackInvalid, NoShow]);
    (setup.soundness_bits, setup.period_heights) = (1, 30);
    simulate(&setup, async |world| {
        let blocks = plant(world, &[(Some(Flaw::WrongHead), SLOW_MS)]).await;
        expect_lapse(world, &blocks[0]).await;
        assert_eq!(expect_trials(world).await, [0, 1, 2]);
    })
    .unwrap();
}

/// Every machine is `factor` times too slow for two minutes, so that honest blocks outlast the grace. The
/// liars call them all late, and so do three honest validators whose benchmarks have missed that.
/// Gives the most who called one block late.
fn most_late_on_slow_machines(factor: f64, backers_are_quick: bool) -> usize {
    let mut most_late = 0;
    simulate(&setup(10, &[OverCall, NoShow]), async |world| {
        world.run_heights(3).await;
        world.produce();
        if backers_are_quick {
            world.expect("a block is saved", 20_000, |it| !it.checker().saved().is_empty()).await;
        }
        world.machines.iter().for_each(|machine| machine.set_check_factor(factor));
        for _ in 0..120 {
            let state = state(world, 9);
            most_late = state.pending().map(|it| it.late.len()).fold(most_late, usize::max);
            for validator in 3..6 {
                let late =
                    Late { validator, serials: state.past_grace().map(|it| it.serial).collect() };
                let identity = world.machines[usize::from(validator)].keys.seed.identity();
                let entry = Entry::Late(Signed::new(world.validator_set(), &identity, late));
                world.handle(validator).unwrap().consensus().submit(entry);
            }
            world.run_for(1000).await;
        }
        assert_eq!(world.counts().get("done:called_late"), 0);
        world.machines.iter().for_each(|machine| machine.set_check_factor(1.0));
        world.producers.iter().for_each(|producer| producer.retire());
        world.expect("all are final", 60_000, |it| it.checker().is_settled()).await;
    })
    .unwrap();
    most_late
}

/// A block that all validators have run as its backers is approved at once. So only one that was saved
/// before they slowed down is sure to outlast the grace.
#[test]
fn liars_and_slow_machines_get_no_honest_chain_suspended() {
    assert_eq!(most_late_on_slow_machines(60.0, true), 6);
}

#[test]
fn nor_do_they_if_its_first_backers_are_slow_too() {
    assert!(most_late_on_slow_machines(60.0, false) <= 6);
}

#[test]
fn nor_do_they_if_its_checks_take_most_of_a_minute() {
    assert_eq!(most_late_on_slow_machines(100.0, true), 6);
}

fn uncompiled_life_ms(cpu_ms: u32, cost_ms: u64) -> (u64, Option<RulingKind>) {
    interpreted_life_ms(Defect::Uncompiled, cpu_ms, cost_ms)
}

fn interpreted_life_ms(why: Defect, cpu_ms: u32, cost_ms: u64) -> (u64, Option<RulingKind>) {
    let setup = Setup { defects: vec![(HOSTILE, why)], ..setup(7, &[BackInvalid]) };
    let mut end = (0, None);
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        allow_all(world, HOSTILE..HOSTILE + 1, Limits::default(), Some(cpu_ms)).await;
        let block = plant(world, &[(None, cost_ms)]).await.remove(0);
        let life_ms = longest_life_ms(world, 0, |_, _| {}).await;
        end = (life_ms, world.checker().ending(block.id()).flatten());
    })
    .unwrap();
    end
}

#[test]
fn a_block_is_not_late_for_being_interpreted_but_an_endless_one_is() {
    assert_eq!(uncompiled_life_ms(3000, 12 * 3000).1, Some(RulingKind::Final));
    assert_eq!(uncompiled_life_ms(800, VERY_LONG_MS).1, Some(RulingKind::Lapsed));
}

/// Bug 1601.
#[test]
fn an_honest_block_does_not_lapse_because_validators_lack_its_code() {
    let end = interpreted_life_ms(Defect::CodeMissing, MAX_CPU_MS, 12 * u64::from(MAX_CPU_MS)).1;
    assert_eq!(end, Some(RulingKind::Final));
}

/// Bug 380.
#[test]
fn a_block_that_no_machine_can_compile_ends_in_time() {
    assert_promised(uncompiled_life_ms(MAX_CPU_MS, 70_000).0);
}

/// The three liars are silent, and only `quick` of the seven others can finish the block.
fn split_ending(quick: ValidatorIndex) -> Option<RulingKind> {
    split_ending_without(3, quick)
}

/// The same, but only so many of the liars are down. The others withhold only their approvals.
fn split_ending_without(down: ValidatorIndex, quick: ValidatorIndex) -> Option<RulingKind> {
    let (defects, mut ending) = (vec![(HOSTILE, Defect::EndlessFrom(3 + quick))], None);
    simulate(&Setup { defects, ..setup(10, &[BackInvalid, NoShow]) }, async |world| {
        let split = plant(world, &[(None, DECLARED_MS as u64)]).await.remove(0);
        (0..down).for_each(|liar| world.machine(liar).crash());
        world.run_for(PROMISED_WAIT_MS).await;
        ending = world.checker().ending(split.id()).flatten();
    })
    .unwrap();
    ending
}

#[test]
fn a_block_that_a_third_and_one_can_finish_is_final() {
    assert_eq!(split_ending(4), Some(RulingKind::Final));
}

/// Bug 380.
#[test]
fn a_block_that_fewer_can_finish_ends_in_time_too() {
    assert!(split_ending(1).is_some(), "it is still pending");
}

#[test]
fn a_block_that_just_too_few_can_finish_lapses() {
    assert_eq!(split_ending(3), Some(RulingKind::Lapsed));
}

#[test]
#[should_panic(expected = "it is still pending")] // Open bug 380.
fn a_block_that_few_can_finish_ends_in_time_although_the_liars_stay_up() {
    assert!(split_ending_without(0, 1).is_some(), "it is still pending");
}

/// The trial outlasts the time for which chunks are kept after a ruling.
#[test]
#[ignore = "slow"]
fn restarts_and_wipes_neither_prevent_a_lapse_nor_end_a_trial() {
    let mut setup = setup(10, &[BackInvalid]);
    setup.retention_ms = 60_000;
    simulate(&setup, async |world| {
        let slow = plant(world, &[(Some(Flaw::WrongHead), 3 * SLOW_MS)]).await.remove(0);
        let restart_all = |world: &mut World| {
            world.machines.iter_mut().for_each(Machine::crash);
            world.machines.iter_mut().for_each(Machine::start);
        };
        world.run_for(10_000).await;
        restart_all(world);
        expect_lapse(world, &slow).await;
        for validator in 3..10 {
            world.run_for(20_000).await;
            let machine = world.machine(validator);
            machine.crash();
            machine.disk.wipe();
            machine.start();
            world.run_for(10_000).await;
            world.expect("it has its chunk", 60_000, |it| it.holds(validator, &slow)).await;
            restart_all(world);
        }
        assert_eq!(world.checker().on_trial(), 1);
        assert_eq!(expect_trials(world).await, [0, 1, 2]);
    })
    .unwrap();
}

#[test]
fn a_costly_chain_at_a_closing_holds_up_only_itself_and_moves_after_its_trial() {
    simulate(&setup(10, &[BackInvalid]), async |world| {
        let slow = plant(world, &[(None, SLOW_MS)]).await.remove(0);
        world.produce();
        world.agree(lattice_sim::Change::to(0..11));
        expect_lapse(world, &slow).await;
        world.require(!world.has_changed(), "a chain on trial stays");
        world.expect("it moves", 600_000, World::has_changed).await;
        lattice_sim::calm(world).await;
        let waits_ms = world.journeys().into_iter().map(|it| it.wait_ms(0, world.now_ms()));
        world.require(waits_ms.max() < Some(6000), "the honest chain is not held up");
    })
    .unwrap();
}
