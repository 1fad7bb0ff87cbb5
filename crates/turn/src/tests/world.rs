//! One relay chain, and validators that see it late, lose messages and forget everything.

use super::liar::{Liar, Lie};
use crate::Turner;
use lattice_protocol::{
    BeaconShare, BeaconShares, Change, Digest, Entry, Params, Seed, ValidatorSet,
    turn::{Act, Card, TurnInfo, Wish},
};
use lattice_relay::{Pool, State, testing::Net};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha20Rng;
use std::sync::Arc;

const RETENTION_MS: u64 = 60_000;
const BLOCK_MS: u32 = 500;

pub struct Honest {
    seeds: Vec<Seed>,
    turner: Turner,
    /// It is away until this height.
    back_at: u64,
    charter: Option<Arc<ValidatorSet>>,
}

pub struct World {
    pub rng: ChaCha20Rng,
    pub net: Net,
    pub honest: Vec<Honest>,
    pub liars: Vec<Liar>,
    /// How often there are faults.
    pub faults: f64,
    /// Restarts, unsound dealings, revealed shares and lies to newcomers.
    pub seen: [usize; 4],
    history: Vec<State>,
}

impl World {
    pub fn new(seed: u64, size: u16) -> Self {
        let params = Params { retention_ms: RETENTION_MS, ..Params::with_block_time(BLOCK_MS) };
        let (rng, net) =
            (ChaCha20Rng::seed_from_u64(seed), Net::at_genesis(size, 1, params).started());
        let (honest, liars, seen, history) = Default::default();
        let mut world = Self { rng, net, honest, liars, faults: 1.0, seen, history };
        world.begin_epoch();
        world
    }

    fn begin_epoch(&mut self) {
        (self.honest, self.liars, self.history) = Default::default();
        self.net.keys.clone().iter().for_each(|keys| self.add(vec![keys.seed.clone()]));
    }

    fn add(&mut self, seeds: Vec<Seed>) {
        let turner = Turner::new(self.net.validator_set.clone(), seeds.clone());
        self.honest.push(Honest { seeds, turner, back_at: 0, charter: None });
    }

    /// As many as leave both this epoch and the next a quorum.
    pub fn corrupt(&mut self) {
        self.honest.shuffle(&mut self.rng);
        let honest = self.net.validator_set.thresholds().quorum();
        self.liars =
            self.honest.drain(honest..).map(|it| Liar::new(&mut self.rng, it.seeds)).collect();
    }

    fn index(&self, seeds: &[Seed]) -> u16 {
        self.net.validator_set.index_of(&seeds[0].identity().public()).unwrap()
    }

    /// An honest newcomer and a rotation, and at times a liar that is disabled or an honest one that leaves.
    pub fn change_the_roll(&mut self) {
        let [newcomer, next] = [(); 2].map(|()| Seed::random(&mut self.rng));
        let admit = Act::Admit(Card::joining(&newcomer, "a:1".into(), "http://a".into()).into());
        let mut seeds = self.honest.remove(0).seeds;
        let rotate = Wish::Rotate(Card::replacing(&next, seeds[0].identity().public()).into());
        let mut entries =
            vec![self.net.decree(admit), self.net.request(self.index(&seeds), rotate)];
        match self.rng.random_range(0..3) {
            0 => entries.push(self.net.request(self.index(&self.honest[0].seeds), Wish::Leave)),
            1 if !self.liars.is_empty() => self.net.disable(self.index(&self.liars[0].seeds)),
            _ => {}
        }
        seeds.push(next);
        self.add(seeds);
        self.add(vec![newcomer]);
        self.net.step(&entries);
        self.net.skip(RETENTION_MS);
    }

    fn happens(&mut self, odds: f64) -> bool {
        self.rng.random_bool(odds * self.faults)
    }

    /// What a lying server tells a newcomer.
    fn twist(&mut self, info: &mut TurnInfo) {
        let Some(attempt) = &mut info.attempt else { return };
        self.seen[3] += 1;
        attempt.dealers.shuffle(&mut self.rng);
        attempt.dealt.shuffle(&mut self.rng);
        let mut digests = Vec::from_iter(attempt.dealt.iter().map(|it| it.dealing));
        digests.extend([attempt.next, Digest::ZERO]);
        for dealt in &mut attempt.dealt {
            let other = digests[self.rng.random_range(0..digests.len())];
            match self.rng.random_range(0..5) {
                0 => dealt.dealing = other,
                1 => dealt.reveal = Some(other),
                2 => (dealt.reveal, dealt.acked) = Default::default(),
                3 => dealt.dealer = self.rng.random(),
                _ => {}
            }
        }
    }

    fn step_honest(&mut self, at: usize) -> Vec<Change> {
        let (old, height) = (self.net.validator_set.clone(), self.net.state.height());
        if self.happens(0.02) {
            self.seen[0] += 1;
            let one = &mut self.honest[at];
            one.turner = Turner::new(old.clone(), one.seeds.clone());
            one.back_at = height + self.rng.random_range(0..20);
        }
        if self.honest[at].back_at > height {
            return Vec::new();
        }
        let lag = if self.happens(0.3) { self.rng.random_range(0..4) } else { 0 };
        let mut info = self.history[self.history.len().saturating_sub(1 + lag)].turn_info(&old);
        let is_new = old.index_of(&self.honest[at].seeds[0].identity().public()).is_none();
        let is_lied_to = is_new && self.happens(0.34);
        if is_lied_to {
            self.twist(&mut info);
        }
        let one = &mut self.honest[at];
        let todo = one.turner.step(&mut self.rng, &info, self.net.state.time_ms());
        todo.fetch
            .iter()
            .flat_map(|it| self.net.state.turn_part(it))
            .for_each(|it| one.turner.learn(&it));
        assert!(is_lied_to || todo.flaw.is_none());
        one.charter = todo.charter.filter(|_| !is_lied_to).or(one.charter.take());
        todo.send
    }

