//! Plays a plan: the storm, and then the calm in which the network must recover.

use crate::{
    Failure, Fate, Fault, Mishap, Packet, Plan, Summary, Weather, World, aftermath, simulate,
};
use lattice_consensus::wire::{About, EngineMessage};
use lattice_net::Lane;
use lattice_protocol::{Digest, ValidatorIndex};
use lattice_store::disk::Image;
use std::collections::BTreeMap;

/// How long each step of the recovery may take. Liars may go on lying all the while. Each honest
/// block has less: [`PROMISED_WAIT_MS`](crate::PROMISED_WAIT_MS).
const RECOVERY_MS: u64 = 120_000;

/// Two changes may each wait two minutes for the absent, or lapse.
const CHANGES_MS: u64 = 400_000;

/// A clock that was further ahead than this is put right with a restart.
pub(crate) const SMALL_SKEW_MS: i64 = 60_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum StormStep {
    Copy,
    Begin,
    Undo,
}

pub fn play(plan: &Plan) -> Result<Summary, Failure> {
    simulate(&plan.setup, async |world| {
        let began_ms = world.now_ms();
        world.checker().promise_from(began_ms + plan.promised_from_ms());
        begin_and_play(world, plan).await;
        tracing::info!("SIM calm");
        if plan.liars_repent {
            world.lie_from_ms(u64::MAX);
        }
        calm(world).await;
        if aftermath::is_played(&plan.setup)
            && plan.changes.is_empty()
            && world.checker().is_content()
        {
            aftermath::play(world, &plan.setup, began_ms).await;
        }
    })
}

/// Sets the liars and the producers going, and plays the storm. Its times count from now.
pub(crate) async fn begin_and_play(world: &mut World, plan: &Plan) {
    let began_ms = world.now_ms();
    world.lie_from_ms(began_ms + plan.lies_from_ms);
    plan.changes.iter().for_each(|change| world.agree(change.clone()));
    world.produce();
    let mut steps = Vec::new();
    for (i, episode) in plan.episodes.iter().enumerate() {
        if let Fault::Machines(_, Mishap::Rollback { age_ms }) = episode.fault {
            steps.push((episode.at_ms.saturating_sub(age_ms), StormStep::Copy, i));
        }
        steps.push((episode.at_ms, StormStep::Begin, i));
        if episode.for_ms != crate::Episode::FOR_EVER {
            steps.push((episode.at_ms + episode.for_ms, StormStep::Undo, i));
        }
    }
    steps.sort();
    let mut images = BTreeMap::new();
    for (at_ms, step, i) in steps {
        world.run_for((began_ms + at_ms).saturating_sub(world.now_ms())).await;
        let fault = &plan.episodes[i].fault;
        match (step, fault) {
            (StormStep::Copy, Fault::Machines(victims, _)) => world.in_each_epoch(|epoch| {
                let image = epoch.seat(victims[0]).map(|at| epoch.machine(at).disk.copy());
                images.extend(image.map(|image| ((i, epoch.validator_set().hash()), image)));
            }),
            (StormStep::Begin, _) => {
                world.epochs.faults.insert(i, fault.clone());
                world.in_each_epoch(|it| {
                    begin(it, fault, images.get(&(i, it.validator_set().hash())));
                });
            }
            _ => {
                world.epochs.faults.remove(&i);
                world.in_each_epoch(|epoch| undo(epoch, fault));
            }
        }
    }
    world.run_for((began_ms + plan.storm_ms).saturating_sub(world.now_ms())).await;
}

/// Waits until all that is under way has ended, and checks that nothing was lost.
pub async fn calm(world: &mut World) {
    world.promise_from(world.now_ms());
    world.expect("every chain has arrived in the last epoch", CHANGES_MS, World::has_changed).await;
    let before = world.tally().owed;
    world.expect("a new block falls due", RECOVERY_MS, |world| world.tally().owed > before).await;
    world.producers.iter().for_each(|producer| producer.retire());
    let what = "every honest block is final and every dispute has ended";
    world.expect(what, RECOVERY_MS, World::is_settled).await;
    let first = world.validator_set().clone();
    if !world.is_over() {
        expect_whole(world).await;
    }
    for epoch in world.successors().filter(|epoch| !epoch.is_over()) {
        expect_whole(epoch).await;
        epoch.expect_linked_to(&first).await;
    }
}

async fn expect_whole(world: &mut World) {
    world.expect_health(RECOVERY_MS).await;
    let honest = world.checker().honest().to_vec();
    // Only a liar's silence excuses a repair that stays in doubt.
    if honest.len() == world.machines.len() {
        let is_done = |world: &World| {
            honest
                .iter()
                .all(|&one| world.handle(one).is_some_and(|it| it.status().repair.missing == 0))
        };
        world.expect("every repair is done", RECOVERY_MS, is_done).await;
    }
    expect_all_intact(world).await;
}

