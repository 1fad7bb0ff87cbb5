//! A collector sums the votes for an attestation, and sends the sum to the leaders.

use crate::{
    context::Context,
    jobs::Job,
    peers::{Budget, LEAST_PRICE_US},
};
use borsh::BorshSerialize;
use lattice_net::To;
use lattice_protocol::{
    Attestation, AttestationVote, AttestationVotes, Attested, Digest, Entry, Sifted, ValidatorIndex,
};
use std::collections::BTreeMap;

/// The tallies that all senders together may have begun, and the least that each may.
const MOST_TALLIES: usize = 1 << 16;
const LEAST_TALLIES: usize = 256;
/// In one message. A step of the clock takes two for each binary digit of its length.
const MOST_VOTES: usize = 64;

/// The first `teams` teams of collectors for `topic`, without those that are not connected.
pub fn collectors(ctx: &Context, topic: &impl BorshSerialize, teams: usize) -> To {
    let (seed, count) = (Digest::of("collectors", topic), teams * ctx.policy.collectors);
    let drawn = ctx.thresholds().draw(&seed, 2 * count).into_iter();
    To::Some(drawn.filter(|&peer| ctx.peers.connected(peer)).take(count).collect())
}

struct Tally {
    /// `None` once the sum is made.
    votes: Option<AttestationVotes>,
    is_summing: bool,
    /// Whose room it takes.
    opener: ValidatorIndex,
}

#[derive(Default)]
pub struct Collector {
    tallies: BTreeMap<Attestation, Tally>,
    opened: BTreeMap<ValidatorIndex, usize>,
    /// The tick in which spent tallies were last dropped.
    tick: u64,
}

impl Collector {
    pub fn on_votes(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        votes: Vec<AttestationVote>,
    ) {
        let price_us = votes.len() as u64 * LEAST_PRICE_US;
        if votes.len() > MOST_VOTES || !ctx.peers.spend(from, Budget::Ticks, price_us, ctx.now) {
            return ctx.meters.dropped("peer_over_budget");
        }
        votes.iter().for_each(|vote| self.add(ctx, from, vote));
        votes.iter().for_each(|vote| self.certify(ctx, &vote.attestation));
    }

    fn add(&mut self, ctx: &Context, from: ValidatorIndex, vote: &AttestationVote) {
        let AttestationVote { attestation, signature } = vote;
        if !self.tallies.contains_key(attestation) {
            if ctx.finalized.is_spent(&ctx.validator_set, attestation) {
                return;
            }
            let opened = self.opened.entry(from).or_default();
            if *opened >= LEAST_TALLIES.max(MOST_TALLIES / ctx.thresholds().size()) {
                return ctx.meters.dropped("tallies_full");
            }
            *opened += 1;
            let votes = Some(AttestationVotes::new(attestation.clone()));
            self.tallies
                .insert(attestation.clone(), Tally { votes, is_summing: false, opener: from });
        }
        let Some(votes) = self.tallies.get_mut(attestation).and_then(|it| it.votes.as_mut()) else {
            return;
        };
        // A second send shows that those who never forged have not sufficed.
        if votes.signatures.contains(from) {
            votes.signatures.admit_deferred();
        }
        votes.add(from, *signature);
        if ctx.peers.has_forged(from) {
            votes.signatures.defer(from);
        }
    }

    /// Whether a longer step of the clock is being summed, or has been.
    fn is_outdone(&self, attestation: &Attestation) -> bool {
        let &Attestation::Clock { from_ms, to_ms } = attestation else { return false };
        let step = |to_ms| Attestation::Clock { from_ms, to_ms };
        let mut longer = self.tallies.range(step(to_ms)..=step(u64::MAX)).skip(1);
        longer.any(|(_, tally)| tally.is_summing || tally.votes.is_none())
    }

    fn certify(&mut self, ctx: &mut Context, attestation: &Attestation) {
        let needed = attestation.signers_needed(ctx.thresholds());
        let tally = self.tallies.get(attestation).filter(|tally| !tally.is_summing);
        let votes = tally.and_then(|it| it.votes.as_ref());
        let votes =
            votes.filter(|it| it.signatures.count() >= needed && !self.is_outdone(attestation));
        if let Some(votes) = votes.cloned() {
            self.tallies.entry(attestation.clone()).and_modify(|tally| tally.is_summing = true);
            ctx.job(Job::Sum(votes));
        }
    }

    pub fn on_summed(
        &mut self,
        ctx: &mut Context,
        attestation: Attestation,
        result: Result<Attested, Sifted>,
    ) {
        let Some(tally) = self.tallies.get_mut(&attestation) else { return };
        tally.is_summing = false;
        match result {
            Ok(attested) => {
                tally.votes = None;
                ctx.submit(Entry::Attested(Box::new(attested)));
            }
            Err(sifted) => {
                ctx.peers.note_forgers(&sifted.bad);
                if tally.votes.as_mut().is_some_and(|votes| votes.signatures.learn(&sifted)) {
                    self.certify(ctx, &attestation);
                }
            }
        }
    }

    /// What a liar has begun for a far-off tick stays, and takes only that liar's room.
    pub fn forget_spent(&mut self, ctx: &Context) {
        if std::mem::replace(&mut self.tick, ctx.finalized.tick()) == ctx.finalized.tick() {
            return;
        }
        let is_spent = |it: &Attestation, _: &mut _| ctx.finalized.is_spent(&ctx.validator_set, it);
        for (_, tally) in self.tallies.extract_if(.., is_spent) {
            self.opened.entry(tally.opener).and_modify(|opened| *opened -= 1);
        }
    }
}
