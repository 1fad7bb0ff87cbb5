//! What a seed stands for: a network, its liars, its producers, and a storm of faults.

mod changes;
mod gateways;

pub use changes::Change;

use crate::{Conduct, Hardware, Load, Scale, Setup, Weather, storm::SMALL_SKEW_MS};
use lattice_adversary::Behaviour;
use lattice_protocol::{Params, SOUNDNESS_BITS, Thresholds, USUAL_BUNDLE_BYTES, ValidatorIndex};
use rand::{RngExt, SeedableRng, seq::IndexedRandom, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

/// From this many validators on, at the lowest soundness setting, a certificate often needs fewer
/// than `faulty` + 1 approvals.
const DRAW_DECIDES_FROM: usize = 18;

const HOSTILE_OWNERS: [Conduct; 5] = [
    Conduct::OrderFlood,
    Conduct::Hoard,
    Conduct::SlowFuel,
    Conduct::MemoryHog,
    Conduct::SlowCompile,
];

/// Something that happens to one validator's machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mishap {
    /// The process dies, and its unsynced writes stay in the machine's cache.
    Kill,
    /// The power fails: unsynced writes are kept, lost or torn.
    Crash,
    /// The power fails just before the nth disk operation from now.
    CrashAt(u64),
    Pause,
    Wipe,
    /// The disk is replaced with a copy from this much earlier.
    Rollback {
        age_ms: u64,
    },
    /// Bits flip and sectors become unreadable, under the running validator or just before a
    /// restart. The next `reads` fail wherever they are.
    Rot {
        bits: u32,
        sectors: u32,
        reads: u64,
        restart: bool,
    },
    FailSync(u64),
    FailWrite(u64),
    FullDisk,
    Skew {
        ms: i64,
    },
    /// Each slice of a check takes up to this long.
    Slow {
        ms: u64,
    },
    /// On hardware, each check holds its worker this many times as long.
    SlowCores {
        factor: f64,
    },
}

#[derive(Clone, Debug)]
pub enum Fault {
    Machines(Vec<ValidatorIndex>, Mishap),
    Partition {
        side: Vec<ValidatorIndex>,
        one_way: bool,
    },
    Weather(Weather),
    /// Each validator never hears some kinds of message, and some kinds of vote and certificate in
    /// each view, however often they are sent. `lot` says which.
    Deafness {
        lot: u64,
    },
    /// One lane's messages to these validators are held back, and all arrive at the end.
    HoldBack {
        lane: usize,
        to: Vec<ValidatorIndex>,
    },
}

impl Fault {
    /// The same fault of operators, for the validators at their `seat`s.
    pub(crate) fn seated(&self, seat: impl Fn(ValidatorIndex) -> Option<ValidatorIndex>) -> Self {
        let mut fault = self.clone();
        if let Self::Machines(victims, _)
        | Self::Partition { side: victims, .. }
        | Self::HoldBack { to: victims, .. } = &mut fault
        {
            *victims = victims.iter().copied().filter_map(seat).collect();
        }
        fault
    }

    /// Those who count as faulty for it.
    fn losers(&self) -> Vec<ValidatorIndex> {
        use Mishap::{Rollback, Rot, Skew, Wipe};
        match self {
            Self::Machines(victims, Wipe | Rollback { .. } | Rot { .. }) => victims.clone(),
            Self::Machines(victims, Skew { ms }) if *ms > SMALL_SKEW_MS => victims.clone(),
            _ => Vec::new(),
        }
    }

    fn strikes(&self, validator: ValidatorIndex) -> bool {
        match self {
            Self::Machines(victims, _)
            | Self::Partition { side: victims, .. }
            | Self::HoldBack { to: victims, .. } => victims.contains(&validator),
            Self::Weather(_) | Self::Deafness { .. } => true,
        }
    }
}

/// A fault, and when it begins and is undone.
#[derive(Clone, Debug)]
pub struct Episode {
    pub at_ms: u64,
    pub for_ms: u64,
    pub fault: Fault,
}

