//! Plays one strategy, and finds an honest block's longest wait.

use super::{
    Fault, Strategy, Trouble,
    liars::{Liars, Sends},
    producers::Batches,
};
use crate::{Failure, Packet, Setup, World, simulate};
use lattice_protocol::ValidatorIndex;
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
    /// What the run may cost to simulate, counted in packets so that it ends alike everywhere.
    pub packets: u64,
}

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

/// A block that is not final when the run is cut short counts as having waited until then.
pub fn longest_wait_ms(strategy: &Strategy, patience: Patience) -> Result<u64, Failure> {
    let (setup, mut longest_ms) = (strategy.setup(), 0);
    simulate(&setup, async |world| longest_ms = play(world, strategy, &setup, patience).await)?;
    Ok(longest_ms)
}

async fn play(world: &mut World, strategy: &Strategy, setup: &Setup, patience: Patience) -> u64 {
    let began_ms = world.now_ms() + WARM_UP_MS;
    let mended_ms = began_ms + strategy.fault.map_or(0, |fault| fault.for_s * 1000);
    let lies_ms = began_ms.max(mended_ms - strategy.fault.map_or(0, |fault| fault.lead_ms));
    let retire_ms = mended_ms + strategy.duration_s * 1000;
    let seats: Vec<_> = setup.liars.iter().map(|liar| liar.0).collect();
    for (place, &liar) in (0..).zip(&seats) {
        world.machine(liar).lie_from_ms(lies_ms + place * strategy.stagger_ms);
    }
    let liars = Liars::new(strategy, seats, world);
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
        }
        let hand_ins: u64 = batches.iter_mut().map(|one| one.tick(world, now_ms - began_ms)).sum();
        meddler.lock().packets += 10 * hand_ins;
        if now_ms >= retire_ms {
            world.producers[..strategy.honest.count as usize].iter().for_each(|one| one.retire());
        }
        if tick % 10 == 0 {
            let (longest_ms, all_final) = waits(world, mended_ms);
            if (all_final && now_ms >= retire_ms)
                || longest_ms >= patience.wait_ms
                || meddler.lock().packets + checking(world, strategy) >= patience.packets
                || !world.checker().is_content()
            {
                break;
            }
        }
        world.run_for(TICK_MS).await;
    }
    waits(world, mended_ms).0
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

/// As many packets as cost about the same to simulate as the hostile blocks' checks have.
fn checking(world: &World, strategy: &Strategy) -> u64 {
    let Some(hostile) = strategy.hostile else { return 0 };
    let each = 40 + u64::from(hostile.chains.cost_ms) / 20;
    world.checker().tally().saved * u64::from(strategy.validators) * each
}

/// The longest wait so far, without any time before `from_ms`, and whether every block is final.
fn waits(world: &World, from_ms: u64) -> (u64, bool) {
    let journeys = world.checker().journeys();
    let waits = journeys.iter().map(|one| one.wait_ms(from_ms, world.now_ms()));
    (waits.max().unwrap_or(0), journeys.iter().all(|one| one.final_ms.is_some()))
}