pub(crate) async fn expect_all_intact(world: &mut World) {
    let honest = world.checker().honest().to_vec();
    for (truth, &validator) in world.checker().saved().iter().zip(honest.iter().cycle()) {
        if world.checker().is_content() {
            world.expect_intact(validator, truth).await;
        }
    }
}

pub(crate) fn begin(world: &mut World, fault: &Fault, image: Option<&Image>) {
    tracing::info!(?fault, "SIM begin");
    match &fault.seated(|operator| world.seat(operator)) {
        Fault::Machines(victims, mishap) => {
            victims.iter().for_each(|&victim| strike(world, victim, *mishap, image));
        }
        Fault::Partition { side, one_way } => world.net().cut_off(side, *one_way),
        Fault::Weather(weather) => world.net().set_weather(*weather),
        &Fault::Deafness { lot } => world.net().surrender(move |packet| deafness(lot, packet)),
        Fault::HoldBack { lane, to } => {
            let (lane, to) = (Lane::ALL[*lane], to.clone());
            world.net().surrender(move |packet| {
                let held = packet.lane == lane && to.contains(&packet.to);
                if held { Fate::Hold } else { Fate::Deliver }
            });
        }
    }
}

fn deafness(lot: u64, packet: &Packet) -> Fate {
    let about = match EngineMessage::decode(&packet.bytes).filter(|_| packet.lane == Lane::Engine) {
        Some(EngineMessage::Vote { vote: signed, .. } | EngineMessage::Certificate(signed)) => {
            About::read(&signed)
        }
        _ => None,
    };
    let kind = match about {
        Some(about) => (about.view, about.kind as u8),
        None => (packet.lane as u64, packet.bytes.first().copied().unwrap_or(0)),
    };
    let deaf = Digest::of("deafness", &(lot, packet.to, kind)).number() % 10 < 3 + lot % 4;
    if deaf { Fate::Lose } else { Fate::Deliver }
}

fn undo(world: &mut World, fault: &Fault) {
    tracing::info!(?fault, "SIM undo");
    match &fault.seated(|operator| world.seat(operator)) {
        Fault::Machines(victims, mishap) => {
            victims.iter().for_each(|&victim| mend(world, victim, *mishap));
        }
        Fault::Partition { .. } => world.net().heal(),
        Fault::Weather(_) => world.net().set_weather(Weather::FAIR),
        Fault::HoldBack { .. } | Fault::Deafness { .. } => drop(world.net().release()),
    }
}

fn strike(world: &mut World, victim: ValidatorIndex, mishap: Mishap, image: Option<&Image>) {
    let checker = world.checker().clone();
    let machine = world.machine(victim);
    machine.disk_fails |= matches!(
        mishap,
        Mishap::CrashAt(_) | Mishap::FailSync(_) | Mishap::FailWrite(_) | Mishap::FullDisk
    );
    match mishap {
        Mishap::Kill => machine.kill(),
        Mishap::Crash => machine.crash(),
        Mishap::CrashAt(n) => machine.disk.crash_at(n),
        Mishap::Pause => machine.pause(),
        Mishap::Wipe => {
            machine.kill();
            machine.disk.wipe();
        }
        Mishap::Rollback { .. } => {
            machine.kill();
            // A copy from before an epoch was founded has nothing of it.
            image.map_or_else(|| machine.disk.wipe(), |image| machine.disk.restore(image));
        }
        Mishap::Rot { bits, sectors, reads, restart } => {
            if restart {
                machine.kill();
            }
            machine.disk_fails = true;
            checker.about_to_rot(victim);
            for _ in 0..bits {
                machine.disk.flip_bit();
            }
            for _ in 0..sectors {
                machine.disk.spoil_sector_in("");
            }
            machine.disk.fail_reads(reads);
        }
        Mishap::FailSync(n) => machine.disk.fail_sync(n),
        Mishap::FailWrite(n) => machine.disk.fail_write(n),
        Mishap::FullDisk => machine.disk.set_capacity(Some(machine.disk.used_bytes() + 2000)),
        Mishap::Skew { ms } => machine.set_skew_ms(ms),
        Mishap::Slow { ms } => machine.set_check_ms(ms),
        Mishap::SlowCores { factor } => machine.set_check_factor(factor),
    }
}

fn mend(world: &mut World, victim: ValidatorIndex, mishap: Mishap) {
    let machine = world.machine(victim);
    match mishap {
        Mishap::Pause => machine.resume(),
        Mishap::FullDisk => machine.disk.set_capacity(None),
        Mishap::Skew { ms } => {
            if ms > SMALL_SKEW_MS {
                machine.kill();
            }
            machine.set_skew_ms(0);
        }
        Mishap::Slow { .. } => machine.reset_check_ms(),
        // The machine may have been killed meanwhile, and then stays off.
        Mishap::SlowCores { .. } => return machine.set_check_factor(1.0),
        _ => {}
    }
    machine.start();
}