impl Episode {
    /// As `for_ms`, it means that the fault is never undone.
    pub const FOR_EVER: u64 = u64::MAX;
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub setup: Setup,
    /// When the liars begin to lie.
    pub lies_from_ms: u64,
    /// Whether the liars are so many that progress needs their help, and so stop with the storm.
    pub liars_repent: bool,
    pub episodes: Vec<Episode>,
    pub changes: Vec<Change>,
    /// All faults are undone by then.
    pub storm_ms: u64,
}

impl Plan {
    pub fn new(seed: u64) -> Self {
        Self::at(Scale::Small, seed)
    }

    pub fn at(scale: Scale, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // Above ten validators the relay chain routes its votes through collectors.
        let size = *[4, 4, 4, 5, 6, 6, 7, 7, 7, 7, 9, 10, 11, 12, 13].choose(rng).expect("sizes");
        let size = match scale {
            // These get a low soundness setting. In a smaller network even that hardly helps.
            Scale::Small if seed % 8 == 7 => rng.random_range(DRAW_DECIDES_FROM..=24),
            Scale::Small => size,
            // A run's cost grows with the square of the size, so the smaller ones come more often.
            Scale::Large => (40.0 * 3.77f64.powf(rng.random::<f64>().powi(2))) as usize,
        };
        let thresholds = Thresholds::new(size);
        let mut everyone: Vec<_> = thresholds.indices().collect();
        everyone.shuffle(rng);

        // Liars and validators that lose data share one budget, since each counts as faulty.
        let spare = size - thresholds.quorum();
        let liars = match rng.random_range(0..4) {
            0 => 0,
            1 => rng.random_range(0..=spare),
            _ => thresholds.faulty(),
        };
        let frail = everyone[liars..spare.max(liars)].to_vec();
        let shared = behaviours(rng, 0.3);
        let own = |&liar| (liar, [shared.clone(), behaviours(rng, 0.08)].concat());
        let liars: Vec<_> = everyone[..liars].iter().map(own).collect();

        let mut chains = vec![Conduct::Honest; rng.random_range(1..=2)];
        if rng.random_bool(if liars.len() > 1 { 0.9 } else { 0.4 }) {
            chains.push(Conduct::Invalid);
        }
        let others = [Conduct::Equivocate, Conduct::Oversize, Conduct::ForgeParent, Conduct::Flood];
        chains.extend(others.choose(rng).filter(|_| rng.random_bool(0.5)));

        // A few storms are so long that a validator comes back by snapshot.
        let long = size < 8 && rng.random_bool(0.03);
        let storm_ms = if long { 300_000 } else { rng.random_range(6_000..30_000) };
        let (storm_ms, most) =
            if scale == Scale::Small { (storm_ms, 20) } else { (storm_ms / 2, 7) };
        let mut storm = Storm { rng, everyone, frail, storm_ms };
        let count = storm.rng.random_range(0..most);
        let mut episodes: Vec<_> = (0..count).map(|_| storm.episode()).collect();
        if long {
            let (at_ms, fault) = (storm.rng.random_range(0..20_000), storm.absence());
            episodes.push(Episode { at_ms, for_ms: storm_ms - at_ms, fault });
        }
        let (lies_from_ms, liars_repent) = (rng.random_range(0..3000), liars.len() > spare);
        let mut setup = Setup {
            liars,
            chains,
            block_time_ms: *[400, 700, 1000].choose(rng).expect("paces"),
            period_heights: *[5, 12, 60].choose(rng).expect("periods"),
            sync_ms: *[0, 3, 30].choose(rng).expect("latencies"),
            ..Setup::new(seed, size as ValidatorIndex)
        };
        equip(rng, scale, &mut setup);
        if seed % 3 == 1 {
            // These runs' relay blocks are small, and would otherwise never go through relayers.
            setup.policy.direct_block_bytes = 0;
        }
        if seed % 5 < 4 {
            // No block would otherwise take a seat ahead. In every other of these runs, only some do.
            let [least, most] = Load::TINY.bundle_bytes;
            setup.policy.seat_bytes = if seed % 5 < 2 { 0 } else { least.midpoint(most) as usize };
            setup.policy.seat_validators = 0;
        }
        if setup.soundness_bits < SOUNDNESS_BITS {
            // Approvals that all land in one relay block would hide how few would have done.
            let fault = Fault::Machines(thresholds.indices().collect(), Mishap::Slow { ms: 1000 });
            episodes.push(Episode { at_ms: 0, for_ms: storm_ms, fault });
        }
        let owners = HOSTILE_OWNERS.into_iter().filter(|_| rng.random_bool(0.08));
        setup.chains.extend(owners);
        let interval_ms = if scale == Scale::Small {
            *[250, 700, 2000].choose(rng).expect("rates")
        } else {
            2000
        };
        setup.add_gateways(Load { interval_ms, ..Load::TINY });
        let changes = Vec::new();
        let plan = Self { setup, lies_from_ms, liars_repent, episodes, changes, storm_ms };
        if seed % 8 == 3 { plan.with_changes() } else { plan }
    }

