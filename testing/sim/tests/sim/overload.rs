//! More blocks than the validators can check.

use futures::future::join_all;
use lattice_sim::{
    Conduct, Setup, World,
    measure::{Figures, Script, measure},
    simulate,
};
use lattice_validator::HandIn;

/// They offer twelve blocks a second. The slowed workers get through about three.
const CHAINS: usize = 24;

fn finals(world: &World) -> usize {
    world.checker().saved().iter().filter(|truth| world.checker().is_final(truth.id())).count()
}

fn setup() -> Setup {
    Setup { chains: vec![Conduct::Honest; CHAINS], block_time_ms: 1000, ..Setup::new(1, 4) }
}

#[test]
fn backers_whose_workers_are_behind_still_finish_blocks() {
    simulate(&setup(), async |world| {
        world.machines.iter().for_each(|machine| machine.set_check_ms(600));
        world.produce();
        world.run_for(40_000).await;
        let before = finals(world);
        world.run_for(20_000).await;
        world.require(finals(world) >= before + 50, "the workers' time goes to blocks that end");
    })
    .unwrap();
}

/// Hand-ins that were refused for any of the limits on load.
fn refused(world: &World) -> u64 {
    let limits = ["credit", "shortage", "queue", "room", "rate"];
    limits.iter().map(|limit| world.counts().get(&format!("dropped:hand_in_{limit}"))).sum()
}

/// Every chain hands in four blocks in one instant, and all must become final.
async fn catch_up(world: &mut World) {
    let mut blocks = Vec::new();
    for producer in &world.producers {
        let mut tip = producer.tip();
        for _ in 0..4 {
            let truth = producer.make(tip, None);
            producer.hand_in(&truth);
            tip = truth.header.body.tip();
            blocks.push(truth.id());
        }
    }
    let all_final = |world: &World| blocks.iter().all(|&id| world.checker().is_final(id));
    world.expect("every block is final without being handed in again", 10_000, all_final).await;
}

#[test]
fn a_healthy_network_refuses_nothing_when_cold_or_after_an_outage() {
    simulate(&setup(), async |world| {
        world.run_heights(2).await;
        catch_up(world).await;
        world.producers.iter().for_each(|one| one.hand_in(&one.make(one.tip(), None)));
        world.run_heights(2).await;
        (2..4).for_each(|validator| world.machine(validator).pause());
        world.run_for(30_000).await;
        (2..4).for_each(|validator| world.machine(validator).resume());
        world.run_heights(3).await;
        catch_up(world).await;
        world.require(refused(world) == 0, "no hand-in was refused");
    })
    .unwrap();
}

#[test]
fn repeated_hand_ins_of_a_block_that_awaits_a_worker_take_no_more_room() {
    let mut setup = Setup::new(2, 4);
    setup.policy.backing_bytes = 1 << 20;
    simulate(&setup, async |world| {
        world.run_heights(1).await;
        let has_it = |world: &World, backer| world.handle(backer).unwrap().state().height() > 0;
        world.expect("both backers have it", 1000, |it| has_it(it, 0) && has_it(it, 1)).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        let ask = async |backer| {
            let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
            let hand_in = HandIn { header, backers: vec![0, 1], bundle };
            world.handle(backer).unwrap().hand_in(hand_in).await
        };
        for answer in join_all([0, 1].repeat(20).into_iter().map(ask)).await {
            answer.unwrap();
        }
    })
    .unwrap();
}

/// Forty chains offer several times what the validators, with one worker each, can check.
fn overload(validators: u16, cost_ms: u32, change: impl FnOnce(&mut Setup)) -> Figures {
    let script = format!(
        "name = 'overload'\nseed = 1\nduration_s = 50\nvalidators = {validators}\n\
         [[chains]]\ncount = 40\ninterval_ms = 6000\nphase = 'spread'\n\
         bundle_bytes = [100, 100]\ncost_ms = [{cost_ms}, {cost_ms}]"
    );
    let mut plan = Script::parse(&script).unwrap().plan(1000, 1).unwrap();
    change(&mut plan.setup);
    measure(&plan).unwrap()
}

