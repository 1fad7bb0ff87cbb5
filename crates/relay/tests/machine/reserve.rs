//! The reserve: claims above the level, which go on the relay chain only when they are needed.

use lattice_protocol::*;
use lattice_relay::{
    Pool, Rejection, Standing,
    testing::{Net, chain},
};

/// One drawn block of 600 validators, its first level, and who is in that level and in its reserve.
struct Draw {
    net: Net,
    level: Level,
    drawn: Vec<ValidatorIndex>,
    reserves: Vec<ValidatorIndex>,
}

impl Draw {
    fn new() -> Self {
        let mut net = Net::new(600, 1);
        net.include(&chain(0));
        net.draw(0);
        let (block, tranches) = (net.block(0), net.tranches(0));
        let reserved = block.level + 1..=block.reserve;
        let reserves = net.everyone().filter(|&v| reserved.contains(&tranches[usize::from(v)]));
        Self { level: block.level, drawn: net.drawn(0), reserves: reserves.collect(), net }
    }

    fn claims(&self, validators: &[ValidatorIndex]) -> Vec<Entry> {
        validators.iter().map(|&v| self.net.claim(v, 0)).collect()
    }

    /// Five fewer than a certificate takes at the first level, from its highest tranches.
    fn too_few(&self) -> Vec<ValidatorIndex> {
        let (mut few, tranches) = (self.drawn.clone(), self.net.tranches(0));
        few.sort_by_key(|&v| TRANCHES - tranches[usize::from(v)]);
        few.truncate(self.net.validator_set.needs().at(self.level) - 5);
        few
    }

    /// Has a leader who holds these entries propose, and voters apply the block.
    fn propose(&mut self, pooled: Vec<Entry>) -> Vec<ValidatorIndex> {
        let mut pool = Pool::new(self.net.validator_set.clone());
        (0..).zip(pooled).for_each(|(from, entry)| pool.add(&self.net.state, from, entry));
        let (entries, _) = pool.build(&self.net.state, self.net.state.time_ms());
        self.net.step(&entries);
        self.net.everyone().filter(|&v| self.net.block(0).has_claimed(v)).collect()
    }
}

#[test]
fn a_shortfall_is_met_in_the_same_relay_block_by_the_fewest_tranches() {
    let mut draw = Draw::new();
    let claimed = draw.propose(draw.claims(&[draw.too_few(), draw.reserves.clone()].concat()));
    let net = &mut draw.net;
    let (level, tranches) = (net.block(0).level, net.tranches(0));
    let of_claimed = || claimed.iter().map(|&v| tranches[usize::from(v)]);
    assert!(level > draw.level && level < net.block(0).reserve);
    assert_eq!(net.validator_set.needs().exceeded(of_claimed(), 2), Some(level));
    assert_eq!(of_claimed().max(), Some(level));

    let uncalled = draw.reserves.iter().find(|v| !claimed.contains(v)).unwrap();
    let standing = net.state.standing(&net.validator_set, &net.claim(*uncalled, 0));
    assert_eq!(standing, Standing::Spent(Rejection::Obsolete));
    let applied = net.step(&Vec::from_iter(claimed[2..].iter().map(|&v| net.approval(v, 0))));
    assert_eq!(applied.ruled.len(), 1, "two of them were spare");
}

#[test]
fn none_is_called_while_all_together_would_not_do_nor_on_the_strength_of_forgeries() {
    let mut draw = Draw::new();
    let (few, real) = (draw.too_few(), draw.claims(&draw.reserves[..3]));
    let forge = |mut entry| {
        if let Entry::Claim(claim) = &mut entry {
            claim.lock = Digest::ZERO;
        }
        entry
    };
    let forged = draw.claims(&draw.reserves[3..]).into_iter().map(forge).collect();
    let claimed = draw.propose([draw.claims(&few), real, forged].concat());
    assert_eq!((claimed.len(), draw.net.block(0).level), (few.len(), draw.level));
}

#[test]
fn a_hostile_leader_raises_the_level_no_further_than_the_reserve() {
    let draw = Draw::new();
    let (claims, mut net) = (draw.claims(&draw.reserves), draw.net);
    let (reserve, tranches) = (net.block(0).reserve, net.tranches(0));
    let highest = claims.into_iter().zip(&draw.reserves).max_by_key(|c| tranches[*c.1 as usize]);
    net.step(&[highest.unwrap().0]);
    assert_eq!((net.block(0).level, net.block(0).reserve), (reserve, reserve));
    let beyond = net.everyone().find(|&v| tranches[usize::from(v)] == reserve + 1).unwrap();
    assert!(matches!(crate::rejection(&net, net.claim(beyond, 0)), Rejection::Awaits(_)));
}

#[test]
fn a_dear_block_starts_at_a_lower_level_than_a_cheap_one() {
    let mut net = Net::new(150, 2);
    let headers = [0, 1].map(|index| net.header(&chain(index), 0));
    let bundle_bytes = net.state.chain(&chain(1)).unwrap().rules_at(1).rules.limits.bundle_bytes;
    let [cheap, dear] = headers;
    let both = [cheap, Header { bundle_bytes, ..dear }];
    net.step(&both.map(|header| crate::entry(net.candidate(header))));
    assert!(net.block(1).level < net.block(0).level);
    assert_eq!(net.block(1).reserve, net.block(0).reserve);
}

#[test]
fn a_fast_log_calls_nobody_while_claims_are_still_pouring_in() {
    let mut draw = Draw::new();
    let early = draw.too_few()[..30].to_vec();
    assert_eq!(draw.propose(draw.claims(&[early, draw.reserves.clone()].concat())).len(), 30);
    assert!(draw.propose(draw.claims(&draw.reserves)).len() > 30, "no more have come");
}

#[test]
fn a_crowd_of_blocks_gets_no_reserve() {
    let mut net = Net::new(600, 20);
    let candidate = |index| crate::entry(net.candidate(net.header(&chain(index), 0)));
    net.step(&Vec::from_iter((0..20).map(candidate)));
    assert!(net.state.pending().all(|block| block.level > 0 && block.reserve == block.level));
}
