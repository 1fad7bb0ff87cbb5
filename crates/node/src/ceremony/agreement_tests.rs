//! The voting alone, against cheaters who sign anything and choose who sees what, and when.

use super::{
    Body, Card, ChoiceId, Letter, Plan, Round, Vote,
    agreement::{Agreement, Findings},
};
use lattice_protocol::{Digest, Params, Seed, ValidatorIndex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::BTreeSet;

/// A plan, and its founders' seeds in the order in which they lead.
pub(super) fn plan(size: u8) -> (Plan, Vec<(ValidatorIndex, Seed)>) {
    let mut seeds: Vec<_> = (0..size).map(|n| Seed([n; 32])).collect();
    seeds.sort_by_key(|seed| seed.identity().public());
    let cards = seeds.iter().map(|seed| Card::new(seed, "a:1".into(), "http://a".into()));
    let plan = Plan::new(Params::default(), seeds[0].identity().public(), cards.collect()).unwrap();
    let leader = |round| Agreement::new(&plan, 0).leader(round);
    let leaders = (0..size.into()).map(leader).map(|at| (at, seeds[usize::from(at)].clone()));
    let leaders = leaders.collect();
    (plan, leaders)
}

fn choice(number: usize) -> ChoiceId {
    ChoiceId { root: Digest([number as u8; 32]), len: 1 }
}

struct Game<'a> {
    plan: &'a Plan,
    seeds: &'a [(ValidatorIndex, Seed)],
    /// Each with its place in `seeds`.
    honest: Vec<(usize, Agreement<'a>)>,
    /// What honest founders have said, which stays in the folder.
    posted: Vec<Letter>,
}

impl Game<'_> {
    fn sign(&self, place: usize, body: Body) -> Letter {
        Letter::new(self.plan, &self.seeds[place].1, self.seeds[place].0, body)
    }

    /// Every choice is sound, and its root stands for its genesis.
    fn speak(&mut self, who: usize, impatient: bool) -> bool {
        let (place, agreement) = &self.honest[who];
        let bodies = agreement.speak(Findings {
            offered: Some(choice(place % 2)),
            sound: agreement.to_check(),
            overdue: impatient.then(|| agreement.round()),
            genesis: agreement.votes.decided().map(|choice| choice.root),
        });
        let letters: Vec<_> = bodies.into_iter().map(|body| self.sign(*place, body)).collect();
        letters.iter().for_each(|letter| self.honest[who].1.hear(letter));
        self.posted.extend_from_slice(&letters);
        !letters.is_empty()
    }

    fn restart(&mut self, who: usize) {
        let me = self.seeds[self.honest[who].0].0;
        self.honest[who].1 = Agreement::new(self.plan, me);
        let notebook = self.posted.iter().filter(|letter| letter.author == me);
        notebook.for_each(|letter| self.honest[who].1.hear(letter));
    }

    fn cheat(&mut self, who: usize, cheaters: &[usize], rng: &mut ChaCha20Rng) {
        let round: Round = self.honest[who].1.round().saturating_sub(rng.random_range(0..2));
        let choice = choice(rng.random_range(0..2));
        let body = match rng.random_range(0..4) {
            0 => Body::Proposal(round, choice),
            1 => Body::Vote(Vote::Notarize(round, choice)),
            2 => Body::Vote(Vote::Finalize(round, choice)),
            _ => Body::Vote(Vote::Skip(round)),
        };
        for &cheater in cheaters {
            let letter = self.sign(cheater, body.clone());
            self.honest[who].1.hear(&letter);
        }
    }

    /// The cheaters' files are gone, and a round times out only when nobody has more to say.
    fn settle(&mut self) {
        let mut heard = 0;
        for _ in 0..2 * self.seeds.len() {
            while heard < self.posted.len() {
                self.honest.iter_mut().for_each(|(_, one)| one.hear(&self.posted[heard]));
                heard += 1;
                (0..self.honest.len()).for_each(|who| while self.speak(who, false) {});
            }
            (0..self.honest.len()).for_each(|who| _ = self.speak(who, true));
        }
    }
}