#[track_caller]
fn assert_prompt_and_fair(figures: &Figures) {
    let (longest_ms, service) = (*figures.accepted_ms().last().unwrap(), figures.service());
    assert!(longest_ms < 30_000, "an accepted block waited for {longest_ms} ms");
    assert!(2 * service[0] * service.len() >= service.iter().sum(), "{service:?}");
}

#[test]
#[ignore = "slow"]
fn when_approval_is_the_bottleneck_a_shortage_keeps_accepted_waits_short() {
    let figures = overload(25, 400, |setup| setup.policy.backing_queue_ms = 1 << 40);
    assert_prompt_and_fair(&figures);
    assert!(figures.counts.get("done:said_busy") > 0);
}

#[test]
fn when_backing_is_the_bottleneck_the_backers_queues_keep_accepted_waits_short() {
    let figures = overload(4, 400, |_| {});
    assert!(*figures.accepted_ms().last().unwrap() < 30_000, "{figures}");
    assert!(figures.counts.get("dropped:hand_in_queue") > 0);
}

/// Every validator's checks take `factor` times as long for two minutes, on a genesis that is true of
/// them before and after. Gives the least share of its rate that a chain kept, in percent of the mean.
fn slow_down(factor: f64) -> u32 {
    let mut least = 0;
    let class = |count, interval_ms, cost_ms| {
        format!(
            "[[chains]]\ncount = {count}\ninterval_ms = {interval_ms}\nphase = 'spread'\n\
             bundle_bytes = [100, 100]\ncost_ms = [{cost_ms}, {cost_ms}]\n"
        )
    };
    let classes = [class(2, 1000, 40), class(3, 6000, 700), class(8, 6000, 100)].concat();
    let script = format!(
        "name = 'slower'\nseed = 1\nduration_s = 200\nvalidators = 16\n{classes}[hardware]\ncores = 2"
    );
    let mut setup = Script::parse(&script).unwrap().plan(500, 1).unwrap().setup;
    setup.quick = true;
    simulate(&setup, async |world| {
        let is_short = |world: &World| world.checker().state().is_in_shortage();
        world.run_heights(3).await;
        world.produce();
        world.run_for(20_000).await;
        assert!(refused(world) == 0 && !is_short(world));
        world.machines.iter().for_each(|machine| machine.set_check_factor(factor));
        let began_ms = world.now_ms();
        world.run_for(120_000).await;
        world.machines.iter().for_each(|machine| machine.set_check_factor(1.0));

        let (journeys, now_ms) = (world.checker().journeys(), world.now_ms());
        let waits =
            journeys.iter().flat_map(|it| Some(it.final_ms.unwrap_or(now_ms) - it.received_ms?));
        let longest_ms = waits.max().unwrap();
        let shares = Vec::from_iter((0..world.producers.len()).map(|index| {
            let name = world.producers[index].chain.name.as_str();
            let served =
                journeys.iter().filter(|it| it.chain == name && it.final_ms > Some(began_ms));
            served.count() as u32 * setup.load(index).interval_ms / 1200
        }));
        println!("accepted blocks waited {longest_ms} ms; percent of each rate: {shares:?}");
        assert!(longest_ms < 60_000, "an accepted block waited too long");
        let mean = shares.iter().sum::<u32>() / shares.len() as u32;
        assert!(shares.iter().all(|&share| share <= 2 * mean));
        least = 100 * shares.iter().min().unwrap() / mean;

        let mut short = vec![is_short(world)];
        for _ in 0..30 {
            world.run_for(1000).await;
            short.push(is_short(world));
        }
        assert!(short[0] && !short[15..].contains(&true), "{short:?}");
    })
    .unwrap();
    least
}

#[test]
#[ignore = "slow"]
fn on_slower_machines_every_chain_is_served_in_time_and_is_free_soon_after() {
    assert!(slow_down(8.0) >= 33);
}

/// The least is about half of the mean.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "out of proportion")] // Open bug 360.
fn on_slower_machines_the_chains_with_the_longest_blocks_keep_their_share() {
    assert!(slow_down(4.0) >= 67, "a chain slowed out of proportion");
}
