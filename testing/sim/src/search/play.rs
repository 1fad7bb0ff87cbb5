//! Plays one strategy, and finds an honest block's longest wait.

use super::{Fault, Strategy, Trouble, producers::Batches};
use crate::{Failure, Packet, Setup, World, process, simulate};
use lattice_adversary::reflect::{Keys, Liars, Sends};
use lattice_protocol::{Entry, Signed, ValidatorIndex, Verdict, Votes};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const TICK_MS: u64 = 50;
/// The network runs for this long before the load, the fault and the lies.
const WARM_UP_MS: u64 = 2000;
/// How many leaders count as coming.
const LEADERS: usize = 6;
/// A thin link carries this much, and loses what would wait for longer.
const THIN_BYTES_PER_MS: u32 = 25;
const THIN_QUEUE: Duration = Duration::from_secs(2);

/// When a run is cut short.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    pub wait_ms: u64,
    /// What the run may cost to simulate: packets, and polls of validators' tasks.
    pub steps: u64,
    /// While a block that has waited this long is still not final, the run may cost more.
    pub stall_ms: u64,
}

/// How many times its steps a run may then take. Floods use them up before their stall shows.
const STALL_FACTOR: u64 = 12;

/// What stands between the validators and their links.
struct Meddler {
    liars: Liars,
    thin: Vec<ValidatorIndex>,
    /// When the thin links, which share one queue, will be free.
    free_at: Duration,
    packets: u64,
}

impl Meddler {
    fn rewrite(&mut self, now: Duration, packet: Packet) -> Sends {
        let is_thin = self.thin.contains(&packet.from) || self.thin.contains(&packet.to);
        let mut sends = self.liars.rewrite(packet);
        self.packets += sends.len().max(1) as u64;
        sends.retain_mut(|(delay, packet)| {
            let backlog = self.free_at.saturating_sub(now);
            if is_thin && backlog < THIN_QUEUE {
                let takes = Duration::from_millis(packet.bytes.len() as u64) / THIN_BYTES_PER_MS;
                self.free_at = now + backlog + takes / self.thin.len() as u32;
                *delay += backlog + takes;
            }
            !is_thin || backlog < THIN_QUEUE
        });
        sends
    }
}

/// An honest block's longest wait in one run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wait {
    /// A block that is not final when the run is cut short counts as having waited until then.
    pub ms: u64,
    pub is_cut_short: bool,
}

pub fn longest_wait(strategy: &Strategy, patience: Patience) -> Result<Wait, Failure> {
    let (setup, mut wait) = (strategy.setup(), Wait::default());
    simulate(&setup, async |world| wait = play(world, strategy, &setup, patience).await)?;
    Ok(wait)
}

