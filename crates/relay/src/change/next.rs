//! R26: the next validators follow from the roll. Silence alone changes nothing here.

use super::{DAY_MS, scaled_ms};
use crate::{Chain, State};
use lattice_protocol::{
    MAX_VALIDATORS, Signers, ValidatorIndex, ValidatorSet,
    turn::{Card, Next, Plan, Terms},
};
use std::{cell::LazyCell, collections::BTreeMap};

/// One turn lets this part of the validators join, as many leave, and as many rotate.
const PART: usize = 20;
const LEAST_EVER: usize = 4;

/// Those of `queue` that have waited longest come first.
fn oldest_first<T>(queue: impl Iterator<Item = (u64, T)>) -> impl Iterator<Item = T> {
    let mut queue = Vec::from_iter(queue);
    queue.sort_by_key(|(since_ms, _)| *since_ms);
    queue.into_iter().map(|(_, item)| item)
}

/// Adds up to `most` of `cards` to `chosen`, and passes over those whose keys are in use.
fn choose<'a>(
    validator_set: &ValidatorSet,
    chosen: &mut Vec<Card>,
    (cards, most): (impl Iterator<Item = &'a Card>, usize),
) {
    let end = chosen.len() + most;
    for card in cards {
        let seated = validator_set.genesis().validators.iter().map(|it| (it.identity, it.voting));
        let mut taken = seated.chain(chosen.iter().map(|it| (it.identity, it.voting)));
        if chosen.len() == end {
            break;
        } else if !taken
            .any(|(identity, voting)| identity == card.identity || voting == card.voting)
        {
            chosen.push(card.clone());
        }
    }
}

impl State {
    /// What nine tenths accept, or a quorum has for a week.
    fn accepted_terms(&self, validator_set: &ValidatorSet) -> Option<&Terms> {
        let (thresholds, now_ms) = (validator_set.thresholds(), self.roll_ms());
        let week_ms = scaled_ms(validator_set.params(), 7 * DAY_MS, 7000);
        let mut tally = BTreeMap::<_, (usize, usize)>::new();
        for (terms, since_ms) in self.standings().filter_map(|(_, it)| it.accepts.as_ref()) {
            let (all, long) = tally.entry(terms).or_default();
            (*all, *long) = (*all + 1, *long + usize::from(now_ms >= since_ms + week_ms));
        }
        let nearly_all = (9 * (thresholds.size() - self.disabled.len())).div_ceil(10);
        let quorum = thresholds.quorum();
        let wins = |&(all, long): &(usize, usize)| all >= nearly_all.max(quorum) || long >= quorum;
        tally.into_iter().find(|(_, counts)| wins(counts)).map(|(terms, _)| terms)
    }

    /// Who has asked to leave, or is dismissed, in the order in which they may.
    fn leaving(&self) -> impl Iterator<Item = ValidatorIndex> {
        oldest_first(self.standings().filter_map(|(validator, it)| {
            let asked_ms = (it.plan == Plan::Leave).then_some(it.planned_ms);
            Some((asked_ms.or(it.dismissed_ms.filter(|ms| *ms <= self.roll_ms()))?, validator))
        }))
    }

    /// The newcomers, those who go, and whether others would if the chains needed less.
    ///
    /// What validators can carry does not rise steadily with their number, and a successor that the
    /// chains do not fit never starts. So this takes the most that fits: first of the disabled, then of
    /// the newcomers, then of those who leave.
    fn exchange(&self, validator_set: &ValidatorSet, most: usize) -> (Vec<Card>, Signers, bool) {
        let (size, least) = (validator_set.thresholds().size(), usize::from(self.roll().least));
        let admitted = self.roll().admissions.iter().filter(|it| it.from_ms <= self.roll_ms());
        let mut cards = Vec::new();
        choose(validator_set, &mut cards, (admitted.map(|it| &it.card), most));
        let leaving = Vec::from_iter(self.leaving().take(most));

        let fits = LazyCell::new(|| {
            let chains = self.chains().map(Chain::handed_over);
            self.would_fit(validator_set.params().machines, chains)
        });
        let mut lacks_room = false;
        let mut is_allowed = |after: usize, leaves: usize| {
            let is_sound =
                (LEAST_EVER..=MAX_VALIDATORS).contains(&after) && (leaves == 0 || after >= least);
            let has_room = !is_sound || after == size || fits(after);
            lacks_room |= !has_room;
            is_sound && has_room
        };
        let down_from = |count: usize| (0..=count).rev();
        let mut all = down_from(self.disabled.len())
            .flat_map(|drops| down_from(cards.len()).map(move |joins| (drops, joins)));
        let with_leaves = |(drops, joins): (usize, usize)| {
            let after = |leaves: usize| (size + joins).saturating_sub(drops + leaves);
            Some((drops, joins, down_from(leaving.len()).find(|it| is_allowed(after(*it), *it))?))
        };
        let (drops, joins, leaves) = all.find_map(with_leaves).unwrap_or_default();
        cards.truncate(joins);
        let left = self.disabled.iter().take(drops).chain(leaving.into_iter().take(leaves));
        (cards, left.collect(), lacks_room)
    }

    /// With whether somebody waits for room among the chains.
    pub(super) fn next(&self, validator_set: &ValidatorSet, attempt: u32) -> (Next, bool) {
        let most = (validator_set.thresholds().size() / PART).max(1);
        let terms = self.accepted_terms(validator_set).cloned();
        // New terms may replace the registrar, or state other machines.
        let (mut cards, left, lacks_room) = match terms {
            Some(_) => Default::default(),
            None => self.exchange(validator_set, most),
        };
        let rotating = self.standings().filter_map(|(validator, it)| match &it.plan {
            Plan::Rotate(card) if !left.contains(validator) => Some((it.planned_ms, &**card)),
            _ => None,
        });
        choose(validator_set, &mut cards, (oldest_first(rotating), most));
        let moves = self.locations().values().cloned().collect();
        (Next { after: validator_set.hash(), attempt, left, cards, moves, terms }, lacks_room)
    }
}
