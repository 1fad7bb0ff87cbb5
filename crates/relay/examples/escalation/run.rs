//! One run: a queue of timed happenings around the real pool and state.

use crate::material::{BLOCKS, Material};
use lattice_protocol::{Entry, Level, Serial, ValidatorIndex};
use lattice_relay::{Event, Pool, State, Tuning};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::{BTreeMap, BTreeSet};

const INTERVAL_MS: u64 = 6000;
/// Validators go down or stop answering here. Only later blocks are counted.
const TROUBLE_MS: u64 = 17_000;
const SLOW_SPELL_MS: std::ops::Range<u64> = 60_000..90_000;
const FETCH_MS: f64 = 250.0;
const COST_MS: f64 = 20.0;
const SLOW_FACTOR: f64 = 200.0;
const END_MS: u64 = 250_000;

#[derive(Clone, Copy)]
pub struct World {
    pub name: &'static str,
    pub chains: usize,
    pub aligned: bool,
    pub down: ValidatorIndex,
    pub no_shows: ValidatorIndex,
    /// For 30 s every check takes 200 times as long.
    pub slow: bool,
}

pub struct Log {
    pub name: &'static str,
    pub block_time_ms: u64,
    /// From a proposal until a validator sees it final.
    pub commit_ms: f64,
    /// One message's way. Delays are log-normal, with these medians and `spread` as sigma.
    pub hop_ms: f64,
    pub spread: f64,
    /// The share of leaders that propose empty blocks.
    pub censors: f64,
}

enum Happening {
    Propose,
    Due { chain: usize, index: usize },
    Arrives(ValidatorIndex, Entry),
    Drawn(ValidatorIndex, Serial),
    Reserved(ValidatorIndex, Serial),
    Fetched(ValidatorIndex, Serial),
    Checked(ValidatorIndex, Serial),
}

#[derive(Default)]
struct Block {
    included: (u64, u64),
    tranches: Vec<Level>,
    level: Level,
    raises: usize,
    checks: usize,
    /// The height, and the time from which checkers know.
    approved: Option<(u64, u64)>,
}

/// One core, and work in order of ticket, with ageing.
#[derive(Clone, Default)]
struct Checker {
    busy: bool,
    queue: BTreeSet<(u64, Serial)>,
}

struct Run<'a> {
    material: &'a Material,
    world: &'a World,
    log: &'a Log,
    rng: ChaCha20Rng,
    now_ms: u64,
    agenda: BTreeMap<(u64, u64), Happening>,
    scheduled: u64,
    state: State,
    pool: Pool,
    blocks: Vec<Block>,
    checkers: Vec<Checker>,
    most_honest_noted: usize,
}

pub fn run(material: &Material, world: &World, log: &Log, tuning: Tuning) -> String {
    let validator_set = &material.net.validator_set;
    // All the logs share one genesis, and so its block time.
    let is_fast = log.block_time_ms <= u64::from(tuning.fast_pace_ms);
    let fast_pace_ms = if is_fast { u32::MAX } else { 0 };
    let reserved_per_ms = tuning.reserved_per_ms * log.block_time_ms as usize / 1000;
    let tuning = Tuning { fast_pace_ms, reserved_per_ms, ..tuning };
    let state = State::genesis_tuned(validator_set, tuning).expect("toy chains");
    let mut run = Run {
        material,
        world,
        log,
        rng: ChaCha20Rng::seed_from_u64(1),
        now_ms: 0,
        agenda: BTreeMap::new(),
        scheduled: 0,
        state: state.apply(validator_set, 0, &material.books).expect("good books").state,
        pool: Pool::new(validator_set.clone()),
        blocks: Vec::new(),
        checkers: vec![Checker::default(); validator_set.thresholds().size()],
        most_honest_noted: 0,
    };
    run.after(0, Happening::Propose);
    for chain in 0..world.chains {
        let phase =
            if world.aligned { 0 } else { INTERVAL_MS * chain as u64 / world.chains as u64 };
        run.after(phase, Happening::Due { chain, index: 0 });
    }
    while let Some(((now_ms, _), happening)) = run.agenda.pop_first() {
        if now_ms > END_MS {
            break;
        }
        run.now_ms = now_ms;
        run.handle(happening);
    }
    run.report()
}

