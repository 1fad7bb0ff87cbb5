//! R23: the validators of a stopped epoch agree on its successor, through a shared folder.
//!
//! Each reports that it has stopped for good, and has handed in what it knows. They then agree on one choice
//! of evidence, as founders do in a ceremony. A validator votes for a choice only if all that it knows
//! itself would add nothing. Only the choice that has won is signed, so liars cannot split the
//! signatures, of which each key has one.

use crate::{
    certificate::ClosingVote,
    evidence::{Evidence, Item, Offender},
    exchange::{Exchange, Revivers},
    judging::Judge,
    replay::Closed,
    reports::{Report, Reports, Stage},
    successor::Successor,
};
use anyhow::{Context, ensure};
use lattice_node::ceremony::{Agreement, Body, CHUNK, ChoiceId, Findings, Folder, Letter, Timer};
use lattice_protocol::{
    BlockId, BlsSignature, Digest, Finalization, Machines, Signers, ValidatorIndex, ValidatorKeys,
    decode, encode,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

/// What the operator has decided.
#[derive(Clone)]
pub struct Terms {
    /// How many validators need not report.
    pub absent: usize,
    pub machines: Machines,
    /// The operator's word that no change of validators has taken over from this epoch.
    pub change_failed: bool,
    /// Whether a note would still lie beside the key, had it endorsed such a change.
    pub has_notes: bool,
    pub disk: Disk,
}

/// Only its operator can tell a disk that is lost from one that is not mounted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    Here,
    Empty,
    Lost,
}

const MAY_BE_UNMOUNTED: &str = "this validator's data directory is empty or fenced, and so few disks are here that \
    final blocks could be on none of them. If yours is elsewhere or not mounted, put it back or set `data`, \
    and run this again. If it is gone for good, run this with --disk-lost";

/// The evidence of a choice, and the successor that it gives.
pub struct Chosen {
    pub evidence: Evidence,
    pub successor: Successor,
}

impl Chosen {
    /// Only the votes for a choice show that the blocks which it calls valid are so.
    pub fn read(roll: &Revivers, choice: &[u8]) -> anyhow::Result<Self> {
        let (machines, items, valid): (Machines, Vec<Item>, BTreeSet<BlockId>) = decode(choice)?;
        let evidence = Evidence { valid, ..Evidence::of(roll.0.clone(), items) };
        Ok(Self { successor: evidence.successor(machines)?, evidence })
    }
}

pub struct Meeting<'a> {
    roll: &'a Revivers,
    keys: &'a ValidatorKeys,
    me: ValidatorIndex,
    terms: Terms,
    shared: Folder,
    /// What it has said, so that it never contradicts that.
    notebook: Folder,
    pub exchange: Exchange,
    judge: Judge<'a>,
    /// The round, and how many items it had seen, when it last judged.
    judged: Option<(u64, usize)>,
    reports: Reports,
    has_reported: bool,
    /// Whether anything of its own would show it that the epoch has closed.
    would_know: bool,
    /// The offenders of earlier epochs on its own disk, in order.
    inherited: Vec<Offender>,
    agreement: Agreement<'a>,
    timer: Timer,
    /// The last proposal that it checked, and whether it may vote for that.
    checked: Option<(ChoiceId, bool)>,
    pub chosen: Option<Chosen>,
    /// The closing that this key has signed.
    signed: Option<Digest>,
    /// By closing and by author, unchecked.
    signatures: BTreeMap<(Digest, ValidatorIndex, bool), (Signers, BlsSignature)>,
}