async fn play(world: &mut World, strategy: &Strategy, setup: &Setup, patience: Patience) -> Wait {
    let first_step = process::steps();
    let began_ms = world.now_ms() + WARM_UP_MS;
    let mended_ms = began_ms + strategy.fault.map_or(0, |fault| fault.for_s * 1000);
    let lies_ms = began_ms.max(mended_ms - strategy.fault.map_or(0, |fault| fault.lead_ms));
    let retire_ms = mended_ms + strategy.duration_s * 1000;
    let seats: Vec<_> = setup.liars.iter().map(|liar| liar.0).collect();
    seats.iter().for_each(|&liar| world.machine(liar).lie_from_ms(lies_ms));
    let mut accusers = seats.clone().into_iter().cycle();
    let keys_of = |&liar: &ValidatorIndex| {
        let keys = world.machines[usize::from(liar)].keys.clone();
        (liar, Keys::new(world.validator_set().clone(), keys, liar))
    };
    let (keys, honest) = (seats.iter().map(keys_of).collect(), world.checker().honest().to_vec());
    let liars = Liars::new(&strategy.lies(), seats, honest, keys);
    let meddler = Meddler { liars, thin: Vec::new(), free_at: Duration::ZERO, packets: 0 };
    let meddler = Arc::new(Mutex::new(meddler));
    let shared = meddler.clone();
    world.net().rewrite(Box::new(move |now, packet| shared.lock().rewrite(now, packet)));
    let mut batches = Vec::new();
    if let Some(hostile) = strategy.hostile.filter(|hostile| hostile.batch.is_some()) {
        let producers = &world.producers[strategy.honest.count as usize..];
        batches.extend(producers.iter().map(|producer| Batches::new(hostile, producer.clone())));
    }

    world.run_for(WARM_UP_MS).await;
    world.produce();
    let mut struck = strategy.fault.map(|fault| strike(world, fault, &mut meddler.lock().thin));
    for tick in 0.. {
        let now_ms = world.now_ms();
        if let Some(victims) = struck.take_if(|_| now_ms >= mended_ms) {
            world.net().heal();
            meddler.lock().thin.clear();
            victims.into_iter().for_each(|victim| world.machine(victim).start());
        }
        if now_ms >= lies_ms {
            lie(world, &meddler, now_ms - lies_ms);
            if strategy.accuse_every_ms.is_some_and(|ms| (now_ms - lies_ms) % ms.max(1) < TICK_MS) {
                accusers.by_ref().take(setup.liars.len()).any(|liar| accuse(world, liar));
            }
        }
        batches.iter_mut().for_each(|one| one.tick(world, now_ms - began_ms, TICK_MS));
        if now_ms >= retire_ms {
            world.producers[..strategy.honest.count as usize].iter().for_each(|one| one.retire());
        }
        if tick % 10 == 0 {
            let (longest_ms, open_ms) = waits(world, mended_ms);
            let factor = if open_ms >= Some(patience.stall_ms) { STALL_FACTOR } else { 1 };
            if (open_ms.is_none() && now_ms >= retire_ms)
                || longest_ms >= patience.wait_ms
                || (meddler.lock().packets + process::steps() - first_step) / factor
                    >= patience.steps
                || !world.checker().is_content()
            {
                break;
            }
        }
        world.run_for(TICK_MS).await;
    }
    tracing::debug!(steps = process::steps() - first_step, packets = meddler.lock().packets, counts = ?world.counts(), "SIM end");
    let (ms, open_ms) = waits(world, mended_ms);
    Wait { ms, is_cut_short: open_ms.is_some() || world.now_ms() < retire_ms }
}

/// Gives the victims.
fn strike(world: &mut World, fault: Fault, thin: &mut Vec<ValidatorIndex>) -> Vec<ValidatorIndex> {
    let honest = world.checker().honest();
    let count = if fault.many { world.machines.len() - honest.len() } else { 1 };
    let victims = honest[..count].to_vec();
    match fault.trouble {
        Trouble::Absence => world.net().cut_off(&victims, false),
        Trouble::Restart => victims.iter().for_each(|&victim| world.machine(victim).crash()),
        Trouble::ThinLink => thin.clone_from(&victims),
    }
    victims
}

fn lie(world: &World, meddler: &Mutex<Meddler>, age_ms: u64) {
    let witness = world.checker().honest().last().and_then(|&one| world.handle(one));
    let leaders = witness.map_or(Vec::new(), |handle| handle.consensus().leaders(LEADERS));
    let sends = meddler.lock().liars.tick(age_ms, leaders);
    meddler.lock().packets += sends.len() as u64;
    sends.into_iter().for_each(|(delay, packet)| world.net().send(delay, packet));
}

/// False if this liar may not accuse, or there is nothing to accuse.
fn accuse(world: &World, liar: ValidatorIndex) -> bool {
    let Some(handle) = world.handle(liar).filter(|it| it.state().may_accuse(liar)) else {
        return false;
    };
    let state = handle.state();
    let undisputed = state.pending().filter(|block| block.dispute.is_none());
    let Some(serial) = undisputed.map(|block| block.serial).min() else { return false };
    let votes = Votes { validator: liar, verdicts: vec![(serial, Verdict::Invalid)] };
    let identity = world.machines[usize::from(liar)].keys.seed.identity();
    handle.consensus().submit(Entry::Votes(Signed::new(world.validator_set(), &identity, votes)));
    true
}

/// The longest wait so far, and the longest that has not ended, without any time before `from_ms`.
fn waits(world: &World, from_ms: u64) -> (u64, Option<u64>) {
    let journeys = world.checker().journeys();
    let waits = journeys.iter().map(|one| (one.wait_ms(from_ms, world.now_ms()), one.final_ms));
    let open = waits.clone().filter(|(_, final_ms)| final_ms.is_none());
    (waits.map(|(ms, _)| ms).max().unwrap_or(0), open.map(|(ms, _)| ms).max())
}