impl Run<'_> {
    fn after(&mut self, ms: u64, happening: Happening) {
        self.scheduled += 1;
        self.agenda.insert((self.now_ms + ms, self.scheduled), happening);
    }

    fn delay(&mut self, median_ms: f64) -> u64 {
        let normal = (0..12).map(|_| self.rng.random::<f64>()).sum::<f64>() - 6.0;
        (median_ms * (normal * self.log.spread).exp()) as u64
    }

    fn send(&mut self, from: ValidatorIndex, entry: Entry) {
        let hop = self.delay(self.log.hop_ms);
        self.after(hop, Happening::Arrives(from, entry));
    }

    fn is_among(&self, validator: ValidatorIndex, troubled: ValidatorIndex) -> bool {
        validator < troubled && self.now_ms >= TROUBLE_MS
    }

    fn is_needless(&self, serial: Serial) -> bool {
        self.blocks[serial as usize].approved.is_some_and(|(_, ms)| ms <= self.now_ms)
    }

    fn handle(&mut self, happening: Happening) {
        match happening {
            Happening::Propose => self.propose(),
            Happening::Due { chain, index } => self.hand_in(chain, index),
            Happening::Arrives(from, entry) => self.pool.add(&self.state, from, entry),
            Happening::Drawn(v, serial) | Happening::Reserved(v, serial) => {
                if self.is_among(v, self.world.down) || self.is_needless(serial) {
                    return;
                }
                let claim = self.material.claims(serial)[usize::from(v)].clone();
                self.send(v, Entry::Claim(Box::new(claim)));
                let checks = matches!(happening, Happening::Drawn(..));
                if checks && !self.is_among(v, self.world.no_shows) {
                    let fetch = self.delay(FETCH_MS);
                    self.after(fetch, Happening::Fetched(v, serial));
                }
            }
            Happening::Fetched(v, serial) => {
                let block = &self.blocks[serial as usize];
                let rank = block.included.1 + 500 * u64::from(block.tranches[usize::from(v)]);
                self.checkers[usize::from(v)].queue.insert((rank, serial));
                self.work(v);
            }
            Happening::Checked(v, serial) => {
                if !self.is_among(v, self.world.down) {
                    self.send(v, self.material.net.approval(v, serial));
                }
                self.checkers[usize::from(v)].busy = false;
                self.work(v);
            }
        }
    }

    /// A producer hands a block in again every interval until it is included.
    fn hand_in(&mut self, chain: usize, index: usize) {
        let candidates = &self.material.candidates[chain];
        let included = self.state.chain(&candidates[0].header.body.chain).expect("known").included;
        for candidate in candidates.iter().take(index + 1).skip(included.number as usize) {
            self.send(chain as ValidatorIndex, Entry::Candidate(Box::new(candidate.clone())));
        }
        if (included.number as usize) < BLOCKS {
            self.after(INTERVAL_MS, Happening::Due { chain, index: index + 1 });
        }
    }

    fn work(&mut self, v: ValidatorIndex) {
        while !self.checkers[usize::from(v)].busy
            && let Some((_, serial)) = self.checkers[usize::from(v)].queue.pop_first()
        {
            if !self.is_needless(serial) {
                self.blocks[serial as usize].checks += 1;
                self.checkers[usize::from(v)].busy = true;
                let slow = self.world.slow && SLOW_SPELL_MS.contains(&self.now_ms);
                let cost = self.delay(if slow { COST_MS * SLOW_FACTOR } else { COST_MS });
                self.after(cost, Happening::Checked(v, serial));
            }
        }
    }

    fn propose(&mut self) {
        let empty = Pool::new(self.material.net.validator_set.clone());
        let pool = if self.rng.random_bool(self.log.censors) { &empty } else { &self.pool };
        let applied = pool.build(&self.state, self.now_ms).1;
        self.state = applied.state;
        self.pool.prune(&self.state);
        let height = self.state.height();
        // The beacon needs the slower two thirds to see the block, then a hop to its collector.
        let beacon_ms = (self.log.commit_ms + self.log.hop_ms) * (0.5 * self.log.spread).exp();
        let beacon_ms = self.delay(beacon_ms / 2.0) + beacon_ms as u64 / 2;
        for event in applied.events {
            match event {
                Event::Included { serial, .. } => self.include(serial, beacon_ms),
                Event::Raised { serial, level, .. } => {
                    self.blocks[serial as usize].raises += 1;
                    self.open(serial, level, 0, self.log.commit_ms);
                }
                Event::Approved { serial, .. } => {
                    let known_ms = self.now_ms + self.log.commit_ms as u64;
                    self.blocks[serial as usize].approved = Some((height, known_ms));
                }
                _ => {}
            }
        }
        let honest = self.world.down.max(self.world.no_shows)..self.checkers.len() as u16;
        let noted = honest.filter(|&v| self.state.is_quiet(v)).count();
        self.most_honest_noted = self.most_honest_noted.max(noted);
        if self.blocks.len() < self.world.chains * BLOCKS || self.state.pending().next().is_some() {
            self.after(self.log.block_time_ms, Happening::Propose);
        }
    }

    fn include(&mut self, serial: Serial, beacon_ms: u64) {
        let pending = self.state.pending_at(serial).expect("just included").clone();
        let (validator_set, beacon) =
            (&self.material.net.validator_set, self.material.beacon(pending.height));
        let claims = self.material.claims(serial).iter();
        self.blocks.push(Block {
            included: (pending.height, self.now_ms),
            tranches: claims
                .map(|claim| claim.tranche(validator_set, &pending.id, &beacon))
                .collect(),
            ..Block::default()
        });
        self.after(
            beacon_ms + self.log.hop_ms as u64,
            Happening::Arrives(0, Entry::Beacon(beacon)),
        );
        self.open(serial, pending.level, beacon_ms, self.log.hop_ms);
        for (v, tranche) in (0..).zip(self.blocks[serial as usize].tranches.clone()) {
            if (pending.level + 1..=pending.reserve).contains(&tranche) {
                let delay = self.delay(self.log.hop_ms);
                self.after(beacon_ms + delay, Happening::Reserved(v, serial));
            }
        }
    }

    /// The newly drawn learn of it after `wait_ms` and a delay of their own.
    fn open(&mut self, serial: Serial, level: Level, wait_ms: u64, median_ms: f64) {
        let block = &mut self.blocks[serial as usize];
        let opened = std::mem::replace(&mut block.level, level) + 1..=level;
        for (v, tranche) in (0..).zip(block.tranches.clone()) {
            if opened.contains(&tranche) {
                let delay = self.delay(median_ms);
                self.after(wait_ms + delay, Happening::Drawn(v, serial));
            }
        }
    }

    fn report(&self) -> String {
        let blocks: Vec<_> = self.blocks.iter().filter(|b| b.included.1 >= TROUBLE_MS).collect();
        let wait = |b: &&Block| b.approved.map_or(f64::INFINITY, |a| (a.0 - b.included.0) as f64);
        let mut waits: Vec<_> = blocks.iter().map(wait).collect();
        waits.sort_by(f64::total_cmp);
        let [p50, p99, worst] = [50, 99, 100].map(|rank| waits[(waits.len() - 1) * rank / 100]);
        let mean = |value: &dyn Fn(&Block) -> usize| {
            blocks.iter().map(|block| value(block)).sum::<usize>() as f64 / blocks.len() as f64
        };
        let [once, twice] = [1, 2].map(|times| 100.0 * mean(&|b| usize::from(b.raises >= times)));
        let most = blocks.iter().map(|block| block.checks).max().unwrap_or(0);
        let (checks, noted) = (mean(&|block| block.checks), self.most_honest_noted);
        format!("{p50} | {p99} | {worst} | {once:.0} | {twice:.1} | {checks:.1} | {most} | {noted}")
    }
}