    /// The same storm on a relay chain with the default block time and period. The plans' own are
    /// slower, which makes them cheaper to play, but lets far fewer heights pass during a fault.
    pub fn at_default_pace(mut self) -> Self {
        let Params { block_time_ms, period_heights, .. } = Params::default();
        self.setup = Setup { block_time_ms, period_heights, ..self.setup };
        self
    }

    /// From this time on, a quorum of honest validators meets no more faults.
    pub fn promised_from_ms(&self) -> u64 {
        let end_ms = |episode: &Episode| episode.at_ms + episode.for_ms;
        let leaves_a_quorum = |&from_ms: &u64| {
            let later = || self.episodes.iter().filter(|episode| end_ms(episode) > from_ms);
            let is_well = |one: &ValidatorIndex| {
                self.setup.liars.iter().all(|liar| liar.0 != *one)
                    && !later().any(|episode| episode.fault.strikes(*one))
            };
            self.has_quorums(is_well)
        };
        let ends = self.episodes.iter().map(end_ms).chain([0]);
        ends.filter(leaves_a_quorum).min().unwrap_or(self.storm_ms)
    }
}

/// Gives every large network, and some small ones, links, costs and a chain of heavy blocks.
fn equip(rng: &mut ChaCha8Rng, scale: Scale, setup: &mut Setup) {
    let large = scale == Scale::Large;
    if large {
        setup.soundness_bits =
            *[0, 3, 10, SOUNDNESS_BITS, SOUNDNESS_BITS].choose(rng).expect("bits");
    } else if usize::from(setup.validators) >= DRAW_DECIDES_FROM {
        setup.soundness_bits = 0;
    }
    if large {
        // Garbage costs as much to simulate as all the rest, and two can send any of it.
        let others = setup.liars.iter_mut().skip(2);
        others.for_each(|liar| liar.1.retain(|&behaviour| behaviour != Behaviour::Garbage));
    } else if !rng.random_bool(0.3) {
        return;
    }
    let mbit_s = *[50, 200, 1000].choose(rng).expect("speeds");
    let round_trip_ms = *[2, 50, 100, 250].choose(rng).expect("round trips");
    let checkers = rng.random_range(1..=3);
    setup.hardware = Some(Hardware { round_trip_ms, mbit_s, checkers, ..Hardware::REFERENCE });
    // Three copies of the largest bundle take at most an eighth of the interval on the link.
    let largest = *[100_000, 1 << 20, USUAL_BUNDLE_BYTES].choose(rng).expect("sizes");
    let largest = largest.min(mbit_s as u32 * 30_000);
    let dearest = *[5.0, 50.0, 400.0].choose(rng).expect("costs");
    let (bundle_bytes, cost_ms) = ([largest / 8, largest], [dearest / 4.0, dearest]);
    setup.loads = vec![Load { interval_ms: 6000, bundle_bytes, cost_ms, ..Load::TINY }];
}

