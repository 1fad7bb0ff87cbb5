//! A third of the validators attack at random, and choose which entries the relay chain sees. Every
//! relay block is checked against the promises; then the attack stops, and everything must end.

use crate::entry;
use lattice_protocol::*;
use lattice_relay::{
    Applied, Pool, Standing, State,
    testing::{Net, chain, rules},
};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedMutRandom, IndexedRandom},
};
use rand_chacha::ChaCha20Rng;
use std::collections::BTreeSet;

const CHAINS: usize = 3;

struct World {
    net: Net,
    rng: ChaCha20Rng,
    invalid: BTreeSet<BlockId>,
    finalized: [Tip; CHAINS],
    ended: BTreeSet<BlockId>,
    /// Everything ever sent, for replays.
    sent: Vec<Entry>,
    /// Rulings seen, by kind.
    seen: [usize; 4],
}

impl World {
    fn is_malicious(&self, validator: ValidatorIndex) -> bool {
        usize::from(validator) < self.net.validator_set.thresholds().faulty()
    }

    /// What the honest owe the relay chain, as it stands.
    fn honest_entries(&self) -> Vec<Entry> {
        let (net, mut entries) = (&self.net, self.net.commitments_due());
        entries.extend(
            net.state
                .awaited_beacons(&net.validator_set)
                .iter()
                .map(|&h| Entry::Beacon(net.beacon(h))),
        );
        for block in net.state.pending() {
            let (serial, valid) = (block.serial, !self.invalid.contains(&block.id));
            let honest = || net.everyone().filter(|&v| !self.is_malicious(v));
            let approvers =
                (valid && block.is_being_checked()).then(|| net.approvers(serial, honest()));
            entries.extend(approvers.flatten().map(|all| crate::certificate(net, serial, &all)));
            for v in honest() {
                if !block.has_voted(v) && (block.is_disputed() || !valid && block.beacon.is_some())
                {
                    let verdict = if valid { Verdict::Valid } else { Verdict::Invalid };
                    entries.push(net.votes(v, &[(serial, verdict)]));
                }
            }
        }
        entries
    }

    fn new_block(&mut self) -> Option<Entry> {
        let (net, name) = (&self.net, chain(self.rng.random_range(0..CHAINS)));
        let mut candidate = net.candidate(net.header(&name, self.rng.random()));
        let (id, group) =
            (candidate.header.body.id(), net.state.backers(&net.validator_set, &name));
        let allies: Vec<_> = group.into_iter().filter(|&v| self.is_malicious(v)).collect();
        if self.rng.random_bool(0.15) {
            candidate.backings = allies.first_chunk()?.map(|ally| net.backing(ally, id));
            self.invalid.insert(id);
        }
        Some(entry(candidate))
    }

    fn hostile_entries(&mut self) -> Vec<Entry> {
        let (net, rng, mut entries) = (&self.net, &mut self.rng, Vec::new());
        let allies = Vec::from_iter(0..net.validator_set.thresholds().faulty() as ValidatorIndex);
        for block in net.state.pending() {
            let (serial, ally) = (block.serial, *allies.choose(rng).unwrap());
            if self.invalid.contains(&block.id) {
                entries.push(crate::certificate(net, serial, &allies));
                entries.push(Entry::Evidence(net.approvals(serial, &allies)));
            }
            entries.push(crate::certificate(net, serial, &[ally]));
            let verdict = *[Verdict::Valid, Verdict::Invalid].choose(rng).unwrap();
            entries.extend(rng.random_bool(0.02).then(|| net.votes(ally, &[(serial, verdict)])));
        }
        if rng.random_bool(0.1) {
            let owned = net.state.chain(&chain(0)).unwrap();
            let (sequence, rules) = (owned.sequence, rules(owned.sequence));
            let from_number = owned.included.number + rng.random_range(0..3);
            let chain_update = ChainUpdate::upgrade(chain(0), sequence, rules, Some(from_number));
            entries.push(net.chain_update(&net.producer, chain_update));
        }
        for replayed in self.sent.sample(rng, 6) {
            let mut bytes = encode(replayed);
            *bytes.choose_mut(rng).unwrap() ^= 1 << rng.random_range(0..8);
            entries.extend(decode(&bytes).ok().into_iter().chain([replayed.clone()]));
        }
        entries
    }

    fn lead(&mut self, entries: Vec<Entry>) {
        let (validator_set, state) = (self.net.validator_set.clone(), self.net.state.clone());
        let time_ms = state.time_ms() + self.rng.random_range(0..1500);
        let mut pool = Pool::new(validator_set.clone());
        for entry in &entries {
            if self.rng.random_bool(0.1) && state.standing(&validator_set, entry) != Standing::Ready
            {
                let alone =
                    state.apply(&validator_set, state.time_ms(), std::slice::from_ref(entry));
                assert!(alone.is_err() || state.period() != alone.unwrap().state.period());
            }
            pool.add(&state, self.rng.random_range(self.net.everyone()), entry.clone());
        }
        self.sent.extend(entries.sample(&mut self.rng, 4).cloned());
        let (entries, built) = pool.build(&state, time_ms);
        // The voter starts from a snapshot, with no remembered hashes.
        let snapshot: State = decode(&encode(&state)).unwrap();
        assert_eq!(snapshot.root(), state.root());
        let applied = snapshot.apply(&validator_set, time_ms, &entries).unwrap();
        assert_eq!((applied.state.root(), &applied.events), (built.state.root(), &built.events));
        self.net.state = built.state;
        self.check(&applied);
    }

