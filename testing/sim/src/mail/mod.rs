//! Chains that send each other messages, through real gateways' cores, while disks are lost.
//!
//! Messages wait until their bundles have expired. Then disks go, and in some seeds all validators are
//! replaced. Every message must still be taken once, in order, and no gateway keep anything afterwards.

mod team;
mod validators;

pub(crate) use validators::Validators;

use crate::{Change, Conduct, Failure, Load, Setup, Summary, World, simulate};
use bytes::Bytes;
use commonware_runtime::{Clock, Spawner, Supervisor};
use futures::future::{join_all, select};
use lattice_mail::Senders;
use lattice_protocol::{ChainName, Limits, Rules};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::{pin::pin, sync::Arc, time::Duration};
use team::{Orders, Team};
use validators::opened;

const RETENTION_MS: u64 = 40_000;
const ROUND_MS: u64 = RETENTION_MS / 8;
const CHAINS: usize = 3;

pub(crate) fn postman() -> Rules {
    let text = include_bytes!("../../../../chains/postman/postman.wat");
    let module = lattice_executor::to_binary(text).expect("the example is sound").into();
    Rules {
        module,
        limits: Limits { memory_bytes: 1 << 20, ..lattice_protocol::LEAST_MAIL_LIMITS },
    }
}

struct Play {
    teams: Arc<[Team]>,
    validators: Arc<Validators>,
    rng: ChaCha8Rng,
}

/// In even seeds validators have room for all messages, and every disk is lost in turn. In odd ones they have
/// none, as for a long backlog, and one gateway's disk is lost.
pub fn play_mail(seed: u64) -> Result<Summary, Failure> {
    let (chains, loads) =
        (vec![Conduct::Postman; CHAINS], vec![Load { interval_ms: 500, ..Load::TINY }; CHAINS]);
    let setup = Setup { chains, loads, retention_ms: RETENTION_MS, ..Setup::new(seed, 4) };
    let (has_room, changes) = (seed.is_multiple_of(2), seed / 2 % 2 == 1);
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        let mut play = Play::begin(world, has_room, ChaCha8Rng::seed_from_u64(seed));
        play.send_for_a_while(world, has_room).await;
        play.let_bundles_expire(world).await;
        play.lose_disks(world, has_room).await;
        if changes {
            world.agree(Change::to(4..8));
            world.expect("the validators have changed", 120_000, World::has_changed).await;
            world.run_for(RETENTION_MS + ROUND_MS).await;
        }
        play.take_all(world).await;
        play.teams.iter().for_each(|team| team.gateway.kill());
    })
}

impl Play {
    /// One chain listens to all, one to the first, and one to nobody.
    fn begin(world: &World, has_room: bool, mut rng: ChaCha8Rng) -> Self {
        let validators = Arc::new(Validators::new(world.site().clone(), has_room));
        let names = Vec::from_iter(world.producers.iter().map(|it| it.chain.name.clone()));
        let senders = [Senders::All, Senders::Only([names[0].clone()].into()), Senders::default()];
        let team = |(producer, senders)| Team::new(producer, &validators, senders, rng.random());
        let teams: Arc<[Team]> = world.producers.iter().zip(senders).map(team).collect();
        teams.iter().for_each(|team| team.gateway.start());
        let (all, keepers, seed) = (teams.clone(), validators.clone(), rng.random::<u64>());
        world.context().child("mail").spawn(move |context| async move {
            let work =
                |team: &'_ Team| ChaCha8Rng::seed_from_u64(seed ^ team.producer.index as u64);
            let teams = join_all(all.iter().map(|team| team.work(&all, work(team))));
            let keep = async {
                loop {
                    context.sleep(Duration::from_millis(ROUND_MS)).await;
                    keepers.keep(&names).await;
                }
            };
            let supervise = async {
                loop {
                    all.iter().for_each(|team| team.gateway.supervise());
                    context.sleep(Duration::from_millis(100)).await;
                }
            };
            select(pin!(teams), select(pin!(keep), pin!(supervise))).await;
        });
        Self { teams, validators, rng }
    }

    fn order(&self, orders: Orders) {
        self.teams.iter().for_each(|team| *team.orders.lock() = orders);
    }

