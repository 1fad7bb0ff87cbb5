//! What an operator must hear of the roll and the turn.

use lattice_protocol::{
    Signers, ValidatorIndex, ValidatorSet, format,
    turn::{Terms, TurnInfo},
};
use std::time::Instant;

#[derive(Default)]
pub struct Watch {
    faulty: usize,
    /// Whose shares every dealer of this epoch's key has revealed.
    public: Signers,
    /// Since when a turn is due or under way.
    turning: Option<Instant>,
    figures: Vec<(&'static str, &'static str, u64)>,
}

impl Watch {
    pub fn new(live: &ValidatorSet) -> Self {
        let shares = live.genesis().follows.as_ref().and_then(|it| it.shares.as_ref());
        let is_public =
            |one: &_| shares.is_some_and(|it| it.locks.iter().all(|it| it.revealed.contains(*one)));
        let public = live.thresholds().indices().filter(is_public).collect();
        Self { faulty: live.thresholds().faulty(), public, ..Self::default() }
    }

    pub fn note(&mut self, info: &TurnInfo, me: Option<ValidatorIndex>) {
        let (roll, own) = (&info.roll, me.map(|me| info.roll.standing(me)).unwrap_or_default());
        let is_turning = info.due.is_some() || info.attempt.is_some();
        self.turning = is_turning.then(|| self.turning.unwrap_or_else(Instant::now));
        let accepted = Vec::from_iter(roll.standings.values().filter_map(|it| it.accepts.as_ref()));
        // Fewer may all be liars.
        let is_backed =
            |terms: &&Terms| accepted.iter().filter(|it| it.0 == **terms).count() > self.faulty;
        let backed = Vec::from_iter(accepted.iter().map(|it| &it.0).filter(is_backed));
        let is_foreign =
            |terms: &&Terms| terms.settings().is_none_or(|it| it.version > format::GENESIS.version);
        let is_unaccepted = |terms: &&Terms| own.accepts.as_ref().is_none_or(|it| it.0 != **terms);
        let (is_foreign, is_unaccepted) =
            (backed.iter().any(is_foreign), backed.iter().any(is_unaccepted));
        let dismissals = roll.standings.values().filter(|it| it.dismissed_ms.is_some()).count();
        let is_public = me.is_some_and(|me| self.public.contains(me));
        self.figures = vec![
            (
                "share_public",
                "Whether it missed the last turn, so that all know its share",
                is_public.into(),
            ),
            (
                "admissions",
                "Newcomers whom the registrar has admitted",
                roll.admissions.len() as u64,
            ),
            ("dismissals", "Validators whom the registrar has dismissed", dismissals as u64),
            ("turns_held", "Whether over a third hold turns up", info.is_held.into()),
            ("terms_unaccepted", "Whether over a third accept other terms", is_unaccepted.into()),
            ("upgrade_needed", "Whether over a third accept a later version", is_foreign.into()),
        ];
    }

    pub fn figures(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
        let seconds = self.turning.map_or(0, |since| since.elapsed().as_secs() + 1);
        let turn = ("turn_seconds", "For how long a turn has been due or under way", seconds);
        self.figures.iter().copied().chain([turn])
    }
}