    fn check(&mut self, applied: &Applied) {
        for (index, ruled) in applied.ruled.iter().enumerate() {
            let (Ruling { block, kind, .. }, header) = (ruled.ruling, &ruled.header.body);
            self.seen[kind as usize] += 1;
            let is_invalid = self.invalid.contains(&block);
            assert!(kind == RulingKind::Orphaned || is_invalid == (kind == RulingKind::Invalid));
            assert!(kind == RulingKind::Upheld || self.ended.insert(block), "it ended twice");
            if kind == RulingKind::Final {
                let tip =
                    &mut self.finalized[(0..).position(|i| chain(i) == header.chain).unwrap()];
                assert!(header.extends(tip));
                *tip = header.tip();
            }
            for offence in applied.state.offences().filter(|offence| offence.block == block) {
                let fresh = offence.height == applied.state.height();
                let verify =
                    || offence.verify(&self.net.validator_set, &self.net.proof(applied, index));
                assert!(!fresh || verify().is_ok());
            }
        }
        let state = &applied.state;
        assert!(self.net.everyone().all(|v| self.is_malicious(v) || !state.is_disabled(v)));
        for (chain, mut tip) in state.chains().zip(self.finalized) {
            assert_eq!(chain.finalized, tip);
            for block in state.pending().filter(|block| block.header.body.chain == chain.name) {
                let header = &block.header.body;
                assert!(header.extends(&tip) && header.rules == chain.rules_at(header.number).hash);
                assert!(!block.approved || !self.invalid.contains(&block.id));
                tip = header.tip();
            }
            assert!(chain.included == tip && tip.number <= chain.finalized.number + WINDOW);
        }
    }
}

fn play(seed: u64) -> [usize; 4] {
    let params = Params { period_heights: 10, ..Params::default() };
    let net = Net::at_genesis([6, 9, 10, 24][seed as usize % 4], CHAINS, params);
    let mut world = World {
        finalized: [net.state.chain(&chain(0)).unwrap().finalized; CHAINS],
        net,
        rng: ChaCha20Rng::seed_from_u64(seed),
        invalid: BTreeSet::new(),
        ended: BTreeSet::new(),
        sent: Vec::new(),
        seen: [0; 4],
    };
    for _ in 0..50 {
        let let_through = *[0.0, 0.1, 0.5, 1.0].choose(&mut world.rng).unwrap();
        let mut entries = world.honest_entries();
        entries.retain(|_| world.rng.random_bool(let_through));
        entries.extend(world.new_block());
        entries.extend(world.hostile_entries());
        world.lead(entries);
    }
    let calm_ms = world.net.state.time_ms();
    while world.net.state.pending().next().is_some() {
        assert!(world.net.state.time_ms() < calm_ms + 60_000, "a block never ended");
        world.lead(world.honest_entries());
    }
    world.seen
}

/// `LATTICE_SEEDS=1000` plays more.
#[test]
fn the_promises_hold_whatever_a_third_sends() {
    let seeds = std::env::var("LATTICE_SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    let mut seen = [0; 4];
    for seed in 0..seeds {
        println!("seed {seed}");
        seen.iter_mut().zip(play(seed)).for_each(|(sum, count)| *sum += count);
    }
    println!("final, invalid, upheld, orphaned: {seen:?}");
    assert!(seen.iter().all(|&count| count > 0));
}

#[test]
fn the_root_covers_every_byte_of_a_snapshot() {
    let mut net = Net::new(4, 1);
    let [disputed, bad] = [0; 2].map(|_| net.include(&chain(0)));
    crate::convict(&mut net, bad);
    let honest = net.everyone().find(|&v| net.state.may_accuse(v)).unwrap();
    net.draw(disputed);
    let chain_update = ChainUpdate::upgrade(chain(0), 0, rules(1), Some(9));
    let nonce = Nonce { validator: 0, number: 1, nonce: Digest::ZERO };
    net.step(&[
        net.votes(honest, &[(disputed, Verdict::Invalid)]),
        net.certificate(disputed),
        net.chain_update(&net.producer, chain_update),
        Entry::Nonce(Signed::new(&net.validator_set, &net.identity(0), nonce)),
    ]);
    let part = Part::split(&rules(2)).next().unwrap();
    net.step(&[
        net.chain_update(&net.producer, ChainUpdate::Upload { chain: chain(0), sequence: 1, part })
    ]);
    let bytes = encode(&net.state);
    for place in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[place] ^= 1;
        let root = decode::<State>(&altered).ok().map(|state| state.root());
        assert_ne!(root, Some(net.state.root()), "byte {place}");
        // Bug 640. The root is taken before anything else of a peer's snapshot can be believed.
        altered[place..(place + 8).min(bytes.len())].fill(u8::MAX);
        _ = decode::<State>(&altered).map(|state| state.root());
    }
}