#[test]
fn whatever_cheaters_show_to_whom_all_honest_founders_endorse_the_same() {
    for (size, games) in [(4, 400), (7, 50)] {
        let (plan, seeds) = plan(size);
        let (size, quorum) = (usize::from(size), plan.thresholds().quorum());
        for seed in 0..games {
            let mut rng = ChaCha20Rng::seed_from_u64(seed);
            let first = rng.random_range(0..3);
            let cheaters: Vec<_> = (first..first + size - quorum).collect();
            let honest = (0..size).filter(|place| !cheaters.contains(place));
            let honest = honest.map(|place| (place, Agreement::new(&plan, seeds[place].0)));
            let (honest, posted) = (honest.collect(), Vec::new());
            let mut game = Game { plan: &plan, seeds: &seeds, honest, posted };
            for _ in 0..rng.random_range(0..150 * size) {
                let who = rng.random_range(0..quorum);
                match rng.random_range(0..40) {
                    0 => game.restart(who),
                    1..16 => game.cheat(who, &cheaters, &mut rng),
                    16..24 => {
                        let some = game.posted.iter().filter(|_| rng.random_bool(0.4));
                        some.for_each(|letter| game.honest[who].1.hear(letter));
                    }
                    turn => _ = game.speak(who, turn < 27),
                }
            }
            game.settle();
            let endorsed = game.posted.iter().filter_map(|letter| match letter.body {
                Body::Vote(Vote::Endorse(genesis)) => Some(genesis),
                _ => None,
            });
            let endorsed: Vec<_> = endorsed.collect();
            assert_eq!(endorsed.len(), quorum, "stalled: {size} founders, seed {seed}");
            assert_eq!(BTreeSet::from_iter(endorsed).len(), 1, "split: {size}, seed {seed}");
        }
    }
}

#[test]
fn a_certificate_counts_only_true_signatures_and_each_once() {
    let (plan, seeds) = plan(4);
    let sign = |place: usize, body| Letter::new(&plan, &seeds[place].1, seeds[place].0, body);
    let vote = |place: usize, round| {
        (seeds[place].0, sign(place, Body::Vote(Vote::Skip(round))).signature)
    };
    let round_after = |last| {
        let mut agreement = Agreement::new(&plan, seeds[3].0);
        let signatures = vec![vote(0, 0), vote(1, 0), last];
        agreement.hear(&sign(0, Body::Certificate(Vote::Skip(0), signatures)));
        agreement.round()
    };
    assert_eq!([vote(1, 0), vote(2, 1), (9, vote(2, 0).1)].map(round_after), [0; 3]);
    assert_eq!(round_after(vote(2, 0)), 1);
}

/// What the last leader says to `letters`, each by the founder in that place.
fn answer(letters: &[(usize, Body)]) -> Vec<Body> {
    let (plan, seeds) = plan(4);
    let mut agreement = Agreement::new(&plan, seeds[3].0);
    for (place, body) in letters.iter().cloned() {
        agreement.hear(&Letter::new(&plan, &seeds[place].1, seeds[place].0, body));
    }
    agreement.speak(Findings { sound: agreement.to_check(), ..Findings::default() })
}

#[test]
fn only_a_skipped_round_lets_a_leader_drop_its_notarized_choice() {
    let votes_for = |proposed, earlier: &[Vote]| {
        let quorum = |vote: &Vote| [0, 1, 2].map(|place| (place, Body::Vote(*vote)));
        let mut letters: Vec<_> = earlier.iter().flat_map(quorum).collect();
        letters.push((1, Body::Proposal(1, proposed)));
        answer(&letters).contains(&Body::Vote(Vote::Notarize(1, proposed)))
    };
    let notarized = Vote::Notarize(0, choice(0));
    assert!(votes_for(choice(0), &[notarized]));
    assert!(!votes_for(choice(1), &[notarized]));
    assert!(votes_for(choice(1), &[notarized, Vote::Skip(0)]));
}

#[test]
fn a_restarted_founder_votes_for_no_second_proposal_in_a_round() {
    let letters =
        [(3, Body::Vote(Vote::Notarize(0, choice(0)))), (0, Body::Proposal(0, choice(1)))];
    assert_eq!(answer(&letters[1..]), [Body::Vote(Vote::Notarize(0, choice(1)))]);
    assert_eq!(answer(&letters), []);
}