    /// Gateways meet mishaps meanwhile, and must mend their logs while the bundles last. If validators have
    /// room, one gateway then stays off.
    async fn send_for_a_while(&mut self, world: &mut World, has_room: bool) {
        let mut backups = Vec::from_iter(self.teams.iter().map(|team| team.disk.copy()));
        for turn in 0..8 {
            self.order(Orders { sends: true, takes: turn < 4, imports: false });
            let at = self.rng.random_range(0..CHAINS);
            let (Team { gateway, disk, .. }, mishap) =
                (&self.teams[at], self.rng.random_range(0..5));
            let backup = std::mem::replace(&mut backups[at], disk.copy());
            if mishap > 0 {
                gateway.crash();
            }
            match mishap {
                0 => disk.crash_at(self.rng.random_range(1..8)),
                1 => disk.restore(&backup),
                2 => disk.wipe(),
                3 => (0..4).for_each(|_| _ = disk.flip_bit()),
                _ => {}
            }
            world.run_for(self.rng.random_range(0..3000)).await;
            gateway.start();
            world.run_for(1000).await;
        }
        self.order(Orders::default());
        if has_room {
            self.teams[self.rng.random_range(0..CHAINS)].gateway.crash();
        }
    }

    async fn let_bundles_expire(&self, world: &mut World) {
        world.run_for(RETENTION_MS).await;
        let tips = || self.teams.iter().flat_map(|team| self.validators.finals(team.name()).pop());
        for _ in 0..8 {
            let have = join_all(tips().map(|tip| self.validators.has_bundle(tip.id())));
            if world
                .within(5000, have)
                .await
                .is_some_and(|all| all.iter().all(|it| *it == Ok(false)))
            {
                return;
            }
            world.run_for(ROUND_MS).await;
        }
        world.require(false, "the bundles have expired");
    }

    async fn lose_disks(&mut self, world: &mut World, has_room: bool) {
        let mut disks = Vec::from_iter(0..CHAINS + if has_room { world.machines.len() } else { 0 });
        disks.shuffle(&mut self.rng);
        disks.truncate(if has_room { usize::MAX } else { 1 });
        for disk in disks {
            world.checker().count("mail:disk_lost");
            if let Some(team) = self.teams.get(disk) {
                team.gateway.kill();
                team.disk.wipe();
                team.gateway.start();
                continue;
            }
            let validator = (disk - CHAINS) as u16;
            self.validators.lose_disk(world.site(), validator);
            let machine = world.machine(validator);
            machine.kill();
            machine.disk.wipe();
            machine.start();
            world.expect_health(120_000).await;
            world.run_for(2 * ROUND_MS).await;
        }
    }

    /// What each pair's final blocks have sent, and what they have taken.
    fn streams(&self) -> Vec<[Vec<Bytes>; 2]> {
        let blocks = |team: &Team| Vec::from_iter(self.validators.finals(team.name()));
        let stream = |from: &Team, to: &ChainName, taker: &Team| {
            let sent =
                blocks(from).into_iter().flat_map(|it| opened(&it).envelope.sent(to).to_vec());
            let letters = blocks(taker).into_iter().flat_map(|it| opened(&it).envelope.letters);
            let taken = letters.filter(|it| it.sender() == from.name()).flat_map(|it| it.messages);
            [sent.collect(), taken.collect()]
        };
        let pairs = self.teams.iter().flat_map(|from| self.teams.iter().map(move |to| (from, to)));
        pairs.map(|(from, to)| stream(from, to.name(), to)).collect()
    }

    async fn take_all(&self, world: &mut World) {
        for team in self.teams.iter() {
            *team.mailroom.senders.lock() = Senders::All;
            team.gateway.crash();
            team.gateway.start();
        }
        let waiting = self.streams().iter().map(|[sent, taken]| sent.len() - taken.len()).sum();
        (0..waiting).for_each(|_: usize| world.checker().count("mail:outlived"));
        self.order(Orders { sends: true, takes: true, imports: true });
        world.run_for(3000).await;
        self.order(Orders { sends: false, takes: true, imports: true });
        world.run_for(3000).await;
        let has_arrived = || self.streams().iter().all(|[sent, taken]| sent == taken);
        for _ in 0..120 {
            if !has_arrived() {
                world.run_for(1000).await;
            }
        }
        let counts = Vec::from_iter(self.streams().into_iter().map(|it| it.map(|it| it.len())));
        let what = format!("each pair takes its messages once, and in order ({counts:?})");
        world.require(has_arrived(), &what);
        world.run_for(3 * ROUND_MS).await;
        for team in self.teams.iter() {
            let kept = world.within(5000, team.gateway.kept_bytes()).await.flatten();
            world.require(kept == Some(0), "a gateway forgets what is taken");
        }
    }
}