    /// One relay block, with what everybody sends and is not lost.
    pub fn step(&mut self) {
        self.history.push(self.net.state.clone());
        let old = self.net.validator_set.clone();
        let sent = Vec::from_iter((0..self.honest.len()).flat_map(|at| self.step_honest(at)));
        let mut entries = Vec::from_iter(sent.into_iter().map(Entry::from));
        if let Some(attempt) = self.net.state.turn_info(&old).attempt {
            let seeds = self.liars.iter().flat_map(|it| &it.seeds);
            let gang = Vec::from_iter(seeds.map(|it| it.identity().public()));
            let lies = self
                .liars
                .iter_mut()
                .flat_map(|it| it.step(&mut self.rng, &self.net, (&attempt, &gang)));
            entries.extend(lies.map(Entry::from));
        }
        let awaited = self.net.state.awaited_beacons(&old).into_iter();
        entries.extend(awaited.map(|height| Entry::Beacon(self.net.beacon(height))));
        let mut pool = Pool::new(old.clone());
        for entry in entries {
            if !self.happens(0.2) {
                pool.add(&self.net.state, self.rng.random_range(self.net.everyone()), entry);
            }
        }
        let (entries, _) =
            pool.build(&self.net.state, self.net.state.time_ms() + u64::from(BLOCK_MS));
        self.net.step(&entries);
    }

    /// Plays until every honest validator has the charter, and sees that there is only one.
    pub fn charter(&mut self) -> Arc<ValidatorSet> {
        let (began, mut attempt, mut first) = (self.net.state.height(), None, None);
        while self.honest.iter().any(|it| it.charter.is_none()) {
            assert!(self.net.state.height() < began + 1000, "the turn has stalled");
            let now = self.net.state.turn_info(&self.net.validator_set).attempt.map(|it| it.next);
            if now != attempt {
                (attempt, first) = (now, None);
                self.honest.iter_mut().for_each(|it| it.charter = None);
            }
            self.step();
            let name =
                |it: &ValidatorSet| Some(it.genesis().follows.as_ref()?.shares.as_ref()?.attempt);
            for one in &mut self.honest {
                one.charter.take_if(|it| name(it) != attempt);
                if let Some(charter) = &one.charter {
                    assert_eq!(first.get_or_insert(charter.clone()).genesis(), charter.genesis());
                }
            }
        }
        first.unwrap()
    }

    /// The liars lack a point of some honest dealer's polynomial, and no unsound dealing counts.
    fn check_secrecy(&mut self, charter: &ValidatorSet) {
        let liars = Vec::from_iter(self.liars.iter().map(|it| (self.index(&it.seeds), it.lie)));
        let lie_of = |dealer| liars.iter().find(|it| it.0 == dealer).map(|it| it.1);
        let locks = &charter.genesis().follows.as_ref().unwrap().shares.as_ref().unwrap().locks;
        let mut honest = locks.iter().filter(|it| lie_of(it.dealer).is_none());
        assert!(honest.any(|it| it.revealed.len() + liars.len() < charter.thresholds().quorum()));
        for lock in locks {
            assert!(matches!(lie_of(lock.dealer), None | Some(Lie::FalseShares | Lie::Hasty)));
            self.seen[2] += lock.revealed.len();
        }
        let dealt = self.net.state.turn_info(&self.net.validator_set).attempt.unwrap().dealt;
        let is_false = |dealer| lie_of(dealer) == Some(Lie::FalseReveal);
        self.seen[1] +=
            dealt.iter().filter(|it| it.reveal.is_some() && is_false(it.dealer)).count();
    }

    /// A whole turn. Every disk is then wiped: the next epoch has nothing but the seeds and its genesis.
    pub fn turn(&mut self) {
        let charter = self.charter();
        self.check_secrecy(&charter);
        let genesis = ValidatorSet::from_json(charter.genesis().to_json().as_bytes())
            .unwrap()
            .genesis()
            .clone();
        genesis.check_possession().unwrap();
        let keys_of = |seeds: &[Seed]| {
            let seed =
                seeds.iter().find(|it| charter.index_of(&it.identity().public()).is_some())?;
            Some(genesis.keys_of(seed))
        };
        let honest = self.honest.iter().flat_map(|it| keys_of(&it.seeds));
        let mut keys = Vec::from_iter(honest.map(|it| it.expect("an honest validator's share")));

        let mut shares = BeaconShares::new(9);
        for keys in &keys {
            let signer = charter.index_of(&keys.seed.identity().public()).unwrap();
            shares.add(signer, &BeaconShare::new(&charter, keys, 9).unwrap());
        }
        assert!(shares.recover(&charter).is_ok(), "the honest validators alone make beacons");

        keys.extend(self.liars.iter().flat_map(|it| keys_of(&it.seeds)).flatten());
        keys.sort_by_key(|it| it.seed.identity().public());
        self.net = self.net.hand_over(&(genesis.clone(), keys));
        self.net.signal();
        self.begin_epoch();
    }
}
