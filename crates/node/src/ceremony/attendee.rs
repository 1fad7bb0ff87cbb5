//! One founder at the folder: what it reads there, and what it notes down and posts.

use super::{
    Body, ChoiceId, Error, Folder, Founder, Letter, Outcome, Plan, Round, Tally, Vote,
    agreement::{Agreement, Findings, Timer},
    choice,
};
use lattice_protocol::{Digest, Seed, ValidatorIndex, ValidatorKeys};
use std::{io, path::Path, time::Duration};

/// A latecomer's dealing waits so long for its acks, unless it is the last.
const LONGEST_ACK_PAUSE: Duration = Duration::from_secs(60);

pub(super) struct Attendee<'a> {
    plan: &'a Plan,
    seed: &'a Seed,
    me: ValidatorIndex,
    shared: Folder,
    notebook: Folder,
    founder: Founder<'a>,
    tally: Tally<'a>,
    pub agreement: Agreement<'a>,
    /// What it would offer as a leader. Until it has that, it expects nothing of other leaders.
    own_choice: Option<Vec<u8>>,
    timer: Timer,
    next_acks: Duration,
    /// The last choice that it checked, and what that gives if it is sound.
    checked: Option<(ChoiceId, Option<Outcome>)>,
}

impl<'a> Attendee<'a> {
    /// Carries on from the notebook, and posts its own part again in case that never arrived.
    pub fn new(
        plan: &'a Plan,
        seed: &'a Seed,
        (shared, notebook): (&Path, &Path),
    ) -> Result<Self, Error> {
        let me = plan.index_of(&seed.identity().public()).ok_or(Error::NotInPlan)?;
        let mut this = Self {
            plan,
            seed,
            me,
            shared: Folder::open(shared, plan)?,
            notebook: Folder::open(notebook, plan)?,
            founder: Founder::new(plan, seed)?,
            tally: Tally::new(plan),
            agreement: Agreement::new(plan, me),
            own_choice: None,
            timer: Timer::default(),
            next_acks: Duration::ZERO,
            checked: None,
        };
        for (name, chunk) in this.notebook.named(choice::CHUNK)? {
            this.shared.add(&name, &chunk)?;
        }
        for letter in this.notebook.new_letters(plan)? {
            this.founder.hear(&letter);
            if letter.author == me {
                this.agreement.hear(&letter);
                this.shared.post(&letter)?;
            }
        }
        Ok(this)
    }

    /// Reads what is new and answers it. Tells whether a genesis is founded.
    pub fn step(&mut self, now: Duration, impatient: bool) -> io::Result<bool> {
        // Before the reading, so that its own slow work is not held against a leader.
        let overdue = self.overdue(now);
        for letter in self.shared.new_letters(self.plan)? {
            if self.founder.hear(&letter) {
                self.notebook.post(&letter)?;
            }
            self.tally.hear(&letter);
            self.agreement.hear(&letter);
        }
        // No log can be written before a quorum has come, so no ack is of use until then.
        let is_due = self.founder.has_heard_a_quorum() && now >= self.next_acks;
        for letter in self.founder.speak_in_batches(impatient, is_due) {
            if matches!(letter.body, Body::Acks(_)) {
                self.next_acks = now + (now / 4).min(LONGEST_ACK_PAUSE);
            }
            self.say(&letter)?;
        }
        loop {
            let found = self.find()?;
            let bodies = self.agreement.speak(Findings { overdue, ..found });
            if bodies.is_empty() {
                return Ok(self.endorsements() >= self.plan.thresholds().quorum());
            }
            for body in bodies {
                self.say(&Letter::new(self.plan, self.seed, self.me, body))?;
            }
        }
    }

    /// Once [`Self::step`] has said that a genesis is founded.
    pub fn finish(self) -> Result<(Outcome, ValidatorKeys), Error> {
        let outcome = self.checked.and_then(|(_, outcome)| outcome).expect("a genesis is founded");
        let keys = self.founder.finish(&outcome)?;
        Ok((outcome, keys))
    }

    pub fn progress(&self) -> String {
        let (shares, round) = (self.founder.progress(), self.agreement.round());
        format!("{shares}, {}, in round {round}", self.tally.progress(self.endorsements()))
    }

    fn say(&mut self, letter: &Letter) -> io::Result<()> {
        self.notebook.post(letter)?;
        self.agreement.hear(letter);
        self.shared.post(letter)
    }

    fn overdue(&mut self, now: Duration) -> Option<Round> {
        self.own_choice.as_ref()?;
        self.timer.overdue(&self.agreement, now)
    }

    /// Does the work that the agreement is waiting for.
    fn find(&mut self) -> io::Result<Findings> {
        let mut found = Findings::default();
        if let Some(decided) = self.agreement.votes.decided() {
            if !self.has_checked(decided)
                && let Some(choice) = decided.fetch(self.plan, &self.shared)?
            {
                self.checked = Some((decided, Outcome::of(self.plan, &choice)));
            }
            return Ok(Findings { genesis: self.genesis(), ..found });
        }
        if self.own_choice.is_none() {
            self.own_choice = self.tally.choose();
        }
        if let Some(choice) = self.own_choice.as_ref().filter(|_| self.agreement.must_offer()) {
            found.offered = Some(ChoiceId::offer(self.plan, &self.shared, choice)?);
        }
        if let Some(proposed) = self.agreement.to_check() {
            self.check(proposed)?;
            found.sound = self.outcome(proposed).map(|_| proposed);
        }
        Ok(found)
    }

    /// Checks a proposed choice once it is there whole, and posts a chunk of it if it is sound.
    fn check(&mut self, proposed: ChoiceId) -> io::Result<()> {
        if !self.has_checked(proposed)
            && let Some(choice) = proposed.whole(self.plan, &self.shared)?
        {
            let outcome = Outcome::of(self.plan, &choice);
            if outcome.is_some() {
                let (name, chunk) = proposed.chunk(self.plan, &choice, self.me);
                self.notebook.add(&name, &chunk)?;
                self.shared.add(&name, &chunk)?;
            }
            self.checked = Some((proposed, outcome));
        }
        Ok(())
    }

    fn has_checked(&self, choice: ChoiceId) -> bool {
        self.checked.as_ref().is_some_and(|(checked, _)| *checked == choice)
    }

    fn outcome(&self, choice: ChoiceId) -> Option<&Outcome> {
        self.checked.as_ref().filter(|(checked, _)| *checked == choice)?.1.as_ref()
    }

    fn genesis(&self) -> Option<Digest> {
        Some(self.outcome(self.agreement.votes.decided()?)?.genesis.hash())
    }

    fn endorsements(&self) -> usize {
        self.genesis().map_or(0, |genesis| self.agreement.votes.count(Vote::Endorse(genesis)))
    }
}