/// Each behaviour with this chance. Those that bring invalid blocks onto the relay chain come more
/// often, and silence less, because it hides all others.
fn behaviours(rng: &mut ChaCha8Rng, chance: f64) -> Vec<Behaviour> {
    let weight = |behaviour| match behaviour {
        Behaviour::BackInvalid | Behaviour::BadEncoding | Behaviour::ApproveBlindly => 2.2,
        Behaviour::Silent => 0.3,
        _ => 1.0,
    };
    Behaviour::ALL.into_iter().filter(|&one| rng.random_bool(chance * weight(one))).collect()
}

struct Storm<'a> {
    rng: &'a mut ChaCha8Rng,
    everyone: Vec<ValidatorIndex>,
    /// The validators that may lose synced data.
    frail: Vec<ValidatorIndex>,
    storm_ms: u64,
}

impl Storm<'_> {
    fn episode(&mut self) -> Episode {
        let at_ms = self.rng.random_range(0..self.storm_ms);
        let longest_ms = *[300, 3000, 10_000].choose(self.rng).expect("lengths");
        let for_ms = self.rng.random_range(0..longest_ms).min(self.storm_ms - at_ms);
        Episode { at_ms, for_ms, fault: self.fault() }
    }

    fn absence(&mut self) -> Fault {
        match self.frail.first() {
            Some(&frail) => Fault::Machines(vec![frail], Mishap::Wipe),
            None => Fault::Partition {
                side: self.everyone[self.everyone.len() - 1..].to_vec(),
                one_way: false,
            },
        }
    }

    fn fault(&mut self) -> Fault {
        if let Some(&victim) = self.frail.choose(self.rng).filter(|_| self.rng.random_bool(0.4)) {
            return Fault::Machines(vec![victim], self.loss_of_data());
        }
        match self.rng.random_range(0..14) {
            5 | 6 => Fault::Deafness { lot: self.rng.random() },
            0 => Fault::Machines(self.everyone.clone(), Mishap::Crash),
            1 => Fault::Partition { side: self.some(), one_way: self.rng.random_bool(0.3) },
            2 => Fault::HoldBack { lane: self.rng.random_range(0..4), to: self.some() },
            3 | 4 => Fault::Weather(Weather {
                delay_ms: *[50, 300, 1500].choose(self.rng).expect("delays"),
                loss: self.rng.random_range(0.0..0.4),
                repeats: self.rng.random_range(0.0..0.2),
                stragglers: self.rng.random_range(0.0..0.1),
            }),
            _ => Fault::Machines(self.some(), self.mishap()),
        }
    }

    fn mishap(&mut self) -> Mishap {
        match self.rng.random_range(0..11) {
            0 => Mishap::Kill,
            1 | 2 => Mishap::Crash,
            3 | 4 => Mishap::CrashAt(self.rng.random_range(1..40)),
            5 => Mishap::Pause,
            6 => Mishap::FailSync(self.rng.random_range(1..10)),
            7 => Mishap::FailWrite(self.rng.random_range(1..10)),
            8 => Mishap::FullDisk,
            9 => Mishap::Skew { ms: self.rng.random_range(-3000..3000) },
            _ => Mishap::Slow { ms: self.rng.random_range(100..3000) },
        }
    }

    fn loss_of_data(&mut self) -> Mishap {
        match self.rng.random_range(0..7) {
            0 | 1 => Mishap::Wipe,
            2 | 3 => Mishap::Rollback { age_ms: self.rng.random_range(100..8000) },
            4 | 5 => {
                let bits = self.rng.random_range(1..30);
                // One draw decides all three, so that the rest of a seed's plan does not move.
                let (sectors, reads) = (bits % 4, u64::from(bits % 7));
                Mishap::Rot { bits, sectors, reads, restart: self.rng.random() }
            }
            _ => Mishap::Skew { ms: 3 * 24 * 3600 * 1000 },
        }
    }

    /// Mostly one or two validators, but any number up to all.
    fn some(&mut self) -> Vec<ValidatorIndex> {
        let most = if self.rng.random_bool(0.6) { 2 } else { self.everyone.len() };
        let count = self.rng.random_range(1..=most);
        self.everyone.sample(self.rng, count).copied().collect()
    }
}