impl<'a> Meeting<'a> {
    pub fn new(
        (roll, keys): (&'a Revivers, &'a ValidatorKeys),
        (shared, notebook): (&Path, &Path),
        terms: Terms,
        (own, judge): (Evidence, Judge<'a>),
    ) -> anyhow::Result<Self> {
        let me =
            roll.0.index_of(&keys.seed.identity().public()).context("the key is not listed")?;
        let unusable = |path: &Path| format!("cannot use the folder {}", path.display());
        let mut meeting = Self {
            shared: Folder::open(shared, roll).with_context(|| unusable(shared))?,
            notebook: Folder::open(notebook, roll).with_context(|| unusable(notebook))?,
            inherited: own.offences.keys().copied().filter(|it| it.0 != roll.0.hash()).collect(),
            would_know: terms.has_notes
                || terms.change_failed
                || own.snapshot.is_some()
                || !own.certificates.is_empty(),
            exchange: Exchange::new(own),
            judge,
            judged: None,
            reports: Reports::default(),
            has_reported: false,
            agreement: Agreement::new(roll, me),
            timer: Timer::default(),
            checked: None,
            chosen: None,
            signed: None,
            signatures: BTreeMap::new(),
            roll,
            keys,
            me,
            terms,
        };
        for (name, chunk) in meeting.notebook.named(CHUNK)? {
            meeting.shared.add(&name, &chunk)?;
        }
        for letter in meeting.notebook.new_letters(roll)? {
            meeting.hear(&letter);
            meeting.shared.post(&letter)?;
        }
        Ok(meeting)
    }

    fn hear(&mut self, letter: &Letter) {
        self.agreement.hear(letter);
        self.reports.hear(letter);
        if let Body::Closing(closing, signers, sum) = letter.body() {
            let key = (*closing, letter.author(), signers.len() > 1);
            self.signatures.insert(key, (signers.clone(), *sum));
            self.signed = self.signed.or(Some(*closing).filter(|_| letter.author() == self.me));
        }
    }

    fn say(&mut self, body: Body) -> anyhow::Result<()> {
        let letter = Letter::new(self.roll, &self.keys.seed, self.me, body);
        self.notebook.post(&letter).context("cannot write in the notebook beside the key")?;
        self.hear(&letter);
        self.shared.post(&letter).context("cannot write in the shared folder")
    }

    fn is_ready(&self) -> bool {
        self.reports.is_bound(self.me)
            && self.reports.missing(Stage::Bound, &self.exchange).len() <= self.terms.absent
    }

    fn are_here(&self) -> bool {
        self.reports.missing(Stage::Present, &self.exchange).len() <= self.terms.absent
    }

    fn report(&mut self, stage: Stage) -> anyhow::Result<()> {
        let (number, inherited) = (self.reports.next_number(self.me), self.inherited.clone());
        // Whoever counts this report then has its chunks too.
        if stage == Stage::Bound && self.agreement.decided().is_none() {
            self.judge.post(&mut self.exchange, &self.shared)?;
        }
        let names = self.exchange.items.iter().map(|(name, _)| name);
        let items = names.chain(&self.judge.posted).copied().collect();
        let is_empty = self.terms.disk != Disk::Here;
        self.say(Body::Report(encode(&Report { number, stage, items, inherited, is_empty })))
    }

    /// Says that it is present, and binds itself once its operator or an honest other would go on.
    fn keep_reported(&mut self) -> anyhow::Result<()> {
        // One who comes late may see the closing of this very revival.
        let is_open = self.agreement.decided().is_none();
        ensure!(!is_open || self.exchange.evidence.closing.is_none(), Closed);
        let is_bound = self.reports.is_bound(self.me);
        if !std::mem::replace(&mut self.has_reported, true) {
            self.report(if is_bound { Stage::Bound } else { Stage::Present })?;
        }
        // Epochs close by themselves, so a backup may name one that has. A closing takes a quorum, so of
        // any third and one who would know, one does.
        let may_begin = self.would_know && self.are_here();
        if is_bound || !may_begin && !self.reports.has_begun(&self.exchange) {
            return Ok(());
        }
        // While there can be no successor, its operator must be able to withdraw.
        if is_open {
            if self.must_confirm() {
                ensure!(!self.are_here(), MAY_BE_UNMOUNTED);
                return Ok(());
            }
            self.exchange.evidence.successor(self.terms.machines)?;
        }
        self.report(Stage::Bound)
    }

    fn must_confirm(&self) -> bool {
        self.terms.disk == Disk::Empty && !self.reports.have_enough_disks(&self.exchange)
    }

    /// Forgets the offences that only retired keys vouch for, since those could sign anything.
    pub fn drop_hearsay(&mut self) {
        let old = &self.roll.0;
        self.exchange.evidence.offences.retain(|offender, _| {
            offender.0 == old.hash()
                || self.inherited.contains(offender)
                || self.reports.witnesses(offender) > old.thresholds().faulty()
        });
    }

    /// Reads what is new and answers it. Gives the closing's seal once a quorum has signed it.
    pub fn step(&mut self, now: Duration) -> anyhow::Result<Option<Finalization>> {
        // Before the reading, so that its own slow work is not held against a leader.
        let overdue = self.is_ready().then(|| self.timer.overdue(&self.agreement, now)).flatten();
        self.shared.new_letters(self.roll)?.iter().for_each(|letter| self.hear(letter));
        self.exchange.trade(&self.shared).context("cannot use the shared folder")?;
        self.keep_reported()?;
        loop {
            let found = Findings { overdue, ..self.find()? };
            let bodies = self.agreement.speak(found);
            if bodies.is_empty() {
                return self.close();
            }
            bodies.into_iter().try_for_each(|body| self.say(body))?;
        }
    }

    /// Does the work that the agreement is waiting for.
    fn find(&mut self) -> anyhow::Result<Findings> {
        let mut found = Findings::default();
        if self.agreement.decided().is_some() || !self.is_ready() {
            return Ok(found);
        }
        let now = Some((self.agreement.round().into(), self.exchange.seen.len()));
        if std::mem::replace(&mut self.judged, now) != now {
            self.judge.judge(&mut self.exchange, &self.shared)?;
            // It may have lacked the chunks that the leader had.
            self.checked.take_if(|(_, is_sound)| !*is_sound);
        }
        if self.agreement.must_offer() {
            // It offers nothing that it could not vote for.
            self.exchange.evidence.successor(self.terms.machines)?;
            let items = Vec::from_iter(self.exchange.items.iter().map(|(_, item)| item));
            let choice = encode(&(self.terms.machines, items, &self.exchange.evidence.valid));
            found.offered = Some(ChoiceId::offer(self.roll, &self.shared, &choice)?);
        }
        if let Some(proposed) = self.agreement.to_check() {
            if self.checked.is_none_or(|(last, _)| last != proposed)
                && let Some(choice) = proposed.whole(self.roll, &self.shared)?
            {
                self.checked = Some((proposed, self.check(proposed, &choice)?));
            }
            found.sound = Some(proposed).filter(|_| self.checked == Some((proposed, true)));
        }
        Ok(found)
    }

    /// Whether the choice leaves nothing out. If so, this posts its share of keeping the choice.
    fn check(&mut self, id: ChoiceId, choice: &[u8]) -> anyhow::Result<bool> {
        let Ok(Chosen { evidence, successor }) = Chosen::read(self.roll, choice) else {
            return Ok(false);
        };
        // Liars can have any number of arrivals, and none tells more than another.
        self.exchange.evidence.arrival.take_if(|_| evidence.arrival.is_some());
        self.exchange.learn(evidence.items());
        self.judge.judge(&mut self.exchange, &self.shared)?;
        let is_whole =
            self.exchange.evidence.successor(self.terms.machines)?.closing == successor.closing;
        if is_whole {
            let (name, chunk) = id.chunk(self.roll, choice, self.me);
            self.notebook.add(&name, &chunk)?;
            self.shared.add(&name, &chunk)?;
        }
        Ok(is_whole)
    }

    /// Signs the choice that has won, and adds the signatures up.
    fn close(&mut self) -> anyhow::Result<Option<Finalization>> {
        if let Some(decided) = self.agreement.decided().filter(|_| self.chosen.is_none()) {
            let choice = decided.fetch(self.roll, &self.shared)?;
            self.chosen = choice.map(|it| Chosen::read(self.roll, &it)).transpose()?;
        }
        let Some(header) = self.chosen.as_ref().map(|it| it.successor.closing.clone()) else {
            return Ok(None);
        };
        let (old, closing, vote) = (&self.roll.0, header.digest(), ClosingVote::on(&header));
        let message = vote.message(old);
        match self.signed {
            Some(signed) => ensure!(
                signed == closing,
                "this key has signed another successor, and never signs a second: chains could fork. \
                 Do all validators run the same release?"
            ),
            None => {
                let own = BlsSignature::vote(old, self.keys, &message);
                self.say(Body::Closing(closing, Signers::from_iter([self.me]), own))?;
            }
        }
        let Some((signers, sum)) = self.sum(closing, &message) else { return Ok(None) };
        // Liars may delete their signatures once this validator has left.
        self.say(Body::Closing(closing, signers.clone(), sum))?;
        Ok(Some(vote.finalization(old, &signers, sum)))
    }

    /// A quorum's signatures. Those that are false are forgotten.
    fn sum(&mut self, closing: Digest, message: &[u8]) -> Option<(Signers, BlsSignature)> {
        let old = &self.roll.0;
        self.signatures.retain(|&(of, _, is_sum), (signers, sum)| {
            of == closing && (!is_sum || sum.is_quorums(old, signers, message))
        });
        if let Some((_, whole)) = self.signatures.iter().find(|((.., is_sum), _)| *is_sum) {
            return Some(whole.clone());
        }
        (self.signatures.len() >= old.thresholds().quorum()).then_some(())?;
        let singles = self.signatures.iter().map(|(key, (_, vote))| (key.1, *vote));
        let spoilers = BlsSignature::spoilers(old, message, singles);
        self.signatures.retain(|(_, author, _), _| !spoilers.contains(author));
        let signers = self.signatures.keys().map(|key| key.1).collect();
        let sum = BlsSignature::sum(self.signatures.values().map(|it| it.1))?;
        sum.is_quorums(old, &signers, message).then_some((signers, sum))
    }

    /// What it is waiting for.
    pub fn progress(&self) -> String {
        let quorum = self.roll.0.thresholds().quorum();
        if self.chosen.is_some() {
            format!(
                "{} validators have signed the successor, and {quorum} must",
                self.signatures.len()
            )
        } else if self.is_ready() {
            format!("agreeing on the successor, in round {}", self.agreement.round())
        } else if !self.would_know && self.are_here() && !self.reports.has_begun(&self.exchange) {
            format!(
                "this home has only a backup's files, so epoch {} may have closed since, and reviving it \
                 would fork the chains. Waiting for over a third to go on who still have their homes or \
                 their data. If there are none, find the newest genesis: withdraw, put it in place of \
                 yours, and join again. Give --change-failed only if you are sure that this one is the newest",
                self.roll.0.epoch()
            )
        } else {
            let stage = if self.reports.is_bound(self.me) { Stage::Bound } else { Stage::Present };
            let missing = self.reports.missing(stage, &self.exchange);
            let (count, shown) = (missing.len(), &missing[..missing.len().min(20)]);
            format!(
                "waiting for {count} validators to report, such as {shown:?}; --absent {count} goes on without them"
            )
        }
    }
}
